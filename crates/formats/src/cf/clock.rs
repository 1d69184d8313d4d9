//! Which coordinates say when an array's cells are.
//!
//! Series, appends, region writes and the guard against dropping times all ask here.

use std::collections::HashSet;

use halocline_core::{Coord, CoordValues, Result};

use super::{Purpose, counts, counts_time, is_time, label, positions, text};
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

/// All the coordinates that say when the cells are: each dimension's own that holds times, and any
/// other along a dimension without one. Scalars count only if no dimension has its own.
pub fn times(coords: &[Coord]) -> Vec<&Coord> {
    let (mut times, others): (Vec<_>, Vec<_>) =
        coords.iter().filter(|it| holds_times(it)).partition(|it| is_index(it));
    let has_dates = times.iter().any(|it| signs(it).contains(&true));
    let (scalars, others): (Vec<_>, Vec<_>) = others.into_iter().partition(|it| it.dims.is_empty());
    let is_open = |dim: &String| times.iter().all(|index| index.name != *dim);
    // Beside a dimension of dates, others such as those on which stations opened only describe.
    let describes = |it: &Coord| {
        let is_named = is_declared_time(it) || it.name.to_lowercase().contains("time");
        has_dates && !is_named && it.dims.iter().all(is_open)
    };
    let others = others.into_iter().filter(|it| it.dims.iter().any(is_open) && !describes(it));
    let others: Vec<_> = others.collect();
    // Beside other times, a scalar may be only the start of the run that they come from.
    let counts = |scalar: &&Coord| {
        let [is_declared, _, is_named] = signs(scalar);
        !has_dates && (others.is_empty() || is_declared || is_named)
    };
    times.extend(surest(scalars.into_iter().filter(counts)));
    times.extend(others);
    times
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

/// The times of one coordinate that another lacks.
pub struct Lacked {
    /// How many they are.
    pub count: usize,
    /// The number of all its times.
    pub all: usize,
    /// The first, as a user would write it.
    pub first: String,
}

/// The times of `own` that `other` lacks, if there are any. A missing time is none.
pub fn lacked(own: &Coord, other: &Coord) -> Result<Option<Lacked>> {
    if let (CoordValues::Text(own), CoordValues::Text(other)) = (&own.values, &other.values) {
        let other: HashSet<_> = other.iter().collect();
        let lacked: Vec<_> = own.iter().filter(|name| !other.contains(name)).collect();
        let (count, all) = (lacked.len(), own.len());
        return Ok(lacked.first().map(|first| Lacked { count, all, first: format!("{first:?}") }));
    }
    let (own, other) = (without_gaps(own)?, without_gaps(other)?);
    // Adding zero makes -0.0 and 0.0 the same key.
    let key = |&(whole, part): &(i128, f64)| (whole, (part + 0.0).to_bits());
    let (due, kept) = (positions(&own, &own)?, positions(&other, &own)?);
    let kept: HashSet<_> = kept.iter().map(key).collect();
    let mut lacked = (0..due.len()).filter(|&step| !kept.contains(&key(&due[step])));
    let Some(first) = lacked.next() else { return Ok(None) };
    Ok(Some(Lacked { count: 1 + lacked.count(), all: due.len(), first: label(&own, first)? }))
}

/// The values that are not missing.
pub fn without_gaps(coord: &Coord) -> Result<Coord> {
    let counts = counts(coord)?;
    let there: Vec<_> = (0..counts.len()).filter(|&step| counts[step].is_some()).collect();
    Ok(Coord { values: gather(&coord.values, &there), ..coord.clone() })
}
