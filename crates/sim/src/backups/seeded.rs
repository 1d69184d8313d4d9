//! Runs in which one cluster is backed up under faults, and another restores that under faults.

use std::{cell::Cell, time::Duration};

use fastrand::Rng;
use futures::future::{join_all, join3};
use halocline_core::{ErrorKind, ensure};
use halocline_platform::sim::Drive;
use tracing::info;

use super::Command;
use crate::{
    Client, Cluster, Mount, Setup, Summary, faults::Fault, nemesis::Nemesis, repaired, workload,
};

pub fn run(seed: u64) -> Summary {
    let mut rng = Rng::with_seed(seed);
    // Nothing may expire, so that the two clusters can be compared.
    let setup = Setup { retention: Duration::from_secs(1 << 20), ..Setup::draw(&mut rng) };
    let old = Cluster::new(setup.clone());
    let client = Client::new(&old, rng.fork());
    let kept = old.run(async {
        for night in ["first", "second"] {
            join_all([(); 2].map(|()| workload::user(&client, rng.fork()))).await;
            under_faults(&client, &mut rng, |run| Command::save(&format!("{night} {run}"))).await;
        }
        client.kept().await
    });

    let new = Cluster::new(Setup { seed: rng.u64(..), nodes: rng.usize(5..9), ..setup });
    *new.storage.files.lock() = old.storage.files.lock().clone();
    let heir = Client::new(&new, rng.fork());
    new.run(async {
        under_faults(&heir, &mut rng, |run| Command::restore(&run.to_string(), &[])).await;
        assert_eq!(heir.kept().await, kept);
    });
    Summary { trace: old.net.trace() ^ new.net.trace(), ..Summary::of(&client) }
}

/// Runs a command until it succeeds, while two nodes or their mounts fail. A blackout or a full disk
/// may fail one run of it, but nothing may be refused or called damaged.
async fn under_faults(client: &Client<'_>, rng: &mut Rng, command: impl Fn(u32) -> Command) {
    let cluster = client.cluster;
    repaired(client).await;
    let mut nodes = Vec::from_iter(0..cluster.machines.len());
    // Commands go to the first nodes first.
    let spared = rng.usize(..3);
    rng.shuffle(&mut nodes[spared..]);
    let (failing, unmounted) = nodes[..2].split_at(rng.usize(..=2));
    let fault = |&node| (node, Fault::ALL[rng.usize(..Fault::ALL.len())]);
    let faults = Vec::from_iter(failing.iter().map(fault));
    let drives = cluster.machines.iter().map(|machine| machine.drives());
    let images = Vec::from_iter(drives.map(|it| it.iter().map(Drive::snapshot).collect()));

    let (done, delay, mut runs) = (&Cell::new(false), Duration::from_millis(rng.u64(..2000)), 0);
    let attempt = async || {
        runs += 1;
        command(runs).run(cluster).await.inspect_err(|cause| {
            info!(%cause, "a command failed");
            let is_full = cause.kind == ErrorKind::Full && client.ledger.borrow().disk_was_full;
            assert!(cause.kind == ErrorKind::Unavailable || is_full, "{cause:?}");
        })
    };
    let work = async {
        cluster.sleep(delay).await;
        cluster.eventually("a command's success", attempt).await;
        done.set(true);
    };
    let mounts = join_all(unmounted.iter().map(|&node| mismount(cluster, node, done, rng.fork())));
    join3(work, mounts, Nemesis { client, done, flawed: None }.round(&faults, &images, rng)).await;
    repaired(client).await;
    for version in client.listed().await {
        let is_whole = async || {
            let version = version.clone();
            let found = client.ask(async move |it| it.replicator().verify(&version).await).await?;
            ensure!(found.copies_good >= 3 * found.bricks, Unavailable, "{found:?}");
            Ok(())
        };
        cluster.eventually("three copies", is_whole).await;
    }
}

/// Gives a node a faulty mount, for good or again and again, until the work is `done`.
async fn mismount(cluster: &Cluster, node: usize, done: &Cell<bool>, mut rng: Rng) {
    let (kind, is_lasting) = (rng.u8(..5), rng.bool());
    info!(node, kind, is_lasting, "a faulty mount");
    let mount = match kind {
        0 => Mount::Failing,
        1 => Mount::Hung,
        2 => Mount::Garbling(["", "/records/", "/packs/"][rng.usize(..3)]),
        3 => Mount::Other(<_>::default()),
        _ => Mount::Other(cluster.storage.copy()),
    };
    while !done.get() {
        for is_faulty in [is_lasting, true] {
            match is_faulty {
                true => cluster.storage.mounts.lock().insert(node, mount.clone()),
                false => cluster.storage.mounts.lock().remove(&node),
            };
            cluster.sleep(Duration::from_millis(rng.u64(1..60) << rng.u8(..5))).await;
        }
    }
    cluster.storage.mounts.lock().remove(&node);
}
