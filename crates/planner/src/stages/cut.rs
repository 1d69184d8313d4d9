//! Choosing the operators to store. An elementwise step is stored only if it is the last, or shared.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{Action, Operator};

use super::{cost::Model, gathered, traffic::USUAL_HELD};
use crate::graph::Id;

/// Scans, stencils and reductions in one stage. Each holds a carry or a halo while a brick is made.
const EXCHANGES: usize = 8;
/// The memory that the programs of one stage may reserve together. One with arrays takes most of it.
const PROGRAMS_BYTES: u64 = 56 << 20;
/// Times that each operator's choice is weighed.
const SWEEPS: usize = 2;

/// The operators that end stages, in order.
pub fn choose(model: &Model, operators: &BTreeMap<Id, Operator>) -> Vec<Id> {
    let mut cut = Cut { model, operators, is_stored: vec![false; model.0.len()] };
    cut.store_what_must_be();
    let is_free = |id: &Id| model.0[*id].may_store && !cut.is_stored[*id];
    let free: Vec<Id> = operators.keys().copied().filter(is_free).collect();
    cut.keep_stages_short();
    let mut stages: BTreeMap<_, _> = cut.stored().map(|root| (root, cut.below(root))).collect();
    for &id in free.iter().cycle().take(SWEEPS * free.len()) {
        // Storing it or not changes only its own stage, and those that use it.
        let users = stages.iter().filter(|(_, members)| members.binary_search(&id).is_ok());
        let roots: BTreeSet<Id> = users.map(|(&root, _)| root).chain([id]).collect();
        let before = cut.cost(&roots);
        cut.is_stored[id] ^= true;
        if cut.cost(&roots) >= before {
            cut.is_stored[id] ^= true;
            continue;
        }
        stages.extend(roots.into_iter().map(|root| (root, cut.below(root))));
        stages.retain(|&root, _| cut.is_stored[root]);
    }
    cut.stored().collect()
}

/// In order, an operator and all that it is computed from, as far down as operators at which it
/// `stops`.
pub fn below(operators: &BTreeMap<Id, Operator>, top: Id, stops: impl Fn(Id) -> bool) -> Vec<Id> {
    let (mut is_found, mut found) = (vec![false; top], vec![top]);
    for place in 0.. {
        let Some(&id) = found.get(place) else { break };
        if id == top || !stops(id) {
            let inputs = operators[&id].inputs.iter();
            found.extend(inputs.filter(|&&input| !std::mem::replace(&mut is_found[input], true)));
        }
    }
    found.sort_unstable();
    found
}

/// Whether an operator holds more than its tiles while a brick is made.
fn holds(operator: &Operator) -> bool {
    operator.exchanges() || operator.run().is_some()
}

struct Cut<'a> {
    model: &'a Model,
    operators: &'a BTreeMap<Id, Operator>,
    is_stored: Vec<bool>,
}

impl Cut<'_> {
    fn stored(&self) -> impl Iterator<Item = Id> {
        self.operators.keys().copied().filter(|&id| self.is_stored[id])
    }

    fn below(&self, top: Id) -> Vec<Id> {
        below(self.operators, top, |id| self.is_stored[id])
    }

    /// The exchanges and the users' programs that a stage would run to make `top`.
    fn holding_operators(&self, top: Id) -> Vec<Id> {
        let runs = |&id: &Id| holds(&self.operators[&id]) && (id == top || !self.is_stored[id]);
        self.below(top).into_iter().filter(runs).collect()
    }

    /// Whether one stage cannot have them all.
    fn are_too_many(&self, holding: &[Id]) -> bool {
        let programs = Vec::from_iter(holding.iter().filter_map(|id| self.operators[id].run()));
        if programs.len() > 1
            && programs.iter().map(|it| it.memory_bytes).sum::<u64>() > PROGRAMS_BYTES
        {
            return true;
        }
        let exchanges =
            Vec::from_iter(holding.iter().copied().filter(|id| self.operators[id].exchanges()));
        let held = exchanges.iter().map(|&id| self.model.0[id].held).fold(0, u64::saturating_add);
        // Nothing else may wait for a chain of states, or hold one up.
        let is_chain = |id: &Id| matches!(self.operators[id].action, Action::Recur(_));
        exchanges.len()
            > if held > USUAL_HELD || exchanges.iter().any(is_chain) { 1 } else { EXCHANGES }
    }

    /// The result, what is gathered, sums that can overflow, and reductions below other exchanges.
    fn store_what_must_be(&mut self) {
        let mut is_exchanged = vec![false; self.is_stored.len()];
        for (place, (&id, operator)) in self.operators.iter().rev().enumerate() {
            let is_reduction = matches!(operator.action, Action::Reduce(_));
            self.is_stored[id] |=
                place == 0 || self.model.0[id].must_store || (is_reduction && is_exchanged[id]);
            for &input in &operator.inputs {
                is_exchanged[input] |= operator.exchanges() || is_exchanged[id];
            }
            if let Some((table, _)) = gathered(operator) {
                self.is_stored[table] = true;
            }
        }
    }

    fn keep_stages_short(&mut self) {
        // Any other has the holding operators of its one input.
        let adds = |it: &Operator| holds(it) || it.inputs.len() > 1;
        for (&top, _) in self.operators.iter().filter(|(_, operator)| adds(operator)) {
            while self.are_too_many(&self.holding_operators(top)) {
                let is_free =
                    |&id: &Id| id != top && self.model.0[id].may_store && !self.is_stored[id];
                let inner = self.below(top).into_iter().filter(is_free);
                let longest = inner.max_by_key(|&id| self.holding_operators(id).len());
                self.is_stored[longest.expect("there are several")] = true;
            }
        }
    }

    /// That of the stages which these operators end, if they do.
    fn cost(&self, roots: &BTreeSet<Id>) -> f64 {
        roots.iter().filter(|&&id| self.is_stored[id]).map(|&root| self.stage_cost(root)).sum()
    }

    fn stage_cost(&self, root: Id) -> f64 {
        let (costs, holding) = (&self.model.0, self.holding_operators(root));
        if self.are_too_many(&holding) {
            return f64::INFINITY;
        }
        let inputs = |top: Id| -> f64 {
            let each = |id: Id| if self.is_stored[id] { costs[id].read } else { costs[id].compute };
            self.below(top).into_iter().filter(|&id| id != top).map(each).sum()
        };
        let again: f64 = holding.into_iter().map(|id| costs[id].repeat * inputs(id)).sum();
        inputs(root) + again + costs[root].compute + costs[root].store
    }
}
