//! Functions that need all the cells of a line at once, such as a quantile.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Fold, Region, Run};

/// A function of each *line*: the cells of the grid's last axes, in C order. One tile spans those
/// axes, so a line needs nothing of other bricks. It takes floats, works in float64, and rounds each
/// result to its operator's type.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lines {
    /// What it gives.
    pub kind: LineKind,
    /// The lengths that a line's results have on those axes.
    pub results: Vec<u64>,
}

/// `docs/operations/lines.md` defines each.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LineKind {
    /// Each quantile of each pool.
    Quantiles { q: Vec<f64>, method: QuantileMethod, pools: Option<Pools> },
    /// The label of the first greatest or least value, or with no labels its index.
    Extreme { greatest: bool, labels: Option<Arc<[f64]>> },
    /// For each pool, a polynomial in `x` by least squares, with the highest power first.
    Fit { degree: usize, x: Arc<[f64]>, pools: Option<Pools> },
    /// The first input, where the second first reaches each level. The levels ascend.
    Crossings { levels: Arc<[f64]> },
    /// The sum, least or greatest of the first input in each bin, and then each bin's count. There
    /// is a further input for each key.
    Bins { fold: Fold, keys: Vec<Binning> },
    /// The same, exactly, for a first input of int64 or uint64. Each total is the sum of a multiple
    /// of 2^40 and a remainder, and the remainders come last. The counts are left out if the
    /// results have no room for them.
    IntegerBins { fold: Fold, keys: Vec<Binning> },
    /// A sparse matrix times the first input. The others have each entry's row, column and weight.
    Sparse,
    /// Another function, of a part of each line. That part is a span of the line's `width` equal
    /// rows. There is one for each cell of the axis before the lines', of which a tile has one.
    InRuns { spans: Arc<[Range<u64>]>, width: u64, kind: Box<LineKind> },
    /// A user's program. Its inputs have their own types, and their own lengths on the lines' axes.
    /// Their tiles span those, but the results' need not.
    Run(Run),
}

/// Which cells of a line are taken together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pools {
    /// The group of each cell along the last axis.
    pub groups: Arc<[u32]>,
    /// Each of a group's cells brings this many before it into the group's pool.
    pub before: u64,
    /// And this many after it.
    pub after: u64,
}

/// Where a quantile lies among the sorted values, by NumPy's names.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QuantileMethod {
    #[default]
    Linear,
    Lower,
    Higher,
    Nearest,
    Midpoint,
    Hazen,
    Weibull,
    MedianUnbiased,
}

/// How a key's value finds its bin. The numbers ascend.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Binning {
    /// A bin for each label.
    Labels(Arc<[f64]>),
    /// A bin between each edge and the next.
    Edges(Arc<[f64]>, Closed),
}

/// The edge that belongs to a bin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Closed {
    /// The upper.
    #[default]
    Right,
    /// The lower.
    Left,
    /// The upper, and for the first bin both.
    RightAndLowest,
    /// The lower, and for the last bin both.
    LeftAndHighest,
}

impl Binning {
    /// The number of bins.
    pub fn count(&self) -> usize {
        match self {
            Self::Labels(labels) => labels.len(),
            Self::Edges(edges, _) => edges.len() - 1,
        }
    }
}

impl Lines {
    /// The first of the axes that a line spans.
    pub fn first_axis(&self, region: &Region) -> usize {
        region.rank() - self.results.len()
    }

    /// The whole lines of `domain` that pass through some cells.
    pub fn reads(&self, domain: &Region, cells: &Region) -> Region {
        let first = self.first_axis(domain);
        cells.0[..first].iter().chain(&domain.0[first..]).cloned().collect()
    }

    /// All the results of the lines that pass through some cells.
    pub fn makes(&self, cells: &Region) -> Region {
        let across = cells.0[..self.first_axis(cells)].iter().cloned();
        across.chain(self.results.iter().map(|&len| 0..len)).collect()
    }
}
