//! Which catalog a node obeys, once an operator has recovered or restored it.
//!
//! Each recovery or restore begins a *generation*, whose number is the top bits of every Raft term
//! in it. So its leaders and log positions sort after all earlier ones, and every message between
//! voters shows which generation sent it. A node that has heard of a generation never again follows
//! a leader of an earlier one, or answers its voters. Numbers are compared only within one
//! [lineage](crate::lineage).

use halocline_core::{ErrorKind, Result, ensure};

use super::Link;
use crate::{
    lineage::{Hold, Standing},
    raft::{Position, generation_of},
    wire::{Greeting, recovery::Fence},
};

impl Link {
    pub fn standing(&self) -> Standing {
        self.standing.borrow().clone()
    }

    /// The newest generation that this node has heard of. A new cluster's is 0.
    pub fn generation(&self) -> u64 {
        self.standing.borrow().generation
    }

    pub fn hold(&self) -> Option<Hold> {
        self.standing.borrow().hold
    }

    pub fn hear_generation(&self, heard: u64) {
        if heard > self.generation() {
            self.change_standing(|own| own.generation = own.generation.max(heard));
        }
    }

    /// Changes this node's standing in memory. [`save_memory`](Self::save_memory) stores it.
    pub fn change_standing(&self, change: impl FnOnce(&mut Standing)) {
        let mut has_moved = false;
        self.standing.send_if_modified(|own| {
            let before = own.clone();
            change(own);
            has_moved = *own != Standing { provisional: own.provisional, ..before.clone() };
            *own != before
        });
        if has_moved {
            let Standing { generation, hold, .. } = self.standing();
            tracing::warn!(generation, ?hold, "this node's place in the catalog has changed");
            self.leader.send_if_modified(|known| {
                known
                    .take_if(|leader| hold.is_some() || generation_of(leader.term) != generation)
                    .is_some()
            });
        }
    }

    /// Notes that the catalog had all its voters at this position.
    pub fn note_all_voters(&self, position: Option<Position>) {
        self.change_standing(|own| {
            if position.map(|it| generation_of(it.leader_id.term)) == Some(own.generation) {
                own.provisional = 0;
            }
        });
    }

    /// Durably gives up every generation before the call's.
    pub async fn fence(&self, call: &Fence) -> Result<()> {
        let &Fence { ref lineage, generation, hold, ref attempts } = call;
        let mut is_in_time = false;
        self.change_standing(|own| {
            is_in_time = own.lineage == *lineage && own.generation <= generation;
            if is_in_time {
                (own.generation, own.hold) = (generation, hold);
                own.attempts.extend(attempts);
            }
        });
        ensure!(is_in_time, Conflict, "another recovery has overtaken this one");
        // A node with no log has no vote to withhold, and can hear of the recovery again.
        if hold.is_some() || *self.seated.borrow() {
            self.save_standing().await?;
        }
        match self.save_memory().await {
            Err(full) if full.kind == ErrorKind::Full => Ok(()),
            saved => saved,
        }
    }

    /// Waits until this node's generation is another than this one.
    pub async fn generation_after(&self, known: u64) {
        self.wait_for_standing(|own| own.generation != known).await;
    }

    /// Waits until this node has no [`Hold`].
    pub async fn released(&self) {
        self.wait_for_standing(|own| own.hold.is_none()).await;
    }

    pub async fn wait_for_standing(&self, is_wanted: impl FnMut(&Standing) -> bool) -> Standing {
        let mut standing = self.standing.subscribe();
        standing.wait_for(is_wanted).await.expect("the link holds the sender").clone()
    }

    /// Takes in the standing of another node of this cluster.
    pub(super) fn hear_standing(&self, greeting: &Greeting) {
        let (theirs, addr) = (&greeting.standing, &greeting.from.addr);
        self.change_standing(|own| {
            if let Some(seal) = own.seal_known_to(theirs) {
                own.take_seal(seal);
            }
        });
        if theirs.hold.is_some() {
            return;
        }
        self.change_standing(|own| {
            if own.goes_over_to(theirs) {
                own.clone_from(theirs);
            } else if own.hold.is_none() && own.lineage == theirs.lineage {
                own.generation = own.generation.max(theirs.generation);
                own.provisional = own.provisional.min(theirs.provisional);
            }
        });
        let own = self.standing();
        let is_behind = theirs.goes_over_to(&own) || theirs.seal_known_to(&own).is_some();
        if own.hold.is_some() || own.lineage == theirs.lineage || is_behind {
            return;
        }
        if own.yields_to(theirs) && greeting.voters >= self.config.least_voters() {
            self.rival.send_replace(Some(greeting.from.clone()));
        }
        let why = if own.lineage.is_parted_by_restore_from(&theirs.lineage) {
            "a restore from a backup lies between the two; to join the restored cluster, a node \
             needs its folder from that backup, or a new one"
        } else if own.lineage.beyond(&theirs.lineage).iter().any(|branch| branch.seal.is_some()) {
            "the cluster was resumed here, and went on there too; to join this one, a machine from \
             there needs a new folder, and its old one may have the last copies of some arrays"
        } else {
            "the two have been recovered apart; keep the folders of both"
        };
        self.note_stranger(addr, why);
    }
}
