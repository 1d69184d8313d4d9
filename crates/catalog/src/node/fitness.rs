//! Whether this node can serve. A node that cannot says so in its heartbeats, and the leader then
//! counts it as silent.
//!
//! Sending a heartbeat takes neither a disk nor an open port. So `disk_check` and `call_back` test
//! those, and the engine reports on its store.

use std::time::Duration;

use tokio::time::Instant;

use super::LocalNode;
use crate::Trouble;

/// What the node's checks of itself last found.
#[derive(Clone, Copy)]
pub(crate) struct Fitness {
    pub disk: Option<Trouble>,
    /// The tests of its disks that are long overdue.
    pub stalls: u32,
    /// Whether the engine cannot list its shards.
    pub store_fails: bool,
    /// Unknown until the first check has ended.
    pub is_callable: Option<bool>,
    /// When the node started, or its trouble last changed.
    since: Instant,
}

impl Fitness {
    pub fn new() -> Self {
        Self { disk: None, stalls: 0, store_fails: false, is_callable: None, since: Instant::now() }
    }

    pub fn trouble(&self) -> Option<Trouble> {
        let port = (self.is_callable != Some(true)).then_some(Trouble::Uncallable);
        let stall = (self.stalls > 0).then_some(Trouble::DiskStalled);
        port.or(stall).or(self.disk).or(self.store_fails.then_some(Trouble::DiskFails))
    }

    /// How long the node has been without trouble.
    pub fn sound_for(&self) -> Duration {
        self.trouble().map_or_else(|| self.since.elapsed(), |_| Duration::ZERO)
    }
}

impl LocalNode {
    /// Records what a check has found, and tells the leader at once if that changes anything.
    pub fn note_fitness(&self, update: impl FnOnce(&mut Fitness)) {
        self.fitness.send_modify(|fitness| {
            let (was_checked, before) = (fitness.is_callable.is_some(), fitness.trouble());
            update(fitness);
            if fitness.trouble() == before && fitness.is_callable.is_some() == was_checked {
                return;
            }
            fitness.since = Instant::now();
            match fitness.trouble() {
                Some(trouble) => tracing::warn!("this node counts as silent, because {trouble}"),
                None if was_checked => tracing::info!("this node can serve again"),
                None => return,
            }
            self.link.heartbeat_wanted.notify_one();
        });
        let fitness = *self.fitness.borrow();
        if let Some(voter) = self.seat.voter().filter(|_| fitness.is_callable.is_some()) {
            let trouble = fitness.trouble();
            voter.trouble.send_if_modified(|known| std::mem::replace(known, trouble) != trouble);
        }
    }
}
