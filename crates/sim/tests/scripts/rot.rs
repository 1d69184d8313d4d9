//! Rot in kept work, in files that have many names, and across restarts.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use futures::future::try_join_all;
use halocline_catalog::{JobState, Status, Version};
use halocline_core::{ErrorKind, StageId};
use halocline_engine::{Verification, unpack_pieces};
use halocline_platform::sim::{Machine, NetFaults};
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, Setup, repaired, settled};
use serde_json::{Value, json};

use crate::{SECOND, committed, cumsum, derive, patience::laborious_in_periods, play, voters};

/// The brick files that a machine has of a stage.
pub fn bricks(machine: &Machine, stage: StageId) -> Vec<String> {
    let folders = format!("shards/{}.{}.", stage.job, stage.index);
    let paths = machine.drive().files().into_iter().map(|(path, _)| path);
    paths.filter(|path| path.starts_with(&folders) && path.split('-').count() == 3).collect()
}

/// Damages the first tile in each of those files, which leaves its index sound.
pub fn rot(machines: &[Machine], stage: StageId) {
    let mut count = 0;
    for machine in machines {
        for path in bricks(machine, stage) {
            machine.drive().flip_bit(&path, 9).unwrap();
            count += 1;
        }
    }
    assert!(count > 0, "nothing of {stage:?} is there");
}

pub async fn verify(cluster: &Cluster, version: &Version) -> Verification {
    let version = version.clone();
    cluster.ask(0, async move |engine| engine.replicator().verify(&version).await).await.unwrap()
}

pub async fn status(cluster: &Cluster) -> Status {
    let ask = async || cluster.ask(0, async |engine| engine.catalog().status().await).await;
    cluster.eventually("the status", ask).await
}

async fn assert_sound(cluster: &Cluster, version: &Version) {
    let found = verify(cluster, version).await;
    assert_eq!(found.copies_good, 3 * found.bricks, "{found:?}");
}

async fn append(client: &Client<'_>, base: &Version) -> Version {
    let (region, end) = (&base.schema.region, base.schema.region.0[0].end);
    committed(client, client.edit(base, region.with(0, end..end + 1)).await.unwrap()).await.0
}

fn mean() -> Value {
    json!([{"op": "mean", "dims": ["time"]}])
}

/// Its first stage is the [`mean`], which is kept.
fn against_the_mean(op: &str) -> Value {
    json!([
        {"op": "isel", "ranges": {}}, mean()[0], {"op": "recall", "step": 0},
        {"op": op, "other": {"step": 1}},
    ])
}

fn scrubbing_each_minute() -> Cluster {
    let mut setup = Setup { dead_after: 600 * SECOND, ..Setup::new(0) };
    setup.settings.scrub_interval = 60 * SECOND;
    Cluster::new(setup)
}

#[test]
fn kept_work_is_checked_before_it_is_first_committed() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        client.always_reuse();
        let source = append(client, &source).await;
        let (_, job) = derive(client, &source, &against_the_mean("subtract")).await;
        rot(&cluster.machines, StageId { job: job.id, index: 0 });
        let output = client.wait(&client.derive(&source, &mean(), "b").await.unwrap()).await;
        let JobState::Committed(output) = output.state else { panic!("{output:?}") };
        assert_sound(&cluster, &output).await;
    });
}

#[test]
fn the_scrub_finds_rot_in_kept_work_before_a_later_stage_needs_it() {
    let cluster = scrubbing_each_minute();
    play(&cluster, async |client, source| {
        client.always_reuse();
        let source = append(client, &source).await;
        let (_, job) = derive(client, &source, &against_the_mean("subtract")).await;
        rot(&cluster.machines, StageId { job: job.id, index: 0 });
        cluster.sleep(60 * SECOND).await;
        derive(client, &source, &against_the_mean("add")).await;
    });
}

#[test]
fn a_rotted_stage_fails_no_job() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        client.always_reuse();
        let source = append(client, &source).await;
        let (_, job) = derive(client, &source, &against_the_mean("subtract")).await;
        rot(&cluster.machines, StageId { job: job.id, index: 0 });
        let (output, _) = derive(client, &source, &against_the_mean("add")).await;
        assert_sound(&cluster, &output).await;
    });
}

#[test]
fn an_append_and_its_rerun_each_begin_with_three_sound_copies() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        client.always_reuse();
        let source = append(client, &source).await;
        let (output, _) = derive(client, &source, &cumsum()).await;
        rot(&cluster.machines[2..4], source.cells);
        let longer = append(client, &source).await;
        assert_sound(&cluster, &longer).await;

        repaired(client).await;
        rot(&cluster.machines[2..4], output.cells);
        let (rerun, job) = derive(client, &longer, &cumsum()).await;
        assert!(job.stats.counts["bricks_reused"] > 0);
        assert_sound(&cluster, &rerun).await;
        for earlier in [source, output] {
            verify(&cluster, &earlier).await;
        }
    });
}

#[test]
fn damage_that_is_found_under_one_name_is_repaired_under_all() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, first| {
        let mut versions = vec![first];
        for _ in 0..4 {
            versions.push(append(client, versions.last().unwrap()).await);
        }
        rot(&cluster.machines[2..4], versions[0].cells);
        assert!(verify(&cluster, &versions[0]).await.copies_damaged > 0);
        cluster.sleep(20 * SECOND).await;
        for version in versions.iter().rev() {
            assert_sound(&cluster, version).await;
        }
    });
}

#[test]
fn the_scrub_covers_a_node_that_keeps_restarting() {
    let cluster = scrubbing_each_minute();
    play(&cluster, async |_, source| {
        rot(&cluster.machines[6..], source.cells);
        for _ in 0..20 {
            cluster.sleep(3 * SECOND).await;
            cluster.boot(6);
        }
        cluster.sleep(10 * SECOND).await;
        assert_sound(&cluster, &source).await;
    });
}

#[test]
fn the_scrub_goes_on_while_the_catalog_is_out_of_reach() {
    let cluster = scrubbing_each_minute();
    play(&cluster, async |_, source| {
        rot(&cluster.machines[6..], source.cells);
        crate::cut_off(&cluster, &[6]);
        cluster.sleep(60 * SECOND).await;
        cluster.net.heal();
        cluster.sleep(20 * SECOND).await;
        assert_sound(&cluster, &source).await;
    });
}

#[test]
fn the_oldest_check_stays_within_the_interval_and_is_not_reset_by_a_restart() {
    let cluster = scrubbing_each_minute();
    play(&cluster, async |_, _| {
        let mut oldest = Duration::ZERO;
        for _ in 0..100 {
            cluster.sleep(2 * SECOND).await;
            oldest = oldest.max(status(&cluster).await.oldest_check().unwrap());
        }
        assert!((45 * SECOND..60 * SECOND).contains(&oldest), "{oldest:?}");

        cluster.machines[6].crash();
        cluster.sleep(70 * SECOND).await;
        assert!(status(&cluster).await.oldest_check().unwrap() > 60 * SECOND);
        cluster.boot(6);
        cluster.sleep(5 * SECOND).await;
        assert!(status(&cluster).await.oldest_check().unwrap() < 60 * SECOND, "it has caught up");
        // Node 6 has just checked all its files, so it must remember that they are this old.
        cluster.sleep(30 * SECOND).await;
        cluster.boot(6);
        cluster.sleep(3 * SECOND).await;
        let nodes = status(&cluster).await.nodes;
        let node = nodes.iter().find(|node| node.peer.addr == cluster.machines[6].addr()).unwrap();
        assert!(node.oldest_check.unwrap() > 30 * SECOND);
    });
}

#[test]
fn a_rerun_reads_nothing_but_the_tiles_that_it_shares() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        client.always_reuse();
        let source = append(client, &source).await;
        let (_, cold) = derive(client, &source, &mean()).await;
        assert!(cold.stats.counts["bytes_read"] > 0);
        // The newest name of each brick is now in kept work, but its file is the committed one.
        derive(client, &source, &against_the_mean("subtract")).await;
        for _ in 0..2 {
            let (_, rerun) = derive(client, &source, &mean()).await;
            assert_eq!(rerun.stats.counts["bytes_read"], rerun.stats.counts["bytes_checked"]);
        }
    });
}

#[test]
fn a_power_cut_forgets_no_damage() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        let (lost, _) = derive(client, &source, &cumsum()).await;
        rot(&cluster.machines, lost.cells);
        assert!(verify(&cluster, &lost).await.bricks_lost > 0);
        cluster.machines.iter().for_each(Machine::power_cut);
        (0..7).for_each(|node| cluster.boot(node));
        cluster.sleep(30 * SECOND).await;
        let status = status(&cluster).await;
        assert!(status.backlog.groups_unavailable > 0 && status.data_losses_tolerable == 0);

        client.remove("b", true).await;
        repaired(client).await;
    });
}

#[test]
fn copies_that_are_each_damaged_in_another_tile_mend_each_other() {
    let mut setup = Setup::new(0);
    setup.settings.brick_bytes = Some(4096);
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, source| {
        // The one brick has eight tiles of a little over 512 bytes. Each keeps one sound copy.
        let copies =
            cluster.machines.iter().filter_map(|it| Some((it, bricks(it, source.cells).pop()?)));
        for (copy, (machine, path)) in (0..).zip(copies) {
            for tile in (0..6).filter(|tile| tile % 3 != copy) {
                machine.drive().flip_bit(&path, 512 * tile + 300).unwrap();
            }
        }
        assert_eq!(verify(&cluster, &source).await.copies_good, 0);
        cluster.sleep(20 * SECOND).await;
        assert_sound(&cluster, &source).await;
        client.read(&source, &source.schema.region).await;
    });
}

#[test]
fn a_replica_that_has_sent_rotten_tiles_learns_of_it() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |_, source| {
        let read = async |node| {
            let version = source.clone();
            let reading = cluster.ask(node, async move |engine| {
                engine.reader().read("other", &version, &version.schema.region).await
            });
            reading.await.unwrap()
        };
        let cells = read(0).await;
        rot(&cluster.machines[6..], source.cells);
        for node in (0..6).cycle().take(60) {
            assert_eq!(read(node).await, cells);
        }
        cluster.sleep(20 * SECOND).await;
        assert_sound(&cluster, &source).await;
    });
}

/// A damaged manifest hides its shard's bricks from `verify`, so only repair can find their rot.
#[test]
fn damage_that_is_found_while_its_set_is_being_repaired_is_repaired_in_full() {
    let mut setup = Setup::new(0);
    setup.settings.brick_bytes = Some(64);
    let (cluster, is_held_up) = laborious_in_periods(setup, SECOND / 10);
    play(&cluster, async |client, source| {
        let (output, job) = derive(client, &source, &cumsum()).await;
        let victim = &cluster.machines[6..];
        rot(victim, source.cells);
        rot(victim, output.cells);
        let mut pages = victim[0].drive().files();
        pages.retain(|(it, _)| {
            it.starts_with(&format!("shards/{}.", job.id)) && it.contains("page")
        });
        assert!(!pages.is_empty());
        pages.iter().for_each(|(path, _)| victim[0].drive().flip_bit(path, 40).unwrap());

        is_held_up.store(true, Relaxed);
        assert!(verify(&cluster, &source).await.copies_damaged > 0);
        cluster.sleep(SECOND).await;
        assert!(verify(&cluster, &output).await.copies_damaged > 0);
        is_held_up.store(false, Relaxed);
        cluster.sleep(30 * SECOND).await;
        for version in [&source, &output] {
            assert_sound(&cluster, version).await;
        }
    });
}

#[test]
fn a_late_node_reads_its_copies_before_its_successors_delete_theirs() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        settled(client).await;
        let late = &cluster.machines[6..];
        late[0].crash();
        rot(late, source.cells);
        cluster.sleep(3 * cluster.setup.dead_after).await;
        settled(client).await;

        cluster.boot(6);
        cluster.sleep(10 * SECOND).await;
        settled(client).await;
        assert!(!bricks(&late[0], source.cells).is_empty(), "it has its places back");
        assert_sound(&cluster, &source).await;
    });
}

#[test]
fn a_version_that_is_purged_while_it_is_verified_is_gone_and_not_damaged() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        let voters = voters(&cluster).await;
        let (asker, cells) = ((0..7).find(|node| !voters.contains(node)).unwrap(), source.cells);
        cluster.net.set_faults(NetFaults { delay: SECOND / 10, ..NetFaults::default() });
        let verifying =
            cluster.ask(asker, async move |engine| engine.replicator().verify(&source).await);
        let purging = async {
            // By now it has found the shards, and has asked about only some of them.
            cluster.sleep(SECOND * 2 / 5).await;
            cluster.pause(asker, true);
            cluster.net.set_faults(NetFaults::default());
            client.entry.set(Some(voters[0]));
            client.remove("a", true).await;
            let has_deleted = |&node: &usize| bricks(&cluster.machines[node], cells).is_empty();
            cluster.until(|| voters.iter().all(has_deleted)).await;
            cluster.pause(asker, false);
        };
        assert_eq!(tokio::join!(verifying, purging).0.unwrap_err().kind, ErrorKind::Gone);
    });
}

#[test]
fn a_read_takes_each_tile_from_a_copy_that_has_it_sound() {
    let mut setup = Setup::new(0);
    (setup.settings.brick_bytes, setup.settings.compress) = (Some(8 << 20), false);
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, _| {
        let (shape, cells) = ([96 << 16], vec![1; 96 << 16]);
        let array = Array::from_bytes(&["time"], "int8", &shape, &shape, cells).unwrap();
        let (version, _) = committed(client, client.upload("c", array).await).await;
        let all = cluster.machines.iter().flat_map(|it| bricks(it, version.cells));
        let path = all.min().unwrap();
        let copies = cluster.machines.iter().filter(|it| bricks(it, version.cells).contains(&path));
        for (tile, machine) in (0..).zip(copies) {
            machine.drive().flip_bit(&path, (tile << 16) + 30_000).unwrap();
        }
        let read = async move |it: halocline_engine::Engine| {
            it.reader().read("me", &version, &version.schema.region).await
        };
        assert!(cluster.ask(0, read).await.unwrap() == vec![1; 96 << 16]);
    });
}

#[test]
fn an_answer_that_is_kept_for_a_crowd_hides_no_damage_from_a_checked_read() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, version| {
        let tiles = |readers| {
            let version = version.clone();
            cluster.ask(0, async move |it| {
                let read = |_| it.reader().read_pieces("me", &version, &version.schema.region);
                Ok(try_join_all((0..readers).map(read)).await?.remove(0).concat())
            })
        };
        let (dtype, region) = (version.schema.dtype, &version.schema.region);
        let is_sound = |body: Vec<u8>| unpack_pieces(&body, (dtype, region), |_, _| ()).is_ok();
        assert!(is_sound(tiles(5).await.unwrap()));
        rot(&cluster.machines[..1], version.cells);
        assert!(is_sound(tiles(1).await.unwrap()), "the answer was kept");

        let of = version.clone();
        let check = async move |it: halocline_engine::Engine| {
            it.reader().check_copies("me", &of, &of.schema.region).await
        };
        cluster.ask(0, check).await.unwrap();
        cluster.sleep(10 * SECOND).await;
        repaired(client).await;
        assert_sound(&cluster, &version).await;
    });
}
