//! Keeping this node's disk as the catalog says it should be: nothing missing, and nothing left over.
//!
//! Deleting and filling run in one loop, on one snapshot of the catalog at a time. A node therefore
//! never deletes on a view older than the one on which it has vouched for a group.

mod check;
mod fill;
mod kin;
mod sweep;

use std::{collections::BTreeSet, time::Duration};

pub use check::Verification;
use fill::Ledger;
use halocline_catalog::{Duties, Standing};
use halocline_core::{Result, ShardId};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use crate::Engine;

/// Repair shares each node's time with the users, as one more of them.
const REPAIR_USER: u64 = 0;
const BETWEEN_PASSES: Duration = Duration::from_millis(50);
const RETRY_AFTER: Duration = Duration::from_secs(1);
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

impl Engine {
    pub(crate) async fn keep_up(self) {
        let mut duties = self.catalog.duties();
        let mut ledger = Ledger::default();
        while duties.wait_for(Option::is_some).await.is_ok() {
            let own = |duties: &Option<Duties>| {
                duties.as_ref().map(|it| (it.incarnation, it.groups_clock))
            };
            let shared = |duties: &Option<Duties>| duties.as_ref().map(|it| it.holdings_clock);
            let seen = duties.borrow().clone();
            let is_done = self
                .tidy(&mut ledger)
                .await
                .inspect_err(|error| tracing::warn!("upkeep will try again: {error}"));
            sleep(if is_done.is_ok() { BETWEEN_PASSES } else { RETRY_AFTER }).await;
            if is_done != Ok(true) {
                continue;
            }
            let (mut news, nodes) = (duties.clone(), self.catalog.members().len() as u64);
            let leftovers = async {
                // Every node asks the one leader, so in a larger cluster each asks less often.
                sleep(Duration::from_millis(150 + 10 * nodes)).await;
                tokio::select! {
                    biased;
                    () = self.alarms.bell.notified() => {}
                    _ = news.wait_for(|now| shared(now) != shared(&seen)) => {}
                }
            };
            let mut change = std::pin::pin!(async {
                tokio::select! {
                    biased;
                    _ = duties.wait_for(|now| own(now) != own(&seen)) => {}
                    () = leftovers => {}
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

        Ok(self.fill_groups(&holdings.groups, ledger).await? && hurt.is_empty())
    }
}
