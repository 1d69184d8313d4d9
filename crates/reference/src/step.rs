//! Requests in their JSON form.

use std::collections::BTreeMap;

use serde::Deserialize;

use crate::{Array, DType, Error, Missing, Result, error::require};

#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "lowercase", deny_unknown_fields)]
enum Step {
    Isel { ranges: BTreeMap<String, Slice> },
    Cumsum { dim: String, missing: Option<Missing>, dtype: Option<DType>, reverse: Option<bool> },
    Cummax { dim: String },
    Cummin { dim: String },
    Ffill { dim: String, limit: Option<u64> },
    Bfill { dim: String, limit: Option<u64> },
    Smooth(Smooth),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Slice {
    start: Option<i64>,
    stop: Option<i64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Smooth {
    dims: [String; 2],
    passes: Option<u32>,
    #[serde(default)]
    periodic: Vec<String>,
    center_weight: Option<f64>,
}

impl Array {
    /// The output of a job that runs a JSON list of steps on this array.
    /// An array has no labels here, so there is no `sel`.
    pub fn apply(&self, steps: &serde_json::Value) -> Result<Self> {
        let steps = Vec::<Step>::deserialize(steps).map_err(|e| Error::Invalid(e.to_string()))?;
        // Even a job that only selects writes NumPy's NaN.
        let start = if self.dtype.is_float() {
            self.with_cells(self.dtype, &self.floats())
        } else {
            self.clone()
        };
        steps.iter().try_fold(start, |array, step| array.step(step, &self.shape))
    }

    fn step(self, step: &Step, source_shape: &[u64]) -> Result<Self> {
        match step {
            Step::Isel { ranges } => ranges.iter().try_fold(self, |array, (dim, slice)| {
                let len = array.shape[array.axis(dim)?] as i64;
                let index = |i: i64| (if i < 0 { i + len } else { i }).clamp(0, len) as u64;
                array.isel(dim, index(slice.start.unwrap_or(0))..index(slice.stop.unwrap_or(len)))
            }),
            Step::Cumsum { dim, missing, dtype, reverse } => {
                self.cumsum(dim, missing.unwrap_or_default(), *dtype, reverse.unwrap_or(false))
            }
            Step::Cummax { dim } => self.cummax(dim),
            Step::Cummin { dim } => self.cummin(dim),
            Step::Ffill { dim, limit } => self.ffill(dim, *limit),
            Step::Bfill { dim, limit } => self.bfill(dim, *limit),
            Step::Smooth(Smooth { dims: [a, b], passes, periodic, center_weight }) => {
                let periodic: Vec<&str> = periodic.iter().map(String::as_str).collect();
                for dim in &periodic {
                    let axis = self.axis(dim)?;
                    require(self.shape[axis] == source_shape[axis], "a cut dimension cannot wrap")?;
                }
                self.smooth([a, b], passes.unwrap_or(1), &periodic, center_weight.unwrap_or(1.0))
            }
        }
    }
}
