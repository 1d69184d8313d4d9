//! Keeping this node's disk as the catalog says it should be: nothing missing, and nothing left over.
//!
//! Deleting and filling run in one loop, on one snapshot of the catalog at a time. A node therefore
//! never deletes on a view older than the one on which it has vouched for a group.

mod check;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub use check::Verification;
use futures::{FutureExt, StreamExt, stream};
use halocline_catalog::{HeldGroup, Holdings, Standing};
use halocline_core::{Digest, JobId, Result, ShardId};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore},
    time::{Instant, sleep, timeout},
};

use crate::{Engine, node::errand};

/// Repair shares each node's time with the users, as one more of them.
const REPAIR_USER: u64 = 0;
/// Filling stops for a new snapshot after this long, so that deletions never wait for a long repair.
const FILL_SLICE: Duration = Duration::from_secs(3);
/// Shards deleted at once. Each deletion may wait its turn at a busy disk.
const DELETERS: usize = 8;
/// Shards checked at once, and bricks copied at once. Repair leaves most memory to jobs.
const SHARDS_AT_ONCE: usize = 8;
const COPIERS: usize = 3;
const IDLE_PASS: Duration = Duration::from_secs(120);
const SHRINK_AFTER: Duration = Duration::from_secs(10);

/// What other parts of the node have noticed.
#[derive(Default)]
pub struct Alarms {
    damaged: Mutex<BTreeSet<ShardId>>,
    bell: Notify,
}

impl Alarms {
    /// Something in this shard is missing or wrong.
    pub fn damage(&self, shard: ShardId) {
        if self.damaged.lock().insert(shard) {
            self.bell.notify_one();
        }
    }

    /// Work may have been written after its job ended.
    pub fn leftovers(&self) {
        self.bell.notify_one();
    }
}

/// What this process knows of its shards.
#[derive(Default)]
struct Ledger {
    /// Seen with every brick there and synced.
    whole: BTreeSet<ShardId>,
    /// Found damaged. Where there is some there may be more, so every brick is to be read.
    suspect: BTreeSet<ShardId>,
}

impl Engine {
    pub(crate) async fn keep_up(self) {
        let mut duties = self.catalog.duties();
        let mut ledger = Ledger::default();
        while duties.wait_for(Option::is_some).await.is_ok() {
            let clock = |duties: &Option<halocline_catalog::Duties>| {
                duties.as_ref().map(|d| (d.incarnation, d.holdings_clock))
            };
            let seen = clock(&duties.borrow());
            let is_done = self
                .tidy(&mut ledger)
                .await
                .inspect_err(|error| tracing::warn!("upkeep will try again: {error}"));
            // Every node asks the one leader, so in a larger cluster each asks less often.
            sleep(Duration::from_millis(200 + 10 * self.catalog.members().len() as u64)).await;
            match is_done {
                Ok(true) => {}
                Ok(false) => continue,
                Err(_) => {
                    sleep(Duration::from_secs(1)).await;
                    continue;
                }
            }
            let mut change = std::pin::pin!(async {
                tokio::select! {
                    biased;
                    () = self.alarms.bell.notified() => {}
                    _ = duties.wait_for(|duties| clock(duties) != seen) => {}
                }
            });
            if timeout(SHRINK_AFTER, &mut change).await.is_err() {
                if self.runs.is_idle() {
                    self.store.shrink();
                }
                drop(timeout(IDLE_PASS, change).await);
            }
        }
    }

    /// One pass. False if there is more to do at once.
    async fn tidy(&self, ledger: &mut Ledger) -> Result<bool> {
        let damaged = self.alarms.damaged.lock().clone();
        let holdings = self.catalog.holdings().await?;
        let present = self.sweep(&holdings).await?;
        ledger.whole.retain(|shard| present.contains(shard) && !damaged.contains(shard));
        ledger.suspect.extend(&damaged);
        ledger.suspect.retain(|shard| present.contains(shard));

        // Tell the catalog first, so that the group counts as endangered until it is mended.
        let is_lacking = |shard: &ShardId| damaged.contains(shard) || !present.contains(shard);
        let settled = holdings.groups.iter().filter(|group| group.standing == Standing::Settled);
        let hurt: Vec<_> = settled
            .filter_map(|group| group.shards.iter().map(|(shard, _)| *shard).find(is_lacking))
            .collect();
        for &shard in &hurt {
            tracing::warn!(?shard, "found damage, and will repair it");
            self.catalog.damaged(shard).await?;
        }
        self.alarms.damaged.lock().retain(|shard| !damaged.contains(shard));

        let mut filling: Vec<_> =
            holdings.groups.iter().filter(|group| group.standing == Standing::Filling).collect();
        filling.sort_by_key(|group| group.safe_copies);
        let (deadline, mut filled, mut failure) = (Instant::now() + FILL_SLICE, Vec::new(), None);
        for group in &filling {
            match self.fill(group, ledger, deadline).await {
                Ok(is_full) => filled.extend(is_full.then_some((group.id, group.epoch))),
                Err(error) => failure = Some(error),
            }
        }
        let is_done = hurt.is_empty() && filled.len() == filling.len();
        if !filled.is_empty() {
            self.platform.host.reached("repair.before_filled");
            self.catalog.filled(filled).await?;
        }
        failure.map_or(Ok(is_done), Err)
    }

    /// Deletes what the snapshot proves that nobody needs, and gives the shards that remain.
    async fn sweep(&self, holdings: &Holdings) -> Result<BTreeSet<ShardId>> {
        let held: BTreeSet<ShardId> = holdings
            .groups
            .iter()
            .flat_map(|group| &group.shards)
            .map(|(shard, _)| *shard)
            .collect();
        let (running, next_job, reusable) =
            (holdings.running.clone(), holdings.next_job, holdings.reusable.clone());
        let engine = self.clone();
        let sweeping = self.store.blocking(move |store| {
            let space = engine.platform.disk.space()?;
            // Work that is kept only for reuse is the first to go when space is short.
            let reusable = if space.free < space.total / 16 { BTreeMap::new() } else { reusable };
            let is_live = |job: JobId| job >= next_job || running.contains(&job);
            let is_reusable = |shard: &ShardId| {
                reusable.get(&shard.stage.job).is_some_and(|&stages| shard.stage.index < stages)
            };
            let (kept, unwanted): (BTreeSet<_>, _) =
                store.shards()?.into_iter().partition(|shard| {
                    held.contains(shard) || is_live(shard.stage.job) || is_reusable(shard)
                });
            let jobs: BTreeSet<JobId> = kept.iter().map(|shard| shard.stage.job).collect();
            engine
                .totals
                .retain(|job| is_live(job) || jobs.contains(&job) || reusable.contains_key(&job));
            Ok((kept, unwanted))
        });
        let (kept, unwanted) = sweeping.await?;
        let remove = |shard| self.store.blocking(move |store| store.remove(shard));
        if !unwanted.is_empty() {
            self.platform.host.reached("sweep.before_delete");
        }
        // All deletions end before the next snapshot is taken, even if one fails.
        let removed: Vec<_> =
            stream::iter(unwanted).map(remove).buffer_unordered(DELETERS).collect().await;
        removed.into_iter().collect::<Result<()>>().map(|()| kept)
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
