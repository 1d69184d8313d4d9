//! Seeded, in-memory machines, for tests under paused tokio time and for the simulator.
//!
//! A [`Machine`] outlives the nodes that run on it. Each [`boot`](Machine::boot) gives a new
//! [`Platform`](crate::Platform), and a crash cuts the old one off from the disk, the network and
//! its workers, so tasks that linger on a shared runtime can do no harm.
//!
//! ```
//! use std::sync::Arc;
//!
//! use bytes::Bytes;
//! use futures::{FutureExt, future::BoxFuture};
//! use halocline_platform::{Access, Channel, Handler, sim::{Machine, Net}};
//!
//! struct Echo;
//! impl Handler for Echo {
//!     fn handle(&self, _: Channel, request: Bytes) -> BoxFuture<'static, Bytes> {
//!         async { request }.boxed()
//!     }
//! }
//!
//! # #[tokio::main(flavor = "current_thread", start_paused = true)]
//! # async fn main() -> halocline_core::Result<()> {
//! let net = Net::new(7);
//! let (a, b) = (Machine::new(&net, "a:1"), Machine::new(&net, "b:1"));
//! let (on_a, on_b) = (a.boot(), b.boot());
//! b.serve(Arc::new(Echo));
//! assert_eq!(on_a.network.call("b:1", Channel::Control, "hello".into()).await?, "hello");
//!
//! on_b.disk.open("unsynced", Access::Write)?.write_at(b"may be lost or torn", 0)?;
//! b.power_cut();
//! assert!(on_b.disk.list("").is_err());
//! assert!(b.boot().disk.list("").is_ok());
//! # Ok(()) }
//! ```

mod disk;
mod host;
mod machine;
mod network;
mod slow_links;
mod tree;
mod workers;

pub use disk::{DiskFaults, Drive};
pub use machine::Machine;
pub use network::{Calls, Net, NetFaults};
pub use slow_links::SlowLinks;
pub use tree::Snapshot;

/// A duration from nothing to `most`, in the whole milliseconds that tokio's timers count.
fn up_to(rng: &mut fastrand::Rng, most: std::time::Duration) -> std::time::Duration {
    std::time::Duration::from_millis(rng.u64(..=most.as_millis() as u64))
}
