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
        Self { name: coord.name, dims: coord.dims, dtype, data, text, attrs: coord.attrs }
    }
}

impl TryFrom<Coord> for halocline_core::Coord {
    type Error = Error;

    fn try_from(coord: Coord) -> Result<Self, Error> {
        let Coord { name, dims, dtype, data, text, attrs } = coord;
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
