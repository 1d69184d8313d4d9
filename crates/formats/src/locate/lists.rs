//! Lists of labels. Each is found by the rules for one, except that a date is only its first instant.

use halocline_core::{Coord, CoordValues, Label, Method, Result, ensure, error};

use super::{End, Longitudes, Scale, direction, one_place, settle, text, unlabelled};

/// The index of each label in the coordinate of `dim`.
pub fn locate_all(
    (dim, coord): (&str, Option<&Coord>),
    labels: &[Label],
    method: Option<Method>,
    tolerance: Option<&Label>,
) -> Result<Vec<usize>> {
    find_all(coord.ok_or_else(|| unlabelled(dim))?, labels, method, tolerance)
        .map_err(|cause| error!(Invalid, "cannot select on {dim:?}: {cause}"))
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
