//! Comparing coordinates by their hashes, without rounding their whole numbers.
//!
//! A hash is of float32 values, so that 0.1 is the same in any type. That would confuse ids of eight
//! digits, so a coordinate of whole numbers has a second, exact hash after a `+`.

use halocline_core::{DType, Digest};
use num_traits::AsPrimitive;

use crate::numbers::{cells, with_type};

/// The cells that are hashed at a time.
const RUN_CELLS: usize = 1 << 16;

/// A hash of some numbers whatever their type, if each is whole or missing. A float32 may have been
/// rounded already, and has none.
pub fn hash(dtype: DType, bytes: &[u8]) -> Option<Digest> {
    let whole = |x: f64| match x {
        _ if x.is_nan() => Some(i128::MIN),
        _ => (x.fract() == 0.0).then_some(x as i128),
    };
    let run = |bytes: &[u8]| {
        let numbers: Vec<i128> = match dtype {
            DType::Float32 => return None,
            DType::Float64 => cells(bytes).map(whole).collect::<Option<_>>()?,
            _ => with_type!(dtype, T => cells::<T>(bytes).map(AsPrimitive::<i128>::as_).collect()),
        };
        Some(Digest::of(bytemuck::cast_slice(&numbers)))
    };
    let runs = bytes.chunks(RUN_CELLS * dtype.size()).map(run).collect::<Option<Vec<_>>>()?;
    Some(Digest::of_value(&runs))
}

/// Both hashes, as they are stored.
pub fn join(rounded: Digest, exact: Option<Digest>) -> String {
    exact.map_or_else(|| rounded.to_string(), |exact| format!("{rounded}+{exact}"))
}

/// Whether two [joined](join) hashes may be of the same values.
pub fn agree(own: &str, due: &str) -> bool {
    own.split('+').zip(due.split('+')).all(|(own, due)| own == due)
}
