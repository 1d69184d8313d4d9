//! One reading of a brick for both its total and its output, in a large scan that uses the tree.
//!
//! The pass for a total keeps the stored tiles that it has read, and the pass for the output takes
//! them. That needs little memory only if the two are close in time. So a node's bricks stand in one
//! *queue* across all its shards, in the scan's direction, and only the first few ask for carries.
//! If other nodes are ahead, a total waits until the bricks before it have made room for its tiles.
//!
//! A brick waits here only for bricks that are ahead of it, and its carry needs only such bricks
//! too. So no wait closes a circle.
//!
//! A source that is in the page cache gains nothing by this, so its bricks do not queue.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::FutureExt;
use halocline_core::{Action, BrickId, Result};
use halocline_store::Brick;
use tokio::{
    sync::{OnceCell, watch},
    time::{Instant, sleep, sleep_until},
};

use super::summaries::grace;
use crate::{
    local::Reservation,
    source::{KeptTiles, OpenBrick},
    timeouts,
    worker::{context::Context, plan::FormulaPlan},
};

/// The time that the tasks of one assignment get to join the queue, before its head is let through.
const GATHERING: Duration = Duration::from_millis(2);

/// A brick's place in the queue. Lower ones go first.
type Rank = u64;

pub struct BrickQueue {
    context: Arc<Context>,
    plan: Arc<FormulaPlan>,
    /// The formula's last scan.
    scan: usize,
    reverse: bool,
    /// How many bricks may be gathering their inputs or waiting for a turn.
    head: usize,
    /// Whether the source has to come from the disk, to judge by the first brick that is used.
    is_cold: OnceCell<bool>,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct State {
    /// None until the first brick has joined.
    opens_at: Option<Instant>,
    /// The output's bricks whose passes have yet to start.
    queued: BTreeSet<Rank>,
    /// The bricks whose totals are waiting for room.
    wanting: BTreeSet<Rank>,
    kept: BTreeMap<Rank, (Reading, Reservation)>,
}

impl State {
    /// Whether a brick's output is still to come. Others may ask before this node's tasks have begun.
    fn is_due(&self, rank: Rank) -> bool {
        self.queued.contains(&rank) || self.opens_at.is_none()
    }
}

/// The stored tiles that one pass has read for another, by the operator that reads them.
#[derive(Clone, Default)]
pub struct Reading(BTreeMap<usize, KeptTiles>);

impl Reading {
    /// Has a pass over these bricks add its tiles.
    pub fn fill_from(&self, bricks: &mut BTreeMap<usize, OpenBrick>) {
        for (operator, tiles) in &self.0 {
            bricks.entry(*operator).and_modify(|brick| brick.keep_in(tiles.clone()));
        }
    }
}

/// One of the output's bricks in the queue. It leaves when this is dropped.
pub struct Ticket<'a> {
    queue: &'a BrickQueue,
    rank: Rank,
}

impl BrickQueue {
    /// None unless the formula ends in a scan that crosses bricks, and this node has far more bricks
    /// than the head of the queue. `input_bytes` gives what one brick gathers.
    pub fn of(
        context: &Arc<Context>,
        plan: &Arc<FormulaPlan>,
        input_bytes: impl Fn(BrickId) -> u64,
    ) -> Option<Self> {
        let mut operators = plan.formula().in_pass(&[plan.root()]).into_iter().rev();
        let (scan, action) = operators.find_map(|it| match plan.operator(it).action {
            Action::Scan(scan) if !plan.feeds_exchange(it) => Some((it, scan)),
            _ => None,
        })?;
        let (local, layout, root) = (&context.local, plan.layout(), plan.formula().root());
        let positions = layout.positions(&root.wanted);
        let bricks = positions.cells();
        let brick_bytes = root.wanted.cells() / bricks * root.dtype.size() as u64;
        let own =
            bricks * u64::from(local.catalog.copies()) / context.routes.nodes().len().max(1) as u64;
        // A node makes the totals of one in three of its bricks, so these leave some room to spare.
        let head = (2 * local.memory.kept_tiles.bytes() / brick_bytes)
            .max(local.workers().cores() as u64 + 4);
        // The pieces of a chunk take their totals in turn, so many chunks must be under way at once.
        let has_pieces = plan.formula().operators.iter().any(
            |it| matches!(it.action, Action::Scan(scan) if layout.cuts[scan.axis].pieces() > 1),
        );
        if has_pieces || positions.len(action.axis) == 1 || own < 2 * head {
            return None;
        }
        // Later bricks could otherwise fill the budget for inputs while they wait for an earlier one.
        let middle = Vec::from_iter(positions.0.iter().map(|it| it.start.midpoint(it.end - 1)));
        let fits = 4 * head * input_bytes(layout.brick_at(&middle)) <= local.memory.inputs.bytes();
        fits.then(|| Self {
            context: context.clone(),
            plan: plan.clone(),
            scan,
            reverse: action.reverse,
            head: head as usize,
            is_cold: OnceCell::new(),
            state: watch::Sender::default(),
        })
    }

    pub fn scan(&self) -> usize {
        self.scan
    }

    pub fn rank(&self, brick: BrickId) -> Rank {
        if self.reverse { u64::MAX - brick.0 } else { brick.0 }
    }

    /// The stored bricks that a brick's total is made from, by the operator that reads them.
    async fn sources(&self, brick: BrickId) -> Result<BTreeMap<usize, OpenBrick>> {
        let (Context { sources, resources, .. }, mut bricks) = (&*self.context, BTreeMap::new());
        for operator in self.plan.formula().in_pass(&[self.scan]) {
            if let Action::Read(array) = self.plan.operator(operator).action {
                let opening = sources.open(array, brick, None, resources.exchange_account());
                bricks.insert(operator, opening.await?);
            }
        }
        Ok(bricks)
    }

    async fn is_cold(&self, brick: BrickId) -> bool {
        let look = || async {
            let bricks = self.sources(brick).await.unwrap_or_default();
            let is_cold =
                move || bricks.values().any(|it| !it.own().is_some_and(Brick::seems_cached));
            self.context.local.workers().io(is_cold).await
        };
        *self.is_cold.get_or_init(look).await
    }

    /// Waits until a brick is among the first few that this node has yet to start.
    pub async fn join(&self, brick: BrickId) -> Option<Ticket<'_>> {
        if !self.is_cold(brick).await {
            return None;
        }
        let (rank, mut opens_at) = (self.rank(brick), Instant::now() + GATHERING);
        let ticket = Ticket { queue: self, rank };
        self.state.send_if_modified(|state| {
            state.queued.insert(rank);
            opens_at = *state.opens_at.get_or_insert(opens_at);
            false
        });
        sleep_until(opens_at).await;
        let is_in_head = |state: &State| state.queued.range(..rank).nth(self.head - 1).is_none();
        drop(self.state.subscribe().wait_for(is_in_head).await);
        Some(ticket)
    }

    /// Waits for room for the tiles that the pass for a brick's total will read. None if its output
    /// is not about to be made here, or if no room comes.
    pub async fn make_room(&self, brick: BrickId) -> Option<Reading> {
        if !self.is_cold(brick).await {
            return None;
        }
        let rank = self.rank(brick);
        let is_due = self.state.send_if_modified(|state| {
            state.is_due(rank) && !state.kept.contains_key(&rank) && state.wanting.insert(rank)
        });
        if !is_due {
            return None;
        }
        let kept = tokio::select! {
            biased;
            kept = self.reserve(brick) => kept,
            () = sleep(timeouts::SLOW_SUMMARY).then(|()| grace(&self.context)) => None,
        };
        let mut reading = None;
        self.state.send_modify(|state| {
            state.wanting.remove(&rank);
            if let Some(kept) = kept.filter(|_| state.is_due(rank)) {
                reading = Some(kept.0.clone());
                state.kept.insert(rank, kept);
            }
        });
        reading
    }

    async fn reserve(&self, brick: BrickId) -> Option<(Reading, Reservation)> {
        let (mut reading, mut bytes, rank) = (Reading::default(), 0, self.rank(brick));
        for (operator, source) in self.sources(brick).await.ok()? {
            bytes += source.own()?.stored_bytes();
            reading.0.insert(operator, KeptTiles::default());
        }
        let (mut changes, mut room) = (self.state.subscribe(), None);
        let is_settled = |state: &State| {
            if state.wanting.first() != Some(&rank) {
                return false;
            }
            room = self.context.local.memory.kept_tiles.try_reserve(bytes);
            let will_free = |(ahead, _)| state.queued.contains(ahead);
            room.is_some() || !state.kept.range(..rank).any(will_free)
        };
        drop(changes.wait_for(is_settled).await);
        Some((reading, room?))
    }
}

impl Ticket<'_> {
    /// Gives a pass over these bricks the tiles that have been kept for it.
    pub fn supply(&self, bricks: &mut BTreeMap<usize, OpenBrick>) {
        let state = self.queue.state.borrow();
        for (operator, tiles) in state.kept.get(&self.rank).into_iter().flat_map(|it| &it.0.0) {
            bricks.entry(*operator).and_modify(|brick| brick.take_from(tiles));
        }
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.queue.state.send_modify(|state| {
            state.queued.remove(&self.rank);
            state.kept.remove(&self.rank);
        });
    }
}
