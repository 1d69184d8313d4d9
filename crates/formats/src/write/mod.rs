//! Arrays as Zarr v3 groups that xarray opens.

mod export;
mod group;
mod names;
mod store;
mod view;

pub use export::ZarrExport;
pub use store::ZarrStore;
pub use view::{ZarrItem, ZarrView};
