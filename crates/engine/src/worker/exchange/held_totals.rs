//! Totals that a striped shard's holder finds while it makes its output, so that no pass reads the
//! brick for them.
//!
//! Every shard's bricks are made in the scan's order. If there are at least as many columns as shards,
//! a brick's output ends before the next in its column is due. So the holder has the
//! [tree](super::tree) wait for that. If the stage stands still, the brick is summarised after all.

use std::{collections::BTreeSet, sync::Arc};

use halocline_core::{Action, BrickId};
use tokio::sync::watch;

use super::{Exchange, queue::BrickQueue, scans::ScanOperator};
use crate::{
    crosscheck::Role,
    worker::{context::Context, plan::FormulaPlan},
};

pub struct HeldTotals {
    /// The scan that sets the order of the bricks.
    scan: usize,
    /// The bricks whose totals have been offered, or never will be.
    settled: watch::Sender<BTreeSet<BrickId>>,
}

/// The tree waits for a brick's total until this is dropped.
pub struct OwedTotal<'a> {
    owner: &'a HeldTotals,
    brick: BrickId,
}

impl OwedTotal<'_> {
    pub fn scan(&self) -> usize {
        self.owner.scan
    }
}

impl Drop for OwedTotal<'_> {
    fn drop(&mut self) {
        self.owner.settled.send_if_modified(|settled| settled.insert(self.brick));
    }
}

impl HeldTotals {
    /// None unless the run has stripes, its last scan is along time, and it has enough columns.
    pub fn of(context: &Context, plan: &FormulaPlan, queue: &BrickQueue) -> Option<Self> {
        let (layout, time, scan) = (plan.layout(), plan.time_axis(), queue.scans().last()?);
        let is_along_time =
            matches!(plan.operator(scan).action, Action::Scan(it) if it.axis == time);
        let columns = layout.positions(&plan.formula().root().wanted).with(time, 0..1).cells();
        let has_enough = (1..=columns).contains(&(context.stripes.members() as u64));
        (is_along_time && layout.cuts[time].pieces() == 1 && has_enough)
            .then(|| Self { scan, settled: watch::Sender::default() })
    }
}

impl Exchange {
    /// None unless this node is to find the brick's total while it makes the output.
    fn held_totals_for(self: &Arc<Self>, brick: BrickId) -> Option<&HeldTotals> {
        let held = self.held_totals.as_ref()?;
        self.context.stripes.held(self.plan.layout().shard_of(brick))?;
        self.plan.cells_made(self.plan.root(), brick).ok()?;
        let (_, role) = ScanOperator::new(self, held.scan).part_in_total(brick)?;
        (role == Role::Author && self.reuse.previous_output(brick).is_none()).then_some(held)
    }

    /// Call it before a brick's output is begun, and keep the result until the total is offered.
    pub fn owe_total<'a>(self: &'a Arc<Self>, brick: BrickId) -> Option<OwedTotal<'a>> {
        Some(OwedTotal { owner: self.held_totals_for(brick)?, brick })
    }

    /// Waits until a brick's output has offered its total, if it is going to.
    pub(super) async fn await_offer(self: &Arc<Self>, operator: usize, brick: BrickId) {
        let Some(held) = self.held_totals_for(brick).filter(|it| it.scan == operator) else {
            return;
        };
        let mut settled = held.settled.subscribe();
        tokio::select! {
            biased;
            _ = settled.wait_for(|settled| settled.contains(&brick)) => {}
            () = self.context.progress.stopped(self.plan.layout().shard_of(brick)) => {}
            () = self.context.progress.standstill() => {}
        }
    }
}
