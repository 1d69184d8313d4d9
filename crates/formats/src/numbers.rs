//! Cells as numbers, whatever their type.

use bytemuck::{Pod, pod_read_unaligned};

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
