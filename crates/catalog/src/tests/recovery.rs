//! Rebuilding the catalog after the loss of three voters, and what becomes of them if they return.

mod histories;

use halocline_core::{Digest, ErrorKind::*, Result};
use halocline_platform::sim::NetFaults;
use tokio::time::{sleep, timeout};

use super::{
    fixtures::creation,
    rig::{Rig, seconds, until},
};
use crate::{Inquiry, JobState, Notice, Recovery, ReplicaState, Version};

/// A cluster in which the leader and two more voters went on for a while without the other two.
struct Split {
    rig: Rig,
    /// Those three, then the two voters that fell behind, and then the other nodes.
    ranks: Vec<usize>,
    /// What all five voters hold.
    kept: Version,
    /// What only the three hold: the next version of that name, and the first of a new one.
    tail: [Version; 2],
}

impl Split {
    async fn new(seed: u64, nodes: usize) -> Self {
        let rig = Rig::founded(seed, nodes).await;
        let ranks = rig.by_rank().await;
        rig.add_user("ann", false).await.unwrap();
        let kept = rig.create("sst", &ranks[1..4]).await;
        sleep(seconds(1)).await;
        rig.isolate(&ranks[3..5]);
        let tail = [rig.create("sst", &ranks[..3]).await, rig.create("new", &ranks[..3]).await];
        let [ann, first] = [&b"ann"[..], b"admin token"].map(Digest::of);
        rig.node(ranks[0]).revoke_tokens([ann].into(), first).await.unwrap();
        // Heartbeats tell the other nodes how far the log has come.
        sleep(seconds(5) / 2).await;
        Self { rig, ranks, kept, tail }
    }

    /// Cuts the three off from all the rest. They are still running, and still have their quorum.
    fn cut_off(&self) {
        self.rig.net.heal();
        self.rig.isolate(&self.ranks[..3]);
    }

    fn lose(&mut self) {
        self.rig.cut_power(self.ranks[..3].iter().copied());
        self.rig.net.heal();
    }

    /// Recovers through the last node, naming whichever voters are silent.
    async fn recover(&self) -> Result<Recovery> {
        let node = self.rig.node(*self.ranks.last().unwrap());
        node.recover(&node.plan_recovery().await?.silent_voters).await
    }

    /// Checks that every running node obeys one catalog, whose `sst` is this version.
    async fn assert_all_see(&self, version: &Version) {
        self.rig.healthy().await;
        for at in self.rig.running() {
            assert_eq!(self.rig.open(at, "sst").await.as_ref(), Ok(version));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_keeps_what_survives_and_reuses_nothing_that_was_lost() {
    let mut split = Split::new(1, 9).await;
    split.lose();
    let recovery = split.recover().await.unwrap();
    assert_eq!((recovery.survivors, recovery.silent_voters.len()), (6, 3));
    assert!(recovery.known_missing >= 5, "{recovery:?}");
    assert_eq!(recovery.salvage.last_job, Some(split.kept.cells.job));
    assert_eq!((recovery.salvage.arrays, recovery.salvage.unkept_count), (1, 0));
    split.assert_all_see(&split.kept).await;

    let Split { rig, ranks, tail, .. } = split;
    for lost in tail {
        let refusal = rig.node(ranks[5]).job(lost.cells.job).await.unwrap_err();
        assert!(refusal.kind == Gone && refusal.message.contains("recovered"), "{refusal}");
        let new = rig.create(&lost.name, &ranks[4..7]).await;
        assert!(new.number > lost.number && new.cells.job > lost.cells.job);
    }
    for at in rig.running() {
        for token in [&b"ann"[..], b"admin token"] {
            let refusal = rig.node(at).authenticate(Digest::of(token)).await.unwrap_err();
            assert_eq!(refusal.kind, Unauthenticated);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_takes_the_newest_log_and_fails_the_jobs_that_were_running() {
    for (ahead, behind) in [(3, 4), (4, 3)] {
        let mut rig = Rig::founded(2, 8).await;
        let ranks = rig.by_rank().await;
        rig.isolate(&[ranks[behind]]);
        let version = rig.create("sst", &ranks[..3]).await;
        let job = rig.node(ranks[7]).submit(creation("running", "sss")).await.unwrap();
        sleep(seconds(1)).await;
        rig.cut_power(0..8);
        rig.net.heal();
        rig.start_all(ranks[3..].iter().copied()).await;

        let node = rig.node(ranks[behind]);
        let recovery = node.recover(&node.plan_recovery().await.unwrap().silent_voters).await;
        let Recovery { source, salvage, .. } = recovery.unwrap();
        assert_eq!(source, rig.machines[ranks[ahead]].addr());
        assert_eq!((salvage.running_jobs, salvage.unkept), (vec![job.id], vec!["sst".into()]));
        assert_eq!(node.open("sst", None).await, Ok(version));
        assert!(matches!(node.job(job.id).await.unwrap().state, JobState::Failed { .. }));
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_is_refused_while_the_catalog_may_be_alive() {
    let mut rig = Rig::founded(3, 7).await;
    let (ranks, version) = (rig.by_rank().await, rig.create("sst", &[0, 1, 2]).await);
    let addresses: Vec<String> = ranks.iter().map(|&at| rig.machines[at].addr().into()).collect();
    let assert_refused = async |rig: &Rig, lost: &[String], why: &str| {
        let refusal = rig.node(ranks[6]).recover(lost).await.unwrap_err();
        assert!(refusal.kind == Conflict && refusal.message.contains(why), "{refusal}");
    };
    assert_refused(&rig, &addresses[..3], "is alive").await;

    // The node that is asked cannot reach three voters, but others can.
    rig.net.partition(&[&addresses[6]], &[&addresses[0], &addresses[1], &addresses[2]]);
    assert_refused(&rig, &addresses[..3], "is alive").await;
    rig.net.heal();

    // Three voters have restarted, and are waiting for the other two.
    rig.cut_power(0..7);
    rig.start_all(ranks[2..].iter().copied()).await;
    assert_refused(&rig, &addresses[..2], "voters answer").await;

    rig.crash(ranks[2]);
    assert_refused(&rig, &addresses[..2], "exactly those").await;
    assert_refused(&rig, &addresses[..4], "exactly those").await;

    rig.start_all(ranks[..3].iter().copied()).await;
    assert_eq!(rig.open(ranks[6], "sst").await, Ok(version));
    rig.node(ranks[6]).authenticate(Digest::of(b"admin token")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_answers_any_node_cannot_be_named_as_lost() {
    let mut rig = Rig::founded(9, 7).await;
    let ranks = rig.by_rank().await;
    let addresses: Vec<String> = ranks.iter().map(|&at| rig.machines[at].addr().into()).collect();
    // Of the two voters that will survive, only the first has this version.
    rig.isolate(&[ranks[4]]);
    let version = rig.create("sst", &ranks[..3]).await;
    sleep(seconds(1)).await;
    rig.cut_power(ranks[..3].iter().copied());
    rig.net.heal();

    rig.net.partition(&[&addresses[6]], &[&addresses[3]]);
    let refusal = rig.node(ranks[6]).recover(&addresses[..4]).await.unwrap_err();
    let why = format!("the voter at {} is not lost", addresses[3]);
    assert!(refusal.kind == Conflict && refusal.message.contains(&why), "{refusal}");

    rig.node(ranks[5]).recover(&addresses[..3]).await.unwrap();
    assert_eq!(rig.open(ranks[5], "sst").await, Ok(version));
}

#[tokio::test(start_paused = true)]
async fn old_voters_that_return_join_the_new_catalog_even_if_they_never_stopped() {
    for seed in 0..24 {
        let (mut split, kept_running) = (Split::new(seed, 8).await, seed % 2 == 0);
        let old = split.ranks[..3].to_vec();
        if kept_running {
            split.cut_off()
        } else {
            split.lose()
        }
        split.recover().await.unwrap();
        let node = split.rig.node(split.ranks[7]);
        until("it takes jobs", async || node.is_ready().await.ok().filter(|&it| it)).await;
        sleep(seconds(3)).await;
        let new = split.rig.create("sst", &split.ranks[5..]).await;
        if kept_running {
            split.rig.create("sst", &old).await;
        }
        if seed % 3 == 0 {
            split.rig.cut_power(0..8);
            split.rig.start_all(0..8).await;
        } else if !kept_running {
            split.rig.start_all(old.clone()).await;
        }
        split.rig.net.heal();
        split.rig.net.set_faults(NetFaults { delay: seconds(1) / 20, ..NetFaults::default() });
        sleep(seconds(15)).await;
        split.assert_all_see(&new).await;

        // Even by themselves, they never start the old catalog again.
        split.rig.cut_power(0..8);
        split.rig.start_all(old.clone()).await;
        sleep(seconds(30)).await;
        let opened = split.rig.node(old[0]).open("sst", None).await;
        assert!(opened.as_ref().ok().is_none_or(|version| *version == new), "{opened:?}");
        let files = split.rig.machines[old[0]].drive().files();
        assert!(files.iter().any(|(path, _)| path == "catalog/log.before-recovery"));
        split.rig.cut_power(0..8);
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_that_a_power_cut_interrupts_can_be_run_again() {
    let (mut repeated, mut finished) = (0, 0);
    for moment in 0..100 {
        // The delays are random, so the end of the recovery may come a little later.
        if moment >= 30 && finished > 0 {
            break;
        }
        let mut split = Split::new(5, 8).await;
        split.lose();
        sleep(seconds(6)).await;
        let node = split.rig.node(split.ranks[7]).clone();
        let plan = node.plan_recovery().await.unwrap();
        split.rig.net.set_faults(NetFaults { delay: seconds(1) / 10, ..NetFaults::default() });
        let started = tokio::time::Instant::now();
        node.plan_recovery().await.unwrap();
        let cut_at = started.elapsed() + seconds(moment) / 100;
        timeout(cut_at, node.recover(&plan.silent_voters)).await.ok();
        drop(node);
        split.rig.cut_power(0..8);
        split.rig.start_all(split.ranks[3..].iter().copied()).await;
        sleep(seconds(30)).await;
        match split.recover().await {
            Ok(_) => repeated += 1,
            Err(refusal) if refusal.message.contains("is alive") => finished += 1,
            Err(refusal) => panic!("at moment {moment}: {refusal}"),
        }
        split.rig.start_all(split.ranks[..3].iter().copied()).await;
        sleep(seconds(15)).await;
        split.assert_all_see(&split.kept).await;
        // Otherwise it would run on, and slow every later round.
        split.rig.cut_power(0..8);
    }
    assert!(repeated > 0 && finished > 0, "{repeated} were repeated, and {finished} had finished");
}

#[tokio::test(start_paused = true)]
async fn two_survivors_serve_reads_through_a_restart_and_take_jobs_once_there_are_five() {
    let mut split = Split::new(6, 5).await;
    split.lose();
    split.recover().await.unwrap();
    for &at in &split.ranks[3..] {
        split.rig.cut_power([at]);
        split.rig.start_all([at]).await;
        assert_eq!(split.rig.open(at, "sst").await.as_ref(), Ok(&split.kept));
        sleep(seconds(3)).await;
    }
    // If both restart at once, nothing tells them from two old disks of a larger cluster.
    split.rig.cut_power(0..5);
    split.rig.start_all(split.ranks[3..].iter().copied()).await;
    sleep(seconds(30)).await;
    let waiting = split.rig.node(split.ranks[3]).status().await.unwrap_err();
    assert!(waiting.message.contains("run `halocline recover` again"), "{waiting}");
    split.recover().await.unwrap();
    let Split { mut rig, ranks, kept, .. } = split;
    assert_eq!(rig.open(ranks[3], "sst").await, Ok(kept));
    let refusal = rig.node(ranks[3]).submit(creation("early", "sss")).await.unwrap_err();
    assert!(refusal.message.contains("once it has 5 nodes"), "{refusal}");

    ranks[..3].iter().for_each(|&at| rig.erase(at));
    rig.start_all(ranks[..3].iter().copied()).await;
    rig.healthy().await;
    rig.create("sss", &ranks[..3]).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_deletes_nothing_until_it_has_listed_its_shards_and_then_keeps_what_is_needed() {
    let mut split = Split::new(7, 9).await;
    split.lose();
    split.recover().await.unwrap();
    split.rig.healthy().await;
    sleep(seconds(3)).await;
    // It stands for a node that a lost entry had moved a shard to.
    let node = split.rig.node(split.ranks[8]);
    let (moved, lost) = (split.kept.cells.shard(0), split.tail[0].cells.shard(0));
    let inquiry = Inquiry { jobs: [moved.stage.job, lost.stage.job].into(), since: None };
    assert!(node.holdings(inquiry.clone()).await.unwrap().next_job <= moved.stage.job);

    node.give_inventory([moved, lost].into()).await.unwrap();
    let holdings = node.holdings(inquiry.clone()).await.unwrap();
    assert!(holdings.next_job > lost.stage.job && holdings.reusable.contains_key(&lost.stage.job));
    let [set] = &holdings.sets[..] else { panic!("{holdings:?}") };
    assert!(set.shards[0].0 == moved && set.replica_state != ReplicaState::Settled);
    let placement = node.locate(moved.stage, None).await.unwrap().placement;
    assert!(placement.nodes().contains(node.me()));
}

#[tokio::test(start_paused = true)]
async fn a_restore_of_disks_that_were_rolled_back_unnoticed_ends_every_token_and_reuses_no_number()
{
    let mut rig = Rig::founded(8, 5).await;
    rig.add_user("ann", false).await.unwrap();
    let backup = Vec::from_iter(rig.machines.iter().map(|machine| machine.drive().snapshot()));
    let lost = rig.create("sst", &[0, 1, 2]).await;
    rig.cut_power(0..5);
    rig.machines.iter().zip(backup).for_each(|(machine, image)| machine.drive().roll_back(image));
    rig.start_all(0..5).await;
    rig.healthy().await;
    rig.node(4).authenticate(Digest::of(b"ann")).await.unwrap();

    assert_eq!(rig.node(1).end_restore().await.unwrap_err().kind, Conflict);
    rig.cut_power(0..5);
    (0..5).for_each(|at| rig.leave(at, Notice::Restored));
    rig.start_all(0..5).await;
    rig.node(1).end_restore().await.unwrap();
    assert_eq!(rig.node(4).tokens().await, Ok(Vec::new()));
    assert!(rig.node(3).authenticate(Digest::of(b"ann")).await.is_err());
    rig.healthy().await;
    let new = rig.create("sst", &[0, 1, 2]).await;
    assert!(new.number > lost.number && new.cells.job > lost.cells.job);
}
