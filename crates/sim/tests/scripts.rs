//! Faults that chance would seldom time right. Each test checks that its fault fired.

use std::{
    cell::Cell,
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use fastrand::Rng;
use futures::{
    FutureExt,
    future::{BoxFuture, join},
};
use halocline_catalog::{Job, JobState, Version};
use halocline_core::Digest;
use halocline_engine::Engine;
use halocline_platform::{
    Channel, Handler,
    sim::{Machine, NetFaults},
};
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, Setup, audit, repaired};
use parking_lot::Mutex;
use serde_json::{Value, json};

const SECOND: Duration = Duration::from_secs(1);

fn chain() -> Value {
    json!([{"op": "cumsum", "dim": "time"}, {"op": "smooth", "dims": ["time", "y"]}])
}

/// Waits for a job, which must commit the right cells.
async fn committed(client: &Client<'_>, job: Job) -> (Version, Job) {
    let job = client.wait(&job).await;
    let JobState::Committed(version) = job.state.clone() else { panic!("{job:?}") };
    client.read(&version, &version.schema.region).await;
    (*version, job)
}

async fn derive(client: &Client<'_>, source: &Version, steps: &Value) -> (Version, Job) {
    committed(client, client.derive(source, steps, "b").await.unwrap()).await
}

/// Runs a script on a healthy cluster that holds one array, and then audits the cluster.
fn play(cluster: &Cluster, script: impl AsyncFnOnce(&Client, Version)) {
    let (client, mut rng) = (Client::new(cluster, Rng::with_seed(1)), Rng::with_seed(2));
    let cells = (0..64 * 8).flat_map(|_| rng.f64().to_le_bytes()).collect();
    let array = Array::from_bytes(&["time", "y"], "float64", &[64, 8], &[4, 8], cells).unwrap();
    cluster.run(async {
        repaired(&client).await;
        let (source, _) = committed(&client, client.upload("a", array).await).await;
        script(&client, source).await;
        audit(&client).await;
    });
}

fn on_reached(
    cluster: &Cluster,
    hook: impl Fn(&Machine, &'static str) + Clone + Send + Sync + 'static,
) {
    for machine in &cluster.machines {
        let (hook, own) = (hook.clone(), machine.clone());
        machine.on_reached(move |step| hook(&own, step));
    }
}

/// A job, a repair and a deletion, which between them reach every marked step.
async fn everything(client: &Client<'_>, source: &Version) {
    derive(client, source, &chain()).await;
    client.cluster.boot(6);
    client.cluster.sleep(5 * SECOND).await;
    let (output, _) = derive(client, source, &chain()).await;
    assert_eq!(output.number, 2, "each job commits once");
    client.remove("b", true).await;
    client.cluster.sleep(5 * SECOND).await;
}

fn marked_steps() -> BTreeSet<&'static str> {
    let (cluster, steps) = (Cluster::new(Setup::new(0)), Arc::new(Mutex::new(BTreeSet::new())));
    play(&cluster, async |client, source| {
        let steps = steps.clone();
        on_reached(&cluster, move |_, step| steps.lock().extend([step]));
        everything(client, &source).await;
    });
    steps.lock().clone()
}

/// At each step, fells the first node to reach it, for `outage` or until the work is done.
fn fell_at_each_step(fell: fn(&Machine), outage: Duration) {
    let steps = marked_steps();
    assert!(steps.len() >= 18, "{steps:?}");
    for (seed, target) in steps.into_iter().enumerate() {
        println!("{target}");
        let (cluster, fired) =
            (Cluster::new(Setup::new(seed as u64)), Arc::new(AtomicBool::new(false)));
        play(&cluster, async |client, source| {
            let (trigger, done) = (fired.clone(), Cell::new(false));
            on_reached(&cluster, move |machine, step| {
                if step == target && !trigger.swap(true, Relaxed) {
                    fell(machine);
                }
            });
            let revive = async {
                cluster.until(|| fired.load(Relaxed) || done.get()).await;
                assert!(fired.load(Relaxed), "{target} was never reached");
                cluster.within(outage, cluster.until(|| done.get())).await;
                let down = (0..7).filter(|&node| cluster.machines[node].is_down());
                down.for_each(|node| cluster.boot(node));
            };
            join(everything(client, &source).map(|()| done.set(true)), revive).await;
        });
    }
}

#[test]
fn a_node_may_crash_at_any_step_and_come_straight_back() {
    fell_at_each_step(Machine::crash, Duration::ZERO);
}

#[test]
fn a_node_may_lose_power_at_any_step() {
    fell_at_each_step(Machine::power_cut, SECOND);
}

#[test]
fn a_node_may_vanish_at_any_step() {
    let destroy = |machine: &Machine| {
        machine.power_cut();
        machine.drive().erase();
    };
    fell_at_each_step(destroy, 3600 * SECOND);
}

#[test]
fn a_commit_survives_a_blackout_that_erases_any_two_nodes() {
    for (a, b) in (0..7).flat_map(|a| (0..a).map(move |b| (a, b))) {
        let cluster = Cluster::new(Setup::new((7 * a + b) as u64));
        play(&cluster, async |client, source| {
            let job = client.derive(&source, &chain(), "b").await.unwrap();
            client.wait(&job).await;
            cluster.machines.iter().for_each(Machine::power_cut);
            [a, b].into_iter().for_each(|node| cluster.machines[node].drive().erase());
            (0..7).for_each(|node| cluster.boot(node));
            let (output, _) = committed(client, job).await;
            derive(client, &output, &chain()).await;
        });
    }
}

/// The catalog's voters, with its leader first.
async fn voters(cluster: &Cluster) -> Vec<usize> {
    let mut nodes =
        cluster.ask(0, async |engine| engine.catalog().status().await).await.unwrap().nodes;
    nodes.retain(|node| node.voter);
    nodes.sort_by_key(|node| !node.leader);
    let index = |addr: &str| cluster.machines.iter().position(|machine| machine.addr() == addr);
    nodes.iter().filter_map(|node| index(&node.peer.addr)).collect()
}

fn cut_off(cluster: &Cluster, nodes: &[usize]) {
    let (inside, outside): (Vec<_>, Vec<_>) = (0..7).partition(|node| nodes.contains(node));
    let addrs = |side: Vec<usize>| {
        Vec::from_iter(side.into_iter().map(|node| cluster.machines[node].addr()))
    };
    cluster.net.heal();
    cluster.net.partition(&addrs(inside), &addrs(outside));
}

#[test]
fn a_write_survives_when_two_of_the_three_voters_that_hold_it_roll_back() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        let voters = voters(&cluster).await;
        let images = [0, 1].map(|at| (voters[at], cluster.machines[voters[at]].drive().snapshot()));
        cut_off(&cluster, &voters[3..]);
        let write = cluster.ask(voters[0], async |engine| {
            engine.catalog().add_token("new", Digest::of(b"token")).await
        });
        write.await.unwrap();
        cut_off(&cluster, &voters[2..3]);
        for (node, image) in images {
            cluster.machines[node].drive().roll_back(image);
            cluster.boot(node);
        }
        cluster.sleep(5 * SECOND).await;
        cluster.net.heal();
        derive(client, &source, &chain()).await;
        let user =
            cluster.ask(voters[4], async |engine| engine.catalog().authenticate("token").await);
        assert_eq!(user.await.unwrap().name, "new");
    });
}

#[test]
fn nodes_that_cannot_reach_the_leader_rejoin_and_work() {
    for (seed, (outward, inward)) in (0..).zip([(true, true), (true, false), (false, true)]) {
        let cluster = Cluster::new(Setup::new(seed));
        play(&cluster, async |client, source| {
            // The leader keeps its links to two voters, which is just a quorum.
            let voters = voters(&cluster).await;
            let leader = cluster.machines[voters[0]].addr();
            for node in (0..7).filter(|node| !voters[..3].contains(node)) {
                let machine = &cluster.machines[node];
                outward.then(|| cluster.net.block(leader, machine.addr()));
                inward.then(|| cluster.net.block(machine.addr(), leader));
                machine.power_cut();
                cluster.boot(node);
            }
            derive(client, &source, &chain()).await;
            cluster.sleep(2 * cluster.setup.dead_after).await;
            let status = cluster.ask(voters[4], async |engine| engine.catalog().status().await);
            let nodes = status.await.unwrap().nodes;
            assert_eq!(nodes.iter().filter(|node| node.alive).count(), 7);
            assert!(nodes.iter().any(|node| node.leader && node.peer.addr == leader));
            cluster.net.heal();
        });
    }
}

#[test]
fn other_nodes_generate_what_unreachable_keepers_cannot() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, _| {
        // All but three voters go, after the job's keepers have been chosen.
        let (voters, machines) = (voters(&cluster).await, cluster.machines.clone());
        let doomed = Vec::from_iter((0..7).filter(|node| !voters[..3].contains(node)));
        let victims = doomed.clone();
        on_reached(&cluster, move |_, step| {
            if step == "job.submitted" {
                victims.iter().for_each(|&node| machines[node].crash());
            }
        });
        let (_, job) = committed(client, client.generate("b", 1).await).await;
        assert!(job.stats.counts["stand_ins"] > 0);
        doomed.into_iter().for_each(|node| cluster.boot(node));
    });
}

#[test]
fn a_blackout_at_any_moment_of_the_founding_is_survived() {
    for moment in 0..120 {
        let cluster = Cluster::new(Setup { nodes: 5 + moment % 5, ..Setup::new(moment as u64) });
        cluster.run(async {
            cluster.sleep(Duration::from_millis(8 * moment as u64)).await;
            cluster.machines.iter().for_each(Machine::power_cut);
            (0..cluster.machines.len()).for_each(|node| cluster.boot(node));
            repaired(&Client::new(&cluster, Rng::with_seed(1))).await;
        });
    }
}

/// Answers as the engine would, and lets a test see or change each reply.
struct Tap<F>(Engine, F);

impl<F: Fn(Bytes) -> Bytes + Clone + Send + Sync + 'static> Handler for Tap<F> {
    fn handle(&self, channel: Channel, request: Bytes) -> BoxFuture<'static, Bytes> {
        self.0.handle(channel, request).map(self.1.clone()).boxed()
    }
}

#[test]
fn every_message_may_arrive_twice() {
    let replies = |duplicate| {
        let count = Arc::new(Mutex::new(0.0));
        let counter = count.clone();
        let tap = move |reply| {
            *counter.lock() += 1.0;
            reply
        };
        let cluster =
            Cluster::with_handler(Setup::new(0), move |engine| Arc::new(Tap(engine, tap.clone())));
        cluster.net.set_faults(NetFaults { duplicate, ..NetFaults::default() });
        play(&cluster, async |client, source| everything(client, &source).await);
        *count.lock() / cluster.net.messages() as f64
    };
    // A call is two messages and one answer. Repeated, it is two messages and two answers.
    assert!(replies(0.0) < 0.6 && replies(1.0) > 0.8);
}

#[test]
fn a_wrong_brick_is_never_committed() {
    // A node marks the step just before it replies with a carry, and the tap then spoils that one.
    let spoil = Arc::new(AtomicBool::new(false));
    let armed = spoil.clone();
    let tap = move |reply: Bytes| {
        if !armed.swap(false, Relaxed) {
            return reply;
        }
        let ((ok, mut lanes), rest) =
            postcard::take_from_bytes::<(u8, Vec<Vec<u8>>)>(&reply).unwrap();
        lanes[0][6] ^= 1;
        [&postcard::to_stdvec(&(ok, lanes)).unwrap(), rest].concat().into()
    };
    let cluster =
        Cluster::with_handler(Setup::new(0), move |engine| Arc::new(Tap(engine, tap.clone())));
    // With so few bricks, each carry goes straight to one keeper.
    play(&cluster, async |client, source| {
        let fired = Arc::new(AtomicBool::new(false));
        on_reached(&cluster, move |_, step| {
            if step == "carry.before_send" && !fired.swap(true, Relaxed) {
                spoil.store(true, Relaxed);
            }
        });
        let steps = json!([{"op": "cumsum", "dim": "time"}]);
        let (_, job) = derive(client, &source, &steps).await;
        assert_eq!(job.stats.counts["disagreements"], 1);
        // The wrong brick is still on a disk, where the next job must not find it.
        let (_, again) = derive(client, &source, &steps).await;
        assert_eq!(again.stats.counts["disagreements"], 0);
    });
}
