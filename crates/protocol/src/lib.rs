//! What clients and nodes agree on. Nothing here does I/O, or depends on the server.
//!
//! - [`model`] has the JSON types of the HTTP API.
//! - A [`Tiler`] frames the compressed tiles of an upload, and [`unpack_pieces`] reads those of a
//!   download.
//! - [`tls`] has the settings with which a client recognises a node of its cluster.

mod json;
pub mod model;
mod pieces;
mod tiler;
pub mod tls;

pub use json::check_unique_keys;
pub use pieces::unpack_pieces;
pub use tiler::{Tiler, normalise};

/// Memory that is aligned for the tile codecs.
type Buffer = halocline_kernels::Aligned<64>;
