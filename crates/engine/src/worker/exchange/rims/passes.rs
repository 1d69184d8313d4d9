//! Making the boundary of a computed input from the rims of the arrays that it reads.
//!
//! A function of cells, or a scan along time, needs nothing from inside a brick to make its outermost
//! cells. So each band has a pass of its own, as if the brick were one cell thick.

use std::{collections::BTreeMap, sync::Arc, task::Poll};

use bytes::Bytes;
use futures::future::try_join_all;
use halocline_core::{Action, BrickId, DType, Layout, Region, Result, copy_cells, error};
use halocline_pass::{Builder, Goal, Input, Pass, ScanStart, TileSource};
use halocline_store::Buffer;

use super::ArrayRims;
use crate::{
    wire::{HaloTimes, Partial, StoredTile},
    worker::{
        exchange::{Exchange, scans::ScanOperator, stencils::ask_for_halo},
        inputs::{BrickInputs, Part, Supplied},
    },
};

/// The passes that make some bands of one operator in one brick.
pub struct RimPasses<'a> {
    exchange: &'a Arc<Exchange>,
    last: usize,
    /// Each with the axis along which it is thin.
    bands: Vec<(Region, usize)>,
}

impl<'a> RimPasses<'a> {
    /// None unless all that the bands depend on lies on rims.
    pub fn plan(
        exchange: &'a Arc<Exchange>,
        last: usize,
        brick: BrickId,
        bands: &[Region],
    ) -> Option<Self> {
        let (plan, operators) = (&exchange.plan, exchange.plan.formula().in_pass(&[last]));
        let stays_on_rim = |band: &Region, axis: usize, operator: usize| match &plan
            .operator(operator)
            .action
        {
            Action::Read(_) => {
                let (rims, cells) =
                    (ArrayRims::of(exchange, operator)?, plan.cells_made(operator, brick).ok()?);
                rims.side_with(brick, &cells.with(axis, band.0[axis].clone()))?;
                Some(rims.is_worth_cutting())
            }
            Action::Gather(_) | Action::Map(_) | Action::Chain(_) | Action::Run(_) => Some(true),
            Action::Scan(scan) => Some(scan.axis != axis),
            Action::Stencil(_)
            | Action::Reduce(_)
            | Action::Lines(_)
            | Action::Blocks(_)
            | Action::Product(_)
            | Action::Cascade(_)
            | Action::Recur(_) => None,
        };
        let with_axis = |band: &Region| {
            let suits = |&axis: &usize| {
                band.len(axis) == 1
                    && operators.iter().all(|&it| stays_on_rim(band, axis, it) == Some(true))
            };
            Some((band.clone(), (0..band.rank()).find(suits)?))
        };
        let bands = bands.iter().map(with_axis).collect::<Option<_>>()?;
        (operators.len() > 1).then_some(Self { exchange, last, bands })
    }

    /// The most memory that the rims take while the passes wait for their turn.
    pub fn input_bytes(&self) -> u64 {
        let plan = &self.exchange.plan;
        let operators =
            plan.formula().in_pass(&[self.last]).into_iter().map(|it| plan.operator(it));
        let reads = operators.filter(|it| matches!(it.action, Action::Read(_)));
        let cells: u64 = self.bands.iter().map(|(band, _)| band.cells()).sum();
        reads.map(|read| cells * read.dtype.size() as u64).sum()
    }

    /// Fetches the rims, and prepares the passes. None if an author has no use for its rim.
    pub async fn launch(&self, inputs: &BrickInputs) -> Result<Option<Vec<Pass>>> {
        let passes = self.bands.iter().map(|(band, axis)| self.pass(inputs, band, *axis));
        Ok(try_join_all(Vec::from_iter(passes)).await?.into_iter().collect())
    }

    async fn pass(&self, inputs: &BrickInputs, band: &Region, axis: usize) -> Result<Option<Pass>> {
        let Exchange { context, plan, tables, .. } = &**self.exchange;
        let (layout, thin) =
            (plan.layout(), |cells: &Region| cells.with(axis, band.0[axis].clone()));
        let (cells, goal) = (thin(&inputs.part(self.last).cells), Goal::cells(band));
        let mut builder =
            Builder::new(plan.formula().clone(), layout.clone(), self.last, &cells, goal);
        for operator in plan.formula().in_pass(&[self.last]).into_iter().rev() {
            let Part { cells: whole, supplied, .. } = inputs.part(operator);
            let (this, cells) = (plan.operator(operator), thin(whole));
            let input = match (&this.action, supplied) {
                (Action::Read(_), _) => {
                    let (brick, all) = (inputs.brick(), HaloTimes::All);
                    let asking =
                        ask_for_halo(self.exchange, operator, (brick, false), cells.clone(), all);
                    let Some(slices) = asking.await?.cells else { return Ok(None) };
                    let tiling = layout.tiling(&cells);
                    let slices =
                        slices.into_iter().map(|it| (tiling.touching(&it.region).start(), it));
                    let (slices, dtype) = (slices.collect(), this.dtype);
                    Input::Stored(Box::new(SliceSource { slices, dtype }))
                }
                (Action::Gather(gather), _) => tables.input(gather)?,
                (Action::Scan(scan), Supplied::Carry(carry)) => {
                    let carry = ScanOperator::new(self.exchange, operator)
                        .fill_in(inputs.brick(), carry.clone())
                        .await?;
                    let [carry, seed] = [&carry.carry, &carry.seed].map(|partial| {
                        partial.as_ref().map(|it| narrowed(it, layout, scan.axis, whole, &cells))
                    });
                    Input::Scan(ScanStart { carry, seed, ..ScanStart::default() })
                }
                _ => Input::Nothing,
            };
            builder.add(operator, &cells, input);
        }
        let pass = context.compute_for_exchange(|| builder.build()).await;
        tables.supply(pass, inputs.brick(), context.resources.exchange_account()).await.map(Some)
    }
}

/// The lanes of a carry along an axis of the `whole` of a brick, for only a `part` of it.
fn narrowed(
    carry: &Partial,
    layout: &Layout,
    axis: usize,
    whole: &Region,
    part: &Region,
) -> Vec<Bytes> {
    let [whole, part] = [whole, part].map(|cells| {
        let first = cells.0[axis].start;
        layout.tiling(&cells.with(axis, first..first + 1))
    });
    let lane = |position: Vec<u64>| {
        let (from, to) = (whole.tile(&position), part.tile(&position));
        let face = &carry.lanes[whole.positions().place(&position) as usize];
        let size = face.len() / from.cells() as usize;
        let mut narrow = vec![0; to.cells() as usize * size];
        copy_cells((&from, face), (&to, &mut narrow), size);
        narrow.into()
    };
    part.positions().points().map(lane).collect()
}

/// One side of a brick, by the positions of its tiles.
struct SliceSource {
    slices: BTreeMap<Vec<u64>, StoredTile>,
    dtype: DType,
}

impl TileSource for SliceSource {
    fn read(&mut self, position: &[u64], part: &Region, cells: &mut Buffer) -> Poll<Result<()>> {
        let slice = self.slices.get(position).filter(|slice| slice.region == *part);
        let slice =
            slice.ok_or_else(|| error!(Corrupt, "a rim from another node lacks some cells"));
        Poll::Ready(slice.and_then(|slice| slice.cells.unpack(self.dtype, part, cells)))
    }
}
