//! `expect`, which refuses an array for which a plan was not made.

use std::collections::BTreeMap;

use halocline_core::{
    Attrs, Coord, CoordValues, DType, Digest, Result, WrittenCoord, drop_ranges, ensure,
};
use serde_json::json;

use crate::{inline, value::Value};

const REMEDY: &str = "make the plan again, and save it";

/// Checks the type, the dimensions and some of their lengths.
pub fn schema(
    value: &Value,
    dtype: Option<DType>,
    dims: Option<&[String]>,
    sizes: &BTreeMap<String, u64>,
) -> Result<()> {
    let own = value.schema.dtype;
    let due = dtype.unwrap_or(own);
    ensure!(own == due, Invalid, "the plan was made for cells of {due}, not {own}; {REMEDY}");
    let own = value.dims();
    let due = dims.unwrap_or(&own);
    ensure!(own == due, Invalid, "the plan was made for dimensions {due:?}, not {own:?}; {REMEDY}");
    for (dim, &due) in sizes {
        let own = value.schema.region.len(value.schema.axis(dim)?);
        ensure!(own == due, Invalid, "the plan needs {dim:?} of length {due}, not {own}; {REMEDY}");
    }
    Ok(())
}

/// Checks the names and dimensions of all coordinates, and the hashes or last labels of some.
pub fn coords(
    value: &Value,
    all: Option<&BTreeMap<String, Vec<String>>>,
    hashes: &BTreeMap<String, String>,
    last: &[WrittenCoord],
) -> Result<()> {
    let labels = &value.labels;
    if let Some(due) = all {
        let own = labels.dims_by_name();
        for name in own.keys().chain(due.keys()) {
            unchanged("coordinate", name, own.get(name) == due.get(name))?;
        }
    }
    for (name, due) in hashes {
        let is_same = labels.coord(name).is_some_and(|own| coord_hash(&own) == *due);
        unchanged("coordinate", name, is_same)?;
    }
    for due in last {
        unchanged("coordinate", &due.name, labels.ends_with(&inline::coord(due)?))?;
    }
    Ok(())
}

/// Checks the attributes, less those that any job or append may change.
pub fn attrs(value: &Value, due: Option<&Attrs>) -> Result<()> {
    let Some(due) = due else { return Ok(()) };
    let mut own = (*value.labels.attrs).clone();
    drop_ranges(&mut own);
    for name in own.keys().chain(due.keys()).filter(|name| *name != "history") {
        unchanged("attribute", name, own.get(name) == due.get(name))?;
    }
    Ok(())
}

fn unchanged(kind: &str, name: &str, is_same: bool) -> Result<()> {
    ensure!(is_same, Invalid, "the {kind} {name:?} has changed since the plan was made; {REMEDY}");
    Ok(())
}

/// The hash by which `expect` knows a coordinate. Saved plans hold it, so it must never change.
pub fn coord_hash(Coord { dims, values, attrs, .. }: &Coord) -> String {
    let mut attrs = attrs.clone();
    drop_ranges(&mut attrs);
    attrs.sort_keys();
    let (kind, cells) = match values {
        CoordValues::Numbers(dtype, bytes) => (json!(dtype), &bytes[..]),
        CoordValues::Text(names) => (json!(names), &[][..]),
    };
    Digest::of_parts(&[json!([dims, attrs, kind]).to_string().as_bytes(), cells]).to_string()
}
