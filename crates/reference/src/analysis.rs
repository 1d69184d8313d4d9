//! The JSON form of functions by name, of steps that move cells, and of those that need whole lines.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::Value;

use crate::{
    Array, DType, Error, Result,
    bins::Bins,
    error::require,
    lines::Quantile,
    moves::Dim,
    number::Number::{self, Float, Integer},
    operands::Operand,
    plan::{Branch, Plan},
    reduce::Coarsen,
    statistics::Weighted,
    step::{Labels, written},
};

#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
pub(crate) enum Analysis {
    Apply {
        function: String,
        others: Option<Vec<Value>>,
        position: Option<usize>,
    },
    Isin {
        values: Vec<Value>,
    },
    Coordinate {
        name: String,
    },
    Size {
        dim: String,
    },
    Transpose {
        dims: Vec<String>,
    },
    Chunk {
        chunks: BTreeMap<String, i64>,
    },
    ExpandDims {
        dim: String,
        size: Option<usize>,
    },
    Concat {
        others: Vec<Value>,
        dim: String,
    },
    Take {
        indices: BTreeMap<String, Vec<i64>>,
        points: Option<String>,
    },
    Stride {
        dim: String,
        by: i64,
    },
    Roll {
        dim: String,
        by: i64,
        roll_coords: Option<bool>,
    },
    Pad {
        dim: String,
        before: usize,
        after: usize,
        mode: Option<String>,
        fill_value: Option<Value>,
    },
    Interp {
        coords: Vec<Labels>,
        method: Option<String>,
    },
    Coarsen(Coarsen),
    Quantile(Quantile),
    #[serde(alias = "argmin", alias = "idxmax", alias = "idxmin")]
    Argmax {
        dim: String,
    },
    Polyfit {
        dim: String,
        deg: usize,
        by: Option<String>,
    },
    Transform {
        dim: String,
        target_data: Value,
        target: Labels,
    },
    Bins(Bins),
    Cumprod {
        dim: String,
        skipna: Option<bool>,
    },
    RollingExp {
        dim: String,
        alpha: f64,
        fold: String,
        min_weight: Option<f64>,
    },
    #[serde(alias = "cumidxmin")]
    Cumidxmax {
        dim: String,
    },
    #[serde(alias = "std", alias = "average")]
    Var(Weighted),
    Regrid {
        dims: Vec<String>,
        rows: Value,
        columns: Value,
        weights: Value,
        to: Vec<(String, usize)>,
    },
}

impl Plan<'_> {
    pub(crate) fn analyse(&self, step: &Analysis, op: &str) -> Result<Branch> {
        let mut input = self.last()?.clone();
        let mut line_up = |operands: Vec<&Value>| {
            let (frame, operands) = self.line_up(&operands, None)?;
            input = Branch { array: input.array.spread(&frame.array.all_dims())?, ..frame };
            Result::Ok((input.array.clone(), operands))
        };
        let floats = |operand: &Operand, frame: &Array| {
            Result::Ok(Vec::from_iter(operand.over(frame)?.into_iter().map(Number::float)))
        };
        let array = match step {
            Analysis::Apply { function, others, position } => {
                let (array, others) = line_up(others.iter().flatten().collect())?;
                array.call(function, &others, position.unwrap_or(0))?
            }
            Analysis::Transform { dim, target_data, target } => {
                let (array, along) = line_up(vec![target_data])?;
                let target = Dim::labelled(&target.name, target.coordinate().values);
                array.transform(dim, &floats(&along[0], &array)?, target)?
            }
            Analysis::Bins(bins) => {
                let (array, keys) = line_up(bins.keys.iter().map(|key| &key.of).collect())?;
                array.bins(
                    bins,
                    &keys.iter().map(|it| floats(it, &array)).collect::<Result<Vec<_>>>()?,
                )?
            }
            Analysis::Var(given) => {
                let (array, weights) = line_up(given.weights.iter().collect())?;
                array.statistic(op, given, weights.first())?
            }
            Analysis::Regrid { dims, rows, columns, weights, to } => {
                let (array, matrix) = line_up(vec![rows, columns, weights])?;
                let matrix = matrix.iter().map(|it| floats(it, &array));
                array.regrid(dims, &matrix.collect::<Result<Vec<_>>>()?, to)?
            }
            Analysis::Concat { others, dim } => {
                let mut parts = vec![input.array.clone()];
                for other in others {
                    let step =
                        other["step"].as_u64().ok_or(Error::Invalid("not an array".into()))?;
                    parts.push(self.result(step as usize)?.array.clone());
                }
                input.cut.remove(dim);
                Array::concat(&parts, dim)?
            }
            _ => of_one_array(&mut input, step, op)?,
        };
        input.cut.retain(|dim| input.array.dims.contains(dim) && array.dims.contains(dim));
        Ok(Branch { array, ..input })
    }
}

fn of_one_array(
    Branch { array, cut, .. }: &mut Branch,
    step: &Analysis,
    op: &str,
) -> Result<Array> {
    match step {
        Analysis::Isin { values } => {
            array.isin(&values.iter().map(written).collect::<Result<Vec<_>>>()?)
        }
        Analysis::Size { dim } => {
            let len = array.shape[array.axis(dim)?];
            Array::build(&[], DType::Int64, |_| Integer(len.into()))
        }
        Analysis::Coordinate { name } => {
            let axis = array.axis(name.split('.').next().unwrap_or_default())?;
            let line = Array::build(&array.all_dims()[axis..=axis], DType::Bool, |_| false.into())?;
            let (dtype, cells) = match name.contains('.') {
                true => (DType::Int64, line.groups(name)?.of_cell),
                false if array.coords.contains_key(name) => {
                    (DType::Float64, array.since_epoch(axis))
                }
                false => (DType::Int64, array.since_epoch(axis)),
            };
            cut.clear();
            Array::build(&line.all_dims(), dtype, |x| Float(cells[x[0] as usize]))
        }
        Analysis::Transpose { dims } => array.transpose(dims),
        Analysis::Chunk { chunks } => array.chunk(chunks),
        Analysis::ExpandDims { dim, size } => array.expand_dims(dim, size.unwrap_or(1)),
        Analysis::Take { indices, points: Some(name) } if !indices.is_empty() => {
            array.take(indices, name)
        }
        Analysis::Take { indices, .. } => {
            indices.iter().try_fold(array.clone(), |array, (dim, list)| {
                array.reorder(dim, |all| all.clone_from(list))
            })
        }
        Analysis::Stride { dim, by } => {
            require(*by != 0, "a stride cannot be 0")?;
            array.reorder(dim, |list| {
                list.sort_by_key(|x| x * by.signum());
                *list = list.iter().copied().step_by(by.unsigned_abs() as usize).collect();
            })
        }
        Analysis::Roll { dim, by, roll_coords } => {
            let len = array.shape[array.axis(dim)?] as i64;
            let rolled =
                array.reorder(dim, |list| list.rotate_right(by.rem_euclid(len) as usize))?;
            Ok(if *roll_coords == Some(true) {
                rolled
            } else {
                Array { coords: array.coords.clone(), ..rolled }
            })
        }
        Analysis::Pad { dim, before, after, mode, fill_value } => {
            let fill = fill_value.as_ref().map(written).transpose()?;
            array.pad(dim, [*before, *after], mode.as_deref().unwrap_or("constant"), fill)
        }
        Analysis::Interp { coords, method } => {
            let targets = coords.iter().map(|it| Ok((array.axis(&it.name)?, it.coordinate())));
            let is_nearest = method.as_deref() == Some("nearest");
            array.interp(&targets.collect::<Result<_>>()?, &coords[0].dims[0], is_nearest)
        }
        Analysis::Coarsen(coarsen) => array.coarsen(coarsen),
        Analysis::Quantile(quantile) => array.quantile(quantile),
        Analysis::Argmax { dim } => array.extreme_at(op, dim),
        Analysis::Polyfit { dim, deg, by } => array.polyfit(dim, *deg, by.as_deref()),
        Analysis::Cumprod { dim, skipna } => array.cumprod(dim, skipna.unwrap_or(true)),
        Analysis::RollingExp { dim, alpha, fold, min_weight } => {
            array.rolling_exp(dim, *alpha, fold, min_weight.unwrap_or(0.0))
        }
        Analysis::Cumidxmax { dim } => array.record(dim, op == "cumidxmax"),
        _ => unreachable!("it has operands"),
    }
}
