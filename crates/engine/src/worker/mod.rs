//! A node's part in a job: making its own copy of each brick that it keeps.
//!
//! | Phase | Scan | Stencil | Reduction |
//! |---|---|---|---|
//! | Summarise, on one replica, when first asked | the brick's total | its rim | its total |
//! | Exchange | totals up the tree, carries down | neighbours' rims | totals up the tree |
//! | Apply, on every replica | local scans plus the carry | the kernel over brick and halo | |
//!
//! There are no barriers. A brick asks for what it needs, and is made as soon as that has come.
//! A replica of whole columns spares a scan its summaries and its exchange by a [`relay`].
//!
//! Summaries and outputs are made the same way. A [`task`] gathers the carries and halos of the
//! formula's nodes in one brick, [`marks`] finds what has changed, [`start`] works out what that takes,
//! and a [`pass`] sends the tiles through all the nodes in the order of a [`schedule`].

mod carries;
mod claims;
mod halos;
mod import;
mod marks;
mod memo;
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

use std::sync::Arc;

use self::runs::Runs;
use crate::{Outside, local::LocalNode, reader::Reader, replicator::Replicator};

/// Does this node's part of every running job.
#[derive(Clone)]
pub struct Worker {
    local: LocalNode,
    reader: Reader,
    replicator: Replicator,
    outside: Arc<dyn Outside>,
    runs: Arc<Runs>,
}

impl Worker {
    pub fn new(
        local: LocalNode,
        reader: Reader,
        replicator: Replicator,
        outside: Arc<dyn Outside>,
    ) -> Self {
        let runs = Arc::new(Runs::new(local.memory.memo_bytes));
        Self { local, reader, replicator, outside, runs }
    }

    pub fn is_idle(&self) -> bool {
        self.runs.is_idle()
    }
}
