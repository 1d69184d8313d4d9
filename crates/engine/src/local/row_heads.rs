//! The indexes of the rows of parity that this node has lately used.

use std::sync::Arc;

use halocline_catalog::Cache;
use halocline_core::{BrickId, Digest, Result};
use halocline_store::{Contents, parity::RowIndex};

use super::KeyLocks;

/// Each takes 40 bytes, and a row of full bricks has about 2,000.
const CACHED_TILES: usize = 200_000;
/// All else that is known of a brick takes about as much as so many tiles.
const TILES_A_BRICK: usize = 16;

/// What is needed to use the sums of a row.
pub struct RowHead {
    /// Of one of its parities. The other has the same tiling.
    pub contents: Contents,
    pub index: RowIndex,
}

pub struct RowHeads {
    cache: Cache<Arc<RowHead>>,
    fetching: KeyLocks,
}

impl Default for RowHeads {
    fn default() -> Self {
        Self { cache: Cache::of_immutable(CACHED_TILES), fetching: KeyLocks::default() }
    }
}

impl RowHeads {
    /// The head of the row that has this number in the manifest with this hash.
    pub async fn get(
        &self,
        row: (Digest, BrickId),
        fetch: impl Future<Output = Result<RowHead>>,
    ) -> Result<Arc<RowHead>> {
        let key = Digest::of_value(&row);
        let _alone = self.fetching.lock(key).await;
        if let Some(head) = self.cache.get(key) {
            return Ok(head);
        }
        let head = Arc::new(fetch.await?);
        let tiles = (head.index.members.len() + 1) * (head.index.sums() + TILES_A_BRICK);
        self.cache.insert(key, head.clone(), tiles);
        Ok(head)
    }
}
