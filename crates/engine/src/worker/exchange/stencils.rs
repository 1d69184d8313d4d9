//! A stencil's part in the exchange: the *halos* that a brick needs from its neighbours.
//!
//! Halos are made from stored bricks, and never taken from a running pass, so any replica can give
//! them. One replica makes a brick's whole boundary in one pass, and serves all its neighbours from that.
//! Any band that lies on the brick's stored [rim](super::rims) is left to that, and a halo of
//! about whole tiles is made by its taker, as a [margin](super::margins).
//!
//! In an array that may lie in patches, a node takes the halos from a brick that it stores out of a
//! *private* boundary. That needs no witness, since only the node's own vote on the output rests on it.
//!
//! Cache keys are made from the fingerprints of halos, and not from their cells. So a rerun first asks
//! for fingerprints alone, which cost no reading, and then for cells only at the times that have changed.

use std::sync::Arc;

use futures::{
    FutureExt,
    future::{BoxFuture, try_join, try_join_all},
};
use halocline_core::{
    Action, BrickId, Counter, DType, Digest, Operator, Region, Result, Stencil, copy_cells, error,
};
use halocline_pass::Goal;

use super::{
    Exchange, HaloFetch, Purpose,
    answers::{BoundaryId, BoundaryPart, Finding},
    boundary::{Band, Boundary, blank},
    rims::{ArrayRims, RimPasses},
    summaries::{pass_bytes, summarise},
};
use crate::{
    crosscheck::{Claim, Role},
    timeouts,
    wire::{EncodedCells, GetHalo, HaloReply, HaloTimes, StoredTile, Subject},
    worker::inputs::{Halo, HaloCells, Opened},
};

/// A halo comes in parts of about this size, so that each fits in a message.
const PART_BYTES: u64 = 16 << 20;
/// A boundary is made whole if the memo has room for this many of them.
const KEPT_BOUNDARIES: u64 = 4;
/// A boundary may wait on the disk only if it has at most one in this many of its brick's cells.
const SPILLED_SHARE: u64 = 2;

/// Whom a boundary is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Use {
    AnyNode,
    /// This node, which first makes it in this role.
    Private(Role),
}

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

    /// This node's vote on some bands. It keeps their cells if a brick of its own is going to want them.
    pub async fn witness(
        &self,
        brick: BrickId,
        bands: Vec<Region>,
        times: HaloTimes,
    ) -> Result<Digest> {
        let Exchange { context, plan, answers, .. } = &**self.exchange;
        let subject =
            Subject::Boundary { operator: self.operator, brick, bands: bands.clone(), times };
        let is_here =
            |(it, _): (BrickId, _)| context.routes.is_stored_here(plan.layout().shard_of(it));
        if self.is_private(brick, times)
            && !answers.has_finding(&subject)
            && let (Some(band), Ok(cells)) = (bands.first(), plan.cells_made(self.operator, brick))
            && self.wanted(brick, &cells).into_iter().any(is_here)
        {
            self.boundary_for(brick, band, times, Use::Private(Role::Witness)).await?;
        }
        Ok(self.finding(brick, bands, times, Role::Witness).await?.hash)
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

    /// Answers a request for a halo from the brick's boundary, which is made if nobody has asked yet.
    pub async fn serve(&self, call: GetHalo) -> Result<HaloReply> {
        let GetHalo { brick, region, times, taker, .. } = call;
        let Exchange { context, plan, crosscheck, .. } = &**self.exchange;
        if let Some(rims) = self.rims()
            && let Some(reply) = rims.serve(brick, &region, times).await?
        {
            context.local.platform.host.reached("halo.before_send");
            return Ok(reply);
        }
        let usage = match taker == context.local.me().id && self.is_private(brick, times) {
            true => Use::Private(Role::Author),
            false => Use::AnyNode,
        };
        let boundary = self.boundary_for(brick, &region, times, usage).await?;

        let (dtype, time) = (self.dtype, plan.time_axis());
        let compress = context.local.settings.compress && taker != context.local.me().id;
        let host = context.local.platform.host.clone();
        let cut = move || {
            let fingerprints = boundary.fingerprints.cut_to(&region.0[time]);
            let Some(region) = times.clip(&region, time) else {
                return Ok((HaloReply { fingerprints, cells: None }, true));
            };
            let outside =
                || error!(Internal, "the halo asked for is not on brick {brick}'s boundary");
            let band = boundary.band_of(&region).ok_or_else(outside)?;
            let mut cells = band.cut(&region, dtype);
            host.computed("held halo", &mut cells);
            // The taker holds the cells against this hash, and the band ties that to the vote.
            let cells = EncodedCells::pack(dtype, &region, &cells, compress);
            let is_intact = band.confirms(&region, dtype, cells.hash);
            let cells = Some(vec![StoredTile { region, cells }]);
            Result::<_>::Ok((HaloReply { fingerprints, cells }, is_intact))
        };
        let (reply, is_intact) = context.compute_for_exchange(cut).await?;
        crosscheck.ensure_intact(is_intact, "a halo").await?;
        context.local.platform.host.reached("halo.before_send");
        Ok(reply)
    }

    /// The rims of its input, if that is a stored array.
    fn rims(&self) -> Option<ArrayRims> {
        ArrayRims::of(self.exchange, self.exchange.plan.operator(self.operator).inputs[0])
    }

    /// Bands that have a halo: from the memo, or else from the overflow, or else from a pass.
    async fn boundary_for(
        &self,
        brick: BrickId,
        halo: &Region,
        times: HaloTimes,
        usage: Use,
    ) -> Result<Arc<Boundary>> {
        let Exchange { plan, answers, overflow, .. } = &**self.exchange;
        let (exchange, operator, dtype) = (self.exchange.clone(), self.operator, self.dtype);
        let (part, bands) = self.bands_for(brick, halo, times).await?;
        let id = BoundaryId { operator, brick, part, is_private: usage != Use::AnyNode };
        if !answers.has_boundary(id)
            && let Some(cells) = times.clip(halo, plan.time_axis())
            && let Some(boundary) = overflow.read(id, &cells, dtype).await
        {
            return Ok(boundary.into());
        }
        let cells: u64 = bands.iter().map(Region::cells).sum();
        let is_thin = cells * SPILLED_SHARE <= plan.cells_read(operator, brick)?.cells();
        let making = async move {
            let stencil = StencilOperator::new(&exchange, operator)?;
            let boundary = match usage {
                Use::AnyNode => stencil.make_checked(brick, bands, times).await?,
                Use::Private(role) => stencil.found(brick, bands, times, role).await?,
            };
            if is_thin && !boundary.bands.is_empty() {
                exchange.overflow.add(id, &boundary, dtype).await;
            }
            Ok(boundary)
        };
        answers.boundary(id, making.boxed()).await
    }

    /// The bands to make for one halo. That is all of them, unless the boundary is too large for the
    /// memo to keep until all its neighbours have asked.
    async fn bands_for(
        &self,
        brick: BrickId,
        halo: &Region,
        times: HaloTimes,
    ) -> Result<(BoundaryPart, Vec<Region>)> {
        let (context, mut bands) = (&self.exchange.context, self.bands(brick)?);
        let bytes = bands.iter().map(Region::cells).sum::<u64>() * self.dtype.size() as u64;
        if times == HaloTimes::All
            && bytes * KEPT_BOUNDARIES > context.local.memory.memo.most_bytes
            && let Some(number) = bands.iter().position(|band| band.contains(halo))
        {
            return Ok((BoundaryPart::Band(number), vec![bands.swap_remove(number)]));
        }
        if let Some(rims) = self.rims()
            && rims.side_with(brick, halo).is_none()
            && bands.iter().any(|band| rims.side_with(brick, band).is_some())
            && rims.agreed(brick, times).await?.is_some()
        {
            bands.retain(|band| rims.side_with(brick, band).is_none());
            return Ok((BoundaryPart::OffRim(times), bands));
        }
        Ok((BoundaryPart::Whole(times), bands))
    }

    /// Makes bands for other bricks to use, and has them cross-checked.
    async fn make_checked(
        &self,
        brick: BrickId,
        bands: Vec<Region>,
        times: HaloTimes,
    ) -> Result<Arc<Boundary>> {
        let (Exchange { context, plan, crosscheck, .. }, operator) =
            (&**self.exchange, self.operator);
        // Fingerprints alone need no check, since a wrong one can only hide earlier work.
        if times == HaloTimes::None {
            return self.make_bands(brick, bands, times, Role::Author).await.map(Arc::new);
        }
        let claim = Claim {
            subject: Subject::Boundary { operator, brick, bands: bands.clone(), times },
            rests_on_balance: false,
            witnesses: context.routes.replicas(brick),
            max_wait: plan.max_wait(operator, timeouts::SLOW_SUMMARY),
        };
        let making = self.found(brick, bands, times, Role::Author);
        crosscheck.check(Role::Author, claim, making, |boundary| boundary.hash()).await
    }

    /// The cells of a [finding](Self::finding), which take another pass if it has let them go.
    async fn found(
        &self,
        brick: BrickId,
        bands: Vec<Region>,
        times: HaloTimes,
        role: Role,
    ) -> Result<Arc<Boundary>> {
        match self.finding(brick, bands.clone(), times, role).await?.boundary {
            Some(boundary) => Ok(boundary),
            None => self.make_bands(brick, bands, times, role).await.map(Arc::new),
        }
    }

    /// What this node finds some bands to be. One pass serves it as an author and as a witness, so
    /// a node that is behind gets no more to read when others lose patience with it.
    async fn finding(
        &self,
        brick: BrickId,
        bands: Vec<Region>,
        times: HaloTimes,
        role: Role,
    ) -> Result<Finding> {
        let (exchange, operator) = (self.exchange.clone(), self.operator);
        let subject = Subject::Boundary { operator, brick, bands: bands.clone(), times };
        let making = async move {
            let stencil = StencilOperator::new(&exchange, operator)?;
            stencil.make_bands(brick, bands, times, role).await.map(Arc::new)
        };
        self.exchange.answers.finding(&subject, making.boxed()).await
    }

    /// The fingerprints of the stencil's input in a brick, and the cells of some bands at some times.
    async fn make_bands(
        &self,
        brick: BrickId,
        bands: Vec<Region>,
        times: HaloTimes,
        role: Role,
    ) -> Result<Boundary> {
        let (exchange, operator, dtype) = (self.exchange, self.operator, self.dtype);
        let Exchange { context, plan, .. } = &**exchange;
        let boxes: Vec<_> =
            bands.iter().filter_map(|it| times.clip(it, plan.time_axis())).collect();
        let input = plan.operator(operator).inputs[0];

        // For a few times, a pass that resumes from a checkpoint reads less than the rims have.
        let on_rims =
            (times == HaloTimes::All).then(|| RimPasses::plan(exchange, input, brick, &boxes));
        let on_rims = on_rims.flatten();
        let bytes = exchange.input_bytes(brick, &[input]).await
            + on_rims.as_ref().map_or(0, RimPasses::input_bytes)
            + boxes.iter().map(Region::cells).sum::<u64>() * dtype.size() as u64;
        let _room = context.resources.reserve_summary(plan.depth(operator), bytes, role).await?;
        let halos = if times == HaloTimes::All { HaloFetch::Now } else { HaloFetch::Later };
        let inputs = exchange.summary_inputs(operator, brick, halos).await?;
        let opened = Opened::for_summary(inputs, context).await?;
        let fingerprints = opened.fingerprints.of(input).clone();
        if boxes.is_empty() {
            return Ok(Boundary { fingerprints, bands: Vec::new() });
        }
        let passes = if let Some(on_rims) = on_rims
            && let Some(passes) = on_rims.launch(&opened.inputs).await?
        {
            passes
        } else {
            let bounds = plan.operator(input).wanted.clone();
            let goal = Goal::Tiles { boxes: boxes.clone(), bounds, ascending: None };
            vec![exchange.launch(opened, Purpose::Summary(goal)).await?.pass]
        };
        let bytes = passes.iter().map(pass_bytes).max().unwrap_or(0);
        let start = move || {
            let bands: Vec<_> = boxes.into_iter().map(|it| (blank(&it, dtype), it)).collect();
            (passes, bands, dtype.size())
        };
        let running = summarise(
            context,
            brick,
            bytes,
            start,
            |(passes, ..), context| passes[0].poll_ready(context),
            |(passes, bands, size)| {
                let has_more = passes[0].advance(|_, tile| {
                    for (cells, region) in bands.iter_mut() {
                        copy_cells((&tile.region, &tile.cells), (region, cells), *size);
                    }
                })?;
                if !has_more {
                    passes.swap_remove(0);
                }
                Ok(!passes.is_empty())
            },
        );
        let (_, bands, _) = running.await?;
        let bands = bands.into_iter().map(|(mut cells, region)| {
            context.local.platform.host.computed("halo", &mut cells);
            Band::new(region, cells)
        });
        let bands = bands.collect();
        Ok(Boundary { fingerprints, bands })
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
