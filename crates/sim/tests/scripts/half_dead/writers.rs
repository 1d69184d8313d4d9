//! Repairs, drains and moves beside clients that never stop, each writing on its last version.

use std::{cell::Cell, time::Duration};

use futures::future::{join, join_all};
use halocline_catalog::{DesiredState, Job, JobState, Status, Version};
use halocline_sim::{Client, Cluster, Setup};
use serde_json::json;

use super::{moves::is_drained, plain_node, status, status_within, tolerates_two};
use crate::{SECOND, play};

/// It does not read the output, so the next job starts at once.
async fn output(client: &Client<'_>, job: Option<Job>) -> Version {
    match client.wait(&job.unwrap()).await.state {
        JobState::Committed(version) => *version,
        state => panic!("{state:?}"),
    }
}

/// Runs a script while one client appends, and each of some others runs a chain of jobs.
async fn beside_writers(
    client: &Client<'_>,
    source: &Version,
    chains: usize,
    script: impl Future<Output = ()>,
) {
    let (is_over, steps) = (Cell::new(false), json!([{"op": "isel", "ranges": {}}]));
    let write = async |writer: usize| {
        let (mut version, name) = (source.clone(), format!("chain{writer}"));
        while !is_over.get() {
            let (region, end) = (&version.schema.region, version.schema.region.0[0].end);
            let job = match writer {
                0 => client.edit(&version, region.with(0, end..end + 1)).await,
                _ => client.derive(&version, &steps, &name).await,
            };
            version = output(client, job).await;
        }
        client.remove(&name, true).await;
    };
    let script = async {
        script.await;
        is_over.set(true);
    };
    join(join_all((0..=chains).map(write)), script).await;
}

fn is_at_rest(status: &Status) -> bool {
    status.backlog.is_clear && tolerates_two(status)
}

fn with_slow_disks(delay_ms: u64) -> Cluster {
    let work_delay = Duration::from_millis(delay_ms);
    Cluster::new(Setup { work_delay, dead_after: 6 * SECOND, ..Setup::new(0) })
}

#[test]
fn a_drain_ends_while_each_job_reads_the_output_of_the_last() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, mut version| {
        assert!(client.set_desired_state(plain_node(client).await, DesiredState::Drain).await);
        let (deadline, steps) =
            (cluster.now() + 15 * SECOND, json!([{"op": "isel", "ranges": {}}]));
        while !is_drained(&status(&cluster, 0).await) {
            assert!(cluster.now() < deadline, "still draining at version {}", version.number);
            version = crate::derive(client, &version, &steps).await.0;
        }
    });
}

#[test]
fn a_drain_ends_on_slow_disks() {
    let cluster = with_slow_disks(100);
    play(&cluster, async |client, source| {
        let victim = plain_node(client).await;
        let script = async {
            cluster.sleep(10 * SECOND).await;
            assert!(client.set_desired_state(victim, DesiredState::Drain).await);
            status_within(&cluster, 0, 60 * SECOND, |it| is_drained(it) && is_at_rest(it)).await;
        };
        beside_writers(client, &source, 2, script).await;
    });
}

#[test]
fn the_repair_of_a_dead_node_ends_whether_or_not_it_was_draining() {
    for desired_state in [DesiredState::Stay, DesiredState::Drain] {
        let cluster = with_slow_disks(100);
        play(&cluster, async |client, source| {
            let victim = plain_node(client).await;
            let script = async {
                assert!(client.set_desired_state(victim, desired_state).await);
                cluster.machines[victim].crash();
                let is_over = |status: &Status| status.nodes.len() == 6 && is_at_rest(status);
                status_within(&cluster, 0, 60 * SECOND, is_over).await;
            };
            beside_writers(client, &source, 2, script).await;
            cluster.boot(victim);
        });
    }
}

#[test]
fn a_node_that_was_away_catches_up_with_many_writers() {
    let cluster = with_slow_disks(200);
    play(&cluster, async |client, source| {
        let victim = plain_node(client).await;
        let script = async {
            cluster.sleep(6 * SECOND).await;
            cluster.machines[victim].crash();
            cluster.sleep(3 * SECOND).await;
            cluster.boot(victim);
            status_within(&cluster, 0, 10 * SECOND, |it| it.backlog.groups_filling > 0).await;
            status_within(&cluster, 0, 60 * SECOND, |it| it.backlog.groups_filling == 0).await;
            status_within(&cluster, 0, 90 * SECOND, is_at_rest).await;
        };
        beside_writers(client, &source, 4, script).await;
    });
}
