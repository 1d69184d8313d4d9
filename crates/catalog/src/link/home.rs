//! Where a folder last took part in its cluster, by which a cloned disk is told from a restart.

use halocline_core::Digest;
use serde::{Deserialize, Serialize};

use crate::{Config, lineage::Hold};

/// A node's address and machine.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Home {
    addr: String,
    machine: Option<Digest>,
}

impl Home {
    pub fn of(config: &Config) -> Self {
        Self { addr: config.advertise.clone(), machine: config.machine }
    }

    /// That of a folder which has left a home that it never recorded.
    pub fn unknown() -> Self {
        Self { addr: String::new(), machine: None }
    }

    /// Whether a node that starts with these settings is somewhere else. A cluster with one copy
    /// may have no other voter to vouch for it, and promises to survive no fault.
    pub fn is_left_by(&self, config: &Config) -> bool {
        let is_elsewhere = self.addr != config.advertise
            || self.machine.is_some_and(|it| Some(it) != config.machine);
        is_elsewhere && config.copies > 1 && !config.is_portable
    }
}

/// The hold of a folder that has left its home.
pub(super) fn hold_elsewhere(hold: Option<Hold>) -> Hold {
    match hold {
        None | Some(Hold::Moved) => Hold::Moved,
        // A clone must not take the same branch as the folder that it came from.
        Some(Hold::Sealed { seal, .. }) => Hold::Sealed { seal, awaits: None },
        Some(Hold::Restored) => Hold::Restored,
        Some(Hold::Copied | Hold::Awaits(_) | Hold::Abandoned) => Hold::Copied,
    }
}
