//! Steps that move cells. Each says, for every cell of its result, where that comes from.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    Array, Coordinate, DType, Error, Result,
    error::require,
    number::Number::{self, Float},
    operands::Operand,
};

/// One dimension of an array.
#[derive(Clone)]
pub(crate) struct Dim {
    pub name: String,
    pub len: u64,
    pub chunk: u64,
    pub origin: u64,
    pub coordinate: Option<Coordinate>,
}

impl Dim {
    /// A new one, which is one chunk.
    pub fn new(name: &str, len: usize) -> Self {
        Self { name: name.into(), len: len as u64, chunk: len as u64, origin: 0, coordinate: None }
    }

    pub fn labelled(name: &str, values: Vec<f64>) -> Self {
        let dim = Self::new(name, values.len());
        Self { coordinate: Some(Coordinate { values, calendar: None }), ..dim }
    }
}

/// The value at `x` on the line through two points.
pub(crate) fn on_line((x0, v0): (f64, f64), (x1, v1): (f64, f64), x: f64) -> f64 {
    if v0.is_infinite() { v0 + v1 } else { (v1 - v0) / (x1 - x0) * (x - x0) + v0 }
}

impl Array {
    pub(crate) fn all_dims(&self) -> Vec<Dim> {
        let dim = |(axis, name): (usize, &String)| Dim {
            name: name.clone(),
            len: self.shape[axis],
            chunk: self.chunks[axis],
            origin: self.grid_origin[axis],
            coordinate: self.coords.get(name).cloned(),
        };
        self.dims.iter().enumerate().map(dim).collect()
    }

    /// The array in which `cell` gives the value at each index.
    pub(crate) fn build(
        dims: &[Dim],
        dtype: DType,
        mut cell: impl FnMut(Vec<u64>) -> Number,
    ) -> Result<Self> {
        let names = Vec::from_iter(dims.iter().map(|dim| &dim.name));
        require(BTreeSet::from_iter(&names).len() == dims.len(), "names must differ")?;
        require(dims.len() <= 8, "too many dimensions")?;
        let each = |field: fn(&Dim) -> u64| Vec::from_iter(dims.iter().map(field));
        let (shape, chunks) = (each(|dim| dim.len), each(|dim| dim.chunk));
        let zeros = vec![0; shape.iter().product::<u64>() as usize];
        let mut frame = Self::from_bytes(&names, "bool", &shape, &chunks, zeros)?;
        frame.grid_origin = each(|dim| dim.origin);
        frame
            .coords
            .extend(dims.iter().filter_map(|it| Some((it.name.clone(), it.coordinate.clone()?))));
        let cells = Vec::from_iter((0..frame.count()).map(|place| cell(frame.index(place))));
        Ok(frame.with_cells(dtype, &cells))
    }

    /// The same cells on these dimensions, which must include its own.
    pub(crate) fn spread(&self, dims: &[Dim]) -> Result<Self> {
        let frame = Self::build(dims, DType::Bool, |_| false.into())?;
        Ok(frame.with_cells(self.dtype, &Operand::Array(self.clone()).over(&frame)?))
    }

    pub(crate) fn transpose(&self, names: &[String]) -> Result<Self> {
        let dims = names.iter().map(|name| Ok(self.all_dims().remove(self.axis(name)?)));
        self.spread(&dims.collect::<Result<Vec<_>>>()?)
    }

    pub(crate) fn chunk(&self, chunks: &BTreeMap<String, i64>) -> Result<Self> {
        let mut dims = self.all_dims();
        for (name, &chunk) in chunks {
            require(chunk >= -1, "a chunk has a length")?;
            let dim = &mut dims[self.axis(name)?];
            (dim.origin, dim.chunk) = (0, if chunk == -1 { dim.len } else { chunk as u64 });
        }
        self.spread(&dims)
    }

    pub(crate) fn expand_dims(&self, name: &str, len: usize) -> Result<Self> {
        self.spread(&[vec![Dim::new(name, len)], self.all_dims()].concat())
    }

    pub(crate) fn concat(parts: &[Self], name: &str) -> Result<Self> {
        let widen = |it: &Self| {
            if it.axis(name).is_ok() { Ok(it.clone()) } else { it.expand_dims(name, 1) }
        };
        let mut parts = parts.iter().map(widen).collect::<Result<Vec<_>>>()?;
        let labels = Vec::from_iter(parts.iter_mut().map(|part| part.coords.remove(name)));
        let (mut first, axis) = (parts[0].clone(), parts[0].axis(name)?);
        parts.iter().try_for_each(|part| first.adopt_coords(part))?;
        let (mut dims, mut dtype, mut layers) = (first.all_dims(), first.dtype, Vec::new());
        for part in &parts {
            let part = part.transpose(&first.dims)?;
            dtype = dtype.common(part.dtype);
            for x in 0..part.shape[axis] {
                layers.push(part.isel(name, x..x + 1)?);
            }
        }
        require(layers.iter().all(|layer| layer.shape == layers[0].shape), "lengths must match")?;
        let coordinate = labels.into_iter().collect::<Option<Vec<_>>>().map(|all| Coordinate {
            calendar: all[0].calendar,
            values: all.into_iter().flat_map(|it| it.values).collect(),
        });
        dims[axis] = Dim { len: layers.len() as u64, origin: 0, coordinate, ..dims[axis].clone() };
        let cells = Vec::from_iter(layers.iter().map(Self::numbers));
        Self::build(&dims, dtype, |mut index| {
            let layer = std::mem::take(&mut index[axis]) as usize;
            cells[layer][layers[0].place(&index)]
        })
    }

    /// The dimensions when some axes become one, which is at the place that comes with them.
    fn merged(&self, axes: &[usize], name: &str, len: usize) -> (Vec<Dim>, usize) {
        let (mut dims, first) = (self.all_dims(), *axes.iter().min().expect("there is an axis"));
        let chunk = if dims[first].name == name { dims[first].chunk } else { len as u64 };
        dims.retain(|dim| axes.iter().all(|&axis| self.dims[axis] != dim.name));
        dims.insert(first, Dim { chunk, ..Dim::new(name, len) });
        (dims, first)
    }

    /// The cells at lists of indices that are read side by side, along the dimension `name`.
    pub(crate) fn take(&self, lists: &BTreeMap<String, Vec<i64>>, name: &str) -> Result<Self> {
        let (mut taken, count) = (BTreeMap::new(), lists.values().next().map_or(0, Vec::len));
        for (dim, list) in lists {
            let (axis, len) = (self.axis(dim)?, self.shape[self.axis(dim)?] as i64);
            require(list.len() == count, "the lists must have one length")?;
            require(list.iter().all(|x| (-len..len).contains(x)), "an index is outside")?;
            taken.insert(axis, Vec::from_iter(list.iter().map(|x| ((x + len) % len) as u64)));
        }
        let (mut dims, first) = self.merged(&Vec::from_iter(taken.keys().copied()), name, count);
        if let Some(own) = self.coords.get(name).filter(|_| lists.contains_key(name)) {
            let values = taken[&self.axis(name)?].iter().map(|&x| own.values[x as usize]).collect();
            dims[first].coordinate = Some(Coordinate { values, calendar: own.calendar });
        }
        let cells = self.numbers();
        Self::build(&dims, self.dtype, |mut index| {
            let nth = index.remove(first) as usize;
            taken.iter().for_each(|(&axis, list)| index.insert(axis, list[nth]));
            cells[self.place(&index)]
        })
    }

    /// The cells at the indices that `change` makes of `0, 1, 2, ...`.
    pub(crate) fn reorder(&self, dim: &str, change: impl FnOnce(&mut Vec<i64>)) -> Result<Self> {
        let mut list = Vec::from_iter(0..self.shape[self.axis(dim)?] as i64);
        change(&mut list);
        self.take(&[(dim.into(), list)].into(), dim)
    }

    pub(crate) fn pad(
        &self,
        dim: &str,
        [before, after]: [usize; 2],
        mode: &str,
        fill: Option<Operand>,
    ) -> Result<Self> {
        let (axis, len) = (self.axis(dim)?, self.shape[self.axis(dim)?] as i64);
        require(fill.is_none() || mode == "constant", "only a constant pad has a fill")?;
        // What lies beyond the end, over and over. The start is its mirror image.
        let beyond = match mode {
            "constant" | "edge" => vec![len - 1],
            "wrap" => (0..len).collect(),
            "symmetric" => (0..len).rev().chain(0..len).collect(),
            "reflect" => (0..len - 1).rev().chain(1.min(len - 1)..len).collect(),
            _ => return Err(Error::Invalid("no such mode".into())),
        };
        let padded = self.reorder(dim, |list| {
            list.extend(beyond.iter().cycle().take(after));
            beyond.iter().cycle().take(before).for_each(|x| list.insert(0, len - 1 - x));
        })?;
        let (dtype, fill) = match fill {
            _ if mode != "constant" => return Ok(padded),
            Some(fill) => (self.dtype, fill.converted(self, self.dtype)?[0]),
            None => (self.dtype.with_gaps(), Float(f64::NAN)),
        };
        require(!self.coords.contains_key(dim), "the reference has no missing labels")?;
        let (cells, own) = (padded.numbers(), before as u64..before as u64 + len as u64);
        Self::build(&padded.all_dims(), dtype, |index| {
            if own.contains(&index[axis]) { cells[padded.place(&index)] } else { fill }
        })
    }

    /// The values at points, whose labels on each of some axes are given, along the dimension `name`.
    pub(crate) fn interp(
        &self,
        targets: &BTreeMap<usize, Coordinate>,
        name: &str,
        is_nearest: bool,
    ) -> Result<Self> {
        let count = targets.values().next().map_or(0, |target| target.values.len());
        let mut scales = Vec::new();
        for (&axis, Coordinate { values, calendar }) in targets {
            let old = self.positions(axis, true);
            let is_in_order = old.is_sorted_by(|a, b| a < b) || old.is_sorted_by(|a, b| a > b);
            require(is_in_order && values.len() == count, "labels must be in order, and as many")?;
            let scale = |x: &f64| if calendar.is_some() { (x - old[0]) * 3600e9 } else { *x };
            let [old, new] = [&old, values].map(|labels| Vec::from_iter(labels.iter().map(scale)));
            scales.push((axis, old, new));
        }
        let (mut dims, first) = self.merged(&Vec::from_iter(targets.keys().copied()), name, count);
        dims[first].coordinate = self.axis(name).ok().and_then(|axis| targets.get(&axis).cloned());
        let cells = self.floats();
        Self::build(&dims, DType::Float64, |mut index| {
            let nth = index.remove(first) as usize;
            targets.keys().for_each(|&axis| index.insert(axis, 0));
            let point =
                Vec::from_iter(scales.iter().map(|(axis, old, new)| (*axis, &old[..], new[nth])));
            Float(value_at(&point, is_nearest, &mut index, &|index| cells[self.place(index)]))
        })
    }
}

/// `point` has, for each axis that is still to be done, its labels and the one that is wanted.
fn value_at(
    point: &[(usize, &[f64], f64)],
    is_nearest: bool,
    index: &mut [u64],
    cell: &dyn Fn(&[u64]) -> f64,
) -> f64 {
    let Some((&(axis, labels, x), rest)) = point.split_first() else { return cell(index) };
    let mut at = |place: usize| {
        index[axis] = place as u64;
        (labels[place], value_at(rest, is_nearest, index, cell))
    };
    let by_label = |a: &usize, b: &usize| labels[*a].total_cmp(&labels[*b]);
    let below = (0..labels.len()).filter(|&place| labels[place] <= x).max_by(by_label);
    let above = (0..labels.len()).filter(|&place| labels[place] >= x).min_by(by_label);
    let (Some(low), Some(high)) = (below.map(&mut at), above.map(&mut at)) else { return f64::NAN };
    match is_nearest {
        _ if low.0 == x => low.1,
        true if x <= (low.0 + high.0) / 2.0 => low.1,
        true => high.1,
        false => on_line(low, high, x),
    }
}
