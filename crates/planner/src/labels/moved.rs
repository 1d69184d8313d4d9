//! The coordinates of cells that have been taken by lists, padded, coarsened or joined.

use std::ops::Range;

use halocline_core::{
    Coord, CoordValues, DType, Region, Result, drop_ranges, ensure, error, limits,
};
use halocline_formats::{Scale, Sense, as_written, is_time, measurable};

use super::{Described, View, numbers};
use crate::{
    lower::List,
    types::{self, Weak},
    value::Value,
};

impl View {
    /// Its values as they are now, which are about to change, and the box that they fill.
    fn opened(&self) -> (Coord, Region) {
        let axes = self.coord.dims.iter().zip(self.part.shape());
        let shape = axes.filter(|(dim, _)| self.dims.contains(dim)).map(|(_, len)| 0..len);
        let mut coord = self.read();
        drop_ranges(&mut coord.attrs);
        (coord, shape.collect())
    }

    /// The same, with its dimensions in this order.
    fn transposed(&self, order: &[String]) -> Self {
        let (axes, old) = (order.iter().filter_map(|dim| self.axis(dim)), self.opened().1);
        let (dims, shape): (Vec<_>, Vec<_>) =
            axes.map(|it| (self.dims[it].clone(), old.len(it))).unzip();
        Self::new(self.read_as(&dims), Region::of_shape(&shape))
    }

    fn axis(&self, dim: &str) -> Option<usize> {
        self.dims.iter().position(|own| own == dim)
    }
}

fn written(dtype: DType, cells: impl IntoIterator<Item = Weak>) -> CoordValues {
    let bytes = |cell: Weak| cell.cell(dtype).expect("the type holds them").into_iter();
    let bytes = cells.into_iter().flat_map(|cell| bytes(cell).take(dtype.size()));
    CoordValues::Numbers(dtype, bytes.collect())
}

impl Described {
    /// The labels of the cells that some lists take, all along one dimension.
    pub fn taken(&self, lists: &[List]) -> Result<Self> {
        let (mut labels, to, mut bytes) = (self.clone(), lists[0].to, 0u64);
        let is_taken = |view: &View| lists.iter().any(|list| view.axis(list.from).is_some());
        labels.coords.retain(|view| view.coord.name != to || is_taken(view));
        for view in labels.coords.iter_mut().filter(|view| is_taken(view)) {
            let (mut coord, old) = view.opened();
            let list = |dim: &String| lists.iter().find(|list| list.from == dim);
            let (mut dims, mut new, mut sources) = (Vec::new(), Region::default(), Vec::new());
            for (dim, len) in coord.dims.iter().zip(old.shape()) {
                let (name, len) =
                    list(dim).map_or((&**dim, len), |it| (to, it.indices.len() as u64));
                let axis = dims.iter().position(|own| own == name).unwrap_or(dims.len());
                if axis == dims.len() {
                    dims.push(name.to_owned());
                    new.0.push(0..len);
                }
                sources.push((axis, list(dim)));
            }
            let widest = match &coord.values {
                CoordValues::Numbers(dtype, _) => dtype.size(),
                CoordValues::Text(names) => names.iter().map(|it| it.len() + 8).max().unwrap_or(0),
            };
            bytes = bytes.saturating_add(new.cells().saturating_mul(widest as u64));
            check_bytes(bytes)?;
            let order = new.points().map(|point| {
                sources.iter().enumerate().fold(0, |place, (own, &(axis, list))| {
                    place * old.len(own)
                        + list.map_or(point[axis], |it| it.indices[point[axis] as usize])
                }) as usize
            });
            (coord.dims, coord.values) = (dims, super::reordered(&coord.values, order));
            *view = View::new(coord, new);
        }
        Ok(labels)
    }

    /// The coordinates that `interp` along some dimensions interpolates: those of numbers that are
    /// not times, and are not these dimensions' own.
    pub fn numbers_along(&self, dims: &[&str]) -> Self {
        let mut labels = self.clone();
        labels.coords.retain(|view| {
            let is_plain =
                matches!(view.coord.values, CoordValues::Numbers(it, _) if it != DType::Bool);
            let is_along = dims.iter().any(|dim| view.axis(dim).is_some());
            is_plain
                && is_along
                && !is_time(&view.coord.attrs)
                && !dims.contains(&&*view.coord.name)
        });
        labels
    }

    /// The labels between these and their like. Each index of `dim` has the places of both, and then
    /// the place that is wanted.
    pub fn towards(mut self, other: &Self, dim: &str, places: &[[f64; 3]]) -> Result<Self> {
        for (view, other) in self.coords.iter_mut().zip(&other.coords) {
            let ((mut coord, cells), other) = (view.opened(), other.read());
            let axis = view.axis(dim).expect("each was taken along it");
            let stride = cells.cells_over(axis + 1..cells.rank()) as usize;
            let (ends, label) = to_average(&Scale::join(&[coord.clone(), other])?)?;
            let (lows, highs) = ends.split_at(ends.len() / 2);
            let between = lows.iter().zip(highs).enumerate().map(|(nth, (&a, &b))| {
                let [x0, x1, x] = places[nth / stride % places.len()];
                let label = label(if x == x0 { a } else { (b - a) / (x1 - x0) * (x - x0) + a });
                if label.is_nan() { Weak::MISSING } else { Weak::Float(label) }
            });
            coord.values = written(float_type(&coord), between);
            *view = View::new(coord, cells);
        }
        Ok(self)
    }

    /// Adds the coordinates of another, in place of any with their names.
    pub fn adopt(&mut self, other: Self) {
        self.coords.retain(|own| other.coords.iter().all(|it| it.coord.name != own.coord.name));
        self.coords.extend(other.coords);
    }

    /// Puts each coordinate's dimensions in this order.
    pub fn transpose(&mut self, order: &[String]) {
        for view in self.coords.iter_mut().filter(|view| view.dims.len() > 1) {
            *view = view.transposed(order);
        }
    }

    /// Makes the labels missing but for some indices of a dimension.
    pub fn blank_outside(&mut self, dim: &str, kept: Range<u64>) -> Result<()> {
        for view in &mut self.coords {
            let Some(axis) = view.axis(dim) else { continue };
            let (mut coord, cells) = view.opened();
            let is_kept = |place: u64| kept.contains(&cells.point(place)[axis]);
            coord.values = match &coord.values {
                CoordValues::Text(names) => {
                    let name = |(name, place): (&String, _)| is_kept(place).then(|| name.clone());
                    CoordValues::Text(
                        names.iter().zip(0..).map(|it| name(it).unwrap_or_default()).collect(),
                    )
                }
                CoordValues::Numbers(dtype, _) => {
                    let all = exact_floats(&coord)?.into_iter().zip(0..);
                    let all = all.map(|(it, place)| if is_kept(place) { it } else { f64::NAN });
                    written(types::with_missing(*dtype), all.map(Weak::Float))
                }
            };
            *view = View::new(coord, cells);
        }
        Ok(())
    }

    /// Gives each block of cells the mean of the labels that it has. Text has none, and is dropped.
    pub fn coarsen(&mut self, dim: &str, window: u64) -> Result<()> {
        let is_text = |view: &View| matches!(view.coord.values, CoordValues::Text(_));
        self.coords.retain(|view| view.axis(dim).is_none() || !is_text(view));
        for view in &mut self.coords {
            let Some(axis) = view.axis(dim) else { continue };
            let (mut coord, old) = view.opened();
            let (cells, label) = to_average(&coord)?;
            let (len, stride) = (old.len(axis), old.cells_over(axis + 1..old.rank()));
            let new = old.with(axis, 0..len.div_ceil(window));
            let mean = |mut point: Vec<u64>| {
                point[axis] *= window;
                let (first, count) = (old.place(&point), window.min(len - point[axis]));
                let block = (0..count).map(|x| cells[(first + x * stride) as usize]);
                let known = block.filter(|label| !label.is_nan());
                Weak::Float(label(known.clone().sum::<f64>() / known.count() as f64))
            };
            coord.values = written(float_type(&coord), new.points().map(mean));
            *view = View::new(coord, new);
        }
        Ok(())
    }

    /// The labels of arrays that are laid end to end along a dimension that each has.
    pub fn joined(parts: &[Value], dim: &str) -> Result<Self> {
        let mut across = Vec::from_iter(parts.iter().map(|part| part.labels.clone()));
        // What varies along `dim` in one part must not be taken from another as true of them all.
        let all = parts.iter().flat_map(|part| &part.labels.coords);
        let along = all.filter(|view| view.axis(dim).is_some());
        let along = Vec::from_iter(along.map(|view| view.coord.name.clone()));
        across.iter_mut().for_each(|labels| labels.drop_coords(&along));
        Self::check_clocks(across.iter())?;
        let mut labels = across[0].clone();
        labels.merge_coords(across[1..].iter(), &parts[0].dims())?;
        across.iter().for_each(|other| labels.drop_disputed(other));
        let mut bytes = 0;
        for name in parts[0].labels.names() {
            let first = parts[0].labels.coords.iter().find(|it| it.coord.name == name);
            let Some(first) = first.filter(|it| it.axis(dim).is_some()) else { continue };
            let is_along = |it: &&View| {
                let has_all = first.dims.iter().all(|dim| it.axis(dim).is_some());
                it.coord.name == name && has_all && it.dims.len() == first.dims.len()
            };
            // With `dim` first, the pieces lie end to end.
            let mut order = first.dims.clone();
            order.sort_by_key(|own| own != dim);
            let views = parts.iter().map(|part| part.labels.coords.iter().find(is_along));
            let Some(views) = views.collect::<Option<Vec<_>>>() else { continue };
            let (mut pieces, mut len) = (Vec::new(), 0);
            let mut whole = Region::default();
            for (coord, cells) in views.into_iter().map(|it| it.transposed(&order).opened()) {
                (bytes, len) = (bytes + coord.memory_bytes(), len + cells.len(0));
                whole = cells.with(0, 0..len);
                check_bytes(bytes)?;
                pieces.push(coord);
            }
            let refuse = |cause| error!(Invalid, "cannot join the coordinate {name:?}: {cause}");
            labels.coords.push(
                View::new(Scale::join(&pieces).map_err(refuse)?, whole).transposed(&first.dims),
            );
        }
        Ok(labels)
    }
}

fn check_bytes(bytes: u64) -> Result<()> {
    let most = limits::ARRAY_LABEL_BYTES as u64;
    ensure!(bytes <= most, Invalid, "the coordinates would pass the limit of {} MiB", most >> 20);
    Ok(())
}

/// The type of floats that are made from a coordinate. float32 would round a time by minutes.
pub fn float_type(coord: &Coord) -> DType {
    match coord.values {
        CoordValues::Numbers(DType::Float32, _) if !has_dates(coord) => DType::Float32,
        _ => DType::Float64,
    }
}

/// A coordinate's numbers, if float64 holds them.
pub fn exact_floats(coord: &Coord) -> Result<Vec<f64>> {
    let is_exact = |label: Weak| label.whole().is_none_or(|it| label.float() as i128 == it);
    let name = &coord.name;
    ensure!(numbers(coord)?.all(is_exact), Invalid, "float64 cannot hold the labels of {name:?}");
    Ok(numbers(coord)?.map(Weak::float).collect())
}

fn has_dates(coord: &Coord) -> bool {
    Scale::of(&coord.attrs).sense() >= Sense::Date
}

/// A coordinate as numbers that can be averaged, and the way back to a label. Digits that are no
/// dates are averaged as they stand, as in xarray.
fn to_average(coord: &Coord) -> Result<(Vec<f64>, impl Fn(f64) -> f64 + use<>)> {
    let (measured, write) = (measurable(coord).ok(), as_written(coord));
    let cells = numbers(measured.as_ref().unwrap_or(coord))?.map(Weak::float).collect();
    let is_measured = measured.is_some();
    Ok((cells, move |mean| if is_measured { write(mean) } else { mean }))
}
