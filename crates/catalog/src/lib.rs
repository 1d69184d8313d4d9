//! The replicated record of names, versions, jobs and members.

mod model;

pub use model::*;
