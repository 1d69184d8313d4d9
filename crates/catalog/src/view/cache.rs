//! A bounded cache of replies, which keeps each no longer than its read's consistency allows.

use std::{
    hash::{BuildHasherDefault, DefaultHasher},
    time::Duration,
};

use halocline_core::Digest;
use parking_lot::Mutex;
use quick_cache::{Weighter, unsync};
use tokio::time::Instant;

use crate::wire::read::Consistency;

/// The simulator needs the same evictions in every run. So the hasher has no random seed, and the
/// library's concurrent cache is not used, since that is sharded by the machine's number of cores.
type Entries<T> = unsync::Cache<Digest, Entry<T>, ByWeight, BuildHasherDefault<DefaultHasher>>;

/// The library sizes its history of evicted keys by the expected number of entries.
const EXPECTED_ENTRIES: usize = 1000;

/// Values by their keys, up to a total weight.
pub struct Cache<T> {
    max_age: Duration,
    entries: Mutex<Entries<T>>,
}

struct Entry<T> {
    value: T,
    weight: u64,
    received: Instant,
}

struct ByWeight;

impl<T> Weighter<Digest, Entry<T>> for ByWeight {
    fn weight(&self, _: &Digest, entry: &Entry<T>) -> u64 {
        entry.weight
    }
}

impl<T: Clone> Cache<T> {
    /// A cache with room for one entry that weighs `capacity`, or for many lighter ones.
    pub(crate) fn new(consistency: Consistency, capacity: usize) -> Self {
        let max_age = match consistency {
            Consistency::Linearizable => panic!("a linearizable read cannot be cached"),
            Consistency::Immutable => Duration::MAX,
            Consistency::Stale(max_age) => max_age,
        };
        // The library refuses an entry that weighs more than 97% of its capacity.
        let capacity = (capacity + capacity.div_ceil(16)) as u64;
        let entries =
            Entries::with(EXPECTED_ENTRIES, capacity, ByWeight, <_>::default(), <_>::default());
        Self { max_age, entries: Mutex::new(entries) }
    }

    /// A cache of values that never change, which together weigh about `capacity` at most.
    pub fn of_immutable(capacity: usize) -> Self {
        Self::new(Consistency::Immutable, capacity)
    }

    /// The value, unless it has been evicted or is too old.
    pub fn get(&self, key: Digest) -> Option<T> {
        let entries = self.entries.lock();
        let entry = entries.get(&key).filter(|entry| entry.received.elapsed() <= self.max_age)?;
        Some(entry.value.clone())
    }

    /// Adds a value, which may evict others.
    pub fn insert(&self, key: Digest, value: T, weight: usize) {
        // The library never evicts an entry that weighs nothing.
        let entry = Entry { value, weight: weight.max(1) as u64, received: Instant::now() };
        self.entries.lock().insert(key, entry);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    fn key(number: u64) -> Digest {
        Digest::of_value(&number)
    }

    #[tokio::test(start_paused = true)]
    async fn a_stale_reply_is_used_for_its_period_and_no_longer() {
        let cache = Cache::new(Consistency::Stale(Duration::from_secs(2)), 10);
        cache.insert(key(1), "reply", 1);
        sleep(Duration::from_secs(2)).await;
        assert_eq!(cache.get(key(1)), Some("reply"));
        sleep(Duration::from_millis(1)).await;
        assert_eq!(cache.get(key(1)), None);
    }

    #[test]
    fn an_entry_as_heavy_as_the_capacity_is_kept() {
        let cache = Cache::new(Consistency::Immutable, 1000);
        cache.insert(key(1), (), 10);
        cache.insert(key(2), (), 1000);
        assert_eq!(cache.get(key(2)), Some(()));
    }

    #[test]
    fn evictions_are_the_same_in_every_run_and_hold_the_bound() {
        let survivors = || {
            let cache = Cache::new(Consistency::Immutable, 160);
            let mut random = fastrand::Rng::with_seed(1);
            for _ in 0..10_000 {
                let number = random.u64(..1000);
                if cache.get(key(number)).is_none() {
                    cache.insert(key(number), number, 0);
                }
            }
            Vec::from_iter((0..1000).filter_map(|number| cache.get(key(number))))
        };
        assert_eq!(survivors(), survivors());
        assert_eq!(survivors().len(), 170);
    }
}
