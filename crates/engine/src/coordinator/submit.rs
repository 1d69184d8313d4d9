//! Recording a job, and choosing where a new array goes.

use std::collections::BTreeMap;

use halocline_catalog::{Input, Job, LabelsRef, Located, Submission, USUAL_PACE, Version};
use halocline_core::{
    Digest, Error, ErrorKind, Labels, Layout, Op, Peer, Placement, Program, Result, Schema,
    StageId, check_name, ensure, limits,
};

use super::Edit;
use crate::{
    Engine,
    node::{errand, user_number},
};

/// A job, as a user asks for it.
#[derive(Clone, Debug)]
pub struct Request {
    /// Makes a retry harmless.
    pub request_id: String,
    /// Who asks.
    pub user: String,
    /// The name to commit to.
    pub output: String,
    /// The request as JSON.
    pub description: String,
    /// Whether earlier work may be used.
    pub reuse: bool,
    /// What to make.
    pub work: Work,
}

/// What a job makes.
#[derive(Clone, Debug)]
pub enum Work {
    /// An array computed from another.
    Derive {
        /// What it reads.
        source: Version,
        /// Planned from the source's schema.
        program: Program,
    },
    /// A new array.
    Create {
        /// [`Op::Upload`], [`Op::Import`] or [`Op::Generate`].
        op: Op,
        /// What it is.
        schema: Schema,
        /// Its coordinates and attributes.
        labels: Labels,
    },
    /// The next version of an array, which shares the cells that it does not change.
    Edit(Box<Edit>),
}

impl Engine {
    /// Records a job, and starts to coordinate it. A repeated request gets the first outcome.
    pub async fn submit(&self, request: Request) -> Result<Job> {
        let (user, request_id) = (request.user.clone(), request.request_id.clone());
        match self.record(request).await {
            Err(error) => self.refuse(&user, &request_id, error).await,
            job => job,
        }
    }

    /// Makes a lasting error a request's outcome, unless another try at it has got through.
    /// One that is still on its way will then be refused too.
    pub async fn refuse(&self, user: &str, request_id: &str, error: Error) -> Result<Job> {
        match error.kind {
            ErrorKind::Unavailable | ErrorKind::Full => Err(error),
            _ => self.catalog.refuse(user, request_id, error).await,
        }
    }

    async fn record(&self, request: Request) -> Result<Job> {
        let Request { request_id, user, output, description, reuse, work } = request;
        check_name(&output)?;
        let (input, program, layout, labels) = match work {
            Work::Derive {
                source: Version { name, number, cells, layout, labels, is_edited, .. },
                program,
            } => (Input::Version { name, number, cells, is_edited }, program, layout, labels),
            Work::Create { op, schema, labels } => {
                let (layout, placement) = self.place(&user, &op, schema.clone()).await?;
                let pieces = self.catalog.put_labels(labels.pieces(&schema)?, &[]).await?;
                let labels = LabelsRef { pieces, region: schema.region.clone() };
                (Input::Fresh(placement), Program::create(op, schema), layout, labels)
            }
            Work::Edit(edit) => self.plan_edit(*edit).await?,
        };
        let submission = Submission {
            request_id,
            user,
            output,
            description,
            input,
            program,
            layout,
            labels,
            reuse,
        };
        let (job, located) = match submission.input {
            Input::Version { cells, .. } => {
                let shards = shards_read(&submission);
                self.catalog.submit_and_locate(submission.clone(), cells, shards).await?
            }
            _ => (self.catalog.submit(submission.clone()).await?, None),
        };
        self.platform.host.reached("job.submitted");
        self.take_up(job.clone(), located.filter(|_| job.submission == submission));
        Ok(job)
    }

    /// Where the shards are that a job's first stage reads.
    pub(super) async fn locate_source(&self, cells: StageId, job: &Submission) -> Result<Located> {
        self.catalog.locate(cells, Some(shards_read(job))).await
    }

    /// The nodes that can take new shards, sorted by id.
    pub(super) async fn live_nodes(&self) -> Result<Vec<Peer>> {
        let members = self.catalog.fresh_members().await?;
        let nodes: Vec<Peer> = members
            .iter()
            .filter(|member| member.takes_data())
            .map(|member| member.peer.clone())
            .collect();
        let (alive, copies) = (nodes.len(), self.catalog.copies() as usize);
        ensure!(
            alive >= copies,
            Unavailable,
            "{copies} copies need {copies} live nodes, and there are {alive}"
        );
        Ok(nodes)
    }

    pub(super) fn choose_layout(&self, schema: &Schema, nodes: usize) -> Layout {
        let bytes = self.settings.brick_bytes.unwrap_or_else(|| brick_bytes(schema.bytes(), nodes));
        Layout::choose(schema, bytes.min(limits::BRICK_BYTES), (nodes * SPACINGS.len()) as u32)
    }

    async fn place(&self, user: &str, op: &Op, schema: Schema) -> Result<(Layout, Placement)> {
        let (nodes, copies) = (self.live_nodes().await?, self.catalog.copies() as usize);
        let layout = self.choose_layout(&schema, nodes.len());
        check_brick_count(&layout, &schema)?;
        // The same recipe goes to the same nodes, where a second try finds the first one's bricks.
        let first = match op {
            Op::Upload => self.platform.host.random(),
            // Its plan changes with any one file.
            Op::Import { .. } => Digest::of_value(&schema).number() as u64,
            _ => Digest::of_value(&(op, &schema)).number() as u64,
        } as usize;
        let known = self.catalog.status().await?.nodes;
        let known: BTreeMap<_, _> = known.iter().map(|node| (node.peer.id, node.pace)).collect();
        let pace = |node: &Peer| known.get(&node.id).copied().unwrap_or(USUAL_PACE);
        let paces: Vec<_> = nodes.iter().map(pace).collect();
        let dealing = self.workers().compute(errand(user_number(user)).share, move || {
            let cells = layout.cells_by_shard(&schema.region);
            let mut groups = deal(cells.clone(), vec![0; nodes.len()], copies, first);
            super::pace::relieve(&mut groups, &cells, &paces);
            let placement = groups
                .into_iter()
                .map(|(shard, group)| (shard, group.into_iter().map(|node| nodes[node].clone())));
            (layout, placement.collect())
        });
        Ok(dealing.await)
    }
}

pub(super) fn check_brick_count(layout: &Layout, schema: &Schema) -> Result<()> {
    let (bricks, most) = (layout.positions(&schema.region).cells(), limits::BRICKS);
    ensure!(
        bricks <= most,
        Invalid,
        "the array would have {bricks} bricks, past the limit of {most}"
    );
    Ok(())
}

fn shards_read(job: &Submission) -> Vec<u32> {
    job.layout.shards(&job.program.stages[0].reads()).into_iter().collect()
}

/// Large bricks have little surface, but every node and core should get several.
fn brick_bytes(array_bytes: u64, nodes: usize) -> u64 {
    (array_bytes / (6 * nodes as u64).max(48)).max(4 << 20)
}

/// A group is a node and those that stand these distances further round the ring of nodes. No two
/// distances or differences are alike, so a node is in 12 groups, with 24 different partners: enough
/// to share the load of standing in for it, and few enough that a third loss seldom loses data.
const SPACINGS: [[usize; 3]; 4] = [[0, 1, 3], [0, 4, 9], [0, 6, 13], [0, 8, 18]];

/// Gives each shard, largest first, to the group whose nodes have the least `loads` so far.
pub(super) fn deal(
    cells: BTreeMap<u32, u64>,
    mut loads: Vec<u64>,
    copies: usize,
    first: usize,
) -> BTreeMap<u32, Vec<usize>> {
    let (nodes, mut groups) = (loads.len(), Vec::<Vec<usize>>::new());
    for spacing in SPACINGS {
        for node in 0..nodes {
            let mut group = Vec::new();
            for distance in &spacing[..copies] {
                // On a small ring two distances may meet.
                let mut ring =
                    (0..nodes).map(|further| (first % nodes + node + distance + further) % nodes);
                group.extend(ring.find(|node| !group.contains(node)));
            }
            groups.push(group);
        }
    }
    let mut shards: Vec<_> = cells.into_iter().collect();
    shards.sort_by_key(|&(_, cells)| std::cmp::Reverse(cells));
    let mut uses = vec![0u32; groups.len()];
    let place = |(shard, cells): (u32, u64)| {
        let cost = |&group: &usize| {
            (
                uses[group],
                groups[group].iter().map(|&node| u128::from(loads[node]).pow(2)).sum::<u128>(),
            )
        };
        let group = (0..groups.len()).min_by_key(cost).expect("there are groups");
        groups[group].iter().for_each(|&node| loads[node] += cells);
        uses[group] += 1;
        (shard, groups[group].clone())
    };
    shards.into_iter().map(place).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dealing_keeps_copies_apart_and_balances_nodes() {
        for (nodes, shards) in
            [(3, 12), (5, 20), (6, 24), (7, 9), (12, 48), (13, 30), (30, 120), (100, 400)]
        {
            let groups =
                deal((0..shards).map(|shard| (shard, 1000)).collect(), vec![0; nodes], 3, 17);
            let mut loads = vec![0; nodes];
            for group in groups.values() {
                assert!(
                    group[0] != group[1] && group[1] != group[2] && group[0] != group[2],
                    "{group:?}"
                );
                group.iter().for_each(|&node| loads[node] += 1);
            }
            assert!(loads.iter().max().unwrap() - loads.iter().min().unwrap() <= 2, "{loads:?}");
        }
    }
}
