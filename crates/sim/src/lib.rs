//! Whole clusters under faults, in one thread and in virtual time.
//!
//! The real catalog, store and engine run on simulated machines. A seed decides everything: the
//! [`Cluster`], what its users do, the faults, and the timing of each message and write. So a
//! failure is replayed exactly from its seed and commit.
//!
//! Every answer that a [`Client`] gets is checked at once, against the reference and against all
//! earlier answers. When the faults end, an [`audit`] checks that the cluster mends and tidies
//! itself. A failed check panics.

mod arrays;
mod audit;
mod client;
mod cluster;
mod faults;
mod ledger;
mod nemesis;
mod node;
mod workload;

use std::cell::Cell;

pub use audit::{audit, repaired};
pub use client::Client;
pub use cluster::{Cluster, Setup};
use fastrand::Rng;
use futures::{FutureExt, future::join};
use nemesis::Nemesis;

/// What a run came to. Two runs of one seed give the same.
#[derive(Debug, PartialEq, Eq)]
pub struct Summary {
    /// A hash of every message, in order.
    pub trace: u64,
    /// The number of messages.
    pub messages: u64,
    /// The versions that were committed.
    pub commits: usize,
    /// The virtual time taken.
    pub seconds: u64,
}

/// Runs one seed's workload under its faults, and panics if a check fails.
pub fn run(seed: u64) -> Summary {
    let mut rng = Rng::with_seed(seed);
    let cluster = Cluster::new(Setup::draw(&mut rng));
    let client = Client::new(&cluster, rng.fork());
    cluster.run(async {
        let done = Cell::new(false);
        let work = workload::run(&client, rng.fork()).map(|()| done.set(true));
        join(work, Nemesis { client: &client, done: &done }.run(rng.fork())).await;
        audit(&client).await;
    });
    Summary {
        trace: cluster.net.trace(),
        messages: cluster.net.messages(),
        commits: client.ledger.borrow().commits(),
        seconds: cluster.now().as_secs(),
    }
}
