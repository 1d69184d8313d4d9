//! Whether two coordinates put cells in the same place. Their units are compared elsewhere.

use halocline_core::{Coord, CoordValues, DType, Error, Result, Schema, error};

use super::order::show;
use crate::{
    cf::{self, ASSUME_SAME},
    numbers::{cast, cells},
};

/// Names that mean a level or a place even where no attribute says so.
const PLACES: [&str; 16] = [
    "lat",
    "latitude",
    "lon",
    "longitude",
    "x",
    "y",
    "z",
    "depth",
    "height",
    "altitude",
    "lev",
    "level",
    "zlev",
    "plev",
    "pressure",
    "pressure_level",
];

/// A coordinate of the array `schema`, with its dimensions in the order that they have in `order`.
pub fn transposed(coord: &Coord, schema: &Schema, order: &[String]) -> Result<Coord> {
    let dims: Vec<_> = order.iter().filter(|dim| coord.dims.contains(dim)).cloned().collect();
    if dims == coord.dims || dims.len() != coord.dims.len() {
        return Ok(coord.clone());
    }
    let turned = Coord { dims, ..coord.clone() };
    let (from, to) =
        (coord.project(schema, &schema.region)?, turned.project(schema, &schema.region)?);
    let axes = coord.dims.iter().filter_map(|dim| turned.dims.iter().position(|own| own == dim));
    let axes: Vec<_> = axes.collect();
    let place =
        |point: Vec<u64>| from.place(&axes.iter().map(|&axis| point[axis]).collect::<Vec<_>>());
    let places: Vec<_> = to.points().map(|point| place(point) as usize).collect();
    Ok(Coord { values: gather(&coord.values, &places), ..turned })
}

/// The values at these places.
pub fn gather(values: &CoordValues, places: &[usize]) -> CoordValues {
    match values {
        CoordValues::Text(names) => {
            CoordValues::Text(places.iter().map(|&place| names[place].clone()).collect())
        }
        CoordValues::Numbers(dtype, bytes) => {
            let cell = |&place: &usize| &bytes[place * dtype.size()..][..dtype.size()];
            CoordValues::Numbers(*dtype, places.iter().flat_map(cell).copied().collect())
        }
    }
}

/// Whether both have the same values, whatever their types and their units of time.
pub fn same_values(due: &Coord, own: &Coord) -> bool {
    compare(due, own, |due, own| due == own || due.is_nan() && own.is_nan())
}

/// As [`same_values`], but a value that only `own` lacks contradicts nothing.
pub fn fits(due: &Coord, own: &Coord) -> bool {
    compare(due, own, |due, own| due == own || own.is_nan())
}

/// Whether each value of `many` is that of `scalar`.
pub fn all_equal(many: &Coord, scalar: &Coord) -> bool {
    let values = match (&scalar.values, &many.values) {
        (CoordValues::Text(one), CoordValues::Text(all)) => {
            CoordValues::Text(one.iter().cycle().take(all.len()).cloned().collect())
        }
        (CoordValues::Numbers(own, one), CoordValues::Numbers(dtype, all)) => {
            CoordValues::Numbers(*own, one.repeat(all.len() / dtype.size()).into())
        }
        _ => return false,
    };
    same_values(many, &Coord { values, ..scalar.clone() })
}

fn compare(due: &Coord, own: &Coord, agree: impl Fn(f64, f64) -> bool) -> bool {
    let (CoordValues::Numbers(due_type, due_bytes), CoordValues::Numbers(own_type, own_bytes)) =
        (&due.values, &own.values)
    else {
        return due.values == own.values;
    };
    let (due_places, own_places) = (cf::positions(due, due), cf::positions(own, due));
    if matches!((&due_places, &own_places), (Ok(due), Ok(own)) if due == own) {
        return true;
    }
    // A time is the same time however a float has rounded it.
    if cf::counts_time(due)
        && let (Ok(due), Ok(own)) = (cf::spans(due, due), cf::spans(own, due))
    {
        return due.len() == own.len() && due.iter().zip(own).all(|(due, own)| due.meets(own));
    }
    // Numbers with gaps cannot be converted, so they are compared only on the same scale.
    let is_plain =
        due_type.is_float() && own_type.is_float() || due_places.is_err() || own_places.is_err();
    if !is_plain || !cf::is_alike(own, due) {
        return false;
    }
    // A level of 0.1 is the same level in a float32 file and in a float64 one.
    let is_single = [due_type, own_type].contains(&&DType::Float32) && !cf::counts_time(due);
    let round = |x: f64| if is_single { f64::from(x as f32) } else { x };
    let due = cast(due_bytes.to_vec(), *due_type, DType::Float64);
    let own = cast(own_bytes.to_vec(), *own_type, DType::Float64);
    due.len() == own.len() && cells(&due).zip(cells(&own)).all(|(a, b)| agree(round(a), round(b)))
}

/// Refuses a change in a scalar that gives the cells' level or place. Any other may come to lie
/// along the dimension on which cells are joined.
pub fn check_may_vary(due: &Coord, own: &Coord) -> Result<()> {
    let stays = fits(due, own) || all_equal(own, due) || all_equal(due, own);
    if (is_place(due) || is_place(own)) && !stays { Err(moved(due, own)) } else { Ok(()) }
}

/// Whether all of a coordinate's values are one.
pub fn is_constant(coord: &Coord) -> bool {
    all_equal(
        coord,
        &Coord { dims: Vec::new(), values: gather(&coord.values, &[0]), ..coord.clone() },
    )
}

/// Whether it gives the cells' level or place.
pub fn is_place(coord: &Coord) -> bool {
    let attr = |name| cf::text(&coord.attrs, name).unwrap_or_default().to_lowercase();
    let measures_place = ["m", "cm", "km", "Pa", "hPa", "dbar", "degrees"]
        .iter()
        .any(|unit| cf::text(&coord.attrs, "units").is_some_and(|own| cf::same_unit(own, unit)));
    measures_place
        || ["x", "y", "z"].contains(&&*attr("axis"))
        || !attr("positive").is_empty()
        || PLACES.contains(&&*coord.name.to_lowercase())
        || PLACES.contains(&&*attr("standard_name"))
}

/// The refusal of cells whose scalar coordinate is not the one that is due.
pub fn moved(due: &Coord, own: &Coord) -> Error {
    let value = |coord: &Coord| match coord.dims[..] {
        [] => show(coord, 0).unwrap_or_else(|_| format!("a missing {}", coord.name)),
        _ => format!("other values of {}", coord.name),
    };
    error!(
        Invalid,
        "its cells lie at {}, not at {}; store them as another array, {ASSUME_SAME}",
        value(own),
        value(due)
    )
}
