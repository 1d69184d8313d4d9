//! Stripes whose nodes restart while they are being made.

use std::time::Duration;

use fastrand::Rng;
use futures::future::join;
use halocline_catalog::{Job, Version};
use halocline_engine::{Sharing, Striping};
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, Setup, decode_stripes};

use super::boot_all;
use crate::{SECOND, committed, cumsum, derive, endings::coordinator, play};

const NODES: usize = 8;

fn cluster() -> Cluster {
    let disk_time = Duration::from_millis(400);
    let mut setup = Setup { nodes: NODES, disk_time, dead_after: 600 * SECOND, ..Setup::new(0) };
    let settings = &mut setup.settings;
    (settings.brick_bytes, settings.compress, settings.lines) = (Some(1024), false, NODES);
    (settings.striping, settings.sharing) = (Striping::Always, Sharing::Always);
    Cluster::new(setup)
}

/// Each has other cells, so that no job can reuse any work.
async fn upload(client: &Client<'_>, seed: u64) -> Version {
    let (mut rng, shape) = (Rng::with_seed(seed), [8, 8192]);
    let cells = (0..shape[0] * shape[1]).flat_map(|_| rng.f64().to_le_bytes()).collect();
    let array = Array::from_bytes(&["time", "y"], "float64", &shape, &[8, 16], cells).unwrap();
    committed(client, client.upload("a", array).await).await.0
}

fn seconds(job: &Job) -> f64 {
    (job.ended_ms.unwrap() - job.submitted_ms) as f64 / 1000.0
}

#[test]
fn every_node_may_restart_in_turn_and_no_stripe_dissolves() {
    let cluster = cluster();
    play(&cluster, async |client, _| {
        let (whole, healthy) = derive(client, &upload(client, 1).await, &cumsum()).await;
        let job = client.derive(&upload(client, 2).await, &cumsum(), "b").await.unwrap();
        let first = coordinator(&cluster, &job);
        let rolling = async {
            for node in (0..NODES).map(|it| (first + it) % NODES) {
                cluster.sleep(SECOND.mul_f64(seconds(&healthy) / 10.0)).await;
                cluster.machines[node].crash();
                cluster.sleep(SECOND).await;
                cluster.boot(node);
            }
        };
        let ((output, job), ()) = join(committed(client, job), rolling).await;
        let (took, usual) = (seconds(&job), seconds(&healthy));
        println!("{took} s against {usual} s");
        assert_eq!((output.striped_bytes, job.stats.counts["stand_ins"]), (whole.striped_bytes, 0));
        assert!(job.fence > 1 && took < 1.4 * usual, "{took} s against {usual} s");
        assert!(decode_stripes(client).await > 0);
        cluster.machines.iter().for_each(|machine| machine.set_disk_time(Duration::ZERO));
    });
}

#[test]
fn a_node_that_stays_down_or_keeps_stopping_is_not_waited_for_long() {
    for flaps in [false, true] {
        let cluster = cluster();
        play(&cluster, async |client, _| {
            let (_, healthy) = derive(client, &upload(client, 1).await, &cumsum()).await;
            let job = client.derive(&upload(client, 2).await, &cumsum(), "b").await.unwrap();
            let victim = (coordinator(&cluster, &job) + 1) % NODES;
            let harm = async {
                loop {
                    cluster.sleep(3 * SECOND).await;
                    cluster.machines[victim].crash();
                    cluster.sleep(if flaps { SECOND } else { 3600 * SECOND }).await;
                    cluster.boot(victim);
                }
            };
            let (_, job) = tokio::select! {
                biased;
                done = committed(client, job) => done,
                never = harm => never,
            };
            let (took, usual) = (seconds(&job), seconds(&healthy));
            println!("{took} s against {usual} s");
            assert!(
                job.stats.counts["stand_ins"] > 0 && took < 2.5 * usual,
                "{took} s against {usual} s"
            );
            cluster.machines.iter().for_each(|machine| machine.set_disk_time(Duration::ZERO));
            boot_all(&cluster);
        });
    }
}
