//! Keeping this node's disk as the catalog says it should be: nothing missing, and nothing left over.
//!
//! Deleting and filling run in one loop, on one snapshot of the catalog at a time. A node therefore
//! never deletes on a view older than the one on which it has vouched for a set. In each pass repair
//! comes first, and deletion stops as soon as there may be more to repair.
//!
//! A node with nothing to delete or to fill does not call the catalog at all.

mod check;
mod copy;
mod disks;
mod fit;
mod garbage;
mod inventory;
mod losses;
mod refold;
mod repair;
mod restore;
mod scrub;
mod setbacks;
mod state;
mod verify;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

pub use copy::Copy;
use garbage::{DiskListing, Sorted};
use halocline_catalog::{Directives, HeldSet, Holdings, Inquiry};
use halocline_core::{Result, ShardId};
use losses::Losses;
use parking_lot::Mutex;
use repair::Left;
pub use restore::Restorer;
use state::RepairState;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};
pub use verify::Verification;

use crate::local::{LocalNode, REPAIR_USER, errand};

const BETWEEN_PASSES: Duration = Duration::from_millis(50);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A pass deletes for this long whatever happens, so that a repair which keeps failing cannot stop it.
const LEAST_DELETION: Duration = Duration::from_millis(250);
/// Moves, and repairs that have failed, wait this long for deletion before they go on.
const DELETION_SLICE: Duration = Duration::from_secs(3);
const BETWEEN_DISK_CHECKS: Duration = Duration::from_secs(1);
const BETWEEN_FAILED_MERGES: Duration = Duration::from_secs(10);
const IDLE_PASS: Duration = Duration::from_secs(120);
/// Most passes hear only of what has changed. One this often checks everything.
const THOROUGH_EVERY: Duration = Duration::from_secs(600);
/// Every pass lists the disk, so a node with more shards rests for longer.
const REST_A_SHARD: Duration = Duration::from_micros(50);
/// After this many passes in a row that cannot list the disk, the node counts as silent.
const MOST_FAILED_LISTINGS: u32 = 3;

/// What other parts of the node have noticed.
#[derive(Default)]
pub struct Alarms {
    damaged: Mutex<BTreeSet<ShardId>>,
    bell: Notify,
    losses: Losses,
}

impl Alarms {
    /// Something in this shard is missing or wrong.
    pub fn damage(&self, shard: ShardId) {
        if self.damaged.lock().insert(shard) {
            self.bell.notify_one();
        }
        self.losses.suspect([shard]);
    }
}

/// What one pass leaves for the next.
#[derive(Default)]
struct Known {
    /// The shards on the disk that versions hold.
    held: BTreeSet<ShardId>,
    /// The discards that it has dealt with. None calls for a thorough pass.
    discards: Option<u64>,
    /// The passes in a row that could not list the disk.
    failed_listings: u32,
    declared: inventory::Declared,
}

/// Changes whenever this node's sets need a thorough pass.
fn state_of_sets(directives: &Directives) -> (u64, u64) {
    (directives.incarnation, directives.sets_clock)
}

fn listed(holdings: &Holdings) -> impl Iterator<Item = ShardId> {
    holdings.sets.iter().flat_map(|set| &set.shards).map(|(shard, _)| *shard)
}

/// Repairs and scrubs this node's bricks, and deletes its garbage.
#[derive(Clone)]
pub struct Replicator {
    local: LocalNode,
    alarms: Arc<Alarms>,
    /// One for each disk, which is held while that is tested.
    disk_turns: Arc<[tokio::sync::Mutex<()>]>,
}

impl Replicator {
    /// Starts its background loops. The store raises `alarms`.
    pub(crate) fn start(local: LocalNode, alarms: Arc<Alarms>) -> Self {
        let disk_turns = (0..local.workers().disks()).map(|_| <_>::default()).collect();
        let replicator = Self { local, alarms, disk_turns };
        tokio::spawn(replicator.clone().report_losses_forever());
        tokio::spawn(replicator.clone().answer_roll_calls(replicator.local.catalog.roll_calls()));
        tokio::spawn(replicator.clone().give_inventories());
        tokio::spawn(replicator.clone().reconcile_forever());
        tokio::spawn(replicator.clone().scrub());
        if replicator.local.workers().disks() > 1 {
            tokio::spawn(replicator.clone().watch_disks());
            tokio::spawn(replicator.clone().merge_strays());
        }
        replicator
    }

    async fn merge_strays(self) {
        loop {
            sleep(BETWEEN_DISK_CHECKS).await;
            if let Err(error) = self.local.store.merge_strays(&errand(REPAIR_USER)).await {
                tracing::warn!("a shard stays on two disks for now: {error}");
                sleep(BETWEEN_FAILED_MERGES).await;
            }
        }
    }

    /// Has it look for garbage soon, because work may have been written after its job ended.
    pub(crate) fn expect_leftovers(&self) {
        self.alarms.bell.notify_one();
    }

    async fn reconcile_forever(self) {
        let mut directives = self.local.catalog.directives();
        let (mut state, mut known) = (RepairState::default(), Known::default());
        let (mut thorough_at, mut thorough_for) = (Instant::now(), None);
        while let Ok(Some(seen)) = directives.wait_for(Option::is_some).await.map(|it| it.clone()) {
            // What ended the wait proves nothing: a change of sets may come just behind other news.
            let sets = Some(state_of_sets(&seen));
            if known.discards.is_none()
                || sets != thorough_for
                || thorough_at.elapsed() > THOROUGH_EVERY
            {
                (known.discards, thorough_at, thorough_for) = (None, Instant::now(), sets);
            }
            let left = self
                .reconcile(&mut state, &mut known, &seen)
                .await
                .inspect_err(|error| tracing::warn!("repair will try again: {error}"));
            let must_wait = matches!(left, Ok(Left::Setbacks) | Err(_));
            sleep(if must_wait { RETRY_AFTER } else { BETWEEN_PASSES }).await;
            match left {
                Ok(Left::Nothing) => {
                    let longest =
                        if state.uncommitted.is_empty() { IDLE_PASS } else { RETRY_AFTER };
                    self.await_news(&seen, known.held.len(), longest).await;
                }
                _ => known.discards = None,
            }
        }
    }

    /// Waits for a reason to make another pass.
    async fn await_news(&self, seen: &Directives, shards: usize, longest: Duration) {
        let differs = async |part: fn(&Directives) -> (u64, u64)| {
            let is_new = |now: &Option<Directives>| now.as_ref().map(part) != Some(part(seen));
            self.local.catalog.directives().wait_for(is_new).await.is_ok()
        };
        let leftovers = async {
            // Every node may ask the one leader, so in a larger cluster each asks less often.
            let turn = Duration::from_millis(150 + 10 * self.local.catalog.members().len() as u64);
            sleep(turn + REST_A_SHARD * shards as u32).await;
            tokio::select! {
                biased;
                () = self.alarms.bell.notified() => {}
                _ = differs(|it| (it.holdings_clock, it.discards)) => {}
                () = sleep(longest) => {}
            }
        };
        tokio::select! {
            biased;
            _ = differs(state_of_sets) => {}
            () = leftovers => {}
        }
    }

    /// One pass. Garbage that it has not deleted is left as moves are.
    async fn reconcile(
        &self,
        state: &mut RepairState,
        known: &mut Known,
        seen: &Directives,
    ) -> Result<Left> {
        let listing_of_disk = self.list_disk_or_report(known).await?;
        self.local.store.blocking(|store| store.spread_damage()).await?;
        let is_calm = self.alarms.damaged.lock().is_empty();
        let since = known.discards.filter(|_| is_calm && !listing_of_disk.has_shrunk);
        let mut jobs = listing_of_disk.loose_jobs();
        jobs.extend(state.uncommitted.iter().map(|shard| shard.stage.job));
        if jobs.is_empty() && since >= Some(seen.discards) {
            return Ok(Left::Nothing);
        }
        let holdings = self.local.catalog.holdings(Inquiry { jobs, since }).await?;
        let Sorted { held, mut garbage, is_space_short } =
            self.find_garbage(listing_of_disk, &holdings).await?;
        let has_declared =
            self.declare(&mut known.declared, &holdings, &held, &mut garbage).await?;
        // A shard that is half deleted may be moved back here.
        state.whole.retain(|shard| !garbage.contains(shard));
        self.raise_again_if_committed(&mut state.uncommitted, &holdings);
        (known.held, known.discards) = (held, Some(holdings.discards));

        let left = match holdings.only {
            Some(_) => Ok(Left::Nothing),
            None => self.report_and_repair(&holdings, state).await,
        };
        if left == Ok(Left::Repairs) && !is_space_short {
            return left;
        }
        let (start, is_filled) = (Instant::now(), left == Ok(Left::Nothing));
        let must_stop = || {
            let is_called_away = start.elapsed() > LEAST_DELETION && self.may_need_repair(seen);
            is_called_away || (!is_filled && start.elapsed() > DELETION_SLICE)
        };
        let is_all_deleted = self.delete_garbage(&garbage, must_stop).await?;
        Ok(left?.max(if is_all_deleted && !has_declared { Left::Nothing } else { Left::Moves }))
    }

    /// An alarm that came before its shard was committed could not be reported then, and the commit
    /// may have cited this node's receipt. So it is kept until the shard's job has ended.
    fn raise_again_if_committed(&self, uncommitted: &mut BTreeSet<ShardId>, holdings: &Holdings) {
        for shard in listed(holdings).filter(|shard| uncommitted.contains(shard)) {
            self.alarms.damage(shard);
        }
        let is_live = |job| job >= holdings.next_job || holdings.running.contains(&job);
        uncommitted.retain(|shard| is_live(shard.stage.job));
    }

    /// Lists the disk. A node that cannot do that can vouch for nothing, and says so.
    async fn list_disk_or_report(&self, known: &mut Known) -> Result<DiskListing> {
        let listing = self.list_disk(known.held.clone()).await;
        known.failed_listings = if listing.is_ok() { 0 } else { known.failed_listings + 1 };
        self.local.catalog.report_store_failure(known.failed_listings >= MOST_FAILED_LISTINGS);
        // If only the folder of shards has been deleted, they can be copied back.
        if listing.is_err() && self.local.catalog.check_disk().await.is_ok() {
            self.local.store.blocking(|store| store.create_root()).await?;
        }
        listing
    }

    /// Whether an alarm or a change of sets has come since these directives.
    fn may_need_repair(&self, seen: &Directives) -> bool {
        let sets = self.local.catalog.directives().borrow().as_ref().map(state_of_sets);
        sets != Some(state_of_sets(seen)) || !self.alarms.damaged.lock().is_empty()
    }

    /// Reports what is missing or damaged, and fills.
    async fn report_and_repair(
        &self,
        holdings: &Holdings,
        state: &mut RepairState,
    ) -> Result<Left> {
        let alarms = self.alarms.damaged.lock().clone();
        let damaged = &self.confirm(&alarms, holdings).await;
        let present = self.local.store.blocking(|store| store.shards()).await?;
        state.whole.retain(|shard| present.contains(shard) && !damaged.contains(shard));
        state.suspect.retain(|shard| !alarms.contains(shard));
        state.suspect.extend(damaged);
        state.suspect.retain(|shard| present.contains(shard));
        state.uncommitted.extend(damaged);
        listed(holdings).for_each(|shard| _ = state.uncommitted.remove(&shard));
        state.trust_newcomers(&holdings.sets, &present);
        state.suspect_leftovers(&holdings.sets, &present);

        // Tell the catalog first, so that the set counts as endangered until it is mended. The
        // catalog ignores a shard that has just gone, so each pass reports until the set is unsettled.
        let is_lacking =
            |shard: &ShardId| state.suspect.contains(shard) || !present.contains(shard);
        let lost = |set: &HeldSet| set.counted().map(|(shard, _)| shard).rfind(is_lacking);
        let hurt = Vec::from_iter(holdings.sets.iter().filter_map(|set| Some((set, lost(set)?))));
        for &(set, shard) in &hurt {
            self.report_loss(set, shard).await?;
        }
        self.alarms.damaged.lock().retain(|shard| !damaged.contains(shard));

        let left = self.repair_sets(&holdings.sets, state).await?;
        Ok(if hurt.is_empty() { left } else { Left::Repairs })
    }
}
