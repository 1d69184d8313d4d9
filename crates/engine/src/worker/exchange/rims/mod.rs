//! Halos that need no reading of their brick, since they lie on its stored [rim](Rim).
//!
//! Each replica cuts the rim from tiles that it has checked itself. All three store its hashes, and
//! the one that is asked for the brick's halos, its *author*, stores the cells too. Before the author
//! gives any out, the other two are its witnesses, as for any boundary. They answer from their hashes.
//!
//! All three keep the cells of a thin rim. A node that stores a brick then takes halos from its own
//! copy, with no message and no witness: only its own vote on the output rests on them.
//!
//! A node that lacks its part cuts it from the brick, and stores it. So an array that has no rims
//! gains them from its first stencil, and a lost or rotted one needs no repair.

mod finding;
mod passes;

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};
use halocline_core::{
    Action, BrickId, Counter, DType, Digest, Region, Result, Rim, RimSide, error,
};
use halocline_kernels::tile;
use halocline_store::{Buffer, SliceName};

use self::finding::Survey;
pub use self::{
    finding::{FoundRim, RimId, Want},
    passes::RimPasses,
};
use super::{Exchange, boundary::Band};
use crate::{
    crosscheck::{Claim, Role},
    local::{RimPart, Rims},
    timeouts,
    wire::{EncodedCells, HaloReply, HaloTimes, StoredTile},
};

/// The rims of one array that a run reads.
#[derive(Clone)]
pub struct ArrayRims {
    exchange: Arc<Exchange>,
    /// The operator that reads it.
    read: usize,
    rim: Rim,
    /// Whether every replica keeps the cells.
    is_everywhere: bool,
}

/// A reply that waits for its takers.
pub struct HeldHalo {
    pub reply: HaloReply,
    checksum: Digest,
}

impl ArrayRims {
    /// None unless the operator reads an array that is worth having rims.
    pub fn of(exchange: &Arc<Exchange>, read: usize) -> Option<Self> {
        let Action::Read(_) = exchange.plan.formula().operators.get(read)?.action else {
            return None;
        };
        let rim = exchange.context.local.rim_of(exchange.plan.layout())?;
        Some(Self::new(exchange, read, rim))
    }

    fn new(exchange: &Arc<Exchange>, read: usize, rim: Rim) -> Self {
        let is_everywhere = exchange.context.local.all_keep_rims(exchange.plan.layout());
        Self { exchange: exchange.clone(), read, rim, is_everywhere }
    }

    /// This node's vote on a rim that another is about to give out.
    pub async fn witness(exchange: &Arc<Exchange>, id: RimId) -> Result<Digest> {
        let rims = Self::new(exchange, id.read, Rim::of(exchange.plan.layout()));
        Ok(rims.found(id, rims.usual_want(id.brick), None).await?.vote)
    }

    /// A replica that lacks only the cells does not read its brick again for them, unless it is the author.
    fn usual_want(&self, brick: BrickId) -> Want {
        let context = &self.exchange.context;
        let is_author = context.routes.replicas(brick).first() == Some(context.local.me());
        if is_author { Want::Cells } else { Want::Hashes }
    }

    /// Some cells from this node's own copy of a thin rim, for its own use. None if it cannot give them.
    pub fn own<'a>(
        &'a self,
        brick: BrickId,
        cells: &'a Region,
        times: HaloTimes,
    ) -> BoxFuture<'a, Option<HaloReply>> {
        Box::pin(async move {
            let Exchange { context, plan, .. } = &*self.exchange;
            let Action::Read(array) = plan.operator(self.read).action else { return None };
            let is_here = self.is_everywhere && context.sources.holds(array, brick);
            let side = self.side_with(brick, cells).filter(|_| is_here)?;
            let id = RimId { read: self.read, brick, times };
            self.cells(id).ok()??;
            let mut survey = None;
            if !self.is_worth_cutting() {
                survey = Some(self.survey(id).await.ok().filter(Survey::has_all_cells)?);
            }
            let found = self.found(id, self.usual_want(brick), survey).await.ok()?;
            let reply = self.reply(found, times, (side, cells)).await?;
            context.resources.output_account().add(Counter::HalosFromRims, 1);
            Some(reply)
        })
    }

    /// The side of a brick's rim on which all of some cells lie, if the operator reads them.
    pub fn side_with(&self, brick: BrickId, cells: &Region) -> Option<RimSide> {
        let plan = &self.exchange.plan;
        plan.cells_made(self.read, brick).ok().filter(|read| read.contains(cells))?;
        self.rim.side_with(&plan.layout().clip(brick, &plan.operator(self.read).domain)?, cells)
    }

    /// Some cells at some times. None unless they are on the rim, and that is in use.
    pub async fn serve(
        &self,
        brick: BrickId,
        region: &Region,
        times: HaloTimes,
    ) -> Result<Option<HaloReply>> {
        let Exchange { context, answers, crosscheck, .. } = &*self.exchange;
        let Some(side) = self.side_with(brick, region) else { return Ok(None) };
        let Some(agreed) = self.agreed(brick, times).await? else { return Ok(None) };
        let (rims, id) = (self.clone(), RimId { read: self.read, brick, times });
        let (name, region) = (Digest::of_value(&(id.subject(), region)), region.clone());
        let loading = async move {
            let load = |want| rims.load(id, want, agreed, (side, &region));
            let held = match load(Want::Cells).await? {
                Some(held) => Some(held),
                None => load(Want::FreshCells).await?,
            };
            rims.exchange.crosscheck.ensure_intact(held.is_some(), "a halo").await?;
            held.ok_or_else(|| error!(Internal, "a halo that is not intact was let through"))
        };
        let held = answers.halo(name, loading.boxed()).await?;
        let checking = move || (checksum(&held.reply) == held.checksum, held.reply.clone());
        let (is_intact, reply) = context.compute_for_exchange(checking).await;
        crosscheck.ensure_intact(is_intact, "a halo").await?;
        context.resources.exchange_account().add(Counter::HalosFromRims, 1);
        Ok(Some(reply))
    }

    /// The hash that a quorum has found for a brick's rim at some times. None if the brick's boundary
    /// is better made by a pass.
    pub async fn agreed(&self, brick: BrickId, times: HaloTimes) -> Result<Option<Digest>> {
        let (rims, id) = (self.clone(), RimId { read: self.read, brick, times });
        if self.cells(id)?.is_none() {
            return Ok(None);
        }
        self.exchange.answers.agreed_rim(id, async move { rims.agree(id).await }.boxed()).await
    }

    async fn agree(&self, id: RimId) -> Result<Option<Digest>> {
        let Exchange { context, crosscheck, .. } = &*self.exchange;
        let survey = self.survey(id).await?;
        if !survey.has_all_cells() && !self.is_worth_cutting() {
            return Ok(None);
        }
        let claim = Claim {
            subject: id.subject(),
            rests_on_balance: false,
            witnesses: context.routes.replicas(id.brick),
            max_wait: timeouts::SLOW_SUMMARY,
        };
        let own = async { Ok(self.found(id, Want::Cells, Some(survey)).await?.vote) };
        // A slow witness only looks its hash up, where a spare must borrow the whole brick.
        let peers = context.local.peers.patient();
        crosscheck.check_among(&peers, Role::Author, claim, own, |&vote| vote).await.map(Some)
    }

    fn is_worth_cutting(&self) -> bool {
        let context = &self.exchange.context;
        matches!(context.local.settings.rims, Rims::Always | Rims::Everywhere)
            || !context.resources.output_account().priority().is_small()
    }

    fn part(&self, brick: BrickId) -> RimPart {
        let context = &self.exchange.context;
        let (me, replicas) = (context.local.me(), context.routes.replicas(brick));
        match replicas.first() {
            _ if self.is_everywhere && replicas.contains(me) => RimPart::EachCopy,
            Some(author) if author == me => RimPart::OnlyCopy,
            _ => RimPart::Hashes,
        }
    }

    /// The reply for a region on one side. None if this node's slices are not the agreed ones.
    async fn load(
        &self,
        id: RimId,
        want: Want,
        agreed: Digest,
        cells: (RimSide, &Region),
    ) -> Result<Option<HeldHalo>> {
        let (context, found) = (self.exchange.context.clone(), self.found(id, want, None).await?);
        let is_agreed = found.vote == agreed;
        let Some(mut reply) = self.reply(found, id.times, cells).await.filter(|_| is_agreed) else {
            return Ok(None);
        };
        let holding = move || {
            let checksum = checksum(&reply);
            if let Some(first) = reply.cells.iter_mut().flatten().next() {
                first.cells.encoded = context.computed("held halo", first.cells.encoded.to_vec());
            }
            Some(HeldHalo { reply, checksum })
        };
        Ok(self.exchange.context.compute_for_exchange(holding).await)
    }

    /// What a rim has of a region on one side. None unless its slices are here, and match their hashes.
    async fn reply(
        &self,
        found: Arc<FoundRim>,
        times: HaloTimes,
        (side, region): (RimSide, &Region),
    ) -> Option<HaloReply> {
        let Exchange { context, plan, .. } = &*self.exchange;
        let fingerprints = found.fingerprints.cut_to(&region.0[plan.time_axis()]);
        let Some(region) = times.clip(region, plan.time_axis()) else {
            return Some(HaloReply { fingerprints, cells: None });
        };
        let names: Vec<SliceName> =
            found.tiling.touching(&region).points().map(|tile| (side, tile)).collect();
        let read = self.read(&found, &names).await?;
        let (dtype, compress) = (plan.operator(self.read).dtype, context.local.settings.compress);
        let prepare = move || {
            let mut cells = Buffer::default();
            let crop = |slice| cropped(slice, &region, (dtype, compress), &mut cells);
            let slices = found.slices(&names, read)?.into_iter().map(crop);
            Some(HaloReply { fingerprints, cells: Some(slices.collect::<Option<_>>()?) })
        };
        context.compute_for_exchange(prepare).await
    }
}

/// What a slice has of a region. None unless its cells are those of its hash.
fn cropped(
    slice: StoredTile,
    region: &Region,
    (dtype, compress): (DType, bool),
    scratch: &mut Buffer,
) -> Option<StoredTile> {
    if region.contains(&slice.region) {
        return slice.cells.unpack(dtype, &slice.region, scratch).ok().map(|()| slice);
    }
    let band = Band::unpack(&slice.cells, dtype, slice.region.clone()).ok()?;
    let region = slice.region.intersect(region)?;
    let cells = EncodedCells::pack(dtype, &region, &band.cut(&region, dtype), compress);
    band.confirms(&region, dtype, cells.hash).then_some(StoredTile { region, cells })
}

fn checksum(reply: &HaloReply) -> Digest {
    let parts = reply.cells.iter().flatten();
    let parts = parts.map(|it| (&it.region, it.cells.hash, tile::hash(&it.cells.encoded)));
    Digest::of_value(&parts.collect::<Vec<_>>())
}
