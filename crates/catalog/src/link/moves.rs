//! Nodes that start at another address than they had.

use halocline_core::{Peer, Result, ensure};

use super::{Link, gather};
use crate::{lineage::Hold, wire::Greeting};

impl Link {
    /// Tells a node that has moved from a copy of one that still runs, before it does anything.
    pub(super) async fn check_move(&self) -> Result<()> {
        let known = self.memory.lock().addresses.clone();
        if known.is_empty() || known.contains(&self.me.addr) {
            return Ok(());
        }
        // A backup may be tried out beside the cluster that it came from.
        if matches!(self.hold(), None | Some(Hold::Copied)) {
            // To the others this node looks empty, so they take nothing from it.
            let hello = || Greeting { cluster: None, founder: false, ..self.greeting() };
            for Greeting { from, .. } in gather(known, |addr| self.say_hello(addr, hello())).await {
                ensure!(
                    from.id != self.me.id,
                    Conflict,
                    "this folder is a copy of the node that is running at {}; to try out a backup, \
                     put an empty file named `restored` in the folder",
                    from.addr
                );
            }
        }
        // A copy at a new address looks for others only through its seeds.
        if self.hold().is_some() {
            let mut memory = self.memory.lock();
            memory.addresses.clear();
            memory.voters.clear();
        }
        Ok(())
    }

    /// Notes where a node of this history has spoken from.
    pub(super) fn note_whereabouts(&self, node: &Peer) {
        let mut known = self.whereabouts.lock();
        if known.get(&node.id) != Some(&node.addr) {
            known.insert(node.id, node.addr.clone());
        }
    }

    /// Where a voter is now. The log has its new address only once there is a leader, and the voter
    /// may be needed to elect one.
    pub(super) fn whereabouts(&self, voter: &Peer) -> String {
        self.whereabouts.lock().get(&voter.id).unwrap_or(&voter.addr).clone()
    }
}
