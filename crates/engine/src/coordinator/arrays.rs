//! Where a job's arrays are, and so which nodes work on each stage, and with what.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use futures::future::try_join_all;
use halocline_catalog::{Catalog, Input, Job, Located, Member, Racks, Source, Submission};
use halocline_core::{
    Action, Cut, Layout, NodeId, Op, Operator, Peer, Placement, Program, Region, Result, Stage,
    StageId, Stored, Stripe,
};

use super::tally::Finished;
use crate::{
    local::{insist, user_number},
    wire::{Base, Kept, Loan, Policy, SourceShard, Spec},
};

/// The shards of an array with more bricks have about the same cells.
const MOST_BRICKS_WEIGHED: u64 = 1 << 16;

/// What one node is to read, by array and shard.
pub type Manifests = BTreeMap<(Stored, u32), SourceShard>;

/// What the workers are told when a stage starts.
pub struct StageSetup {
    /// The same for all of them.
    pub spec: Spec,
    /// For each node, its own shards of the arrays that the stage reads.
    pub manifests: BTreeMap<NodeId, Manifests>,
    /// The [`Located::heirs`] of the version that the job's output is stored with, in its last stage.
    pub heirs: Placement,
}

/// The cells of the tiles that a region touches, before they are clipped to the array.
fn whole_tiles(layout: &Layout, region: &Region) -> Region {
    let widen = |(cut, cells): (&Cut, &Range<u64>)| {
        let brick_end = cut.cells(cut.bricks(cells).end - 1).end;
        cut.tile_start(cells.start)..(cut.tile_start(cells.end - 1) + cut.tile).min(brick_end)
    };
    layout.cuts.iter().zip(&region.0).map(widen).collect()
}

/// A job's sources, and the stages that it has finished.
#[derive(Clone, Default)]
pub struct Arrays(BTreeMap<Stored, Kept>);

impl Arrays {
    /// Asks the catalog where a job's sources are, but for the first if that is `known`.
    pub async fn of_sources(
        catalog: &Catalog,
        job: &Submission,
        mut known: Option<Located>,
    ) -> Result<Self> {
        let locate = |(index, source): (usize, &Source)| {
            let Source { cells, layout, region, .. } = source.clone();
            let known = known.take();
            async move {
                let located = match known {
                    Some(located) => located,
                    None => insist(|| catalog.locate(cells, Some(shards_read(job, index)))).await?,
                };
                Result::<_>::Ok((Stored::Source(index), Kept { cells, layout, region, located }))
            }
        };
        let locating: Vec<_> = job.input.sources().iter().enumerate().map(locate).collect();
        Ok(Self(try_join_all(locating).await?.into_iter().collect()))
    }

    /// Notes where a finished stage's shards are, for later stages to read.
    pub fn add_stage(&mut self, job: &Submission, cells: StageId, shards: BTreeMap<u32, Finished>) {
        let storers = |shard: Finished| shard.storers.into_iter().map(|storer| storer.peer);
        let located = Located {
            manifests: shards
                .iter()
                .map(|(&index, shard)| (index, shard.sealed.manifest))
                .collect(),
            sizes: shards.iter().map(|(&index, it)| (index, it.sealed.stored_bytes)).collect(),
            placement: shards.into_iter().map(|(index, shard)| (index, storers(shard))).collect(),
            ..Located::default()
        };
        self.add_located_stage(job, cells, located);
    }

    pub fn add_located_stage(&mut self, job: &Submission, cells: StageId, located: Located) {
        let index = cells.index as usize;
        let layout = job.layout_of(index).clone();
        let region = job.program.stages[index].output.clone();
        self.0.insert(Stored::Stage(index), Kept { cells, layout, region, located });
    }

    /// Where the stages before this one are.
    pub fn stages_before(&self, stage: u32) -> Vec<Located> {
        (0..stage as usize).map(|index| self.0[&Stored::Stage(index)].located.clone()).collect()
    }

    /// Whether any of these nodes holds some of a finished stage.
    pub fn has_stage_on(&self, is_among: impl Fn(NodeId) -> bool) -> bool {
        let stages = self.0.iter().filter(|(array, _)| matches!(array, Stored::Stage(_)));
        stages.flat_map(|(_, kept)| kept.located.placement.nodes()).any(|peer| is_among(peer.id))
    }

    pub fn names(&self) -> Vec<Stored> {
        self.0.keys().copied().collect()
    }

    pub fn get(&self, array: Stored) -> &Kept {
        &self.0[&array]
    }

    fn placement(&self, array: Stored) -> &Placement {
        &self.0[&array].located.placement
    }

    /// Works out what to tell the workers of a stage. All the stages before it must have been added.
    pub async fn setup(
        &self,
        catalog: &Catalog,
        job: &Job,
        stage_index: u32,
    ) -> Result<StageSetup> {
        let (submission, index) = (&job.submission, stage_index as usize);
        let stage = submission.program.stages[index].clone();
        let layout = submission.layout_of(index).clone();
        let mut reads = BTreeSet::new();
        let mut tables = BTreeMap::new();
        let mut base = None;
        // Each shard's work goes to its replicas in the first of these that has the shard.
        let mut placements: Vec<&Placement> = Vec::new();
        let located_base;
        let mut heirs = None;
        let has_stripes = self.0.values().filter(|kept| !kept.located.stripes.is_empty());
        let mut striped = BTreeSet::from_iter(has_stripes.map(|kept| kept.cells));
        match (&stage.op, &submission.input) {
            (Op::Formula(formula), _) => {
                reads = formula.reads();
                let fetched = formula.tables().into_iter().chain(formula.read_for_margins(&layout));
                tables.extend(fetched.map(|it| (it, self.0[&it].clone())));
                placements.extend(reads.iter().map(|&array| self.placement(array)));
                placements.push(self.placement(Stored::Source(formula.grid)));
                let grid = &self.0[&Stored::Source(formula.grid)];
                heirs = (grid.layout == layout).then_some(&grid.located.heirs);
            }
            (Op::Patch { .. }, Input::Edit { base: version, .. }) => {
                // The base may have moved since the job was placed.
                located_base = insist(|| catalog.locate(version.cells, None)).await?;
                striped.extend(located_base.stripes.first().map(|_| version.cells));
                base = Some(Base {
                    version: *version.clone(),
                    manifests: located_base.manifests.clone(),
                });
                if version.layout == layout {
                    placements.push(&located_base.placement);
                    heirs = Some(&located_base.heirs);
                }
                reads.insert(Program::NEW_CELLS);
                placements.push(self.placement(Program::NEW_CELLS));
            }
            _ => {}
        }
        placements.extend(submission.input.placement());
        let shards = layout.shards(&stage.extent()).into_iter();
        let mut placement: Placement =
            shards.map(|it| (it, replicas_of(&placements, it))).collect();
        if !striped.is_empty() {
            placement = with_three_workers(&placement, catalog);
        }

        let manifests = self.manifests_by_node(&reads, &placement, !striped.is_empty());
        let sources = BTreeSet::from_iter(reads.iter().chain(tables.keys()));
        let spec = Spec {
            stored_bytes: sources
                .into_iter()
                .flat_map(|it| self.0[it].located.sizes.values())
                .sum(),
            user: user_number(&submission.user),
            reuse: submission.reuse,
            trust_checks_within: submission.trust_checks_within,
            age: Default::default(),
            epoch: job.scrutiny.epoch,
            policy: Policy::new(&job.scrutiny),
            lineage: submission.lineage(stage_index),
            reads: reads.iter().map(|array| (*array, self.0[array].cells)).collect(),
            decoded_bytes: self.decoded_bytes(&stage),
            stage,
            layout,
            tables,
            base,
            placement,
            stripes: Vec::new(),
            striped,
            finished: Vec::new(),
        };
        let heirs = heirs.filter(|_| index + 1 == submission.program.stages.len());
        Ok(StageSetup { spec, manifests, heirs: heirs.cloned().unwrap_or_default() })
    }

    /// See [`Spec::decoded_bytes`].
    fn decoded_bytes(&self, stage: &Stage) -> u64 {
        let operators = stage.formula().into_iter().flat_map(|formula| &formula.operators);
        let sizes = operators.filter_map(|Operator { action, dtype, wanted, .. }| {
            let Action::Read(array) = action else { return None };
            let Kept { layout, region, .. } = &self.0[array];
            Some(whole_tiles(layout, wanted).intersect(region)?.cells() * dtype.size() as u64)
        });
        sizes.max().unwrap_or(0)
    }

    /// The size of all that one shard of a stage reads on its own grid.
    pub fn bytes_read(&self, spec: &Spec, shard: u32) -> u64 {
        spec.reads.keys().filter_map(|array| self.0[array].located.sizes.get(&shard)).sum()
    }

    /// See [`ShardPlan::density`](super::shards::ShardPlan::density).
    pub fn densities(&self, spec: &Spec) -> BTreeMap<u32, f64> {
        let mut densities = BTreeMap::<u32, f64>::new();
        for Kept { layout, region, located, .. } in spec.reads.keys().map(|array| &self.0[array]) {
            let is_few = layout.positions(region).cells() <= MOST_BRICKS_WEIGHED;
            let cells = if is_few { layout.cells_by_shard(region) } else { BTreeMap::new() };
            let usual = region.cells() / u64::from(layout.shard_count());
            for (shard, &bytes) in located.sizes.iter().filter(|it| !Stripe::is_parity(*it.0)) {
                let cells = cells.get(shard).copied().unwrap_or(usual).max(1);
                *densities.entry(*shard).or_default() += bytes as f64 / cells as f64;
            }
        }
        let mean = densities.values().sum::<f64>() / densities.len() as f64;
        densities.retain(|_, density| {
            *density /= mean;
            density.is_finite()
        });
        densities
    }

    /// How much of that is on a node's own disk.
    pub fn bytes_on(&self, spec: &Spec, shard: u32, node: NodeId) -> u64 {
        let arrays = spec.reads.keys().map(|array| &self.0[array].located);
        let held = arrays.filter(|it| it.placement.replicas(shard).iter().any(|it| it.id == node));
        held.filter_map(|it| it.sizes.get(&shard)).sum()
    }

    /// About what one cell of an array takes on a disk, judged by the shards that the job reads.
    pub fn bytes_a_cell(&self, array: Stored) -> f64 {
        let Kept { layout, region, located, .. } = &self.0[&array];
        let sizes = located.sizes.iter().filter(|(shard, _)| !Stripe::is_parity(**shard));
        let mean =
            sizes.clone().map(|(_, &it)| it as f64).sum::<f64>() / sizes.count().max(1) as f64;
        let shards = layout.positions(region).cells().min(layout.shard_count().into());
        mean * shards as f64 / region.cells().max(1) as f64
    }

    /// Where any node can borrow what one shard of a stage is made from.
    pub fn loan(&self, spec: &Spec, shard: u32) -> Loan {
        let lend = |&array: &Stored| {
            let Located { manifests, placement, .. } = &self.0[&array].located;
            let manifest = *manifests.get(&shard)?;
            Some((array, SourceShard { manifest, lenders: placement.replicas(shard) }))
        };
        spec.reads.keys().filter_map(lend).collect()
    }

    /// A worker that was passed over in an earlier stage is told who has that stage's shard. It
    /// could not vote in this one otherwise. Nor could one that was [added](with_three_workers).
    fn manifests_by_node(
        &self,
        arrays: &BTreeSet<Stored>,
        workers: &Placement,
        has_stripes: bool,
    ) -> BTreeMap<NodeId, Manifests> {
        let mut by_node = BTreeMap::<NodeId, Manifests>::new();
        for array in arrays {
            let located = &self.0[array].located;
            for (&shard, &manifest) in &located.manifests {
                let replicas = located.placement.replicas(shard);
                let mut tell = |node: &Peer, lenders| {
                    let source = SourceShard { manifest, lenders };
                    by_node.entry(node.id).or_default().insert((*array, shard), source);
                };
                if has_stripes || matches!(array, Stored::Stage(_)) {
                    workers.replicas(shard).iter().for_each(|it| tell(it, replicas.clone()));
                }
                replicas.iter().for_each(|replica| tell(replica, Vec::new()));
            }
        }
        by_node
    }
}

/// The shards of one of a job's sources that it has any use for.
///
/// Work that lies wholly beyond its source still needs one of them, to borrow its replicas.
pub fn shards_read(job: &Submission, source: usize) -> Vec<u32> {
    let Source { layout, region, .. } = &job.input.sources()[source];
    let mut formulas = job.program.stages.iter().filter_map(|stage| stage.formula());
    if formulas.any(|formula| formula.grid == source && formula.layout.is_some()) {
        // A stage with a layout of its own is spread over all of this source's replicas.
        return layout.shards(region).into_iter().collect();
    }
    let Some(cells) = job.program.reads(source) else { return Vec::new() };
    let mut shards = layout.shards(&cells);
    if !cells.meets(region) {
        shards.extend(layout.shards(region).first());
    }
    shards.into_iter().collect()
}

/// Gives each shard of an array that has stripes as many live nodes as a copied one has. Those that are
/// added borrow it. They depend only on its holder, so that the replica sets of their output stay few.
pub fn with_three_workers(placement: &Placement, catalog: &Catalog) -> Placement {
    let (members, copies) = (catalog.members(), catalog.copies() as usize);
    let racks = Racks::for_members(&members, copies);
    let three = |mut nodes: Vec<Peer>| {
        let after = nodes.first().map_or(0, |it| members.partition_point(|m| m.peer.id <= it.id));
        nodes.retain(|node| catalog.hears(node.id));
        while nodes.len() < copies {
            let ids = || nodes.iter().map(|node| node.id);
            let ring = members[after..].iter().chain(&members[..after]);
            let others = ring.filter(|it| ids().all(|id| id != it.peer.id));
            let cost =
                |it: &&Member| (!it.alive, !it.takes_data(), racks.crowds(it.peer.id, ids()));
            let Some(next) = others.min_by_key(cost) else { break };
            nodes.push(next.peer.clone());
        }
        nodes
    };
    // Each search goes through all the members, so it is made once for all of a holder's shards.
    let mut found = BTreeMap::new();
    let of_shard = |shard| {
        let nodes = found.entry(placement.replicas(shard));
        (shard, nodes.or_insert_with_key(|replicas| three(replicas.clone())).clone())
    };
    placement.shards().filter(|&shard| !Stripe::is_parity(shard)).map(of_shard).collect()
}

/// Gives other nodes each shard whose own have all gone, if a stage [only moves cells](Spec::only_moves_cells).
pub fn rehome(spec: &mut Spec, catalog: &Catalog, has_gone: impl Fn(NodeId) -> bool) {
    let placement = &spec.placement;
    let is_homeless = |shard| placement.replicas(shard).iter().all(|node| has_gone(node.id));
    if spec.only_moves_cells() && placement.shards().any(is_homeless) {
        let live = with_three_workers(placement, catalog);
        let home = |it| (it, if is_homeless(it) { &live } else { placement }.replicas(it));
        spec.placement = placement.shards().map(home).collect();
    }
}

/// A shard's replicas in the first of these placements that has it.
///
/// A result that is longer than its source, as one with empty periods can be, reaches shards that
/// none has. Each of those borrows the replicas of a shard that the source does have.
fn replicas_of(placements: &[&Placement], shard: u32) -> Vec<Peer> {
    let borrowed = || {
        let source = placements.last()?;
        let turn = (shard as usize).checked_rem(source.shards().count())?;
        Some(source.replicas(source.shards().nth(turn)?))
    };
    let mut choices = placements.iter().map(|placement| placement.replicas(shard));
    choices.find(|replicas| !replicas.is_empty()).or_else(borrowed).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_selection_widens_to_its_tiles_but_not_past_a_brick() {
        let cuts =
            vec![Cut { chunk: 8, brick: 64, tile: 32 }, Cut { chunk: 90, brick: 45, tile: 32 }];
        let layout = Layout::of_cuts(cuts, &Region::of_shape(&[128, 90]), 0, 1);
        let widened = |cells: [Range<u64>; 2]| whole_tiles(&layout, &Region::from_iter(cells));
        assert_eq!(widened([70..71, 40..41]), Region::from_iter([64..96, 32..45]));
        assert_eq!(widened([31..33, 44..46]), Region::from_iter([0..64, 32..77]));
    }
}
