//! Steps that need whole lines: `quantile`, `argmax` and its like, `polyfit`, `transform` and `regrid`.

use std::sync::Arc;

use halocline_core::{
    Action, Coord, Cut, DType, Fold, Function, Index, LineKind, Lines, Polyfit, Pools, Quantile,
    Region, Regrid, Result, TILE_CELLS, Totals, Transform, ensure, error, limits,
};
use halocline_formats::{Scale, Sense, counts_time};

use super::{
    Lowering,
    broadcast::{Argument, Term},
    coordinates::{float_bytes, index, index_of, since_epoch},
    ranks::MOST_GROUPS,
    regrid::{Axis, List},
    runs::Runs,
};
use crate::{
    graph::{Frame, Id},
    grids::{Columns, cut_results},
    groups::Groups,
    inline,
    labels::{exact_floats, float_type, numbers},
    types::{self, Weak},
    value::Value,
};

/// With more cells than this in all its pools, each is better off as a line of its own.
const POOLED_CELLS: u64 = 1 << 22;
/// The most places that a plan lists for that.
const LISTED_PLACES: u64 = 1 << 20;

/// A function of lines, and the dimensions that it takes and gives.
pub struct OverLines {
    pub kind: LineKind,
    /// Operators on the array's grid.
    pub inputs: Vec<Id>,
    /// The axes that a line spans, with the one that varies fastest last.
    pub along: Vec<usize>,
    /// Those of a line's results, in the kernel's order.
    pub results: Vec<Axis>,
    /// Those of the first axis that a line spans, if it does not span all of that.
    pub runs: Option<Runs>,
}

impl Lowering<'_> {
    /// The results, whose axes come after the array's others. They lie on a grid whose tiles span
    /// the lines, which suits nothing else, so the caller must move them.
    pub(super) fn over_lines(&mut self, value: &Value, over: OverLines) -> Result<Value> {
        let OverLines { kind, mut inputs, along, results, runs } = over;
        let (schema, mut grid) = (&value.schema, value.stored("be reduced")?);
        let mut line = Vec::from_iter(along.iter().map(|&axis| schema.region.len(axis)));
        let first = &schema.region.0[along[0]];
        let reaching = |cells: u64| {
            schema.region.with(along[0], first.start..first.end.min(first.start + cells))
        };
        let mut reached = schema.region.clone();
        if let Some(runs) = &runs {
            reached = reaching(runs.reach(first, self.graph.layout(grid).cuts[along[0]].tile));
            line[0] = runs.width();
        }
        let made = Vec::from_iter(results.iter().map(|axis| axis.cells.end));
        check_line(Region::of_shape(&line).cells())?;
        let count = check_results(Region::of_shape(&made).cells())?;
        let is_across = |&axis: &usize| schema.dropped >> axis & 1 == 0 && !along.contains(&axis);
        let across = Vec::from_iter((0..schema.dims.len()).filter(is_across));

        let mut frame = value.frame(&mut self.graph);
        for input in &mut inputs[usize::from(matches!(kind, LineKind::IntegerBins { .. }))..] {
            *input = frame.cast(*input, types::inexact(frame.dtype(*input)))?;
        }
        let sizes = frame.fetched_sizes(&inputs);
        let size = sizes.iter().copied().fold(frame.dtype(inputs[0]).size() as u64, u64::max);
        let cuts = self.graph.layout(grid).cuts.clone();
        let mut columns = Columns { cuts, cells: reached, along: &along };
        let mut copy = columns.narrowed(&across, size);
        columns.cuts = copy.clone().unwrap_or(columns.cuts);
        let mut together = 1;
        // A pass may use one line of a further input for all its runs, so those have a brick each.
        if let (Some(runs), [_]) = (&runs, &inputs[..]) {
            let tiles = [columns.least_tile(&across), columns.cuts[along[0]].tile];
            let most = columns.most_reach(&across, size.max(sizes.iter().sum()));
            let share = runs.share(first, tiles, most);
            if share.tile < tiles[1] {
                columns.shorten(&across, share.tile);
                copy = Some(columns.cuts.clone());
            }
            (together, columns.cells) = (share.runs, reaching(share.reach));
        }
        if let Some(cuts) = copy {
            grid = self.graph.add_cuts(grid, cuts, &schema.region, 0);
            self.store_on(grid, &schema.region, &mut inputs)?;
        }

        // Lines and results end at the last axis, and the shorter list has axes of one cell first.
        let rank = line.len().max(made.len());
        let padded = |lengths: &[u64]| [&vec![1; rank - lengths.len()], lengths].concat();
        let with = |lengths: &[u64]| -> Region {
            let face = across.iter().map(|&axis| schema.region.0[axis].clone());
            let face = face.chain(runs.iter().map(|runs| 0..runs.count()));
            face.chain(padded(lengths).into_iter().map(|len| 0..len)).collect()
        };
        let (mut cuts, both) = (columns.face(&across, count), with(&line).hull(&with(&made)));
        let whole = |&len: &u64| Cut { chunk: len, brick: len, tile: len };
        cuts.extend(runs.iter().map(|_| Cut { tile: 1, ..whole(&together) }));
        let lengths = &both.shape()[cuts.len()..];
        match count > TILE_CELLS {
            true => cuts.extend(cut_results(1, lengths, &padded(&made))),
            false => cuts.extend(lengths.iter().map(whole)),
        }
        let grid = Some(self.graph.add_cuts(grid, cuts, &both, 0));
        let mut indices = Vec::from_iter(schema.region.start().into_iter().map(Index::Fixed));
        for (axis, &own) in across.iter().enumerate() {
            indices[own] = Index::Along { axis, offset: 0 };
        }
        for (axis, &own) in (both.rank() - line.len()..).zip(&along) {
            indices[own] = Index::Along { axis, offset: schema.region.0[own].start as i64 };
        }
        if let Some(runs) = &runs {
            indices[along[0]] = runs.index(first.start, across.len(), both.rank() - line.len());
        }
        let most = limits::DIMS;
        ensure!(both.rank() <= most, Invalid, "the result would need over {most} dimensions");
        let mut frame = Frame { graph: &mut self.graph, grid, region: with(&line) };
        frame.spread_or_store(&mut inputs, &indices)?;
        let dtype = match kind {
            LineKind::Sparse | LineKind::Crossings { .. } => types::fractional(schema.dtype),
            _ => DType::Float64,
        };
        let kind = if let Some(runs) = &runs { runs.each(kind) } else { kind };
        let lines = Lines { kind, results: padded(&made) };
        let operator = frame.add(Action::Lines(lines), &inputs, dtype)?;

        let mut result = Value { grid, uncut: with(&made), ..value.clone() };
        along.iter().for_each(|&axis| result.labels.drop_along(&schema.dims[axis]));
        let unused = rank - made.len();
        let dims = across.iter().map(|&axis| schema.dims[axis].clone());
        let dims = dims.chain(runs.iter().map(|runs| runs.dim.clone()));
        let dims =
            dims.chain(vec![String::new(); unused]).chain(results.into_iter().map(|it| it.dim));
        result.schema.dims = dims.collect();
        result.schema.region = with(&made);
        let chunks =
            across.iter().map(|&it| schema.chunks[it]).chain(runs.iter().map(|it| it.chunk));
        result.schema.chunks = chunks.chain(padded(&made)).collect();
        result.schema.dropped = (((1u32 << unused) - 1) << (both.rank() - rank)) as u8;
        for (axis, &own) in across.iter().enumerate() {
            result.uncut.0[axis] = value.uncut.0[own].clone();
        }
        Ok(result.with(&self.graph, operator))
    }

    /// Moves operators to a grid with the same coordinates, where those that fill it are stored.
    pub(super) fn store_on(
        &mut self,
        grid: usize,
        cells: &Region,
        operators: &mut [Id],
    ) -> Result<()> {
        let same = Vec::from_iter((0..cells.rank()).map(|axis| Index::Along { axis, offset: 0 }));
        let mut frame = Frame { graph: &mut self.graph, grid: Some(grid), region: cells.clone() };
        frame.spread_or_store(operators, &same)?;
        for operator in operators {
            if frame.is_filled_by(*operator) {
                *operator = frame.stored(*operator)?;
            }
        }
        Ok(())
    }

    /// Moves the results of lines to an ordinary grid. The dimension `first` comes first, and any
    /// other new ones take the place of the array's axis `at`.
    pub(super) fn arranged(
        &mut self,
        results: &Value,
        of: &Value,
        first: &str,
        at: usize,
    ) -> Result<Value> {
        let mut axes = Axis::all(results);
        for axis in axes.iter_mut().filter(|axis| of.schema.axis(&axis.dim).is_err()) {
            *axis = Axis::new(&axis.dim, axis.cells.end - axis.cells.start);
        }
        axes.sort_by_key(|axis| (axis.dim != first, of.schema.axis(&axis.dim).unwrap_or(at)));
        self.reshaped(results, axes)
    }

    /// For a function that gives each group, or else each line, one result for each of `labels`.
    fn by_pool(
        &mut self,
        value: &Value,
        (mut along, groups, runs): (Vec<usize>, Option<Groups>, Option<Runs>),
        (labels, count): (Coord, usize),
        kind: LineKind,
    ) -> Result<Value> {
        let mut coords = Vec::from_iter(groups.map(|it| (it.of_results(), it.results().len())));
        let (first, at) = (labels.name.clone(), along[along.len() - 1]);
        coords.push((labels, count));
        let apart = usize::from(runs.is_some());
        along.rotate_right(apart);
        let results =
            coords[apart..].iter().map(|(it, len)| Axis::new(&it.name, *len as u64)).collect();
        let over = OverLines { kind, inputs: vec![value.operator], along, results, runs };
        let mut results = self.over_lines(value, over)?;
        coords.into_iter().for_each(|(coord, len)| results.labels.insert(coord, len as u64));
        self.arranged(&results, value, &first, at)
    }

    pub(super) fn quantile(&mut self, value: &Value, quantile: &Quantile) -> Result<Value> {
        let Quantile { ref q, ref dims, ref by, method, window, center } = *quantile;
        let is_sound = !q.is_empty() && q.iter().all(|q| (0.0..=1.0).contains(q));
        ensure!(is_sound, Invalid, "q needs quantiles from 0 to 1");
        ensure!(
            window == 1 || (window > 1 && by.is_some()),
            Invalid,
            "a window needs cells, and groups"
        );
        let groups = by.as_ref().map(|by| Groups::new(value, by)).transpose()?;
        let mut along = match &groups {
            Some(groups) if dims.is_empty() => vec![groups.axis],
            _ => value.axes(dims)?,
        };
        if let Some(Groups { axis, dim, .. }) = &groups {
            ensure!(along.contains(axis), Invalid, "a reduction by groups must include {dim:?}");
            along.sort_by_key(|own| own == axis);
        }
        let lengths = along.iter().map(|&axis| value.schema.region.len(axis));
        let (cells, len) = (
            lengths.fold(window, u64::saturating_mul),
            value.schema.region.len(along[along.len() - 1]),
        );
        let labels = index("quantile", DType::Float64, float_bytes(q.iter().copied()));
        let before = if center { window / 2 } else { window - 1 };
        let after = window - 1 - before;
        let mut pools =
            groups.as_ref().map(|it| Pools { groups: it.places().into(), before, after });
        let places = len.saturating_mul(window);
        let apart = groups.as_ref().zip(pools.as_ref());
        let has_room = value.dims().len() < limits::DIMS && places <= LISTED_PLACES;
        let apart = apart.filter(|_| cells > POOLED_CELLS && has_room);
        let runs = apart.map(|(it, pools)| Runs::of_pools(&it.name, pools, it.results().len()));
        // Each line is as long as the longest, so very uneven pools stay together.
        let runs = runs.filter(|runs| runs.count() * runs.width() <= 16 * LISTED_PLACES);
        let line = runs.as_ref().map_or(cells, |it| (cells / places).saturating_mul(it.width()));
        let can_count =
            window == 1 && groups.as_ref().is_none_or(|it| it.results().len() <= MOST_GROUPS);
        if line > limits::LINE_CELLS && can_count {
            return self.quantiles_by_digits(value, (&along, groups.as_ref()), (q, method), labels);
        }
        match runs {
            Some(_) => pools = None,
            None => check_line(cells)?,
        }
        let kind = LineKind::Quantiles { q: q.clone(), method, pools };
        self.by_pool(value, (along, groups, runs), (labels, q.len()), kind)
    }

    pub(super) fn polyfit(
        &mut self,
        value: &Value,
        Polyfit { dim, deg, by }: &Polyfit,
    ) -> Result<Value> {
        let (axis, degree, most) = (value.along(dim)?, *deg, limits::DEGREE);
        ensure!(degree <= most, Invalid, "a fit has a degree of at most {most}, not {degree}");
        let groups = by.as_ref().map(|by| Groups::new(value, by)).transpose()?;
        let is_along = groups.as_ref().is_none_or(|groups| groups.axis == axis);
        ensure!(is_along, Invalid, "the groups of a fit must lie along {dim:?}");
        let along = index_of(value, dim)?;
        let x = since_epoch(&along)?;
        let mut sorted = x.clone();
        sorted.sort_by(f64::total_cmp);
        let is_sound = sorted.is_sorted_by(|a, b| a < b) && x.iter().all(|x| x.is_finite());
        ensure!(is_sound, Invalid, "a fit needs the labels of {dim:?} to be finite, and to differ");
        let pools =
            groups.as_ref().map(|it| Pools { groups: it.places().into(), before: 0, after: 0 });
        let powers = (0..=degree as i64).rev().flat_map(i64::to_le_bytes).collect();
        let labels = (index("degree", DType::Int64, powers), degree + 1);
        let kind = LineKind::Fit { degree, x: x.into(), pools };
        let mut fit = self.by_pool(value, (vec![axis], groups, None), labels, kind)?;
        fit.labels.attrs = Scale::of(&along.attrs).of_fit().into();
        Ok(fit)
    }

    /// The index of each line's greatest or least value, or else its label.
    pub(super) fn extreme(
        &mut self,
        value: &Value,
        dim: &str,
        greatest: bool,
        labelled: bool,
    ) -> Result<Value> {
        let along = vec![value.along(dim)?];
        if matches!(value.schema.dtype, DType::Int64 | DType::UInt64) {
            // Lines are float64, which would make ties. So this finds the first that is the extreme.
            let fold = if greatest { Fold::Max } else { Fold::Min };
            let totals = Totals { dims: vec![dim.into()], ..Totals::default() };
            let best = Argument::Array(Box::new(self.reduce(value.clone(), fold, &totals)?));
            let (value, [best]) = self.broadcast(value, [&best])?;
            let own = Term::Cells(value.operator);
            let is_best = value.frame(&mut self.graph).binary(Function::Equal, own, best)?;
            return self.extreme(&value.with(&self.graph, is_best), dim, true, labelled);
        }
        let (mut labels, mut dtype, mut attrs) = (None, DType::Int64, Arc::default());
        if labelled {
            let coord = index_of(value, dim)?;
            labels = Some(exact_floats(&coord)?.into());
            dtype = float_type(&coord);
            attrs = Arc::new(coord.attrs);
        }
        let (kind, inputs) = (LineKind::Extreme { greatest, labels }, vec![value.operator]);
        let found = self.over_lines(
            value,
            OverLines { kind, inputs, along, results: Vec::new(), runs: None },
        )?;
        let mut found = self.reshaped(&found, Axis::all(&found))?;
        found.labels.attrs = attrs;
        self.unary(found, Function::Cast(dtype))
    }

    /// `regrid`: each line, times a sparse matrix.
    pub(super) fn by_weights(&mut self, input: &Value, regrid: &Regrid) -> Result<Value> {
        let Regrid { dims, rows, columns, weights, to } = regrid;
        let matrix = [self.argument(rows)?, self.argument(columns)?, self.argument(weights)?];
        let (mut value, matrix) = self.broadcast(input, matrix.each_ref())?;
        value.labels.drop_grid();
        let (along, count) =
            (value.axes(dims)?, to.iter().map(|it| it.1).fold(1, u64::saturating_mul));
        let most = limits::LINE_RESULTS;
        let fits = (1..limits::DIMS).contains(&to.len()) && (1..=most).contains(&count);
        ensure!(
            fits,
            Invalid,
            "a regrid step makes 1 to 7 dimensions, of 1 to {most} cells in all"
        );
        for (dim, _) in to {
            let is_free = value.schema.axis(dim).is_err();
            ensure!(is_free, Invalid, "the array already has a dimension {dim:?}");
        }
        let (mut frame, mut inputs) = (value.frame(&mut self.graph), vec![value.operator]);
        for term in matrix {
            inputs.push(frame.cells(term)?);
        }
        let (at, results) = (along[0], to.iter().map(|(dim, len)| Axis::new(dim, *len)).collect());
        let over = OverLines { kind: LineKind::Sparse, inputs, along, results, runs: None };
        let results = self.over_lines(&value, over)?;
        self.arranged(&results, &value, "", at)
    }

    pub(super) fn transform(&mut self, input: &Value, transform: &Transform) -> Result<Value> {
        let Transform { dim, target_data, target } = transform;
        let target = inline::coord(target)?;
        let (given, target_data) = self.on_one_scale(&target, self.argument(target_data)?)?;
        let (value, [along]) = self.broadcast(input, [&target_data])?;
        let (axis, name) = (value.along(dim)?, target.name.clone());
        ensure!(target.dims == [&*name], Invalid, "the target must be a dimension's coordinate");
        let is_sound = !given.is_empty() && given.iter().all(|level| level.is_finite());
        ensure!(is_sound, Invalid, "the target needs levels, which must be finite");
        let mut levels = given.clone();
        levels.sort_by(f64::total_cmp);
        let indices =
            given.iter().map(|it| levels.partition_point(|own| own < it) as u64).collect();
        let (len, mut frame) = (levels.len() as u64, value.frame(&mut self.graph));
        let over = OverLines {
            kind: LineKind::Crossings { levels: levels.into() },
            inputs: vec![value.operator, frame.cells(along)?],
            along: vec![axis],
            results: vec![Axis::new(&name, len)],
            runs: None,
        };
        let results = self.over_lines(&value, over)?;
        let sorted = self.arranged(&results, &value, "", axis)?;
        let mut result = self.by_lists(&sorted, &[List { from: &name, to: &name, indices }])?;
        result.labels.insert(target, len);
        Ok(result)
    }

    /// Some levels and the cells that cross them, in the same units.
    fn on_one_scale(&mut self, levels: &Coord, cells: Argument) -> Result<(Vec<f64>, Argument)> {
        let plain = Vec::from_iter(numbers(levels)?.map(Weak::float));
        let Argument::Array(mut cells) = cells else { return Ok((plain, cells)) };
        let scale = cells.labels.scale();
        let admitted = scale.admit(levels).map_err(|cause| {
            error!(
                Invalid,
                "the levels' {cause}, or correct the units of target_data with assign_attrs"
            )
        });
        let levels = match scale.sense() {
            Sense::Digits => {
                *cells = self.positions(*cells)?;
                since_epoch(&admitted?)?
            }
            _ if !levels.attrs.contains_key("units") => plain,
            _ if counts_time(&admitted?) && cells.labels.attrs.contains_key("units") => {
                scale.count(levels)?
            }
            _ => plain,
        };
        cells.labels.keep_only(Sense::Quantity);
        Ok((levels, Argument::Array(cells)))
    }
}

impl Frame<'_> {
    /// Spreads operators over this box. If a brick could not hold all that they are made from, they
    /// are first stored on their own grid.
    pub(super) fn spread_or_store(
        &mut self,
        operators: &mut [Id],
        indices: &[Index],
    ) -> Result<()> {
        let spread = operators.iter().map(|&operator| self.spread(operator, indices));
        let spread: Vec<_> = spread.collect::<Result<_>>()?;
        let layout = self.graph.layout(self.grid.expect("lines lie on a grid"));
        let is_heavy = self.graph.holds_too_much(&spread, layout);
        for (operator, mut spread) in operators.iter_mut().zip(spread) {
            let below = self.graph.elementwise_below(spread);
            let has_list = |&id: &Id| match &self.graph.operators[id].action {
                Action::Gather(it) => it.indices.iter().any(Index::is_list),
                _ => false,
            };
            // One function of one array takes about what its stored copy would.
            let is_composed = below.len() > 2 || below.iter().any(has_list);
            if is_heavy && is_composed && self.is_filled_by(spread) {
                let stored = self.stored(*operator)?;
                spread = self.spread(stored, indices)?;
            }
            *operator = spread;
        }
        Ok(())
    }

    /// The sizes of the cells that are fetched to make some operators, which may be wider than their own.
    pub(super) fn fetched_sizes(&self, operators: &[Id]) -> Vec<u64> {
        let is_fetched = |&id: &Id| match self.graph.operators[id].action {
            Action::Gather(_) => self.is_filled_by(id),
            _ => !self.graph.is_elementwise(id),
        };
        let below = operators.iter().flat_map(|&operator| self.graph.elementwise_below(operator));
        below.filter(is_fetched).map(|id| self.dtype(id).size() as u64).collect()
    }

    /// Whether an operator that has been spread is more than a small array, repeated.
    fn is_filled_by(&self, operator: Id) -> bool {
        let cells = &self.region;
        let fills = |id: &Id| match &self.graph.operators[*id].action {
            Action::Gather(gather) => gather.project(cells).cells() > cells.cells() / 16,
            _ => false,
        };
        self.graph.elementwise_below(operator).iter().any(fills)
    }

    /// A copy of an operator on its own grid, which is not made anew where it is spread.
    fn stored(&mut self, operator: Id) -> Result<Id> {
        let (grid, region) =
            (self.graph.grids[operator], self.graph.operators[operator].wanted.clone());
        let mut own = Frame { graph: self.graph, grid, region };
        let copy = own.map(Function::Cast(own.dtype(operator)), &[operator])?;
        self.graph.endings.insert(copy);
        Ok(copy)
    }
}

pub(super) fn check_line(cells: u64) -> Result<()> {
    ensure!(
        cells <= limits::LINE_CELLS,
        Invalid,
        "a line would need {cells} cells at once, past the limit of {}; reduce over fewer \
         dimensions, or select less",
        limits::LINE_CELLS
    );
    Ok(())
}

fn check_results(count: u64) -> Result<u64> {
    let most = limits::LINE_RESULTS;
    ensure!(
        count <= most,
        Invalid,
        "{count} results of one line are past the limit of {most}; ask for fewer at a time"
    );
    Ok(count)
}
