//! Nodes that an operator has reserved for a planned stop.
//!
//! Such a node is not retired for its silence, is given no new data, and counts as stopped whenever
//! another stop or a drain is judged.

use std::collections::BTreeSet;

use halocline_core::{NodeId, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{State, Write};

/// Reserves nodes for a period from now. A period of zero releases them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Reserve {
    pub nodes: BTreeSet<NodeId>,
    pub period_ms: u64,
    /// The roster's stamp before the stop was judged safe. Every reservation raises the stamp, so
    /// of two that were judged without each other, the second is refused as a `Conflict`.
    pub stamp: u64,
}

impl Write for Reserve {
    type Reply = ();

    fn apply(self, state: &mut State, _: u64) -> Result<()> {
        ensure!(self.stamp == state.roster_stamp, Conflict, "the nodes have changed; try again");
        if self.period_ms == 0 {
            self.nodes.into_iter().for_each(|node| state.end_reservation(node));
            return Ok(());
        }
        for &node in &self.nodes {
            ensure!(
                state.incarnation(node).is_some(),
                Invalid,
                "node {node} is dead or removed, and other nodes have been given its data already"
            );
        }
        let until_ms = state.clock_ms.saturating_add(self.period_ms);
        state.reservations.extend(self.nodes.into_iter().map(|node| (node, until_ms)));
        state.roster_stamp += 1;
        Ok(())
    }
}

impl State {
    pub fn reserved(&self) -> BTreeSet<NodeId> {
        self.reservations.keys().copied().collect()
    }

    pub fn is_reserved(&self, node: NodeId) -> bool {
        self.reservations.contains_key(&node)
    }

    /// When a node's reservation ends, by the catalog's clock.
    pub fn reserved_until_ms(&self, node: NodeId) -> Option<u64> {
        self.reservations.get(&node).copied()
    }

    pub(super) fn end_reservation(&mut self, node: NodeId) {
        if self.reservations.remove(&node).is_some() {
            self.roster_stamp += 1;
        }
    }
}
