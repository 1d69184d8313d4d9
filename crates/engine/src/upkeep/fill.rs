//! Copying the shards that this node lacks, for repair and for moves.

use std::{collections::BTreeSet, time::Duration};

use futures::{FutureExt, StreamExt, stream};
use halocline_catalog::{HeldGroup, Standing};
use halocline_core::{Digest, Result, ShardId};
use tokio::{sync::Semaphore, time::Instant};

use super::REPAIR_USER;
use crate::{Engine, node::errand};

/// Filling stops for a new snapshot after this long, so that deletions never wait for a long repair.
const FILL_SLICE: Duration = Duration::from_secs(3);
/// Shards checked at once, and bricks copied at once. Repair leaves most memory to jobs.
const SHARDS_AT_ONCE: usize = 8;
const COPIERS: usize = 3;

/// What this process knows of its shards.
#[derive(Default)]
pub struct Ledger {
    /// Seen with every brick there and synced.
    pub whole: BTreeSet<ShardId>,
    /// Found damaged. Where there is some there may be more, so every brick is to be read.
    pub suspect: BTreeSet<ShardId>,
}

impl Engine {
    /// Fills groups for a while, the most endangered first. False if there is more to do at once.
    pub(super) async fn fill_groups(
        &self,
        groups: &[HeldGroup],
        ledger: &mut Ledger,
    ) -> Result<bool> {
        let mut filling: Vec<_> = groups
            .iter()
            .filter(|group| matches!(group.standing, Standing::Filling | Standing::Arriving))
            .collect();
        filling.sort_by_key(|group| group.safe_copies);
        let (deadline, mut filled, mut failure) = (Instant::now() + FILL_SLICE, Vec::new(), None);
        for group in &filling {
            match self.fill(group, ledger, deadline).await {
                Ok(is_full) => filled.extend(is_full.then_some((group.id, group.epoch))),
                Err(error) => failure = Some(error),
            }
        }
        let is_done = filled.len() == filling.len();
        if !filled.is_empty() {
            self.platform.host.reached("repair.before_filled");
            self.catalog.filled(filled).await?;
        }
        failure.map_or(Ok(is_done), Err)
    }

    /// Copies whatever this node lacks of a group's shards. False if time ran out first.
    async fn fill(
        &self,
        group: &HeldGroup,
        ledger: &mut Ledger,
        deadline: Instant,
    ) -> Result<bool> {
        let mut wanted = group.shards.clone();
        wanted.retain(|(shard, _)| !ledger.whole.contains(shard));
        let (mut left, mut failure) = (wanted.len(), None);
        let (turns, suspect) = (&Semaphore::new(COPIERS), &mut ledger.suspect);
        let mut results = stream::iter(wanted)
            .take_while(|_| std::future::ready(Instant::now() < deadline))
            .map(|(shard, page)| {
                let filling = self.fill_shard(group, shard, page, suspect.remove(&shard), turns);
                filling.map(move |result| result.map(|()| shard))
            })
            .buffer_unordered(SHARDS_AT_ONCE);
        while let Some(result) = results.next().await {
            match result {
                Ok(shard) => left -= usize::from(ledger.whole.insert(shard)),
                Err(error) => failure = Some(error),
            }
        }
        failure.map_or(Ok(left == 0), Err)
    }

    async fn fill_shard(
        &self,
        group: &HeldGroup,
        shard: ShardId,
        hash: Digest,
        is_suspect: bool,
        turns: &Semaphore,
    ) -> Result<()> {
        let account = &errand(REPAIR_USER);
        let page = self.fetch_page(shard, hash, &group.others, account).await?;
        let mend = |entry| async move {
            let _turn = turns.acquire().await;
            if is_suspect && self.store.has(shard, entry) {
                // The store forgets a brick that fails, so it is then copied.
                drop(self.check_brick(shard, entry, account).await);
            }
            self.fetch_brick(shard, entry, &group.others, account).await
        };
        // One brick that nobody has must not keep the rest from being copied.
        let bricks = stream::iter(page.0.values().copied()).map(mend).buffer_unordered(COPIERS);
        bricks.collect::<Vec<_>>().await.into_iter().collect::<Result<()>>()?;
        self.store.seal(shard, &page, account).await?;
        // Readers that came before the copy was whole raised alarms, which are now answered.
        let mut damaged = self.alarms.damaged.lock();
        if page.0.values().all(|&entry| self.store.has(shard, entry)) {
            damaged.remove(&shard);
        }
        Ok(())
    }
}
