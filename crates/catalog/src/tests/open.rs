//! Known issues. Each test says what should happen, and is expected to fail.

use tokio::time::sleep;

use super::rig::{Rig, seconds};

#[tokio::test(start_paused = true)]
#[should_panic(expected = "never happened: the cluster is healthy")]
async fn a_cluster_forms_although_its_founder_loses_its_disk_at_once() {
    let mut rig = Rig::new(1, 5);
    rig.start_all(0..5).await;
    while rig.log_bytes(1).is_none() {
        sleep(seconds(1) / 1000).await;
    }
    rig.erase(0);
    rig.start_all([0]).await;
    rig.healthy().await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "has a copy of the catalog")]
async fn a_recovery_whose_source_is_lost_at_once_can_be_run_again() {
    let mut rig = Rig::founded(2, 5).await;
    rig.cut_power(2..5);
    let plan = rig.node(0).plan_recovery().await.unwrap();
    let other = usize::from(plan.source == rig.machines[0].addr());
    let (node, lost) = (rig.node(other).clone(), plan.silent_voters);
    let recovering = tokio::spawn(async move { node.recover(&lost).await });
    for _ in 0..60_000 {
        if rig.log_bytes(other).is_none() {
            break;
        }
        sleep(seconds(1) / 1000).await;
    }
    recovering.abort();
    rig.cut_power([1 - other]);
    rig.node(other).plan_recovery().await.unwrap();
}
