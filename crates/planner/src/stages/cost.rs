//! What it costs to compute an operator, to compute it again, and to store it.
//!
//! Costs are nanoseconds of one core, on each replica. They choose between plans with the same
//! bits, so they need only be roughly right.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{Action, DType, Function, Operator, Reach, Recur, StencilKind, Table};
use halocline_kernels::Named;

use super::{can_overflow, traffic};
use crate::graph::{Graph, Id};

/// To read, check and decode a byte.
const READ_BYTE: f64 = 0.3;
/// To hash, encode and write a byte.
const WRITE_BYTE: f64 = 1.0;
/// The orders, syncs and receipts of one more stage.
const STAGE: f64 = 2e7;
/// For each cell: a function of cells, or a gather from memory.
const MAP: f64 = 0.2;
/// The slow functions. Only a power of float32 uses vectors.
const HYPOT: f64 = 1.0;
const POWER_32: f64 = 10.0;
const POWER_64: f64 = 60.0;
/// A scan or a reduction.
const SCAN: f64 = 1.0;
/// A pass of `smooth`, a rolling window, or a derivative.
const PASS: f64 = 1.0;
/// One weight of a stencil.
const TAP: f64 = 0.25;
/// One term of a matrix product.
const TERM: f64 = 0.03;

/// One operator's costs, over all the cells that are wanted of it.
#[derive(Clone, Copy, Default)]
pub struct Costs {
    /// To compute it from its inputs.
    pub compute: f64,
    /// To end a stage with it.
    pub store: f64,
    /// To read it back.
    pub read: f64,
    /// The part of its inputs that a replica computes a second time, for the bricks' totals or
    /// boundaries.
    pub repeat: f64,
    /// The bytes of other bricks that it holds while one is made.
    pub held: u64,
    /// Whether it may be stored: it ends a step that is not elementwise, or is a user's program, or it follows one and has
    /// several users, each of which would otherwise compute it and all the elementwise steps before it.
    pub may_store: bool,
    /// Whether it has to be stored, whatever that costs.
    pub must_store: bool,
}

/// The costs of each operator, by its id.
pub struct Model(pub Vec<Costs>);

impl Model {
    pub fn new(graph: &Graph, operators: &BTreeMap<Id, Operator>, copies: u32) -> Self {
        let mut all = vec![Costs::default(); graph.operators.len()];
        let (mut users, mut follows_exchange) = (vec![0; all.len()], vec![false; all.len()]);
        for (&id, operator) in operators {
            operator
                .inputs
                .iter()
                .collect::<BTreeSet<_>>()
                .into_iter()
                .for_each(|&it| users[it] += 1);
            follows_exchange[id] =
                operator.exchanges() || operator.inputs.iter().any(|&it| follows_exchange[it]);
        }
        for (&id, operator) in operators {
            let is_shared = users[id] > 1 && follows_exchange[id];
            let bytes = operator.wanted.cells() as f64 * operator.dtype.size() as f64;
            all[id] = Costs {
                compute: operator.reads().cells() as f64 * each_cell(operator),
                store: STAGE + bytes * WRITE_BYTE,
                read: bytes * READ_BYTE,
                repeat: traffic::summarised(operator, graph.layout_of(id)) / f64::from(copies),
                held: traffic::held_bytes(operator, &graph.layout_of(id).cuts),
                may_store: operator.exchanges()
                    || operator.run().is_some()
                    || graph.endings.contains(&id)
                    || is_shared,
                must_store: can_overflow(operator, graph),
            };
        }
        Self(all)
    }
}

fn each_cell(operator: &Operator) -> f64 {
    match &operator.action {
        Action::Gather(gather) if matches!(gather.table, Table::Constant(..)) => MAP,
        Action::Read(_) | Action::Gather(_) => READ_BYTE * operator.dtype.size() as f64,
        Action::Map(map) => match (map.function, map.input) {
            (Function::Hypot, _) => HYPOT,
            (Function::Power, DType::Float32) => POWER_32,
            (Function::Power, _) => POWER_64,
            (Function::Named { name, .. }, _) => Named::find(&name).map_or(MAP, |it| it.cost),
            _ => MAP,
        },
        Action::Chain(_) => unreachable!("chains are made once stages are cut"),
        Action::Cascade(cascade) => MAP * cascade.layers.len() as f64,
        Action::Product(_) => TERM,
        Action::Run(run) | Action::Recur(Recur { run, .. }) => run.cost as f64,
        Action::Scan(_) | Action::Reduce(_) | Action::Lines(_) | Action::Blocks(_) => SCAN,
        Action::Stencil(stencil) => match &stencil.plain().kind {
            StencilKind::Smooth { .. } => {
                // Each sheet of tiles computes its own margin.
                let passes = stencil.reaches[0].before as f64;
                PASS * passes * (passes / 4.0).clamp(1.0, 2.0)
            }
            StencilKind::Rolling { .. } | StencilKind::Gradient { .. } | StencilKind::Fill => PASS,
            StencilKind::Interpolate { .. } => 2.0 * PASS,
            StencilKind::Stack(_) => unreachable!("stacks are made once stages are cut"),
            StencilKind::Joined(_) => unreachable!("a joined stencil is plain inside"),
            StencilKind::Run { run, .. } => PASS + run.cost as f64,
            StencilKind::Shift { .. } => MAP,
            StencilKind::Variance(_) => match stencil.reaches.split_last() {
                Some((last, others @ [_, ..])) => {
                    let cells = |reach: &Reach| (reach.before + 1 + reach.after) as f64;
                    2.0 * TAP * (others.iter().map(cells).product::<f64>() + cells(last))
                }
                _ => 3.0 * PASS,
            },
            StencilKind::Weights { weights, .. }
            | StencilKind::CompensatedWeights { weights, .. } => {
                TAP * weights.iter().filter(|&&weight| weight != 0.0).count() as f64
            }
        },
    }
}
