//! Nodes that stop at the worst moment.

use std::{
    cell::Cell,
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use fastrand::Rng;
use futures::{FutureExt, future::join};
use halocline_catalog::Version;
use halocline_platform::sim::Machine;
use halocline_sim::{Client, Cluster, Setup, repaired};
use parking_lot::Mutex;

use crate::{SECOND, chain, committed, derive, everything, on_reached, play, voters};

fn marked_steps(work: impl AsyncFn(&Client, &Version)) -> BTreeSet<&'static str> {
    let (cluster, steps) = (Cluster::new(Setup::new(0)), Arc::new(Mutex::new(BTreeSet::new())));
    play(&cluster, async |client, source| {
        let steps = steps.clone();
        on_reached(&cluster, move |_, step| steps.lock().extend([step]));
        work(client, &source).await;
    });
    steps.lock().clone()
}

/// At each step, fells the first node to reach it, for `outage` or until the work is done.
fn fell_at_each_step(fell: fn(&Machine), outage: Duration) {
    assert!(fell_during(everything, fell, outage) >= 18);
}

/// The same for any work. Gives the number of steps that it reaches.
fn fell_during(
    work: impl AsyncFn(&Client, &Version),
    fell: fn(&Machine),
    outage: Duration,
) -> usize {
    let steps = marked_steps(&work);
    for (seed, target) in steps.iter().copied().enumerate() {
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
            join(work(client, &source).map(|()| done.set(true)), revive).await;
        });
    }
    steps.len()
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
fn a_node_may_lose_power_at_any_step_of_an_edit() {
    let nights = async |client: &Client<'_>, source: &Version| {
        let mut version = source.clone();
        // A replaced day, one that starts a brick, and one that extends it.
        for day in [50, 64, 65] {
            let job = client.edit(&version, version.schema.region.with(0, day..day + 1)).await;
            (version, _) = committed(client, job.unwrap()).await;
        }
        assert_eq!(version.number, 4, "each edit commits once");
        // Deleting their first stages is a step too, and may come after the last commit.
        client.cluster.sleep(5 * SECOND).await;
    };
    assert!(fell_during(nights, Machine::power_cut, SECOND) >= 8);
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

#[test]
fn other_nodes_generate_what_unreachable_replicas_cannot() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, _| {
        // All but three voters go, after the job's replicas have been chosen.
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
