//! A scan's part in the exchange: each brick's carry, and its total.

use std::sync::Arc;

use futures::{
    FutureExt, TryFutureExt,
    future::{OptionFuture, join, try_join_all},
};
use halocline_core::{BrickId, Counter, Digest, Result, error};
use halocline_pass::Goal;

use super::{
    Exchange, HaloFetch, PromisedTotal, Purpose, partials,
    summaries::{pass_bytes, summarise},
    terms::{self, Subtotals},
    tree::{Asker, ColumnTree},
};
use crate::{
    crosscheck::Role,
    wire::{Partial, Portion, Term, Tree},
    worker::inputs::{BrickInputs, Carry, Supplied},
};

/// One scan of a run's formula, or a user's step with states.
pub struct ScanOperator<'a> {
    exchange: &'a Arc<Exchange>,
    operator: usize,
    axis: usize,
}

impl<'a> ScanOperator<'a> {
    pub fn new(exchange: &'a Arc<Exchange>, operator: usize) -> Self {
        let Some(scan) = exchange.plan.operator(operator).action.course() else {
            panic!("operator {operator} is not a scan")
        };
        Self { exchange, operator, axis: scan.axis }
    }

    /// All that the scan met before a brick. This is the only source of carries: it takes one that
    /// this node has made locally if there is one, and otherwise asks the tree. Both have the same bits.
    pub async fn carry(&self, brick: BrickId, fetch: HaloFetch) -> Result<Carry> {
        let (Exchange { context, plan, local_carries, .. }, operator) =
            (&**self.exchange, self.operator);
        let column = plan.column(operator, brick)?;
        let local = local_carries.as_ref().and_then(|local| local.carry(operator, brick));
        let must_ask = local.is_none() && column.has_carry(column.leaf());
        let tree = Tree { operator, column: column.id(), portion: Portion::All };
        let may_wait = self.axis == plan.time_axis() && column.seed().is_none();
        let asker =
            if may_wait && fetch == HaloFetch::Later { Asker::Rerun } else { Asker::Inputs };
        let tree = ColumnTree::new(self.exchange, tree)?;
        let asking = must_ask.then(|| tree.ask(Term::Carry(column.leaf()), asker));
        let seeding = column.seed().filter(|_| local.is_none()).map(|before| tree.seed(before));
        let (asked, seed) = join(OptionFuture::from(asking), OptionFuture::from(seeding)).await;
        let (asked, seed) = (asked.transpose()?, seed.transpose()?);
        let (carry, seed) =
            if column.seed().is_some() { (asked, seed.or(local)) } else { (asked.or(local), None) };
        assert_eq!(carry.is_some(), column.has_carry(column.leaf()));
        if carry.is_some() {
            context.local.platform.host.reached("carry.received");
        }
        let dependants = plan.confirmed_column(operator, brick).map_or(0, |it| it.dependants());
        let is_first = carry.is_none() && seed.is_none();
        let is_isolated = self.axis != plan.time_axis() && is_first && dependants == 0;
        Ok(Carry { carry, seed, dependants, is_isolated })
    }

    /// The totals that a brick's carry joins, from the tree.
    pub async fn totals_before(&self, brick: BrickId) -> Result<Subtotals<Partial>> {
        let column = self.exchange.plan.column(self.operator, brick)?;
        let tree = Tree { operator: self.operator, column: column.id(), portion: Portion::All };
        let tree = ColumnTree::new(self.exchange, tree)?;
        let ask = |subtree| {
            let asking = tree.ask(terms::total(&column, subtree), Asker::Inputs);
            asking.map_ok(move |total| (subtree, total))
        };
        let subtrees = terms::subtrees_before(&column, column.leaf());
        Ok(try_join_all(subtrees.into_iter().map(ask)).await?.into_iter().collect())
    }

    /// Fetches the lanes of a carry that came as an outline. The brick's key was made from that.
    pub async fn fill_in(&self, brick: BrickId, carry: Carry) -> Result<Carry> {
        let Some(outline) = carry.carry.as_ref().filter(|it| it.is_outline()) else {
            return Ok(carry);
        };
        let whole = self.carry(brick, HaloFetch::Now).await?;
        let is_same = |it: &Partial| (it.key(), it.proof) == (outline.hash, outline.proof);
        match whole.carry.as_ref().is_some_and(is_same) {
            true => Ok(whole),
            false => {
                Err(error!(Unavailable, "a carry differs from the hash that was given for it"))
            }
        }
    }

    /// A brick's total, from this node's stored totals or from a pass.
    pub async fn brick_total(
        &self,
        tree: &ColumnTree<'_>,
        brick: BrickId,
        seed: Option<Partial>,
        role: Role,
    ) -> Result<Partial> {
        let (exchange, operator) = (self.exchange, self.operator);
        let Exchange { context, plan, totals, .. } = &**exchange;
        let room = exchange.reserve_summary(operator, brick, role).await?;
        let cells = plan.cells_read(operator, brick)?;
        let rounds = seed.as_ref().map_or(0, |seed| seed.rounds);
        let mut inputs = exchange.summary_inputs(operator, brick, HaloFetch::Now).await?;
        let plain_key =
            inputs.add(operator, cells, Supplied::Carry(Carry { seed, ..Carry::default() }));

        // A job may end before its balance is drawn. So the totals that are left to the balance are
        // stored under another key than cross-checked ones. Either kind can stand in for a pass, but
        // it then gets whatever check that pass would have had.
        let checked_key = Digest::of_value(&(plain_key, "cross-checked"));
        let needs_witness = self.needs_witness(brick);
        let (key, other_key) =
            if needs_witness { (checked_key, plain_key) } else { (plain_key, checked_key) };
        let exchange = exchange.clone();
        let pass = Box::pin(async move {
            let _room = room;
            ScanOperator::new(&exchange, operator).add_up(inputs).await
        });
        let making = async {
            if role == Role::Author {
                if let Some(total) = totals.reuse(other_key).await {
                    return Ok(total);
                }
                context.resources.exchange_account().add(Counter::TotalsComputed, 1);
            }
            if needs_witness { tree.finding(brick, role, pass).await } else { pass.await }
        };
        let making = async {
            if needs_witness {
                tree.check(Term::Brick(brick), role, making).await
            } else {
                making.await
            }
        };
        let total = match role {
            Role::Author => totals.get_or_make(key, making).await?,
            Role::Witness => making.await?,
        };
        let total = Partial { rounds, ..total };
        Ok(match plan.confirmed_column(operator, brick) {
            Some(_) => partials::with_proof(operator, brick, total),
            None => total,
        })
    }

    fn needs_witness(&self, brick: BrickId) -> bool {
        let Exchange { plan, crosscheck, .. } = &**self.exchange;
        !(crosscheck.trusts_balance() && plan.is_left_to_balance(self.operator, brick))
    }

    /// Runs the pass that finds a brick's total.
    async fn add_up(&self, inputs: BrickInputs) -> Result<Partial> {
        let (context, brick) = (&self.exchange.context, inputs.brick());
        let (opened, _turn) = self.exchange.open_in_turn(inputs).await?;
        let pass = self.exchange.launch(opened, Purpose::Summary(Goal::Total)).await?.pass;
        let running = summarise(
            context,
            brick,
            pass_bytes(&pass),
            || pass,
            |pass, context| pass.poll_ready(context),
            |pass| pass.advance(|_, _| unreachable!("a pass for a total delivers no tiles")),
        );
        let mut scans = running.await?.take_finished_scans().into_iter();
        let scan = scans.find(|scan| scan.operator == self.operator).expect("the scan has ended");
        let lanes = scan.total.into_iter().map(|lane| context.computed("total", lane.into()));
        Ok(Partial::of(lanes.collect()))
    }

    /// The tree that will ask this node for a brick's total, and the role in which the pass is made.
    /// An author that has witnesses [finds](ColumnTree::finding) the total as they do.
    pub fn part_in_total(&self, brick: BrickId) -> Option<(Tree, Role)> {
        let (Exchange { context, plan, .. }, operator) = (&**self.exchange, self.operator);
        plan.confirmed_column(operator, brick).filter(|it| it.dependants() > 0)?;
        let position = context.summarisers(brick).iter().position(|it| it == context.local.me())?;
        let column = plan.column(operator, brick).ok()?.id();
        let tree = Tree { operator, column, portion: Portion::All };
        match self.needs_witness(brick) {
            true => Some((tree, Role::Witness)),
            false => (position == 0).then_some((tree, Role::Author)),
        }
    }

    /// See [`Exchange::summarise_ahead`]. A failure is left for whoever asks to get round.
    pub async fn summarise_ahead(&self, brick: BrickId) {
        if let Some((tree, role)) = self.part_in_total(brick)
            && let Ok(tree) = ColumnTree::new(self.exchange, tree)
        {
            drop(tree.evaluate(Term::Brick(brick), role).await);
        }
    }

    /// Lets the total that an output's pass is about to find serve as the brick's summary too, if
    /// this is the node that would be asked for it.
    pub fn offer(&self, brick: BrickId, total: &PromisedTotal) {
        let (answers, operator) = (&self.exchange.answers, self.operator);
        // Such a total has no witness, so it serves only if the balance is check enough.
        let Some((tree, Role::Author)) = self.part_in_total(brick) else { return };
        let (exchange, PromisedTotal { key, lanes, .. }) = (self.exchange.clone(), total.clone());
        let making = async move {
            let lanes = lanes.map(|lanes| {
                exchange.context.resources.exchange_account().add(Counter::TotalsComputed, 1);
                lanes
                    .map(Partial::of)
                    .map_err(|_| error!(Unavailable, "brick {brick} was not finished"))
            });
            Ok(partials::with_proof(
                operator,
                brick,
                exchange.totals.get_or_make(key, lanes).await?,
            ))
        };
        drop(answers.partial(tree, Term::Brick(brick), Role::Author, making));
    }
}
