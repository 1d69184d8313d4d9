//! Spreading one array over another's grid: broadcasting, transposing, and looking up by group.

mod points;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use self::points::Points;
use crate::{Region, Stored, TILE_CELLS, Tiling};

/// Says, for each cell of a grid, which cell of a table it takes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gather {
    /// Where the cells are.
    pub table: Table,
    /// One for each of the table's axes. Only lookups may follow the same axis of the grid, as those of
    /// a list of points do.
    pub indices: Vec<Index>,
}

/// The array that a [`Gather`] takes cells from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Table {
    /// One on disk, in its own grid's coordinates.
    Stored(Stored),
    /// Cells that came with the plan, and the region that they fill, which may have no axes.
    Constant(Region, Bytes),
}

/// A cell's place on one axis of a table, given its place `x` on an axis of the grid.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Index {
    /// Always this place.
    Fixed(u64),
    /// `x + offset`.
    Along { axis: usize, offset: i64 },
    /// `places[x - start]`.
    Lookup { axis: usize, start: u64, places: Arc<[u64]> },
    /// `starts[y] + x`, where `y` is the place on the axis `outer`, or what `places` has there. A
    /// tile has one cell along `outer`.
    Runs { outer: usize, axis: usize, starts: Arc<[u64]>, places: Option<Arc<[u64]>> },
}

impl Index {
    /// Whether it has a list of places.
    pub fn is_list(&self) -> bool {
        matches!(self, Self::Lookup { .. } | Self::Runs { places: Some(_), .. })
    }

    /// The axis along which its runs follow each other, if it has any.
    pub fn outer(&self) -> Option<usize> {
        if let Self::Runs { outer, .. } = *self { Some(outer) } else { None }
    }

    /// An index of one axis, which gives the same places to the first run of some cells.
    #[must_use]
    pub fn in_first_run(&self, cells: &Region) -> Self {
        let &Self::Runs { outer, axis, ref starts, ref places } = self else { return self.clone() };
        let (first, Range { start, end }) = (starts[cells.0[outer].start as usize], &cells.0[axis]);
        let Some(places) = places else { return Self::Along { axis, offset: first as i64 } };
        let places = places[(first + start) as usize..(first + end) as usize].into();
        Self::Lookup { axis, start: *start, places }
    }

    /// The same for each of their runs along `outer`.
    fn runs(&self, outer: usize, cells: &Region) -> impl Iterator<Item = Self> {
        cells.0[outer].clone().map(move |y| self.in_first_run(&cells.with(outer, y..y + 1)))
    }

    /// The places that some cells of the grid take, in order along the axis that it follows.
    pub fn places(&self, cells: &Region) -> Vec<u64> {
        match self {
            Self::Lookup { axis, start, places } => {
                cells.0[*axis].clone().map(|x| places[(x - start) as usize]).collect()
            }
            Self::Runs { outer, .. } => {
                self.runs(*outer, cells).flat_map(|run| run.places(cells)).collect()
            }
            _ => self.span(cells).collect(),
        }
    }

    /// From the least of those places to the greatest.
    fn span(&self, cells: &Region) -> Range<u64> {
        match *self {
            Self::Fixed(place) => place..place + 1,
            Self::Along { axis, offset } => {
                let Range { start, end } = cells.0[axis];
                start.wrapping_add_signed(offset)..end.wrapping_add_signed(offset)
            }
            Self::Runs { outer, .. } => {
                let spans = self.runs(outer, cells).map(|run| run.span(cells));
                spans.reduce(hull).expect("a region has cells")
            }
            Self::Lookup { axis, start, ref places } => {
                let own = &cells.0[axis];
                let places =
                    places[(own.start - start) as usize..(own.end - start) as usize].iter();
                places.map(|&at| at..at + 1).reduce(hull).expect("a region has cells")
            }
        }
    }
}

fn hull(a: Range<u64>, b: Range<u64>) -> Range<u64> {
    a.start.min(b.start)..a.end.max(b.end)
}

impl Gather {
    /// The cells of a stored array of this rank, each at its own coordinates.
    pub fn in_place(array: Stored, rank: usize) -> Self {
        let indices = (0..rank).map(|axis| Index::Along { axis, offset: 0 }).collect();
        Self { table: Table::Stored(array), indices }
    }

    /// The axis of the grid that each of the table's follows.
    pub fn axes(&self) -> impl Iterator<Item = Option<usize>> {
        self.indices.iter().map(|index| match *index {
            Index::Fixed(_) => None,
            Index::Along { axis, .. } | Index::Lookup { axis, .. } | Index::Runs { axis, .. } => {
                Some(axis)
            }
        })
    }

    /// Each of the table's axes that is looked up, with the places that some cells take on it.
    pub fn lookups(&self, cells: &Region) -> Vec<(usize, Vec<u64>)> {
        let lookups = self.indices.iter().enumerate();
        let lookups = lookups.filter(|(_, index)| index.is_list());
        lookups.map(|(axis, index)| (axis, index.places(cells))).collect()
    }

    /// Which of the table's cells some cells of the grid take.
    pub fn taken(&self, cells: &Region) -> Taken {
        let (axes, mut lists) = (Vec::from_iter(self.axes()), BTreeMap::<_, Vec<_>>::new());
        for (own, places) in self.lookups(cells) {
            lists.entry(axes[own]).or_default().push((own, places));
        }
        Taken { bounds: self.project(cells), lists: lists.into_values().map(Points::new).collect() }
    }

    /// About how many of a stored table's cells are read for some cells of the grid. Each place in a
    /// list may need a tile of its own.
    pub fn cells_read(&self, cells: &Region) -> u64 {
        let lists = self.indices.iter().filter_map(|index| match *index {
            Index::Lookup { axis, .. } => Some(axis),
            _ => None,
        });
        let lengths = BTreeSet::from_iter(lists).into_iter().map(|axis| cells.len(axis));
        lengths
            .fold(TILE_CELLS, u64::saturating_mul)
            .max(cells.cells())
            .min(self.project(cells).cells())
    }

    /// The smallest box of the table that holds what some cells of the grid take.
    pub fn project(&self, cells: &Region) -> Region {
        self.indices.iter().map(|index| index.span(cells)).collect()
    }
}

/// Some of a table's cells, which need not fill a box.
pub struct Taken {
    /// The smallest box that holds them.
    pub bounds: Region,
    /// The [lookups](Gather::lookups) that follow each axis of the grid.
    lists: Vec<Points>,
}

impl Taken {
    /// Whether a box has any of them.
    pub fn meets(&self, cells: &Region) -> bool {
        self.bounds.meets(cells) && self.lists.iter().all(|points| points.any_in(cells))
    }

    /// The numbers of the tiles that have any, in a tiling of some part of the bounds.
    pub fn tiles(&self, tiling: &Tiling) -> Vec<u64> {
        let positions = tiling.positions();
        let is_taken = |&number: &u64| {
            self.lists.is_empty() || self.meets(&tiling.tile(&positions.point(number)))
        };
        (0..positions.cells()).filter(is_taken).collect()
    }
}
