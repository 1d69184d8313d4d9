//! A reduction's part in the [tree](super::tree): totals go up, and the root's owner concludes them.
//!
//! With many groups, a brick's total is as large as the brick. So a column is reduced a few lanes and
//! groups at a time, each *portion* in a tree of its own with owners of its own. An owner that keeps
//! the bricks adds them up at once, and only the results travel.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use halocline_core::{
    Action, BrickId, Choice, Counter, Digest, Peer, Reduce, Region, Result, error,
};
use halocline_kernels::{Reducer, Tally};
use halocline_store::Buffer;
use tokio::time::Instant;

use super::{
    pass::Pass,
    run::Run,
    scan::hash,
    start::Goal,
    task::Task,
    tree::{Here, total},
};
use crate::{
    Phase,
    crosscheck::{Cost, Role},
    wire::{Face, Portion, Term, Tree},
};

/// The results in one portion, unless that would take fewer groups than this many tiles have steps.
/// A tile is read again for each portion that it has members of.
const PORTION_CELLS: u64 = 1 << 17;
const PORTION_TILES: u64 = 4;
/// Portions that one brick asks for at once.
const WINDOW: usize = 8;
/// A total is stored only if it has at most this share of the cells that went into it.
const STORED_SHARE: u64 = 16;
/// The most bricks that are added up at once: as many as a block of the tree has leaves.
const AT_ONCE: usize = 8;

impl Run {
    pub fn reducer(&self, node: usize, reduce: &Reduce) -> Reducer {
        let (input, chunk) =
            (self.formula.input_of(node).dtype, self.layout.cuts[reduce.axis].chunk);
        Reducer::new(reduce, input, chunk, self.formula.nodes[node].domain.0[reduce.axis].start)
    }

    /// A hash of all that a column's results depend on, which costs no reading.
    pub async fn column_hash(self: &Arc<Self>, node: usize, brick: BrickId) -> Result<Digest> {
        let column = self.column(node, brick)?;
        let tree = Tree { node, column: column.id(), portion: Portion::Hash };
        let face =
            self.ask(tree, total(&column, column.root()), Here::NOWHERE, &self.account).await?;
        Ok(Digest::of_value(&face.proof))
    }

    /// The results in a brick, in boxes.
    pub async fn results(
        self: &Arc<Self>,
        node: usize,
        reduce: &Reduce,
        brick: BrickId,
        cells: &Region,
    ) -> Result<Vec<(Region, Bytes)>> {
        let (column, along) = (self.column(node, brick)?, &cells.0[reduce.axis]);
        let origin = self.formula.nodes[node].domain.0[reduce.axis].start;
        let lanes = self.lanes(reduce.axis, cells);
        let face = lanes.iter().map(|lane| lane.cells() / lane.len(reduce.axis)).fold(1, u64::max);
        let most = (PORTION_CELLS / face).max(PORTION_TILES * self.layout.cuts[reduce.axis].tile);
        let groups = cells.len(reduce.axis).div_ceil(cells.len(reduce.axis).div_ceil(most));
        let count = (PORTION_CELLS / (face * groups)).max(1) as usize;
        let (id, root, mut portions) = (column.id(), column.root(), Vec::new());
        for first in (0..lanes.len()).step_by(count) {
            for start in along.clone().step_by(groups as usize) {
                let (last, end) = (lanes.len().min(first + count), along.end.min(start + groups));
                let boxes = lanes[first..last].iter().map(|it| it.with(reduce.axis, start..end));
                let groups = ((start - origin) as u32, (end - origin) as u32);
                let portion = Portion::Lanes { lanes: (first, last), groups };
                portions.push((Tree { node, column: id, portion }, Vec::from_iter(boxes)));
            }
        }
        let ask = |(tree, boxes): (Tree, Vec<Region>)| async move {
            let face = self.ask(tree, Term::Results(root), Here::NOWHERE, &self.account).await?;
            Ok(Vec::from_iter(boxes.into_iter().zip(face.lanes)))
        };
        stream::iter(portions).map(ask).buffer_unordered(WINDOW).try_concat().await
    }

    /// A brick's replicas, starting with the one that owns a block of a tree. They take turns at portions.
    pub fn owners(&self, tree: Tree, brick: BrickId) -> Vec<Peer> {
        let Portion::Lanes { lanes: (first, last), groups: (start, end) } = tree.portion else {
            return self.replicas(brick);
        };
        let shard = self.layout.shard_of(brick);
        let turn = shard as usize + first / (last - first) + (start / (end - start)) as usize;
        self.replica_set(shard).choose(Choice::turn(turn as u64))
    }

    /// A brick's replicas, starting with the one to make its total. A large one is best made where it is used.
    pub fn summarisers(&self, node: usize, brick: BrickId) -> Vec<Peer> {
        let mut choice = Choice::turn(self.layout.turn_of(brick));
        if let Action::Reduce(reduce) = &self.formula.nodes[node].action
            && self.has_large_totals(node, reduce)
        {
            choice = choice.with_first(self.local.me().id);
        }
        self.replica_set(self.layout.shard_of(brick)).choose(choice)
    }

    /// Part of a brick, cut into lines of tiles along an axis.
    fn lanes(&self, axis: usize, cells: &Region) -> Vec<Region> {
        let tiling = self.layout.tiling(cells);
        let first = tiling.positions().0[axis].start;
        let positions = tiling.positions().with(axis, first..first + 1).points();
        positions.map(|it| tiling.tile(&it).with(axis, cells.0[axis].clone())).collect()
    }

    /// The total of a portion of a brick.
    pub async fn reduce_brick(
        self: &Arc<Self>,
        tree: Tree,
        reduce: &Reduce,
        brick: BrickId,
        seed: Option<Face>,
        role: Role,
    ) -> Result<Face> {
        let Tree { node, portion, .. } = tree;
        let room = self.summary_room(node, self.summary_bytes(node, brick), role).await;
        let (this, cells) = (&self.formula.nodes[node], self.cells_read(node, brick)?);
        let task = self.task(brick, &this.inputs, portion == Portion::Hash).await?;
        let (along, origin) = (&cells.0[reduce.axis], this.domain.0[reduce.axis].start);
        let members = (along.start - origin) as usize..(along.end - origin) as usize;
        let members = reduce.groups.as_ref().map(|groups| &groups[members]);
        let key = self.key(node, "total", &cells, &(task.parts[&this.inputs[0]].key, members));
        let (before, rounds) = seed.as_ref().map_or((0, 0), |seed| (seed.proof, seed.rounds));
        if portion == Portion::Hash {
            let proof = before.wrapping_add(key.number());
            return Ok(Face { lanes: Vec::new(), proof, rounds });
        }

        let key = Digest::of_value(&(key, portion, seed.as_ref().map(|seed| hash(&seed.lanes))));
        let is_stored =
            role == Role::Author && self.has_small_totals(node, reduce, cells.len(reduce.axis));
        let making = async {
            let _room = room;
            self.exchange.add(Counter::TotalsComputed, is_stored.into());
            self.add_up(tree, reduce, vec![task], seed, role).await
        };
        let claim = self.claim_of(tree, Term::Brick(brick), Cost::Pass)?;
        let making = self.crosscheck.check(role, claim, making, |lanes: &Vec<_>| hash(lanes));
        let lanes = if is_stored { self.total(key, making).await? } else { making.await? };
        Ok(Face { lanes, proof: 0, rounds })
    }

    /// Whether a whole brick's total is too large to be worth storing or sending.
    pub fn has_large_totals(&self, node: usize, reduce: &Reduce) -> bool {
        !self.has_small_totals(node, reduce, self.layout.cuts[reduce.axis].brick)
    }

    fn has_small_totals(&self, node: usize, reduce: &Reduce, cells: u64) -> bool {
        self.formula.nodes[node].wanted.len(reduce.axis) * STORED_SHARE <= cells
    }

    /// The total of a portion of a few bricks that this node keeps, made with no total of each.
    ///
    /// None leaves it to the tree, which stores small totals, and gets round a damaged copy.
    pub async fn reduce_at_once(
        self: &Arc<Self>,
        tree: Tree,
        term: Term,
        role: Role,
    ) -> Option<Face> {
        let this = &self.formula.nodes[tree.node];
        let (Action::Reduce(reduce), Term::Total(subtree), Portion::Lanes { .. }) =
            (&this.action, term, tree.portion)
        else {
            return None;
        };
        let column = self.column(tree.node, tree.column).ok()?;
        let bricks: Vec<_> = column.bricks(subtree).take(AT_ONCE + 1).collect();
        if bricks.len() > AT_ONCE
            || !self.has_large_totals(tree.node, reduce)
            || !bricks.iter().all(|&brick| self.replicas(brick).contains(self.local.me()))
        {
            return None;
        }
        let bytes = bricks.iter().map(|&brick| self.summary_bytes(tree.node, brick)).sum();
        if bytes > self.summary_inputs[self.depths[tree.node]].bytes() {
            return None;
        }
        let _room = self.summary_room(tree.node, bytes, role).await;
        let tasks = bricks.iter().map(|&brick| self.task(brick, &this.inputs, false));
        let tasks = try_join_all(tasks).await.ok()?;
        let lanes = self.add_up(tree, reduce, tasks, None, role).await.ok()?;
        Some(Face { lanes, ..Face::default() })
    }

    /// The lanes of a portion's total, over bricks that follow each other.
    async fn add_up(
        self: &Arc<Self>,
        Tree { node, portion, .. }: Tree,
        reduce: &Reduce,
        tasks: Vec<Task>,
        seed: Option<Face>,
        role: Role,
    ) -> Result<Vec<Bytes>> {
        let Portion::Lanes { lanes: (first, last), groups } = portion else {
            return Err(error!(Internal, "only lanes have totals"));
        };
        let (axis, groups, brick) = (reduce.axis, groups.0..groups.1, tasks[0].brick);
        let (reducer, mut whole) = (self.reducer(node, reduce), self.cells_read(node, brick)?);
        let lanes = self.lanes(axis, &whole)[first..last].to_vec();
        let mut passes = VecDeque::new();
        for task in tasks {
            let cells = self.cells_read(node, task.brick)?;
            let along = lanes.iter().map(|lane| lane.with(axis, cells.0[axis].clone()));
            let boxes = self.with_members(&reducer, axis, &Vec::from_iter(along), &groups);
            if !boxes.is_empty() {
                let (opened, goal) =
                    (task.open(&self.exchange).await?, Goal::Tiles(boxes, Some(axis)));
                passes.push_back(opened.start(goal, &self.exchange).await?);
            }
            whole = whole.hull(&cells);
        }

        // One turn serves all the passes, so that the sums stay in the cache.
        let _turn = self.summary_turn(role).await;
        let (_phase, started) = (self.enter(brick, Phase::Summarising), Instant::now());
        let bytes = passes.iter().map(Pass::memory_bytes).max().unwrap_or(0);
        let (tallies, totals) = Default::default();
        let adding = Adding { reducer, axis, whole, lanes, groups, seed, passes, tallies, totals };
        let added = self.local.in_steps(&self.exchange, bytes, adding, Adding::advance).await?;
        self.exchange.add(Counter::SummariseMicros, started.elapsed().as_micros() as u64);
        Ok(added.totals.into_iter().map(|lane| self.computed("total", lane)).collect())
    }

    /// The parts of some lanes that have members of these groups.
    fn with_members(
        &self,
        reducer: &Reducer,
        axis: usize,
        lanes: &[Region],
        groups: &Range<u32>,
    ) -> Vec<Region> {
        let tiling = self.layout.tiling(&lanes[0]);
        let spans = tiling.positions().0[axis].clone().map(|it| tiling.span(axis, it));
        let spans: Vec<_> = spans.filter(|span| reducer.has_members(span, groups)).collect();
        let parts =
            lanes.iter().flat_map(|lane| spans.iter().map(|it| lane.with(axis, it.clone())));
        Region::coalesce(parts.collect())
    }

    /// Turns a portion's total into its results.
    pub async fn conclude(&self, tree: Tree, reduce: &Reduce, total: Face) -> Result<Face> {
        let Portion::Lanes { lanes: (first, last), groups } = tree.portion else {
            return Err(error!(Internal, "only lanes have results"));
        };
        let (node, axis) = (self.formula.nodes[tree.node].clone(), reduce.axis);
        let origin = node.domain.0[axis].start;
        let along = origin + u64::from(groups.0)..origin + u64::from(groups.1);
        let lanes =
            self.lanes(axis, &self.cells_read(tree.node, tree.column)?)[first..last].to_vec();
        let (reducer, host) = (self.reducer(tree.node, reduce), self.local.platform.host.clone());
        let concluding = self.exchange.compute(self.local.workers(), move || {
            let mut buffer = Buffer::default();
            let conclude = |(lane, total): (&Region, &Bytes)| {
                let cells = lane.with(axis, along.clone());
                let results = buffer.reset(cells.cells() as usize * node.dtype.size());
                reducer.conclude(total, &cells, results).map_err(|overflow| {
                    let cell = node.index_of(&overflow.cell);
                    error!(Invalid, "the sum overflows 64 bits at cell {cell:?}")
                })?;
                host.computed("results", results);
                Ok(Bytes::copy_from_slice(results))
            };
            let lanes = lanes.iter().zip(&total.lanes).map(conclude).collect::<Result<_>>()?;
            Ok(Face { lanes, ..total })
        });
        concluding.await
    }
}

/// A portion's total in the making.
struct Adding {
    reducer: Reducer,
    axis: usize,
    /// The cells of all the bricks, and the portion's lanes in the first.
    whole: Region,
    lanes: Vec<Region>,
    groups: Range<u32>,
    seed: Option<Face>,
    passes: VecDeque<Pass>,
    /// One for each lane, from the first step until the last.
    tallies: Vec<Tally>,
    totals: Vec<Vec<u8>>,
}

impl Adding {
    /// Does about one tile's work. False once the totals are made.
    fn advance(&mut self) -> Result<bool> {
        let Self { reducer, axis, whole, lanes, groups, seed, passes, tallies, totals } = self;
        for (number, lane) in lanes.iter().enumerate().skip(tallies.len()) {
            let seed = seed.as_ref().map(|seed| &seed.lanes[number][..]);
            let cells = lane.with(*axis, whole.0[*axis].clone());
            tallies.push(reducer.lane(&cells, groups.clone(), seed));
        }
        let Some(pass) = passes.front_mut() else {
            totals.extend(tallies.drain(..).map(Tally::finish));
            return Ok(false);
        };
        let across = |cells: &Region| cells.with(*axis, 0..0).start();
        let more = pass.advance(whole, |_, tile| {
            let lane = lanes.binary_search_by_key(&across(&tile.region), across);
            tallies[lane.expect("the tile is in a lane")].feed(&tile.region, &tile.cells);
        })?;
        if !more {
            passes.pop_front();
        }
        Ok(true)
    }
}
