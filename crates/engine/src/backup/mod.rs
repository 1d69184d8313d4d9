//! Backing up a running cluster to a [vault](crate::vault), and restoring from one.
//!
//! One node sees either through, and shares the bricks out among all. It keeps nothing that the
//! catalog and the vault do not, so any other node can take its place by starting again.

mod bricks;
mod restore;
mod save;

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use halocline_core::Result;
use parking_lot::Mutex;

use crate::{
    Budget, Coordinator, Ingest, Outside,
    local::LocalNode,
    vault::{Root, SavedVersion, Vault},
};

/// The names that are copied at a time. Each has work for every node, unless it is small.
const NAMES_AT_ONCE: usize = 4;
/// The records that are read or written at a time.
const RECORDS_AT_ONCE: usize = 16;

/// Makes backups, and restores them.
pub struct Backups {
    local: LocalNode,
    ingest: Ingest,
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
        ingest: Ingest,
        coordinator: Coordinator,
        outside: Arc<dyn Outside>,
    ) -> Self {
        let memory = Budget::new(local.memory.clients.bytes() / 4);
        Self { local, ingest, coordinator, outside, memory }
    }

    fn vault(&self, url: &str) -> Vault {
        Vault::new(self.outside.clone(), url)
    }
}

/// Reads the versions of a backup's names, and notes how much they are.
async fn survey(
    vault: &Vault,
    root: &Root,
    tally: &Tally,
) -> Result<Vec<(String, Vec<SavedVersion>)>> {
    let read = |(name, hash)| async move { Result::<_>::Ok((name, vault.get(hash).await?)) };
    let reads = stream::iter(root.names.clone()).map(read).buffered(RECORDS_AT_ONCE);
    let names: Vec<(String, Vec<SavedVersion>)> = reads.try_collect().await?;
    let versions = || names.iter().flat_map(|(_, versions)| versions);
    let mut tally = tally.lock();
    (tally.backup, tally.taken_ms) = (root.id.clone(), root.taken_ms);
    (tally.names, tally.versions) = (names.len() as u64, versions().count() as u64);
    tally.bytes_total = versions().map(|version| version.schema.bytes()).sum();
    Ok(names)
}
