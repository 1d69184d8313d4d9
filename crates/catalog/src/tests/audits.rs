//! A voter whose state differs from the others' is found before anybody relies on it.

use halocline_core::JobId;
use tokio::time::sleep;

use super::rig::{Rig, seconds};

#[tokio::test(start_paused = true)]
async fn a_leader_whose_state_differs_confirms_nothing() {
    let rig = Rig::founded(1, 5).await;
    let ranks = rig.by_rank().await;
    rig.node(ranks[0]).skip_a_job_id();
    let version = rig.create("sst", &ranks[1..4]).await;
    assert_eq!(version.cells.job, JobId(1));
    sleep(seconds(30)).await;
    rig.healthy().await;
    assert_eq!(rig.open(ranks[0], "sst").await, Ok(version));
}

#[tokio::test(start_paused = true)]
async fn a_follower_whose_state_differs_never_answers_as_leader() {
    for seed in 0..12 {
        let mut rig = Rig::founded(seed, 5).await;
        let ranks = rig.by_rank().await;
        rig.node(ranks[1]).skip_a_job_id();
        let version = rig.create("sst", &ranks[2..]).await;
        for _ in 0..4 {
            let leader = rig.by_rank().await[0];
            rig.crash(leader);
            assert_eq!(rig.open((leader + 1) % 5, "sst").await.as_ref(), Ok(&version));
            rig.start_all([leader]).await;
        }
        rig.cut_power(0..5);
    }
}

#[tokio::test(start_paused = true)]
async fn a_comparison_needs_an_answer() {
    let mut rig = Rig::founded(2, 5).await;
    let ranks = rig.by_rank().await;
    rig.cut_power(ranks[3..].iter().copied());
    assert!(rig.node(ranks[0]).passes_audit().await);
    rig.isolate(&ranks[..1]);
    assert!(!rig.node(ranks[0]).passes_audit().await);
}
