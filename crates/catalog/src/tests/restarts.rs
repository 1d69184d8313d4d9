use halocline_core::ErrorKind;
use halocline_platform::sim::{DiskFaults, NetFaults, Snapshot};
use tokio::time::sleep;

use super::rig::{Rig, seconds, until};
use crate::{DesiredState, Version};

/// A cluster whose last commit is on just three voters, with images of all disks from before it.
struct Narrow {
    rig: Rig,
    /// The leader, two that have the commit, two voters that lack it, and then the other nodes.
    ranks: Vec<usize>,
    images: Vec<Snapshot>,
    version: Version,
}

impl Narrow {
    async fn new(seed: u64, nodes: usize) -> Self {
        let rig = Rig::founded(seed, nodes).await;
        let ranks = rig.by_rank().await;
        sleep(seconds(5)).await;
        let images = ranks.iter().map(|&at| rig.machines[at].drive().snapshot()).collect();
        rig.isolate(&ranks[3..5]);
        let version = rig.create("sst", &ranks[..3]).await;
        Self { rig, ranks, images, version }
    }

    fn roll_back(&mut self, rank: usize) {
        self.rig.crash(self.ranks[rank]);
        self.rig.machines[self.ranks[rank]].drive().roll_back(self.images[rank].clone());
    }

    async fn start(&mut self, ranks: impl IntoIterator<Item = usize>) {
        self.rig.start_all(ranks.into_iter().map(|rank| self.ranks[rank])).await;
    }

    async fn assert_kept(&self) {
        assert_eq!(self.rig.open(self.ranks[4], "sst").await.unwrap(), self.version);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rolled_back_voter_does_not_help_elect_a_leader_that_lacks_a_commit() {
    let mut narrow = Narrow::new(1, 5).await;
    narrow.roll_back(2);
    narrow.rig.net.heal();
    narrow.rig.isolate(&narrow.ranks[..2]);
    narrow.start([2]).await;
    sleep(seconds(8)).await;
    narrow.rig.net.heal();
    narrow.assert_kept().await;
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_with_two_voters_rolled_back_loses_nothing() {
    for (seed, pair) in (0..).zip([[0, 1], [0, 2], [1, 2]].repeat(4)) {
        let mut narrow = Narrow::new(seed, 5).await;
        narrow.rig.cut_power(0..5);
        narrow.rig.net.heal();
        pair.into_iter().for_each(|rank| narrow.roll_back(rank));
        narrow.start(0..5).await;
        narrow.assert_kept().await;
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_power_cut_the_catalog_goes_on_without_two_silent_voters() {
    let mut narrow = Narrow::new(2, 7).await;
    narrow.rig.cut_power(0..7);
    narrow.rig.net.heal();
    narrow.start(2..7).await;
    narrow.assert_kept().await;
    narrow.rig.healthy().await;
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_with_one_voter_silent_and_one_rolled_back_loses_nothing() {
    for seed in 0..8 {
        let mut narrow = Narrow::new(seed, 5).await;
        narrow.rig.cut_power(0..5);
        narrow.rig.net.heal();
        narrow.roll_back(1);
        narrow.start(1..5).await;
        narrow.assert_kept().await;
    }
}

#[tokio::test(start_paused = true)]
async fn beyond_two_faults_a_witness_stops_the_catalog_until_a_voter_returns() {
    let mut narrow = Narrow::new(3, 6).await;
    sleep(seconds(5)).await;
    narrow.rig.cut_power(0..6);
    narrow.rig.net.heal();
    narrow.roll_back(2);
    narrow.start(2..6).await;
    sleep(seconds(60)).await;
    let error = narrow.rig.node(narrow.ranks[4]).open("sst", None).await.unwrap_err();
    assert!(error.kind == ErrorKind::Unavailable && error.message.contains("newer"), "{error}");

    narrow.start([1]).await;
    narrow.assert_kept().await;
}

#[tokio::test(start_paused = true)]
async fn a_restarted_voter_rejoins_without_an_election() {
    let mut rig = Rig::founded(4, 5).await;
    let ranks = rig.by_rank().await;
    for &at in &ranks[1..] {
        rig.cut_power([at]);
        rig.start_all([at]).await;
        assert_eq!(rig.by_rank().await[0], ranks[0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_founder_rolled_back_to_when_it_was_alone_does_not_elect_itself() {
    for power_cut in [false, true] {
        let mut rig = Rig::new(5, 5);
        rig.start_all(0..5).await;
        while rig.log_bytes(0).is_none() {
            sleep(std::time::Duration::from_millis(1)).await;
        }
        let image = rig.machines[0].drive().snapshot();
        rig.healthy().await;
        let version = rig.create("sst", &[1, 2, 3]).await;
        let stopped = if power_cut { 0..5 } else { 0..1 };
        rig.cut_power(stopped.clone());
        rig.machines[0].drive().roll_back(image);
        rig.start_all(stopped).await;
        rig.healthy().await;
        assert_eq!(rig.open(0, "sst").await.unwrap(), version);
    }
}

/// At some of these moments the leader alone holds the entry that unseats it.
#[tokio::test(start_paused = true)]
async fn a_blackout_while_the_leader_is_drained_still_ends_in_an_election() {
    let mut held_alone = false;
    // Runs differ, so the last blackout waits for that very entry.
    for moment in (0..40).map(Some).chain([None]) {
        let mut rig = Rig::founded(20, 7).await;
        let ranks = rig.by_rank().await;
        let (leader, version) = (ranks[0], rig.create("sst", &ranks[1..4]).await);
        let addr = rig.machines[leader].addr().to_owned();
        rig.net.set_faults(NetFaults { delay: seconds(1) / 10, ..NetFaults::default() });
        rig.node(leader).set_desired_state(&addr, DesiredState::Drain).await.unwrap();
        let id = rig.node(leader).me().id;
        sleep(seconds(moment.unwrap_or(0)) / 25).await;
        while moment.is_none() && rig.node(leader).logs_as_voter(id) {
            sleep(seconds(1) / 1000).await;
            // The nodes do all that is due now, while the clock stands still.
            for _ in 0..100 {
                tokio::task::yield_now().await;
            }
        }
        rig.machines.iter().for_each(|other| rig.net.block(&addr, other.addr()));
        sleep(seconds(1) / 4).await;
        let holders = ranks[..5].iter().filter(|&&at| !rig.node(at).logs_as_voter(id));
        held_alone |= holders.eq([&leader]);

        rig.cut_power(0..7);
        rig.net.heal();
        rig.start_all(0..7).await;
        assert_eq!(rig.open(ranks[1], "sst").await.unwrap(), version, "at moment {moment:?}");
    }
    assert!(held_alone, "the leader never held that entry alone");
}

#[tokio::test(start_paused = true)]
async fn a_voter_whose_log_was_deleted_helps_elect_nobody() {
    for seed in 0..4 {
        let mut narrow = Narrow::new(seed, 5).await;
        narrow.rig.cut_power(0..5);
        narrow.rig.net.heal();
        narrow.rig.delete_log(narrow.ranks[2]);
        // By its second start, it has an empty log.
        for _ in 0..2 {
            narrow.rig.cut_power(0..5);
            narrow.start(2..5).await;
            sleep(seconds(30)).await;
            let error = narrow.rig.node(narrow.ranks[4]).open("sst", None).await.unwrap_err();
            assert_eq!(error.kind, ErrorKind::Unavailable, "{error}");
        }
        narrow.start([1]).await;
        narrow.assert_kept().await;
        narrow.start([0]).await;
        narrow.rig.healthy().await;
        narrow.rig.cut_power(0..5);
    }
}

#[tokio::test(start_paused = true)]
async fn two_deleted_logs_are_fetched_again_and_three_need_a_recovery() {
    let mut rig = Rig::founded(6, 5).await;
    // From the third round on, a snapshot of a later generation is left beside each deleted log.
    for deleted in [2, 3, 2, 3] {
        let version = rig.create("sst", &[0, 1, 2]).await;
        sleep(seconds(1)).await;
        rig.cut_power(0..5);
        (0..deleted).for_each(|at| rig.delete_log(at));
        rig.start_all(0..5).await;
        sleep(seconds(30)).await;
        if deleted == 3 {
            rig.node(0).recover(&[]).await.unwrap();
        }
        rig.healthy().await;
        sleep(seconds(3)).await;
        assert_eq!(rig.open(0, "sst").await, Ok(version));
    }
}

#[tokio::test(start_paused = true)]
async fn no_node_follows_old_disks_that_lack_a_commit_which_it_has_seen() {
    refuse_old_disks(7, 0, 0).await;
}

#[tokio::test(start_paused = true)]
async fn further_restarts_of_old_disks_do_not_hide_what_they_lack() {
    for restarts in 1..3 {
        refuse_old_disks(7, 0, restarts).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_node_follows_disks_from_before_the_last_power_cut() {
    for seed in 0..4 {
        refuse_old_disks(seed, 1 + seed % 2, 0).await;
    }
}

/// The cluster has some `power_cuts` right after the images are taken. The voters that are put back
/// to those have some further `restarts` before the others return.
async fn refuse_old_disks(seed: u64, power_cuts: u64, restarts: u64) {
    let mut rig = Rig::founded(seed, 6).await;
    let ranks = rig.by_rank().await;
    let (old, sound) = ranks.split_at(3);
    sleep(seconds(5)).await;
    let images = Vec::from_iter(old.iter().map(|&at| rig.machines[at].drive().snapshot()));
    for _ in 0..power_cuts {
        rig.cut_power(0..6);
        rig.start_all(0..6).await;
        rig.healthy().await;
    }
    let version = rig.create("sst", sound).await;
    sleep(seconds(5)).await;
    rig.cut_power(0..6);
    old.iter().zip(images).for_each(|(&at, image)| rig.machines[at].drive().roll_back(image));
    rig.start_all(old.to_vec()).await;
    rig.open(old[0], "sst").await.unwrap_err();
    let is_ready = |&at: &usize| rig.node(at).directives().borrow().is_some();
    until("all have registered", async || old.iter().all(is_ready).then_some(())).await;
    // Their log grows past the end of the true one.
    for _ in 0..20 {
        rig.create("other", old).await;
    }
    for _ in 0..restarts {
        rig.cut_power(old.to_vec());
        rig.start_all(old.to_vec()).await;
        rig.open(old[0], "other").await.unwrap();
    }
    for _ in 0..2 {
        rig.cut_power(sound.to_vec());
        rig.start_all(sound.to_vec()).await;
        sleep(seconds(30)).await;
        for &at in sound {
            let error = rig.node(at).open("sst", None).await.unwrap_err();
            assert_eq!(error.kind, ErrorKind::Unavailable, "{error}");
            assert!(error.message.contains("old disks"), "{error}");
        }
    }

    rig.cut_power(old.to_vec());
    sleep(seconds(10)).await;
    let plan = rig.node(sound[0]).plan_recovery().await.unwrap();
    rig.node(sound[0]).recover(&plan.silent_voters).await.unwrap();
    rig.start_all(old.to_vec()).await;
    rig.healthy().await;
    assert_eq!(rig.open(old[0], "sst").await, Ok(version));
}

/// A lone voter with two disks, whose second was full while "late" was committed.
async fn lone_voter_with_a_full_disk(seed: u64) -> (Rig, Version) {
    let mut rig = Rig::new(seed, 1);
    (rig.config.copies, rig.config.founders) = (1, 1);
    rig.machines[0] = rig.machines[0].clone().with_drives(2, crate::ARBITER);
    rig.start_all([0]).await;
    rig.healthy().await;
    rig.create("early", &[0]).await;
    let full = DiskFaults { capacity: Some(0), ..DiskFaults::default() };
    rig.machines[0].drives()[1].set_faults(full);
    rig.put_new_labels(512 << 10).await.unwrap();
    let late = rig.create("late", &[0]).await;
    (rig, late)
}

#[tokio::test(start_paused = true)]
async fn a_lone_voter_does_not_start_from_a_copy_that_fell_behind_on_a_full_disk() {
    for seed in 0..4 {
        let (mut rig, late) = lone_voter_with_a_full_disk(seed).await;
        let [current, full] = [0, 1].map(|it| rig.machines[0].drives()[it].clone());
        rig.cut_power([0]);
        current.set_broken(true);
        full.set_faults(DiskFaults::default());
        let refusal = rig.try_start(0).await.expect_err("it has forgotten a commit");
        assert!(refusal.message.ends_with("delete /disk1/catalog/behind"), "{refusal}");

        if seed % 2 == 0 {
            current.set_broken(false);
            rig.start_all([0]).await;
            assert_eq!(rig.open(0, "late").await.unwrap(), late);
        } else {
            full.mount().remove_file("catalog/behind").unwrap();
            rig.start_all([0]).await;
            rig.open(0, "early").await.unwrap();
            assert_eq!(rig.open(0, "late").await.unwrap_err().kind, ErrorKind::NotFound);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_voter_starts_from_a_copy_that_has_caught_up() {
    let (mut rig, late) = lone_voter_with_a_full_disk(0).await;
    rig.machines[0].drives()[1].set_faults(DiskFaults::default());
    rig.start_all([0]).await;
    rig.cut_power([0]);
    rig.machines[0].drive().set_broken(true);
    rig.start_all([0]).await;
    assert_eq!(rig.open(0, "late").await.unwrap(), late);
}
