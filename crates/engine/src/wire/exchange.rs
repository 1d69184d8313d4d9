//! What workers ask each other for in the middle of a stage: totals, carries, halos and opinions.

use std::{fmt, ops::Range};

use bytes::Bytes;
use halocline_core::{BrickId, Counters, DType, Digest, Region, Result, Subtree, ensure};
use halocline_kernels::tile;
use serde::{Deserialize, Serialize};

use super::cells::{StoredTile, encode};

/// The tree of one of a formula's operators over one column of bricks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tree {
    pub operator: usize,
    pub column: BrickId,
    pub portion: Portion,
}

/// How much of each brick goes into a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Portion {
    /// All, as in any scan.
    All,
    /// Only its key, as a [`Partial::proof`]. With a run of groups, only if it has members of those.
    Hash { groups: Option<(u32, u32)> },
    /// A run of its lanes, and a run of a reduction's groups.
    Lanes { lanes: (usize, usize), groups: (u32, u32) },
}

impl Portion {
    pub fn is_hash(self) -> bool {
        matches!(self, Self::Hash { .. })
    }
}

/// A value in a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Term {
    /// A brick's total.
    Brick(BrickId),
    /// The total of two or more leaves.
    Total(Subtree),
    /// All that comes before a subtree.
    Carry(Subtree),
    /// A reduction's results, from the total of this root.
    Results(Subtree),
}

/// Something that one node computes for others to use, and that a witness can compute again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Subject {
    /// A total, a carry, or a reduction's results.
    Partial { tree: Tree, term: Term },
    /// Some bands at the edges of a brick of a stencil's input, at some times.
    Boundary { operator: usize, brick: BrickId, bands: Vec<Region>, times: HaloTimes },
    /// A box of cells from an import's files.
    Imported(Region),
    /// What an operator reads of a stored brick's rim, at some times.
    Rim { read: usize, brick: BrickId, times: HaloTimes },
}

impl Subject {
    /// The brick that it is made from, if a witness needs its own copy of one.
    pub fn brick(&self) -> Option<BrickId> {
        match self {
            Self::Partial { term: Term::Brick(brick), .. }
            | Self::Boundary { brick, .. }
            | Self::Rim { brick, .. } => Some(*brick),
            Self::Partial { .. } | Self::Imported(_) => None,
        }
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Partial { term: Term::Carry(_), .. } => "a carry",
            Self::Partial { .. } => "a total",
            Self::Boundary { .. } | Self::Rim { .. } => "a halo",
            Self::Imported(_) => "the cells of a file",
        })
    }
}

/// A witness's answer.
#[derive(Serialize, Deserialize)]
pub struct Opinion {
    /// None if its disk has stalled.
    pub vote: Option<Vote>,
    pub counts: Counters,
}

/// The hash of the value that a witness has worked out.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Vote {
    pub hash: Digest,
    pub presence: super::Presence,
}

/// A total or a carry.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Partial {
    /// One entry for each lane, which is a line of tiles along the axis.
    pub lanes: Vec<Bytes>,
    /// The hash that the lanes had when they were made. Witnesses vote on it, and every node that
    /// takes the partial holds the lanes against it.
    pub hash: Digest,
    /// The sum of a hash of each brick's total in it, for the check in `worker/balance.rs`.
    pub proof: u128,
    /// The longest chain of requests that went into it, each waiting for the next.
    pub rounds: u64,
}

impl Partial {
    /// Lanes that have just been made.
    pub fn of(lanes: Vec<Bytes>) -> Self {
        Self { hash: hash_lanes(&lanes), lanes, proof: 0, rounds: 0 }
    }

    /// All of it but its lanes, which is enough to find an earlier brick and to draw the balance.
    pub fn outline(&self) -> Self {
        Self { lanes: Vec::new(), ..*self }
    }

    pub fn is_outline(&self) -> bool {
        self.lanes.is_empty()
    }

    /// What stands for it in cache keys. That is the hash of the very lanes that a pass will get.
    pub fn key(&self) -> Digest {
        if self.is_outline() { self.hash } else { hash_lanes(&self.lanes) }
    }

    /// Whether its lanes are still as they were made.
    pub fn is_intact(&self) -> bool {
        hash_lanes(&self.lanes) == self.hash
    }
}

/// The hash of a total or a carry.
pub fn hash_lanes(lanes: &[Bytes]) -> Digest {
    Digest::of_value(&lanes.iter().map(|lane| tile::hash(lane)).collect::<Vec<_>>())
}

/// A partial, compressed for the network: its encoded lanes, and the length of each when decoded.
#[derive(Serialize, Deserialize)]
pub struct PackedPartial(Partial, Vec<usize>);

impl PackedPartial {
    /// Lanes are read as cells of `dtype`, which affects only how well they shrink.
    pub fn pack(partial: &Partial, dtype: DType, compress: bool) -> Self {
        let pack = |lane: &Bytes| {
            let is_worth_it = compress && lane.len() >= 4096;
            encode(dtype, &[(lane.len() / dtype.size()) as u64], lane, is_worth_it)
        };
        let lanes = partial.lanes.iter().map(pack).collect();
        Self(Partial { lanes, ..*partial }, partial.lanes.iter().map(Bytes::len).collect())
    }

    pub fn outline(&self) -> Partial {
        self.0.outline()
    }

    pub fn unpack(self, dtype: DType) -> Result<Partial> {
        let unpack = |(encoded, len): (&Bytes, usize)| {
            let mut lane = vec![0; len];
            tile::decode(dtype, &[(len / dtype.size()) as u64], encoded, &mut lane)
                .map(|()| lane.into())
        };
        let lanes = self.0.lanes.iter().zip(self.1).map(unpack).collect::<Result<_>>()?;
        let partial = Partial { lanes, ..self.0 };
        ensure!(partial.is_intact(), Unavailable, "a total from another node failed its checksum");
        Ok(partial)
    }
}

/// A hash for each slab of some cells, in order of time. It stands for those cells in cache keys.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Fingerprints(pub Vec<SlabFingerprint>);

/// Its fields are hashed into cache keys in this order.
#[derive(Clone, Serialize, Deserialize)]
pub struct SlabFingerprint {
    pub times: Range<u64>,
    pub hash: Digest,
}

impl Fingerprints {
    /// Those of the slabs that overlap some times.
    pub fn within(&self, times: &Range<u64>) -> &[SlabFingerprint] {
        let rest = &self.0[self.0.partition_point(|slab| slab.times.end <= times.start)..];
        &rest[..rest.partition_point(|slab| slab.times.start < times.end)]
    }

    /// A copy of those that are [within](Self::within) some times.
    pub fn cut_to(&self, times: &Range<u64>) -> Self {
        Self(self.within(times).to_vec())
    }
}

/// The times at which a halo's cells are wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HaloTimes {
    /// Only its fingerprints are wanted.
    None,
    /// From `start` until just before `end`.
    Between {
        start: u64,
        end: u64,
    },
    All,
}

impl HaloTimes {
    pub fn between(times: &Range<u64>) -> Self {
        Self::Between { start: times.start, end: times.end }
    }

    /// The part of a region that lies at these times, if there is any.
    pub fn clip(self, region: &Region, time_axis: usize) -> Option<Region> {
        match self {
            Self::None => None,
            Self::Between { start, end } => region.intersect(&region.with(time_axis, start..end)),
            Self::All => Some(region.clone()),
        }
    }
}

/// What one brick has of another's window.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct HaloReply {
    pub fingerprints: Fingerprints,
    /// Boxes that together make up the halo at the times that were asked for. None if it has no cell
    /// at those, or if a rim was asked for that is not in use.
    pub cells: Option<Vec<StoredTile>>,
}

/// What a witness is asked to work out outside any job.
#[derive(Clone, Serialize, Deserialize)]
pub enum Query {
    /// Some part of a user's request. The engine does not know what it means.
    Request(Bytes),
    /// The cells that a tile's stored form gives.
    Tile { dtype: DType, shape: Vec<u64>, encoded: Bytes },
}
