//! What all parts of one run share. Each part of it owns its state, and none knows of formulas.

mod progress;
mod resources;
mod routes;
mod sources;

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use halocline_core::{Counter, Placement, Result, Stored, ensure};
use halocline_platform::Stopwatch;
use tokio_util::sync::CancellationToken;

pub use self::{
    progress::{Made, Origin, RunProgress},
    resources::Resources,
    routes::Routes,
    sources::{LazyManifest, Sources, StoredBrick},
};
use super::plan::StagePlan;
use crate::{
    local::LocalNode,
    wire::{RunId, SourceShard, Spec},
};

pub struct Context {
    pub local: LocalNode,
    pub id: RunId,
    pub plan: Arc<StagePlan>,
    pub routes: Routes,
    pub sources: Sources,
    pub resources: Resources,
    pub progress: RunProgress,
    /// Cancelled when the run is stopped.
    pub stop: CancellationToken,
}

impl Context {
    pub fn new(
        local: LocalNode,
        id: RunId,
        spec: &Spec,
        placement: Placement,
        manifests: BTreeMap<(Stored, u32), SourceShard>,
    ) -> Self {
        let plan =
            StagePlan::new(spec.stage.clone(), spec.layout.clone(), spec.lineage, spec.epoch);
        let (nodes, stopwatch) = (placement.nodes().len(), Stopwatch::new(local.workers().cores()));
        Self {
            routes: Routes::new(local.clone(), plan.layout().clone(), placement),
            sources: Sources::new(&local, &plan, nodes, &spec.reads, manifests),
            resources: Resources::new(local.clone(), id, spec, nodes, &stopwatch),
            progress: RunProgress::new(stopwatch),
            stop: CancellationToken::new(),
            plan: Arc::new(plan),
            local,
            id,
        }
    }

    /// Does some work on a core, ahead of the run's own bricks because other nodes wait for it.
    pub async fn compute_for_exchange<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.resources.exchange_account().compute(self.local.workers(), work).await
    }

    /// Reads all of an earlier brick from the disk, before the run shares any of it. A receipt says
    /// that a copy is sound, and rot that nobody has noticed shows only when the tiles are read.
    pub async fn check(&self, StoredBrick { shard, entry }: StoredBrick) -> Result<()> {
        let _turn = self.resources.output_turn().await;
        let account = self.resources.output_account();
        let brick = self.local.check_brick(shard, entry, account).await?;
        let bytes = brick.tiles().iter().map(|position| brick.stored_len(position) as u64).sum();
        account.add(Counter::BytesChecked, bytes);
        ensure!(!brick.is_damaged(), Unavailable, "a replica's copy is damaged");
        Ok(())
    }

    /// Shows bytes that this node has computed to the host, where a fault test may change them.
    pub fn computed(&self, what: &'static str, mut bytes: Vec<u8>) -> Bytes {
        self.local.platform.host.computed(what, &mut bytes);
        bytes.into()
    }
}
