//! Arithmetic on *partials*, which are the totals and carries of scans and reductions.

use halocline_core::{Action, BrickId, DType, Reduce, ReduceKind};
use halocline_kernels::Reducer;

use crate::{
    wire::{Partial, Term},
    worker::{balance::proof, context::Context, plan::FormulaPlan},
};

/// The kernel of a reduction.
pub fn reducer(plan: &FormulaPlan, operator: usize, reduce: &Reduce) -> Reducer {
    let (input, chunk) =
        (plan.formula().input_of(operator).dtype, plan.layout().cuts[reduce.axis].chunk);
    Reducer::new(reduce, input, chunk, plan.operator(operator).domain.0[reduce.axis].start)
}

/// Joins two totals, or a carry and a total.
pub fn join(
    context: &Context,
    plan: &FormulaPlan,
    operator: usize,
    earlier: Partial,
    later: Partial,
) -> Partial {
    assert_eq!(earlier.lanes.len(), later.lanes.len(), "a column's partials have the same lanes");
    let pairs = earlier.lanes.iter().zip(&later.lanes);
    let lanes = match &plan.operator(operator).action {
        Action::Reduce(reduce) => {
            let reducer = reducer(plan, operator, reduce);
            pairs.map(|(a, b)| context.computed("sum", reducer.combine(a, b))).collect()
        }
        _ => {
            let scanner = halocline_pass::scanner(plan.formula(), plan.layout(), operator);
            pairs.map(|(a, b)| context.computed("sum", scanner.combine(a, b))).collect()
        }
    };
    let proof = earlier.proof.wrapping_add(later.proof);
    Partial { proof, rounds: earlier.rounds.max(later.rounds), ..Partial::of(lanes) }
}

/// A brick's total, with the proof that the balance will check.
pub fn with_proof(operator: usize, brick: BrickId, total: Partial) -> Partial {
    Partial { proof: proof(operator, brick, total.hash), ..total }
}

/// The type that most of a partial's bytes have. It affects only how well they compress.
pub fn dtype(plan: &FormulaPlan, operator: usize, term: Term) -> DType {
    let this = plan.operator(operator);
    match (&this.action, term) {
        (_, Term::Results(_)) => this.dtype,
        (Action::Reduce(Reduce { fold: ReduceKind::Min | ReduceKind::Max, .. }), _) => this.dtype,
        (Action::Scan(scan), _) if !scan.kind.only_moves() => DType::Float64,
        (Action::Reduce(_), _) => DType::Float64,
        (Action::Recur(recur), _) => match recur.state_bytes % 8 {
            0 => DType::Float64,
            4 => DType::Float32,
            _ => DType::UInt8,
        },
        _ => this.dtype,
    }
}
