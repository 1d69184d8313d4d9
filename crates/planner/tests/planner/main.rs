//! The planner's stages, labels and refusals. The bits of its formulas are checked on clusters.

mod cascades;
mod drawn;
mod fits;
mod grids;
mod labels;
mod recuts;
mod refusals;
mod stages;

use halocline_core::{Coord, CoordValues, DType, Labels, Layout, Result, Schema, Step};
use halocline_planner::{Calculation, Source, plan};
use serde_json::{Value, json};

/// Ten years.
const DAYS: u64 = 3653;

fn coord(name: &str, values: impl IntoIterator<Item = f64>, attrs: Value) -> Coord {
    let bytes = values.into_iter().flat_map(f64::to_le_bytes).collect();
    let (values, attrs) = (CoordValues::Numbers(DType::Float64, bytes), attrs.as_object().cloned());
    Coord { name: name.into(), dims: vec![name.into()], values, attrs: attrs.unwrap_or_default() }
}

fn counting(len: u64) -> impl Iterator<Item = f64> {
    (0..len).map(|x| x as f64)
}

fn stored(name: &str, schema: Schema, labels: Labels, brick_bytes: u64) -> Source {
    let (layout, region) = (Layout::choose(&schema, brick_bytes, 20), schema.region.clone());
    Source { name: name.into(), version: 1, schema, layout, labels: Some((labels.into(), region)) }
}

/// An array in kelvin. Its times are days from 2000, and its other labels count from 1.
fn array(name: &str, dtype: DType, lengths: &[(&str, u64)]) -> Source {
    let (dims, shape): (_, Vec<_>) = lengths.iter().map(|&(dim, len)| (dim.into(), len)).unzip();
    let label = |&(dim, len): &(&str, u64)| match dim {
        "time" => coord(dim, counting(len), json!({"units": "days since 2000-01-01"})),
        _ => coord(dim, counting(len).map(|x| x + 1.0), json!({})),
    };
    let coords = lengths.iter().filter(|(_, len)| *len < 1 << 20).map(label).collect();
    let attrs = json!({"units": "K", "long_name": name}).as_object().unwrap().clone();
    let schema = Schema::new(dims, dtype, &shape, vec![30; shape.len()]).unwrap();
    stored(name, schema, Labels { attrs, coords }, 64 << 20)
}

/// `sst`, a map `mmm`, and `p90` by day of the year.
fn sea() -> Vec<Source> {
    let (lat, lon) = (("lat", 720), ("lon", 1440));
    vec![
        array("sst", DType::Float32, &[("time", DAYS), lat, lon]),
        array("mmm", DType::Float32, &[lon, lat]),
        array("p90", DType::Float32, &[("dayofyear", 366), lat, lon]),
    ]
}

fn steps(steps: &Value) -> Vec<Step> {
    serde_json::from_value(steps.clone()).unwrap()
}

fn planned(sources: &[Source], json: &Value) -> Result<Calculation> {
    plan(sources, &steps(json), 3)
}
