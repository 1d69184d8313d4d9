//! The arguments of selections.

use std::{fmt, marker::PhantomData};

use serde::{
    Deserialize, Deserializer, Serialize,
    de::{MapAccess, Visitor, value::MapAccessDeserializer},
};

/// What a selection takes on one dimension.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged, expecting = "a selection is one index or label, or a start and a stop")]
pub enum Pick<O, R> {
    /// One place. The dimension is dropped.
    One(O),
    /// A range. The dimension stays.
    #[serde(deserialize_with = "by_field_names", bound(deserialize = "R: Deserialize<'de>"))]
    Range(R),
}

/// Reads a struct from a map only. Serde would also take the list `[3, 7]` for a start and a stop,
/// where a user of xarray means two cells.
fn by_field_names<'de, R: Deserialize<'de>, D: Deserializer<'de>>(from: D) -> Result<R, D::Error> {
    struct Fields<R>(PhantomData<R>);

    impl<'de, R: Deserialize<'de>> Visitor<'de> for Fields<R> {
        type Value = R;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a start and a stop, by name")
        }

        fn visit_map<A: MapAccess<'de>>(self, fields: A) -> Result<R, A::Error> {
            R::deserialize(MapAccessDeserializer::new(fields))
        }
    }
    from.deserialize_map(Fields(PhantomData))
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

/// One dimension's share of a [`Step::Sel`](super::Step::Sel).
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
#[serde(untagged, from = "Written")]
pub enum Label {
    /// A number.
    Number(f64),
    /// A date, a name, or a number as it was typed.
    Text(String),
}

/// A label in JSON.
#[derive(Deserialize)]
#[serde(untagged, expecting = "a label is a number or text")]
enum Written {
    Signed(i64),
    Unsigned(u64),
    Float(f64),
    Text(String),
}

impl From<Written> for Label {
    /// An integer that a float would round keeps its digits.
    fn from(written: Written) -> Self {
        let integer = match written {
            Written::Signed(integer) => i128::from(integer),
            Written::Unsigned(integer) => i128::from(integer),
            Written::Float(number) => return Self::Number(number),
            Written::Text(text) => return Self::Text(text),
        };
        let is_exact = integer.abs() <= 1 << f64::MANTISSA_DIGITS;
        if is_exact { Self::Number(integer as f64) } else { Self::Text(integer.to_string()) }
    }
}
