//! Telling a recovered catalog which shards this node has.
//!
//! The entries that the catalog lost may have moved shards here, and these may be their last copies.

use std::{collections::BTreeSet, time::Duration};

use halocline_catalog::{Directives, Holdings};
use halocline_core::{JobId, Result, ShardId};
use tokio::time::sleep;

use crate::replicator::Replicator;

/// Time for a heartbeat to bring the news that the inventory has been taken.
const PAUSE: Duration = Duration::from_secs(1);

/// What one generation of the catalog is sure to know of this node's shards.
#[derive(Default)]
pub struct Declared {
    generation: u64,
    /// This job and all later ones began in that generation.
    first_job: Option<JobId>,
    shards: BTreeSet<ShardId>,
}

impl Replicator {
    /// Takes out of the garbage any shard that the inventory may have missed, because its disk was
    /// away, and tells the catalog of it. True if there was one, which the next pass must judge again.
    pub(super) async fn declare(
        &self,
        declared: &mut Declared,
        holdings: &Holdings,
        held: &BTreeSet<ShardId>,
        garbage: &mut BTreeSet<ShardId>,
    ) -> Result<bool> {
        let generation = self.local.catalog.generation();
        if generation == 0 {
            return Ok(false);
        }
        if declared.generation == generation {
            let next_job = Some(holdings.next_job).filter(|&job| job > JobId(0));
            declared.first_job = declared.first_job.or(next_job);
            declared.shards = &(&declared.shards & garbage) | held;
        } else {
            // These holdings may be from the generation before.
            *declared = Declared { generation, ..Declared::default() };
        }
        let mut unknown = &*garbage - &declared.shards;
        unknown.retain(|shard| declared.first_job.is_none_or(|first| shard.stage.job < first));
        if unknown.is_empty() {
            return Ok(false);
        }
        self.local.catalog.give_inventory(unknown.clone()).await?;
        garbage.retain(|shard| !unknown.contains(shard));
        declared.shards.extend(unknown);
        Ok(true)
    }

    pub(crate) async fn give_inventories(self) {
        let mut directives = self.local.catalog.directives();
        let is_owed = |directives: &Option<Directives>| {
            directives.as_ref().is_some_and(|it| it.owes_inventory)
        };
        while directives.wait_for(is_owed).await.is_ok() {
            let give = async {
                let shards = self.local.store.blocking(|store| store.shards()).await?;
                self.local.catalog.give_inventory(shards).await
            };
            if let Err(error) = give.await {
                tracing::warn!("the list of this node's shards will be sent again: {error}");
            }
            sleep(PAUSE).await;
        }
    }
}
