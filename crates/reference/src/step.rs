//! Requests in their JSON form.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::Value;

use crate::{
    Array, Calendar, Coordinate, DType, Error, Missing, Result,
    elementwise::{ARITHMETIC, BITWISE, COMPARISONS, UNARY},
    error::require,
    number::Number,
    operands::Operand,
    reduce::{FOLDS, Totals},
    variance::Variance,
    windows::{Rolling, Stencil},
};

/// Operands stay JSON until the results of earlier steps are known.
#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
pub(crate) enum Step {
    Open {
        source: String,
        #[serde(rename = "version")]
        _version: Option<u64>,
    },
    Recall {
        step: usize,
    },
    Values(Values),
    Isel {
        ranges: BTreeMap<String, Pick>,
    },
    Cumsum(Cumsum),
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
    InterpolateNa(Interpolate),
    Smooth(Smooth),
    Rolling(Rolling),
    RollingVar(Variance),
    RollingStd(Variance),
    Stencil(Stencil),
    Shift {
        dim: String,
        by: i64,
        fill_value: Option<Value>,
    },
    Diff {
        dim: String,
        n: Option<u32>,
        label: Option<String>,
    },
    Differentiate {
        coord: String,
        edge_order: Option<u64>,
        datetime_unit: Option<String>,
    },
    Where {
        cond: Value,
        other: Option<Value>,
    },
    Fillna {
        value: Value,
        by: Option<String>,
    },
    Clip {
        min: Option<Value>,
        max: Option<Value>,
    },
    Astype {
        dtype: DType,
    },
    Rename {
        names: BTreeMap<String, String>,
    },
    DropVars {
        names: Vec<String>,
    },
    /// Arrays have no attributes here.
    AssignAttrs {
        #[serde(rename = "attrs")]
        _attrs: serde_json::Map<String, Value>,
    },
    DropAttrs {},
    /// These stand for families of steps, which [`Step::parse`] tells apart.
    Unary {},
    Binary {
        other: Value,
        reflected: Option<bool>,
        by: Option<String>,
    },
    Reduce(Totals),
}

impl Step {
    /// A step, and the name that it was given.
    pub fn parse(json: &Value) -> Result<(Self, &str)> {
        let (op, mut json) = (json["op"].as_str().unwrap_or_default(), json.clone());
        let families: [(_, &[_]); 5] = [
            ("unary", &UNARY),
            ("binary", &ARITHMETIC),
            ("binary", &COMPARISONS),
            ("binary", &BITWISE),
            ("reduce", &FOLDS),
        ];
        for (family, members) in families {
            require(op != family, "no such step")?;
            if members.contains(&op) {
                json["op"] = family.into();
            }
        }
        Ok((Self::deserialize(json).map_err(|cause| Error::Invalid(cause.to_string()))?, op))
    }
}

#[derive(Deserialize)]
#[serde(untagged, deny_unknown_fields)]
pub(crate) enum Pick {
    One(i64),
    Slice { start: Option<i64>, stop: Option<i64> },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Cumsum {
    pub dim: String,
    #[serde(default)]
    pub missing: Missing,
    pub dtype: Option<DType>,
    #[serde(default)]
    pub reverse: bool,
    pub reset: Option<Value>,
    pub by: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Interpolate {
    pub dim: String,
    pub max_gap: Option<Value>,
    pub limit: Option<u64>,
    pub use_coordinate: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Smooth {
    pub dims: [String; 2],
    pub passes: Option<u32>,
    #[serde(default)]
    pub periodic: Vec<String>,
    pub center_weight: Option<f64>,
}

/// A small array. Its cells and labels are lists here, never base64.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Values {
    dims: Vec<String>,
    shape: Vec<u64>,
    dtype: DType,
    data: Vec<Value>,
    #[serde(default)]
    coords: Vec<Labels>,
}

#[derive(Deserialize)]
pub(crate) struct Labels {
    pub name: String,
    pub dims: Vec<String>,
    data: Vec<f64>,
    #[serde(default)]
    attrs: serde_json::Map<String, Value>,
}

impl Labels {
    pub fn coordinate(&self) -> Coordinate {
        let coordinate = |calendar| Coordinate { values: self.data.clone(), calendar };
        let mut known = Calendar::ALL.into_iter().map(|calendar| coordinate(Some(calendar)));
        known.find(|it| it.attrs() == self.attrs).unwrap_or(coordinate(None))
    }
}

impl Values {
    pub fn array(&self) -> Result<Array> {
        let Self { dims, shape, dtype, data, coords } = self;
        let zeros = vec![0; data.len() * dtype.size()];
        let one = Array::from_bytes(&[""; 0], "bool", &[], &[], vec![0])?;
        let mut array = Array::from_bytes(dims, &dtype.name(), shape, shape, zeros)?;
        array.coords.extend(coords.iter().map(|it| (it.name.clone(), it.coordinate())));
        let cells = data.iter().map(|cell| Ok(written(cell)?.converted(&one, *dtype)?[0]));
        Ok(array.with_cells(*dtype, &cells.collect::<Result<Vec<_>>>()?))
    }
}

/// A number as a step has it.
pub(crate) fn written(json: &Value) -> Result<Operand> {
    let number = match json {
        Value::Bool(is_so) => return Ok(Operand::Truth(*is_so)),
        Value::Number(it) => it.as_i128().map(Number::Integer).or(it.as_f64().map(Number::Float)),
        Value::String(text) if ["nan", "inf", "-inf"].contains(&text.as_str()) => {
            text.parse().ok().map(Number::Float)
        }
        _ => None,
    };
    number.map(Operand::Written).ok_or_else(|| Error::Invalid(format!("{json} is no operand")))
}
