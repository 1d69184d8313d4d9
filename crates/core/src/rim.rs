//! A brick's *rim*: its outermost cells, which are all that a small stencil needs of a neighbour.

use serde::{Deserialize, Serialize};

use crate::{Layout, Region};

/// The unit in which a rim's share of its brick is worked out.
const PERCENT: u64 = 1 << 32;

/// One end of one axis of a box.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RimSide {
    /// The axis.
    pub axis: usize,
    /// Whether it is the far end.
    pub is_end: bool,
}

impl RimSide {
    /// A box's outermost cells on this side.
    pub fn of(self, cells: &Region) -> Region {
        let range = &cells.0[self.axis];
        let first = if self.is_end { range.end - 1 } else { range.start };
        cells.with(self.axis, first..first + 1)
    }
}

/// The sides that make up the rim of each of an array's bricks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rim(pub Vec<RimSide>);

impl Rim {
    /// Rims add at most this much to all the copies of an array.
    pub const MOST_PERCENT: u32 = 12;
    /// Every replica keeps the cells of a rim that is at most this much of its brick. Slices compress
    /// less well than tiles.
    const THIN_PERCENT: u64 = 8;
    /// A replica that keeps only hashes adds at most this much to its copy.
    pub const HASHES_PERCENT: u32 = 2;

    /// The most that the replica which keeps a rim's cells adds to its copy.
    pub fn authors_percent(copies: u32) -> u32 {
        (Self::MOST_PERCENT - Self::HASHES_PERCENT) * copies + Self::HASHES_PERCENT
    }

    /// The rim that is stored with each of an array's bricks. None if it is too thick to be worth that.
    pub fn stored(layout: &Layout, copies: u32) -> Option<Self> {
        let (rim, most) = (Self::of(layout), u64::from(Self::authors_percent(copies)) * PERCENT);
        (!rim.0.is_empty() && rim.bytes(layout, 100 * PERCENT) <= most).then_some(rim)
    }

    /// Both ends of the last two axes besides time, which stencils mostly follow. An axis that one
    /// brick spans needs none.
    pub fn of(layout: &Layout) -> Self {
        let axes = layout.minor_axes().take(2).filter(|&axis| layout.is_cut(axis));
        Self(axes.flat_map(|axis| [false, true].map(|is_end| RimSide { axis, is_end })).collect())
    }

    /// Whether it is so thin that every replica keeps its cells. A node then needs no message for the
    /// halo from a brick that it stores.
    pub fn is_thin(&self, layout: &Layout) -> bool {
        self.bytes(layout, 100 * PERCENT) <= Self::THIN_PERCENT * PERCENT
    }

    /// About what the rims take of bricks of this size.
    pub fn bytes(&self, layout: &Layout, bricks: u64) -> u64 {
        self.0.iter().map(|side| bricks / layout.cuts[side.axis].brick).sum()
    }

    /// A side of a brick on which all of some cells lie.
    pub fn side_with(&self, brick: &Region, cells: &Region) -> Option<RimSide> {
        self.0.iter().copied().find(|side| side.of(brick).contains(cells))
    }

    /// The sides of a brick that some of its cells reach.
    pub fn sides_at(&self, brick: &Region, cells: &Region) -> impl Iterator<Item = RimSide> {
        self.0.iter().copied().filter(move |side| side.of(brick).meets(cells))
    }
}
