//! Stages with layouts of their own take little at a time, however large their sources are.

use halocline_core::{Action, DType, Gather, Layout, Operator, Region, Stored, TILE_CELLS, Table};
use halocline_planner::Source;
use serde_json::{Value, json};

use crate::{array, planned};

/// A plan's stages on 40 years of hours, and the most MiB of tiles that one of its first bricks takes.
fn stages_and_take(step: &Value) -> (usize, u64) {
    let sources = [array("sst", DType::Float32, &[("time", 350_640), ("lat", 720), ("lon", 1440)])];
    stages_and_take_on(&sources, &json!([step]))
}

fn stages_and_take_on(sources: &[Source], steps: &Value) -> (usize, u64) {
    let formulas = planned(sources, steps).unwrap().formulas;
    let layout = |stage: usize| formulas[stage].layout.as_deref().unwrap();
    let mut most = 0;
    for (stage, formula) in formulas.iter().enumerate() {
        let (own, output) = (layout(stage), &formula.root().wanted);
        let first = own.bricks(output).next().unwrap();
        assert!(own.tiling(&own.clip(first, output).unwrap()).largest_tile() <= TILE_CELLS);
        let mut bytes = 0;
        for operator in &formula.operators {
            let Action::Gather(gather @ Gather { table: Table::Stored(table), .. }) =
                &operator.action
            else {
                continue;
            };
            let (table, cells) = match *table {
                Stored::Source(_) => (&sources[0].layout, &sources[0].schema.region),
                Stored::Stage(stage) => (layout(stage), &formulas[stage].root().wanted),
            };
            let taken = gather.taken(&own.clip(first, &operator.wanted).unwrap());
            let fetched = table.bricks(&taken.bounds).map(|brick| {
                let [whole, part] = [cells, &taken.bounds].map(|it| table.clip(brick, it).unwrap());
                let tiles =
                    if taken.meets(&part) { taken.tiles(&table.tiling(&part)).len() } else { 0 };
                tiles as u64 * table.tiling(&whole).largest_tile()
            });
            bytes += fetched.sum::<u64>() * operator.dtype.size() as u64;
        }
        most = most.max(bytes);
    }
    (formulas.len(), most >> 20)
}

#[test]
fn a_brick_takes_a_bounded_part_of_a_long_archive() {
    let spread = |len: u64| Vec::from_iter((0..200).map(|x| x * 37 % len));
    for (step, due) in [
        (json!({"op": "stride", "dim": "time", "by": 100}), 1),
        (json!({"op": "transpose", "dims": ["lon", "lat", "time"]}), 1),
        (
            json!({"op": "take", "indices": {"lat": spread(720), "lon": spread(1440)}, "points": "at"}),
            1,
        ),
        (json!({"op": "quantile", "q": [0.9], "dims": ["lat", "lon"]}), 2),
        // These first store the source with narrower tiles.
        (json!({"op": "quantile", "q": [0.9], "by": "time.dayofyear", "window": 11}), 3),
        (json!({"op": "argmax", "dim": "time"}), 3),
    ] {
        let (stages, mebibytes) = stages_and_take(&step);
        assert!(
            stages == due && mebibytes <= 256,
            "{stages} stages, {mebibytes} MiB: {}",
            step["op"]
        );
    }
}

#[test]
fn joined_lists_of_points_take_a_bounded_part_together() {
    let lengths = [("time", 101), ("depth", 31), ("lat", 181), ("lon", 199)];
    let mut steps = Vec::new();
    for track in 0..60 {
        let places = |len: u64| Vec::from_iter((0..300).map(|x| (x + track) * (x + 37) % len));
        let indices = Value::from_iter(lengths.map(|(dim, len)| (dim, places(len))));
        steps.push(json!({"op": "open", "source": "sst", "version": 1}));
        steps.push(json!({"op": "take", "indices": indices, "points": "obs"}));
    }
    let others = Vec::from_iter((0..59).map(|nth| json!({"step": 2 * nth + 1})));
    steps.push(json!({"op": "concat", "others": others, "dim": "float"}));
    let (_, taken) = stages_and_take_on(&[array("sst", DType::Float32, &lengths)], &steps.into());
    assert!(taken <= 256, "{taken} MiB");
}

#[test]
fn an_interpolated_array_is_stored_before_its_lines_are_taken() {
    let sources = [array("sst", DType::Float32, &[("time", 5479), ("lat", 180), ("lon", 360)])];
    let interp = |dim: &str, len: u32| {
        let data = Vec::from_iter((1..len).step_by(4).map(|x| f64::from(x) + 0.5));
        json!({"op": "interp", "coords": [{"name": dim, "dims": [dim], "dtype": "float64", "data": data}]})
    };
    let median = json!({"op": "quantile", "q": [0.5], "dims": ["time"]});
    let steps = json!([interp("lat", 180), interp("lon", 360), median]);
    let (_, taken) = stages_and_take_on(&sources, &steps);
    assert!(taken <= 384, "{taken} MiB");
}

#[test]
fn a_very_long_line_has_few_others_beside_it() {
    let sources = [array("map", DType::Float32, &[("y", 4096), ("x", 4096)])];
    let mut terms = vec![json!({"op": "add", "other": 1}); 24];
    terms.extend((0..24).map(|nth| json!({"op": "subtract", "other": {"step": nth}})));
    let key = |nth| json!({"of": {"step": nth}, "dim": format!("key{nth}"), "edges": [0, 1, 2, 3]});
    for last in [
        json!({"op": "quantile", "q": [0.5]}),
        json!({"op": "bins", "fold": "mean", "keys": Vec::from_iter((0..7).map(key))}),
    ] {
        let steps = [&terms[..], &[last]].concat();
        let formulas = planned(&sources, &steps.into()).unwrap().formulas;
        let lines =
            formulas.iter().find(|it| matches!(it.root().action, Action::Lines(_))).unwrap();
        let layout = lines.layout.as_ref().unwrap();
        let tiles = lines.operators.iter().map(|it| layout.tiling(&it.wanted).largest_tile());
        assert!(tiles.sum::<u64>() <= 1 << 26);
    }
}

#[test]
fn a_coarse_brick_is_made_where_its_cells_are() {
    let sources = [array("sst", DType::Float32, &[("time", 14_610), ("lat", 720), ("lon", 1440)])];
    let step = json!({"op": "coarsen", "windows": {"lat": 4, "lon": 2}, "fold": "mean"});
    let [formula] = &planned(&sources, &json!([step])).unwrap().formulas[..] else { panic!() };
    let (own, root, fine) = (formula.layout.as_ref().unwrap(), formula.root(), &sources[0].layout);
    let Action::Blocks(blocks) = &root.action else { panic!("{root:?}") };
    for brick in own.bricks(&root.wanted) {
        let taken = halocline_core::Finer(&blocks.windows)
            .reads(&root.domain, &own.clip(brick, &root.wanted).unwrap());
        assert_eq!(fine.shards(&taken), [own.shard_of(brick)].into());
    }
}

#[test]
fn only_the_totals_of_a_transposed_array_move() {
    let sources = [array("sst", DType::Float32, &[("time", 14_610), ("lat", 720), ("lon", 1440)])];
    let is_in_place = |dims: Value| {
        let turn = json!({"op": "transpose", "dims": ["lon", "lat", "time"]});
        let steps = json!([turn, {"op": "abs"}, {"op": "mean", "dims": dims}]);
        planned(&sources, &steps).unwrap().formulas[0].layout.is_none()
    };
    assert!(is_in_place(json!(["time"])));
    // These would be added in another order.
    assert!(!is_in_place(json!(["lat", "lon"])));
}

/// How often the last stage fetches each tile of its table, on average.
fn fetches_of_last(sources: &[Source], step: &Value) -> f64 {
    let formulas = planned(sources, &json!([step])).unwrap().formulas;
    let (last, first) = (formulas.last().unwrap(), &formulas.last().unwrap().operators[0]);
    let Action::Gather(gather @ Gather { table: Table::Stored(table), .. }) = &first.action else {
        panic!("{step} does not move its cells")
    };
    let table = match *table {
        Stored::Source(_) => &sources[0].layout,
        Stored::Stage(stage) => formulas[stage].layout.as_deref().unwrap(),
    };
    let tiles = |cells: &Region| -> u64 {
        let taken = gather.project(cells);
        let part = |brick| table.tiling(&table.clip(brick, &taken).unwrap()).positions().cells();
        table.bricks(&taken).map(part).sum()
    };
    let (own, root) = (last.layout.as_deref().unwrap(), last.root());
    let of_brick = |brick| {
        let wanted = own.clip(brick, &root.wanted).unwrap();
        tiles(&Operator { wanted, ..root.clone() }.reads())
    };
    own.bricks(&root.wanted).map(of_brick).sum::<u64>() as f64 / tiles(&first.wanted) as f64
}

#[test]
fn a_stage_that_moves_cells_fetches_few_tiles_twice() {
    let daily = |shape: [u64; 3], brick_bytes| {
        let mut sst = array(
            "sst",
            DType::Float32,
            &[("time", shape[0]), ("lat", shape[1]), ("lon", shape[2])],
        );
        sst.schema.chunks = vec![1, shape[1], shape[2]];
        [Source { layout: Layout::choose(&sst.schema, brick_bytes, 48), ..sst }]
    };
    let coarsen = json!({"op": "coarsen", "windows": {"lat": 10, "lon": 10}, "fold": "mean"});
    let fetches = fetches_of_last(&daily([64, 1800, 3600], 16 << 20), &coarsen);
    assert!(fetches < 1.2, "{fetches}");
    let threshold = json!({"op": "quantile", "q": [0.9], "by": "time.dayofyear", "window": 11});
    let fetches = fetches_of_last(&daily([7305, 180, 320], 4 << 20), &threshold);
    assert!(fetches <= 2.0, "{fetches}");
}

#[test]
fn a_gram_matrix_is_not_cut_across_the_tiles_that_it_sums_over() {
    let dims = ["time", "lat", "lon"].map(String::from).to_vec();
    let schema =
        halocline_core::Schema::new(dims, DType::Float32, &[3650, 90, 180], vec![64, 90, 128]);
    let source = crate::stored("x", schema.unwrap(), Default::default(), 4 << 20);
    let steps = json!([
        {"op": "rename", "names": {"time": "t"}},
        {"op": "open", "source": "x"},
        {"op": "dot", "other": {"step": 0}, "dims": ["lat", "lon"]},
    ]);
    let formula = planned(&[source], &steps).unwrap().formulas.remove(0);
    let product = formula.operators.iter().find(|it| matches!(it.action, Action::Product(_)));
    let bricks = formula.layout.unwrap().positions(&product.unwrap().wanted);
    assert_eq!([bricks.len(1), bricks.len(2)], [1, 1], "{bricks:?}");
}
