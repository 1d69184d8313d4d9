//! How often an array that grows along time is cut afresh.

use halocline_core::{DType, Layout, Schema};

/// The lengths at which an array that starts with `first` days is rewritten, after that first one.
fn cuts(first: u64, chunk: u64, [lat, lon]: [u64; 2]) -> Vec<u64> {
    let schema = |days| {
        let dims = ["time", "lat", "lon"].map(String::from).to_vec();
        Schema::new(dims, DType::Float64, &[days, lat, lon], vec![chunk, lat, lon]).unwrap()
    };
    let choose = |schema: &Schema| {
        let bytes = (schema.bytes() / 48).clamp(4 << 20, 64 << 20);
        Layout::choose(schema, bytes, 20).in_columns(&schema.region)
    };
    let (mut layout, mut cuts) = (choose(&schema(first)), vec![first]);
    for days in first + 1..4000 {
        let schema = schema(days);
        let grown = layout.clone().grown(&schema, &schema.region.with(0, days - 1..days), choose);
        cuts.extend((grown != layout).then_some(days));
        layout = grown;
    }
    cuts
}

#[test]
fn an_array_is_rewritten_only_once_it_has_doubled() {
    let mut early = Vec::new();
    for first in [1, 3, 50, 130, 700] {
        for chunk in [1, 7, 30, 365, 1000, 100_000] {
            for map in [[4, 4], [45, 90], [180, 360], [720, 1440]] {
                let cuts = cuts(first, chunk, map);
                if cuts.len() > 5 || cuts.windows(2).any(|pair| pair[1] < 2 * pair[0]) {
                    early.push(format!("{map:?} in chunks of {chunk}: {cuts:?}"));
                }
            }
        }
    }
    assert!(early.is_empty(), "{early:#?}");
}
