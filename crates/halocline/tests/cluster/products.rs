//! `dot` in jobs, bit for bit against the reference.

use halocline_core::DType;
use halocline_reference::Array;
use serde_json::{Value, json};

use crate::{jobs::SMALL_BRICKS, lab::Lab};

/// Cells whose sums round differently in any other order. One of them is missing.
fn delicate(dtype: DType, shape: [u64; 3], chunks: [u64; 3]) -> Array {
    let mut rng = fastrand::Rng::with_seed(shape[0]);
    let mut cells = Vec::from_iter(
        (0..shape.iter().product()).map(|_: u64| (rng.f64() - 0.5) * 10f64.powi(rng.i32(-3..3))),
    );
    cells[5] = f64::NAN;
    let bytes = cells.into_iter().flat_map(|cell| match dtype {
        DType::Float32 => (cell as f32).to_le_bytes().to_vec(),
        _ => cell.to_le_bytes().to_vec(),
    });
    Array::from_bytes(&["time", "lat", "lon"], &dtype.to_string(), &shape, &chunks, bytes.collect())
        .unwrap()
}

/// The product of a selection with another, whose dimensions are renamed, and then further steps.
fn product([first, second]: [Value; 2], names: Value, dims: &[&str], then: &[Value]) -> Value {
    let steps = [
        json!({"op": "isel", "ranges": {}}),
        json!({"op": "isel", "ranges": second}),
        json!({"op": "rename", "names": names}),
        json!({"op": "multiply", "other": 0.3}),
        json!({"op": "recall", "step": 0}),
        json!({"op": "isel", "ranges": first}),
        json!({"op": "dot", "other": {"step": 3}, "dims": dims}),
    ];
    [&steps, then].concat().into()
}

#[tokio::test]
async fn products_of_every_shape_have_the_bits_of_the_reference() {
    let lab = Lab::start(&format!("--nodes 5 {SMALL_BRICKS}")).await;
    let wide = lab.put("wide", delicate(DType::Float32, [7, 19, 600], [2, 5, 170])).await;
    let long = lab.put("long", delicate(DType::Float64, [4500, 3, 7], [365, 2, 7])).await;
    let short = lab.put("short", delicate(DType::Float32, [9, 40, 300], [4, 7, 100])).await;
    let (all, late) = (json!({}), json!({"time": {"start": 2}}));
    let row = |lat: u64| json!({"lat": lat});
    let crop =
        json!({"op": "isel", "ranges": {"x": {"start": 3, "stop": 290}, "lat": {"start": 33}}});
    let scan = json!({"op": "cumsum", "dim": "x"});
    let integers =
        [json!({"op": "greater", "other": 0}), json!({"op": "rename", "names": {"lon": "x"}})];
    let cases = [
        (&wide, product([late.clone(), all.clone()], json!({"time": "t"}), &["lon", "lat"], &[])),
        (&wide, product([all.clone(), late], json!({"time": "t"}), &["lon"], &[])),
        (&wide, product([all.clone(), row(3)], json!({"time": "t"}), &["lon", "lat"], &[])),
        (
            &long,
            product(
                [all.clone(), row(1)],
                json!({"lon": "x"}),
                &["time"],
                std::slice::from_ref(&scan),
            ),
        ),
        (&long, product([all.clone(), all.clone()], json!({"lon": "x"}), &["time"], &[])),
        (&long, product([row(2), all.clone()], json!({}), &["time", "lon"], &[])),
        (
            &short,
            product([json!({"lon": {"stop": 9}}), row(0)], json!({"lon": "x"}), &["time"], &[]),
        ),
        (
            &short,
            product([json!({"lon": 7}), row(0)], json!({"lon": "x"}), &["time"], &[crop, scan]),
        ),
        (
            &long,
            json!([integers[0], integers[1], {"op": "recall", "step": 0}, {"op": "dot", "other": {"step": 1}, "dims": ["time"]}]),
        ),
    ];
    for (source, steps) in cases {
        lab.compute(source, &steps, "product").await;
    }
}
