//! Reading a brick, from its own file and its layers.

mod check;
mod forms;

use std::{collections::VecDeque, ops::Range, sync::Arc};

use halocline_core::{Counter, DType, Digest, Region, Result, ShardId, Tiling, copy_cells, ensure};
use halocline_kernels::tile;
use halocline_platform::{Account, Activity, File, Stat};
use serde::{Deserialize, Serialize};

use crate::{
    Buffer, Entry, Extents,
    condition::{Conditions, is_damaged},
    index::{Extent, Index, Part},
    layers::layer_path,
    record::v1,
    shards,
    stretch::is_worth_preloading,
};

/// How many tiles the disk is asked to read ahead.
const TILES_AHEAD: usize = 32;
/// The most bytes in one request to read ahead. Linux would cut a longer one short.
const PREFETCH_BYTES: u64 = 1 << 20;

/// What a brick holds. It is serialised only to be sent to another node: the stored form, and so
/// the hash, is defined in the module `record`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The type of its cells.
    pub dtype: DType,
    /// Its cells, and how they are cut.
    pub tiling: Tiling,
    /// The hash of each tile's cells, by tile number.
    pub tiles: Vec<Digest>,
    /// For each scan that went into the brick, the hash of the total of the cells that it scanned
    /// here. These let a stage that links the brick check the totals that its carries were made of.
    pub total_hashes: Vec<Digest>,
    /// For a computed brick, the fingerprint of the inputs of each *slab*, which is its tiles at one
    /// position along time. A rerun computes only the slabs whose fingerprints have changed.
    pub slabs: Vec<Digest>,
}

impl Contents {
    /// The brick's hash.
    pub fn hash(&self) -> Digest {
        v1::brick_hash(self)
    }

    /// The number of the tile at this position.
    pub fn number(&self, position: &[u64]) -> usize {
        self.tiling.positions().place(position) as usize
    }

    /// The hash of the cells of the tile at this position.
    pub fn tile_hash(&self, position: &[u64]) -> Digest {
        self.tiles[self.number(position)]
    }

    /// Decodes the tile at this position into `cells`, checks it, and gives its region.
    pub fn decode(&self, position: &[u64], encoded: &[u8], cells: &mut Buffer) -> Result<Region> {
        let region = self.tiling.tile(position);
        let cells = cells.reset(region.cells() as usize * self.dtype.size());
        tile::decode(self.dtype, &region.shape(), encoded, cells)?;
        ensure!(
            tile::hash_as(encoded, cells) == self.tile_hash(position),
            Corrupt,
            "a tile failed its checksum"
        );
        Ok(region)
    }
}

/// Opens the file at a path.
type Opener<'a> = &'a dyn Fn(&str) -> Result<Arc<dyn File>>;

/// An open brick. Its methods block.
pub struct Brick {
    /// Its own file, then its layers.
    parts: Vec<Part>,
    index: Index,
    /// Empty until they are first needed.
    stored_hashes: Vec<Digest>,
    conditions: Arc<Conditions>,
    account: Account,
    on_damage: Box<dyn Fn() + Send>,
    upcoming: VecDeque<Extent>,
    tiles_ahead: usize,
    encoded: Buffer,
    whole_tile: Buffer,
}

impl Brick {
    pub(crate) fn open(
        shard: ShardId,
        entry: Entry,
        open: Opener,
        conditions: Arc<Conditions>,
        account: Account,
        on_damage: Box<dyn Fn() + Send>,
    ) -> Result<Self> {
        let path = shards::path(shard, entry);
        let file = open(&path)?;
        let mut brick = Self::open_file(path, file, conditions, account, on_damage)?;
        ensure!(
            brick.contents().hash() == entry.hash,
            Corrupt,
            "a brick is not the one that its name says"
        );
        for (place, &id) in (1..).zip(&brick.index.layers) {
            let path = layer_path(shard, id);
            let file = open(&path)?;
            let layer = Part::open_layer(path, file.clone(), &brick.index, place);
            brick.parts.push(layer.inspect_err(|_| brick.conditions.note_damage(&*file))?);
        }
        Ok(brick)
    }

    /// Opens one file without its layers, so that only its [own tiles](Brick::own_tiles) can be read.
    pub(crate) fn open_file(
        path: String,
        file: Arc<dyn File>,
        conditions: Arc<Conditions>,
        account: Account,
        on_damage: Box<dyn Fn() + Send>,
    ) -> Result<Self> {
        let (own, index) = Part::open_indexed(path, file.clone())
            .inspect_err(|_| conditions.note_damage(&*file))?;
        Ok(Self {
            parts: vec![own],
            index,
            stored_hashes: Vec::new(),
            conditions,
            account,
            on_damage,
            upcoming: VecDeque::new(),
            tiles_ahead: 0,
            encoded: Buffer::default(),
            whole_tile: Buffer::default(),
        })
    }

    /// Whether any of its files was known to be damaged when it was opened.
    pub fn is_damaged(&self) -> bool {
        self.parts.iter().any(|part| is_damaged(part.stat))
    }

    pub(crate) fn is_file_damaged(&self, file: usize) -> bool {
        is_damaged(self.parts[file].stat)
    }

    pub(crate) fn own_file(&self) -> &dyn File {
        &*self.parts[0].file
    }

    /// The positions of all its tiles, in the order in which they are stored.
    pub fn tiles(&self) -> Vec<Vec<u64>> {
        self.tiles_where(|_| true)
    }

    /// As [`Brick::tiles`], for those that are in its own file and not in a layer.
    pub fn own_tiles(&self) -> Vec<Vec<u64>> {
        self.tiles_where(|extent| extent.file == 0)
    }

    /// When its own file was written or last checked, by the wall clock.
    pub fn checked_ms(&self) -> u64 {
        self.parts[0].stat.modified_ms
    }

    /// As [`Brick::tiles`], for those whose files were written or last checked at such a time.
    pub fn tiles_checked(&self, is_wanted: impl Fn(u64) -> bool) -> Vec<Vec<u64>> {
        self.tiles_where(|extent| is_wanted(self.parts[extent.file].stat.modified_ms))
    }

    fn tiles_where(&self, is_wanted: impl Fn(&Extent) -> bool) -> Vec<Vec<u64>> {
        let mut tiles: Vec<_> = (0..).zip(&self.index.extents).collect();
        tiles.retain(|(_, extent)| is_wanted(extent));
        tiles.sort_by_key(|(_, extent)| (extent.file, extent.bytes.start));
        let positions = self.contents().tiling.positions();
        tiles.into_iter().map(|(number, _)| positions.point(number)).collect()
    }

    fn report_damage(&self, file: usize) {
        self.conditions.note_damage(&*self.parts[file].file);
        (self.on_damage)();
    }

    /// The hash that names each of its files when that is linked as a layer.
    pub(crate) fn layers(&self) -> impl Iterator<Item = Digest> {
        self.parts.iter().map(|part| part.id)
    }

    pub(crate) fn path(&self, file: usize) -> &str {
        &self.parts[file].path
    }

    /// As it was when the file was opened.
    pub(crate) fn stat(&self, file: usize) -> Stat {
        self.parts[file].stat
    }

    pub(crate) fn extent(&self, position: &[u64]) -> &Extent {
        &self.index.extents[self.index.contents.number(position)]
    }

    pub(crate) fn account(&self) -> &Account {
        &self.account
    }

    /// What it holds.
    pub fn contents(&self) -> &Contents {
        &self.index.contents
    }

    /// The size of its files.
    pub fn stored_bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.stat.size).sum()
    }

    /// Says in what order tiles will be read, so that the disk can keep ahead of the reads.
    pub fn read_ahead(&mut self, positions: impl Iterator<Item = Vec<u64>>) {
        self.upcoming = positions.map(|position| self.extent(&position).clone()).collect();
        self.tiles_ahead = 0;
        let (size, priority) = (self.parts[0].stat.size, self.account.priority());
        if is_worth_preloading(self.upcoming.iter(), size, priority) && self.own_file().preload() {
            self.upcoming.retain(|extent| extent.file != 0);
        }
    }

    /// Whether all of its own file seems to be in the page cache.
    pub fn seems_cached(&self) -> bool {
        self.own_file().seems_cached()
    }

    /// Where its tiles are stored.
    pub fn extents(&self) -> Extents {
        Extents {
            contents: self.contents().clone(),
            files: self.parts.iter().map(|part| part.file.clone()).collect(),
            path: self.path(0).into(),
            size: self.parts[0].stat.size,
            tiles: self.index.extents.clone(),
        }
    }

    /// Tops up the requests to the disk, joining those for tiles that lie side by side.
    fn prefetch(&mut self) {
        self.tiles_ahead = self.tiles_ahead.saturating_sub(1);
        // Topping up after every tile would leave nothing to join.
        if self.tiles_ahead > TILES_AHEAD * 3 / 4 {
            return;
        }
        while self.tiles_ahead < TILES_AHEAD
            && let Some(Extent { file, mut bytes }) = self.upcoming.pop_front()
        {
            self.tiles_ahead += 1;
            let joins = |next: &mut Extent, run: &Range<u64>| {
                (next.file, next.bytes.start) == (file, run.end)
                    && next.bytes.end - run.start <= PREFETCH_BYTES
            };
            while let Some(next) = self.upcoming.pop_front_if(|next| joins(next, &bytes)) {
                (bytes.end, self.tiles_ahead) = (next.bytes.end, self.tiles_ahead + 1);
            }
            self.parts[file].file.prefetch(bytes);
        }
    }

    /// Reads and checks the tile at this position. Gives its region, and its stored form.
    pub fn read_tile(&mut self, position: &[u64], cells: &mut Buffer) -> Result<(Region, &[u8])> {
        self.prefetch();
        let Extent { file, bytes } = self.extent(position).clone();
        let encoded = self.encoded.reset((bytes.end - bytes.start) as usize);
        self.account.add(Counter::BytesRead, encoded.len() as u64);
        let reading = self.account.lap(Activity::Read);
        let read = self.parts[file].file.read_at(encoded, bytes.start).map_err(Into::into);
        drop(reading);
        let region = read.and_then(|()| self.index.contents.decode(position, encoded, cells));
        Ok((region.inspect_err(|_| self.report_damage(file))?, &self.encoded))
    }

    /// The length of the stored form of the tile at this position.
    pub fn stored_len(&self, position: &[u64]) -> usize {
        let Range { start, end } = self.extent(position).bytes;
        (end - start) as usize
    }

    /// Reads a tile's stored form without checking it. Whoever decodes it must check its hash.
    pub fn read_stored(&mut self, position: &[u64]) -> Result<Vec<u8>> {
        self.prefetch();
        let Extent { file, bytes } = self.extent(position);
        let mut encoded = vec![0; self.stored_len(position)];
        self.account.add(Counter::BytesRead, encoded.len() as u64);
        let read = self.parts[*file].file.read_at(&mut encoded, bytes.start);
        read.inspect_err(|_| self.report_damage(*file))?;
        Ok(encoded)
    }

    /// The stored form of the tile that was last decoded.
    pub fn last_read(&self) -> &[u8] {
        &self.encoded
    }

    /// Reads `part`, which lies in the tile at this position.
    pub fn read_part(&mut self, position: &[u64], part: &Region, cells: &mut Buffer) -> Result<()> {
        if self.contents().tiling.tile(position) == *part {
            return self.read_tile(position, cells).map(drop);
        }
        let mut whole = std::mem::take(&mut self.whole_tile);
        let (region, _) = self.read_tile(position, &mut whole)?;
        let size = self.contents().dtype.size();
        copy_cells((&region, &whole), (part, cells.reset(part.cells() as usize * size)), size);
        self.whole_tile = whole;
        Ok(())
    }
}
