//! The supply: how the passes of a large job get stored tiles, so that each is read once.
//!
//! A pass cuts its tiles into *stretches*, and keeps a [window](Window) of them on their way. One
//! request names a stretch. Its *supplier* follows from that name and the nodes that have copies
//! ([`sharers`]). The supplier reads it for whoever asks first, or rebuilds it, and keeps it in its
//! [cache](Cache) until the other workers have it.
//!
//! A node that has a copy asks another only while that [pays](thrift), and its [link] has a turn
//! before its disk has time to spare. Nobody waits for another worker, so one that is far ahead or
//! behind costs only a further read. The exception is a stripe, whose workers keep in [step](Lockstep).
//!
//! None of this can change an answer. Tiles are checked when they are decoded, and a pass gets any
//! that is wrong or missing from its own disk, or as any reader would.

mod cache;
mod link;
mod lockstep;
mod sharers;
mod thrift;
mod turns;
mod window;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Weak},
};

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, future::RemoteHandle};
use halocline_core::{Peer, Result, ShardId, ensure};
use halocline_platform::{Access, Account};
use halocline_store::{Contents, Entry, Extents, Load};
use parking_lot::Mutex;
use tokio::sync::{self, MutexGuard, OnceCell};

use self::{cache::Tiles, link::Link, thrift::Thrift};
pub use self::{
    cache::{Cache, Pinned},
    lockstep::{Lockstep, Slot},
    sharers::Sharers,
    turns::{ShardTurns, Turns},
    window::Window,
};
use super::run::{do_errand, encoded};
use crate::{
    local::{LocalNode, Sharing},
    timeouts,
    wire::{Errand, GetStretch, Named, Need, RunId, STRETCH_BYTES, StretchName},
};

/// The bricks that stay open for other nodes, besides two for each core.
const OPEN_BRICKS: usize = 32;
/// The most bricks of which a run remembers that it has passed them.
const PASSED_BRICKS: usize = 4096;

/// While the cores are the limit, a run keeps its [backlog](Load::backlog) at a disk this long.
const LONE_BACKLOG: f64 = 4.0;

/// A brick in a shard.
type BrickName = (ShardId, Entry);

/// One run's part in the supply, on one node.
pub struct Supply {
    local: LocalNode,
    run: RunId,
    /// The run's nodes, in the same order on each of them.
    nodes: Vec<Peer>,
    /// How its sources are opened.
    access: Access,
    open: Mutex<OpenBricks>,
    thrift: Thrift,
    link: Link,
    /// What the disks had moved when the run began.
    disk_bytes_before: u64,
    /// By disk, the queues of those that wait for it to have time to spare, to be idle, and to be the limit.
    disk_queues: Vec<[sync::Mutex<()>; 3]>,
}

/// Opening a brick waits for the disk's whole queue, so it is done once for many stretches.
#[derive(Default)]
struct OpenBricks {
    /// Those that passes have open, or have lately closed.
    of_passes: BTreeMap<BrickName, Weak<Extents>>,
    /// Those that only other nodes have wanted, oldest first.
    of_peers: VecDeque<(BrickName, Arc<OnceCell<Arc<Extents>>>)>,
    /// Those of passes that have yet to begin, and would load them whole if they read alone.
    unread: Vec<Weak<Extents>>,
}

impl Supply {
    /// For a run in which each node goes through about so many bytes.
    pub fn new(local: &LocalNode, run: RunId, nodes: &[Peer], access: Access, bytes: u64) -> Self {
        let (workers, verdict) = (local.workers(), local.were_disks_fast.clone());
        Self {
            local: local.clone(),
            run,
            nodes: nodes.into(),
            access,
            open: Mutex::default(),
            thrift: Thrift::new(&local.platform.disk_meter, workers.cores(), verdict, bytes),
            link: Link::new(workers.cores()),
            disk_bytes_before: local.platform.disk_meter.load().bytes,
            disk_queues: (0..workers.disks()).map(|_| <_>::default()).collect(),
        }
    }

    /// See [`Outlook::has_substitutes`](crate::wire::Outlook::has_substitutes).
    pub fn note_substitutes(&self, has_substitutes: bool) {
        self.link.set_wanted(has_substitutes);
    }

    /// Gives a worker a stretch of which this node is the supplier. Its tiles are unchecked.
    pub async fn give(
        &self,
        mut call: GetStretch,
        lockstep: Option<&Lockstep>,
        account: &Account,
    ) -> Result<Vec<Bytes>> {
        let is_bounded = call.need != Need::InStep || lockstep.is_some();
        ensure!(is_bounded, Unavailable, "this node does not hold that shard");
        let kept = self.local.stretches.find(&call);
        let (was_kept, mut room) = (kept.is_some(), None);
        let tiles = if let Some(tiles) = kept {
            tiles
        } else if let Some(errand) = &call.errand {
            self.rebuild(&call, errand, account)
        } else {
            self.accept(&mut call)?;
            let extents = self.open((call.stretch.shard, call.stretch.entry), account).await?;
            if let Some(lockstep) = lockstep {
                lockstep.admit(&self.local, &mut call).await;
            }
            // The cache counts only what it keeps for others.
            if call.need == Need::Plain && call.taker != self.local.me().id {
                let bytes = extents.stretch(&call.stretch.tiles, account)?.memory_bytes();
                room = Some(self.local.memory.replies.reserve_share(account.share, bytes).await?);
            }
            self.read(&call, &extents, lockstep.map(Lockstep::turns), account)?
        };
        lockstep.inspect(|it| it.note_taken(&call, was_kept));
        let mut tiles = tiles.await?;
        if let (Some(room), Some(last)) = (room, tiles.last_mut()) {
            *last = room.for_at_most(timeouts::REPLY_SENDING).attach(last.clone());
        }
        Ok(if call.need == Need::Notice { Vec::new() } else { tiles })
    }

    /// Refuses to read for a worker that has a copy, unless that spares the disks. The one that is
    /// ahead thus reads more, which keeps them together.
    fn accept(&self, call: &mut GetStretch) -> Result<()> {
        let (local, me) = (&self.local, self.local.me().id);
        ensure!(call.need != Need::Sparing, Unavailable, "a stretch has left the cache");
        if call.need == Need::Notice {
            let brick = (call.stretch.shard, call.stretch.entry);
            let has_passed =
                self.open.lock().of_passes.get(&brick).is_some_and(|it| it.strong_count() == 0);
            call.sharers.retain(|&sharer| sharer != me || !has_passed);
            let is_behind = !has_passed && local.stretches.is_far_ahead_of(me, self.run);
            ensure!(!is_behind, Unavailable, "this sharer is too far behind");
        }
        Ok(())
    }

    /// A brick's index, if the brick is open.
    pub fn contents(&self, brick: BrickName) -> Option<Contents> {
        Some(self.open.lock().of_passes.get(&brick)?.upgrade()?.contents().clone())
    }

    /// Queues the reading of a stretch, unless it is in the cache. Without `turns` it does so at once.
    fn read(
        &self,
        call: &GetStretch,
        extents: &Extents,
        turns: Option<Arc<ShardTurns>>,
        account: &Account,
    ) -> Result<Tiles> {
        let (stretch, store) = (extents.stretch(&call.stretch.tiles, account)?, &self.local.store);
        let bytes = stretch.memory_bytes();
        Ok(self.local.stretches.get(call, bytes, || match turns {
            None => store.read_stretch(stretch).boxed(),
            Some(turns) => {
                let store = store.clone();
                let reading = async move { store.read_stretch(stretch).await };
                spawn(async move { turns.in_turn(reading).await }).boxed()
            }
        }))
    }

    /// Starts to fetch or rebuild a stretch that this node lacks, unless it is in the cache.
    fn rebuild(&self, call: &GetStretch, errand: &Errand, account: &Account) -> Tiles {
        let StretchName { shard, entry, tiles } = call.stretch.clone();
        let wanted = (shard, Named::Entry(entry), tiles);
        let fetching =
            do_errand(self.local.clone(), wanted, errand.clone(), account.clone()).map_ok(encoded);
        self.local.stretches.get(call, STRETCH_BYTES, || spawn(fetching).boxed())
    }

    /// Lets other nodes' requests use a brick that a pass has open.
    pub(super) fn note_open(&self, brick: BrickName, extents: &Arc<Extents>) {
        let of_passes = &mut self.open.lock().of_passes;
        if of_passes.len() >= PASSED_BRICKS {
            of_passes.retain(|_, it| it.strong_count() > 0);
        }
        of_passes.insert(brick, Arc::downgrade(extents));
    }

    async fn open(
        &self,
        brick @ (shard, entry): BrickName,
        account: &Account,
    ) -> Result<Arc<Extents>> {
        let (store, access, account) = (&self.local.store, self.access, account.clone());
        ensure!(store.has(shard, entry), Unavailable, "a replica's copy is damaged or missing");
        let opening = {
            let OpenBricks { of_passes, of_peers, .. } = &mut *self.open.lock();
            if let Some(extents) = of_passes.get(&brick).and_then(Weak::upgrade) {
                return Ok(extents);
            }
            let known = of_peers.iter().position(|(open, _)| *open == brick);
            let opening =
                known.and_then(|at| of_peers.remove(at)).map(|it| it.1).unwrap_or_default();
            of_peers.push_back((brick, opening.clone()));
            if of_peers.len() > OPEN_BRICKS + 2 * self.local.workers().cores() {
                of_peers.pop_front();
            }
            opening
        };
        let open = || {
            store.blocking(move |it| {
                Ok(it.open_brick(shard, entry, access, &account)?.extents().into())
            })
        };
        opening.get_or_try_init(open).await.cloned()
    }

    /// Notes a brick that is worth loading into the page cache, should the disks prove to be fast.
    fn note_unread(&self, extents: &Arc<Extents>) {
        let unread = &mut self.open.lock().unread;
        unread.retain(|it| it.strong_count() > 0);
        unread.push(Arc::downgrade(extents));
    }

    /// Loading whole files is the cheapest way into the page cache, and later out of it.
    fn preload_if_fast(&self) {
        if self.is_disk_fast() {
            let unread = std::mem::take(&mut self.open.lock().unread);
            unread.iter().filter_map(Weak::upgrade).for_each(|it| _ = it.preload());
        }
    }

    fn is_disk_fast(&self) -> bool {
        self.local.settings.sharing != Sharing::Always && self.thrift.is_disk_fast()
    }

    /// Whether the link can relieve the disks.
    fn is_link_useful(&self) -> bool {
        let platform = &self.local.platform;
        let inflow = || platform.network.inflows().values().map(|it| it.rate).sum();
        self.local.settings.sharing == Sharing::Always
            || (!self.thrift.is_link_slow(&self.link, inflow)
                && !self
                    .link
                    .is_better_left(platform.disk_meter.load().bytes - self.disk_bytes_before))
    }

    /// Waits until the disks hold work up. If one runs short of work before that, the error is as from
    /// [`Self::spare_time`]. As a run starts they hold up nothing, and its first bricks would all be read alone.
    async fn until_disk_bound(&self, disk: usize, job: u64) -> Result<(), MutexGuard<'_, ()>> {
        let (mut load, is_forced) =
            (self.local.store.load(), self.local.settings.sharing == Sharing::Always);
        if is_forced || load.borrow().is_disk_bound() {
            return Ok(());
        }
        let first = self.disk_queues[disk][2].lock().await;
        drop(load.wait_for(|it| it.is_disk_bound() || it.backlog(job, disk) < LONE_BACKLOG).await);
        if load.borrow().is_disk_bound() { Ok(()) } else { Err(first) }
    }

    /// Waits until a disk is running out of work, or with `until_idle` has none. Queue a read before
    /// dropping the result, so that the next in line sees it.
    async fn spare_time(
        &self,
        disk: usize,
        until_idle: bool,
        account: &Account,
    ) -> MutexGuard<'_, ()> {
        let first = self.disk_queues[disk][usize::from(until_idle)].lock().await;
        let (job, priority) = (account.share.job, account.priority());
        let is_spare = |load: &Load| {
            // Time that other jobs can use is not spare, except to a job that goes ahead of them.
            let goes_ahead = priority.is_small() || priority.is_medium();
            let others = if goes_ahead { 0.0 } else { load.backlog_besides(job, disk) };
            let backlog = load.backlog(job, disk) + others;
            if until_idle { backlog == 0.0 } else { backlog < 1.0 }
        };
        drop(self.local.store.load().wait_for(is_spare).await);
        first
    }
}

impl Drop for Supply {
    fn drop(&mut self) {
        self.local.stretches.forget(self.run, |_, _| true);
    }
}

fn stored_bytes(tiles: &[Bytes]) -> u64 {
    tiles.iter().map(|tile| tile.len() as u64).sum()
}

/// Runs some work on a task of its own, until its handle is dropped.
pub fn spawn<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> RemoteHandle<T> {
    let (work, handle) = work.remote_handle();
    tokio::spawn(work);
    handle
}
