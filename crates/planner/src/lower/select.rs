//! `isel` and `sel`, which narrow a value's region and add no operator.

use std::{collections::BTreeMap, ops::Range};

use halocline_core::{IndexRange, Label, LabelRange, Labels, Lookup, Method, Pick, Result, ensure};

use crate::value::Value;

pub fn by_index(
    mut value: Value,
    ranges: &BTreeMap<String, Pick<i64, IndexRange>>,
) -> Result<Value> {
    for (dim, pick) in ranges {
        let len = value.schema.region.len(value.schema.axis(dim)?);
        value.select(dim, indices(dim, pick, len)?)?;
    }
    Ok(value)
}

pub fn by_label(
    mut value: Value,
    ranges: &BTreeMap<String, Pick<Label, LabelRange>>,
    method: Option<Method>,
    tolerance: Option<&Label>,
) -> Result<Value> {
    ensure!(
        (method.is_none() && tolerance.is_none())
            || ranges.values().any(|it| matches!(it, Pick::One(_))),
        Invalid,
        "a method and a tolerance find a single label, and a range does not use them; leave them out"
    );
    for (dim, pick) in ranges {
        let coords = value.labels.index(dim).into_iter().collect();
        let (labels, lookup) =
            (Labels { coords, ..Labels::default() }, Lookup { pick, method, tolerance });
        value.select(dim, halocline_formats::locate(&labels, &value.schema, dim, lookup)?)?;
    }
    Ok(value)
}

fn indices(dim: &str, pick: &Pick<i64, IndexRange>, len: u64) -> Result<Pick<u64, Range<u64>>> {
    match *pick {
        Pick::Range(range) => Ok(Pick::Range(clip(range, len))),
        Pick::One(one) => index(dim, one, len).map(Pick::One),
    }
}

/// An index from the start, given one that may count from the end.
pub fn index(dim: &str, index: i64, len: u64) -> Result<u64> {
    let is_inside = (-(len as i64)..len as i64).contains(&index);
    ensure!(is_inside, Invalid, "index {index} is outside {dim:?}, which has length {len}");
    Ok(index.rem_euclid(len as i64) as u64)
}

fn clip(range: IndexRange, len: u64) -> Range<u64> {
    let index =
        |i: i64| if i < 0 { len.saturating_sub(i.unsigned_abs()) } else { len.min(i as u64) };
    range.start.map_or(0, index)..range.stop.map_or(len, index)
}
