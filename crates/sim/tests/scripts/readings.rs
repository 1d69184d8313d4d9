//! How many times a job reads its source.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use fastrand::Rng;
use halocline_engine::{Sharing, Striping};
use halocline_platform::sim::{DiskFaults, Machine};
use halocline_reference::Array;
use halocline_sim::{Cluster, Setup};
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::{
    SECOND, committed, cumsum, derive, on_reached,
    patience::laborious_in_periods,
    play,
    rot::{rot, verify},
};

fn noise(shape: [u64; 3]) -> Array {
    let mut rng = Rng::with_seed(3);
    let cells = (0..shape.iter().product::<u64>()).flat_map(|_| rng.f64().to_le_bytes()).collect();
    Array::from_bytes(&["time", "y", "x"], "float64", &shape, &[8; 3], cells).unwrap()
}

fn smooth() -> Value {
    json!([{"op": "smooth", "dims": ["y", "x"]}])
}

fn mean() -> Value {
    json!([{"op": "mean", "dims": ["time"]}])
}

/// Nodes that are all so slow that each one's queue outlasts the wait for a summary.
fn busy() -> Cluster {
    let mut setup = Setup { work_delay: Duration::from_millis(400), ..Setup::new(0) };
    setup.settings.brick_bytes = Some(4 << 10);
    Cluster::new(setup)
}

/// Nodes whose memory would hold this many bricks.
fn cramped(bricks: u64) -> Cluster {
    let mut setup = Setup::new(0);
    setup.settings.brick_bytes = Some(32 << 10);
    setup.settings.memory_bytes = bricks * (32 << 10);
    Cluster::new(setup)
}

/// Runs a job on noise, which does not compress, and counts the copies of it that were read.
fn assert_reads_at_most(most: f64, cluster: &Cluster, shape: [u64; 3], steps: &Value) {
    play(cluster, async |client, _| {
        let (source, _) = committed(client, client.upload("a", noise(shape)).await).await;
        let counts = derive(client, &source, steps).await.1.stats.counts;
        let readings = counts["bytes_read"] as f64 / source.schema.bytes() as f64;
        assert!((1.0..=most).contains(&readings), "{readings:.2} readings: {counts:?}");
        assert_eq!(counts["hedges"], 0, "the reply that loses a race takes its counts away");
    });
}

#[test]
fn busy_replicas_each_read_a_brick_once_for_its_boundary_and_once_for_its_output() {
    assert_reads_at_most(6.1, &busy(), [8, 96, 96], &smooth());
}

#[test]
fn busy_replicas_each_read_a_brick_once_for_a_mean() {
    assert_reads_at_most(3.1, &busy(), [16, 64, 96], &mean());
}

#[test]
fn holders_of_a_stripe_read_nothing_for_their_totals() {
    let mut setup = Setup::new(0);
    (setup.settings.striping, setup.settings.sharing) = (Striping::Always, Sharing::Always);
    setup.settings.brick_bytes = Some(4 << 10);
    assert_reads_at_most(1.2, &Cluster::new(setup), [32, 48, 48], &cumsum());
}

#[test]
fn boundaries_that_memory_cannot_keep_are_not_made_again_and_again() {
    assert_reads_at_most(6.8, &cramped(4), [4, 384, 384], &smooth());
}

#[test]
fn boundaries_do_not_take_the_disk_space_that_the_output_needs() {
    let cluster = cramped(4);
    let used = |machine: &Machine| machine.drive().files().iter().map(|it| it.1).sum::<u64>();
    play(&cluster, async |client, _| {
        let before = Vec::from_iter(cluster.machines.iter().map(used));
        let (source, _) = committed(client, client.upload("c", noise([8, 256, 256])).await).await;
        for (machine, before) in cluster.machines.iter().zip(before) {
            // The output is as large as the source, and a store keeps a 64th of its disk free.
            let output = used(machine) - before;
            let capacity = Some((used(machine) + output + output / 100) * 64 / 63);
            machine.drive().set_faults(DiskFaults { capacity, ..DiskFaults::default() });
        }
        derive(client, &source, &smooth()).await;
    });
}

/// Four columns of 64 bricks. Each node stores about 110, and has room to keep 5.
const LONG: [u64; 3] = [4096, 16, 16];

#[test]
fn a_total_and_an_output_share_one_reading_in_either_direction() {
    for steps in [cumsum(), json!([{"op": "cumsum", "dim": "time", "reverse": true}])] {
        assert_reads_at_most(3.05, &cramped(32), LONG, &steps);
    }
}

#[test]
fn totals_that_have_witnesses_share_that_reading_too() {
    let steps = json!([{"op": "cummax", "dim": "time"}, {"op": "cumsum", "dim": "time"}]);
    assert_reads_at_most(3.2, &cramped(32), LONG, &steps);
}

#[test]
fn scans_that_cross_each_other_do_not_wait_in_a_circle() {
    let back = json!({"op": "bfill", "dim": "time"});
    assert_reads_at_most(7.1, &cramped(32), LONG, &json!([back, {"op": "cumsum", "dim": "time"}]));
}

#[test]
fn a_damaged_tile_that_has_been_loaded_is_found_and_repaired() {
    let cluster = cramped(32);
    play(&cluster, async |client, _| {
        let (source, _) = committed(client, client.upload("a", noise([2048, 16, 16])).await).await;
        rot(&cluster.machines[5..6], source.cells);
        let (_, job) = derive(client, &source, &cumsum()).await;
        assert_eq!(job.stats.counts["disagreements"], 0);
        cluster.sleep(30 * SECOND).await;
        let found = verify(&cluster, &source).await;
        assert_eq!(found.copies_good, 3 * found.bricks, "{found:?}");
    });
}

#[test]
fn a_scan_that_keeps_its_readings_outlives_two_nodes() {
    let (cluster, carries) = (cramped(32), Arc::new(AtomicUsize::new(0)));
    let received = carries.clone();
    on_reached(&cluster, move |_, step| {
        received.fetch_add((step == "carry.received").into(), Relaxed);
    });
    play(&cluster, async |client, _| {
        let (source, _) = committed(client, client.upload("a", noise(LONG)).await).await;
        let job = client.derive(&source, &cumsum(), "b").await.unwrap();
        cluster.until(|| carries.load(Relaxed) >= 200).await;
        assert!(carries.load(Relaxed) < 600, "the job is under way");
        cluster.machines[5..7].iter().for_each(Machine::crash);
        committed(client, job).await;
        (5..7).for_each(|node| cluster.boot(node));
    });
}

#[test]
fn a_total_that_is_asked_of_every_replica_is_still_found_once_by_each() {
    let (mut calmly, mut extras) = (0, Vec::new());
    for seed in 0..6 {
        let (cluster, is_busy) = laborious_in_periods(Setup::new(seed), 10 * SECOND);
        // Who has found each total, which is known by its bytes.
        let found = Arc::new(Mutex::new(Vec::new()));
        for (node, machine) in cluster.machines.iter().enumerate() {
            let found = found.clone();
            machine.on_computed(move |what, bytes| {
                found.lock().extend((what == "total").then(|| (node, bytes.to_vec())));
            });
        }
        play(&cluster, async |client, source| {
            let max = json!({"op": "max", "dims": ["time"]});
            derive(client, &source, &json!([max])).await;
            let found_calmly = std::mem::take(&mut *found.lock());

            // No cell is negative, so these steps have the same totals under other keys.
            is_busy.store(true, Relaxed);
            let job = client.derive(&source, &json!([{"op": "abs"}, max]), "b").await.unwrap();
            cluster.sleep(25 * SECOND).await;
            is_busy.store(false, Relaxed);
            let (_, ended) = committed(client, job).await;
            assert!(ended.stats.counts["hedges"] > 0 && !found_calmly.is_empty());

            let found = found.lock();
            let distinct = BTreeSet::from_iter(found.iter());
            assert_eq!(distinct.len(), found.len(), "seed {seed}: a node found a total twice");
            assert!(found_calmly.iter().all(|it| distinct.contains(it)), "seed {seed}");
            let totals = BTreeSet::from_iter(found_calmly.iter().map(|(_, total)| total));
            assert!(found.iter().all(|(_, total)| totals.contains(total)), "seed {seed}");
            // A witness that is this late may have a spare asked in its place, which is a hedge.
            let by_spares = found.len() - found_calmly.len();
            assert!(by_spares as u64 <= ended.stats.counts["hedges"], "seed {seed}");
            calmly += found_calmly.len();
            extras.push(by_spares);
        });
    }
    // Most hedges are those that ask the other replicas, and they must add no finder.
    assert!(extras.iter().filter(|&&count| count == 0).count() >= 2, "{extras:?}");
    assert!(extras.iter().sum::<usize>() <= calmly / 4, "{extras:?} of {calmly}");
}
