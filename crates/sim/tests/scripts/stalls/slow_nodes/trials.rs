//! Stripes that are planned after a job has found a node slow.

use halocline_catalog::{Job, JobState};
use halocline_sim::Cluster;
use serde_json::{Value, json};

use super::{DISK_TIME, assert_calm, non_voter, pace, run, striping, upload};
use crate::{SECOND, committed, play, stripes::locate};

/// Each has other cells, so that no job can reuse any work.
fn scan(number: u32) -> Value {
    json!([{"op": "add", "other": number}, {"op": "cumsum", "dim": "time"}])
}

async fn has_place(cluster: &Cluster, job: &Job, node: usize) -> bool {
    let JobState::Committed(output) = &job.state else { panic!("{job:?}") };
    let located = locate(cluster, output).await;
    assert!(located.stripes.iter().map(|it| it.members.len()).sum::<usize>() >= 44);
    located.placement.nodes().iter().any(|it| cluster.node_at(&it.addr) == node)
}

/// The shards are equal, so some of eleven nodes hold five and keep two: a third more work.
#[test]
fn a_slow_node_gets_no_place_in_new_stripes_until_it_has_recovered() {
    for (factor, is_source_striped, bound) in [(4, false, 1.35), (10, true, 1.7)] {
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
                assert!(slowed < bound * healthy, "{slowed} s against {healthy} s");
                assert_eq!(job.stats.counts["stand_ins"], 0);
                assert!(!has_place(&cluster, &job, victim).await);
                assert!(pace(&cluster, victim).await < 40);
            }

            cluster.machines[victim].set_disk_time(DISK_TIME);
            cluster.sleep(60 * SECOND).await;
            assert_calm(&run(client, &source, &scan(5)).await.1);
            assert!(pace(&cluster, victim).await >= 75);
            let (_, job) = run(client, &source, &scan(6)).await;
            assert_calm(&job);
            assert!(has_place(&cluster, &job, victim).await);
        });
    }
}
