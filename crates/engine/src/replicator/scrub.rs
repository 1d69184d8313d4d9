//! Reading every stored file once in each scrub interval, so that rot is found before it matters.
//!
//! The scrub goes by the files on the disk, and each file records when it was last checked. So it
//! covers kept work as well as versions, reads a file once however many names it has, needs no
//! catalog, and carries on after a restart from where it was.

use std::{
    iter::{repeat, zip},
    time::Duration,
};

use halocline_catalog::Inquiry;
use halocline_core::{Digest, Result, ShardId, Stripe};
use halocline_store::{Entry, StoredFile};
use tokio::time::{Instant, sleep, sleep_until};

use super::{REPAIR_USER, RETRY_AFTER, fit::find_misfits};
use crate::{local::errand, replicator::Replicator};

/// The disk is listed and the work is planned afresh in each slot. An interval has at least so many.
const SLOTS: u32 = 32;
const LONGEST_SLOT: Duration = Duration::from_secs(3600);
/// How often one brick is looked for, so that an emptied disk is not left to the scrub.
const SPOT_CHECK: Duration = Duration::from_secs(2);
/// Opening a file costs about as much as reading this many bytes of it.
const OPENING_BYTES: u64 = 64 << 10;

/// A file that waits to be checked.
#[derive(Clone, Copy)]
struct Waiting {
    /// The time since it was written or last checked.
    age: Duration,
    cost: u64,
}

#[derive(Clone, Copy)]
struct Schedule {
    interval: Duration,
    slot: Duration,
}

impl Schedule {
    fn new(interval: Duration) -> Self {
        Self { interval, slot: LONGEST_SLOT.min(interval / SLOTS) }
    }

    /// The slots, counting this one, in which a file can still be checked with one to spare.
    fn slots_left(&self, age: Duration) -> u64 {
        let slots = self.interval.saturating_sub(age).div_duration_f64(self.slot) as u64;
        slots.saturating_sub(1).max(1)
    }

    /// How many of these files, oldest first, to check in this slot. It is the slowest steady rate
    /// at which none is late, so files that were written together are not all checked together.
    fn due(&self, files: &[Waiting]) -> usize {
        let costs = files.iter().scan(0, |sum, file| {
            *sum += file.cost;
            Some(*sum)
        });
        let rates = costs.clone().zip(files).map(|(cost, file)| cost / self.slots_left(file.age));
        let rate = rates.max().unwrap_or(0);
        costs.take_while(|&cost| cost <= rate).count()
    }

    /// A file that is dated in the future is due at once, since its true age is unknown.
    fn waiting(&self, file: &StoredFile, now_ms: u64) -> Waiting {
        let age = now_ms.checked_sub(file.checked_ms).map_or(self.interval, Duration::from_millis);
        Waiting { age, cost: file.bytes + OPENING_BYTES }
    }
}

impl Replicator {
    pub(crate) async fn scrub(self) {
        tokio::join!(biased; self.scrub_files(), self.scrub_names(), self.make_spot_checks(), self.scrub_catalog());
    }

    /// A start reads the catalog's files, so the first round is due only half an interval later.
    async fn scrub_catalog(&self) {
        let Schedule { interval, slot } = Schedule::new(self.local.settings.scrub_interval);
        loop {
            sleep(interval / 2).await;
            while !self.local.catalog.rewrite_files().await {
                sleep(slot.max(RETRY_AFTER)).await;
            }
        }
    }

    async fn make_spot_checks(&self) {
        let mut last = None;
        loop {
            sleep(SPOT_CHECK).await;
            let check = self.local.store.blocking(move |store| Ok(store.spot_check(last)));
            last = check.await.unwrap_or_default();
        }
    }

    async fn scrub_files(&self) {
        let schedule = Schedule::new(self.local.settings.scrub_interval);
        loop {
            let start = Instant::now();
            match self.scrub_slot(schedule).await {
                Ok(()) => sleep_until(start + schedule.slot).await,
                Err(error) => {
                    tracing::warn!("the scrub will try again: {error}");
                    // The next pass finds out whether the disk can still be listed.
                    self.alarms.bell.notify_one();
                    sleep(RETRY_AFTER).await;
                }
            }
        }
    }

    /// Checks the files that are due, spread over the slot, and keeps `status` told of the oldest.
    async fn scrub_slot(&self, schedule: Schedule) -> Result<()> {
        let mut files = self.local.store.blocking(|store| store.survey()).await?;
        let (start, now_ms) = (Instant::now(), self.local.platform.host.now_ms());
        files.sort_by_key(|file| std::cmp::Reverse(schedule.waiting(file, now_ms).age));
        let waiting: Vec<_> = files.iter().map(|file| schedule.waiting(file, now_ms)).collect();
        let report = |oldest: usize| {
            let age = waiting.get(oldest).map_or(Duration::ZERO, |file| file.age);
            self.local.catalog.report_oldest_check(age + start.elapsed());
        };
        report(0);
        let (due, mut has_failed) = (schedule.due(&waiting), false);
        for (position, file) in files.into_iter().take(due).enumerate() {
            // After a long stop everything is late, and is read as fast as repair's share allows.
            if schedule.slots_left(waiting[position].age) > 1 {
                sleep_until(start + schedule.slot.mul_f64(0.9 * position as f64 / due as f64))
                    .await;
            }
            if let Err(error) = self.check_file(file).await {
                tracing::warn!("the scrub could not check a file: {error}");
                has_failed = true;
            }
            if !has_failed {
                report(position + 1);
            }
        }
        Ok(())
    }

    async fn check_file(&self, file: StoredFile) -> Result<()> {
        let opening =
            self.local.store.blocking(move |store| store.begin_check(&file, &errand(REPAIR_USER)));
        let Some(file) = opening.await? else { return Ok(()) };
        let tiles = file.own_tiles();
        let file = self.local.check_tiles(file, tiles, &errand(REPAIR_USER)).await?;
        self.local.store.blocking(move |store| store.end_check(&file)).await
    }

    /// Looks for files that have vanished or do not fit their parity, twice in each interval. Only the
    /// catalog knows what a node should have. A restart needs no record of this, since it looks too.
    async fn scrub_names(&self) {
        let round = self.local.settings.scrub_interval / 2;
        // The pause spreads the nodes' requests for the list.
        sleep(round.mul_f64((1 + self.local.platform.host.random() % 1000) as f64 / 1000.0)).await;
        loop {
            let start = Instant::now();
            let Ok(holdings) = self.local.catalog.holdings(Inquiry::default()).await else {
                sleep(RETRY_AFTER).await;
                continue;
            };
            let sets = holdings.sets.into_iter();
            let shards = Vec::from_iter(sets.flat_map(|it| zip(it.shards, repeat(it.is_striped))));
            for (position, &((shard, manifest), is_striped)) in shards.iter().enumerate() {
                sleep_until(start + round.mul_f64(position as f64 / shards.len() as f64)).await;
                let entries = self.open_each_brick(shard, manifest).await.unwrap_or_default();
                if is_striped && !Stripe::is_parity(shard.index) {
                    find_misfits(&self.local, shard, entries).await;
                }
            }
            sleep_until(start + round).await;
        }
    }

    /// The store raises the alarm about whatever it cannot open, or that disagrees with its layers.
    async fn open_each_brick(&self, shard: ShardId, manifest: Digest) -> Result<Vec<Entry>> {
        let opening = self.local.store.blocking(move |store| {
            let open = |entry| {
                store.brick(shard, entry, &errand(REPAIR_USER))?.check_shared_forms()?;
                Ok(entry)
            };
            store.manifest(shard, manifest)?.0.into_values().map(open).collect()
        });
        opening.await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs the schedule for four intervals on files that were all written at once.
    #[test]
    fn files_are_checked_in_time_and_at_an_even_rate() {
        for count in [1, 3, 1000] {
            let schedule = Schedule::new(Duration::from_secs(7 * 24 * 3600));
            let mut files = vec![Waiting { age: Duration::ZERO, cost: 1 << 20 }; count];
            let (slots, mut checks) = (7 * 24, 0);
            for _ in 0..4 * slots {
                let due = schedule.due(&files);
                assert!(due <= 1 + 2 * count / slots, "{due} of {count} files in one slot");
                files[..due].iter_mut().for_each(|file| file.age = Duration::ZERO);
                files.rotate_left(due);
                files.iter_mut().for_each(|file| file.age += schedule.slot);
                assert!(files[0].age < schedule.interval);
                checks += due;
            }
            assert!(checks <= 4 * count * 11 / 10, "{checks} checks of {count} files");
        }
    }
}
