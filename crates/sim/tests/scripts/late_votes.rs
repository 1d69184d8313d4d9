//! Reductions, whose every brick needs three votes, on nodes of unlike speeds.
//!
//! Each node reads its own disk, and a link carries a quarter of what a disk does, as on rented flash.

use fastrand::Rng;
use halocline_catalog::JobState;
use halocline_reference::Array;
use halocline_sim::{Cluster, Setup};
use serde_json::json;

use crate::{SECOND, committed, play};

const NODES: usize = 24;
const BRICK_BYTES: u64 = 16 << 10;
const READ_RATE: f64 = 16.0 * BRICK_BYTES as f64;

#[derive(Debug)]
struct Cost {
    seconds: f64,
    /// Of all that the votes need, what spares have borrowed.
    moved_part: f64,
}

/// Runs a mean on nodes that have these speeds and 96 bricks each.
fn cost(speeds: &[f64]) -> Cost {
    let mut setup = Setup { nodes: NODES, dead_after: 600 * SECOND, ..Setup::new(0) };
    (setup.settings.brick_bytes, setup.settings.compress) = (Some(BRICK_BYTES), false);
    let (cluster, mut cost) = (Cluster::new(setup), None);
    play(&cluster, async |client, _| {
        let (mut rng, shape) = (Rng::with_seed(1), [8 * 256, 4 * 8 * NODES as u64]);
        let cells = (0..shape[0] * shape[1]).flat_map(|_| rng.f64().to_le_bytes()).collect();
        let array = Array::from_bytes(&["time", "y"], "float64", &shape, &[16, 8], cells).unwrap();
        let (source, _) = committed(client, client.upload("a", array).await).await;
        cluster.net.drop_abandoned_calls();
        let link = READ_RATE / 4.0;
        for (machine, &speed) in cluster.machines.iter().zip(speeds) {
            machine.set_read_rate(Some(READ_RATE * speed));
            cluster.net.slow_links().choke(machine.addr(), [Some((link * speed) as u64); 2]);
        }
        let steps = json!([{"op": "mean", "dims": ["time"]}]);
        let job = client.wait(&client.derive(&source, &steps, "b").await.unwrap()).await;
        assert!(matches!(job.state, JobState::Committed(_)), "{job:?}");
        for machine in &cluster.machines {
            machine.set_read_rate(None);
            cluster.net.slow_links().choke(machine.addr(), [None; 2]);
        }
        let count = |name: &str| job.stats.counts[name] as f64;
        cost = Some(Cost {
            seconds: (job.ended_ms.unwrap() - job.submitted_ms) as f64 / 1000.0,
            moved_part: count("copy_bytes_sent") / (3 * source.stored_bytes) as f64,
        });
        committed(client, job).await;
    });
    cost.unwrap()
}

/// Speeds that differ by a factor of three, with a long tail of slow nodes.
fn unlike() -> Vec<f64> {
    let rank = |at| at as f64 / (NODES - 1) as f64;
    let slowness = |at| 0.85 + 0.3 * rank(at) + 1.85 * rank(at).powi(8);
    let mut all = Vec::from_iter((0..NODES).map(|at| 1.0 / slowness(at)));
    Rng::with_seed(5).shuffle(&mut all);
    all
}

/// If no vote moved, they would take three times as long.
#[test]
fn a_mean_waits_little_for_slow_nodes_and_moves_nothing_among_equal_ones() {
    let (equal, unlike) = (cost(&[1.0; NODES]), cost(&unlike()));
    assert_eq!(equal.moved_part, 0.0);
    assert!(unlike.seconds < 1.45 * equal.seconds, "{unlike:?} against {equal:?}");
    assert!(unlike.moved_part < 0.1, "{unlike:?}");
}
