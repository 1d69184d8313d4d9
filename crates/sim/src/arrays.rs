//! Small random arrays, and random steps to run on them.

use fastrand::Rng;
use halocline_core::{Region, Schema, copy_cells};
use halocline_kernels::Generator;
use halocline_reference::{Array, DType};
use serde_json::{Value, json};

use crate::plans;

const DIMS: [&str; 3] = ["time", "y", "x"];

fn array(rng: &mut Rng, dtype: &str, cells: impl FnOnce(&mut Rng, &[u64]) -> Vec<u8>) -> Array {
    let shape = match rng.usize(1..=3) {
        1 => vec![rng.u64(1..600)],
        2 => vec![rng.u64(1..60), rng.u64(1..14)],
        _ => vec![rng.u64(1..20), rng.u64(1..8), rng.u64(1..8)],
    };
    let chunks = chunks(rng, &shape);
    let bytes = cells(rng, &shape);
    let array = Array::from_bytes(&DIMS[..shape.len()], dtype, &shape, &chunks, bytes);
    plans::labelled(array.expect("it is consistent"))
}

fn chunks(rng: &mut Rng, shape: &[u64]) -> Vec<u64> {
    shape.iter().map(|&len| rng.u64(1..=len).div_ceil(rng.u64(1..8))).collect()
}

/// The same cells in other chunks.
pub fn rechunked(rng: &mut Rng, array: Array) -> Array {
    recut(rng, &array, array.shape[0])
}

/// At least the first `steps` of an array, in other chunks along time.
pub fn recut(rng: &mut Rng, whole: &Array, steps: u64) -> Array {
    let all = Region::of_shape(&whole.shape);
    let part = all.with(0, 0..rng.u64(steps..=whole.shape[0]));
    let (shape, mut cut) = (part.shape(), whole.chunks.clone());
    cut[0] = chunks(rng, &shape)[0];
    let bytes = cells(whole, &all, &part);
    let array = Array::from_bytes(&whole.dims, &whole.dtype.name(), &shape, &cut, bytes);
    plans::labelled(array.expect("it is consistent"))
}

/// A plan that computes nothing: it selects the first half of the last dimension.
pub fn band(source: &Array) -> Value {
    let last = source.dims.len() - 1;
    let range = json!({"start": 0, "stop": source.shape[last].div_ceil(2)});
    json!([{"op": "isel", "ranges": {&source.dims[last]: range}}])
}

/// Cells whose sums depend on their order, or may overflow.
pub fn noise(rng: &mut Rng) -> Array {
    let dtype = ["float32", "float64", "float64", "int16", "int64"][rng.usize(..5)];
    array(rng, dtype, |rng, shape| noisy_cells(rng, dtype, shape))
}

fn noisy_cells(rng: &mut Rng, dtype: &str, shape: &[u64]) -> Vec<u8> {
    let size = DType::named(dtype).expect("it is a type").size();
    let cell = |_: u64| {
        let float = if rng.u8(..6) == 0 {
            f64::NAN
        } else {
            (rng.f64() - 0.5) * f64::from(1 << rng.u8(..30))
        };
        match dtype {
            "float32" => (float as f32).to_le_bytes().to_vec(),
            "float64" => float.to_le_bytes().to_vec(),
            "bool" => vec![rng.u8(..2)],
            _ => (rng.i64(..) / 8).to_le_bytes()[..size].to_vec(),
        }
    };
    (0..shape.iter().product()).flat_map(cell).collect()
}

/// A box to write: a few steps after the end of an array, mostly in time, or some of its own cells.
pub fn written(rng: &mut Rng, whole: &Region) -> Region {
    let axis = if rng.u8(..6) == 0 { rng.usize(..whole.rank()) } else { 0 };
    let (end, step) = (whole.0[axis].end, rng.u64(whole.0[axis].clone()));
    match rng.u8(..6) {
        0 => part(rng, whole),
        1 => whole.with(axis, step..step + 1),
        2 => whole.with(axis, end..end + rng.u64(1..20)),
        _ => whole.with(axis, end..end + 1),
    }
}

/// New cells for a box in grid coordinates, and the array once they are written.
pub fn edit(rng: &mut Rng, before: &Array, written: &Region) -> (Array, Array) {
    let (old, dtype, size) = (schema(before).region, &before.dtype.name(), before.dtype.size());
    let ends = old.0.iter().zip(&written.0).map(|(old, new)| old.start..old.end.max(new.end));
    let (whole, new): (Region, _) = (ends.collect(), noisy_cells(rng, dtype, &written.shape()));
    let mut cells = vec![0; whole.cells() as usize * size];
    copy_cells((&old, &before.bytes), (&whole, &mut cells), size);
    copy_cells((written, &new), (&whole, &mut cells), size);
    let array = |region: &Region, bytes| {
        Array::from_bytes(&before.dims, dtype, &region.shape(), &before.chunks, bytes)
            .expect("it is consistent")
    };
    let after = array(&whole, cells).at_origin(&before.grid_origin);
    (array(written, new), plans::relabelled(after, before))
}

/// What the generator makes from this seed, in one piece.
pub fn generated(rng: &mut Rng, seed: u64) -> Array {
    array(rng, "float32", |_, shape| {
        let region = Region::of_shape(shape);
        let mut bytes = vec![0; 4 * region.cells() as usize];
        Generator::new(seed, shape, 0).fill(&region, &mut bytes);
        bytes
    })
}

/// A chain of one to three steps.
pub fn steps(rng: &mut Rng, source: &Array) -> Value {
    let (mut shape, mut steps) = (source.shape.clone(), Vec::new());
    for _ in 0..[1, 1, 1, 2, 3][rng.usize(..5)] {
        let axis = if rng.bool() { 0 } else { rng.usize(..shape.len()) };
        let (dim, other) = (&source.dims[axis], &source.dims[(axis + 1) % shape.len()]);
        steps.push(match rng.u8(..10) {
            0 | 1 => {
                let start = rng.u64(..=shape[axis] / 3);
                shape[axis] = rng.u64(1..=shape[axis] - start);
                json!({"op": "isel", "ranges": {dim: {"start": start, "stop": start + shape[axis]}}})
            }
            2 => json!({"op": rng.choice(["cummax", "cummin"]), "dim": dim}),
            3 => json!({"op": rng.choice(["ffill", "bfill"]), "dim": dim, "limit": rng.choice([None, Some(2)])}),
            4..=6 if dim != other => {
                let wraps = shape[axis] == source.shape[axis] && rng.bool();
                let periodic = Vec::from_iter(wraps.then_some(dim));
                json!({"op": "smooth", "dims": [dim, other], "passes": rng.u8(1..4), "periodic": periodic})
            }
            _ => {
                let missing = rng.choice(["skip", "keep", "zero", "propagate"]);
                json!({"op": "cumsum", "dim": dim, "missing": missing, "reverse": rng.u8(..4) == 0})
            }
        });
    }
    Value::Array(steps)
}

/// A random box within a region.
pub fn part(rng: &mut Rng, whole: &Region) -> Region {
    let axes = whole.0.iter().map(|range| {
        let start = rng.u64(range.clone());
        start..rng.u64(start + 1..=range.end)
    });
    axes.collect()
}

pub fn schema(array: &Array) -> Schema {
    Schema {
        dims: array.dims.clone(),
        dtype: serde_json::from_value(array.dtype.name().into()).expect("both use NumPy's names"),
        region: Region::of_shape(&array.shape).plus(&array.grid_origin),
        chunks: array.chunks.clone(),
        dropped: 0,
    }
}

/// The cells of a box of an array that fills `whole`. Both are in grid coordinates.
pub fn cells(array: &Array, whole: &Region, region: &Region) -> Vec<u8> {
    let size = array.dtype.size();
    let mut cells = vec![0; region.cells() as usize * size];
    copy_cells((whole, &array.bytes), (region, &mut cells), size);
    cells
}
