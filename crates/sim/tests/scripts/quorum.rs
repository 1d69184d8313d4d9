//! Two faults at once, of which one or both are nodes that miscalculate.

mod occasional;

use std::{
    collections::BTreeSet,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use halocline_catalog::{JobState, Version};
use halocline_platform::sim::{DiskFaults, Machine};
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, Setup, repaired, suspects};
use serde_json::json;

use crate::{
    SECOND, chain, committed, cumsum, derive, noise, on_reached, play, rot::bricks, voters,
};

/// Five nodes, and bricks of this size.
fn five_nodes(seed: u64, brick_bytes: u64) -> Cluster {
    let mut setup = Setup { nodes: 5, dead_after: 600 * SECOND, ..Setup::new(seed) };
    setup.settings.brick_bytes = Some(brick_bytes);
    Cluster::new(setup)
}

fn long() -> Array {
    let cells = (0..256 * 8).flat_map(|cell| f64::from(cell).to_le_bytes()).collect();
    Array::from_bytes(&["time", "y"], "float64", &[256, 8], &[4, 8], cells).unwrap()
}

/// The nodes that hold an array of one shard.
fn replicas(cluster: &Cluster, version: &Version) -> [usize; 3] {
    let holds = |&node: &usize| !bricks(&cluster.machines[node], version.cells).is_empty();
    Vec::from_iter((0..cluster.machines.len()).filter(holds)).try_into().unwrap()
}

/// Every machine that this is done to makes the same mistake.
fn spoil(machine: &Machine, kind: &'static str) {
    machine.on_computed(move |what, bytes| bytes[0] ^= u8::from(what == kind) << 4);
}

#[test]
fn two_replicas_that_err_alike_are_outvoted_by_further_nodes() {
    let cluster = five_nodes(0, 1 << 20);
    play(&cluster, async |client, source| {
        let wrong = &replicas(&cluster, &source)[..2];
        wrong.iter().for_each(|&node| spoil(&cluster.machines[node], "cells"));
        derive(client, &source, &cumsum()).await;
        assert_eq!(Vec::from_iter(suspects(client).await.into_keys()), wrong);
    });
}

/// The further nodes' disks are full until the emptied machine has computed the shard again.
#[test]
fn a_wrong_replica_that_is_emptied_after_its_vote_does_not_vote_again() {
    let cluster = five_nodes(0, 1 << 20);
    play(&cluster, async |client, source| {
        let replicas @ [first, second, _] = replicas(&cluster, &source);
        let further = (0..5).filter(|node| !replicas.contains(node));
        let further = Vec::from_iter(further.map(|node| cluster.machines[node].drive()));
        [first, second].iter().for_each(|&node| spoil(&cluster.machines[node], "cells"));
        let hold = |capacity| DiskFaults { capacity, ..DiskFaults::default() };
        for drive in &further {
            drive.set_faults(hold(Some(drive.files().iter().map(|(_, size)| size).sum())));
        }
        let job = client.derive(&source, &cumsum(), "b").await.unwrap();
        // The job must not lose its coordinator, and with it the first vote.
        let is_coordinator =
            |node: usize| job.coordinator.iter().any(|it| cluster.node_at(&it.addr) == node);
        let emptied = if is_coordinator(first) { second } else { first };
        let output = halocline_core::StageId { job: job.id, index: 0 };
        let vote = async || {
            let made = cluster.until(|| !bricks(&cluster.machines[emptied], output).is_empty());
            cluster.within(20 * SECOND, made).await.expect("the machine is asked");
            cluster.sleep(SECOND / 2).await;
        };
        vote().await;
        cluster.machines[emptied].crash();
        cluster.machines[emptied].drive().erase();
        cluster.boot(emptied);
        vote().await;
        further.iter().for_each(|drive| drive.set_faults(hold(None)));
        committed(client, job).await;
        let suspects = suspects(client).await;
        assert!(suspects.keys().all(|it| [first, second].contains(it)), "{suspects:?}");
    });
}

#[test]
fn two_nodes_that_err_alike_give_out_no_wrong_value() {
    let sum = json!([{"op": "sum", "dims": ["time"]}]);
    let cases = [("total", cumsum()), ("sum", cumsum()), ("results", sum), ("halo", chain())];
    for (kind, steps) in cases.into_iter().chain([("import", cumsum())]) {
        let mut named = 0;
        for first in 0..5 {
            let (cluster, wrong) = (five_nodes(0, 256), [first, (first + 1) % 5]);
            play(&cluster, async |client, source| {
                wrong.iter().for_each(|&node| spoil(&cluster.machines[node], kind));
                match kind {
                    "import" => {
                        committed(client, client.import("c", noise(5), &[8, 8]).await).await
                    }
                    _ => derive(client, &source, &steps).await,
                };
                let suspects = suspects(client).await;
                assert!(suspects.keys().all(|it| wrong.contains(it)), "{kind}: {suspects:?}");
                named += suspects.len();
            });
        }
        assert!(named > 0, "no node that was wrong in a {kind} was ever asked for one");
    }
}

/// The leader counts such nodes as silent within seconds, though they still answer.
#[test]
fn a_wrong_replica_commits_nothing_beside_two_whose_writes_fail() {
    let mut setup = Setup::new(0);
    setup.settings.brick_bytes = Some(1 << 20);
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, source| {
        let [wrong, failing @ ..] = replicas(&cluster, &source).map(|it| &cluster.machines[it]);
        spoil(wrong, "cells");
        let set = |write| {
            let faults = || DiskFaults { write, ..DiskFaults::default() };
            failing.iter().for_each(|machine| machine.drive().set_faults(faults()));
        };
        set(1.0);
        let job = client.derive(&source, &cumsum(), "b").await.unwrap();
        cluster.sleep(10 * SECOND).await;
        set(0.0);
        committed(client, job).await;
    });
}

#[test]
fn wrong_bricks_of_a_cancelled_job_do_not_win_once_the_third_replica_is_down() {
    let mut setup = Setup::new(0);
    setup.settings.brick_bytes = Some(1 << 20);
    let (cluster, hold_reports) = crate::miscalculation::reticent(setup);
    play(&cluster, async |client, source| {
        client.always_reuse();
        let [sound, wrong @ ..] = replicas(&cluster, &source);
        let wrong = wrong.map(|node| &cluster.machines[node]);
        wrong.iter().for_each(|machine| spoil(machine, "cells"));
        hold_reports(true);
        let job = client.derive(&source, &cumsum(), "b").await.unwrap();
        let output = halocline_core::StageId { job: job.id, index: 0 };
        let made = cluster.until(|| wrong.iter().all(|it| !bricks(it, output).is_empty()));
        cluster.within(60 * SECOND, made).await.expect("both make their bricks");
        assert_eq!(client.cancel(&job).await.state, JobState::Cancelled);
        cluster.sleep(SECOND).await;
        hold_reports(false);

        wrong.iter().for_each(|machine| machine.on_computed(|_, _| {}));
        cluster.machines[sound].crash();
        cluster.sleep(5 * SECOND).await;
        derive(client, &source, &cumsum()).await;
        cluster.boot(sound);
    });
}

#[test]
fn wrong_checkpoints_do_not_win_once_the_third_replica_is_down() {
    let last_day = json!({"op": "isel", "ranges": {"time": {"start": 255, "stop": 256}}});
    let sum = json!({"op": "sum", "dims": ["y"]});
    // The checkpoint goes into a brick in the first plan, and into a total in the second.
    for steps in [json!([cumsum()[0], last_day]), json!([cumsum()[0], last_day, sum])] {
        let cluster = five_nodes(0, 1 << 20);
        play(&cluster, async |client, _| {
            client.always_reuse();
            let (source, _) = committed(client, client.upload("c", long()).await).await;
            let [sound, wrong @ ..] = replicas(&cluster, &source);
            for node in wrong {
                cluster.machines[node].on_computed(|what, bytes| {
                    if what == "checkpoint" {
                        let middle = bytes.len() / 2;
                        bytes[middle..][..8].iter_mut().for_each(|byte| *byte ^= 1);
                    }
                });
            }
            derive(client, &source, &cumsum()).await;

            wrong.iter().for_each(|&node| cluster.machines[node].on_computed(|_, _| {}));
            cluster.machines[sound].crash();
            cluster.sleep(5 * SECOND).await;
            let (_, job) = derive(client, &source, &steps).await;
            assert!(job.stats.counts["disagreements"] > 0, "no checkpoint was used");
            cluster.boot(sound);
        });
    }
}

/// The first job meets three faults, and so fails, with wrong bricks on one disk.
#[test]
fn a_lone_nodes_bricks_are_neither_committed_nor_reused() {
    let cluster = five_nodes(0, 1 << 20);
    let client = Client::new(&cluster, fastrand::Rng::with_seed(1));
    cluster.run(async {
        repaired(&client).await;
        client.always_reuse();
        let (source, _) = committed(&client, client.upload("a", noise(2)).await).await;
        let [wrong, down @ ..] = replicas(&cluster, &source);
        spoil(&cluster.machines[wrong], "cells");
        down.iter().for_each(|&node| cluster.machines[node].crash());
        cluster.sleep(10 * SECOND).await;
        let id = client.derive(&source, &cumsum(), "c").await.unwrap().id;
        let watch =
            async move |it: halocline_engine::Engine| it.coordinator().watch(id, 60 * SECOND).await;
        let (first, _) = cluster.ask(wrong, watch).await.unwrap();
        assert!(matches!(first.state, JobState::Failed { .. }), "{first:?}");
        assert!(suspects(&client).await.is_empty());

        down.iter().for_each(|&node| cluster.boot(node));
        cluster.sleep(10 * SECOND).await;
        derive(&client, &source, &chain()).await;
        cluster.machines[wrong].on_computed(|_, _| {});
        derive(&client, &source, &cumsum()).await;
        assert_eq!(Vec::from_iter(suspects(&client).await.into_keys()), [wrong]);
    });
}

#[test]
fn stalled_disks_cost_a_job_only_seconds() {
    let mean = json!([{"op": "mean", "dims": ["time"]}]);
    for (stalled, steps) in [(1, chain()), (1, mean.clone()), (2, chain()), (2, mean)] {
        let cluster = Cluster::new(Setup { dead_after: 600 * SECOND, ..Setup::new(0) });
        play(&cluster, async |client, source| {
            let set = |is| cluster.machines[7 - stalled..].iter().for_each(|it| it.set_stalled(is));
            set(true);
            // The first job starts before the nodes have noticed, and the second after.
            for _ in 0..2 {
                let job = cluster.within(90 * SECOND, derive(client, &source, &steps)).await;
                assert!(job.is_some(), "{steps} hangs beside {stalled} stalled disks");
                cluster.sleep(25 * SECOND).await;
            }
            set(false);
        });
    }
}

/// A job runs on shards of many bricks, beside a disk that has just stalled.
#[test]
fn a_borrower_stores_no_source_and_does_not_wait_for_a_stalled_lender() {
    let cluster = five_nodes(0, 64);
    play(&cluster, async |client, _| {
        let (source, _) = committed(client, client.upload("c", long()).await).await;
        let victim = cluster.machines[voters(&cluster).await[4]].clone();
        let (has_stalled, written) = (Arc::new(AtomicBool::new(false)), Arc::new(Mutex::default()));
        let (before, seen) =
            (BTreeSet::from_iter(cluster.machines.iter().flat_map(folders)), written.clone());
        on_reached(&cluster, move |machine, step| {
            if step == "brick.after_sync" {
                if !has_stalled.swap(true, Relaxed) {
                    victim.set_stalled(true);
                }
                BTreeSet::extend(&mut seen.lock().unwrap(), folders(machine));
            }
        });
        let computed = Vec::from_iter(cluster.machines.iter().map(count_bytes_computed));
        let start = cluster.now();
        let job = client.derive(&source, &json!([{"op": "abs"}]), "b").await.unwrap();
        let job = client.wait(&job).await;
        let took = cluster.now() - start;
        assert!(took < 15 * SECOND, "{took:?}");
        let held = Vec::from_iter(cluster.machines.iter().map(|it| bricks(it, source.cells).len()));
        let brick_bytes = 3 * long().bytes.len() / held.iter().sum::<usize>();
        let has_borrowed = |node: usize| computed[node].load(Relaxed) > held[node] * brick_bytes;
        assert!((0..5).any(has_borrowed), "{computed:?} bytes from {held:?} bricks");
        let output = format!("shards/{}.0.", job.id);
        let new = Vec::from_iter(written.lock().unwrap().difference(&before).cloned());
        assert!(!new.is_empty() && new.iter().all(|it| it.1.starts_with(&output)), "{new:?}");
        cluster.machines.iter().for_each(|machine| machine.set_stalled(false));
        committed(client, job).await;
    });
}

/// Counts the bytes of output that a machine computes from now on.
fn count_bytes_computed(machine: &Machine) -> Arc<AtomicUsize> {
    let count = Arc::new(AtomicUsize::new(0));
    let bytes = count.clone();
    machine.on_computed(move |what, cells| {
        bytes.fetch_add(if what == "cells" { cells.len() } else { 0 }, Relaxed);
    });
    count
}

/// A machine's address, with each folder in which it has files of a shard.
fn folders(machine: &Machine) -> BTreeSet<(String, String)> {
    let files = machine.drive().files().into_iter().filter(|(path, _)| path.starts_with("shards/"));
    files
        .map(|(path, _)| (machine.addr().into(), path.rsplit_once('/').unwrap().0.into()))
        .collect()
}

#[test]
fn a_borrower_appends_to_a_base_that_it_lacks() {
    for brick_bytes in [4096, 1 << 20] {
        let cluster = five_nodes(0, brick_bytes);
        play(&cluster, async |client, mut version| {
            let holds = |it: &&Machine| !bricks(it, version.cells).is_empty();
            let drive = cluster.machines.iter().find(holds).unwrap().drive();
            let capacity = Some(drive.files().iter().map(|(_, size)| size).sum());
            drive.set_faults(DiskFaults { capacity, ..DiskFaults::default() });
            for days in [5..7, 64..67, 67..70] {
                let edit = client.edit(&version, version.schema.region.with(0, days)).await;
                let (edited, job) = committed(client, edit.unwrap()).await;
                assert!(job.stats.counts["stand_ins"] > 0 || version.number > 1, "{job:?}");
                version = edited;
            }
            drive.set_faults(DiskFaults::default());
        });
    }
}

/// Such a node answers its coordinator and fails every task, which excuses no vote.
#[test]
fn a_job_commits_beside_a_wrong_node_and_one_that_reaches_only_the_coordinator() {
    for (offset, is_wrong) in (1..4).flat_map(|offset| [(offset, true), (offset, false)]) {
        let cluster = five_nodes(offset as u64, 256);
        play(&cluster, async |client, source| {
            let (net, machines) = (cluster.net.clone(), cluster.machines.clone());
            on_reached(&cluster, move |machine, step| {
                if step != "job.submitted" {
                    return;
                }
                let others =
                    Vec::from_iter(machines.iter().filter(|it| it.addr() != machine.addr()));
                let cut = |victim: &Machine| {
                    let rest = others.iter().map(|it| it.addr()).filter(|&it| it != victim.addr());
                    net.partition(&[victim.addr()], &Vec::from_iter(rest));
                };
                cut(others[0]);
                if is_wrong { spoil(others[offset], "cells") } else { cut(others[offset]) }
            });
            let job = client.wait(&client.derive(&source, &chain(), "b").await.unwrap()).await;
            on_reached(&cluster, |_, _| {});
            cluster.net.heal();
            assert!(committed(client, job).await.1.stats.counts["stand_ins"] > 0);
        });
    }
}

/// Plans whose outputs rest on each kind of value.
fn plans_by_flaw() -> [(&'static str, serde_json::Value); 2] {
    [("cells", cumsum()), ("results", json!([{"op": "sum", "dims": ["time"]}]))]
}

#[test]
fn a_wrong_replica_is_outvoted_although_both_others_are_down() {
    for (kind, steps) in plans_by_flaw() {
        let mut setup = Setup { dead_after: 600 * SECOND, ..Setup::new(0) };
        setup.settings.brick_bytes = Some(1 << 20);
        let cluster = Cluster::new(setup);
        play(&cluster, async |client, source| {
            let [wrong, down @ ..] = replicas(&cluster, &source);
            spoil(&cluster.machines[wrong], kind);
            down.iter().for_each(|&node| cluster.machines[node].crash());
            cluster.sleep(10 * SECOND).await;
            let job = client.derive(&source, &steps, "b").await.unwrap();
            cluster.sleep(5 * SECOND).await;
            assert_eq!(Vec::from_iter(suspects(client).await.into_keys()), [wrong], "{kind}");
            down.iter().for_each(|&node| cluster.boot(node));
            committed(client, job).await;
        });
    }
}

/// The third sound node is a replica, which can vote only on what it borrows.
#[test]
fn a_replica_that_has_lost_its_source_still_votes() {
    for (kind, steps) in plans_by_flaw() {
        for turn in 0..3 {
            let cluster = five_nodes(0, 1 << 20);
            play(&cluster, async |client, source| {
                let replicas = replicas(&cluster, &source);
                let others = Vec::from_iter((0..5).filter(|node| !replicas.contains(node)));
                others.iter().for_each(|&node| spoil(&cluster.machines[node], kind));
                crate::rot::rot(&cluster.machines[replicas[turn]..][..1], source.cells);
                derive(client, &source, &steps).await;
                assert!(suspects(client).await.keys().all(|node| others.contains(node)));
            });
        }
    }
}

/// With parity, all three voters would take the cells that the one holder had cut out.
#[test]
fn a_node_that_cuts_tiles_wrongly_spoils_no_table() {
    let mut setup = Setup::new(0);
    (setup.settings.brick_bytes, setup.settings.compress) = (Some(4096), false);
    setup.settings.striping = halocline_engine::Striping::Always;
    let cluster = Cluster::new(setup);
    play(&cluster, async |client, _| {
        let cells = (0..256 * 64).flat_map(|cell| f64::from(cell).to_le_bytes()).collect();
        let array = Array::from_bytes(&["time", "y"], "float64", &[256, 64], &[8, 64], cells);
        let (source, _) = committed(client, client.upload("c", array.unwrap()).await).await;
        let (striped, _) = derive(client, &source, &cumsum()).await;
        let steps = json!([
            {"op": "isel", "ranges": {"y": {"start": 3, "stop": 5}}},
            {"op": "transpose", "dims": ["y", "time"]},
        ]);
        spoil(&cluster.machines[0], "cut tile");
        spoil(&cluster.machines[1], "cut tile");
        let job = client.wait(&client.derive(&striped, &steps, "a").await.unwrap()).await;
        cluster.machines.iter().for_each(|machine| machine.on_computed(|_, _| {}));
        committed(client, job).await;
        assert!(suspects(client).await.is_empty());
    });
}
