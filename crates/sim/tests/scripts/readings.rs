//! How many times a job reads its source.

use std::time::Duration;

use fastrand::Rng;
use halocline_reference::Array;
use halocline_sim::{Cluster, Setup};
use serde_json::{Value, json};

use crate::{committed, derive, play};

fn noise(shape: [u64; 3]) -> Array {
    let mut rng = Rng::with_seed(3);
    let cells = (0..shape.iter().product::<u64>()).flat_map(|_| rng.f64().to_le_bytes()).collect();
    Array::from_bytes(&["time", "y", "x"], "float64", &shape, &[8; 3], cells).unwrap()
}

fn smooth() -> Value {
    json!([{"op": "smooth", "dims": ["y", "x"]}])
}

fn mean() -> Value {
    json!([{"op": "mean", "dims": ["time"]}])
}

/// Nodes that are all so slow that each one's queue outlasts the wait for a summary.
fn busy() -> Cluster {
    let mut setup = Setup { work_delay: Duration::from_millis(400), ..Setup::new(0) };
    setup.settings.brick_bytes = Some(4 << 10);
    Cluster::new(setup)
}

/// Nodes whose memory would hold this many bricks.
fn cramped(bricks: u64) -> Cluster {
    let mut setup = Setup::new(0);
    setup.settings.brick_bytes = Some(32 << 10);
    setup.settings.memory_bytes = bricks * (32 << 10);
    Cluster::new(setup)
}

/// Runs a job on noise, which does not compress, and counts the copies of it that were read.
fn assert_reads_at_most(most: f64, cluster: &Cluster, shape: [u64; 3], steps: &Value) {
    play(cluster, async |client, _| {
        let (source, _) = committed(client, client.upload("a", noise(shape)).await).await;
        let counts = derive(client, &source, steps).await.1.stats.counts;
        let readings = counts["bytes_read"] as f64 / source.schema.bytes() as f64;
        assert!((1.0..=most).contains(&readings), "{readings:.2} readings: {counts:?}");
        assert_eq!(counts["hedges"], 0, "the reply that loses a race takes its counts away");
    });
}

#[test]
fn busy_replicas_each_read_a_brick_once_for_its_boundary_and_once_for_its_output() {
    assert_reads_at_most(6.1, &busy(), [8, 96, 96], &smooth());
}

#[test]
fn busy_replicas_each_read_a_brick_once_for_a_mean() {
    assert_reads_at_most(3.1, &busy(), [16, 64, 96], &mean());
}

#[test]
fn boundaries_that_memory_cannot_keep_are_not_made_again_and_again() {
    assert_reads_at_most(6.8, &cramped(4), [4, 384, 384], &smooth());
}
