//! A user's program that fails, or is slow, is no fault of any node.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use fastrand::Rng;
use halocline_catalog::JobState;
use halocline_core::ErrorKind;
use halocline_reference::Array;
use halocline_sim::{Cluster, Setup, suspects};
use serde_json::{Value, json};

use crate::{SECOND, committed, derive, on_reached, play};

/// It counts to `turns` for each cell or line, and then fails unless the first value is under `most`.
pub fn counting(dims: &[&str], turns: u64, most: f64) -> Value {
    let first = json!(["load", ["input", 0], ["int64", 0]]);
    json!([{"op": "run", "program": {
        "dims": dims,
        "inputs": [{"type": "float64", "dims": Vec::from_iter(0..dims.len())}],
        "outputs": [{"type": "float64"}],
        "variables": ["int64"],
        "places": ["count, line 9"],
        "body": [
            ["at", 0],
            ["for", 0, 0, ["int64", 0], ["int64", turns], ["int64", 1], []],
            ["if", ["less", first, ["float64", most]], [], [["raise", "too much"]]],
            ["store", ["output", 0], ["int64", 0], ["add", first, ["cast", "float64", ["get", 0]]]],
        ],
    }}])
}

/// The same as a step along time, whose state is a sum that shrinks.
fn recurring(turns: u64, most: f64) -> Value {
    let (mut steps, state) =
        (counting(&[], turns, most), json!(["load", ["input", 1], ["int64", 0]]));
    let step = &mut steps[0];
    (step["others"], step["recur"]) = (json!([0.5]), json!({"dim": "time", "states": 1}));
    step["program"]["inputs"] = json!([{"type": "float64"}, {"type": "float64"}]);
    let result = &mut step["program"]["body"][3][3];
    *result = json!(["add", result.take(), ["multiply", state, ["float64", 0.99]]]);
    steps
}

#[test]
fn a_step_with_states_ends_as_it_should_if_two_nodes_are_lost_while_states_are_handed_on() {
    for seed in 0..6 {
        let cluster = Cluster::new(Setup::new(seed));
        play(&cluster, async |client, source| {
            let losses = Arc::new(AtomicU64::new(0));
            let count = losses.clone();
            on_reached(&cluster, move |machine, point| {
                let is_due = |nth| [seed, seed + 2].contains(&nth);
                if point == "total.before_send" && is_due(count.fetch_add(1, Relaxed)) {
                    machine.crash();
                }
            });
            derive(client, &source, &recurring(3000, 2.0)).await;
            assert!(losses.load(Relaxed) > seed + 2, "the states should cross between nodes");

            let failing = client.derive(&source, &recurring(3000, 0.97), "c").await.unwrap();
            let JobState::Failed { error, .. } = client.wait(&failing).await.state else {
                panic!()
            };
            assert_eq!(error.kind, ErrorKind::Invalid, "{error}");
            assert!(error.message.contains("count, line 9: too much, at "), "{error}");
            assert!(suspects(client).await.is_empty());
            (0..cluster.machines.len())
                .filter(|&it| cluster.machines[it].is_down())
                .for_each(|it| cluster.boot(it));
        });
    }
}

#[test]
fn a_node_that_has_whole_columns_hands_its_own_states_on() {
    let mut setup = Setup::new(0);
    setup.settings.brick_bytes = Some(2 << 10);
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, _| {
        let mut rng = Rng::with_seed(1);
        let cells = (0..320 * 224).flat_map(|_| rng.f64().to_le_bytes()).collect();
        let array =
            Array::from_bytes(&["time", "y"], "float64", &[320, 224], &[32, 8], cells).unwrap();
        let source = committed(client, client.upload("c", array).await).await.0;
        assert!(source.layout.deals_columns());
        let asked = Arc::new(AtomicU64::new(0));
        let count = asked.clone();
        on_reached(&cluster, move |_, point| {
            count.fetch_add((point == "total.before_send").into(), Relaxed);
        });
        client.never_reuse();
        derive(client, &source, &recurring(1, f64::MAX)).await;
        assert_eq!(asked.load(Relaxed), 0);

        // Those that take over a column partway get its states from the others.
        let job = client.derive(&source, &recurring(2, f64::MAX), "b").await.unwrap();
        cluster.sleep(SECOND / 10).await;
        [1, 4].iter().for_each(|&node| cluster.machines[node].crash());
        committed(client, job).await;
        assert!(suspects(client).await.is_empty());
        [1, 4].iter().for_each(|&node| cluster.boot(node));
    });
}

#[test]
fn with_two_nodes_lost_a_program_commits_or_fails_as_it_should_and_makes_no_suspect() {
    for (seed, dims) in [(0, &[][..]), (1, &["time"]), (2, &[]), (3, &["y"])] {
        let cluster = Cluster::new(Setup::new(seed));
        play(&cluster, async |client, source| {
            let lost = [seed as usize, seed as usize + 2];
            let sound = client.derive(&source, &counting(dims, 200, 2.0), "b").await.unwrap();
            let failing = client.derive(&source, &counting(dims, 40_000, 0.5), "c").await.unwrap();
            lost.iter().for_each(|&node| cluster.machines[node].crash());

            committed(client, sound).await;
            let JobState::Failed { error, .. } = client.wait(&failing).await.state else {
                panic!()
            };
            assert_eq!(error.kind, ErrorKind::Invalid);
            assert!(error.message.contains("count, line 9: too much, at "), "{error}");
            assert!(client.open("c").await.is_none() && suspects(client).await.is_empty());
            lost.iter().for_each(|&node| cluster.boot(node));
        });
    }
}
