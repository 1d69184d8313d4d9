//! A scan's part in the [tree](super::tree): each brick's total, and its carry.

use std::sync::Arc;

use halocline_core::{BrickId, Column, Counter, Digest, Result, Scan};
use halocline_kernels::Scanner;

use super::{run::Run, scan::hash, start::Goal, task::Supply, tree::Here};
use crate::{
    crosscheck::{Cost, Role},
    wire::{Face, Portion, Term, Tree},
};

/// All that a scan met before a brick.
#[derive(Default)]
pub struct Carry {
    pub carry: Option<Face>,
    /// For a piece of a chunk, the total of the pieces before it.
    pub seed: Option<Face>,
    /// How many of the stage's bricks have this one's total in their carry or seed.
    pub dependants: u64,
    /// Whether it crosses time and meets no other brick, so that a slab can be scanned alone.
    pub is_apart: bool,
}

impl Carry {
    /// The sum of the proofs that came with it.
    pub fn proof(&self) -> u128 {
        self.carry.iter().chain(&self.seed).fold(0, |sum, face| sum.wrapping_add(face.proof))
    }
}

/// What a brick's total adds to the proof of each carry that it goes into.
pub fn proof(node: usize, brick: BrickId, total: Digest) -> u128 {
    Digest::of_value(&(node, brick, total)).number()
}

impl Run {
    pub fn scanner(&self, node: usize, scan: Scan) -> Scanner {
        Scanner::new(scan, self.formula.input_of(node).dtype, self.layout.cuts[scan.axis].chunk)
    }

    /// The column among the stage's own bricks, if this is one, and its replicas make the scan's total
    /// again as they make it. Only such a total is confirmed.
    fn confirming(&self, node: usize, brick: BrickId) -> Option<Column<'_>> {
        let (formula, output) = (&self.formula, &self.stage.output);
        self.layout.clip(brick, output)?;
        formula.in_pass(&[formula.nodes.len() - 1]).contains(&node).then_some(())?;
        Column::of(&self.layout, &formula.nodes[node], output, brick)
    }

    pub async fn carry(self: &Arc<Self>, node: usize, scan: Scan, brick: BrickId) -> Result<Carry> {
        let column = self.column(node, brick)?;
        let tree = Tree { node, column: column.id(), portion: Portion::All };
        let own = self.relay.as_ref().and_then(|relay| relay.carry(node, brick));
        let is_asked = own.is_none() && column.has_carry(column.leaf());
        let carry = is_asked.then(|| Term::Carry(column.leaf()));
        let terms = [carry, column.seed().map(Term::Brick)];
        let [carry, seed] = self.ask_both(tree, terms, Here::NOWHERE, &self.account).await?;
        let carry = carry.or(own);
        if carry.is_some() {
            self.local.platform.host.reached("carry.received");
        }
        let dependants = self.confirming(node, brick).map_or(0, |column| column.dependants());
        let is_first = carry.is_none() && seed.is_none();
        let is_apart = scan.axis != self.layout.time_axis && is_first && dependants == 0;
        Ok(Carry { carry, seed, dependants, is_apart })
    }

    /// A brick's total.
    pub async fn scan_brick(
        self: &Arc<Self>,
        tree: Tree,
        brick: BrickId,
        seed: Option<Face>,
        role: Role,
    ) -> Result<Face> {
        let node = tree.node;
        let room = self.summary_room(node, self.summary_bytes(node, brick), role).await;
        let (cells, rounds) =
            (self.cells_read(node, brick)?, seed.as_ref().map_or(0, |it| it.rounds));
        let mut task = self.task(brick, &self.formula.nodes[node].inputs, false).await?;
        let key = task.add(node, cells.clone(), Supply::Carry(Carry { seed, ..Carry::default() }));
        // Only the balance checks a confirmed total, and its job may end before that. So such totals
        // are stored apart, and are cross-checked when a job first uses them with no balance.
        let is_confirmed = self.confirming(node, brick).is_some();
        let checked_key = Digest::of_value(&(key, "cross-checked"));
        let (cost, key, other_key) = match is_confirmed {
            true => (Cost::ConfirmedPass, key, checked_key),
            false => (Cost::Pass, checked_key, key),
        };
        let making = async {
            let _room = room;
            if role == Role::Author {
                if let Some(lanes) = self.reused_total(other_key).await {
                    return Ok(lanes);
                }
                self.exchange.add(Counter::TotalsComputed, 1);
            }
            let pass = task.open(&self.exchange).await?.start(Goal::Total, &self.exchange).await?;
            let (pass, ()) = self.summarise(role, pass, || (), cells, |(), _, _| ()).await?;
            let total = pass.scans().next_back().expect("the scan is its last node").total();
            Ok(total.into_iter().map(|lane| self.computed("total", lane.into())).collect())
        };
        let claim = self.claim_of(tree, Term::Brick(brick), cost)?;
        let making = self.crosscheck.check(role, claim, making, |lanes: &Vec<_>| hash(lanes));
        let lanes = match role {
            Role::Author => self.total(key, making).await?,
            Role::Witness => making.await?,
        };
        let proof = if is_confirmed { proof(node, brick, hash(&lanes)) } else { 0 };
        Ok(Face { lanes, proof, rounds })
    }
}
