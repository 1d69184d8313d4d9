//! Reductions whose bricks are loaded ahead of their passes: in a chain of pieces, or for several jobs.

use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use halocline_catalog::{Job, Version};
use halocline_engine::Sharing;
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, Setup};
use serde_json::{Value, json};

use crate::{committed, play};

const BRICK_BYTES: u64 = 16 << 10;

fn cluster(memory_bytes: u64) -> Cluster {
    let mut setup = Setup::new(0);
    (setup.settings.sharing, setup.settings.memory_bytes) = (Sharing::Always, memory_bytes);
    (setup.settings.brick_bytes, setup.settings.compress) = (Some(BRICK_BYTES), false);
    Cluster::new(setup)
}

/// Maps that are each one chunk, of 32 bricks in a row.
async fn maps(client: &Client<'_>) -> Version {
    let (mut rng, shape) = (Rng::with_seed(1), [32, 2048]);
    let cells = (0..shape[0] * shape[1]).flat_map(|_| rng.f64().to_le_bytes()).collect();
    let array = Array::from_bytes(&["time", "x"], "float64", &shape, &[1, 2048], cells).unwrap();
    committed(client, client.upload("a", array).await).await.0
}

fn reduction(op: &str, dim: &str) -> Value {
    json!([{"op": op, "dims": [dim]}])
}

/// Runs some jobs at once, on disks that take a tenth of a second over a read, and checks their cells.
async fn together(client: &Client<'_>, source: &Version, all: &[Value]) -> Vec<Job> {
    let run = |(nth, steps)| async move {
        let job = client.derive(source, steps, &format!("out{nth}")).await.unwrap();
        client.wait(&job).await
    };
    let slow = |time| client.cluster.machines.iter().for_each(|it| it.set_disk_time(time));
    slow(Duration::from_millis(100));
    let jobs = join_all(all.iter().enumerate().map(run)).await;
    slow(Duration::ZERO);
    for job in &jobs {
        committed(client, job.clone()).await;
        client.remove(&job.submission.output, true).await;
    }
    // Deleting them would keep the next job's disks busy.
    client.cluster.sleep(Duration::from_secs(30)).await;
    jobs
}

fn seconds(job: &Job) -> f64 {
    (job.ended_ms.unwrap() - job.submitted_ms) as f64 / 1000.0
}

fn eight() -> Vec<Value> {
    let both = |op| ["time", "x"].map(|dim| reduction(op, dim));
    ["mean", "max", "count", "var"].into_iter().flat_map(both).collect()
}

#[test]
fn the_pieces_of_a_chunk_are_read_while_their_seeds_are_awaited() {
    play(&cluster(512 << 20), async |client, _| {
        let source = maps(client).await;
        let mut times = Vec::new();
        for dim in ["time", "x"] {
            let job = together(client, &source, &[reduction("mean", dim)]).await.remove(0);
            times.push(seconds(&job));
        }
        assert!(times[1] < times[0], "{times:?}");
    });
}

#[test]
fn eight_reductions_of_one_source_share_their_reading() {
    let cluster = cluster(512 << 20);
    play(&cluster, async |client, _| {
        let source = maps(client).await;
        let jobs = together(client, &source, &eight()).await;
        let read: u64 = jobs.iter().map(|job| job.stats.counts["bytes_read"]).sum();
        let readings = read as f64 / source.schema.bytes() as f64;
        assert!(readings < 1.6, "{readings:.2} readings");
    });
}

/// The last pieces of a chain are asked for first, and take all the room.
#[test]
fn bricks_that_wait_for_seeds_hold_up_none_that_finds_no_room() {
    play(&cluster(10 * BRICK_BYTES), async |client, _| {
        for job in together(client, &maps(client).await, &eight()).await {
            assert!(seconds(&job) < 120.0, "{:?}", job.stats);
        }
    });
}
