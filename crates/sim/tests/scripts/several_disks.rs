//! Nodes that have several disks.

use std::collections::BTreeSet;

use halocline_catalog::{Status, Version};
use halocline_platform::{
    Access,
    sim::{DiskFaults, Drive},
};
use halocline_sim::{Client, Cluster, Setup, repaired};

use crate::{SECOND, chain, committed, cumsum, derive, play, voters};

fn cluster() -> Cluster {
    let mut setup = Setup { disks: 3, nodes: 5, ..Setup::new(0) };
    setup.settings.brick_bytes = Some(64);
    Cluster::new(setup)
}

async fn status(client: &Client<'_>) -> Status {
    client.cluster.sleep(5 * SECOND).await;
    repaired(client).await;
    client.cluster.ask(0, async |engine| engine.catalog().status().await).await.unwrap()
}

fn failed_disks(status: &Status) -> Vec<&str> {
    status.nodes.iter().flat_map(|node| &node.failed_disks).map(|it| &*it.dir).collect()
}

fn members(status: &Status) -> Vec<halocline_core::Peer> {
    status.nodes.iter().map(|node| node.peer.clone()).collect()
}

/// The folders that a drive has of a version.
fn shards(drive: &Drive, version: &Version) -> BTreeSet<String> {
    let prefix = format!("shards/{}.{}.", version.cells.job, version.cells.index);
    let paths = drive.files().into_iter().filter(|(path, _)| path.starts_with(&prefix));
    paths.map(|(path, _)| path.rsplit_once('/').unwrap().0.to_owned()).collect()
}

#[test]
fn a_failed_disk_loses_only_its_own_shards_and_is_taken_back_when_it_works() {
    let cluster = cluster();
    play(&cluster, async |client, source| {
        let (before, leader) = (status(client).await, voters(&cluster).await[0]);
        let drives = cluster.machines[leader].drives();
        let count = |drives: &[Drive]| drives.iter().map(|it| shards(it, &source).len()).sum();
        let held: usize = count(drives);
        for (number, drive) in drives.iter().enumerate() {
            let lost = shards(drive, &source).len();
            assert!(lost > 0);
            drive.set_broken(true);
            derive(client, &source, &chain()).await;
            let after = status(client).await;
            assert_eq!(failed_disks(&after), [format!("/disk{number}")]);
            assert_eq!((members(&after), voters(&cluster).await[0]), (members(&before), leader));
            assert_eq!(count(drives), held + lost);

            drive.set_broken(false);
            cluster.sleep(15 * SECOND).await;
            assert!(failed_disks(&status(client).await).is_empty());
            assert_eq!(count(drives), held);
        }
    });
}

#[test]
fn nodes_and_the_catalog_outlive_any_disks_that_come_back_empty_or_old() {
    let cluster = cluster();
    play(&cluster, async |client, _| {
        let before = status(client).await;
        for kept in 0..3 {
            let old =
                Vec::from_iter(cluster.machines.iter().map(|it| &it.drives()[(kept + 1) % 3]));
            committed(client, client.generate("c", 1).await).await;
            let images = Vec::from_iter(old.iter().map(|drive| drive.snapshot()));
            for name in ["a", "c"] {
                client.remove(name, true).await;
            }
            for machine in &cluster.machines {
                machine.power_cut();
            }
            // A disk that is older than the last start can be told by itself.
            (0..5).for_each(|node| cluster.boot(node));
            for ((machine, drive), image) in cluster.machines.iter().zip(old).zip(images) {
                machine.power_cut();
                drive.roll_back(image);
                machine.drives()[(kept + 2) % 3].erase();
            }
            (0..5).for_each(|node| cluster.boot(node));
            assert_eq!(members(&status(client).await), members(&before));
            assert_eq!(client.open("c").await, None);
        }
    });
}

#[test]
fn shards_are_dealt_evenly_and_later_versions_stay_on_their_disks() {
    let cluster = cluster();
    play(&cluster, async |client, source| {
        client.always_reuse();
        let (first, _) = derive(client, &source, &cumsum()).await;
        let edit = client.edit(&source, [60..64, 0..8].into_iter().collect()).await.unwrap();
        let (edited, _) = committed(client, edit).await;
        let (second, _) = derive(client, &edited, &cumsum()).await;
        // Repair keeps them together too.
        cluster.machines[0].power_cut();
        cluster.machines[0].drives()[1].erase();
        cluster.boot(0);
        status(client).await;
        for machine in &cluster.machines {
            let counts = machine.drives().iter().map(|drive| shards(drive, &first).len());
            assert!(counts.clone().max().unwrap() <= counts.min().unwrap() + 1);
            for drive in machine.drives() {
                let index = |folder: String| folder.rsplit_once('.').unwrap().1.to_owned();
                let indices = |of| Vec::from_iter(shards(drive, of).into_iter().map(index));
                assert_eq!(indices(&source), indices(&edited));
                assert_eq!(indices(&first), indices(&second));
            }
        }
    });
}

#[test]
fn a_full_disk_gets_nothing_new_and_still_gives_what_it_has() {
    let cluster = cluster();
    play(&cluster, async |client, source| {
        client.always_reuse();
        derive(client, &source, &cumsum()).await;
        for drive in cluster.machines.iter().map(|machine| machine.drive()) {
            let capacity = Some(drive.files().iter().map(|(_, size)| size).sum());
            drive.set_faults(DiskFaults { capacity, ..DiskFaults::default() });
        }
        cluster.boot(1);
        assert!(failed_disks(&status(client).await).is_empty());
        for steps in [cumsum(), chain()] {
            let (output, _) = derive(client, &source, &steps).await;
            assert!(cluster.machines.iter().all(|it| shards(it.drive(), &output).is_empty()));
        }
    });
}

#[test]
fn disks_that_were_used_apart_do_not_roll_the_catalog_back() {
    let cluster = Cluster::new(Setup { disks: 2, nodes: 5, ..Setup::new(0) });
    play(&cluster, async |client, _| {
        for (node, machine) in cluster.machines.iter().enumerate() {
            // The disk that ends up older has seen more starts.
            for away in [1, 1, 0] {
                machine.crash();
                (0..2).for_each(|it| machine.drives()[it].set_broken(it == away));
                cluster.boot(node);
                status(client).await;
            }
        }
        let (version, _) = committed(client, client.generate("c", 1).await).await;
        for machine in &cluster.machines {
            machine.power_cut();
            machine.drive().set_broken(false);
        }
        (0..5).for_each(|node| cluster.boot(node));
        assert_eq!(client.open("c").await, Some(version));
    });
}

#[test]
fn a_disk_that_misses_a_recovery_keeps_the_last_copy_that_had_moved_to_it() {
    let cluster = Cluster::new(Setup { disks: 2, nodes: 12, ..Setup::new(0) });
    play(&cluster, async |client, source| {
        let (voters, machines) = (voters(&cluster).await, &cluster.machines);
        let on = |node: usize, folder: &String| {
            machines[node].drives().iter().find(|it| shards(it, &source).contains(folder))
        };
        let mut all = machines.iter().flat_map(|it| shards(it.drive(), &source));
        let folder = all.find(|it| voters[..3].iter().all(|&node| on(node, it).is_none())).unwrap();
        let heir = (0..12).find(|it| !voters.contains(it) && on(*it, &folder).is_none()).unwrap();

        // The shard moves, as if by entries that only the lost voters had.
        machines.iter().for_each(|machine| machine.crash());
        let away = &machines[heir].drives()[1];
        let (holders, to) =
            (Vec::from_iter((0..12).filter_map(|it| on(it, &folder))), away.mount());
        to.create_dir(&folder).unwrap();
        for name in holders[0].mount().list(&folder).unwrap() {
            let path = format!("{folder}/{name}");
            let file = holders[0].mount().open(&path, Access::Read).unwrap();
            file.copy_to(&*to.open(&path, Access::Write).unwrap()).unwrap();
        }
        holders.iter().for_each(|drive| drive.mount().remove_dir(&folder).unwrap());
        (0..12).filter(|it| !voters[..3].contains(it)).for_each(|node| cluster.boot(node));
        cluster.sleep(SECOND).await;
        away.set_broken(true);
        cluster.sleep(5 * SECOND).await;

        let recover = async || {
            let lost = Vec::from_iter(voters[..3].iter().map(|&it| machines[it].addr().to_owned()));
            cluster.ask(voters[3], async move |it| it.catalog().recover(&lost).await).await
        };
        cluster.eventually("the recovery", recover).await;
        voters[..3].iter().for_each(|&node| cluster.boot(node));
        cluster.sleep(5 * SECOND).await;
        away.set_broken(false);
        status(client).await;
        client.read(&source, &source.schema.region).await;
    });
}

/// The full disk's copy of the catalog is old, and cannot catch up from the failed one.
#[test]
fn a_node_goes_on_without_a_disk_that_fails_while_its_other_is_full() {
    let cluster = Cluster::new(Setup { disks: 2, nodes: 5, ..Setup::new(0) });
    play(&cluster, async |client, _| {
        let [failing, full] = cluster.machines[4].drives() else { unreachable!() };
        full.set_faults(DiskFaults { capacity: Some(0), ..DiskFaults::default() });
        committed(client, client.generate("c", 1).await).await;
        cluster.sleep(30 * SECOND).await;
        failing.set_broken(true);
        full.set_faults(DiskFaults::default());
        cluster.sleep(30 * SECOND).await;
        let vitals = cluster.ask(4, async |engine| engine.vitals().await).await.unwrap();
        assert!(vitals.disks.iter().any(|disk| disk.fault.is_some()), "it has not gone on");
        let now = status(client).await;
        assert!(now.nodes.iter().all(|node| node.alive && node.voter), "{now:?}");
        assert_eq!((now.nodes.len(), now.catalog_losses_tolerable), (5, 2));
        cluster.machines[4].power_cut();
        cluster.boot(4);
        assert_eq!(members(&status(client).await), members(&now));
        // A disk that could not be read at a start is used again from the next.
        failing.set_broken(false);
        cluster.machines[4].power_cut();
        cluster.boot(4);
        assert_eq!(members(&status(client).await), members(&now));
    });
}
