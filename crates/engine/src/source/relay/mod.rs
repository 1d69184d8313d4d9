//! One reading of a striped shard's source for all three of its voters.
//!
//! Keepers seldom have the source, so the holder's [feed] reads each *stretch* of tiles for them all.
//! They make its bricks in the same order, and at the same [pace] as the job's other shards.
//!
//! None of this can change an answer. Tiles are checked when they are decoded, and a voter that gets
//! nothing here uses any other copy. So nobody waits here for a node that is known to be slow.

mod feed;
mod pace;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{RemoteHandle, join},
};
use halocline_core::Peer;
use halocline_platform::Account;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::sleep,
};

pub use self::{
    feed::Feed,
    pace::{Pace, Turns},
};
use crate::{
    local::{LocalNode, PRODUCER_BYTES},
    timeouts,
    wire::{GetRelayed, Relayed, RunId, STRETCH_BYTES},
};

/// The stretches that one pass has on their way.
pub const STRETCHES_AHEAD: usize = 4;
/// How long voters wait for one that takes nothing.
const PATIENCE: Duration = Duration::from_secs(2);

/// How one voter gets one shard's source.
pub struct Relay {
    holder: Holder,
    /// For the bricks whose passes are running, and for as many that are being prepared.
    lanes: Arc<Semaphore>,
    next: Semaphore,
}

/// The node that reads it.
pub enum Holder {
    Here(Box<Feed>),
    There { run: RunId, peer: Peer, pace: Pace },
}

/// One brick's right to take from a relay.
pub type Lane = OwnedSemaphorePermit;

impl Relay {
    pub fn new(holder: Holder, lanes: usize) -> Self {
        Self { holder, lanes: Semaphore::new(lanes).into(), next: Semaphore::new(lanes) }
    }

    /// None unless this node is the holder.
    pub fn feed(&self) -> Option<&Feed> {
        match &self.holder {
            Holder::Here(feed) => Some(feed),
            Holder::There { .. } => None,
        }
    }

    /// What one pass holds, beyond what any pass may read ahead.
    pub fn memory_bytes(&self) -> u64 {
        STRETCHES_AHEAD as u64 * STRETCH_BYTES - PRODUCER_BYTES / 2
    }

    /// Prepares a brick while the one before it runs, and waits for that to end. Bricks get their
    /// lanes in the order of these calls.
    pub async fn enter<T>(&self, preparing: impl Future<Output = T>) -> (Lane, T) {
        let _next = self.next.acquire().await;
        let (lane, prepared) = join(self.lanes.clone().acquire_owned(), preparing).await;
        (lane.expect("lanes are never closed"), prepared)
    }

    /// A stretch's stored tiles, unchecked. None if the holder cannot give them in good time.
    pub async fn get(
        &self,
        local: &LocalNode,
        stretch: Relayed,
        account: &Account,
    ) -> Option<Vec<Bytes>> {
        let (peers, taker) = (&local.peers, local.me().id);
        let (run, holder, pace) = match &self.holder {
            Holder::Here(feed) => return feed.take(stretch, taker).await.ok(),
            Holder::There { peer, .. } if peers.is_silent(peer, timeouts::CALL_SILENCE) => {
                return None;
            }
            Holder::There { run, peer, pace } => (*run, peer, pace),
        };
        // Like shared reading, it is not throttled: three stretches at a time would leave the link idle.
        let asking = async {
            tokio::select! {
                biased;
                reply = peers.send(holder, GetRelayed { run, stretch, taker }, Some(account)) => reply.map_err(drop),
                () = peers.silence(holder, timeouts::CALL_SILENCE) => Err(()),
                () = sleep(PATIENCE + timeouts::SLOW_READ) => Err(()),
            }
        };
        tokio::select! {
            biased;
            () = peers.slowness(holder.id) => None,
            tiles = pace.in_turn(asking) => tiles.ok(),
        }
    }
}

/// Runs some work on a task of its own, until its handle is dropped.
pub fn spawn<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> RemoteHandle<T> {
    let (work, handle) = work.remote_handle();
    tokio::spawn(work);
    handle
}
