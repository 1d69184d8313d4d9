//! A node's part in a job: making its own copy of each brick that it keeps.
//!
//! | Phase | Scan | Stencil | Reduction |
//! |---|---|---|---|
//! | Summarise, on one keeper, when first asked | the brick's total | its rim | its total |
//! | Exchange | totals up the tree, carries down | neighbours' rims | totals up the tree |
//! | Apply, on every keeper | local scans plus the carry | the kernel over brick and halo | |
//!
//! There are no barriers. A brick asks for what it needs, and is made as soon as that has come.
//! A keeper of whole columns spares a scan its summaries and its exchange by a [`relay`].
//!
//! Summaries and outputs are made the same way. A [`task`] gathers the carries and halos of the
//! formula's nodes in one brick, [`marks`] finds what has changed, [`start`] works out what that takes,
//! and a [`pass`] sends the tiles through all the nodes in the order of a [`schedule`].

mod brick;
mod carries;
mod claims;
mod halos;
mod import;
mod marks;
mod opinions;
mod pass;
mod patch;
mod phases;
mod reductions;
mod relay;
mod resume;
mod reuse;
mod run;
mod runs;
mod scan;
mod schedule;
mod shard;
mod slabs;
mod start;
mod stencil;
mod summaries;
mod tables;
mod task;
mod tree;

pub use brick::{PRODUCER_BYTES, Producer};
pub use marks::Marks;
pub use reuse::ReuseCheck;
pub use runs::Runs;
