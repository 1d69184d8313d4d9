//! Putting files in order, and refusing those that do not belong together.

use std::collections::BTreeMap;

use halocline_core::{Coord, Error, Result, Schema, ensure, error};

use super::{Header, Member, Series, agree, header::GridCoord};
use crate::{
    cf::{self, Meaning, Position},
    grid,
    numbers::common_type,
};

/// A file is opened for no less than this, if it has as much.
const OPENING_BYTES: u64 = 4 << 20;
/// Smaller files are read several at a time.
const GRAIN_BYTES: u64 = 1 << 20;
/// The most distinct descriptions of one variable that later files are compared with.
const DESCRIPTIONS: usize = 64;

/// Blames a file for not fitting with another.
pub fn misfit<'a>(file: &'a Header, other: &'a Header) -> impl Fn(Error) -> Error + 'a {
    let (file, other) = (file.path.display(), other.path.display());
    move |cause| error!(Invalid, "{file} does not fit with {other}: {cause}")
}

/// The files in the order of their coordinate on `dim`.
pub fn arrange(headers: Vec<Header>, dim: Option<&str>, assume_same: bool) -> Result<Vec<Header>> {
    let (Some(dim), [first, _, ..]) = (dim, &headers[..]) else { return Ok(headers) };
    if !assume_same {
        check_meanings(&headers)?;
        check_places(&headers, dim)?;
    }
    let mut spans = Vec::new();
    for header in &headers {
        check_grid(header, first, dim).map_err(misfit(header, first))?;
        let positions = index(header, dim).and_then(|own| cf::positions(own, index(first, dim)?));
        spans.push(positions.map_err(|cause| {
            error!(Invalid, "cannot order {} by {dim:?}: {cause}", header.path.display())
        })?);
    }
    let descends = spans.iter().find(|it| it.len() > 1).is_some_and(|it| it[0] > it[1]);
    if descends {
        spans.iter_mut().flatten().for_each(|(whole, part)| (*whole, *part) = (-*whole, -*part));
    }
    let mut files: Vec<(Vec<Position>, Header)> = spans.into_iter().zip(headers).collect();
    files.sort_by(|(a, _), (b, _)| a[0].partial_cmp(&b[0]).expect("no position is missing"));

    for (i, (positions, header)) in files.iter().enumerate() {
        let path = header.path.display();
        if let Some(at) = positions.windows(2).position(|pair| pair[0] >= pair[1]) {
            let fault = if positions[at] == positions[at + 1] { "twice" } else { "out of order" };
            return Err(error!(Invalid, "{path} has {} {fault}", label(header, dim, at + 1)?));
        }
        if let Some((earlier, other)) =
            files[..i].last().filter(|it| it.0.last() >= positions.first())
        {
            let (other, label) = (other.path.display(), label(header, dim, 0)?);
            let clash = if earlier.contains(&positions[0]) { "both have" } else { "overlap at" };
            return Err(error!(
                Invalid,
                "{other} and {path} {clash} {label}; leave one of them out"
            ));
        }
    }
    let headers: Vec<_> = files.into_iter().map(|(_, header)| header).collect();
    headers.windows(2).try_for_each(|pair| check_apart(&pair[0], &pair[1], dim))?;
    Ok(headers)
}

/// Refuses neighbouring files that share a label which only their rounding tells apart.
fn check_apart(earlier: &Header, later: &Header, dim: &str) -> Result<()> {
    let (old, new) = (index(earlier, dim)?, index(later, dim)?);
    let Some(step) = cf::first_repeat(cf::spans(old, old)?, &cf::spans(new, old)?) else {
        return Ok(());
    };
    let (other, path, label) = (earlier.path.display(), later.path.display(), show(new, step)?);
    Err(error!(Invalid, "{other} and {path} both have {label}; leave one of them out"))
}

/// The coordinate that orders a file's cells along the dimension.
fn index<'a>(header: &'a Header, dim: &str) -> Result<&'a Coord> {
    match cf::indexes(&header.own, dim)[..] {
        [only] => Ok(only),
        _ => Err(error!(Invalid, "it has no such coordinate")),
    }
}

/// One of a file's steps, in its own terms.
fn label(header: &Header, dim: &str, step: usize) -> Result<String> {
    show(index(header, dim)?, step)
}

/// One of a coordinate's values, for a message.
pub fn show(index: &Coord, step: usize) -> Result<String> {
    Ok(format!("{} = {}", index.name, cf::label(index, step)?))
}

fn check_grid(header: &Header, first: &Header, dim: &str) -> Result<()> {
    let (own, due) = (&header.schema, &first.schema);
    let (dims, others) = (own.dims.join(", "), due.dims.join(", "));
    ensure!(own.dims == due.dims, Invalid, "its dimensions are ({dims}), not ({others})");
    ensure!(header.is_stacked == first.is_stacked, Invalid, "only one has the dimension {dim:?}");
    for (axis, name) in own.dims.iter().enumerate().filter(|(_, name)| *name != dim) {
        let (own, due) = (own.region.len(axis), due.region.len(axis));
        ensure!(own == due, Invalid, "its {name:?} has {own} cells, not {due}");
    }
    for GridCoord { name, .. } in header.grid.iter().chain(&first.grid) {
        let [own, due] = [header, first].map(|of| of.grid.iter().find(|it| it.name == *name));
        let (Some(own), Some(due)) = (own, due) else {
            return Err(error!(Invalid, "only one has the coordinate {name:?}"));
        };
        ensure!(own.hash == due.hash, Invalid, "its coordinate {name:?} has other values");
    }
    Ok(())
}

/// Refuses files whose variables or coordinates measure different things. A file that says little
/// agrees with any other, so each is compared with every distinct description before it.
fn check_meanings(headers: &[Header]) -> Result<()> {
    let mut variables: Vec<&Header> = Vec::new();
    let mut coords: BTreeMap<&str, Vec<(Meaning, &Header)>> = BTreeMap::new();
    for header in headers {
        if variables.iter().all(|seen| seen.meaning != header.meaning) {
            for seen in &variables {
                header.meaning.check_variable(&seen.meaning).map_err(misfit(header, seen))?;
            }
            if variables.len() < DESCRIPTIONS {
                variables.push(header);
            }
        }
        for (name, meaning) in coord_meanings(header) {
            let earlier = coords.entry(name).or_default();
            if earlier.iter().all(|(seen, _)| *seen != meaning) {
                for (seen, file) in earlier.iter() {
                    meaning.check_coord(name, seen).map_err(misfit(header, file))?;
                }
                if earlier.len() < DESCRIPTIONS {
                    earlier.push((meaning, header));
                }
            }
        }
    }
    Ok(())
}

/// The name and the meaning of each of a file's coordinates.
pub fn coord_meanings(header: &Header) -> impl Iterator<Item = (&String, Meaning)> {
    let own = header.own.iter().map(|it| (&it.name, Meaning::of_joined(it)));
    own.chain(header.grid.iter().map(|it| (&it.name, it.meaning.clone())))
}

/// Refuses files whose scalar coordinates put them at different levels or places.
fn check_places(headers: &[Header], dim: &str) -> Result<()> {
    let mut scalars = BTreeMap::new();
    for header in headers {
        for own in header.own.iter().filter(|own| own.dims.is_empty() && own.name != dim) {
            scalars.entry(&own.name).or_insert((own, header));
        }
    }
    for header in headers {
        for own in &header.own {
            if let Some(&(due, file)) = scalars.get(&own.name) {
                agree::check_may_vary(due, own).map_err(misfit(header, file))?;
            }
        }
    }
    Ok(())
}

/// Files that are in order, as one array.
pub fn series(headers: Vec<Header>, dim: Option<&str>) -> Result<Series> {
    let first = &headers[0];
    let axis = dim.map_or(Ok(0), |dim| first.schema.axis(dim))?;
    let (mut dtype, mut shape) = (first.schema.dtype, first.schema.region.shape());
    for header in &headers[1..] {
        dtype = common_type(dtype, header.schema.dtype).map_err(misfit(header, first))?;
        shape[axis] = shape[axis].saturating_add(header.schema.region.len(axis));
    }
    // The first file may be the stub of a month or a year.
    let typical = headers.iter().rev().max_by_key(|it| it.schema.region.len(axis));
    let Header { schema: own, stored_chunks, is_stacked, .. } = typical.expect("there are files");
    let schema = Schema::new(own.dims.clone(), dtype, &shape, own.chunks.clone())?;

    let (own, size, is_alone) = (own.region.shape(), dtype.size(), headers.len() == 1);
    let least = match stored_chunks {
        Some(chunks) if is_alone => chunks.clone(),
        Some(chunks) => grid::clip(&grid::join(chunks, &own, size, OPENING_BYTES), &own),
        None => grid::rows(&own, size, OPENING_BYTES),
    };
    let grain = grid::join(&least, &shape, size, GRAIN_BYTES);
    let stored_chunks = if is_alone { stored_chunks.clone() } else { Some(grain.clone()) };

    let variable = first.variable.clone();
    let has_range = headers.iter().any(|header| header.has_range);
    let masked_labels =
        first.masked_labels + headers[1..].iter().map(|it| it.masked_own).sum::<u64>();
    let (is_stacked, mut end) = (*is_stacked, 0);
    let member = |Header { path, address, schema, packing, .. }| {
        let start = end;
        end += schema.region.len(axis);
        Member { path, address, span: start..end, packing }
    };
    let members = headers.into_iter().map(member).collect();
    Ok(Series {
        schema,
        grain,
        variable,
        has_range,
        masked_labels,
        stored_chunks,
        axis,
        is_stacked,
        members,
    })
}
