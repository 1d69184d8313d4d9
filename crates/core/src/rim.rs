//! A brick's *rim*: its outermost cells, which are all that a small stencil needs of a neighbour.

use serde::{Deserialize, Serialize};

use crate::{Layout, Region};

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
    /// Both ends of the last two axes besides time, which stencils mostly follow. An axis that one
    /// brick spans needs none.
    pub fn of(layout: &Layout) -> Self {
        let axes = layout.minor_axes().take(2).filter(|&axis| layout.is_cut(axis));
        Self(axes.flat_map(|axis| [false, true].map(|is_end| RimSide { axis, is_end })).collect())
    }

    /// Its cells, as a share of a whole brick's.
    pub fn share(&self, layout: &Layout) -> f64 {
        self.0.iter().map(|side| 1.0 / layout.cuts[side.axis].brick as f64).sum()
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
