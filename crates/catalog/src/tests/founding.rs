use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use futures::FutureExt;
use halocline_core::{ErrorKind, Result, ensure};
use tokio::time::sleep;

use super::rig::{Rig, seconds};

#[tokio::test(start_paused = true)]
async fn a_cluster_is_founded_only_once_five_nodes_are_there() {
    let mut rig = Rig::new(1, 7);
    rig.start_all(0..4).await;
    let error = rig.node(0).status().await.unwrap_err();
    assert!(error.message.contains("5 new nodes"), "{error}");

    rig.start_all(4..7).await;
    let ranks = rig.by_rank().await;
    let has_log: Vec<_> = ranks.iter().map(|&at| rig.log_bytes(at).is_some()).collect();
    assert_eq!(has_log, [true, true, true, true, true, false, false]);
    assert_eq!(rig.node(ranks[6]).fresh_members().await.unwrap().len(), 7);
}

#[tokio::test(start_paused = true)]
async fn nodes_that_each_think_themselves_first_found_one_cluster() {
    let mut rig = Rig::new(2, 6);
    for at in 0..6 {
        rig.start_all([at]).await;
        rig.config.seeds.reverse();
    }
    assert_eq!(rig.healthy().await.nodes.len(), 6);
}

#[tokio::test(start_paused = true)]
async fn both_seeds_emptied_rejoin_and_found_nothing() {
    let mut rig = Rig::founded(3, 5).await;
    let version = rig.create("sst", &[0, 1, 2]).await;
    let old = rig.node(0).me().id;
    rig.erase(0);
    rig.erase(1);
    rig.isolate(&[0, 1]);
    rig.start_all([0, 1]).await;
    assert_eq!(rig.node(0).status().await.unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(rig.log_bytes(0), None);

    rig.net.heal();
    let status = rig.healthy().await;
    assert!(status.nodes.len() == 5 && status.nodes.iter().all(|node| node.peer.id != old));
    assert_eq!(rig.open(0, "sst").await.unwrap(), version);
}

#[tokio::test(start_paused = true)]
async fn an_emptied_founder_with_no_seeds_is_called_back_long_after_it_was_retired() {
    let mut rig = Rig::founded(4, 6).await;
    rig.erase(0);
    sleep(2 * rig.config.dead_after).await;
    assert_eq!(rig.healthy().await.nodes.len(), 5);
    rig.config.seeds.clear();
    rig.start_all([0]).await;
    assert_eq!(rig.healthy().await.nodes.len(), 6);
}

#[tokio::test(start_paused = true)]
async fn a_node_rejoins_with_every_seed_dead() {
    let mut rig = Rig::founded(5, 8).await;
    sleep(seconds(5)).await;
    rig.cut_power([0, 1, 7]);
    rig.start_all([7]).await;
    assert_eq!(rig.healthy().await.nodes.iter().filter(|node| node.alive).count(), 6);
}

#[tokio::test(start_paused = true)]
async fn a_founder_that_crashes_at_any_step_still_founds() {
    for calls in (0..90).step_by(3) {
        let mut rig = Rig::new(calls, 5);
        rig.start_all(0..5).await;
        rig.machines[0].drive().unmount_after(calls);
        sleep(seconds(2)).await;
        rig.cut_power([0]);
        rig.start_all([0]).await;
        assert_eq!(rig.healthy().await.nodes.len(), 5);
    }
}

#[tokio::test(start_paused = true)]
async fn another_number_of_copies_is_refused() {
    let mut rig = Rig::new(6, 6);
    rig.start_all(0..5).await;
    rig.healthy().await;
    rig.config.copies = 1;
    rig.start_all([5]).await;
    assert!(rig.node(5).refused().await.message.contains("--copies 3"));
    rig.crash(4);
    assert!(rig.try_start(4).await.unwrap_err().message.contains("--copies 3"));
}

#[tokio::test(start_paused = true)]
async fn small_clusters_of_one_copy_simply_restart() {
    for count in 1..=4 {
        let mut rig = Rig::new(7, count);
        (rig.config.copies, rig.config.founders) = (1, count as u32);
        rig.start_all(0..count).await;
        rig.healthy().await;
        let version = rig.create("sst", &[0]).await;
        rig.cut_power(0..count);
        rig.start_all(0..count).await;
        assert_eq!(rig.open(0, "sst").await.unwrap(), version);
    }
}

#[tokio::test(start_paused = true)]
async fn the_outage_of_the_node_with_the_longest_retention_ends_no_version() {
    let mut rig = Rig::new(9, 5);
    (rig.config.retention, rig.config.dead_after) = (seconds(2), seconds(15));
    rig.start_all(0..4).await;
    rig.config.retention = seconds(600);
    rig.start_all([4]).await;
    rig.healthy().await;
    for _ in 0..2 {
        rig.create("sst", &[0, 1, 2]).await;
    }
    rig.cut_power([4]);
    sleep(seconds(60)).await;
    rig.node(0).open("sst", Some(1)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_version_is_kept_for_the_longest_retention_of_any_node() {
    let mut rig = Rig::new(8, 5);
    rig.config.retention = seconds(2);
    rig.start_all(0..4).await;
    rig.config.retention = seconds(60);
    rig.start_all([4]).await;
    assert_ne!(rig.by_rank().await[0], 4);
    for _ in 0..2 {
        rig.create("sst", &[0, 1, 2]).await;
    }
    sleep(seconds(55)).await;
    rig.node(0).open("sst", Some(1)).await.unwrap();
    sleep(seconds(10)).await;
    assert_eq!(rig.node(0).open("sst", Some(1)).await.unwrap_err().kind, ErrorKind::Gone);
}

#[tokio::test(start_paused = true)]
async fn a_dead_node_is_not_drained_unless_five_would_stay() {
    let mut rig = Rig::founded(10, 5).await;
    rig.crash(4);
    sleep(2 * rig.config.dead_after).await;
    let drain = rig.node(0).set_desired_state(rig.machines[4].addr(), crate::DesiredState::Drain);
    assert!(drain.await.unwrap_err().message.contains("add a node first"));
}

#[tokio::test(start_paused = true)]
async fn no_node_begins_afresh_beneath_the_disk_of_the_last_at_its_address() {
    let on = |mount: &str| [("/mnt/a".into(), mount.into())].into();
    let mut rig = Rig::new(11, 6);
    rig.config.mounts = on("/mnt/a");
    rig.start_all(0..6).await;
    rig.healthy().await;
    let (id, disk) = (rig.node(5).me().id, rig.machines[5].drive().snapshot());
    rig.erase(5);
    rig.config.mounts = on("/");
    for pause in [seconds(1), 2 * rig.config.dead_after] {
        sleep(pause).await;
        rig.start_all([5]).await;
        let refusal = tokio::time::timeout(seconds(60), rig.node(5).refused()).await.unwrap();
        assert!(refusal.message.contains("nothing is mounted at /mnt/a"), "{refusal}");
        rig.crash(5);
    }
    // A node that has its identity may be moved to any file system.
    rig.machines[5].drive().roll_back(disk);
    rig.start_all([5]).await;
    rig.healthy().await;
    assert_eq!(rig.node(5).me().id, id);

    rig.erase(4);
    sleep(seconds(20)).await;
    let addr = rig.machines[4].addr();
    rig.node(0).set_desired_state(addr, crate::DesiredState::Remove).await.unwrap();
    rig.start_all([4]).await;
    rig.healthy().await;
}

#[derive(Debug)]
struct Leave(AtomicBool);

impl crate::Permit for Leave {
    fn check(&self) -> Result<()> {
        ensure!(self.0.load(Relaxed), Unavailable, "it has no leave");
        Ok(())
    }

    fn spend(&self) -> Result<()> {
        self.0.store(false, Relaxed);
        Ok(())
    }
}

/// Starts again each node that stops in the next two minutes, as systemd does. Gives those nodes.
async fn supervise(rig: &mut Rig) -> Vec<usize> {
    let mut restarted = Vec::new();
    for _ in 0..60 {
        sleep(seconds(2)).await;
        for at in rig.running() {
            if rig.node(at).refused().now_or_never().is_some() {
                rig.crash(at);
                rig.start_all([at]).await;
                restarted.push(at);
            }
        }
    }
    restarted
}

#[tokio::test(start_paused = true)]
async fn a_cluster_is_founded_again_if_its_founder_loses_its_disk_at_once() {
    let (mut rig, leave) = (Rig::new(1, 5), Arc::new(Leave(true.into())));
    rig.config.permit = Some(leave.clone());
    rig.start_all(0..5).await;
    while rig.log_bytes(1).is_none() {
        sleep(seconds(1) / 1000).await;
    }
    rig.erase(0);
    rig.start_all([0]).await;
    assert!(supervise(&mut rig).await.is_empty());
    rig.node(0).status().await.unwrap_err();
    leave.0.store(true, Relaxed);
    supervise(&mut rig).await;
    rig.healthy().await;
}

#[tokio::test(start_paused = true)]
async fn a_prompt_new_permit_is_not_spent_on_the_cluster_that_never_formed() {
    for delay in [0, 2, 15, 29] {
        let (mut rig, leave) = (Rig::new(1, 5), Arc::new(Leave(true.into())));
        let spent = Arc::new(Leave(false.into()));
        rig.config.permit = Some(spent.clone());
        // The others have waited for different times, and so do not give up together.
        for at in 1..5 {
            rig.start_all([at]).await;
            sleep(seconds(2)).await;
        }
        rig.config.permit = Some(leave.clone());
        rig.start_all([0]).await;
        while (1..5).all(|at| rig.log_bytes(at).is_none()) {
            sleep(seconds(1) / 1000).await;
        }
        rig.erase(0);
        sleep(seconds(delay)).await;
        leave.0.store(true, Relaxed);
        rig.start_all([0]).await;
        rig.config.permit = Some(spent);
        supervise(&mut rig).await;
        assert!(rig.node(0).status().await.is_ok_and(|it| it.ready), "after {delay} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_permit_makes_no_node_leave_a_catalog_or_its_shards() {
    let (mut rig, leave) = (Rig::new(12, 6), Arc::new(Leave(true.into())));
    rig.config.permit = Some(leave.clone());
    rig.start_all(0..6).await;
    let ranks = rig.by_rank().await;
    let (voter, holder) = (*ranks[..5].iter().max().unwrap(), ranks[5]);
    rig.cut_power(0..6);
    let disk = rig.machines[holder].drive().mount();
    ["shards", "shards/1.0.0"].into_iter().for_each(|folder| disk.create_dir(folder).unwrap());
    rig.erase(0);
    rig.start_all([0, voter, holder]).await;
    sleep(seconds(5)).await;
    leave.0.store(true, Relaxed);
    assert!(supervise(&mut rig).await.is_empty());
}
