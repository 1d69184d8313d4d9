//! Stripes that lose nodes, or have too few left.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use halocline_catalog::{Attempts, DesiredState, Version};
use halocline_engine::Striping;
use halocline_platform::sim::{Machine, NetFaults};
use halocline_sim::{Client, Cluster, Setup, decode_stripes, repaired, settled};

use super::{boot_all, locate, striped, striping};
use crate::{SECOND, chain, committed, cumsum, derive, on_reached, play, rot::status};

/// Its stripes have six places.
fn eight_nodes() -> Cluster {
    let mut setup = Setup { nodes: 8, ..Setup::new(0) };
    setup.settings.striping = Striping::Always;
    Cluster::new(setup)
}

fn pairs(nodes: &[usize]) -> impl Iterator<Item = [usize; 2]> {
    (0..nodes.len()).flat_map(move |at| nodes[..at].iter().map(move |&other| [other, nodes[at]]))
}

fn erase(cluster: &Cluster, nodes: [usize; 2]) {
    for machine in nodes.map(|node| &cluster.machines[node]) {
        machine.power_cut();
        machine.drive().erase();
    }
}

/// Each loss is made good from what the last repair wrote.
async fn erase_each_pair(client: &Client<'_>, output: &Version, nodes: &[usize]) {
    for pair in pairs(nodes) {
        println!("erasing {pair:?}");
        erase(client.cluster, pair);
        client.read(output, &output.schema.region).await;
        boot_all(client.cluster);
        repaired(client).await;
        settled(client).await;
        assert!(decode_stripes(client).await > 0);
    }
}

#[test]
fn every_pair_may_be_erased_at_the_instant_of_the_commit() {
    for pair in pairs(&[0, 1, 2, 3, 4, 5, 6]) {
        println!("erasing {pair:?}");
        let cluster = striping();
        play(&cluster, async |client, source| {
            let (machines, has_fired) =
                (cluster.machines.clone(), Arc::new(AtomicBool::new(false)));
            let trigger = has_fired.clone();
            on_reached(&cluster, move |_, step| {
                if step == "job.after_commit" && !trigger.swap(true, Relaxed) {
                    machines.iter().for_each(|machine| machine.power_cut());
                }
            });
            let job = client.derive(&source, &cumsum(), "b").await.unwrap();
            cluster.until(|| has_fired.load(Relaxed)).await;
            erase(&cluster, pair);
            (0..7).filter(|node| !pair.contains(node)).for_each(|node| cluster.boot(node));
            let (output, _) = committed(client, job).await;
            assert!(!locate(&cluster, &output).await.stripes.is_empty());
            boot_all(&cluster);
        });
    }
}

#[test]
fn every_pair_may_be_erased_after_a_rerun_a_purge_and_a_drain() {
    let cluster = eight_nodes();
    play(&cluster, async |client, source| {
        client.always_reuse();
        let (_, _, nodes) = striped(client, &source).await;
        let edit = client.edit(&source, source.schema.region.with(0, 64..65)).await;
        let (source, _) = committed(client, edit.unwrap()).await;
        let job = client.derive(&source, &cumsum(), "c").await.unwrap();
        let (output, rerun) = committed(client, job).await;
        assert!(rerun.stats.counts["bricks_reused"] > 0);
        for name in ["a", "b"] {
            client.remove(name, true).await;
        }
        assert!(client.set_desired_state(nodes[0], DesiredState::Drain).await);
        settled(client).await;
        let others = Vec::from_iter((0..8).filter(|&node| node != nodes[0]));
        erase_each_pair(client, &output, &others).await;
    });
}

#[test]
fn drains_that_are_accepted_during_a_job_all_end() {
    let mut setup = Setup { nodes: 8, work_delay: SECOND / 10, ..Setup::new(0) };
    setup.settings.striping = Striping::Always;
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, source| {
        let job = client.derive(&source, &cumsum(), "b").await.unwrap();
        let is_parity = |(path, _): &(String, u64)| path.contains(".214748");
        cluster
            .until(|| cluster.machines.iter().any(|it| it.drive().files().iter().any(is_parity)))
            .await;
        let drain = |node| client.set_desired_state(node, DesiredState::Drain);
        assert_eq!(futures::future::join_all([5, 6, 7].map(drain)).await, [true; 3]);
        committed(client, job).await;
        settled(client).await;
    });
}

#[test]
fn a_stripe_with_too_few_nodes_comes_to_survive_every_pair_again() {
    let cluster = eight_nodes();
    play(&cluster, async |client, source| {
        let (output, _, nodes) = striped(client, &source).await;
        assert_eq!(nodes.len(), 6);
        for node in [7, 6, 5] {
            cluster.machines[node].power_cut();
            cluster.machines[node].drive().erase();
            cluster.sleep(60 * SECOND).await;
            assert_eq!(status(&cluster).await.data_losses_tolerable, 2);
            client.read(&output, &output.schema.region).await;
        }
        for pair in pairs(&[0, 1, 2, 3, 4]) {
            erase(&cluster, pair);
            client.read(&output, &output.schema.region).await;
            pair.into_iter().for_each(|node| cluster.boot(node));
            cluster.sleep(60 * SECOND).await;
            assert_eq!(status(&cluster).await.data_losses_tolerable, 2, "{pair:?}");
            assert!(decode_stripes(client).await > 0);
        }
        cluster.boot(7);
        cluster.sleep(60 * SECOND).await;
        assert_eq!(status(&cluster).await.data_losses_tolerable, 2);
        assert!(decode_stripes(client).await > 0);
        boot_all(&cluster);
    });
}

/// The bytes of the nodes' shards, counting each file once however many names it has.
fn bytes_on_disks(cluster: &Cluster) -> u64 {
    let on_one = |machine: &Machine| {
        let (disk, mut files) = (machine.drive().mount(), machine.drive().files());
        files.retain(|(path, _)| path.starts_with("shards/"));
        let sizes = files.iter().map(|(path, size)| (disk.stat(path).unwrap().id, *size));
        BTreeMap::from_iter(sizes).into_values().sum::<u64>()
    };
    cluster.machines.iter().map(on_one).sum()
}

#[test]
fn versions_go_on_sharing_their_files_after_a_loss_and_a_drain() {
    let cluster = eight_nodes();
    play(&cluster, async |client, source| {
        client.always_reuse();
        let (_, _, nodes) = striped(client, &source).await;
        for _ in 0..3 {
            striped(client, &source).await;
        }
        cluster.sleep(10 * SECOND).await;
        let before = bytes_on_disks(&cluster);
        erase(&cluster, [nodes[0], nodes[5]]);
        boot_all(&cluster);
        repaired(client).await;
        assert!(client.set_desired_state(nodes[1], DesiredState::Drain).await);
        settled(client).await;
        cluster.sleep(10 * SECOND).await;
        let after = bytes_on_disks(&cluster);
        assert!(after <= before, "{after} bytes against {before}");
    });
}

/// Each total waits for the last piece's, and each tile has only one holder or must be rebuilt. So
/// the job needs hundreds of calls in a row.
#[test]
fn a_scan_of_a_striped_source_gets_through_lost_messages_in_one_attempt() {
    for seed in 0..2 {
        let mut setup = Setup { nodes: 6, dead_after: 3600 * SECOND, ..Setup::new(seed) };
        (setup.settings.striping, setup.settings.brick_bytes) = (Striping::Always, Some(128));
        let cluster = Cluster::new(setup);
        play(&cluster, async |client, source| {
            let (output, _) = derive(client, &source, &cumsum()).await;
            assert!(output.striped_bytes > 0);
            [4, 5].into_iter().for_each(|node| cluster.machines[node].crash());
            cluster.sleep(10 * SECOND).await;
            client.entry.set(Some(0));
            let job = client.derive(&output, &chain(), "c").await.unwrap();
            cluster.net.set_faults(NetFaults { loss: 0.05, hang: 0.0, ..NetFaults::default() });
            let job = client.wait(&job).await;
            assert_eq!((job.fence, job.attempts), (1, Attempts::default()));
            cluster.net.set_faults(NetFaults::default());
            committed(client, job).await;
            boot_all(&cluster);
        });
    }
}
