//! Stencils whose halos are thick move to bricks that suit them, and all others stay.

use halocline_core::{Action, DType, Formula, Labels, Layout, Links, Schema};
use halocline_planner::{Setting, Source, plan_while};
use serde_json::{Value, json};

use crate::{planned, stored};

/// As a cluster of 12 nodes would store it.
fn ocean(shape: [u64; 4], chunks: [u64; 4]) -> [Source; 1] {
    let dims = ["time", "depth", "lat", "lon"].map(String::from).to_vec();
    let schema = Schema::new(dims, DType::Float32, &shape, chunks.into()).unwrap();
    let brick_bytes = (schema.bytes() / 72).clamp(4 << 20, 64 << 20);
    [stored("sea", schema, Labels::default(), brick_bytes)]
}

fn deep() -> [Source; 1] {
    ocean([128, 50, 192, 320], [8, 50, 192, 320])
}

fn smooth(passes: u32) -> Value {
    json!({"op": "smooth", "dims": ["lat", "lon"], "periodic": ["lon"], "passes": passes})
}

fn rolling(window: u64) -> Value {
    json!({"op": "rolling", "dim": "time", "window": window, "fold": "mean"})
}

fn stages(sources: &[Source], steps: Value) -> Vec<Formula> {
    planned(sources, &steps).unwrap().formulas
}

fn brick(layout: &Layout) -> Vec<u64> {
    layout.cuts.iter().map(|cut| cut.brick).collect()
}

fn stencils(formula: &Formula) -> usize {
    formula.operators.iter().filter(|it| matches!(it.action, Action::Stencil(_))).count()
}

#[test]
fn many_passes_over_a_deep_array_take_one_stage_of_whole_planes() {
    for passes in [2, 10, 50, 200] {
        let steps = json!([smooth(passes), {"op": "open", "source": "sea"}, {"op": "subtract", "other": {"step": 0}}]);
        let [stage] = &stages(&deep(), steps)[..] else { panic!("{passes} passes take more") };
        assert_eq!(brick(stage.layout.as_ref().unwrap()), [32, 4, 192, 320]);
        assert_eq!(stage.tables().len(), 1);
    }
}

#[test]
fn a_plane_that_is_too_large_for_a_brick_is_cut_nearly_square() {
    let lab = ocean([20_000, 50, 2160, 4640], [1, 50, 1080, 928]);
    let [stage] = &stages(&lab, json!([smooth(50)]))[..] else { panic!() };
    let layout = stage.layout.as_ref().unwrap();
    assert_eq!(brick(layout), [32, 2, 544, 464]);
    assert!(stage.makes_own_margins(1, layout));
}

#[test]
fn thin_halos_and_single_days_stay_on_their_grid() {
    let maps = ocean([64, 1, 1800, 3600], [1, 1, 1800, 3600]);
    let long = ocean([20_000, 1, 80, 256], [1, 1, 40, 52]);
    let day = json!({"op": "isel", "ranges": {"time": 5}});
    for (source, steps) in [
        (deep(), json!([smooth(1)])),
        (deep(), json!([smooth(10), day])),
        (maps, json!([smooth(10)])),
        (long, json!([rolling(365)])),
    ] {
        assert!(stages(&source, steps.clone()).iter().all(|it| it.layout.is_none()), "{steps}");
    }
}

#[test]
fn a_scan_below_a_thick_stencil_stays_on_its_grid() {
    let steps = json!([{"op": "ffill", "dim": "time"}, smooth(10)]);
    let [fill, smoothing] = &stages(&deep(), steps)[..] else { panic!() };
    assert!(fill.layout.is_none() && stencils(fill) == 0 && smoothing.layout.is_some());
}

#[test]
fn no_window_is_refused_for_its_halo_and_the_longest_have_one_plan() {
    for source in [
        ocean([21_900, 1, 180, 240], [365, 1, 180, 240]),
        ocean([753_888, 1, 721, 1440], [24, 1, 721, 1440]),
        ocean([20_000, 50, 2160, 4640], [1, 50, 1080, 928]),
    ] {
        let days = source[0].schema.region.len(0);
        for window in [7, 365, 3650, 16_384, days] {
            let all = stages(&source, json!([rolling(window)]));
            assert!(all.len() <= 2 && all.iter().map(stencils).sum::<usize>() == 1);
            let shift = json!({"op": "shift", "dim": "time", "by": window});
            assert!(matches!(&stages(&source, json!([shift]))[..], [it] if it.layout.is_none()));
        }
        let ends = json!({"op": "shift", "dim": "time", "by": i64::MIN});
        assert_eq!(stages(&source, json!([ends])).len(), 1);
        let [half, all] = [days / 2, days].map(|it| stages(&source, json!([rolling(it)])));
        assert_eq!((&half[0], &half[1].layout), (&all[0], &all[1].layout));
    }
}

#[test]
fn a_box_filter_with_counts_is_one_stencil_on_its_own_grid() {
    let sum = |dim| json!({"op": "rolling", "dim": dim, "window": 11, "center": true, "fold": "sum", "min_periods": 1});
    let steps = json!([
        {"op": "astype", "dtype": "float64"}, sum("lat"), {"op": "fillna", "value": 0}, sum("lon"),
        {"op": "open", "source": "sea"}, {"op": "notnull"}, sum("lat"), sum("lon"),
        {"op": "divide", "other": {"step": 3}}, {"op": "astype", "dtype": "float32"},
    ]);
    let [stage] = &stages(&ocean([64, 1, 1800, 3600], [1, 1, 1800, 3600]), steps)[..] else {
        panic!()
    };
    assert_eq!((stencils(stage), &stage.layout), (1, &None));
}

#[test]
fn slow_links_keep_a_few_passes_in_place_and_parity_moves_even_one() {
    // Whether it moves on slow links, on middling ones and on fast ones.
    for (source, passes, is_striped, moves) in [
        (deep(), 1, false, [false; 3]),
        (deep(), 2, false, [false, true, true]),
        (deep(), 3, false, [false, true, true]),
        (deep(), 10, false, [true; 3]),
        (deep(), 1, true, [true; 3]),
    ] {
        let steps: Vec<_> = serde_json::from_value(json!([smooth(passes)])).unwrap();
        let plan = |links| {
            let striped = is_striped.then_some(0).into_iter().collect();
            let setting = Setting { copies: 3, links, striped };
            plan_while(&source, &steps, &setting, &[], &|| true).unwrap()
        };
        let (usual, timed) = (plan(None), Links::ALL.map(|links| plan(Some(links))));
        assert_eq!(timed.each_ref().map(|it| it.formulas[0].layout.is_some()), moves, "{passes}");
        assert_eq!(usual.depends_on_links, timed.iter().any(|it| it.formulas != usual.formulas));
    }
}
