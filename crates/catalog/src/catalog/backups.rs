//! The calls of backups and restores.

use std::time::Duration;

use halocline_core::{Digest, Error, ErrorKind, Result};
use tokio::time::sleep;

use super::Catalog;
use crate::{
    Pinned, Revived, SpaceRules,
    state::pins::{BackupChange, lapsed},
    timeouts,
    wire::read,
};

/// A pin outlasts this many renewals that fail.
const RENEWALS: u64 = 8;

impl Catalog {
    /// Pins the present state, unless this pin exists, and gives all that it holds. Its versions'
    /// cells and labels stay, whatever happens to their names, while it is [kept](Self::keep_pin).
    pub async fn pin(&self, id: Digest) -> Result<Pinned> {
        self.write(BackupChange::Pin(id)).await?;
        let mut all = self.read(read::Pinned { id, after: 0 }).await?;
        while all.has_more {
            let page = self.read(read::Pinned { id, after: all.versions.len() }).await?;
            if page.taken_ms != all.taken_ms {
                return Err(lapsed());
            }
            all.versions.extend(page.versions);
            all.has_more = page.has_more;
        }
        Ok(all)
    }

    /// Renews a pin for as long as it is awaited. It returns only if the pin has ended.
    pub async fn keep_pin(&self, id: Digest) -> Error {
        loop {
            sleep(Duration::from_millis(timeouts::PIN_MS / RENEWALS)).await;
            match self.write(BackupChange::Renew(id)).await {
                Err(error) if error.kind == ErrorKind::Gone => return error,
                _ => {}
            }
        }
    }

    /// Ends a pin at once.
    pub async fn unpin(&self, id: Digest) -> Result<()> {
        self.write(BackupChange::Unpin(id)).await
    }

    /// How far a name has been restored from a backup.
    pub async fn revived(&self, name: &str, backup: Digest) -> Result<Revived> {
        self.read(read::Revived { name: name.into(), backup }).await
    }

    /// Takes a backup's policy unless one is set, and its quotas for the users who have none.
    pub async fn adopt_rules(&self, rules: SpaceRules) -> Result<()> {
        self.write(BackupChange::AdoptRules(rules)).await
    }
}
