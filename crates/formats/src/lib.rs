//! NetCDF and Zarr, in and out, with the values that xarray gives. Every call blocks.
//!
//! - A [`Source`] reads one variable of a NetCDF file or a Zarr store, decoded by the CF conventions.
//! - A [`ZarrExport`] writes an array as a Zarr v3 store, and a [`ZarrView`] serves it as one.
//! - [`locate`] turns labels into indices.

mod cf;
mod grid;
mod locate;
mod numbers;
mod read;
mod write;

pub use grid::default_chunks;
pub use locate::locate;
pub use read::Source;
pub use write::{ZarrExport, ZarrItem, ZarrView};
