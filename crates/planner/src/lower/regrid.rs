//! Moving cells to a grid of their own, and the steps that only reorder, cut or add dimensions.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use halocline_core::{Index, Operand, Region, Result, Schema, ensure, error};

use super::{
    Lowering,
    broadcast::{Argument, Term},
};
use crate::{
    graph::{Id, check_count, check_listed},
    labels::Described,
    types,
    value::Value,
};

/// One axis of a new grid.
#[derive(Clone)]
pub struct Axis {
    pub dim: String,
    pub cells: Range<u64>,
    pub chunk: u64,
}

impl Axis {
    pub fn of(schema: &Schema, axis: usize) -> Self {
        let (dim, cells) = (schema.dims[axis].clone(), schema.region.0[axis].clone());
        Self { dim, cells, chunk: schema.chunks[axis] }
    }

    /// Those that users see.
    pub fn all(value: &Value) -> Vec<Self> {
        let shown = value.schema.shown();
        (0..shown.dims.len()).map(|axis| Self::of(&shown, axis)).collect()
    }

    /// A new dimension, which is one chunk.
    pub fn new(dim: &str, len: u64) -> Self {
        Self { dim: dim.into(), cells: 0..len, chunk: len }
    }
}

/// For each cell along `to`, the index that it takes on the dimension `from`.
#[derive(Clone)]
pub struct List<'a> {
    pub from: &'a str,
    pub to: &'a str,
    pub indices: Arc<[u64]>,
}

impl Lowering<'_> {
    /// An array with these axes, on a new grid beside that of `from`. Its cells are yet to be given.
    pub(super) fn regrid(
        &mut self,
        from: &Value,
        axes: Vec<Axis>,
        labels: Described,
    ) -> Result<Value> {
        let dropped = u8::from(axes.is_empty());
        let axes = if axes.is_empty() { vec![Axis::new("_", 1)] } else { axes };
        let region = Region::from_iter(axes.iter().map(|axis| axis.cells.clone()));
        let (dims, chunks) = axes.into_iter().map(|axis| (axis.dim, axis.chunk)).unzip();
        let checked = Schema::new(dims, from.schema.dtype, &region.shape(), chunks)?;
        let schema = Schema { region: region.clone(), dropped, ..checked };
        let grid = from.grid.map(|grid| self.graph.add_grid(grid, &schema));
        Ok(Value { operator: from.operator, grid, schema, uncut: region, labels, home: None })
    }

    /// The cells of `from` on the grid of `to`. Dimensions that no list takes go by name.
    pub(super) fn carried(&mut self, from: &Value, to: &Value, lists: &[List]) -> Result<Id> {
        let index = |(own, dim): (usize, &String)| {
            let origin = from.schema.region.0[own].start;
            if from.schema.axis(dim).is_err() {
                return Ok(Index::Fixed(origin));
            }
            let list = lists.iter().find(|list| list.from == dim);
            let axis = to.schema.axis(list.map_or(dim, |list| list.to))?;
            let start = to.schema.region.0[axis].start;
            Ok(match list {
                Some(List { indices, .. }) => Index::Lookup {
                    axis,
                    start,
                    places: indices.iter().map(|x| origin + x).collect(),
                },
                None => Index::Along { axis, offset: origin as i64 - start as i64 },
            })
        };
        let indices: Vec<_> =
            from.schema.dims.iter().enumerate().map(index).collect::<Result<_>>()?;
        to.frame(&mut self.graph).spread(from.operator, &indices)
    }

    /// Gives a new grid its cells. What a selection had cut of `from` stays cut.
    pub(super) fn filled(&mut self, mut to: Value, from: &Value, operator: Id) -> Value {
        for (axis, dim) in to.schema.dims.iter().enumerate() {
            if let Ok(own) = from.schema.axis(dim)
                && from.check_whole(own).is_err()
            {
                to.uncut.0[axis] = 0..0;
            }
        }
        self.graph.fit_grid(operator);
        self.graph.align_grid(operator, &vec![1; to.schema.dims.len()], &to.schema.region);
        to.with(&self.graph, operator)
    }

    /// The same cells on these axes, repeated along any that are new.
    pub(super) fn reshaped(&mut self, value: &Value, axes: Vec<Axis>) -> Result<Value> {
        let result = self.regrid(value, axes, value.labels.clone())?;
        let operator = self.carried(value, &result, &[])?;
        Ok(self.filled(result, value, operator))
    }

    pub(super) fn transpose(&mut self, mut value: Value, dims: &[String]) -> Result<Value> {
        let own = value.dims();
        ensure!(dims.len() == own.len(), Invalid, "transpose needs each of {own:?} once");
        if dims == own {
            return Ok(value);
        }
        let axes = dims.iter().map(|dim| Ok(Axis::of(&value.schema, value.schema.axis(dim)?)));
        value = self.reshaped(&value, axes.collect::<Result<_>>()?)?;
        value.labels.transpose(dims);
        Ok(value)
    }

    pub(super) fn chunk(&mut self, value: &Value, chunks: &BTreeMap<String, i64>) -> Result<Value> {
        let (mut axes, shown) = (Axis::all(value), value.schema.shown());
        for (dim, &chunk) in chunks {
            ensure!(chunk >= -1, Invalid, "a chunk has a length, or -1 for all of {dim:?}");
            let whole = Axis::new(dim, value.len(dim)?);
            axes[shown.axis(dim)?] =
                Axis { chunk: chunk.try_into().unwrap_or(whole.chunk), ..whole };
        }
        self.reshaped(value, axes)
    }

    pub(super) fn expand_dims(&mut self, value: &Value, dim: &str, size: u64) -> Result<Value> {
        let axes = [Axis::new(dim, size)].into_iter().chain(Axis::all(value));
        let mut result = self.reshaped(value, axes.collect())?;
        if let Some(mut coord) = value.labels.coord(dim) {
            let is_one = size == 1 && coord.dims.is_empty();
            ensure!(is_one, Invalid, "the coordinate {dim:?} does not fit {size} cells; drop it");
            coord.dims.push(dim.into());
            result.labels.insert(coord, 1);
        }
        Ok(result)
    }

    pub(super) fn concat(&mut self, first: Value, others: &[Operand], dim: &str) -> Result<Value> {
        let mut parts = vec![first];
        for other in others {
            let Argument::Array(part) = self.argument(other)? else {
                return Err(error!(Invalid, "concat joins arrays, not numbers"));
            };
            parts.push(*part);
            check_count(parts.len())?;
        }
        for part in parts.iter_mut().filter(|part| part.schema.axis(dim).is_err()) {
            *part = self.expand_dims(part, dim, 1)?;
        }
        let (first, mut dtype, mut len) = (&parts[0], parts[0].schema.dtype, 0);
        first.along(dim)?;
        let sizes = |part: &Value| {
            let others = Axis::all(part).into_iter().filter(|axis| axis.dim != dim);
            BTreeMap::from_iter(others.map(|axis| (axis.dim, axis.cells.end - axis.cells.start)))
        };
        for part in &parts {
            let (a, b) = (sizes(first), sizes(part));
            ensure!(a == b, Invalid, "arrays of {a:?} and {b:?} cannot be joined along {dim:?}");
            (dtype, len) = (types::common(dtype, part.schema.dtype), len + part.len(dim)?);
        }
        check_listed(len)?;
        let labels = Described::joined(&parts, dim)?;
        let (mut axes, axis) = (Axis::all(first), first.schema.shown().axis(dim)?);
        axes[axis].cells = 0..len;
        let result = self.regrid(first, axes, labels)?;
        let (mut joined, mut start) = (None, 0);
        for part in &parts {
            // Beyond its own cells, a part repeats its nearest, which costs the least to fetch.
            let own = part.len(dim)?;
            let indices = (0..len).map(|x| x.saturating_sub(start).min(own - 1)).collect();
            let cells = self.carried(part, &result, &[List { from: dim, to: dim, indices }])?;
            let mut frame = result.frame(&mut self.graph);
            let cells = frame.convert(Term::Cells(cells), dtype)?;
            joined = Some(match joined {
                Some(earlier) => frame.within(axis, start..len, cells, earlier)?,
                None => cells,
            });
            start += own;
        }
        let operator = joined.expect("there is a first part");
        let mut joined = self.filled(result, first, operator);
        joined.uncut.0[axis] = 0..len;
        Ok(joined)
    }
}
