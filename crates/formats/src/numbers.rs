//! Cells as numbers, whatever their type.

use bytemuck::{Pod, pod_read_unaligned};
use halocline_core::{DType, Result, error};
use num_traits::AsPrimitive;

// Cells are little-endian, and the libraries hand them over in the machine's order.
const _: () = assert!(cfg!(target_endian = "little"));

/// Evaluates `$body` with `$T` as the Rust type of a `DType`. A bool is a `u8`.
macro_rules! with_type {
    ($dtype:expr, $T:ident => $body:expr) => {
        with_type!(@ $dtype, $T, $body, Bool u8, Int8 i8, Int16 i16, Int32 i32, Int64 i64,
            UInt8 u8, UInt16 u16, UInt32 u32, UInt64 u64, Float32 f32, Float64 f64)
    };
    (@ $dtype:expr, $T:ident, $body:expr, $($name:ident $rust:ty),+) => {
        match $dtype {
            $(halocline_core::DType::$name => {
                type $T = $rust;
                $body
            })+
        }
    };
}
pub(crate) use with_type;

/// The cells in a buffer, which need not be aligned.
pub fn cells<T: Pod>(bytes: &[u8]) -> impl Iterator<Item = T> {
    bytes.chunks_exact(size_of::<T>()).map(pod_read_unaligned)
}

/// The type that holds the values of both, as NumPy chooses it.
pub fn common_type(a: DType, b: DType) -> Result<DType> {
    let holds = |wide: DType, narrow: DType| match narrow {
        _ if wide == narrow => true,
        DType::Bool => false,
        _ if wide.is_float() => wide == DType::Float64 || narrow.size() <= 2,
        _ => {
            !narrow.is_float()
                && wide.size() > narrow.size()
                && (narrow.is_unsigned() || !wide.is_unsigned())
        }
    };
    let common = DType::ALL.into_iter().filter(|&wide| holds(wide, a) && holds(wide, b));
    let common = common.min_by_key(|dtype| (dtype.size(), dtype.is_float(), !dtype.is_unsigned()));
    common.ok_or_else(|| error!(Invalid, "its type is {b}, not {a}"))
}

/// Cells in a type that holds their values.
pub fn cast(bytes: Vec<u8>, from: DType, to: DType) -> Vec<u8> {
    if from == to {
        return bytes;
    }
    with_type!(from, T => with_type!(to, U => {
        cells::<T>(&bytes).flat_map(|x| AsPrimitive::<U>::as_(x).to_le_bytes()).collect()
    }))
}
