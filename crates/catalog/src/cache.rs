//! A bounded cache of the catalog's answers.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use halocline_core::Digest;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Drops its oldest entries once they pass a total weight or an age.
pub(crate) struct Cache<T> {
    most_weight: usize,
    most_age: Duration,
    inner: Mutex<Entries<T>>,
}

struct Entries<T> {
    values: BTreeMap<Digest, T>,
    oldest_first: VecDeque<(Digest, usize, Instant)>,
    weight: usize,
}

impl<T: Clone> Cache<T> {
    pub fn new(most_weight: usize, most_age: Duration) -> Self {
        let entries = Entries { values: BTreeMap::new(), oldest_first: VecDeque::new(), weight: 0 };
        Self { most_weight, most_age, inner: Mutex::new(entries) }
    }

    pub fn get(&self, key: Digest) -> Option<T> {
        let mut entries = self.inner.lock();
        self.trim(&mut entries);
        entries.values.get(&key).cloned()
    }

    pub fn insert(&self, key: Digest, value: T, weight: usize) {
        let mut entries = self.inner.lock();
        if entries.values.insert(key, value).is_none() {
            entries.oldest_first.push_back((key, weight, Instant::now()));
            entries.weight += weight;
            self.trim(&mut entries);
        }
    }

    fn trim(&self, entries: &mut Entries<T>) {
        while let Some(&(key, weight, since)) = entries.oldest_first.front()
            && (entries.weight > self.most_weight || since.elapsed() > self.most_age)
        {
            entries.oldest_first.pop_front();
            entries.values.remove(&key);
            entries.weight -= weight;
        }
    }
}
