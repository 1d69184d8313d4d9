//! Stopping nodes on purpose, one after another, and starting them on what they stored.

use std::{cell::Cell, fs, time::Duration};

use halocline::model::JobState;
use halocline_core::limits;
use rustix::process::Signal;
use serde_json::json;

use crate::{
    jobs::{SMALL_BRICKS, cumsum, sea, smooth},
    lab::{Lab, eventually},
};

impl Lab {
    /// Stops a node as systemd does, and asserts that it had handed everything over.
    async fn stop(&self, node: usize) {
        let log = self.cluster.nodes[node].dir.with_extension("log");
        let before = fs::read(&log).unwrap().len();
        self.signal(node, Signal::TERM);
        let pid = fs::File::open(log.with_extension("pid")).unwrap();
        eventually("the node exits", async || pid.try_lock_shared().is_ok()).await;
        let said = &fs::read_to_string(&log).unwrap()[before..];
        assert!(said.contains("stopped clean=true"), "{said}");
    }

    /// Succeeds or fails as `halocline node can-stop` does.
    async fn can_stop(&self, nodes: &[usize]) -> Result<String, String> {
        let urls: Vec<_> = nodes.iter().map(|&node| self.url(node)).collect();
        self.command(&format!("node can-stop {}", urls.join(" "))).await
    }
}

#[tokio::test]
async fn every_node_restarts_in_turn_while_jobs_and_uploads_stay_right() {
    let lab = Lab::start(&format!("--nodes 6 {SMALL_BRICKS}")).await;
    let (source, is_over) = (lab.put("sea", sea(1)).await, Cell::new(false));
    let rounds = Cell::new(0);
    let load = async |name: &str| {
        let mut made = Vec::new();
        while !is_over.get() {
            let cells = lab.put(&format!("{name}{}", made.len()), sea(rounds.get())).await;
            lab.compute(&cells, &cumsum(), name).await;
            made.push(lab.compute(&source, &smooth(1 + rounds.get() as u32 % 9), name).await);
            rounds.set(rounds.get() + 1);
        }
        made
    };
    let roll = async {
        for node in 0..lab.size() {
            lab.command(&format!("node can-stop {} --wait", lab.url(node))).await.unwrap();
            lab.stop(node).await;
            let before = rounds.get();
            eventually("work is done without it", async || rounds.get() > before + 1).await;
            lab.command(&format!("up --only {node}")).await.unwrap();
            lab.command("status --wait-healthy").await.unwrap();
        }
        is_over.set(true);
    };
    let (first, second, ()) = tokio::join!(load("a"), load("b"), roll);
    lab.command("status --wait --wait-healthy").await.unwrap();
    for stored in first.iter().chain(&second) {
        lab.check_copies(stored).await;
    }
    let status = lab.status().await;
    assert!(status.nodes.iter().all(|node| node.release == env!("CARGO_PKG_VERSION")));
}

#[tokio::test]
async fn a_leader_that_is_told_to_stop_first_hands_over_the_lead_and_its_job() {
    let lab = Lab::start(&format!("--nodes 6 {SMALL_BRICKS}")).await;
    let (sea, leader) = (lab.put("sea", sea(1)).await, lab.leader().await);
    let endless = sea.request(&json!(vec![&smooth(limits::PASSES)[0]; 8]), "out");
    let there = lab.via(leader).with_given_nodes_only();
    let job = there.submit(&endless, Duration::ZERO).await.unwrap();
    assert_eq!(job.coordinator.as_deref(), Some(lab.url(leader)));
    lab.stop(leader).await;

    let job = lab.client.job(job.id, Duration::ZERO).await.unwrap();
    assert_eq!(job.state, JobState::Running);
    assert_ne!(job.coordinator.as_deref(), Some(lab.url(leader)));
    let status = lab.status().await;
    let node = status.nodes.iter().find(|node| node.url == lab.url(leader)).unwrap();
    assert!(!node.alive && !node.leader && !status.healthy);
}

#[tokio::test]
async fn a_node_is_safe_to_stop_only_with_a_loss_to_spare() {
    let mut lab = Lab::start(&format!("--nodes 5 {SMALL_BRICKS}")).await;
    lab.put("sea", sea(1)).await;
    lab.can_stop(&[0]).await.unwrap();
    let two = lab.can_stop(&[0, 1]).await.unwrap_err();
    assert!(two.contains("one good copy") && two.contains("no voter to spare"), "{two}");
    assert!(lab.can_stop(&[0, 1, 2]).await.unwrap_err().contains("the catalog would stop"));
    assert!(lab.command("node can-stop nowhere:1").await.unwrap_err().contains("no node"));

    lab.stop(0).await;
    assert!(lab.can_stop(&[1]).await.unwrap_err().contains("not safe"));
    let late = lab.command("status --wait-healthy --timeout 1s").await.unwrap_err();
    assert!(late.contains("timed out"), "{late}");
    lab.up("").await;
    lab.command("status --wait-healthy").await.unwrap();
    lab.can_stop(&[1]).await.unwrap();

    // The leader has not missed this one yet.
    let victim = lab.nodes_where(|node| !node.leader).await[0];
    lab.kill(&[victim]).await;
    assert!(!lab.client.call_roll().await.unwrap().healthy);
    assert!(lab.can_stop(&[(victim + 1) % 5]).await.unwrap_err().contains("not safe"));
}

#[tokio::test]
async fn a_reserved_node_bars_other_stops_and_is_not_replaced_until_it_is_released() {
    let lab = Lab::start(&format!("--nodes 5 --dead-after 2s {SMALL_BRICKS}")).await;
    let sea = lab.put("sea", sea(1)).await;
    let reserve =
        async |node, flags| lab.command(&format!("node reserve {} {flags}", lab.url(node))).await;
    assert!(reserve(0, "--for 8d").await.unwrap_err().contains("to a week"));
    let (first, second) = tokio::join!(reserve(0, "--for 1h"), reserve(1, "--for 1h"));
    assert_ne!(first.is_ok(), second.is_ok(), "{first:?} {second:?}");
    let node = usize::from(second.is_ok());
    assert!(lab.can_stop(&[2]).await.unwrap_err().contains("not safe"));

    lab.stop(node).await;
    lab.compute(&sea, &cumsum(), "meanwhile").await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert!(lab.command("status").await.unwrap().contains("is reserved for a stop"));
    assert!(lab.status().await.dead_nodes.is_empty());

    lab.command(&format!("node release {}", lab.url(node))).await.unwrap();
    eventually("it is retired", async || lab.status().await.dead_nodes.len() == 1).await;
}

#[tokio::test]
async fn a_folder_in_another_format_is_refused_by_name_and_left_alone() {
    let mut lab = Lab::start("--nodes 1 --copies 1").await;
    let sea = lab.put("sea", sea(1)).await;
    lab.stop(0).await;
    let path = lab.cluster.nodes[0].dir.join("format.json");
    let (own, files) = (fs::read(&path).unwrap(), lab.files(0));
    let cases = [
        (json!({"store": 900}), "holds store format 900, from halocline 9.0.0"),
        (json!({"catalog": 900}), "holds catalog format 900, from halocline 9.0.0"),
        (json!({"index": 1}), "holds index format 1, from halocline 9.0.0"),
        (json!([]), "unknown format"),
    ];
    for (formats, cause) in cases {
        fs::write(&path, json!({"release": "9.0.0", "formats": formats}).to_string()).unwrap();
        let refusal = lab.command("up").await.unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
    }
    assert_eq!(lab.files(0), files);
    fs::write(&path, own).unwrap();
    lab.up("").await;
    lab.check(&sea).await;
}
