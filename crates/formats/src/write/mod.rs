//! Arrays as Zarr v3 groups and NetCDF files that xarray opens.

mod collection;
mod draft;
mod export;
mod group;
mod names;
mod netcdf;
mod permissions;
mod picture;
mod store;
mod view;

pub use collection::{Collection, Member};
pub use export::ZarrExport;
pub use netcdf::NetcdfExport;
pub use picture::save_png;
pub use store::{ZarrFile, ZarrStore};
pub use view::{ZarrItem, ZarrView};
