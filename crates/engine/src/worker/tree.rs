//! The exchange of scans and reductions: totals up the tree, and carries down.
//!
//! The tree is cut into blocks of a few levels, and one replica of the bricks below a block
//! evaluates it. No node then sees more than a few totals of a column, however long that is.
//! A term is named by its subtree and is the same wherever it is evaluated, so if a block's
//! owner is silent the next is asked, and in the end the asker evaluates it itself.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture, join},
};
use halocline_core::{
    Action, BrickId, Column, Counter, Counters, DType, Digest, Fold, Peer, Reduce, Result, Scan,
    ScanKind, Subtree, error,
};
use halocline_platform::Account;
use tokio::time::timeout;

use super::{
    run::Run,
    runs::{Answer, Question},
    scan::hash,
};
use crate::{
    crosscheck::{Claim, Cost, Role},
    timeouts,
    wire::{Face, GetFace, PackedFace, Portion, Subject, Term, Tree},
    worker::Worker,
};

/// Levels of the tree in one block.
const BLOCK_LEVELS: u32 = 3;
/// The nodes that may witness a sum of two terms besides its owners. It needs none of their bricks.
const SPARE_WITNESSES: usize = 3;

/// The block that this node is evaluating, and why.
#[derive(Clone, Copy)]
pub struct Here {
    top: Option<Subtree>,
    role: Role,
}

impl Here {
    /// For a caller that evaluates no block.
    pub const NOWHERE: Self = Self { top: None, role: Role::Author };
}

/// The top of the block in which a term is evaluated. A brick's total is in none.
fn block(term: Term) -> Option<Subtree> {
    let node = match term {
        Term::Brick(_) => return None,
        Term::Total(subtree) | Term::Results(subtree) => subtree,
        Term::Carry(subtree) => subtree.ancestor(subtree.level + 1),
    };
    Some(node.ancestor(node.level.next_multiple_of(BLOCK_LEVELS)))
}

pub fn total(column: &Column, subtree: Subtree) -> Term {
    match subtree.level {
        0 => Term::Brick(column.last_brick(subtree)),
        _ => Term::Total(subtree),
    }
}

/// The terms that a term combines, the earlier first.
fn operands(column: &Column, term: Term) -> [Option<Term>; 2] {
    let total = |subtree| total(column, subtree);
    match term {
        Term::Brick(_) | Term::Results(_) => [None, None],
        Term::Total(subtree) => column.children(subtree).map(|child| child.map(total)),
        Term::Carry(subtree) => {
            let [parent, sibling] = column.carry_terms(subtree);
            [parent.map(Term::Carry), sibling.map(total)]
        }
    }
}

impl Worker {
    pub(crate) async fn serve_face(
        &self,
        GetFace { run, tree, term }: GetFace,
    ) -> Result<(PackedFace, Counters)> {
        let run = self.runs.find(run).await?;
        let face = run.give_out(tree, term).await?;
        let (dtype, compress) = (run.face_dtype(tree.node, term), self.local.settings.compress);
        let face = run
            .exchange
            .compute(self.local.workers(), move || PackedFace::pack(&face, dtype, compress))
            .await;
        self.local.platform.host.reached(if matches!(term, Term::Carry(_)) {
            "carry.before_send"
        } else {
            "total.before_send"
        });
        Ok((face, run.exchange.take()))
    }
}

impl Run {
    /// What a face's cells mostly are.
    fn face_dtype(&self, node: usize, term: Term) -> DType {
        let this = &self.formula.nodes[node];
        match (&this.action, term) {
            (_, Term::Results(_)) => this.dtype,
            (Action::Reduce(Reduce { fold: Fold::Min | Fold::Max, .. }), _) => this.dtype,
            (Action::Scan(Scan { kind: ScanKind::Sum { .. }, .. }) | Action::Reduce(_), _) => {
                DType::Float64
            }
            _ => this.dtype,
        }
    }

    /// The column of a scan's or a reduction's bricks that passes through one.
    pub fn column(&self, node: usize, through: BrickId) -> Result<Column<'_>> {
        let this = self.formula.nodes.get(node);
        let column = this.and_then(|this| Column::of(&self.layout, this, &this.reads(), through));
        column.ok_or_else(|| error!(Internal, "node {node} has no tree"))
    }

    /// Gets two terms at once. Those of the block `here` are evaluated on this node.
    pub async fn ask_both(
        self: &Arc<Self>,
        tree: Tree,
        terms: [Option<Term>; 2],
        here: Here,
        account: &Account,
    ) -> Result<[Option<Face>; 2]> {
        let [first, second] = terms
            .map(|term| OptionFuture::from(term.map(|term| self.ask(tree, term, here, account))));
        let (first, second) = join(first, second).await;
        Ok([first.transpose()?, second.transpose()?])
    }

    pub async fn ask(
        self: &Arc<Self>,
        tree: Tree,
        term: Term,
        here: Here,
        account: &Account,
    ) -> Result<Face> {
        let column = self.column(tree.node, tree.column)?;
        // A term with one operand is that operand, so go straight to it.
        let mut term = term;
        while let [Some(only), None] | [None, Some(only)] = operands(&column, term) {
            term = only;
        }
        if here.top.is_some() && here.top == block(term) {
            return self.evaluate(tree, term, here.role).await;
        }
        let (mut owners, max_wait) = self.evaluators(&column, tree, term);
        if block(term).is_some() && !owners.contains(self.local.me()) {
            owners.push(self.local.me().clone());
        }
        // A face may be megabytes, so this node's own is not packed and unpacked.
        if owners.first() == Some(self.local.me()) {
            if let Ok(Ok(face)) = timeout(max_wait, self.give_out(tree, term)).await {
                return Ok(face);
            }
            owners.rotate_left(1);
        }
        let call = GetFace { run: self.id, tree, term };
        let (face, counts) = self.local.peers.any(owners, &call, max_wait, account).await?;
        account.merge(&counts);
        let dtype = self.face_dtype(tree.node, term);
        let face = self.exchange.compute(self.local.workers(), move || face.unpack(dtype)).await?;
        account.add(Counter::MostRounds, face.rounds + 1);
        Ok(Face { rounds: face.rounds + 1, ..face })
    }

    /// The nodes to ask for a term, in order, and how long to give each.
    fn evaluators(&self, column: &Column, tree: Tree, term: Term) -> (Vec<Peer>, Duration) {
        let (nodes, max_wait) = match (term, block(term)) {
            (Term::Brick(brick), _) => (self.summarisers(tree.node, brick), timeouts::SLOW_SUMMARY),
            (_, top) => {
                let top = top.expect("every other term is in a block");
                let draw = Digest::of_value(&(tree, top)).number() as u64;
                // An owner may be waiting out a slow replica itself.
                (self.owners(tree, column.pick(top, draw)), 2 * timeouts::SLOW_SUMMARY)
            }
        };
        (nodes, self.max_wait(tree.node, max_wait))
    }

    /// What the cross-check needs to know of a term that this node computes.
    pub fn claim_of(&self, tree: Tree, term: Term, cost: Cost) -> Result<Claim> {
        let column = self.column(tree.node, tree.column)?;
        let (mut witnesses, max_wait) = self.evaluators(&column, tree, term);
        if cost == Cost::Slight {
            witnesses.extend(self.nodes_besides(&witnesses, SPARE_WITNESSES));
        }
        let is_scan = matches!(self.formula.nodes[tree.node].action, Action::Scan(_));
        let adds_totals = match term {
            Term::Brick(brick) => self.column(tree.node, brick)?.seed().is_some(),
            _ => true,
        };
        let rests_on_balance = (is_scan && adds_totals) || self.depths[tree.node] > 0;
        let subject = Subject::Face { tree, term };
        Ok(Claim { subject, cost, rests_on_balance, witnesses, max_wait })
    }

    /// Evaluates a term for a brick or for another block, unless this node is barred from that.
    async fn give_out(self: &Arc<Self>, tree: Tree, term: Term) -> Result<Face> {
        self.crosscheck.admit()?;
        self.evaluate(tree, term, Role::Author).await
    }

    /// Evaluates a term on this node, once for each role.
    pub fn evaluate(
        self: &Arc<Self>,
        tree: Tree,
        term: Term,
        role: Role,
    ) -> BoxFuture<'static, Result<Face>> {
        let making = self.clone().make_face(tree, term, role).map(|face| face.map(Answer::Face));
        self.answer(Question::Face { tree, term, role }, making.boxed())
            .map(|answer| match answer? {
                Answer::Face(face) => Ok(face),
                _ => unreachable!("a face's key holds a face"),
            })
            .boxed()
    }

    async fn make_face(self: Arc<Self>, tree: Tree, term: Term, role: Role) -> Result<Face> {
        self.column(tree.node, tree.column)?;
        let action = &self.formula.nodes[tree.node].action;
        if let Term::Brick(brick) = term {
            let seed = self.column(tree.node, brick)?.seed().map(Term::Brick);
            let [seed, _] =
                self.ask_both(tree, [seed, None], Here::NOWHERE, &self.exchange).await?;
            return match action {
                Action::Reduce(reduce) => self.reduce_brick(tree, reduce, brick, seed, role).await,
                _ => self.scan_brick(tree, brick, seed, role).await,
            };
        }
        let making = self.make_inner_face(tree, term, role);
        // A wrong key can only hide earlier work.
        if tree.portion == Portion::Hash {
            return making.await;
        }
        let cost = match action {
            Action::Reduce(reduce) if self.has_large_totals(tree.node, reduce) => Cost::Pass,
            _ => Cost::Slight,
        };
        let claim = self.claim_of(tree, term, cost)?;
        self.crosscheck.check(role, claim, making, |face| hash(&face.lanes)).await
    }

    /// Makes any term but a brick's total.
    async fn make_inner_face(self: &Arc<Self>, tree: Tree, term: Term, role: Role) -> Result<Face> {
        let column = self.column(tree.node, tree.column)?;
        if let Some(total) = self.reduce_at_once(tree, term, role).await {
            return Ok(total);
        }
        let here = Here { top: block(term), role };
        if let (Action::Reduce(reduce), Term::Results(root)) =
            (&self.formula.nodes[tree.node].action, term)
        {
            // This total is of no use to others, so it had better not go through the memo.
            let total = match self.reduce_at_once(tree, total(&column, root), role).await {
                Some(total) => total,
                None => self.ask(tree, total(&column, root), here, &self.exchange).await?,
            };
            return self.conclude(tree, reduce, total).await;
        }
        match self.ask_both(tree, operands(&column, term), here, &self.exchange).await? {
            [Some(earlier), Some(later)] => Ok(self.combine(tree.node, earlier, later).await),
            _ => Err(error!(Internal, "{term:?} is not a sum of two terms")),
        }
    }

    async fn combine(self: &Arc<Self>, node: usize, earlier: Face, later: Face) -> Face {
        let run = self.clone();
        self.exchange.compute(self.local.workers(), move || run.join(node, earlier, later)).await
    }

    /// Joins two totals, or a carry and a total.
    pub fn join(&self, node: usize, earlier: Face, later: Face) -> Face {
        let pairs = earlier.lanes.iter().zip(&later.lanes);
        let lanes = match &self.formula.nodes[node].action {
            Action::Scan(scan) => {
                let scanner = self.scanner(node, *scan);
                pairs.map(|(a, b)| self.computed("sum", scanner.combine(a, b))).collect()
            }
            Action::Reduce(reduce) => {
                let reducer = self.reducer(node, reduce);
                pairs.map(|(a, b)| self.computed("sum", reducer.combine(a, b))).collect()
            }
            _ => unreachable!("it has a column"),
        };
        let proof = earlier.proof.wrapping_add(later.proof);
        Face { lanes, proof, rounds: earlier.rounds.max(later.rounds) }
    }
}
