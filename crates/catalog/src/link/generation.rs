//! Which catalog a node obeys, once an operator has rebuilt it from a minority of its voters.
//!
//! Each recovery begins a *generation*, whose number is the top bits of every Raft term in it. So
//! its leaders and log positions sort after all earlier ones, and every message between voters
//! shows which generation sent it. A node that has heard of a generation never again follows a
//! leader of an earlier one, or answers its voters.

use super::Link;
use crate::raft::generation_of;

impl Link {
    /// The newest generation that this node has heard of. A new cluster's is 0.
    pub fn generation(&self) -> u64 {
        *self.generation.borrow()
    }

    pub fn hear_generation(&self, heard: u64) {
        if heard <= self.generation() {
            return;
        }
        tracing::warn!(generation = heard, "an operator has recovered the catalog");
        let mut memory = self.memory.lock();
        memory.generation = memory.generation.max(heard);
        self.generation.send_replace(memory.generation);
        drop(memory);
        self.leader.send_if_modified(|known| {
            known.take_if(|leader| generation_of(leader.term) < heard).is_some()
        });
    }

    /// Waits until this node hears of a generation after this one.
    pub async fn generation_after(&self, known: u64) {
        let mut generations = self.generation.subscribe();
        generations.wait_for(|&newest| newest > known).await.expect("the link holds the sender");
    }
}
