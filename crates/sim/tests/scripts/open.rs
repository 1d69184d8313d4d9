//! Known issues. Each test shows one, and is expected to fail.

use halocline_platform::sim::{DiskFaults, Machine};
use halocline_sim::{Cluster, Setup};
use serde_json::json;

use crate::{
    SECOND, committed, cumsum, derive, miscalculation::spoil_once, play, rot::bricks,
    stages::unfinished_share,
};

#[test]
#[should_panic(expected = "wrong cells")]
fn two_nodes_that_err_alike_commit_nothing_wrong() {
    let mut setup = Setup::new(0);
    setup.settings.brick_bytes = Some(1 << 20);
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, source| {
        let holds = |machine: &&Machine| !bricks(machine, source.cells).is_empty();
        for replica in cluster.machines.iter().filter(holds).take(2) {
            replica.on_computed(|what, bytes| bytes[0] ^= u8::from(what == "cells"));
        }
        derive(client, &source, &cumsum()).await;
    });
}

/// Two such disks count as lost within seconds, which excuses their votes.
#[test]
#[should_panic(expected = "wrong cells")]
fn a_wrong_replica_commits_nothing_beside_two_whose_writes_fail() {
    let mut setup = Setup::new(0);
    setup.settings.brick_bytes = Some(1 << 20);
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, source| {
        let holds = |machine: &&Machine| !bricks(machine, source.cells).is_empty();
        let replicas: Vec<_> = cluster.machines.iter().filter(holds).collect();
        replicas[0].on_computed(|what, bytes| bytes[0] ^= u8::from(what == "cells"));
        let set = |write| {
            let faults = || DiskFaults { write, ..DiskFaults::default() };
            replicas[1..].iter().for_each(|machine| machine.drive().set_faults(faults()));
        };
        set(1.0);
        let job = client.derive(&source, &cumsum(), "b").await.unwrap();
        cluster.sleep(10 * SECOND).await;
        set(0.0);
        committed(client, job).await;
    });
}

#[test]
#[should_panic(expected = "nothing was reused")]
fn sound_nodes_work_is_reused_after_another_node_is_named() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        client.always_reuse();
        let _culprit = spoil_once(&cluster, "cells", 0);
        derive(client, &source, &cumsum()).await;
        let (_, rerun) = derive(client, &source, &cumsum()).await;
        assert!(rerun.stats.counts["chunks_reused"] > 0, "nothing was reused");
    });
}

#[test]
#[should_panic(expected = "every chunk is listed")]
fn a_job_that_fails_in_its_first_stage_lists_only_the_chunks_that_need_the_lost_bricks() {
    let steps = json!([
        {"op": "isel", "ranges": {}}, {"op": "mean", "dims": ["y"]},
        {"op": "open", "source": "c"}, {"op": "subtract", "other": {"step": 1}},
    ]);
    assert!(unfinished_share(&steps) < 1.0, "every chunk is listed");
}
