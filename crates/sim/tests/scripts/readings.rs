//! How many times a job reads its source.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use fastrand::Rng;
use halocline_catalog::Job;
use halocline_reference::Array;
use halocline_sim::{Cluster, Setup};
use serde_json::{Value, json};

use crate::{committed, derive, play};

fn smooth() -> Value {
    json!([{"op": "smooth", "dims": ["y", "x"]}])
}

fn mean() -> Value {
    json!([{"op": "mean", "dims": ["time"]}])
}

/// Nodes that are all so slow that each one's queue outlasts the wait for a summary.
fn busy(delay_ms: u64) -> Cluster {
    let mut setup = Setup { work_delay: Duration::from_millis(delay_ms), ..Setup::new(0) };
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

/// Runs a job on noise, which does not compress. Gives the copies of it that were read.
fn readings(cluster: &Cluster, shape: [u64; 3], steps: &Value) -> (f64, Job) {
    let (mut rng, count, mut ended) = (Rng::with_seed(3), shape.iter().product::<u64>(), None);
    let cells = (0..count).flat_map(|_| rng.f64().to_le_bytes()).collect();
    let noise = Array::from_bytes(&["time", "y", "x"], "float64", &shape, &[8; 3], cells).unwrap();
    play(cluster, async |client, _| {
        let (source, _) = committed(client, client.upload("a", noise).await).await;
        ended = Some(derive(client, &source, steps).await.1);
    });
    let job = ended.unwrap();
    (job.stats.counts["bytes_read"] as f64 / (8 * count) as f64, job)
}

fn assert_reads_at_most(most: f64, cluster: &Cluster, shape: [u64; 3], steps: &Value) {
    let (readings, job) = readings(cluster, shape, steps);
    assert!((1.0..=most).contains(&readings), "{readings:.2} readings: {:?}", job.stats.counts);
    assert_eq!(job.stats.counts["hedges"], 0, "the reply that loses a race takes its counts away");
}

#[test]
fn busy_replicas_each_read_a_brick_once_for_its_boundary_and_once_for_its_output() {
    assert_reads_at_most(6.1, &busy(400), [8, 96, 96], &smooth());
}

#[test]
fn busy_replicas_each_read_a_brick_once_for_a_mean() {
    assert_reads_at_most(3.1, &busy(400), [16, 64, 96], &mean());
}

#[test]
fn a_total_that_is_asked_of_several_replicas_is_still_found_once_by_each() {
    let [calm, hedged] = [2, 800].map(|delay_ms| {
        let (cluster, found) = (busy(delay_ms), Arc::new(AtomicUsize::new(0)));
        for machine in &cluster.machines {
            let found = found.clone();
            machine.on_computed(move |what, bytes| {
                found.fetch_add(if what == "total" { bytes.len() } else { 0 }, Relaxed);
            });
        }
        let (_, job) = readings(&cluster, [16, 64, 96], &mean());
        assert_eq!(job.stats.counts["hedges"] > 0, delay_ms > 2);
        found.load(Relaxed)
    });
    assert!(calm > 0 && hedged == calm, "{hedged} bytes of totals against {calm}");
}
