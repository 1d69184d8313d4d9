//! Which coordinates say when an array's cells are.
//!
//! Series, appends and region writes all ask here.

use halocline_core::{Coord, Result};

use super::{Purpose, counts, counts_time, is_time, text};
use crate::series::gather;

/// Names that mean time even where no attribute says so.
const TIME_NAMES: [&str; 4] = ["time", "times", "date", "year"];

/// Whether a dimension or a coordinate of this name is a time.
pub fn is_time_name(name: &str) -> bool {
    TIME_NAMES.contains(&name.to_lowercase().as_str())
}

/// The signs that a coordinate gives the cells' own time, the surest first.
fn signs(coord: &Coord) -> [bool; 3] {
    [is_declared_time(coord), is_time(&coord.attrs), is_time_name(&coord.name)]
}

/// Whether a coordinate's attributes say that it is the cells' own time.
pub fn is_declared_time(coord: &Coord) -> bool {
    let attr = |name| text(&coord.attrs, name);
    attr("standard_name") == Some("time") || attr("axis") == Some("T")
}

fn is_index(coord: &Coord) -> bool {
    coord.dims == [coord.name.as_str()]
}

/// Whether a coordinate holds times. A dimension's own may also hold durations, as a forecast's
/// steps do.
pub fn holds_times(coord: &Coord) -> bool {
    signs(coord).contains(&true) || is_index(coord) && counts_time(coord)
}

/// The coordinates that order the cells along a dimension: its own, or else the surest of the times
/// along it. There are several only if they are equally sure.
pub fn indexes<'a>(coords: &'a [Coord], dim: &str) -> Vec<&'a Coord> {
    match coords.iter().find(|coord| coord.name == dim && coord.dims.len() <= 1) {
        Some(own) => vec![own],
        None => times_along(coords, dim),
    }
}

/// The surest of the times along a dimension. When a file was made counts only for want of others.
pub fn times_along<'a>(coords: &'a [Coord], dim: &str) -> Vec<&'a Coord> {
    let times = coords.iter().filter(|coord| coord.dims == [dim] && holds_times(coord));
    let own = surest(times.clone().filter(|it| Purpose::of(it) != Purpose::Making));
    if own.is_empty() { surest(times) } else { own }
}

fn surest<'a>(coords: impl Iterator<Item = &'a Coord> + Clone) -> Vec<&'a Coord> {
    let best = coords.clone().map(signs).max();
    coords.filter(|coord| Some(signs(coord)) == best).collect()
}

/// The values that are not missing.
pub fn without_gaps(coord: &Coord) -> Result<Coord> {
    let counts = counts(coord)?;
    let there: Vec<_> = (0..counts.len()).filter(|&step| counts[step].is_some()).collect();
    Ok(Coord { values: gather(&coord.values, &there), ..coord.clone() })
}
