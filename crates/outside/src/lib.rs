//! Imports, exports and backups that run on the nodes, on a shared file system or S3-compatible storage.
//!
//! A node touches only the [`Locations`] that its operator has listed, with the operator's keys.
//! Users, plans and chores name files by URL and never hold a key. A node never deletes or replaces
//! a file there, so neither a user nor a straggling node can harm what is in place.

mod backups;
mod bucket;
mod check;
mod config;
mod export;
mod folder;
mod gateway;
mod import;
mod listings;
mod mark;
mod places;
mod refusals;
mod running;
mod survey;
mod threads;

pub use check::Checker;
pub use config::Locations;
pub use export::{Export, Exported};
pub use gateway::Gateway;
pub use import::Import;
