//! About how much memory parsed labels take, which can be forty times their stored size.

use serde_json::Value;

use crate::{Attrs, Coord, CoordValues, Labels};

/// About how much memory these attributes take.
pub fn attrs_bytes(attrs: &Attrs) -> u64 {
    let entry = |(name, value): (&String, _)| {
        (2 * size_of::<String>() + name.len()) as u64 + value_bytes(value)
    };
    attrs.iter().map(entry).sum()
}

fn value_bytes(value: &Value) -> u64 {
    let inside = match value {
        Value::String(text) => text.len() as u64,
        Value::Array(items) => items.iter().map(value_bytes).sum(),
        Value::Object(attrs) => attrs_bytes(attrs),
        Value::Null | Value::Bool(_) | Value::Number(_) => 0,
    };
    size_of::<Value>() as u64 + inside
}

impl Coord {
    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> u64 {
        let values = match &self.values {
            CoordValues::Numbers(_, bytes) => bytes.len(),
            CoordValues::Text(names) => {
                names.iter().map(|name| name.len() + size_of::<String>()).sum()
            }
        };
        values as u64 + attrs_bytes(&self.attrs)
    }
}

impl Labels {
    /// About how much memory they take.
    pub fn memory_bytes(&self) -> u64 {
        attrs_bytes(&self.attrs) + self.coords.iter().map(Coord::memory_bytes).sum::<u64>()
    }
}
