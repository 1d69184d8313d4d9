//! NetCDF and Zarr, in and out, with the values that xarray gives. Every call blocks.
//!
//! - A [`Source`] reads one variable of NetCDF files or Zarr stores, decoded by the CF conventions.
//!   A [`Survey`] and a [`Reader`] do the same in steps, for any [`files::Files`].
//! - [`Contents`] lists the variables of such files, for the import of a whole dataset.
//! - A [`ZarrExport`] writes arrays as a Zarr v3 store, and a [`ZarrView`] serves an array as one.
//! - A [`NetcdfExport`] writes them as a NetCDF file.
//! - A [`Labelled`] array finds the place for cells that are appended to it, or replace some.
//! - [`locate`] turns labels into indices.

mod cf;
mod exact;
pub mod files;
mod grid;
mod integrity;
mod locate;
mod numbers;
mod read;
mod series;
mod write;

pub use cf::{
    DateParts, Frequency, Mappings, Meaning, NOT_A_TIME, POSSIBLE_UNITS, Recount, Scale, Sense,
    Ticks, as_written, chain, counts_time, date_bounds, dates, duration, hides_missing_cells,
    inherit_units, is_time, label, measurable, nanoseconds_to, positions, same_but_for_nanoseconds,
    shield_cells, shield_unread_cells, time_step,
};
pub use grid::default_chunks;
pub use integrity::ExportedGrid;
pub use integrity::{FileSums, records::of as records};
pub use locate::{locate, locate_all};
pub use numbers::{cast, common_type};
pub use read::{Contents, Listed, Wanted};
pub use series::room::INCOMPLETE;
pub use series::{
    Appended, Fate, Fates, Header, LEFT_OUT, Labelled, LaterMeanings, Order, Pass, Question,
    Reader, Series, Source, Survey, same_values,
};
pub use write::{
    Collection, Member, NetcdfExport, ZarrExport, ZarrFile, ZarrItem, ZarrStore, ZarrView, save_png,
};
