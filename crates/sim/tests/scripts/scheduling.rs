//! Jobs on nodes that die or differ in speed, whose links are far slower than their disks.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use fastrand::Rng;
use halocline_catalog::{Job, JobState, Version};
use halocline_engine::Striping;
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, Setup, repaired, settled};
use serde_json::json;

use crate::{
    SECOND, committed, cumsum,
    endings::{coordinator, record},
    on_reached, play,
    stripes::{boot_all, locate},
    voters,
};

const NODES: usize = 16;
const DISK_TIME: Duration = Duration::from_millis(80);
const BRICK_BYTES: u64 = 2048;
/// Bytes a second. Borrowing one shard then takes about a quarter of a job.
const LINK: u64 = 12_000;

fn cluster(seed: u64) -> Cluster {
    let mut setup = Setup { nodes: NODES, dead_after: 600 * SECOND, ..Setup::new(seed) };
    (setup.settings.brick_bytes, setup.settings.compress) = (Some(BRICK_BYTES), false);
    (setup.settings.lines, setup.settings.striping) = (NODES, Striping::Never);
    Cluster::new(setup)
}

/// Each of its shards is one column of ten bricks, and each node has twelve. No job can reuse
/// another's work.
async fn upload(client: &Client<'_>) -> Version {
    let mut rng = Rng::with_seed(client.cluster.now().as_millis() as u64);
    let shape = [10 * 32, 4 * NODES as u64 * 8];
    let cells = (0..shape[0] * shape[1]).flat_map(|_| rng.f64().to_le_bytes()).collect();
    let array = Array::from_bytes(&["time", "y"], "float64", &shape, &[32, 8], cells).unwrap();
    let (source, _) = committed(client, client.upload("a", array).await).await;
    assert!(source.layout.deals_columns());
    source
}

fn set_speed(cluster: &Cluster, node: usize, speed: f64) {
    let (machine, link) = (&cluster.machines[node], (LINK as f64 * speed) as u64);
    machine.set_disk_time(DISK_TIME.div_f64(speed));
    cluster.net.slow_links().choke(machine.addr(), [Some(link); 2]);
}

fn lift_limits(cluster: &Cluster) {
    for machine in &cluster.machines {
        machine.set_disk_time(Duration::ZERO);
        cluster.net.slow_links().choke(machine.addr(), [None; 2]);
    }
}

/// The seconds and the substitutes of a cumsum. `harm` is given the nodes that neither coordinate
/// it nor keep the catalog, and runs until it ends.
async fn time(client: &Client<'_>, harm: impl AsyncFnOnce(Vec<usize>)) -> (f64, u64) {
    let (cluster, source) = (client.cluster, upload(client).await);
    let mut spared = voters(cluster).await;
    (0..NODES).for_each(|node| set_speed(cluster, node, 1.0));
    let job = client.derive(&source, &cumsum(), "b").await.unwrap();
    spared.push(coordinator(cluster, &job));
    let others = Vec::from_iter((0..NODES).filter(|node| !spared.contains(node)));
    let harming = async {
        harm(others).await;
        std::future::pending::<Job>().await
    };
    let job = tokio::select! { biased; job = harming => job, job = client.wait(&job) => job };
    lift_limits(cluster);
    let (_, job) = committed(client, job).await;
    boot_all(cluster);
    repaired(client).await;
    ((job.ended_ms.unwrap() - job.submitted_ms) as f64 / 1000.0, job.stats.counts["stand_ins"])
}

#[test]
fn the_work_of_two_dead_nodes_moves_at_once() {
    let cluster = cluster(0);
    play(&cluster, async |client, _| {
        let (healthy, substitutes) = time(client, async |_| {}).await;
        assert_eq!(substitutes, 0);
        let kill = async |nodes: Vec<usize>| {
            cluster.sleep(2 * SECOND).await;
            nodes[..2].iter().for_each(|&node| cluster.machines[node].crash());
        };
        let (harmed, _) = time(client, kill).await;
        assert!(harmed < 1.3 * healthy, "{harmed} s against {healthy} s");
    });
}

#[test]
fn a_node_that_has_just_ceased_to_lead_the_catalog_keeps_its_work() {
    let cluster = cluster(0);
    play(&cluster, async |client, source| {
        let leader = voters(&cluster).await[0];
        cluster.pause(leader, true);
        cluster.sleep(2 * SECOND).await;
        cluster.pause(leader, false);
        cluster.sleep(3 * SECOND).await;
        assert_ne!(voters(&cluster).await[0], leader);
        for entry in [leader, (leader + 1) % NODES] {
            client.entry.set(Some(entry));
            let (_, job) = crate::derive(client, &source, &cumsum()).await;
            assert_eq!(job.stats.counts["stand_ins"], 0);
        }
    });
}

#[test]
fn a_brief_lag_moves_no_work_in_a_short_job() {
    let cluster = cluster(0);
    play(&cluster, async |client, _| {
        let source = upload(client).await;
        let victim = NODES - 1;
        cluster.machines.iter().for_each(|it| it.set_disk_time(DISK_TIME / 8));
        cluster.machines[victim].set_disk_time(DISK_TIME / 2);
        let job = client.derive(&source, &cumsum(), "b").await.unwrap();
        cluster.sleep(SECOND / 2).await;
        cluster.machines[victim].set_disk_time(DISK_TIME / 8);
        assert_eq!(committed(client, job).await.1.stats.counts["stand_ins"], 0);
    });
}

#[test]
fn a_rerun_waits_out_a_pause_that_costs_less_than_a_substitute() {
    let cluster = cluster(0);
    play(&cluster, async |client, _| {
        client.always_reuse();
        let source = upload(client).await;
        crate::derive(client, &source, &cumsum()).await;
        let mut spared = voters(&cluster).await;
        let job = client.derive(&source, &cumsum(), "b").await.unwrap();
        spared.push(coordinator(&cluster, &job));
        let victim = (0..NODES).find(|it| !spared.contains(it)).unwrap();
        cluster.pause(victim, true);
        cluster.sleep(SECOND / 2).await;
        cluster.pause(victim, false);
        assert_eq!(committed(client, job).await.1.stats.counts["stand_ins"], 0);
    });
}

/// Gives a sixth of the nodes speeds from 0.3 to 0.7, and the rest about the usual one. Their mean is 1.
fn deal_speeds(cluster: &Cluster, rng: &mut Rng) {
    let usual = |_| 0.85 + 0.3 * rng.f64();
    let mut speeds = Vec::from_iter([0.3, 0.45, 0.7].into_iter().chain((3..NODES).map(usual)));
    rng.shuffle(&mut speeds);
    let mean = speeds.iter().sum::<f64>() / NODES as f64;
    speeds.iter().enumerate().for_each(|(node, speed)| set_speed(cluster, node, speed / mean));
}

/// A cumsum's time on unlike nodes, over that on equal ones. Speeds are dealt once in each `period`.
fn slowdown(seed: u64, period: Duration) -> f64 {
    let (cluster, mut rng, mut slowdown) = (cluster(seed), Rng::with_seed(seed), 0.0);
    play(&cluster, async |client, _| {
        let deal = async |_| loop {
            deal_speeds(&cluster, &mut rng);
            cluster.sleep(period).await;
        };
        let (seconds, _) = time(client, deal).await;
        slowdown = seconds / (120.0 * DISK_TIME.as_secs_f64());
    });
    slowdown
}

/// If no work moved, they would take three times as long.
#[test]
fn unlike_nodes_finish_together() {
    let slowdowns = [0, 1].map(|seed| slowdown(seed, 1000 * SECOND));
    assert!(slowdowns.iter().all(|&it| it < 1.25), "{slowdowns:.2?}");
}

/// If no work moved, these would take 1.5 and 1.6 times as long.
#[test]
fn work_follows_speeds_that_change() {
    let slowdowns = [0, 1].map(|seed| slowdown(seed, 4 * SECOND));
    assert!(slowdowns.iter().all(|&it| it < 1.45), "{slowdowns:.2?}");
}

/// Only shard 0 is read, and any node that comes to its ninth brick dies. One replica comes to it long
/// before the others, which any substitute could overtake.
#[test]
fn a_deadly_brick_kills_only_its_replicas() {
    let cluster = cluster(0);
    let client = &Client::new(&cluster, Rng::with_seed(1));
    let column = json!([
        {"op": "isel", "ranges": {"y": {"start": 0, "stop": 1}}}, {"op": "cumsum", "dim": "time"},
    ]);
    cluster.run(async {
        repaired(client).await;
        let source = upload(client).await;
        let placement = locate(&cluster, &source).await.placement;
        let replicas = placement.replicas(0).into_iter().map(|it| cluster.node_at(&it.addr));
        let replicas = Vec::from_iter(replicas);
        replicas[1..].iter().for_each(|&it| cluster.machines[it].set_disk_time(12 * DISK_TIME));
        cluster.machines[replicas[0]].set_disk_time(4 * DISK_TIME);
        let bricks = Arc::new(Mutex::new(Vec::new()));
        let made = bricks.clone();
        on_reached(&cluster, move |machine, step| {
            let mut made = made.lock().unwrap();
            made.extend((step == "brick.before_sync").then(|| machine.addr().to_owned()));
            if made.iter().filter(|it| *it == machine.addr()).count() == 9 {
                made.push(machine.addr().to_owned());
                drop(made);
                machine.crash();
            }
        });
        client.entry.set((0..NODES).find(|node| !replicas.contains(node)));
        let job = client.derive(&source, &column, "b").await.unwrap();
        cluster.sleep(60 * SECOND).await;
        let workers = BTreeSet::from_iter(bricks.lock().unwrap().clone());
        assert!(workers.len() > 3, "no substitute began");
        let dead = BTreeSet::from_iter((0..NODES).filter(|&it| cluster.machines[it].is_down()));
        assert_eq!(dead, BTreeSet::from_iter(replicas));
        on_reached(&cluster, |_, _| {});
        boot_all(&cluster);
        cluster.sleep(60 * SECOND).await;
        assert_ne!(record(&cluster, job.id).await.state, JobState::Running);
    });
}

#[test]
fn shards_come_back_from_substitutes_only_after_a_large_job() {
    let mut setup = Setup { nodes: 6, dead_after: 600 * SECOND, ..Setup::new(0) };
    (setup.settings.brick_bytes, setup.settings.striping) = (Some(256 << 10), Striping::Never);
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, small| {
        let (shape, cells) = ([8, 5 << 17], vec![0; 40 << 20]);
        let array = Array::from_bytes(&["time", "y"], "float64", &shape, &[8, 4096], cells);
        let (large, _) = committed(client, client.upload("c", array.unwrap()).await).await;
        let spared = voters(&cluster).await;
        let victim = (0..6).find(|node| !spared.contains(node)).unwrap();
        let machine = &cluster.machines[victim];
        machine.crash();
        client.entry.set(Some(spared[0]));
        let (output, _) = crate::derive(client, &small, &cumsum()).await;
        let is_back = async || {
            let placement = locate(&cluster, &output).await.placement;
            let has_victim =
                |&it: &u32| placement.replicas(it).iter().any(|it| it.addr == machine.addr());
            placement.shards().filter(has_victim).count() > 0
        };
        let slow = cluster.machines.iter().filter(|it| it.addr() != machine.addr());
        slow.for_each(|it| it.set_disk_time(5 * DISK_TIME));
        boot_all(&cluster);
        let job = client.derive(&large, &cumsum(), "c").await.unwrap();
        cluster.sleep(20 * SECOND).await;
        assert_eq!(record(&cluster, job.id).await.state, JobState::Running);
        assert!(!is_back().await);
        lift_limits(&cluster);
        committed(client, job).await;
        cluster.sleep(30 * SECOND).await;
        assert!(is_back().await);
    });
}

/// The seconds of a cumsum on an array that substitutes made for two nodes, which have since returned.
fn time_after_a_return(waits_for_the_move: bool) -> f64 {
    let cluster = cluster(0);
    let client = &Client::new(&cluster, Rng::with_seed(1));
    cluster.run(async {
        repaired(client).await;
        let (source, spared) = (upload(client).await, voters(&cluster).await);
        let absent = (0..NODES).filter(|node| !spared.contains(node)).take(2);
        absent.for_each(|node| cluster.machines[node].crash());
        client.entry.set(Some(spared[0]));
        let job = client.derive(&source, &json!([{"op": "abs"}]), "c").await;
        let (source, _) = committed(client, job.unwrap()).await;
        (0..NODES).for_each(|node| set_speed(&cluster, node, 1.0));
        boot_all(&cluster);
        cluster.sleep(3 * SECOND).await;
        assert!(locate(&cluster, &source).await.heirs.shards().next().is_some());
        if waits_for_the_move {
            settled(client).await;
        }
        let job = client.wait(&client.derive(&source, &cumsum(), "b").await.unwrap()).await;
        (job.ended_ms.unwrap() - job.submitted_ms) as f64 / 1000.0
    })
}

#[test]
#[should_panic(expected = "it waited for the move")]
fn open_a_job_on_an_array_that_is_moving_takes_under_twice_as_long() {
    let [moving, settled] = [false, true].map(time_after_a_return);
    assert!(moving < 2.0 * settled, "it waited for the move: {moving} s against {settled} s");
}
