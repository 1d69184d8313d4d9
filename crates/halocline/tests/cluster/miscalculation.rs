//! Nodes whose arithmetic is wrong. A preloaded library makes all their threads round upwards.

use std::{fs, process::Command};

use halocline::model::Suspicion;
use halocline_reference::Array;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{
    jobs::{SMALL_BRICKS, Stored, cumsum, sea},
    lab::Lab,
};

const ROUND_UP: &str = "
#include <fenv.h>
__attribute__((constructor)) static void round_up(void) { fesetround(FE_UPWARD); }
";

impl Lab {
    /// Restarts a node so that it rounds wrongly.
    pub async fn spoil(&mut self, node: usize) {
        let dir = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let (source, library) = (dir.path().join("round.c"), dir.path().join("round.so"));
        fs::write(&source, ROUND_UP).unwrap();
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-o"]).arg(&library).arg(source).arg("-lm");
        assert!(compiler.status().unwrap().success());
        self.kill(&[node]).await;
        self.up_with("LD_PRELOAD", library).await;
        self.settle().await;
    }

    async fn mend(&mut self, node: usize) {
        self.kill(&[node]).await;
        self.up("").await;
        self.settle().await;
    }

    pub async fn suspects(&self) -> Vec<(usize, Suspicion)> {
        let nodes = self.status().await.nodes.into_iter();
        let mut found: Vec<_> =
            nodes.filter_map(|node| Some((self.node_at(&node.url), node.suspicion?))).collect();
        found.sort_by_key(|(node, _)| *node);
        found
    }

    pub async fn clear(&self, node: usize) {
        let url = &self.cluster.nodes[node].url;
        self.command(&format!("node drain {url} --undo")).await.unwrap();
    }

    /// Runs a job that reuses nothing, and must commit the reference's bits.
    async fn compute_afresh(&self, source: &Stored, steps: &Value) -> Stored {
        let request = halocline::model::Submit { reuse: false, ..source.request(steps, "out") };
        let output = Stored::new(self.run(&request).await, source.cells.apply(steps).unwrap());
        self.check(&output).await;
        output
    }
}

/// Plans in which most nodes keep none of the output, so that only their totals and halos show.
fn plans() -> [Value; 4] {
    let last_days = json!({"op": "isel", "ranges": {"time": {"start": 124, "stop": 128}}});
    [
        json!([{"op": "sum", "dims": ["time"]}]),
        json!([{"op": "mean", "dims": ["time"]}]),
        json!([{"op": "cumsum", "dim": "time"}, last_days]),
        json!([{"op": "cumsum", "dim": "time"}, {"op": "smooth", "dims": ["lat", "lon"]}, last_days]),
    ]
}

#[tokio::test]
async fn no_node_that_rounds_wrongly_changes_a_total_or_a_halo() {
    let mut lab = Lab::start(&format!("--nodes 5 {SMALL_BRICKS}")).await;
    let sea = lab.put("sea", sea(1)).await;
    for node in 0..lab.size() {
        lab.spoil(node).await;
        let mut caught = 0;
        for steps in plans() {
            caught += lab.compute_afresh(&sea, &steps).await.count("disagreements");
            assert!(lab.suspects().await.iter().all(|(suspect, _)| *suspect == node));
            // Each plan must catch it afresh.
            lab.clear(node).await;
        }
        assert!(caught > 0, "node {node} was never caught");
        lab.mend(node).await;
        for steps in plans() {
            assert_eq!(lab.compute(&sea, &steps, "out").await.count("disagreements"), 0);
        }
    }
}

#[tokio::test]
async fn two_nodes_are_set_aside_and_a_third_is_only_named() {
    let mut lab = Lab::start(&format!("--nodes 8 {SMALL_BRICKS}")).await;
    let sea = lab.put("sea", sea(1)).await;
    let mut expected = Vec::new();
    for node in 0..3 {
        lab.spoil(node).await;
        let output = lab.compute_afresh(&sea, &cumsum()).await;
        expected.push((node, Suspicion { job: Some(output.job.id), set_aside: node < 2 }));
        assert_eq!(lab.suspects().await, expected);
        lab.command("status --wait").await.unwrap();
        lab.check_copies(&output).await;
    }
    let status = lab.command("status").await.unwrap();
    assert_eq!(status.matches("and is set aside").count(), 2, "{status}");
    assert_eq!(status.matches("drained").count(), 2, "{status}");

    // The third is still wrong, and still keeps data.
    for steps in plans() {
        lab.compute(&sea, &steps, "out").await;
    }
    lab.mend(2).await;
    lab.clear(2).await;
    assert_eq!(lab.suspects().await, expected[..2]);
    for steps in plans() {
        let output = lab.compute(&sea, &steps, "out").await;
        assert_eq!(output.count("disagreements"), 0);
    }
}

#[tokio::test]
async fn a_node_that_wrongly_refuses_cells_is_named() {
    let mut lab = Lab::start(&format!("--nodes 6 {SMALL_BRICKS}")).await;
    let cells = (0..128 * 256).flat_map(|_| 2550_f64.to_le_bytes()).collect();
    let array = Array::from_bytes(&["time", "y"], "float64", &[128, 256], &[4, 4], cells);
    let source = lab.put("sea", array.unwrap()).await;
    lab.spoil(1).await;
    // Rounded upwards, each cell comes to 256.
    let steps = json!([
        {"op": "multiply", "other": 0.1},
        {"op": "apply", "function": "ceil"},
        {"op": "astype", "dtype": "uint8"},
    ]);
    lab.compute_afresh(&source, &steps).await;
    assert_eq!(Vec::from_iter(lab.suspects().await.into_iter().map(|it| it.0)), [1]);
}
