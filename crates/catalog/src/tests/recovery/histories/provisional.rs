//! Recovered catalogs that have yet to have all their voters.

use halocline_core::ErrorKind::Unavailable;
use halocline_platform::sim::NetFaults;
use tokio::time::{sleep, timeout};

use crate::{
    Version,
    tests::rig::{Rig, seconds},
};

/// Recovers some survivors, replaces the rest, and commits a version. Then every node is off, and
/// the first `old` have their disks from before the replacement.
async fn with_old_disks(survivors: usize, old: usize) -> (Rig, Version) {
    let (mut rig, _) = Rig::with_spares(50, 0).await;
    let left = survivors.min(2);
    (left..5).for_each(|at| rig.erase(at));
    rig.recover_at(0).await.unwrap();
    rig.start_all(left..survivors).await;
    sleep(seconds(15)).await;
    let images = Vec::from_iter(rig.machines[..old].iter().map(|it| it.drive().snapshot()));
    rig.start_all(survivors..5).await;
    rig.until_ready(0).await;
    let sst = rig.create("sst", &[2, 3, 4]).await;
    sleep(seconds(3)).await;
    rig.cut_power(0..5);
    rig.machines.iter().zip(images).for_each(|(it, image)| it.drive().roll_back(image));
    (rig, sst)
}

#[tokio::test(start_paused = true)]
async fn old_disks_from_after_a_recovery_serve_nothing_and_catch_up() {
    for (survivors, old) in [(3, 2), (2, 2), (1, 1)] {
        let (mut rig, sst) = with_old_disks(survivors, old).await;
        rig.start_all(0..old).await;
        sleep(seconds(30)).await;
        assert!(!rig.is_serving(0).await, "{old} of {survivors} serve");
        rig.start_all(old..5).await;
        rig.healthy().await;
        assert_eq!(rig.open(0, "sst").await, Ok(sst));
        rig.cut_power(0..5);
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_from_such_disks_yields_to_the_catalog_that_has_taken_jobs() {
    let (mut rig, sst) = with_old_disks(2, 2).await;
    rig.start_all(0..2).await;
    rig.recover_at(0).await.unwrap();
    rig.start_all(2..5).await;
    sleep(seconds(30)).await;
    assert_eq!(rig.open(2, "sst").await, Ok(sst.clone()));
    for at in 0..2 {
        assert_eq!(rig.refusal(at).await.kind, Unavailable);
        rig.cut_power([at]);
        rig.start_all([at]).await;
    }
    rig.healthy().await;
    assert_eq!(rig.open(0, "sst").await, Ok(sst));
}

/// Recovers two survivors, and stops the command as soon as the source has saved the new catalog.
/// Returns the source and the other.
async fn begin_recovery(rig: &mut Rig) -> (usize, usize) {
    sleep(seconds(3)).await;
    rig.cut_power(2..5);
    let plan = rig.node(0).plan_recovery().await.unwrap();
    let source = usize::from(plan.source == rig.machines[1].addr());
    rig.net.set_faults(NetFaults { delay: seconds(1) / 10, ..NetFaults::default() });
    let node = rig.node(1 - source).clone();
    let recovering = tokio::spawn(async move { node.recover(&plan.silent_voters).await });
    while !rig.machines[source].drive().files().iter().any(|it| it.0 == "catalog/snapshot") {
        sleep(seconds(1) / 1000).await;
    }
    recovering.abort();
    (source, 1 - source)
}

#[tokio::test(start_paused = true)]
async fn the_source_of_an_interrupted_recovery_joins_the_next_one() {
    for spares in [0, 4] {
        let (mut rig, sst) = Rig::with_spares(51, spares).await;
        let (source, other) = begin_recovery(&mut rig).await;
        rig.cut_power(0..2);

        rig.start_all([other]).await;
        rig.recover_at(other).await.unwrap();
        rig.start_all(5..5 + spares).await;
        sleep(seconds(30)).await;
        rig.start_all([source]).await;
        sleep(seconds(30)).await;
        assert_eq!(rig.node(other).fresh_members().await.unwrap().len(), 2 + spares);
        assert_eq!(rig.open(source, "sst").await, Ok(sst));
        rig.cut_power(0..5 + spares);
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_whose_source_is_lost_at_any_moment_can_be_run_again() {
    for moment in 0..20 {
        let (mut rig, sst) = Rig::with_spares(2, 0).await;
        let (source, other) = begin_recovery(&mut rig).await;
        // The worst moment would be one at which the other has no log.
        let without_log = async {
            while rig.log_bytes(other).is_some() {
                sleep(seconds(1) / 200).await;
            }
        };
        timeout(seconds(moment) / 5, without_log).await.ok();
        rig.erase(source);
        rig.recover_at(other).await.unwrap_or_else(|error| panic!("at {moment}: {error}"));
        assert_eq!(rig.open(other, "sst").await, Ok(sst));
        rig.cut_power(0..5);
    }
}

#[tokio::test(start_paused = true)]
async fn recoveries_that_have_parted_answer_none_of_each_others_calls_for_cells() {
    let (mut rig, _) = Rig::with_spares(52, 0).await;
    rig.cut_power(2..5);
    rig.isolate(&[0]);
    rig.recover_at(0).await.unwrap();
    rig.recover_at(1).await.unwrap();
    let node = rig.node(0).me().id;
    assert_ne!(rig.node(0).call_sign(node), rig.node(1).call_sign(node));
}
