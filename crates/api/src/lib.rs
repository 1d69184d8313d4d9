//! The HTTP API and Zarr URLs.

pub mod model;
