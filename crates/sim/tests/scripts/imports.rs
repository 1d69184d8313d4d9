//! Imports that the nodes read, and chores that they share.

mod open;

use std::{
    cell::Cell,
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::TryStreamExt;
use halocline_engine::Chore;
use halocline_platform::sim::Machine;
use halocline_reference::Array;
use halocline_sim::{Cluster, Setup};

use crate::{SECOND, committed, noise, on_reached, play};

/// One whole row to a file, where a brick is many rows of a few columns.
const GRAIN: [u64; 2] = [1, 8];

/// Fells the node that is the `nth` to reach a step. Gives the count of those that did.
fn fell_at(
    cluster: &Cluster,
    target: &'static str,
    nth: usize,
    fell: fn(&Machine),
) -> Arc<AtomicUsize> {
    let reached = Arc::new(AtomicUsize::new(0));
    let count = reached.clone();
    on_reached(cluster, move |machine, step| {
        if step == target && count.fetch_add(1, Relaxed) == nth {
            fell(machine);
        }
    });
    reached
}

fn boot_all(cluster: &Cluster) {
    (0..7).filter(|&node| cluster.machines[node].is_down()).for_each(|node| cluster.boot(node));
}

#[test]
fn each_cell_is_read_once_and_no_spool_is_left() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, _| {
        let (_, job) = committed(client, client.import("b", noise(3), &GRAIN).await).await;
        assert_eq!(job.stats.counts["bytes_decoded"], noise(3).bytes.len() as u64);
        cluster.sleep(SECOND).await;
        let files = cluster.machines.iter().flat_map(|machine| machine.drive().files());
        assert_eq!(files.filter(|(path, _)| path.starts_with("spool")).count(), 0);
    });
}

#[test]
fn a_spool_goes_although_its_disk_was_failing_when_the_import_ended() {
    let cluster = Cluster::new(Setup::new(0));
    let spools = || {
        let files = cluster.machines.iter().flat_map(|machine| machine.drive().files());
        files.filter(|(path, _)| path.starts_with("spool/")).count()
    };
    play(&cluster, async |client, _| {
        fell_at(&cluster, "import.lot_read", 0, |machine| machine.drive().set_broken(true));
        committed(client, client.import("b", noise(3), &GRAIN).await).await;
        cluster.sleep(5 * SECOND).await;
        assert!(spools() > 0);
        cluster.machines.iter().for_each(|machine| machine.drive().set_broken(false));
        cluster.sleep(150 * SECOND).await;
        assert_eq!(spools(), 0, "it has stayed");
    });
}

#[test]
fn an_import_outlives_a_reader_a_replica_or_its_coordinator() {
    let steps = [
        ("job.submitted", 0),
        ("import.lot_read", 0),
        ("import.lot_read", 9),
        ("brick.before_sync", 0),
        ("brick.after_sync", 20),
        ("shard.before_receipt", 3),
        ("job.report_heard", 2),
        ("job.before_commit", 0),
    ];
    let faults: [fn(&Machine); 2] = [Machine::crash, Machine::power_cut];
    for (seed, (target, nth)) in steps.into_iter().enumerate() {
        for (fell, outage) in faults.into_iter().zip([SECOND / 10, 60 * SECOND]) {
            println!("{target} {nth} {outage:?}");
            let cluster = Cluster::new(Setup::new(seed as u64));
            play(&cluster, async |client, _| {
                let reached = fell_at(&cluster, target, nth, fell);
                let importing =
                    async { committed(client, client.import("b", noise(3), &GRAIN).await).await };
                let reviving = async {
                    cluster.until(|| reached.load(Relaxed) > nth).await;
                    cluster.sleep(outage).await;
                    boot_all(&cluster);
                };
                let ((version, _), ()) = futures::join!(importing, reviving);
                assert_eq!(version.number, 1);
            });
        }
    }
}

#[test]
fn an_import_goes_on_after_a_blackout() {
    let cluster = Cluster::new(Setup::new(1));
    play(&cluster, async |client, _| {
        let reached = fell_at(&cluster, "brick.after_sync", usize::MAX, Machine::crash);
        let job = client.import("b", noise(3), &GRAIN).await;
        cluster.until(|| reached.load(Relaxed) > 0).await;
        cluster.machines.iter().for_each(Machine::power_cut);
        boot_all(&cluster);
        assert!(committed(client, job).await.1.fence > 1);
    });
}

#[test]
fn every_chore_is_done_although_a_node_dies_at_one() {
    let cluster = Cluster::new(Setup::new(2));
    play(&cluster, async |_, source| {
        let reached = Arc::new(AtomicUsize::new(0));
        let (machine, count) = (cluster.machines[3].clone(), reached.clone());
        cluster.machines[3].on_reached(move |step| {
            if step == "chore.cells_read" && count.fetch_add(1, Relaxed) == 0 {
                machine.crash();
            }
        });
        let chore = move |row: u8| {
            let cells = source.schema.region.with(0, row.into()..u64::from(row) + 1);
            Chore { work: vec![row].into(), cells: Some((Box::new(source.clone()), cells)) }
        };
        let sharing = cluster.ask(0, async |engine| {
            engine
                .ingest()
                .share_out("analyst", (0..64).map(chore))
                .try_collect::<BTreeSet<_>>()
                .await
        });
        let rows = sharing.await.unwrap();
        assert!(reached.load(Relaxed) > 0);
        assert_eq!(
            rows.iter().flat_map(|row| row[1..].to_vec()).collect::<Vec<_>>(),
            noise(2).bytes
        );
        boot_all(&cluster);
    });
}

/// How long an import of many bricks takes while one node's reads of the files never return.
fn time_beside_a_stalled_mount() -> Duration {
    let cluster = Cluster::new(Setup { stalled_mount: Some(1), ..Setup::new(3) });
    let taken = Cell::default();
    play(&cluster, async |client, _| {
        let cells = noise(3).bytes.repeat(16);
        let array = Array::from_bytes(&["time", "y"], "float64", &[1024, 8], &[4, 8], cells);
        let start = cluster.now();
        committed(client, client.import("b", array.unwrap(), &GRAIN).await).await;
        taken.set(cluster.now() - start);
    });
    taken.get()
}

#[test]
fn an_import_waits_for_a_stalled_mount_only_once() {
    let taken = time_beside_a_stalled_mount();
    assert!(taken < 450 * SECOND, "{taken:?} of simulated time");
}
