//! Long chains of stencils, and rolls.

use halocline_core::{Action, DType, Formula, Stored};
use halocline_planner::Source;
use serde_json::{Value, json};

use crate::{array, planned};

fn ocean() -> Vec<Source> {
    let (y, x) = (("y", 2400), ("x", 3600));
    let field = |name| array(name, DType::Float32, &[("time", 365), y, x]);
    vec![field("u"), field("v"), array("area", DType::Float64, &[y, x])]
}

/// Each turn takes the two before it. The first three steps open `u`, `v` and `area`.
fn filter(turns: usize) -> Vec<Value> {
    let open = |name| json!({"op": "open", "source": name});
    let (mut steps, mut before, mut now) = (["u", "v", "area"].map(open).to_vec(), 1, 0);
    for _ in 0..turns {
        steps.push(json!({"op": "recall", "step": now}));
        for (dim, by) in [("x", 1), ("x", -1), ("y", 1), ("y", -1)] {
            let other = json!({"step": steps.len() - 1});
            steps.push(json!({"op": "roll", "dim": dim, "by": by}));
            steps.push(json!({"op": "add", "other": other}));
        }
        steps.push(json!({"op": "divide", "other": {"step": 2}}));
        steps.push(json!({"op": "subtract", "other": {"step": before}}));
        (before, now) = (now, steps.len() - 1);
    }
    steps
}

fn formulas(steps: Vec<Value>) -> Vec<Formula> {
    planned(&ocean(), &steps.into()).unwrap().formulas
}

/// The cells of all layers that are computed for each cell of a cascade's result, in a middle brick.
fn work(formula: &Formula) -> f64 {
    let (root, layout) = (formula.root(), formula.layout.as_ref().unwrap());
    let Action::Cascade(cascade) = &root.action else { panic!("{:?} is no cascade", root.action) };
    let frames = |brick| {
        let cells = layout.clip(brick, &root.wanted).unwrap();
        cascade.frames(&root.domain, &cells).iter().map(|it| it.cells()).sum::<u64>()
    };
    let first = root.wanted.with(0, 0..layout.cuts[0].brick);
    let cells: u64 = layout.bricks(&first).map(frames).sum();
    (cells * cascade.layers.len() as u64) as f64 / first.cells() as f64
}

#[test]
fn fifty_turns_are_one_stage_that_computes_little_twice() {
    let [formula] = &formulas(filter(50))[..] else { panic!("there are several stages") };
    assert!(work(formula) < 2.0 * 500.0, "{}", work(formula));
}

#[test]
fn further_turns_cost_no_more_than_in_proportion() {
    let formulas = formulas(filter(360));
    assert!(formulas.len() <= 9, "{} stages", formulas.len());
    let work: f64 = formulas.iter().map(work).sum();
    assert!(work < 6.0 * 3600.0, "{work}");
}

#[test]
fn a_chain_under_a_move_is_stored_once() {
    let mut steps = filter(20);
    steps.push(json!({"op": "transpose", "dims": ["x", "y", "time"]}));
    assert_eq!(formulas(steps).len(), 2);
}

#[test]
fn a_chain_stays_on_one_grid_whichever_operand_comes_first() {
    let cut = json!({"op": "isel", "ranges": {"x": {"start": 1, "stop": -1}}});
    let day = json!({"op": "isel", "ranges": {"time": 7}});
    let mut steps = vec![day, cut.clone(), json!({"op": "open", "source": "area"}), cut];
    let mut now = 1;
    for _ in 0..30 {
        let first = steps.len();
        steps.extend([
            json!({"op": "recall", "step": 3}),
            json!({"op": "multiply", "other": {"step": now}}),
            json!({"op": "roll", "dim": "x", "by": 1}),
            json!({"op": "recall", "step": now}),
            json!({"op": "add", "other": {"step": first + 2}}),
        ]);
        now = steps.len() - 1;
    }
    assert!(formulas(steps).len() <= 2);
}

#[test]
fn a_cut_axis_cannot_wrap_round_after_its_cells_have_moved() {
    let cut = json!({"op": "isel", "ranges": {"x": {"start": 2, "stop": 1002}}});
    let wrap = json!({"op": "rolling", "dim": "x", "window": 3, "fold": "mean", "periodic": true});
    let roll = json!({"op": "roll", "dim": "x", "by": 1});
    let coarsen = json!({"op": "coarsen", "windows": {"x": 2}, "fold": "mean"});
    for step in [roll, coarsen] {
        let twice = json!({"op": "add", "other": {"step": 1}});
        let refusal = planned(&ocean(), &json!([cut, step, twice, wrap])).unwrap_err();
        assert!(refusal.message.contains("a selection has cut it"), "{refusal}");
    }
}

#[test]
fn a_long_formula_for_a_vectors_other_component_moves_to_the_first_ones_grid() {
    let dims = [("face", 2), ("y", 90), ("x", 90)];
    let sources = ["u", "v"].map(|name| array(name, DType::Float32, &dims));
    let mut steps = vec![json!({"op": "open", "source": "v"})];
    steps.extend((1..70).map(|it| json!({"op": "add", "other": it})));
    let links = json!([{"x": [null, [1, "y", false]]}, {"y": [[0, "x", false], null]}]);
    let faces = json!({"dim": "face", "y": {"center": "y"}, "x": {"center": "x"}, "links": links});
    let seams = json!({"grid": {"faces": faces}, "component": "x", "other": {"step": 69}});
    steps.push(json!({"op": "open", "source": "u"}));
    steps.push(json!({"op": "shift", "dim": "x", "by": -1, "seams": seams}));
    for formula in planned(&sources, &steps.into()).unwrap().formulas {
        assert!(formula.reads().iter().all(|it| *it != Stored::Source(1 - formula.grid)));
    }
}

#[test]
fn a_short_roll_is_a_halo_unless_its_cells_move_anyway() {
    let roll = |by: i64| json!({"op": "roll", "dim": "x", "by": by});
    let is_moved = |steps| matches!(&formulas(steps)[..], [only] if only.layout.is_some());
    for by in [1, -8, 3599] {
        assert!(matches!(&formulas(vec![roll(by)])[..], [only] if only.layout.is_none()));
    }
    assert!(is_moved(vec![roll(9)]));
    assert!(is_moved(vec![roll(1), json!({"op": "transpose", "dims": ["x", "y", "time"]})]));
}
