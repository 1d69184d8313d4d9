//! Each operator's part of a reuse key is frozen in `outlines.txt`, as a hash and an action a line.
//!
//! A key that changes loses stored work, and one that passes to another operator gives wrong cells.

use std::collections::BTreeSet;

use halocline_core::{
    Action, Compensation, DType, Edge, Fold, Function, LayerAction, LineKind, Missing, Operator,
    ReduceKind, Region, ScanKind, Statistic, StencilKind,
};
use serde::de::DeserializeOwned;

const FROZEN: &str = include_str!("outlines.txt");

#[test]
fn every_operator_keeps_a_key_of_its_own() {
    let mut keys = BTreeSet::new();
    for (frozen, action) in FROZEN.lines().map(|line| line.split_once(' ').unwrap()) {
        let cells = Region::from_iter([2..4, 0..8]);
        let operator = Operator {
            action: serde_json::from_str(action).expect(action),
            inputs: Vec::new(),
            dtype: DType::Float32,
            domain: cells.clone(),
            wanted: cells,
        };
        assert_eq!(operator.outline().to_string(), frozen, "{action}");
        assert!(keys.insert(frozen), "{action} has the key of another operator");
    }
}

#[test]
fn every_operator_has_a_frozen_key() {
    fn assert_frozen<T: DeserializeOwned>() {
        // Serde's message about an unknown variant lists the known ones, each between backticks.
        let message = serde_json::from_str::<T>("\"?\"").err().unwrap().to_string();
        let variants = Vec::from_iter(message.split('`').skip(3).step_by(2));
        assert!(!variants.is_empty(), "{message}");
        for variant in variants {
            assert!(FROZEN.contains(&format!("{variant:?}")), "add {variant} to outlines.txt");
        }
    }
    assert_frozen::<Action>();
    assert_frozen::<Function>();
    assert_frozen::<ScanKind>();
    assert_frozen::<StencilKind>();
    assert_frozen::<LayerAction>();
    assert_frozen::<LineKind>();
    assert_frozen::<Fold>();
    assert_frozen::<ReduceKind>();
    assert_frozen::<Statistic>();
    assert_frozen::<Missing>();
    assert_frozen::<Edge>();
    assert_frozen::<Compensation>();
}
