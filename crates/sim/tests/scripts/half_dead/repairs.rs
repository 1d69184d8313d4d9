//! Repairs that cannot be done where they were first meant to be.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use halocline_catalog::{Phase, Status};
use halocline_engine::Engine;
use halocline_platform::{
    Access,
    sim::{DiskFaults, Machine},
};
use halocline_sim::{Cluster, Setup, settled};

use super::{assert_three_copies, plain_node, status, status_within, tolerates_two, verify};
use crate::{
    SECOND, committed, cumsum, noise, play,
    rot::{bricks, rot},
    voters,
};

#[test]
fn damage_is_repaired_although_the_version_that_was_reported_has_just_gone() {
    for gone in 0..2 {
        let cluster = Cluster::new(Setup::new(0));
        play(&cluster, async |client, source| {
            client.always_reuse();
            let mut twins = Vec::new();
            for name in ["b", "c"] {
                let job = client.derive(&source, &cumsum(), name).await.unwrap();
                twins.push(committed(client, job).await.0);
            }
            let victim = plain_node(client).await;
            let (machine, kept) = (&cluster.machines[victim], &twins[1 - gone]);
            let (net, machines) = (cluster.net.clone(), cluster.machines.clone());
            let (has_fired, addr) = (Arc::new(AtomicBool::new(false)), machine.addr().to_owned());
            let trigger = has_fired.clone();
            machine.on_reached(move |step| {
                if step == "repair.before_damaged" && !trigger.swap(true, Relaxed) {
                    machines.iter().for_each(|other| net.block(&addr, other.addr()));
                }
            });
            let path = bricks(machine, kept.cells).remove(0);
            machine.drive().flip_bit(&path, 9).unwrap();
            let version = kept.clone();
            let finding = cluster.ask(0, async move |engine| {
                tokio::spawn(async move { engine.replicator().verify(&version).await });
                Ok(())
            });
            finding.await.unwrap();
            cluster.until(|| has_fired.load(Relaxed)).await;
            client.remove(&twins[gone].name, true).await;
            cluster.net.heal();
            cluster.sleep(20 * SECOND).await;
            assert_three_copies(&cluster, 0, kept).await;
        });
    }
}

#[test]
fn a_repair_that_keeps_failing_on_one_node_goes_to_another() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        let machine = &cluster.machines[plain_node(client).await];
        let (disk, brick) = (machine.drive().mount(), bricks(machine, source.cells).remove(0));
        // Nothing can be written in the shard's folder, since a file has taken its name.
        let (folder, _) = brick.rsplit_once('/').unwrap();
        disk.remove_dir(folder).unwrap();
        disk.open(folder, Access::Write).unwrap();
        assert!(verify(&cluster, 0, &source).await.copies_damaged > 0);
        status_within(&cluster, 0, 5 * SECOND, |status| !tolerates_two(status)).await;
        status_within(&cluster, 0, 30 * SECOND, tolerates_two).await;
        assert_three_copies(&cluster, 0, &source).await;
        disk.remove_file(folder).unwrap();
    });
}

#[test]
fn a_node_that_returns_takes_back_the_places_that_others_have_no_room_for() {
    let cluster = Cluster::new(Setup { nodes: 5, ..Setup::new(0) });
    play(&cluster, async |client, source| {
        settled(client).await;
        for drive in cluster.machines[..4].iter().map(|machine| machine.drive()) {
            let capacity = Some(drive.files().iter().map(|(_, size)| size).sum());
            drive.set_faults(DiskFaults { capacity, ..DiskFaults::default() });
        }
        cluster.machines[4].crash();
        status_within(&cluster, 0, 60 * SECOND, |status| status.nodes.len() == 4).await;
        cluster.sleep(5 * SECOND).await;
        cluster.boot(4);
        status_within(&cluster, 0, 30 * SECOND, |it| it.data_losses_tolerable == 2).await;
        assert_three_copies(&cluster, 0, &source).await;
        cluster.machines.iter().for_each(|it| it.drive().set_faults(DiskFaults::default()));
    });
}

#[test]
fn a_node_that_dies_soon_after_every_start_is_retired() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, _| {
        let victim = plain_node(client).await;
        let mut was_retired = false;
        for _ in 0..8 {
            cluster.boot(victim);
            cluster.sleep(SECOND / 2).await;
            cluster.machines[victim].crash();
            cluster.sleep(8 * SECOND).await;
            was_retired |= status(&cluster, 0).await.nodes.len() == 6;
        }
        assert!(was_retired);
        cluster.boot(victim);
    });
}

#[test]
fn a_lost_set_takes_no_time_from_the_repair_of_others() {
    let cluster = Cluster::new(Setup { nodes: 9, ..Setup::new(0) });
    play(&cluster, async |client, source| {
        settled(client).await;
        let voters = voters(&cluster).await;
        let cells = source.cells;
        let locate = async || {
            let located =
                cluster.ask(voters[0], async move |it| it.catalog().locate(cells, None).await);
            let placement = located.await.unwrap().placement;
            let nodes = |shard| {
                Vec::from_iter(placement.replicas(shard).iter().map(|it| cluster.node_at(&it.addr)))
            };
            Vec::from_iter(placement.shards().map(nodes))
        };
        let sets = locate().await;
        let spares_the_catalog = |nodes: &&Vec<usize>| {
            !nodes.contains(&voters[0]) && nodes.iter().any(|node| !voters.contains(node))
        };
        let lost = sets.iter().find(spares_the_catalog).unwrap();
        lost.iter().for_each(|&node| cluster.pause(node, true));
        let is_rest_repaired = |status: &Status| {
            status.nodes.len() == 6
                && status.backlog.groups_filling == status.backlog.groups_unavailable
        };
        status_within(&cluster, voters[0], 90 * SECOND, is_rest_repaired).await;
        lost.iter().for_each(|&node| cluster.pause(node, false));
    });
}

#[test]
fn a_brick_that_nobody_can_supply_is_tried_less_and_less_often() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        settled(client).await;
        let (doomed, _) = crate::derive(client, &source, &cumsum()).await;
        rot(&cluster.machines, doomed.cells);
        assert_eq!(verify(&cluster, 0, &doomed).await.copies_good, 0);
        let messages_in_a_minute = async || {
            let before = cluster.net.messages();
            cluster.sleep(60 * SECOND).await;
            cluster.net.messages() - before
        };
        let (first, second) = (messages_in_a_minute().await, messages_in_a_minute().await);
        assert!(4 * second < 3 * first, "{first} messages, and then {second}");
        client.remove("b", true).await;
    });
}

#[test]
fn repair_does_not_wait_for_the_stalled_disk_of_a_retired_node() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, _| {
        for seed in 0..60 {
            committed(client, client.upload(&format!("c{seed}"), noise(seed)).await).await;
        }
        let (victim, via) = (plain_node(client).await, voters(&cluster).await[0]);
        cluster.machines[victim].set_stalled(true);
        status_within(&cluster, via, 90 * SECOND, |status| status.nodes.len() == 6).await;
        status_within(&cluster, via, 6 * SECOND, tolerates_two).await;
        cluster.machines[victim].set_stalled(false);
        for seed in 0..60 {
            client.remove(&format!("c{seed}"), true).await;
        }
    });
}

#[test]
fn lost_shards_do_not_keep_later_ones_of_their_set_from_being_repaired() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        let mut doomed = Vec::new();
        for _ in 0..100 {
            doomed.push(crate::derive(client, &source, &cumsum()).await.0.cells);
        }
        let job = client.derive(&source, &cumsum(), "c").await.unwrap();
        let (sound, _) = committed(client, job).await;
        settled(client).await;
        let copies = |machines: &[Machine]| -> usize {
            machines.iter().map(|machine| bricks(machine, sound.cells).len()).sum()
        };
        let (due, (left, lost)) = (copies(&cluster.machines), cluster.machines.split_at(5));
        lost.iter().for_each(Machine::power_cut);
        for machine in left {
            for path in doomed.iter().flat_map(|&cells| bricks(machine, cells)) {
                drop(machine.drive().mount().remove_dir(path.rsplit_once('/').unwrap().0));
            }
        }
        let deadline = cluster.now() + 120 * SECOND;
        while copies(left) < due {
            assert!(cluster.now() < deadline, "it has {} copies of {due}", copies(left));
            cluster.sleep(SECOND).await;
        }
        client.remove("b", true).await;
        (5..7).for_each(|node| cluster.boot(node));
    });
}

#[test]
fn a_dead_node_is_retired_although_the_leader_keeps_changing() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, _| {
        settled(client).await;
        let seated = voters(&cluster).await;
        let victim = (1..7).find(|node| !seated.contains(node)).unwrap();
        cluster.machines[victim].power_cut();
        for _ in 0..4 {
            cluster.sleep(cluster.setup.dead_after / 2).await;
            cluster.boot(voters(&cluster).await[0]);
        }
        let dead = status(&cluster, 0).await.dead_nodes;
        assert_eq!(Vec::from_iter(dead.iter().map(|it| cluster.node_at(&it.peer.addr))), [victim]);
        cluster.boot(victim);
    });
}

#[test]
fn a_suspect_is_drained_as_soon_as_it_can_be_spared() {
    let cluster = Cluster::new(Setup { nodes: 6, ..Setup::new(0) });
    play(&cluster, async |_, _| {
        cluster.machines[5].crash();
        cluster.sleep(5 * SECOND).await;
        let confess =
            async |it: Engine| it.catalog().name_suspects([it.catalog().me().id].into()).await;
        cluster.ask(4, confess).await.unwrap();
        cluster.sleep(5 * SECOND).await;
        assert!(status(&cluster, 0).await.nodes.iter().all(|node| node.phase == Phase::Serving));
        cluster.boot(5);
        status_within(&cluster, 0, 60 * SECOND, super::moves::is_drained).await;
    });
}
