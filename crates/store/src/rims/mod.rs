//! The [rims](halocline_core::Rim) of bricks, in files of their own.
//!
//! A tile spans its brick's width, so a neighbour's halo touches every tile. A rim holds those cells
//! again, in one *slice* for each side that a tile reaches. Each file of tiles has its own file of
//! slices, which is linked wherever that file is. So an append cuts only the tiles that it writes.
//!
//! A rim can be cut again. Its file is therefore never synced, scrubbed or repaired, and any fault in
//! it is only a miss. A file may have just the slices' hashes, which is all that a witness needs.

mod cutter;
mod file;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::atomic::Ordering::SeqCst,
};

use bytes::Bytes;
use halocline_core::{Counter, Digest, JobId, Region, Result, RimSide, ShardId, error};
use halocline_platform::{Access, Account, DIRECT_ALIGN, Space};

pub use self::cutter::RimCutter;
use self::file::{Listed, Listing};
use crate::{Brick, Store, Stretch, index::Extent, shards::folder};

pub(crate) const RIM_PREFIX: &str = "rim-";
/// No rim is kept unless more than one part in this many of the disk is free, or else this many bytes.
const FREE_PARTS: u64 = 16;
const FREE_BYTES: u64 = 4 << 30;

/// A side, and the position of a tile that reaches it.
pub type SliceName = (RimSide, Vec<u64>);

/// One tile's outermost cells on one side.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slice {
    /// The hash of the cells.
    pub hash: Digest,
    /// Their stored form, which is that of a tile. It is empty if only the hash was wanted.
    pub encoded: Bytes,
}

/// Some or all of a brick's rim.
pub type Slices = BTreeMap<SliceName, Slice>;

/// How a node is to store a rim.
#[derive(Clone, Copy, Debug)]
pub struct RimTerms {
    /// The job for which it is cut. A node that has miscalculated distrusts those of earlier jobs.
    pub job: JobId,
    /// The most that its file may take, as a share of the file of its tiles. Past that it keeps only
    /// its hashes, or nothing.
    pub allowance: f64,
}

/// What this node has of a brick's rim.
#[derive(Default)]
pub struct StoredRim {
    /// One for each of the brick's files.
    files: Vec<RimFile>,
    /// The positions of the brick's tiles, and by tile number which of those files has each.
    positions: Region,
    file_of_tile: Vec<usize>,
}

struct RimFile {
    shard: ShardId,
    /// The hash that names the file of tiles, and that file's size.
    id: Digest,
    tile_bytes: u64,
    listing: Listing,
}

impl StoredRim {
    fn file_of(&self, (_, tile): &SliceName) -> Option<usize> {
        self.file_of_tile.get(self.positions.place(tile) as usize).copied()
    }

    fn find(&self, name @ (side, tile): &SliceName) -> Option<(&RimFile, &Listed)> {
        let file = &self.files[self.file_of(name)?];
        Some((file, file.listing.slices.get(&(*side, self.positions.place(tile)))?))
    }

    /// The hash that a slice had when it was cut.
    pub fn hash(&self, name: &SliceName) -> Option<Digest> {
        Some(self.find(name)?.1.hash)
    }

    /// The length of a slice's stored form, if its cells are here.
    pub fn stored_len(&self, name: &SliceName) -> Option<u64> {
        self.find(name)?.1.bytes.as_ref().map(|bytes| bytes.end - bytes.start)
    }

    /// The shard whose folder has its files. None if it is the default one.
    pub fn shard(&self) -> Option<ShardId> {
        self.files.first().map(|file| file.shard)
    }

    /// Whether it has the cells of any slice.
    pub fn has_cells(&self) -> bool {
        self.files.iter().any(|file| file.listing.counts().0 > 0)
    }

    /// Opens the files that have the cells of some slices, for [`Store::read_stretch`]. It blocks.
    pub fn stretch(&self, store: &Store, names: &[SliceName], account: Account) -> Result<Stretch> {
        let mut stretch = Stretch {
            files: Vec::new(),
            path: String::new(),
            account,
            tiles: Vec::new(),
            bytes: 0,
        };
        let mut opened = BTreeMap::new();
        for name in names {
            let Some((from, Listed { bytes: Some(bytes), .. })) = self.find(name) else {
                return Err(error!(Unavailable, "a rim lacks some cells"));
            };
            let file = *opened.entry(from.id).or_insert(stretch.files.len());
            if file == stretch.files.len() {
                let path = path(from.shard, from.id);
                stretch.files.push(store.platform.disk.open(&path, Access::Read)?);
                stretch.path = path;
            }
            stretch.bytes += bytes.end - bytes.start;
            stretch.tiles.push(Extent { file, bytes: bytes.clone() });
        }
        Ok(stretch)
    }

    /// All of some slices that belong in the same file as one of them that `is_lacking`.
    pub fn beside(
        &self,
        names: &[SliceName],
        is_lacking: impl Fn(&SliceName) -> bool,
    ) -> Vec<SliceName> {
        let file = |name: &SliceName| self.file_of(name);
        let lacking = names.iter().filter(|name| is_lacking(name));
        let files = BTreeSet::from_iter(lacking.map(file));
        names
            .iter()
            .filter(|name| !files.is_empty() && files.contains(&file(name)))
            .cloned()
            .collect()
    }

    /// Stores slices that have been cut afresh, in place of each file that has no more. It blocks.
    pub fn replace(&self, store: &Store, slices: &Slices, terms: RimTerms, account: &Account) {
        for (number, file) in self.files.iter().enumerate() {
            let mut own = slices.clone();
            own.retain(|name, _| self.file_of(name) == Some(number));
            let with_cells = own.values().filter(|slice| !slice.encoded.is_empty()).count();
            if !own.is_empty() && (with_cells, own.len()) >= file.listing.counts() {
                store.put_rim((file.shard, file.id), file.tile_bytes, &own, terms, account);
            }
        }
    }

    /// Drops the cells and keeps the hashes, since another replica now has the cells. It blocks.
    pub fn trim(&self, store: &Store) {
        for file in self.files.iter().filter(|file| file.listing.counts().0 > 0) {
            let opened = store.platform.disk.open(&path(file.shard, file.id), Access::Write);
            drop(opened.and_then(|it| it.resize(file.listing.end)));
        }
    }
}

impl Store {
    /// Finds what there is of the rim of one of a shard's bricks, if a job that `is_trusted` cut it.
    pub fn rim(
        &self,
        shard: ShardId,
        brick: &Brick,
        is_trusted: impl Fn(JobId) -> bool,
    ) -> StoredRim {
        let positions = brick.contents().tiling.positions();
        let open = |(number, id): (usize, Digest)| {
            let file = self.platform.disk.open(&path(shard, id), Access::Read).ok();
            let listing =
                file.and_then(|it| Listing::read(&*it, (id, &positions), brick.account()));
            let listing = listing.filter(|it| is_trusted(it.job)).unwrap_or_default();
            let tile_bytes = self.platform.disk.stat(brick.path(number)).map_or(0, |it| it.size);
            RimFile { shard, id, tile_bytes, listing }
        };
        StoredRim {
            files: brick.layers().enumerate().map(open).collect(),
            file_of_tile: positions.points().map(|tile| brick.extent(&tile).file).collect(),
            positions,
        }
    }

    /// Writes as much as the terms allow of the rim of a file of tiles.
    pub(crate) fn put_rim(
        &self,
        (shard, id): (ShardId, Digest),
        tile_bytes: u64,
        slices: &Slices,
        RimTerms { job, allowance }: RimTerms,
        account: &Account,
    ) {
        let (disk, mut bytes) = (&self.platform.disk, Listing::encode(id, job, slices));
        let fits =
            |len: usize| len.next_multiple_of(DIRECT_ALIGN) as f64 <= allowance * tile_bytes as f64;
        if fits(bytes.len() + slices.values().map(|it| it.encoded.len()).sum::<usize>()) {
            slices.values().for_each(|slice| bytes.extend_from_slice(&slice.encoded));
        }
        if !fits(bytes.len()) || !disk.space_at(&folder(shard)).is_ok_and(has_room) {
            return;
        }
        let draft = self.draft_path(shard);
        let write = || -> io::Result<()> {
            disk.open(&draft, Access::Write)?.write_at(&bytes, 0)?;
            disk.rename(&draft, &path(shard, id))
        };
        if write().is_err() {
            return drop(disk.remove_file(&draft));
        }
        self.may_have_rims.store(true, SeqCst);
        account.add(Counter::FilesCreated, 1);
        account.add(Counter::BytesWritten, bytes.len() as u64);
    }

    /// Gives a shard the rim of one of a brick's files, if that has one.
    pub(crate) fn link_rim(&self, brick: &Brick, file: usize, to: ShardId) {
        let id = brick.layers().nth(file).expect("the brick has that file");
        let (from, _) = brick.path(file).rsplit_once('/').expect("a file is in a shard's folder");
        drop(self.platform.disk.link(&format!("{from}/{RIM_PREFIX}{id}"), &path(to, id)));
    }

    /// Removes every rim from each disk that is nearly full.
    pub fn shed_rims(&self) -> Result<()> {
        let disk = &self.platform.disk;
        if disk.spaces()?.into_iter().all(has_room) || !self.may_have_rims.swap(false, SeqCst) {
            return Ok(());
        }
        let folders = self.shards()?.into_iter().map(folder);
        let (roomy, short): (Vec<_>, Vec<_>) =
            folders.partition(|folder| disk.space_at(folder).is_ok_and(has_room));
        self.may_have_rims.fetch_or(!roomy.is_empty(), SeqCst);
        for folder in short {
            let names = disk.list(&folder).unwrap_or_default();
            for name in names.iter().filter(|name| name.starts_with(RIM_PREFIX)) {
                drop(disk.remove_file(&format!("{folder}/{name}")));
            }
        }
        Ok(())
    }

    /// Removes the rim of a brick's own file.
    pub(crate) fn remove_rim(&self, shard: ShardId, brick: &Brick) {
        brick
            .layers()
            .take(1)
            .for_each(|id| drop(self.platform.disk.remove_file(&path(shard, id))));
    }
}

fn has_room(space: Space) -> bool {
    space.free > FREE_BYTES.min(space.total / FREE_PARTS)
}

fn path(shard: ShardId, id: Digest) -> String {
    format!("{}/{RIM_PREFIX}{id}", folder(shard))
}
