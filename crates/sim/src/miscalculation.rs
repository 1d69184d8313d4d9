//! Runs in which one node computes wrongly from start to end, while one more fails in other ways.

use std::{cell::Cell, collections::BTreeMap};

use fastrand::Rng;
use futures::{
    FutureExt,
    future::{join, select},
};
use halocline_catalog::Sanction;
use halocline_platform::sim::Machine;
use parking_lot::Mutex;
use tracing::info;

use crate::{Client, Cluster, Setup, Summary, audit, nemesis::Nemesis, watch_copies, workload};

/// What a node may get wrong, by the names that the engine gives to `Host::computed`. A reduction's
/// results are made from totals and sums, and rounding could hide an error in those.
const FLAWS: [&[&str]; 6] = [
    &["cells"],
    &["total", "results"],
    &["sum", "results"],
    &["halo", "rim"],
    &["import"],
    &["held total", "held halo", "held import"],
];

/// Makes a machine change the first byte of these kinds of value, each with this `chance`.
pub fn miscalculate(machine: &Machine, kinds: Vec<&'static str>, chance: f64, rng: Rng) {
    let rng = Mutex::new(rng);
    machine.on_computed(move |what, bytes| {
        let mut rng = rng.lock();
        // A reduction's total of no groups has only the two words that describe it.
        let is_empty_total =
            matches!(what, "total" | "sum") && bytes.len() == 16 && bytes[..8] == [0; 8];
        if kinds.contains(&what) && !is_empty_total && rng.f64() < chance {
            bytes[0] ^= rng.u8(1..128) << 1;
        }
    });
}

/// The nodes that are under suspicion, and what is done about each.
pub async fn suspects(client: &Client<'_>) -> BTreeMap<usize, Sanction> {
    let status = client.insist("the status", async |engine| engine.catalog().status().await);
    let nodes = status.await.expect("the status can be read").nodes;
    let named = nodes.iter().filter_map(|node| Some((&node.peer.addr, node.suspicion?.sanction)));
    named.map(|(addr, sanction)| (client.cluster.node_at(addr), sanction)).collect()
}

/// As [`run`](crate::run), with a node that miscalculates. No other node may be blamed.
///
/// In half the runs it errs always, and in the others only now and then.
pub fn run_flawed(seed: u64) -> Summary {
    run_with(seed, halocline_reference::draw::plan)
}

/// The same, with the plans of [`run_analyses`](crate::run_analyses).
pub fn run_flawed_analyses(seed: u64) -> Summary {
    run_with(seed, halocline_reference::draw::analysis)
}

/// The same, with the plans of [`run_statistics`](crate::run_statistics).
pub fn run_flawed_statistics(seed: u64) -> Summary {
    run_with(seed, halocline_reference::draw::statistics)
}

fn run_with(seed: u64, draw: halocline_reference::draw::Drawer) -> Summary {
    let mut rng = Rng::with_seed(seed);
    let cluster = Cluster::new(Setup::draw(&mut rng));
    let mut client = Client::new(&cluster, rng.fork());
    client.draw = draw;
    let (flawed, choice) = (rng.usize(..cluster.machines.len()), rng.u8(1..1 << FLAWS.len()));
    let chosen = FLAWS.iter().enumerate().filter(|(place, _)| choice >> place & 1 == 1);
    let kinds: Vec<_> = chosen.flat_map(|(_, kinds)| kinds.iter().copied()).collect();
    let chance = if rng.bool() { 1.0 } else { rng.f64().powi(3) };
    info!(flawed, ?kinds, chance, "miscalculate");
    miscalculate(&cluster.machines[flawed], kinds, chance, rng.fork());
    client.ledger.borrow_mut().flawed = Some(flawed);

    let story = async {
        let done = Cell::new(false);
        let work = workload::run(&client, rng.fork()).map(|()| done.set(true));
        let nemesis = Nemesis { client: &client, done: &done, flawed: Some(flawed) };
        join(work, nemesis.run(rng.fork())).await;
        audit(&client).await;
        let suspects = suspects(&client).await;
        assert!(suspects.keys().all(|&node| node == flawed), "{suspects:?} are blamed");
    };
    cluster.run(select(story.boxed_local(), watch_copies(&client).boxed_local()).map(drop));
    Summary::of(&client)
}
