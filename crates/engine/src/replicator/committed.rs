//! Which of the stages on this node's disk are committed versions, and not just kept work.

use std::collections::BTreeSet;

use halocline_catalog::Catalog;
use halocline_core::{ShardId, StageId};
use parking_lot::Mutex;

/// The stages that the replicator last saw in versions. It lags behind the catalog by up to a few minutes.
#[derive(Default)]
pub struct Committed(Mutex<BTreeSet<StageId>>);

impl Committed {
    pub(super) fn update(&self, held: &BTreeSet<ShardId>) {
        *self.0.lock() = held.iter().map(|shard| shard.stage).collect();
    }

    /// Whether a stage is a version's. False if the catalog cannot say.
    pub async fn contains(&self, stage: StageId, catalog: &Catalog) -> bool {
        let was_seen = self.0.lock().contains(&stage);
        was_seen || catalog.locate(stage, Some(Vec::new())).await.is_ok()
    }
}
