//! Joining a formula's small stencils into stacks, each of which has one exchange.
//!
//! A stencil's rim costs a pass through all that is below it, and that pass fetches halos of its own.
//! In a stack, each tile computes a margin of the lower stencils instead, from a wider halo.

use std::collections::BTreeSet;

use halocline_core::{
    Action, DType, Function, Layer, LayerAction, Layout, Node, Reach, Region, Stencil, StencilKind,
};

use super::traffic;

/// The most axes that a stack reaches along. With more, most of a brick's halos are corners.
const AXES: usize = 2;
/// What a rim costs, for each unit that its layers' own cells do: it reads and sends as well.
const RIM: f64 = 1.5;

/// Replaces some nodes with stacks. `steps` has each node's step, and then those of any layers.
pub fn stack(nodes: &mut Vec<Node>, steps: &mut Vec<usize>, layout: &Layout, copies: u32) {
    let mut top = nodes.len();
    while top > 0 {
        top -= 1;
        let Some((base, members, stencil)) = tallest(nodes, top, layout, copies) else { continue };
        (nodes[top].action, nodes[top].inputs) = (Action::Stencil(stencil), vec![base]);
        nodes[top].domain = domain(nodes, &members).clone();
        for &gone in members.iter().rev().skip(1) {
            nodes.remove(gone);
            let step = steps.remove(gone);
            steps.push(step);
            let inputs = nodes.iter_mut().flat_map(|node| &mut node.inputs);
            inputs.for_each(|input| *input -= usize::from(*input > gone));
            top -= 1;
        }
    }
}

/// The domain of the lowest stencil among some nodes.
fn domain<'a>(nodes: &'a [Node], members: &[usize]) -> &'a Region {
    let mut members = members.iter().map(|&id| &nodes[id]);
    &members.find(|node| node.exchanges()).expect("a stack has a stencil").domain
}

/// The input, the nodes and the stencil of the tallest stack that ends at a node and saves work.
fn tallest(
    nodes: &[Node],
    top: usize,
    layout: &Layout,
    copies: u32,
) -> Option<(usize, Vec<usize>, Stencil)> {
    let (mut members, mut open, mut best) = (Vec::new(), BTreeSet::from([top]), None);
    let (mut stencils, mut most) = (0, 1);
    while let Some(id) = open.pop_last() {
        let mut users = (id..nodes.len()).filter(|&user| nodes[user].inputs.contains(&id));
        if action(&nodes[id]).is_none() || !(id == top || users.all(|it| members.contains(&it))) {
            break;
        }
        members.insert(0, id);
        open.extend(&nodes[id].inputs);
        stencils += usize::from(nodes[id].exchanges());
        if let (Some(&base), 1, true) = (open.first(), open.len(), stencils > most) {
            let Some(stencil) = joined(nodes, base, &members, layout, copies) else { break };
            (best, most) = (Some((base, members.clone(), stencil)), stencils);
        }
    }
    best
}

/// What a node would do as a layer, unless it can fail, counts on whole tiles or passes on packings.
fn action(node: &Node) -> Option<LayerAction> {
    use {Function::*, StencilKind::*};
    match &node.action {
        Action::Map(map) => match map.function {
            Cast(DType::Float32 | DType::Float64) => Some(LayerAction::Map(map.clone())),
            Cast(_) | Where | FillNa => None,
            _ => Some(LayerAction::Map(map.clone())),
        },
        Action::Stencil(
            it @ Stencil {
                kind: Smooth { .. } | Gradient { .. } | Weights { .. } | CompensatedWeights { .. },
                ..
            },
        ) => Some(LayerAction::Stencil(it.clone())),
        _ => None,
    }
}

/// Some nodes as one stencil of `base`, if they can be, and their margins cost less than their rims.
fn joined(
    nodes: &[Node],
    base: usize,
    members: &[usize],
    layout: &Layout,
    copies: u32,
) -> Option<Stencil> {
    let (top, domain) = (&nodes[*members.last()?], domain(nodes, members));
    let layer = |&id: &usize| {
        let place = |input| members.binary_search(input).map_or(0, |place| place + 1);
        let inputs = nodes[id].inputs.iter().map(place).collect();
        Some(Layer { action: action(&nodes[id])?, inputs, dtype: nodes[id].dtype })
    };
    let layers: Vec<_> = members.iter().map(layer).collect::<Option<_>>()?;

    // How far beyond a tile the input and each layer are wanted, on every axis.
    let none = (0..domain.rank()).map(|axis| Reach { axis, before: 0, after: 0, periodic: false });
    let mut margins = vec![none.collect::<Vec<_>>(); layers.len() + 1];
    let (mut waste, mut rims, mut axes) = (1.0f64, Vec::new(), BTreeSet::new());
    for (layer, &id) in layers.iter().zip(members).rev() {
        let mut margin = margins.pop()?;
        if nodes[id].exchanges() {
            (nodes[id].domain == *domain).then_some(())?;
            let wider =
                |it: &Reach| 1.0 + (it.before + it.after) as f64 / layout.cuts[it.axis].tile as f64;
            waste = waste.max(margin.iter().map(wider).product());
            rims.push(traffic::summarised(&nodes[id], layout));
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
    rims.pop();
    let saving = RIM * rims.iter().sum::<f64>() / f64::from(copies);
    let reaches = axes.iter().map(|&axis| margins[0][axis]).collect();
    let stencil = Stencil { kind: StencilKind::Stack(layers.into()), reaches };
    let (reads, input) = (stencil.reads(domain, &top.wanted), &nodes[base]);
    let fits = input.wanted.contains(&reads) && traffic::has_room(&stencil.reaches, &reads, layout);
    (fits && axes.len() <= AXES && waste - 1.0 < saving).then_some(stencil)
}
