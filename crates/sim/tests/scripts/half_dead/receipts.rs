//! Nodes that lose what they have written for a job before it commits.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use futures::future::join;
use halocline_core::{JobId, Op};
use halocline_platform::sim::Machine;
use halocline_reference::Array;
use halocline_sim::{Cluster, Setup};
use serde_json::json;

use super::assert_three_copies;
use crate::{SECOND, committed, on_reached, play, rot::bricks, voters};

/// Deletes a job's folders behind the node's back.
fn lose(machine: &Machine, job: JobId) {
    let (drive, prefix) = (machine.drive(), format!("shards/{job}."));
    let next = || drive.files().into_iter().find(|(path, _)| path.starts_with(&prefix));
    assert!(next().is_some(), "the node has written nothing yet");
    while let Some((path, _)) = next() {
        drive.mount().remove_dir(path.rsplit_once('/').unwrap().0).unwrap();
    }
}

#[test]
fn a_commit_cites_no_shard_that_was_lost_while_the_job_waited_for_another() {
    for restarts in [false, true] {
        let cluster = Cluster::new(Setup::new(0));
        play(&cluster, async |client, source| {
            let voters = voters(&cluster).await;
            // A job would go round one or two stalled disks at once.
            let slow = (0..7).filter(|node| !voters[..4].contains(node));
            let (slow, victim) = (Vec::from_iter(slow.map(|it| &cluster.machines[it])), voters[1]);
            for &machine in &slow {
                let own = machine.clone();
                machine.on_reached(move |step| {
                    if step == "brick.before_sync" {
                        own.set_stalled(true);
                    }
                });
            }
            let steps = json!([{"op": "isel", "ranges": {}}]);
            let job = client.derive(&source, &steps, "b").await.unwrap();
            cluster.sleep(SECOND).await;
            lose(&cluster.machines[victim], job.id);
            if restarts {
                cluster.boot(victim);
            }
            cluster.sleep(SECOND).await;
            assert!(client.open("b").await.is_none(), "the job is still waiting");
            for machine in slow {
                machine.on_reached(|_| {});
                machine.set_stalled(false);
            }
            client.wait(&job).await;
            let cells = client.open("b").await.unwrap().cells;
            let located = cluster.ask(0, async move |it| it.catalog().locate(cells, None).await);
            let placement = located.await.unwrap().placement;
            for shard in placement.shards() {
                for replica in placement.replicas(shard) {
                    let found = bricks(&cluster.machines[cluster.node_at(&replica.addr)], cells);
                    let is_there = found.iter().any(|path| path.contains(&format!(".{shard}/")));
                    assert!(is_there, "{} lacks shard {shard}", replica.addr);
                }
            }
        });
    }
}

#[test]
fn a_commit_cites_no_node_that_fell_silent_just_before_the_last_shard_was_finished() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        let voters = voters(&cluster).await;
        let slow = (0..7).filter(|node| !voters[..4].contains(node));
        let (slow, victim) = (Vec::from_iter(slow.map(|it| &cluster.machines[it])), voters[1]);
        for &machine in &slow {
            let own = machine.clone();
            machine.on_reached(move |it| {
                _ = (it == "brick.before_sync").then(|| own.set_stalled(true))
            });
        }
        client.entry.set(Some(voters[0]));
        let job = client.derive(&source, &json!([{"op": "abs"}]), "b").await.unwrap();
        cluster.sleep(SECOND).await;
        cluster.pause(victim, true);
        cluster.sleep(SECOND / 5).await;
        for machine in slow {
            machine.on_reached(|_| {});
            machine.set_stalled(false);
        }
        let cells = committed(client, job).await.0.cells;
        let located =
            cluster.ask(voters[0], async move |it| it.catalog().locate(cells, None).await);
        let placement = located.await.unwrap().placement;
        assert!(placement.nodes().iter().all(|it| cluster.node_at(&it.addr) != victim));
        cluster.pause(victim, false);
    });
}

#[test]
fn a_loss_that_is_found_while_the_commit_is_on_its_way_is_not_forgotten() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, _| {
        // With only one brick to look for, a node soon misses it, and has no other to miss later.
        client.remove("a", true).await;
        cluster.sleep(10 * SECOND).await;
        let array = Array::from_bytes(&["time"], "float64", &[1], &[1], vec![0; 8]).unwrap();
        let job = client.create("c", Op::Upload, array.clone()).await;
        let (id, voters) = (job.id, voters(&cluster).await);
        let victim =
            cluster.node_at(&job.submission.input.placement().unwrap().replicas(0)[0].addr);
        let followers = voters[1..].iter().filter(|&&node| node != victim).take(3);
        let followers = Vec::from_iter(followers.map(|&node| cluster.machines[node].clone()));
        let has_fired = Arc::new(AtomicBool::new(false));
        let (trigger, stalling) = (has_fired.clone(), followers.clone());
        on_reached(&cluster, move |_, step| {
            if step == "job.before_commit" && !trigger.swap(true, Relaxed) {
                stalling.iter().for_each(|machine| machine.set_stalled(true));
            }
        });
        let fault = async {
            cluster.within(10 * SECOND, cluster.until(|| has_fired.load(Relaxed))).await.unwrap();
            lose(&cluster.machines[victim], id);
            cluster.sleep(4 * SECOND).await;
            followers.iter().for_each(|machine| machine.set_stalled(false));
        };
        let (job, ()) = join(client.send(job, &array), fault).await;
        client.wait(&job).await;
        let cells = client.open("c").await.unwrap().cells;
        let is_back = cluster.until(|| !bricks(&cluster.machines[victim], cells).is_empty());
        cluster.within(15 * SECOND, is_back).await.expect("the brick comes back");
        assert_three_copies(&cluster, 0, &committed(client, job).await.0).await;
    });
}
