//! Long chains of stencils, and rolls.

use halocline_core::{Action, DType, Formula, Labels, Stored};
use halocline_kernels::CascadeKernel;
use halocline_planner::Source;
use serde_json::{Value, json};

use crate::{array, planned, stored};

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

/// The cells of all layers that are computed for each cell of a cascade's result.
fn work(formula: &Formula) -> f64 {
    let (root, layout) = (formula.root(), formula.layout.as_ref().unwrap());
    let Action::Cascade(cascade) = &root.action else { panic!("{:?} is no cascade", root.action) };
    let types = Vec::from_iter(root.inputs.iter().map(|&it| formula.operators[it].dtype));
    let first = root.wanted.with(0, 0..1);
    let work = |brick| {
        let needs = cascade.needs(&root.domain, &layout.clip(brick, &first).unwrap());
        CascadeKernel::new(cascade, &types, &root.domain, needs, false).work()
    };
    layout.bricks(&first).map(work).sum::<usize>() as f64 / first.cells() as f64
}

#[test]
fn fifty_turns_are_one_stage_that_computes_little_twice() {
    let [formula] = &formulas(filter(50))[..] else { panic!("there are several stages") };
    assert!(work(formula) < 2.0 * 500.0, "{}", work(formula));
}

/// The filter of gcm-filters, whose weights are made from five maps. A turn has 17 layers.
fn chebyshev(turns: usize, [y, x]: [u64; 2], chunks: [u64; 3]) -> Vec<Formula> {
    let (y, x, names) = (("y", y), ("x", x), ["u", "a", "b", "c", "d", "area"]);
    let mut sources = names.map(|name| array(name, DType::Float64, &[y, x]));
    let mut schema = array("u", DType::Float32, &[("time", 64), y, x]).schema;
    schema.chunks = chunks.into();
    sources[0] = stored("u", schema, Labels::default(), 64 << 20);
    let mut steps = names.map(|name| json!({"op": "open", "source": name})).to_vec();
    let mut then = |first: usize, step: Value| {
        steps.extend((first + 1 < steps.len()).then(|| json!({"op": "recall", "step": first})));
        steps.push(step);
        steps.len() - 1
    };
    let with = |op: &str, step: usize| json!({"op": op, "other": {"step": step}});
    let times = |by: f64| json!({"op": "multiply", "other": by});
    let roll = |dim: &str, by: i64| json!({"op": "roll", "dim": dim, "by": by});
    let weights = [("x", then(1, with("divide", 2))), ("y", then(3, with("divide", 4)))];
    let (mut before, mut now, mut sum) = (0, 0, 0);
    for _ in 0..turns {
        let known = then(now, json!({"op": "fillna", "value": 0}));
        let [east, north] = weights.map(|(dim, weight)| {
            let steps = [roll(dim, -1), with("subtract", known), with("multiply", weight)];
            let flux = steps.into_iter().fold(known, &mut then);
            [roll(dim, 1), with("subtract", flux)].into_iter().fold(flux, &mut then)
        });
        let steps =
            [with("add", north), with("divide", 5), with("subtract", now), with("add", before)];
        (before, now) = (now, steps.into_iter().fold(east, &mut then));
        sum = [times(0.5), with("add", sum)].into_iter().fold(now, &mut then);
    }
    planned(&sources, &steps.into()).unwrap().formulas
}

#[test]
fn a_long_filter_with_many_weights_computes_a_cell_two_or_three_times() {
    for (plane, chunks) in [([1080, 1440], [8, 256, 512]), ([2400, 3600], [1, 2400, 3600])] {
        for (turns, most) in [(25, 1.3), (50, 1.6), (100, 2.2), (150, 2.8)] {
            let work: f64 = chebyshev(turns, plane, chunks).iter().map(work).sum();
            let times = work / (17 * turns) as f64;
            assert!(times < most, "{turns} turns on {plane:?}: {times}");
        }
    }
}

#[test]
fn a_chain_that_keeps_one_value_is_cut_sooner_than_one_that_keeps_two() {
    assert_eq!(formulas(filter(130)).len(), 1);
    let mut steps = filter(130);
    steps.iter_mut().filter(|it| it["op"] == "subtract").for_each(|it| it["other"] = 1.into());
    let formulas = formulas(steps);
    let work: f64 = formulas.iter().map(work).sum();
    assert!(formulas.len() > 1 && work < 1.5 * 1300.0, "{work} in {} stages", formulas.len());
}

#[test]
fn further_turns_cost_no_more_than_in_proportion() {
    let formulas = formulas(filter(360));
    assert!(formulas.len() <= 9, "{} stages", formulas.len());
    let work: f64 = formulas.iter().map(work).sum();
    assert!(work < 3.0 * 3600.0, "{work}");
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
