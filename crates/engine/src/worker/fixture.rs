//! Plans and inputs for the worker's unit tests.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{
    Action, DType, Formula, Layout, Missing, Operator, Scan, ScanKind, Schema, Stored,
};

use super::plan::{FormulaPlan, StagePlan};

/// An array of floats whose first axis is time.
pub fn schema(shape: &[u64], chunks: &[u64]) -> Schema {
    let dims = ["time", "y", "x"][..shape.len()].iter().map(|&dim| dim.into()).collect();
    Schema::new(dims, DType::Float32, shape, chunks.to_vec()).unwrap()
}

pub fn cumsum(axis: usize, reverse: bool) -> Scan {
    let kind = ScanKind::Sum { missing: Missing::Skip, output: DType::Float32, resets: false };
    Scan { kind, axis, reverse }
}

/// The plan that reads a whole array as operator 0, and puts it through a chain of others.
pub fn plan(schema: &Schema, brick_bytes: u64, chain: Vec<Action>) -> Arc<FormulaPlan> {
    let actions = [Action::Read(Stored::Source(0))].into_iter().chain(chain);
    let operators = actions.enumerate().map(|(position, action)| Operator {
        action,
        inputs: position.checked_sub(1).into_iter().collect(),
        dtype: schema.dtype,
        domain: schema.region.clone(),
        wanted: schema.region.clone(),
    });
    let stage = Formula { grid: 0, layout: None, operators: operators.collect() }.into();
    let stage = StagePlan::new(stage, Layout::choose(schema, brick_bytes, 1), 0, 0);
    Arc::new(FormulaPlan::new(Arc::new(stage), BTreeMap::new()).unwrap())
}
