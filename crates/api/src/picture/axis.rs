//! The labels along one dimension of a picture.

use halocline_core::{Coord, CoordValues, DType, Labels};

use super::{floats, text, ticks};
use crate::model::{Axis, Fixed};

/// Some indices of a dimension, and its coordinate there.
pub struct Along<'a> {
    dim: &'a str,
    indices: &'a [u64],
    labels: Vec<String>,
    units: String,
    kind: Kind,
    /// Whether greater values are drawn lower, as depths are.
    is_downward: bool,
}

enum Kind {
    Numbers(Vec<f64>),
    Dates(Vec<f64>),
    Names,
}

/// Whether most steps fall. The ends alone mislead where longitudes cross their seam.
fn descends(values: &[f64]) -> bool {
    let steps = values.windows(2).filter_map(|pair| pair[1].partial_cmp(&pair[0]));
    steps.map(|order| order as i64).sum::<i64>() < 0
}

/// The side of a picture that has no dimension.
pub fn none() -> (Axis, bool) {
    (Axis { length: 1, indices: vec![0], labels: vec![String::new()], ..Axis::default() }, false)
}

impl<'a> Along<'a> {
    pub fn new(labels: &Labels, dim: &'a str, indices: &'a [u64]) -> Self {
        let mut along = Self {
            labels: indices.iter().map(u64::to_string).collect(),
            units: String::new(),
            kind: Kind::Numbers(indices.iter().map(|&index| index as f64).collect()),
            is_downward: false,
            dim,
            indices,
        };
        let coords = labels.coords.iter().filter(|coord| coord.dims == [dim]);
        let Some(coord) = coords.min_by_key(|coord| coord.name != dim) else { return along };
        match &coord.values {
            CoordValues::Text(names) => {
                along.labels = indices.iter().map(|&index| names[index as usize].clone()).collect();
                along.kind = Kind::Names;
            }
            CoordValues::Numbers(dtype, bytes) => along.read_numbers(coord, *dtype, bytes),
        }
        along
    }

    fn read_numbers(&mut self, coord: &Coord, dtype: DType, bytes: &[u8]) {
        let is_time = halocline_formats::is_time(&coord.attrs);
        let cell = |&index: &u64| &bytes[index as usize * dtype.size()..][..dtype.size()];
        let values = floats(self.indices.iter().flat_map(cell).copied().collect(), dtype);
        let attrs = if is_time { coord.attrs.clone() } else { Default::default() };
        let mut one = Coord { attrs, ..coord.clone() };
        let label = |index| {
            one.values = CoordValues::Numbers(dtype, cell(index).to_vec().into());
            halocline_formats::label(&one, 0).unwrap_or_else(|_| "missing".into())
        };
        self.labels = self.indices.iter().map(label).collect();
        self.is_downward = match &*text(&coord.attrs, "positive").to_lowercase() {
            "up" => false,
            "down" => true,
            _ => self.dim == "depth",
        };
        // Units such as `months since` give no dates, and their labels end with the units.
        if is_time && self.labels.iter().all(|label| !label.contains(' ')) {
            self.kind = Kind::Dates(values);
            return;
        }
        self.labels.iter_mut().for_each(|it| it.truncate(it.find(' ').unwrap_or(it.len())));
        (self.kind, self.units) = (Kind::Numbers(values), text(&coord.attrs, "units"));
    }

    pub fn fixed(self) -> Fixed {
        let label = format!("{} {}", self.labels[0], self.units).trim_end().into();
        Fixed { dim: self.dim.into(), index: self.indices[0], label }
    }

    /// The axis as it is drawn, with greater values to the right or at the top, and whether that
    /// is against the order of its indices.
    pub fn side(mut self, length: u64, is_vertical: bool) -> (Axis, bool) {
        let is_reversed = match &self.kind {
            Kind::Names => false,
            Kind::Numbers(values) | Kind::Dates(values) => {
                descends(values) != (is_vertical && !self.is_downward)
            }
        };
        let mut ticks = match &self.kind {
            Kind::Numbers(values) => ticks::of_numbers(values),
            Kind::Dates(_) => ticks::of_dates(&self.labels),
            Kind::Names => Vec::new(),
        };
        if ticks.len() < 2 {
            ticks = ticks::evenly(&self.labels);
        }
        let mut indices = self.indices.to_vec();
        if is_reversed {
            indices.reverse();
            self.labels.reverse();
            ticks.reverse();
            ticks.iter_mut().for_each(|tick| tick.at = 1.0 - tick.at);
        }
        let Self { labels, units, .. } = self;
        (Axis { dim: Some(self.dim.into()), units, length, indices, labels, ticks }, is_reversed)
    }
}
