//! The HTTP API and Zarr URLs.
