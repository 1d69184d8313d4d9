//! A node's bricks, pages and totals on disk.
//!
//! ```text
//! shards/JOB.STAGE.SHARD/KEY-HASH     a brick: its tiles, then their index
//! shards/JOB.STAGE.SHARD/layer-HASH   an earlier brick, some of whose tiles a brick here shares
//! shards/JOB.STAGE.SHARD/page-HASH    the list of the shard's bricks, if it has several
//! totals/JOB                          the bricks' totals that this node made for a job
//! ```
//!
//! Nothing is changed in place. A brick gets its name only once it is whole and synced, and every
//! byte read is checked against the hash in that name. Reuse is a hard link, so each shard's folder
//! stands alone, its name says which job needs it, and deleting one can never hurt another.
//!
//! A file may therefore have many names. When it was last checked, and whether it is damaged, is
//! recorded on the file itself, and a damaged file is never given another name.

mod account;
mod brick;
mod buffer;
mod condition;
mod draft;
mod files;
mod index;
mod known;
mod layers;
mod page;
mod shards;
mod stopwatch;
mod survey;
mod totals;

pub use account::{Account, Counts};
pub use brick::{Brick, Contents};
pub use buffer::Buffer;
pub use draft::{Draft, Packer, Size};
pub use layers::Inheritance;
pub use page::{Entry, Key, Page};
pub use shards::Store;
pub use stopwatch::{Activity, Lap, Spent, Stopwatch};
pub use survey::StoredFile;
pub use totals::Totals;

use halocline_core::{Result, ensure};

/// The version of every file that this crate writes.
pub const FORMAT: u32 = 1;
const STAMP_BYTES: usize = 8;

/// What marks a file as one of this kind and format version.
fn stamp(kind: &[u8; 4]) -> [u8; STAMP_BYTES] {
    let mut stamp = [0; STAMP_BYTES];
    stamp[..4].copy_from_slice(kind);
    stamp[4..].copy_from_slice(&FORMAT.to_le_bytes());
    stamp
}

/// The bytes after a stamp.
fn after_stamp<'a>(kind: &[u8; 4], bytes: &'a [u8]) -> Result<&'a [u8]> {
    ensure!(
        bytes.len() >= STAMP_BYTES && bytes.starts_with(kind),
        Corrupt,
        "a stored file has lost its stamp"
    );
    let version = u32::from_le_bytes(bytes[4..STAMP_BYTES].try_into().expect("four bytes"));
    ensure!(
        version == FORMAT,
        Corrupt,
        "a stored file has format version {version}; this release reads {FORMAT}"
    );
    Ok(&bytes[STAMP_BYTES..])
}
