//! What workers ask each other for in the middle of a stage: totals, carries, halos and opinions.

use std::{fmt, ops::Range};

use bytes::Bytes;
use halocline_core::{BrickId, Counters, DType, Digest, NodeId, Region, Result, Subtree};
use halocline_kernels::tile;
use serde::{Deserialize, Serialize};

use super::cells::encode;

/// The tree of one of a formula's nodes over one column of bricks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tree {
    pub node: usize,
    pub column: BrickId,
    pub portion: Portion,
}

/// How much of each brick goes into a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Portion {
    /// All, as in any scan.
    All,
    /// Only its key, as a [`Face::proof`].
    Hash,
    /// A run of its lanes, and a run of a reduction's groups.
    Lanes { lanes: (usize, usize), groups: (u32, u32) },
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
    Face { tree: Tree, term: Term },
    /// Some bands at the edges of a brick of a stencil's input, within a span of time.
    Rim { node: usize, brick: BrickId, bands: Vec<Region>, span: Range<u64> },
    /// A box of cells from an import's files.
    Imported(Region),
}

impl Subject {
    /// Subjects of one kind go through the same code: the formula's node, and whether they are
    /// made from one brick.
    pub fn kind(&self) -> (usize, bool) {
        match self {
            Self::Face { tree, term } => (tree.node, matches!(term, Term::Brick(_))),
            Self::Rim { node, .. } => (*node, true),
            Self::Imported(_) => (0, false),
        }
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Face { term: Term::Carry(_), .. } => "a carry",
            Self::Face { .. } => "a total",
            Self::Rim { .. } => "a halo",
            Self::Imported(_) => "the cells of a file",
        })
    }
}

/// A witness's answer.
#[derive(Serialize, Deserialize)]
pub struct Opinion {
    pub witness: NodeId,
    /// The hash of what it found. None if it could not compute that, as when its copy is damaged.
    pub hash: Option<Digest>,
    pub counts: Counters,
}

/// A total or a carry.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Face {
    /// One part for each column of tiles.
    pub lanes: Vec<Bytes>,
    /// The sum of a hash of each brick's total in it. See [`Sealed::balance`].
    pub proof: u128,
    /// The longest chain of requests that went into it, each waiting for the next.
    pub rounds: u64,
}

/// A face, compressed for the network: its encoded lanes, and the length of each when decoded.
#[derive(Serialize, Deserialize)]
pub struct PackedFace(Face, Vec<usize>);

impl PackedFace {
    /// Lanes are read as cells of `dtype`, which affects only how well they shrink.
    pub fn pack(face: &Face, dtype: DType, compress: bool) -> Self {
        let pack = |lane: &Bytes| {
            let is_worth_it = compress && lane.len() >= 4096;
            encode(dtype, &[(lane.len() / dtype.size()) as u64], lane, is_worth_it)
        };
        let lanes = face.lanes.iter().map(pack).collect();
        Self(Face { lanes, ..*face }, face.lanes.iter().map(Bytes::len).collect())
    }

    pub fn unpack(self, dtype: DType) -> Result<Face> {
        let unpack = |(encoded, len): (&Bytes, usize)| {
            let mut lane = vec![0; len];
            tile::decode(dtype, &[(len / dtype.size()) as u64], encoded, &mut lane)
                .map(|()| lane.into())
        };
        let lanes = self.0.lanes.iter().zip(self.1).map(unpack).collect::<Result<_>>()?;
        Ok(Face { lanes, ..self.0 })
    }
}

/// Each slab's span of time, and its mark.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Marks(pub Vec<(Range<u64>, Digest)>);
