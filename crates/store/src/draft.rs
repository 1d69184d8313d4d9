//! Writing a brick: one buffer fills on a computing thread while the other goes to the disk.

mod rows;

use std::{
    future::poll_fn,
    io,
    sync::Arc,
    task::{Context, Poll, ready},
};

use futures::{FutureExt, future::BoxFuture};
use halocline_core::{Counter, DType, Digest, Packing, Result, ShardId, TILE_CELLS, Tiling};
use halocline_kernels::tile;
use halocline_platform::{Access, Account, Activity, Buffer, DIRECT_ALIGN, File, Lap};
use serde::{Deserialize, Serialize};

use crate::{
    Contents, Entry, Key, RimCutter, RimTerms, Store,
    index::{Extent, Index},
    record::v1::{self, Footer},
};

/// A buffer goes to the disk once it holds this much.
const WRITE_BYTES: usize = 2 << 20;

fn buffer_bytes() -> usize {
    WRITE_BYTES + tile::bound(TILE_CELLS as usize * size_of::<f64>())
}

/// Collects a brick's tiles, in any order. It does no I/O.
pub struct Packer {
    index: Index,
    /// The hash of each tile's bytes, by number.
    stored_hashes: Vec<Digest>,
    compress: bool,
    buffer: Buffer,
    /// The place in the file of the buffer's first byte.
    offset: u64,
    len: usize,
    rim: Option<(RimCutter, RimTerms)>,
    /// A tile that is decoded only for its rim.
    decoded: crate::Buffer,
    /// The number of the tile that was added last.
    latest: Option<usize>,
}

impl Packer {
    fn new(dtype: DType, tiling: Tiling, compress: bool, buffer: Buffer) -> Self {
        let count = tiling.positions().cells() as usize;
        let (tiles, extents) = (vec![Digest::default(); count], vec![Extent::default(); count]);
        let contents =
            Contents { dtype, tiling, tiles, total_hashes: Vec::new(), slabs: Vec::new() };
        let index = Index { contents, extents, layers: Vec::new() };
        let (rim, decoded, latest) = Default::default();
        let stored_hashes = vec![Digest::default(); count];
        Self { index, stored_hashes, compress, buffer, offset: 0, len: 0, rim, decoded, latest }
    }

    /// Whether another tile may be added before the next write.
    pub fn has_room(&self) -> bool {
        self.len < WRITE_BYTES
    }

    /// Adds the tile at this position.
    pub fn add(&mut self, position: &[u64], cells: &[u8]) {
        self.add_with(position, cells, &[]);
    }

    /// Adds a tile of floats that some of these packings may have made.
    pub fn add_with(&mut self, position: &[u64], cells: &[u8], packings: &[Packing]) {
        let Contents { dtype, tiling, .. } = &self.index.contents;
        let (shape, into) = (tiling.tile(position).shape(), &mut self.buffer[self.len..]);
        let len = tile::encode_with(*dtype, &shape, cells, self.compress, packings, into);
        let hash = tile::hash_as(&into[..len], cells);
        self.record(position, len, hash);
        if let Some((cutter, _)) = &mut self.rim {
            cutter.cut(position, cells, packings);
        }
    }

    /// Adds a tile in its stored form, which the caller has checked against `hash`.
    pub fn add_encoded(&mut self, position: &[u64], encoded: &[u8], hash: Digest) {
        let (contents, mut cells) = (&mut self.index.contents, std::mem::take(&mut self.decoded));
        let number = contents.number(position);
        contents.tiles[number] = hash;
        self.rim.take_if(|_| contents.decode(position, encoded, &mut cells).is_err());
        self.add_decoded(position, encoded, hash, &cells);
        self.decoded = cells;
    }

    /// The same for a caller that still has the tile's `cells`.
    pub fn add_decoded(&mut self, position: &[u64], encoded: &[u8], hash: Digest, cells: &[u8]) {
        self.buffer[self.len..][..encoded.len()].copy_from_slice(encoded);
        self.record(position, encoded.len(), hash);
        if let Some((cutter, _)) = &mut self.rim {
            cutter.cut(position, cells, &tile::packings(encoded));
        }
    }

    fn record(&mut self, position: &[u64], len: usize, hash: Digest) {
        let number = self.index.contents.number(position);
        let start = self.offset + self.len as u64;
        assert!(self.index.extents[number].bytes.is_empty(), "tile {number} was added twice");
        self.index.contents.tiles[number] = hash;
        self.index.extents[number] = Extent { file: 0, bytes: start..start + len as u64 };
        self.stored_hashes[number] = tile::hash(&self.buffer[self.len..][..len]);
        self.len += len;
        self.latest = Some(number);
    }

    /// Swaps in an empty buffer. Gives the old one's whole blocks, and their place in the file.
    fn swap(&mut self) -> (Buffer, u64) {
        let mut spare = Buffer::take(buffer_bytes());
        let (whole, rest) = (self.len - self.len % DIRECT_ALIGN, self.len % DIRECT_ALIGN);
        spare[..rest].copy_from_slice(&self.buffer[whole..self.len]);
        let (mut full, offset) = (std::mem::replace(&mut self.buffer, spare), self.offset);
        full.resize(whole);
        (self.offset, self.len) = (offset + whole as u64, rest);
        (full, offset)
    }

    /// The rest of the file, which ends in the index, and its offset. Every tile must have been added.
    fn end(mut self) -> (Buffer, u64) {
        let mut index = v1::encode_stored_hashes(&self.stored_hashes);
        index.extend(self.index.encode(self.offset + self.len as u64));
        let len = (self.len + index.len()).next_multiple_of(DIRECT_ALIGN);
        self.buffer.resize(len);
        let (padding, tail) = self.buffer[self.len..].split_at_mut(len - self.len - index.len());
        padding.fill(0);
        tail.copy_from_slice(&index);
        (self.buffer, self.offset)
    }
}

/// A brick that has no name yet. Dropping it leaves nothing behind.
pub struct Draft {
    file: Arc<DraftFile>,
    account: Account,
    packer: Option<Packer>,
    /// The write in flight.
    writing: Option<BoxFuture<'static, io::Result<()>>>,
    /// While the next one waits for that.
    waiting: Option<Lap>,
}

struct DraftFile {
    store: Store,
    shard: ShardId,
    /// The draft's temporary name, or None once the brick has its final one.
    path: parking_lot::Mutex<Option<String>>,
    file: Arc<dyn File>,
}

impl Drop for DraftFile {
    fn drop(&mut self) {
        if let Some(path) = self.path.get_mut().take() {
            let disk = self.store.platform.disk.clone();
            self.store.platform.workers.spawn_io(Box::new(move || drop(disk.remove_file(&path))));
        }
    }
}

/// The size of a brick's files.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Size {
    /// The bytes of all its files.
    pub stored: u64,
    /// The bytes of those that were linked from earlier work.
    pub shared: u64,
}

impl Size {
    /// The size of a brick that was linked whole.
    pub fn linked(bytes: u64) -> Self {
        Self { stored: bytes, shared: bytes }
    }
}

impl Draft {
    /// The memory that a draft holds.
    pub fn memory_bytes() -> u64 {
        2 * buffer_bytes() as u64
    }

    /// Starts a brick of a shard.
    pub async fn new(
        store: &Store,
        shard: ShardId,
        dtype: DType,
        tiling: Tiling,
        account: &Account,
    ) -> Result<Self> {
        let _creating = account.lap(Activity::Write);
        let file = store.blocking(move |store| {
            store.check_room(shard, 0)?;
            store.create_shard(shard)?;
            let path = store.draft_path(shard);
            let file = store.platform.disk.open(&path, Access::Direct)?;
            Ok(DraftFile { store: store.clone(), shard, path: Some(path).into(), file })
        });
        let file = Arc::new(file.await?);
        account.add(Counter::FilesCreated, 1);
        let count = tiling.positions().cells() as usize;
        let most = count * tile::bound(tiling.largest_tile() as usize * dtype.size());
        let buffer = Buffer::take(most.min(buffer_bytes()));
        let packer = Packer::new(dtype, tiling, store.compress, buffer);
        Ok(Self {
            file,
            account: account.clone(),
            packer: Some(packer),
            writing: None,
            waiting: None,
        })
    }

    pub(crate) fn store(&self) -> &Store {
        &self.file.store
    }

    pub(crate) fn shard(&self) -> ShardId {
        self.file.shard
    }

    pub(crate) fn index(&mut self) -> &mut Index {
        &mut self.packer().index
    }

    /// Takes a tile that lies in a layer, with the hashes of its cells and of its bytes.
    pub(crate) fn share(&mut self, position: &[u64], extent: Extent, cells: Digest, bytes: Digest) {
        let Packer { index, stored_hashes, .. } = self.packer();
        let number = index.contents.number(position);
        index.extents[number] = extent;
        (index.contents.tiles[number], stored_hashes[number]) = (cells, bytes);
    }

    /// Records [`Contents::slabs`].
    pub fn set_slabs(&mut self, slabs: Vec<Digest>) {
        self.index().contents.slabs = slabs;
    }

    /// Has the rim cut from the tiles that are added from now on, and stored beside them.
    pub fn cut_rim(&mut self, cutter: RimCutter, terms: RimTerms) {
        self.packer().rim = Some((cutter, terms));
    }

    /// Runs `work`, which adds tiles while there is room, on a computing thread.
    pub async fn pack<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&mut Packer) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let mut packer = self.packer.take().expect("a draft is dropped after an error");
        let store = self.file.store.clone();
        let step = store.step(&self.account, move || (work(&mut packer), packer));
        let (result, packer) = step.await;
        self.packer = Some(packer);
        poll_fn(|context| self.poll_room(context)).await?;
        result
    }

    /// For adding tiles on a computing thread, while it [has room](Packer::has_room).
    pub fn packer(&mut self) -> &mut Packer {
        self.packer.as_mut().expect("a draft is dropped after an error")
    }

    /// Starts to write its buffer if that is full, once the last write has ended.
    pub fn poll_room(&mut self, context: &mut Context) -> Poll<Result<()>> {
        if self.packer().has_room() {
            return Poll::Ready(Ok(()));
        }
        self.waiting = self.waiting.take().or_else(|| self.account.lap(Activity::Write));
        ready!(self.poll_written(context))?;
        let (full, offset) = self.packer().swap();
        (self.writing, self.waiting) = (Some(self.write(full, offset)), None);
        Poll::Ready(Ok(()))
    }

    /// Starts a write.
    fn write(&self, bytes: Buffer, offset: u64) -> BoxFuture<'static, io::Result<()>> {
        let is_aligned =
            offset.is_multiple_of(DIRECT_ALIGN as u64) && bytes.len().is_multiple_of(DIRECT_ALIGN);
        assert!(is_aligned, "a direct write must be whole blocks");
        let (draft, len) = (self.file.clone(), bytes.len() as u64);
        let write = move || draft.file.write_at(&bytes, offset);
        self.file.store.at_disk(self.file.shard, self.account.share, len, write).boxed()
    }

    /// Stores the rim of a file whose index has this hash.
    fn write_rim(
        &self,
        cutter: RimCutter,
        terms: RimTerms,
        (id, size): (Digest, u64),
    ) -> impl Future<Output = ()> + use<> {
        let (draft, account, slices) = (self.file.clone(), self.account.clone(), cutter.finish());
        let len = slices.values().map(|slice| slice.encoded.len() as u64).sum();
        let write = move || draft.store.put_rim((draft.shard, id), size, &slices, terms, &account);
        self.file.store.at_disk(self.file.shard, self.account.share, len, write)
    }

    fn poll_written(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let Some(writing) = &mut self.writing else { return Poll::Ready(Ok(())) };
        let written = ready!(writing.poll_unpin(context));
        self.writing = None;
        Poll::Ready(written)
    }

    /// Writes the rest, syncs it and names it. Gives its entry and its size.
    /// Whatever is `held` is dropped before the sync, which needs no core and no buffer.
    pub async fn finish(
        mut self,
        key: Key,
        total_hashes: Vec<Digest>,
        held: impl Send,
    ) -> Result<(Entry, Size)> {
        let (store, _writing) = (self.file.store.clone(), self.account.lap(Activity::Write));
        poll_fn(|context| self.poll_written(context)).await?;
        let mut packer = self.packer.take().expect("a draft is dropped after an error");
        packer.index.contents.total_hashes = total_hashes;
        let (entry, draft) = (Entry { key, hash: packer.index.contents.hash() }, self.file.clone());
        let (is_layered, account) = (!packer.index.layers.is_empty(), self.account.clone());
        store.platform.host.reached("brick.half_written");
        let (rim, (tail, offset)) = (packer.rim.take(), packer.end());
        let size = offset + tail.len() as u64;
        let id = Footer::decode(tail.last_chunk().expect("it ends in its footer"))?.index_hash;
        self.write(tail, offset).await?;
        if let Some((cutter, terms)) = rim {
            self.write_rim(cutter, terms, (id, size)).await;
        }
        drop(held);
        let named = store.blocking(move |store| {
            store.platform.host.reached("brick.before_sync");
            draft.file.sync()?;
            store.platform.host.reached("brick.after_sync");
            let mut path = draft.path.lock();
            store.adopt(path.as_deref().expect("a draft is named once"), draft.shard, entry)?;
            *path = None;
            // Opening the brick checks that the linked layers are the ones that its index names.
            let stored =
                is_layered.then(|| store.brick(draft.shard, entry, &account)).transpose()?;
            Ok(stored.map_or(size, |brick| brick.stored_bytes()))
        });
        let stored_bytes = named.await?;
        self.account.add(Counter::Fsyncs, 1);
        self.account.add(Counter::BytesWritten, size);
        Ok((entry, Size { stored: stored_bytes, shared: stored_bytes.saturating_sub(size) }))
    }
}
