//! The rule that appended cells come after an array's own, so that none is stored twice.

pub mod repeats;

use std::collections::BTreeSet;

use halocline_core::{Coord, CoordValues, Error, Result, error};

use self::repeats::{Part, Reissue, keys, reissue, repeated_step, shown};
use super::order::show;
use crate::cf::{self, Position, Purpose};

/// Refuses to add cells along `dim` unless their labels carry on from the array's. The parts are
/// the array and the new cells, and `joined` has the coordinates of both.
pub fn check(parts: &[Part; 2], joined: &[Coord], dim: &str) -> Result<()> {
    check_labels(parts, joined, dim)?;
    let Some(Reissue { label, .. }) = reissue(parts, joined, dim)? else { return Ok(()) };
    Err(error!(
        Invalid,
        "it already has {label}, so nothing was added; to replace that, use region auto without \
         the labels that have changed, or if steps may share a time, tell them apart by a \
         coordinate such as station, member or reference_time"
    ))
}

fn check_labels(parts: &[Part; 2], joined: &[Coord], dim: &str) -> Result<()> {
    let (indexes, steps) = (cf::indexes(joined, dim), parts[0].steps);
    if let [own] = indexes[..]
        && own.name == dim
        && !own.dims.is_empty()
    {
        return check_unseen(parts, own).and_then(|()| check_index(own, steps));
    }
    let along: Vec<_> = joined.iter().filter(|coord| coord.dims == [dim]).collect();
    let times = Vec::from_iter(joined.iter().filter(|it| cf::holds_times(it)));
    check_unstamped(parts, &times, &along, dim)?;
    let is_clock = |time: &&Coord| {
        let has_run = cf::is_declared_time(time) && steps > 1 && is_ordered(time, steps);
        along.len() == 1 || has_run || cf::is_time_name(dim) && cf::is_time(&time.attrs)
    };
    if !indexes.is_empty() && indexes.iter().all(is_clock) && !has_forecasts(parts, &along) {
        // A forecast's lead times tell its steps apart too.
        let leads = along.iter().filter(|it| cf::counts_time(it) && !cf::holds_times(it));
        let clocks: Vec<_> = indexes.iter().chain(leads).copied().collect();
        if let Some(step) = repeated_step(parts, &clocks)? {
            return Err(repeated(clocks[0], step));
        }
        // Observations may share their times or come in no order, and are then held to nothing more.
        return check_any(clocks.iter().map(|time| match is_ordered(time, steps) {
            true => check_unseen(parts, time).and_then(|()| check_after(time, steps, dim)),
            false => Ok(()),
        }));
    }
    if let Some(&time) = indexes.first()
        && let Some(step) = repeated_step(parts, &along)?
    {
        return Err(repeated(time, step));
    }
    if indexes.is_empty() {
        check_other_times(parts, &times, &along, dim, along.is_empty())
    } else {
        Ok(())
    }
}

/// As [`check_other_times`], without the labels that only say when or how the cells were made.
fn check_unstamped(parts: &[Part; 2], times: &[&Coord], along: &[&Coord], dim: &str) -> Result<()> {
    let is_stamp = |it: &&Coord| Purpose::of(it) == Purpose::Making;
    let (stamps, along): (Vec<_>, Vec<_>) = along.iter().copied().partition(is_stamp);
    if stamps.is_empty() || cf::lists_things(dim) || along.iter().any(|it| cf::holds_times(it)) {
        return Ok(());
    }
    // Beside a scalar alone, the time at which each step was received may be all that dates it.
    let dates_steps = |it: &&Coord| {
        cf::holds_times(it) && parts[1].coord(&it.name).is_some_and(|own| !own.dims.is_empty())
    };
    let is_dated = stamps.iter().any(dates_steps) && !along.iter().any(|it| cf::counts_time(it));
    let counts = |it: &&Coord| !(is_stamp(it) || is_dated && it.dims.is_empty());
    check_other_times(
        parts,
        &Vec::from_iter(times.iter().copied().filter(counts)),
        &along,
        dim,
        false,
    )
}

/// With no time along the dimension alone, there may be one along several, or a scalar. The dimension
/// `is_bare` if it has no labels at all.
fn check_other_times(
    parts: &[Part; 2],
    times: &[&Coord],
    along: &[&Coord],
    dim: &str,
    is_bare: bool,
) -> Result<()> {
    if !along.is_empty() && repeated_step(parts, along)?.is_none() {
        return Ok(());
    }
    let has_leads = along.iter().any(|it| cf::counts_time(it));
    // A scalar that several steps share already is not what dates them.
    let dates_step = |it: &Coord| {
        let is_named = cf::is_time_name(&it.name) || Purpose::of(it) != Purpose::Unknown;
        is_named && parts[0].steps == 1 && cf::is_record_name(dim)
    };
    let times = times.iter().filter(|it| match &it.dims[..] {
        [] if is_bare && cf::is_time_name(dim) => true,
        [] => (has_leads || dates_step(it)) && !cf::lists_things(dim),
        dims => dims.iter().any(|own| own == dim),
    });
    check_any(times.map(|time| {
        let Some(new) = parts[1].coord(&time.name) else { return Ok(()) };
        let keys = keys(parts, time)?;
        let seen = BTreeSet::from_iter(keys[0].iter().flatten());
        let is_all_old = keys[1].iter().flatten().all(|key| seen.contains(key));
        let first = keys[1].iter().position(Option::is_some).filter(|_| is_all_old);
        let Some(cause) = first.map(|first| repeated(new, first)) else { return Ok(()) };
        Err(match time.dims.is_empty() && along.is_empty() {
            true => error!(Invalid, "{cause}; if these are other steps, give {dim:?} a coordinate"),
            false => cause,
        })
    }))
}

/// Whether the steps are those of several forecasts, whose valid times may then overlap.
fn has_forecasts(parts: &[Part; 2], along: &[&Coord]) -> bool {
    // Without leads, a time such as `start_time` may be only the first of each file.
    let has_leads = along.iter().any(|it| cf::counts_time(it) && cf::is_lead_name(&it.name));
    let mut starts = along.iter().filter(|it| match Purpose::of(it) {
        Purpose::Unknown => has_leads,
        purpose => purpose == Purpose::Run,
    });
    let is_shared = |keys: Vec<Vec<_>>| {
        let runs = BTreeSet::from_iter(keys.concat()).len();
        1 < runs && runs < parts[0].steps + parts[1].steps
    };
    along.len() > 1 && starts.any(|it| cf::holds_times(it) && keys(parts, it).is_ok_and(is_shared))
}

/// One of several times will do, since the start of a run stays while its valid time moves on.
fn check_any(verdicts: impl Iterator<Item = Result<()>>) -> Result<()> {
    verdicts.reduce(Result::or).unwrap_or(Ok(()))
}

fn repeated(coord: &Coord, step: usize) -> Error {
    let label = shown(coord, step);
    error!(
        Invalid,
        "it already has {label}, so nothing was added; to replace that, use region auto"
    )
}

/// Refuses a new label that is one of the old ones, or may have been before either was rounded.
fn check_unseen(parts: &[Part; 2], joined: &Coord) -> Result<()> {
    let [Some(old), Some(new)] = parts.map(|part| part.coord(&joined.name)) else { return Ok(()) };
    let step = match (&old.values, &new.values) {
        (CoordValues::Text(old), CoordValues::Text(new)) => {
            let old = BTreeSet::from_iter(old);
            new.iter().position(|name| old.contains(name))
        }
        _ => cf::first_repeat(parts[0].later.spans(old, old)?, &parts[1].later.spans(new, old)?),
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
