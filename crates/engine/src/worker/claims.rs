//! One maker at a time for each key, so that identical jobs in flight share their work.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use halocline_core::Digest;
use parking_lot::Mutex;
use tokio::sync::{self, OwnedMutexGuard};

/// The right to make what a key names. Whoever gets it next finds that on the disk.
pub type Claim = OwnedMutexGuard<()>;

#[derive(Default)]
pub struct Claims(Mutex<BTreeMap<Digest, Weak<sync::Mutex<()>>>>);

impl Claims {
    pub async fn claim(&self, key: Digest) -> Claim {
        let lock = {
            let mut locks = self.0.lock();
            // There are only as many as there are bricks in flight.
            locks.retain(|_, lock| lock.strong_count() > 0);
            let lock = locks.get(&key).and_then(Weak::upgrade).unwrap_or_default();
            locks.insert(key, Arc::downgrade(&lock));
            lock
        };
        lock.lock_owned().await
    }
}
