//! Backing up a running cluster to a [vault](crate::vault), and restoring from one.
//!
//! One node sees either through, and shares the bricks out among all. It keeps nothing that the
//! catalog and the vault do not, so any other node can take its place by starting again.

mod bricks;
mod check;
mod place;
mod restore;
mod save;

use std::sync::Arc;

use parking_lot::Mutex;

use crate::{Budget, Coordinator, Outside, local::LocalNode, vault::Vault, wire::VaultRef};

/// The names that are copied at a time. Each has work for every node, unless it is small.
const NAMES_AT_ONCE: usize = 4;
/// The records that are read or written at a time.
const RECORDS_AT_ONCE: usize = 16;

/// Makes backups, and restores them.
pub struct Backups {
    local: LocalNode,
    coordinator: Coordinator,
    outside: Arc<dyn Outside>,
    /// The part of the clients' memory that packs may take, so that slow storage holds up no read.
    memory: Budget,
}

/// How far a backup or a restore has come. Whoever started it may look at any time.
type Tally = Mutex<halocline_protocol::model::Backup>;

impl Backups {
    pub(crate) fn new(
        local: LocalNode,
        coordinator: Coordinator,
        outside: Arc<dyn Outside>,
    ) -> Self {
        let memory = Budget::new(local.memory.clients.bytes() / 4);
        Self { local, coordinator, outside, memory }
    }

    fn vault(&self, at: VaultRef) -> Vault {
        Vault::new(&self.local, self.outside.clone(), at)
    }
}
