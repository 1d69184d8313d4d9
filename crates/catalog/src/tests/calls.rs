use halocline_core::{ErrorKind, Labels};
use halocline_platform::sim::DiskFaults;
use tokio::time::sleep;

use super::{
    fixtures::{commit, committed, creation, derivation, upload, user},
    rig::{Rig, seconds, until},
};
use crate::Stats;

#[tokio::test(start_paused = true)]
async fn a_commit_is_seen_at_once_from_every_node() {
    let rig = Rig::founded(1, 7).await;
    let version = rig.create("sst", &[4, 5, 6]).await;
    for at in 0..7 {
        assert_eq!(rig.node(at).open("sst", None).await.unwrap(), version);
    }
    let node = rig.node(6);
    assert_eq!(node.list("").await.unwrap(), node.versions("sst", 0).await.unwrap());
    assert_eq!(node.jobs(5).await.unwrap(), [node.job(version.cells.job).await.unwrap()]);
    assert!(
        node.locate(version.cells, None).await.unwrap().placement.replicas(0).contains(node.me())
    );
    assert_eq!(
        node.holdings(<_>::default()).await.unwrap().sets[0].shards[0].0,
        version.cells.shard(0)
    );
    assert_eq!(node.status().await.unwrap().data_losses_tolerable, 2);
}

#[tokio::test(start_paused = true)]
async fn a_recalled_version_serves_jobs_only_until_it_has_gone() {
    let rig = Rig::founded(8, 7).await;
    let (version, node) = (rig.create("sst", &[4, 5, 6]).await, rig.node(3));
    assert_eq!(node.recall("sst", 1), None);
    node.open("sst", None).await.unwrap();
    let submit = async |request_id| {
        let source = node.recall("sst", 1).unwrap();
        node.submit_and_locate(derivation(request_id, &source, "out"), source.cells, vec![0]).await
    };
    let (_, located) = submit("first").await.unwrap();
    assert_eq!(located, Some(node.locate(version.cells, None).await.unwrap()));

    rig.node(0).remove("r", &user("ann"), "sst", true).await.unwrap();
    rig.create("sst", &[0, 1, 2]).await;
    assert_eq!(submit("second").await.unwrap_err().kind, ErrorKind::Gone);
}

#[tokio::test(start_paused = true)]
async fn an_upload_is_committed_by_the_node_that_claims_it() {
    let rig = Rig::founded(3, 5).await;
    let job = rig.node(0).submit(upload("r", "sst")).await.unwrap();
    assert_eq!(job.coordinator, None);
    let claimed = rig.node(1).claim(job.id).await.unwrap();
    assert_eq!(claimed.coordinator.as_ref(), Some(rig.node(1).me()));
    let outcome = commit([rig.receipts(&[0, 1, 2])]);
    let verdict = rig.node(1).finish(job.id, claimed.fence, outcome, Stats::default()).await;
    assert_eq!(committed(verdict.unwrap()).number, 1);
}

#[tokio::test(start_paused = true)]
async fn large_labels_reach_a_new_voter_in_a_snapshot_and_the_log_is_compacted() {
    let mut rig = Rig::founded(4, 5).await;
    let mut submission = creation("r", "sst");
    let mut labels = Labels::default();
    let text: String = (0..1_000_000).map(|number| number.to_string()).collect();
    labels.attrs.insert("history".into(), text.into());
    let pieces = labels.pieces(&submission.program.output).unwrap();
    submission.labels.pieces = rig.node(0).put_labels("ann", pieces, &[]).await.unwrap();
    let job = rig.node(0).submit(submission).await.unwrap();
    for count in 0..100 {
        rig.add_user(&format!("user {count}"), false).await.unwrap();
    }
    until("compaction", async || (0..5).all(|at| rig.log_bytes(at) < Some(3 << 20)).then_some(()))
        .await;

    // In the end, every voter has had the catalog from a snapshot.
    for at in 0..5 {
        rig.erase(at);
        rig.start_all([at]).await;
        rig.healthy().await;
    }
    rig.cut_power(0..5);
    rig.start_all(0..5).await;
    rig.healthy().await;
    assert_eq!(*rig.node(3).labels(&job.submission.labels).await.unwrap(), labels);
}

#[tokio::test(start_paused = true)]
async fn versions_expire_by_elapsed_time_and_not_by_the_date() {
    let mut rig = Rig::new(5, 5);
    rig.config.retention = seconds(60);
    rig.start_all(0..5).await;
    rig.healthy().await;
    rig.create("sst", &[0, 1, 2]).await;
    rig.create("sst", &[0, 1, 2]).await;
    rig.machines.iter().for_each(|machine| machine.set_clock_skew(1 << 40));
    sleep(seconds(50)).await;
    assert_eq!(rig.node(0).open("sst", Some(1)).await.unwrap().number, 1);
    let error = until("expiry", async || rig.node(0).open("sst", Some(1)).await.err()).await;
    assert_eq!(error.kind, ErrorKind::Gone);
}

#[tokio::test(start_paused = true)]
async fn on_full_disks_jobs_are_refused_but_restarts_elections_and_removals_work() {
    let mut rig = Rig::founded(6, 5).await;
    rig.create("sst", &[0, 1, 2]).await;
    let set_capacity = |rig: &Rig, capacity| {
        let faults = DiskFaults { capacity, ..DiskFaults::default() };
        rig.machines.iter().for_each(|machine| machine.drive().set_faults(faults));
    };
    set_capacity(&rig, Some(0));
    // The large pieces may leave room for small changes.
    for bytes in [100_000, 1000] {
        let refusal = until("a refusal", async || rig.put_new_labels(bytes).await.err()).await;
        assert_eq!(refusal.kind, ErrorKind::Full);
    }

    rig.cut_power(0..5);
    rig.start_all(0..5).await;
    rig.open(0, "sst").await.unwrap();
    rig.node(0).remove("r", &user("ann"), "sst", true).await.unwrap();
    assert!(!rig.node(0).status().await.unwrap().ready);

    set_capacity(&rig, None);
    rig.healthy().await;
    assert_eq!(rig.create("sst", &[0, 1, 2]).await.number, 2);
}

#[tokio::test(start_paused = true)]
async fn a_write_that_most_voters_cannot_sync_is_not_acknowledged() {
    let rig = Rig::founded(7, 5).await;
    let failing = &rig.by_rank().await[2..];
    let set_sync = |sync| {
        for &at in failing {
            rig.machines[at].drive().set_faults(DiskFaults { sync, ..DiskFaults::default() });
        }
    };
    set_sync(1.0);
    let refusal = rig.add_user("ann", false).await.unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::Unavailable);
    set_sync(0.0);
    rig.healthy().await;
    rig.add_user("ann", false).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn labels_that_are_sent_again_are_logged_again_only_to_keep_them_from_expiring() {
    let rig = Rig::founded(9, 5).await;
    let node = rig.node(0);
    let writes_of_a_put = async || {
        let before = node.status().await.unwrap().catalog_writes;
        let hashes = node.put_labels("ann", vec![vec![7; 1000].into()], &[]).await.unwrap();
        (node.status().await.unwrap().catalog_writes - before, hashes)
    };
    assert_eq!(writes_of_a_put().await.0, 1);
    assert_eq!(writes_of_a_put().await.0, 0);
    sleep(seconds(8 * 60)).await;
    let (writes, hashes) = writes_of_a_put().await;
    sleep(seconds(4 * 60)).await;
    assert_eq!((writes, node.pieces(&hashes).await), (1, Ok(vec![7; 1000])));
}

#[tokio::test(start_paused = true)]
async fn a_checked_token_vouches_for_an_opened_version_until_the_next_write() {
    let rig = Rig::founded(10, 7).await;
    let (version, at) = (rig.create("sst", &[0, 1, 2]).await, rig.by_rank().await[6]);
    let node = rig.node(at);
    let check = async || node.authenticate(rig.config.admin_token_hash).await.unwrap();
    check().await;
    node.reopen("sst", 1).await.unwrap();
    check().await;
    rig.isolate(&[at]);
    assert_eq!(node.reopen("sst", 1).await, Ok(version));

    rig.net.heal();
    rig.node((at + 1) % 7).remove("r", &user("ann"), "sst", true).await.unwrap();
    check().await;
    assert_eq!(node.reopen("sst", 1).await.unwrap_err().kind, ErrorKind::Gone);
}
