//! Recoveries whose survivors are slow, full, copied or long out of date.

use halocline_core::ErrorKind::Conflict;
use halocline_platform::sim::DiskFaults;
use tokio::time::sleep;

use crate::{
    Notice,
    tests::rig::{Rig, seconds},
};

impl Rig {
    pub(super) async fn recover_at(&self, at: usize) -> halocline_core::Result<()> {
        let node = self.node(at);
        node.recover(&node.plan_recovery().await?.silent_voters).await.map(drop)
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_waits_for_the_newest_log_to_open() {
    let mut rig = Rig::founded(40, 5).await;
    let ranks = rig.by_rank().await;
    rig.cut_power([ranks[4]]);
    let sst = rig.create("sst", &ranks[..3]).await;
    sleep(seconds(1)).await;
    rig.cut_power(0..5);
    rig.start_all([ranks[4], ranks[3]]).await;
    rig.machines[ranks[3]].set_stalled(true);
    let (plan, ()) = tokio::join!(biased; rig.node(ranks[4]).plan_recovery(), async {
        sleep(seconds(12)).await;
        rig.machines[ranks[3]].set_stalled(false);
    });
    assert_eq!(plan.unwrap().salvage.last_job, Some(sst.cells.job));
    rig.recover_at(ranks[4]).await.unwrap();
    assert_eq!(rig.open(ranks[4], "sst").await, Ok(sst));
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_without_a_log_holds_up_no_recovery() {
    let mut rig = Rig::founded(41, 6).await;
    let ranks = rig.by_rank().await;
    let full = DiskFaults { capacity: Some(0), ..DiskFaults::default() };
    rig.machines[ranks[5]].drive().set_faults(full);
    rig.cut_power(ranks[..3].iter().copied());
    rig.recover_at(ranks[4]).await.unwrap();
    assert!(rig.is_serving(ranks[5]).await);
}

#[tokio::test(start_paused = true)]
async fn a_recovery_from_a_copied_folder_needs_it_marked_as_a_backup() {
    let mut rig = Rig::founded(42, 5).await;
    sleep(seconds(3)).await;
    rig.cut_power(0..5);
    for (notice, refusal) in [(Notice::Copied, Some(Conflict)), (Notice::Restored, None)] {
        rig.crash(0);
        rig.leave(0, notice);
        rig.start_all([0]).await;
        assert_eq!(rig.recover_at(0).await.err().map(|it| it.kind), refusal);
    }
    (1..5).for_each(|at| rig.leave(at, Notice::Copied));
    rig.start_all(1..5).await;
    rig.healthy().await;
}

#[tokio::test(start_paused = true)]
async fn recoveries_after_two_restores_of_one_backup_share_no_number() {
    let (mut rig, _) = Rig::with_spares(43, 0).await;
    let (put_back, mut numbers) = (rig.back_up().await, Vec::new());
    for _ in 0..2 {
        (0..5).for_each(|at| put_back(&mut rig, at, at, Notice::Restored));
        rig.start_all(0..5).await;
        rig.node(0).end_restore().await.unwrap();
        rig.until_ready(0).await;
        rig.cut_power(1..5);
        rig.recover_at(0).await.unwrap();
        rig.start_all(1..5).await;
        rig.until_ready(0).await;
        numbers.push(rig.create("sst", &[0, 1, 2]).await.number);
    }
    assert_ne!(numbers[0], numbers[1]);
}

#[tokio::test(start_paused = true)]
async fn a_recovery_from_an_old_log_names_the_voters_that_came_after_it() {
    let mut rig = Rig::founded(44, 7).await;
    let former = rig.by_rank().await[4];
    rig.cut_power([former]);
    sleep(seconds(20)).await;
    let ranks = rig.by_rank().await;
    sleep(seconds(3)).await;
    rig.cut_power(ranks[..5].iter().copied());
    rig.start_all([former]).await;
    assert_eq!(rig.node(former).plan_recovery().await.unwrap().silent_voters.len(), 5);
}

#[tokio::test(start_paused = true)]
async fn a_recovery_needs_no_free_space() {
    let (mut rig, sst) = Rig::with_spares(45, 0).await;
    sleep(seconds(3)).await;
    for machine in &rig.machines[..2] {
        let capacity = Some(machine.drive().files().iter().map(|(_, size)| size).sum());
        machine.drive().set_faults(DiskFaults { capacity, ..DiskFaults::default() });
    }
    (2..5).for_each(|at| rig.erase(at));
    rig.recover_at(0).await.unwrap();
    assert_eq!(rig.open(1, "sst").await, Ok(sst.clone()));

    rig.machines.iter().for_each(|it| it.drive().set_faults(DiskFaults::default()));
    rig.start_all(2..5).await;
    rig.until_ready(0).await;
    rig.cut_power(0..5);
    rig.start_all(2..5).await;
    assert_eq!(rig.open(2, "sst").await, Ok(sst));
    assert_eq!(rig.node(2).tokens().await, Ok(Vec::new()));
}
