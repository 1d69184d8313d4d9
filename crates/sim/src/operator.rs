//! An operator who drains, removes and adds nodes, with no regard for jobs or faults.
//!
//! None of this counts as a fault, so two nodes may be failing in any way meanwhile.

use std::time::Duration;

use fastrand::Rng;
use futures::FutureExt;
use halocline_catalog::DesiredState;
use halocline_core::ErrorKind::{Conflict, NotFound};
use tracing::info;

use crate::Client;

const SPELLS: usize = 3;
const SECOND: Duration = Duration::from_secs(1);

impl Client<'_> {
    /// Sets a node's desired state. False if the cluster refuses.
    pub async fn set_desired_state(&self, node: usize, desired_state: DesiredState) -> bool {
        let addr = self.cluster.machines[node].addr().to_owned();
        let set = async move |engine: halocline_engine::Engine| {
            engine.catalog().set_desired_state(&addr, desired_state).await
        };
        let answer = self.insist("a desired state", set).await;
        info!(node, ?desired_state, ?answer, "set desired state");
        answer
            .inspect_err(|cause| assert!(matches!(cause.kind, Conflict | NotFound), "{cause}"))
            .is_ok()
    }
}

pub async fn run(client: &Client<'_>, mut rng: Rng) {
    let cluster = client.cluster;
    for _ in 0..rng.usize(..=SPELLS) {
        cluster.sleep(Duration::from_millis(rng.u64(..10_000))).await;
        let mut nodes = Vec::from_iter(0..cluster.machines.len());
        rng.shuffle(&mut nodes);
        nodes.sort_by_key(|&node| !cluster.machines[node].is_down());
        let node = nodes[rng.usize(..2)];
        // Only a node that is silent, or keeps nothing, can be removed without a drain.
        if rng.bool() && client.set_desired_state(node, DesiredState::Remove).await {
            continue;
        }
        if !client.set_desired_state(node, DesiredState::Drain).await {
            continue;
        }
        match rng.u8(..4) {
            0 => {}
            1 => {
                cluster.sleep(Duration::from_millis(rng.u64(..3000))).await;
                client.set_desired_state(node, DesiredState::Stay).await;
            }
            _ => {
                for _ in 0..20 {
                    if client.set_desired_state(node, DesiredState::Remove).await {
                        break;
                    }
                    cluster.sleep(SECOND / 2).await;
                }
            }
        }
    }
}

/// Empties each node that says it has been removed, and so adds a new one. It never ends.
pub async fn replace_removed(client: &Client<'_>) {
    let cluster = client.cluster;
    loop {
        cluster.sleep(SECOND).await;
        for (node, machine) in cluster.machines.iter().enumerate() {
            let refusal = cluster.engine(node).and_then(|it| it.catalog().refused().now_or_never());
            if let Some(refusal) = refusal {
                info!(node, %refusal, "replace");
                machine.power_cut();
                machine.drives().iter().for_each(|drive| drive.erase());
                cluster.boot(node);
            }
        }
    }
}
