//! Tasks that other nodes have beaten, and stripes that lose nodes in mid-job.

use std::collections::BTreeSet;

use fastrand::Rng;
use futures::future::join;
use halocline_catalog::Job;
use halocline_core::Stripe;
use halocline_sim::Cluster;
use serde_json::json;

use super::{DISK_TIME, NODES, cluster, non_voter, run, striping, upload};
use crate::{
    SECOND, chain, committed, cumsum,
    endings::coordinator,
    play,
    stripes::{boot_all, locate},
};

/// A node's finished files of a job's first stage, each with its shard.
fn files(cluster: &Cluster, node: usize, job: &Job) -> BTreeSet<(u32, String)> {
    let folder = format!("shards/{}.0.", job.id);
    let file = |(path, _): (String, u64)| {
        let (shard, name) = path.strip_prefix(&folder)?.split_once('/')?;
        let is_draft = name.starts_with(halocline_platform::DRAFT_PREFIX);
        (!is_draft).then(|| (shard.parse().unwrap(), name.to_owned()))
    };
    cluster.machines[node].files().into_iter().filter_map(file).collect()
}

#[test]
fn a_slow_node_drops_a_stage_that_others_have_finished() {
    let steps = json!([
        {"op": "cumsum", "dim": "time"}, {"op": "roll", "dim": "y", "by": 1501},
    ]);
    let cluster = cluster(DISK_TIME);
    play(&cluster, async |client, _| {
        let (source, victim) = (upload(client).await, non_voter(&cluster).await);
        cluster.machines[victim].set_disk_time(4 * DISK_TIME);
        let job = client.derive(&source, &steps, "b").await.unwrap();
        assert_eq!(job.submission.program.stages.len(), 2);
        let second = format!("shards/{}.1.", job.id);
        let has_begun = || cluster.machines[0].files().iter().any(|it| it.0.starts_with(&second));
        cluster.until(has_begun).await;
        // The writes that its disk has been given still end.
        cluster.machines[victim].set_disk_time(DISK_TIME / 10);
        let before = files(&cluster, victim, &job).len();
        cluster.sleep(4 * SECOND).await;
        assert_eq!(files(&cluster, victim, &job).len(), before);
        committed(client, job).await;
    });
}

#[test]
fn both_keepers_of_a_dissolved_stripe_stop() {
    let cluster = striping(0);
    play(&cluster, async |client, _| {
        let (source, victim) = (upload(client).await, non_voter(&cluster).await);
        cluster.machines[victim].set_disk_time(4 * DISK_TIME);
        let job = client.derive(&source, &cumsum(), "b").await.unwrap();
        client.wait(&job).await;
        let rows = Vec::from_iter((0..NODES).flat_map(|node| files(&cluster, node, &job)));
        let count = |shard: u32| rows.iter().filter(|it| it.0 == shard).count();
        let stripes = locate(&cluster, &committed(client, job).await.0).await.stripes;
        let kept = BTreeSet::from_iter(stripes.iter().flat_map(Stripe::parities));
        let whole = kept.iter().map(|&shard| count(shard)).min().unwrap();
        let wasted = rows.iter().filter(|it| Stripe::is_parity(it.0) && !kept.contains(&it.0));
        assert_eq!(kept.len(), NODES - 2);
        assert!(wasted.clone().count() < whole * 2 / 3, "{} rows of {whole}", wasted.count());
    });
}

#[test]
fn two_deaths_in_mid_job_cost_little_and_spare_the_other_stripes_even_if_one_is_the_coordinator() {
    for kills_coordinator in [false, true] {
        let cluster = striping(0);
        play(&cluster, async |client, _| {
            let entry = non_voter(&cluster).await;
            client.entry.set(Some(entry));
            let (healthy, _) = run(client, &upload(client).await, &cumsum()).await;
            let job = client.derive(&upload(client).await, &cumsum(), "b").await.unwrap();
            assert_eq!(coordinator(&cluster, &job), entry);
            client.entry.set(None);
            cluster.sleep(SECOND.mul_f64(healthy / 2.0)).await;
            let victims = [entry - 1, if kills_coordinator { entry } else { entry - 3 }];
            victims.into_iter().for_each(|node| cluster.machines[node].crash());
            let (output, job) = committed(client, job).await;
            let seconds = (job.ended_ms.unwrap() - job.submitted_ms) as f64 / 1000.0;
            assert_eq!(job.fence, 1 + u64::from(kills_coordinator));
            assert!(locate(&cluster, &output).await.stripes.len() >= NODES / 2 - 2);
            assert!(seconds < 1.65 * healthy, "{seconds} s against {healthy} s");
            boot_all(&cluster);
        });
    }
}

/// Tasks are stopped while a second node fails, so some must be given out again.
#[test]
fn a_slow_disk_and_any_other_fault_cost_no_answer_and_no_copy() {
    for seed in 0..2 {
        let (cluster, mut rng) = (striping(seed), Rng::with_seed(seed));
        play(&cluster, async |client, _| {
            let (mut source, slow) = (upload(client).await, rng.usize(..NODES));
            let other = (slow + rng.usize(1..NODES)) % NODES;
            for _ in 0..3 {
                cluster.machines[slow].set_disk_time(rng.u32(3..12) * DISK_TIME);
                let steps = if rng.u8(..3) == 0 { chain() } else { cumsum() };
                let fail = async {
                    cluster.sleep(SECOND.mul_f64(11.0 * rng.f64())).await;
                    match rng.u8(..4) {
                        0 => cluster.machines[other].crash(),
                        1 => cluster.machines[other].power_cut(),
                        2 => cluster.pause(other, true),
                        _ => cluster.machines[slow].set_disk_time(DISK_TIME),
                    }
                    cluster.sleep(SECOND.mul_f64(6.0 * rng.f64())).await;
                    cluster.pause(other, false);
                    boot_all(&cluster);
                };
                let ((output, _), ()) = join(crate::derive(client, &source, &steps), fail).await;
                source = if rng.bool() { output } else { upload(client).await };
            }
            cluster.machines[slow].set_disk_time(DISK_TIME);
        });
    }
}
