//! Large jobs that read a striped output, of which only one worker in three has a copy.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use fastrand::Rng;
use halocline_catalog::Version;
use halocline_engine::{Sharing, Striping};
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, Setup};
use serde_json::{Value, json};

use super::{boot_all, striped};
use crate::{SECOND, committed, cumsum, derive, on_reached, play, voters};

const DISK_TIME: Duration = Duration::from_millis(50);

fn cluster(sharing: Sharing) -> Cluster {
    Cluster::new(setup(sharing))
}

fn setup(sharing: Sharing) -> Setup {
    let mut setup =
        Setup { nodes: 12, disk_time: DISK_TIME, dead_after: 600 * SECOND, ..Setup::new(0) };
    let settings = &mut setup.settings;
    (settings.brick_bytes, settings.compress, settings.lines) = (Some(8192), false, 12);
    (settings.striping, settings.sharing) = (Striping::Always, sharing);
    setup
}

/// A striped array, and a holder of some of it that does not keep the catalog.
async fn striped_source(client: &Client<'_>) -> (Version, usize) {
    let (mut rng, shape) = (Rng::with_seed(3), [32, 12288]);
    let cells = (0..shape[0] * shape[1]).flat_map(|_| rng.f64().to_le_bytes()).collect();
    let array = Array::from_bytes(&["time", "y"], "float64", &shape, &[32, 32], cells).unwrap();
    let (uploaded, _) = committed(client, client.upload("a", array).await).await;
    let (source, _, nodes) = striped(client, &uploaded).await;
    let voters = voters(client.cluster).await;
    (source, nodes.into_iter().find(|node| !voters.contains(node)).unwrap())
}

fn mean() -> Value {
    json!([{"op": "mean", "dims": ["time"]}])
}

/// Runs a job, and gives one of its counts in sizes of its source.
async fn count(client: &Client<'_>, source: &Version, steps: &Value, name: &str) -> f64 {
    let (_, job) = derive(client, source, steps).await;
    job.stats.counts[name] as f64 / source.schema.bytes() as f64
}

#[test]
fn a_mean_reads_it_once() {
    play(&cluster(Sharing::Always), async |client, _| {
        let (source, _) = striped_source(client).await;
        let steps = json!([{"op": "mean", "dims": ["y"]}]);
        let read = count(client, &source, &steps, "bytes_read").await;
        assert!((0.9..1.1).contains(&read), "{read}");
    });
}

#[test]
fn small_jobs_on_one_region_borrow_it_once() {
    play(&cluster(Sharing::WhenUseful), async |client, _| {
        let (source, _) = striped_source(client).await;
        let mut borrowed = Vec::new();
        for op in ["mean", "max"] {
            let steps = json!([{"op": op, "dims": ["y"]}]);
            let job = client.derive(&source, &steps, "c").await.unwrap();
            borrowed.push(committed(client, job).await.1.stats.counts["bytes_read"]);
        }
        assert!(borrowed[1] < borrowed[0] / 2, "{borrowed:?}");
    });
}

/// Each cell goes to two keepers. The array is large enough for its cells to outweigh the calls.
#[test]
fn its_holders_send_it_twice_and_no_more() {
    for sharing in [Sharing::Always, Sharing::Never] {
        play(&cluster(sharing), async |client, _| {
            let (source, _) = striped_source(client).await;
            let sent = count(client, &source, &json!([{"op": "abs"}]), "bytes_sent").await;
            assert!((1.8..2.5).contains(&sent), "{sent}");
        });
    }
}

/// One rebuilding of a node's share sends three quarters of a source. The rest goes to workers and substitutes.
#[test]
fn a_stalled_holders_shards_are_rebuilt_once_for_all_their_workers() {
    for (sharing, expected) in [(Sharing::Always, 0.7..1.7), (Sharing::Never, 2.2..4.0)] {
        let cluster = cluster(sharing);
        play(&cluster, async |client, _| {
            let (source, holder) = striped_source(client).await;
            cluster.machines[holder].set_stalled(true);
            let sent = count(client, &source, &cumsum(), "copy_bytes_sent").await;
            cluster.machines[holder].set_stalled(false);
            assert!(expected.contains(&sent), "{sharing:?}: {sent}");
        });
    }
}

#[test]
fn a_holder_or_a_proxy_may_lose_power_while_it_supplies() {
    for fatal in [[1, 200], [400, 700]] {
        let cluster = cluster(Sharing::Always);
        play(&cluster, async |client, _| {
            let (source, _) = striped_source(client).await;
            let count = Arc::new(AtomicUsize::new(0));
            on_reached(&cluster, move |machine, step| {
                if step == "stretch.before_send" && fatal.contains(&count.fetch_add(1, Relaxed)) {
                    machine.power_cut();
                }
            });
            derive(client, &source, &mean()).await;
            assert_eq!(cluster.machines.iter().filter(|it| it.is_down()).count(), 2);
            boot_all(&cluster);
        });
    }
}

/// With so little memory, a holder's window is full after a few bricks.
#[test]
fn a_holder_does_not_wait_for_a_dead_keeper() {
    let mut setup = setup(Sharing::Always);
    (setup.disk_time, setup.settings.memory_bytes) = (Duration::ZERO, 1 << 20);
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, _| {
        let (source, victim) = striped_source(client).await;
        let doomed = cluster.machines[victim].clone();
        on_reached(&cluster, move |_, step| {
            if step == "brick.half_written" && !doomed.is_down() {
                doomed.crash();
            }
        });
        let (_, job) = derive(client, &source, &cumsum()).await;
        on_reached(&cluster, |_, _| {});
        boot_all(&cluster);
        let millis = job.ended_ms.unwrap() - job.submitted_ms;
        assert!(millis < 2000, "{millis} ms");
    });
}
