//! Steps that change only names, coordinates or attributes, and so add no operator.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{Attrs, Labels, Result, ensure, limits};
use halocline_formats::{POSSIBLE_UNITS, Sense};

use crate::value::Value;

/// Renames dimensions and coordinates, all at once.
pub fn rename(mut value: Value, names: &BTreeMap<String, String>) -> Result<Value> {
    let mut known = value.dims();
    known.extend(value.labels.names().filter(|name| !value.dims().contains(name)));
    for (old, new) in names {
        ensure!(
            known.contains(old),
            Invalid,
            "no dimension or coordinate {old:?}; the array has {}",
            known.join(", ")
        );
        let longest = limits::NAME_BYTES;
        ensure!((1..=longest).contains(&new.len()), Invalid, "a name has 1 to {longest} bytes");
    }
    let renamed = |name: &String| names.get(name).unwrap_or(name).clone();
    let taken: Vec<_> = known.iter().map(renamed).collect();
    for (place, name) in taken.iter().enumerate() {
        ensure!(!taken[..place].contains(name), Invalid, "two things would be named {name:?}");
    }
    let schema = &mut value.schema;
    for axis in 0..schema.dims.len() {
        if schema.dropped >> axis & 1 == 0 {
            schema.dims[axis] = renamed(&schema.dims[axis]);
        }
    }
    // A dropped axis is still in the grid, and gives way.
    for axis in (0..schema.dims.len()).filter(|axis| schema.dropped >> axis & 1 == 1) {
        while schema.dims.iter().filter(|dim| **dim == schema.dims[axis]).count() > 1 {
            schema.dims[axis].push('_');
        }
    }
    value.labels.rename(renamed);
    Ok(value)
}

pub fn drop_vars(mut value: Value, names: &[String]) -> Result<Value> {
    for name in names {
        let known: Vec<_> = value.labels.names().collect();
        let list = if known.is_empty() { "none".into() } else { known.join(", ") };
        ensure!(known.contains(name), Invalid, "no coordinate {name:?}; the array has {list}");
    }
    value.labels.drop_coords(names);
    Ok(value)
}

pub fn assign_attrs(value: Value, attrs: &Attrs) -> Value {
    with_attrs(value, |own| {
        if attrs.contains_key("units") {
            own.shift_remove(POSSIBLE_UNITS);
        }
        own.extend(attrs.clone());
        Labels::drop_packing(own);
    })
}

/// Adds those attributes of an earlier result that the array lacks, but none that would make its
/// cells times.
pub fn keep_attrs(value: Value, earlier: &Value) -> Value {
    let mut earlier = earlier.labels.clone();
    earlier.keep_only(Sense::Quantity);
    with_attrs(value, |own| {
        for (name, kept) in &*earlier.attrs {
            own.entry(name).or_insert_with(|| kept.clone());
        }
        Labels::drop_packing(own);
    })
}

/// The same array, with its attributes changed.
pub fn with_attrs(mut value: Value, change: impl FnOnce(&mut Attrs)) -> Value {
    change(Arc::make_mut(&mut value.labels.attrs));
    value
}
