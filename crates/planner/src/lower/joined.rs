//! Which outputs of a program of whole lines are made by one run of it.
//!
//! They are stored side by side, in a stage that is the same whichever of them a plan takes. So one
//! plan needs it once, and the jobs of the other outputs reuse it.

use std::ops::Range;

use halocline_core::{DType, Result, ensure, limits};
use halocline_program::Program;

use crate::graph::{Frame, Id};

/// Outputs whose core dimensions have the same lengths, apart from the last.
pub struct Joined {
    /// Their places among the program's.
    pub outputs: Vec<usize>,
    /// The lengths of a line of them all.
    pub shape: Vec<u64>,
    pub dtype: DType,
    /// Where the one that was asked for lies on the last axis.
    pub own: Range<u64>,
}

impl Joined {
    /// Those that go with one output, given the size of each core dimension.
    pub fn of(program: &Program, sizes: &[u64], output: usize) -> Result<Self> {
        let split = |nth: usize| {
            let mut rows = Vec::from_iter(program.outputs[nth].dims.iter().map(|&dim| sizes[dim]));
            let width = rows.pop().unwrap_or(1);
            (rows, width)
        };
        let (rows, width) = split(output);
        let cells = |width: u64| rows.iter().copied().fold(width, u64::saturating_mul);
        let (count, most) = (cells(width), limits::LINE_RESULTS);
        ensure!(count <= most, Invalid, "a line has at most {most} results, not {count}");
        let widths = |all: &[usize]| all.iter().map(|&it| split(it).1).fold(0, u64::saturating_add);
        let mut outputs =
            Vec::from_iter((0..program.outputs.len()).filter(|&it| split(it).0 == rows));
        if cells(widths(&outputs)) > most {
            outputs = vec![output];
        }
        let has = |dtype| outputs.iter().any(|&it| program.outputs[it].kind.dtype() == dtype);
        let types = [DType::Int64, DType::Float64, DType::Float32, DType::Bool];
        let dtype = match Vec::from_iter(types.into_iter().filter(|&it| has(it)))[..] {
            [only] | [only @ DType::Int64, ..] => only,
            _ => DType::Float64,
        };
        let start = widths(&outputs[..outputs.partition_point(|&it| it < output)]);
        let shape = [&rows[..], &[widths(&outputs)]].concat();
        Ok(Self { outputs, shape, dtype, own: start..start + width })
    }

    /// An output of this type, from a gather of its cells.
    pub fn part(&self, mut frame: Frame, mut gather: Id, dtype: DType) -> Result<Id> {
        if self.dtype == DType::Int64 && dtype != DType::Int64 {
            // A gather only copies bytes, so it can take them as float64.
            let action = frame.graph.operators[gather].action.clone();
            gather = frame.add(action, &[], DType::Float64)?;
        }
        frame.cast(gather, dtype)
    }
}
