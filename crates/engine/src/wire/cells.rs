//! Stored cells on their way between nodes.

use bytes::Bytes;
use halocline_catalog::Version;
use halocline_core::{
    BrickId, DType, Digest, NodeId, Peer, Region, Result, Rim, ShardId, TILE_CELLS, Tiling, ensure,
};
use halocline_kernels::tile;
use halocline_store::{Buffer, Contents, Entry, Manifest};
use serde::{Deserialize, Serialize};

/// Whole tiles in one request: a millisecond or two of work, and at most 8 MiB.
pub const BATCH_TILES: u64 = 16;
pub const BATCH_BYTES: u64 = BATCH_TILES * TILE_CELLS * 4;
/// The most bytes of cells in a stretch of tiles, which a pass asks for at once.
pub const STRETCH_BYTES: u64 = 1 << 20;

/// Some tiles of a stored brick, by number.
#[derive(Clone, Serialize, Deserialize)]
pub struct StretchName {
    pub shard: ShardId,
    pub entry: Entry,
    pub tiles: Vec<u64>,
}

/// Why a node asks for a stretch.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Need {
    /// It has no copy, or is itself the supplier.
    Plain,
    /// It may take the stretch, to spare its own disk. The reply has no tiles, and comes once they are
    /// in the cache. A supplier that is far behind refuses.
    Notice,
    /// It takes the stretch after such a notice, if that is still in the cache.
    Sparing,
    /// It votes on a shard in a stripe, and the supplier is that shard's holder.
    InStep,
}

/// What a node that lacks a striped brick must know to fetch or rebuild its tiles.
#[derive(Clone, Serialize, Deserialize)]
pub struct Errand {
    #[serde(rename = "holders")]
    pub replicas: Vec<Peer>,
    pub dtype: DType,
    pub tiling: Tiling,
}

/// What a brick's replicas are to do about its rim as they write it. Each stores its hashes.
#[derive(Clone, Serialize, Deserialize)]
pub struct RimOrder {
    pub rim: Rim,
    /// The one that stores its cells too. None if all do.
    #[serde(rename = "keeper")]
    pub author: Option<NodeId>,
}

/// A manifest, and each of its bricks with the stored form of all its tiles.
pub type WholeShard = (Manifest, Vec<(Contents, Vec<Bytes>)>);

/// A piece of work that any node can do, any number of times.
#[derive(Clone, Serialize, Deserialize)]
pub struct Chore {
    /// What [`Outside::perform`](crate::Outside::perform) is to do.
    pub work: Bytes,
    /// The cells that it needs: no more than one read may have.
    pub cells: Option<(Box<Version>, Region)>,
}

/// A vault, as one node names it to another.
#[derive(Clone, Serialize, Deserialize)]
pub struct VaultRef {
    pub url: String,
    /// The backup that is being made there.
    pub begun: Option<Begun>,
}

impl VaultRef {
    pub fn new(url: &str) -> Self {
        Self { url: url.trim_end_matches('/').into(), begun: None }
    }
}

/// A backup that has begun.
#[derive(Clone, Serialize, Deserialize)]
pub struct Begun {
    pub id: String,
    /// What its first file holds. A node that sees anything else does not share the place.
    pub text: Bytes,
    /// The format of the first backup in that place.
    pub oldest_format: u32,
}

/// A brick that has all its files in a vault, as far as their writer knows.
#[derive(Serialize, Deserialize)]
pub struct Saved {
    /// The hash of its record there.
    pub record: Digest,
    /// The size of the packs that were not there before.
    pub copied_bytes: u64,
}

/// A brick that is sound in a vault.
#[derive(Serialize, Deserialize)]
pub struct Checked {
    /// The size of its cells.
    pub plain_bytes: u64,
    /// The stored size of the tiles that the brick before it lacks.
    pub added_bytes: u64,
}

/// A way to name a stored brick.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Named {
    Entry(Entry),
    InManifest { manifest: Digest, brick: BrickId },
}

impl Named {
    /// Its entry. `read` gives the manifest that has some hash.
    pub fn entry(self, read: impl FnOnce(Digest) -> Result<Manifest>) -> Result<Entry> {
        match self {
            Self::Entry(entry) => Ok(entry),
            Self::InManifest { manifest, brick } => read(manifest)?.entry(brick),
        }
    }
}

/// A tile as it is stored, or the part of one that was asked for.
#[derive(Clone, Serialize, Deserialize)]
pub struct StoredTile {
    pub region: Region,
    pub cells: EncodedCells,
}

/// A box of cells, compressed for the network.
#[derive(Clone, Serialize, Deserialize)]
pub struct EncodedCells {
    pub hash: Digest,
    pub encoded: Bytes,
}

impl EncodedCells {
    pub fn pack(dtype: DType, region: &Region, cells: &[u8], compress: bool) -> Self {
        let encoded = encode(dtype, &region.shape(), cells, compress);
        Self { hash: tile::hash(cells), encoded }
    }

    pub fn unpack(&self, dtype: DType, region: &Region, cells: &mut Buffer) -> Result<()> {
        let cells = cells.reset(region.cells() as usize * dtype.size());
        tile::decode(dtype, &region.shape(), &self.encoded, cells)?;
        ensure!(
            tile::hash(cells) == self.hash,
            Corrupt,
            "cells from another node failed their checksum"
        );
        Ok(())
    }
}

pub(super) fn encode(dtype: DType, shape: &[u64], cells: &[u8], compress: bool) -> Bytes {
    let mut encoded = vec![0; tile::bound(cells.len())];
    let len = tile::encode(dtype, shape, cells, compress, &mut encoded);
    encoded.truncate(len);
    encoded.into()
}
