//! A reduction's part in the exchange: totals go up the [tree](super::tree), and the root's owner
//! turns its total into results. Each [portion](super::portions) has a tree of its own.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    future::{OptionFuture, try_join_all},
    stream,
};
use halocline_core::{
    Action, BrickId, Choice, Counter, Digest, Peer, Reduce, Region, Result, Stored, Subtree,
    ensure, error,
};
use halocline_pass::Goal;
use halocline_store::Buffer;

use super::{
    Exchange, HaloFetch, Purpose, partials,
    portions::{self, Adding},
    summaries::{pass_bytes, summarise_now},
    terms,
    tree::{Asker, ColumnTree},
};
use crate::{
    crosscheck::Role,
    wire::{Partial, Portion, Term, Tree},
    worker::{
        context::{Owed, Queue},
        inputs::{BrickInputs, Loaded, Opened},
    },
};

/// A total is stored only if it has at most one in this many of the cells that went into it.
const STORED_SHARE: u64 = 16;
/// The most bricks that are added up at once, all of which are then open.
const BRICKS_AT_ONCE: usize = 64;

/// One reduction of a run's formula.
pub struct ReduceOperator<'a> {
    exchange: &'a Arc<Exchange>,
    operator: usize,
    reduce: &'a Reduce,
}

impl<'a> ReduceOperator<'a> {
    pub fn new(exchange: &'a Arc<Exchange>, operator: usize) -> Self {
        let Action::Reduce(reduce) = &exchange.plan.operator(operator).action else {
            panic!("operator {operator} is not a reduction")
        };
        Self { exchange, operator, reduce }
    }

    /// Where the domain starts on the axis, which is also where the result of group 0 lies.
    fn origin(&self) -> u64 {
        self.exchange.plan.operator(self.operator).domain.0[self.reduce.axis].start
    }

    fn tree(&self, brick: BrickId, portion: Portion) -> Result<ColumnTree<'a>> {
        let column = self.exchange.plan.column(self.operator, brick)?.id();
        ColumnTree::new(self.exchange, Tree { operator: self.operator, column, portion })
    }

    /// Hashes of all that the results in some cells of a brick depend on, which cost no reading. Each
    /// slab of periods has its own, so an append changes only the last. Otherwise there is one.
    pub async fn hashes(&self, brick: BrickId, cells: &Region) -> Result<Vec<Digest>> {
        let hash = |groups: Option<(u32, u32)>| async move {
            let tree = self.tree(brick, Portion::Hash { groups })?;
            let root = terms::total(tree.column(), tree.column().root());
            Ok(Digest::of_value(&tree.ask(root, Asker::Inputs).await?.proof))
        };
        let (plan, origin) = (&self.exchange.plan, self.origin());
        let slabs = plan.slab_times(cells).into_iter();
        let groups = slabs.map(|it| Some(((it.start - origin) as u32, (it.end - origin) as u32)));
        match plan.is_by_periods(self.operator) {
            true => try_join_all(groups.map(hash)).await,
            false => Ok(vec![hash(None).await?]),
        }
    }

    /// The results that lie in some cells of a brick, in boxes.
    pub async fn results(&self, brick: BrickId, cells: &Region) -> Result<Vec<(Region, Bytes)>> {
        let ask = |(portion, boxes): (Portion, Vec<Region>)| async move {
            let tree = self.tree(brick, portion)?;
            let results = tree.ask(Term::Results(tree.column().root()), Asker::Inputs).await?;
            assert_eq!(results.lanes.len(), boxes.len(), "a portion has results for each lane");
            Ok(Vec::from_iter(boxes.into_iter().zip(results.lanes)))
        };
        let portions =
            portions::divide(&self.exchange.plan, self.operator, self.reduce.axis, cells);
        let (at_once, _) =
            portions::in_flight(&self.exchange.plan, self.operator, self.reduce, cells);
        stream::iter(portions).map(ask).buffer_unordered(at_once).try_concat().await
    }

    /// A brick's replicas, starting with the one that owns a block above it. They take turns at portions.
    pub fn owners(&self, portion: Portion, brick: BrickId) -> Vec<Peer> {
        let routes = &self.exchange.context.routes;
        let Ok((lanes, groups)) = portions::ranges(portion) else { return routes.replicas(brick) };
        let shard = self.exchange.plan.layout().shard_of(brick);
        let turn =
            shard as usize + lanes.start / lanes.len() + groups.start as usize / groups.len();
        routes.replica_set(shard).choose(Choice::turn(turn as u64))
    }

    /// A brick's replicas, starting with the one to make its total. A large total is best made where it is used.
    pub fn summarisers(&self, brick: BrickId) -> Vec<Peer> {
        let Exchange { context, plan, .. } = &**self.exchange;
        let mut choice = context.routes.turn_of(brick);
        if self.has_large_totals() {
            choice = choice.with_first(context.local.me().id);
        }
        context.routes.replica_set(plan.layout().shard_of(brick)).choose(choice)
    }

    /// Whether a whole brick's total is too large to be worth storing or sending.
    pub fn has_large_totals(&self) -> bool {
        !self.is_small_for(self.exchange.plan.layout().cuts[self.reduce.axis].brick)
    }

    /// Whether a total is much smaller than this many cells along the axis.
    fn is_small_for(&self, cells: u64) -> bool {
        self.exchange.plan.operator(self.operator).wanted.len(self.reduce.axis) * STORED_SHARE
            <= cells
    }

    /// The total of a tree's portion of one brick. Its witnesses are asked before any seed has come, so
    /// that all three can read meanwhile.
    pub async fn brick_total(
        &self,
        tree: &ColumnTree<'_>,
        brick: BrickId,
        role: Role,
    ) -> Result<Partial> {
        let (exchange, operator, portion) = (self.exchange.clone(), self.operator, tree.portion());
        let Exchange { context, plan, totals, .. } = &**self.exchange;
        if portion.is_hash() {
            return self.brick_key(brick, portion, role).await;
        }
        let pass = Box::pin(async move {
            ReduceOperator::new(&exchange, operator).pass(brick, portion, role).await
        });
        let along = plan.cells_read(operator, brick)?.len(self.reduce.axis);
        let is_stored = role == Role::Author && self.is_small_for(along);
        let making = async {
            context.resources.exchange_account().add(Counter::TotalsComputed, is_stored.into());
            tree.finding(brick, role, pass).await
        };
        let making = tree.check(Term::Brick(brick), role, making);
        if !is_stored {
            return making.await;
        }
        let keys = self.tree(brick, Portion::Hash { groups: None })?;
        let key = Digest(keys.evaluate(Term::Brick(brick), role).await?.proof.to_le_bytes());
        totals.get_or_make(Digest::by_names(&(key, portion, ())), making).await
    }

    /// The key of a brick's total, which is added to those of the pieces before it in its chunk.
    async fn brick_key(&self, brick: BrickId, portion: Portion, role: Role) -> Result<Partial> {
        let (exchange, operator, plan) = (self.exchange, self.operator, &self.exchange.plan);
        let seed = self.seed(brick, portion).await?.unwrap_or_default();
        let _room = exchange.reserve_summary(operator, brick, role).await?;
        let cells = plan.cells_read(operator, brick)?;
        let inputs = exchange.summary_inputs(operator, brick, HaloFetch::Later).await?;
        let along = &cells.0[self.reduce.axis];
        let members = (along.start - self.origin()) as usize..(along.end - self.origin()) as usize;
        let groups = self.reduce.groups.as_ref().map(|groups| &groups[members]);
        let keys = plan.operator(operator).inputs.iter().map(|&input| inputs.part(input).key);
        let input_key = keys.reduce(|a, b| Digest::of_value(&(a, b))).expect("it has an input");
        let key = plan.cache_key(operator, "total", &cells, &(input_key, groups));
        let proof = seed.proof.wrapping_add(key.number());
        Ok(Partial { proof, rounds: seed.rounds, ..Partial::of(Vec::new()) })
    }

    /// The total of the piece before a brick in its chunk, if there is one.
    async fn seed(&self, brick: BrickId, portion: Portion) -> Result<Option<Partial>> {
        let Some(before) = self.exchange.plan.column(self.operator, brick)?.seed() else {
            return Ok(None);
        };
        self.tree(brick, portion)?.ask(Term::Brick(before), Asker::Summary).await.map(Some)
    }

    /// This node's own pass over a portion of a brick.
    async fn pass(&self, brick: BrickId, portion: Portion, role: Role) -> Result<Partial> {
        let (exchange, operator) = (self.exchange, self.operator);
        let Exchange { context, plan, loads, .. } = &**exchange;
        let needs = Box::pin(async {
            let seed = self.seed(brick, portion).await?;
            let room = exchange.reserve_summary(operator, brick, role).await?;
            Ok((seed, room, exchange.summary_inputs(operator, brick, HaloFetch::Now).await?))
        });
        let Some(reads) = self.cells_to_load(brick, portion)? else {
            let (seed, _room, inputs) = needs.await?;
            return self.add_up(portion, vec![inputs], seed, &self.owe(brick), None).await;
        };
        let has_seed = plan.column(operator, brick)?.seed().is_some();
        let (interest, owed) =
            (loads.note(context, (operator, brick), reads, has_seed).await?, self.owe(brick));
        let ((seed, _room, inputs), reading) = Box::pin(interest.wait(&owed, needs)).await?;
        self.add_up(portion, vec![inputs], seed, &owed, reading.tiles()).await
    }

    /// What a [load](super::loads) for a portion's pass would have of each array, if it may have one.
    /// That is what all the portions read, if they run together. The pass must wait for no other.
    fn cells_to_load(
        &self,
        brick: BrickId,
        portion: Portion,
    ) -> Result<Option<BTreeMap<Stored, Region>>> {
        let (Exchange { context, plan, .. }, operator) = (&**self.exchange, self.operator);
        let (this, axis) = (plan.operator(operator), self.reduce.axis);
        if plan.depth(operator) > 0 || self.is_borrowed(brick) || context.sharers(brick).is_none() {
            return Ok(None);
        }
        let (cells, mut reads) =
            (plan.cells_read(operator, brick)?, plan.cells_stored(&this.inputs, brick)?);
        let results = cells.with(axis, this.wanted.0[axis].clone());
        if plan.layout().positions(&results).cells() > 1 {
            return Ok(None);
        }
        let count = portions::divide(plan, operator, axis, &results).len();
        if count > portions::in_flight(plan, operator, self.reduce, &results).0 {
            if self.reduce.groups.is_some() {
                return Ok(None);
            }
            let lanes = &portions::lanes(plan.layout(), axis, &cells)[portions::ranges(portion)?.0];
            let hull = lanes.iter().fold(lanes[0].clone(), |all, lane| all.hull(lane));
            reads.values_mut().for_each(|cells| cells.clone_from(&hull));
        }
        Ok(Some(reads).filter(|reads| !reads.is_empty()))
    }

    fn is_borrowed(&self, brick: BrickId) -> bool {
        let Exchange { context, plan, .. } = &**self.exchange;
        !context.routes.is_stored_here(plan.layout().shard_of(brick))
    }

    fn owe(&self, brick: BrickId) -> Owed<'a> {
        self.exchange.context.backlog.owe(brick, self.is_borrowed(brick))
    }

    /// The total of a subtree, if totals are large and this node stores or has been lent all its few bricks. It is
    /// made with no total of each brick, so only the results ever travel.
    ///
    /// None leaves it to the tree, which also gets round a copy that turns out to be damaged.
    pub async fn total_at_once(
        &self,
        tree: &ColumnTree<'_>,
        subtree: Subtree,
        role: Role,
    ) -> Option<Partial> {
        let (exchange, operator) = (self.exchange, self.operator);
        let Exchange { context, plan, .. } = &**exchange;
        if subtree.level == 0 || !matches!(tree.portion(), Portion::Lanes { .. }) {
            return None;
        }
        let bricks: Vec<_> = tree.column().bricks(subtree).take(BRICKS_AT_ONCE + 1).collect();
        let is_here = |&brick: &BrickId| {
            let shard = plan.layout().shard_of(brick);
            context.routes.is_stored_here(shard) || context.sources.has(shard)
        };
        if bricks.len() > BRICKS_AT_ONCE || !self.has_large_totals() || !bricks.iter().all(is_here)
        {
            return None;
        }
        let (goals, depth) = (&plan.operator(operator).inputs, plan.depth(operator));
        let mut bytes = 0;
        for &brick in &bricks {
            bytes += exchange.input_bytes(brick, goals).await;
        }
        if bytes > context.resources.summary_capacity(depth) {
            return None;
        }
        let _room = context.resources.reserve_summary(depth, bytes, role).await.ok()?;
        let inputs =
            bricks.iter().map(|&brick| exchange.summary_inputs(operator, brick, HaloFetch::Now));
        let inputs = try_join_all(inputs).await.ok()?;
        self.add_up(tree.portion(), inputs, None, &self.owe(bricks[0]), None).await.ok()
    }

    /// Runs the passes that find a portion's total, over bricks that follow each other. One that has
    /// been `loaded` needs no turn, since its memory is wanted back.
    async fn add_up(
        &self,
        portion: Portion,
        bricks: Vec<BrickInputs>,
        seed: Option<Partial>,
        owed: &Owed<'_>,
        loaded: Option<&Loaded>,
    ) -> Result<Partial> {
        let Exchange { context, plan, .. } = &**self.exchange;
        let (operator, axis, first) = (self.operator, self.reduce.axis, bricks[0].brick());
        let rounds = seed.as_ref().map_or(0, |seed| seed.rounds);
        let (account, none) = (context.resources.exchange_account(), Loaded::new());
        let (lanes, groups) = portions::ranges(portion)?;
        let lanes = portions::lanes(plan.layout(), axis, &plan.cells_read(operator, first)?)[lanes]
            .to_vec();
        let reducer = partials::reducer(plan, operator, self.reduce);
        let operators = &plan.operator(operator).inputs;
        let mut adding = Adding::new(reducer, operators.len(), axis, lanes, groups, seed);
        for inputs in bricks {
            let bounds = plan.cells_read(operator, inputs.brick())?;
            let boxes = adding.extend(plan.layout(), &bounds);
            if !boxes.is_empty() {
                let opened =
                    Opened::with(inputs, loaded.unwrap_or(&none), context, account).await?;
                let goal = Goal::Inputs { operators: operators.clone(), boxes, bounds, axis };
                adding.push(self.exchange.launch(opened, Purpose::Summary(goal)).await?.pass);
            }
        }
        // One turn serves all the passes, so that the sums stay in the cache.
        let at_once = adding.passes().count().min(portions::PASSES_AT_ONCE) as u64;
        let bytes =
            at_once * adding.passes().map(pass_bytes).max().unwrap_or(0) + adding.tally_bytes();
        let (ready, advance) = (Adding::poll_ready, Adding::advance);
        let _turn = OptionFuture::from(loaded.is_none().then(|| owed.turn(Queue::Running))).await;
        let added = summarise_now(context, first, bytes, adding, ready, advance).await?;
        owed.pay();
        let lanes = added.into_totals().into_iter().map(|lane| context.computed("total", lane));
        Ok(Partial { rounds, ..Partial::of(lanes.collect()) })
    }

    /// Turns the total of a tree's root into its results.
    pub async fn conclude(&self, tree: &ColumnTree<'_>, total: Partial) -> Result<Partial> {
        let (Exchange { context, plan, .. }, operator) = (&**self.exchange, self.operator);
        let (axis, (lanes, groups)) = (self.reduce.axis, portions::ranges(tree.portion())?);
        let along = self.origin() + u64::from(groups.start)..self.origin() + u64::from(groups.end);
        let cells = plan.cells_read(operator, tree.column().id())?;
        let lanes = portions::lanes(plan.layout(), axis, &cells)[lanes].to_vec();
        let reducer = partials::reducer(plan, operator, self.reduce);
        let (plan, host) = (plan.clone(), context.local.platform.host.clone());
        let concluding = context.compute_for_exchange(move || {
            let (this, mut buffer) = (plan.operator(operator), Buffer::default());
            let conclude = |(lane, total): (&Region, &Bytes)| {
                // This node's own total has had no vote yet. If it is wrong, another node is asked.
                ensure!(
                    reducer.has_groups(total, &groups),
                    Unavailable,
                    "a total has lost a group"
                );
                let cells = lane.with(axis, along.clone());
                let results = buffer.reset(cells.cells() as usize * this.dtype.size());
                reducer.conclude(total, &cells, results).map_err(|overflow| {
                    let cell = this.index_of(&overflow.cell);
                    error!(Invalid, "the sum overflows 64 bits at cell {cell:?}")
                })?;
                host.computed("results", results);
                Ok(Bytes::copy_from_slice(results))
            };
            let lanes = lanes.iter().zip(&total.lanes).map(conclude).collect::<Result<_>>()?;
            Ok(Partial { rounds: total.rounds, ..Partial::of(lanes) })
        });
        concluding.await
    }
}
