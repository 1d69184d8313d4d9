//! A cluster of simulated machines.

use std::{sync::Arc, time::Duration};

use halocline_core::{Digest, Result};
use halocline_platform::sim::{Machine, Net};
use tokio::time::{sleep, timeout};

use super::fixtures::{commit, committed, creation};
use crate::{Catalog, Config, Receipt, Stats, Status, Version};

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Waits for something that must happen. The limit only turns a hang into a failure.
pub async fn until<T>(what: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            match probe().await {
                Some(found) => return found,
                None => sleep(Duration::from_millis(50)).await,
            }
        }
    };
    timeout(seconds(600), poll).await.unwrap_or_else(|_| panic!("never happened: {what}"))
}

pub struct Rig {
    pub net: Net,
    pub machines: Vec<Machine>,
    /// Each node gets these, with its own address.
    pub config: Config,
    nodes: Vec<Option<Catalog>>,
}

impl Rig {
    /// Machines with nothing running. The first two are the seeds.
    pub fn new(seed: u64, count: usize) -> Self {
        let net = Net::new(seed);
        let machines: Vec<_> =
            (0..count).map(|at| Machine::new(&net, &format!("n{at}:1"))).collect();
        let seeds = machines.iter().take(2).map(|machine| machine.addr().into()).collect();
        let config = Config::new(String::new(), seeds, Digest::of(b"admin token"));
        let config = Config { checks_invariants: true, ..config };
        Self { net, machines, config, nodes: vec![None; count] }
    }

    pub async fn founded(seed: u64, count: usize) -> Self {
        let mut rig = Self::new(seed, count);
        rig.start_all(0..count).await;
        rig.healthy().await;
        rig
    }

    pub async fn try_start(&mut self, at: usize) -> Result<()> {
        let machine = &self.machines[at];
        let config = Config { advertise: machine.addr().into(), ..self.config.clone() };
        let catalog = Catalog::start(machine.try_boot()?, config).await?;
        machine.serve(Arc::new(catalog.clone()));
        self.nodes[at] = Some(catalog);
        Ok(())
    }

    pub async fn start_all(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for at in nodes {
            self.try_start(at).await.unwrap();
        }
    }

    pub fn crash(&mut self, at: usize) {
        self.machines[at].crash();
        self.nodes[at] = None;
    }

    pub fn cut_power(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for at in nodes {
            self.machines[at].power_cut();
            self.nodes[at] = None;
        }
    }

    pub fn erase(&mut self, at: usize) {
        self.crash(at);
        self.machines[at].drive().erase();
    }

    /// Stops a node and deletes its log. The rest of its folder stays.
    pub fn delete_log(&mut self, at: usize) {
        self.crash(at);
        let disk = self.machines[at].boot().disk;
        disk.remove_file("catalog/log").unwrap();
        disk.sync_dir("catalog").unwrap();
        self.crash(at);
    }

    /// Cuts these nodes off from all others.
    pub fn isolate(&self, nodes: &[usize]) {
        let side = |inside: bool| -> Vec<&str> {
            let side =
                self.machines.iter().enumerate().filter(|(at, _)| nodes.contains(at) == inside);
            side.map(|(_, machine)| machine.addr()).collect()
        };
        self.net.partition(&side(true), &side(false));
    }

    pub fn node(&self, at: usize) -> &Catalog {
        self.nodes[at].as_ref().expect("the node is running")
    }

    pub fn running(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&at| self.nodes[at].is_some()).collect()
    }

    /// Waits until every running node is a live member, and the catalog has all its voters.
    pub async fn healthy(&self) -> Status {
        self.healthy_among(self.running()).await
    }

    /// The same, for only these of the running nodes.
    pub async fn healthy_among(&self, nodes: impl IntoIterator<Item = usize>) -> Status {
        let running = Vec::from_iter(nodes);
        let spare_voters = (running.len().min(5) as u32 - 1) / 2;
        until("the cluster is healthy", async || {
            let status = self.node(running[0]).status().await.ok()?;
            let has_joined = |&at: &usize| {
                let node = self.node(at);
                let alive = status.nodes.iter().any(|seen| seen.alive && seen.peer == *node.me());
                alive && node.directives().borrow().is_some()
            };
            let voters = status.nodes.iter().filter(|node| node.voter && node.alive).count();
            let whole =
                voters == running.len().min(5) && status.catalog_losses_tolerable == spare_voters;
            (status.ready && whole && running.iter().all(has_joined)).then_some(status)
        })
        .await
    }

    /// The voters, the leader first, and then the other nodes.
    pub async fn by_rank(&self) -> Vec<usize> {
        let mut nodes = self.healthy().await.nodes;
        nodes.sort_by_key(|node| (!node.leader, !node.voter));
        let place = |addr: &str| self.machines.iter().position(|machine| machine.addr() == addr);
        nodes.iter().filter_map(|node| place(&node.peer.addr)).collect()
    }

    pub fn receipts(&self, replicas: &[usize]) -> Vec<Receipt> {
        let receipt = |node: &Catalog| Receipt {
            node: node.me().id,
            incarnation: node
                .directives()
                .borrow()
                .as_ref()
                .expect("it has registered")
                .incarnation,
        };
        replicas.iter().map(|&at| receipt(self.node(at))).collect()
    }

    /// Commits a version of one shard, through its first replica.
    pub async fn create(&self, name: &str, replicas: &[usize]) -> Version {
        let node = self.node(replicas[0]);
        let request_id = format!("{name} at {}", self.net.messages());
        let job = node.submit(creation(&request_id, name)).await.unwrap();
        let outcome = commit([self.receipts(replicas)]);
        committed(node.finish(job.id, job.fence, outcome, Stats::default()).await.unwrap())
    }

    /// Waits until a node can answer, and gives its answer for a name.
    pub async fn open(&self, at: usize, name: &str) -> Result<Version> {
        let node = self.node(at);
        until("the catalog answers", async || node.status().await.ok()).await;
        node.open(name, None).await
    }

    /// Stores a piece of labels that is unlike any other.
    pub async fn put_new_labels(&self, bytes: usize) -> Result<Vec<Digest>> {
        let piece = self.net.messages().to_le_bytes().into_iter().cycle().take(bytes).collect();
        self.node(0).put_labels("ann", vec![piece], &[]).await
    }

    pub fn log_bytes(&self, at: usize) -> Option<u64> {
        let files = self.machines[at].drive().files();
        files.into_iter().find(|(path, _)| path == "catalog/log").map(|(_, size)| size)
    }
}
