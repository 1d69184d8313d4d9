//! Results that are made once, however many ask at a time, and kept while there is room.
//!
//! A total high in the tree is needed long after it is made, and costs a whole subtree to make
//! again. So values stand on shelves, one for each level, and the fullest shelf loses its oldest.
//! Each level gets half as many new values as the one below, and so keeps them twice as long.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared, ready},
};
use halocline_core::{Result, error, panics};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

const FAILURE_BYTES: u64 = 1024;

pub trait Weigh: Sized {
    /// The size of what is kept.
    fn bytes(&self) -> u64;

    /// What is kept in its place, if only those who asked before it was made get all of it.
    fn remnant(&self) -> Option<Self> {
        None
    }
}

pub type Pending<V> = Shared<BoxFuture<'static, Result<V>>>;

struct Slot<V> {
    value: Pending<V>,
    readers: u64,
}

struct Table<K, V> {
    values: BTreeMap<K, Slot<V>>,
    shelves: BTreeMap<u32, Shelf<K>>,
}

struct Shelf<K> {
    /// The keys of finished values with their sizes, oldest first.
    keys: VecDeque<(K, u64)>,
    bytes: u64,
}

pub struct Memo<K, V> {
    table: Arc<Mutex<Table<K, V>>>,
    capacity: u64,
}

impl<K: Ord + Clone + Send + 'static, V: Weigh + Clone + Send + Sync + 'static> Memo<K, V> {
    pub fn new(capacity: u64) -> Self {
        let table = Table { values: BTreeMap::new(), shelves: BTreeMap::new() };
        Self { table: Arc::new(Mutex::new(table)), capacity }
    }

    /// The key's value, and how many have asked for it. If `make` is needed it runs until `stop`,
    /// even if all who asked give up. A failure is remembered only if it is the plan's own, which
    /// every replica would repeat: each level of a chain would otherwise triple the tries below it.
    pub fn get(
        &self,
        (key, shelf): (K, u32),
        stop: &CancellationToken,
        make: BoxFuture<'static, Result<V>>,
    ) -> (Pending<V>, u64) {
        let mut table = self.table.lock();
        if let Some(slot) = table.values.get_mut(&key) {
            slot.readers += 1;
            return (slot.value.clone(), slot.readers);
        }
        let stopped = || error!(Unavailable, "the job has stopped on this node");
        let (shared, capacity, stop, made_key) =
            (self.table.clone(), self.capacity, stop.clone(), key.clone());
        let task = tokio::spawn(async move {
            let make = panics::contain(make).map(Result::flatten);
            let made = stop.run_until_cancelled(make).await.filter(|_| !stop.is_cancelled());
            let made = made.unwrap_or_else(|| Err(stopped()));
            let bytes = match &made {
                Ok(value) => Some(value.bytes()),
                Err(cause) => (!cause.is_retryable()).then_some(FAILURE_BYTES),
            };
            let mut table = shared.lock();
            if let Some(remnant) = made.as_ref().ok().and_then(V::remnant)
                && let Some(slot) = table.values.get_mut(&made_key)
            {
                slot.value = ready(Ok(remnant)).boxed().shared();
            }
            table.settle(made_key, shelf, bytes, capacity);
            made
        });
        let value =
            task.map(move |joined| joined.unwrap_or_else(|_| Err(stopped()))).boxed().shared();
        table.values.insert(key, Slot { value: value.clone(), readers: 1 });
        (value, 1)
    }

    pub fn has(&self, key: &K) -> bool {
        self.table.lock().values.contains_key(key)
    }

    /// Forgets the finished values that are not wanted.
    pub fn retain(&self, wanted: impl Fn(&K) -> bool) {
        let Table { values, shelves } = &mut *self.table.lock();
        for shelf in shelves.values_mut() {
            for (key, _) in shelf.keys.iter().filter(|(key, _)| !wanted(key)) {
                values.remove(key);
            }
            shelf.keys.retain(|(key, _)| wanted(key));
            shelf.bytes = shelf.keys.iter().map(|(_, bytes)| bytes).sum();
        }
    }
}

impl<K: Ord, V> Table<K, V> {
    fn settle(&mut self, key: K, shelf: u32, bytes: Option<u64>, capacity: u64) {
        let Some(bytes) = bytes else { return drop(self.values.remove(&key)) };
        // Room is made first, so that a value larger than all of it is still kept for a while.
        while self.shelves.values().map(|shelf| shelf.bytes).sum::<u64>() + bytes > capacity
            && let Some(fullest) = self.shelves.values_mut().max_by_key(|shelf| shelf.bytes)
            && let Some((oldest, bytes)) = fullest.keys.pop_front()
        {
            fullest.bytes -= bytes;
            self.values.remove(&oldest);
        }
        let shelf = self.shelves.entry(shelf).or_insert(Shelf { keys: VecDeque::new(), bytes: 0 });
        shelf.keys.push_back((key, bytes));
        shelf.bytes += bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Weigh for u64 {
        fn bytes(&self) -> u64 {
            8
        }

        fn remnant(&self) -> Option<Self> {
            Some(self % 10)
        }
    }

    #[tokio::test]
    async fn those_who_ask_after_a_value_is_made_get_its_remnant() {
        let (memo, stop) = (Memo::<u8, u64>::new(1 << 20), CancellationToken::new());
        let get = |made| memo.get((0, 0), &stop, ready(Ok(made)).boxed()).0;
        let (first, second) = (get(42), get(0));
        assert_eq!((first.await.unwrap(), second.await.unwrap()), (42, 42));
        assert_eq!(get(0).await.unwrap(), 2);
    }

    #[tokio::test]
    async fn a_value_on_a_high_shelf_outlasts_many_on_a_low_one() {
        let (memo, stop) = (Memo::<u8, u64>::new(64), CancellationToken::new());
        for key in 0..100 {
            memo.get((key, u32::from(key == 0)), &stop, ready(Ok(0)).boxed()).0.await.unwrap();
        }
        assert!(memo.has(&0) && !memo.has(&1) && memo.has(&99));
    }

    #[tokio::test]
    async fn only_a_failure_of_the_plan_is_remembered() {
        let (memo, stop) = (Memo::<u8, u64>::new(1 << 20), CancellationToken::new());
        let get = |key, made| memo.get((key, 0), &stop, ready(made).boxed()).0;
        get(0, Err(error!(Unavailable, "a replica is down"))).await.unwrap_err();
        assert_eq!(get(0, Ok(1)).await.unwrap(), 1);
        get(1, Err(error!(Invalid, "a cell does not fit"))).await.unwrap_err();
        assert_eq!(get(1, Ok(1)).await.unwrap_err().kind, halocline_core::ErrorKind::Invalid);
    }

    #[tokio::test]
    async fn a_panic_is_a_failure_that_nobody_retries() {
        let (memo, stop) = (Memo::<u8, u64>::new(1 << 20), CancellationToken::new());
        let made = memo.get((0, 0), &stop, async { panic!("a bug") }.boxed()).0.await;
        assert_eq!(made.unwrap_err().kind, halocline_core::ErrorKind::Internal);
    }
}
