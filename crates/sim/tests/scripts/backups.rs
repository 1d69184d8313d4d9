//! Backups, and restores of them, while nodes and their mounts fail.

mod restores;

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use halocline_catalog::Version;
use halocline_platform::sim::NetFaults;
use halocline_sim::{Client, Cluster, Command, Mount, Setup, repaired};

use crate::{SECOND, committed, noise};

/// Runs a script on a healthy cluster that has two versions of "a", and one each of "b" and "c".
fn with_arrays<T>(cluster: &Cluster, script: impl AsyncFnOnce(&Client, Version) -> T) -> T {
    on(cluster, async |client| {
        for (name, seed) in [("b", 3), ("c", 4)] {
            committed(client, client.upload(name, noise(seed)).await).await;
        }
        let (first, _) = committed(client, client.upload("a", noise(2)).await).await;
        script(client, append(client, &first).await).await
    })
}

fn on<T>(cluster: &Cluster, script: impl AsyncFnOnce(&Client) -> T) -> T {
    let client = Client::new(cluster, fastrand::Rng::with_seed(1));
    cluster.run(async {
        repaired(&client).await;
        cluster.within(900 * SECOND, script(&client)).await.expect("the script hangs")
    })
}

async fn append(client: &Client<'_>, base: &Version) -> Version {
    let end = base.schema.region.0[0].end;
    let job = client.edit(base, base.schema.region.with(0, end..end + 1)).await;
    committed(client, job.unwrap()).await.0
}

/// A new cluster that has the storage of another.
fn heir_of(old: &Cluster) -> Cluster {
    let new = Cluster::new(Setup { seed: old.setup.seed + 100, ..old.setup.clone() });
    *new.storage.files.lock() = old.storage.files.lock().clone();
    new
}

/// Backs up as `script` says, and checks that a new cluster gets everything back.
fn assert_restorable(old: &Cluster, script: impl AsyncFnOnce(&Client, Version)) {
    let kept = with_arrays(old, async |client, newest| {
        script(client, newest).await;
        client.kept().await
    });
    on(&heir_of(old), async |client| {
        Command::restore("r", &[]).run(client.cluster).await.unwrap();
        assert_eq!(client.kept().await, kept);
    });
}

#[test]
fn a_backup_writes_a_damaged_file_that_it_shares_again() {
    for folder in ["/packs/", "/records/"] {
        let cluster = Cluster::new(Setup::new(0));
        assert_restorable(&cluster, async |_, _| {
            let (files, before) = (&cluster.storage.files, Command::save("1").run(&cluster).await);
            let root =
                files.lock().iter().find(|it| it.0.ends_with(".finished")).unwrap().1.clone();
            let root = String::from_utf8_lossy(&root[..32]).into_owned();
            let is_shared = |path: &&String| path.contains(folder) && !path.ends_with(&root);
            let victim = files.lock().keys().find(is_shared).unwrap().clone();
            let sound = files.lock()[&victim].clone();
            let mut bytes = sound.to_vec();
            bytes[1] ^= 1;
            files.lock().insert(victim.clone(), bytes.into());

            let after = Command::save("2").run(&cluster).await.unwrap();
            assert_eq!(files.lock()[&victim], sound);
            assert!(after.bytes_copied < before.unwrap().bytes_copied / 10);
        });
    }
}

#[test]
fn nothing_that_a_node_wrote_beneath_its_mount_point_counts() {
    // The first node sees the backup through.
    for node in [0, 4] {
        let cluster = Cluster::new(Setup::new(1));
        assert_restorable(&cluster, async |_, _| {
            let (storage, beneath) = (&cluster.storage, halocline_sim::Tree::default());
            let unmounting = async {
                cluster
                    .until(|| storage.files.lock().keys().any(|it| it.contains("/packs/")))
                    .await;
                storage.mount(&[node], &Mount::Other(beneath.clone()));
                cluster.until(|| !beneath.lock().is_empty()).await;
                storage.mounts.lock().clear();
            };
            let command = Command::save("1");
            futures::join!(command.run(&cluster), unmounting).0.unwrap();
        });
    }
}

#[test]
fn a_backup_is_not_finished_beneath_a_mount_point() {
    let cluster = Cluster::new(Setup::new(2));
    assert_restorable(&cluster, async |_, _| {
        let (storage, fired) = (cluster.storage.clone(), Arc::new(AtomicBool::new(false)));
        let has_fired = fired.clone();
        cluster.machines[0].on_reached(move |step| {
            if step == "backup.before_finish" && !fired.swap(true, Relaxed) {
                storage.mount(&[0], &Mount::Other(storage.copy()));
            }
        });
        Command::save("1").run(&cluster).await.unwrap();
        assert!(has_fired.load(Relaxed));
    });
}

/// Two nodes have a mount like this while the second backup is made, and while it is restored.
fn assert_costs_only_time(mount: fn(&Cluster) -> Mount) {
    for (nodes, faulty) in [(5, [0, 1]), (7, [2, 5])] {
        let old = Cluster::new(Setup { nodes, ..Setup::new(3) });
        let (kept, mount) = with_arrays(&old, async |client, newest| {
            Command::save("1").run(&old).await.unwrap();
            let mount = mount(&old);
            old.storage.mount(&faulty, &mount);
            append(client, &newest).await;
            committed(client, client.upload("b", noise(5)).await).await;
            Command::save("2").run(&old).await.unwrap();
            (client.kept().await, mount)
        });
        on(&heir_of(&old), async |client| {
            client.cluster.storage.mount(&faulty, &mount);
            Command::restore("r", &[]).run(client.cluster).await.unwrap();
            assert_eq!(client.kept().await, kept);
        });
    }
}

#[test]
fn two_nodes_that_see_an_old_copy_of_the_place_cost_only_time() {
    assert_costs_only_time(|cluster| Mount::Other(cluster.storage.copy()));
}

#[test]
fn two_nodes_without_the_mount_cost_only_time() {
    assert_costs_only_time(|_| Mount::Other(<_>::default()));
}

#[test]
fn two_failing_mounts_cost_only_time() {
    assert_costs_only_time(|_| Mount::Failing);
}

#[test]
fn two_hung_mounts_cost_only_time() {
    assert_costs_only_time(|_| Mount::Hung);
}

#[test]
fn two_nodes_that_misread_packs_cost_only_time() {
    assert_costs_only_time(|_| Mount::Garbling("/packs/"));
}

#[test]
fn two_nodes_that_misread_records_cost_only_time() {
    assert_costs_only_time(|_| Mount::Garbling("/records/"));
}

#[test]
fn a_place_that_the_nodes_do_not_share_is_refused() {
    let cluster = Cluster::new(Setup::new(4));
    with_arrays(&cluster, async |_, _| {
        let own = (0..7).map(|node| (node, Mount::Other(<_>::default())));
        *cluster.storage.mounts.lock() = own.collect();
        let refusal = Command::save("1").run(&cluster).await.unwrap_err();
        assert!(refusal.message.contains("do not all see the same files"), "{refusal}");
    });
}

#[test]
fn a_call_that_is_lost_silently_delays_a_backup_only_briefly() {
    let cluster = Cluster::new(Setup::new(5));
    assert_restorable(&cluster, async |_, _| {
        let (net, fired) = (cluster.net.clone(), Arc::new(AtomicBool::new(false)));
        let [caller, writer] = [0, 4].map(|at| cluster.machines[at].addr().to_owned());
        net.set_faults(NetFaults { hang: 1.0, ..NetFaults::default() });
        let has_fired = fired.clone();
        cluster.machines[4].on_reached(move |step| {
            if step == "backup.packs_written" && !fired.swap(true, Relaxed) {
                net.block(&writer, &caller);
            }
        });
        let healing = async {
            cluster.until(|| has_fired.load(Relaxed)).await;
            cluster.sleep(SECOND / 20).await;
            cluster.net.heal();
        };
        let command = Command::save("1");
        let saving = cluster.within(60 * SECOND, command.run(&cluster));
        futures::join!(saving, healing).0.expect("the backup waits").unwrap();
    });
}
