//! A plain sequential reference for `docs/operations.md`.
//!
//! It depends on no other Halocline crate, and knows nothing of bricks, tiles, nodes or vectors.
//! A cluster's answer must equal this one bit for bit.
//!
//! ```
//! use halocline_reference::Array;
//! use serde_json::json;
//!
//! let cells = [1.0f32, 2.0, f32::NAN, 4.0].map(f32::to_le_bytes).concat();
//! let array = Array::from_bytes(&["time"], "float32", &[4], &[2], cells)?;
//! let sums = array.apply(&json!([{"op": "cumsum", "dim": "time"}]))?;
//! assert_eq!(sums.floats(), [1.0, 3.0, 3.0, 7.0]);
//! # Ok::<(), halocline_reference::Error>(())
//! ```

mod analysis;
mod array;
mod bins;
mod coordinate;
mod dot;
pub mod draw;
mod dtype;
mod elementwise;
mod error;
mod lines;
mod moves;
mod named;
mod number;
mod operands;
mod periods;
mod plan;
mod products;
pub mod program;
mod reduce;
mod running;
mod scan;
mod seams;
mod select;
mod smooth;
mod statistics;
mod step;
mod sum;
mod variance;
mod windows;

pub use array::Array;
pub use coordinate::{Calendar, Coordinate};
pub use dtype::DType;
pub use error::{Error, Result};
pub use plan::Sources;
pub use running::{Running, Scan};
pub use sum::Missing;
