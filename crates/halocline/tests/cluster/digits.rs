//! Stored numbers, dates and files' labels that pass through a node whose arithmetic is wrong.

use std::{
    fs,
    path::{Path, PathBuf},
};

use halocline::{
    client::{Client, Placing, committed, request_id},
    model::{ArrayInfo, NewImport, Suspicion, UrlRequest},
};
use halocline_core::{Coord, CoordValues, DType, Labels, Region, Schema};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::lab::{HANG, Lab, eventually};

/// The node that rounds upwards.
const ODD: usize = 0;
const SOUND: usize = 1;

/// A cluster, and a folder that its nodes may read and write.
struct Site {
    lab: Lab,
    folder: TempDir,
}

impl Site {
    async fn start() -> Self {
        let folder = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let (root, list) = (folder.path().display(), folder.path().join("locations.toml"));
        fs::write(&list, format!("[[location]]\nurl = 'file://{root}'\nwrite = true")).unwrap();
        Self { lab: Lab::start(&format!("--nodes 6 --locations {}", list.display())).await, folder }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn url(&self, name: &str) -> String {
        format!("file://{}", self.path(name).display())
    }

    fn only(&self, node: usize) -> Client {
        self.lab.via(node).with_given_nodes_only()
    }

    /// Asserts that the odd node alone has been named, and clears it.
    async fn check_named(&self) {
        assert_eq!(self.lab.suspects().await, [(ODD, Suspicion { job: None, set_aside: true })]);
        self.lab.clear(ODD).await;
    }

    /// Stores a cell for each of these days. The array and its times each have an attribute of 0.3.
    async fn put_series(&self, days: &[f64]) -> ArrayInfo {
        let (dims, shape) = (vec!["time".to_owned()], [days.len() as u64]);
        let attrs = |json: Value| json.as_object().unwrap().clone();
        let time = Coord {
            name: "time".into(),
            dims: dims.clone(),
            values: CoordValues::Numbers(DType::Float64, bytes(days).into()),
            attrs: attrs(json!({"units": "days since 2000-01-01", "error": [0.3]})),
        };
        let labels = Labels { coords: vec![time], attrs: attrs(json!({"accuracy": 0.3})) };
        let schema = Schema::new(dims, DType::Float64, &shape, shape.into()).unwrap();
        let (client, placing) = (&self.lab.client, Placing::default());
        let upload = client.start_upload("series", &placing, &schema, labels).await.unwrap();
        let zeros = |part: &Region| Ok(vec![0; 8 * part.cells() as usize]);
        committed(&client.upload(upload, zeros, |_| {}).await.unwrap()).unwrap().clone()
    }

    /// The path of one key of a new Zarr URL.
    async fn zarr_key(&self, array: &ArrayInfo, key: &str) -> String {
        let url = self.lab.client.zarr_url(array, &UrlRequest::default()).await.unwrap();
        format!("{}/{key}", url.path)
    }

    /// Imports through `node`, or through another if that one refuses, and gives the labels stored.
    async fn import(&self, node: usize, sources: &str) -> Labels {
        let request = NewImport {
            request_id: request_id(),
            output: "imported".into(),
            sources: vec![self.url(sources)],
            overwrite: true,
            ..NewImport::default()
        };
        let job = self.lab.via(node).import(&request, HANG).await.unwrap();
        self.only(SOUND).labels(committed(&self.lab.end(job).await).unwrap()).await.unwrap()
    }
}

fn bytes(floats: &[f64]) -> Vec<u8> {
    floats.iter().flat_map(|it| it.to_le_bytes()).collect()
}

async fn get(client: Client, path: &str) -> String {
    String::from_utf8(client.request_raw("GET", path, None, HANG).await.unwrap().into()).unwrap()
}

#[tokio::test]
async fn stored_numbers_keep_their_digits() {
    let mut site = Site::start().await;
    let series = site.put_series(&[0.0, 1.0, 2.0]).await;
    let steps = json!([
        {"op": "multiply", "other": 0.3},
        {"op": "stencil", "dims": ["time"], "shape": [1], "weights": [0.3], "edges": ["periodic"]},
        {"op": "values", "dims": [], "shape": [], "dtype": "float32", "data": [0.7]},
        {"op": "recall", "step": 1},
        {"op": "add", "other": {"step": 2}},
    ]);
    let steps = serde_json::from_value(steps).unwrap();
    let job = site.lab.client.compute(&series, steps, "out").await.unwrap();
    let out = committed(&job).unwrap();
    site.lab.spoil(ODD).await;

    let paths = [
        "/v1/arrays/out".to_owned(),
        "/v1/arrays/out/labels".to_owned(),
        "/v1/arrays/series/labels".to_owned(),
        format!("/v1/jobs/{}", job.id),
        site.zarr_key(&series, "zarr.json").await,
    ];
    for path in paths {
        let expected = get(site.only(SOUND), &path).await;
        assert!(expected.contains("0.3"), "{expected}");
        assert_eq!(get(site.only(ODD), &path).await, expected);
    }

    site.only(ODD).export(&series, &site.url("series.zarr"), |_| {}).await.unwrap();
    let metadata = fs::read(site.path("series.zarr/series/zarr.json")).unwrap();
    let metadata: Value = serde_json::from_slice(&metadata).unwrap();
    assert_eq!(metadata["attributes"]["accuracy"], json!(0.3));

    // The node that plans a job copies the lines of its source's history.
    let negative = serde_json::from_value(json!([{"op": "negative"}])).unwrap();
    let job = site.only(ODD).compute(out, negative, "next").await.unwrap();
    let labels = site.only(SOUND).labels(committed(&job).unwrap()).await.unwrap();
    let history = labels.attrs["history"].as_str().unwrap();
    for part in ["* 0.3)", "weights=[0.3]", "float32(0.7)"] {
        assert!(history.contains(part), "{history}");
    }
}

#[tokio::test]
async fn dates_that_one_node_works_out_are_checked() {
    let mut site = Site::start().await;
    // Each lies just short of halfway between two microseconds.
    let day = |i: u32| ((f64::from(i) * 1e8 + 0.5) / 86_400e6).next_down();
    let series = site.put_series(&Vec::from_iter((1..200).map(day))).await;
    let path = "/v1/arrays/series/labels?dates=true";
    let expected = get(site.only(SOUND), path).await;
    site.only(SOUND).export(&series, &site.url("right.zarr"), |_| {}).await.unwrap();
    site.lab.spoil(ODD).await;

    assert!(get(site.lab.via(ODD), path).await == expected, "the dates differ");
    site.check_named().await;

    site.lab.via(ODD).export(&series, &site.url("again.zarr"), |_| {}).await.unwrap();
    let times = |store: &str| fs::read(site.path(store).join("time/c/0")).unwrap();
    assert!(times("again.zarr") == times("right.zarr"), "the exported times differ");
    site.check_named().await;

    let key = site.zarr_key(&series, "time/c/0").await;
    assert_eq!(site.lab.get(ODD, &key).await.status(), 503);
    site.check_named().await;
}

/// Writes a Zarr array of one chunk along `time`.
fn write_cells(folder: &Path, dtype: &str, cells: &[u8], mut attrs: Value) {
    let len = cells.len() / dtype[2..].parse::<usize>().unwrap();
    let metadata = json!({
        "zarr_format": 2, "shape": [len], "chunks": [len], "dtype": dtype, "order": "C",
        "compressor": null, "filters": null, "fill_value": null,
    });
    attrs["_ARRAY_DIMENSIONS"] = json!(["time"]);
    fs::create_dir_all(folder).unwrap();
    fs::write(folder.join(".zarray"), metadata.to_string()).unwrap();
    fs::write(folder.join(".zattrs"), attrs.to_string()).unwrap();
    fs::write(folder.join("0"), cells).unwrap();
}

#[tokio::test]
async fn the_attributes_of_an_import_are_checked() {
    let mut site = Site::start().await;
    write_cells(&site.path("one.zarr/sst"), "<f8", &bytes(&[1.0]), json!({"accuracy": 0.3}));
    site.lab.spoil(ODD).await;
    assert_eq!(site.import(ODD, "one.zarr").await.attrs["accuracy"], json!(0.3));
    site.check_named().await;
}

#[tokio::test]
async fn the_headers_that_another_node_reads_for_an_import_are_checked() {
    let mut site = Site::start().await;
    // These are enough files for every node to read some headers.
    for day in 0..160_i32 {
        let store = site.path(&format!("{day}.day"));
        let units = json!({"units": "days since 2000-01-01"});
        write_cells(&store.join("time"), "<i4", &day.to_le_bytes(), units);
        let packed = json!({"scale_factor": 0.3});
        write_cells(&store.join("depth"), "<i4", &(day + 1).to_le_bytes(), packed);
        write_cells(&store.join("sst"), "<f8", &bytes(&[1.0]), json!({"coordinates": "depth"}));
    }
    let expected = site.import(SOUND, "*.day").await;
    site.lab.spoil(ODD).await;
    assert!(site.import(SOUND, "*.day").await == expected, "the labels differ");
    site.check_named().await;
}

#[tokio::test]
async fn a_node_that_cannot_decode_packed_cells_is_named() {
    let mut site = Site::start().await;
    let cells = Vec::from_iter((0..4096_i16).flat_map(|it| it.wrapping_mul(7919).to_le_bytes()));
    write_cells(&site.path("one.zarr/sst"), "<i2", &cells, json!({"scale_factor": 0.01}));
    site.import(SOUND, "one.zarr").await;
    let replica = (0..site.lab.size()).find(|&node| !site.lab.files(node).is_empty()).unwrap();
    site.lab.spoil(replica).await;

    let array = site.lab.client.array("imported", None).await.unwrap();
    assert!(site.lab.client.verify(&array).await.unwrap().copies_damaged > 0);
    let named = [(replica, Suspicion { job: None, set_aside: true })];
    eventually("it is named", async || site.lab.suspects().await == named).await;
    let is_whole = async || {
        let found = site.lab.client.verify(&array).await.unwrap();
        found.copies_good == 3 * found.bricks
    };
    eventually("another node has its copies", is_whole).await;

    let client = site.only(replica);
    let read = client.request_raw("GET", "/v1/arrays/imported/cells?version=1", None, HANG).await;
    let refusal = read.expect_err("it gives no cells").message;
    assert!(refusal.contains("has miscalculated") && !refusal.contains("no replica"), "{refusal}");
}

#[tokio::test]
async fn the_global_attributes_of_a_dataset_keep_their_digits() {
    let mut site = Site::start().await;
    let array = json!({
        "zarr_format": 2, "shape": [1], "chunks": [1], "dtype": "<f8", "order": "C",
        "compressor": null, "filters": null, "fill_value": "NaN",
    });
    fs::create_dir_all(site.path("sea.zarr/u")).unwrap();
    for (key, json) in [
        (".zgroup", json!({"zarr_format": 2})),
        (".zattrs", json!({"albedo": 0.3})),
        ("u/.zarray", array),
        ("u/.zattrs", json!({"_ARRAY_DIMENSIONS": ["x"]})),
    ] {
        fs::write(site.path("sea.zarr").join(key), json.to_string()).unwrap();
    }
    site.lab.spoil(ODD).await;
    let sources = vec![site.url("sea.zarr")];
    let request = halocline::model::ContentsRequest { sources, ..Default::default() };
    let found = site.lab.via(ODD).contents(&request).await.unwrap();
    assert_eq!(found.labels.attrs["albedo"], json!(0.3));
    site.check_named().await;
}
