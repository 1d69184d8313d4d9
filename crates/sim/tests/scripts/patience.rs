//! Work that takes far longer than any timeout.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use fastrand::Rng;
use futures::future::BoxFuture;
use halocline_catalog::{DesiredState, JobState, Phase};
use halocline_engine::Engine;
use halocline_platform::{Channel, Handler};
use halocline_sim::{Client, Cluster, Setup, repaired, settled};
use serde_json::json;
use tokio::sync::Mutex;

use crate::{
    SECOND, chain, committed, derive,
    endings::{coordinator, record},
    noise, play,
    stripes::locate,
    voters,
};

/// Holds back a node's totals, carries, halos and stored bytes while the flag is set. It looks at
/// the flag once in each period.
struct Laborious(Engine, Arc<AtomicBool>, Duration);

impl Handler for Laborious {
    fn handle(&self, channel: Channel, request: Bytes) -> BoxFuture<'static, Bytes> {
        let (reply, is_busy, period) = (self.0.handle(channel, request), self.1.clone(), self.2);
        Box::pin(async move {
            while channel == Channel::Bulk && is_busy.load(Relaxed) {
                tokio::time::sleep(period).await;
            }
            reply.await
        })
    }
}

/// A cluster, and the flag that makes all its nodes [`Laborious`].
fn laborious(setup: Setup) -> (Cluster, Arc<AtomicBool>) {
    laborious_in_periods(setup, 10 * SECOND)
}

pub fn laborious_in_periods(setup: Setup, period: Duration) -> (Cluster, Arc<AtomicBool>) {
    let is_busy = Arc::new(AtomicBool::new(false));
    let flag = is_busy.clone();
    let wrap = move |engine| Arc::new(Laborious(engine, flag.clone(), period)) as Arc<dyn Handler>;
    (Cluster::with_handler(setup, wrap), is_busy)
}

#[test]
fn a_job_commits_although_its_totals_take_a_quarter_of_an_hour() {
    let mut setup = Setup { nodes: 5, ..Setup::new(0) };
    setup.settings.brick_bytes = Some(1024);
    let (cluster, is_busy) = laborious(setup);
    play(&cluster, async |client, source| {
        is_busy.store(true, Relaxed);
        let sum = json!([{"op": "sum", "dims": ["time"]}]);
        let job = client.derive(&source, &sum, "b").await.unwrap();
        cluster.sleep(900 * SECOND).await;
        is_busy.store(false, Relaxed);
        let (_, ended) = committed(client, job.clone()).await;
        assert_eq!(ended.fence, job.fence, "one coordinator saw it through");
        assert!(ended.ended_ms.unwrap() - ended.submitted_ms > 890_000);
    });
}

#[test]
fn a_job_fails_after_an_hour_in_which_no_node_has_worked() {
    let mut setup = Setup { nodes: 5, ..Setup::new(0) };
    setup.settings.brick_bytes = Some(2048);
    let (cluster, is_busy) = laborious_in_periods(setup, 1000 * SECOND);
    let client = &Client::new(&cluster, Rng::with_seed(1));
    cluster.run(async {
        repaired(client).await;
        let (source, _) = committed(client, client.upload("a", noise(2)).await).await;
        is_busy.store(true, Relaxed);
        let job = client.derive(&source, &chain(), "b").await.unwrap();
        cluster.sleep(3900 * SECOND).await;
        let state = record(&cluster, job.id).await.state;
        let JobState::Failed { error, .. } = state else { panic!("{state:?}") };
        assert!(error.message.contains("no brick for an hour"), "{error}");
    });
}

#[test]
fn a_drain_waits_for_a_job_that_has_the_node_as_a_substitute() {
    let mut setup = Setup { nodes: 12, dead_after: 600 * SECOND, ..Setup::new(0) };
    setup.settings.brick_bytes = Some(1 << 20);
    let (cluster, is_busy) = laborious_in_periods(setup, SECOND);
    play(&cluster, async |client, source| {
        let replicas = locate(&cluster, &source).await.placement.replicas(0);
        let replicas = Vec::from_iter(replicas.iter().map(|it| cluster.node_at(&it.addr)));
        cluster.machines[replicas[0]].crash();
        client.entry.set(Some(replicas[1]));
        // The same replicas get the same substitute in each job.
        let cells = derive(client, &source, &chain()).await.0.cells;
        let located =
            cluster.ask(replicas[1], async move |it| it.catalog().locate(cells, None).await);
        let holders = located.await.unwrap().placement.replicas(0);
        let mut holders = holders.iter().map(|it| cluster.node_at(&it.addr));
        let substitute = holders.find(|node| !replicas.contains(node)).unwrap();
        client.remove("b", true).await;

        is_busy.store(true, Relaxed);
        let job = client.derive(&source, &json!([{"op": "abs"}]), "b").await.unwrap();
        cluster.sleep(3 * SECOND).await;
        assert!(client.set_desired_state(substitute, DesiredState::Drain).await);
        let status = async || {
            let status = cluster.ask(replicas[1], async |it| it.catalog().status().await).await;
            let mut nodes = status.unwrap().nodes.into_iter();
            let own = nodes.find(|it| cluster.node_at(&it.peer.addr) == substitute).unwrap();
            (own.phase, own.waits_for_jobs)
        };
        assert_eq!(status().await.0, Phase::Draining);
        cluster.sleep(8 * SECOND).await;
        assert_eq!(status().await, (Phase::Draining, vec![job.id]));
        is_busy.store(false, Relaxed);
        cluster.boot(replicas[0]);
        committed(client, job).await;
        settled(client).await;
        assert_eq!(status().await, (Phase::Drained, Vec::new()));
    });
}

#[test]
fn a_job_that_finishes_no_brick_outlasts_rolling_restarts_and_two_losses() {
    let (cluster, is_busy) = laborious(Setup { dead_after: 600 * SECOND, ..Setup::new(0) });
    play(&cluster, async |client, source| {
        is_busy.store(true, Relaxed);
        let job = client.derive(&source, &chain(), "b").await.unwrap();
        let current = async || {
            cluster.sleep(5 * SECOND).await;
            coordinator(&cluster, &record(&cluster, job.id).await)
        };
        // In a large cluster a job may be handed to the next node to be stopped, time after time.
        for _ in 0..10 {
            let node = current().await;
            let stopping = cluster.ask(node, async |engine| {
                engine.catalog().prepare_to_stop().await;
                Ok(())
            });
            stopping.await.unwrap();
            cluster.boot(node);
        }
        for node in 0..7 {
            cluster.sleep(5 * SECOND).await;
            cluster.boot(node);
        }
        let mut lost = Vec::new();
        for _ in 0..2 {
            let node = current().await;
            cluster.machines[node].crash();
            lost.push(node);
        }
        cluster.sleep(30 * SECOND).await;
        is_busy.store(false, Relaxed);
        assert!(committed(client, job).await.1.fence > 13);
        lost.into_iter().for_each(|node| cluster.boot(node));
    });
}

/// Takes a quarter of a second over each carry or halo, one at a time, while the flag is set.
struct Plodding(Engine, Arc<AtomicBool>, Arc<Mutex<()>>);

impl Handler for Plodding {
    fn handle(&self, channel: Channel, request: Bytes) -> BoxFuture<'static, Bytes> {
        let (reply, is_slow, turns) =
            (self.0.handle(channel, request), self.1.clone(), self.2.clone());
        Box::pin(async move {
            if channel == Channel::Bulk {
                let _turn = turns.lock().await;
                tokio::time::sleep(u32::from(is_slow.load(Relaxed)) * SECOND / 4).await;
            }
            reply.await
        })
    }
}

#[test]
fn a_job_that_makes_progress_outlasts_any_number_of_coordinators() {
    let is_slow = Arc::new(AtomicBool::new(false));
    let flag = is_slow.clone();
    let wrap = move |it| Arc::new(Plodding(it, flag.clone(), Arc::default())) as Arc<dyn Handler>;
    let mut setup = Setup::new(0);
    setup.settings.brick_bytes = Some(64);
    let cluster = Cluster::with_handler(setup, wrap);
    play(&cluster, async |client, source| {
        is_slow.store(true, Relaxed);
        let mut job = client.derive(&source, &chain(), "b").await.unwrap();
        for _ in 0..10 {
            assert_eq!(job.state, JobState::Running);
            cluster.boot(coordinator(&cluster, &job));
            cluster.sleep(5 * SECOND).await;
            job = record(&cluster, job.id).await;
        }
        is_slow.store(false, Relaxed);
        assert!(committed(client, job).await.1.fence > 10);
    });
}

#[test]
fn a_job_that_finishes_no_brick_outlasts_two_nodes_that_only_the_leader_reaches() {
    for is_import in [false, true] {
        let (cluster, is_busy) = laborious(Setup { dead_after: 600 * SECOND, ..Setup::new(0) });
        play(&cluster, async |client, source| {
            is_busy.store(true, Relaxed);
            let job = match is_import {
                true => client.import("b", noise(3), &[1, 8]).await,
                false => client.derive(&source, &chain(), "b").await.unwrap(),
            };
            let leader = voters(&cluster).await[0];
            let others = (0..7).filter(|&node| node != leader);
            let others = Vec::from_iter(others.map(|node| cluster.machines[node].addr()));
            cluster.net.partition(&others[..2], &others[2..]);
            cluster.sleep(200 * SECOND).await;
            is_busy.store(false, Relaxed);
            let ended = client.wait(&job).await;
            cluster.net.heal();
            assert!(ended.ended_ms.unwrap() - ended.submitted_ms > 200_000, "{ended:?}");
            committed(client, ended).await;
        });
    }
}

#[test]
fn a_job_that_finishes_no_brick_outlasts_any_two_nodes_that_keep_crashing() {
    for pair in (0..5).flat_map(|first| (0..first).map(move |second| [second, first])) {
        let (cluster, is_busy) = laborious(Setup { nodes: 5, ..Setup::new(0) });
        play(&cluster, async |client, source| {
            is_busy.store(true, Relaxed);
            let job = client.derive(&source, &chain(), "b").await.unwrap();
            cluster.boot(coordinator(&cluster, &job));
            for node in pair.repeat(4) {
                cluster.sleep(8 * SECOND).await;
                cluster.boot(node);
            }
            is_busy.store(false, Relaxed);
            committed(client, job).await;
        });
    }
}
