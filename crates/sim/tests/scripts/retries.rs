//! New arrays that are tried again after the cluster has changed.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use fastrand::Rng;
use halocline_catalog::{DesiredState, Job, JobState, Overwrite};
use halocline_core::{Labels, Protect};
use halocline_engine::{Request, Work};
use halocline_sim::{Client, Cluster, Setup, repaired};

use crate::{SECOND, noise, on_reached, voters};

const DRAINED: usize = 6;

/// Submits what a job was asked to make, and waits for it.
async fn again(cluster: &Cluster, job: &Job) -> (Job, Job) {
    let program = job.submission.program.clone();
    let (op, schema) = (program.stages[0].op.clone(), program.output);
    let request = Request {
        body: None,
        trust_checks_within: None,
        protect: Protect::Auto,
        request_id: "again".into(),
        user: job.submission.user.clone(),
        is_admin: false,
        ttl: None,
        overwrite: Overwrite::Always,
        batch: None,
        chosen: Vec::new(),
        output: job.submission.output.clone(),
        description: String::new(),
        reuse: true,
        work: Work::Create { op, schema, labels: Labels::default() },
    };
    let running = cluster.ask(0, async |engine| {
        let job = engine.coordinator().submit(request).await?;
        Ok((engine.coordinator().watch(job.id, 10 * SECOND).await?.0, job))
    });
    running.await.unwrap()
}

#[test]
fn a_second_try_reuses_every_brick_although_a_drain_has_begun() {
    for is_import in [false, true] {
        let cluster = Cluster::new(Setup::new(1));
        let client = Client::new(&cluster, Rng::with_seed(1));
        cluster.run(async {
            repaired(&client).await;
            let leader = voters(&cluster).await[0];
            // The coordinator dies with every brick made, and the job is cancelled before it moves.
            let (felled, machines) = (Arc::new(AtomicUsize::new(0)), cluster.machines.clone());
            let count = felled.clone();
            on_reached(&cluster, move |machine, step| {
                if step == "job.before_commit" && count.fetch_add(1, Relaxed) == 0 {
                    machine.crash();
                }
            });
            let first = match is_import {
                true => client.import("b", noise(3), &[1, 8]).await,
                false => client.generate("b", 5).await,
            };
            cluster.until(|| felled.load(Relaxed) > 0).await;
            let cancelling = cluster.ask(leader, async move |it| {
                it.catalog().cancel(first.id, &halocline_sim::user("analyst")).await
            });
            assert_eq!(cancelling.await.unwrap().state, JobState::Cancelled);
            (0..7).filter(|&node| machines[node].is_down()).for_each(|node| cluster.boot(node));
            repaired(&client).await;
            assert!(client.set_desired_state(DRAINED, DesiredState::Drain).await);

            let (ended, started) = again(&cluster, &first).await;
            let JobState::Committed(version) = ended.state else { panic!("{ended:?}") };
            assert_eq!(ended.stats.counts["chunks_reused"], version.schema.chunk_count());
            let keeps = |job: &Job| {
                let nodes = job.submission.input.placement().unwrap().nodes();
                nodes.iter().any(|peer| cluster.node_at(&peer.addr) == DRAINED)
            };
            assert!(keeps(&first) && !keeps(&started));
            if is_import {
                let reading = async move |engine: halocline_engine::Engine| {
                    engine.reader().read("analyst", &version, &version.schema.region).await
                };
                assert_eq!(cluster.ask(0, reading).await.unwrap(), noise(3).bytes);
            }
        });
    }
}

#[test]
fn a_committed_array_is_reused_although_two_nodes_have_died() {
    for seed in 0..8 {
        let cluster = Cluster::new(Setup::new(1));
        let client = Client::new(&cluster, Rng::with_seed(1));
        cluster.run(async {
            repaired(&client).await;
            let first = client.generate("b", seed).await;
            let watching = async move |engine: halocline_engine::Engine| {
                engine.coordinator().watch(first.id, 10 * SECOND).await
            };
            let (ended, _) = cluster.ask(0, watching).await.unwrap();
            assert!(matches!(ended.state, JobState::Committed(_)), "{ended:?}");
            cluster.machines[5..].iter().for_each(|machine| machine.crash());
            cluster.sleep(5 * SECOND).await;

            let (ended, _) = again(&cluster, &first).await;
            let JobState::Committed(version) = ended.state else { panic!("{ended:?}") };
            assert_eq!(ended.stats.counts["chunks_reused"], version.schema.chunk_count());
        });
    }
}
