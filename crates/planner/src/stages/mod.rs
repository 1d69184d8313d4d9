//! From the graph to formulas.

mod cascades;
mod chain;
mod cost;
mod cut;
mod explain;
mod fit;
mod recut;
mod shape;
mod stack;
mod traffic;

use std::collections::BTreeMap;

pub use explain::Explained;
use halocline_core::{
    Action, Formula, Gather, Lists, Operator, Reduce, ReduceKind, Region, Result, Scan, ScanKind,
    Stage, Stored, Table, ensure, limits,
};
pub use traffic::has_thin_halo;

use crate::{
    Setting, Source,
    graph::{self, Graph, Id},
    value::Value,
};

/// The formulas that make a value, the step that asked for each of their operators and layers, and
/// whether they [depend on the links](crate::Calculation::depends_on_links).
pub fn write(
    mut graph: Graph,
    result: &Value,
    sources: &[Source],
    setting: &Setting,
) -> Result<(Vec<Formula>, Vec<Vec<usize>>, bool)> {
    let (region, copies) = (&result.schema.region, setting.copies);
    let result = cascades::join(&mut graph, result.operator, region);
    let recut::Recut { result, must_store, depends_on_links } =
        recut::recut(&mut graph, result, region, setting);
    let mut operators = needed(&graph, result, region);
    check_heavy(operators.values().filter(|it| !matches!(it.action, Action::Map(_))).count())?;
    for (&id, operator) in &operators {
        traffic::check_halo(operator, &graph, graph.layout_of(id))?;
    }
    let mut model = cost::Model::new(&graph, &operators, copies);
    must_store.into_iter().for_each(|id| model.0[id].must_store = true);
    let mut stored = cut::choose(&model, &operators);
    fit::fit(&mut graph, &mut operators, &mut stored);
    let grid = |id: Id| graph.grids[id].expect("it has met a stored array");
    let (layout, finer) = (|id: Id| graph.layout_of(id), finer(&graph, &operators));
    for (&id, operator) in operators.iter().filter(|(id, _)| !finer.contains_key(id)) {
        graph.check_take(operator, layout(id))?;
        let most = limits::BRICKS;
        let bricks = layout(id).positions(&operator.wanted).cells();
        ensure!(
            bricks <= most,
            Invalid,
            "a result would have {bricks} bricks, past the limit of {most}"
        );
    }
    let (mut formulas, mut steps, mut count) = (Vec::new(), Vec::new(), 0);
    let stage = |id: &Id| stored.binary_search(id).ok();
    for &root in &stored {
        let members = cut::below(&operators, root, |id| stage(&id).is_some());
        let mut formula: Vec<Operator> = Vec::new();
        for id in &members {
            let mut operator = operators[id].clone();
            if let Some(stage) = stage(id).filter(|_| *id != root) {
                operator = read(stage, &operator);
            } else if let Action::Gather(Gather {
                table: Table::Stored(Stored::Stage(id)), ..
            }) = &mut operator.action
            {
                *id = stage(id).expect("an operator that is gathered is stored");
            }
            operator.inputs.iter_mut().for_each(|id| *id = members.partition_point(|own| own < id));
            formula.push(operator);
        }
        narrow(&mut formula);
        let mut asked = Vec::from_iter(members.iter().map(|&id| graph.steps[id]));
        stack::stack(&mut formula, &mut asked, layout(root), copies);
        chain::chain(&mut formula, &mut asked);
        asked.extend(graph.inner_steps.get(&root).into_iter().flatten());
        check_heavy(formula.len())?;
        let own = (grid(root) >= sources.len()).then(|| layout(root).clone().into());
        formulas.push(Formula {
            grid: graph.sites[grid(root)].home,
            layout: own,
            operators: formula,
        });
        steps.push(asked);
        count += members.len();
        graph::check_count(count)?;
    }
    let last = formulas.last().expect("the result is stored");
    if last.root().wanted != *region {
        let operator = Operator { wanted: region.clone(), ..read(formulas.len() - 1, last.root()) };
        formulas.push(Formula {
            grid: last.grid,
            layout: last.layout.clone(),
            operators: vec![operator],
        });
        steps.push(vec![graph.step]);
    }
    let mut bare = Vec::from_iter(formulas.iter().cloned().map(Stage::from));
    graph::check_lists(Lists::take_from(&mut bare).bytes())?;
    graph::check_bytes(postcard::experimental::serialized_size(&bare)? as u64)?;
    Ok((formulas, steps, depends_on_links))
}

/// Refuses too many operators of the kinds that no [chain] holds.
fn check_heavy(operators: usize) -> Result<()> {
    let most = limits::HEAVY_NODES;
    ensure!(
        operators <= most,
        Invalid,
        "the plan is past the limit of {most} operations besides its arithmetic; store a part of it \
         first"
    );
    Ok(())
}

/// The operators that lie below blocks, each with the lengths of those.
fn finer(graph: &Graph, operators: &BTreeMap<Id, Operator>) -> BTreeMap<Id, Vec<u64>> {
    let mut finer = BTreeMap::new();
    for Operator { action, inputs, .. } in operators.values() {
        if let Some(blocks) = action.finer() {
            let below = inputs.iter().flat_map(|&input| graph.elementwise_below(input));
            finer.extend(below.map(|id| (id, blocks.0.to_vec())));
        }
    }
    finer
}

/// The operator that reads what a stage stored.
fn read(stage: usize, root: &Operator) -> Operator {
    let (action, cells) = (Action::Read(Stored::Stage(stage)), root.wanted.clone());
    Operator { action, inputs: Vec::new(), dtype: root.dtype, domain: cells.clone(), wanted: cells }
}

/// The operators that some cells of one depend on, each with the cells that are wanted of it.
fn needed(graph: &Graph, result: Id, cells: &Region) -> BTreeMap<Id, Operator> {
    let mut wants = BTreeMap::from([(result, cells.clone())]);
    let mut operators = BTreeMap::new();
    while let Some((id, wanted)) = wants.pop_last() {
        let mut operator = graph.operators[id].clone();
        if let Action::Lines(lines) = &operator.action {
            operator.wanted = lines.makes(&wanted);
        } else if !can_overflow(&operator, graph) {
            operator.wanted = wanted;
        }
        let reads = operator.inputs.iter().map(|&it| (it, operator.reads_of(&graph.operators[it])));
        let gathers =
            gathered(&operator).map(|(table, gather)| (table, gather.project(&operator.wanted)));
        reads.chain(gathers).for_each(|(id, cells)| want(&mut wants, id, cells));
        operators.insert(id, operator);
    }
    operators
}

/// Leaves each operator with only the cells that this formula wants. Other stages may want more.
fn narrow(operators: &mut [Operator]) {
    let mut wants = BTreeMap::new();
    for place in (0..operators.len()).rev() {
        if let Some(wanted) = wants.remove(&place) {
            operators[place].wanted = wanted;
        }
        for &input in &operators[place].inputs {
            want(&mut wants, input, operators[place].reads_of(&operators[input]));
        }
    }
}

fn want(wants: &mut BTreeMap<Id, Region>, id: Id, cells: Region) {
    wants.entry(id).and_modify(|all| *all = all.hull(&cells)).or_insert(cells);
}

/// The computed operator that an operator takes cells from, other than at its own coordinates.
fn gathered(operator: &Operator) -> Option<(Id, &Gather)> {
    match &operator.action {
        Action::Gather(gather @ Gather { table: Table::Stored(Stored::Stage(id)), .. }) => {
            Some((*id, gather))
        }
        _ => None,
    }
}

/// Such a sum must fail on any total that does not fit, even one that a later step leaves out.
fn can_overflow(operator: &Operator, graph: &Graph) -> bool {
    let (Action::Scan(Scan { kind: ScanKind::Sum { .. }, axis, .. })
    | Action::Reduce(Reduce { fold: ReduceKind::Sum, axis, .. })) = operator.action
    else {
        return false;
    };
    let input = graph.operators[operator.inputs[0]].dtype;
    !input.is_float() && input.size() as u32 * 8 + operator.domain.len(axis).ilog2() + 1 > 63
}
