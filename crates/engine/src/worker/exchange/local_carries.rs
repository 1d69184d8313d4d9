//! Carries that a replica makes from its own totals, where it stores whole columns along time.
//!
//! The pass that makes a brick's output finds its total on the way. So a node that has enough columns
//! to keep its cores busy makes each column's bricks in turn, and each brick hands its total to the
//! next. That needs no summary and no message. A column that begins partway, as after a restart, gets the totals
//! so far from the [tree](super::tree). After a brick that fails, each asks the tree for its carry. Both give the same bits.
//!
//! A user's step with states is handed on in the same way. Its total is the next brick's seed.

use std::{collections::BTreeMap, mem, sync::Arc};

use bytes::Bytes;
use futures::future::{Shared, try_join_all};
use halocline_core::{Action, BrickId, Digest, Result};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{partials, terms::Subtotals};
use crate::{
    wire::Partial,
    worker::{context::Context, plan::FormulaPlan},
};

/// Totals wait outside the memory budgets, so a brick's cross-section may have only this many cells.
const MOST_CELLS: u64 = 1 << 17;

/// A total that a pass is about to find.
#[derive(Clone)]
pub struct PromisedTotal {
    pub operator: usize,
    /// The cache key that it would have as a summary.
    pub key: Digest,
    pub lanes: Shared<oneshot::Receiver<Vec<Bytes>>>,
}

/// What a brick gives the next one in its column when its pass starts.
struct Handover {
    /// For each scan, the totals of the bricks before it.
    before: BTreeMap<usize, Subtotals<Partial>>,
    own: Vec<PromisedTotal>,
}

pub struct LocalCarries {
    context: Arc<Context>,
    plan: Arc<FormulaPlan>,
    reverse: bool,
    /// The scans that go along time in that direction.
    scans: Vec<usize>,
    /// Whether that is one step with states.
    has_states: bool,
    /// By the brick that will send them.
    handovers: Mutex<BTreeMap<BrickId, oneshot::Receiver<Handover>>>,
    /// For each brick that has its turn, the carry of each scan, or the seed of a step with states.
    carries: Mutex<BTreeMap<BrickId, BTreeMap<usize, Partial>>>,
}

/// One brick's turn in its column. If it is dropped unused, the column's later bricks ask the tree.
pub struct ColumnTurn<'a> {
    owner: &'a LocalCarries,
    brick: BrickId,
    before: BTreeMap<usize, Subtotals<Partial>>,
    next: Option<oneshot::Sender<Handover>>,
}

impl LocalCarries {
    /// None unless the formula scans along time, and this node has well over a whole column for each core.
    /// With fewer, going through each column in turn would leave cores idle. A step with states has no other way.
    pub fn of(context: &Arc<Context>, plan: &Arc<FormulaPlan>) -> Option<Self> {
        let (layout, time) = (plan.layout(), plan.time_axis());
        let direction = |operator: usize| match plan.operator(operator).action {
            Action::Scan(scan) if scan.axis == time => Some(scan.reverse),
            Action::Recur(ref recur) if recur.axis == time => Some(false),
            _ => None,
        };
        let operators = plan.formula().in_pass(&[plan.root()]);
        let reverse = operators.iter().rev().find_map(|&operator| direction(operator))?;

        let (cells, cuts) = (&plan.formula().root().wanted, &layout.cuts);
        let across = (0..cells.rank()).filter(|&axis| axis != time);
        let cross_section: u64 = across.map(|axis| cuts[axis].brick.min(cells.len(axis))).product();
        let columns = layout.positions(cells).with(time, 0..1).cells();
        let copies = columns * u64::from(context.local.catalog.copies());
        let needed = (3 * context.local.workers().cores() / 2 + 3) * context.routes.nodes().len();
        let has_states =
            operators.iter().any(|&it| matches!(plan.operator(it).action, Action::Recur(_)));
        let suits = has_states || (copies >= needed as u64 && cuts[time].pieces() == 1);
        if !layout.deals_columns() || !suits || cross_section > MOST_CELLS {
            return None;
        }
        Some(Self {
            context: context.clone(),
            plan: plan.clone(),
            reverse,
            has_states,
            scans: operators.into_iter().filter(|&it| direction(it) == Some(reverse)).collect(),
            handovers: Mutex::default(),
            carries: Mutex::default(),
        })
    }

    /// Orders a shard's bricks so that only `at_once` of its columns are under way at a time.
    pub fn order(&self, bricks: &mut [BrickId], at_once: usize) {
        let (layout, mut columns) = (self.plan.layout(), BTreeMap::new());
        bricks.sort_by_cached_key(|&brick| {
            let (mut position, count) = (layout.position(brick), columns.len());
            let step = mem::take(&mut position[layout.time_axis]);
            let column = *columns.entry(position).or_insert(count);
            (column / at_once, if self.reverse { u64::MAX - step } else { step })
        });
    }

    /// A scan's carry or its seed, if the brick has its turn and all the totals before it were found here.
    pub fn carry(&self, operator: usize, brick: BrickId) -> Option<Partial> {
        self.carries.lock().get(&brick)?.get(&operator).cloned()
    }

    /// Waits for the totals of the brick before this one, and makes this one's carries from them.
    /// If that brick is not being computed here, it has a scan's totals `fetched`. None if they cannot be had.
    pub async fn turn<Fetching: Future<Output = Result<Subtotals<Partial>>>>(
        &self,
        brick: BrickId,
        fetched: impl Fn(usize) -> Fetching,
    ) -> Option<ColumnTurn<'_>> {
        let (plan, time) = (&self.plan, self.plan.time_axis());
        let (next, handover) = oneshot::channel();
        let is_last = plan.column(self.scans[0], brick).ok()?.dependants() == 0;
        if !is_last {
            self.handovers.lock().insert(brick, handover);
        }
        let mut turn = ColumnTurn { owner: self, brick, before: BTreeMap::new(), next: Some(next) };
        let has_carry = |&scan: &usize| {
            plan.column(scan, brick).is_ok_and(|it| it.has_carry(it.leaf()) || it.seed().is_some())
        };
        if !self.scans.iter().any(has_carry) {
            return Some(turn);
        }

        let mut position = plan.layout().position(brick);
        position[time] = if self.reverse { position[time] + 1 } else { position[time] - 1 };
        let previous = plan.layout().brick_at(&position);
        let handover = self.handovers.lock().remove(&previous);
        let Handover { mut before, own } = match handover {
            Some(handover) => handover.await.ok()?,
            None if is_last => return None,
            None if self.has_states => return Some(turn),
            None => {
                let totals = try_join_all(self.scans.iter().copied().map(fetched)).await.ok()?;
                Handover {
                    before: self.scans.iter().copied().zip(totals).collect(),
                    own: Vec::new(),
                }
            }
        };
        for PromisedTotal { operator, lanes, .. } in own {
            let total = partials::with_proof(operator, previous, Partial::of(lanes.await.ok()?));
            if self.has_states {
                self.carries.lock().insert(brick, BTreeMap::from([(operator, total)]));
                return Some(turn);
            }
            before.entry(operator).or_default().add_leaf(position[time], total);
        }
        let (context, plan) = (self.context.clone(), plan.clone());
        let make_carries = move || {
            let carries = before.iter_mut().filter_map(|(&operator, subtotals)| {
                let column = plan.column(operator, brick).ok()?;
                let join =
                    |earlier, later| partials::join(&context, &plan, operator, earlier, later);
                Some((operator, subtotals.carry(&column, column.leaf(), &join)?))
            });
            (carries.collect(), before)
        };
        let Context { local, resources, .. } = &*self.context;
        let (carries, before) =
            resources.output_account().compute(local.workers(), make_carries).await;
        self.carries.lock().insert(brick, carries);
        turn.before = before;
        Some(turn)
    }
}

impl ColumnTurn<'_> {
    pub fn brick(&self) -> BrickId {
        self.brick
    }

    /// The scans whose totals the next brick wants.
    pub fn scans(&self) -> &[usize] {
        &self.owner.scans
    }

    pub(super) fn hand_on(mut self, own: Vec<PromisedTotal>) {
        let next = self.next.take().expect("a turn is handed on once");
        // The last brick of a column has nobody to receive this.
        drop(next.send(Handover { before: mem::take(&mut self.before), own }));
    }
}

impl Drop for ColumnTurn<'_> {
    fn drop(&mut self) {
        self.owner.carries.lock().remove(&self.brick);
    }
}
