//! Drains and moves that clients get in the way of.

use std::collections::BTreeSet;

use halocline_catalog::{DesiredState, Job, Phase, Status, Version};
use halocline_core::{Digest, Op};
use halocline_platform::sim::Machine;
use halocline_reference::Array;
use halocline_sim::{Client, Cluster, Setup, settled};
use serde_json::json;

use super::{assert_three_copies, plain_node, status, status_within};
use crate::{SECOND, committed, cumsum, noise, play, rot::bricks};

pub fn is_drained(status: &Status) -> bool {
    status.nodes.iter().any(|node| node.phase == Phase::Drained)
}

async fn append(client: &Client<'_>, base: &Version) -> Version {
    let (region, end) = (&base.schema.region, base.schema.region.0[0].end);
    committed(client, client.edit(base, region.with(0, end..end + 1)).await.unwrap()).await.0
}

#[test]
fn a_drain_ends_while_a_client_keeps_appending() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, mut version| {
        assert!(client.set_desired_state(plain_node(client).await, DesiredState::Drain).await);
        let deadline = cluster.now() + 30 * SECOND;
        while !is_drained(&status(&cluster, 0).await) {
            assert!(cluster.now() < deadline, "still draining at version {}", version.number);
            version = append(client, &version).await;
        }
    });
}

#[test]
fn a_drain_ends_beside_an_idle_upload_which_can_still_be_finished() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, _| {
        let (victim, array) = (plain_node(client).await, noise(3));
        let job = client.create("c", Op::Upload, array.clone()).await;
        assert!(client.set_desired_state(victim, DesiredState::Drain).await);
        let is_held = |status: &Status| status.nodes.iter().any(|it| it.waits_for_jobs == [job.id]);
        status_within(&cluster, 0, 5 * SECOND, is_held).await;
        status_within(&cluster, 0, 40 * SECOND, is_drained).await;
        committed(client, client.send(job, &array).await).await;
    });
}

#[test]
fn a_move_keeps_bricks_shared_that_were_reused_under_other_names() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, source| {
        client.always_reuse();
        let derive = async |source: &Version, steps, name| {
            committed(client, client.derive(source, &steps, name).await.unwrap()).await.0
        };
        let mut outputs = Vec::new();
        for name in ["b", "c"] {
            let copy = derive(&source, json!([{"op": "isel", "ranges": {}}]), name).await;
            outputs.push(derive(&copy, cumsum(), name).await);
        }
        let files_on = |machine: &Machine| {
            let paths = outputs.iter().flat_map(|version| bricks(machine, version.cells));
            BTreeSet::from_iter(paths.map(|it| machine.drive().mount().stat(&it).unwrap().id)).len()
        };
        let victim = plain_node(client).await;
        cluster.sleep(10 * SECOND).await;
        let before: usize = cluster.machines.iter().map(files_on).sum();
        assert!(client.set_desired_state(victim, DesiredState::Drain).await);
        settled(client).await;
        cluster.sleep(10 * SECOND).await;
        assert_eq!(cluster.machines.iter().map(files_on).sum::<usize>(), before);
    });
}

#[test]
fn two_drains_end_beside_an_idle_upload() {
    let cluster = Cluster::new(Setup::new(0));
    play(&cluster, async |client, _| {
        let job = client.create("c", Op::Upload, noise(3)).await;
        for replica in &job.submission.input.placement().unwrap().replicas(0)[..2] {
            let node = cluster.node_at(&replica.addr);
            assert!(client.set_desired_state(node, DesiredState::Drain).await);
        }
        let are_drained = |status: &Status| {
            status.nodes.iter().filter(|it| it.phase == Phase::Drained).count() == 2
        };
        status_within(&cluster, 0, 60 * SECOND, are_drained).await;
        client.cancel(&job).await;
    });
}

async fn upload_with_all_parts(client: &Client<'_>) -> (Job, Vec<Digest>) {
    let zeros = vec![0; 64 * 8 * 8];
    let array = Array::from_bytes(&["time", "y"], "float64", &[64, 8], &[4, 8], zeros);
    let job = client.create("c", Op::Upload, array.unwrap()).await;
    let id = job.id;
    let sending = client.cluster.ask(0, async move |engine| {
        let mut hashes = Vec::new();
        for part in engine.ingest().upload_parts(id).await? {
            let cells = vec![0; 8 * part.region.cells() as usize].into();
            hashes.push(engine.ingest().upload(id, part.brick, cells, Vec::new()).await?);
        }
        Ok(hashes)
    });
    (job, sending.await.unwrap())
}

#[test]
fn the_parts_of_an_open_upload_outlast_the_drain_of_all_their_replicas() {
    let cluster = Cluster::new(Setup { nodes: 9, ..Setup::new(0) });
    play(&cluster, async |client, _| {
        let (job, hashes) = upload_with_all_parts(client).await;
        let id = job.id;
        let replicas = job.submission.input.placement().unwrap().replicas(0);
        let leaving = Vec::from_iter(replicas.iter().map(|it| cluster.node_at(&it.addr)));
        let via = (0..9).find(|node| !leaving.contains(node)).unwrap();
        for &node in &leaving {
            assert!(client.set_desired_state(node, DesiredState::Drain).await);
        }
        let are_drained = |status: &Status| {
            status.nodes.iter().filter(|it| it.phase == Phase::Drained).count() == 3
        };
        status_within(&cluster, via, 60 * SECOND, are_drained).await;
        leaving.iter().for_each(|&node| cluster.machines[node].crash());
        let finishing =
            cluster.ask(via, async move |it| it.ingest().finish_upload(id, hashes).await);
        finishing.await.unwrap();
        assert_three_copies(&cluster, via, &committed(client, job).await.0).await;
        leaving.iter().for_each(|&node| cluster.boot(node));
    });
}

#[test]
fn a_drain_ends_beside_an_upload_that_was_abandoned_as_it_was_being_finished() {
    for restarts in [true, false] {
        let cluster = Cluster::new(Setup::new(0));
        play(&cluster, async |client, _| {
            let victim = plain_node(client).await;
            let (job, hashes) = upload_with_all_parts(client).await;
            let id = job.id;
            cluster.ask(0, async move |engine| engine.catalog().claim(id).await).await.unwrap();
            if restarts {
                cluster.boot(0);
            }
            assert!(client.set_desired_state(victim, DesiredState::Drain).await);
            status_within(&cluster, 0, 60 * SECOND, is_drained).await;
            cluster
                .ask(0, async move |it| it.ingest().finish_upload(id, hashes).await)
                .await
                .unwrap();
            committed(client, job).await;
        });
    }
}
