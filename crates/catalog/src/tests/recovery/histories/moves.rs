//! Clusters that are sealed, copied to other machines and resumed, and old machines that start again.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::future::BoxFuture;
use halocline_core::{
    Digest,
    ErrorKind::{Conflict, Full, Unauthenticated, Unavailable},
    Result,
};
use halocline_platform::{
    Channel, Inflow, Network,
    sim::{DiskFaults, NetFaults},
};
use tokio::time::{sleep, timeout};

use crate::{
    Attendance, JobState, Notice, Stats, Verdict,
    tests::{
        fixtures::{commit, committed, creation, user},
        rig::{Rig, seconds},
    },
};

const OLD: Range<usize> = 0..5;
const NEW: Range<usize> = 5..10;

impl Rig {
    /// Stops a node, and copies its folder to a machine that is not running.
    fn copy_folder(&mut self, from: usize, to: usize) {
        self.cut_power([from, to]);
        self.machines[to].drive().roll_back(self.machines[from].drive().snapshot());
        self.leave(to, Notice::Copied);
    }

    fn copy_site(&mut self, from: Range<usize>, to: Range<usize>) {
        from.zip(to).for_each(|(from, to)| self.copy_folder(from, to));
    }

    async fn start_site(&mut self, site: Range<usize>) {
        let seeds = self.machines[site.clone()].iter().take(2);
        self.config.seeds = seeds.map(|it| it.addr().into()).collect();
        self.start_all(site).await;
        sleep(seconds(1)).await;
    }

    /// Does all of a move but the resuming.
    async fn seal_and_copy(&mut self, from: Range<usize>, to: Range<usize>) {
        self.node(from.start).seal().await.unwrap();
        self.copy_site(from, to.clone());
        self.start_site(to).await;
    }

    async fn assert_sealed(&self, nodes: Range<usize>) {
        sleep(seconds(30)).await;
        for node in nodes.map(|at| self.node(at)) {
            let refusals = [
                node.open("sst", None).await.unwrap_err(),
                node.authenticate(self.config.admin_token_hash).await.unwrap_err(),
                node.submit(creation("late", "night")).await.unwrap_err(),
            ];
            for refusal in refusals {
                assert!(refusal.message.contains("sealed for a move"), "{refusal}");
            }
        }
    }

    fn slow_down(&self) {
        self.net.set_faults(NetFaults { delay: seconds(1) / 10, ..NetFaults::default() });
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_keeps_tokens_jobs_and_numbers_and_the_old_machines_serve_nothing() {
    let (mut rig, mut sst) = Rig::with_spares(30, 5).await;
    let admin = rig.config.admin_token_hash;
    for (name, old, new) in [("ann", OLD, NEW), ("bob", NEW, OLD)] {
        let (token, first) = (Digest::of(name.as_bytes()), new.start);
        rig.node(old.start).add_token(token, user(name), admin).await.unwrap();
        let job = rig.node(old.start).submit(creation(name, "sst")).await.unwrap();
        rig.seal_and_copy(old.clone(), new.clone()).await;
        rig.assert_sealed(new.clone()).await;
        let resumed = rig.node(first + 3).resume(false).await;
        assert_eq!(resumed, Ok(Attendance { present: 5, absent: Vec::new() }));

        rig.healthy().await;
        let node = rig.node(first);
        assert_eq!(node.open("sst", None).await.as_ref(), Ok(&sst));
        node.authenticate(token).await.unwrap();
        node.revoke_tokens([token].into(), admin).await.unwrap();
        let (job, outcome) = (
            node.claim(job.id).await.unwrap(),
            commit([rig.receipts(&[first, first + 1, first + 2])]),
        );
        let next =
            committed(node.finish(job.id, job.fence, outcome, Stats::default()).await.unwrap());
        assert_eq!(next.number, sst.number + 1);
        sst = next;

        // After a power cut the old machines start first. They then hear the new ones, two of which
        // stay down and leave their places free.
        rig.cut_power(new.clone());
        rig.start_all(old.clone()).await;
        rig.assert_sealed(old.clone()).await;
        rig.start_all(first..first + 3).await;
        rig.assert_sealed(old.clone()).await;
        rig.start_all(first + 3..new.end).await;
        rig.cut_power(old);
        assert_eq!(rig.healthy().await.nodes.len(), 5);
        assert_eq!(rig.open(first, "sst").await.as_ref(), Ok(&sst));
        assert_eq!(rig.node(first).authenticate(token).await.unwrap_err().kind, Unauthenticated);
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_that_is_given_up_never_stops_the_cluster_in_use() {
    let (mut rig, _) = Rig::with_spares(31, 5).await;
    rig.seal_and_copy(OLD, NEW).await;
    rig.start_site(OLD).await;
    rig.node(0).resume(false).await.unwrap();
    rig.healthy_among(OLD).await;
    let sst = rig.create("sst", &[0, 1, 2]).await;

    let refusal = rig.node(5).resume(true).await.unwrap_err();
    assert!(refusal.kind == Conflict && refusal.message.contains("resumed already"), "{refusal}");
    for at in OLD {
        rig.crash(at);
        sleep(seconds(5)).await;
        rig.start_all([at]).await;
        rig.healthy_among(OLD).await;
        assert_eq!(rig.open(at, "sst").await.as_ref(), Ok(&sst));
    }
    rig.assert_sealed(NEW).await;
}

#[tokio::test(start_paused = true)]
async fn neither_of_two_running_sites_that_have_met_is_resumed() {
    let (mut rig, sst) = Rig::with_spares(35, 5).await;
    rig.seal_and_copy(OLD, NEW).await;
    rig.start_site(OLD).await;
    for at in [5, 0] {
        let refusal = rig.node(at).resume(true).await.unwrap_err();
        assert!(refusal.message.contains("copies of one folder"), "{refusal}");
    }
    rig.cut_power(OLD);
    rig.node(5).resume(false).await.unwrap();
    assert_eq!(rig.open(9, "sst").await, Ok(sst));
}

#[tokio::test(start_paused = true)]
async fn sites_that_were_both_resumed_out_of_each_others_hearing_never_mix() {
    let (mut rig, _) = Rig::with_spares(36, 5).await;
    rig.seal_and_copy(OLD, NEW).await;
    rig.node(5).resume(false).await.unwrap();
    rig.isolate(&Vec::from_iter(OLD));
    // The old machines are even given new ones as their seeds.
    rig.start_all(OLD).await;
    rig.node(0).resume(false).await.unwrap();
    let mut versions = Vec::new();
    for (site, name) in [(OLD, "old"), (NEW, "new")] {
        rig.healthy_among(site.clone()).await;
        versions.push(rig.create(name, &Vec::from_iter(site.take(3))).await);
    }
    rig.net.heal();
    rig.cut_power(OLD);
    rig.start_all(OLD).await;
    sleep(seconds(30)).await;
    for (site, version) in [OLD, NEW].into_iter().zip(versions) {
        rig.healthy_among(site.clone()).await;
        for at in site {
            let found = [rig.open(at, "old").await, rig.open(at, "new").await];
            assert_eq!(Vec::from_iter(found.iter().flatten()), [&version]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn two_voters_that_miss_the_seal_or_the_resumption_join_later() {
    for (misses_seal, site) in [(true, OLD), (true, NEW), (false, OLD), (false, NEW)] {
        let (mut rig, _) = Rig::with_spares(37, 5).await;
        sleep(seconds(3)).await;
        let absent = Vec::from_iter((3..5).map(|at| rig.machines[at].addr().to_owned()));
        rig.cut_power((3..5).filter(|_| misses_seal));
        let sealed = rig.node(0).seal().await.unwrap();
        assert_eq!(sealed.absent, if misses_seal { &absent[..] } else { &[] });
        rig.copy_site(OLD, NEW);
        let first = site.start;
        rig.start_site(first..first + 2).await;
        assert_eq!(rig.node(first).resume(true).await.unwrap_err().kind, Unavailable);
        rig.start_all([first + 2]).await;
        sleep(seconds(1)).await;
        assert_eq!(rig.node(first).resume(false).await, Ok(Attendance { present: 3, absent }));
        rig.until_ready(first).await;
        let sst = rig.create("sst", &[first, first + 1, first + 2]).await;

        rig.start_all(first + 3..site.end).await;
        assert_eq!(rig.healthy().await.nodes.len(), 5);
        assert_eq!(rig.open(first + 4, "sst").await, Ok(sst));
        if site == NEW {
            rig.cut_power(NEW);
            rig.start_site(2..5).await;
            rig.assert_sealed(2..5).await;
        }
        rig.cut_power(0..10);
    }
}

#[tokio::test(start_paused = true)]
async fn an_interrupted_seal_stops_every_node_or_none_and_loses_no_commit() {
    let mut outcomes = [0, 0];
    for moment in 0..20 {
        let (mut rig, _) = Rig::with_spares(100 + moment, 5).await;
        let ranks = rig.by_rank().await;
        let (node, outcome) = (rig.node(ranks[2]).clone(), commit([rig.receipts(&[0, 1, 2])]));
        let job = node.submit(creation("racing", "heat")).await.unwrap();
        rig.slow_down();
        let limit = seconds(moment) / 25;
        let finish = node.finish(job.id, job.fence, outcome, Stats::default());
        let (_, verdict) =
            tokio::join!(biased; timeout(limit, rig.node(ranks[1]).seal()), timeout(limit, finish));
        drop(node);
        // Either every node fails, or the leader and the node that has the command.
        let failing = &ranks[..if moment % 2 == 0 { 5 } else { 2 }];
        rig.cut_power(failing.iter().copied());
        sleep(seconds(5)).await;
        rig.start_all(failing.iter().copied()).await;
        sleep(seconds(20)).await;
        let is_sealed = !rig.is_serving(0).await;
        outcomes[usize::from(is_sealed)] += 1;
        if is_sealed {
            rig.assert_sealed(OLD).await;
        } else {
            rig.healthy().await;
        }

        rig.seal_and_copy(OLD, NEW).await;
        rig.node(5).resume(false).await.unwrap();
        match verdict {
            Ok(Ok(verdict @ Verdict::Ended(_))) => {
                assert_eq!(rig.open(6, "heat").await, Ok(committed(verdict)))
            }
            _ => assert!(!matches!(
                rig.node(6).job(job.id).await.unwrap().state,
                JobState::Failed { .. }
            )),
        }
        rig.cut_power(NEW);
    }
    assert!(outcomes.iter().all(|&count| count > 0), "{outcomes:?}");
}

#[tokio::test(start_paused = true)]
async fn an_interrupted_resumption_can_be_run_again_without_the_node_that_began_it() {
    for moment in 0..30 {
        let (mut rig, sst) = Rig::with_spares(38, 5).await;
        rig.seal_and_copy(OLD, NEW).await;
        rig.slow_down();
        timeout(seconds(moment) / 15, rig.node(9).resume(false)).await.ok();
        rig.cut_power(NEW);
        rig.start_site(5..9).await;
        rig.node(6).resume(false).await.unwrap_or_else(|error| panic!("at {moment}: {error}"));
        rig.start_all([9]).await;
        assert_eq!(rig.healthy().await.nodes.len(), 5);
        assert_eq!(rig.open(9, "sst").await, Ok(sst));
        rig.cut_power(NEW);
    }
}

#[tokio::test(start_paused = true)]
async fn commands_that_run_at_once_or_twice_have_one_effect() {
    for seed in 60..66 {
        let (rig, _) = Rig::with_spares(seed, 0).await;
        assert_eq!(rig.node(0).resume(false).await.unwrap_err().kind, Conflict);
        rig.slow_down();
        let sealed = tokio::join!(biased; rig.node(0).seal(), rig.node(1).seal());
        assert_eq!((sealed.0.unwrap().present, sealed.1.unwrap().present), (5, 5));
        assert_eq!(rig.node(0).plan_recovery().await.unwrap_err().kind, Conflict);
        let resumed = tokio::join!(biased; rig.node(2).resume(false), rig.node(3).resume(false));
        resumed.0.or(resumed.1).unwrap();
        assert_eq!(rig.node(4).resume(false).await.unwrap().present, 5);
        rig.healthy().await;
        assert_eq!(rig.create("sst", &[0, 1, 2]).await.number, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_is_rolled_back_to_the_seal_catches_up() {
    let (mut rig, _) = Rig::with_spares(39, 5).await;
    rig.seal_and_copy(OLD, NEW).await;
    rig.node(5).resume(false).await.unwrap();
    rig.healthy().await;
    let sst = rig.create("sst", &[5, 6, 7]).await;
    rig.copy_site(3..5, 8..10);
    rig.start_all(8..10).await;
    rig.healthy().await;
    assert_eq!(rig.open(9, "sst").await, Ok(sst));
}

#[tokio::test(start_paused = true)]
async fn sealed_folders_serve_as_a_backup_even_without_most_voters() {
    for kept in [5, 2] {
        let (mut rig, sst) = Rig::with_spares(45, 5).await;
        rig.seal_and_copy(OLD, 5..5 + kept).await;
        rig.cut_power(OLD);
        let node = rig.node(5);
        match node.plan_recovery().await {
            Ok(plan) => drop(node.recover(&plan.silent_voters).await.unwrap()),
            Err(_) => node.end_restore().await.unwrap(),
        }
        assert_eq!((rig.open(6, "sst").await, node.tokens().await), (Ok(sst), Ok(Vec::new())));
        rig.cut_power(NEW);
    }
}

#[tokio::test(start_paused = true)]
async fn a_sealed_folder_with_a_later_log_is_neither_resumed_nor_restored() {
    let (mut rig, _) = Rig::with_spares(46, 0).await;
    rig.node(0).seal().await.unwrap();
    rig.cut_power(OLD);
    let identity = |rig: &Rig, at: usize| {
        let file = rig.machines[at]
            .boot()
            .disk
            .open("catalog/identity", halocline_platform::Access::Write);
        file.unwrap()
    };
    let read = |at| {
        let file = identity(&rig, at);
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(&mut bytes, 0).map(|()| bytes).unwrap()
    };
    let sealed = Vec::from_iter(OLD.map(read));
    rig.cut_power(OLD);
    rig.start_site(OLD).await;
    rig.node(0).resume(false).await.unwrap();
    rig.cut_power(OLD);
    for (at, bytes) in sealed.iter().enumerate() {
        let file = identity(&rig, at);
        file.resize(0).and(file.write_at(bytes, 0)).and(file.sync()).unwrap();
    }
    rig.cut_power(OLD);
    rig.start_site(OLD).await;
    let refusals = [rig.node(0).resume(true).await.map(drop), rig.node(0).end_restore().await];
    for refusal in refusals.map(Result::unwrap_err) {
        assert!(refusal.message.contains("from another time"), "{refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn voters_with_full_disks_refuse_a_seal_and_go_on_serving() {
    let (rig, sst) = Rig::with_spares(47, 0).await;
    for machine in &rig.machines {
        machine.drive().set_faults(DiskFaults { capacity: Some(1), ..DiskFaults::default() });
    }
    sleep(seconds(5)).await;
    assert_eq!(rig.node(0).seal().await.unwrap_err().kind, Full);
    assert_eq!(rig.open(1, "sst").await, Ok(sst));
}

#[tokio::test(start_paused = true)]
async fn the_leader_refuses_a_second_node_with_one_id() {
    for rank in [0, 1] {
        let (mut rig, sst) = Rig::with_spares(32, 1).await;
        let old = rig.by_rank().await[rank];
        sleep(seconds(3)).await;
        rig.copy_folder(old, 5);
        rig.start_all([5]).await;
        rig.healthy().await;
        let before = rig.receipts(&[5]);
        rig.start_all([old]).await;
        let refusal = timeout(seconds(5), rig.node(old).refused()).await.expect("it ran on");
        assert!(refusal.message.contains("is running at"), "{refusal}");
        rig.crash(old);
        rig.healthy().await;
        assert_eq!((rig.receipts(&[5]), rig.open(5, "sst").await), (before, Ok(sst)));
        rig.cut_power(0..6);
    }
}

#[tokio::test(start_paused = true)]
async fn moved_voters_find_each_other_through_seeds_that_are_not_voters() {
    for is_sealed in [true, false] {
        let mut rig = Rig::new(33, 28);
        rig.start_all(0..14).await;
        let ranks = rig.by_rank().await;
        sleep(seconds(3)).await;
        if is_sealed {
            rig.node(ranks[11]).seal().await.unwrap();
        }
        rig.copy_site(0..14, 14..28);
        (14..28).filter(|_| !is_sealed).for_each(|at| rig.leave(at, Notice::Restored));
        rig.config.seeds = vec![rig.machines[14 + ranks[13]].addr().into()];
        rig.start_all(14..28).await;
        sleep(seconds(1)).await;
        let node = rig.node(14 + ranks[12]);
        if is_sealed {
            node.resume(false).await.unwrap();
        } else {
            node.end_restore().await.unwrap();
        }
        assert_eq!(rig.healthy().await.nodes.len(), 14);
        rig.cut_power(0..28);
    }
}

#[tokio::test(start_paused = true)]
async fn some_machines_move_while_others_stay_and_three_early_copies_need_leave() {
    let mut rig = Rig::new(48, 14);
    rig.start_all(0..8).await;
    let ranks = rig.by_rank().await;
    sleep(seconds(3)).await;
    // Three folders are copied before the seal, and those of three voters after it.
    for (&from, to) in ranks[5..].iter().zip(8..11) {
        rig.copy_folder(from, to);
        rig.start_all([from]).await;
    }
    rig.healthy().await;
    rig.node(0).seal().await.unwrap();
    rig.cut_power(ranks[5..].iter().copied());
    ranks[..3].iter().zip(11..14).for_each(|(&from, to)| rig.copy_folder(from, to));
    rig.config.seeds = vec![rig.machines[ranks[3]].addr().into()];
    rig.start_all(8..14).await;
    sleep(seconds(5)).await;
    assert!(rig.node(8).resume(true).await.unwrap_err().message.contains("send the command"));
    let refusal = rig.node(11).resume(false).await.unwrap_err();
    assert!(refusal.message.contains("--allow-absent"), "{refusal}");
    rig.node(11).resume(true).await.unwrap();
    assert_eq!(rig.healthy().await.nodes.len(), 8);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_missed_an_abandoned_move_joins_the_next() {
    let (mut rig, _) = Rig::with_spares(60, 5).await;
    rig.node(0).seal().await.unwrap();
    rig.cut_power([4]);
    rig.node(0).resume(false).await.unwrap();
    sleep(seconds(5)).await;
    rig.node(0).seal().await.unwrap();
    rig.cut_power(0..5);
    for at in 0..5 {
        rig.machines[5 + at].drive().roll_back(rig.machines[at].drive().snapshot());
        rig.leave(5 + at, Notice::Copied);
    }
    rig.config.seeds = rig.machines[5..7].iter().map(|it| it.addr().into()).collect();
    rig.start_all(5..10).await;
    sleep(seconds(5)).await;
    rig.node(5).resume(false).await.unwrap();
    assert_eq!(rig.healthy().await.nodes.len(), 5);
}

#[tokio::test(start_paused = true)]
async fn a_twin_that_keeps_the_advertised_address_is_refused() {
    let (mut rig, _) = Rig::with_spares(61, 3).await;
    sleep(seconds(3)).await;
    let registration = rig.receipts(&[4]);
    // The first is a copied folder, the second a cloned disk, and the third is empty.
    (5..7).for_each(|at| rig.machines[at].drive().roll_back(rig.machines[4].drive().snapshot()));
    rig.leave(5, Notice::Copied);
    for at in 5..8 {
        let (machine, advertise) = (&rig.machines[at], rig.machines[4].addr().into());
        let config = crate::Config { advertise, ..rig.config.clone() };
        let node = crate::Catalog::start(machine.boot(), config).await.unwrap();
        let refusal = timeout(seconds(60), node.refused()).await.unwrap();
        assert!(refusal.message.contains("--advertise"), "{refusal}");
        machine.power_cut();
        sleep(seconds(5)).await;
        assert!(rig.receipts(&[4]) == registration, "machine {at} has displaced it");
    }
    rig.healthy().await;
}

#[tokio::test(start_paused = true)]
async fn a_twin_that_has_been_refused_helps_no_minority_elect_a_leader() {
    for (is_copy, keeps_address) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut rig, _) = Rig::with_spares(63, 1).await;
        sleep(seconds(3)).await;
        let ranks = rig.by_rank().await;
        let (original, rack) = (ranks[1], [ranks[3], ranks[4], 5]);
        let twin = rig.machines[5].clone();
        twin.drive().roll_back(rig.machines[original].drive().snapshot());
        if is_copy {
            rig.leave(5, Notice::Copied);
        }
        let advertise = rig.machines[if keeps_address { original } else { 5 }].addr().into();
        let config = crate::Config { advertise, ..rig.config.clone() };
        let start = async || {
            let node = crate::Catalog::start(twin.boot(), config.clone()).await?;
            twin.serve(Arc::new(node.clone()));
            Result::Ok(node)
        };
        let refusal = match start().await {
            Ok(node) => timeout(seconds(60), node.refused()).await.unwrap(),
            Err(refusal) => refusal,
        };
        assert_eq!(refusal.kind, Conflict, "{refusal}");
        twin.power_cut();

        rig.isolate(&rack);
        let node = start().await.unwrap();
        sleep(seconds(40)).await;
        let leads = node.leads() || rack[..2].iter().any(|&at| rig.node(at).leads());
        assert!(!leads, "copy: {is_copy}, same address: {keeps_address}");

        // It may still take the original's place.
        rig.crash(original);
        rig.net.heal();
        if !keeps_address {
            let has_joined = async || node.directives().borrow().as_ref().map(drop);
            crate::tests::rig::until("it has joined", has_joined).await;
        }
    }
}

impl Rig {
    fn clone_disk(&self, from: usize, to: usize) {
        self.machines[to].drive().roll_back(self.machines[from].drive().snapshot());
    }

    /// Cuts some nodes off, and says whether they have a leader after a while.
    async fn lead_apart(&self, side: &[usize]) -> bool {
        self.isolate(side);
        sleep(seconds(40)).await;
        let answers = side.iter().map(|&at| self.node(at).clock_ms());
        futures::future::join_all(answers).await.iter().any(Result::is_ok)
    }
}

#[tokio::test(start_paused = true)]
async fn clones_that_first_start_during_a_cut_help_no_minority_elect_a_leader() {
    for clones in 1..=3 {
        let (mut rig, _) = Rig::with_spares(65, clones).await;
        sleep(seconds(3)).await;
        let ranks = rig.by_rank().await;
        let side = Vec::from_iter(ranks[3..].iter().copied().chain(5..5 + clones));
        (0..clones).for_each(|at| rig.clone_disk(ranks[at], 5 + at));
        rig.isolate(&side);
        rig.start_all(5..5 + clones).await;
        assert!(!rig.lead_apart(&side).await, "{clones} clones");
    }
}

#[tokio::test(start_paused = true)]
async fn a_clone_of_a_disk_that_recorded_no_home_helps_no_minority_elect_a_leader() {
    use crate::{
        files,
        link::{IDENTITY, Identity},
    };
    let (mut rig, _) = Rig::with_spares(65, 1).await;
    sleep(seconds(30)).await;
    let ranks = rig.by_rank().await;
    let side = [ranks[3], ranks[4], 5];
    rig.clone_disk(ranks[0], 5);
    let disk = rig.machines[5].boot().disk;
    let identity: Identity = files::load(&*disk, IDENTITY).unwrap().unwrap();
    files::save(&*disk, IDENTITY, crate::FORMAT, &Identity { home: None, ..identity }).unwrap();
    rig.isolate(&side);
    for start in 0..2 {
        rig.crash(5);
        rig.start_all([5]).await;
        assert!(!rig.lead_apart(&side).await, "start {start}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_original_whose_place_was_taken_while_it_was_cut_off_helps_elect_no_leader() {
    // The two voters beside it may have restarted, and so have applied none of their logs.
    for (rank, do_restart) in [(0, false), (1, false), (1, true)] {
        let (mut rig, _) = Rig::with_spares(66, 1).await;
        sleep(seconds(3)).await;
        let mut others = rig.by_rank().await;
        let original = others.remove(rank);
        rig.clone_disk(original, 5);
        rig.isolate(&[original]);
        rig.start_all([5]).await;
        rig.healthy_among(others.iter().copied().chain([5])).await;

        let side = [original, others[2], others[3]];
        rig.net.heal();
        rig.isolate(&side);
        if do_restart {
            rig.cut_power(side);
            rig.start_all(side).await;
        }
        assert!(!rig.lead_apart(&side).await, "rank {rank}, restarted: {do_restart}");

        // It takes its place back once the other has stopped.
        rig.crash(5);
        rig.net.heal();
        rig.healthy().await;
    }
}

#[tokio::test(start_paused = true)]
async fn voters_that_all_change_machines_wait_until_they_change_back_or_are_marked() {
    let machine = |name: &str| Some(Digest::of(name.as_bytes()));
    let mut rig = Rig::founded(67, 5).await;
    let restart_on = async |rig: &mut Rig, machine| {
        rig.cut_power(0..5);
        rig.config.machine = machine;
        rig.start_all(0..5).await;
        sleep(seconds(30)).await;
        rig.node(0).status().await.map(drop)
    };
    restart_on(&mut rig, machine("old")).await.unwrap();
    for other in [machine("new"), machine("new"), None] {
        let refusal = restart_on(&mut rig, other).await.unwrap_err();
        assert!(refusal.message.contains("`moved`"), "{refusal}");
    }
    restart_on(&mut rig, machine("old")).await.unwrap();
    (0..3).for_each(|at| rig.leave(at, Notice::Moved));
    restart_on(&mut rig, machine("new")).await.unwrap();
    restart_on(&mut rig, machine("new")).await.unwrap();
    rig.healthy().await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_has_joined_has_no_hold_after_a_power_cut() {
    let mut rig = Rig::founded(64, 5).await;
    sleep(seconds(3)).await;
    (3..5).for_each(|at| rig.copy_folder(at, at));
    rig.start_all(3..5).await;
    rig.healthy().await;
    rig.cut_power(0..5);
    rig.start_all(1..5).await;
    sleep(seconds(30)).await;
    rig.node(1).status().await.unwrap();
}

/// A real node's calls to the address that it advertises never leave it.
struct Loopback {
    network: Arc<dyn Network>,
    advertised: String,
    own: String,
}

impl Network for Loopback {
    fn call(
        &self,
        addr: &str,
        channel: Channel,
        request: Bytes,
    ) -> BoxFuture<'static, Result<Bytes>> {
        self.network.call(if addr == self.advertised { &self.own } else { addr }, channel, request)
    }

    fn inflows(&self) -> BTreeMap<String, Inflow> {
        self.network.inflows()
    }
}

#[tokio::test(start_paused = true)]
async fn a_twin_of_the_leader_is_refused() {
    let (mut rig, _) = Rig::with_spares(61, 1).await;
    sleep(seconds(3)).await;
    let leader = rig.by_rank().await[0];
    let (registration, addr) = (rig.receipts(&[leader]), rig.machines[leader].addr().to_owned());
    for is_copy in [false, true] {
        rig.machines[5].drive().roll_back(rig.machines[leader].drive().snapshot());
        if is_copy {
            rig.leave(5, Notice::Copied);
        }
        let mut platform = rig.machines[5].boot();
        let (advertised, own) = (addr.clone(), rig.machines[5].addr().into());
        platform.network = Arc::new(Loopback { network: platform.network, advertised, own });
        let config = crate::Config { advertise: addr.clone(), ..rig.config.clone() };
        let node = crate::Catalog::start(platform, config).await.unwrap();
        rig.machines[5].serve(Arc::new(node.clone()));
        let refusal = timeout(seconds(60), node.refused()).await.unwrap();
        assert!(refusal.message.contains("--advertise"), "{refusal}");
        rig.machines[5].power_cut();
        assert_eq!(rig.by_rank().await[0], leader);
        assert!(rig.receipts(&[leader]) == registration);
    }
}

#[tokio::test(start_paused = true)]
async fn running_jobs_get_a_nodes_new_address_and_locate_their_nodes_afresh() {
    let (mut rig, _) = Rig::with_spares(62, 1).await;
    let placed = |node: &crate::Catalog| {
        crate::Input::Fresh([(0, [node.me().clone()])].into_iter().collect())
    };
    let submission = crate::Submission { input: placed(rig.node(4)), ..creation("r", "new") };
    let before = rig.node(0).submit(submission).await.unwrap();
    rig.copy_folder(4, 5);
    rig.start_all([5]).await;
    rig.healthy().await;
    let after = rig.node(1).job(before.id).await.unwrap();
    assert_eq!(after.submission.input, placed(rig.node(5)));
    assert!(after.fence > before.fence && after.attempts == before.attempts);
}
