//! Scans along one axis.
//!
//! A [`Rule`](rules::Rule) says how cells combine, and everything else is shared. A lane cuts its
//! face into strips that fit the first-level cache ([`shape`]), and walks each down the scan axis
//! with its own stack of subtree totals ([`strip`]). Vectors always lie across the axis, so their
//! width cannot change the order of any sum.

mod lane;
mod products;
mod resets;
pub(crate) mod rules;
mod series;
pub(crate) mod shape;
mod strip;

use std::sync::Arc;

use halocline_core::{DType, Missing, Region, Scan, ScanKind};

use self::{
    lane::{AnyLane, AnyRule},
    products::{Decay, Product},
    resets::{ResetFloatSum, ResetIntegerSum},
    rules::{Extreme, Fill, FloatSum, IntegerSum, LimitedFill, extreme_of, integer_sum},
};
use crate::float::Float;

/// One scan of one type of cell.
///
/// A *face* holds a total or a carry for each cell of a lane's cross-section, in C order.
#[derive(Clone)]
pub struct Scanner {
    rule: Arc<dyn AnyRule>,
    axis: Axis,
}

/// The axis that a scan follows.
#[derive(Clone, Copy)]
pub(crate) struct Axis {
    pub index: usize,
    pub reverse: bool,
    pub chunk: u64,
}

/// A scan in progress through one column of tiles.
pub struct Lane(Box<dyn AnyLane>);

/// An integer sum that does not fit its output type.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Overflow {
    /// A cell whose prefix does not fit, in grid coordinates.
    pub cell: Vec<u64>,
}

impl Scanner {
    /// Prepares a scan of `input` cells, with chunks of this length on its axis.
    pub fn new(scan: Scan, input: DType, chunk: u64) -> Self {
        let axis = Axis { index: scan.axis, reverse: scan.reverse, chunk };
        Self { rule: rule(scan.kind, input), axis }
    }

    /// Starts a lane over `cells`.
    ///
    /// Along the axis they lie in one subtree (an aligned power-of-two run of chunks) or in one
    /// piece of a chunk, and `carry` is that subtree's or chunk's. For a piece, `seed` is what
    /// [`Lane::finish`] gave for the piece before.
    pub fn lane(&self, cells: &Region, carry: Option<&[u8]>, seed: Option<&[u8]>) -> Lane {
        Lane(self.rule.lane(self.axis, cells, carry, seed))
    }

    /// Joins two totals, or a carry and a total. `earlier` is the one that the scan meets first.
    pub fn combine(&self, earlier: &[u8], later: &[u8]) -> Vec<u8> {
        self.rule.combine_faces(earlier, later)
    }
}

impl Lane {
    /// Starts another lane of the same scan, as [`Scanner::lane`] does, in this one's memory.
    pub fn restart(&mut self, cells: &Region, carry: Option<&[u8]>, seed: Option<&[u8]>) {
        self.0.restart(cells, carry, seed);
    }

    /// Takes the next tile in scan order: the lane's box, narrowed on the scan axis.
    ///
    /// A sum with resets needs `resets`, a bool for each cell. Without an `output` it only totals, and cannot fail.
    pub fn feed(
        &mut self,
        tile: &Region,
        input: &[u8],
        resets: Option<&[u8]>,
        output: Option<&mut [u8]>,
    ) -> Result<(), Overflow> {
        self.0.feed(tile, input, resets, output)
    }

    /// Its state between two tiles, which does not depend on its carry or on where it ends.
    pub fn save(&mut self) -> Vec<u8> {
        self.0.save()
    }

    /// Skips to where a lane with the same start, seed and cells was saved, before any is fed.
    pub fn resume(&mut self, saved: &[u8]) {
        self.0.resume(saved);
    }

    /// Ends the lane. Gives the total of the seed and all that was fed, without the carry, in
    /// canonical bytes.
    pub fn finish(&mut self) -> Vec<u8> {
        self.0.finish()
    }
}

fn rule(kind: ScanKind, input: DType) -> Arc<dyn AnyRule> {
    use DType::*;
    match kind {
        ScanKind::Sum { missing, output, resets } => match (input, output) {
            (Float32, Float32) => float_sum::<f32, f32>(missing, resets),
            (Float32, _) => float_sum::<f32, f64>(missing, resets),
            (Float64, Float32) => float_sum::<f64, f32>(missing, resets),
            (Float64, _) => float_sum::<f64, f64>(missing, resets),
            _ if resets => integer_sum!(ResetIntegerSum, input),
            _ => integer_sum!(IntegerSum, input),
        },
        ScanKind::Product { skipna } if input == Float32 => Arc::new(Product::<f32>::new(skipna)),
        ScanKind::Product { skipna } => Arc::new(Product::<f64>::new(skipna)),
        ScanKind::Decay { factor } => Arc::new(Decay(f64::from_bits(factor))),
        ScanKind::Max => extreme_of!(true, input),
        ScanKind::Min => extreme_of!(false, input),
        ScanKind::Fill { limit } => match (input, limit) {
            (Float32, None) => Arc::new(Fill::<f32>::NEW),
            (Float64, None) => Arc::new(Fill::<f64>::NEW),
            (Float32, Some(limit)) => Arc::new(LimitedFill::<f32>::new(limit)),
            (Float64, Some(limit)) => Arc::new(LimitedFill::<f64>::new(limit)),
            _ => unreachable!("the planner drops a fill of {input}, which has no missing cells"),
        },
    }
}

fn float_sum<I: Float, O: Float>(missing: Missing, resets: bool) -> Arc<dyn AnyRule> {
    let sum = FloatSum::<I, O>::new(missing);
    if resets { Arc::new(ResetFloatSum(sum)) } else { Arc::new(sum) }
}
