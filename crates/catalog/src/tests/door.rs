//! Requests that would fill the voters' disks, or a reply.

use std::collections::BTreeSet;

use halocline_core::{Digest, ErrorKind, error};
use halocline_platform::sim::DiskFaults;

use super::{
    fixtures::{creation, user},
    rig::{Rig, until},
};
use crate::{Share, ShareKey, Submission};

/// A cluster with one array, on which three voters' disks have just filled.
async fn with_three_full_voters(seed: u64) -> Rig {
    let rig = Rig::founded(seed, 5).await;
    rig.create("sst", &[0, 1, 2]).await;
    for &at in &rig.by_rank().await[2..] {
        rig.machines[at]
            .drive()
            .set_faults(DiskFaults { capacity: Some(0), ..DiskFaults::default() });
    }
    rig
}

async fn assert_reads_and_purges(rig: &Rig) {
    rig.node(0).open("sst", None).await.unwrap();
    rig.node(0).remove("purge", &user("ann"), "sst", true).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn labels_that_most_voters_have_no_room_for_never_enter_the_log() {
    let rig = with_three_full_voters(1).await;
    let pieces = (0..24).map(|byte| vec![byte; 256 << 10].into()).collect();
    assert_eq!(rig.node(0).put_labels("ann", pieces, &[]).await.unwrap_err().kind, ErrorKind::Full);
    let plan = Submission { description: " ".repeat(3 << 20), ..creation("large", "b") };
    assert_eq!(rig.node(0).submit(plan).await.unwrap_err().kind, ErrorKind::Full);
    assert_reads_and_purges(&rig).await;
}

#[tokio::test(start_paused = true)]
async fn no_stream_of_small_requests_uses_up_the_reserve() {
    let rig = Rig::founded(2, 5).await;
    let (node, ann, long) = (rig.node(0), user("ann"), "x".repeat(4000));
    let first = Submission { description: long.clone(), ..creation("first", "b") };
    let job = node.submit(first.clone()).await.unwrap();
    rig.create("sst", &[0, 1, 2]).await;
    for machine in &rig.machines {
        machine.drive().set_faults(DiskFaults { capacity: Some(0), ..DiskFaults::default() });
    }
    let mut kinds = Vec::new();
    for id in (0..600).map(|id| id.to_string()) {
        kinds.push(node.refuse("ann", &id, error!(Invalid, "{long}")).await.unwrap_err().kind);
        kinds.push(node.remove(&id, &ann, &long, true).await.unwrap_err().kind);
        assert_eq!(node.submit(first.clone()).await.unwrap().id, job.id);
    }
    assert_eq!(kinds[kinds.len() - 2..], [ErrorKind::Full; 2]);
    assert_reads_and_purges(&rig).await;
    node.cancel(job.id, &ann).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_list_of_large_jobs_comes_whole_in_pages() {
    let rig = Rig::founded(3, 5).await;
    let mut ids = BTreeSet::new();
    for id in 0..200 {
        let description = Digest::of_value(&id).to_string().repeat(400);
        let job = Submission { description, ..creation(&id.to_string(), "b") };
        ids.insert(rig.node(0).submit(job).await.unwrap().id);
    }
    let listed = rig.node(4).jobs(150).await.unwrap();
    assert!(listed.iter().map(|job| job.id).eq(ids.into_iter().rev().take(150)));
}

#[tokio::test(start_paused = true)]
async fn a_url_can_be_made_while_the_voters_disks_are_full() {
    let rig = Rig::founded(6, 5).await;
    let (node, version) = (rig.node(0), rig.create("sst", &[0, 1, 2]).await);
    let full = DiskFaults { capacity: Some(0), ..DiskFaults::default() };
    rig.machines.iter().for_each(|machine| machine.drive().set_faults(full));
    for bytes in [100_000, 1000, 10] {
        let fill = async || rig.put_new_labels(bytes).await.err();
        until("a refusal", fill).await;
    }
    let share = Share {
        key: ShareKey { expires_ms: node.clock_ms().await.unwrap() + 60_000, id: 1 },
        user: "admin".into(),
        token: Digest::of(b"admin token"),
        name: version.name,
        version: version.number,
        cells: version.cells,
        end_date_ms: None,
    };
    node.share(share.clone()).await.unwrap();
    let mut last = Ok(());
    for id in 2..400 {
        last = node.share(Share { key: ShareKey { id, ..share.key }, ..share.clone() }).await;
    }
    assert_eq!(last.unwrap_err().kind, ErrorKind::Full);
    rig.add_user("bob", false).await.unwrap();
    assert_reads_and_purges(&rig).await;
}
