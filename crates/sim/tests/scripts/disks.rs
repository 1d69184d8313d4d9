//! Disks that fill up or rot.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use halocline_catalog::JobState;
use halocline_core::{ErrorKind, Op};
use halocline_engine::Part;
use halocline_platform::sim::{DiskFaults, Machine};
use halocline_sim::{Cluster, Setup, repaired};

use crate::{SECOND, chain, committed, cumsum, derive, noise, on_reached, play};

#[test]
fn a_full_cluster_refuses_writes_and_can_still_be_emptied() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        for seed in 10..14 {
            client.wait(&client.upload("c", noise(seed)).await).await;
        }
        let (old, _) = derive(client, &source, &cumsum()).await;
        // Once the leader hears that the disks are full, it admits no job.
        let upload = client.create("d", Op::Upload, noise(3)).await;
        cluster.sleep(5 * SECOND).await;
        for drive in cluster.machines.iter().map(|machine| machine.drive()) {
            let capacity = Some(drive.files().iter().map(|(_, size)| size).sum());
            drive.set_faults(DiskFaults { capacity, ..DiskFaults::default() });
        }
        client.expect_full_disks();

        let job = client.derive(&source, &chain(), "b").await.unwrap();
        let job = client.wait(&job).await;
        let JobState::Failed { error, unfinished } = job.state else { panic!("{job:?}") };
        assert!(error.kind == ErrorKind::Full && !unfinished.is_empty(), "{error}");
        let part = cluster.ask(0, async move |engine| {
            let Part { brick, region, .. } =
                engine.ingest().upload_parts(upload.id).await?.remove(0);
            engine
                .ingest()
                .upload(upload.id, brick, vec![0; 8 * region.cells() as usize].into(), Vec::new())
                .await
        });
        assert_eq!(part.await.unwrap_err().kind, ErrorKind::Full);
        client.cancel(&upload).await;
        assert_eq!(client.open("d").await, None);
        assert_eq!(client.open("b").await.as_ref(), Some(&old));
        client.read(&old, &old.schema.region).await;
        repaired(client).await;

        client.remove("c", true).await;
        cluster.sleep(5 * SECOND).await;
        assert_eq!(derive(client, &source, &chain()).await.0.number, 2);
    });
}

#[test]
fn a_rotten_copy_fails_no_job_while_the_good_ones_wait_for_power() {
    let mut setup = Setup::new(0);
    setup.settings.brick_bytes = Some(1 << 20);
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, source| {
        cluster.sleep(5 * SECOND).await;
        let stored = |machine: &Machine| {
            let files = machine.drive().files().into_iter();
            Vec::from_iter(files.filter(|(path, _)| path.starts_with("shards/")))
        };
        let machines = cluster.machines.clone();
        on_reached(&cluster, move |coordinator, step| {
            if step == "job.submitted" {
                let replicas = machines.iter().filter(|machine| !stored(machine).is_empty());
                let rotten = replicas.max_by_key(|it| it.addr() == coordinator.addr()).unwrap();
                for (path, _) in stored(rotten) {
                    rotten.drive().flip_bit(&path, 0).unwrap();
                }
                let spared = [coordinator.addr(), rotten.addr()];
                machines
                    .iter()
                    .filter(|it| !spared.contains(&it.addr()))
                    .for_each(Machine::power_cut);
            }
        });
        let job = client.derive(&source, &cumsum(), "b").await.unwrap();
        on_reached(&cluster, |_, _| {});
        cluster.sleep(12 * SECOND).await;
        let down = Vec::from_iter((0..7).filter(|&node| cluster.machines[node].is_down()));
        assert!(down.len() >= 5);
        down.into_iter().for_each(|node| cluster.boot(node));
        committed(client, job).await;
    });
}

#[test]
fn bricks_that_a_failed_sync_of_their_folder_took_away_are_made_again() {
    let mut setup = Setup { dead_after: 600 * SECOND, ..Setup::new(0) };
    setup.settings.brick_bytes = Some(1 << 20);
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, source| {
        // On each node, syncs fail from when its first brick is synced until its task has ended.
        for machine in &cluster.machines {
            let (own, has_failed) = (machine.clone(), AtomicBool::new(false));
            machine.on_reached(move |step| {
                let sync = match step {
                    "brick.after_sync" if !has_failed.swap(true, Relaxed) => 1.0,
                    "shard.before_receipt" => 0.0,
                    _ => return,
                };
                own.drive().set_faults(DiskFaults { sync, ..DiskFaults::default() });
            });
        }
        derive(client, &source, &cumsum()).await;
    });
}
