//! Nodes are added, drained and removed, while jobs run and nodes fail.

use std::{
    collections::BTreeSet,
    os::unix::fs::MetadataExt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use halocline::model::Phase;
use halocline_core::{DType, ErrorKind};
use tokio::{task::JoinHandle, time::sleep};

use crate::{
    cases::Cases,
    jobs::{SMALL_BRICKS, Stored, cumsum, sea, smooth},
    lab::{Lab, eventually},
};

/// A user who runs one job after another, and checks every answer.
struct Analyst {
    done: Arc<AtomicBool>,
    task: JoinHandle<Stored>,
}

impl Analyst {
    fn start(lab: &Lab, source: &Stored) -> Self {
        let (client, done) = (lab.client.clone(), Arc::new(AtomicBool::new(false)));
        let (source, stop) = (source.clone(), done.clone());
        let task = tokio::spawn(async move {
            for steps in [cumsum(), smooth(1)].iter().cycle() {
                let job = client.submit(&source.request(steps, "out"), Duration::ZERO).await;
                let job = client.wait(job.unwrap()).await.unwrap();
                let output = Stored::new(job, source.cells.apply(steps).unwrap());
                output.check_via(&client).await;
                if stop.load(Relaxed) {
                    return output;
                }
                sleep(Duration::from_millis(100)).await;
            }
            unreachable!("the steps go round for ever")
        });
        Self { done, task }
    }

    /// Gives the last output.
    async fn stop(self) -> Stored {
        self.done.store(true, Relaxed);
        self.task.await.unwrap()
    }
}

impl Lab {
    pub fn url(&self, node: usize) -> &str {
        &self.cluster.nodes[node].url
    }

    /// Waits for a node's phase. It must never be seen that data has fewer than three copies.
    async fn reach(&self, node: usize, phase: Phase) {
        eventually("the node's data has moved", async || {
            let status = self.status().await;
            let is_calm = status.nodes.iter().all(|node| node.alive);
            assert!(!is_calm || status.data_losses_tolerable == 2, "{status:?}");
            status.nodes.iter().any(|it| it.url == self.url(node) && it.phase == phase)
        })
        .await;
    }

    async fn come_to_rest(&self) {
        eventually("nothing is left to move", async || self.status().await.settled).await;
    }

    /// A node's bricks of one version, without the node's own folder.
    fn bricks(&self, node: usize, stored: &Stored) -> BTreeSet<PathBuf> {
        let root = self.cluster.nodes[node].dir.join("shards");
        let paths = self.files(node).into_iter().map(|it| it.strip_prefix(&root).unwrap().into());
        let is_brick = |path: &PathBuf| {
            let (folder, name) = path.to_str().unwrap().split_once('/').unwrap();
            folder.starts_with(&format!("{}.", stored.job.id)) && name.split('-').count() == 3
        };
        paths.filter(is_brick).collect()
    }
}

async fn start(nodes: usize) -> Lab {
    Lab::start(&format!("--nodes {nodes} {SMALL_BRICKS} --retention 0s")).await
}

#[tokio::test]
async fn a_new_node_takes_its_share_and_versions_go_on_sharing_their_bricks() {
    let mut lab = start(7).await;
    let sea = lab.put("sea", Cases::new(1).sea(DType::Float64, [224, 16, 16], [4, 2, 2])).await;
    let heat = lab.compute(&sea, &cumsum(), "heat").await;
    let again = lab.compute(&sea, &cumsum(), "again").await;
    lab.come_to_rest().await;
    let before: Vec<_> = (0..7).map(|node| lab.bricks(node, &sea)).collect();
    let copies: usize = before.iter().map(BTreeSet::len).sum();

    let analyst = Analyst::start(&lab, &sea);
    lab.up("--nodes 8").await;
    lab.reach(7, Phase::Serving).await;
    let last = analyst.stop().await;
    lab.come_to_rest().await;
    let kept = || (0..8).map(|node| lab.bricks(node, &sea).len()).sum::<usize>();
    eventually("the old copies are deleted", async || kept() == copies).await;

    let (taken, share) = (lab.bricks(7, &sea).len() as f64, copies as f64 / 8.0);
    assert!((0.75..1.15).contains(&(taken / share)), "it took {taken} bricks, not {share}");
    assert!((0..7).all(|node| lab.bricks(node, &sea).is_subset(&before[node])));
    let files = |stored| -> BTreeSet<u64> {
        let root = lab.cluster.nodes[7].dir.join("shards");
        lab.bricks(7, stored).iter().map(|it| root.join(it).metadata().unwrap().ino()).collect()
    };
    assert!(!files(&heat).is_empty() && files(&heat) == files(&again));
    for stored in [&sea, &heat, &again, &last] {
        lab.check_copies(stored).await;
    }
}

#[tokio::test]
async fn the_leader_is_drained_and_removed_and_then_any_two_can_still_be_lost() {
    let lab = start(6).await;
    let (sea, leader) = (lab.put("sea", sea(1)).await, lab.leader().await);
    let (url, other) = (lab.url(leader), lab.url((leader + 1) % 6));
    let user = lab.client.for_token(&lab.client.create_token("ann").await.unwrap().token).unwrap();
    for refusal in [user.drain(url).await, user.undo_drain(url).await, user.remove_node(url).await]
    {
        assert_eq!(refusal.unwrap_err().kind, ErrorKind::Denied);
    }
    assert!(lab.client.remove_node(url).await.unwrap_err().message.contains("node drain"));

    let analyst = Analyst::start(&lab, &sea);
    lab.client.drain(url).await.unwrap();
    assert!(lab.client.drain(other).await.unwrap_err().message.contains("add a node"));
    let (fresh, parts) = lab.try_put("fresh", sea.cells.clone()).await.unwrap();
    assert!(parts.iter().all(|part| !part.keepers.iter().any(|replica| replica == url)));
    lab.reach(leader, Phase::Drained).await;
    eventually("the node is empty", async || lab.files(leader).is_empty()).await;
    eventually("it is removed", async || lab.client.remove_node(url).await.is_ok()).await;
    lab.settle_at(5).await;
    let address = url.trim_start_matches("http://");
    eventually("it exits", async || std::net::TcpStream::connect(address).is_err()).await;
    let last = analyst.stop().await;

    lab.erase(&[(leader + 1) % 6, (leader + 2) % 6]).await;
    for stored in [&sea, &fresh, &last] {
        lab.check(stored).await;
    }
}

#[tokio::test]
async fn removing_a_dead_node_starts_its_repair_at_once() {
    let lab = Lab::start(&format!("--nodes 6 {SMALL_BRICKS} --dead-after 1h")).await;
    let sea = lab.put("sea", sea(1)).await;
    let dead = lab.nodes_where(|node| node.voter && !node.leader).await[0];
    let analyst = Analyst::start(&lab, &sea);
    lab.erase(&[dead]).await;
    eventually("it is missed", async || lab.status().await.repair_bytes > 0).await;
    eventually("it is removed", async || lab.client.remove_node(lab.url(dead)).await.is_ok()).await;
    lab.settle_at(5).await;
    let last = analyst.stop().await;
    lab.come_to_rest().await;
    lab.check_copies(&sea).await;
    lab.check_copies(&last).await;
}

#[tokio::test]
async fn up_passes_over_a_node_that_was_removed_while_it_was_stopped() {
    let mut lab = start(6).await;
    let dead = lab.nodes_where(|node| !node.leader).await[0];
    lab.kill(&[dead]).await;
    eventually("it is removed", async || lab.client.remove_node(lab.url(dead)).await.is_ok()).await;
    lab.settle_at(5).await;
    lab.up("").await;
    assert_eq!(lab.status().await.nodes.len(), 5);
    let refusal = lab.command(&format!("up --only {dead}")).await.unwrap_err();
    assert!(refusal.contains("empty its folder"), "{refusal}");
}

#[tokio::test]
async fn status_names_the_upload_that_holds_up_a_drain() {
    let lab = start(6).await;
    let upload = lab.start_upload("sea", &sea(1)).await.unwrap();
    let (job, url) = (upload.job.id, &upload.parts[0].keepers[0]);
    assert!(!lab.command("status").await.unwrap().contains("waits for"));
    lab.client.drain(url).await.unwrap();
    let status = lab.command("status").await.unwrap();
    assert!(status.contains(&format!("The drain of {url} waits for job {job},")), "{status}");
    lab.command(&format!("cancel {job}")).await.unwrap();
    lab.reach(lab.node_at(url), Phase::Drained).await;
    assert!(!lab.command("status").await.unwrap().contains("waits for"));
}

#[tokio::test]
async fn a_stand_in_hands_its_copies_back() {
    let lab = start(7).await;
    let sea = lab.put("sea", sea(1)).await;
    let stalled = lab.nodes_where(|node| !node.leader).await[0];
    lab.stall(stalled).await;
    let heat = lab.compute(&sea, &cumsum(), "heat").await;
    assert!(heat.count("stand_ins") > 0);
    lab.resume(stalled);
    let is_home = |node| lab.bricks(node, &heat).len() == lab.bricks(node, &sea).len();
    eventually("the output lies as its source does", async || (0..7).all(is_home)).await;
    lab.come_to_rest().await;
    lab.check_copies(&heat).await;
}

#[tokio::test]
async fn a_move_outlives_its_target_its_sources_and_the_leader() {
    check_moves(start(7).await).await;
}

#[tokio::test]
async fn so_does_a_move_beside_jobs_that_make_stripes() {
    let flags = format!("--nodes 7 {SMALL_BRICKS} --retention 0s --striping always");
    check_moves(Lab::start(&flags).await).await;
}

async fn check_moves(mut lab: Lab) {
    let target = 6;
    lab.client.drain(lab.url(target)).await.unwrap();
    let large =
        lab.put("large", Cases::new(1).sea(DType::Float64, [2048, 16, 16], [4, 2, 2])).await;
    let analyst = Analyst::start(&lab, &lab.put("sea", sea(2)).await);
    for victim in ["target", "sources", "leader"] {
        lab.client.drain(lab.url(target)).await.unwrap();
        lab.settle().await;
        lab.reach(target, Phase::Drained).await;
        eventually("the node is empty", async || lab.files(target).is_empty()).await;
        let (leader, observer) = (lab.leader().await, lab.via(0));

        // The target runs only in brief turns, and so is caught with its copy half made.
        lab.stall(target).await;
        observer.undo_drain(lab.url(target)).await.unwrap();
        eventually("a move is under way", async || {
            lab.resume(target);
            sleep(Duration::from_millis(10)).await;
            lab.stall(target).await;
            !lab.bricks(target, &large).is_empty()
                && observer.status().await.unwrap().groups_moving > 0
        })
        .await;
        let copied = lab.bricks(target, &large).pop_first().unwrap();
        let sources = (0..6).filter(|&node| lab.bricks(node, &large).contains(&copied));
        match victim {
            "target" => lab.kill(&[target]).await,
            "sources" => lab.kill(&sources.take(2).collect::<Vec<_>>()).await,
            _ => lab.kill(&[leader]).await,
        }
        if victim != "target" {
            lab.resume(target);
        }
        lab.check(&large).await;
        lab.up("").await;
        lab.settle().await;
        lab.reach(target, Phase::Serving).await;
        lab.check_copies(&large).await;
    }
    let last = analyst.stop().await;
    lab.come_to_rest().await;
    lab.check_copies(&last).await;
}
