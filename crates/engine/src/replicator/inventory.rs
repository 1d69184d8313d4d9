//! Telling a recovered catalog which shards this node has.
//!
//! The entries that the catalog lost may have moved shards here, and these may be their last copies.

use std::time::Duration;

use halocline_catalog::Directives;
use tokio::time::sleep;

use crate::replicator::Replicator;

/// Time for a heartbeat to bring the news that the inventory has been taken.
const PAUSE: Duration = Duration::from_secs(1);

impl Replicator {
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
