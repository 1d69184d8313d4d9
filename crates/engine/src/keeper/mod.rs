//! A node's part in a job: making its own copy of each brick that it keeps.
//!
//! | Phase | Scan | Stencil |
//! |---|---|---|
//! | Summarise, on one keeper, when first asked | the brick's total | the brick's rim |
//! | Exchange | totals up the tree, carries down | neighbours' rims, with corners |
//! | Apply, on every keeper | local scans plus the carry | the kernel over brick and halo |
//!
//! There are no barriers. A brick asks for what it needs, and is made as soon as that has come.

mod brick;
mod carries;
mod claims;
mod halos;
mod import;
mod patch;
mod resume;
mod run;
mod runs;
mod scan;
mod shard;
mod slabs;
mod stencil;

pub use brick::TileByTile;
pub use runs::Runs;
pub use slabs::Marks;
