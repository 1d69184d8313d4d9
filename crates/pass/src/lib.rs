//! One pass of a formula over one brick, with no I/O and no runtime.
//!
//! A pass sends tiles through the formula's operators while they are in a core's cache. Everything
//! that it needs from other bricks (carries, halos and the results of reductions) is given
//! to it before it starts. It knows nothing of nodes, keys or reuse.
//!
//! 1. A [`Builder`] takes a [`Goal`], and then an [`Input`] for each operator, last operator first.
//!    Before each, it says which cells of that operator the goal needs, so the caller fetches no more.
//! 2. [`Builder::build`] chooses the order of tiles that holds the least memory. The pass then
//!    knows what it will read of each table, and is [supplied](Pass::supply) with a source of just that.
//! 3. [`Pass::advance`] does about one tile's work. It reads stored tiles through a [`TileSource`],
//!    and gives finished ones to a closure. The caller can stop between any two calls. A pass
//!    does nothing while a stored tile is not at hand, and [`Pass::poll_ready`] waits for that.
//!    It also does nothing from when a user's program or a large stencil pauses until that is next called.
//! 4. [`Pass::take_finished_scans`] gives each scan's total and checkpoints as soon as they exist.
//!
//! `cargo run --release -p halocline-pass --example speed` times passes over tiles in memory.

mod builder;
mod cascade;
mod joining;
mod maker;
mod pass;
mod recur;
mod run;
mod scan;
mod schedule;
mod sheets;
mod stencil;
mod table;
mod tile;

pub use builder::{Builder, Demand, Goal, Input};
pub use pass::{Memory, Pass};
pub use run::OnPause;
pub use scan::{Checkpoint, FinishedScan, ScanStart, scanner};
pub use stencil::Halo;
pub use table::{TableReads, TableSource, TableTile};
pub use tile::{Buffer, Tile, TileSource, cut};
