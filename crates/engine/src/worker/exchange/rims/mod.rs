//! Halos that need no reading of their brick, since they lie on its stored [rim](Rim).
//!
//! Each replica cuts the rim from tiles that it has checked itself. All three store its hashes, and
//! the one that is asked for the brick's halos, its *keeper*, stores the cells too. Before the keeper
//! gives any out, the other two are its witnesses, as for any boundary. They answer from their hashes.
//!
//! A node that lacks its part cuts it from the brick, and stores it. So an array that has no rims
//! gains them from its first stencil, and a lost or rotted one needs no repair.

mod finding;
mod passes;

use std::sync::Arc;

use futures::FutureExt;
use halocline_core::{
    Action, BrickId, Counter, DType, Digest, Region, Result, Rim, RimSide, error,
};
use halocline_kernels::tile;
use halocline_store::SliceName;

pub use self::{
    finding::{FoundRim, RimId, Want},
    passes::RimPasses,
};
use super::{Exchange, boundary::Band};
use crate::{
    crosscheck::{Claim, Role},
    local::Rims,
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
        Some(Self { exchange: exchange.clone(), read, rim })
    }

    /// This node's vote on a rim that another is about to give out.
    pub async fn witness(exchange: &Arc<Exchange>, id: RimId) -> Result<Digest> {
        let rim = Rim::of(exchange.plan.layout());
        let rims = Self { exchange: exchange.clone(), read: id.read, rim };
        let want = if rims.is_keeper(id.brick) { Want::Cells } else { Want::Hashes };
        Ok(rims.found(id, want, None).await?.vote)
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
        context.local.settings.rims == Rims::Always
            || !context.resources.output_account().priority().is_small()
    }

    fn is_keeper(&self, brick: BrickId) -> bool {
        let context = &self.exchange.context;
        context.routes.replicas(brick).first() == Some(context.local.me())
    }

    /// The reply for a region on one side. None if this node's slices are not the agreed ones.
    async fn load(
        &self,
        id: RimId,
        want: Want,
        agreed: Digest,
        (side, region): (RimSide, &Region),
    ) -> Result<Option<HeldHalo>> {
        let Exchange { context, plan, .. } = &*self.exchange;
        let (found, time) = (self.found(id, want, None).await?, plan.time_axis());
        let fingerprints = found.fingerprints.cut_to(&region.0[time]);
        let Some(region) = id.times.clip(region, time) else {
            let reply = HaloReply { fingerprints, cells: None };
            return Ok(Some(HeldHalo { checksum: checksum(&reply), reply }));
        };
        let names: Vec<SliceName> =
            found.tiling.touching(&region).points().map(|tile| (side, tile)).collect();
        let slices = self.read(&found, names).await.filter(|_| found.vote == agreed);
        let (dtype, shared) = (plan.operator(self.read).dtype, context.clone());
        let prepare = move || {
            let compress = shared.local.settings.compress;
            let crop = |slice| cropped(slice, &region, dtype, compress);
            let cells = Some(slices?.into_iter().map(crop).collect::<Option<_>>()?);
            let mut reply = HaloReply { fingerprints, cells };
            let checksum = checksum(&reply);
            let first = &mut reply.cells.as_mut()?.first_mut()?.cells.encoded;
            *first = shared.computed("held halo", first.to_vec());
            Some(HeldHalo { reply, checksum })
        };
        Ok(context.compute_for_exchange(prepare).await)
    }
}

/// What a slice has of a region. None unless its cells are those of its hash.
fn cropped(slice: StoredTile, region: &Region, dtype: DType, compress: bool) -> Option<StoredTile> {
    let band = Band::unpack(&slice.cells, dtype, slice.region.clone()).ok()?;
    let region = slice.region.intersect(region)?;
    if region == slice.region {
        return Some(slice);
    }
    let cells = EncodedCells::pack(dtype, &region, &band.cut(&region, dtype), compress);
    band.confirms(&region, dtype, cells.hash).then_some(StoredTile { region, cells })
}

fn checksum(reply: &HaloReply) -> Digest {
    let parts = reply.cells.iter().flatten();
    let parts = parts.map(|it| (&it.region, it.cells.hash, tile::hash(&it.cells.encoded)));
    Digest::of_value(&parts.collect::<Vec<_>>())
}
