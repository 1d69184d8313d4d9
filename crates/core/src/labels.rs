//! Coordinates and attributes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{DType, Region, Result, Schema, copy_cells, ensure, limits};

/// Attributes, as JSON.
pub type Attrs = serde_json::Map<String, serde_json::Value>;

/// Attributes, besides a valid range, that are true only of the values that they were written for.
const VALUE_ATTRS: [&str; 9] = [
    "actual_range",
    "actual_min",
    "actual_max",
    "data_min",
    "data_max",
    "least_significant_digit",
    Labels::SOURCE_VARIABLE,
    Labels::LATER_MEANINGS,
    Labels::KEYS,
];

/// Leaves out the attributes that other values make false.
pub fn drop_ranges(attrs: &mut Attrs) {
    Labels::drop_valid_range(attrs);
    attrs.retain(|name, _| !VALUE_ATTRS.contains(&name.as_str()));
}

/// What describes an array's cells.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Labels {
    /// The array's own attributes.
    #[serde(with = "json_text")]
    pub attrs: Attrs,
    /// Its coordinates.
    pub coords: Vec<Coord>,
}

/// A coordinate over any of the array's dimensions, or none. Times stay numbers with CF `units`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Coord {
    /// Its name.
    pub name: String,
    /// Its dimensions, in its own order.
    pub dims: Vec<String>,
    /// Its values, in C order.
    pub values: CoordValues,
    /// Its attributes.
    #[serde(with = "json_text")]
    pub attrs: Attrs,
}

/// A coordinate's values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CoordValues {
    /// Little-endian cells of this type.
    Numbers(DType, Bytes),
    /// Names, such as stations'.
    Text(Vec<String>),
}

impl CoordValues {
    /// Those of a `part`, given that these fill `whole`.
    pub fn select(&self, whole: &Region, part: &Region) -> Self {
        match self {
            _ if part == whole => self.clone(),
            Self::Numbers(dtype, bytes) => {
                let mut cells = vec![0; part.cells() as usize * dtype.size()];
                copy_cells((whole, bytes), (part, &mut cells), dtype.size());
                Self::Numbers(*dtype, cells.into())
            }
            Self::Text(names) => {
                Self::Text(part.points().map(|p| names[whole.place(&p) as usize].clone()).collect())
            }
        }
    }
}

impl Coord {
    /// The part of an array's region that lies along this coordinate's dimensions.
    pub fn project(&self, schema: &Schema, region: &Region) -> Result<Region> {
        self.dims.iter().map(|dim| Ok(region.0[schema.stored_axis(dim)?].clone())).collect()
    }
}

impl Labels {
    /// The stored attribute that records which variable the cells came from. Users never see it.
    pub const SOURCE_VARIABLE: &str = "halocline:variable";

    /// The stored attribute that records the units and names which only later parts of an array
    /// had. Users never see it.
    pub const LATER_MEANINGS: &str = "halocline:later_meanings";

    /// The stored attribute that records an array's [`Keys`](crate::Keys). Users never see it.
    pub const KEYS: &str = "halocline:keys";

    /// The attributes that tell a reader to mask the values outside a range.
    pub const VALID_RANGE: [&str; 4] =
        ["valid_range", "valid_min", "valid_max", "unpacked_valid_range"];

    /// The attributes that tell a reader to unpack the values, or to mask some.
    pub const PACKING: [&str; 5] =
        ["_FillValue", "missing_value", "scale_factor", "add_offset", "_Unsigned"];

    /// Leaves out fills and packing. An array's cells are decoded already, and a reader who found
    /// those would decode them again.
    pub fn drop_packing(attrs: &mut Attrs) {
        attrs.retain(|name, _| !Self::PACKING.contains(&name.as_str()));
    }

    /// Refuses a fill or a packing, which would be [left out](Self::drop_packing) and never applied.
    pub fn check_decoded(attrs: &Attrs) -> Result<()> {
        for name in Self::PACKING {
            ensure!(
                attrs.get(name).is_none_or(|value| value.is_null() || value == "NaN"),
                Invalid,
                "an upload takes decoded values, and cannot apply {name}; apply it, and leave it out"
            );
        }
        Ok(())
    }

    /// Leaves out a valid range. Like a fill value it describes a file's stored numbers, and a
    /// reader who applied it to the decoded values might mask them all.
    pub fn drop_valid_range(attrs: &mut Attrs) {
        attrs.retain(|name, _| !Self::VALID_RANGE.contains(&name.as_str()));
    }

    /// Refuses labels that do not fit the array, and returns their stored form.
    pub fn encode(&self, schema: &Schema) -> Result<Vec<u8>> {
        let (count, most) = (self.coords.len(), limits::COORDS);
        ensure!(count <= most, Invalid, "an array has at most {most} coordinates, not {count}");
        for (i, coord) in self.coords.iter().enumerate() {
            let (name, dims, longest) = (&coord.name, &coord.dims, limits::NAME_BYTES);
            ensure!(
                name.len() <= longest,
                Invalid,
                "a coordinate's name has at most {longest} bytes"
            );
            ensure!(
                dims.len() <= limits::DIMS
                    && dims.iter().enumerate().all(|(i, dim)| !dims[..i].contains(dim)),
                Invalid,
                "coordinate {name:?} must name each of its dimensions once"
            );
            ensure!(
                self.coords[..i].iter().all(|c| c.name != *name),
                Invalid,
                "coordinate {name:?} is given twice"
            );
            let cells = coord.project(schema, &schema.region)?.cells();
            let fits = match &coord.values {
                CoordValues::Numbers(dtype, bytes) => {
                    bytes.len() as u64 == cells.saturating_mul(dtype.size() as u64)
                }
                CoordValues::Text(names) => names.len() as u64 == cells,
            };
            ensure!(fits, Invalid, "coordinate {name:?} must have {cells} values");
        }
        let bytes = postcard::to_stdvec(self)?;
        let most = limits::ARRAY_LABEL_BYTES;
        ensure!(
            bytes.len() <= most,
            Invalid,
            "coordinates and attributes are past the limit of {} MiB",
            most >> 20
        );
        Ok(bytes)
    }

    /// Reads the stored form.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(postcard::from_bytes(bytes)?)
    }

    /// The labels of `schema`'s region, given that these label the wider region `whole`.
    /// Coordinates lose the dimensions that have been dropped, and may so become scalars.
    pub fn select(&self, whole: &Region, schema: &Schema) -> Result<Self> {
        let coords = self.coords.iter().map(|coord| {
            let (from, to) =
                (coord.project(schema, whole)?, coord.project(schema, &schema.region)?);
            Ok(Coord {
                values: coord.values.select(&from, &to),
                name: coord.name.clone(),
                dims: coord.dims.iter().filter(|dim| schema.axis(dim).is_ok()).cloned().collect(),
                attrs: coord.attrs.clone(),
            })
        });
        Ok(Self { attrs: self.attrs.clone(), coords: coords.collect::<Result<_>>()? })
    }
}

/// The stored form is not self-describing, so free-form attributes go in it as JSON text.
mod json_text {
    use serde::{Deserialize, Deserializer, Serializer, de, ser};

    use crate::{Attrs, parse_stored_json};

    pub fn serialize<S: Serializer>(attrs: &Attrs, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&serde_json::to_string(attrs).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Attrs, D::Error> {
        parse_stored_json(&String::deserialize(from)?).map_err(de::Error::custom)
    }
}
