//! Reading a brick tile by tile on a computing thread, wherever it is.
//!
//! Such a thread never waits for the network. If a tile is not at hand, the read is `Pending`. The
//! caller then gives up its core, waits for [`TileSource::poll_ready`], and reads that tile again.

mod loaded;
mod relayed;

use std::{
    collections::{BTreeMap, VecDeque},
    iter::repeat,
    mem,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use halocline_core::{Packing, Region, Result, copy_cells};
use halocline_kernels::tile;
use halocline_pass::TileSource;
use halocline_store::{Brick, Buffer, Contents, Entry, Packer};

pub use self::loaded::LoadedBrick;
use super::{Relay, Run, Source, run_length};
use crate::wire::{Named, StoredTile};

/// Large work asks for runs this many times shorter, so that it can be [throttled](halocline_platform::Throttle).
const PARTS: usize = 4;
/// The runs of full length that are on their way at once.
const RUNS_AHEAD: usize = 2;

/// A brick whose index is known. Every tile that it gives has been checked against that index, and
/// one that is damaged is fetched from another copy.
pub struct OpenBrick {
    source: Source,
    entry: Entry,
    contents: Contents,
    /// This node's copy. Without one, or if its reading is shared, the tiles that were announced
    /// are `arriving`.
    own: Option<Brick>,
    arriving: BoxStream<'static, Vec<(u64, Bytes)>>,
    /// The positions of the tiles that shared reading has yet to bring.
    unshared: VecDeque<Vec<u64>>,
    /// The most memory that shared reading holds for it.
    shared_bytes: u64,
    /// The unread tiles of the latest run, by number.
    arrived: BTreeMap<u64, Bytes>,
    awaited: Awaited,
    /// The stored form of the tile that was last read, unless that was from `own`.
    last_sent: Option<Bytes>,
    whole_tile: Buffer,
    /// Whether it is a [`LoadedBrick`], whose tiles have all arrived, in memory that another has reserved.
    is_loaded: bool,
    /// Where all its tiles come from, if it is the source of a striped shard.
    relay: Option<Arc<Relay>>,
    /// Whether they all come from the run's pool instead.
    is_pooled: bool,
}

/// The tile of a read that was `Pending`.
#[derive(Default)]
enum Awaited {
    #[default]
    Nothing,
    /// It has this number, and should be in the next run.
    InRun(u64),
    /// It is being fetched by itself.
    Alone(BoxFuture<'static, Result<Bytes>>),
    Fetched(Bytes),
}

impl OpenBrick {
    /// Opens this node's copy. It blocks.
    pub(super) fn on_disk(mut source: Source, entry: Entry) -> Result<Self> {
        let Source { local, shard, bricks_in_turn, account, .. } = &source;
        let own = local.store.brick_of_many(*shard, entry, *bricks_in_turn, account)?;
        source.voters.take_if(|voters| !voters.should_share(&own));
        let brick = Self::elsewhere(source, entry, own.contents().clone());
        Ok(Self { own: Some(own), ..brick })
    }

    pub(super) fn elsewhere(source: Source, entry: Entry, contents: Contents) -> Self {
        let (own, arrived, awaited, last_sent, whole_tile) = Default::default();
        let arriving = stream::empty().boxed();
        Self {
            source,
            entry,
            contents,
            own,
            arriving,
            unshared: VecDeque::new(),
            shared_bytes: 0,
            arrived,
            awaited,
            last_sent,
            whole_tile,
            is_loaded: false,
            relay: None,
            is_pooled: false,
        }
    }

    /// The same brick, once all its tiles have arrived.
    pub(super) fn with(self, tiles: Vec<Bytes>) -> Self {
        Self { arrived: (0..).zip(tiles).collect(), ..self }
    }

    /// This node's copy, unless the brick is borrowed.
    pub fn own(&self) -> Option<&Brick> {
        self.own.as_ref()
    }

    pub fn entry(&self) -> Entry {
        self.entry
    }

    pub fn contents(&self) -> &Contents {
        &self.contents
    }

    /// Decodes the tile at this position, and gives its region.
    pub fn read_tile(&mut self, position: &[u64], cells: &mut Buffer) -> Poll<Result<Region>> {
        if matches!(self.awaited, Awaited::Alone(_)) {
            return Poll::Pending;
        }
        let number = self.contents.number(position) as u64;
        let (sent, is_last_try) = match mem::take(&mut self.awaited) {
            Awaited::Fetched(encoded) => (Some(encoded), true),
            _ => (self.arrived.remove(&number), self.source.is_only_here() && !self.bypasses_own()),
        };
        self.last_sent = sent;
        let is_shared = self.source.voters.is_some();
        let read = match (&self.last_sent, &mut self.own) {
            (Some(encoded), own) => match (self.contents.decode(position, encoded, cells), own) {
                // This also finds out whether it is this node's copy that is damaged.
                (Err(_), Some(own)) if is_shared => {
                    self.last_sent = None;
                    own.read_tile(position, cells).map(|(region, _)| region)
                }
                (read, _) => read,
            },
            (None, Some(own)) if !is_shared => {
                own.read_tile(position, cells).map(|(region, _)| region)
            }
            (None, _) => {
                self.awaited = Awaited::InRun(number);
                return Poll::Pending;
            }
        };
        if read.is_ok() || is_last_try {
            return Poll::Ready(read);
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

    fn last_read(&self) -> &[u8] {
        let own = self.own.as_ref().map(Brick::last_read);
        self.last_sent.as_deref().or(own).unwrap_or_default()
    }

    fn run(&self, tiles: Vec<u64>) -> Run {
        let Contents { dtype, tiling, .. } = &self.contents;
        Run { brick: Named::Entry(self.entry), dtype: *dtype, part: tiling.clone(), tiles }
    }

    /// Whether its tiles arrive without any copy on this node having been checked.
    fn bypasses_own(&self) -> bool {
        self.is_loaded || self.relay.is_some() || self.is_pooled
    }

    fn fetch_alone(&mut self, number: u64) {
        let has_own_left = self.bypasses_own() && self.source.is_held;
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

    /// No peer is asked until the first tile is awaited, by when the caller has reserved the memory.
    fn read_ahead(&mut self, positions: &mut dyn Iterator<Item = Vec<u64>>) {
        if self.is_loaded {
            return;
        }
        if self.relay.is_some() || self.join_pool() {
            self.arriving = self.stream_stretches(positions);
            return;
        }
        self.source.voters.take_if(|voters| !voters.pays());
        if let (Some(own), Some(voters)) = (&self.own, self.source.voters.clone()) {
            self.unshared = positions.collect();
            let positions = self.unshared.iter().cloned();
            (self.arriving, self.shared_bytes) = voters.stream((own, self.entry.hash), positions);
            return;
        }
        if let Some(own) = &mut self.own {
            let has_arrived =
                |it: &[u64]| self.arrived.contains_key(&(self.contents.number(it) as u64));
            return own.read_ahead(positions.filter(|it| !has_arrived(it)));
        }
        let all = self.run(positions.map(|it| self.contents.number(&it) as u64).collect());
        let (source, priority) = (self.source.clone(), self.source.account.priority());
        let parts = if priority.is_small() { 1 } else { PARTS };
        let fetch = move |run: Run| {
            let source = source.clone();
            async move {
                let _turn =
                    source.local.peers.throttle.turn(source.local.workers(), priority).await;
                // If no peer can send all of a run, its tiles are left empty, to be fetched one by one.
                let sent = source.fetch(&run, false).await.unwrap_or_default();
                let sent = sent.into_iter().map(|it| it.cells.encoded).chain(repeat(Bytes::new()));
                run.tiles.into_iter().zip(sent).collect()
            }
        };
        let runs = stream::iter(all.split(run_length(&all.part).div_ceil(parts)));
        self.arriving = runs.map(fetch).buffered(RUNS_AHEAD * parts).fuse().boxed();
    }

    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<()>> {
        loop {
            match self.awaited {
                Awaited::InRun(number) if !self.arrived.contains_key(&number) => {
                    match ready!(self.arriving.poll_next_unpin(context)) {
                        Some(run) => {
                            self.unshared.drain(..run.len().min(self.unshared.len()));
                            self.arrived.extend(run);
                        }
                        None if let Some(own) = &mut self.own => {
                            own.read_ahead(self.unshared.drain(..));
                            (self.source.voters, self.awaited) = (None, Awaited::Nothing);
                        }
                        None => self.fetch_alone(number),
                    }
                }
                Awaited::Alone(ref mut fetching) => {
                    self.awaited = Awaited::Fetched(ready!(fetching.poll_unpin(context))?);
                }
                _ => return Poll::Ready(Ok(())),
            }
        }
    }

    fn memory_bytes(&self) -> u64 {
        if self.is_loaded {
            return 0;
        }
        if let Some(relay) = &self.relay {
            let all = self.contents.tiling.region.cells() * self.contents.dtype.size() as u64;
            return relay.memory_bytes().min(all);
        }
        let Contents { dtype, tiling, .. } = &self.contents;
        let runs = if self.own.is_some() { 0 } else { RUNS_AHEAD };
        let cells = (runs * run_length(tiling)) as u64 * tiling.largest_tile();
        let arrived: u64 = self.arrived.values().map(|tile| tile.len() as u64).sum();
        self.shared_bytes + arrived + cells.min(tiling.region.cells()) * dtype.size() as u64
    }

    fn packings(&self) -> Vec<Packing> {
        tile::packings(self.last_read())
    }
}
