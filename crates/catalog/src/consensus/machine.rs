//! The state machine as Raft sees it: applied in memory, and saved only in snapshots.

use std::{io, sync::Arc};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use halocline_core::Result;
use halocline_platform::Platform;
use openraft::{
    EntryPayload, RaftSnapshotBuilder, StoredMembership,
    storage::{EntryResponder, RaftStateMachine},
    type_config::alias::{SnapshotOf, StoredMembershipOf},
};
use parking_lot::{Mutex, MutexGuard};

pub(super) use super::snapshot_file::NAME;
use super::snapshot_file::Saved;
use crate::{
    FormatMark,
    codec::{decode, encode},
    format,
    raft::{Entry, Leap, Meta, Position, Types},
    state::{Applied, State},
    timeouts,
};

pub(super) type Snapshot = SnapshotOf<Types, Bytes>;

/// The catalog as of one position in the log.
#[derive(Clone, Default)]
pub(crate) struct Metadata {
    pub state: State,
    pub applied: Option<Position>,
    pub membership: StoredMembershipOf<Types>,
    /// Those since the snapshot that this was loaded from. Nodes remember the earlier ones.
    pub leaps: Vec<Leap>,
}

impl Metadata {
    pub(super) fn apply(&mut self, entry: Entry) -> Result<Applied> {
        let before = self.applied.replace(entry.log_id);
        self.leaps.extend(before.and_then(|from| Leap::between(from, entry.log_id)));
        match entry.payload {
            EntryPayload::Blank => Ok(Applied::Done),
            EntryPayload::Normal(command) => self.state.apply(command),
            EntryPayload::Membership(membership) => {
                self.membership = StoredMembership::new(Some(entry.log_id), membership);
                Ok(Applied::Done)
            }
        }
    }
}

impl Saved {
    fn metadata(&self) -> Result<Metadata> {
        let Meta { last_log_id: applied, last_membership: membership } = self.meta.clone();
        Ok(Metadata { state: decode(&self.state)?, applied, membership, leaps: Vec::new() })
    }
}

#[derive(Clone, Copy)]
struct OnDisk {
    position: Option<Position>,
    bytes: u64,
}

#[derive(Clone)]
pub(crate) struct Machine {
    platform: Platform,
    mark: Arc<dyn FormatMark>,
    /// See [`Config::checks_invariants`](crate::Config::checks_invariants).
    checks_invariants: bool,
    metadata: Arc<Mutex<Metadata>>,
    /// Describes the snapshot on disk. The lock is held while that file is read or written.
    saved: Arc<tokio::sync::Mutex<OnDisk>>,
}

impl Machine {
    pub async fn open(
        platform: &Platform,
        mark: Arc<dyn FormatMark>,
        checks_invariants: bool,
    ) -> Result<Self> {
        let disk = platform.disk.clone();
        let load = move || match Saved::load(&*disk)? {
            Some(saved) => saved.metadata().map(|metadata| (metadata, saved.state.len() as u64)),
            None => Ok(Default::default()),
        };
        let (metadata, bytes) = platform.workers.io(load).await?;
        let saved = Arc::new(OnDisk { position: metadata.applied, bytes }.into());
        Ok(Self {
            platform: platform.clone(),
            mark,
            checks_invariants,
            metadata: Arc::new(Mutex::new(metadata)),
            saved,
        })
    }

    pub fn metadata(&self) -> MutexGuard<'_, Metadata> {
        self.metadata.lock()
    }

    /// Waits for any snapshot that is being saved, and gives the size of the one on disk.
    pub async fn snapshot_bytes(&self) -> u64 {
        self.saved.lock().await.bytes
    }

    /// Waits until there is no other handle, such as that of a snapshot still being built.
    pub async fn last_handle(self) {
        while Arc::strong_count(&self.saved) > 1 {
            tokio::time::sleep(timeouts::RAFT_POLL).await;
        }
    }

    /// Saves metadata as the snapshot on disk.
    pub(super) async fn save_metadata(&self, metadata: Metadata) -> io::Result<Snapshot> {
        let Metadata { state, applied, membership, .. } = metadata;
        let meta = Meta { last_log_id: applied, last_membership: membership };
        let snapshot = self.platform.workers.io(move || encode(&state)).await;
        self.save(meta.clone(), snapshot.clone()).await?;
        Ok(Snapshot { meta, snapshot })
    }

    async fn save(&self, meta: Meta, state: Bytes) -> io::Result<()> {
        format::adopt(&self.mark, &self.platform.workers).await?;
        let mut saved = self.saved.clone().lock_owned().await;
        // A snapshot that took long to build must not replace a newer one from the leader.
        if meta.last_log_id >= saved.position {
            let disk = self.platform.disk.clone();
            let now = OnDisk { position: meta.last_log_id, bytes: state.len() as u64 };
            // The lock goes with the write, which goes on if this call is cancelled.
            let save = move || Saved { meta, state }.save(&*disk).map(|()| *saved = now);
            self.platform.workers.io(save).await?;
        }
        Ok(())
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let metadata = self.metadata().clone();
        self.save_metadata(metadata).await
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<Position>, StoredMembershipOf<Types>)> {
        let metadata = self.metadata();
        Ok((metadata.applied, metadata.membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let result = self.metadata().apply(entry);
            if self.checks_invariants {
                self.metadata().state.assert_invariants();
            }
            if let Some(responder) = responder {
                responder.send(result);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &Meta, state: Bytes) -> io::Result<()> {
        let saved = Saved { meta: meta.clone(), state: state.clone() };
        let metadata =
            self.platform.workers.io(move || saved.metadata()).await.map_err(io::Error::other)?;
        self.save(meta.clone(), state).await?;
        *self.metadata() = metadata;
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let (_saved, disk) = (self.saved.lock().await, self.platform.disk.clone());
        let saved = self.platform.workers.io(move || Saved::load(&*disk)).await;
        Ok(saved
            .map_err(io::Error::other)?
            .map(|saved| Snapshot { meta: saved.meta, snapshot: saved.state }))
    }
}
