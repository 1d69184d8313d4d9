//! Streaming one brick through the cores and onto the disk, a few tiles at a time.

use std::{
    future::poll_fn,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use halocline_core::{DType, Digest, Layout, Region, Result, ShardId, Tiling};
use halocline_platform::Account;
use halocline_store::{Brick, Buffer, Draft, Entry, Inheritance, Key, Packer, RimCutter, Size};
use tokio::sync::SemaphorePermit;

use super::{LocalNode, RimPart, turns::Work};
use crate::wire::RimOrder;

/// Tiles in the shortest turn on a core. Another job never waits longer than that, about a millisecond.
pub const STEP_TILES: usize = 12;
/// The tiles, the state and the bytes read ahead that one producer holds.
pub const PRODUCER_BYTES: u64 = 6 << 20;

/// What a new brick is to be like.
#[derive(Clone)]
pub struct Form {
    pub dtype: DType,
    pub tiling: Tiling,
    pub rim: Option<RimOrder>,
}

/// Makes a brick's tiles, in whatever order suits it.
pub trait Producer: Send + 'static {
    /// Does about one tile's work, and adds at most one tile. False once nothing is left.
    fn advance(&mut self, packer: &mut Packer) -> Result<bool>;

    /// Waits, off the cores, for any tile that [`advance`](Self::advance) has found not to be at hand.
    fn poll_ready(&mut self, _context: &mut Context) -> Poll<Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// The tiles that it will not make, since an earlier brick has them. Asked once, at the start.
    fn inheritance(&mut self) -> Option<Inheritance> {
        None
    }

    /// See [`halocline_store::Contents::slabs`]. Asked once, at the start.
    fn slab_keys(&mut self) -> Vec<Digest> {
        Vec::new()
    }

    /// About the most memory that it will hold.
    fn memory_bytes(&self) -> u64 {
        PRODUCER_BYTES
    }

    /// See [`halocline_store::Contents::total_hashes`].
    fn total_hashes(&self) -> Vec<Digest> {
        Vec::new()
    }
}

/// The same as [`Producer::poll_ready`], for work that writes nothing.
pub type PollReady<S> = fn(&mut S, &mut Context) -> Poll<Result<()>>;

/// Writes the cells of a tile.
type Fill = Box<dyn FnMut(&Region, &mut [u8]) + Send>;

/// A producer whose tiles do not depend on each other. It makes them in the order in which a scan
/// along time reads them, so that such a scan reads the file straight through.
pub struct TileByTile {
    tiling: Tiling,
    time_axis: usize,
    done: u64,
    size: usize,
    cells: Buffer,
    fill: Fill,
}

impl TileByTile {
    /// Makes `cells`, which lie in one brick. `fill` writes a tile's, `size` bytes each.
    pub fn new(
        layout: &Layout,
        cells: &Region,
        size: usize,
        fill: impl FnMut(&Region, &mut [u8]) + Send + 'static,
    ) -> Self {
        let (tiling, time_axis, fill) = (layout.tiling(cells), layout.time_axis, Box::new(fill));
        Self { tiling, time_axis, done: 0, size, cells: Buffer::default(), fill }
    }
}

impl Producer for TileByTile {
    fn advance(&mut self, packer: &mut Packer) -> Result<bool> {
        let positions = self.tiling.positions();
        let position = positions.point_along(self.time_axis, self.done);
        let tile = self.tiling.tile(&position);
        (self.fill)(&tile, self.cells.reset(tile.cells() as usize * self.size));
        packer.add(&position, &self.cells);
        self.done += 1;
        Ok(self.done < positions.cells())
    }
}

struct Writing {
    draft: Draft,
    producer: Box<dyn Producer>,
}

impl Work for Writing {
    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<()>> {
        ready!(self.draft.poll_room(context))?;
        self.producer.poll_ready(context)
    }

    fn is_blocked(&mut self) -> bool {
        !self.draft.packer().has_room()
    }

    fn advance(&mut self) -> Result<bool> {
        self.producer.advance(self.draft.packer())
    }
}

struct Steps<S> {
    state: S,
    poll_ready: PollReady<S>,
    advance: fn(&mut S) -> Result<bool>,
}

impl<S: Send + 'static> Work for Steps<S> {
    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<()>> {
        (self.poll_ready)(&mut self.state, context)
    }

    fn advance(&mut self) -> Result<bool> {
        (self.advance)(&mut self.state)
    }
}

impl LocalNode {
    /// Starts a brick of a shard.
    pub(crate) async fn draft(
        &self,
        shard: ShardId,
        form: Form,
        account: &Account,
    ) -> Result<Draft> {
        let cutter = self.cutter(&form);
        let mut draft = Draft::new(&self.store, shard, form.dtype, form.tiling, account).await?;
        if let Some((cutter, part)) = cutter {
            draft.cut_rim(cutter, self.rim_terms(shard.stage.job, part));
        }
        Ok(draft)
    }

    /// The most memory that such a draft holds.
    pub(crate) fn draft_bytes(&self, form: &Form) -> u64 {
        Draft::memory_bytes() + self.cutter(form).map_or(0, |(cutter, _)| cutter.memory_bytes())
    }

    fn cutter(&self, Form { dtype, tiling, rim }: &Form) -> Option<(RimCutter, RimPart)> {
        let RimOrder { rim, author } = rim.clone()?;
        let part = RimPart::of(self.me().id, author);
        Some((RimCutter::new(&self.store, rim, (*dtype, tiling.clone()), part.has_cells()), part))
    }

    /// Makes and syncs a brick. Gives its entry, its size and its total hashes.
    /// The `turn` is given up before the sync, which needs no core.
    pub(crate) async fn write_brick(
        &self,
        shard: ShardId,
        key: Key,
        form: Form,
        producer: Box<dyn Producer>,
        account: &Account,
        turn: Option<SemaphorePermit<'_>>,
    ) -> Result<(Entry, Size, Vec<Digest>)> {
        let memory =
            self.memory.buffers(self.draft_bytes(&form) + producer.memory_bytes(), account).await?;
        self.write_holding((memory, turn), shard, key, form, producer, account).await
    }

    /// The same for a caller that has reserved the memory. What is `held` is given up before the sync.
    pub(crate) async fn write_holding(
        &self,
        held: impl Send,
        shard: ShardId,
        key: Key,
        form: Form,
        mut producer: Box<dyn Producer>,
        account: &Account,
    ) -> Result<(Entry, Size, Vec<Digest>)> {
        // Its first reads are then made while its file is.
        _ = producer.poll_ready(&mut Context::from_waker(Waker::noop()))?;
        let mut draft = self.draft(shard, form, account).await?;
        draft.set_slabs(producer.slab_keys());
        if let Some(inheritance) = producer.inheritance() {
            draft.inherit(inheritance).await?;
        }
        let Writing { mut draft, producer } =
            self.in_turns(account, STEP_TILES, Writing { draft, producer }).await?;
        let total_hashes = producer.total_hashes();
        drop(producer);
        poll_fn(|context| draft.poll_room(context)).await?;
        let (entry, size) = draft.finish(key, total_hashes.clone(), held).await?;
        Ok((entry, size, total_hashes))
    }

    /// Advances some work that writes nothing to its end, a turn on a core at a time.
    pub(crate) async fn in_steps<S: Send + 'static>(
        &self,
        account: &Account,
        bytes: u64,
        state: S,
        poll_ready: PollReady<S>,
        advance: fn(&mut S) -> Result<bool>,
    ) -> Result<S> {
        let _memory = self.memory.buffers(bytes, account).await?;
        let steps = Steps { state, poll_ready, advance };
        Ok(self.in_turns(account, 2 * STEP_TILES, steps).await?.state)
    }

    /// Reads and checks every tile of a brick, from the disk: the page cache could hide rot.
    pub(crate) async fn check_brick(
        &self,
        shard: ShardId,
        entry: Entry,
        account: &Account,
    ) -> Result<Brick> {
        Ok(self.check_stale_files(shard, entry, Duration::ZERO, account).await?.0)
    }

    /// The same, but for the tiles in files that were written or checked less than `trusted` ago.
    /// It also gives the bytes that it read, and spares the scrub a file that it has read through.
    pub(crate) async fn check_stale_files(
        &self,
        shard: ShardId,
        entry: Entry,
        trusted: Duration,
        account: &Account,
    ) -> Result<(Brick, u64)> {
        let reader = account.clone();
        let brick =
            self.store.blocking(move |store| store.brick_uncached(shard, entry, &reader)).await?;
        let now_ms = self.platform.host.now_ms();
        // The true age of a file that is dated in the future is unknown.
        let is_stale = |checked_ms| {
            now_ms.checked_sub(checked_ms).is_none_or(|age| Duration::from_millis(age) >= trusted)
        };
        let (tiles, reads_own_file) = (brick.tiles_checked(is_stale), is_stale(brick.checked_ms()));
        if tiles.is_empty() {
            return Ok((brick, 0));
        }
        let bytes = tiles.iter().map(|position| brick.stored_len(position) as u64).sum();
        let brick = self.check_tiles(brick, tiles, account).await?;
        let recording = self.store.blocking(move |store| {
            // A check that cannot be recorded is only made again sooner.
            drop(reads_own_file.then(|| store.end_check(&brick)));
            Ok((brick, bytes))
        });
        recording.await
    }

    /// Reads and checks some of a brick's tiles.
    pub(crate) async fn check_tiles(
        &self,
        brick: Brick,
        tiles: Vec<Vec<u64>>,
        account: &Account,
    ) -> Result<Brick> {
        let _memory = self.memory.buffers(PRODUCER_BYTES, account).await?;
        self.store.check_tiles(brick, tiles).await
    }
}
