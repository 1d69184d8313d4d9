//! A cell that kills every node which computes with it.

use std::{cell::RefCell, collections::BTreeSet};

use fastrand::Rng;
use halocline_engine::Striping;
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, Setup, repaired};
use serde_json::{Value, json};

use crate::{SECOND, committed};

const NODES: usize = 12;
const DEADLY: f64 = 12345.678;

/// How the job's arrays are protected.
#[derive(Clone, Copy, PartialEq)]
enum Scene {
    Copies,
    /// Only the output has it.
    Parity,
    SourceWithParity,
}

/// The nodes that die of a job in a minute. A supervisor may start them again.
fn victims(seed: u64, scene: Scene, steps: &Value, is_supervised: bool) -> BTreeSet<usize> {
    let striping = if scene == Scene::Copies { Striping::Never } else { Striping::Always };
    let mut setup = Setup { nodes: NODES, dead_after: 600 * SECOND, ..Setup::new(seed) };
    (setup.settings.brick_bytes, setup.settings.striping) = (Some(1024), striping);
    (setup.settings.lines, setup.disk_time) = (NODES, SECOND / 50);
    let (cluster, mut rng) = (Cluster::new(setup), Rng::with_seed(seed));
    let (client, victims) = (&Client::new(&cluster, rng.fork()), RefCell::new(BTreeSet::new()));
    let mut cells = Vec::from_iter((0..32 * 768).map(|_| rng.f64()));
    cells[rng.usize(..32 * 768)] = DEADLY;
    let cells = cells.into_iter().flat_map(f64::to_le_bytes).collect();
    let array = Array::from_bytes(&["time", "y"], "float64", &[32, 768], &[8, 16], cells).unwrap();
    cluster.run(async {
        repaired(client).await;
        let (mut source, _) = committed(client, client.upload("a", array).await).await;
        if scene == Scene::SourceWithParity {
            let job = client.derive(&source, &json!([{"op": "abs"}]), "c").await;
            (source, _) = committed(client, job.unwrap()).await;
            assert!(source.striped_bytes > 0);
        }
        for machine in &cluster.machines {
            let own = machine.clone();
            machine.on_computed(move |_, bytes| {
                if bytes.windows(8).any(|cell| cell == DEADLY.to_le_bytes()) {
                    own.crash();
                }
            });
        }
        client.derive(&source, steps, "b").await.unwrap();
        for _ in 0..30 {
            cluster.sleep(2 * SECOND).await;
            for node in (0..NODES).filter(|&node| cluster.machines[node].is_down()) {
                victims.borrow_mut().insert(node);
                is_supervised.then(|| cluster.boot(node));
            }
        }
    });
    victims.take()
}

fn assert_contained(scene: Scene, steps: &Value) {
    let count = |seed| victims(seed, scene, steps, seed % 2 == 1).len();
    assert_eq!([0, 1, 2, 3, 4, 5].map(count), [3; 6]);
}

#[test]
fn with_parity_it_kills_only_a_holder_and_its_keepers() {
    assert_contained(Scene::Parity, &json!([{"op": "abs"}]));
}

#[test]
fn in_a_reduction_it_kills_no_spare_witness() {
    assert_contained(Scene::Copies, &json!([{"op": "max", "dims": ["y"]}]));
}

/// An open bug. It shows in only some runs, so this goes on until it has.
fn assert_never_spreads(scene: Scene, steps: &Value) {
    for seed in 0..30 {
        let count = victims(seed, scene, steps, true).len();
        assert!(count <= 3, "it spread to {count} nodes with seed {seed}");
    }
}

#[test]
#[should_panic(expected = "it spread")]
fn open_in_a_scan_with_parity_it_kills_no_replica_that_makes_a_total() {
    assert_never_spreads(Scene::Parity, &json!([{"op": "cummax", "dim": "time"}]));
}

#[test]
#[should_panic(expected = "it spread")]
fn open_in_a_source_with_parity_it_kills_only_three_nodes() {
    assert_never_spreads(Scene::SourceWithParity, &json!([{"op": "abs"}]));
}

#[test]
#[should_panic(expected = "it spread")]
fn open_in_a_window_it_kills_no_node_of_a_neighbouring_brick() {
    let steps = json!([{"op": "rolling", "dim": "y", "window": 17, "fold": "max"}]);
    assert_never_spreads(Scene::Copies, &steps);
}
