//! Known issues. Each test says what should happen, and is expected to fail.

use halocline_core::{Digest, JobId, StageId};
use halocline_platform::sim::DiskFaults;
use tokio::time::sleep;

use super::{
    fixtures::user,
    rig::{Rig, seconds, until},
};
use crate::{
    Share, ShareKey,
    state::{AccessChange, Change, Command, RULES, State},
};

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

#[test]
#[should_panic(expected = "it works again")]
fn a_url_of_the_first_release_counts_the_time_that_the_cluster_was_stopped() {
    let (mut state, key) = (State::default(), ShareKey { expires_ms: 15_000, id: 1 });
    let share = AccessChange::Share(Share {
        key,
        user: "admin".into(),
        token: Digest::default(),
        name: "sst".into(),
        version: 1,
        cells: StageId { job: JobId(1), index: 0 },
        end_date_ms: None,
    });
    let (hash, by) = (Digest::of(b"ann"), Digest::default());
    let later = AccessChange::AddToken { hash, user: user("ann"), by };
    for (wall_ms, rules, change) in [(0, 0, share), (60_000, RULES, later)] {
        let change = Change::Access(change);
        state.apply(Command { wall_ms, clock_ms: 0, rules, change }).unwrap();
    }
    assert!(state.has_expired_share(Some(key), 0, 60_000), "it works again");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "no URL was made: Full")]
async fn a_url_can_be_made_while_the_voters_disks_are_full() {
    let rig = Rig::founded(6, 5).await;
    let (node, version) = (rig.node(0), rig.create("sst", &[0, 1, 2]).await);
    let full = DiskFaults { capacity: Some(0), ..DiskFaults::default() };
    rig.machines.iter().for_each(|machine| machine.drive().set_faults(full));
    for bytes in [100_000, 1000, 10] {
        let fill = async || node.put_labels("ann", vec![vec![7; bytes].into()], &[]).await.err();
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
    if let Err(cause) = node.share(share).await {
        panic!("no URL was made: {:?}", cause.kind);
    }
}
