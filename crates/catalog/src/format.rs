//! The format in which the catalog's files are written.
//!
//! A node that is upgraded before the others must be able to go back. So it writes its folder's old
//! format until its cluster has accepted it, and until then stores only what every format can hold:
//! its identity, addresses, votes, and the entries that it has already.

use std::{fmt::Debug, io, sync::Arc};

use halocline_platform::Workers;

/// The newest format. It rises whenever an earlier release would read a record or replay an entry
/// differently, and the protocol must rise with it. Every earlier format can still be read.
pub const FORMAT: u32 = 5;

/// The mark on a node's folder, by which earlier releases know whether they can read it.
pub trait FormatMark: Debug + Send + Sync {
    /// The catalog's format, as the folder is marked now.
    fn catalog_format(&self) -> u32;
    /// Whether the folder is marked with all of this release's formats.
    fn is_raised(&self) -> bool;
    /// Durably marks it so. This blocks.
    fn raise(&self) -> io::Result<()>;
}

/// Stands for the mark of a folder that no other release uses, as in a simulated cluster.
#[derive(Debug)]
pub(crate) struct Newest;

impl FormatMark for Newest {
    fn catalog_format(&self) -> u32 {
        FORMAT
    }

    fn is_raised(&self) -> bool {
        true
    }

    fn raise(&self) -> io::Result<()> {
        Ok(())
    }
}

/// Closes the way back to earlier releases. It comes before a node stores anything from a leader.
/// Most voters have elected that leader, so most run this release.
pub(crate) async fn adopt(
    mark: &Arc<dyn FormatMark>,
    workers: &Arc<dyn Workers>,
) -> io::Result<()> {
    if mark.is_raised() {
        return Ok(());
    }
    let mark = mark.clone();
    workers.io(move || mark.raise()).await
}
