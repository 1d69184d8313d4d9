//! From a brick's opened inputs to a pass: fetching what was deferred, for the times that are needed.

use std::sync::Arc;

use halocline_core::{Action, BrickId, Course, DType, Layout, Region, Result};
use halocline_pass::{Builder, Demand, FinishedScan, Goal, Input, Pass, ScanStart};

use super::{
    Exchange,
    boundary::assemble,
    checkpoints::{self, Outlook},
    reductions::ReduceOperator,
    scans::ScanOperator,
    stencils::StencilOperator,
};
use crate::{
    wire::HaloTimes,
    worker::{
        inputs::{BrickFingerprints, Carry, Halo, HaloCells, Opened, Part, Supplied},
        reuse::StoredTotals,
    },
};

/// Ordering this many tiles takes less time than waiting for a turn on a busy core.
const FEW_TILES: u64 = 256;

/// What a pass is for.
pub enum Purpose {
    /// All the cells of one of the output's bricks.
    Output(Region),
    /// These slabs of one, whose others are kept from the previous output.
    Redo(Region),
    /// Something that other bricks wait for.
    Summary(Goal),
}

/// A pass that is ready to run.
pub struct Launched {
    pub pass: Pass,
    fingerprints: BrickFingerprints,
    totals: StoredTotals,
}

impl Launched {
    /// The scans that have ended since this was last called. It stores their checkpoints.
    pub fn take_finished_scans(&mut self) -> Vec<FinishedScan> {
        let mut scans = self.pass.take_finished_scans();
        for scan in &mut scans {
            for checkpoint in scan.checkpoints.drain(..) {
                let prefixes = self.fingerprints.prefixes(scan.operator);
                let key = checkpoints::key(prefixes.expect("the scan is along time"), &checkpoint);
                self.totals.store_checkpoint(key, checkpoint.lanes);
            }
        }
        scans
    }
}

impl Exchange {
    /// Prepares the pass that makes the last operator of some inputs.
    pub async fn launch(self: &Arc<Self>, opened: Opened, purpose: Purpose) -> Result<Launched> {
        let Opened { inputs, mut bricks, fingerprints } = opened;
        let (plan, resources, brick) = (&self.plan, &self.context.resources, inputs.brick());
        let (goal, account) = match &purpose {
            Purpose::Output(cells) | Purpose::Redo(cells) => {
                (Goal::cells(cells), resources.output_account())
            }
            Purpose::Summary(goal) => (goal.clone(), resources.exchange_account()),
        };
        let ends = bricks.values().map(|it| it.contents().tiling.region.0[plan.time_axis()].end);
        let launch =
            Launch { exchange: self, brick, purpose, fingerprints, stored_end: ends.max() };

        let parts = inputs.into_parts();
        let (&last, part) = parts.last_key_value().expect("a pass has an operator");
        let mut builder =
            Builder::new(plan.formula().clone(), plan.layout().clone(), last, &part.cells, goal);
        let own_account = account.clone();
        builder.on_pause(Arc::new(move || own_account.note_pause()));
        for (operator, Part { cells, supplied, .. }) in parts.into_iter().rev() {
            let demand = builder.demand(operator, &cells);
            let input = match (&plan.operator(operator).action, supplied) {
                (Action::Read(_), _) => {
                    Input::Stored(Box::new(bricks.remove(&operator).expect("it is open")))
                }
                (Action::Gather(gather), _) => self.tables.input(gather)?,
                (
                    Action::Map(_)
                    | Action::Chain(_)
                    | Action::Run(_)
                    | Action::Lines(_)
                    | Action::Blocks(_)
                    | Action::Product(_)
                    | Action::Cascade(_),
                    _,
                ) => Input::Nothing,
                (action, Supplied::Carry(carry)) => {
                    let course = action.course().expect("only a scan has a carry");
                    let carry = ScanOperator::new(self, operator).fill_in(brick, carry).await?;
                    Input::Scan(launch.scan(operator, course, carry, &cells, &demand).await)
                }
                (Action::Stencil(_), Supplied::Halos(halos)) => {
                    Input::Halos(launch.halos(operator, halos, &demand).await?)
                }
                (Action::Reduce(_), _) => {
                    let reduction = ReduceOperator::new(self, operator);
                    let wanted = if plan.is_by_periods(operator) { &demand.cells } else { &cells };
                    Input::Results(reduction.results(brick, wanted).await?)
                }
                _ => unreachable!("making its key checked what the operator was supplied with"),
            };
            builder.add(operator, &cells, input);
        }
        let pass = if builder.tiles() <= FEW_TILES && self.tables.are_quick() {
            builder.build()
        } else {
            account.compute(self.context.local.workers(), || builder.build()).await
        };
        let pass = self.tables.supply(pass, brick, account).await?;
        Ok(Launched { pass, fingerprints: launch.fingerprints, totals: self.totals.clone() })
    }
}

/// What all the operators of one pass share while it is prepared.
struct Launch<'a> {
    exchange: &'a Arc<Exchange>,
    brick: BrickId,
    purpose: Purpose,
    fingerprints: BrickFingerprints,
    /// The time at which the pass's stored bricks end.
    stored_end: Option<u64>,
}

impl Launch<'_> {
    async fn scan(
        &self,
        operator: usize,
        scan: Course,
        carry: Carry,
        cells: &Region,
        demand: &Demand,
    ) -> ScanStart {
        let is_output = !matches!(self.purpose, Purpose::Summary(_));
        let mut start = ScanStart {
            wants_total: is_output && !carry.is_isolated,
            carry: carry.carry.map(|partial| partial.lanes),
            seed: carry.seed.map(|partial| partial.lanes),
            ..ScanStart::default()
        };
        let Some(prefixes) = self.fingerprints.prefixes(operator).filter(|_| !scan.reverse) else {
            return start;
        };
        let (plan, time_axis) = (&self.exchange.plan, scan.axis);
        let tiling = plan.layout().tiling(cells);
        let slabs = tiling.positions().0[time_axis].clone();
        let first_needed = tiling.touching(&demand.cells).0[time_axis].start - slabs.start;
        start.resume =
            checkpoints::latest(&self.exchange.totals, &prefixes[..first_needed as usize]).await;
        if is_output {
            let end = cells.0[time_axis].end;
            let is_domain_end = plan.operator(operator).domain.0[time_axis].end == end;
            let outlook = Outlook {
                cells,
                slabs: slabs.end - slabs.start,
                time_axis,
                may_grow: is_domain_end && self.stored_end == Some(end),
                is_small_job: self
                    .exchange
                    .context
                    .resources
                    .output_account()
                    .priority()
                    .is_small(),
                first_redone: matches!(self.purpose, Purpose::Redo(_)).then_some(first_needed),
            };
            start.save_after = outlook.due();
        }
        start
    }

    async fn halos(
        &self,
        operator: usize,
        mut halos: Vec<Halo>,
        demand: &Demand,
    ) -> Result<Vec<halocline_pass::Halo>> {
        if halos.iter().any(|halo| halo.cells.is_none()) {
            let stencil = StencilOperator::new(self.exchange, operator)?;
            let times = HaloTimes::between(&demand.window_times);
            halos = stencil.halos(self.brick, &demand.cells, times).await?;
        }
        let plan = &self.exchange.plan;
        let dtype = plan.formula().input_of(operator).dtype;
        Ok(halos.into_iter().map(|halo| for_pass(halo, plan.layout(), dtype)).collect())
    }
}

fn for_pass(
    Halo { region, cells, .. }: Halo,
    layout: &Layout,
    dtype: DType,
) -> halocline_pass::Halo {
    let boxes = match cells.expect("a halo lies within the times that its window reaches") {
        HaloCells::Plain(cells) => return halocline_pass::Halo::new(region, || Ok(cells)),
        HaloCells::Encoded(boxes) => boxes,
    };
    let tiling = layout.tiling(&region);
    let slices = tiling.positions().points().map(|position| tiling.tile(&position));
    if boxes.len() > 1 && slices.eq(boxes.iter().map(|it| it.region.clone())) {
        return halocline_pass::Halo::in_slices(tiling, move |index, cells| {
            boxes[index].cells.unpack(dtype, &boxes[index].region, cells)
        });
    }
    halocline_pass::Halo::new(region.clone(), move || assemble(&boxes, &region, dtype))
}
