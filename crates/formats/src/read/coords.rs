//! A variable's coordinates and attributes.

use halocline_core::{
    Attrs, Coord, CoordValues, DType, ErrorKind, Labels, Region, Result, ensure, limits,
};
use serde_json::Value;

use super::{
    Joined, about,
    dataset::{Content, Dataset, Variable},
    roles,
};
use crate::{
    cf::{self, Ranges},
    grid,
    series::{LaterMeanings, room},
};

/// Reads as many coordinates as labels have room for, smallest first. It also gives, for each,
/// the number of its cells that a valid range masked.
pub fn labels(
    dataset: &Dataset,
    variable: &Variable,
    ranges: Ranges,
    joined: Option<Joined>,
) -> Result<(Labels, Vec<u64>)> {
    let coords = roles::coordinates(dataset, variable)?;
    let attrs = coords.iter().copied().chain([variable]).flat_map(|it| it.attrs.values());
    let most = limits::ATTRIBUTE_VALUES;
    ensure!(
        attrs.map(count_values).sum::<usize>() <= most,
        Invalid,
        "the values of its attributes, with its coordinates', are past the limit of {most}"
    );
    let bytes = |coord: &Variable| {
        let decoder = dataset.decoder(coord, Ranges::Ignore);
        let own =
            grid::bytes(&coord.shape, decoder.map_or(size_of::<String>(), |it| it.dtype.size()));
        // Each file of a series adds as much again to a grid that grows.
        let grows =
            |it: &Joined| coord.dims.len() > 1 && coord.dims.iter().any(|dim| dim == it.dim);
        own.saturating_mul(joined.filter(grows).map_or(1, |it| it.files))
    };
    let fits =
        |coord: &&Variable| room::fits(bytes(coord), coords.iter().map(|other| bytes(other)));
    let (kept, left_out): (Vec<_>, Vec<_>) = coords.iter().copied().partition(fits);
    let mut attrs = cf::decoded_attrs(&variable.attrs);
    // CF gives bounds the units of their coordinate, which may differ from file to file.
    if let Some(owner) = roles::bounded(dataset, variable) {
        cf::inherit_units(&mut attrs, &owner.attrs);
    }
    left_out.iter().for_each(|coord| room::note_left_out(&mut attrs, coord.name()));
    let (mut coords, mut masked): (Vec<_>, Vec<_>) =
        kept.into_iter().map(|coord| read(dataset, coord, ranges)).collect::<Result<_>>()?;
    let listed = coords.len();
    coords.extend(unlisted_clocks(dataset, variable, &coords)?);
    note_further_dates(dataset, variable, &coords, listed, &mut attrs)?;
    masked.resize(coords.len(), 0);
    Ok((Labels { attrs, coords }, masked))
}

/// The dates of a variable's steps, if its `coords` give it none. Nothing lists WRF's `Times` or
/// Argo's `JULD` as a coordinate. Beside other dates, such a variable is only data, and may change.
fn unlisted_clocks(dataset: &Dataset, of: &Variable, coords: &[Coord]) -> Result<Vec<Coord>> {
    let dates_cells =
        |it: &Coord| cf::has_dates(it) && (!it.dims.is_empty() || cf::is_called_time(it));
    if coords.iter().any(dates_cells) {
        return Ok(Vec::new());
    }
    let mut sides = Vec::from_iter(of.dims.iter().zip(&of.shape));
    sides.sort_by_key(|(dim, _)| !is_called_time(dim));
    for &(dim, &len) in &sides {
        let found = dates_along(dataset, of, coords, (dim, len), &cf::has_dates, false)?;
        if !found.is_empty() {
            return Ok(found);
        }
    }
    // Dates that give no order serve only to tell apart steps that have no other label.
    let is_labelled = |dim: &str| {
        let is_timed = |it: &Coord| !it.dims.is_empty() && cf::holds_times(it);
        coords.iter().any(|it| it.name == dim || is_timed(it) || cf::may_date(it, dim))
    };
    let steps = sides.first().filter(|(dim, _)| !is_labelled(dim));
    steps.map_or(Ok(Vec::new()), |&(dim, &len)| {
        dates_along(dataset, of, coords, (dim, len), &are_unsure, false)
    })
}

/// Notes the unlisted dates along each dimension that is still without a label, since that may be
/// the one that grows. The first `listed` of the `coords` are those that the file lists.
fn note_further_dates(
    dataset: &Dataset,
    of: &Variable,
    coords: &[Coord],
    listed: usize,
    attrs: &mut Attrs,
) -> Result<()> {
    let shows_the_steps = |(place, it): (usize, &Coord)| {
        let is_named = place < listed && (cf::is_called_time(it) || it.dims == [it.name.as_str()]);
        (is_named || it.dims.iter().any(|dim| is_called_time(dim))) && cf::has_dates(it)
    };
    if coords.iter().enumerate().any(shows_the_steps) {
        return Ok(());
    }
    let mut has_time = coords[listed..].iter().any(cf::is_called_time);
    let mut record = LaterMeanings::read(attrs);
    for (dim, &len) in of.dims.iter().zip(&of.shape) {
        if cf::index(coords, dim).is_some() || !cf::clocks(coords, dim).is_empty() {
            continue;
        }
        let mut dates = dates_along(dataset, of, coords, (dim, len), &cf::has_dates, true)?;
        if dates.is_empty() {
            dates = dates_along(dataset, of, coords, (dim, len), &are_unsure, true)?;
        }
        // Only their names tell the dates of steps from those of stations.
        let is_named = dates.iter().any(cf::is_called_time);
        dates.retain(|it| !is_named || cf::is_called_time(it));
        let are_steps = !has_time && !dates.is_empty() && (is_named || is_called_time(dim));
        has_time |= are_steps;
        record.note_dates(&dates, dim, are_steps);
    }
    record.write(attrs);
    Ok(())
}

fn is_called_time(dim: &str) -> bool {
    dim.to_lowercase().contains("time")
}

fn are_unsure(dates: &Coord) -> bool {
    cf::UnsureDate::all(dates).is_some()
}

/// The other variables of a group that hold dates along just one dimension, as far as there is room.
/// Where they are `only_noted`, one that is damaged or in an unknown codec is passed over.
fn dates_along(
    dataset: &Dataset,
    of: &Variable,
    coords: &[Coord],
    (dim, len): (&str, u64),
    are_dates: &dyn Fn(&Coord) -> bool,
    only_noted: bool,
) -> Result<Vec<Coord>> {
    let mut free = room::COORD_BYTES.saturating_sub(coords.iter().map(room::bytes).sum());
    let mut clocks = Vec::new();
    for other in &dataset.variables {
        let is_wanted = (other.content == Content::Text || cf::is_time(&other.attrs))
            && other.dims == [dim]
            && other.shape == [len]
            && other.group() == of.group()
            && other.path != of.path
            && coords.iter().all(|coord| coord.name != other.name());
        let has_room = len.saturating_mul(size_of::<String>() as u64) <= free
            && coords.len() + clocks.len() < limits::COORDS;
        if !(is_wanted && has_room) {
            continue;
        }
        let (clock, _) = match read(dataset, other, Ranges::Ignore) {
            // What cannot be decoded is no reason to refuse another variable.
            Err(cause) if cause.kind == ErrorKind::Invalid => continue,
            Err(cause) if cause.kind == ErrorKind::Corrupt && only_noted => continue,
            read => read?,
        };
        if are_dates(&clock) && room::bytes(&clock) <= free {
            free -= room::bytes(&clock);
            clocks.push(clock);
        }
    }
    Ok(clocks)
}

/// A variable as a coordinate, and the number of its cells that a valid range masked.
pub fn read(dataset: &Dataset, coord: &Variable, ranges: Ranges) -> Result<(Coord, u64)> {
    read_box(dataset, coord, &Region::of_shape(&coord.shape), ranges)
}

/// The same with the values of only a box, unless they are text.
pub fn read_box(
    dataset: &Dataset,
    coord: &Variable,
    region: &Region,
    ranges: Ranges,
) -> Result<(Coord, u64)> {
    let mut values = values(dataset, coord, region, ranges).map_err(about(coord))?;
    let mut masked = 0;
    if let CoordValues::Numbers(dtype, bytes) = &mut values {
        let mut cells = Vec::from(std::mem::take(bytes));
        masked = cf::settle(*dtype, &mut cells);
        *bytes = cells.into();
    }
    let (name, attrs) = (coord.name().to_owned(), cf::decoded_attrs(&coord.attrs));
    Ok((Coord { name, dims: coord.dims.clone(), values, attrs }, masked))
}

fn count_values(value: &Value) -> usize {
    1 + match value {
        Value::Array(items) => items.iter().map(count_values).sum(),
        Value::Object(attrs) => attrs.values().map(count_values).sum(),
        _ => 0,
    }
}

fn values(
    dataset: &Dataset,
    coord: &Variable,
    region: &Region,
    ranges: Ranges,
) -> Result<CoordValues> {
    if coord.content == Content::Text {
        return Ok(CoordValues::Text(dataset.file.text(coord)?));
    }
    let unranged = dataset.decoder(coord, Ranges::Ignore)?;
    let stored = dataset.file.numbers(coord, unranged.declared)?;
    let cells = stored.read(region)?;
    // CF allows a dimension's own coordinate no missing values, so none is presumed missing.
    let is_ranged = ranges != Ranges::Ignore && coord.dims != [coord.name()];
    let decoder = dataset.decoder(coord, if is_ranged { Ranges::Mask } else { Ranges::Ignore })?;
    // Integers stay integers where they can. As floats, times in nanoseconds would be rounded.
    let keeps_type = cf::is_time(&coord.attrs) || unranged.dtype != decoder.dtype;
    if keeps_type && !decoder.changes(&cells) {
        return Ok(CoordValues::Numbers(decoder.stored, cells.into()));
    }
    let is_packed = ["scale_factor", "add_offset"].iter().any(|it| coord.attrs.contains_key(*it));
    let may_round = cf::is_time(&coord.attrs) && decoder.stored == DType::Int64 && !is_packed;
    let integers = may_round.then(|| cells.to_vec());
    let decoded = decoder.decode(cells.into())?.cells;
    let exact = integers.and_then(|integers| cf::with_missing_times(&integers, &decoded));
    Ok(exact.unwrap_or_else(|| CoordValues::Numbers(decoder.dtype, decoded.into())))
}
