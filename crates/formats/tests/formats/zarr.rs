//! Reading Zarr.

use std::{fs, io::Write, path::Path};

use halocline_core::{CoordValues, DType};
use halocline_formats::Source;
use serde_json::{Value, json};
use tempfile::tempdir;
use zip::{CompressionMethod, ZipWriter, write::SimpleFileOptions};

use crate::{assert_refused, attrs, bytes, open_sparse, read_all, sparse, texts};

fn put(folder: &Path, key: &str, value: impl AsRef<[u8]>) {
    let path = folder.join(key);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, value).unwrap();
}

/// The metadata of four cells in two chunks, with some fields changed.
fn v2(changes: Value) -> String {
    let mut metadata = attrs(json!({
        "zarr_format": 2, "shape": [4], "chunks": [2], "dtype": "<i2", "order": "C",
        "compressor": null, "filters": null, "fill_value": 7,
    }));
    metadata.extend(attrs(changes));
    Value::from(metadata).to_string()
}

#[test]
fn a_v2_fill_value_is_a_mask_only_where_xarray_could_have_written_it() {
    let store = tempdir().unwrap();
    put(store.path(), ".zarray", v2(json!({})));
    put(store.path(), "0", bytes(&[1i16, 7]));
    assert_eq!(read_all(store.path(), None), Ok(bytes(&[1i16, 7, 7, 7])));
    assert_eq!(open_sparse(store.path(), None).unwrap().schema.dims, ["dim_0"]);

    put(store.path(), ".zattrs", r#"{"_ARRAY_DIMENSIONS": ["x"], "a": NaN, "b": "a \" NaN"}"#);
    assert_eq!(read_all(store.path(), None), Ok(bytes(&[1.0, f32::NAN, f32::NAN, f32::NAN])));
    let labels = crate::unmarked(&open_sparse(store.path(), None).unwrap());
    assert_eq!(labels.attrs, attrs(json!({"a": "NaN", "b": "a \" NaN"})));
}

#[test]
fn attributes_decide_the_type_as_in_xarray() {
    let store = tempdir().unwrap();
    put(store.path(), ".zarray", v2(json!({"shape": [2]})));
    put(store.path(), "0", bytes(&[-1i16, 0]));
    for (attributes, dtype, due) in [
        (json!({"_Unsigned": "true"}), DType::UInt16, bytes(&[u16::MAX, 0])),
        (json!({"_Unsigned": "true", "_FillValue": -1}), DType::Float32, bytes(&[f32::NAN, 0.0])),
        (
            json!({"scale_factor": 0.1, "missing_value": 0}),
            DType::Float64,
            bytes(&[-0.1, f64::NAN]),
        ),
        (json!({"missing_value": "NaN"}), DType::Int16, bytes(&[-1i16, 0])),
        // The base64 of -1.0.
        (json!({"_FillValue": "AAAAAAAA8L8="}), DType::Float32, bytes(&[f32::NAN, 0.0])),
        (json!({"dtype": "bool"}), DType::Bool, vec![1, 0]),
    ] {
        put(store.path(), ".zattrs", attributes.to_string());
        assert_eq!(open_sparse(store.path(), None).unwrap().schema.dtype, dtype, "{attributes}");
        assert_eq!(read_all(store.path(), None), Ok(due), "{attributes}");
    }
}

#[test]
fn big_endian_fortran_cells_are_put_in_order() {
    let store = tempdir().unwrap();
    let layout = json!({"shape": [2, 2], "chunks": [2, 2], "dtype": ">i2", "order": "F"});
    put(store.path(), "deep/down/.zarray", v2(layout));
    put(store.path(), "deep/down/0.0", [0, 1, 0, 3, 0, 2, 0, 4]);
    assert_eq!(read_all(store.path(), Some("down")), Ok(bytes(&[1i16, 2, 3, 4])));
}

#[test]
fn a_zip_is_read_with_its_coordinates_and_its_checksums() {
    let folder = tempdir().unwrap();
    let path = folder.path().join("sea.zip");
    let dims = br#"{"_ARRAY_DIMENSIONS": ["x"]}"#.to_vec();
    let mut zip = ZipWriter::new(fs::File::create(&path).unwrap());
    for (key, value) in [
        ("sst/.zarray", v2(json!({"shape": [1], "dtype": "<u4", "fill_value": null})).into()),
        ("sst/.zattrs", dims.clone()),
        ("sst/0", b"CELLSPAD".to_vec()),
        ("x/.zarray", v2(json!({"shape": [1], "dtype": "<U2", "fill_value": ""})).into()),
        ("x/.zattrs", dims),
        ("x/0", bytes(&['ø' as u32, 0, 0, 0])),
    ] {
        let options = SimpleFileOptions::default().compression_method(CompressionMethod::Stored);
        zip.start_file(format!("sea.zarr/{key}"), options).unwrap();
        zip.write_all(&value).unwrap();
    }
    zip.finish().unwrap();
    assert_eq!(read_all(&path, None), Ok(b"CELL".to_vec()));
    let source = open_sparse(&path.join("sea.zarr/sst"), None).unwrap();
    assert_eq!(source.labels.coords[0].values, CoordValues::Text(texts(&["ø"])));

    let mut zip = fs::read(&path).unwrap();
    let cell = zip.windows(4).position(|bytes| bytes == b"CELL").unwrap();
    zip[cell] ^= 1;
    fs::write(&path, &zip).unwrap();
    assert_refused(read_all(&path, None), &["sea.zip", "sst/0", "checksum"]);
    fs::write(&path, &zip[..cell]).unwrap();
    assert_refused(read_all(&path, None), &["sea.zip", "cut short"]);
}

#[test]
fn a_damaged_array_matters_only_if_it_is_wanted_or_a_coordinate() {
    let store = tempdir().unwrap();
    put(store.path(), "sst/.zarray", v2(json!({})));
    put(store.path(), "sst/.zattrs", r#"{"_ARRAY_DIMENSIONS": ["x"]}"#);
    put(store.path(), "ice/.zarray", "{");
    assert!(read_all(store.path(), Some("sst")).is_ok());
    assert_refused(read_all(store.path(), Some("ice")), &["ice/.zarray is damaged"]);
    assert_refused(read_all(store.path(), None), &["ice/.zarray is damaged", "--variable: sst"]);
    put(store.path(), "x/.zarray", "{");
    assert_refused(read_all(store.path(), Some("sst")), &["x/.zarray is damaged"]);
}

#[test]
fn coordinates_with_no_room_among_the_labels_are_named_and_left_out() {
    let store = tempdir().unwrap();
    let grid = v2(json!({"shape": [3000, 2000], "chunks": [500, 500], "dtype": "<f8"}));
    for name in ["sst", "lat", "lon"] {
        put(store.path(), &format!("{name}/.zarray"), &grid);
        let attributes = json!({"_ARRAY_DIMENSIONS": ["y", "x"], "coordinates": "lat lon"});
        put(store.path(), &format!("{name}/.zattrs"), attributes.to_string());
    }
    put(store.path(), "x/.zarray", v2(json!({"shape": [2000], "chunks": [2000]})));
    put(store.path(), "x/.zattrs", r#"{"_ARRAY_DIMENSIONS": ["x"]}"#);
    let labels = open_sparse(store.path(), None).unwrap().labels;
    assert_eq!(labels.attrs[halocline_formats::LEFT_OUT], "lat lon");
    assert_eq!(labels.coords.iter().map(|coord| &coord.name).collect::<Vec<_>>(), ["x"]);
    assert_eq!(open_sparse(store.path(), Some("lat")).unwrap().schema.dims, ["y", "x"]);
}

#[test]
fn coordinates_that_are_left_out_still_tell_grids_apart() {
    let folder = tempdir().unwrap();
    let day = |day: i16, latitude: f64| {
        let store = folder.path().join(day.to_string());
        for (name, fill) in [("sst", 0.0), ("lat", latitude), ("lon", 0.0)] {
            let grid = json!({"shape": [3000, 2000], "chunks": [500, 500], "dtype": "<f8"});
            put(&store, &format!("{name}/.zarray"), v2(grid).replace(":7", ":null"));
            put(&store, &format!("{name}/0.0"), bytes(&vec![fill; 500 * 500]));
            let attributes = json!({"_ARRAY_DIMENSIONS": ["y", "x"], "coordinates": "lat lon t"});
            put(&store, &format!("{name}/.zattrs"), attributes.to_string());
        }
        put(&store, "t/.zarray", v2(json!({"shape": [], "chunks": []})));
        put(&store, "t/.zattrs", r#"{"_ARRAY_DIMENSIONS": [], "units": "days since 2000-01-01"}"#);
        put(&store, "t/0", bytes(&[day]));
        store
    };
    let stores = [day(1, 60.0), day(2, 60.0), day(3, -60.0)];
    let join = |stores| Source::open_many(stores, sparse(), |_| {}).map(|it| it.schema);
    assert_eq!(join(&stores[..2]).unwrap().region.shape(), [2, 3000, 2000]);
    assert_refused(join(&stores), &["too large to keep have other values"]);
}

#[test]
fn a_chunk_that_changes_appears_or_vanishes_after_opening_is_noticed() {
    let changes: [fn(&Path); 3] = [
        |store| put(store, "0", bytes(&[1i16, 2, 3])),
        |store| put(store, "1", bytes(&[3i16, 4])),
        |store| fs::remove_file(store.join("0")).unwrap(),
    ];
    for change in changes {
        let store = tempdir().unwrap();
        put(store.path(), ".zarray", v2(json!({})));
        put(store.path(), "0", bytes(&[1i16, 2]));
        let source = open_sparse(store.path(), None).unwrap();
        change(store.path());
        assert_refused(source.read(&source.schema.region), &["changed during the import"]);
    }
}

#[test]
fn what_cannot_be_read_is_refused_with_its_cause() {
    let store = tempdir().unwrap();
    assert_refused(read_all(store.path(), None), &["empty folder"]);
    put(store.path(), "notes.txt", "");
    assert_refused(read_all(store.path(), None), &["not a Zarr store"]);
    // A Zstandard frame that claims to hold a pebibyte.
    let frame = [&[0x28, 0xb5, 0x2f, 0xfd, 0xc0, 0][..], &(1u64 << 50).to_le_bytes(), &[1, 0, 0]];
    put(store.path(), "0", frame.concat());
    for (changes, cause) in [
        (json!({}), "damaged"),
        (json!({"compressor": {"id": "zstd", "level": 1}}), "claims to hold"),
        (json!({"compressor": {"id": "lzma"}}), "lzma"),
        (json!({"dtype": "<c8"}), "complex64"),
        (json!({"dtype": "<f16"}), "float128"),
        (json!({"shape": [u64::MAX]}), "length"),
        (json!({"shape": [1u64 << 40, 1u64 << 40], "chunks": [1, 1]}), "1 PiB"),
        (json!({"chunks": [1u64 << 40]}), "chunks of"),
        (json!({"shape": [-1]}), "shape"),
    ] {
        put(store.path(), ".zarray", v2(changes));
        assert_refused(read_all(store.path(), None), &[store.path().to_str().unwrap(), cause]);
    }
}
