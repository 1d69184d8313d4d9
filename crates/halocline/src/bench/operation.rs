//! The operations that are timed.

use std::fmt;

use anyhow::{Result, bail};
use halocline_core::{Missing, Schema, Step, Totals};
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Operation {
    Cumsum,
    Ffill,
    Cummax,
    Smooth,
    Mean,
}

impl Operation {
    /// Those whose output has the shape of their input.
    pub const MAIN: [Self; 4] = [Self::Cumsum, Self::Ffill, Self::Cummax, Self::Smooth];

    /// Scans and the mean follow time. Smoothing takes the last two of the other dimensions, and may wrap the last.
    pub fn step(self, schema: &Schema, wrap: bool) -> Result<Step> {
        let dim = schema.dims[schema.time_axis()].clone();
        Ok(match self {
            Self::Cumsum => Step::Cumsum {
                dim,
                missing: Missing::Skip,
                dtype: None,
                reverse: false,
                reset: None,
                by: None,
            },
            Self::Ffill => Step::Ffill { dim, limit: None },
            Self::Cummax => Step::Cummax { dim },
            Self::Mean => Step::Mean(Totals { dims: vec![dim], ..Totals::default() }),
            Self::Smooth => {
                let mut dims = schema.dims.clone();
                dims.retain(|other| *other != dim || schema.dims.len() == 2);
                let [.., a, b] = &dims[..] else { bail!("smooth needs two dimensions or more") };
                let periodic = wrap.then(|| b.clone()).into_iter().collect();
                Step::Smooth {
                    seams: None,
                    dims: vec![a.clone(), b.clone()],
                    passes: 1,
                    periodic,
                    center_weight: 1.0,
                }
            }
        })
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}
