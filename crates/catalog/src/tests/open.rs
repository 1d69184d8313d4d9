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
