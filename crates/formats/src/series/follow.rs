//! The rule that appended cells come after an array's own, so that none is stored twice.

use std::collections::BTreeSet;

use halocline_core::{Coord, CoordValues, Error, Result, error};

use super::order::show;
use crate::cf::{self, Position};

/// Refuses to add cells along `dim` unless their labels carry on from the array's. The coordinates
/// are the array's, those of the new cells, and those of both, of which the array has `steps`.
pub fn check([old, new, joined]: [&[Coord]; 3], dim: &str, steps: usize) -> Result<()> {
    // Joining widens a type, so only each side's own coordinate shows how it was rounded.
    let sides = |joined: &Coord| {
        let [old, new] = [old, new].map(|side| side.iter().find(|it| it.name == joined.name));
        old.zip(new)
    };
    let check_unseen = |joined| sides(joined).map_or(Ok(()), |(old, new)| check_unseen(old, new));
    let indexes = cf::indexes(joined, dim);
    if let [own] = indexes[..]
        && own.name == dim
        && !own.dims.is_empty()
    {
        return check_unseen(own).and_then(|()| check_index(own, steps));
    }
    let along: Vec<_> = joined.iter().filter(|coord| coord.dims == [dim]).collect();
    let is_clock = |time: &&Coord| {
        let has_run = cf::is_declared_time(time) && steps > 1 && is_ordered(time, steps);
        along.len() == 1 || has_run || cf::is_time_name(dim) && cf::is_time(&time.attrs)
    };
    if !indexes.is_empty() && indexes.iter().all(is_clock) {
        // A forecast's lead times tell its steps apart too.
        let leads = along.iter().filter(|it| cf::counts_time(it) && !cf::holds_times(it));
        let clocks: Vec<_> = indexes.iter().chain(leads).copied().collect();
        if let Some(step) = repeated_step(&clocks, steps) {
            return Err(repeated(clocks[0], step));
        }
        // Observations may share their times or come in no order, and are then held to nothing more.
        return check_any(clocks.iter().map(|time| match is_ordered(time, steps) {
            true => check_unseen(time).and_then(|()| check_after(time, steps, dim)),
            false => Ok(()),
        }));
    }
    // Members may share a start, and months a year, so a step is a repeat only in all its labels.
    let step = repeated_step(&along, steps);
    if let Some(&time) = indexes.first() {
        return step.map_or(Ok(()), |step| Err(repeated(time, step)));
    }
    // With no time along the dimension alone, there may be one along several, or a scalar.
    let times = joined.iter().filter(|it| cf::holds_times(it));
    let times = times.filter(|it| match &it.dims[..] {
        _ if step.is_none() && !along.is_empty() => false,
        [] => cf::is_time_name(dim) && along.is_empty(),
        dims => dims.iter().any(|own| own == dim),
    });
    check_any(times.map(|time| match sides(time) {
        Some((old, new)) if matches!(cf::lacked(new, old), Ok(None)) => Err(repeated(new, 0)),
        _ => Ok(()),
    }))
}

/// A step from `old` on that has all the labels of an earlier one. If those repeat each other
/// already, it is a repeat only if every new step is.
fn repeated_step(coords: &[&Coord], old: usize) -> Option<usize> {
    let labels: Vec<Vec<&[u8]>> = (coords.iter())
        .map(|coord| match &coord.values {
            CoordValues::Text(names) => names.iter().map(String::as_bytes).collect(),
            CoordValues::Numbers(dtype, bytes) => bytes.chunks_exact(dtype.size()).collect(),
        })
        .collect();
    let row = |step: usize| Vec::from_iter(labels.iter().map(|all| all[step]));
    let (new, seen) = (old..labels.first()?.len(), BTreeSet::from_iter((0..old).map(row)));
    let repeats: Vec<_> = new.clone().filter(|&step| seen.contains(&row(step))).collect();
    repeats.first().copied().filter(|_| seen.len() == old || repeats.len() == new.len())
}

/// One of several times will do, since the start of a run stays while its valid time moves on.
fn check_any(verdicts: impl Iterator<Item = Result<()>>) -> Result<()> {
    verdicts.reduce(Result::or).unwrap_or(Ok(()))
}

fn repeated(coord: &Coord, step: usize) -> Error {
    let label = match &coord.values {
        CoordValues::Text(names) => format!("{:?}", names[step]),
        CoordValues::Numbers(..) => show(coord, step).unwrap_or_else(|_| "these times".into()),
    };
    error!(
        Invalid,
        "it already has {label}, so nothing was added; to replace that, use region auto"
    )
}

/// Refuses a new label that is one of the old ones, or may have been before either was rounded.
fn check_unseen(old: &Coord, new: &Coord) -> Result<()> {
    let step = match (&old.values, &new.values) {
        (CoordValues::Text(old), CoordValues::Text(new)) => {
            let old = BTreeSet::from_iter(old);
            new.iter().position(|name| old.contains(name))
        }
        _ => cf::first_repeat(cf::spans(old, old)?, &cf::spans(new, old)?),
    };
    step.map_or(Ok(()), |step| Err(repeated(new, step)))
}

/// Refuses an index whose values from `old` on repeat each other, or do not carry on in its
/// direction if it has one.
fn check_index(index: &Coord, old: usize) -> Result<()> {
    if let CoordValues::Text(names) = &index.values {
        let mut seen = BTreeSet::new();
        let twice = names[old..].iter().find(|&name| !seen.insert(name));
        return twice
            .map_or(Ok(()), |name| Err(error!(Invalid, "the new cells have {name:?} twice")));
    }
    let places = cf::positions(index, index)?;
    let descends = descends(index, &places, old);
    let is_ordered = is_ordered(index, old);
    let mut seen = BTreeSet::new();
    let mut follows = |&step: &usize| match is_ordered {
        true => comes_after(places[step], places[step - 1], descends),
        // Adding zero gives -0.0 the bits of 0.0.
        false => seen.insert((places[step].0, (places[step].1 + 0.0).to_bits())),
    };
    let early = (old..places.len()).find(|step| !follows(step));
    early.map_or(Ok(()), |step| Err(misplaced(index, step, step - 1)?))
}

/// Refuses a time from `old` on that does not come after all those before.
fn check_after(time: &Coord, old: usize, dim: &str) -> Result<()> {
    let Ok(places) = cf::positions(time, time) else { return Ok(()) };
    let descends = descends(time, &places, old);
    let follows = |&step: &usize| comes_after(places[step], places[old - 1], descends);
    let Some(step) = (old..places.len()).find(|step| !follows(step)) else { return Ok(()) };
    let cause = misplaced(time, step, old - 1)?;
    Err(error!(
        Invalid,
        "{cause}; if {dim:?} does not run in time, give it a coordinate of its own"
    ))
}

/// Whether the first `old` labels run in one direction, or are names that all differ.
fn is_ordered(coord: &Coord, old: usize) -> bool {
    if let CoordValues::Text(names) = &coord.values {
        return BTreeSet::from_iter(&names[..old]).len() == old;
    }
    cf::positions(coord, coord).is_ok_and(|places| {
        let descends = descends(coord, &places, old);
        places[..old].windows(2).all(|pair| comes_after(pair[1], pair[0], descends))
    })
}

fn descends(index: &Coord, places: &[Position], old: usize) -> bool {
    places[0] > places[1] && (old > 1 || !cf::is_time(&index.attrs))
}

fn comes_after(place: Position, earlier: Position, descends: bool) -> bool {
    place != earlier && (earlier > place) == descends
}

fn misplaced(index: &Coord, step: usize, earlier: usize) -> Result<Error> {
    Ok(error!(Invalid, "{} does not come after {}", show(index, step)?, show(index, earlier)?))
}
