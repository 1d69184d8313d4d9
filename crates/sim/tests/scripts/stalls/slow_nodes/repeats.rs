//! Jobs with parity that follow one which has met a slow node.

use halocline_catalog::{Job, JobState};
use halocline_sim::Cluster;
use serde_json::{Value, json};

use super::{DISK_TIME, assert_calm, non_voter, run, striping, upload};
use crate::{SECOND, committed, play, stripes::locate};

/// Each has other cells, so that no job can reuse any work.
fn scan(number: u32) -> Value {
    json!([{"op": "add", "other": number}, {"op": "cumsum", "dim": "time"}])
}

/// Checks that so many of a job's 48 shards have parity, and gives the nodes that store its output.
async fn assert_striped(cluster: &Cluster, job: &Job, least: usize) -> Vec<usize> {
    let JobState::Committed(output) = &job.state else { panic!("{job:?}") };
    let located = locate(cluster, output).await;
    let members: usize = located.stripes.iter().map(|it| it.members.len()).sum();
    assert!(members >= least, "only {members} shards are in stripes");
    located.placement.nodes().iter().map(|it| cluster.node_at(&it.addr)).collect()
}

/// The shards are equal, so some of eleven nodes hold five and keep two: a third more work.
fn check_later_jobs(factor: u32, is_source_striped: bool, bound: f64) {
    let cluster = striping(0);
    play(&cluster, async |client, _| {
        let (mut source, victim) = (upload(client).await, non_voter(&cluster).await);
        if is_source_striped {
            let job = client.derive(&source, &scan(0), "c").await.unwrap();
            source = committed(client, job).await.0;
        }
        let (healthy, _) = run(client, &source, &scan(1)).await;
        cluster.machines[victim].set_disk_time(factor * DISK_TIME);
        assert!(run(client, &source, &scan(2)).await.1.stats.counts["stand_ins"] > 0);
        for number in [3, 4] {
            // The last job's leftovers are deleted meanwhile.
            cluster.sleep(60 * SECOND).await;
            let (slowed, job) = run(client, &source, &scan(number)).await;
            assert!(slowed < bound * healthy, "held up: {slowed} s against {healthy} s");
            // The slow node costs one stripe of eight at most, whose shards get copies.
            assert_striped(&cluster, &job, 40).await;
        }

        cluster.machines[victim].set_disk_time(DISK_TIME);
        cluster.sleep(60 * SECOND).await;
        for number in [5, 6] {
            let (_, job) = run(client, &source, &scan(number)).await;
            assert_calm(&job);
            assert!(assert_striped(&cluster, &job, 44).await.contains(&victim));
        }
    });
}

#[test]
fn a_slow_node_costs_later_jobs_with_parity_little() {
    check_later_jobs(4, false, 1.35);
}

#[test]
fn a_slow_node_costs_later_jobs_on_a_source_with_parity_little() {
    check_later_jobs(10, true, 1.7);
}
