//! The coordinates of a series, from those of its files.

use std::collections::BTreeSet;

use halocline_core::{
    Attrs, Coord, CoordValues, Key, Keys, Labels, Result, Schema, drop_ranges, ensure, error,
};

use super::{
    Header, LaterMeanings, agree, alike,
    key::{
        self,
        repeats::{self, Part, Repeat},
    },
    order::misfit,
    room,
};
use crate::cf;

/// The first file's labels, with each coordinate that changes from file to file joined along `dim`.
/// One that some file lacks describes only part of the array, and is left out.
pub fn join(
    mut labels: Labels,
    headers: &[Header],
    dim: &str,
    key: Option<&Key>,
) -> Result<Labels> {
    let first = &headers[0];
    let mut coords = Vec::new();
    for mut coord in std::mem::take(&mut labels.coords) {
        if !first.own.iter().any(|own| own.name == coord.name) {
            coords.push(coord);
            continue;
        }
        let mut twins = Vec::new();
        for header in headers {
            if let Some(own) = header.own.iter().find(|own| own.name == coord.name) {
                twins.push(agree::transposed(own, &header.schema, &coord.dims)?);
            }
        }
        // A scalar in one file may lie along the dimension in another.
        if twins.len() == headers.len() && twins.iter().any(|twin| twin.dims == [dim]) {
            for (twin, header) in twins.iter_mut().zip(headers).filter(|it| it.0.dims.is_empty()) {
                let steps = header.schema.region.len(header.schema.axis(dim)?) as usize;
                *twin = interleave(twin.clone(), &header.schema, &[steps], dim)?;
            }
            coord = twins[0].clone();
        }
        let parts: Vec<_> = twins.iter().filter(|twin| twin.dims == coord.dims).collect();
        if parts.len() < headers.len() {
            if headers.iter().any(|header| header.left_out.contains(&coord.name)) {
                room::note_left_out(&mut labels.attrs, &coord.name);
            }
            continue;
        }
        let is_constant = || parts.iter().all(|part| agree::same_values(&coord, part));
        if coord.dims.is_empty() && coord.name != dim && is_constant() {
            coords.push(coord);
            continue;
        }
        let mut chained = cf::chain(&parts).map_err(|(i, cause)| {
            misfit(&headers[i], first)(error!(Invalid, "coordinate {:?}: {cause}", coord.name))
        })?;
        if parts.len() > 1 {
            drop_ranges(&mut chained.attrs);
        }
        let axis = first.schema.axis(dim)?;
        let steps: Vec<_> = headers.iter().map(|it| it.schema.region.len(axis) as usize).collect();
        coords.push(interleave(chained, &first.schema, &steps, dim)?);
    }
    if (headers.len() > 1 || key.is_some())
        && let Some(key) =
            key.map_or_else(|| key::find(&first.own, &coords, dim), |it| Ok(Some(it.clone())))?
    {
        check_key(headers, &coords, dim, &key)?;
        Keys([(dim.into(), key)].into()).write(&mut labels.attrs);
    }
    note_incomplete(headers, &coords, &mut labels.attrs);
    later_meanings(&labels.attrs, headers, &coords, dim).write(&mut labels.attrs);
    labels.coords = coords;
    room::make_room(&mut labels, dim);
    Ok(labels)
}

/// Refuses files in which two steps have the same key.
fn check_key(headers: &[Header], coords: &[Coord], dim: &str, key: &Key) -> Result<()> {
    let later = &LaterMeanings::default();
    let parts = Vec::from_iter(headers.iter().map(|it| Part {
        schema: &it.schema,
        coords: &it.own,
        later,
    }));
    let repeat = repeats::find(&parts, &key::coords(key, coords, dim)?, dim)?;
    let Some(Repeat { parts, labels }) = repeat else { return Ok(()) };
    let [first, second] = parts.map(|part| headers[part].path.display());
    let remedy = key::remedy(coords, dim);
    ensure!(
        parts[0] != parts[1],
        Invalid,
        "{first} has {labels} twice; if that is right, {remedy}"
    );
    Err(error!(
        Invalid,
        "{first} and {second} both have {labels}; leave one of them out. If these are other steps, {remedy}"
    ))
}

/// Names the files' coordinates that are not among those `kept`, though there was room for them.
fn note_incomplete(headers: &[Header], kept: &[Coord], attrs: &mut Attrs) {
    let all = headers.iter().flat_map(|header| &header.own);
    let mut names = BTreeSet::from_iter(all.map(|coord| coord.name.as_str()));
    for name in kept.iter().map(|coord| coord.name.as_str()).chain(room::left_out(attrs)) {
        names.remove(name);
    }
    if !names.is_empty() {
        attrs.insert(room::INCOMPLETE.into(), Vec::from_iter(names).join(" ").into());
    }
}

/// The first file's record, in its attributes, with the labels that later files have and it lacks.
fn later_meanings(first: &Attrs, headers: &[Header], coords: &[Coord], dim: &str) -> LaterMeanings {
    let mut later = LaterMeanings::read(first);
    headers.iter().for_each(|header| later.note_rounding(&header.own, coords));
    for header in &headers[1..] {
        later.unkept.add(header.unkept.clone(), dim);
        later.note_variable(header.meaning.clone(), &headers[0].meaning);
        for (name, meaning) in alike::coord_meanings(header) {
            if let Some(coord) = coords.iter().find(|coord| coord.name == *name) {
                later.note_coord(meaning, coord);
            }
        }
    }
    later
}

/// Puts values that lie file after file into C order. A scalar is repeated for each of its steps.
pub fn interleave(chained: Coord, schema: &Schema, steps: &[usize], dim: &str) -> Result<Coord> {
    let steps = steps.iter().copied();
    let (dims, places): (_, Vec<usize>) = match chained.dims.iter().position(|own| own == dim) {
        None => {
            let places = steps.enumerate().flat_map(|(file, steps)| vec![file; steps]);
            (vec![dim.to_owned()], places.collect())
        }
        Some(at) => {
            let region = chained.project(schema, &schema.region)?;
            let rows = region.cells_over(0..at) as usize;
            let step = region.cells_over(at + 1..region.rank()) as usize;
            let row = |row: usize| {
                let runs = steps.clone().scan(0, move |start, steps| {
                    let (run, first) = (steps * step, *start + row * steps * step);
                    *start += rows * run;
                    Some(first..first + run)
                });
                runs.flatten()
            };
            (chained.dims.clone(), (0..rows).flat_map(row).collect())
        }
    };
    let count = match &chained.values {
        CoordValues::Text(names) => names.len(),
        CoordValues::Numbers(dtype, bytes) => bytes.len() / dtype.size(),
    };
    let fits = count == places.iter().max().map_or(0, |last| last + 1);
    ensure!(fits, Invalid, "coordinate {:?} cannot be joined along {dim:?}", chained.name);
    let values = agree::gather(&chained.values, &places);
    Ok(Coord { dims, values, ..chained })
}
