//! Taking cells in from clients and from files, and sharing out other work on files.
//!
//! An upload or an import is a job like any other. This module does what comes before the job can
//! run: it stores an upload's parts as they arrive, and records an import's list of files.

mod arrival;
mod chores;
mod crew;
mod leaving;
mod resent;
mod upload;

use std::sync::Arc;

use bytes::Bytes;
use halocline_core::{Op, Result, ensure, limits};
use halocline_store::Contents;
pub use upload::Part;

use self::arrival::Arrivals;
pub(crate) use self::crew::Crew;
use crate::{
    Outside,
    coordinator::Coordinator,
    local::LocalNode,
    reader::Reader,
    wire::{GetContents, GetTiles, StoredTile},
};

/// An import's plan goes into the catalog in pieces of this size.
const PIECE_BYTES: usize = 256 << 10;

/// Takes in uploads and imports, and shares out exports.
#[derive(Clone)]
pub struct Ingest {
    local: LocalNode,
    coordinator: Coordinator,
    reader: Reader,
    outside: Arc<dyn Outside>,
    arrivals: Arc<Arrivals>,
    surplus: Arc<resent::Surplus>,
}

impl Ingest {
    pub(crate) fn start(
        local: LocalNode,
        coordinator: Coordinator,
        reader: Reader,
        outside: Arc<dyn Outside>,
    ) -> Self {
        let (arrivals, surplus) = Default::default();
        let ingest = Self { local, coordinator, reader, outside, arrivals, surplus };
        tokio::spawn(ingest.clone().leave_uploads_when_draining());
        ingest
    }

    /// The contents of a brick that is being uploaded through this node, and so is in its memory.
    pub(crate) fn arriving_contents(&self, call: &GetContents) -> Option<Contents> {
        self.arrivals.contents(call)
    }

    /// Some tiles of such a brick.
    pub(crate) fn arriving_tiles(&self, call: &GetTiles) -> Option<Vec<StoredTile>> {
        self.arrivals.tiles(call)
    }

    /// Stores what [`Outside::intake`](crate::Outside::intake) needs, and gives the operation that
    /// imports by it. A job must take it up within ten minutes.
    pub async fn plan_import(&self, plan: &[u8]) -> Result<Op> {
        let most = limits::LABEL_BYTES;
        ensure!(plan.len() <= most, Invalid, "its list of files is past {} MiB", most >> 20);
        let pieces = plan.chunks(PIECE_BYTES).map(Bytes::copy_from_slice).collect();
        Ok(Op::Import { plan: self.local.catalog.put_labels("", pieces, &[]).await? })
    }
}
