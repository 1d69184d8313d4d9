use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use halocline_core::{DType, Digest, ErrorKind, Layout, Schema, dataset};
use halocline_platform::sim::NetFaults;
use tokio::time::sleep;

use super::{
    fixtures::{commit, committed, creation, user},
    rig::{Rig, seconds, until},
};
use crate::{Act, Publication, ReplicaState, Stats, Submission, Verdict};

#[tokio::test(start_paused = true)]
async fn a_call_outlasts_a_leader_that_is_killed_or_falls_silent() {
    for seed in 0..20 {
        let mut rig = Rig::founded(seed, 8).await;
        let ranks = rig.by_rank().await;
        rig.net.set_faults(NetFaults { hang: 1.0, ..NetFaults::default() });
        if seed % 2 == 0 {
            rig.crash(ranks[0])
        } else {
            rig.isolate(&ranks[..1])
        }
        assert_eq!(rig.create("sst", &ranks[5..]).await.number, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_happens_once_wherever_the_leader_dies_around_it() {
    for point in ["catalog.before_commit", "catalog.after_commit"] {
        let rig = Rig::founded(1, 8).await;
        let ranks = rig.by_rank().await;
        let (leader, fired) = (rig.machines[ranks[0]].clone(), Arc::new(AtomicBool::new(false)));
        let firing = fired.clone();
        rig.machines[ranks[0]].on_reached(move |step| {
            if step == point {
                firing.store(true, Relaxed);
                leader.power_cut();
            }
        });
        let version = rig.create("sst", &ranks[5..]).await;
        assert!(fired.load(Relaxed));
        assert_eq!(rig.node(ranks[5]).versions("sst", 0).await.unwrap().versions, [version]);
    }
}

#[tokio::test(start_paused = true)]
async fn lost_voters_are_replaced_and_give_up_their_logs_on_return() {
    let mut rig = Rig::founded(2, 9).await;
    let ranks = rig.by_rank().await;
    let version = rig.create("sst", &ranks[6..]).await;
    for pair in ranks[..4].chunks(2) {
        rig.cut_power(pair.iter().copied());
        rig.healthy().await;
    }
    assert_eq!(rig.open(ranks[8], "sst").await.unwrap(), version);

    rig.start_all(ranks[..4].iter().copied()).await;
    let logs = || (0..9).filter_map(|at| rig.log_bytes(at)).count();
    until("only voters have logs", async || (logs() == 5).then_some(())).await;
    rig.healthy().await;
}

#[tokio::test(start_paused = true)]
async fn a_silent_coordinator_loses_its_job_and_is_fenced() {
    let rig = Rig::founded(3, 6).await;
    let first = rig.by_rank().await[5];
    let job = rig.node(first).submit(creation("r", "sst")).await.unwrap();
    rig.isolate(&[first]);
    let fence_at =
        |at: usize| rig.node(at).directives().borrow().as_ref()?.jobs.get(&job.id).copied();
    let fence =
        until("a takeover", async || (0..6).filter(|&at| at != first).find_map(fence_at)).await;
    assert_eq!(fence, job.fence + 1);

    rig.net.heal();
    let outcome = commit([rig.receipts(&[0, 1, 2])]);
    let verdict = rig.node(first).finish(job.id, job.fence, outcome, Stats::default()).await;
    assert_eq!(verdict.unwrap(), Verdict::Fenced);
}

#[tokio::test(start_paused = true)]
async fn a_long_silent_replica_is_replaced_and_registers_again_on_return() {
    let rig = Rig::founded(4, 6).await;
    let version = rig.create("sst", &[0, 1, 2]).await;
    let before = rig.receipts(&[2]);
    rig.isolate(&[2]);
    sleep(rig.config.dead_after - seconds(5)).await;
    assert_eq!(rig.node(0).members().len(), 6);
    until("retirement", async || (rig.node(0).members().len() == 5).then_some(())).await;
    let replicas = rig.node(0).locate(version.cells, None).await.unwrap().placement.replicas(0);
    assert_eq!((replicas.len(), &replicas[3]), (4, rig.node(2).me()));

    rig.net.heal();
    until("a new incarnation", async || (rig.receipts(&[2]) != before).then_some(())).await;
    assert_eq!(
        rig.node(2).holdings(<_>::default()).await.unwrap().sets[0].replica_state,
        ReplicaState::Filling
    );
}

#[tokio::test(start_paused = true)]
async fn a_leader_without_a_quorum_retires_nobody() {
    let rig = Rig::founded(5, 5).await;
    let (ranks, before) = (rig.by_rank().await, rig.receipts(&[0, 1, 2, 3, 4]));
    rig.isolate(&ranks[..1]);
    rig.isolate(&ranks[1..3]);
    sleep(2 * rig.config.dead_after).await;
    rig.net.heal();
    rig.healthy().await;
    sleep(seconds(5)).await;
    assert_eq!(rig.receipts(&[0, 1, 2, 3, 4]), before);
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_cites_a_silent_node_is_refused() {
    let mut rig = Rig::founded(1, 8).await;
    let ranks = rig.by_rank().await;
    let (catalog, receipts) = (rig.node(ranks[0]).clone(), rig.receipts(&ranks[5..]));
    let job = catalog.submit(creation("a", "sst")).await.unwrap();
    rig.crash(ranks[7]);
    until("a silence", async || (!catalog.hears(receipts[2].node)).then_some(())).await;
    let finish = |it| catalog.finish(job.id, job.fence, commit([it]), Stats::default());
    assert_eq!(finish(receipts).await.unwrap(), Verdict::Stale(Vec::new()));
    assert!(matches!(finish(rig.receipts(&ranks[4..7])).await, Ok(Verdict::Ended(_))));
}

#[tokio::test(start_paused = true)]
async fn a_publication_that_rests_on_a_silent_node_is_refused_for_good() {
    let rig = Rig::founded(1, 8).await;
    let ranks = rig.by_rank().await;
    let (catalog, receipts) = (rig.node(ranks[0]).clone(), rig.receipts(&ranks[5..]));
    let (batch, lost) = (Digest::default(), receipts[2].node);
    let job = catalog.submit(Submission { batch: Some(batch), ..creation("a", "sea.u") }).await;
    let job = job.unwrap();
    let verdict = catalog.finish(job.id, job.fence, commit([receipts]), Stats::default()).await;
    let act = Act::Publish(Publication {
        name: "sea".into(),
        batch,
        variables: vec!["u".into()],
        drafts: vec![committed(verdict.unwrap()).name],
        onto: None,
        ttl: None,
        silent: <_>::default(),
    });
    rig.isolate(&ranks[7..]);
    until("a silence", async || (!catalog.hears(lost)).then_some(())).await;
    let refusal = catalog.act("publish", &user("ann"), act.clone()).await.unwrap_err();
    assert!(refusal.kind == ErrorKind::Conflict && refusal.message.contains("was lost"));
    rig.net.heal();
    until("its return", async || catalog.hears(lost).then_some(())).await;
    assert_eq!(catalog.act("publish", &user("ann"), act).await, Err(refusal));
}

/// A dataset of one variable that is ready to be published, with its only shard on these nodes.
async fn drafted(rig: &Rig, storers: &[usize]) -> Act {
    let (catalog, batch) = (rig.node(storers[0]), Digest::default());
    let (mut drafts, variables) = (Vec::new(), vec!["u".to_owned()]);
    let mut record = creation("record", "sea");
    let schema = Schema::new(vec![dataset::VARIABLES.into()], DType::UInt8, &[1], vec![1]).unwrap();
    (record.layout, record.labels.region) = (Layout::choose(&schema, 64, 4), schema.region.clone());
    record.program.output = schema;
    for submission in [record, creation("u", "sea.u")] {
        let job = catalog.submit(Submission { batch: Some(batch), ..submission }).await.unwrap();
        let outcome = commit([rig.receipts(storers)]);
        let verdict = catalog.finish(job.id, job.fence, outcome, Stats::default()).await;
        drafts.push(committed(verdict.unwrap()).name);
    }
    let (name, silent) = ("sea".into(), <_>::default());
    Act::Publish(Publication { name, batch, variables, drafts, onto: None, ttl: None, silent })
}

#[tokio::test(start_paused = true)]
async fn a_publication_counts_no_node_that_was_lost_a_moment_before() {
    let losses: [fn(&mut Rig, usize); 4] = [
        |rig, at| rig.crash(at),
        |rig, at| rig.isolate(&[at]),
        |rig, at| rig.machines[at].drive().erase(),
        |rig, at| rig.erase(at),
    ];
    for (case, lose) in losses.into_iter().enumerate() {
        let mut rig = Rig::founded(1, 8).await;
        let ranks = rig.by_rank().await;
        let act = drafted(&rig, &ranks[5..]).await;
        lose(&mut rig, ranks[7]);
        if case == 3 {
            rig.start_all([ranks[7]]).await;
        }
        let refusal = rig.node(ranks[1]).act("publish", &user("ann"), act).await.unwrap_err();
        assert!(refusal.message.contains("was lost"), "in case {case}: {refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_publication_counts_a_node_that_only_some_others_cannot_reach() {
    for cut in [&[][..], &[1], &[0], &[0, 1]] {
        let rig = Rig::founded(1, 8).await;
        let ranks = rig.by_rank().await;
        let (act, addr) =
            (drafted(&rig, &ranks[5..]).await, |at: usize| rig.machines[ranks[at]].addr());
        rig.net.partition(&[addr(7)], &Vec::from_iter(cut.iter().map(|&at| addr(at))));
        sleep(seconds(20)).await;
        rig.healthy().await;
        rig.node(ranks[1]).act("publish", &user("ann"), act).await.unwrap();
    }
}
