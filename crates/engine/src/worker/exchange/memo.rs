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
    future::{BoxFuture, Shared, WeakShared, ready},
};
use halocline_core::{Result, error, panics};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::local::KeptRoom;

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

/// How long the making of a value goes on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Until {
    /// To its end, even if all who asked give up.
    Made,
    /// Only while somebody waits for it.
    Unwanted,
}

struct Slot<V> {
    value: Value<V>,
    readers: u64,
}

enum Value<V> {
    Kept(Pending<V>),
    /// Only those who wait for it keep it going.
    Wanted(WeakShared<BoxFuture<'static, Result<V>>>),
}

impl<V> Slot<V> {
    /// None if it has been abandoned.
    fn pending(&self) -> Option<Pending<V>> {
        match &self.value {
            Value::Kept(value) => Some(value.clone()),
            Value::Wanted(value) => value.upgrade(),
        }
    }
}

struct Table<K, V> {
    values: BTreeMap<K, Slot<V>>,
    shelves: BTreeMap<u32, Shelf<K>>,
    capacity: u64,
    /// Its part of the node's memory, which may be less than that.
    room: Option<KeptRoom>,
}

struct Shelf<K> {
    /// The keys of finished values with their sizes, oldest first.
    keys: VecDeque<(K, u64)>,
    bytes: u64,
}

pub struct Memo<K, V> {
    table: Arc<Mutex<Table<K, V>>>,
}

impl<K: Ord + Clone + Send + 'static, V: Weigh + Clone + Send + Sync + 'static> Memo<K, V> {
    pub fn new(capacity: u64) -> Self {
        let table =
            Table { values: BTreeMap::new(), shelves: BTreeMap::new(), capacity, room: None };
        Self { table: Arc::new(Mutex::new(table)) }
    }

    /// One that has this part of the node's memory.
    pub fn within(room: KeptRoom) -> Self {
        let memo = Self::new(room.most_bytes);
        memo.table.lock().room = Some(room);
        memo
    }

    /// Forgets what it no longer has room for.
    pub fn shrink(&self) {
        self.table.lock().make_room(0);
    }

    /// The key's value, and how many have asked for it. If `make` is needed it runs until `stop`
    /// at the latest. A failure is remembered only if it is the plan's own, which every replica
    /// would repeat: each level of a chain would otherwise triple the tries below it.
    pub fn get(
        &self,
        (key, shelf): (K, u32),
        (stop, until): (&CancellationToken, Until),
        make: BoxFuture<'static, Result<V>>,
    ) -> (Pending<V>, u64) {
        let mut table = self.table.lock();
        if let Some(slot) = table.values.get_mut(&key)
            && let Some(value) = slot.pending()
        {
            slot.readers += 1;
            return (value, slot.readers);
        }
        let stopped = || error!(Unavailable, "the job has stopped on this node");
        let (shared, stop, made_key) = (self.table.clone(), stop.clone(), key.clone());
        let abandoned = CancellationToken::new();
        let wanted = (until == Until::Unwanted).then(|| abandoned.clone().drop_guard());
        let task = tokio::spawn(async move {
            let make = panics::contain(make).map(Result::flatten);
            let making = abandoned.run_until_cancelled(stop.run_until_cancelled(make));
            let made = making.await.flatten().filter(|_| !stop.is_cancelled());
            let made = made.unwrap_or_else(|| Err(stopped()));
            let mut table = shared.lock();
            if abandoned.is_cancelled() {
                table.clear_if_abandoned(&made_key);
            } else {
                table.settle(made_key, shelf, &made);
            }
            made
        });
        let value = task.map(move |joined| {
            drop(wanted);
            joined.unwrap_or_else(|_| Err(stopped()))
        });
        let value = value.boxed().shared();
        let held = match value.downgrade().filter(|_| until == Until::Unwanted) {
            Some(value) => Value::Wanted(value),
            None => Value::Kept(value.clone()),
        };
        table.values.insert(key, Slot { value: held, readers: 1 });
        (value, 1)
    }

    pub fn has(&self, key: &K) -> bool {
        self.table.lock().values.contains_key(key)
    }

    /// Forgets the finished values that are not wanted.
    pub fn retain(&self, wanted: impl Fn(&K) -> bool) {
        let mut table = self.table.lock();
        let Table { values, shelves, .. } = &mut *table;
        for shelf in shelves.values_mut() {
            for (key, _) in shelf.keys.iter().filter(|(key, _)| !wanted(key)) {
                values.remove(key);
            }
            shelf.keys.retain(|(key, _)| wanted(key));
            shelf.bytes = shelf.keys.iter().map(|(_, bytes)| bytes).sum();
        }
        table.make_room(0);
    }
}

impl<K: Ord, V: Weigh + Clone + Send + Sync + 'static> Table<K, V> {
    /// Somebody may have asked again since, and begun it afresh.
    fn clear_if_abandoned(&mut self, key: &K) {
        if self.values.get(key).is_some_and(|slot| slot.pending().is_none()) {
            self.values.remove(key);
        }
    }

    fn settle(&mut self, key: K, shelf: u32, made: &Result<V>) {
        let (kept, bytes) = match made {
            Ok(value) => (Ok(value.remnant().unwrap_or_else(|| value.clone())), value.bytes()),
            Err(cause) if cause.is_retryable() => return drop(self.values.remove(&key)),
            Err(cause) => (Err(cause.clone()), FAILURE_BYTES),
        };
        if let Some(slot) = self.values.get_mut(&key) {
            slot.value = Value::Kept(ready(kept).boxed().shared());
        }
        // Room is made first, so that a value larger than all of it is still kept for a while.
        self.make_room(bytes);
        let shelf = self.shelves.entry(shelf).or_insert(Shelf { keys: VecDeque::new(), bytes: 0 });
        shelf.keys.push_back((key, bytes));
        shelf.bytes += bytes;
    }

    /// Makes room for so many bytes more, and counts them as kept.
    fn make_room(&mut self, bytes: u64) {
        let capacity = self.room.as_ref().map_or(self.capacity, KeptRoom::bytes);
        let mut all = self.shelves.values().map(|shelf| shelf.bytes).sum::<u64>() + bytes;
        while all > capacity
            && let Some(fullest) = self.shelves.values_mut().max_by_key(|shelf| shelf.bytes)
            && let Some((oldest, bytes)) = fullest.keys.pop_front()
        {
            (fullest.bytes, all) = (fullest.bytes - bytes, all - bytes);
            self.values.remove(&oldest);
        }
        self.room.as_ref().inspect(|room| room.note(all));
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
        let get = |made| memo.get((0, 0), (&stop, Until::Made), ready(Ok(made)).boxed()).0;
        let (first, second) = (get(42), get(0));
        assert_eq!((first.await.unwrap(), second.await.unwrap()), (42, 42));
        assert_eq!(get(0).await.unwrap(), 2);
    }

    #[tokio::test]
    async fn a_value_on_a_high_shelf_outlasts_many_on_a_low_one() {
        let (memo, stop) = (Memo::<u8, u64>::new(64), CancellationToken::new());
        for key in 0..100 {
            memo.get((key, u32::from(key == 0)), (&stop, Until::Made), ready(Ok(0)).boxed())
                .0
                .await
                .unwrap();
        }
        assert!(memo.has(&0) && !memo.has(&1) && memo.has(&99));
    }

    #[tokio::test]
    async fn only_a_failure_of_the_plan_is_remembered() {
        let (memo, stop) = (Memo::<u8, u64>::new(1 << 20), CancellationToken::new());
        let get = |key, made| memo.get((key, 0), (&stop, Until::Made), ready(made).boxed()).0;
        get(0, Err(error!(Unavailable, "a replica is down"))).await.unwrap_err();
        assert_eq!(get(0, Ok(1)).await.unwrap(), 1);
        get(1, Err(error!(Invalid, "a cell does not fit"))).await.unwrap_err();
        assert_eq!(get(1, Ok(1)).await.unwrap_err().kind, halocline_core::ErrorKind::Invalid);
    }

    #[tokio::test]
    async fn an_unwanted_value_is_dropped_with_its_last_reader_and_can_be_begun_again() {
        let (memo, stop) = (Memo::<u8, u64>::new(1 << 20), CancellationToken::new());
        let get = |key, make| memo.get((key, 0), (&stop, Until::Unwanted), make).0;
        for (key, is_asked_again) in [(0, false), (1, true)] {
            let (mut sender, made) = tokio::sync::oneshot::channel();
            let first = get(key, made.map(|it| Ok(it.unwrap())).boxed());
            let second = get(key, ready(Ok(1)).boxed());
            drop(first);
            tokio::task::yield_now().await;
            assert!(!sender.is_closed());
            drop(second);
            let again = is_asked_again.then(|| get(key, ready(Ok(2)).boxed()));
            sender.closed().await;
            assert_eq!(memo.has(&key), is_asked_again);
            if let Some(again) = again {
                assert_eq!(again.await.unwrap(), 2);
                assert_eq!(get(key, ready(Ok(3)).boxed()).await.unwrap(), 2);
            }
        }
    }

    #[tokio::test]
    async fn a_panic_is_a_failure_that_nobody_retries() {
        let (memo, stop) = (Memo::<u8, u64>::new(1 << 20), CancellationToken::new());
        let made =
            memo.get((0, 0), (&stop, Until::Made), async { panic!("a bug") }.boxed()).0.await;
        assert_eq!(made.unwrap_err().kind, halocline_core::ErrorKind::Internal);
    }
}
