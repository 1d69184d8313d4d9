//! Whole catalogs on simulated machines, under paused time.

mod access;
mod audits;
mod calls;
mod chaos;
mod crowds;
mod door;
mod elections;
pub(crate) mod fixtures;
mod formats;
mod founding;
mod golden;
mod losses;
mod open;
mod recovery;
mod relays;
mod restarts;
mod rig;
mod shutdown;
