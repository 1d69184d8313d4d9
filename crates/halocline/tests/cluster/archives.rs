//! Faults that land in the middle of an import or an export that runs on the nodes.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use halocline::{
    client::{committed, request_id},
    model::{Job, JobState, NewImport},
};
use halocline_core::ErrorKind;
use halocline_formats::Source;
use serde_json::json;
use tempfile::TempDir;

use crate::lab::{Lab, eventually};

const DAYS: u32 = 600;
const MAP: [u32; 2] = [40, 100];

/// A cluster that may use one folder, where each day is a Zarr store of its own.
struct Archive {
    lab: Lab,
    folder: TempDir,
}

fn map(day: u32) -> Vec<u8> {
    let cell = |cell: u32| (day * MAP[0] * MAP[1] + cell).wrapping_mul(2_654_435_761).to_le_bytes();
    (0..MAP[0] * MAP[1]).flat_map(cell).collect()
}

fn write_array(folder: &Path, dims: &[&str], shape: &[u32], cells: &[u8]) {
    let metadata = json!({
        "zarr_format": 2, "shape": shape, "chunks": shape, "dtype": "<u4", "order": "C",
        "compressor": null, "filters": null, "fill_value": null,
    });
    fs::create_dir_all(folder).unwrap();
    fs::write(folder.join(".zarray"), metadata.to_string()).unwrap();
    fs::write(folder.join(".zattrs"), json!({"_ARRAY_DIMENSIONS": dims}).to_string()).unwrap();
    fs::write(folder.join(vec!["0"; dims.len()].join(".")), cells).unwrap();
}

impl Archive {
    async fn start() -> Self {
        let folder = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let (root, list) = (folder.path().display(), folder.path().join("locations.toml"));
        fs::write(&list, format!("[[location]]\nurl = 'file://{root}'\nwrite = true")).unwrap();
        let flags = format!("--nodes 7 --brick-bytes 32KiB --locations {}", list.display());
        let archive = Self { lab: Lab::start(&flags).await, folder };
        (0..DAYS).for_each(|day| archive.write_day(day, &map(day)));
        archive
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn url(&self, name: &str) -> String {
        format!("file://{}", self.path(name).display())
    }

    fn write_day(&self, day: u32, cells: &[u8]) {
        let store = self.path(&format!("{day}.day"));
        write_array(&store.join("time"), &["time"], &[1], &day.to_le_bytes());
        write_array(&store.join("sst"), &["time", "y", "x"], &[1, MAP[0], MAP[1]], cells);
    }

    /// Starts an import through a node that is not the leader, and returns once it writes.
    async fn begin(&self) -> (Job, usize) {
        let request = NewImport {
            request_id: request_id(),
            output: "sst".into(),
            sources: vec![self.url("*.day")],
            concat_dim: Some("time".into()),
            overwrite: true,
            ..NewImport::default()
        };
        let (idle, node) =
            (self.lab.stored_bytes(), self.lab.nodes_where(|it| !it.leader).await[0]);
        let job = self.lab.via(node).import(&request, Duration::ZERO).await.unwrap();
        eventually("the import writes", async || self.lab.stored_bytes() > idle).await;
        (job, node)
    }

    async fn check(&self, job: Job) -> Job {
        let job = self.lab.end(job).await;
        let cells = self.lab.client.read_all(committed(&job).unwrap()).await.unwrap();
        assert!(cells == (0..DAYS).flat_map(map).collect::<Vec<_>>(), "the cells differ");
        job
    }
}

#[tokio::test]
async fn an_import_outlives_its_coordinator_and_a_stalled_reader() {
    let archive = Archive::start().await;
    let (job, coordinator) = archive.begin().await;
    archive.lab.kill(&[coordinator]).await;
    archive.lab.stall((coordinator + 1) % 7).await;
    let ended = archive.check(job.clone()).await;
    assert_ne!(ended.coordinator, job.coordinator);
    archive.lab.resume((coordinator + 1) % 7);
}

#[tokio::test]
async fn a_file_that_changes_fails_the_import_and_the_next_reads_only_what_is_missing() {
    let archive = Archive::start().await;
    archive.check(archive.begin().await.0).await;
    // All the bricks of the last days must be made again, and no others.
    archive.write_day(DAYS - 1, &map(DAYS - 1));
    let again = archive.check(archive.begin().await.0).await;
    let all = u64::from(DAYS) * map(0).len() as u64;
    assert!((1..all / 2).contains(&again.stats.counts["bytes_decoded"]), "{:?}", again.stats);

    (0..DAYS).for_each(|day| archive.write_day(day, &map(day)));
    let (job, _) = archive.begin().await;
    for day in (0..DAYS).rev() {
        archive.write_day(day, &map(day + 1));
    }
    // It may have read every file in time, but must never mix old with new.
    let job = archive.lab.end(job).await;
    if job.state == JobState::Committed {
        archive.check(job).await;
    } else {
        assert!(job.error.unwrap().message.contains(".day: it changed during the import"));
        assert_eq!(archive.lab.current("sst").await, Ok(2));
    }
}

#[tokio::test]
async fn an_export_is_no_store_until_it_is_whole_and_outlives_the_node_that_runs_it() {
    let archive = Archive::start().await;
    let job = archive.check(archive.begin().await.0).await;
    let (array, lab) = (committed(&job).unwrap(), &archive.lab);
    let (store, url) = (archive.path("out.zarr"), archive.url("out.zarr"));

    // A folder in the way of a file stops the first try, once the mark has been made.
    lab.client.export(array, &archive.url("whole.zarr"), |_| {}).await.unwrap();
    let mark = "sst/.halocline-export";
    fs::create_dir_all(store.join("sst/c/0/0/0")).unwrap();
    fs::copy(archive.path("whole.zarr").join(mark), store.join(mark)).unwrap();
    let stopped = lab.client.export(array, &url, |_| {}).await;
    assert_eq!(stopped.unwrap_err().kind, ErrorKind::Conflict);
    assert!(Source::open(&store, None).is_err());
    fs::remove_dir(store.join("sst/c/0/0/0")).unwrap();

    let (node, client) = (lab.nodes_where(|it| !it.leader).await[0], &lab.client);
    let urls = [&lab.cluster.nodes[node].url, &lab.cluster.nodes[(node + 1) % 7].url];
    let through = halocline::client::Client::new(urls, &lab.cluster.token).unwrap();
    lab.stall((node + 2) % 7).await;
    let killing = async {
        tokio::time::sleep(Duration::from_millis(50)).await;
        lab.kill(&[node]).await;
    };
    tokio::join!(through.export(array, &url, |_| {}), killing).0.unwrap();
    lab.resume((node + 2) % 7);
    let exported = Source::open(&store, None).unwrap();
    assert!(exported.read(&exported.schema.region) == client.read_all(array).await);
}
