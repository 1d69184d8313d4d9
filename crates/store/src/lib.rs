//! A node's bricks, manifests and totals on disk.
//!
//! ```text
//! shards/JOB.STAGE.SHARD/KEY-HASH     a brick: its tiles, then their index
//! shards/JOB.STAGE.SHARD/layer-HASH   an earlier brick, some of whose tiles a brick here shares
//! shards/JOB.STAGE.SHARD/page-HASH    the shard's manifest, unless it has only one brick
//! shards/JOB.STAGE.SHARD/rim-HASH     the outermost cells of a brick's or a layer's tiles
//! totals/JOB                          the bricks' totals that this node made for a job
//! ```
//!
//! Nothing is changed in place. A brick gets its name only once it is whole and synced, and every
//! byte read is checked against the hash in that name. Reuse is a hard link, so each shard's folder
//! stands alone, its name says which job needs it, and deleting one can never hurt another.
//!
//! A file may therefore have many names. When it was last checked, and whether it is damaged, is
//! recorded on the file itself, and a damaged file is never given another name.
//!
//! The module `record` defines every stored byte, apart from the tiles, whose codec is in
//! `halocline_kernels::tile`, and the rims, which a later release may cut again.

mod brick;
mod buffer;
mod condition;
mod disks;
mod draft;
mod faults;
mod files;
mod index;
mod known;
mod layers;
mod manifest;
mod names;
pub mod parity;
mod queue;
mod record;
mod rims;
mod rivals;
mod sealing;
mod shards;
mod strays;
mod stretch;
mod survey;
mod totals;

pub use brick::{Brick, Contents};
pub use buffer::Buffer;
pub use draft::{Draft, Packer, Size};
pub use faults::is_shortage;
pub use layers::Inheritance;
pub use manifest::{Entry, Key, Manifest};
pub use queue::Load;
pub use record::{
    FORMAT,
    v1::{decode_total, encode_total},
};
pub use rims::{RimCutter, RimTerms, Slice, SliceName, Slices, StoredRim};
pub use shards::Store;
pub use stretch::{Extents, Stretch};
pub use survey::StoredFile;
pub use totals::Totals;
