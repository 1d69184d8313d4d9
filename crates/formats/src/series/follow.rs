//! The rule that appended cells come after an array's own, so that none is stored twice.

use std::collections::BTreeSet;

use halocline_core::{Coord, CoordValues, Error, Result, error};

use super::order::show;
use crate::cf::{self, Position};

/// Refuses to add cells along `dim` unless their labels carry on from the array's. `old` and `new`
/// are the coordinates of each, and `joined` those of both, of which the array has `steps`.
pub fn check([old, new, joined]: [&[Coord]; 3], dim: &str, steps: usize) -> Result<()> {
    let indexes = cf::indexes(joined, dim);
    if let [own] = indexes[..]
        && own.name == dim
        && !own.dims.is_empty()
    {
        return check_index(own, steps);
    }
    let along = |coord: &&Coord| coord.dims.iter().any(|own| own == dim) && cf::holds_times(coord);
    // With no time along the dimension alone, there may be one along several, or a scalar.
    let times = match joined.iter().filter(along).collect::<Vec<_>>() {
        _ if !indexes.is_empty() => indexes.clone(),
        times if times.is_empty() && cf::is_time_name(dim) => cf::times(joined),
        times => times,
    };
    let repeat = |time: &&Coord| {
        let [old, new] = [old, new].map(|side| side.iter().find(|it| it.name == time.name));
        let is_repeat = matches!(cf::lacked(new?, old?), Ok(None));
        let first = if let CoordValues::Text(names) = &new?.values {
            format!("{:?}", names.first()?)
        } else {
            show(new?, 0).ok()?
        };
        is_repeat.then(|| repeated(&first))
    };
    if let Some(refusal) = times.iter().map(repeat).collect::<Option<Vec<_>>>().and_then(first) {
        return Err(refusal);
    }
    // One of several will do, since the start of a run stays the same while its valid time moves on.
    let refusals = indexes.iter().map(|time| check_auxiliary(time, steps).err());
    refusals.collect::<Option<Vec<_>>>().and_then(first).map_or(Ok(()), |refusal| {
        Err(error!(
            Invalid,
            "{refusal}; if {dim:?} does not run in time, give it a coordinate of its own"
        ))
    })
}

fn first(refusals: Vec<Error>) -> Option<Error> {
    refusals.into_iter().next()
}

fn repeated(label: &str) -> Error {
    error!(
        Invalid,
        "it already has {label}, so nothing was added; to replace that, use region auto"
    )
}

/// Refuses an index whose values from `old` on do not carry on in its direction.
fn check_index(index: &Coord, old: usize) -> Result<()> {
    if let CoordValues::Text(names) = &index.values {
        let mut seen = BTreeSet::from_iter(&names[..old]);
        let twice = names[old..].iter().find(|name| !seen.insert(name));
        return twice.map_or(Ok(()), |name| Err(error!(Invalid, "it already has {name:?}")));
    }
    let places = cf::positions(index, index)?;
    let descends = descends(index, &places, old);
    let follows = |step: &usize| comes_after(places[*step], places[step - 1], descends);
    let Some(step) = (old..places.len()).find(|step| !follows(step)) else { return Ok(()) };
    Err(misplaced(index, &places[..old], (step, places[step]), step - 1)?)
}

/// Holds a time that is not its dimension's own coordinate to the order that it has had so far.
/// Observations may share their times, or come in no order.
fn check_auxiliary(time: &Coord, old: usize) -> Result<()> {
    if let CoordValues::Text(names) = &time.values {
        let is_index = BTreeSet::from_iter(&names[..old]).len() == old;
        return if is_index { check_index(time, old) } else { Ok(()) };
    }
    let Ok(places) = cf::positions(time, time) else { return Ok(()) };
    let descends = descends(time, &places, old);
    let is_ordered = places[..old].windows(2).all(|it| comes_after(it[1], it[0], descends));
    let early =
        (old..places.len()).find(|&step| !comes_after(places[step], places[old - 1], descends));
    match early.filter(|_| is_ordered) {
        Some(step) => Err(misplaced(time, &places[..old], (step, places[step]), old - 1)?),
        None => Ok(()),
    }
}

fn descends(index: &Coord, places: &[Position], old: usize) -> bool {
    places[0] > places[1] && (old > 1 || !cf::is_time(&index.attrs))
}

fn comes_after(place: Position, earlier: Position, descends: bool) -> bool {
    place != earlier && (earlier > place) == descends
}

/// The refusal of a step, at its place, that does not come after the `earlier` one.
fn misplaced(
    index: &Coord,
    old: &[Position],
    (step, place): (usize, Position),
    earlier: usize,
) -> Result<Error> {
    let label = show(index, step)?;
    Ok(match old.contains(&place) {
        true => repeated(&label),
        false => error!(Invalid, "{label} does not come after {}", show(index, earlier)?),
    })
}
