//! One node that is far slower than its peers, and clusters in which all are equally slow.

mod links;
mod losers;
mod repeats;

use std::{pin::pin, time::Duration};

use fastrand::Rng;
use futures::future::{Either::Left, join, join_all, select};
use halocline_catalog::{Job, Version};
use halocline_engine::Striping;
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, Setup};
use serde_json::{Value, json};

use crate::{SECOND, chain, committed, cumsum, derive, play, voters};

const DISK_TIME: Duration = Duration::from_millis(50);
const NODES: usize = 12;

fn cluster(disk_time: Duration) -> Cluster {
    Cluster::new(setup(disk_time))
}

fn striping(seed: u64) -> Cluster {
    let mut setup = Setup { seed, ..setup(DISK_TIME) };
    setup.settings.striping = Striping::Always;
    Cluster::new(setup)
}

fn setup(disk_time: Duration) -> Setup {
    let mut setup = Setup { nodes: NODES, disk_time, dead_after: 600 * SECOND, ..Setup::new(0) };
    (setup.settings.brick_bytes, setup.settings.compress) = (Some(1024), false);
    setup.settings.lines = NODES;
    setup
}

/// Each has other cells, so that no job can reuse any work.
async fn upload(client: &Client<'_>) -> Version {
    let (mut rng, shape) = (Rng::with_seed(client.cluster.now().as_millis() as u64), [32, 3072]);
    let cells = (0..shape[0] * shape[1]).flat_map(|_| rng.f64().to_le_bytes()).collect();
    let array = Array::from_bytes(&["time", "y"], "float64", &shape, &[8, 16], cells).unwrap();
    committed(client, client.upload("a", array).await).await.0
}

async fn run(client: &Client<'_>, source: &Version, steps: &Value) -> (f64, Job) {
    let (_, job) = derive(client, source, steps).await;
    ((job.ended_ms.unwrap() - job.submitted_ms) as f64 / 1000.0, job)
}

async fn non_voter(cluster: &Cluster) -> usize {
    let voters = voters(cluster).await;
    (0..NODES).rfind(|node| !voters.contains(node)).unwrap()
}

fn assert_calm(job: &Job) {
    assert_eq!([job.stats.counts["hedges"], job.stats.counts["stand_ins"]], [0, 0]);
}

#[test]
fn a_slow_disk_is_replaced_and_let_back() {
    for factor in [4, 10] {
        let cluster = cluster(DISK_TIME);
        play(&cluster, async |client, _| {
            let (source, victim) = (upload(client).await, non_voter(&cluster).await);
            let (healthy, _) = run(client, &source, &cumsum()).await;
            let source = upload(client).await;
            cluster.machines[victim].set_disk_time(factor * DISK_TIME);
            let (slowed, job) = run(client, &source, &cumsum()).await;
            assert!(slowed < 1.3 * healthy, "{slowed} s against {healthy} s");
            assert!(job.stats.counts["stand_ins"] > 0);

            cluster.machines[victim].set_disk_time(DISK_TIME);
            let source = upload(client).await;
            assert_calm(&run(client, &source, &cumsum()).await.1);
        });
    }
}

#[test]
fn a_disk_that_stalls_in_mid_job_costs_little() {
    for steps in [cumsum(), chain()] {
        let cluster = cluster(DISK_TIME);
        play(&cluster, async |client, _| {
            let (source, victim) = (upload(client).await, non_voter(&cluster).await);
            let (healthy, _) = run(client, &source, &steps).await;
            let source = upload(client).await;
            let stall = async {
                cluster.sleep(SECOND.mul_f64(healthy / 3.0)).await;
                cluster.machines[victim].set_stalled(true);
            };
            let ((stalled, job), ()) = join(run(client, &source, &steps), stall).await;
            cluster.machines[victim].set_stalled(false);
            assert!(job.stats.counts["stand_ins"] > 0);
            assert!(stalled < 1.4 * healthy, "{stalled} s against {healthy} s");
        });
    }
}

#[test]
fn stripes_do_not_wait_for_a_slow_or_a_stalled_disk() {
    for is_stalled in [false, true] {
        let mut setup = setup(DISK_TIME);
        setup.settings.striping = Striping::Always;
        let cluster = Cluster::new(setup);
        play(&cluster, async |client, _| {
            let (source, victim) = (upload(client).await, non_voter(&cluster).await);
            let (healthy, _) = run(client, &source, &cumsum()).await;
            let (source, machine) = (upload(client).await, &cluster.machines[victim]);
            let harm = async {
                if !is_stalled {
                    return machine.set_disk_time(10 * DISK_TIME);
                }
                cluster.sleep(SECOND.mul_f64(healthy / 3.0)).await;
                machine.set_stalled(true);
            };
            let ((harmed, _), ()) = join(run(client, &source, &cumsum()), harm).await;
            machine.set_stalled(false);
            machine.set_disk_time(Duration::ZERO);
            assert!(harmed < 1.4 * healthy, "{harmed} s against {healthy} s");
        });
    }
}

#[test]
fn a_small_job_goes_round_a_stalled_disk_or_a_paused_node_at_once() {
    let stripings = [Striping::Never, Striping::Always];
    for (is_paused, striping) in [false, true].into_iter().flat_map(|it| stripings.map(|s| (it, s)))
    {
        let mut setup = Setup::new(0);
        setup.settings.striping = striping;
        (setup.settings.brick_bytes, setup.settings.lines) = (Some(256), NODES);
        let cluster = Cluster::new(setup);
        play(&cluster, async |client, source| {
            let (healthy, _) = run(client, &source, &chain()).await;
            let spared = voters(&cluster).await[0];
            let job = client.derive(&source, &chain(), "b").await.unwrap();
            let spared = [spared, crate::endings::coordinator(&cluster, &job)];
            let victim = (0..).find(|node| !spared.contains(node)).unwrap();
            let harm = |is_harmed| match is_paused {
                true => cluster.pause(victim, is_harmed),
                false => cluster.machines[victim].set_stalled(is_harmed),
            };
            harm(true);
            cluster.sleep(5 * SECOND).await;
            harm(false);
            let (_, job) = committed(client, job).await;
            let seconds = (job.ended_ms.unwrap() - job.submitted_ms) as f64 / 1000.0;
            assert!(job.stats.counts["stand_ins"] > 0);
            assert!(seconds < healthy + 0.5, "{seconds} s against {healthy} s");
        });
    }
}

#[test]
fn a_hiccup_costs_a_small_job_no_stripe() {
    let mut setup = Setup::new(0);
    setup.settings.striping = Striping::Always;
    (setup.settings.brick_bytes, setup.settings.lines) = (Some(256), NODES);
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, source| {
        let (calm, _) = derive(client, &source, &chain()).await;
        let leader = voters(&cluster).await[0];
        let job = client.derive(&source, &chain(), "b").await.unwrap();
        let spared = [leader, crate::endings::coordinator(&cluster, &job)];
        let victim = (0..).find(|node| !spared.contains(node)).unwrap();
        cluster.pause(victim, true);
        // This is just long enough for it to be judged slow.
        cluster.sleep(SECOND * 2 / 5).await;
        cluster.pause(victim, false);
        let (output, _) = committed(client, job).await;
        assert!(calm.striped_bytes > 0);
        assert_eq!(output.striped_bytes, calm.striped_bytes);
    });
}

#[test]
fn a_long_job_on_equal_nodes_does_nothing_twice() {
    let cluster = cluster(20 * DISK_TIME);
    play(&cluster, async |client, _| {
        let source = upload(client).await;
        assert_calm(&run(client, &source, &json!([{"op": "mean", "dims": ["time"]}])).await.1);
        let (seconds, job) = run(client, &source, &chain()).await;
        assert!(seconds > 180.0, "{seconds} s");
        assert_calm(&job);
        cluster.machines.iter().for_each(|machine| machine.set_disk_time(Duration::ZERO));
    });
}

#[test]
fn a_short_stall_early_in_a_job_gets_no_substitute() {
    let cluster = cluster(2 * DISK_TIME);
    play(&cluster, async |client, _| {
        let source = upload(client).await;
        let machine = &cluster.machines[non_voter(&cluster).await];
        let stall = async {
            cluster.sleep(SECOND).await;
            machine.set_stalled(true);
            cluster.sleep(SECOND.mul_f64(2.5)).await;
            machine.set_stalled(false);
        };
        let ((_, job), ()) = join(run(client, &source, &cumsum()), stall).await;
        assert_calm(&job);
    });
}

#[test]
fn a_brief_pause_in_a_long_job_dissolves_no_stripe() {
    let mut setup = setup(10 * DISK_TIME);
    setup.settings.striping = Striping::Always;
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, _| {
        let job = client.derive(&upload(client).await, &cumsum(), "b").await.unwrap();
        let mut spared = voters(&cluster).await;
        spared.push(crate::endings::coordinator(&cluster, &job));
        let victim = (0..).find(|node| !spared.contains(node)).unwrap();
        cluster.sleep(45 * SECOND).await;
        cluster.pause(victim, true);
        cluster.sleep(3 * SECOND).await;
        cluster.pause(victim, false);
        let (_, job) = committed(client, job).await;
        cluster.machines.iter().for_each(|machine| machine.set_disk_time(Duration::ZERO));
        assert!(job.ended_ms.unwrap() - job.submitted_ms > 50_000);
        assert_eq!(job.stats.counts["stand_ins"], 0);
    });
}

/// Has every disk slow down or hang now and then, as those do that share one overloaded store.
async fn jam(cluster: &Cluster, seed: u64) {
    let jam_one = async |node: usize| {
        let (machine, mut rng) =
            (&cluster.machines[node], Rng::with_seed(100 * seed + node as u64));
        loop {
            machine.set_disk_time(DISK_TIME.mul_f64(4f64.powf(rng.f64())));
            cluster.sleep(SECOND.mul_f64(3.0 * rng.f64())).await;
            machine.set_stalled(true);
            cluster.sleep(SECOND.mul_f64(5.0 * rng.f64().powi(4))).await;
            machine.set_stalled(false);
        }
    };
    join_all((0..NODES).map(&jam_one)).await;
}

#[test]
fn among_disks_that_are_all_erratic_only_the_worst_is_ever_replaced() {
    for seed in 0..2 {
        let cluster = cluster(DISK_TIME);
        play(&cluster, async |client, _| {
            let (source, steps) = (upload(client).await, cumsum());
            let (running, jamming) =
                (pin!(run(client, &source, &steps)), pin!(jam(&cluster, seed)));
            let Left(((_, job), _)) = select(running, jamming).await else { unreachable!() };
            for machine in &cluster.machines {
                machine.set_stalled(false);
                machine.set_disk_time(Duration::ZERO);
            }
            // Each node has about twelve shards.
            let substitutes = job.stats.counts["stand_ins"];
            assert!(substitutes < 20, "{substitutes} substitutes");
        });
    }
}
