//! How an output is to survive the loss of nodes.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Error, error};

/// The protection that a job asks for. Each survives the loss of any two nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Protect {
    /// The cluster chooses.
    #[default]
    Auto,
    /// One copy of each shard, in [stripes](crate::Stripe).
    Parity,
    /// Whole copies of each shard.
    Copies,
}

impl Protect {
    /// Whether the choice is left to the cluster.
    pub fn is_auto(&self) -> bool {
        *self == Self::Auto
    }
}

impl fmt::Display for Protect {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

impl FromStr for Protect {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self, Error> {
        let mut all = [Self::Auto, Self::Parity, Self::Copies].into_iter();
        all.find(|it| it.to_string() == name)
            .ok_or_else(|| error!(Invalid, "protect is auto, parity or copies; not {name:?}"))
    }
}
