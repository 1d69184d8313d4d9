//! Seals, and nodes that start at another address than they had.

use std::collections::BTreeSet;

use halocline_core::{Error, NodeId, Peer, Result, ensure, error};

use super::{Link, greetings::gather};
use crate::{lineage::Hold, tenure::Tenure, wire::Greeting};

/// Ends every refusal of a node whose folder another node is running on, and no other.
const TWINS: &str = "stop one of the two for good";

pub(crate) fn sealed_for_a_move() -> Error {
    error!(
        Unavailable,
        "this node's folder was sealed for a move. If the cluster has been resumed on other \
         machines, use those, and stop this node. If it has not been resumed anywhere, run \
         `halocline resume` where it is to go on"
    )
}

impl Link {
    /// Waits until this node has a seal, and returns its id.
    pub async fn sealed(&self) -> u64 {
        self.wait_for_standing(|own| own.seal().is_some()).await.seal().expect("it was waited for")
    }

    pub fn check_unsealed(&self) -> Result<()> {
        self.standing.borrow().seal().map_or(Ok(()), |_| Err(sealed_for_a_move()))
    }

    /// Has this sealed node await a branch, unless it awaits one already. Returns the one it awaits.
    pub fn propose(&self, branch: u64) -> Result<u64> {
        let mut awaited = None;
        self.change_standing(|own| {
            if let Some(Hold::Sealed { awaits, .. }) = &mut own.hold {
                awaited = Some(*awaits.get_or_insert(branch));
            }
        });
        awaited.ok_or_else(|| error!(Conflict, "it is no longer sealed"))
    }

    /// The greetings of whoever is at these addresses. To them this node looks empty, so neither
    /// side takes a standing or a leader from the other.
    pub async fn look_at(&self, addresses: BTreeSet<String>) -> Vec<Greeting> {
        let hello = || Greeting { cluster: None, founder: false, ..self.greeting() };
        gather(addresses, |addr| self.say_hello(addr, hello())).await
    }

    /// Tells a node that has moved from a copy of one that still runs, before it does anything.
    pub(super) async fn check_move(&self) -> Result<()> {
        if !self.has_moved {
            return Ok(());
        }
        let known = self.memory.lock().addresses.clone();
        // A backup may be tried out beside the cluster that it came from.
        if matches!(self.hold(), None | Some(Hold::Copied | Hold::Moved | Hold::Sealed { .. })) {
            for Greeting { from, .. } in self.look_at(known).await {
                if from.id == self.me.id {
                    self.hold_as_copy().await;
                    return Err(error!(
                        Conflict,
                        "this folder is a copy of the node that is running at {}; to move the node, \
                         stop that one, or to try out a backup, put an empty file named `restored` \
                         in the folder",
                        from.addr
                    ));
                }
            }
        }
        // A copy at a new address looks for others only through its seeds.
        if self.hold().is_some_and(|hold| hold != Hold::Moved) {
            let mut memory = self.memory.lock();
            memory.addresses.clear();
            memory.voters.clear();
        }
        Ok(())
    }

    /// Passes on the cluster's refusal of this node, which gets a hold if it has proved to be a twin.
    pub async fn remember_twin(&self, refusal: Error) -> Error {
        if refusal.message.ends_with(TWINS) {
            self.hold_as_copy().await;
        }
        refusal
    }

    /// A twin is started again and again. It must not vote on the day that it cannot hear the other.
    pub async fn hold_as_copy(&self) {
        self.change_standing(|own| {
            own.hold = own.hold.filter(|hold| *hold != Hold::Moved).or(Some(Hold::Copied));
        });
        if let Err(error) = self.save_standing().await {
            tracing::warn!("this folder could not be marked as a copy: {error}");
        }
    }

    pub fn tenure(&self) -> Tenure {
        *self.tenure.lock()
    }

    /// It is saved when this node's hold ends.
    pub fn begin_tenure(&self, tenure: Tenure) {
        *self.tenure.lock() = tenure;
    }

    /// Refuses a voter's message if either end knows that the other's place has been taken.
    pub fn check_tenures(&self, sender: NodeId, [theirs, own]: [Tenure; 2]) -> Result<()> {
        let are_current = theirs >= self.tenures.lock().of(sender) && self.tenure() >= own;
        ensure!(are_current, Unavailable, "a copy of one voter's folder has taken its place");
        Ok(())
    }

    /// Fails if a node that calls from a new address still runs at the one on record.
    pub async fn check_vacated(&self, node: &Peer, recorded: String) -> Result<()> {
        match self.greet(recorded).await {
            Some(Greeting { from, .. }) if from.id == node.id && from.addr != node.addr => {
                Err(error!(
                    Conflict,
                    "this same node is running at {}, on a copy of this folder; {TWINS}", from.addr
                ))
            }
            _ => Ok(()),
        }
    }

    /// Fails if another process answers at an address than the one that makes this attempt to
    /// register there.
    pub async fn check_claim(&self, Peer { id, addr }: &Peer, attempt: u64) -> Result<()> {
        let answer = self.say_hello(addr.clone(), self.greeting()).await;
        let Some(other) = answer.filter(|it| it.attempt != attempt) else { return Ok(()) };
        let advice = match other.from.id == *id {
            true => format!(", and since one folder is a copy of the other, {TWINS}"),
            false => String::new(),
        };
        Err(error!(
            Conflict,
            "another node is running at {addr}, which this one advertises; correct --advertise{advice}"
        ))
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
