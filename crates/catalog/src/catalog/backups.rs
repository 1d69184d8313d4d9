//! The calls of backups and restores.

use std::time::Duration;

use halocline_core::{Digest, Error, Result};
use tokio::time::sleep;

use super::Catalog;
use crate::{
    Pinned, Restore, RestoreRoom, Revived, SpaceRules, Ticket, Undo,
    state::pins::{BackupChange, fenced, lapsed},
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
        self.renew(BackupChange::Renew(id), lapsed()).await
    }

    /// Repeats a renewal until it meets this refusal.
    async fn renew(&self, renewal: BackupChange, refusal: Error) -> Error {
        loop {
            sleep(Duration::from_millis(timeouts::PIN_MS / RENEWALS)).await;
            if self.write(renewal.clone()).await.is_err_and(|it| it == refusal) {
                return refusal;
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

    /// The record of a restore, if it has begun.
    pub async fn restore(&self, id: Digest) -> Result<Option<Restore>> {
        self.read(read::Restore { id }).await
    }

    /// Begins to restore the backup with this id, or fences off the node that was doing so.
    pub async fn take_restore(&self, ticket: Ticket, backup: &str) -> Result<()> {
        self.write(BackupChange::TakeRestore(ticket, backup.into())).await
    }

    /// Renews a restore for as long as it is awaited. It returns only if this node is fenced off.
    pub async fn keep_restore(&self, ticket: Ticket) -> Error {
        self.renew(BackupChange::RenewRestore(ticket), fenced()).await
    }

    /// Ends a restore and its jobs. After a success it takes the backup's policy unless one is set,
    /// and its quotas for the users who have none.
    pub async fn finish_restore(&self, ticket: Ticket, ending: Result<SpaceRules>) -> Result<()> {
        self.write(BackupChange::EndRestore(ticket, ending)).await
    }

    /// Brings a version back on the cells of an earlier one. It is `Gone` if that one is.
    pub async fn revive_undo(&self, undo: Undo) -> Result<()> {
        self.write(BackupChange::ReviveUndo(undo.into())).await
    }

    /// The room for what is left to restore of a backup.
    pub async fn room_to_restore(&self, backup: Digest) -> Result<RestoreRoom> {
        self.read(read::RestoreRoom { backup }).await
    }
}
