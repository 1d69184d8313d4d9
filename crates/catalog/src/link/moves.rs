//! Nodes that start at another address than they had.

use halocline_core::{Error, Peer, Result, ensure, error};

use super::{Link, gather};
use crate::{
    lineage::Hold,
    wire::{Greeting, recovery::Supersede},
};

impl Link {
    /// Tells a node that has moved from a copy of one that still runs, before it does anything.
    pub(super) async fn check_move(&self) -> Result<()> {
        if !self.has_moved {
            return Ok(());
        }
        let known = self.memory.lock().addresses.clone();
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

    pub(super) fn note_home(&self) {
        let is_copy = self.hold().is_some();
        let homes = &mut self.memory.lock().homes;
        // The folder that a copy came from may rightly be in use.
        if is_copy {
            homes.clear();
        }
        if homes.last() != Some(&self.me.addr) {
            homes.push(self.me.addr.clone());
        }
    }

    /// Stops this node if its folder has moved on, and was in use elsewhere first. Nothing is
    /// written, so an operator who gives up a move can go back to the old folders.
    pub fn give_way(&self, call: &Supersede) {
        let own = self.standing();
        let is_twin = own.hold.is_none() && !own.lineage.is_parted_by_restore_from(&call.lineage);
        let is_late = !self.registered.initialized() || self.started.elapsed() < call.served_for;
        if is_twin && is_late && self.memory.lock().homes.len() < call.homes {
            self.outcast.set(has_twin(&call.addr)).ok();
        }
    }

    /// Fails if a node that calls from a new address still runs at the one on record.
    pub async fn check_vacated(&self, node: &Peer, recorded: String) -> Result<()> {
        match self.greet(recorded).await {
            Some(Greeting { from, .. }) if from.id == node.id && from.addr != node.addr => {
                Err(has_twin(&from.addr))
            }
            _ => Ok(()),
        }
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
        if voter.id == self.me.id {
            return self.me.addr.clone();
        }
        self.whereabouts.lock().get(&voter.id).unwrap_or(&voter.addr).clone()
    }
}

fn has_twin(addr: &str) -> Error {
    error!(
        Conflict,
        "this same node is running at {addr}, on a copy of this folder; if that move has been \
         given up, stop the copy, and otherwise leave this one stopped"
    )
}
