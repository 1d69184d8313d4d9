//! More jobs than the nodes have room for.

use std::cell::Cell;

use futures::{
    future::{join, join_all},
    lock::Mutex,
};
use halocline_catalog::{Job, Version};
use halocline_engine::Progress;
use halocline_sim::{Client, Cluster, Setup};
use serde_json::Value;

use crate::{SECOND, committed, cumsum, play, programs::counting, voters};

const JOBS: usize = 40;

async fn progress(cluster: &Cluster, job: &Job) -> Progress {
    let (id, node) = (job.id, cluster.node_at(&job.coordinator.as_ref().unwrap().addr));
    let watch = cluster.ask(node, async move |it| it.coordinator().watch(id, SECOND / 100).await);
    watch.await.unwrap().1
}

/// Submits jobs that take seconds. Some must start, and the rest be told their places.
async fn flood(client: &Client<'_>, source: &Version) -> Vec<Job> {
    flood_with(client, source, &cumsum()).await
}

async fn flood_with(client: &Client<'_>, source: &Version, steps: &Value) -> Vec<Job> {
    let cluster = client.cluster;
    let submit = async |_| client.derive(source, steps, "b").await.unwrap();
    let jobs = join_all((0..JOBS).map(submit)).await;
    cluster.sleep(SECOND).await;
    let seen = join_all(jobs.iter().map(|job| progress(cluster, job))).await;
    let (waiting, started): (Vec<_>, Vec<_>) = seen.iter().partition(|it| it.position > 0);
    assert!(started.len() >= 12 && waiting.len() >= 10, "{seen:?}");
    assert!(waiting.iter().all(|it| it.stages == 0 && it.position as usize <= JOBS), "{seen:?}");
    assert!(waiting.iter().any(|it| it.position >= 10), "places are not the cluster's: {seen:?}");
    jobs
}

fn slow_cluster() -> Cluster {
    Cluster::new(Setup { work_delay: SECOND / 8, ..Setup::new(0) })
}

#[test]
fn waiting_jobs_are_shown_their_positions_and_spend_no_attempts() {
    play(&slow_cluster(), async |client, source| {
        for job in flood(client, &source).await {
            let (_, job) = committed(client, job).await;
            assert_eq!((job.fence, job.attempts.spent), (1, 0));
        }
    });
}

#[test]
fn a_small_job_does_not_queue_behind_functions_with_loops() {
    let cluster = slow_cluster();
    play(&cluster, async |client, source| {
        let jobs = flood_with(client, &source, &counting(&["time"], 10, 2.0)).await;
        let small = client.derive(&source, &cumsum(), "c").await.unwrap();
        let seconds = committed(client, small).await.1.stats.seconds;
        assert!(seconds.get("queue").is_none_or(|&it| it < 0.1), "{seconds:?}");
        for job in jobs {
            committed(client, job).await;
        }
    });
}

#[test]
fn a_waiting_job_spends_no_attempt_on_a_lost_coordinator() {
    let cluster = Cluster::new(Setup { work_delay: SECOND / 2, ..Setup::new(0) });
    let client = Client::new(&cluster, fastrand::Rng::with_seed(1));
    cluster.run(async {
        halocline_sim::repaired(&client).await;
        let (source, _) = committed(&client, client.upload("a", crate::noise(2)).await).await;
        let jobs = flood(&client, &source).await;
        cluster.sleep(6 * SECOND).await;
        let seen = join_all(jobs.iter().map(|job| progress(&cluster, job))).await;
        let (last, _) = jobs.iter().zip(seen).max_by_key(|(_, it)| it.position).unwrap();
        let node = cluster.node_at(&last.coordinator.as_ref().unwrap().addr);
        cluster.machines[node].crash();
        cluster.sleep(10 * SECOND).await;
        let (id, other) = (last.id, (node + 1) % cluster.machines.len());
        let moved = cluster.ask(other, async move |it| it.catalog().job(id).await).await.unwrap();
        assert_eq!((moved.fence, moved.attempts.spent, moved.is_waiting), (2, 0, true));
    });
}

#[test]
fn the_queue_outlives_the_leader_that_kept_it() {
    let cluster = slow_cluster();
    play(&cluster, async |client, source| {
        let leader = voters(&cluster).await[0];
        let jobs = flood(client, &source).await;
        cluster.machines[leader].crash();
        for job in jobs {
            committed(client, job).await;
        }
        cluster.boot(leader);
    });
}

#[test]
fn cancelled_jobs_and_those_of_lost_coordinators_give_up_their_room() {
    let cluster = slow_cluster();
    play(&cluster, async |client, source| {
        let voters = voters(&cluster).await;
        let jobs = flood(client, &source).await;
        join_all(jobs.iter().step_by(2).map(|job| client.cancel(job))).await;
        cluster.machines[voters[1]].crash();
        cluster.pause(voters[0], true);
        for job in jobs.into_iter().skip(1).step_by(2) {
            committed(client, job).await;
        }
        cluster.boot(voters[1]);
        cluster.pause(voters[0], false);
        halocline_sim::repaired(client).await;
        join_all(flood(client, &source).await.iter().map(|job| client.cancel(job))).await;
    });
}

#[test]
fn jobs_that_quiet_coordinators_start_unasked_starve_no_waiting_job() {
    const NODES: usize = 20;
    let cluster = Cluster::new(Setup { nodes: NODES, work_delay: SECOND / 4, ..Setup::new(0) });
    play(&cluster, async |client, source| {
        let (submitting, has_ended) = (Mutex::new(()), Cell::new(false));
        let submit = async |node| {
            let _alone = submitting.lock().await;
            client.entry.set(Some(node));
            let job = client.derive(&source, &cumsum(), "b").await.unwrap();
            client.entry.set(None);
            job
        };
        let one_at_a_time = async |node| {
            cluster.sleep(SECOND / 2 * node as u32).await;
            for _ in 0..6 {
                client.wait(&submit(node).await).await;
                if has_ended.get() {
                    return;
                }
            }
            panic!("a waiting job was starved");
        };
        let three_at_once = async {
            cluster.sleep(SECOND / 2 * NODES as u32).await;
            let mut last = join_all([0; 3].map(&submit)).await.pop().unwrap();
            // The leader may have had room at that moment.
            let mut further = 0..3;
            while progress(&cluster, &last).await.position == 0 {
                further.next().expect("some job must wait");
                last = submit(0).await;
            }
            committed(client, last).await;
            has_ended.set(true);
        };
        join(join_all((1..NODES).map(one_at_a_time)), three_at_once).await;
    });
}
