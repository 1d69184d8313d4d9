//! Any two nodes may vanish, stall or go back in time.

use std::{fs, os::unix::fs::MetadataExt, time::Duration};

use halocline::model::{Part, TokenFilter};
use halocline_core::ErrorKind;

use crate::{
    jobs::{SMALL_BRICKS, Stored, cumsum, sea, smooth},
    lab::{HANG, Lab, eventually},
};

async fn start(flags: &str) -> (Lab, Stored) {
    let lab = Lab::start(&format!("--nodes 7 {SMALL_BRICKS} {flags}")).await;
    let sea = lab.put("sea", sea(1)).await;
    (lab, sea)
}

#[tokio::test]
async fn every_pair_can_be_erased_right_after_a_commit() {
    erase_every_pair("").await;
}

#[tokio::test]
async fn every_pair_can_be_erased_right_after_a_commit_of_parity() {
    erase_every_pair("--striping always").await;
}

async fn erase_every_pair(flags: &str) {
    let (mut lab, first) = start(flags).await;
    let mut arrays = vec![first];
    let pairs = (0..7).flat_map(|a| (0..a).map(move |b| [a, b]));
    for (round, pair) in (2..).zip(pairs) {
        eprintln!("erasing {pair:?}");
        let sea = lab.put("sea", sea(round)).await;
        let heat = lab.commit(&sea, &cumsum(), "heat").await;
        assert!(flags.is_empty() || lab.has_parity(heat.job.id));
        lab.erase(&pair).await;
        assert!(lab.verify(&heat).await.copies_unreachable > 0, "they kept nothing");
        arrays.extend([sea, heat.clone()]);
        for array in &arrays {
            lab.check(array).await;
        }
        arrays.push(lab.compute(&heat, &smooth(1), "soft").await);

        lab.up("").await;
        lab.settle().await;
        // The first upload stays to the end, when none of the disks that took it is left.
        arrays.drain(1..arrays.len() - 3);
        for array in &arrays {
            lab.check_copies(array).await;
        }
    }
}

#[tokio::test]
async fn repair_replaces_lost_replicas_and_voters_by_itself() {
    let (lab, sea) = start("--dead-after 5s").await;
    let voters = lab.nodes_where(|node| node.voter).await;
    lab.erase(&voters[..2]).await;
    lab.settle_at(5).await;
    assert_eq!(lab.nodes_where(|node| node.voter).await.len(), 5);
    lab.check_copies(&sea).await;

    lab.erase(&voters[2..4]).await;
    lab.check(&sea).await;
    lab.compute(&sea, &cumsum(), "heat").await;
}

#[tokio::test]
async fn a_cluster_grows_and_then_loses_two_of_its_first_nodes() {
    let (mut lab, old) = start("").await;
    lab.up("--nodes 10").await;
    lab.settle().await;
    let new = lab.put("new", sea(2)).await;
    assert!((7..10).all(|node| !lab.files(node).is_empty()), "the new nodes keep nothing");
    lab.erase(&[0, 1]).await;
    for source in [old, new] {
        lab.check_copies(&lab.compute(&source, &cumsum(), "heat").await).await;
    }
}

#[tokio::test]
async fn substitutes_take_the_copies_of_stalled_replicas() {
    let (lab, sea) = start("").await;
    let stalled = [lab.leader().await, lab.nodes_where(|node| !node.leader).await[0]];
    let mut outputs = Vec::new();
    for (node, steps) in stalled.into_iter().zip([cumsum(), smooth(1)]) {
        lab.stall(node).await;
        let output = lab.compute(&sea, &steps, "out").await;
        assert!(output.count("stand_ins") > 0 && output.count("copy_bytes_sent") > 0);
        lab.check_copies(&output).await;
        outputs.push(output);
    }
    stalled.into_iter().for_each(|node| lab.resume(node));
    lab.settle().await;
    for output in &outputs {
        output.check_via(&lab.via(stalled[0])).await;
        lab.check_copies(output).await;
    }
}

#[tokio::test]
async fn a_quick_restart_copies_nothing() {
    let (mut lab, sea) = start("").await;
    let files = |lab: &Lab, time: fn(&fs::Metadata) -> std::io::Result<_>| -> Vec<_> {
        let paths = (0..lab.size()).flat_map(|node| lab.files(node));
        let describe = |file: fs::Metadata| (file.ino(), time(&file).ok());
        paths.map(|path| (describe(path.metadata().unwrap()), path)).collect()
    };
    let (created, pid) = (files(&lab, fs::Metadata::created), lab.cluster.nodes[3].pid);
    lab.kill(&[3]).await;
    assert!(lab.verify(&sea).await.copies_unreachable > 0);
    // `verify` records its checks in these times, so they are compared between its two runs.
    let modified = files(&lab, fs::Metadata::modified);
    lab.up("").await;
    lab.settle().await;
    assert_ne!(lab.cluster.nodes[3].pid, pid);
    assert_eq!(files(&lab, fs::Metadata::modified), modified);
    lab.check_copies(&sea).await;
    assert_eq!(files(&lab, fs::Metadata::created), created);
}

async fn old_disks_catch_up(mut lab: Lab, first: Stored, pair: [usize; 2], blackout: bool) {
    lab.put("doomed", sea(2)).await;
    for node in pair {
        lab.back_up(node).await;
    }
    let second = lab.compute(&first, &cumsum(), "sea").await;
    lab.client.remove("doomed", true).await.unwrap();
    let newest = pair.map(|node| lab.files(node));
    lab.roll_back(&pair).await;
    if blackout {
        lab.kill(&(0..7).filter(|node| !pair.contains(node)).collect::<Vec<_>>()).await;
    }
    for (node, files) in pair.into_iter().zip(newest) {
        assert!(files.iter().any(|file| !file.exists()), "node {node} lost nothing");
    }

    lab.up("").await;
    for client in pair.map(|node| lab.via(node)) {
        assert_eq!(client.array("sea", None).await.unwrap().version, second.info.version);
        assert_eq!(client.array("doomed", None).await.unwrap_err().kind, ErrorKind::NotFound);
        second.check_via(&client).await;
    }
    lab.settle().await;
    lab.check_copies(&second).await;

    // Now the cluster has to rely on what they hold.
    let mut others = lab.nodes_where(|node| node.voter).await;
    others.retain(|node| !pair.contains(node));
    lab.erase(&others[..2]).await;
    assert_eq!(lab.compute(&second, &smooth(1), "sea").await.info.version, 3);
}

#[tokio::test]
async fn replicas_return_from_old_copies_of_their_disks() {
    let (lab, sea) = start("").await;
    let replicas = lab.nodes_where(|node| !node.voter).await;
    old_disks_catch_up(lab, sea, [replicas[0], replicas[1]], false).await;
}

#[tokio::test]
async fn the_leader_and_a_voter_return_from_old_copies_of_their_disks() {
    for blackout in [false, true] {
        let (lab, sea) = start("").await;
        let voter = lab.nodes_where(|node| node.voter && !node.leader).await[0];
        let pair = [lab.leader().await, voter];
        old_disks_catch_up(lab, sea, pair, blackout).await;
    }
}

#[tokio::test]
async fn nodes_that_were_given_up_for_dead_come_back() {
    let (mut lab, sea) = start("--dead-after 5s").await;
    let voters = lab.nodes_where(|node| node.voter).await;
    lab.stall(voters[0]).await;
    lab.kill(&[voters[1]]).await;
    lab.settle_at(5).await;
    let newer = lab.compute(&sea, &cumsum(), "sea").await;

    lab.resume(voters[0]);
    assert_eq!(lab.via(voters[0]).array("sea", None).await.unwrap().version, 2);
    lab.up("").await;
    lab.settle().await;
    lab.check_copies(&sea).await;
    lab.erase(&voters[2..4]).await;
    lab.compute(&newer, &smooth(1), "soft").await;
}

#[tokio::test]
async fn no_reader_is_sent_to_a_node_that_has_gone() {
    let lab = Lab::start(&format!("--nodes 7 {SMALL_BRICKS} --copies 1 --dead-after 2s")).await;
    let keepers = async |version: u64| {
        let target = format!("/v1/arrays/sea/parts?version={version}");
        let parts = lab.client.request_raw("GET", &target, None, HANG).await;
        let parts: Vec<Part> = serde_json::from_slice(&parts.unwrap()).unwrap();
        Vec::from_iter(parts.iter().flat_map(|it| &it.keepers).map(|url| lab.node_at(url)))
    };
    // The array has one part with one keeper, and five of the seven nodes vote.
    let mut found = None;
    eventually("a node with no vote keeps a part", async || {
        let version = lab.put("sea", sea(1)).await.info.version;
        let others = lab.nodes_where(|node| !node.voter).await;
        let keeper = keepers(version).await.into_iter().find(|node| others.contains(node));
        found = keeper.map(|node| (version, node));
        found.is_some()
    })
    .await;
    let (version, gone) = found.unwrap();
    lab.kill(&[gone]).await;
    eventually("it is retired", async || !lab.status().await.dead_nodes.is_empty()).await;
    eventually("it is not listed", async || !keepers(version).await.contains(&gone)).await;
}

#[tokio::test]
async fn a_revoked_token_is_refused_at_once_although_its_clients_node_is_down() {
    let lab = Lab::start("--nodes 5").await;
    let token = lab.client.create_token("ann").await.unwrap();
    // It would go on for this long if it took the refusal for another cluster's.
    let ann = lab.via(4).for_token(&token.token).unwrap().with_retry_timeout(Duration::MAX);
    ann.learn_nodes().await.unwrap();
    let filter = TokenFilter { user: Some("ann".into()), ..TokenFilter::default() };
    lab.client.revoke_tokens(&filter).await.unwrap();
    lab.kill(&[4]).await;
    let refusal = tokio::time::timeout(HANG, ann.status()).await.unwrap().unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::Unauthenticated);
}

#[tokio::test]
async fn a_client_that_is_sent_to_another_cluster_goes_back_to_its_own() {
    let mut lab = Lab::start("--nodes 1 --copies 1").await;
    let other = lab.namesake("--nodes 1 --copies 1").await;
    let token = lab.client.create_token("ann").await.unwrap().token;
    lab.client = lab.client.for_token(&token).unwrap();
    let mut upload = lab.start_upload("sea", &sea(1)).await.unwrap();
    for part in &mut upload.parts {
        part.keepers = vec![other.cluster.nodes[0].url.clone()];
    }
    assert_eq!(lab.send(upload, sea(1), |_| {}).await.unwrap().info.version, 1);

    let refusal = other.client.for_token(&token).unwrap().status().await.unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::Unauthenticated);
}
