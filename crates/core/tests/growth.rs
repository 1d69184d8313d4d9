//! What stays the same as an array grows.

use halocline_core::{Attrs, Coord, CoordValues, DType, Labels, Layout, Schema};

fn schema(days: u64, chunk: u64) -> Schema {
    let dims = ["time", "lat", "lon"].map(String::from).to_vec();
    Schema::new(dims, DType::Float32, &[days, 720, 1440], vec![chunk, 720, 1440]).unwrap()
}

#[test]
fn an_array_that_grows_from_one_day_is_soon_cut_like_one_import() {
    let choose = |schema: &Schema| Layout::choose(schema, 64 << 20, 48);
    for chunk in [1, 7, 30, 365] {
        let (mut layout, mut rewritten) = (choose(&schema(1, chunk)), 0);
        for days in 2..=11_365 {
            let schema = schema(days, chunk);
            let grown =
                layout.clone().grown(&schema, &schema.region.with(0, days - 1..days), choose);
            rewritten += if grown == layout { 0 } else { days };
            layout = grown;
        }
        let ideal = choose(&schema(11_365, chunk));
        let mut sides = layout.cuts.iter().zip(&ideal.cuts).map(|(a, b)| (a.brick, b.brick));
        assert!(sides.all(|(a, b)| a.max(b) <= 2 * a.min(b)), "{layout:?} for {ideal:?}");
        assert!(rewritten < 365, "{rewritten} days were rewritten, in chunks of {chunk}");
    }
}

#[test]
fn an_array_that_grows_across_time_keeps_few_tiles_in_a_brick() {
    let choose = |schema: &Schema| Layout::choose(schema, 64 << 20, 48);
    for (times, first, step) in [(12, 1, 900_000), (1, 1, 4_000_000), (12, 2, 3000), (400, 1, 500)]
    {
        let schema = |points| {
            let dims = ["time", "point"].map(String::from).to_vec();
            Schema::new(dims, DType::Float32, &[times, points], vec![times, 1 << 30]).unwrap()
        };
        let mut layout = choose(&schema(first));
        for points in (1..=300).map(|appends| first + appends * step) {
            let schema = schema(points);
            layout = layout.grown(&schema, &schema.region.with(1, points - step..points), choose);
            let brick = layout.clip(layout.brick_at(&[0, 0]), &schema.region).unwrap();
            let tiles = layout.tiling(&brick).positions().cells();
            assert!(tiles <= 16_384, "{tiles} tiles for {times} x {points}: {layout:?}");
        }
    }
}

#[test]
fn an_append_changes_little_of_the_stored_labels() {
    let coord = |name: &str, dims: &[&str], len: u64| Coord {
        name: name.into(),
        dims: dims.iter().map(|&dim| dim.into()).collect(),
        values: CoordValues::Numbers(
            DType::UInt64,
            (0..len).flat_map(|x| (x * dims.len() as u64).to_le_bytes()).collect(),
        ),
        attrs: Attrs::new(),
    };
    let area = coord("area", &["lat", "lon"], 720 * 1440);
    let pieces = |days| {
        let coords = vec![coord("time", &["time"], days), area.clone()];
        let (labels, schema) = (Labels { attrs: Attrs::new(), coords }, schema(days, 1));
        let pieces = labels.pieces(&schema).unwrap();
        assert_eq!(pieces.concat(), labels.encode(&schema).unwrap());
        pieces
    };
    for days in [11_000, 11_263, 11_364] {
        let (before, after) = (pieces(days), pieces(days + 1));
        let new = after.iter().filter(|piece| !before.contains(piece)).map(|piece| piece.len());
        assert!(new.sum::<usize>() < 9000);
    }
}
