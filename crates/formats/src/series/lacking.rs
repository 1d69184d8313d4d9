//! The rule that new cells are given no label that they never had, unless the user vouches for it.

use halocline_core::{Attrs, Coord, CoordValues, DType, Error, Labels, Result, error};

use super::{Labelled, LaterMeanings, agree, room};
use crate::cf::{self, ASSUME_SAME, Mappings, Meaning};

impl Labelled<'_> {
    /// Whether these are cells and nothing else, as NumPy's are. Those go by position.
    pub(super) fn is_bare(self) -> bool {
        let Labels { attrs, coords } = self.labels;
        let has_attrs = attrs.keys().any(|name| name != Labels::LATER_MEANINGS);
        self.variable.is_none() && coords.is_empty() && !has_attrs && self.later.is_silent()
    }

    /// Refuses new cells that lack the array's units, or one of its coordinates. They are appended
    /// along `dim`, or else the user has placed them by index on the dimensions in `indexed`.
    pub fn check_complete(
        self,
        new: Labelled,
        dim: Option<&str>,
        indexed: &[&String],
    ) -> Result<()> {
        if new.is_bare() {
            return Ok(());
        }
        let unfit = |cause| error!(Invalid, "the new part does not fit: {cause}");
        let mut lacked = Vec::new();
        if loses_units(&new.labels.attrs, &self.labels.attrs) {
            lacked.push("units".to_owned());
        }
        let had_no_room = |name: &str| room::left_out(&new.labels.attrs).any(|it| it == name);
        // A file keeps its grid mapping apart, and it has been compared. Bounds name none.
        let is_bounds = |name| new.labels.coords.iter().any(|it| cf::has_bounds(it, name));
        let needs_no_mapping =
            LaterMeanings::is_mapped(new.labels) || new.variable.is_some_and(is_bounds);
        for due @ Coord { name, dims, .. } in &self.labels.coords {
            let is_joined = dims.iter().any(|it| Some(it.as_str()) == dim);
            let is_placed = !dims.is_empty() && dims.iter().all(|it| indexed.contains(&it));
            // A scalar of another name cannot be joined, so it must have the same value.
            let stands_in =
                |own: &&Coord| own.name == *name || !dims.is_empty() || agree::all_equal(own, due);
            match new.counterpart(due, self).filter(stands_in) {
                // The append itself knows which of the joined ones it can do without.
                None if is_joined || is_placed || had_no_room(name) => {}
                None if needs_no_mapping
                    && dims.is_empty()
                    && !Mappings::of([&due.attrs]).is_empty() => {}
                None => lacked.push(coordinate(name)),
                Some(own) => {
                    let is_compared =
                        !is_joined && (!dims.is_empty() || agree::all_equal(own, due));
                    if !is_compared && loses_units(&own.attrs, &due.attrs) && !cf::counts_time(due)
                    {
                        lacked.push(units_of(name));
                    }
                }
            }
        }
        // Coordinates that are too large to keep are compared whatever their names.
        if room::left_out(&new.labels.attrs).next().is_none() {
            let meaning = self.meaning();
            let is_lacked =
                |name: &&str| meaning.grid_hash(name).is_some() && new.coord(name).is_none();
            lacked.extend(room::left_out(&self.labels.attrs).filter(is_lacked).map(coordinate));
        }
        if lacked.is_empty() { Ok(()) } else { Err(unfit(refusal(&lacked.join(" and ")))) }
    }
}

fn loses_units(own: &Attrs, due: &Attrs) -> bool {
    Meaning::of(None, own).lacks_units_of(&Meaning::of(None, due))
}

/// Names a coordinate in a [`refusal`].
pub fn coordinate(name: &str) -> String {
    format!("the coordinate {name:?}")
}

/// Names a coordinate's units in a [`refusal`].
pub fn units_of(name: &str) -> String {
    format!("units for {name:?}")
}

/// The refusal of a part that lacks these labels.
pub fn refusal(lacked: &str) -> Error {
    error!(Invalid, "it lacks {lacked}; add what it lacks, {ASSUME_SAME}")
}

/// A coordinate like this one, with so many missing values.
pub fn missing(like: &Coord, count: usize) -> Coord {
    let numbers = |dtype, one: &[u8]| CoordValues::Numbers(dtype, one.repeat(count).into());
    let values = match like.values {
        CoordValues::Text(_) => CoordValues::Text(vec![String::new(); count]),
        CoordValues::Numbers(DType::Float32, _) => numbers(DType::Float32, &f32::NAN.to_le_bytes()),
        CoordValues::Numbers(DType::Int64, _) if cf::counts_time(like) => {
            numbers(DType::Int64, &cf::NOT_A_TIME.to_le_bytes())
        }
        CoordValues::Numbers(..) => numbers(DType::Float64, &f64::NAN.to_le_bytes()),
    };
    Coord { values, ..like.clone() }
}
