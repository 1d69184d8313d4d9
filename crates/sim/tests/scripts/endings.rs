//! Jobs that could be tried for ever, and must end.

use std::{
    cell::RefCell,
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use fastrand::Rng;
use halocline_catalog::{Job, JobState};
use halocline_core::{Error, JobId, Op};
use halocline_engine::{Engine, Part};
use halocline_platform::sim::NetFaults;
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, Setup, repaired};
use serde_json::{Value, json};

use crate::{SECOND, chain, committed, cumsum, derive, noise, on_reached, play, voters};

/// How many attempts a job can afford, if nodes die in each.
const ATTEMPTS: usize = 6;

/// A job's record, from whichever node answers.
pub async fn record(cluster: &Cluster, id: JobId) -> Job {
    let mut nodes = (0..cluster.machines.len()).cycle();
    let ask = async || {
        cluster.ask(nodes.next().unwrap(), async move |it| it.catalog().job(id).await).await
    };
    cluster.eventually("a job's record", ask).await
}

pub fn coordinator(cluster: &Cluster, job: &Job) -> usize {
    cluster.node_at(&job.coordinator.as_ref().unwrap().addr)
}

/// The next node to take a job loses all its links but those to the `kept` nodes that follow it.
fn cut_the_next_coordinator(cluster: &Cluster, kept: usize) {
    let (net, has_cut) = (cluster.net.clone(), Arc::new(AtomicBool::new(false)));
    let addrs = Vec::from_iter(cluster.machines.iter().map(|it| it.addr().to_owned()));
    on_reached(cluster, move |machine, step| {
        if step == "job.submitted" && !has_cut.swap(true, Relaxed) {
            let ring = addrs.iter().cycle().skip_while(|addr| *addr != machine.addr());
            ring.take(addrs.len()).skip(1 + kept).for_each(|to| net.block(machine.addr(), to));
        }
    });
}

#[test]
fn a_coordinator_that_reaches_few_nodes_passes_its_job_on() {
    let mut resigned = 0;
    for seed in 0..8 {
        let cluster = Cluster::new(Setup { nodes: 5, ..Setup::new(seed) });
        play(&cluster, async |client, source| {
            cut_the_next_coordinator(&cluster, 1 + seed as usize / 4);
            let job = match seed % 4 {
                0 => client.import("b", noise(3), &[1, 8]).await,
                1 => client.generate("b", 5).await,
                2 => client.derive(&source, &cumsum(), "b").await.unwrap(),
                _ => client.derive(&source, &chain(), "b").await.unwrap(),
            };
            let ended = cluster.within(60 * SECOND, client.wait(&job)).await;
            let ended = ended.unwrap_or_else(|| panic!("the job of seed {seed} goes on"));
            resigned += usize::from(ended.fence > 1);
            cluster.net.heal();
            committed(client, ended).await;
        });
    }
    assert!(resigned >= 4, "{resigned}");
}

/// Runs a job that kills each node that reaches a step, while a supervisor starts them again. It
/// gives the job's error, and the number of deaths.
fn run_a_killer(setup: Setup, target: &'static str) -> (Error, usize) {
    let (error, deaths) = victims_of_a_killer(setup, target);
    (error, deaths.len())
}

/// The same, with the node of each death.
fn victims_of_a_killer(setup: Setup, target: &'static str) -> (Error, Vec<usize>) {
    victims_of(setup, target, &cumsum(), 2 * SECOND, None)
}

/// The same for any steps, with a supervisor that looks once in a `period`. The job may be sent to
/// the voter of some `rank`, where the leader has the first.
fn victims_of(
    setup: Setup,
    target: &'static str,
    steps: &Value,
    period: Duration,
    rank: Option<usize>,
) -> (Error, Vec<usize>) {
    let (cluster, deaths) = (Cluster::new(setup), RefCell::new(Vec::new()));
    let client = &Client::new(&cluster, Rng::with_seed(1));
    let revive = || {
        for node in (0..cluster.machines.len()).filter(|&it| cluster.machines[it].is_down()) {
            deaths.borrow_mut().push(node);
            cluster.boot(node);
        }
    };
    // There is no audit, since that allows no job to fail in this way.
    cluster.run(async {
        repaired(client).await;
        let (source, _) = committed(client, client.upload("a", noise(2)).await).await;
        if let Some(rank) = rank {
            client.entry.set(Some(voters(&cluster).await[rank]));
        }
        on_reached(&cluster, move |machine, step| _ = (step == target).then(|| machine.crash()));
        let supervise = async {
            loop {
                cluster.sleep(period).await;
                revive();
            }
        };
        let follow = async {
            let job = client.derive(&source, steps, "b").await.unwrap();
            client.entry.set(None);
            loop {
                match record(&cluster, job.id).await.state {
                    JobState::Running => cluster.sleep(SECOND).await,
                    JobState::Failed { error, .. } => break error,
                    state => panic!("{state:?}"),
                }
            }
        };
        let error = tokio::select! {
            biased;
            error = cluster.within(600 * SECOND, follow) => error.expect("the job goes on"),
            never = supervise => never,
        };
        on_reached(&cluster, |_, _| {});
        revive();
        derive(client, &source, &chain()).await;
        (error, deaths.take())
    })
}

/// Twelve nodes, of which an array needs only three.
fn one_shard(seed: u64) -> Setup {
    let mut setup = Setup { nodes: 12, dead_after: 600 * SECOND, ..Setup::new(seed) };
    setup.settings.brick_bytes = Some(1 << 20);
    setup
}

#[test]
fn a_job_that_kills_its_coordinators_fails() {
    let (error, deaths) = run_a_killer(Setup::new(0), "job.report_heard");
    assert!(error.message.contains("keeps losing its coordinator"), "{error}");
    assert!((3..=ATTEMPTS).contains(&deaths), "{deaths}");
}

#[test]
fn a_job_that_kills_every_node_fails() {
    let (error, deaths) = run_a_killer(Setup::new(0), "brick.before_sync");
    assert!((7..=7 * ATTEMPTS).contains(&deaths), "{deaths}: {error}");
}

#[test]
fn a_shard_that_kills_its_replicas_fails_its_job() {
    let (error, deaths) = run_a_killer(one_shard(0), "brick.before_sync");
    assert!(error.message.contains("nodes keep stopping"), "{error}");
    assert!((3..=3 * 3 * ATTEMPTS).contains(&deaths), "{deaths}");
}

#[test]
fn a_shard_that_kills_its_replicas_kills_no_other_node() {
    for seed in 1..12 {
        let (error, deaths) = victims_of_a_killer(one_shard(seed), "brick.before_sync");
        assert!(error.message.contains("nodes keep stopping"), "seed {seed}: {error}");
        assert!(deaths.len() <= 3 * 3 * ATTEMPTS, "seed {seed}: {deaths:?}");
        assert_eq!(BTreeSet::from_iter(deaths).len(), 3, "seed {seed}");
    }
}

#[test]
fn a_shard_of_moved_cells_kills_no_other_node_while_its_victims_stay_down() {
    let steps = json!([{"op": "take", "indices": {"time": Vec::from_iter((0..64).rev())}}]);
    for (seed, rank, seconds) in
        [(1, 0, 6), (2, 0, 6), (3, 0, 12), (4, 1, 6), (5, 1, 12), (6, 2, 12)]
    {
        let (_, deaths) =
            victims_of(one_shard(seed), "brick.before_sync", &steps, seconds * SECOND, Some(rank));
        assert_eq!(BTreeSet::from_iter(deaths).len(), 3, "seed {seed}");
    }
}

#[test]
fn a_shard_that_any_node_could_make_is_not_passed_from_victim_to_victim() {
    let cluster = Cluster::new(one_shard(0));
    let client = &Client::new(&cluster, Rng::with_seed(1));
    cluster.run(async {
        repaired(client).await;
        committed(client, client.upload("a", noise(2)).await).await;
        on_reached(&cluster, |it, step| _ = (step == "brick.before_sync").then(|| it.crash()));
        let job = client.generate("b", 5).await;
        cluster.sleep(120 * SECOND).await;
        let victims = Vec::from_iter((0..12).filter(|&node| cluster.machines[node].is_down()));
        // It stops once five are known to be down, and that news may be late.
        assert!((5..=6).contains(&victims.len()), "{victims:?}");

        // They may be most of the catalog's voters, without which no job can end.
        on_reached(&cluster, |_, _| {});
        victims.into_iter().for_each(|node| cluster.boot(node));
        cluster.sleep(30 * SECOND).await;
        assert_ne!(record(&cluster, job.id).await.state, JobState::Running);
    });
}

/// Sends an upload whose first part reaches only one of its replicas, which lacks the shard's next
/// part. It gives those replicas, with that one first, and the request that finishes the upload.
async fn upload_with_a_lone_part<'a>(
    client: &'a Client<'a>,
) -> (Job, Vec<usize>, impl Future<Output = ()>) {
    let cluster = client.cluster;
    repaired(client).await;
    let (array, leader) = (zeros(), voters(cluster).await[0]);
    let job = client.create("a", Op::Upload, array).await;
    let id = job.id;
    let parts = cluster.ask(0, async move |it| it.ingest().upload_parts(id).await).await.unwrap();
    let replicas =
        |part: &Part| Vec::from_iter(part.replicas.iter().map(|it| cluster.node_at(&it.addr)));
    let (mut lone, mut hashes) = (replicas(&parts[0]), Vec::new());
    lone.sort_by_key(|&node| node == leader);
    let addr = |node: usize| cluster.machines[node].addr();
    let mut takers = lone.iter().take(2);
    for Part { brick, region, .. } in parts {
        let taker = (job.submission.layout.shard_of(brick) == 0).then(|| takers.next()).flatten();
        if taker.is_some() {
            cluster.net.partition(&[addr(lone[0])], &[addr(lone[1]), addr(lone[2])]);
        }
        let cells = Bytes::from(vec![0; 8 * region.cells() as usize]);
        let sending =
            async move |it: Engine| it.ingest().upload(id, brick, cells, Vec::new()).await;
        hashes.push(cluster.ask(*taker.unwrap_or(&0), sending).await.unwrap());
        if taker.is_some() {
            cluster.net.heal();
            cluster.sleep(5 * SECOND).await;
        }
    }
    assert_eq!(takers.next(), None);
    let finishing = async move {
        let mut nodes = (0..cluster.machines.len()).cycle();
        let finish = async || {
            let (node, hashes) = (nodes.next().unwrap(), hashes.clone());
            cluster.ask(node, async move |it| it.ingest().finish_upload(id, hashes).await).await
        };
        cluster.eventually("the upload's end", finish).await
    };
    (job, lone, finishing)
}

fn zeros() -> Array {
    Array::from_bytes(&["time", "y"], "float64", &[256, 8], &[4, 8], vec![0; 256 * 64]).unwrap()
}

fn twelve_nodes(seed: u64) -> Cluster {
    Cluster::new(Setup { nodes: 12, dead_after: 3600 * SECOND, ..Setup::new(seed) })
}

#[test]
fn another_node_gathers_the_parts_of_replicas_that_cannot_reach_each_other() {
    for seed in 0..4 {
        let cluster = twelve_nodes(seed);
        let client = &Client::new(&cluster, Rng::with_seed(1));
        cluster.run(async {
            let (job, replicas, finishing) = upload_with_a_lone_part(client).await;
            let [lone, others @ ..] = [0, 1, 2].map(|at| cluster.machines[replicas[at]].addr());
            cluster.net.partition(&[lone], &others);
            finishing.await;
            committed(client, job).await;
        });
    }
}

/// Lost messages keep some task under way, or some other node silent, at almost every moment.
#[test]
fn an_upload_whose_part_no_node_can_fetch_fails() {
    for seed in 0..4 {
        let cluster = twelve_nodes(seed);
        let client = &Client::new(&cluster, Rng::with_seed(1));
        cluster.run(async {
            let (job, replicas, finishing) = upload_with_a_lone_part(client).await;
            cluster.machines[replicas[0]].crash();
            cluster.net.set_faults(NetFaults { loss: 0.05, ..NetFaults::default() });
            finishing.await;
            let job = record(&cluster, job.id).await;
            let JobState::Failed { error, .. } = job.state else { panic!("{job:?}") };
            assert!(error.message.contains("send it again"), "{error}");
        });
    }
}

#[test]
fn a_node_that_cannot_be_called_confirms_no_part_that_only_it_has() {
    let cluster = twelve_nodes(0);
    let client = &Client::new(&cluster, Rng::with_seed(1));
    cluster.run(async {
        repaired(client).await;
        let (job, leader) =
            (client.create("a", Op::Upload, zeros()).await, voters(&cluster).await[0]);
        let id = job.id;
        let parts = cluster.ask(0, async move |it| it.ingest().upload_parts(id).await).await;
        let Part { brick, region, replicas } = parts.unwrap().remove(0);
        let deaf = replicas.iter().find(|it| cluster.node_at(&it.addr) != leader).unwrap();
        cluster.net.wall(&deaf.addr);
        let cells = Bytes::from(vec![0; 8 * region.cells() as usize]);
        let sending =
            async move |it: Engine| Ok(it.ingest().upload(id, brick, cells, Vec::new()).await);
        let refusal = cluster.ask(cluster.node_at(&deaf.addr), sending).await.unwrap().unwrap_err();
        assert!(refusal.message.contains("cannot call"), "{refusal}");
        committed(client, client.send(job, &zeros()).await).await;
    });
}

#[test]
fn a_job_that_needs_the_cells_of_three_silent_nodes_soon_fails() {
    let cluster = Cluster::new(Setup { dead_after: 3600 * SECOND, ..Setup::new(0) });
    let client = &Client::new(&cluster, Rng::with_seed(1));
    cluster.run(async {
        repaired(client).await;
        let long =
            Array::from_bytes(&["time", "y"], "float64", &[4096, 8], &[4, 8], vec![0; 1 << 18]);
        let (source, _) = committed(client, client.upload("a", long.unwrap()).await).await;
        let (located, voters) =
            (crate::stripes::locate(&cluster, &source).await, voters(&cluster).await);
        let nodes_of = |shard| {
            Vec::from_iter(
                located.placement.replicas(shard).iter().map(|it| cluster.node_at(&it.addr)),
            )
        };
        let spares_catalog = |set: &Vec<usize>| {
            !set.contains(&voters[0]) && set.iter().any(|it| !voters.contains(it))
        };
        let lost = located.placement.shards().map(nodes_of).find(spares_catalog).unwrap();
        lost.iter().for_each(|&node| cluster.pause(node, true));
        let entry = *voters[1..].iter().find(|node| !lost.contains(node)).unwrap();
        client.entry.set(Some(entry));

        cluster.sleep(30 * SECOND).await;
        let id = client.derive(&source, &crate::cumsum(), "b").await.unwrap().id;
        cluster.sleep(20 * SECOND).await;
        let job = cluster.ask(entry, async move |it| it.catalog().job(id).await).await.unwrap();
        assert!(matches!(job.state, JobState::Failed { .. }), "{:?}", job.state);
    });
}
