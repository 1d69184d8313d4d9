//! All that one brick of any stage holds is bounded, and plans are cut rather than refused.

use halocline_core::{Action, DType, Formula, Gather, Layout, Stored, Table};
use halocline_planner::Source;
use serde_json::{Value, json};

use crate::{array, planned};

/// The most MiB that the middle brick of any stage holds in halos and carries, and in tables' tiles.
fn held(sources: &[Source], steps: Value) -> (u64, u64) {
    let formulas = planned(sources, &steps).unwrap().formulas;
    let layout = |it: &Formula| it.layout.as_deref().unwrap_or(&sources[it.grid].layout).clone();
    let mut most = (0, 0);
    for formula in &formulas {
        let (own, mut exchanged, mut taken) = (layout(formula), 0, 0);
        let positions = own.positions(&formula.root().wanted).0;
        let middle = Vec::from_iter(positions.iter().map(|it| (it.start + it.end - 1) / 2));
        for operator in &formula.operators {
            let Some(cells) = own.clip(own.brick_at(&middle), &operator.wanted) else { continue };
            let size = operator.dtype.size() as u64;
            match &operator.action {
                Action::Scan(scan) => exchanged += 8 * cells.cells() / cells.len(scan.axis),
                Action::Stencil(stencil) => {
                    let outer = stencil.window(&operator.domain, &cells).outer;
                    exchanged += size * (outer.cells() - cells.cells());
                }
                Action::Gather(gather @ Gather { table: Table::Stored(table), .. }) => {
                    let (table, all) = match *table {
                        Stored::Source(it) => {
                            (sources[it].layout.clone(), &sources[it].schema.region)
                        }
                        Stored::Stage(it) => (layout(&formulas[it]), &formulas[it].root().wanted),
                    };
                    let wanted = gather.taken(&cells);
                    for brick in table.bricks(&wanted.bounds) {
                        let [whole, part] = [all, &wanted.bounds]
                            .map(|it| table.tiling(&table.clip(brick, it).unwrap()));
                        taken += size * wanted.tiles(&part).len() as u64 * whole.largest_tile();
                    }
                }
                _ => {}
            }
        }
        most = (most.0.max(exchanged >> 20), most.1.max(taken >> 20));
    }
    most
}

fn sst(dtype: DType, [time, lat, lon]: [u64; 3]) -> Source {
    array("sst", dtype, &[("time", time), ("lat", lat), ("lon", lon)])
}

fn rolling(window: u64) -> Value {
    json!({"op": "rolling", "dim": "time", "window": window, "fold": "max"})
}

#[test]
fn windows_hold_little_however_many_or_wide_they_are() {
    let sources = [sst(DType::Float32, [40_000, 64, 64])];
    assert!(held(&sources, json!([rolling(16_384)])).0 <= 128);
    let mut steps = vec![json!({"op": "open", "source": "sst"})];
    for nth in 0..8 {
        let add = json!({"op": "add", "other": {"step": 3 * nth}});
        steps.extend([steps[0].clone(), rolling(3000 + 100 * nth), add]);
    }
    assert!(held(&sources, steps.into()).0 <= 64);
}

#[test]
fn a_scan_is_planned_however_large_its_carry_is() {
    let dims = [("time", 256), ("member", 8), ("depth", 64), ("lat", 32), ("lon", 32)];
    let mut source = array("x", DType::Int8, &dims);
    source.schema.chunks = vec![8, 1, 8, 32, 32];
    source.layout = Layout::choose(&source.schema, 64 << 20, 20);
    assert!(held(&[source], json!([{"op": "cumsum", "dim": "member"}])).0 <= 64);
}

#[test]
fn a_sum_of_many_arrays_takes_little_of_them_at_once() {
    let named = |nth| Source { name: format!("{nth}"), ..sst(DType::Float32, [3653, 180, 360]) };
    let mut steps = vec![json!({"op": "open", "source": "0"})];
    for nth in 1..16 {
        steps.push(json!({"op": "open", "source": format!("{nth}")}));
        steps.push(json!({"op": "add", "other": {"step": 2 * nth - 2}}));
    }
    assert!(held(&Vec::from_iter((0..16).map(named)), steps.into()).1 <= 256);
}

#[test]
fn a_fine_array_can_be_interpolated_to_meet_a_coarse_one() {
    let coarse = Source { name: "coarse".into(), ..sst(DType::Float32, [3653, 36, 72]) };
    let interp = |dim: &str, len: u32| {
        let data = Vec::from_iter((1..len).step_by(20).map(|x| f64::from(x) + 0.5));
        json!({"op": "interp", "coords": [{"name": dim, "dims": [dim], "dtype": "float64", "data": data}]})
    };
    let steps = json!([
        interp("lat", 720), interp("lon", 1440), {"op": "drop_vars", "names": ["lat", "lon"]},
        {"op": "open", "source": "coarse"}, {"op": "subtract", "other": {"step": 2}},
    ]);
    assert!(held(&[sst(DType::Float32, [3653, 720, 1440]), coarse], steps).1 <= 384);
}

#[test]
fn lines_are_sized_by_the_tables_that_they_really_take() {
    let thin = |dim| json!({"op": "stride", "dim": dim, "by": 10});
    let trend = json!([thin("lat"), thin("lon"), {"op": "polyfit", "dim": "time", "deg": 1}]);
    assert!(held(&[sst(DType::Float32, [5479, 180, 360])], trend).1 <= 288);
    // A pass keeps no more than 288 MiB of a table, and otherwise reads it for each of its own tiles.
    for days in (8000..20_000).step_by(500) {
        let first = json!([{"op": "greater", "other": 290}, {"op": "argmax", "dim": "time"}]);
        let taken = held(&[sst(DType::Float64, [days, 64, 256])], first).1;
        assert!(taken <= 288, "{taken} MiB for {days} days");
    }
}

#[test]
fn a_brick_of_pools_takes_little_however_they_are_scattered() {
    let thin = |dim| json!({"op": "stride", "dim": dim, "by": 3});
    for (shape, window) in [([30, 40], 31), ([180, 360], 1), ([180, 360], 5), ([360, 720], 1)] {
        let sources = [sst(DType::Float32, [10_958, shape[0], shape[1]])];
        let dims = ["time", "lat", "lon"];
        let by_day = json!({
            "op": "quantile", "q": [0.5], "dims": dims, "by": "time.dayofyear", "window": window,
        });
        for steps in [json!([by_day]), json!([thin("lat"), thin("lon"), by_day])] {
            let taken = held(&sources, steps.clone()).1;
            assert!(taken <= 384, "{taken} MiB for {steps} on {shape:?}");
        }
    }
}

#[test]
fn smoothings_that_are_written_with_roll_do_not_multiply() {
    let mut steps = vec![json!({"op": "open", "source": "sst"})];
    for _ in 0..19 {
        let start = steps.len() - 1;
        for (dim, by) in [("lon", 1), ("lon", -1), ("lat", 1), ("lat", -1)] {
            let add = json!({"op": "add", "other": {"step": steps.len() - 1}});
            let roll = json!({"op": "roll", "dim": dim, "by": by});
            steps.extend([json!({"op": "recall", "step": start}), roll, add]);
        }
        steps.push(json!({"op": "divide", "other": 5}));
        planned(&[sst(DType::Float32, [2, 18, 36])], &steps.clone().into()).unwrap();
    }
}

#[test]
fn values_in_a_plan_can_be_interpolated_along_every_dimension() {
    let dims = ["a", "b", "c", "d"];
    let mut steps = vec![
        json!({"op": "values", "dims": dims, "shape": [2, 2, 2, 2], "dtype": "float64", "data": vec![1; 16]}),
        json!({"op": "subtract", "other": 1}),
    ];
    let between = |dim| json!({"name": dim, "dims": [dim], "dtype": "float64", "data": [0.5]});
    steps.extend(dims.map(|dim| json!({"op": "interp", "coords": [between(dim)]})));
    steps.extend([
        json!({"op": "open", "source": "sst"}),
        json!({"op": "add", "other": {"step": 5}}),
    ]);
    planned(&[sst(DType::Float32, [2, 2, 2])], &steps.into()).unwrap();
}

#[test]
fn a_histogram_of_many_short_rows_stores_little() {
    let sources = [array("argo", DType::Float32, &[("profile", 180_000), ("level", 96)])];
    let key = |dim| json!({"of": {"step": 0}, "dim": dim, "edges": Vec::from_iter(0..101)});
    let steps =
        json!([{"op": "abs"}, {"op": "bins", "fold": "count", "keys": [key("T"), key("S")]}]);
    let formulas = planned(&sources, &steps).unwrap().formulas;
    assert!(formulas.iter().all(|it| it.root().wanted.cells() < 1 << 20));
}
