//! Results that are made once, however many ask at a time, and kept while there is room.

use std::{collections::BTreeMap, sync::Arc};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use halocline_core::{Result, error};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

pub trait Weigh {
    fn bytes(&self) -> u64;
}

pub type Pending<V> = Shared<BoxFuture<'static, Result<V>>>;

struct Slot<V> {
    value: Pending<V>,
    /// Its size, once it is made.
    bytes: u64,
    readers: u64,
}

struct Table<K, V> {
    values: BTreeMap<K, Slot<V>>,
    /// The keys of finished values, oldest first.
    ages: BTreeMap<u64, K>,
    clock: u64,
    bytes: u64,
}

pub struct Memo<K, V> {
    table: Arc<Mutex<Table<K, V>>>,
    capacity: u64,
}

impl<K: Ord + Clone + Send + 'static, V: Weigh + Clone + Send + Sync + 'static> Memo<K, V> {
    pub fn new(capacity: u64) -> Self {
        let table = Table { values: BTreeMap::new(), ages: BTreeMap::new(), clock: 0, bytes: 0 };
        Self { table: Arc::new(Mutex::new(table)), capacity }
    }

    /// The key's value, and how many have asked for it. If `make` is needed it runs until `stop`,
    /// even if all who asked give up. A failure is not remembered.
    pub fn get(
        &self,
        key: K,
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
            let made = stop.run_until_cancelled(make).await.filter(|_| !stop.is_cancelled());
            let made = made.unwrap_or_else(|| Err(stopped()));
            shared.lock().settle(made_key, made.as_ref().ok().map(V::bytes), capacity);
            made
        });
        let value =
            task.map(move |joined| joined.unwrap_or_else(|_| Err(stopped()))).boxed().shared();
        table.values.insert(key, Slot { value: value.clone(), bytes: 0, readers: 1 });
        (value, 1)
    }

    /// Forgets the finished values that are not wanted.
    pub fn retain(&self, wanted: impl Fn(&K) -> bool) {
        let mut table = self.table.lock();
        let unwanted: Vec<_> = table.ages.extract_if(.., |_, key| !wanted(key)).collect();
        unwanted.iter().for_each(|(_, key)| table.remove(key));
    }
}

impl<K: Ord, V> Table<K, V> {
    fn settle(&mut self, key: K, bytes: Option<u64>, capacity: u64) {
        let (Some(bytes), Some(slot)) = (bytes, self.values.get_mut(&key)) else {
            return self.remove(&key);
        };
        (slot.bytes, self.bytes, self.clock) = (bytes, self.bytes + bytes, self.clock + 1);
        self.ages.insert(self.clock, key);
        while self.bytes > capacity && self.ages.len() > 1 {
            let (_, oldest) = self.ages.pop_first().expect("there are two or more");
            self.remove(&oldest);
        }
    }

    fn remove(&mut self, key: &K) {
        self.bytes -= self.values.remove(key).map_or(0, |slot| slot.bytes);
    }
}
