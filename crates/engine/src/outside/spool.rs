//! A lot's tiles, compressed in a file until their replicas have had them.
//!
//! The file is never synced, and is mostly deleted before the page cache has written it. Losing it
//! costs only reading the lot again.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use halocline_core::{Digest, NodeId, Region, Result, ensure, error};
use halocline_kernels::tile;
use halocline_platform::{Access, Disk, Platform};
use parking_lot::Mutex;

use crate::wire::EncodedCells;

/// For files that nothing needs after a restart.
pub const FOLDER: &str = "spool";

/// Deletes what a crash left.
pub fn clear(disk: &dyn Disk) {
    _ = disk.remove_dir(FOLDER);
}

/// Its methods block. Dropping it deletes the file.
pub struct Spool {
    platform: Platform,
    path: String,
    index: Mutex<Index>,
}

#[derive(Default)]
struct Index {
    /// By each tile's first cell.
    tiles: BTreeMap<Vec<u64>, Spooled>,
    bytes: u64,
    /// The tiles that every replica has had.
    delivered: usize,
}

struct Spooled {
    extent: Range<u64>,
    /// The hashes of its cells, and of its bytes here.
    hashes: (Digest, Digest),
    takers: Vec<NodeId>,
}

impl Spool {
    pub fn new(platform: Platform) -> Arc<Self> {
        let path = format!("{FOLDER}/{:x}", platform.host.random());
        Arc::new(Self { platform, path, index: Mutex::default() })
    }

    pub fn bytes(&self) -> u64 {
        self.index.lock().bytes
    }

    pub fn add(&self, tiles: Vec<(Region, EncodedCells)>) -> Result<()> {
        let parts: Vec<&[u8]> =
            tiles.iter().map(|(_, encoded_tile)| &encoded_tile.encoded[..]).collect();
        let (bytes, checks) = (parts.concat(), parts.iter().map(|part| tile::hash(part)));
        let checks: Vec<_> = checks.collect();
        let mut index = self.index.lock();
        let start = index.bytes;
        for ((tile, encoded_tile), check) in tiles.iter().zip(checks) {
            let extent = index.bytes..index.bytes + encoded_tile.encoded.len() as u64;
            index.bytes = extent.end;
            let spooled =
                Spooled { extent, hashes: (encoded_tile.hash, check), takers: Vec::new() };
            index.tiles.insert(tile.start(), spooled);
        }
        // Writers of one file would only spin on the kernel's lock, so this one is kept.
        self.platform.disk.create_dir(FOLDER)?;
        Ok(self.platform.disk.open(&self.path, Access::Write)?.write_at(&bytes, start)?)
    }

    pub fn read(&self, tile: &Region) -> Result<EncodedCells> {
        let found =
            self.index.lock().tiles.get(&tile.start()).map(|it| (it.extent.clone(), it.hashes));
        let (extent, (hash, check)) =
            found.ok_or_else(|| error!(Internal, "that is no tile of the import"))?;
        let mut encoded = vec![0; (extent.end - extent.start) as usize];
        self.platform.disk.open(&self.path, Access::Read)?.read_at(&mut encoded, extent.start)?;
        ensure!(tile::hash(&encoded) == check, Corrupt, "a spooled tile failed its checksum");
        Ok(EncodedCells { hash, encoded: encoded.into() })
    }

    /// Notes who has had a tile. True once every tile has gone to `copies` nodes. It does not block.
    pub fn deliver(&self, tile: &Region, to: NodeId, copies: usize) -> bool {
        let Index { tiles, delivered, .. } = &mut *self.index.lock();
        if let Some(Spooled { takers, .. }) = tiles.get_mut(&tile.start())
            && !takers.contains(&to)
        {
            takers.push(to);
            *delivered += usize::from(takers.len() == copies);
        }
        *delivered == tiles.len()
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        let (Platform { disk, discards, .. }, path) =
            (self.platform.clone(), std::mem::take(&mut self.path));
        self.platform.workers.spawn_io(Box::new(move || discards.remove(&*disk, path)));
    }
}
