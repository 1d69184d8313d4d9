//! Nodes that fall silent, and later go on.

mod slow_nodes;

use std::time::Duration;

use fastrand::Rng;
use futures::future::{join, join_all};
use halocline_catalog::{JobState, Overwrite, Version};
use halocline_core::{JobId, Program, Protect, Step};
use halocline_engine::{Request, Work};
use halocline_planner::{Source, plan};
use halocline_sim::{Client, Cluster, Setup, repaired};

use crate::{SECOND, chain, committed, cut_off, derive, noise, play, voters};

/// Submits a job to one node, and to no other.
async fn submit(cluster: &Cluster, node: usize, source: &Version, id: &str) -> JobId {
    let Version { name, number: version, schema, layout, .. } = source.clone();
    let steps: Vec<Step> = serde_json::from_value(chain()).unwrap();
    let planned =
        plan(&[Source { name, version, schema, layout, labels: None }], &steps, 3).unwrap();
    let stages = planned.formulas.into_iter().map(Into::into).collect();
    let program = Program { stages, output: planned.output };
    let request = Request {
        body: None,
        trust_checks_within: None,
        protect: Protect::Auto,
        request_id: id.into(),
        user: "other".into(),
        is_admin: true,
        output: id.into(),
        description: id.into(),
        reuse: false,
        ttl: None,
        overwrite: Overwrite::Always,
        batch: None,
        chosen: Vec::new(),
        work: Work::Derive { sources: vec![source.clone()], program, labels: None },
    };
    cluster.ask(node, async |engine| engine.coordinator().submit(request).await).await.unwrap().id
}

/// The virtual time from stopping the leader until a job commits. It is the leader's own job, or
/// else one that another node takes just afterwards.
fn wait_after_stopping_the_leader(seed: u64, is_its_own: bool) -> Duration {
    let cluster = Cluster::new(Setup::new(seed));
    let client = Client::new(&cluster, Rng::with_seed(seed));
    cluster.run(async {
        repaired(&client).await;
        let (source, _) = committed(&client, client.upload("a", noise(2)).await).await;
        let leader = voters(&cluster).await[0];
        let other = (leader + 1 + seed as usize % 6) % 7;
        cluster.sleep(5 * SECOND).await;
        submit(&cluster, other, &source, "warm").await;
        cluster.sleep(SECOND + SECOND * seed as u32 / 7).await;
        let own =
            if is_its_own { Some(submit(&cluster, leader, &source, "b").await) } else { None };
        cluster.pause(leader, true);
        let start = cluster.now();
        let id = match own {
            Some(id) => id,
            None => submit(&cluster, other, &source, "b").await,
        };
        let end = cluster
            .ask(other, async move |engine| engine.coordinator().watch(id, 8 * SECOND).await);
        assert!(matches!(end.await.unwrap().0.state, JobState::Committed(_)));
        cluster.now() - start
    })
}

#[test]
fn jobs_commit_within_three_seconds_of_a_leaders_stall() {
    let waits = [false, true].map(|is_its_own| {
        Vec::from_iter((0..6).map(|seed| wait_after_stopping_the_leader(seed, is_its_own)))
    });
    assert!(waits.concat().iter().all(|&wait| wait < 3 * SECOND), "{waits:.2?}");
}

#[test]
fn replicas_that_were_asked_for_bricks_too_soon_find_no_damage() {
    for seed in 2..5 {
        let cluster = Cluster::new(Setup::new(seed));
        play(&cluster, async |client, source| {
            // Two replicas miss parts of the uploads, and then ask each other for them.
            let pair = [seed as usize % 7, (seed as usize + 2) % 7];
            let back = cluster.now() + (4 + 2 * seed as u32) * SECOND;
            let absence = async {
                cut_off(&cluster, &pair);
                cluster.until(|| cluster.now() > back).await;
                cluster.net.heal();
            };
            let work = async |user: u32| {
                cluster.sleep(user * SECOND / 2).await;
                while cluster.now() < back + SECOND {
                    committed(client, client.upload("c", noise(user.into())).await).await;
                    derive(client, &source, &chain()).await;
                }
            };
            join(absence, join_all((0..6).map(work))).await;
            cluster.sleep(10 * SECOND).await;
            for node in 0..7 {
                let vitals = cluster.ask(node, async |engine| engine.vitals().await).await.unwrap();
                assert_eq!(
                    vitals.totals.get(halocline_core::Counter::DamagedShards),
                    0,
                    "seed {seed}, node {node}"
                );
            }
        });
    }
}
