//! Jobs whose earlier work is not on the replicas of their source.

mod losses;
mod revisions;

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use fastrand::Rng;
use halocline_catalog::{DesiredState, Job, JobState, Located, Version};
use halocline_core::{BrickId, Protect};
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, Setup, decode_stripes, repaired, settled};
use serde_json::{Value, json};

use crate::{
    SECOND, chain, committed, cumsum, derive,
    miscalculation::spoil_once,
    noise, on_reached, play,
    rot::bricks,
    stripes::{boot_all, locate, striping},
    voters,
};

/// Uploads an array that has several bricks in each shard. All later jobs may reuse work.
async fn archive(client: &Client<'_>) -> Version {
    client.always_reuse();
    let mut rng = Rng::with_seed(4);
    let cells = (0..318 * 8).flat_map(|_| rng.f64().to_le_bytes()).collect();
    let array = Array::from_bytes(&["time", "y"], "float64", &[318, 8], &[4, 8], cells).unwrap();
    committed(client, client.upload("a", array).await).await.0
}

/// Runs a job, and counts the tiles that all its workers compute.
async fn counted(client: &Client<'_>, source: &Version, steps: &Value) -> (Version, Job, u64) {
    let count = Arc::new(AtomicU64::new(0));
    for machine in &client.cluster.machines {
        let count = count.clone();
        machine.on_computed(move |what, _| _ = count.fetch_add((what == "cells").into(), Relaxed));
    }
    let (output, job) = derive(client, source, steps).await;
    (output, job, count.load(Relaxed))
}

fn nodes_of(cluster: &Cluster, located: &Located, shard: u32) -> Vec<usize> {
    located.placement.replicas(shard).iter().map(|peer| cluster.node_at(&peer.addr)).collect()
}

fn tiles_in(version: &Version, shards: &[u32]) -> u64 {
    let dealt = version.layout.deal(&version.schema.region);
    tiles_of(version, shards.iter().flat_map(|shard| &dealt[shard]).copied())
}

fn tiles_of(version: &Version, bricks: impl Iterator<Item = BrickId>) -> u64 {
    let cells = bricks.filter_map(|brick| version.layout.clip(brick, &version.schema.region));
    cells.map(|cells| version.layout.tiling(&cells).positions().cells()).sum()
}

fn all_tiles(version: &Version) -> u64 {
    tiles_in(version, &Vec::from_iter(version.layout.shards(&version.schema.region)))
}

/// How many tiles of a version a node has voted on, as a replica, a holder or a keeper.
async fn votes_of(cluster: &Cluster, version: &Version, node: usize) -> u64 {
    let located = locate(cluster, version).await;
    let own =
        located.placement.shards().filter(|&it| nodes_of(cluster, &located, it).contains(&node));
    let tiles = |shard| match located.stripe_of(shard) {
        Some(stripe) if !stripe.members.contains(&shard) => tiles_in(version, &stripe.members),
        _ => tiles_in(version, &[shard]),
    };
    own.map(tiles).sum()
}

/// The tiles that a version's keepers must compute, given the copies of an earlier one.
async fn new_to_keepers(cluster: &Cluster, earlier: &Version, version: &Version) -> u64 {
    new_beside(cluster, &[&locate(cluster, earlier).await], version, |has| has[0]).await
}

/// The same, if whether a keeper `has_copy` follows from which of several placements give it one.
async fn new_beside(
    cluster: &Cluster,
    earlier: &[&Located],
    version: &Version,
    has_copy: impl Fn(&[bool]) -> bool,
) -> u64 {
    let (before, now) = (earlier[0], locate(cluster, version).await);
    let mut shards = Vec::new();
    for stripe in
        now.stripes.iter().filter(|it| before.stripes.iter().all(|old| old.members != it.members))
    {
        for keeper in stripe.parities().map(|it| nodes_of(cluster, &now, it)[0]) {
            let is_new = |&&shard: &&u32| {
                let has = earlier.iter().map(|it| nodes_of(cluster, it, shard).contains(&keeper));
                !has_copy(&Vec::from_iter(has))
            };
            shards.extend(stripe.members.iter().filter(is_new));
        }
    }
    tiles_in(version, &shards)
}

#[test]
fn a_repeated_job_computes_nothing_on_holders_or_keepers() {
    for steps in [cumsum(), chain()] {
        let cluster = striping();
        play(&cluster, async |client, _| {
            let source = archive(client).await;
            let (first, _, tiles) = counted(client, &source, &steps).await;
            assert!(tiles >= 3 * all_tiles(&source));
            let (second, _, tiles) = counted(client, &source, &steps).await;
            let stripes = locate(&cluster, &first).await.stripes;
            assert!(stripes.len() >= 5);
            assert_eq!((tiles, locate(&cluster, &second).await.stripes), (0, stripes));
        });
    }
}

#[test]
fn a_nightly_rerun_folds_only_the_last_tiles_and_its_version_stands_alone() {
    let cluster = striping();
    play(&cluster, async |client, _| {
        let mut source = archive(client).await;
        let (first, _) = derive(client, &source, &cumsum()).await;
        for day in 318..321 {
            let written = source.schema.region.with(0, day..day + 1);
            (source, _) = committed(client, client.edit(&source, written).await.unwrap()).await;
            let (output, _, tiles) = counted(client, &source, &cumsum()).await;
            let stripes = locate(&cluster, &output).await.stripes;
            assert_eq!(stripes, locate(&cluster, &first).await.stripes);
            // Each worker makes one new tile.
            let changed = output.layout.bricks(&output.schema.region.with(0, day..day + 1));
            assert_eq!(tiles, 3 * changed.count() as u64);
        }
        let (last, _) =
            committed(client, client.derive(&source, &cumsum(), "c").await.unwrap()).await;
        for name in ["a", "b"] {
            client.remove(name, true).await;
        }
        let own = format!("shards/{}.", last.cells.job);
        let files = || cluster.machines.iter().flat_map(|machine| machine.drive().files());
        cluster
            .until(|| files().all(|(it, _)| it.starts_with(&own) || !it.starts_with("shards/")))
            .await;
        assert_eq!(decode_stripes(client).await, locate(&cluster, &last).await.stripes.len());
        for pair in (0..7).flat_map(|first| (0..first).map(move |second| [first, second])) {
            pair.into_iter().for_each(|node| cluster.machines[node].power_cut());
            client.read(&last, &last.schema.region).await;
            boot_all(&cluster);
            repaired(client).await;
        }
    });
}

#[test]
fn a_job_on_a_few_days_does_not_hide_the_work_on_all_of_them() {
    play(&striping(), async |client, _| {
        let source = archive(client).await;
        let steps = |days| json!([{"op": "isel", "ranges": {"time": {"start": 0, "stop": days}}}, {"op": "abs"}]);
        derive(client, &source, &steps(300)).await;
        derive(client, &source, &steps(40)).await;
        assert_eq!(counted(client, &source, &steps(300)).await.2, 0);
    });
}

#[test]
fn a_rerun_without_a_node_computes_only_that_nodes_votes() {
    let cluster = striping();
    play(&cluster, async |client, _| {
        let source = archive(client).await;
        let (first, _) = derive(client, &source, &cumsum()).await;
        let owed = votes_of(&cluster, &first, 6).await;
        cluster.machines[6].crash();
        cluster.sleep(5 * SECOND).await;
        let (second, _, tiles) = counted(client, &source, &cumsum()).await;
        assert_eq!(tiles, owed);
        assert_eq!(locate(&cluster, &second).await.stripes, locate(&cluster, &first).await.stripes);
        boot_all(&cluster);
    });
}

#[test]
fn a_rerun_copies_no_striped_shard_to_the_nodes_that_its_source_is_moving_to() {
    let cluster = striping();
    play(&cluster, async |client, _| {
        let source = archive(client).await;
        derive(client, &source, &cumsum()).await;
        cluster.machines[6].crash();
        cluster.sleep(5 * SECOND).await;
        let written = source.schema.region.with(0, 318..319);
        let (source, _) = committed(client, client.edit(&source, written).await.unwrap()).await;
        assert!(locate(&cluster, &source).await.heirs.shards().next().is_some());
        let (_, job) = derive(client, &source, &cumsum()).await;
        assert_eq!(job.stats.counts["stand_ins"], 0);
        boot_all(&cluster);
    });
}

#[test]
fn a_rerun_follows_the_places_that_a_drain_has_moved() {
    let cluster = striping();
    play(&cluster, async |client, _| {
        let source = archive(client).await;
        let (first, _) = derive(client, &source, &cumsum()).await;
        assert!(client.set_desired_state(6, DesiredState::Drain).await);
        settled(client).await;
        let (second, _, tiles) = counted(client, &source, &cumsum()).await;
        assert_eq!(tiles, 0);
        assert_eq!(locate(&cluster, &second).await.stripes, locate(&cluster, &first).await.stripes);
    });
}

/// Cancels a job that has made all its shards, and gives its coordinator.
async fn cancelled_at_its_end(client: &Client<'_>, source: &Version) -> usize {
    let cluster = client.cluster;
    let voters = voters(cluster).await;
    let coordinator = (0..7).find(|node| !voters.contains(node)).unwrap();
    on_reached(cluster, |machine, step| {
        if step == "job.before_commit" {
            machine.crash();
        }
    });
    client.entry.set(Some(coordinator));
    let job = client.derive(source, &cumsum(), "b").await.unwrap();
    client.entry.set(Some(voters[0]));
    cluster.until(|| cluster.machines[coordinator].is_down()).await;
    assert_eq!(client.cancel(&job).await.state, JobState::Cancelled);
    on_reached(cluster, |_, _| {});
    boot_all(cluster);
    repaired(client).await;
    coordinator
}

#[test]
fn a_resubmit_finds_the_stripes_of_a_cancelled_job_although_a_drain_has_begun() {
    let cluster = striping();
    play(&cluster, async |client, _| {
        let source = archive(client).await;
        let coordinator = cancelled_at_its_end(client, &source).await;
        assert!(client.set_desired_state(coordinator, DesiredState::Drain).await);
        cluster.sleep(SECOND).await;
        let (.., tiles) = counted(client, &source, &cumsum()).await;
        let votes = 3 * all_tiles(&source);
        assert!(0 < tiles && tiles < votes / 5, "{tiles} of {votes}");
    });
}

#[test]
fn a_dissolved_stripe_is_folded_afresh_while_its_holders_link() {
    for races_with_moves in [true, false] {
        let cluster = striping();
        play(&cluster, async |client, _| {
            let source = archive(client).await;
            let culprit = spoil_once(&cluster, "parity", 3);
            let (first, _) = derive(client, &source, &cumsum()).await;
            assert!(culprit().is_some());
            if !races_with_moves {
                settled(client).await;
            }
            let before = locate(&cluster, &first).await;
            let (second, job, tiles) = counted(client, &source, &cumsum()).await;
            assert_eq!(job.stats.counts["chunks_reused"], second.schema.chunk_count());
            let kept = locate(&cluster, &first).await.stripes.len();
            let stripes = locate(&cluster, &second).await.stripes;
            assert_eq!(stripes.len(), kept + 1);
            // Only a copy that came or went while the job ran may count either way.
            let ends = [&before, &locate(&cluster, &first).await];
            let least = new_beside(&cluster, &ends, &second, |has| has[0] || has[1]).await;
            let most = new_beside(&cluster, &ends, &second, |has| has[0] && has[1]).await;
            assert!((least..=most).contains(&tiles), "{tiles} is not in {least}..={most}");
            assert!(races_with_moves || least == most);
        });
    }
}

#[test]
fn a_change_of_protection_computes_only_the_new_parity_or_the_further_copies() {
    for order in [[Protect::Copies, Protect::Parity], [Protect::Parity, Protect::Copies]] {
        let cluster = striping();
        play(&cluster, async |client, _| {
            let source = archive(client).await;
            let mut earlier = None;
            for (protect, votes) in order.into_iter().cycle().zip([3, 2, 0, 0]) {
                client.protect.set(protect);
                let (output, _, tiles) = counted(client, &source, &cumsum()).await;
                let owed = match (&earlier, protect, votes) {
                    (Some(copies), Protect::Parity, 2) => {
                        new_to_keepers(&cluster, copies, &output).await
                    }
                    _ => votes * all_tiles(&source),
                };
                assert_eq!(tiles, owed, "{protect:?}");
                earlier = Some(output.clone());
                let stripes = locate(&cluster, &output).await.stripes;
                assert_eq!(stripes.is_empty(), protect == Protect::Copies);
            }
            client.protect.set(Protect::Auto);
        });
    }
}

#[test]
fn a_row_that_has_rotted_is_folded_again() {
    let cluster = striping();
    play(&cluster, async |client, source| {
        client.always_reuse();
        let (first, _) = derive(client, &source, &cumsum()).await;
        let located = locate(&cluster, &first).await;
        let (stripe, parity) = (&located.stripes[0], located.stripes[0].parities()[0]);
        let keeper = &cluster.machines[nodes_of(&cluster, &located, parity)[0]];
        let row =
            bricks(keeper, first.cells).into_iter().find(|it| it.contains(&format!(".{parity}/")));
        keeper.drive().flip_bit(&row.unwrap(), 9).unwrap();
        assert_eq!(counted(client, &source, &cumsum()).await.2, tiles_in(&first, &stripe.members));
    });
}

#[test]
fn a_resubmit_finds_finished_work_although_all_of_its_source_has_moved() {
    let cluster = Cluster::new(Setup { nodes: 9, dead_after: 600 * SECOND, ..Setup::new(0) });
    let client = &Client::new(&cluster, Rng::with_seed(1));
    cluster.run(async {
        repaired(client).await;
        client.always_reuse();
        let (source, _) = committed(client, client.upload("a", noise(2)).await).await;
        let (before, steps) = (locate(&cluster, &source).await, json!([{"op": "abs"}]));
        let sets =
            Vec::from_iter(before.placement.shards().map(|it| nodes_of(&cluster, &before, it)));
        let voters = voters(&cluster).await;
        let dark = sets.iter().find(|set| set.iter().any(|node| !voters.contains(node))).unwrap();
        let moved = sets.iter().position(|set| set.iter().all(|it| !dark.contains(it))).unwrap();
        dark.iter().for_each(|&node| cluster.machines[node].crash());
        let id = client.derive(&source, &steps, "b").await.unwrap().id;
        let watching = cluster.ask(sets[moved][0], async move |engine| {
            engine.coordinator().watch(id, 60 * SECOND).await
        });
        let (failed, _) = watching.await.unwrap();
        assert!(matches!(failed.state, JobState::Failed { .. }), "{failed:?}");
        boot_all(&cluster);
        repaired(client).await;

        for state in [DesiredState::Drain, DesiredState::Stay] {
            settled(client).await;
            for &node in &sets[moved] {
                assert!(client.set_desired_state(node, state).await);
            }
        }
        cluster.sleep(SECOND).await;
        let now = nodes_of(&cluster, &locate(&cluster, &source).await, moved as u32);
        assert!(now[..3].iter().all(|node| !sets[moved].contains(node)), "{now:?}");
        let (_, job) = derive(client, &source, &steps).await;
        assert_eq!(job.stats.counts["chunks_reused"], failed.stats.counts["chunks_computed"]);
        settled(client).await;
    });
}

#[test]
fn a_cancelled_jobs_work_is_found_although_all_of_its_source_has_moved() {
    let (cluster, hold_reports) =
        crate::miscalculation::reticent(Setup { nodes: 9, ..Setup::new(0) });
    play(&cluster, async |client, source| {
        client.always_reuse();
        let steps = json!([{"op": "abs"}]);
        hold_reports(true);
        let job = client.derive(&source, &steps, "b").await.unwrap();
        cluster.sleep(SECOND / 2).await;
        assert_eq!(client.cancel(&job).await.state, JobState::Cancelled);
        hold_reports(false);
        let replicas = nodes_of(&cluster, &locate(&cluster, &source).await, 0);
        for state in [DesiredState::Drain, DesiredState::Stay] {
            settled(client).await;
            for &node in &replicas {
                assert!(client.set_desired_state(node, state).await);
            }
        }
        cluster.sleep(SECOND).await;
        assert_eq!(derive(client, &source, &steps).await.1.stats.counts["chunks_computed"], 0);
        settled(client).await;
    });
}

#[test]
fn a_resubmit_finds_the_work_of_stripes_that_dissolved() {
    for seed in 0..4 {
        let mut setup = Setup { nodes: 9, dead_after: 600 * SECOND, ..Setup::new(seed) };
        setup.settings.striping = halocline_engine::Striping::Always;
        let cluster = Cluster::new(setup);
        let client = &Client::new(&cluster, Rng::with_seed(seed));
        cluster.run(async {
            repaired(client).await;
            client.always_reuse();
            let cells = (0..16 * 16 * 16).flat_map(|cell| f64::from(cell).to_le_bytes()).collect();
            let array =
                Array::from_bytes(&["time", "y", "x"], "float64", &[16; 3], &[1, 4, 4], cells);
            let (source, _) = committed(client, client.upload("a", array.unwrap()).await).await;
            let (located, voters) = (locate(&cluster, &source).await, voters(&cluster).await);
            let mut sets = located.placement.shards().map(|it| nodes_of(&cluster, &located, it));
            let dark = sets
                .find(|set| !set.contains(&voters[0]) && set.iter().any(|it| !voters.contains(it)))
                .unwrap();
            let entry = (0..9).find(|node| !dark.contains(node) && *node != voters[0]).unwrap();
            client.entry.set(Some(entry));
            dark.iter().for_each(|&node| cluster.machines[node].crash());
            let steps = json!([{"op": "smooth", "dims": ["y", "x"]}, cumsum()[0]]);
            let id = client.derive(&source, &steps, "b").await.unwrap().id;
            cluster.sleep(30 * SECOND).await;
            let failed =
                cluster.ask(entry, async move |it| it.catalog().job(id).await).await.unwrap();
            assert!(
                matches!(failed.state, JobState::Failed { .. }),
                "seed {seed}: {:?}",
                failed.state
            );
            boot_all(&cluster);
            repaired(client).await;
            let reused = derive(client, &source, &steps).await.1.stats.counts["chunks_reused"];
            let finished = failed.stats.counts["chunks_computed"];
            assert!(reused >= finished, "seed {seed}: {reused} of {finished}");
        });
    }
}
