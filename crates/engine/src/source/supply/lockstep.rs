//! Keeping a striped shard's three voters in step, so that its holder reads the source once for all.
//!
//! They make its bricks in the same order, and at the same [pace](super::pace) as the job's other
//! shards. A voter that is a whole window ahead of another waits. If the window does not move, or
//! the other is slow or silent, it goes on without that *laggard*.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::join, stream::FuturesUnordered};
use halocline_core::{NodeId, Peer};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, watch},
    time::{Instant, sleep_until},
};

use super::Pace;
use crate::{local::LocalNode, timeouts, wire::GetStretch};

/// The stretches by which one voter may be ahead of another, for each lane.
const WINDOW: usize = 32;
/// The same while the holder is short of memory.
const NARROW_WINDOW: usize = 4;
/// How long voters wait for one that takes nothing.
const PATIENCE: Duration = Duration::from_secs(2);

/// One voter's part in that, for one shard.
pub struct Lockstep {
    pub holder: Peer,
    /// The holder, and then the keepers that take from it.
    pub(super) voters: Vec<NodeId>,
    /// At the holder's disk, or at a keeper's link.
    pace: Arc<Pace>,
    lanes: usize,
    /// For the bricks whose passes are running, and for as many that are being prepared.
    running: Arc<Semaphore>,
    next: Semaphore,
    /// They are not waited for, until they ask for a stretch that is still in the cache. It counts
    /// as changed whenever a voter takes a stretch.
    laggards: watch::Sender<BTreeSet<NodeId>>,
}

/// One brick's right to run.
pub type Lane = OwnedSemaphorePermit;

impl Lockstep {
    /// Its voters each make so many of the shard's bricks at a time.
    pub fn new(holder: Peer, keepers: &[NodeId], lanes: usize, pace: Pace) -> Self {
        Self {
            voters: [&[holder.id], keepers].concat(),
            holder,
            pace: pace.into(),
            lanes,
            running: Semaphore::new(lanes).into(),
            next: Semaphore::new(lanes),
            laggards: watch::Sender::default(),
        }
    }

    /// Whether a node shares its reading with any other.
    pub fn has_company_for(&self, node: NodeId) -> bool {
        self.voters.len() > 1 && self.voters.contains(&node)
    }

    pub(super) fn pace(&self) -> Arc<Pace> {
        self.pace.clone()
    }

    /// Prepares a brick while the one before it runs, and waits for that to end. Bricks get their
    /// lanes in the order of these calls.
    pub async fn enter<T>(&self, preparing: impl Future<Output = T>) -> (Lane, T) {
        let _next = self.next.acquire().await;
        let (lane, prepared) = join(self.running.clone().acquire_owned(), preparing).await;
        (lane.expect("lanes are never closed"), prepared)
    }

    /// Waits no more for the keepers.
    pub fn dismiss_keepers(&self) {
        self.dismiss(&self.voters[1..]);
    }

    fn dismiss(&self, voters: &[NodeId]) {
        self.laggards
            .send_if_modified(|all| voters.iter().filter(|&&it| all.insert(it)).count() > 0);
    }

    /// Notes that a voter has taken a stretch, and whether that `was_kept` for it.
    pub(super) fn note_taken(&self, voter: NodeId, was_kept: bool) {
        self.laggards.send_modify(|all| all.retain(|&it| !(was_kept && it == voter)));
    }

    /// Waits, on the holder, until a voter is not too far ahead to have a further stretch read. False
    /// if it is a laggard, whose stretch the others have had.
    pub(super) async fn admit(&self, local: &LocalNode, call: &GetStretch) -> bool {
        let (cache, shard) = (&local.stretches, call.stretch.shard);
        let (mut changes, mut deadline) = (self.laggards.subscribe(), Instant::now() + PATIENCE);
        let mut awaited_before = Vec::new();
        loop {
            let laggards = changes.borrow_and_update().clone();
            let awaited = cache.awaited(call.run, shard);
            let window = if cache.is_overfull(&local.memory) { NARROW_WINDOW } else { WINDOW };
            if laggards.contains(&call.taker) {
                return false;
            } else if awaited.len() < window * self.lanes || cache.has(&call.stretch) {
                return true;
            }
            let behind = Vec::from_iter(awaited[0].iter().copied());
            let is_gone = |&voter: &NodeId| laggards.contains(&voter) || local.peers.is_slow(voter);
            let mut gone = Vec::from_iter(behind.iter().copied().filter(is_gone));
            if std::mem::replace(&mut awaited_before, awaited) != awaited_before {
                deadline = Instant::now() + PATIENCE;
            }
            if gone.is_empty() {
                gone = tokio::select! {
                    biased;
                    _ = changes.changed() => continue,
                    Some(voter) = first_silent(local, &behind) => vec![voter],
                    // They may have linked those bricks, and so never ask for them.
                    () = sleep_until(deadline) => behind,
                };
            }
            cache.forget(call.run, |of, voter| of == shard && gone.contains(&voter));
            gone.retain(|&voter| voter != call.taker);
            self.dismiss(&gone);
        }
    }
}

/// The first of some voters to fall silent. None if there is none but this node.
async fn first_silent(local: &LocalNode, voters: &[NodeId]) -> Option<NodeId> {
    let members = local.catalog.members();
    let mut silences = FuturesUnordered::new();
    for peer in members.iter().map(|member| &member.peer) {
        if peer != local.me() && voters.contains(&peer.id) {
            let silence = local.peers.silence_unless_known(peer, timeouts::HEDGE_SILENCE);
            silences.push(silence.map(|()| peer.id));
        }
    }
    silences.next().await
}
