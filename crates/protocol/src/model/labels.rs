//! Coordinates and attributes. Numbers travel as base64, since JSON cannot hold every one exactly.

use base64::{Engine, prelude::BASE64_STANDARD};
use halocline_core::{Attrs, CoordValues, DType, Error, error};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What describes an array's cells.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Labels {
    /// The array's own attributes.
    #[schema(value_type = Object)]
    pub attrs: Attrs,
    /// Its coordinates.
    pub coords: Vec<Coord>,
}

/// A coordinate, with either `dtype` and `data`, or `text`. Times are numbers with CF `units`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Coord {
    /// Its name.
    pub name: String,
    /// Any of the array's dimensions, or none.
    pub dims: Vec<String>,
    /// The type of its numbers.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub dtype: Option<DType>,
    /// Its numbers: base64 of little-endian cells in C order.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub data: Option<String>,
    /// Its names, in C order.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text: Option<Vec<String>>,
    /// Its attributes.
    #[serde(default)]
    #[schema(value_type = Object)]
    pub attrs: Attrs,
    /// The dates that the cluster reads in it, if it gives any. An upload ignores this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dates: Option<Dates>,
}

/// A time coordinate's dates, so that a client need not read its units.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Dates {
    /// `standard`, `proleptic_gregorian`, `julian`, `noleap`, `all_leap` or `360_day`.
    pub calendar: String,
    /// `nanoseconds` if NumPy's `datetime64[ns]` holds the dates, and otherwise `microseconds`.
    pub unit: String,
    /// Base64 of little-endian int64 counts since 1970-01-01. The least int64 is a missing time.
    pub data: String,
    /// CF units in which other programs can write these dates.
    pub units: String,
}

impl Coord {
    /// Adds its dates, which are `counts` of a `unit` since 1970-01-01.
    pub fn with_dates(self, calendar: &str, unit: &str, counts: &[i64], units: &str) -> Self {
        let bytes: Vec<u8> = counts.iter().flat_map(|count| count.to_le_bytes()).collect();
        let data = BASE64_STANDARD.encode(bytes);
        let dates =
            Dates { calendar: calendar.into(), unit: unit.into(), data, units: units.into() };
        Self { dates: Some(dates), ..self }
    }
}

impl From<halocline_core::Labels> for Labels {
    fn from(labels: halocline_core::Labels) -> Self {
        Self { attrs: labels.attrs, coords: labels.coords.into_iter().map(Coord::from).collect() }
    }
}

impl TryFrom<Labels> for halocline_core::Labels {
    type Error = Error;

    fn try_from(labels: Labels) -> Result<Self, Error> {
        let coords = labels.coords.into_iter().map(TryInto::try_into);
        Ok(Self { attrs: labels.attrs, coords: coords.collect::<Result<_, _>>()? })
    }
}

impl From<halocline_core::Coord> for Coord {
    fn from(coord: halocline_core::Coord) -> Self {
        let (dtype, data, text) = match coord.values {
            CoordValues::Numbers(dtype, bytes) => {
                (Some(dtype), Some(BASE64_STANDARD.encode(bytes)), None)
            }
            CoordValues::Text(names) => (None, None, Some(names)),
        };
        Self {
            name: coord.name,
            dims: coord.dims,
            dtype,
            data,
            text,
            attrs: coord.attrs,
            dates: None,
        }
    }
}

impl TryFrom<Coord> for halocline_core::Coord {
    type Error = Error;

    fn try_from(coord: Coord) -> Result<Self, Error> {
        let Coord { name, dims, dtype, data, text, attrs, dates: _ } = coord;
        let values = match (dtype, data, text) {
            (Some(dtype), Some(data), None) => {
                let bytes = BASE64_STANDARD.decode(data).map_err(|cause| {
                    error!(Invalid, "the data of coordinate {name:?} is not base64: {cause}")
                })?;
                CoordValues::Numbers(dtype, bytes.into())
            }
            (None, None, Some(names)) => CoordValues::Text(names),
            _ => return Err(error!(Invalid, "coordinate {name:?} needs dtype and data, or text")),
        };
        Ok(Self { name, dims, values, attrs })
    }
}
