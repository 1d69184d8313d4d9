//! Exports and views, read back as stores.

use std::{fs, path::Path, thread};

use halocline_core::{CoordValues, DType, Labels, Region, Result, Schema, limits};
use halocline_formats::{Collection, ExportedGrid, Source, ZarrExport, ZarrItem, ZarrView};
use serde_json::{Value, json};
use tempfile::tempdir;

use crate::{assert_refused, attrs, bytes, coord, numbers, read_all, texts};

fn schema(shape: [u64; 2], chunks: [u64; 2]) -> Schema {
    let mut schema = Schema::new(texts(&["y", "x"]), DType::Int32, &shape, chunks.into()).unwrap();
    schema.region = schema.region.plus(&[5, 3]);
    schema
}

/// Each cell holds its place, so the first is a zero that must not be taken for a fill.
fn cells(schema: &Schema, part: &Region) -> Vec<u8> {
    let whole = Region::of_shape(&schema.region.shape());
    bytes(&part.points().map(|point| whole.place(&point) as i32).collect::<Vec<_>>())
}

fn export(
    path: &Path,
    name: &str,
    schema: &Schema,
    labels: &Labels,
    overwrite: bool,
) -> Result<()> {
    let export = ZarrExport::create(path, Collection::one(name, schema, labels), overwrite)?;
    export
        .parts(0, &[4; 8])
        .iter()
        .try_for_each(|part| export.write(0, part, &cells(schema, part)))?;
    export.finish()
}

fn labels() -> Labels {
    let coords = vec![
        coord("depth", &[], numbers(DType::Float32, &[2.5f32]), json!({"units": "m"})),
        coord("lon", &["x", "y"], numbers(DType::UInt8, &[0u8, 1, 2, 3, 4, 5]), json!({})),
        coord("y", &["y"], CoordValues::Text(texts(&["tromsø", ""])), json!({})),
    ];
    Labels { attrs: attrs(json!({"units": "K"})), coords }
}

fn document(view: &ZarrView, key: &str) -> Value {
    let Some(ZarrItem::Bytes(bytes)) = view.get(key) else { panic!("no {key}") };
    serde_json::from_slice(&bytes).unwrap()
}

#[test]
fn an_export_reads_back_with_its_labels_and_is_not_decoded_twice() {
    let (folder, schema, mut given) = (tempdir().unwrap(), schema([2, 3], [1, 2]), labels());
    given.attrs.extend(attrs(json!({"scale_factor": 2, "_FillValue": 0})));
    let path = folder.path().join("out.zarr");
    export(&path, "heat", &schema, &given, false).unwrap();
    let source = Source::open(&path.join("heat"), None).unwrap();
    let mut read = crate::unmarked(&source);
    let grid = ExportedGrid::take(&mut read.attrs);
    assert_eq!(ExportedGrid::restore(grid, source.schema.clone()), Ok(schema));
    assert_eq!(read, labels());
    assert_eq!(source.read(&source.schema.region), Ok(bytes(&[0, 1, 2, 3, 4, 5])));
}

#[test]
fn chunks_are_kept_unless_they_would_swamp_a_shard() {
    let folder = tempdir().unwrap();
    let path = folder.path().join("out.zarr");
    for (chunks, kept, files) in
        [([30, 7], [30, 7], 1), ([1, 1], [128, 128], 1), ([600, 500], [600, 500], 4)]
    {
        let schema = schema([700, 900], chunks);
        export(&path, "a", &schema, &Labels::default(), true).unwrap();
        let source = Source::open(&path, None).unwrap();
        assert_eq!(source.schema.chunks, kept);
        let rows = fs::read_dir(path.join("a/c")).unwrap();
        assert_eq!(rows.flat_map(|row| fs::read_dir(row.unwrap().path()).unwrap()).count(), files);
        let part = Region::from_iter([1..700, 450..900]);
        assert!(source.read(&part).unwrap() == cells(&schema, &part));
    }
}

#[test]
fn parts_cover_the_array_and_fit_in_a_read() {
    let (folder, schema) = (tempdir().unwrap(), schema([20_001, 9_999], [10_000, 10_000]));
    let export = ZarrExport::create(
        &folder.path().join("o"),
        Collection::one("a", &schema, &Labels::default()),
        false,
    );
    let parts = export.unwrap().parts(0, &[1; 8]);
    assert!(parts.iter().all(|part| part.cells() * 4 <= limits::READ_BYTES));
    assert_eq!(parts.iter().map(Region::cells).sum::<u64>(), schema.region.cells());
}

#[test]
fn an_unfinished_export_leaves_nothing_and_replaces_nothing() {
    let (folder, schema) = (tempdir().unwrap(), schema([2, 3], [2, 3]));
    let path = folder.path().join("out.zarr");
    export(&path, "old", &schema, &labels(), false).unwrap();
    let unfinished =
        ZarrExport::create(&path, Collection::one("new", &schema, &labels()), true).unwrap();
    assert_refused(unfinished.write(0, &unfinished.parts(0, &[1; 8])[0], &[0]), &["no part"]);
    assert_refused(unfinished.finish(), &["unwritten"]);
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    assert_eq!(read_all(&path, Some("old")), Ok(bytes(&[0, 1, 2, 3, 4, 5])));
}

#[test]
fn only_a_zarr_store_is_overwritten_and_only_on_request() {
    let (folder, schema) = (tempdir().unwrap(), schema([2, 3], [2, 3]));
    let path = folder.path().join("out.zarr");
    export(&path, "old", &schema, &labels(), false).unwrap();
    assert_refused(export(&path, "new", &schema, &labels(), false), &["--overwrite"]);
    export(&path, "new", &schema, &labels(), true).unwrap();
    assert!(path.join("new").exists() && !path.join("old").exists());
    for other in [folder.path(), &path.join("zarr.json")] {
        assert_refused(export(other, "new", &schema, &labels(), true), &["not a Zarr store"]);
    }
}

/// What another thread can see at any moment is what a kill at that moment would leave.
#[test]
fn a_store_that_is_being_overwritten_never_leaves_its_path() {
    let (folder, schema) = (tempdir().unwrap(), schema([2, 3], [2, 3]));
    let path = folder.path().join("out.zarr");
    let overwrite = || export(&path, "a", &schema, &Labels::default(), true).unwrap();
    overwrite();
    thread::scope(|scope| {
        let writer = scope.spawn(|| (0..100).for_each(|_| overwrite()));
        while !writer.is_finished() {
            assert!(path.is_dir(), "neither the old store nor the new one is at the path");
        }
    });
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
}

#[test]
fn the_array_keeps_its_name_and_coordinates_give_way() {
    let mut labels = labels();
    labels.coords[0].name = "../sea depth".into();
    let root =
        document(&ZarrView::new("y", &schema([2, 3], [1, 1]), &labels).unwrap(), "zarr.json");
    let nodes = root["consolidated_metadata"]["metadata"].as_object().unwrap();
    assert_eq!(nodes.keys().collect::<Vec<_>>(), ["sea_depth", "lon", "y_coord", "y"]);
    assert_eq!(nodes["y"]["dimension_names"], json!(["y_coord", "x"]));
    assert_eq!(nodes["y"]["attributes"]["coordinates"], "sea_depth lon");
}

#[test]
fn a_view_has_chunks_of_a_few_mebibytes_whatever_the_array_has() {
    for chunks in [[1, 1], [3, 50], [1000, 1000], [1 << 40, 1 << 40]] {
        let view =
            ZarrView::new("a", &schema([100_001, 70_000], chunks), &Labels::default()).unwrap();
        let Some(ZarrItem::Cells(first)) = view.get("a/c/0/0") else { panic!("no first chunk") };
        assert!((1 << 20..=4 << 20).contains(&(first.cells() * 4)), "{chunks:?} gave {first:?}");
    }
}

#[test]
fn a_view_pads_its_edges_and_answers_only_its_own_keys() {
    let (folder, schema) = (tempdir().unwrap(), schema([1100, 1030], [1024, 1024]));
    let view = ZarrView::new("a", &schema, &Labels::default()).unwrap();
    for key in ["zarr.json", "a/zarr.json", "a/c/0/0", "a/c/0/1", "a/c/1/0", "a/c/1/1"] {
        let value = match view.get(key).unwrap() {
            ZarrItem::Bytes(bytes) => bytes.into(),
            ZarrItem::Cells(region) => view.pad(&region, cells(&schema, &region).into()).to_vec(),
        };
        let path = folder.path().join(key);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, value).unwrap();
    }
    assert!(
        read_all(folder.path(), None).unwrap() == cells(&schema, &Region::of_shape(&[1100, 1030]))
    );
    for key in ["", ".zgroup", ".zmetadata", "a/c/2/0", "a/c/0", "a/c/0/0/0", "a/c/00/0", "b/c/0/0"]
    {
        assert_eq!(view.get(key), None, "{key}");
    }
}
