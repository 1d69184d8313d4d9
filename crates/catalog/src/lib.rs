//! The replicated record of names, versions, jobs and members.

mod model;
mod status;

pub use model::*;
pub use status::{NodeStatus, Status};
