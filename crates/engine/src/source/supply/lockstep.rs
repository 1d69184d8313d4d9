//! Keeping a striped shard's three sharers in step, so that its holder reads the source once for all.
//!
//! They make its bricks in the same order, and take [turns](super::turns) with the job's other
//! shards. A sharer that is a whole window ahead of another waits. If the window does not move, or
//! the other is slow or silent, it goes on without that *laggard*.
//!
//! In a long stage they also wait for a sharer that restarts, and then for it to catch up. They would
//! otherwise need a second reading for the rest of the shard, and meanwhile they have other shards.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::join, stream::FuturesUnordered};
use halocline_core::{Digest, NodeId, Peer};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, watch},
    time::{Instant, sleep_until},
};

use super::ShardTurns;
use crate::{local::LocalNode, timeouts, wire::GetStretch};

/// The stretches by which one sharer may be ahead of another, for each slot.
const WINDOW: usize = 32;
/// The same while the holder is short of memory.
const NARROW_WINDOW: usize = 4;
/// How long sharers wait for one that takes nothing.
const PATIENCE: Duration = Duration::from_secs(2);
/// The same for keepers that have had later stretches than those that are kept for them.
const CROSSING: Duration = Duration::from_millis(300);
/// The stretches of which a holder remembers who has had them.
const REMEMBERED: usize = 4096;

/// One sharer's part in that, for one shard.
pub struct Lockstep {
    pub holder: Peer,
    /// The holder, and then the keepers that take from it.
    pub(super) sharers: Vec<NodeId>,
    /// At the holder's disk, or at a keeper's link.
    turns: Arc<ShardTurns>,
    slots: usize,
    /// For the bricks whose passes are running, and for as many that are being prepared.
    running: Arc<Semaphore>,
    next: Semaphore,
    /// They are not waited for, until they ask for a stretch that is still in the cache. It counts
    /// as changed whenever a sharer takes a stretch.
    laggards: watch::Sender<BTreeSet<NodeId>>,
    given: Mutex<Given>,
    absence: Mutex<Absence>,
}

#[derive(Default)]
struct Absence {
    /// How long a sharer that has stopped is waited for.
    patience: Duration,
    /// Since when the holder has given this keeper nothing.
    since: Option<Instant>,
}

/// Which sharers have lately been given each stretch.
#[derive(Default)]
struct Given {
    takers: BTreeMap<Digest, Vec<NodeId>>,
    oldest_first: VecDeque<Digest>,
    /// By sharer, when it last asked for one that had left the cache.
    stirred: BTreeMap<NodeId, Instant>,
    /// Whether the holder is making again what its keepers have passed.
    is_holder_behind: bool,
}

/// One brick's right to run.
pub type Slot = OwnedSemaphorePermit;

impl Lockstep {
    /// Its sharers each make so many of the shard's bricks at a time.
    pub fn new(holder: Peer, keepers: &[NodeId], slots: usize, turns: ShardTurns) -> Self {
        Self {
            sharers: [&[holder.id], keepers].concat(),
            holder,
            turns: turns.into(),
            slots,
            running: Semaphore::new(slots).into(),
            next: Semaphore::new(slots),
            laggards: watch::Sender::default(),
            given: Mutex::default(),
            absence: Mutex::default(),
        }
    }

    /// Whether a node shares its reading with any other.
    pub fn has_company_for(&self, node: NodeId) -> bool {
        self.sharers.len() > 1 && self.sharers.contains(&node)
    }

    pub(super) fn turns(&self) -> Arc<ShardTurns> {
        self.turns.clone()
    }

    /// Prepares a brick while the one before it runs, and waits for that to end. Bricks get their
    /// slots in the order of these calls.
    pub async fn enter<T>(&self, preparing: impl Future<Output = T>) -> (Slot, T) {
        let _next = self.next.acquire().await;
        let (slot, prepared) = join(self.running.clone().acquire_owned(), preparing).await;
        (slot.expect("lanes are never closed"), prepared)
    }

    /// Says how long a sharer that has stopped is to be waited for.
    pub fn set_patience(&self, patience: Duration) {
        self.absence.lock().patience = patience;
    }

    /// Notes on a keeper whether the holder has given it a stretch, and says whether to ask again.
    pub(super) fn note_reply(&self, is_given: bool) -> bool {
        let Absence { patience, since } = &mut *self.absence.lock();
        *since = (!is_given).then(|| since.unwrap_or_else(Instant::now));
        since.is_some_and(|it| it.elapsed() < *patience)
    }

    /// Whether a holder that does not answer may only be restarting.
    pub(super) fn awaits_holder(&self) -> bool {
        let Absence { patience, since } = *self.absence.lock();
        since.map_or(Duration::ZERO, |it| it.elapsed()) < patience
    }

    /// Waits no more for the keepers.
    pub fn dismiss_keepers(&self) {
        self.dismiss(&self.sharers[1..]);
    }

    fn dismiss(&self, sharers: &[NodeId]) {
        self.laggards
            .send_if_modified(|all| sharers.iter().filter(|&&it| all.insert(it)).count() > 0);
    }

    /// Notes that a sharer has taken a stretch, and whether that `was_kept` for it.
    pub(super) fn note_taken(&self, call: &GetStretch, was_kept: bool) {
        let key = Digest::of_value(&call.stretch);
        let Given { takers, oldest_first, is_holder_behind, .. } = &mut *self.given.lock();
        *is_holder_behind &= !(was_kept && call.taker == self.holder.id);
        let had_it = takers.entry(key).or_insert_with(|| {
            oldest_first.push_back(key);
            Vec::new()
        });
        let is_repeat = had_it.contains(&call.taker);
        had_it.extend((!is_repeat).then_some(call.taker));
        if oldest_first.len() > REMEMBERED {
            oldest_first.pop_front().inspect(|oldest| drop(takers.remove(oldest)));
        }
        let is_back = was_kept || is_repeat;
        self.laggards.send_modify(|all| all.retain(|&it| !(is_back && it == call.taker)));
    }

    /// Waits, on the holder, until a sharer is not too far ahead to have a further stretch read. It
    /// leaves those of the call's sharers for which that is to be kept.
    pub(super) async fn admit(&self, local: &LocalNode, call: &mut GetStretch) {
        let is_last = {
            let Given { takers, stirred, is_holder_behind, .. } = &mut *self.given.lock();
            let had_it = match *is_holder_behind && call.taker == self.holder.id {
                true => Some(&self.sharers),
                false => takers.get(&Digest::of_value(&call.stretch)),
            };
            call.sharers.retain(|it| had_it.is_none_or(|had_it| !had_it.contains(it)));
            stirred.extend(had_it.map(|_| (call.taker, Instant::now())));
            call.sharers.iter().all(|&it| it == call.taker)
        };
        if !is_last && !self.await_room(local, call).await {
            call.sharers.clear();
        }
    }

    /// False if the others have had the stretch, since the caller is a laggard or has restarted.
    async fn await_room(&self, local: &LocalNode, call: &GetStretch) -> bool {
        let (cache, shard) = (&local.stretches, call.stretch.shard);
        let (mut changes, mut moved) = (self.laggards.subscribe(), Instant::now());
        let mut awaited_before = Vec::new();
        loop {
            let laggards = changes.borrow_and_update().clone();
            let awaited = cache.awaited(call.run, shard);
            let window = if cache.shrink() { NARROW_WINDOW } else { WINDOW };
            let is_behind = self.given.lock().is_holder_behind && call.taker == self.holder.id;
            if is_behind || laggards.contains(&call.taker) {
                return false;
            } else if awaited.len() < window * self.slots || cache.has(&call.stretch) {
                return true;
            }
            let behind = Vec::from_iter(awaited[0].iter().copied());
            let is_gone =
                |&sharer: &NodeId| laggards.contains(&sharer) || local.peers.is_slow(sharer);
            let mut gone = Vec::from_iter(behind.iter().copied().filter(is_gone));
            let is_crossed = self.is_crossed(&awaited);
            if std::mem::replace(&mut awaited_before, awaited) != awaited_before {
                moved = Instant::now();
            }
            let (stirred, restart) = (self.last_stirred(&behind), self.absence.lock().patience);
            let deadline = stirred.map_or(moved, |it| it.max(moved)) + PATIENCE.max(restart);
            if gone.is_empty() {
                gone = tokio::select! {
                    biased;
                    _ = changes.changed() => continue,
                    Some(sharer) = first_silent(local, &behind), if restart.is_zero() => vec![sharer],
                    () = sleep_until(moved + CROSSING), if is_crossed => {
                        self.given.lock().is_holder_behind = true;
                        cache.forget(call.run, |of, sharer| of == shard && sharer != self.holder.id);
                        continue;
                    }
                    // They may have linked those bricks, and so never ask for them.
                    () = sleep_until(deadline) => behind,
                };
            }
            cache.forget(call.run, |of, sharer| of == shard && gone.contains(&sharer));
            gone.retain(|&sharer| sharer != call.taker);
            self.dismiss(&gone);
        }
    }

    /// Whether the holder and a keeper each have yet to take what the other has had. That happens once the
    /// holder has restarted, and no longer knows what its keepers have passed.
    fn is_crossed(&self, awaited: &[BTreeSet<NodeId>]) -> bool {
        let lags = |one, other| awaited.iter().any(|it| it.contains(one) && !it.contains(other));
        self.sharers[1..].iter().any(|it| lags(it, &self.holder.id) && lags(&self.holder.id, it))
    }

    fn last_stirred(&self, sharers: &[NodeId]) -> Option<Instant> {
        let given = self.given.lock();
        sharers.iter().filter_map(|sharer| given.stirred.get(sharer).copied()).max()
    }
}

/// The first of some sharers to fall silent. None if there is none but this node.
async fn first_silent(local: &LocalNode, sharers: &[NodeId]) -> Option<NodeId> {
    let members = local.catalog.members();
    let mut silences = FuturesUnordered::new();
    for peer in members.iter().map(|member| &member.peer) {
        if peer != local.me() && sharers.contains(&peer.id) {
            let silence = local.peers.silence_unless_known(peer, timeouts::HEDGE_SILENCE);
            silences.push(silence.map(|()| peer.id));
        }
    }
    silences.next().await
}
