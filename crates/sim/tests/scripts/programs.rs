//! A user's program that fails, or is slow, is no fault of any node.

use halocline_catalog::JobState;
use halocline_core::ErrorKind;
use halocline_sim::{Cluster, Setup, suspects};
use serde_json::{Value, json};

use crate::{committed, play};

/// It counts to `turns` for each cell or line, and then fails unless the first value is under `most`.
fn counting(dims: &[&str], turns: u64, most: f64) -> Value {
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
