//! Loaded bricks that several jobs on one node want, so that they need only one reading.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use halocline_core::Digest;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::LoadedBrick;
use crate::local::Reservation;

/// One brick of each of a formula's sources. It is loaded by the first job that comes to it, and
/// keeps its room until the last has finished with it. That holds the first one back.
pub type SharedLoad = OnceCell<Option<(Vec<Arc<LoadedBrick>>, Reservation)>>;

#[derive(Default)]
pub struct Loads(Mutex<BTreeMap<Digest, Weak<SharedLoad>>>);

impl Loads {
    /// Says that a job will want the load with this name.
    pub fn want(&self, name: Digest) -> Arc<SharedLoad> {
        let mut loads = self.0.lock();
        loads.retain(|_, it| it.strong_count() > 0);
        let load = loads.get(&name).and_then(Weak::upgrade).unwrap_or_default();
        loads.insert(name, Arc::downgrade(&load));
        load
    }
}
