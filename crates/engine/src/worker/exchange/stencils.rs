//! A stencil's part in the exchange: the *halos* that a brick needs from its neighbours.
//!
//! Halos are made from stored bricks, and never taken from a running pass, so any replica can give
//! them. One replica makes a brick's whole boundary in one pass, and [serves](giving) all its neighbours from that.
//! Any band that lies on the brick's stored [rim](super::rims) is left to that, and a halo of
//! about whole tiles is made by its taker, as a [margin](super::margins).
//!
//! In an array that may lie in patches, a node takes the halos from a brick that it stores out of a
//! *private* boundary. That needs no witness, since only the node's own vote on the output rests on it.
//!
//! Cache keys are made from the fingerprints of halos, and not from their cells. So a rerun first asks
//! for fingerprints alone, which cost no reading, and then for cells only at the times that have changed.

mod giving;

use std::sync::Arc;

use futures::future::{BoxFuture, try_join, try_join_all};
use halocline_core::{Action, BrickId, Counter, DType, Operator, Region, Result, Stencil, error};

use super::{Exchange, boundary::Boundary, rims::ArrayRims};
use crate::{
    crosscheck::Role,
    timeouts,
    wire::{GetHalo, HaloReply, HaloTimes},
    worker::inputs::{Halo, HaloCells},
};

/// A halo comes in parts of about this size, so that each fits in a message.
const PART_BYTES: u64 = 16 << 20;

/// One stencil of a run's formula.
pub struct StencilOperator<'a> {
    exchange: &'a Arc<Exchange>,
    operator: usize,
    stencil: &'a Stencil,
    /// The type of its input's cells.
    dtype: DType,
}

impl<'a> StencilOperator<'a> {
    pub fn new(exchange: &'a Arc<Exchange>, operator: usize) -> Result<Self> {
        let formula = exchange.plan.formula();
        let Some(Operator { action: Action::Stencil(stencil), .. }) =
            formula.operators.get(operator)
        else {
            return Err(error!(Internal, "operator {operator} is not a stencil"));
        };
        Ok(Self { exchange, operator, stencil, dtype: formula.input_of(operator).dtype })
    }

    /// What the window around some of a brick's cells has of other bricks. If `times` has any
    /// times, it must have all of the window's.
    pub async fn halos(
        &self,
        brick: BrickId,
        cells: &Region,
        times: HaloTimes,
    ) -> Result<Vec<Halo>> {
        let plan = &self.exchange.plan;
        // A halo along time is whole tiles. If they are on this disk and need no exchange of their
        // own, reading them costs less than a message.
        let is_cheap = plan.depth(self.operator) == 0
            && self.stencil.reaches.iter().all(|reach| reach.axis == plan.time_axis());
        let shard = plan.layout().shard_of(brick);
        let has_own_margins = plan.formula().makes_own_margins(self.operator, plan.layout());
        let get = |(neighbour, region): (BrickId, Region)| async move {
            if is_cheap
                && plan.layout().shard_of(neighbour) == shard
                && let Ok(halo) = self.make_here(neighbour, region.clone(), times).await
            {
                return Ok(halo);
            }
            if has_own_margins {
                return self.margin(brick, (neighbour, region), times).await;
            }
            self.fetch(neighbour, region, times).await
        };
        try_join_all(self.wanted(brick, cells).into_iter().map(get)).await
    }

    /// The boxes of other bricks that can affect some cells. Their order is part of the brick's key.
    fn wanted(&self, brick: BrickId, cells: &Region) -> Vec<(BrickId, Region)> {
        let (plan, mut wanted) = (&self.exchange.plan, Vec::new());
        let window = self.stencil.window(&plan.operator(self.operator).domain, cells);
        for (part, offset) in &window.parts {
            let Some(part) = &self.stencil.taken_from(part, offset, &window.inner) else {
                continue;
            };
            for neighbour in plan.layout().bricks(part).filter(|&neighbour| neighbour != brick) {
                let share =
                    plan.layout().clip(neighbour, part).expect("the brick touches the part");
                for region in split(self.stencil, share, self.dtype) {
                    let is_needed = self.stencil.touches(&region.plus(offset), &window.inner);
                    let halo = (neighbour, region);
                    if is_needed && !wanted.contains(&halo) {
                        wanted.push(halo);
                    }
                }
            }
        }
        wanted
    }

    async fn fetch(&self, brick: BrickId, region: Region, times: HaloTimes) -> Result<Halo> {
        let is_private = self.is_private(brick, times);
        let asking =
            ask_for_halo(self.exchange, self.operator, (brick, is_private), region.clone(), times);
        let HaloReply { fingerprints, cells } = asking.await?;
        Ok(Halo { region, fingerprints, cells: cells.map(HaloCells::Encoded) })
    }

    /// Whether this node takes a brick's halos from a private boundary. The replica that gives them to
    /// other nodes has no need of one.
    fn is_private(&self, brick: BrickId, times: HaloTimes) -> bool {
        let Exchange { context, plan, .. } = &**self.exchange;
        let is_held = |operator: usize| match plan.operator(operator).action {
            Action::Read(array) => context.sources.holds(array, brick),
            _ => true,
        };
        let is_off_rim = |bands: Vec<Region>| {
            self.rims()
                .is_none_or(|rims| bands.iter().all(|it| rims.side_with(brick, it).is_none()))
        };
        times == HaloTimes::All
            && context.local.all_keep_rims(plan.layout())
            && context.routes.replicas(brick).iter().skip(1).any(|it| it == context.local.me())
            && plan.formula().in_pass(&[self.operator]).into_iter().all(is_held)
            && self.bands(brick).is_ok_and(is_off_rim)
    }

    /// A brick's whole boundary.
    fn bands(&self, brick: BrickId) -> Result<Vec<Region>> {
        let plan = &self.exchange.plan;
        let reads = plan.operator(self.operator).reads();
        Ok(self.stencil.boundary(&reads, &plan.cells_read(self.operator, brick)?))
    }

    /// Makes a halo from stored tiles, wherever they are. Only its fingerprints may be asked for.
    fn margin(
        &self,
        taker: BrickId,
        (brick, region): (BrickId, Region),
        times: HaloTimes,
    ) -> BoxFuture<'_, Result<Halo>> {
        Box::pin(async move {
            let plan = &self.exchange.plan;
            let input = plan.operator(self.operator).inputs[0];
            let is_read = |&it: &usize| matches!(plan.operator(it).action, Action::Read(_));
            let outline = async {
                match plan.formula().in_pass(&[input]).iter().any(is_read) {
                    true => self.fetch(brick, region.clone(), HaloTimes::None).await,
                    false => self.make_here(brick, region.clone(), HaloTimes::None).await,
                }
            };
            let cells = async {
                let Some(cells) = times.clip(&region, plan.time_axis()) else { return Ok(None) };
                self.exchange.margin(input, &cells, taker).await.map(Some)
            };
            let (outline, cells) = try_join(outline, cells).await?;
            Ok(Halo { cells: cells.map(HaloCells::Plain), ..outline })
        })
    }

    /// Makes a halo from a brick that this node stores, for one window alone.
    fn make_here(
        &self,
        brick: BrickId,
        region: Region,
        times: HaloTimes,
    ) -> BoxFuture<'_, Result<Halo>> {
        Box::pin(async move {
            let Boundary { fingerprints, mut bands } =
                self.make_bands(brick, vec![region.clone()], times, Role::Author).await?;
            Ok(Halo {
                fingerprints: fingerprints.cut_to(&region.0[self.exchange.plan.time_axis()]),
                cells: bands.pop().map(|band| HaloCells::Plain(band.cells)),
                region,
            })
        })
    }

    /// The rims of its input, if that is a stored array.
    fn rims(&self) -> Option<ArrayRims> {
        ArrayRims::of(self.exchange, self.exchange.plan.operator(self.operator).inputs[0])
    }
}

/// Puts a [`GetHalo`] to a brick's replicas, unless this node's own rim has the answer. It asks itself
/// first if the boundary `is_private`.
pub async fn ask_for_halo(
    exchange: &Arc<Exchange>,
    operator: usize,
    (brick, is_private): (BrickId, bool),
    region: Region,
    times: HaloTimes,
) -> Result<HaloReply> {
    let Exchange { context, plan, .. } = &**exchange;
    let read = plan.operator(operator).inputs.first().copied().unwrap_or(operator);
    if let Some(rims) = ArrayRims::of(exchange, read)
        && let Some(reply) = rims.own(brick, &region, times).await
    {
        return Ok(reply);
    }
    let (local, account) = (&context.local, context.resources.output_account());
    let call = GetHalo { run: context.id, operator, brick, region, times, taker: local.me().id };
    let max_wait = plan.max_wait(operator, timeouts::SLOW_SUMMARY);
    let (mut nodes, grace) = (context.routes.replicas(brick), || context.progress.standstill());
    nodes.sort_by_key(|node| is_private && node != local.me());
    let asking = local.peers.any_with_grace(nodes, &call, max_wait, grace, account);
    let (reply, counts) = asking.await.inspect_err(|it| context.progress.note_failed_call(it))?;
    account.merge(&counts);
    account.add(Counter::MostRounds, 1);
    local.platform.host.reached("halo.received");
    Ok(reply)
}

/// Cuts a halo into parts that fit in a message. The kernel allows cuts only on an axis that it reaches along.
fn split(stencil: &Stencil, cells: Region, dtype: DType) -> impl Iterator<Item = Region> {
    let axes = stencil.reaches.iter().map(|reach| reach.axis);
    let axis = axes.max_by_key(|&axis| cells.len(axis)).expect("a stencil has a reach");
    let step = (PART_BYTES / (cells.cells() / cells.len(axis) * dtype.size() as u64)).max(1);
    let starts = cells.0[axis].clone().step_by(step as usize);
    starts.map(move |start| cells.with(axis, start..cells.0[axis].end.min(start + step)))
}
