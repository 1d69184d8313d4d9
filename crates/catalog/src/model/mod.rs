//! The records that the catalog keeps and hands out. They are the public types of the crate.

mod abridge;
mod access;
mod attempts;
mod backups;
mod custody;
mod holdings;
mod jobs;
mod listing;
mod nodes;
mod precedent;
mod racks;
mod recovery;
mod scrutiny;
mod sites;
mod space;
mod status;
mod timing;
mod versions;

pub use access::*;
pub use attempts::*;
pub use backups::*;
pub use custody::*;
pub(crate) use holdings::PAGE_SHARDS;
pub use jobs::*;
pub use listing::*;
pub use nodes::*;
pub use precedent::*;
pub use racks::*;
pub use recovery::*;
pub use scrutiny::*;
pub use sites::*;
pub use space::*;
pub use status::*;
pub use timing::*;
pub use versions::*;
