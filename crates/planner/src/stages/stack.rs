//! Joining a formula's small stencils into stacks, each of which has one exchange.
//!
//! A stencil's boundary costs a pass through all that is below it, and that pass fetches halos of
//! its own. In a stack, each tile computes a margin of the lower stencils instead, from a wider
//! halo.

use std::collections::BTreeSet;

use halocline_core::{
    Action, DType, Function, Layer, LayerAction, Layout, Operator, Reach, Region, Stencil,
    StencilKind,
};

use super::traffic;

/// The most axes that a stack reaches along. With more, most of a brick's halos are corners.
const AXES: usize = 2;
/// What a boundary costs, for each unit that its layers' own cells do: it reads and sends as well.
const RIM: f64 = 1.5;
/// The most cells of a rolling window that is a layer.
const SHORT_WINDOW: u64 = 32;

/// Replaces some operators with stacks. `steps` has each operator's step, and then those of any
/// layers.
pub fn stack(operators: &mut Vec<Operator>, steps: &mut Vec<usize>, layout: &Layout, copies: u32) {
    let mut top = operators.len();
    while top > 0 {
        top -= 1;
        let Some((base, members, stencil)) = tallest(operators, top, layout, copies) else {
            continue;
        };
        (operators[top].action, operators[top].inputs) = (Action::Stencil(stencil), vec![base]);
        operators[top].domain = domain(operators, &members).clone();
        for &gone in members.iter().rev().skip(1) {
            operators.remove(gone);
            let step = steps.remove(gone);
            steps.push(step);
            let inputs = operators.iter_mut().flat_map(|operator| &mut operator.inputs);
            inputs.for_each(|input| *input -= usize::from(*input > gone));
            top -= 1;
        }
    }
}

/// The domain of the lowest stencil among some operators.
fn domain<'a>(operators: &'a [Operator], members: &[usize]) -> &'a Region {
    let mut members = members.iter().map(|&id| &operators[id]);
    &members.find(|operator| operator.exchanges()).expect("a stack has a stencil").domain
}

/// The input, the operators and the stencil of the tallest stack that ends at an operator and saves
/// work.
fn tallest(
    operators: &[Operator],
    top: usize,
    layout: &Layout,
    copies: u32,
) -> Option<(usize, Vec<usize>, Stencil)> {
    let (mut members, mut open, mut best) = (Vec::new(), BTreeSet::from([top]), None);
    let (mut stencils, mut most) = (0, 1);
    while let Some(id) = open.pop_last() {
        let mut users = (id..operators.len()).filter(|&user| operators[user].inputs.contains(&id));
        let may_join = action(&operators[id]).is_some() && !(id == top && chooses(&operators[id]));
        if !may_join || !(id == top || users.all(|it| members.contains(&it))) {
            break;
        }
        members.insert(0, id);
        open.extend(&operators[id].inputs);
        stencils += usize::from(operators[id].exchanges());
        if let (Some(&base), 1, true) = (open.first(), open.len(), stencils > most) {
            let Some(stencil) = joined(operators, base, &members, layout, copies) else { break };
            (best, most) = (Some((base, members.clone(), stencil)), stencils);
        }
    }
    best
}

/// Whether it only chooses among its inputs' values. It then passes on their packings, as no stack does.
fn chooses(operator: &Operator) -> bool {
    matches!(&operator.action, Action::Map(it) if matches!(it.function, Function::Where | Function::FillNa))
}

/// What an operator would do as a layer, unless it can fail or counts on whole tiles.
fn action(operator: &Operator) -> Option<LayerAction> {
    use {Function::*, StencilKind::*};
    match &operator.action {
        Action::Map(map) => match map.function {
            Cast(DType::Float32 | DType::Float64) => Some(LayerAction::Map(map.clone())),
            Cast(_) | Unrounded => None,
            _ => Some(LayerAction::Map(map.clone())),
        },
        Action::Stencil(
            it @ Stencil {
                kind: Smooth { .. } | Gradient { .. } | Weights { .. } | CompensatedWeights { .. },
                ..
            },
        ) => Some(LayerAction::Stencil(it.clone())),
        Action::Stencil(it @ Stencil { kind: Rolling { .. }, reaches })
            if reaches[0].before + reaches[0].after < SHORT_WINDOW =>
        {
            Some(LayerAction::Stencil(it.clone()))
        }
        _ => None,
    }
}

/// Some operators as one stencil of `base`, if they can be, and their margins cost less than their
/// boundaries.
fn joined(
    operators: &[Operator],
    base: usize,
    members: &[usize],
    layout: &Layout,
    copies: u32,
) -> Option<Stencil> {
    let (top, domain) = (&operators[*members.last()?], domain(operators, members));
    let layer = |&id: &usize| {
        let place = |input| members.binary_search(input).map_or(0, |place| place + 1);
        let inputs = operators[id].inputs.iter().map(place).collect();
        Some(Layer { action: action(&operators[id])?, inputs, dtype: operators[id].dtype })
    };
    let layers: Vec<_> = members.iter().map(layer).collect::<Option<_>>()?;

    // How far beyond a tile the input and each layer are wanted, on every axis.
    let none = (0..domain.rank()).map(|axis| Reach { axis, before: 0, after: 0, periodic: false });
    let mut margins = vec![none.collect::<Vec<_>>(); layers.len() + 1];
    let (mut waste, mut boundaries, mut axes) = (1.0f64, Vec::new(), BTreeSet::new());
    for (layer, &id) in layers.iter().zip(members).rev() {
        let mut margin = margins.pop()?;
        if operators[id].exchanges() {
            (operators[id].domain == *domain).then_some(())?;
            let wider =
                |it: &Reach| 1.0 + (it.before + it.after) as f64 / layout.cuts[it.axis].tile as f64;
            waste = waste.max(margin.iter().map(wider).product());
            boundaries.push(traffic::summarised(&operators[id], layout));
        }
        for &Reach { axis, before, after, periodic } in layer.reaches() {
            let own = &mut margin[axis];
            // A margin that has gone round an axis cannot meet an edge there.
            (periodic || !own.periodic).then_some(())?;
            *own = Reach { axis, before: own.before + before, after: own.after + after, periodic };
            axes.insert(axis);
        }
        for &input in &layer.inputs {
            for (all, own) in margins[input].iter_mut().zip(&margin) {
                (all.before, all.after) = (all.before.max(own.before), all.after.max(own.after));
                all.periodic |= own.periodic;
            }
        }
    }
    boundaries.pop();
    let saving = RIM * boundaries.iter().sum::<f64>() / f64::from(copies);
    let reaches = axes.iter().map(|&axis| margins[0][axis]).collect();
    let stencil = Stencil { kind: StencilKind::Stack(layers.into()), reaches };
    let (reads, input) = (stencil.reads(domain, &top.wanted), &operators[base]);
    let fits = input.wanted.contains(&reads) && traffic::has_room(&stencil.reaches, &reads, layout);
    (fits && axes.len() <= AXES && waste - 1.0 < saving).then_some(stencil)
}
