//! Coordinates and attributes for generated arrays.

use halocline_core::{Attrs, Coord, CoordValues, DType, Field, Labels, Schema};

/// A longer axis gets no coordinate, which keeps the labels within their limit.
const LONGEST_AXIS: u64 = 1 << 19;

/// Daily times, a global grid and ten-metre layers, on the dimensions with such names.
pub fn labels(schema: &Schema, field: Field) -> Labels {
    let units = match field {
        Field::Simple => "K",
        Field::Ocean => "degC",
    };
    let axes = schema.dims.iter().zip(schema.region.shape());
    Labels {
        attrs: attrs(&[("long_name", "synthetic sea temperature"), ("units", units)]),
        coords: axes.filter_map(|(dim, len)| coord(dim, len)).collect(),
    }
}

fn coord(dim: &str, len: u64) -> Option<Coord> {
    if len > LONGEST_AXIS {
        return None;
    }
    let centres = |start: f64, step: f64| (start + step / 2.0, step);
    let ((first, step), pairs): (_, &[_]) = match dim.to_lowercase().as_str() {
        name if name.contains("time") => {
            ((0.0, 1.0), &[("units", "days since 2000-01-01"), ("calendar", "proleptic_gregorian")])
        }
        "lat" | "latitude" => (
            centres(-90.0, 180.0 / len as f64),
            &[("units", "degrees_north"), ("standard_name", "latitude")],
        ),
        "lon" | "longitude" => (
            centres(0.0, 360.0 / len as f64),
            &[("units", "degrees_east"), ("standard_name", "longitude")],
        ),
        "depth" => (centres(0.0, 10.0), &[("units", "m"), ("positive", "down")]),
        _ => return None,
    };
    let bytes = (0..len).flat_map(|i| (first + step * i as f64).to_le_bytes()).collect();
    Some(Coord {
        name: dim.into(),
        dims: vec![dim.into()],
        values: CoordValues::Numbers(DType::Float64, bytes),
        attrs: attrs(pairs),
    })
}

fn attrs(pairs: &[(&str, &str)]) -> Attrs {
    pairs.iter().map(|&(name, value)| (name.into(), value.into())).collect()
}
