//! Whole clusters under faults, in one thread and in virtual time.
//!
//! The real catalog, store and engine run on simulated machines. A seed decides everything: the
//! [`Cluster`], what its users and its operator do, the faults, and the timing of each message and write. So a
//! failure is replayed exactly from its seed and commit.
//!
//! Every answer that a [`Client`] gets is checked at once, against the reference and against all
//! earlier answers. When the faults end, an [`audit`] checks that the cluster mends and tidies
//! itself. A failed check panics.

mod arrays;
mod audit;
mod backups;
mod client;
mod cluster;
mod copies;
mod decoder;
mod faults;
mod files;
mod ledger;
mod miscalculation;
mod mixed;
mod nemesis;
mod node;
mod operator;
mod plans;
mod rot;
mod speeds;
mod steward;
mod storage;
mod workload;

use std::cell::Cell;

pub use audit::{audit, repaired, settled};
pub use backups::{Command, Kept};
pub use client::{Client, user};
pub use cluster::{
    BACKUP_SEEDS, Cluster, DISK_SEEDS, RELAY_SEEDS, RIM_SEEDS, SHARING_SEEDS, STRIPE_SEEDS, Setup,
    TWO_DISK_SEEDS,
};
pub use copies::watch_copies;
pub use decoder::decode_stripes;
use fastrand::Rng;
use futures::{
    FutureExt,
    future::{OptionFuture, join3, join4, select},
};
pub use miscalculation::{
    miscalculate, run_flawed, run_flawed_analyses, run_flawed_statistics, suspects,
};
pub use mixed::MIXED_SEEDS;
use nemesis::Nemesis;
pub use speeds::SPEED_SEEDS;
pub use storage::{Mount, Storage, Tree};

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

impl Summary {
    fn of(client: &Client) -> Self {
        let cluster = client.cluster;
        Self {
            trace: cluster.net.trace(),
            messages: cluster.net.messages(),
            commits: client.ledger.borrow().commits(),
            seconds: cluster.now().as_secs(),
        }
    }
}

/// Runs one seed's workload under its faults, and panics if a check fails.
pub fn run(seed: u64) -> Summary {
    if BACKUP_SEEDS.contains(&(seed % 1_000_000_000)) {
        return backups::run(seed);
    }
    run_with(seed, halocline_reference::draw::plan)
}

/// The same, with plans that also call functions by name, move cells and need whole lines.
pub fn run_analyses(seed: u64) -> Summary {
    run_with(seed, halocline_reference::draw::analysis)
}

/// The same, with plans that also have variances, weighted means, products and their like.
pub fn run_statistics(seed: u64) -> Summary {
    run_with(seed, halocline_reference::draw::statistics)
}

/// The same, with plans that also run users' programs.
pub fn run_programs(seed: u64) -> Summary {
    run_with(seed, halocline_reference::draw::with_programs)
}

fn run_with(seed: u64, draw: halocline_reference::draw::Drawer) -> Summary {
    let mut rng = Rng::with_seed(seed);
    let is_mixed = MIXED_SEEDS.contains(&seed);
    let cluster = Cluster::new(if is_mixed { mixed::draw } else { Setup::draw }(&mut rng));
    let mut client = Client::new(&cluster, rng.fork());
    client.draw = draw;
    let story = async {
        let done = Cell::new(false);
        let work = workload::run(&client, rng.fork()).map(|()| done.set(true));
        let nemesis = Nemesis { client: &client, done: &done, flawed: None };
        let (faults, operating) = (nemesis.run(rng.fork()), operator::run(&client, rng.fork()));
        let has_speeds = SPEED_SEEDS.contains(&(seed % 1_000_000_000));
        let speeds = has_speeds.then(|| speeds::vary(&cluster, &done, rng.fork()));
        join4(work, faults, operating, OptionFuture::from(speeds)).await;
        audit(&client).await;
    };
    let claims = OptionFuture::from(is_mixed.then(|| mixed::watch_claims(&client)));
    let watchers = join3(watch_copies(&client), operator::replace_removed(&client), claims);
    cluster.run(select(story.boxed_local(), watchers.boxed_local()).map(drop));
    Summary::of(&client)
}
