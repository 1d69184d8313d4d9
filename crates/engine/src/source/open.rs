//! Reading a brick tile by tile on a computing thread, wherever it is.
//!
//! Such a thread never waits for the network. If a tile is not at hand, the read is `Pending`. The
//! caller then gives up its core, waits for [`TileSource::poll_ready`], and reads that tile again.

mod pin;
mod sequence;

use std::{
    collections::BTreeMap,
    mem,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use halocline_core::{Packing, Region, Result, copy_cells};
use halocline_kernels::tile;
use halocline_pass::TileSource;
use halocline_platform::Access;
use halocline_store::{Brick, Buffer, Contents, Entry, Extents, Packer};

pub use self::sequence::Sequence;
use super::{Pinned, Sharers, Source, TileRun, supply::Window};
use crate::{
    local::Sharing,
    wire::{Named, StoredTile},
};

/// A brick whose index is known. Every tile that it gives has been checked against that index, and
/// one that is damaged is fetched from another copy.
pub struct OpenBrick {
    source: Source,
    entry: Entry,
    contents: Contents,
    /// This node's copy.
    own: Option<Brick>,
    /// Where its tiles are, if they come through a window. Its sharers' requests use this too.
    extents: Option<Arc<Extents>>,
    /// Whether it was out of the page cache, and so may be worth sharing.
    is_cold: bool,
    /// Brings the tiles that were announced. Without it they come one by one from `own`.
    window: Option<Window>,
    /// Whether a tile has been awaited, which opens the window.
    has_begun: bool,
    /// The stored tiles that are at hand and unread, by number.
    arrived: BTreeMap<u64, Bytes>,
    /// Tiles that may be read any number of times, in memory that another has reserved.
    pinned: Option<Arc<Pinned>>,
    awaited: Awaited,
    /// The stored form of the tile that was last read, unless that was from `own`.
    last_sent: Option<Bytes>,
    whole_tile: Buffer,
}

/// The tile of a read that was `Pending`.
#[derive(Default)]
enum Awaited {
    #[default]
    Nothing,
    /// It has this number, and should come through the window.
    InWindow(u64),
    /// It is being fetched by itself.
    Alone(BoxFuture<'static, Result<Bytes>>),
    Fetched(Bytes),
}

impl OpenBrick {
    /// Opens this node's copy. It blocks.
    pub(super) fn on_disk(source: Source, entry: Entry) -> Result<Self> {
        let Source { local, shard, access, sharers, account, .. } = &source;
        let own = local.store.open_brick(*shard, entry, *access, account)?;
        let extents =
            (sharers.is_some() || *access == Access::Uncached).then(|| own.extents().into());
        if let (Some(sharers), Some(extents)) = (sharers, &extents) {
            sharers.supply.note_open((*shard, entry), extents);
        }
        let is_cold = sharers.as_ref().is_some_and(Sharers::may_share)
            && (local.settings.sharing == Sharing::Always || !own.seems_cached());
        let brick = Self::elsewhere(source, entry, own.contents().clone());
        Ok(Self { own: Some(own), extents, is_cold, ..brick })
    }

    pub(super) fn elsewhere(source: Source, entry: Entry, contents: Contents) -> Self {
        Self {
            source,
            entry,
            contents,
            own: None,
            extents: None,
            is_cold: false,
            window: None,
            has_begun: false,
            arrived: BTreeMap::new(),
            pinned: None,
            awaited: Awaited::Nothing,
            last_sent: None,
            whole_tile: Buffer::default(),
        }
    }

    /// The same brick, once all its tiles have arrived.
    pub(super) fn with(self, tiles: Vec<Bytes>) -> Self {
        Self { arrived: (0..).zip(tiles).collect(), ..self }
    }

    /// Has it read with these sharers, even if this node has a copy. Call it before any tile is read.
    pub fn read_with(&mut self, sharers: Sharers) {
        if let Some(extents) = self.own_extents() {
            sharers.supply.note_open((self.source.shard, self.entry), &extents);
        }
        self.source.sharers = Some(sharers);
    }

    /// This node's copy, unless the brick is borrowed or pinned.
    pub fn own(&self) -> Option<&Brick> {
        self.own.as_ref()
    }

    pub fn entry(&self) -> Entry {
        self.entry
    }

    pub fn contents(&self) -> &Contents {
        &self.contents
    }

    /// Whether all its tiles come from this node's disk, for this node alone.
    pub fn is_read_alone(&self) -> bool {
        self.own.is_some() && !self.source.is_shared(self.is_cold)
    }

    /// Decodes the tile at this position, and gives its region.
    pub fn read_tile(&mut self, position: &[u64], cells: &mut Buffer) -> Poll<Result<Region>> {
        let number = self.contents.number(position) as u64;
        match mem::take(&mut self.awaited) {
            Awaited::Fetched(encoded) => {
                return Poll::Ready(self.contents.decode(
                    position,
                    self.last_sent.insert(encoded),
                    cells,
                ));
            }
            awaited @ Awaited::Alone(_) => {
                self.awaited = awaited;
                return Poll::Pending;
            }
            Awaited::Nothing | Awaited::InWindow(_) => {}
        }
        if self.poll_window(number, &mut Context::from_waker(Waker::noop())).is_pending() {
            (self.awaited, self.has_begun) = (Awaited::InWindow(number), true);
            return Poll::Pending;
        }
        let pinned = || self.pinned.as_ref()?.tiles.get(&number).cloned();
        self.last_sent = self.arrived.remove(&number).or_else(pinned);
        let sent = self.last_sent.as_ref().map(|it| self.contents.decode(position, it, cells));
        if let (Some(Ok(region)), Some(tile)) = (sent, &self.last_sent) {
            self.source.note_lent(self.entry, number, tile);
            return Poll::Ready(Ok(region));
        }
        // If a tile that arrived was wrong, this finds out whether it is this node's copy that is damaged.
        self.last_sent = None;
        if let Some(own) = &mut self.own {
            let read = own.read_tile(position, cells).map(|(region, _)| region);
            if read.is_ok() || self.source.is_only_here() {
                return Poll::Ready(read);
            }
        }
        self.fetch_alone(number);
        Poll::Pending
    }

    /// Adds the tile at this position to another brick, as it is stored.
    pub fn copy_tile(
        &mut self,
        position: &[u64],
        packer: &mut Packer,
        scratch: &mut Buffer,
    ) -> Poll<Result<()>> {
        ready!(self.read_tile(position, scratch))?;
        packer.add_decoded(position, self.last_read(), self.contents.tile_hash(position), scratch);
        Poll::Ready(Ok(()))
    }

    /// Takes stretches from the window until a tile has arrived, or the window has no more to bring.
    fn poll_window(&mut self, number: u64, context: &mut Context) -> Poll<()> {
        while let Some(window) =
            self.window.as_mut().filter(|_| !self.arrived.contains_key(&number))
        {
            match ready!(window.poll_next(context)) {
                Some(tiles) => self.arrived.extend(tiles),
                None if window.has_more() => return Poll::Pending,
                None => self.close_window(),
            }
        }
        Poll::Ready(())
    }

    /// Leaves any tiles that it has not asked for to this node's copy.
    fn close_window(&mut self) {
        if let (Some(window), Some(own)) = (self.window.take(), &mut self.own) {
            let positions = self.contents.tiling.positions();
            own.read_ahead(window.into_rest().map(|number| positions.point(number)));
        }
    }

    fn own_extents(&mut self) -> Option<Arc<Extents>> {
        let own = self.own.as_ref()?;
        Some(self.extents.get_or_insert_with(|| own.extents().into()).clone())
    }

    fn last_read(&self) -> &[u8] {
        let own = self.own.as_ref().map(Brick::last_read);
        self.last_sent.as_deref().or(own).unwrap_or_default()
    }

    fn run(&self, tiles: Vec<u64>) -> TileRun {
        let Contents { dtype, tiling, .. } = &self.contents;
        TileRun { brick: Named::Entry(self.entry), dtype: *dtype, part: tiling.clone(), tiles }
    }

    fn fetch_alone(&mut self, number: u64) {
        let has_own_left = self.pinned.is_some() && self.source.is_held;
        let (source, run) = (self.source.clone().held(has_own_left), self.run(vec![number]));
        let hash = self.contents.tiles[number as usize];
        let fetching = async move {
            let is_meant = move |tile: &StoredTile, _: &[u8]| tile.cells.hash == hash;
            Ok(source.read_checked(&run, is_meant).await?.remove(0).cells.encoded)
        };
        self.awaited = Awaited::Alone(fetching.boxed());
    }
}

impl TileSource for OpenBrick {
    fn read(&mut self, position: &[u64], part: &Region, cells: &mut Buffer) -> Poll<Result<()>> {
        if self.contents.tiling.tile(position) == *part {
            return self.read_tile(position, cells).map_ok(drop);
        }
        let (mut whole, size) = (mem::take(&mut self.whole_tile), self.contents.dtype.size());
        let region = ready!(self.read_tile(position, &mut whole))?;
        copy_cells((&region, &whole), (part, cells.reset(part.cells() as usize * size)), size);
        self.whole_tile = whole;
        Poll::Ready(Ok(()))
    }

    /// Nothing is asked for until it is polled, by when the caller has reserved the memory.
    fn read_ahead(&mut self, positions: &mut dyn Iterator<Item = Vec<u64>>) {
        if self.pinned.is_some() {
            return;
        }
        let is_direct = self.extents.as_ref().is_some_and(|it| it.is_direct());
        let is_tile_by_tile = self.is_read_alone() && !is_direct;
        let (contents, arrived) = (&self.contents, &self.arrived);
        let lacking = positions.filter(|it| !arrived.contains_key(&(contents.number(it) as u64)));
        if let Some(own) = self.own.as_mut().filter(|_| is_tile_by_tile) {
            return own.read_ahead(lacking);
        }
        let mut numbers = Vec::from_iter(lacking.map(|it| contents.number(&it) as u64));
        let lent =
            numbers.iter().filter_map(|&it| Some((it, self.source.lent_tile(self.entry, it)?)));
        self.arrived.extend(lent);
        numbers.retain(|it| !self.arrived.contains_key(it));
        let all = self.run(numbers);
        let own = self.extents.clone();
        self.window = Some(Window::new(&self.source, self.entry, &all, own, self.is_cold));
    }

    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<()>> {
        if let Awaited::Alone(fetching) = &mut self.awaited {
            self.awaited = Awaited::Fetched(ready!(fetching.poll_unpin(context))?);
        }
        // Nothing else reads ahead of a pass that bypasses the page cache.
        if self.has_begun || self.source.access == Access::Uncached {
            self.begin();
        }
        while let Awaited::InWindow(number) = self.awaited
            && self.poll_window(number, context).is_pending()
        {
            // It may have brought other tiles, and so have room to ask for this one.
            if !self.window.as_mut().is_some_and(Window::fill_if_empty) {
                return Poll::Pending;
            }
        }
        Poll::Ready(Ok(()))
    }

    fn begin(&mut self) {
        if let Some(window) = &mut self.window {
            self.has_begun = true;
            window.fill();
        }
    }

    fn memory_bytes(&self) -> u64 {
        let arrived = self.arrived.values().map(|it| it.len() as u64);
        self.window.as_ref().map_or(0, Window::memory_bytes) + arrived.sum::<u64>()
    }

    fn packings(&self) -> Vec<Packing> {
        tile::packings(self.last_read())
    }
}
