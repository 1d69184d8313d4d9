//! Joining a long formula's functions of cells into chains.
//!
//! Each operator costs a pass a step for each tile, and a sweep through that tile's memory. A chain
//! is one operator, which takes a few cells at a time through all of its links.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{Action, Function, Link, Operator};

/// Fewer functions than this stay as they are.
const LEAST_LINKS: usize = 24;
/// A chain's inputs are all held at once, so it stops growing when it has this many.
const MOST_INPUTS: usize = 24;

/// Replaces some operators with chains. `steps` has each operator's step, and then those of any
/// operators that have gone.
pub fn chain(operators: &mut Vec<Operator>, steps: &mut Vec<usize>) {
    let mut users = vec![BTreeSet::new(); operators.len()];
    for (id, operator) in operators.iter().enumerate() {
        operator.inputs.iter().for_each(|&input| _ = users[input].insert(id));
    }
    let mut is_gone = vec![false; operators.len()];
    for top in (0..operators.len()).rev() {
        if is_gone[top] {
            continue;
        }
        let (members, inputs) = below(operators, &users, top);
        if members.len() < LEAST_LINKS {
            continue;
        }
        let places = BTreeMap::from_iter(inputs.iter().chain(&members).copied().zip(0..));
        let link = |&id: &usize| {
            let Action::Map(map) = operators[id].action.clone() else {
                unreachable!("it is a link")
            };
            Link { map, inputs: operators[id].inputs.iter().map(|it| places[it]).collect() }
        };
        operators[top].action = Action::Chain(members.iter().map(link).collect());
        operators[top].inputs = inputs.into_iter().collect();
        members.range(..top).for_each(|&id| is_gone[id] = true);
    }

    let (gone, kept): (Vec<_>, Vec<_>) = (0..operators.len()).partition(|&id| is_gone[id]);
    let asked = Vec::from_iter(kept.iter().chain(&gone).map(|&id| steps[id]));
    steps.splice(..operators.len(), asked);
    let mut fates = is_gone.into_iter();
    operators.retain(|_| fates.next() == Some(false));
    for input in operators.iter_mut().flat_map(|operator| &mut operator.inputs) {
        *input = kept.partition_point(|id| id < input);
    }
}

/// The functions that only `top` rests on, with itself, and their other inputs.
fn below(
    operators: &[Operator],
    users: &[BTreeSet<usize>],
    top: usize,
) -> (BTreeSet<usize>, BTreeSet<usize>) {
    let (mut members, mut inputs, mut open) =
        (BTreeSet::new(), BTreeSet::new(), BTreeSet::from([top]));
    while let Some(id) = open.pop_last() {
        // The last function may pass on its inputs' packings, which a chain would lose.
        let is_link = matches!(&operators[id].action, Action::Map(map)
            if id < top || !matches!(map.function, Function::Where | Function::FillNa));
        let is_own = id == top || users[id].is_subset(&members);
        let waiting = open.iter().filter(|&&it| !matches!(operators[it].action, Action::Map(_)));
        if is_link && is_own && inputs.len() + waiting.count() < MOST_INPUTS {
            members.insert(id);
            open.extend(&operators[id].inputs);
        } else {
            inputs.insert(id);
        }
    }
    (members, inputs)
}
