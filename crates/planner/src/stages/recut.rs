//! Moving stencils whose halos are thick to a grid that is cut to [suit them](super::shape).
//!
//! All that follows from them on their grid moves too, and so do the functions of cells that they
//! are made from. Anything else stays, and is gathered. The new grid has the same coordinates and
//! chunks, so no bit changes.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{Action, Gather, Layout, Operator, Region, Stored, Table};

use super::{
    needed, read,
    shape::{Shape, Work},
    stack::stack,
    traffic,
};
use crate::{
    Setting,
    graph::{Graph, Id},
};

pub struct Recut {
    /// The operator that takes the place of the result.
    pub result: Id,
    pub must_store: Vec<Id>,
    pub depends_on_links: bool,
}

pub fn recut(graph: &mut Graph, mut result: Id, cells: &Region, setting: &Setting) -> Recut {
    let mut depends_on_links = false;
    let (mut operators, mut stored) = (needed(graph, result, cells), Vec::new());
    let stencils = operators.iter().filter(|(_, it)| matches!(it.action, Action::Stencil(_)));
    for grid in BTreeSet::from_iter(stencils.filter_map(|(&id, _)| graph.grids[id])) {
        let Some(group) = Group::on(graph, &operators, grid) else { continue };
        let Some(work) = group.work(graph, &operators, setting) else { continue };
        let shape = work.best();
        depends_on_links |= setting.links.is_none() && work.depends_on_links(shape.as_ref());
        let Some(shape) = shape else { continue };
        let new = group.copy(graph, &operators, &shape);
        stored.extend(group.to_store(&operators, &shape.layout));
        stored.iter_mut().for_each(|id| *id = *new.get(id).unwrap_or(id));
        result = new[&result];
        operators = needed(graph, result, cells);
    }
    stored.retain(|id| operators.contains_key(id));
    Recut { result, must_store: stored, depends_on_links }
}

/// The operators of one grid that would move.
struct Group {
    grid: usize,
    /// Its stencils, and all that is made from them.
    above: BTreeSet<Id>,
    /// The functions of cells and the small operands that those are made from.
    below: BTreeSet<Id>,
    /// The arrays that would have to be gathered.
    leaves: BTreeSet<Id>,
    /// The stencils that have no other below them.
    lowest: BTreeSet<Id>,
}

impl Group {
    fn on(graph: &Graph, operators: &BTreeMap<Id, Operator>, grid: usize) -> Option<Self> {
        let [mut above, mut below, mut leaves, mut lowest] = [(); 4].map(|()| BTreeSet::new());
        for (&id, operator) in operators.iter().filter(|(id, _)| graph.grids[**id] == Some(grid)) {
            let follows = operator.inputs.iter().any(|input| above.contains(input));
            match operator.action {
                Action::Lines(_) | Action::Blocks(_) | Action::Product(_) => return None,
                Action::Stencil(_) if !follows => drop(lowest.insert(id)),
                _ if follows => {}
                _ => continue,
            }
            let outside = operator.inputs.iter().filter(|input| !above.contains(input));
            for input in outside.flat_map(|&input| graph.elementwise_below(input)) {
                let Operator { action, wanted, .. } = &operators[&input];
                let is_small = matches!(action, Action::Gather(gather) if
                    matches!(gather.table, Table::Constant(..))
                        || gather.project(wanted).cells() <= wanted.cells() / 2);
                match is_small || graph.is_elementwise(input) {
                    true => below.insert(input),
                    false => leaves.insert(input),
                };
            }
            above.insert(id);
        }
        Some(Self { grid, above, below, leaves, lowest })
    }

    fn work<'a>(
        &self,
        graph: &'a Graph,
        operators: &'a BTreeMap<Id, Operator>,
        setting: &Setting,
    ) -> Option<Work<'a>> {
        let exchange = |id: &Id| (&operators[id], operators[&operators[id].inputs[0]].dtype.size());
        let upper = self.above.difference(&self.lowest).filter(|id| operators[id].exchanges());
        let all = self.leaves.iter().chain(&self.above);
        let is_stored = |id: &Id| matches!(operators[id].action, Action::Read(_));
        let is_striped = |id: &Id| match operators[id].action {
            Action::Read(Stored::Source(source)) => setting.striped.contains(&source),
            _ => false,
        };
        Some(Work {
            links: setting.links,
            is_striped: self.leaves.iter().all(is_striped),
            layout: graph.layout(self.grid),
            whole: all
                .clone()
                .map(|&id| graph.operators[id].domain.clone())
                .reduce(|a, b| a.hull(&b))?,
            cell_bytes: all.map(|id| operators[id].dtype.size() as u64).max()?,
            reads_stored_cells: self.leaves.iter().all(is_stored),
            leaves: self.leaves.iter().map(|id| &operators[id]).collect(),
            lowest: self.lowest.iter().map(exchange).collect(),
            upper: upper.map(exchange).collect(),
            in_place: self.stacked(graph, operators, setting.copies),
        })
    }

    /// Its operators as they would run on their own grid, where small stencils share an exchange.
    fn stacked(
        &self,
        graph: &Graph,
        operators: &BTreeMap<Id, Operator>,
        copies: u32,
    ) -> Vec<Operator> {
        let ids = Vec::from_iter(&(&self.leaves | &self.below) | &self.above);
        let renumbered = |id: &Id| {
            let mut operator = operators[id].clone();
            if self.leaves.contains(id) {
                operator = read(0, &operator);
            }
            operator.inputs.iter_mut().for_each(|id| *id = ids.partition_point(|own| own < id));
            operator
        };
        let (mut all, mut steps) = (ids.iter().map(renumbered).collect(), vec![0; ids.len()]);
        stack(&mut all, &mut steps, graph.layout(self.grid), copies);
        all
    }

    /// What to store, so that no total or boundary on the new grid has to gather its cells again.
    fn to_store(&self, operators: &BTreeMap<Id, Operator>, layout: &Layout) -> BTreeSet<Id> {
        let mut upper = self.above.difference(&self.lowest);
        match upper.any(|id| traffic::summarised(&operators[id], layout) > 0.0) {
            true if self.lowest.len() == 1 => self.lowest.clone(),
            true => self.leaves.clone(),
            false => BTreeSet::new(),
        }
    }

    /// Adds a copy of each operator that moves or depends on one that does. It gives the copies on the
    /// new grid, or else those on their own.
    fn copy(
        &self,
        graph: &mut Graph,
        operators: &BTreeMap<Id, Operator>,
        Shape { layout, narrowed }: &Shape,
    ) -> BTreeMap<Id, Id> {
        let narrowed = narrowed.clone().map(|cuts| graph.add_alike(self.grid, cuts));
        let grid = Some(graph.add_layout(self.grid, layout.clone()));
        let (mut staying, mut moved) = (BTreeMap::new(), BTreeMap::new());
        for &id in operators.keys() {
            let mut operator = graph.operators[id].clone();
            if let Action::Gather(Gather { table: Table::Stored(Stored::Stage(table)), .. }) =
                &mut operator.action
            {
                *table = *staying.get(table).unwrap_or(table);
            }
            let reading = |copies: &BTreeMap<Id, Id>| Operator {
                inputs: operator.inputs.iter().map(|it| *copies.get(it).unwrap_or(it)).collect(),
                ..operator.clone()
            };
            if self.above.contains(&id) {
                let copy = graph.push_copy(id, grid, reading(&moved));
                moved.insert(id, copy);
                staying.insert(id, copy);
                continue;
            }
            let own = reading(&staying);
            if own != graph.operators[id] {
                staying.insert(id, graph.push_copy(id, graph.grids[id], own));
            }
            if self.below.contains(&id) {
                moved.insert(id, graph.push_copy(id, grid, reading(&moved)));
            } else if self.leaves.contains(&id) {
                let leaf = *staying.get(&id).unwrap_or(&id);
                let grids = narrowed.into_iter().chain(grid);
                moved.insert(id, grids.fold(leaf, |from, grid| gathered(graph, from, grid)));
            }
        }
        staying.extend(moved);
        staying
    }
}

/// Adds the same cells on another grid.
fn gathered(graph: &mut Graph, id: Id, grid: usize) -> Id {
    let Operator { ref action, dtype, ref wanted, .. } = graph.operators[id];
    let array = if let Action::Read(array) = *action { array } else { Stored::Stage(id) };
    let (action, domain) = (Action::Gather(Gather::in_place(array, wanted.rank())), wanted.clone());
    let operator = Operator { action, inputs: Vec::new(), dtype, wanted: domain.clone(), domain };
    graph.push_copy(id, Some(grid), operator)
}
