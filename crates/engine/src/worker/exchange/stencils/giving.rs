//! Making a brick's boundary once, having it checked, and giving its neighbours their halos from it.

use std::sync::Arc;

use futures::FutureExt;
use halocline_core::{BrickId, Digest, Region, Result, copy_cells, error};
use halocline_pass::Goal;

use super::StencilOperator;
use crate::{
    crosscheck::{Claim, Role},
    timeouts,
    wire::{EncodedCells, GetHalo, HaloReply, HaloTimes, StoredTile, Subject},
    worker::{
        exchange::{
            Exchange, HaloFetch, Purpose,
            answers::{BoundaryId, BoundaryPart, Finding},
            boundary::{Band, Boundary, blank},
            rims::RimPasses,
            summaries::{pass_bytes, summarise},
        },
        inputs::Opened,
    },
};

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

impl StencilOperator<'_> {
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
    pub(super) async fn make_bands(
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
