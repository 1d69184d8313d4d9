//! Scans along one axis.
//!
//! A [`Rule`](rules::Rule) says how cells combine, and everything else is shared. A lane cuts its
//! face into strips that fit the first-level cache ([`lane`]), and walks each down the scan axis
//! with its own stack of subtree totals ([`strip`]). Vectors always lie across the axis, so their
//! width cannot change the order of any sum.

mod lane;
mod rules;
mod strip;

use std::sync::Arc;

use halocline_core::{DType, Region, Scan, ScanKind};

use self::{
    lane::{AnyLane, AnyRule},
    rules::{Extreme, Fill, FloatSum, IntegerSum, LimitedFill},
};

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
struct Axis {
    index: usize,
    reverse: bool,
    chunk: u64,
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
    /// Without an `output` it only totals, and cannot fail.
    pub fn feed(
        &mut self,
        tile: &Region,
        input: &[u8],
        output: Option<&mut [u8]>,
    ) -> Result<(), Overflow> {
        self.0.feed(tile, input, output)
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
        ScanKind::Sum { missing, output } => match (input, output) {
            (Float32, Float32) => Arc::new(FloatSum::<f32, f32>::new(missing)),
            (Float32, _) => Arc::new(FloatSum::<f32, f64>::new(missing)),
            (Float64, Float32) => Arc::new(FloatSum::<f64, f32>::new(missing)),
            (Float64, _) => Arc::new(FloatSum::<f64, f64>::new(missing)),
            // An axis has at most 2^40 cells, so 64 bits hold any total of 16-bit cells.
            (Bool | UInt8, _) => Arc::new(IntegerSum::<u8, u64, u64>::NEW),
            (UInt16, _) => Arc::new(IntegerSum::<u16, u64, u64>::NEW),
            (UInt32, _) => Arc::new(IntegerSum::<u32, i128, u64>::NEW),
            (UInt64, _) => Arc::new(IntegerSum::<u64, i128, u64>::NEW),
            (Int8, _) => Arc::new(IntegerSum::<i8, i64, i64>::NEW),
            (Int16, _) => Arc::new(IntegerSum::<i16, i64, i64>::NEW),
            (Int32, _) => Arc::new(IntegerSum::<i32, i128, i64>::NEW),
            (Int64, _) => Arc::new(IntegerSum::<i64, i128, i64>::NEW),
        },
        ScanKind::Max => extreme::<true>(input),
        ScanKind::Min => extreme::<false>(input),
        ScanKind::Fill { limit } => match (input, limit) {
            (Float32, None) => Arc::new(Fill::<f32>::NEW),
            (Float64, None) => Arc::new(Fill::<f64>::NEW),
            (Float32, Some(limit)) => Arc::new(LimitedFill::<f32>::new(limit)),
            (Float64, Some(limit)) => Arc::new(LimitedFill::<f64>::new(limit)),
            _ => unreachable!("the planner drops a fill of {input}, which has no missing cells"),
        },
    }
}

fn extreme<const MAX: bool>(input: DType) -> Arc<dyn AnyRule> {
    match input {
        DType::Bool | DType::UInt8 => Arc::new(Extreme::<u8, MAX>::NEW),
        DType::UInt16 => Arc::new(Extreme::<u16, MAX>::NEW),
        DType::UInt32 => Arc::new(Extreme::<u32, MAX>::NEW),
        DType::UInt64 => Arc::new(Extreme::<u64, MAX>::NEW),
        DType::Int8 => Arc::new(Extreme::<i8, MAX>::NEW),
        DType::Int16 => Arc::new(Extreme::<i16, MAX>::NEW),
        DType::Int32 => Arc::new(Extreme::<i32, MAX>::NEW),
        DType::Int64 => Arc::new(Extreme::<i64, MAX>::NEW),
        DType::Float32 => Arc::new(Extreme::<f32, MAX>::NEW),
        DType::Float64 => Arc::new(Extreme::<f64, MAX>::NEW),
    }
}
