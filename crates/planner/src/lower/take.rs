//! Steps that take cells by lists of indices: `take`, `stride`, `roll`, `pad` and `interp`.

use std::sync::Arc;

use bytes::Bytes;
use halocline_core::{
    Action, Coord, DType, Function, Gather, Index, Interp, InterpMethod, Pad, PadMode, Reach,
    Region, Result, Scalar, Stencil, StencilKind, Table, Take, drop_ranges, ensure, error,
};
use halocline_formats::{Scale, Ticks, locate_all};

use super::{
    Lowering,
    coordinates::{float_bytes, index_of, measured},
    regrid::{Axis, List},
    select,
};
use crate::{
    graph::{Id, check_listed},
    inline,
    labels::Described,
    types::{self, Weak},
    value::Value,
};

/// The most cells of a roll that is a stencil.
const SHORT_ROLL: u64 = 8;

impl Lowering<'_> {
    /// The array, with no cells yet, that some lists of one length take along one dimension.
    fn listed(&mut self, value: &Value, lists: &[List]) -> Result<Value> {
        let (to, len) = (lists[0].to, lists[0].indices.len());
        ensure!(len > 0, Invalid, "the selection on {:?} is empty", lists[0].from);
        let is_even = lists.iter().all(|list| list.indices.len() == len);
        ensure!(is_even, Invalid, "the lists along {to:?} differ in length");
        let is_taken = |axis: &Axis| lists.iter().any(|list| list.from == axis.dim);
        let mut axes = Axis::all(value);
        let first = axes.iter().position(is_taken).expect("each list was checked");
        let mut axis = Axis::new(to, len as u64);
        if axes[first].dim == to {
            axis.chunk = axes[first].chunk;
        }
        axes.retain(|axis| !is_taken(axis));
        axes.insert(first, axis);
        self.regrid(value, axes, value.labels.taken(lists)?)
    }

    pub(super) fn by_lists(&mut self, value: &Value, lists: &[List]) -> Result<Value> {
        let result = self.listed(value, lists)?;
        let operator = self.carried(value, &result, lists)?;
        Ok(self.filled(result, value, operator))
    }

    /// Cell `x` of `len` takes the cell at `index(x)`.
    fn by_rule(
        &mut self,
        value: &Value,
        dim: &str,
        len: u64,
        index: impl Fn(u64) -> u64,
    ) -> Result<Value> {
        check_listed(len)?;
        self.by_lists(value, &[List { from: dim, to: dim, indices: (0..len).map(index).collect() }])
    }

    pub(super) fn take(&mut self, value: Value, take: &Take) -> Result<Value> {
        let Take { indices, labels, method, tolerance, points } = take;
        let mut lists = Vec::new();
        for (dim, indices) in indices {
            let len = value.len(dim)?;
            let indices = inline::indices(indices)?.into_iter();
            let indices = indices.map(|x| select::index(dim, x, len)).collect::<Result<_>>()?;
            lists.push(List { from: dim, to: points.as_ref().unwrap_or(dim), indices });
        }
        for wanted in labels {
            let dim = &wanted.name;
            ensure!(lists.iter().all(|it| it.from != dim), Invalid, "{dim:?} is given twice");
            let (coord, wanted) = (index_of(&value, dim)?, inline::coord(wanted)?);
            let found = locate_all(&coord, &wanted, *method, tolerance.as_ref())?;
            let indices = found.into_iter().map(|index| index as u64).collect();
            lists.push(List { from: dim, to: points.as_ref().unwrap_or(dim), indices });
        }
        let together = if points.is_some() { lists.len().max(1) } else { 1 };
        lists.chunks(together).try_fold(value, |value, lists| self.by_lists(&value, lists))
    }

    pub(super) fn stride(&mut self, value: &Value, dim: &str, by: i64) -> Result<Value> {
        ensure!(by != 0, Invalid, "a stride cannot be 0");
        let (len, step) = (value.len(dim)?, by.unsigned_abs());
        let index = |x| if by > 0 { x * step } else { len - 1 - x * step };
        self.by_rule(value, dim, len.div_ceil(step), index)
    }

    pub(super) fn roll(
        &mut self,
        value: &Value,
        dim: &str,
        by: i64,
        coords: bool,
    ) -> Result<Value> {
        let len = value.len(dim)?;
        let back = len - by.rem_euclid(len as i64) as u64;
        let mut moving = value.clone();
        if !coords {
            moving.labels.drop_along(dim);
        }
        let Some(reach) = short_roll(value, value.schema.axis(dim)?, back) else {
            let moving = self.at_home(moving)?;
            let rolled = self.by_rule(&moving, dim, len, |x| (x + back) % len)?;
            return Ok(if coords {
                rolled
            } else {
                Value { labels: value.labels.clone(), ..rolled }
            });
        };
        let kind = StencilKind::Shift { fill: Scalar::default() };
        let mut rolled = self.add_stencil(value.clone(), Stencil { kind, reaches: vec![reach] })?;
        if coords {
            check_listed(len)?;
            let indices = (0..len).map(|x| (x + back) % len).collect();
            rolled.labels = value.labels.taken(&[List { from: dim, to: dim, indices }])?;
        }
        // The rolled axis starts a new chunk.
        let (home, axis) = (value.as_at_home(), value.schema.shown().axis(dim)?);
        let mut axes = Axis::all(&home);
        if axes[axis].cells.start > 0 {
            axes[axis].cells = 0..len;
            let mut new = self.regrid(&home, axes, Described::default())?;
            for (axis, dim) in home.dims().iter().enumerate() {
                new.cut_as(axis, home.kept_ends(home.schema.axis(dim)?));
            }
            rolled.home = Some(new.into_home(true));
        }
        Ok(rolled)
    }

    pub(super) fn pad(&mut self, value: &Value, pad: &Pad) -> Result<Value> {
        let Pad { ref dim, before, after, mode, ref fill_value } = *pad;
        let is_constant = mode == PadMode::Constant;
        ensure!(is_constant || fill_value.is_none(), Invalid, "only a constant pad has a fill");
        let len = value.len(dim)?;
        let index = |x: u64| {
            let (x, len) = (x as i64 - before as i64, len as i64);
            let folded = |period: i64, last| x.rem_euclid(period).min(last - x.rem_euclid(period));
            (match mode {
                PadMode::Constant | PadMode::Edge => x.clamp(0, len - 1),
                PadMode::Wrap => x.rem_euclid(len),
                PadMode::Reflect => folded((2 * len - 2).max(1), 2 * len - 2),
                PadMode::Symmetric => folded(2 * len, 2 * len - 1),
            }) as u64
        };
        let all = len.saturating_add(before).saturating_add(after);
        let mut padded = self.by_rule(value, dim, all, index)?;
        if !is_constant {
            return Ok(padded);
        }
        padded.labels.blank_outside(dim, before..before + len)?;
        let (fill, dtype) = match fill_value {
            Some(fill) => (Weak::from(fill), value.schema.dtype),
            None => (Weak::MISSING, types::with_missing(value.schema.dtype)),
        };
        let mut frame = padded.frame(&mut self.graph);
        let (cells, fill) = (frame.cast(padded.operator, dtype)?, frame.number(fill, dtype)?);
        let operator = frame.within(padded.schema.axis(dim)?, before..before + len, cells, fill)?;
        Ok(padded.with(&self.graph, operator))
    }

    pub(super) fn interp(&mut self, value: &Value, interp: &Interp) -> Result<Value> {
        let mut targets = Vec::new();
        for coord in &interp.coords {
            let axis = value.schema.axis(&coord.name)?;
            let is_new = targets.iter().all(|(other, _)| *other != axis);
            ensure!(is_new, Invalid, "{:?} is given twice", coord.name);
            let is_along = coord.dims.len() == 1 && coord.dims == interp.coords[0].dims;
            ensure!(is_along, Invalid, "the new labels must all lie along one dimension");
            targets
                .push((axis, new_labels(&inline::coord(coord)?, index_of(value, &coord.name)?)?));
        }
        ensure!(!targets.is_empty(), Invalid, "interp needs new labels for some dimension");
        targets.sort_by_key(|(axis, _)| *axis);
        let spans = targets.iter().map(|(_, target)| Spans::new(value, target, interp.method));
        let spans: Vec<_> = spans.collect::<Result<_>>()?;
        let lists = Vec::from_iter(spans.iter().map(|spans| spans.ends[0].clone()));
        let mut bare = value.clone();
        targets.iter().for_each(|(_, target)| bare.labels.drop_along(&target.name));
        bare.schema.dtype = DType::Float64;
        let mut result = self.listed(&bare, &lists)?;
        let dims = Vec::from_iter(lists.iter().map(|list| list.from));
        result.labels.adopt(labels_between(&value.labels.numbers_along(&dims), &spans, &[])?);
        for (_, target) in &targets {
            result.labels.insert(target.clone(), lists[0].indices.len() as u64);
        }
        let operator = self.between(value, &result, &spans, &[])?;
        let result = self.filled(result, value, operator);
        // Each step that moved it again would double its gathers.
        if result.grid.is_some() && self.graph.elementwise_below(operator).len() > 64 {
            self.graph.endings.insert(operator);
        }
        Ok(result)
    }

    /// Interpolates along each of `spans`, the last first, at the cells that `outer` lists.
    fn between(&mut self, from: &Value, to: &Value, spans: &[Spans], outer: &[List]) -> Result<Id> {
        let Some((Spans { ends, places, old }, inner)) = spans.split_first() else {
            let cells = self.carried(from, to, outer)?;
            return to.frame(&mut self.graph).cast(cells, DType::Float64);
        };
        let mut arguments = Vec::new();
        for end in ends {
            let lists = [outer, std::slice::from_ref(end)].concat();
            arguments.push(self.between(from, to, inner, &lists)?);
        }
        let (axis, mut frame) = (to.schema.axis(ends[0].to)?, to.frame(&mut self.graph));
        // Points far outnumber the old labels, so those are looked up by the lists that find the cells.
        let beyond = old.len() as u64 / 8 - 1;
        let lows = ends[0].indices.iter().zip(places);
        let lows = lows.map(|(&low, places)| if places[0].is_nan() { beyond } else { low });
        for places in [lows.collect(), ends[1].indices.clone()] {
            let table = Table::Constant(Region::of_shape(&[beyond + 1]), old.clone());
            let indices = vec![Index::Lookup { axis, start: frame.region.0[axis].start, places }];
            arguments.push(frame.add(
                Action::Gather(Gather { table, indices }),
                &[],
                DType::Float64,
            )?);
        }
        arguments.push(frame.line(
            axis,
            float_bytes(places.iter().map(|it| it[2])),
            DType::Float64,
        )?);
        frame.map(Function::Interpolate { widest: f64::INFINITY.to_bits() }, &arguments)
    }
}

/// The reach of a roll that goes `back` so many cells, if it is a halo and not a move.
fn short_roll(value: &Value, axis: usize, back: u64) -> Option<Reach> {
    let len = value.schema.region.len(axis);
    let (before, after) = if 2 * back < len { (0, back) } else { (len - back, 0) };
    (value.grid.is_some() && (1..=SHORT_ROLL).contains(&(before + after))).then_some(Reach {
        axis,
        before,
        after,
        periodic: true,
    })
}

/// The labels that `interp` is given, in a form that can be measured beside the array's `own`. They
/// take the attributes of those if they have none.
fn new_labels(given: &Coord, mut own: Coord) -> Result<Coord> {
    let labels = Scale::of(&own.attrs).admit(given);
    let mut labels = labels.map_err(|cause| error!(Invalid, "the new labels' {cause}"))?;
    if given.attrs.is_empty() {
        drop_ranges(&mut own.attrs);
        own.attrs.extend(labels.attrs);
        labels.attrs = own.attrs;
    }
    Ok(labels)
}

/// As [`Lowering::between`], for coordinates.
fn labels_between(labels: &Described, spans: &[Spans], outer: &[List]) -> Result<Described> {
    let Some((Spans { ends, places, .. }, inner)) = spans.split_first() else {
        return labels.taken(outer);
    };
    let at = |end| labels_between(labels, inner, &[outer, std::slice::from_ref(end)].concat());
    at(&ends[0])?.towards(&at(&ends[1])?, ends[0].to, places)
}

/// The two cells between which each new label lies.
struct Spans<'a> {
    ends: [List<'a>; 2],
    /// The labels of both, and the new one. The first is NaN if that lies outside.
    places: Vec<[f64; 3]>,
    /// All the old labels and then a NaN, as float64.
    old: Bytes,
}

impl<'a> Spans<'a> {
    fn new(value: &Value, target: &'a Coord, method: InterpMethod) -> Result<Self> {
        let (dim, own) = (&target.name, index_of(value, &target.name)?);
        // Clients see such dates without their nanoseconds, and so give them back a little early.
        let is_cut = Ticks::of(&own).is_some_and(|it| it.unit == "microseconds");
        let mut old = Vec::from_iter(measured(&own, &own)?.into_iter().zip(0..));
        let all = float_bytes(old.iter().map(|it| it.0).chain([f64::NAN]));
        if old[0].0 > old[old.len() - 1].0 {
            old.reverse();
        }
        let is_sound = old.is_sorted_by(|a, b| a.0 < b.0) && old.iter().all(|it| it.0.is_finite());
        ensure!(is_sound, Invalid, "{dim:?} must rise or fall throughout; use sortby first");
        let (mut indices, mut places) = (Vec::new(), Vec::new());
        for x in measured(target, &own)? {
            let next = old.get(old.partition_point(|it| it.0 < x));
            let x = next.filter(|it| is_cut && it.0 - x < 1e3).map_or(x, |it| it.0);
            let after = old.partition_point(|it| it.0 <= x);
            let (low, high) = (old[after.saturating_sub(1)], old[after.min(old.len() - 1)]);
            let (low, high, x) = match method {
                _ if x == low.0 => (low, low, x),
                _ if low == high => ((f64::NAN, low.1), low, x),
                InterpMethod::Linear => (low, high, x),
                InterpMethod::Nearest if x <= low.0 / 2.0 + high.0 / 2.0 => (low, low, low.0),
                InterpMethod::Nearest => (high, high, high.0),
            };
            indices.push([low.1, high.1]);
            places.push([low.0, high.0, x]);
        }
        let end = |nth: usize| {
            let indices = Arc::from_iter(indices.iter().map(|pair| pair[nth]));
            List { from: dim, to: &target.dims[0], indices }
        };
        Ok(Self { ends: [end(0), end(1)], places, old: all })
    }
}
