//! Copying the shards that this node lacks, for repair and for moves.
//!
//! They form one queue: the most endangered set first, and in each set the oldest version first, except
//! that shards which have failed go last. Bricks start in that order, as fast as a budget of bytes allows.
//!
//! The catalog says which sets are [urgent](HeldSet::is_urgent). Their copies go ahead of large jobs, here
//! and at the nodes that send them, and have slices of time to themselves.

use std::{collections::BTreeMap, sync::atomic::Ordering::Relaxed, time::Duration};

use futures::{FutureExt, StreamExt, future::ready, stream};
use halocline_catalog::{HeldSet, ReplicaSetId, ReplicaState};
use halocline_core::{Digest, Error, ErrorKind, Result, ShardId, Stripe, ensure};
use halocline_platform::{Account, Priority, Share};
use halocline_store::{Entry, Manifest, Store};
use tokio::{
    sync::{Mutex, MutexGuard},
    time::Instant,
};

use super::{
    REPAIR_USER, Restorer,
    fit::{Fit, fit},
    refold::refold,
    state::{RepairState, Restorers},
};
use crate::{
    local::{Budget, KeyLocks},
    replicator::Replicator,
    source::Source,
};

/// Filling stops for a new snapshot after this long, so that it hears of sets in more danger.
const REPAIR_SLICE: Duration = Duration::from_secs(3);
/// A shard of many bricks is broken off after this long, and goes on from there in a later slice.
const LONGEST_SLICE: Duration = Duration::from_secs(15);
/// How long shards that come back from substitutes give way to large jobs.
const RETURN_PATIENCE: Duration = Duration::from_secs(600);
/// A move leaves most of the memory and the network to jobs, and copies so many large bricks at once.
const BRICKS: u64 = 3;
/// Urgent repair copies so many, or one for each core if that is more.
const URGENT_BRICKS: u64 = 6;
const BUDGET_BYTES: u64 = BRICKS * LARGE_BRICK_BYTES;
/// A brick streams, so a larger one takes no more of the budget.
const LARGE_BRICK_BYTES: u64 = 4 << 20;
/// A small brick's time goes in waiting for syncs. Clients wait for many at once, so repair must
/// too, or it would take longer than they took to write what it copies.
const SMALL_BRICK_BYTES: u64 = BUDGET_BYTES / 16;
/// The manifests that are fetched ahead, and the shards that may be under way.
const SHARDS_AT_ONCE: usize = 24;

/// A shard that this node is to keep, and has not seen whole.
struct Lacking {
    set: ReplicaSetId,
    shard: ShardId,
    source: Source,
    bytes: u64,
    /// See [`RepairState::suspect`].
    is_suspect: bool,
    is_striped: bool,
}

/// What a spell of filling has left to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Left {
    Nothing,
    /// Only sets that have failed, and are to be tried again after a pause.
    Setbacks,
    /// Only sets that are being moved here, which have all their copies meanwhile.
    Moves,
    /// Replica sets that lack this node's copy.
    Repairs,
}

/// Of two failures, the one to report. Lack of room comes first, since the leader can act on it.
fn worse(first: Option<Error>, second: Error) -> Option<Error> {
    first.filter(|error| error.kind == ErrorKind::Full).or(Some(second))
}

impl Replicator {
    /// Fills sets for a while, the most endangered first.
    pub(super) async fn repair_sets(
        &self,
        sets: &[HeldSet],
        state: &mut RepairState,
    ) -> Result<Left> {
        let mut filling: Vec<_> = sets
            .iter()
            .filter(|set| {
                matches!(set.replica_state, ReplicaState::Filling | ReplicaState::Arriving)
            })
            .collect();
        state.setbacks.keep(&filling);
        filling.sort_by_key(|set| state.setbacks.rank(set));
        let mut due = filling.clone();
        due.retain(|set| state.setbacks.is_due(set, &state.whole));
        let returning_since = filling.iter().any(|set| set.is_returning).then(Instant::now);
        state.returning_since = returning_since.map(|now| state.returning_since.unwrap_or(now));
        due.retain(|set| !self.must_give_way(set, state.returning_since));
        let (began, mut filled, mut should_pass_on) = (Instant::now(), Vec::new(), false);
        // The catalog then hears at once that the urgent ones are filled.
        let first = due.chunk_by(|one, next| one.is_urgent == next.is_urgent).next();
        let outcomes = self.fill(first.unwrap_or_default(), state).await;
        let mut left = if due.len() < filling.len() { Left::Setbacks } else { Left::Nothing };
        for set in due {
            match outcomes.get(&set.id) {
                Some(Some(error)) => {
                    tracing::warn!("repair will try again: {error}");
                    let is_lasting = state.setbacks.note(set, began);
                    should_pass_on |= is_lasting || error.kind == ErrorKind::Full;
                    left = left.max(Left::Setbacks);
                    continue;
                }
                Some(None) => state.setbacks.clear(set),
                None => {}
            }
            match set.shards.iter().all(|(shard, _)| state.whole.contains(shard)) {
                true => filled.push(set),
                false if set.replica_state == ReplicaState::Filling => left = Left::Repairs,
                false => left = left.max(Left::Moves),
            }
        }
        if !filled.is_empty() && !self.keep_unharmed(&mut filled).await? {
            left = Left::Repairs;
        }
        let (has_filled, is_all_filled) = (!filled.is_empty(), filled.len() == filling.len());
        if is_all_filled {
            state.restorers = None;
        }
        if has_filled {
            self.local.platform.host.reached("repair.before_filled");
            let sets = filled.iter().map(|set| (set.id, set.epoch)).collect();
            let vouched = self.local.catalog.filled(sets).await;
            // An alarm that came meanwhile may have been passed over, since its set was not yet settled.
            self.alarms.losses.suspect(self.alarms.damaged.lock().clone());
            vouched?;
        }
        // Only now, or the leader would also move the sets that needed no more than a check.
        if should_pass_on || (has_filled && is_all_filled) {
            self.local.catalog.report_failure_to_fill(should_pass_on);
        }
        Ok(left)
    }

    /// A shard that comes back from a substitute would slow the very node that was too slow for it. So it
    /// waits while that has a large job, unless such shards have been waiting `since` too long ago.
    fn must_give_way(&self, set: &HeldSet, since: Option<Instant>) -> bool {
        set.is_returning
            && self.local.has_large_run.load(Relaxed)
            && since.is_some_and(|since| since.elapsed() < RETURN_PATIENCE)
    }

    /// Leaves out the sets that have lost anything since their shards were seen whole, since other nodes
    /// will delete their copies on this one's word. False if there are any.
    async fn keep_unharmed(&self, sets: &mut Vec<&HeldSet>) -> Result<bool> {
        self.check_disks_in_use().await;
        let list = |store: &Store| store.spread_damage().and_then(|()| store.shards());
        let (present, count) = (self.local.store.blocking(list).await?, sets.len());
        let alarms = self.alarms.damaged.lock();
        sets.retain(|set| {
            set.shards.iter().all(|(shard, _)| present.contains(shard) && !alarms.contains(shard))
        });
        Ok(sets.len() == count)
    }

    /// Works through the queue for one slice of time. It gives the sets that it reached, each with
    /// its worst failure.
    async fn fill(
        &self,
        sets: &[&HeldSet],
        state: &mut RepairState,
    ) -> BTreeMap<ReplicaSetId, Option<Error>> {
        let RepairState { whole, suspect, restorers, setbacks, returning_since, .. } = state;
        let returning_since = *returning_since;
        let (priority, bricks) = match sets.iter().any(|set| set.is_urgent) {
            true => (Priority::Medium, URGENT_BRICKS.max(self.local.workers().cores() as u64)),
            false => (Priority::Large, BRICKS),
        };
        let account = Account::new(Share::outside_jobs(REPAIR_USER).with(priority));
        let restorers = restorers.get_or_insert_with(|| Restorers {
            of_copies: Restorer::new(&self.local, &account, true),
            of_places: Restorer::new(&self.local, &account, true).for_places(),
        });
        restorers.of_copies.set_priority(priority);
        restorers.of_places.set_priority(priority);
        let queue = Queue {
            replicator: self,
            restorers,
            account: &account,
            head: Mutex::default(),
            budget: Budget::new(bricks * LARGE_BRICK_BYTES),
            locks: KeyLocks::default(),
            lines: Default::default(),
        };
        let mut positions = Vec::new();
        for (rank, set) in sets.iter().enumerate() {
            let is_lacking = |&position: &usize| !whole.contains(&set.shards[position].0);
            positions
                .extend((0..set.shards.len()).filter(is_lacking).map(|position| (rank, position)));
        }
        positions.sort_by_key(|&(rank, position)| {
            (rank, setbacks.failed_at(sets[rank].shards[position].0))
        });
        let look_up = |(rank, position): (usize, usize)| {
            let HeldSet { id, others, shards, sizes, is_striped, .. } = sets[rank];
            let ((shard, hash), bytes) = (shards[position], sizes[position]);
            let source = Source::new(&self.local, shard, others, &account)
                .striped(*is_striped && !Stripe::is_parity(shard.index))
                .spread();
            let (is_suspect, is_striped) = (suspect.contains(&shard), *is_striped);
            let it = Lacking { set: *id, shard, source, bytes, is_suspect, is_striped };
            async move { (it.source.manifest(hash).await, it) }
        };
        let (began, queue) = (Instant::now(), &queue);
        let positions =
            stream::iter(positions).take_while(|_| ready(began.elapsed() < REPAIR_SLICE));
        let repair = |(manifest, it): (Result<Manifest>, Lacking)| async move {
            let set = sets.iter().find(|set| set.id == it.set)?;
            let may_start = |_: &Head| !self.must_give_way(set, returning_since);
            let mut result = match &manifest {
                Ok(manifest) => {
                    let head = queue.reach_head().await.filter(may_start)?;
                    queue.repair(head, &it, manifest).await.transpose()?
                }
                Err(error) => Err(error.clone()),
            };
            if result.is_err() && Stripe::is_parity(it.shard.index) {
                result = queue.refold(it.shard, manifest.ok()).boxed().await;
            }
            Some((it.set, it.shard, result))
        };
        let repairs = positions.map(look_up).buffered(SHARDS_AT_ONCE).map(repair);
        let results: Vec<_> = repairs.buffer_unordered(SHARDS_AT_ONCE).collect().boxed().await;

        let mut outcomes = BTreeMap::<_, Option<Error>>::new();
        for (set, shard, result) in results.into_iter().flatten() {
            let failure = outcomes.entry(set).or_default();
            match result {
                Ok(()) => {
                    suspect.remove(&shard);
                    whole.insert(shard);
                }
                Err(error) => {
                    setbacks.note_shard(shard);
                    *failure = worse(failure.take(), error);
                }
            }
        }
        outcomes
    }
}

/// What the shards of one slice share.
struct Queue<'a> {
    replicator: &'a Replicator,
    restorers: &'a Restorers,
    account: &'a Account,
    /// Held by the shard whose bricks are being started. It has the time at which the first one began.
    head: Mutex<Option<Instant>>,
    budget: Budget,
    /// Bricks that may share files are restored in turn, so that the later finds the earlier.
    locks: KeyLocks,
    /// For a brick's lineage key, the first shard that began with it.
    lines: parking_lot::Mutex<BTreeMap<u64, ShardId>>,
}

type Head<'a> = MutexGuard<'a, Option<Instant>>;

impl Queue<'_> {
    /// Waits until every brick of the earlier shards has started. None if the slice is over by then.
    async fn reach_head(&self) -> Option<Head<'_>> {
        let mut head = self.head.lock().await;
        (head.get_or_insert_with(Instant::now).elapsed() < REPAIR_SLICE).then_some(head)
    }

    fn restorer(&self, lacking: &Lacking) -> &Restorer {
        if lacking.is_striped { &self.restorers.of_places } else { &self.restorers.of_copies }
    }

    /// Makes a parity shard again. That fetches all of its stripe, so it counts as several bricks.
    async fn refold(&self, shard: ShardId, known: Option<Manifest>) -> Result<()> {
        let (local, account) = (&self.replicator.local, self.account);
        // Versions share rows, so a later one waits, and then links those that the first has folded.
        let _twins = self.locks.lock(Digest::of_value(&("refold", shard.index))).await;
        let _room = self.budget.reserve(BUDGET_BYTES).await;
        let manifest = refold(local, shard, known, &self.restorers.of_places, account).await;
        if manifest.as_ref().is_err_and(|error| error.kind == ErrorKind::Corrupt) {
            self.replicator.check_members(shard).await?;
        }
        local.store.seal(shard, &manifest?, account).await
    }

    /// None if the shard was broken off.
    async fn repair(
        &self,
        head: Head<'_>,
        lacking: &Lacking,
        manifest: &Manifest,
    ) -> Result<Option<()>> {
        let (Replicator { local, alarms, .. }, shard) = (self.replicator, lacking.shard);
        let entries = Vec::from_iter(manifest.0.values().copied());
        // Versions share files only on one disk, and the earlier may still be on its way.
        let mut keys = entries.iter().map(|entry| entry.key.lineage_key);
        local.store.keep_in_line(shard, keys.clone());
        if let Some(key) = keys.next() {
            local.store.keep_beside(shard, *self.lines.lock().entry(key).or_insert(shard));
        }
        let bytes = lacking.bytes / entries.len().max(1) as u64;
        // It stops only after a brick that it lacked, so that every slice gets further.
        let start = (entries.into_iter(), head, false);
        let started = stream::unfold(start, |(mut rest, head, was_new)| async move {
            let is_over = head.is_some_and(|began| began.elapsed() > LONGEST_SLICE);
            let entry = rest.next().filter(|_| !(was_new && is_over))?;
            let is_new = !local.store.has(shard, entry);
            let room = self.budget.reserve(bytes.clamp(SMALL_BRICK_BYTES, LARGE_BRICK_BYTES)).await;
            Some((
                self.restore(lacking, entry, rest.len() == 0).inspect(|_| drop(room)),
                (rest, head, is_new),
            ))
        });
        // One brick that nobody has must not keep the rest from being copied.
        let results: Vec<_> = started.buffer_unordered(usize::MAX).collect().boxed().await;
        let is_broken_off = results.len() < manifest.0.len();
        if let Some(error) = results.into_iter().filter_map(Result::err).fold(None, worse) {
            return Err(error);
        }
        if is_broken_off {
            return Ok(None);
        }
        local.store.seal(shard, manifest, self.account).await?;
        // Readers that came before the copy was whole raised alarms, which are now answered. But
        // an alarm may be newer than this slice, so it stands if any brick was trusted unread.
        let is_checked =
            manifest.0.values().all(|&entry| self.restorer(lacking).has_checked(shard, entry));
        let mut damaged = alarms.damaged.lock();
        if is_checked && local.store.check_has(shard, manifest.0.values()).is_ok() {
            damaged.remove(&shard);
        }
        Ok(Some(()))
    }

    async fn restore(&self, lacking: &Lacking, entry: Entry, is_last: bool) -> Result<()> {
        let _line = self.locks.lock(Digest::of_value(&entry.key.lineage_key)).await;
        let _twins = self.locks.lock(entry.hash).await;
        let (restorer, Lacking { shard, source, .. }) = (self.restorer(lacking), lacking);
        match lacking.is_suspect {
            true => restorer.mend(source, entry, *shard).await?,
            false => restorer.restore(source, entry, *shard).await?,
        };
        // One brick stands for all that were here already, since a restart must be quick. That finds
        // a leftover shard that another encoder wrote, and the scrub compares the rest.
        let is_member = lacking.is_striped && !Stripe::is_parity(shard.index);
        if is_member && (is_last || restorer.has_checked(*shard, entry)) {
            self.make_fit(*shard, entry).boxed().await?;
        }
        Ok(())
    }

    /// Rebuilds a member's brick if its parity covers other bytes. While no parity answers, a brick
    /// with the right cells is the best to be had, and folding a parity again will compare it.
    async fn make_fit(&self, shard: ShardId, entry: Entry) -> Result<()> {
        let local = &self.replicator.local;
        if fit(local, shard, entry).await? == Fit::Misfit {
            let source = Source::rebuilt(local, shard, self.account);
            self.restorers.of_places.restore(&source, entry, shard).await?;
            let is_covered = fit(local, shard, entry).await? == Fit::Covered;
            ensure!(is_covered, Corrupt, "a brick does not fit its parity");
        }
        Ok(())
    }
}
