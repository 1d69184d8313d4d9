//! A cluster of processes on this machine, all kept in one folder.
//!
//! | In the folder | Holds |
//! |---|---|
//! | `cluster.json` | the [`Cluster`]: addresses, token and pids |
//! | `up.json` | the settings that [`up`] remembers |
//! | `secrets/` | the cluster's keys |
//! | `node0/`, ... | one node's data and nothing else, so erasing it is like losing a disk |
//! | `node0.log`, `node0.pid`, ... | its log, and the file that it keeps locked while it runs |

mod down;
mod folder;
mod ports;
mod process;
mod ready;
mod up;

pub use down::down;
pub use halocline_client::{Cluster, Node};
pub use up::{Up, up};
pub(crate) use up::{replace_token, secrets_dir};
