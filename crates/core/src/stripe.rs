//! Shards that two parity shards protect, in place of further copies.

use serde::{Deserialize, Serialize};

use crate::BrickId;

/// Parity shards are numbered from here, far above any shard of a layout.
const FIRST_PARITY: u32 = 1 << 31;

/// Some shards of one output, with their parities. Each has a *place*, and each place is on another
/// node. The members come first, and then the parities. Any two places can be rebuilt from the rest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stripe {
    /// Tells it from the output's other stripes.
    pub number: u32,
    /// The indices of its data shards, by place.
    pub members: Vec<u32>,
    /// The number of shards in the output's layout.
    pub period: u32,
}

impl Stripe {
    /// The places that hold parity.
    pub const PARITIES: usize = 2;

    /// Whether the shard with this index holds parity.
    pub fn is_parity(shard: u32) -> bool {
        shard >= FIRST_PARITY
    }

    /// The indices of its parity shards.
    pub fn parities(&self) -> [u32; Self::PARITIES] {
        [0, 1].map(|parity| FIRST_PARITY | self.number << 1 | parity)
    }

    /// The index of the shard at each place.
    pub fn shards(&self) -> impl Iterator<Item = u32> + Clone {
        self.members.iter().copied().chain(self.parities())
    }

    /// The place of a shard, if it is one of the stripe's.
    pub fn place_of(&self, shard: u32) -> Option<usize> {
        self.shards().position(|other| other == shard)
    }

    /// The row that covers a member's brick. Each row is one brick of each parity shard.
    pub fn row_of(&self, brick: BrickId) -> BrickId {
        BrickId(brick.0 / u64::from(self.period))
    }
}
