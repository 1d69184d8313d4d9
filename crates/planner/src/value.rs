//! The result of a step.

use std::ops::Range;

use halocline_core::{Pick, Region, Result, Schema, ensure, error};

use crate::{
    graph::{Frame, Graph, Grid, Id},
    guards::Sizes,
    labels::Described,
};

/// An array that a plan has got as far as.
#[derive(Clone)]
pub struct Value {
    /// The operator that has its cells, and perhaps more.
    pub operator: Id,
    pub grid: Grid,
    pub schema: Schema,
    /// Its region before any selection of this plan.
    pub uncut: Region,
    pub labels: Described,
    /// The grid that it belongs on, while a chain of stencils keeps it on another.
    pub home: Option<Box<Home>>,
}

/// A grid, and an array's place there.
#[derive(Clone)]
pub struct Home {
    pub grid: Grid,
    schema: Schema,
    uncut: Region,
    /// Whether the grid has been made for this array, and has no cells yet.
    pub is_new: bool,
}

impl Value {
    pub fn into_home(self, is_new: bool) -> Box<Home> {
        Box::new(Home { grid: self.grid, schema: self.schema, uncut: self.uncut, is_new })
    }

    /// The array as it would be on its own grid. Its cells are yet to be given.
    pub fn as_at_home(&self) -> Self {
        let mut value = self.clone();
        if let Some(home) = value.home.take() {
            let schema = Schema { dtype: self.schema.dtype, ..home.schema };
            (value.grid, value.schema, value.uncut) = (home.grid, schema, home.uncut);
        }
        value
    }

    /// Whether an axis still has its first cell, and its last.
    pub fn kept_ends(&self, axis: usize) -> [bool; 2] {
        let (own, whole) = (&self.schema.region.0[axis], &self.uncut.0[axis]);
        [own.start == whole.start && whole.end > 0, own.end == whole.end]
    }

    /// Notes which ends of an axis are those that it had before any selection.
    pub fn cut_as(&mut self, axis: usize, [has_first, has_last]: [bool; 2]) {
        let Range { start, end } = self.schema.region.0[axis];
        self.uncut.0[axis] =
            (if has_first { start } else { u64::MAX })..if has_last { end } else { u64::MAX };
    }

    /// The means to make other cells in its place.
    pub fn frame<'a>(&self, graph: &'a mut Graph) -> Frame<'a> {
        Frame { graph, grid: self.grid, region: self.schema.region.clone() }
    }

    /// The same array, with other cells.
    pub fn with(mut self, graph: &Graph, operator: Id) -> Self {
        (self.operator, self.schema.dtype) = (operator, graph.operators[operator].dtype);
        self
    }

    /// The dimensions that users see.
    pub fn dims(&self) -> Vec<String> {
        self.schema.squeeze(&self.schema.dims)
    }

    /// The length of each dimension that users see.
    pub fn sizes(&self) -> Sizes {
        self.dims().into_iter().zip(self.schema.squeeze(&self.schema.region.shape())).collect()
    }

    /// The length of a dimension.
    pub fn len(&self, dim: &str) -> Result<u64> {
        Ok(self.schema.region.len(self.schema.axis(dim)?))
    }

    /// The axes of some dimensions, or with none of all, in the array's order.
    pub fn axes(&self, dims: &[String]) -> Result<Vec<usize>> {
        let dims = if dims.is_empty() { &self.dims() } else { dims };
        ensure!(!dims.is_empty(), Invalid, "the array has no dimension left to reduce");
        let mut axes = dims.iter().map(|dim| self.schema.axis(dim)).collect::<Result<Vec<_>>>()?;
        axes.sort_unstable();
        ensure!(axes.is_sorted_by(|a, b| a < b), Invalid, "a dimension is given twice");
        Ok(axes)
    }

    /// The grid on which replicas can work on it.
    pub fn stored(&self, purpose: &str) -> Result<usize> {
        self.grid.ok_or_else(|| {
            let dims = self.dims().join(", ");
            error!(
                Invalid,
                "an array ({dims}) that comes with the plan cannot {purpose}; store it with `put`"
            )
        })
    }

    /// The axis along which a scan, a window or a reduction runs.
    pub fn along(&self, dim: &str) -> Result<usize> {
        self.stored(&format!("be worked on along {dim:?}"))?;
        self.schema.axis(dim)
    }

    /// Refuses to wrap round a part of an axis.
    pub fn check_whole(&self, axis: usize) -> Result<()> {
        let dim = &self.schema.dims[axis];
        ensure!(
            self.schema.region.0[axis] == self.uncut.0[axis],
            Invalid,
            "{dim:?} cannot be periodic after a selection has cut it. If the uncut {dim:?} goes round \
             exactly once, take this step before the selection. If only the selected cells go round, \
             as on a grid with repeated columns, give the step `seams` with their `sizes`"
        );
        Ok(())
    }

    /// Keeps some indices of one dimension, counted from its start.
    pub fn select(&mut self, dim: &str, pick: Pick<u64, Range<u64>>) -> Result<()> {
        let axis = self.schema.axis(dim)?;
        let (range, is_dropped) = match pick {
            Pick::Range(range) => (range, false),
            Pick::One(index) => (index..index + 1, true),
        };
        let (len, Range { start, end }) = (self.schema.region.len(axis), range);
        ensure!(
            start < end && end <= len,
            Invalid,
            "the selection on {dim:?} is empty: it runs from index {start} to {end}, of {len}"
        );
        for schema in
            [&mut self.schema].into_iter().chain(self.home.as_mut().map(|it| &mut it.schema))
        {
            let axis = schema.axis(dim)?;
            let origin = schema.region.0[axis].start;
            schema.region.0[axis] = origin + start..origin + end;
            schema.dropped |= u8::from(is_dropped) << axis;
        }
        self.labels.select(dim, start..end, is_dropped);
        Ok(())
    }
}
