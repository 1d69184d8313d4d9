//! Reductions, whose every brick needs three votes, on nodes of unlike speeds.

use std::time::Duration;

use fastrand::Rng;
use halocline_catalog::JobState;
use halocline_engine::Sharing;
use halocline_reference::Array;
use halocline_sim::{Cluster, Setup};
use serde_json::json;

use crate::{SECOND, committed, play};

const DISK_TIME: Duration = Duration::from_millis(50);
const NODES: usize = 24;

/// What a mean cost, on an array with 20 bricks for each node.
#[derive(Debug)]
struct Cost {
    seconds: f64,
    /// Of all that the votes need, what spares have borrowed.
    moved_part: f64,
}

/// Runs a mean on nodes whose disks take these multiples of the usual time.
fn cost(slowness: &[f64]) -> Cost {
    let nodes = slowness.len();
    let mut setup = Setup { nodes, dead_after: 600 * SECOND, ..Setup::new(0) };
    // Only shared reading takes a simulated disk any time.
    setup.settings.brick_bytes = Some(8 << 10);
    (setup.settings.compress, setup.settings.sharing) = (false, Sharing::Always);
    let (cluster, mut cost) = (Cluster::new(setup), None);
    play(&cluster, async |client, _| {
        let (mut rng, shape) = (Rng::with_seed(1), [1280, 16 * nodes as u64]);
        let cells = (0..shape[0] * shape[1]).flat_map(|_| rng.f64().to_le_bytes()).collect();
        let array = Array::from_bytes(&["time", "y"], "float64", &shape, &[64, 16], cells).unwrap();
        let (source, _) = committed(client, client.upload("a", array).await).await;
        for (machine, &slowness) in cluster.machines.iter().zip(slowness) {
            machine.set_disk_time(DISK_TIME.mul_f64(slowness));
        }
        let steps = json!([{"op": "mean", "dims": ["time"]}]);
        let job = client.wait(&client.derive(&source, &steps, "b").await.unwrap()).await;
        assert!(matches!(job.state, JobState::Committed(_)), "{job:?}");
        cluster.machines.iter().for_each(|machine| machine.set_disk_time(Duration::ZERO));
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
fn unlike(nodes: usize) -> Vec<f64> {
    let mut rng = Rng::with_seed(5);
    let mut all = Vec::from_iter((0..nodes).map(|at| {
        let rank = at as f64 / (nodes - 1) as f64;
        0.85 + 0.3 * rank + 1.85 * rank.powi(8)
    }));
    rng.shuffle(&mut all);
    all
}

#[test]
fn a_mean_waits_little_for_slow_nodes_and_moves_only_their_backlog() {
    let equal = cost(&[1.0; NODES]);
    assert!(equal.moved_part < 0.02, "{equal:?}");
    let mut four_slow = [1.0; NODES];
    four_slow[5..9].fill(3.0);
    for slowness in [&four_slow[..], &unlike(NODES)] {
        let slowed = cost(slowness);
        assert!(slowed.seconds < 1.42 * equal.seconds, "{slowed:?} against {equal:?}");
        assert!(0.0 < slowed.moved_part && slowed.moved_part < 0.12, "{slowed:?}");
    }
}
