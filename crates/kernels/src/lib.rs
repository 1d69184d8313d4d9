//! Vectorised scans, stencils and tile codecs, with no I/O.
//!
//! Every function gives the same bits on every CPU and at every vector [`Width`]. Cells are
//! little-endian bytes in C order, in buffers that are aligned to the cell's size. Faces (totals
//! and carries) and encoded tiles need no alignment.
//!
//! - A [`Scanner`] runs a scan through a brick, one [`Lane`] of tiles at a time.
//! - A [`Reducer`] totals groups of cells along an axis, one [`Tally`] of tiles at a time.
//! - [`map`] applies a function to single cells, and [`gather`] spreads a table over a grid.
//! - A [`LineKernel`] gives quantiles, fits and the like of whole lines.
//! - A [`BlockKernel`] totals small blocks of cells, and a [`ProductKernel`] multiplies matrices.
//! - [`stencil`] computes a tile from the window around it.
//! - A [`Generator`] makes synthetic ocean temperatures.
//! - [`tile`] hashes, encodes and decodes the cells that are stored or sent.

mod blocks;
mod buffer;
mod cascade;
mod float;
mod gather;
mod generate;
mod lines;
mod map;
mod product;
mod reduce;
mod scan;
pub mod simd;
mod stencil;
pub mod tile;
mod transpose;

pub use blocks::BlockKernel;
pub use buffer::Aligned;
pub use cascade::CascadeKernel;
pub use float::canonicalise;
pub use gather::{gather, gather_some};
pub use generate::Generator;
pub use lines::{LineKernel, line_pairs};
pub use map::{ChainKernel, Named, Types, map};
pub use product::ProductKernel;
pub use reduce::{Reducer, Tally};
pub use scan::{Lane, Overflow, Scanner};
pub use simd::Width;
pub use stencil::{Neighbourhoods, Scratch, stencil};
pub use transpose::transpose;

/// Part of every reuse key. Raise it when many kernels' cells or faces change, or when any work that
/// an earlier release has kept may be wrong. A change to one operation needs only a new revision in
/// its [outline](halocline_core::Operator::outline).
pub const VERSION: u32 = 5;

#[cfg(target_endian = "big")]
compile_error!("cells are cast from little-endian bytes, so a little-endian CPU is needed");
