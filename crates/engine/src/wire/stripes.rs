//! What a coordinator and its workers say to each other about stripes.

use halocline_core::{Digest, NodeId, Stripe};
use halocline_store::parity::{Attestation, Imprint};
use serde::{Deserialize, Serialize};

/// A stripe that a stage is to make.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StripePlan {
    pub stripe: Stripe,
    /// By place: each member's holder, and then the keepers.
    pub nodes: Vec<NodeId>,
    /// By data place, the size of what the member is made from.
    pub source_bytes: Vec<u64>,
    /// By data place, whether each keeper reads that from its own disk, and not through the holder.
    pub reads_own: Vec<[bool; Stripe::PARITIES]>,
    /// How many of a member's bricks each of its workers makes at a time.
    #[serde(rename = "lanes")]
    pub slots: usize,
    pub descent: Descent,
}

/// What a stripe owes to an earlier job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Descent {
    New,
    /// That job had the same stripe, so its keepers may vote from the rows that they have.
    Inherited,
    /// The same, but it cannot stand again. Its keepers only vote, and its members get copies.
    Remnant,
}

impl StripePlan {
    /// How many of a member's bricks are under way on a worker: one in each slot, and one behind it.
    pub fn bricks_at_once(&self) -> usize {
        2 * self.slots
    }

    pub fn holders(&self) -> &[NodeId] {
        &self.nodes[..self.stripe.members.len()]
    }

    pub fn keepers(&self) -> &[NodeId] {
        &self.nodes[self.stripe.members.len()..]
    }

    /// The keepers that take the source of the member at a place from its holder.
    pub fn takers(&self, place: usize) -> Vec<NodeId> {
        let keepers = self.keepers().iter().zip(self.reads_own[place]);
        keepers.filter(|(_, reads_own)| !reads_own).map(|(&keeper, _)| keeper).collect()
    }
}

/// A keeper's word that a member has gone into a parity shard, which is whole and synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Folded {
    /// The hash of the stripe.
    pub stripe: Digest,
    /// The parity shard's index, the hash of its manifest, and its size.
    pub shard: u32,
    pub parity: Digest,
    pub stored_bytes: u64,
    /// The bytes of the rows that were linked from earlier work.
    pub shared_bytes: u64,
    pub attestation: Attestation,
    /// Of the member, as the keeper encoded it.
    pub imprint: Imprint,
}
