//! Where a job's arrays are, and so which nodes work on each stage, and with what.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use halocline_catalog::{Input, Located, Source, Submission};
use halocline_core::{Digest, NodeId, Op, Peer, Placement, Result, StageId, Stored};

use super::{
    job::{Conductor, insist},
    tally::Finished,
};
use crate::wire::{Base, Kept, Policy, ReuseCheck, RunId, Spec};

/// For each node, the manifests that it keeps of the arrays on a stage's grid.
pub type Manifests = BTreeMap<NodeId, BTreeMap<(Stored, u32), Digest>>;

/// The shards of one of a job's sources that it has any use for.
pub fn shards_read(job: &Submission, source: usize) -> Vec<u32> {
    let layout = &job.input.sources()[source].layout;
    job.program.reads(source).iter().flat_map(|cells| layout.shards(cells)).collect()
}

/// Replicas for a shard that the source lacks: those of one that it has. A result reaches such a
/// shard when it is longer than its source, as one with empty periods can be.
fn lent_replicas(source: &Placement, shard: u32) -> Option<Vec<Peer>> {
    let turn = (shard as usize).checked_rem(source.shards().count())?;
    Some(source.keepers(source.shards().nth(turn)?))
}

impl Conductor {
    pub(super) async fn locate_sources(&mut self) -> Result<()> {
        let (job, catalog, first) =
            (&self.job.submission, &self.coordinator.local.catalog, &self.brief.located.take());
        let locate = |(index, source): (usize, &Source)| {
            let Source { cells, layout, region, .. } = source.clone();
            async move {
                let located = match first.clone().filter(|_| index == 0) {
                    Some(located) => located,
                    None => insist(|| catalog.locate(cells, Some(shards_read(job, index)))).await?,
                };
                Ok((Stored::Source(index), Kept { cells, layout, region, located }))
            }
        };
        let sources: Result<_> =
            try_join_all(job.input.sources().iter().enumerate().map(locate)).await;
        self.arrays.extend(sources?);
        Ok(())
    }

    /// Notes where a finished stage's shards are, for later ones to read.
    pub(super) fn keep(&mut self, cells: StageId, shards: BTreeMap<u32, Finished>) {
        let replicas = |shard: Finished| shard.holders.into_iter().map(|(peer, _)| peer);
        let located = Located {
            pages: shards.iter().map(|(&index, shard)| (index, shard.sealed.manifest)).collect(),
            placement: shards.into_iter().map(|(index, shard)| (index, replicas(shard))).collect(),
        };
        let (job, index) = (&self.job.submission, cells.index as usize);
        let (layout, region) =
            (job.layout_of(index).clone(), job.program.stages[index].output.clone());
        self.arrays.insert(Stored::Stage(index), Kept { cells, layout, region, located });
    }

    /// What all nodes are told of a run, and what each is told apart.
    pub(super) async fn spec(&self, run: RunId) -> Result<(Spec, Manifests)> {
        let (job, index) = (&self.job.submission, run.stage.index as usize);
        let (stage, layout) = (job.program.stages[index].clone(), job.layout_of(index).clone());
        let (mut reads, mut tables, mut base) = (BTreeSet::new(), BTreeMap::new(), None);
        // Each shard's work goes to its replicas in the first of these that has it.
        let mut homes: Vec<&Placement> = Vec::new();
        let placement_of = |stored: &Stored| &self.arrays[stored].located.placement;
        let located;
        match (&stage.op, &job.input) {
            (Op::Formula(formula), _) => {
                reads = formula.reads();
                tables.extend(formula.tables().map(|(it, _)| (it, self.arrays[&it].clone())));
                homes.extend(reads.iter().chain([&Stored::Source(formula.grid)]).map(placement_of));
            }
            (Op::Patch { .. }, Input::Edit { base: version, .. }) => {
                // The base may have moved since the job was placed.
                located =
                    insist(|| self.coordinator.local.catalog.locate(version.cells, None)).await?;
                base = Some(Base { version: *version.clone(), manifests: located.pages.clone() });
                reads.insert(Stored::Stage(index - 1));
                homes.extend((version.layout == layout).then_some(&located.placement));
                homes.extend(reads.iter().map(placement_of));
            }
            _ => {}
        }
        homes.extend(job.input.placement());
        let replicas = |shard| {
            let mut choices = homes.iter().map(|home| home.keepers(shard));
            let own = choices.find(|replicas| !replicas.is_empty());
            (shard, own.or_else(|| lent_replicas(homes.last()?, shard)).unwrap_or_default())
        };
        let placement: Placement =
            layout.shards(&stage.extent()).into_iter().map(replicas).collect();

        let mut manifests = Manifests::new();
        for stored in &reads {
            let Located { pages: hashes, placement: held } = &self.arrays[stored].located;
            for (&shard, &manifest) in hashes {
                for replica in held.keepers(shard) {
                    manifests.entry(replica.id).or_default().insert((*stored, shard), manifest);
                }
            }
        }
        let nodes = placement.nodes().len();
        let policy = Policy::new(&self.job.scrutiny, &stage, &layout, nodes, self.has_unchecked);
        let spec = Spec {
            user: self.costs.account.share.user,
            reuse: job.reuse,
            epoch: self.job.scrutiny.epoch,
            policy,
            reuse_check: ReuseCheck::of(job, index),
            lineage: job.lineage(run.stage.index),
            reads: reads.into_iter().map(|stored| (stored, self.arrays[&stored].cells)).collect(),
            stage,
            layout,
            tables,
            base,
            placement,
        };
        Ok((spec, manifests))
    }
}
