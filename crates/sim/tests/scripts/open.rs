//! Known issues. Each test shows one, and is expected to fail.

use halocline_sim::{Cluster, Setup};
use serde_json::json;

use crate::{cumsum, derive, miscalculation::spoil_once, play, stages::unfinished_share};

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
