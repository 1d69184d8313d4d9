//! Putting files in order, as one array.

use halocline_core::{Coord, CoordValues, Error, Key, Result, Schema, error};

use super::{Header, Member, Series, key};
use crate::{
    cf::{self, Position},
    grid,
    numbers::common_type,
};

/// A file is opened for no less than this, if it has as much.
const OPENING_BYTES: u64 = 4 << 20;
/// Smaller files are read several at a time.
const GRAIN_BYTES: u64 = 1 << 20;

/// Blames a file for not fitting with another.
pub fn misfit<'a>(file: &'a Header, other: &'a Header) -> impl Fn(Error) -> Error + 'a {
    let (file, other) = (file.path.display(), other.path.display());
    move |cause| error!(Invalid, "{file} does not fit with {other}: {cause}")
}

/// The files in the order of their steps along `dim`.
pub fn arrange(headers: Vec<Header>, dim: &str, key: Option<&Key>) -> Result<Vec<Header>> {
    let order = match (in_sequence(&headers, dim, key), key) {
        (Err(_), Some(key)) if key.allows_any_order(dim) => by_first_step(&headers, dim, key),
        (order, _) => order?,
    };
    let mut headers = Vec::from_iter(headers.into_iter().map(Some));
    Ok(order.into_iter().filter_map(|place| headers[place].take()).collect())
}

/// The order in which one coordinate runs through all the files in one direction.
fn in_sequence(headers: &[Header], dim: &str, key: Option<&Key>) -> Result<Vec<usize>> {
    let (mut indexes, mut spans) = (Vec::new(), Vec::new());
    for header in headers {
        let blame =
            |cause| error!(Invalid, "cannot order {} by {dim:?}: {cause}", header.path.display());
        let own = index(header, dim, key).map_err(blame)?;
        indexes.push(own);
        spans.push(cf::ranks(own, indexes[0]).map_err(blame)?);
    }
    let descends = spans.iter().find(|it| it.len() > 1).is_some_and(|it| it[0] > it[1]);
    if descends {
        spans.iter_mut().flatten().for_each(|(whole, part)| (*whole, *part) = (-*whole, -*part));
    }
    let mut order = Vec::from_iter(0..headers.len());
    order.sort_by(|&a, &b| spans[a][0].partial_cmp(&spans[b][0]).expect("no position is missing"));

    let remedy = key::remedy(&headers[0].own, dim);
    for (rank, &file) in order.iter().enumerate() {
        let (positions, own, path) = (&spans[file], indexes[file], headers[file].path.display());
        if let Some(at) = positions.windows(2).position(|pair| pair[0] >= pair[1]) {
            let fault = if positions[at] == positions[at + 1] { "twice" } else { "out of order" };
            let label = show(own, at + 1)?;
            return Err(error!(Invalid, "{path} has {label} {fault}; if that is right, {remedy}"));
        }
        let Some(&earlier) = order[..rank].last() else { continue };
        let (clash, step) = match rounded_repeat(indexes[earlier], own) {
            _ if spans[earlier].contains(&positions[0]) => ("both have", 0),
            _ if spans[earlier].last() >= positions.first() => ("overlap at", 0),
            Some(step) => ("both have", step),
            None => continue,
        };
        let (other, label) = (headers[earlier].path.display(), show(own, step)?);
        return Err(error!(
            Invalid,
            "{other} and {path} {clash} {label}; leave one of them out. If these are other steps, {remedy}"
        ));
    }
    Ok(order)
}

/// A step of `new` that only rounding tells apart from one of `old`.
fn rounded_repeat(old: &Coord, new: &Coord) -> Option<usize> {
    cf::first_repeat(cf::spans(old, old).ok()?, &cf::spans(new, old).ok()?)
}

/// The coordinate that orders a file's cells along the dimension: its own, or else its time.
fn index<'a>(header: &'a Header, dim: &str, key: Option<&Key>) -> Result<&'a Coord> {
    let mut times = cf::clocks(&header.own, dim);
    times.retain(|it| key.is_none_or(|key| key.labels.is_empty() || key.labels.contains(&it.name)));
    times.retain(|it| !is_unsure(it));
    match (cf::index(&header.own, dim), &times[..]) {
        (Some(only), _) | (None, &[only]) => Ok(only),
        (None, []) => Err(error!(
            Invalid,
            "it has no such coordinate; name the labels that order the files with --key, or give \
             --key none to join them as they are listed (key in Python and HTTP)"
        )),
        (None, several) => Err(key::unclear(several, &header.own, dim)),
    }
}

/// Whether a coordinate's dates can be read in several ways, and so give no order.
fn is_unsure(coord: &Coord) -> bool {
    cf::UnsureDate::all(coord).is_some()
}

/// The order of the files' first steps: by the dimension's own coordinate, and then by each label
/// of the key. Files that these do not tell apart stay as they were listed, and so do all if their
/// dates can be read in ways that give different orders.
fn by_first_step(headers: &[Header], dim: &str, key: &Key) -> Vec<usize> {
    let names = || [dim].into_iter().chain(key.labels.iter().map(String::as_str));
    let listed = Vec::from_iter(0..headers.len());
    // Nothing, if a date cannot be read in that way.
    let sorted = |(way, first_year): (usize, i64)| {
        let first = |header: &Header, name: &str| {
            let [Some(own), Some(like)] =
                [header, &headers[0]].map(|it| it.own.iter().find(|it| it.name == name))
            else {
                return Some(None);
            };
            if let Some(dates) = cf::UnsureDate::all(own) {
                let (day, time) = dates[0].ranks(first_year)[way];
                let is_possible = dates.iter().all(|it| it.is_possible()[way]);
                return is_possible.then(|| Some(((day.into(), time as f64), String::new())));
            }
            Some(match (cf::ranks(own, like), &own.values) {
                (Ok(ranks), _) => Some((ranks[0], String::new())),
                (_, CoordValues::Text(texts)) => Some((Position::default(), texts[0].clone())),
                _ => None,
            })
        };
        let firsts = |header| names().map(|name| first(header, name)).collect::<Option<Vec<_>>>();
        let firsts = headers.iter().map(firsts).collect::<Option<Vec<_>>>()?;
        let mut order = listed.clone();
        order.sort_by(|&a, &b| firsts[a].partial_cmp(&firsts[b]).expect("no position is missing"));
        Some(order)
    };
    let mut orders =
        Vec::from_iter((0..3).flat_map(|way| [(way, 0), (way, 50)]).filter_map(sorted));
    orders.dedup();
    <[_; 1]>::try_from(orders).map_or(listed, |[only]| only)
}

/// One of a coordinate's values, for a message.
pub fn show(index: &Coord, step: usize) -> Result<String> {
    Ok(match &index.values {
        CoordValues::Text(texts) => format!("{} = {:?}", index.name, texts[step].trim()),
        CoordValues::Numbers(..) => format!("{} = {}", index.name, cf::label(index, step)?),
    })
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
