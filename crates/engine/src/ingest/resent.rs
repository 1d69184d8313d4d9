//! Parts that are sent again with other cells.
//!
//! A late try may arrive after a newer one, so only the commit says which counts. Until then all are
//! kept, as far as their user's quota allows.

use std::{collections::BTreeMap, time::Duration};

use halocline_catalog::JobState;
use halocline_core::{Result, ShardId, ensure};
use halocline_store::{Entry, Key};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{ingest::Ingest, local::insist};

/// The pause before each look at an upload is a second longer, up to this many.
const LONGEST_PAUSE_SECONDS: u64 = 30;

/// What each part takes beyond one brick, by its user's number and its shard.
#[derive(Default)]
pub struct Surplus(Mutex<BTreeMap<(u64, ShardId), BTreeMap<Key, u64>>>);

impl Surplus {
    fn of(&self, user: u64) -> u64 {
        let all = self.0.lock();
        all.iter().filter(|((owner, _), _)| *owner == user).flat_map(|it| it.1.values()).sum()
    }
}

impl Ingest {
    /// Refuses other cells for a part, if those that the user has replaced here are past the quota.
    pub(super) async fn check_resent(&self, user: u64, shard: ShardId, entry: Entry) -> Result<()> {
        let (catalog, surplus) = (&self.local.catalog, self.surplus.of(user));
        let is_other = |rivals: Vec<Entry>| !rivals.is_empty() && !rivals.contains(&entry);
        if surplus == 0 || !is_other(self.local.store.rivals(shard, entry.key)) {
            return Ok(());
        }
        let (job, usage) = (catalog.job(shard.stage.job).await?, catalog.usage().await?);
        let own = usage.users.iter().find(|it| it.user == job.submission.user);
        let left = own.and_then(|it| Some(it.quota?.saturating_sub(it.account.bytes)));
        ensure!(
            job.submission.is_admin || left.is_none_or(|left| surplus < left),
            Full,
            "parts that were sent again with other cells take all that is left of your quota; \
             finish or cancel your uploads"
        );
        Ok(())
    }

    /// Counts a part that has been stored, if it has rivals, until its upload has ended.
    pub(super) async fn note_resent(&self, user: u64, shard: ShardId, key: Key) -> Result<()> {
        let store = &self.local.store;
        if store.rivals(shard, key).len() < 2 {
            return Ok(());
        }
        let bytes = store.blocking(move |store| Ok(store.surplus_bytes(shard, key))).await?;
        let watch = || {
            let ingest = self.clone();
            tokio::spawn(async move {
                if let Err(cause) = ingest.remove_rivals_after_commit(shard).await {
                    tracing::debug!("replaced parts go only with their shard: {cause}");
                }
                ingest.surplus.0.lock().remove(&(user, shard));
            });
            BTreeMap::new()
        };
        self.surplus.0.lock().entry((user, shard)).or_insert_with(watch).insert(key, bytes);
        Ok(())
    }

    /// It fails if the shard is in no version, and so is garbage as a whole.
    async fn remove_rivals_after_commit(&self, shard: ShardId) -> Result<()> {
        let (catalog, mut seconds) = (&self.local.catalog, 0);
        while insist(|| catalog.job(shard.stage.job)).await?.state == JobState::Running {
            seconds = LONGEST_PAUSE_SECONDS.min(seconds + 1);
            sleep(Duration::from_secs(seconds)).await;
        }
        let located = insist(|| catalog.locate(shard.stage, Some(vec![shard.index]))).await?;
        let Some(&manifest) = located.manifests.get(&shard.index) else { return Ok(()) };
        self.local.store.blocking(move |store| store.remove_rivals(shard, manifest)).await
    }
}
