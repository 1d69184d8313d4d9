//! Finding the steps that have the same labels, however each part of an array has written them.

use std::collections::BTreeMap;

use halocline_core::{Coord, CoordValues, Result, Schema, ensure};

use crate::{
    cf,
    series::{LaterMeanings, gather, order::show},
};

/// Some steps of an array: those that it has, those that are new, or a file's.
#[derive(Clone, Copy)]
pub struct Part<'a> {
    pub schema: &'a Schema,
    /// Joining widens a type, so only each part's own coordinates show how they were rounded.
    pub coords: &'a [Coord],
    pub later: &'a LaterMeanings,
}

impl<'a> Part<'a> {
    pub fn steps(self, dim: &str) -> Result<usize> {
        Ok(self.schema.region.len(self.schema.axis(dim)?) as usize)
    }

    /// Its own form of a coordinate. A scalar that it leaves out stands for it all the same.
    fn own(self, joined: &'a Coord) -> &'a Coord {
        self.coords.iter().find(|coord| coord.name == joined.name).unwrap_or(joined)
    }
}

/// A number that equal labels share. A missing label has none.
type Code = Option<usize>;

/// Two steps with the same labels.
pub struct Repeat {
    /// The part that has them first, and the one that has them again, which may be the same.
    pub parts: [usize; 2],
    /// The labels, for a message.
    pub labels: String,
}

/// Looks for two steps that agree in all these joined coordinates: in different parts, or else in
/// the last part that has any. A step with nothing but missing labels repeats none.
pub fn find(parts: &[Part], coords: &[&Coord], dim: &str) -> Result<Option<Repeat>> {
    if coords.is_empty() {
        return Ok(None);
    }
    let rows = rows(parts, coords, dim)?;
    let steps =
        rows.iter().enumerate().flat_map(|(part, own)| own.iter().map(move |it| (part, it)));
    let (mut seen, mut found) = (BTreeMap::new(), None);
    for (step, (part, row)) in steps.enumerate() {
        if row.iter().any(Option::is_some)
            && let Some(first) = seen.insert(row, part)
            && found.is_none_or(|(parts, _)| parts != [first, part])
        {
            found = Some(([first, part], step));
            if first != part {
                break;
            }
        }
    }
    Ok(found.map(|(parts, step)| {
        let labels = Vec::from_iter(coords.iter().map(|coord| shown(coord, step)));
        Repeat { parts, labels: labels.join(" with ") }
    }))
}

/// For each step of each part, the codes of its labels in these coordinates.
pub fn rows(parts: &[Part], coords: &[&Coord], dim: &str) -> Result<Vec<Vec<Vec<Code>>>> {
    // Steps with only scalars are all alike, and no limit on labels bounds their number.
    let most = if coords.iter().all(|coord| coord.dims.is_empty()) { 2 } else { usize::MAX };
    let empty = |part: &Part| Ok(vec![Vec::new(); part.steps(dim)?.min(most)]);
    let mut rows = parts.iter().map(empty).collect::<Result<Vec<_>>>()?;
    for coord in coords {
        for ((part, rows), codes) in parts.iter().zip(&mut rows).zip(codes(parts, coord)?) {
            let own = part.own(coord);
            let Some(axis) = own.dims.iter().position(|it| it == dim) else {
                rows.iter_mut().for_each(|row| row.push(codes[0]));
                continue;
            };
            let region = own.project(part.schema, &part.schema.region)?;
            let (run, steps) = (region.cells_over(axis + 1..region.rank()) as usize, rows.len());
            codes.chunks(run).enumerate().for_each(|(at, run)| rows[at % steps].extend(run));
        }
    }
    Ok(rows)
}

/// The codes of a joined coordinate's values in each part.
fn codes(parts: &[Part], joined: &Coord) -> Result<Vec<Vec<Code>>> {
    let texts = Vec::from_iter(parts.iter().filter_map(|part| match &part.own(joined).values {
        CoordValues::Text(texts) => Some(&texts[..]),
        CoordValues::Numbers(..) => None,
    }));
    if texts.is_empty() {
        return number_codes(parts, joined);
    }
    ensure!(texts.len() == parts.len(), Invalid, "only one {:?} is text", joined.name);
    Ok(text_codes(&texts))
}

/// A date is the same however it is written.
fn text_codes(parts: &[&[String]]) -> Vec<Vec<Code>> {
    let are_dates = parts.iter().any(|texts| cf::text_dates(texts).is_some());
    let mut seen = BTreeMap::new();
    let mut code = |text| {
        let text = Some(str::trim(text)).filter(|text| !text.is_empty())?;
        let date = are_dates.then(|| cf::text_date(text)).flatten();
        let other = || cf::UnsureDate::parse(text).ok_or(text);
        let (label, next) =
            (date.map(|(whole, part)| (whole, part.to_bits())).ok_or_else(other), seen.len());
        Some(*seen.entry(label).or_insert(next))
    };
    parts.iter().map(|texts| texts.iter().map(|text| code(text)).collect()).collect()
}

fn number_codes(parts: &[Part], joined: &Coord) -> Result<Vec<Vec<Code>>> {
    let (mut codes, mut spans) = (Vec::new(), Vec::new());
    for (place, part) in parts.iter().enumerate() {
        let own = part.own(joined);
        let counts = cf::counts(own)?;
        let there = (0..counts.len()).filter(|&at| counts[at].is_some());
        let present = part.later.spans(&cf::without_gaps(own)?, joined)?;
        spans.extend(present.into_iter().zip(there).map(|(span, at)| (span, place, at)));
        codes.push(vec![None; counts.len()]);
    }
    spans.sort_by(|a, b| a.0.position.partial_cmp(&b.0.position).expect("none is missing"));
    let mut code = 0;
    for (rank, &(span, place, at)) in spans.iter().enumerate() {
        let is_same = spans[..rank].last().is_some_and(|&(last, other, _)| {
            last.position == span.position || other != place && last.meets(span)
        });
        code += usize::from(!is_same);
        codes[place][at] = Some(code);
    }
    Ok(codes)
}

/// A step's label in a joined coordinate, for a message.
fn shown(coord: &Coord, step: usize) -> String {
    let one = |at| Coord { values: gather(&coord.values, &[at]), ..coord.clone() };
    let label = match coord.dims.len() {
        0 => show(&one(0), 0),
        1 => show(&one(step), 0),
        _ => Ok(format!("the same values of {}", coord.name)),
    };
    label.unwrap_or_else(|_| format!("a missing {}", coord.name))
}
