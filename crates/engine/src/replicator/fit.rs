//! Checking that a holder's bricks have the very bytes that their stripe's parity covers.
//!
//! A brick records the hashes of its bytes, so reading it finds any later change. It may still have
//! been written with other bytes: by another encoder, or from a copy that had changed.

use halocline_core::{Result, ShardId};
use halocline_store::{Entry, Store};

use super::REPAIR_USER;
use crate::{
    local::{LocalNode, errand},
    source::Source,
};

/// What comparing a brick with its row has shown.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fit {
    Covered,
    /// The brick now counts as damaged.
    Misfit,
    /// Neither parity could give the row's index.
    Unknown,
}

/// Compares this node's copy of a member's brick with the index of its row.
pub async fn fit(local: &LocalNode, shard: ShardId, entry: Entry) -> Result<Fit> {
    let account = errand(REPAIR_USER);
    let source = Source::rebuilt(local, shard, &account);
    let Ok(covered) = source.covered_forms(entry.key.brick).await else { return Ok(Fit::Unknown) };
    if local.read_forms(shard, entry, &account).await? == covered {
        return Ok(Fit::Covered);
    }
    let report = move |it: &Store| it.brick(shard, entry, &account).map(|it| it.report_misfit());
    local.store.blocking(report).await.map(|()| Fit::Misfit)
}

/// Compares each of a member's bricks, for as long as a parity answers. It gives the misfits.
pub async fn find_misfits(local: &LocalNode, shard: ShardId, entries: Vec<Entry>) -> Vec<Entry> {
    let mut misfits = Vec::new();
    for entry in entries {
        match fit(local, shard, entry).await {
            Ok(Fit::Unknown) => break,
            Ok(Fit::Misfit) => misfits.push(entry),
            // The store raises the alarm about what it cannot read.
            Ok(Fit::Covered) | Err(_) => {}
        }
    }
    misfits
}
