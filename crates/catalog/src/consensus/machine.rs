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
use serde::{Deserialize, Serialize};

use crate::{
    codec::{decode, encode},
    files,
    raft::{Entry, Meta, Position, Types},
    state::{Applied, State},
    timeouts,
};

pub(super) const NAME: &str = "snapshot";

pub(super) type Snapshot = SnapshotOf<Types, Bytes>;

/// The catalog as of one position in the log.
#[derive(Clone, Default)]
pub(crate) struct Replica {
    pub state: State,
    pub applied: Option<Position>,
    pub membership: StoredMembershipOf<Types>,
}

impl Replica {
    pub(super) fn apply(&mut self, entry: Entry) -> Result<Applied> {
        self.applied = Some(entry.log_id);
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

#[derive(Serialize, Deserialize)]
struct Saved {
    meta: Meta,
    state: Bytes,
}

impl Saved {
    fn replica(&self) -> Result<Replica> {
        let Meta { last_log_id: applied, last_membership: membership } = self.meta.clone();
        Ok(Replica { state: decode(&self.state)?, applied, membership })
    }
}

#[derive(Clone)]
pub(crate) struct Machine {
    platform: Platform,
    replica: Arc<Mutex<Replica>>,
    /// The position and size of the snapshot on disk. Held while that file is used.
    saved: Arc<tokio::sync::Mutex<(Option<Position>, u64)>>,
}

impl Machine {
    pub async fn open(platform: &Platform) -> Result<Self> {
        let disk = platform.disk.clone();
        let load = move || match files::load::<Saved>(&*disk, NAME)? {
            Some(saved) => saved.replica().map(|replica| (replica, saved.state.len() as u64)),
            None => Ok(Default::default()),
        };
        let (replica, bytes) = platform.workers.io(load).await?;
        let saved = Arc::new((replica.applied, bytes).into());
        Ok(Self { platform: platform.clone(), replica: Arc::new(Mutex::new(replica)), saved })
    }

    pub fn replica(&self) -> MutexGuard<'_, Replica> {
        self.replica.lock()
    }

    /// Waits for any snapshot that is being saved, and gives the size of the one on disk.
    pub async fn snapshot_bytes(&self) -> u64 {
        self.saved.lock().await.1
    }

    /// Waits until there is no other handle, such as that of a snapshot still being built.
    pub async fn last_handle(self) {
        while Arc::strong_count(&self.saved) > 1 {
            tokio::time::sleep(timeouts::RAFT_POLL).await;
        }
    }

    /// Saves a replica as the snapshot on disk.
    pub(super) async fn save_replica(&self, replica: Replica) -> io::Result<Snapshot> {
        let Replica { state, applied, membership } = replica;
        let meta = Meta { last_log_id: applied, last_membership: membership };
        let snapshot = self.platform.workers.io(move || encode(&state)).await;
        self.save(meta.clone(), snapshot.clone()).await?;
        Ok(Snapshot { meta, snapshot })
    }

    async fn save(&self, meta: Meta, state: Bytes) -> io::Result<()> {
        let mut saved = self.saved.lock().await;
        // One that took long to build must not replace a newer one from the leader.
        if meta.last_log_id >= saved.0 {
            let (disk, now) = (self.platform.disk.clone(), (meta.last_log_id, state.len() as u64));
            self.platform
                .workers
                .io(move || files::save(&*disk, NAME, &Saved { meta, state }))
                .await?;
            *saved = now;
        }
        Ok(())
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let replica = self.replica().clone();
        self.save_replica(replica).await
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<Position>, StoredMembershipOf<Types>)> {
        let replica = self.replica();
        Ok((replica.applied, replica.membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let result = self.replica().apply(entry);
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
        let replica =
            self.platform.workers.io(move || saved.replica()).await.map_err(io::Error::other)?;
        self.save(meta.clone(), state).await?;
        *self.replica() = replica;
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let (_saved, disk) = (self.saved.lock().await, self.platform.disk.clone());
        let saved = self.platform.workers.io(move || files::load::<Saved>(&*disk, NAME)).await;
        Ok(saved
            .map_err(io::Error::other)?
            .map(|saved| Snapshot { meta: saved.meta, snapshot: saved.state }))
    }
}
