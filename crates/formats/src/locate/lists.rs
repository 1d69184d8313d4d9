//! Lists of labels. Each is found by the rules for one, except that a date is only its first instant.

use halocline_core::{Coord, CoordValues, Label, Method, Result, ensure, error};

use super::{End, Longitudes, Number, Scale, direction, one_place, settle, text};
use crate::cf;

/// The index in a coordinate of each of the `wanted` labels.
pub fn locate_all(
    coord: &Coord,
    wanted: &Coord,
    method: Option<Method>,
    tolerance: Option<&Label>,
) -> Result<Vec<usize>> {
    one_by_one(wanted)
        .and_then(|labels| find_all(coord, &labels, method, tolerance))
        .map_err(|cause| error!(Invalid, "cannot select on {:?}: {cause}", coord.name))
}

/// Labels, as each would be given by itself.
fn one_by_one(labels: &Coord) -> Result<Vec<Label>> {
    let (dtype, bytes) = match &labels.values {
        CoordValues::Text(texts) => return Ok(texts.iter().cloned().map(Label::Text).collect()),
        CoordValues::Numbers(dtype, bytes) => (*dtype, bytes),
    };
    let Some(step) = cf::Scale::of(&labels.attrs).step() else {
        return Ok(Number::all(dtype, bytes).iter().map(Number::label).collect());
    };
    let timeline = cf::Timeline::read(labels).ok();
    let units = timeline.as_ref().map_or(cf::TimeUnits { step, origin: 0 }, |it| it.units);
    let write = |(whole, part): cf::Position| {
        let instant = units.instant(whole, part);
        let Some(timeline) = &timeline else { return Some(format!("{instant}ns")) };
        cf::write_instant(instant, timeline.calendar)
    };
    let label = |count: Option<_>| Label::Text(count.and_then(write).unwrap_or("NaT".into()));
    Ok(cf::counts(labels)?.into_iter().map(label).collect())
}

fn find_all(
    coord: &Coord,
    labels: &[Label],
    method: Option<Method>,
    tolerance: Option<&Label>,
) -> Result<Vec<usize>> {
    ensure!(method.is_some() || tolerance.is_none(), Invalid, "a tolerance needs a method");
    let scale = match &coord.values {
        CoordValues::Numbers(dtype, bytes) => Scale::new(coord, *dtype, bytes)?,
        CoordValues::Text(names) => return exactly(names, labels, |label| Ok(text(label))),
    };
    let (values, longitudes) = (&scale.values[..], Longitudes::of(coord, &scale.values));
    let place = |label: &Label| Ok(one_place(&scale, longitudes.as_ref(), label)?.start());
    let Some(method) = method else { return exactly(values, labels, place) };
    let ordered = (values, direction(values)?);
    labels.iter().map(|label| settle(ordered, (&place(label)?, label), method, tolerance)).collect()
}

/// The one value that matches each label, in a coordinate of any order.
fn exactly<T: PartialOrd, E: End<T>>(
    values: &[T],
    labels: &[Label],
    place: impl Fn(&Label) -> Result<E>,
) -> Result<Vec<usize>> {
    let mut sorted =
        Vec::from_iter(values.iter().zip(0..).filter(|(it, _)| it.partial_cmp(it).is_some()));
    sorted.sort_by(|a, b| a.partial_cmp(b).expect("no value is missing"));
    let find = |label: &Label| {
        let (end, label) = (place(label)?, text(label));
        let rest = &sorted[sorted.partition_point(|it| end.place(it.0).is_lt())..];
        match rest[..rest.partition_point(|it| end.place(it.0).is_eq())] {
            [(_, index)] => Ok(index),
            [] => Err(error!(Invalid, "there is no label {label:?}")),
            _ => Err(error!(Invalid, "label {label:?} is in several places; select by index")),
        }
    };
    labels.iter().map(find).collect()
}
