//! What a node must have checked before its copies count, and what it must tell of at once.

use std::collections::BTreeSet;

use halocline_catalog::{DesiredState, Status, Version};
use halocline_platform::sim::{DiskFaults, Drive};
use halocline_sim::{Cluster, Setup, settled};

use super::{assert_three_copies, plain_node, status_within, tolerates_two, verify};
use crate::{
    SECOND, committed, cumsum, play,
    rot::{bricks, rot},
    voters,
};

fn slow_down(cluster: &Cluster, but: usize, seconds: u32) {
    for (_, machine) in cluster.machines.iter().enumerate().filter(|(node, _)| *node != but) {
        machine.set_disk_time(seconds * SECOND);
    }
}

fn drive_with_shards(cluster: &Cluster, node: usize) -> &Drive {
    let has_shards = |it: &&Drive| it.files().iter().any(|(path, _)| path.starts_with("shards/"));
    cluster.machines[node].drives().iter().find(has_shards).unwrap()
}

#[test]
fn a_node_that_returns_during_its_repair_reads_its_bricks() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        settled(client).await;
        let (victim, via) = (plain_node(client).await, voters(&cluster).await[0]);
        cluster.machines[victim].crash();
        rot(&cluster.machines[victim..=victim], source.cells);
        slow_down(&cluster, victim, 10);
        status_within(&cluster, via, 60 * SECOND, |status| status.nodes.len() == 6).await;
        cluster.sleep(3 * SECOND).await;
        slow_down(&cluster, victim, 0);
        cluster.boot(victim);
        cluster.sleep(60 * SECOND).await;
        status_within(&cluster, via, 60 * SECOND, tolerates_two).await;
        assert_three_copies(&cluster, via, &source).await;
    });
}

#[test]
fn a_move_does_not_end_on_a_copy_that_has_gone_since_it_was_made() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        let mut versions = vec![source];
        for _ in 0..4 {
            let job = client.derive(versions.last().unwrap(), &cumsum(), "b").await.unwrap();
            versions.push(committed(client, job).await.0);
        }
        settled(client).await;
        let on = |node: usize| {
            let of = |version: &Version| bricks(&cluster.machines[node], version.cells);
            BTreeSet::from_iter(versions.iter().flat_map(of))
        };
        let (victim, before) = (plain_node(client).await, Vec::from_iter((0..7).map(on)));
        slow_down(&cluster, victim, 1);
        assert!(client.set_desired_state(victim, DesiredState::Drain).await);
        let first_copy = || (0..7).find_map(|it| Some((it, (&on(it) - &before[it]).pop_first()?)));
        cluster.until(|| first_copy().is_some()).await;
        let (receiver, path) = first_copy().unwrap();
        cluster.sleep(SECOND / 4).await;
        let disk = cluster.machines[receiver].drive().mount();
        disk.remove_dir(path.rsplit_once('/').unwrap().0).unwrap();
        cluster.until(|| !on(victim).contains(&path)).await;
        assert_eq!((0..7).filter(|&node| on(node).contains(&path)).count(), 3);
        slow_down(&cluster, victim, 0);
    });
}

#[test]
fn a_failed_disk_counts_at_once_although_its_node_is_busy_copying() {
    let cluster = Cluster::new(Setup { disks: 3, ..Setup::new(0) });
    play(&cluster, async |client, _| {
        settled(client).await;
        let (victim, via) = (plain_node(client).await, voters(&cluster).await[0]);
        slow_down(&cluster, victim, 30);
        assert!(client.set_desired_state(victim, DesiredState::Drain).await);
        let is_draft =
            |(path, _): &(String, _)| path.starts_with("shards/") && path.contains("draft");
        let busy = || cluster.machines.iter().position(|it| it.files().iter().any(is_draft));
        cluster.within(100 * SECOND, cluster.until(|| busy().is_some())).await.unwrap();
        let has_brick = |it: &&Drive| it.files().iter().any(|it| it.0.split('-').count() == 3);
        let drive = cluster.machines[busy().unwrap()].drives().iter().find(has_brick).unwrap();
        drive.set_broken(true);
        status_within(&cluster, via, 3 * SECOND, |it| it.data_losses_tolerable == 1).await;
        drive.set_broken(false);
        slow_down(&cluster, victim, 0);
    });
}

#[test]
fn a_roll_call_finds_a_disk_that_has_only_just_failed() {
    for disks in [1, 3] {
        let cluster = Cluster::new(Setup { disks, ..Setup::new(0) });
        play(&cluster, async |client, _| {
            settled(client).await;
            let (victim, via) = (plain_node(client).await, voters(&cluster).await[0]);
            let roll_call = async || -> Status {
                cluster.ask(via, async |it| it.catalog().status_by_roll_call().await).await.unwrap()
            };
            assert!(tolerates_two(&roll_call().await));
            let drive = drive_with_shards(&cluster, victim);
            drive.set_faults(DiskFaults { write: 1.0, ..DiskFaults::default() });
            assert_eq!(roll_call().await.data_losses_tolerable, 1, "with {disks} disks");
            drive.set_faults(DiskFaults::default());
        });
    }
}

#[test]
fn damage_that_was_reported_is_mended_although_its_mark_is_lost_in_a_power_cut() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        settled(client).await;
        let (victim, via) = (plain_node(client).await, voters(&cluster).await[0]);
        let machine = &cluster.machines[victim];
        machine.drive().flip_bit(&bricks(machine, source.cells)[0], 9).unwrap();
        let unmarked = machine.drive().snapshot();
        machine.drive().set_faults(DiskFaults { sync: 1.0, ..DiskFaults::default() });
        assert_eq!(verify(&cluster, via, &source).await.copies_damaged, 1);
        status_within(&cluster, via, 5 * SECOND, |it| it.backlog.groups_filling > 0).await;
        machine.power_cut();
        machine.drive().roll_back(unmarked);
        machine.drive().set_faults(DiskFaults::default());
        cluster.boot(victim);
        cluster.sleep(10 * SECOND).await;
        status_within(&cluster, via, 60 * SECOND, tolerates_two).await;
        assert_three_copies(&cluster, via, &source).await;
    });
}
