//! The seal that ends a history before a move. No entry after it changes anything, until one lifts
//! it, so every log that holds a seal holds the same catalog.

use std::collections::BTreeSet;

use halocline_core::{NodeId, Peer, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::state::State;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum LastSeal {
    Stands(u64),
    Lifted {
        id: u64,
        /// The nodes that have not registered since. Their sealed folders are still their latest.
        awaited: BTreeSet<NodeId>,
    },
}

impl State {
    /// The id of the seal, if the catalog is sealed.
    pub fn seal(&self) -> Option<u64> {
        match self.recovered.last_seal {
            Some(LastSeal::Stands(id)) => Some(id),
            _ => None,
        }
    }

    pub fn check_unsealed(&self) -> Result<()> {
        ensure!(self.seal().is_none(), Unavailable, "the catalog is sealed for a move");
        Ok(())
    }

    pub(in crate::state) fn set_seal(&mut self, new: u64) {
        match &self.recovered.last_seal {
            Some(LastSeal::Stands(_)) => return,
            Some(LastSeal::Lifted { id, .. }) if *id == new => return,
            Some(LastSeal::Lifted { id, awaited }) if self.rules >= 4 => {
                let missed = &mut self.recovered.missed_seals;
                for &node in awaited {
                    missed.entry(node).or_default().insert(*id);
                }
                missed.retain(|node, _| self.nodes.contains_key(node));
            }
            _ => {}
        }
        self.recovered.last_seal = Some(LastSeal::Stands(new));
    }

    pub(in crate::state) fn lift_seal(&mut self, id: u64) {
        if self.seal() == Some(id) {
            let awaited = self.nodes.keys().copied().collect();
            self.recovered.last_seal = Some(LastSeal::Lifted { id, awaited });
        }
    }

    pub(in crate::state) fn stop_awaiting(&mut self, node: NodeId) {
        self.recovered.missed_seals.remove(&node);
        if let Some(LastSeal::Lifted { awaited, .. }) = &mut self.recovered.last_seal {
            awaited.remove(&node);
        }
    }

    /// Whether a node whose folder still has this seal may join. Of a folder and its copies, the
    /// first to come takes the node's place. After that, only the machine that has the place may
    /// come with the seal again, as one does whose disk has been rolled back.
    pub fn has_place_for(&self, node: &Peer, seal: u64) -> bool {
        let Some(LastSeal::Lifted { id, awaited }) = &self.recovered.last_seal else {
            return false;
        };
        let is_awaited = *id == seal && awaited.contains(&node.id)
            || self.recovered.missed_seals.get(&node.id).is_some_and(|it| it.contains(&seal));
        is_awaited || self.nodes.get(&node.id).is_none_or(|record| record.addr == node.addr)
    }
}
