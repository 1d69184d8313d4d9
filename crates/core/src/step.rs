//! What a user asks for: the JSON form of a plan.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::DType;

/// One step of a request, such as `{"op": "cumsum", "dim": "time"}`.
/// `docs/operations.md` defines each step and its arguments.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
pub enum Step {
    Isel {
        ranges: BTreeMap<String, Pick<i64, IndexRange>>,
    },
    Sel {
        ranges: BTreeMap<String, Pick<Label, LabelRange>>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        method: Option<Method>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        tolerance: Option<Label>,
    },
    Cumsum {
        dim: String,
        #[serde(default)]
        missing: Missing,
        dtype: Option<DType>,
        #[serde(default)]
        reverse: bool,
    },
    Cummax {
        dim: String,
    },
    Cummin {
        dim: String,
    },
    Ffill {
        dim: String,
        limit: Option<u64>,
    },
    Bfill {
        dim: String,
        limit: Option<u64>,
    },
    Smooth {
        dims: Vec<String>,
        #[serde(default = "one")]
        passes: u32,
        #[serde(default)]
        periodic: Vec<String>,
        #[serde(default = "one")]
        center_weight: f64,
    },
}

/// As a method call, such as `isel(time=5:50)`.
impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let step = serde_json::to_value(self).expect("plain data always serialises");
        let fields = |value: &Value| value.as_object().cloned().into_iter().flatten();
        let shown = |value: &Value| if value.is_null() { String::new() } else { value.to_string() };
        let picks = fields(&step["ranges"]).map(|(dim, pick)| match pick {
            Value::Object(_) => format!("{dim}={}:{}", shown(&pick["start"]), shown(&pick["stop"])),
            one => format!("{dim}={one}"),
        });
        let others = fields(&step).filter_map(|(name, value)| {
            let is_unset = ["null", "false", "[]"].contains(&&*value.to_string());
            (!is_unset && name != "op" && name != "ranges").then(|| format!("{name}={value}"))
        });
        let arguments: Vec<_> = picks.chain(others).collect();
        write!(f, "{}({})", step["op"].as_str().unwrap_or_default(), arguments.join(", "))
    }
}

fn one<T: From<u8>>() -> T {
    T::from(1)
}

/// What a selection takes on one dimension.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged, expecting = "a selection is one index or label, or a start and a stop")]
pub enum Pick<O, R> {
    /// One place. The dimension is dropped.
    One(O),
    /// A range. The dimension stays.
    Range(R),
}

/// What a single label finds when the coordinate does not have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Method {
    /// The closest label. Of two that are as close, the greater.
    Nearest,
    /// The label before it, in the coordinate's order.
    #[serde(alias = "ffill")]
    Pad,
    /// The label after it.
    #[serde(alias = "bfill")]
    Backfill,
}

/// One dimension's share of a [`Step::Sel`].
#[derive(Clone, Copy, Debug)]
pub struct Lookup<'a> {
    /// What to find.
    pub pick: &'a Pick<Label, LabelRange>,
    /// With none, a single label must match exactly. Ranges do not use it.
    pub method: Option<Method>,
    /// How far a method may go: a number, or for times a duration such as `36h`.
    pub tolerance: Option<&'a Label>,
}

/// A Python slice with no stride: half-open, clipped to the axis, and negative from the end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IndexRange {
    /// The first index, or else the start.
    pub start: Option<i64>,
    /// The index after the last, or else the end.
    pub stop: Option<i64>,
}

/// A range of labels that includes both ends.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LabelRange {
    /// The first label, or else the start.
    pub start: Option<Label>,
    /// The last label, or else the end.
    pub stop: Option<Label>,
}

/// A coordinate's value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Label {
    /// A number.
    Number(f64),
    /// A date, a name, or a number as it was typed.
    Text(String),
}

/// What a running total does with missing cells.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Missing {
    /// They add nothing. The output is missing until the first value.
    #[default]
    Skip,
    /// They add nothing, and stay missing.
    Keep,
    /// They count as zero.
    Zero,
    /// Everything after one is missing.
    Propagate,
}
