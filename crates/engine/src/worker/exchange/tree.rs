//! The tree of a scan or a reduction over one column of bricks: totals go up, and carries come down.
//!
//! The tree is cut into *blocks* of a few levels. One replica of the bricks below a block *owns* it
//! and evaluates its terms. No node then sees more than a few totals of a column, however long that
//! is. A term has the same value wherever it is evaluated. So if a block's owner is silent the next
//! replica is asked, and in the end the asker evaluates the term itself.

use std::{sync::Arc, time::Duration};

use futures::future::{BoxFuture, OptionFuture, join};
use halocline_core::{Action, BrickId, Column, Counter, Digest, Peer, Result, Subtree, error};
use halocline_platform::Account;

use super::{
    Exchange,
    breadth::{Breadth, LEAST_LEAVES},
    partials,
    reductions::ReduceOperator,
    scans::ScanOperator,
    terms,
};
use crate::{
    crosscheck::{Claim, Role},
    local::Peers,
    timeouts,
    wire::{GetPartial, HasTotal, Partial, Portion, Subject, Term, Tree},
};

/// The nodes that may witness a sum of two terms besides its owners. It needs none of their bricks.
const SPARE_WITNESSES: usize = 3;
/// The pieces of one chunk that may wait for each other at once.
const CHAIN_PIECES: u64 = 64;

/// Who wants a term.
#[derive(Clone, Copy)]
pub enum Asker {
    /// A brick that is gathering its inputs.
    Inputs,
    /// A brick of a rerun, which is likely to need only the [outline](Partial::outline).
    Rerun,
    /// The summary of a piece of a chunk, which needs the total of the piece before it.
    Summary,
    /// This node, while it evaluates the block with this top. It evaluates that block's other terms too.
    Block { top: Subtree, role: Role },
}

pub struct ColumnTree<'a> {
    exchange: &'a Arc<Exchange>,
    tree: Tree,
    /// The column through its first brick.
    column: Column<'a>,
}

/// The nodes to ask for a term, in order, and how long to give each before asking the next.
struct Evaluators {
    nodes: Vec<Peer>,
    max_wait: Duration,
}

impl<'a> ColumnTree<'a> {
    pub fn new(exchange: &'a Arc<Exchange>, tree: Tree) -> Result<Self> {
        Ok(Self { exchange, tree, column: exchange.plan.column_of(tree)? })
    }

    pub fn portion(&self) -> Portion {
        self.tree.portion
    }

    pub fn column(&self) -> &Column<'a> {
        &self.column
    }

    fn reduction(&self) -> Option<ReduceOperator<'a>> {
        let operator = self.tree.operator;
        let reduces = matches!(self.exchange.plan.operator(operator).action, Action::Reduce(_));
        reduces.then(|| ReduceOperator::new(self.exchange, operator))
    }

    fn account(&self, asker: Asker) -> &Account {
        let resources = &self.exchange.context.resources;
        match asker {
            Asker::Inputs | Asker::Rerun => resources.output_account(),
            Asker::Summary | Asker::Block { .. } => resources.exchange_account(),
        }
    }

    /// Gets two terms at once.
    async fn ask_both(
        &self,
        terms: [Option<Term>; 2],
        asker: Asker,
    ) -> Result<[Option<Partial>; 2]> {
        let [first, second] =
            terms.map(|term| OptionFuture::from(term.map(|it| self.ask(it, asker))));
        let (first, second) = join(first, second).await;
        Ok([first.transpose()?, second.transpose()?])
    }

    /// Gets a term from whichever node should evaluate it.
    pub async fn ask(&self, term: Term, asker: Asker) -> Result<Partial> {
        let term = terms::simplified(&self.column, term);
        if let Asker::Block { top, role } = asker
            && terms::block(term) == Some(top)
        {
            return self.evaluate(term, role).await;
        }
        let (context, account) = (&self.exchange.context, self.account(asker));
        let me = context.local.me();
        let Evaluators { mut nodes, max_wait } = self.evaluators(term);
        if terms::block(term).is_some() && !nodes.contains(me) {
            nodes.push(me.clone());
        }
        // A partial may be megabytes, so this node's own is not packed and unpacked.
        if nodes.first() == Some(me) {
            let peers = self.peers(term);
            tokio::select! {
                biased;
                () = peers.slowness(me.id), if self.reduction().is_some() && nodes.len() > 1 => {}
                partial = self.give_out(term) => if partial.is_ok() {
                    return partial;
                },
                () = peers.impatience(max_wait, || context.progress.standstill()) => {}
            }
            nodes.rotate_left(1);
        }
        let mut partial = self.fetch(term, nodes, max_wait, asker).await?;
        partial.rounds += 1;
        account.add(Counter::MostRounds, partial.rounds);
        Ok(partial)
    }

    /// Gets a term from one of these nodes. If it arrives changed, the next of them is asked first.
    async fn fetch(
        &self,
        term: Term,
        mut nodes: Vec<Peer>,
        max_wait: Duration,
        asker: Asker,
    ) -> Result<Partial> {
        let Exchange { context, plan, .. } = &**self.exchange;
        let (account, is_outline) = (self.account(asker), matches!(asker, Asker::Rerun));
        let call = GetPartial { run: context.id, tree: self.tree, term, is_outline };
        let dtype = partials::dtype(plan, self.tree.operator, term);
        let (peers, grace) = (self.peers(term), || context.progress.standstill());
        let mut retries = 1..nodes.len();
        loop {
            let asking = peers.any_with_grace(nodes.clone(), &call, max_wait, grace, account);
            let (packed, counts) =
                asking.await.inspect_err(|it| context.progress.note_failed_call(it))?;
            account.merge(&counts);
            if is_outline {
                return Ok(packed.outline());
            }
            match context.compute_for_exchange(move || packed.unpack(dtype)).await {
                Err(_) if retries.next().is_some() => nodes.rotate_left(1),
                unpacked => return unpacked,
            }
        }
    }

    fn evaluators(&self, term: Term) -> Evaluators {
        let Exchange { context, plan, .. } = &**self.exchange;
        let (nodes, for_one) = if let Term::Brick(brick) = term {
            let nodes = match self.reduction() {
                Some(reduction) => reduction.summarisers(brick),
                None => context.summarisers(brick),
            };
            (nodes, timeouts::SLOW_SUMMARY)
        } else {
            let top = terms::block(term).expect("every other term is in a block");
            let draw = Digest::of_value(&(self.tree, top)).number() as u64;
            let brick = self.column.pick(top, draw);
            let nodes = match self.reduction() {
                Some(reduction) => reduction.owners(self.tree.portion, brick),
                None => context.routes.replicas(brick),
            };
            // An owner may itself be waiting out a slow replica.
            (nodes, 2 * timeouts::SLOW_SUMMARY)
        };
        Evaluators { nodes, max_wait: plan.max_wait(self.tree.operator, for_one) }
    }

    /// Gives the term that `making` computes, once a witness has found the same.
    pub async fn check(
        &self,
        term: Term,
        role: Role,
        making: impl Future<Output = Result<Partial>>,
    ) -> Result<Partial> {
        let (Exchange { context, plan, crosscheck, .. }, operator) =
            (&**self.exchange, self.tree.operator);
        let Evaluators { nodes: mut witnesses, max_wait } = self.evaluators(term);
        let adds_totals = match term {
            Term::Brick(brick) => plan.column(operator, brick)?.seed().is_some(),
            _ => {
                if !self.reduction().is_some_and(|reduction| reduction.has_large_totals()) {
                    witnesses.extend(context.routes.nodes_besides(&witnesses, SPARE_WITNESSES));
                }
                true
            }
        };
        let is_scan = self.reduction().is_none();
        let rests_on_balance = is_scan && adds_totals && !plan.feeds_exchange(operator);
        let subject = Subject::Partial { tree: self.tree, term };
        let claim = Claim { subject, rests_on_balance, witnesses, max_wait };
        crosscheck.check_among(&self.peers(term), role, claim, making, |partial| partial.hash).await
    }

    /// A term that takes a reduction's passes goes round the nodes that are late with those.
    fn peers(&self, term: Term) -> Peers {
        let context = &self.exchange.context;
        let reduction = self.reduction().filter(|_| !self.tree.portion.is_hash());
        let first = reduction.and_then(|reduction| match term {
            Term::Brick(brick) => Some(brick),
            Term::Total(subtree) | Term::Carry(subtree) | Term::Results(subtree) => {
                self.column.bricks(subtree).next().filter(|_| reduction.has_large_totals())
            }
        });
        first.map_or_else(|| context.local.peers.clone(), |brick| context.backlog.peers(brick))
    }

    /// Evaluates a term for a brick or for another block, unless this node has miscalculated.
    pub async fn give_out(&self, term: Term) -> Result<Partial> {
        let Exchange { context, crosscheck, .. } = &**self.exchange;
        if let Term::Brick(brick) = term {
            self.exchange.await_offer(self.tree.operator, brick).await;
        }
        crosscheck.admit()?;
        let evaluating = async { self.evaluate(term, Role::Author).await };
        let name = Digest::of_value(&(self.tree, term));
        let mut partial = self.exchange.failures.unless_recent(name, evaluating).await?;
        if let Some(lane) = partial.lanes.first_mut() {
            *lane = context.computed("held total", lane.to_vec());
        }
        crosscheck.ensure_intact(partial.is_intact(), "a total").await.map(|()| partial)
    }

    /// Evaluates a term on this node, once for each role.
    pub fn evaluate(&self, term: Term, role: Role) -> BoxFuture<'static, Result<Partial>> {
        let (exchange, tree) = (self.exchange.clone(), self.tree);
        let making = async move {
            let tree = ColumnTree::new(&exchange, tree)?;
            match term {
                Term::Brick(brick) => tree.make_leaf(brick, role).await,
                _ => tree.make_checked(term, role).await,
            }
        };
        self.exchange.answers.partial(tree, term, role, making)
    }

    /// This node's own finding of a brick's total, before any check. One `pass` serves both roles,
    /// so a second author costs no reading.
    pub async fn finding(
        &self,
        brick: BrickId,
        role: Role,
        pass: BoxFuture<'static, Result<Partial>>,
    ) -> Result<Partial> {
        let (answers, term) = (&self.exchange.answers, Term::Brick(brick));
        match role {
            Role::Author => answers.partial(self.tree, term, Role::Witness, pass).await,
            // It is being made as that very answer.
            Role::Witness => pass.await,
        }
    }

    /// Gets the total of a piece of a chunk in a scan, once for the next piece's total and its output.
    pub async fn seed(&self, piece: BrickId) -> Result<Partial> {
        let (exchange, tree) = (self.exchange.clone(), self.tree);
        let asking = async move {
            ColumnTree::new(&exchange, tree)?.ask(Term::Brick(piece), Asker::Summary).await
        };
        self.exchange.answers.seed(tree, piece, Box::pin(asking)).await
    }

    /// Has the totals of the pieces before one made from the earliest on, if it ends a stretch of them.
    ///
    /// Each piece holds memory while it waits for the one before, so a long chunk cannot be asked for
    /// backwards. This starts after the latest piece that has been begun, and so repeats no work.
    async fn catch_up(&self, column: &Column<'_>) -> Result<()> {
        let count = column.pieces_before();
        if count <= CHAIN_PIECES || !count.is_multiple_of(CHAIN_PIECES) {
            return Ok(());
        }
        let mut begun = count;
        while begun > 0 && !self.is_begun(column.piece(begun - 1)).await? {
            begun -= 1;
        }
        for end in
            ((begun + 1).next_multiple_of(CHAIN_PIECES)..count).step_by(CHAIN_PIECES as usize)
        {
            self.ask(Term::Brick(column.piece(end - 1)), Asker::Summary).await?;
        }
        Ok(())
    }

    /// Whether the node that would be asked for a brick's total has it, or is making it.
    async fn is_begun(&self, brick: BrickId) -> Result<bool> {
        let context = &self.exchange.context;
        let Evaluators { nodes, max_wait } = self.evaluators(Term::Brick(brick));
        let call = HasTotal { run: context.id, tree: self.tree, brick };
        context.local.peers.any(nodes, &call, max_wait, self.account(Asker::Summary)).await
    }

    /// Makes a brick's total.
    async fn make_leaf(&self, brick: BrickId, role: Role) -> Result<Partial> {
        let operator = self.tree.operator;
        let column = self.exchange.plan.column(operator, brick)?;
        Box::pin(self.catch_up(&column)).await?;
        if let Some(reduction) = self.reduction() {
            return reduction.brick_total(self, brick, role).await;
        }
        let seed = OptionFuture::from(column.seed().map(|before| self.seed(before)));
        let seed = seed.await.transpose()?;
        ScanOperator::new(self.exchange, operator).brick_total(self, brick, seed, role).await
    }

    /// Makes any other term, and has it cross-checked.
    async fn make_checked(&self, term: Term, role: Role) -> Result<Partial> {
        let making = self.make_inner(term, role);
        // This portion gives only a cache key, and a wrong key can only hide earlier work.
        if self.tree.portion.is_hash() {
            return making.await;
        }
        self.check(term, role, making).await
    }

    /// Whether a term's `later` operand is asked for only once the earlier has come, to save memory.
    fn asks_in_turn(&self, term: Term, later: Term) -> Result<bool> {
        let (Exchange { context, plan, .. }, operator) = (&**self.exchange, self.tree.operator);
        let is_large = self.reduction().is_some_and(|reduction| reduction.has_large_totals());
        if terms::is_wide(term, plan.layout().shard_count())
            || is_large && terms::spans_blocks(term)
        {
            return Ok(true);
        }
        let Term::Total(later) = later else { return Ok(false) };
        // A scan's output asks for its bricks' totals as it comes to them, which spreads them out.
        let is_spread_out = || {
            let last = self.column.last_brick(later);
            self.reduction().is_none() && plan.confirmed_column(operator, last).is_some()
        };
        if later.level < LEAST_LEAVES.ilog2() || is_spread_out() {
            return Ok(false);
        }
        // As many nodes hold each total as vote on its sum with its sibling.
        let (nodes, copies) = (context.routes.nodes().len() as u64, context.local.catalog.copies());
        let bytes = context.local.memory.totals_bytes * nodes / u64::from(copies);
        let breadth = Breadth::of(plan, operator, self.tree.column)?;
        let at_once = breadth.leaves_at_once(bytes, self.tree.portion.is_hash());
        let mut both = self.column.bricks(later.ancestor(later.level + 1));
        Ok(later.level >= at_once.ilog2() && both.nth(at_once as usize).is_some())
    }

    async fn make_inner(&self, term: Term, role: Role) -> Result<Partial> {
        let asker =
            Asker::Block { top: terms::block(term).expect("only a leaf is in no block"), role };
        match (self.reduction(), term) {
            (Some(reduction), Term::Total(subtree)) => {
                if let Some(total) = reduction.total_at_once(self, subtree, role).await {
                    return Ok(total);
                }
            }
            (Some(reduction), Term::Results(root)) => {
                // The root's total is of no use to others, so it is kept out of the memo if it can be.
                let total = match reduction.total_at_once(self, root, role).await {
                    Some(total) => total,
                    None => self.ask(terms::total(&self.column, root), asker).await?,
                };
                return reduction.conclude(self, total).await;
            }
            _ => {}
        }
        let operands = terms::operands(&self.column, term);
        let both = match operands {
            [Some(earlier), Some(later)] if self.asks_in_turn(term, later)? => {
                [Some(self.ask(earlier, asker).await?), Some(self.ask(later, asker).await?)]
            }
            _ => self.ask_both(operands, asker).await?,
        };
        let [Some(earlier), Some(later)] = both else {
            return Err(error!(Internal, "{term:?} is not a sum of two terms"));
        };
        let (exchange, operator) = (self.exchange.clone(), self.tree.operator);
        let add =
            move || partials::join(&exchange.context, &exchange.plan, operator, earlier, later);
        Ok(self.exchange.context.compute_for_exchange(add).await)
    }
}
