//! Nodes whose process runs on while their disk or their port does not.

mod catalog_files;
mod moves;
mod receipts;
mod repairs;
mod vouching;
mod writers;

use std::time::Duration;

use halocline_catalog::{DesiredState, NodeStatus, Status, Trouble, Version};
use halocline_core::{ErrorKind, ensure};
use halocline_engine::Verification;
use halocline_platform::sim::DiskFaults;
use halocline_sim::{Client, Cluster, Setup, repaired, settled};

use crate::{SECOND, committed, noise, play, rot::bricks, voters};

async fn status(cluster: &Cluster, via: usize) -> Status {
    let ask = async || cluster.ask(via, async |engine| engine.catalog().status().await).await;
    cluster.eventually("the status", ask).await
}

/// Waits for a status that passes a test, which must come in time.
async fn status_within(
    cluster: &Cluster,
    via: usize,
    time: Duration,
    test: impl Fn(&Status) -> bool,
) -> Status {
    let deadline = cluster.now() + time;
    loop {
        let status = status(cluster, via).await;
        assert!(cluster.now() < deadline, "after {time:?}: {status:#?}");
        if test(&status) {
            return status;
        }
        cluster.sleep(SECOND / 4).await;
    }
}

async fn verify(cluster: &Cluster, via: usize, version: &Version) -> Verification {
    let version = version.clone();
    cluster.ask(via, async move |engine| engine.replicator().verify(&version).await).await.unwrap()
}

async fn assert_three_copies(cluster: &Cluster, via: usize, version: &Version) {
    let found = verify(cluster, via, version).await;
    assert_eq!(found.copies_good, 3 * found.bricks, "{found:?}");
}

/// A node that has been retired, and has come back, has a new incarnation.
async fn incarnations(cluster: &Cluster, nodes: impl Iterator<Item = usize>) -> Vec<u64> {
    let ask = |node| {
        cluster.ask(node, async |engine| {
            Ok(engine.catalog().directives().borrow().as_ref().unwrap().incarnation)
        })
    };
    futures::future::try_join_all(nodes.map(ask)).await.unwrap()
}

fn tolerates_two(status: &Status) -> bool {
    (status.data_losses_tolerable, status.catalog_losses_tolerable) == (2, 2)
}

/// Gives the leader, another voter and a plain node a fault in turn. Each must soon stop counting,
/// and be the only one to be retired. Its copies and its seat must go to others.
fn is_replaced(trouble: Trouble, noticed_in: Duration, fault: impl Fn(&Cluster, usize)) {
    for role in 0..3 {
        let cluster = Cluster::new(Setup::new(role as u64));
        play(&cluster, async |client, source| {
            settled(client).await;
            let voters = voters(&cluster).await;
            let plain = (0..7).find(|node| !voters.contains(node)).unwrap();
            let (victim, via) = ([voters[0], voters[1], plain][role], voters[2]);
            let addr = cluster.machines[victim].addr();
            fault(&cluster, victim);

            let is_named = |status: &Status| {
                status.nodes.iter().any(|it| it.peer.addr == addr && it.trouble == Some(trouble))
            };
            let seen = status_within(&cluster, via, noticed_in, is_named).await;
            assert!(seen.data_losses_tolerable < 2, "{seen:?}");
            let is_over = |status: &Status| status.backlog.is_clear && tolerates_two(status);
            status_within(&cluster, via, 60 * SECOND, is_over).await;
            cluster.sleep(2 * cluster.setup.dead_after).await;
            let after = status(&cluster, via).await;
            assert_eq!(after.nodes.iter().filter(|node| node.alive).count(), 6);
            let dead = after.dead_nodes.iter().map(|it| (it.peer.addr.as_str(), it.trouble));
            assert_eq!(Vec::from_iter(dead), [(addr, Some(trouble))]);
            assert_three_copies(&cluster, via, &source).await;

            cluster.net.heal();
            cluster.machines[victim].set_stalled(false);
            cluster.machines[victim].drive().set_faults(DiskFaults::default());
            if trouble == Trouble::DiskFails {
                cluster.boot(victim);
            }
        });
    }
}

#[test]
fn a_node_whose_disk_has_gone_is_replaced() {
    is_replaced(Trouble::DiskFails, 10 * SECOND, |cluster, node| {
        cluster.machines[node].drive().unmount();
    });
}

#[test]
fn a_node_whose_disk_takes_no_writes_is_replaced() {
    is_replaced(Trouble::DiskFails, 10 * SECOND, |cluster, node| {
        cluster.machines[node].drive().set_faults(DiskFaults { write: 1.0, ..<_>::default() });
    });
}

#[test]
fn a_node_whose_files_are_deleted_is_replaced() {
    is_replaced(Trouble::DiskFails, 10 * SECOND, |cluster, node| {
        let drive = cluster.machines[node].drive();
        drive.files().iter().for_each(|(path, _)| drive.mount().remove_file(path).unwrap());
    });
}

#[test]
fn a_node_whose_disk_has_stalled_is_replaced() {
    is_replaced(Trouble::DiskStalled, 30 * SECOND, |cluster, node| {
        cluster.machines[node].set_stalled(true);
    });
}

#[test]
fn a_node_that_cannot_be_called_is_replaced() {
    is_replaced(Trouble::Uncallable, 15 * SECOND, |cluster, node| {
        cluster.net.wall(cluster.machines[node].addr());
    });
}

#[test]
fn a_leader_that_cannot_be_called_retires_nobody() {
    let cluster = Cluster::new(Setup { dead_after: 3 * SECOND, ..Setup::new(0) });
    play(&cluster, async |client, _| {
        settled(client).await;
        let voters = voters(&cluster).await;
        let others = || (0..7).filter(|&node| node != voters[0]);
        let before = incarnations(&cluster, others()).await;
        cluster.net.wall(cluster.machines[voters[0]].addr());
        cluster.sleep(60 * SECOND).await;
        assert_eq!(status(&cluster, voters[1]).await.nodes.len(), 6);
        assert_eq!(incarnations(&cluster, others()).await, before);
        cluster.net.heal();
    });
}

#[test]
fn two_voters_that_cannot_call_out_keep_no_other_from_leading() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, _| {
        settled(client).await;
        let (voters, addr) = (voters(&cluster).await, |node: usize| cluster.machines[node].addr());
        for node in (0..7).filter(|&node| node != voters[0]) {
            voters[1..3].iter().for_each(|&it| cluster.net.wall_against(addr(node), addr(it)));
        }
        cluster.sleep(15 * SECOND).await;
        cluster.machines[voters[0]].crash();
        cluster.sleep(10 * SECOND).await;
        let is_sound = |node: &NodeStatus| voters[3..].iter().any(|&it| addr(it) == node.peer.addr);
        let sound_ones_count = |status: &Status| {
            status.nodes.iter().filter(|node| is_sound(node) && node.alive).count() == 2
        };
        for _ in 0..20 {
            status_within(&cluster, voters[3], SECOND, sound_ones_count).await;
            cluster.sleep(SECOND).await;
        }
        cluster.net.heal();
        cluster.boot(voters[0]);
    });
}

#[test]
fn a_new_node_that_cannot_be_called_gets_no_data() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        let machine = &cluster.machines[6];
        machine.power_cut();
        let is_over = |status: &Status| status.nodes.len() == 6 && tolerates_two(status);
        status_within(&cluster, 0, 60 * SECOND, is_over).await;
        machine.drive().erase();
        cluster.net.wall(machine.addr());
        cluster.boot(6);
        cluster.sleep(60 * SECOND).await;
        assert_eq!(bricks(machine, source.cells), [""; 0]);
        assert_three_copies(&cluster, 0, &source).await;
        cluster.net.heal();
        repaired(client).await;
    });
}

#[test]
fn slow_and_full_disks_and_a_stall_of_all_cost_no_node_its_place() {
    let setup = Setup { work_delay: SECOND / 4, dead_after: 3 * SECOND, ..Setup::new(0) };
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, _| {
        settled(client).await;
        let (voters, before) = (voters(&cluster).await, incarnations(&cluster, 0..7).await);
        for node in [voters[0], (0..7).find(|node| !voters.contains(node)).unwrap()] {
            let (machine, via) = (&cluster.machines[node], voters[1]);
            let capacity = Some(machine.drive().files().iter().map(|(_, size)| size).sum());
            machine.drive().set_faults(DiskFaults { capacity, ..DiskFaults::default() });
            machine.set_stalled(true);
            for _ in 0..15 {
                cluster.sleep(SECOND).await;
                assert!(status(&cluster, via).await.nodes.iter().all(|node| node.alive));
            }
            machine.set_stalled(false);
            cluster.sleep(10 * SECOND).await;
            machine.drive().set_faults(DiskFaults::default());
        }
        cluster.machines.iter().for_each(|machine| machine.set_stalled(true));
        cluster.sleep(60 * SECOND).await;
        cluster.machines.iter().for_each(|machine| machine.set_stalled(false));
        cluster.sleep(10 * SECOND).await;
        assert!(status(&cluster, 0).await.dead_nodes.is_empty());
        assert_eq!(incarnations(&cluster, 0..7).await, before);
    });
}

/// A node that is neither a voter nor node 0, through which the tests ask.
async fn plain_node(client: &Client<'_>) -> usize {
    settled(client).await;
    let voters = voters(client.cluster).await;
    (1..7).find(|node| !voters.contains(node)).unwrap()
}

#[test]
fn an_upload_and_a_verification_do_not_wait_for_a_stalled_disk() {
    let cluster = Cluster::new(Setup { dead_after: 600 * SECOND, ..Setup::new(0) });
    play(&cluster, async |client, source| {
        let victim = plain_node(client).await;
        let job = client.create("c", halocline_core::Op::Upload, noise(3)).await;
        let (id, addr) = (job.id, cluster.machines[victim].addr().to_owned());
        cluster.machines[victim].set_stalled(true);
        let part = cluster.ask(0, async move |engine| {
            let parts = engine.ingest().upload_parts(id).await?;
            let part = parts.iter().find(|it| it.replicas.iter().any(|it| it.addr == addr));
            let part = part.expect("every node is a replica of some part");
            let cells = vec![0; 8 * part.region.cells() as usize];
            engine.ingest().upload(id, part.brick, cells.into(), Vec::new()).await
        });
        part.await.unwrap();
        client.cancel(&job).await;

        cluster.sleep(15 * SECOND).await;
        let found = verify(&cluster, 0, &source).await;
        assert!(found.copies_unreachable > 0 && found.copies_damaged == 0, "{found:?}");
        let upload = async { committed(client, client.upload("c", noise(4)).await).await };
        cluster.within(120 * SECOND, upload).await.expect("the upload ends");
        cluster.machines[victim].set_stalled(false);
    });
}

#[test]
fn a_deleted_folder_of_shards_is_copied_back_unasked() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        let machine = &cluster.machines[plain_node(client).await];
        let before = bricks(machine, source.cells);
        machine.drive().mount().remove_dir("shards").unwrap();
        let is_back = cluster.until(|| bricks(machine, source.cells) == before);
        cluster.within(15 * SECOND, is_back).await.expect("the bricks come back");
    });
}

#[test]
fn a_voter_whose_disk_is_full_loses_its_seat() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, _| {
        settled(client).await;
        let before = voters(&cluster).await;
        let drive = cluster.machines[before[1]].drive();
        let capacity = Some(drive.files().iter().map(|(_, size)| size).sum());
        drive.set_faults(DiskFaults { capacity, ..DiskFaults::default() });
        let pieces = Vec::from_iter((0..12).map(|piece| vec![piece; 256 << 10].into()));
        let put =
            cluster.ask(0, async |engine| engine.catalog().put_labels("ann", pieces, &[]).await);
        put.await.unwrap();
        cluster.sleep(5 * SECOND).await;
        for _ in 0..16 {
            assert_eq!(status(&cluster, 0).await.catalog_losses_tolerable, 1);
            cluster.sleep(SECOND / 4).await;
        }
        status_within(&cluster, 0, 20 * SECOND, tolerates_two).await;
        assert!(!voters(&cluster).await.contains(&before[1]));
        drive.set_faults(DiskFaults::default());
    });
}

#[test]
fn the_holder_of_a_last_copy_is_not_removed_just_after_two_deaths() {
    let cluster = Cluster::new(Setup { nodes: 9, ..Setup::new(0) });
    play(&cluster, async |client, source| {
        settled(client).await;
        let voters = voters(&cluster).await;
        let located =
            cluster.ask(0, async move |it| it.catalog().locate(source.cells, None).await).await;
        let placement = located.unwrap().placement;
        let nodes = |shard| {
            Vec::from_iter(placement.replicas(shard).iter().map(|it| cluster.node_at(&it.addr)))
        };
        let spares_the_catalog = |nodes: &Vec<usize>| {
            !nodes.contains(&voters[0]) && nodes.iter().any(|node| !voters.contains(node))
        };
        let replicas = placement.shards().map(nodes).find(spares_the_catalog).unwrap();
        cluster.machines[replicas[0]].crash();
        status_within(&cluster, voters[0], 5 * SECOND, |it| it.data_losses_tolerable == 1).await;
        replicas[1..].iter().for_each(|&node| cluster.machines[node].crash());
        let addr = cluster.machines[replicas[0]].addr().to_owned();
        let removal = cluster.ask(voters[0], async move |engine| {
            let by_roll_call = engine.catalog().status_by_roll_call().await?;
            ensure!(by_roll_call.data_losses_tolerable == 0, Internal, "{by_roll_call:?}");
            engine.catalog().set_desired_state(&addr, DesiredState::Remove).await
        });
        assert_eq!(removal.await.map_err(|error| error.kind), Err(ErrorKind::Conflict));
        let is_retired = |status: &Status| status.dead_nodes.len() == 3;
        let status = status_within(&cluster, voters[0], 60 * SECOND, is_retired).await;
        assert!(status.dead_nodes.iter().all(|node| node.has_last_copy));
        replicas.iter().for_each(|&node| cluster.boot(node));
    });
}

#[test]
fn a_node_that_is_set_aside_counts_as_no_copy_until_it_is_cleared() {
    // Five nodes are too few to drain it.
    let cluster = Cluster::new(Setup { nodes: 5, ..Setup::new(0) });
    play(&cluster, async |client, _| {
        settled(client).await;
        let naming = cluster.ask(4, async |engine| {
            engine.catalog().name_suspects([engine.catalog().me().id].into()).await
        });
        naming.await.unwrap();
        let seen = status(&cluster, 0).await;
        assert_eq!((seen.data_losses_tolerable, seen.backlog.is_clear), (1, true));
        let outlook = cluster.ask(0, async |it| it.catalog().outlook(vec!["n3:1".into()]).await);
        assert_eq!(outlook.await.unwrap().copies, Some(1));
        assert!(client.set_desired_state(4, DesiredState::Stay).await);
        assert!(tolerates_two(&status(&cluster, 0).await));
    });
}

#[test]
fn every_way_of_writing_ends_beside_two_stalled_disks() {
    for way in 0..4 {
        let cluster = Cluster::new(Setup { dead_after: 600 * SECOND, ..Setup::new(way) });
        play(&cluster, async |client, mut version| {
            cluster.machines[5..].iter().for_each(|machine| machine.set_stalled(true));
            // The first starts before the nodes have noticed, and the second after.
            for _ in 0..2 {
                let (region, end) = (&version.schema.region, version.schema.region.0[0].end);
                let write = async {
                    let job = match way {
                        0 => client.upload("c", noise(3)).await,
                        1 => client.edit(&version, region.with(0, end..end + 9)).await.unwrap(),
                        2 => client.import("c", noise(3), &[4, 8]).await,
                        _ => client.generate("c", 1).await,
                    };
                    committed(client, job).await.0
                };
                let written = cluster.within(120 * SECOND, write).await;
                version = written.unwrap_or_else(|| panic!("way {way} hangs"));
                cluster.sleep(25 * SECOND).await;
            }
            cluster.machines[5..].iter().for_each(|machine| machine.set_stalled(false));
        });
    }
}
