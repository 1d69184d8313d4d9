//! Restores and recoveries begin histories that no other can join or displace.

mod moves;
mod provisional;
mod survivors;

use halocline_core::{Digest, ErrorKind::*};
use halocline_platform::{Access, sim::NetFaults};
use tokio::time::{sleep, timeout};

use super::Split;
use crate::{
    JobState, Notice, Version,
    tests::{
        fixtures::creation,
        rig::{Rig, seconds, until},
    },
};

impl Rig {
    /// Leaves a notice in the folder of a node that is not running.
    pub(super) fn leave(&mut self, at: usize, notice: Notice) {
        let disk = self.machines[at].boot().disk;
        disk.open(notice.file(), Access::Write).unwrap().sync().unwrap();
        disk.sync_dir("").unwrap();
        self.crash(at);
    }

    /// Stops every node and copies the first five disks. The result puts one of them back.
    async fn back_up(&mut self) -> impl Fn(&mut Self, usize, usize, Notice) + use<> {
        sleep(seconds(3)).await;
        let running = self.running();
        self.cut_power(running.clone());
        let images = Vec::from_iter(self.machines[..5].iter().map(|it| it.drive().snapshot()));
        self.start_all(running).await;
        self.healthy().await;
        move |rig, from, to, notice| {
            rig.cut_power([to]);
            rig.machines[to].drive().roll_back(images[from].clone());
            rig.leave(to, notice);
        }
    }

    /// Five nodes that run and hold `sst`, and some spare machines.
    async fn with_spares(seed: u64, spares: usize) -> (Self, Version) {
        let mut rig = Self::new(seed, 5 + spares);
        rig.start_all(0..5).await;
        rig.healthy().await;
        let sst = rig.create("sst", &[0, 1, 2]).await;
        (rig, sst)
    }

    async fn is_serving(&self, at: usize) -> bool {
        self.node(at).status().await.is_ok()
    }

    /// Waits until a node stops for a refusal.
    async fn refusal(&self, at: usize) -> halocline_core::Error {
        timeout(seconds(60), self.node(at).refused()).await.expect("the node is refused")
    }

    async fn until_ready(&self, at: usize) {
        let node = self.node(at);
        until("it takes jobs", async || node.is_ready().await.ok().filter(|&it| it)).await;
        sleep(seconds(3)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_resumes_no_job_accepts_no_token_and_reuses_no_number_however_often_it_is_done() {
    let (mut rig, _) = Rig::with_spares(8, 0).await;
    rig.add_user("ann", false).await.unwrap();
    let job = rig.node(0).submit(creation("running", "heat")).await.unwrap();
    let put_back = rig.back_up().await;
    let mut last = rig.create("sst", &[0, 1, 2]).await;
    for notice in [Notice::Restored, Notice::Copied] {
        (0..5).for_each(|at| put_back(&mut rig, at, at, notice));
        rig.start_all(0..5).await;
        sleep(seconds(30)).await;
        let waiting = rig.node(4).authenticate(Digest::of(b"ann")).await.unwrap_err();
        assert!(waiting.message.contains("recover --restored"), "{waiting}");

        rig.node(1).end_restore().await.unwrap();
        assert_eq!(rig.node(4).tokens().await, Ok(Vec::new()));
        assert!(matches!(rig.node(2).job(job.id).await.unwrap().state, JobState::Failed { .. }));
        rig.healthy().await;
        let new = rig.create("sst", &[0, 1, 2]).await;
        assert!(new.number > last.number && new.cells.job > last.cells.job);
        last = new;
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_were_not_put_back_stay_out_of_a_restored_cluster() {
    let (mut rig, sst) = Rig::with_spares(9, 3).await;
    let put_back = rig.back_up().await;
    // Three nodes are added, and become voters.
    rig.start_all(5..8).await;
    rig.healthy().await;
    for voter in 0..3 {
        rig.cut_power([voter]);
        sleep(seconds(20)).await;
        rig.healthy().await;
    }
    rig.create("sst", &[5, 6, 7]).await;

    rig.cut_power(0..8);
    (0..4).for_each(|at| put_back(&mut rig, at, at, Notice::Restored));
    rig.start_all([0, 1, 2, 3, 5, 6, 7]).await;
    sleep(seconds(30)).await;
    assert_eq!(rig.node(5).end_restore().await.unwrap_err().kind, Unavailable);
    rig.node(0).end_restore().await.unwrap();
    rig.start_all([4]).await;
    sleep(seconds(30)).await;
    assert_eq!(rig.open(0, "sst").await, Ok(sst.clone()));
    assert_eq!(rig.node(0).fresh_members().await.unwrap().len(), 4);
    rig.create("fresh", &[0, 1, 2]).await;

    rig.cut_power(4..8);
    rig.start_all([4]).await;
    let refusal = rig.node(4).status().await.unwrap_err();
    assert!(refusal.message.contains("a restore from a backup lies between"), "{refusal}");
    put_back(&mut rig, 4, 4, Notice::Copied);
    rig.start_all([4]).await;
    rig.healthy().await;
    assert_eq!(rig.open(4, "sst").await, Ok(sst));
}

#[tokio::test(start_paused = true)]
async fn a_backup_on_spare_machines_never_touches_the_live_cluster() {
    let (mut rig, old) = Rig::with_spares(10, 5).await;
    let put_back = rig.back_up().await;
    let new = rig.create("sst", &[0, 1, 2]).await;
    put_back(&mut rig, 0, 5, Notice::Copied);
    assert!(rig.try_start(5).await.unwrap_err().message.contains("is a copy of the node"));

    // The spares are even given a live node as a seed.
    rig.config.seeds.push(rig.machines[5].addr().into());
    (0..5).for_each(|at| put_back(&mut rig, at, 5 + at, Notice::Restored));
    rig.start_all(5..10).await;
    sleep(seconds(10)).await;
    rig.node(5).end_restore().await.unwrap();
    sleep(seconds(30)).await;
    assert_eq!(rig.open(9, "sst").await, Ok(old));
    rig.cut_power(5..10);
    assert_eq!(rig.healthy().await.nodes.len(), 5);
    assert_eq!(rig.open(0, "sst").await, Ok(new));
}

#[tokio::test(start_paused = true)]
async fn two_old_copies_catch_up_and_five_wait() {
    let (mut rig, _) = Rig::with_spares(11, 0).await;
    let put_back = rig.back_up().await;
    let new = rig.create("sst", &[0, 1, 2]).await;
    rig.cut_power(0..5);
    (0..2).for_each(|at| put_back(&mut rig, at, at, Notice::Copied));
    rig.start_all(0..5).await;
    rig.healthy().await;
    assert_eq!(rig.open(0, "sst").await, Ok(new));

    rig.cut_power(0..5);
    (0..5).for_each(|at| rig.leave(at, Notice::Copied));
    rig.start_all(0..5).await;
    sleep(seconds(30)).await;
    let refusal = rig.node(0).resume(true).await.unwrap_err();
    assert!(refusal.kind == Conflict && refusal.message.contains("halocline seal"), "{refusal}");
    assert!(!rig.is_serving(0).await);
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_a_power_cut_interrupts_can_be_run_again() {
    for moment in 0..16 {
        let (mut rig, sst) = Rig::with_spares(12, 0).await;
        let put_back = rig.back_up().await;
        (0..5).for_each(|at| put_back(&mut rig, at, at, Notice::Restored));
        rig.start_all(0..5).await;
        rig.net.set_faults(NetFaults { delay: seconds(1) / 10, ..NetFaults::default() });
        timeout(seconds(moment) / 10, rig.node(0).end_restore()).await.ok();
        rig.cut_power(0..5);
        rig.start_all(0..5).await;
        rig.node(3).end_restore().await.unwrap_or_else(|error| panic!("at {moment}: {error}"));
        rig.healthy().await;
        assert_eq!(rig.open(4, "sst").await, Ok(sst));
        rig.cut_power(0..5);
    }
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_recovery_never_displaces_the_one_in_use() {
    for (first, second) in [(0, 1), (1, 0)] {
        let (mut rig, _) = Rig::with_spares(13, 4).await;
        for at in [first, second] {
            rig.cut_power(0..5);
            rig.start_all([at]).await;
            let node = rig.node(at);
            node.recover(&node.plan_recovery().await.unwrap().silent_voters).await.unwrap();
        }
        rig.start_all(5..9).await;
        rig.until_ready(second).await;
        let fresh = rig.create("fresh", &[5, 6, 7]).await;
        rig.start_all([first]).await;
        sleep(seconds(30)).await;
        assert_eq!(rig.open(second, "fresh").await, Ok(fresh.clone()));
        assert!(rig.node(first).refused().await.message.contains("abandoned"));
        let id = rig.node(first).me().id;
        rig.cut_power([first]);
        rig.start_all([first]).await;
        assert_eq!(rig.open(first, "fresh").await, Ok(fresh));
        assert_eq!(rig.node(first).me().id, id);
        rig.cut_power(0..9);
    }
}

#[tokio::test(start_paused = true)]
async fn a_fence_outlasts_the_nodes_memory() {
    let (mut rig, _) = Rig::with_spares(14, 0).await;
    rig.cut_power(2..5);
    let lost = rig.node(0).plan_recovery().await.unwrap();
    let fenced = usize::from(lost.source == rig.machines[0].addr());
    rig.cut_power([fenced]);
    let mut log = vec![0; rig.log_bytes(fenced).unwrap() as usize];
    let disk = rig.machines[fenced].boot().disk;
    disk.open("catalog/log", Access::Read).unwrap().read_at(&mut log, 0).unwrap();
    rig.crash(fenced);
    rig.start_all([fenced]).await;
    rig.node(0).recover(&lost.silent_voters).await.unwrap();

    // This stands for a crash between the fence and any change to the log.
    rig.cut_power(0..2);
    let disk = rig.machines[fenced].boot().disk;
    disk.remove_file("catalog/memory").unwrap();
    disk.remove_file("catalog/snapshot").ok();
    let file = disk.open("catalog/log", Access::Write).unwrap();
    file.resize(0).and_then(|()| file.write_at(&log, 0)).and_then(|()| file.sync()).unwrap();
    disk.sync_dir("catalog").unwrap();
    rig.crash(fenced);
    rig.start_all([fenced, 2, 3]).await;
    sleep(seconds(30)).await;
    assert!(!rig.is_serving(2).await);
}

#[tokio::test(start_paused = true)]
async fn a_recovery_that_has_finished_says_how_to_get_a_token() {
    let mut split = Split::new(15, 7).await;
    split.lose();
    split.recover().await.unwrap();
    let refusal = split.recover().await.unwrap_err();
    assert!(refusal.kind == Conflict && refusal.message.contains("token create"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_is_still_filling_does_not_count_as_kept() {
    let mut rig = Rig::founded(16, 6).await;
    let ranks = rig.by_rank().await;
    rig.create("sst", &[ranks[0], ranks[1], ranks[5]]).await;
    rig.create("sst", &ranks[3..]).await;
    rig.create("sss", &[ranks[0], ranks[1], ranks[5]]).await;
    rig.crash(ranks[5]);
    rig.start_all([ranks[5]]).await;
    rig.healthy().await;
    sleep(seconds(1)).await;
    rig.cut_power(ranks[..3].iter().copied());
    let salvage = rig.node(ranks[3]).plan_recovery().await.unwrap().salvage;
    assert_eq!(salvage.unkept, ["sss", "sst@1"]);
}

#[tokio::test(start_paused = true)]
async fn voters_that_all_come_back_at_new_addresses_elect_a_leader_once_they_are_marked() {
    let (mut rig, sst) = Rig::with_spares(17, 5).await;
    sleep(seconds(3)).await;
    rig.cut_power(0..5);
    for at in 0..5 {
        rig.machines[5 + at].drive().roll_back(rig.machines[at].drive().snapshot());
    }
    rig.config.seeds = rig.machines[5..7].iter().map(|it| it.addr().into()).collect();
    (5..10).for_each(|at| rig.leave(at, Notice::Moved));
    rig.start_all(5..10).await;
    assert_eq!(rig.healthy().await.nodes.len(), 5);
    assert_eq!(rig.open(9, "sst").await, Ok(sst));
}

#[tokio::test(start_paused = true)]
async fn empty_nodes_wait_for_the_restore_and_then_join_it() {
    let (mut rig, sst) = Rig::with_spares(18, 1).await;
    let put_back = rig.back_up().await;
    rig.cut_power(0..5);
    rig.erase(0);
    (2..5).for_each(|at| put_back(&mut rig, at, at, Notice::Restored));
    // The first seed has lost its backup, and the second has not been put back.
    for nodes in [vec![0, 2, 3, 4, 5], vec![1]] {
        rig.start_all(nodes).await;
        sleep(seconds(20)).await;
    }
    rig.node(2).end_restore().await.unwrap();
    rig.cut_power([1]);
    assert_eq!(rig.healthy().await.nodes.len(), 5);
    assert_eq!(rig.open(0, "sst").await, Ok(sst));
}

#[tokio::test(start_paused = true)]
async fn a_recovery_ignores_a_node_that_still_waits_for_an_earlier_restore() {
    let (mut rig, _) = Rig::with_spares(19, 0).await;
    let put_back = rig.back_up().await;
    (0..5).for_each(|at| put_back(&mut rig, at, at, Notice::Restored));
    rig.start_all(1..5).await;
    rig.node(1).end_restore().await.unwrap();
    rig.until_ready(1).await;
    let fresh = rig.create("fresh", &[1, 2, 3]).await;
    sleep(seconds(1)).await;
    rig.cut_power(3..5);
    rig.start_all([0]).await;
    assert_eq!(rig.node(0).plan_recovery().await.unwrap_err().kind, Unavailable);
    let node = rig.node(1);
    node.recover(&node.plan_recovery().await.unwrap().silent_voters).await.unwrap();
    assert_eq!(rig.open(1, "fresh").await, Ok(fresh));
}

#[tokio::test(start_paused = true)]
async fn a_backup_on_spare_machines_does_not_call_an_emptied_live_machine_to_itself() {
    let (mut rig, _) = Rig::with_spares(20, 3).await;
    let put_back = rig.back_up().await;
    let live = std::mem::replace(&mut rig.config.seeds, vec![rig.machines[5].addr().into()]);
    (0..3).for_each(|at| put_back(&mut rig, at, 5 + at, Notice::Restored));
    rig.start_all(5..8).await;
    sleep(seconds(10)).await;
    rig.node(5).end_restore().await.unwrap();

    // The live nodes are slower to reach the new disk than the spares are.
    rig.cut_power(0..4);
    rig.erase(4);
    rig.config.seeds = live;
    rig.start_all([4]).await;
    sleep(seconds(30)).await;
    assert_eq!(rig.node(5).fresh_members().await.unwrap().len(), 3);
    rig.cut_power(5..8);
    rig.start_all(0..4).await;
    rig.healthy().await;
}

#[tokio::test(start_paused = true)]
async fn the_older_of_two_mixed_backups_is_not_offered() {
    use Notice::{Copied, Restored};
    for (is_restored_between, older, newer) in
        [(true, Restored, Restored), (true, Copied, Copied), (false, Copied, Restored)]
    {
        let (mut rig, _) = Rig::with_spares(21, 0).await;
        let put_back_older = rig.back_up().await;
        if is_restored_between {
            (0..5).for_each(|at| put_back_older(&mut rig, at, at, Restored));
            rig.start_all(0..5).await;
            rig.node(0).end_restore().await.unwrap();
            rig.until_ready(0).await;
        }
        let sst = rig.create("sst", &[0, 1, 2]).await;
        let put_back_newer = rig.back_up().await;
        rig.cut_power(0..5);
        put_back_older(&mut rig, 0, 0, older);
        (1..3).for_each(|at| put_back_newer(&mut rig, at, at, newer));
        rig.start_all(0..3).await;
        assert_eq!(rig.node(0).plan_recovery().await.unwrap_err().kind, Unavailable);
        let plan = rig.node(1).plan_recovery().await.unwrap();
        assert_eq!(plan.salvage.last_job, Some(sst.cells.job));
        rig.cut_power(0..5);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cluster_in_use_refuses_a_restore() {
    let (rig, _) = Rig::with_spares(22, 0).await;
    assert_eq!(rig.node(0).end_restore().await.unwrap_err().kind, Conflict);
    rig.node(1).authenticate(Digest::of(b"admin token")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_disk_has_gone_is_no_survivor() {
    let mut rig = Rig::founded(23, 6).await;
    let ranks = rig.by_rank().await;
    rig.create("sst", &[ranks[0], ranks[1], ranks[5]]).await;
    rig.machines[ranks[5]].drive().unmount_after(0);
    sleep(seconds(5)).await;
    rig.cut_power(ranks[..3].iter().copied());
    let node = rig.node(ranks[3]);
    let plan = node.plan_recovery().await.unwrap();
    assert_eq!(plan.salvage.unkept, ["sst"]);
    node.recover(&plan.silent_voters).await.unwrap();
}
