//! One maker at a time for each key, so that identical work in flight is done once.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use halocline_core::Digest;
use parking_lot::Mutex;
use tokio::sync::{self, OwnedMutexGuard};

/// The right to make what a key names. Whoever gets it next finds the result on the disk.
pub type KeyLock = OwnedMutexGuard<()>;

#[derive(Default)]
pub struct KeyLocks(Mutex<BTreeMap<Digest, Weak<sync::Mutex<()>>>>);

impl KeyLocks {
    pub async fn lock(&self, key: Digest) -> KeyLock {
        let lock = {
            let mut locks = self.0.lock();
            // This is cheap, because there are only as many locks as there are bricks in flight.
            locks.retain(|_, lock| lock.strong_count() > 0);
            let lock = locks.get(&key).and_then(Weak::upgrade).unwrap_or_default();
            locks.insert(key, Arc::downgrade(&lock));
            lock
        };
        lock.lock_owned().await
    }
}
