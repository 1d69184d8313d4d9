//! Outputs that have parity in place of copies.

mod damage;
mod losses;
mod restarts;
mod sources;

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use halocline_catalog::{Job, Located, Version};
use halocline_core::Stripe;
use halocline_engine::{Sharing, Striping};
use halocline_sim::{Client, Cluster, STRIPE_SEEDS, Setup, repaired, run, run_flawed, suspects};
use serde_json::json;

use crate::{chain, committed, cumsum, derive, miscalculation::spoil_once, on_reached, play};

pub fn striping() -> Cluster {
    let mut setup = Setup::new(0);
    (setup.settings.striping, setup.settings.compress) = (Striping::Always, false);
    Cluster::new(setup)
}

pub async fn locate(cluster: &Cluster, version: &Version) -> Located {
    let node = cluster.machines.iter().position(|machine| !machine.is_down()).unwrap();
    let cells = version.cells;
    let ask = || cluster.ask(node, async move |engine| engine.catalog().locate(cells, None).await);
    cluster.eventually("a version's places", async || ask().await).await
}

/// Runs a job, most of whose output must be in stripes. It gives the nodes of the first, by place.
async fn striped(client: &Client<'_>, source: &Version) -> (Version, Job, Vec<usize>) {
    let (output, job) = derive(client, source, &cumsum()).await;
    let Located { stripes, placement, .. } = locate(client.cluster, &output).await;
    assert!(stripes.iter().map(|it| it.members.len()).sum::<usize>() >= 14, "{stripes:?}");
    let node = |index| client.cluster.node_at(&placement.replicas(index)[0].addr);
    (output, job, stripes[0].shards().map(node).collect())
}

pub fn boot_all(cluster: &Cluster) {
    let down = (0..cluster.machines.len()).filter(|&node| cluster.machines[node].is_down());
    down.for_each(|node| cluster.boot(node));
}

#[test]
fn three_workers_share_one_reading() {
    play(&striping(), async |client, source| {
        let (_, job) = derive(client, &source, &json!([{"op": "abs"}])).await;
        assert!(job.stats.counts["bytes_read"] < source.schema.bytes() * 5 / 4, "{job:?}");
    });
}

#[test]
fn keepers_that_read_their_own_disks_are_sent_little_and_outlive_two_losses() {
    let mut setup = Setup::new(0);
    (setup.settings.striping, setup.settings.compress) = (Striping::Always, false);
    setup.settings.sharing = Sharing::Never;
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, source| {
        let taken = Arc::new(AtomicUsize::new(0));
        let count = taken.clone();
        on_reached(&cluster, move |_, step| {
            count.fetch_add((step == "stretch.before_send").into(), Relaxed);
        });
        let (output, _) = derive(client, &source, &json!([{"op": "abs"}])).await;
        let bricks = output.layout.bricks(&output.schema.region).count();
        assert!(
            output.striped_bytes > 0 && (1..bricks).contains(&taken.load(Relaxed)),
            "{taken:?}"
        );
        let count = Arc::new(AtomicUsize::new(0));
        on_reached(&cluster, move |machine, step| {
            if step == "brick.half_written" && [2, 9].contains(&count.fetch_add(1, Relaxed)) {
                machine.power_cut();
            }
        });
        derive(client, &source, &cumsum()).await;
        boot_all(&cluster);
    });
}

#[test]
fn every_pair_of_nodes_may_be_down() {
    let cluster = striping();
    play(&cluster, async |client, source| {
        let (output, ..) = striped(client, &source).await;
        for pair in (0..7).flat_map(|first| (0..first).map(move |second| [first, second])) {
            pair.into_iter().for_each(|node| cluster.machines[node].power_cut());
            client.read(&output, &output.schema.region).await;
            boot_all(&cluster);
            repaired(client).await;
        }
    });
}

/// Each loss is made good from what the last repair wrote.
#[test]
fn both_keepers_two_holders_or_one_of_each_may_be_erased() {
    let cluster = striping();
    play(&cluster, async |client, source| {
        client.always_reuse();
        striped(client, &source).await;
        let (output, rerun, nodes) = striped(client, &source).await;
        assert!(rerun.stats.counts["bricks_reused"] > 0);
        client.remove("a", true).await;
        let last = nodes.len() - 1;
        for pair in [[last - 1, last], [0, 1], [0, last], [1, last - 1]] {
            for machine in pair.map(|place| &cluster.machines[nodes[place]]) {
                machine.crash();
                machine.drive().erase();
            }
            client.read(&output, &output.schema.region).await;
            boot_all(&cluster);
            repaired(client).await;
        }
    });
}

#[test]
fn jobs_and_edits_go_on_without_two_holders() {
    let cluster = striping();
    play(&cluster, async |client, source| {
        let (output, _, nodes) = striped(client, &source).await;
        let (output, ..) = striped(client, &output).await;
        nodes[..2].iter().for_each(|&node| cluster.machines[node].crash());
        committed(client, client.derive(&output, &chain(), "c").await.unwrap()).await;
        let written = output.schema.region.with(0, 60..70);
        let (edited, _) = committed(client, client.edit(&output, written).await.unwrap()).await;
        assert_eq!(locate(&cluster, &edited).await.stripes, []);
        boot_all(&cluster);
    });
}

#[test]
fn a_wrong_parity_dissolves_only_its_stripe() {
    let cluster = striping();
    play(&cluster, async |client, source| {
        let (healthy, ..) = striped(client, &source).await;
        let count = locate(&cluster, &healthy).await.stripes.len();
        let culprit = spoil_once(&cluster, "parity", 3);
        let (output, _) = derive(client, &source, &cumsum()).await;
        assert!(culprit().is_some());
        assert_eq!(locate(&cluster, &output).await.stripes.len(), count - 1);
    });
}

#[test]
fn a_holder_or_a_keeper_that_miscalculates_is_outvoted() {
    for nth in [0, 100, 200, 300] {
        let cluster = striping();
        play(&cluster, async |client, source| {
            let culprit = spoil_once(&cluster, "cells", nth);
            derive(client, &source, &cumsum()).await;
            assert!(suspects(client).await.into_keys().eq([culprit().unwrap()]));
        });
    }
}

#[test]
fn two_nodes_may_lose_power_in_mid_job() {
    for fatal in ["brick.half_written", "brick.after_sync", "shard.before_receipt"] {
        let cluster = striping();
        play(&cluster, async |client, source| {
            let count = Arc::new(AtomicUsize::new(0));
            on_reached(&cluster, move |machine, step| {
                if step == fatal && [2, 9].contains(&count.fetch_add(1, Relaxed)) {
                    machine.power_cut();
                }
            });
            let (_, job) = derive(client, &source, &cumsum()).await;
            assert!(job.fence > 1 || job.stats.counts["stand_ins"] > 0);
            boot_all(&cluster);
        });
    }
}

/// The two that die have a shard's source, whose third copy is on one of its keepers.
#[test]
fn only_the_stripes_that_lose_a_keeper_dissolve() {
    let cluster = striping();
    play(&cluster, async |client, source| {
        let (healthy, ..) = striped(client, &source).await;
        let (sources, plan) = (locate(&cluster, &source).await, locate(&cluster, &healthy).await);
        let nodes = |of: &Located, shard| {
            Vec::from_iter(of.placement.replicas(shard).iter().map(|it| cluster.node_at(&it.addr)))
        };
        let keepers = |stripe: &Stripe| stripe.parities().map(|it| nodes(&plan, it)[0]);
        let members = plan.stripes.iter().flat_map(|it| it.members.iter().map(move |&at| (it, at)));
        let mut choices = members.map(|(stripe, shard)| -> (Vec<_>, Vec<_>) {
            nodes(&sources, shard).into_iter().partition(|node| keepers(stripe).contains(node))
        });
        let (keeper, victims) = choices.find(|(keepers, _)| keepers.len() == 1).unwrap();
        let is_kept = |stripe: &&Stripe| keepers(stripe).iter().all(|it| !victims.contains(it));
        let standing = plan.stripes.iter().filter(is_kept).count();

        client.remove("b", true).await;
        client.entry.set(Some(keeper[0]));
        let doomed = Vec::from_iter(victims.iter().map(|&node| cluster.machines[node].clone()));
        on_reached(&cluster, move |_, step| {
            if step == "brick.half_written" {
                doomed.iter().filter(|it| !it.is_down()).for_each(|it| it.crash());
            }
        });
        let (output, job) = derive(client, &source, &json!([{"op": "abs"}])).await;
        assert_eq!((job.fence, locate(&cluster, &output).await.stripes.len()), (1, standing));
        on_reached(&cluster, |_, _| {});
        boot_all(&cluster);
    });
}

#[test]
fn a_striped_source_is_supplied_by_its_holders() {
    let cluster = striping();
    play(&cluster, async |client, source| {
        let (first, ..) = striped(client, &source).await;
        let (_, job) = derive(client, &first, &json!([{"op": "abs"}])).await;
        assert_eq!(job.stats.counts["copy_bytes_sent"], 0, "a worker had to borrow its tiles");
    });
}

#[test]
fn seeds_in_which_outputs_are_striped_keep_every_promise() {
    for seed in STRIPE_SEEDS..STRIPE_SEEDS + 4 {
        println!("seed {seed}");
        assert!(run(seed).commits > 0 && run_flawed(seed).commits > 0);
    }
}
