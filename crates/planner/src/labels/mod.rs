//! Coordinates and attributes, as steps select, drop and merge them. Values are copied only when read.

mod moved;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use halocline_core::{
    Attrs, Coord, CoordValues, DType, Labels, Region, Result, Schema, attrs_bytes, drop_ranges,
    ensure, error,
};
use halocline_formats::{
    LEFT_OUT, Mappings, Meaning, NOT_A_TIME, POSSIBLE_UNITS, Scale, Sense, counts_time, label,
    positions, same_but_for_nanoseconds,
};

pub use self::moved::{exact_floats, float_type};
use crate::{Source, types::Weak};

/// A value's labels.
#[derive(Clone, Default)]
pub struct Described {
    pub attrs: Arc<Attrs>,
    coords: Vec<View>,
}

/// A part of a coordinate.
#[derive(Clone)]
struct View {
    coord: Arc<Coord>,
    /// The cells that it has, and those that are selected, on its own axes.
    whole: Region,
    part: Region,
    /// Its dimensions that no selection has dropped.
    dims: Vec<String>,
}

impl View {
    fn new(coord: Coord, whole: Region) -> Self {
        Self { dims: coord.dims.clone(), coord: coord.into(), part: whole.clone(), whole }
    }

    fn read(&self) -> Coord {
        let Coord { name, values, attrs, .. } = &*self.coord;
        let (values, mut attrs) = (values.select(&self.whole, &self.part), attrs.clone());
        if self.part != self.whole {
            drop_ranges(&mut attrs);
        }
        Coord { name: name.clone(), dims: self.dims.clone(), values, attrs }
    }

    fn is_index(&self) -> bool {
        self.dims == [&*self.coord.name]
    }

    /// Whether it is the same part of the same coordinate.
    fn is(&self, other: &Self) -> bool {
        (&self.part, &self.whole, &self.dims) == (&other.part, &other.whole, &other.dims)
            && (Arc::ptr_eq(&self.coord, &other.coord) || self.coord == other.coord)
    }

    /// Whether it has the same dimensions, in any order.
    fn is_over(&self, dims: &[String]) -> bool {
        self.dims.len() == dims.len() && dims.iter().all(|dim| self.dims.contains(dim))
    }

    /// As [`View::read`], with its dimensions in this order.
    fn read_as(&self, dims: &[String]) -> Coord {
        let coord = self.read();
        if coord.dims == dims {
            return coord;
        }
        let place = |list: &[String], dim| list.iter().position(|it| it == dim).expect("it has it");
        let region = |dims: &[String]| {
            let lengths =
                self.coord.dims.iter().enumerate().map(|(i, dim)| (dim, self.part.len(i)));
            let lengths: BTreeMap<_, _> = lengths.collect();
            Region::of_shape(&Vec::from_iter(dims.iter().map(|dim| lengths[dim])))
        };
        let (own, turned) = (region(&coord.dims), region(dims));
        let axes: Vec<_> = coord.dims.iter().map(|dim| place(dims, dim)).collect();
        let order = turned.points().map(|point| {
            axes.iter().enumerate().fold(0, |at, (i, &axis)| at * own.len(i) + point[axis]) as usize
        });
        let values = reordered(&coord.values, order);
        Coord { dims: dims.into(), values, ..coord }
    }

    /// Takes the units and the direction that only an equal coordinate has, so that a third operand
    /// is compared with them.
    fn take_scale(&mut self, other: &Self) {
        for name in ["units", "positive"] {
            if let Some(value) = other.coord.attrs.get(name)
                && !self.coord.attrs.contains_key(name)
            {
                Arc::make_mut(&mut self.coord).attrs.insert(name.into(), value.clone());
            }
        }
    }

    /// Says how its values differ from those of another with the same dimensions.
    fn check_equal(&self, other: &Self) -> Result<()> {
        if self.is(other) {
            return Ok(());
        }
        let (a, b) = (self.read(), other.read_as(&self.dims));
        Meaning::of_joined(&b)
            .check_scale(&Meaning::of_joined(&a))
            .map_err(|cause| error!(Invalid, "the other array's {cause}"))?;
        let scale =
            |coord: &Coord| ["units", "calendar"].map(|name| coord.attrs.get(name).cloned());
        if a.values == b.values && scale(&a) == scale(&b) {
            return Ok(());
        }
        if let (CoordValues::Text(a), CoordValues::Text(b)) = (&a.values, &b.values) {
            let Some(i) = a.iter().zip(b).position(|(a, b)| a != b) else { return Ok(()) };
            return Err(error!(
                Invalid,
                "index {i} is {:?} in one and {:?} in the other", a[i], b[i]
            ));
        }
        let (first, second) = (positions(&a, &a)?, positions(&b, &a)?);
        let Some(i) = first.iter().zip(&second).position(|(a, b)| a != b) else { return Ok(()) };
        if same_but_for_nanoseconds(&a, &b) {
            return Ok(());
        }
        let (a, b) = (label(&a, i)?, label(&b, i)?);
        ensure!(a != b, Invalid, "index {i} is near {a} in both, but rounded to different types");
        Err(error!(Invalid, "index {i} is {a} in one and {b} in the other"))
    }
}

impl Described {
    /// The stored labels of a part of a source, or none if they were not loaded.
    pub fn stored(source: &Source, part: &Schema) -> Result<Self> {
        let Some((labels, whole)) = &source.labels else { return Ok(Self::default()) };
        let view = |coord: &Coord| {
            let mut view = View::new(coord.clone(), coord.project(part, whole)?);
            view.part = coord.project(part, &part.region)?;
            view.dims.retain(|dim| part.axis(dim).is_ok());
            Ok(view)
        };
        let coords = labels.coords.iter().map(view).collect::<Result<_>>()?;
        Ok(Self { attrs: labels.attrs.clone().into(), coords })
    }

    /// Labels that fit a whole array.
    pub fn given(Labels { attrs, coords }: Labels, schema: &Schema) -> Result<Self> {
        let mut labels = Self { attrs: attrs.into(), coords: Vec::new() };
        for coord in coords {
            let whole = coord.project(schema, &schema.region)?;
            labels.coords.push(View::new(coord, whole));
        }
        Ok(labels)
    }

    /// The memory of the parts whose addresses are not in `counted`, which they are then added to.
    pub fn unshared_bytes(&self, counted: &mut BTreeSet<usize>) -> u64 {
        let is_new = counted.insert(Arc::as_ptr(&self.attrs).addr());
        let coords =
            self.coords.iter().filter(|view| counted.insert(Arc::as_ptr(&view.coord).addr()));
        coords.map(|view| view.coord.memory_bytes()).sum::<u64>()
            + if is_new { attrs_bytes(&self.attrs) } else { 0 }
    }

    /// As they are to be stored.
    pub fn written(&self) -> Labels {
        Labels {
            attrs: (*self.attrs).clone(),
            coords: self.coords.iter().map(View::read).collect(),
        }
    }

    /// Whether they are the same parts of the same labels.
    pub fn is(&self, other: &Self) -> bool {
        self.attrs == other.attrs
            && self.coords.len() == other.coords.len()
            && self.coords.iter().zip(&other.coords).all(|(a, b)| a.is(b))
    }

    /// Whether the coordinates along a dimension that both have are equal.
    pub fn agrees_along(&self, dim: &String, other: &Self) -> bool {
        self.coords.iter().filter(|own| own.dims.contains(dim)).all(|own| {
            let mut same = other.coords.iter().filter(|it| it.coord.name == own.coord.name);
            same.all(|it| {
                own.is_over(&it.dims)
                    && own.part.cells() == it.part.cells()
                    && own.check_equal(it).is_ok()
            })
        })
    }

    pub fn coord(&self, name: &str) -> Option<Coord> {
        self.coords.iter().find(|view| view.coord.name == name).map(View::read)
    }

    /// Whether the last label of the coordinate with this scalar's name is the scalar's.
    pub fn ends_with(&self, scalar: &Coord) -> bool {
        let is_one = match &scalar.values {
            CoordValues::Numbers(dtype, bytes) => bytes.len() == dtype.size(),
            CoordValues::Text(names) => names.len() == 1,
        };
        let own = self.coords.iter().find(|view| view.coord.name == scalar.name);
        own.filter(|own| is_one && scalar.dims.is_empty() && own.part.cells() > 0).is_some_and(
            |own| {
                let part = own.part.0.iter().map(|cells| cells.end - 1..cells.end).collect();
                let last = View { part, dims: Vec::new(), ..own.clone() };
                last.check_equal(&View::new(scalar.clone(), Region::default())).is_ok()
            },
        )
    }

    pub fn names(&self) -> impl Iterator<Item = String> {
        self.coords.iter().map(|view| view.coord.name.clone())
    }

    /// The dimensions of each coordinate.
    pub fn dims_by_name(&self) -> BTreeMap<String, Vec<String>> {
        self.coords.iter().map(|view| (view.coord.name.clone(), view.dims.clone())).collect()
    }

    /// Renames coordinates, and the dimensions that they still have.
    pub fn rename(&mut self, renamed: impl Fn(&String) -> String) {
        for view in &mut self.coords {
            let is_same = |name: &String| renamed(name) == *name;
            if is_same(&view.coord.name)
                && view.dims == view.coord.dims
                && view.dims.iter().all(is_same)
            {
                continue;
            }
            let axes =
                view.coord.dims.iter().enumerate().filter(|(_, dim)| view.dims.contains(dim));
            let shape: Vec<_> = axes.map(|(axis, _)| view.part.len(axis)).collect();
            let (name, dims) =
                (renamed(&view.coord.name), view.dims.iter().map(&renamed).collect());
            *view = View::new(Coord { name, dims, ..view.read() }, Region::of_shape(&shape));
        }
    }

    pub fn drop_coords(&mut self, names: &[String]) {
        self.coords.retain(|view| !names.contains(&view.coord.name));
    }

    /// The coordinate that labels a dimension.
    pub fn index(&self, dim: &str) -> Option<Coord> {
        self.coord(dim).filter(|coord| coord.dims == [dim])
    }

    /// Adds a coordinate of one dimension, in place of any with its name.
    pub fn insert(&mut self, coord: Coord, len: u64) {
        self.coords.retain(|view| view.coord.name != coord.name);
        self.coords.push(View::new(coord, Region::of_shape(&[len])));
    }

    pub fn select(&mut self, dim: &str, indices: Range<u64>, is_dropped: bool) {
        for view in self.coords.iter_mut().filter(|view| view.dims.iter().any(|own| own == dim)) {
            for (_, part) in view.coord.dims.iter().zip(&mut view.part.0).filter(|x| x.0 == dim) {
                *part = part.start + indices.start..part.start + indices.end;
            }
            view.dims.retain(|own| !is_dropped || own != dim);
        }
    }

    /// Drops the coordinates that run along a dimension.
    pub fn drop_along(&mut self, dim: &str) {
        self.coords.retain(|view| view.dims.iter().all(|own| own != dim));
    }

    /// For a result that is a truth or a count.
    pub fn drop_units(&mut self) {
        self.keep_only(Sense::Quantity);
        Arc::make_mut(&mut self.attrs).retain(|name, _| name != "units" && name != POSSIBLE_UNITS);
    }

    /// For cells that have been multiplied by a number, which may have converted them.
    pub fn note_scaling(&mut self, factor: f64) {
        Scale::note_scaling(Arc::make_mut(&mut self.attrs), factor);
    }

    /// Drops what describes the grid that the cells have left.
    pub fn drop_grid(&mut self) {
        self.coords.retain(|it| !it.dims.is_empty() || Mappings::of([&it.coord.attrs]).is_empty());
        let names = ["grid_mapping", LEFT_OUT, Meaning::GRID_ENDS, Meaning::GRID_HASHES];
        Arc::make_mut(&mut self.attrs).retain(|name, _| !names.contains(&name.as_str()));
    }

    /// What its cells' numbers mean.
    pub fn scale(&self) -> Scale {
        Scale::of(&self.attrs)
    }

    /// Makes its cells plain numbers, if they are times of a kind that comes after this one.
    pub fn keep_only(&mut self, kept: Sense) {
        let scale = self.scale();
        if scale.sense() > kept || scale.is_span() && kept == Sense::Quantity {
            Scale::forget_time(Arc::make_mut(&mut self.attrs));
        }
    }

    /// Refuses arrays whose cells are times, unless a number means the same time in each.
    pub fn check_clocks<'a>(arrays: impl Iterator<Item = &'a Self>) -> Result<()> {
        let mut firsts = BTreeMap::<_, Scale>::new();
        for scale in arrays.map(Self::scale) {
            firsts.values().try_for_each(|first| first.check_same_times(&scale))?;
            firsts.entry((scale.sense(), scale.is_span())).or_insert(scale);
        }
        Ok(())
    }

    /// Takes the attributes of another operand, and drops those on which the two disagree.
    pub fn merge_attrs(&mut self, other: &Self) {
        let attrs = Arc::make_mut(&mut self.attrs);
        for (name, value) in &*other.attrs {
            attrs.entry(name).or_insert_with(|| value.clone());
        }
        self.drop_disputed(other);
    }

    /// Drops the attributes on which another operand disagrees, and takes none of its own.
    /// Times of one kind [have been found to agree](Self::check_clocks), however they are spelt.
    pub fn drop_disputed(&mut self, other: &Self) {
        let (scale, attrs) = (self.scale(), Arc::make_mut(&mut self.attrs));
        attrs.retain(|name, value| other.attrs.get(name).is_none_or(|other| other == value));
        if scale.sense() > Sense::Quantity && Scale::of(attrs) != scale {
            match other.scale().sense() == scale.sense() {
                true => scale.mark(attrs),
                false => Scale::forget_time(attrs),
            }
        }
    }

    /// Takes the coordinates of other operands, whose lengths agree. Those of the result's `dims`
    /// must be equal. Any other on which two disagree is dropped, as in xarray.
    pub fn merge_coords<'a>(
        &mut self,
        others: impl Iterator<Item = &'a Self>,
        dims: &[String],
    ) -> Result<()> {
        let mut disputed = Vec::new();
        for view in others.flat_map(|other| &other.coords) {
            let name = &view.coord.name;
            match self.coords.iter_mut().find(|own| own.coord.name == *name) {
                Some(own) if own.is_index() && view.is_index() => {
                    own.check_equal(view).map_err(|cause| {
                        error!(
                            Invalid,
                            "the arrays' coordinates differ on {name:?}: {cause}; select the same \
                             labels from both"
                        )
                    })?;
                    own.take_scale(view);
                }
                Some(own) if view.is_index() => *own = view.clone(),
                _ if dims.contains(name) && !view.is_index() => {}
                Some(own) if own.is_over(&view.dims) && own.check_equal(view).is_ok() => {}
                Some(_) => disputed.push(name),
                None => self.coords.push(view.clone()),
            }
        }
        self.coords.retain(|view| !disputed.contains(&&view.coord.name));
        Ok(())
    }
}

/// A coordinate's numbers. A time that is missing is NaN.
pub fn numbers(coord: &Coord) -> Result<impl Iterator<Item = Weak>> {
    let CoordValues::Numbers(dtype, bytes) = &coord.values else {
        return Err(error!(Invalid, "coordinate {:?} is text, not numbers", coord.name));
    };
    let has_marks = *dtype == DType::Int64 && counts_time(coord);
    Ok(bytes.chunks_exact(dtype.size()).map(move |cell| {
        let is_missing = has_marks && cell == NOT_A_TIME.to_le_bytes();
        if is_missing { Weak::MISSING } else { Weak::of_cell(*dtype, cell) }
    }))
}

/// The values at these places.
fn reordered(values: &CoordValues, order: impl Iterator<Item = usize>) -> CoordValues {
    match values {
        CoordValues::Numbers(dtype, bytes) => {
            let cells = order.flat_map(|at| &bytes[at * dtype.size()..][..dtype.size()]);
            CoordValues::Numbers(*dtype, cells.copied().collect())
        }
        CoordValues::Text(names) => CoordValues::Text(order.map(|at| names[at].clone()).collect()),
    }
}
