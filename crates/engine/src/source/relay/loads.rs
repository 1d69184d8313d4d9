//! The bricks that a holder loads for their totals, which its feed then need not read.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use halocline_core::BrickId;
use tokio::{sync::watch, time::timeout};

use crate::{source::LoadedBrick, timeouts, wire::Relayed};

/// Each brick has one part for each array that is read, or None until it has been loaded.
#[derive(Default)]
pub struct Loads(watch::Sender<BTreeMap<BrickId, Option<Vec<Arc<LoadedBrick>>>>>);

/// One brick is among the loads until this is dropped.
pub struct Load<'a>(&'a Loads, BrickId);

impl Loads {
    /// Has those who want a brick's tiles wait for them to be loaded.
    pub fn expect(&self, brick: BrickId) -> Load<'_> {
        self.0.send_modify(|loads| drop(loads.insert(brick, None)));
        Load(self, brick)
    }

    /// A stretch's tiles, if they are loaded in good time.
    pub(super) async fn tiles(&self, Relayed { entry, tiles, .. }: &Relayed) -> Option<Vec<Bytes>> {
        let (brick, mut loads) = (entry.key.brick, self.0.subscribe());
        let settled = loads.wait_for(|loads| loads.get(&brick).is_none_or(Option::is_some));
        if timeout(timeouts::SLOW_READ, settled).await.is_err() {
            self.0.send_modify(|loads| {
                loads.retain(|&other, parts| other != brick || parts.is_some())
            });
        }
        loads.borrow().get(&brick)?.iter().flatten().find_map(|part| part.stored(*entry, tiles))
    }
}

impl Load<'_> {
    #[must_use]
    pub fn end(self, parts: &[Arc<LoadedBrick>]) -> Self {
        self.0.0.send_modify(|loads| drop(loads.insert(self.1, Some(parts.to_vec()))));
        self
    }
}

impl Drop for Load<'_> {
    fn drop(&mut self) {
        self.0.0.send_modify(|loads| drop(loads.remove(&self.1)));
    }
}
