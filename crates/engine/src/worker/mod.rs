//! A node's part in a job: making its own copy of each brick that it stores.
//!
//! The coordinator assigns shards. For each stage that it hears of, a worker starts a [`run`], and
//! that gives each of the shard's bricks to the stage's *maker*. Each module below imports only
//! those that come after it.
//!
//! | Module | What it owns |
//! |---|---|
//! | [`opinions`] | This node's answers as a witness |
//! | [`runs`], [`run`] | The stages under way on this node, and their tasks |
//! | [`receipts`] | Taking back the receipt of a shard that has been lost |
//! | [`keep`] | Computing all of a stripe, and storing only its parity |
//! | [`makers`] | How each kind of stage makes one brick, and whether it links, redoes or computes it |
//! | [`shard`] | Collecting a shard's bricks, and sealing it with a manifest |
//! | [`exchange`] | Carries, halos, tables and reductions: all that a brick needs of other bricks |
//! | [`balance`] | The check that every carry was made from the right totals |
//! | [`inputs`] | One brick's inputs, and the keys and fingerprints that follow from them |
//! | [`reuse`] | Finding and checking earlier bricks and totals |
//! | [`context`] | What all of a run shares: its routes, sources, resources and progress |
//! | [`plan`] | What a stage is to do. It never changes, and needs no I/O |
//!
//! The cells themselves are computed by `halocline_pass`.

mod balance;
mod context;
mod exchange;
#[cfg(test)]
mod fixture;
mod inputs;
mod keep;
mod makers;
mod opinions;
mod plan;
mod receipts;
mod reuse;
mod run;
mod runs;
mod shard;

use std::sync::Arc;

use bytes::Bytes;
use halocline_catalog::Located;
use halocline_core::{Counters, Result, error};
use halocline_store::{Contents, Manifest};

use self::{
    exchange::{AnswerMemo, Loads},
    makers::Services,
    opinions::Opinions,
    runs::Runs,
};
use crate::{
    Outside,
    local::LocalNode,
    reader::Reader,
    replicator::Replicator,
    wire::{
        Assignment, EncodedCells, GetContents, GetFinishedStages, GetHalo, GetImported,
        GetManifest, GetOpinion, GetPartial, GetStretch, HaloReply, HasMade, HasTotal, Opinion,
        PackedPartial, Presence, Release, Report, Vote,
    },
};

/// Does this node's part of every running job. Its methods answer other nodes' calls.
#[derive(Clone)]
pub struct Worker {
    local: LocalNode,
    runs: Arc<Runs>,
    opinions: Arc<Opinions>,
}

/// Drops what is only kept, whenever reservations need its memory.
async fn give_way(local: LocalNode, memo: Arc<AnswerMemo>) {
    loop {
        local.memory.overdrawn().await;
        memo.shrink();
        local.stretches.shrink();
    }
}

impl Worker {
    pub fn new(
        local: LocalNode,
        reader: Reader,
        replicator: Replicator,
        outside: Arc<dyn Outside>,
    ) -> Self {
        let memo = Arc::new(AnswerMemo::within(local.memory.memo.clone()));
        tokio::spawn(give_way(local.clone(), memo.clone()));
        let services = Services {
            memo,
            loads: Arc::new(Loads::new(local.workers().cores())),
            key_locks: Arc::default(),
            local: local.clone(),
            reader,
            replicator,
            outside,
        };
        Self { local, runs: Arc::new(Runs::new(services)), opinions: Arc::new(Opinions::new()) }
    }

    pub fn is_idle(&self) -> bool {
        self.runs.is_empty()
    }

    /// Starts the tasks that are new, and reports on all of them.
    pub(crate) async fn take_assignment(&self, assignment: Assignment) -> Result<Option<Report>> {
        self.local.incarnation()?;
        self.local.catalog.ensure_not_stalled()?;
        let Assignment { run: id, setup, tasks, standings, seen, hold, is_watched, outlook } =
            assignment;
        let run = match (self.runs.get(id).filter(|run| run.is_set_up()), setup) {
            (Some(run), None) => run,
            (_, Some(setup)) => self.runs.start(id, setup)?,
            (None, None) => return Ok(None),
        };
        run.take_outlook(&outlook);
        run.assign(tasks, standings);
        let mut report = run.report(seen, hold).await;
        if is_watched {
            report.phases = run.phases(&report);
        }
        report.incarnation = self.local.incarnation()?;
        report.presence = Presence::here(&self.local.catalog)?;
        self.local.platform.host.reached("replica.before_report");
        Ok(Some(report))
    }

    /// Stops the runs of a job that has ended.
    pub(crate) async fn release(&self, call: Release) -> Result<()> {
        self.runs.release(&call);
        Ok(())
    }

    pub(crate) async fn finished_stages(&self, call: GetFinishedStages) -> Result<Vec<Located>> {
        self.runs.latest_after(call.first).map_or(Ok(Vec::new()), |run| run.finished_stages())
    }

    pub(crate) async fn serve_partial(
        &self,
        call: GetPartial,
    ) -> Result<(PackedPartial, Counters)> {
        let run = self.runs.wait_for(call.run).await?;
        let partial = run.maker().exchange()?.serve_partial(call).await?;
        Ok((partial, run.take_exchange_counts()))
    }

    pub(crate) async fn has_total(&self, call: HasTotal) -> Result<bool> {
        let run = self.runs.wait_for(call.run).await?;
        Ok(run.maker().exchange()?.has_total(call.tree, call.brick))
    }

    pub(crate) async fn has_made(&self, call: HasMade) -> Result<bool> {
        Ok(self.runs.wait_for(call.run).await?.has_made(call.brick).await)
    }

    pub(crate) async fn serve_halo(&self, call: GetHalo) -> Result<(HaloReply, Counters)> {
        let run = self.runs.wait_for(call.run).await?;
        let halo = run.maker().exchange()?.serve_halo(call).await?;
        Ok((halo, run.take_exchange_counts()))
    }

    pub(crate) async fn serve_imported(&self, call: GetImported) -> Result<Vec<EncodedCells>> {
        let run = self.runs.wait_for(call.run).await?;
        let serving = run.maker().importer()?.serve_tiles(call.tiles, call.taker);
        let served = run.until_stopped(serving).await;
        served.ok_or_else(|| error!(Unavailable, "job {} has ended here", call.run.stage.job))?
    }

    pub(crate) async fn serve_stretch(&self, call: GetStretch) -> Result<Vec<Bytes>> {
        // Only a worker is sure to get an assignment.
        let run = match call.sharers.contains(&self.local.me().id) || call.errand.is_some() {
            true => Some(self.runs.wait_for(call.run).await?),
            false => self.runs.get(call.run),
        };
        let job = call.run.stage.job;
        let ended = || error!(Unavailable, "job {job} is not running here");
        let run = run.ok_or_else(ended)?;
        self.local.platform.host.reached("stretch.asked");
        let tiles = run.until_stopped(run.give_stretch(call)).await.ok_or_else(ended)??;
        if !tiles.is_empty() {
            self.local.platform.host.reached("stretch.before_send");
        }
        Ok(tiles)
    }

    /// A keeper needs these two before it can start, by when its holder's disk has a long queue.
    pub(crate) fn fed_manifest(&self, call: &GetManifest) -> Option<Manifest> {
        self.runs.find_map(|run| run.fed_manifest(call.shard, call.hash))
    }

    pub(crate) fn fed_contents(&self, call: &GetContents) -> Option<Contents> {
        self.runs.find_map(|run| run.supply().contents((call.shard, call.entry)))
    }

    /// Acts as a witness: computes again what another node is about to give out.
    pub(crate) async fn serve_opinion(&self, mut call: GetOpinion) -> Result<Opinion> {
        if self.local.catalog.ensure_not_stalled().is_err() {
            return Ok(Opinion { vote: None, counts: Counters::default() });
        }
        let run = match call.loan.take() {
            Some(loan) => self.runs.join(call.run, loan)?,
            None => self.runs.wait_for(call.run).await?,
        };
        let hash = run.outlive(self.opinions.vote(run.clone(), call)).await?;
        let vote = Vote { hash, presence: Presence::here(&self.local.catalog)? };
        self.local.platform.host.reached("opinion.before_send");
        Ok(Opinion { vote: Some(vote), counts: run.take_exchange_counts() })
    }
}
