//! How far a node has come with each of its tasks, and how long it has been at them.
//!
//! Cells are counted as they are made, since a brick may take as long as a whole stage should.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use halocline_core::BrickId;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Origin;
use crate::{wire::ShardProgress, worker::plan::StagePlan};

pub struct WorkMeter {
    plan: Arc<StagePlan>,
    state: Mutex<State>,
}

struct State {
    /// The most that any try at each shard has done.
    shards: BTreeMap<u32, ShardProgress>,
    /// The tries that are under way.
    tries: BTreeMap<u32, Try>,
    making: Duration,
    borrowing: Duration,
    updated: Instant,
}

#[derive(Default)]
struct Try {
    is_borrowed: bool,
    bricks_done: u64,
    /// The cells of those bricks.
    cells_done: u64,
    bricks_computed: u64,
    cells_reused: u64,
    /// The cells that have been made of each brick that has been begun.
    begun: BTreeMap<BrickId, Arc<AtomicU64>>,
}

/// A try at a shard is under way until this is dropped.
pub struct Trying<'a>(&'a WorkMeter, u32);

impl Drop for Trying<'_> {
    fn drop(&mut self) {
        self.0.state.lock().update().tries.remove(&self.1);
    }
}

impl WorkMeter {
    pub fn new(plan: Arc<StagePlan>) -> Self {
        let (shards, tries, making, borrowing) = Default::default();
        Self {
            plan,
            state: State { shards, tries, making, borrowing, updated: Instant::now() }.into(),
        }
    }

    fn cells(&self, brick: BrickId) -> u64 {
        self.plan.layout().clip(brick, &self.plan.stage().output).map_or(0, |cells| cells.cells())
    }

    /// Begins a try at a shard. It `is_borrowed` if all of it must cross the link.
    pub fn begin(&self, shard: u32, is_borrowed: bool) -> Trying<'_> {
        let mut state = self.state.lock();
        state.update().shards.entry(shard).or_default();
        state.tries.insert(shard, Try { is_borrowed, ..Try::default() });
        Trying(self, shard)
    }

    pub fn note_bricks(&self, shard: u32, bricks: &[BrickId]) {
        let cells = bricks.iter().map(|&brick| self.cells(brick)).sum();
        self.state.lock().shards.entry(shard).or_default().cells = cells;
    }

    /// Where to count the cells of a brick as they are made.
    pub fn counter(&self, brick: BrickId) -> Arc<AtomicU64> {
        let mut state = self.state.lock();
        let this = state.tries.get_mut(&self.plan.layout().shard_of(brick));
        this.map(|it| it.begun.entry(brick).or_default().clone()).unwrap_or_default()
    }

    pub fn finish(&self, brick: BrickId, origin: &Origin) {
        let (shard, cells) = (self.plan.layout().shard_of(brick), self.cells(brick));
        if let Some(this) = self.state.lock().tries.get_mut(&shard) {
            this.cells_reused += match origin {
                Origin::New => 0,
                Origin::Redone(stale) => cells.saturating_sub(stale.cells()),
                Origin::Linked => cells,
            };
            this.bricks_computed += u64::from(this.begun.remove(&brick).is_some());
            (this.bricks_done, this.cells_done) = (this.bricks_done + 1, this.cells_done + cells);
        }
    }

    /// Each shard's progress, and the times of making and of borrowing for a [`Load`](crate::wire::Load).
    pub fn read(&self) -> (BTreeMap<u32, ShardProgress>, Duration, Duration) {
        let mut state = self.state.lock();
        (state.update().shards.clone(), state.making, state.borrowing)
    }
}

impl State {
    /// Counts the time and the cells up to now.
    fn update(&mut self) -> &mut Self {
        let now = Instant::now();
        let passed = now - std::mem::replace(&mut self.updated, now);
        let has = |is_borrowed| self.tries.values().any(|it| it.is_borrowed == is_borrowed);
        let (has_own, has_borrowed) = (has(false), has(true));
        self.making += if has_own { passed } else { Duration::ZERO };
        self.borrowing += if has_borrowed { passed } else { Duration::ZERO };
        for (index, this) in &self.tries {
            let shard = self.shards.get_mut(index).expect("a try is begun with its shard");
            let begun: u64 = this.begun.values().map(|cells| cells.load(Relaxed)).sum();
            // A brick has yet to be written once its cells are made.
            shard.cells_done = shard.cells_done.max(this.cells_done + begun * 3 / 4);
            shard.bricks_done = shard.bricks_done.max(this.bricks_done);
            shard.bricks_computed = shard.bricks_computed.max(this.bricks_computed);
            shard.cells_reused = shard.cells_reused.max(this.cells_reused);
        }
        self
    }
}
