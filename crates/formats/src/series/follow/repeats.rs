//! Finding the steps that several parts of an array share, however each has written its labels.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{Coord, CoordValues, Result};

use crate::{
    cf::{self, Purpose},
    series::{LaterMeanings, gather, order::show},
};

/// Some steps of an array: those that it has, those that are new, or a file's.
#[derive(Clone, Copy)]
pub struct Part<'a> {
    /// Joining widens a type, so only each part's own coordinates show how they were rounded.
    pub coords: &'a [Coord],
    pub steps: usize,
    pub later: &'a LaterMeanings,
}

impl<'a> Part<'a> {
    pub fn coord(self, name: &str) -> Option<&'a Coord> {
        self.coords.iter().find(|coord| coord.name == name)
    }
}

/// A number that equal labels share. A missing label has none.
pub type Key = Option<usize>;

/// The keys of a joined coordinate's values in each part.
pub fn keys(parts: &[Part], joined: &Coord) -> Result<Vec<Vec<Key>>> {
    let (mut keys, mut names, mut spans) = (Vec::new(), BTreeMap::new(), Vec::new());
    for (place, part) in parts.iter().enumerate() {
        // A scalar that a part leaves out stands for it all the same.
        let own = part.coord(&joined.name).unwrap_or(joined);
        if let CoordValues::Text(own) = &own.values {
            let key = |name| {
                let next = names.len();
                Some(*names.entry(name).or_insert(next))
            };
            keys.push(own.iter().map(key).collect());
            continue;
        }
        let counts = cf::counts(own)?;
        let there = (0..counts.len()).filter(|&at| counts[at].is_some());
        let present = part.later.spans(&cf::without_gaps(own)?, joined)?;
        spans.extend(present.into_iter().zip(there).map(|(span, at)| (span, place, at)));
        keys.push(vec![None; counts.len()]);
    }
    spans.sort_by(|a, b| a.0.position.partial_cmp(&b.0.position).expect("none is missing"));
    let mut key = 0;
    for (rank, &(span, place, at)) in spans.iter().enumerate() {
        let is_same = spans[..rank].last().is_some_and(|&(last, other, _)| {
            last.position == span.position || other != place && last.meets(span)
        });
        key += usize::from(!is_same);
        keys[place][at] = Some(key);
    }
    Ok(keys)
}

/// For each step of all the parts, its keys in these joined coordinates along the dimension.
fn rows(parts: &[Part], coords: &[&Coord]) -> Result<Vec<Vec<Key>>> {
    let mut rows = vec![Vec::new(); parts.iter().map(|part| part.steps).sum()];
    for coord in coords {
        let keys = keys(parts, coord)?;
        let spread = keys.iter().zip(parts).flat_map(|(own, it)| own.iter().cycle().take(it.steps));
        rows.iter_mut().zip(spread).for_each(|(row, &key)| row.push(key));
    }
    Ok(rows)
}

/// A new step that has all these labels of an old one. If those repeat each other already, or if
/// its time is missing, it is a repeat only if every new step is.
pub fn repeated_step(parts: &[Part; 2], coords: &[&Coord]) -> Result<Option<usize>> {
    let (rows, old) = (rows(parts, coords)?, parts[0].steps);
    let seen = BTreeSet::from_iter(&rows[..old]);
    let repeats = Vec::from_iter((old..rows.len()).filter(|&step| seen.contains(&rows[step])));
    let is_dated = |row: &&Vec<Key>| {
        row.iter().zip(coords).all(|(key, coord)| key.is_some() || !cf::holds_times(coord))
    };
    let are_distinct =
        rows[..old].iter().filter(is_dated).count() == seen.into_iter().filter(is_dated).count();
    let counts = |step: &usize| {
        let row = &rows[*step];
        row.iter().any(Option::is_some)
            && (repeats.len() == parts[1].steps || are_distinct && is_dated(&row))
    };
    Ok(repeats.iter().copied().find(counts))
}

/// A step that has the time of an earlier part's, and nothing that surely makes it another.
pub struct Reissue {
    /// The part that has it first, and the one that has it again.
    pub parts: [usize; 2],
    /// The time, for a message.
    pub label: String,
}

/// Looks for a time that is issued again with other labels, such as a later `processing_time`.
pub fn reissue(parts: &[Part], joined: &[Coord], dim: &str) -> Result<Option<Reissue>> {
    let along = || joined.iter().filter(|coord| coord.dims == [dim]);
    let (index, times) = (along().find(|it| it.name == dim), cf::times_along(joined, dim));
    let Some(&time) = times.first() else { return Ok(None) };
    if cf::lists_things(dim) || index.is_some_and(cf::holds_times) {
        return Ok(None);
    }
    let find = |ignored: &[Purpose], is_doubtful| {
        let tells = |it: &&Coord| it.name != dim && !ignored.contains(&Purpose::of(it));
        let coords = Vec::from_iter(times.iter().copied().chain(along().filter(tells)));
        rows(parts, &coords).map(|rows| first_reissue(parts, &rows, is_doubtful))
    };
    let mut found = if index.is_none() { find(&[Purpose::Making], false)? } else { None };
    if found.is_none() && cf::is_record_name(dim) && cf::is_time(&time.attrs) {
        found = find(&[Purpose::Making, Purpose::Unknown], true)?;
    }
    Ok(found.map(|(parts, step)| Reissue { parts, label: shown(time, step) }))
}

/// Two parts that share a row, and its later step. Each row starts with its time.
///
/// If labels that may tell steps apart were left out, it `is_doubtful`. Then it takes several
/// earlier steps that all differ, and a part that has nothing new.
fn first_reissue(
    parts: &[Part],
    rows: &[Vec<Key>],
    is_doubtful: bool,
) -> Option<([usize; 2], usize)> {
    let (mut seen, mut start, mut dated) = (BTreeMap::new(), 0, 0);
    for (place, part) in parts.iter().enumerate() {
        let steps = Vec::from_iter((start..start + part.steps).filter(|&it| rows[it][0].is_some()));
        let repeat = |&step: &usize| Some(([*seen.get(&rows[step])?, place], step));
        let repeats = Vec::from_iter(steps.iter().filter_map(repeat));
        let (are_distinct, is_all_old) = (seen.len() == dated, repeats.len() == steps.len());
        let counts = match is_doubtful {
            true => are_distinct && is_all_old && dated > 1,
            false => are_distinct || is_all_old,
        };
        if counts && let Some(&first) = repeats.first() {
            return Some(first);
        }
        seen.extend(steps.iter().map(|&step| (&rows[step], place)));
        (start, dated) = (start + part.steps, dated + steps.len());
    }
    None
}

/// One of a coordinate's values, for a message, though others may be missing.
pub fn shown(coord: &Coord, step: usize) -> String {
    let one = Coord { values: gather(&coord.values, &[step]), ..coord.clone() };
    match &one.values {
        CoordValues::Text(names) => format!("{:?}", names[0]),
        CoordValues::Numbers(..) => show(&one, 0).unwrap_or_else(|_| "these times".into()),
    }
}
