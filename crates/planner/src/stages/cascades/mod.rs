//! Joining long chains of small stencils into cascades, each of which is a stage with bricks of its own.
//!
//! Apart, each stencil would have an exchange, and every few of them a stage. A cascade reads its inputs
//! once, and computes a margin as wide as all its steps reach. `journal/cascades.md` has the figures.

mod bricks;
mod lengths;

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{
    Action, Cascade, DType, Function, Gather, Layer, LayerAction, Operator, Reach, Region, Stencil,
    StencilKind, Stored, Table,
};
use halocline_kernels::CascadeKernel;

use self::lengths::{Lengths, furthest};
use super::{cut, gathered, needed};
use crate::graph::{Graph, Id, SHALLOW};

type Operators = BTreeMap<Id, Operator>;

/// Fewer stencils than this exchange halos.
const LEAST_STENCILS: usize = 6;
/// The most cells that a layer looks at along one axis, besides its own.
const LAYER_REACH: u64 = 16;
/// The most axes that a cascade reaches along.
const AXES: usize = 3;

/// The operator that takes the place of `result`.
pub fn join(graph: &mut Graph, result: Id, cells: &Region) -> Id {
    if graph.depths.iter().all(|&depth| depth <= SHALLOW) {
        return result;
    }
    let operators = needed(graph, result, cells);
    let (layers, tops) = possible_layers(&operators);
    let mut chains = BTreeMap::new();
    for top in tops {
        let below = |chains: &BTreeMap<Id, Chain>, top| {
            Chain::new(&operators, top, |id| layers.contains(&id) && !chains.contains_key(&id))
        };
        let mut chain = below(&chains, top);
        if chains.contains_key(&top) || !chain.is_worthwhile(graph, &operators) {
            continue;
        }
        while let Some(stored) = chain.first_cut(&operators) {
            let lower = Vec::from_iter(stored.into_iter().map(|id| (id, below(&chains, id))));
            chains.extend(lower);
            chain = below(&chains, top);
        }
        chains.insert(top, chain);
    }
    replace(graph, &operators, &chains).get(&result).copied().unwrap_or(result)
}

/// The operators that could be layers, and those of them that anything else needs.
fn possible_layers(operators: &Operators) -> (BTreeSet<Id>, BTreeSet<Id>) {
    // Each with the domain of the stencils at or below it, if there are any.
    let mut layers = BTreeMap::<Id, Option<&Region>>::new();
    let mut tops = BTreeSet::from_iter(operators.keys().next_back().copied());
    for (&id, operator) in operators {
        let own = operator.exchanges().then_some(&operator.domain);
        let mut domains = operator.inputs.iter().filter_map(|it| *layers.get(it)?).chain(own);
        let first = domains.next();
        if is_layer(&operator.action) && domains.all(|it| Some(it) == first) {
            layers.insert(id, first);
        } else {
            tops.extend(operator.inputs.iter().copied().chain(gathered(operator).map(|it| it.0)));
        }
    }
    tops.retain(|id| layers.get(id).is_some_and(Option::is_some));
    (layers.into_keys().collect(), tops)
}

/// A layer cannot fail, since it is also computed for cells that mean nothing.
fn is_layer(action: &Action) -> bool {
    use StencilKind::*;
    match action {
        Action::Map(map) => match map.function {
            Function::Cast(to) => to.is_float() || [to, map.input].contains(&DType::Bool),
            function => function != Function::Unrounded,
        },
        Action::Stencil(stencil) => {
            let most = match stencil.plain().kind {
                Shift { .. } | Gradient { .. } | Weights { .. } | CompensatedWeights { .. } => {
                    LAYER_REACH
                }
                // More passes have their own quick way.
                Smooth { .. } => 4,
                _ => return false,
            };
            stencil.reaches.iter().all(|it| it.before + it.after <= most)
        }
        _ => false,
    }
}

/// The operators of one cascade.
struct Chain {
    leaves: Vec<Id>,
    /// In the order in which they are computed, which keeps each for as short a time as it can.
    members: Vec<Member>,
    domain: Region,
}

struct Member {
    id: Id,
    /// The longest chain of stencils that ends here, and how far they all look on each axis.
    depth: usize,
    reaches: Vec<Reach>,
}

impl Chain {
    fn new(operators: &Operators, top: Id, may_join: impl Fn(Id) -> bool) -> Self {
        let all = cut::below(operators, top, |id| !may_join(id));
        let (ids, leaves): (Vec<_>, _) = all.into_iter().partition(|&id| id == top || may_join(id));
        let (mut members, mut domain) = (Vec::<Member>::new(), &operators[&top].domain);
        for &id in &ids {
            let operator = &operators[&id];
            let none = |axis| Reach { axis, before: 0, after: 0, periodic: false };
            let mut own = Member { id, depth: 0, reaches: (0..domain.rank()).map(none).collect() };
            for input in operator.inputs.iter().filter_map(|it| ids.binary_search(it).ok()) {
                own.depth = own.depth.max(members[input].depth);
                for (all, it) in own.reaches.iter_mut().zip(&members[input].reaches) {
                    (all.before, all.after) = (all.before.max(it.before), all.after.max(it.after));
                    all.periodic |= it.periodic;
                }
            }
            if let Action::Stencil(Stencil { reaches, .. }) = &operator.action {
                (own.depth, domain) = (own.depth + 1, &operator.domain);
                for it in reaches {
                    let all = &mut own.reaches[it.axis];
                    (all.before, all.after) = (all.before + it.before, all.after + it.after);
                    all.periodic |= it.periodic;
                }
            }
            members.push(own);
        }
        members.sort_by_key(|it| it.depth);
        Self { leaves, members, domain: domain.clone() }
    }

    fn top(&self) -> &Member {
        self.members.last().expect("a chain has its top")
    }

    fn reaches(&self) -> Vec<Reach> {
        self.top().reaches.iter().copied().filter(|it| it.before + it.after > 0).collect()
    }

    fn is_worthwhile(&self, graph: &Graph, operators: &Operators) -> bool {
        let stencils = self.members.iter().filter(|it| operators[&it.id].exchanges());
        self.top().depth > SHALLOW
            && stencils.count() >= LEAST_STENCILS
            && (1..=AXES).contains(&self.reaches().len())
            && self.leaves.iter().all(|&it| graph.operators[it].wanted.contains(&self.domain))
    }

    /// The members to store first, if it is cheaper in parts.
    fn first_cut(&self, operators: &Operators) -> Option<Vec<Id>> {
        let (reaches, domain) = (&self.reaches(), &self.domain);
        let kept = self.cut_within(operators, lengths::LEAST.max(furthest(reaches) / 2))?.len();
        let types = Vec::from_iter(self.leaves.iter().map(|it| operators[it].dtype));
        let cell_bytes = CascadeKernel::cell_bytes(&self.cascade(operators), &types, true);
        let lengths = Lengths { reaches, domain, layers: self.members.len(), cell_bytes, kept };
        self.cut_within(operators, lengths.first()?)
    }

    /// If it reaches further than this, the fewest members to store, none of which does.
    fn cut_within(&self, operators: &Operators, most: u64) -> Option<Vec<Id>> {
        let passes = |most: u64| self.members.iter().position(|it| furthest(&it.reaches) > most);
        let (end, start) = (passes(most)?, passes(most / 2)?);
        let mut last_reader = BTreeMap::new();
        for (place, member) in self.members.iter().enumerate() {
            last_reader.extend(operators[&member.id].inputs.iter().map(|&input| (input, place)));
        }
        let (mut kept, mut fewest) = (Vec::new(), None::<Vec<Id>>);
        for (place, member) in self.members[..end].iter().enumerate() {
            // Functions of the leaves are computed again.
            kept.extend((member.depth > 0).then_some(member.id));
            kept.retain(|id| last_reader[id] > place);
            if place >= start && fewest.as_ref().is_none_or(|it| kept.len() <= it.len()) {
                fewest = Some(kept.clone());
            }
        }
        fewest
    }

    fn cascade(&self, operators: &Operators) -> Cascade {
        let ids = self.leaves.iter().chain(self.members.iter().map(|it| &it.id));
        let places = BTreeMap::from_iter(ids.zip(0..));
        let layer = |member: &Member| {
            let Operator { action, inputs, dtype, .. } = &operators[&member.id];
            let action = match action {
                Action::Map(map) => LayerAction::Map(map.clone()),
                Action::Stencil(stencil) => LayerAction::Stencil(stencil.clone()),
                _ => unreachable!("it is a layer"),
            };
            Layer { action, inputs: inputs.iter().map(|it| places[it]).collect(), dtype: *dtype }
        };
        let layers = self.members.iter().map(layer).collect();
        Cascade { inputs: self.leaves.len(), layers, reaches: self.reaches() }
    }
}

/// Adds the cascades, and a copy of each operator that rests on one. It gives what stands for each.
fn replace(
    graph: &mut Graph,
    operators: &Operators,
    chains: &BTreeMap<Id, Chain>,
) -> BTreeMap<Id, Id> {
    // The copies on any grid, and those on their own.
    let (mut anywhere, mut in_place) = (BTreeMap::new(), BTreeMap::new());
    let gather = |of: &Operator, array: Stored| {
        let action = Action::Gather(Gather::in_place(array, of.wanted.rank()));
        Operator { action, inputs: Vec::new(), domain: of.wanted.clone(), ..of.clone() }
    };
    for &id in operators.keys() {
        let mut operator = graph.operators[id].clone();
        let Some(chain) = chains.get(&id) else {
            operator.inputs.iter_mut().for_each(|it| *it = *in_place.get(it).unwrap_or(it));
            if let Action::Gather(Gather { table: Table::Stored(Stored::Stage(table)), .. }) =
                &mut operator.action
            {
                *table = *anywhere.get(table).unwrap_or(table);
            }
            if operator != graph.operators[id] {
                let copy = graph.push_copy(id, graph.grids[id], operator);
                in_place.insert(id, copy);
                anywhere.insert(id, copy);
            }
            continue;
        };
        let input = |leaf: &Id| {
            let leaf = *anywhere.get(leaf).unwrap_or(leaf);
            match &graph.operators[leaf] {
                it @ Operator { action: Action::Gather(_), .. } => it.clone(),
                it @ &Operator { action: Action::Read(array), .. } => gather(it, array),
                it => gather(it, Stored::Stage(leaf)),
            }
        };
        let (inputs, cascade) =
            (Vec::from_iter(chain.leaves.iter().map(input)), chain.cascade(operators));
        let old = graph.grids[id].expect("a stencil has a grid");
        let whole = Operator { domain: chain.domain.clone(), ..operators[&id].clone() };
        let layout = bricks::choose(&cascade, &whole, &inputs, graph.layout(old));
        let grid = Some(graph.add_layout(old, layout));
        let inputs = chain.leaves.iter().zip(inputs).map(|(&of, it)| graph.push_copy(of, grid, it));
        let (action, inputs, wanted) =
            (Action::Cascade(cascade), inputs.collect(), operator.wanted.clone());
        let joined = graph.push_copy(id, grid, Operator { action, inputs, wanted, ..whole });
        let steps = BTreeSet::from_iter(chain.members.iter().map(|it| graph.steps[it.id]));
        graph.inner_steps.insert(joined, steps);
        anywhere.insert(id, joined);
        in_place
            .insert(id, graph.push_copy(id, Some(old), gather(&operator, Stored::Stage(joined))));
    }
    anywhere
}
