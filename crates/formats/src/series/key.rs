//! Which labels make up the [`Key`] of a dimension.
//!
//! A day that is issued again looks just like a second station's day, so nothing is guessed. The key
//! is the only time that there is, or else the user gives it.

pub mod repeats;

use halocline_core::{Coord, Error, Key, Result, Schema, error};

use crate::cf;

/// The key of a dimension for which the user has given none. One without times needs none.
/// `first` are the coordinates of the first part, and `joined` those of all the parts.
pub fn find(first: &[Coord], joined: &[Coord], dim: &str) -> Result<Option<Key>> {
    let mut times = times(joined, dim);
    if let [only] = times[..] {
        times.extend(rivals(only, first, joined, dim));
    }
    match times[..] {
        [] => Ok(None),
        [only] => Ok(Some(Key { labels: vec![only.name.clone()], is_given: false })),
        _ => Err(unclear(&times, joined, dim)),
    }
}

/// The scalar dates that may be the cells' own time, though only `time` varies. That is how a day
/// looks when it is issued again, with the date on which it was made.
fn rivals<'a>(time: &Coord, first: &[Coord], joined: &'a [Coord], dim: &str) -> Vec<&'a Coord> {
    if time.name == dim || time.dims.is_empty() || cf::is_called_time(time) {
        return Vec::new();
    }
    let was_scalar = first.iter().any(|it| it.name == time.name && it.dims.is_empty());
    let scalars = joined.iter().filter(|it| it.dims.is_empty() && cf::has_dates(it));
    scalars.filter(|it| was_scalar || cf::is_called_time(it)).collect()
}

/// The times that may date the steps of a dimension. If it has no coordinate of its own, those may
/// lie along other dimensions too, or be scalars.
pub fn times<'a>(coords: &'a [Coord], dim: &str) -> Vec<&'a Coord> {
    let clocks = cf::clocks(coords, dim);
    if !clocks.is_empty() || cf::index(coords, dim).is_some() {
        return clocks;
    }
    let along = coords.iter().filter(|it| it.dims.iter().any(|own| own == dim));
    let wider = cf::surest_times(along.filter(|it| cf::may_date(it, dim)));
    let is_dated_otherwise = || coords.iter().any(|it| !it.dims.is_empty() && cf::has_dates(it));
    if !wider.is_empty() || is_dated_otherwise() {
        return wider;
    }
    cf::surest_times(coords.iter().filter(|it| it.dims.is_empty()))
}

/// The coordinates that a key names.
pub fn coords<'a>(key: &Key, coords: &'a [Coord], dim: &str) -> Result<Vec<&'a Coord>> {
    let find = |name: &String| {
        candidates(coords, dim).find(|coord| coord.name == *name).ok_or_else(|| {
            let remedy = remedy(coords, dim);
            error!(Invalid, "the key's {name:?} is no coordinate along {dim:?}; {remedy}")
        })
    };
    key.labels.iter().map(find).collect()
}

/// The dimension of a key that comes with neither an append nor a series: the one that its labels
/// lie along, or else time.
pub fn dim<'a>(key: &Key, coords: &'a [Coord], schema: &'a Schema) -> &'a str {
    let named = coords.iter().filter(|it| key.labels.contains(&it.name) && !it.dims.is_empty());
    let narrowest = named.min_by_key(|coord| coord.dims.len());
    narrowest.map_or(&schema.dims[schema.time_axis()], |coord| &coord.dims[0])
}

/// The refusal of a dimension that has several times.
pub fn unclear(times: &[&Coord], coords: &[Coord], dim: &str) -> Error {
    let (times, remedy) = (names(times.iter().copied()), remedy(coords, dim));
    error!(Invalid, "any of {times} may be the time of a step along {dim:?}; {remedy}")
}

/// How a refusal ends, if a key may be what is needed.
pub fn remedy(coords: &[Coord], dim: &str) -> String {
    match names(candidates(coords, dim)) {
        names if names.is_empty() => "give --key none (key in Python and HTTP)".into(),
        names => format!(
            "give --key with the labels that together tell steps apart (from {names}), \
             or --key none to take any step (key in Python and HTTP)"
        ),
    }
}

/// The coordinates that can tell steps apart. A scalar does once it differs between parts.
fn candidates<'a>(coords: &'a [Coord], dim: &str) -> impl Iterator<Item = &'a Coord> {
    coords.iter().filter(move |it| it.dims.is_empty() || it.dims.iter().any(|own| own == dim))
}

fn names<'a>(coords: impl Iterator<Item = &'a Coord>) -> String {
    Vec::from_iter(coords.map(|coord| coord.name.as_str())).join(", ")
}
