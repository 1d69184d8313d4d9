//! The tiles of striped arrays that small jobs have lately borrowed.
//!
//! A shard in a stripe has one holder, and always the same two borrowers. Without this, a crowd of jobs
//! on one region would have that holder read each tile three times, and send it twice, for each job.

use bytes::Bytes;
use halocline_catalog::Cache;
use halocline_core::Digest;
use halocline_store::Entry;

use super::Source;

/// They take at most one part in so many of the node's memory.
const PARTS: u64 = 32;
/// What an entry takes besides its tile.
const ENTRY_BYTES: usize = 128;

/// Stored tiles that have passed their checks. They are checked again whenever they are decoded.
pub struct LentTiles(Cache<Bytes>);

impl LentTiles {
    pub fn new(memory_bytes: u64) -> Self {
        Self(Cache::of_immutable((memory_bytes / PARTS) as usize))
    }
}

impl Source {
    fn lent_key(&self, entry: Entry, number: u64) -> Option<Digest> {
        let is_borrowed = self.rebuilder.is_some() && !self.is_held;
        // Workers that share their reading must ask for the same stretches.
        let is_kept = is_borrowed && self.sharers.is_none() && self.account.priority().is_small();
        is_kept.then(|| Digest::of_value(&(self.shard, entry.hash, number)))
    }

    pub(super) fn lent_tile(&self, entry: Entry, number: u64) -> Option<Bytes> {
        self.local.lent_tiles.0.get(self.lent_key(entry, number)?)
    }

    /// It keeps a copy, since the tile may be a small part of a pooled buffer.
    pub(super) fn note_lent(&self, entry: Entry, number: u64, tile: &[u8]) {
        let LentTiles(tiles) = &self.local.lent_tiles;
        if let Some(key) = self.lent_key(entry, number).filter(|&key| tiles.get(key).is_none()) {
            tiles.insert(key, Bytes::copy_from_slice(tile), tile.len() + ENTRY_BYTES);
        }
    }
}
