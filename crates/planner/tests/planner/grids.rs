//! Stages with layouts of their own take little at a time, however large their sources are.

use halocline_core::{Action, DType, Gather, Stored, TILE_CELLS, Table};
use serde_json::{Value, json};

use crate::{array, planned};

/// A plan's stages on 40 years of hours, and the most MiB of tiles that one of its first bricks takes.
fn stages_and_take(step: &Value) -> (usize, u64) {
    let sources = [array("sst", DType::Float32, &[("time", 350_640), ("lat", 720), ("lon", 1440)])];
    let formulas = planned(&sources, &json!([step])).unwrap().formulas;
    let layout = |stage: usize| formulas[stage].layout.as_deref().unwrap();
    let mut most = 0;
    for (stage, formula) in formulas.iter().enumerate() {
        let (own, output) = (layout(stage), &formula.root().wanted);
        let first = own.bricks(output).next().unwrap();
        assert!(own.tiling(&own.clip(first, output).unwrap()).largest_tile() <= TILE_CELLS);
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
            most = most.max(fetched.sum::<u64>() * operator.dtype.size() as u64);
        }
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
fn a_coarse_brick_is_made_where_its_cells_are() {
    let sources = [array("sst", DType::Float32, &[("time", 14_610), ("lat", 720), ("lon", 1440)])];
    let step = json!({"op": "coarsen", "windows": {"lat": 4, "lon": 2}, "fold": "mean"});
    let [formula] = &planned(&sources, &json!([step])).unwrap().formulas[..] else { panic!() };
    let (own, root, fine) = (formula.layout.as_ref().unwrap(), formula.root(), &sources[0].layout);
    let Action::Blocks(blocks) = &root.action else { panic!("{root:?}") };
    for brick in own.bricks(&root.wanted) {
        let taken = blocks.reads(&root.domain, &own.clip(brick, &root.wanted).unwrap());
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
