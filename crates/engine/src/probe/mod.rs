//! Measurements of the hardware, which a benchmark compares jobs with, and by which a job chooses its protection.
//!
//! The node that a client asks calls all the others at once. Each of them runs its own [`Test`].

mod disk;
mod rates;

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use halocline_catalog::{Catalog, Version};
use halocline_core::{Peer, Result, ShardId};
use halocline_platform::Platform;
use halocline_store::Store;
use tokio::time::Instant;

use crate::{
    local::Peers,
    wire::{GetFiller, GetUsage, NodeUsage, RunTest, Test, Timing},
};

/// How long each node downloads for, how much it asks for in one call, and how many calls it has open.
const DOWNLOAD_TIME: Duration = Duration::from_secs(2);
const FILLER_BYTES: usize = 1 << 20;
const DOWNLOADS: usize = 8;

/// Measures the cluster's disks, network and use of CPU.
pub struct Probe {
    pub(crate) platform: Platform,
    pub(crate) catalog: Catalog,
    pub(crate) store: Store,
    pub(crate) peers: Peers,
}

impl Probe {
    /// What each live node has used.
    pub async fn usage(&self) -> Result<Vec<NodeUsage>> {
        let nodes = self.live_nodes().await?;
        try_join_all(nodes.iter().map(|node| self.peers.call(node, &GetUsage {}, None))).await
    }

    /// Drops every live copy of a version from its node's page cache.
    pub async fn evict(&self, version: &Version) -> Result<Vec<Timing>> {
        let by_node = self.shards_by_node(version).await?;
        self.run_all(by_node.into_iter().map(|(node, shards)| (node, Test::Evict { shards }))).await
    }

    /// Times the nodes that store a version as they read from its files, and meanwhile write and
    /// sync scratch files. Each node takes an equal part of both amounts.
    pub async fn disks(
        &self,
        version: &Version,
        read_bytes: u64,
        write_bytes: u64,
    ) -> Result<Vec<Timing>> {
        let by_node = self.shards_by_node(version).await?;
        let count = by_node.len().max(1) as u64;
        let (read_bytes, write_bytes) = (read_bytes / count, write_bytes / count);
        let test = |(node, shards)| (node, Test::Disk { shards, read_bytes, write_bytes });
        self.run_all(by_node.into_iter().map(test)).await
    }

    /// Times every live node as it downloads from a few others. A lone node has no timing.
    pub async fn network(&self) -> Result<Vec<Timing>> {
        let nodes = self.live_nodes().await?;
        if nodes.len() < 2 {
            return Ok(Vec::new());
        }
        let test = |(position, node): (usize, &Peer)| {
            let others = nodes[position + 1..].iter().chain(&nodes[..position]);
            (
                node.clone(),
                Test::Network { from: others.cycle().take(DOWNLOADS).cloned().collect() },
            )
        };
        self.run_all(nodes.iter().enumerate().map(test)).await
    }

    async fn live_nodes(&self) -> Result<Vec<Peer>> {
        let nodes = self.catalog.status().await?.nodes.into_iter();
        Ok(nodes.filter(|node| node.alive).map(|node| node.peer).collect())
    }

    /// The live nodes that store part of a version, and the shards that each has.
    async fn shards_by_node(&self, version: &Version) -> Result<BTreeMap<Peer, Vec<ShardId>>> {
        let located = self.catalog.locate(version.cells, None).await?;
        let mut by_node = BTreeMap::<_, Vec<_>>::new();
        for &index in located.manifests.keys() {
            for node in located.placement.replicas(index) {
                by_node.entry(node).or_default().push(version.cells.shard(index));
            }
        }
        let live = self.live_nodes().await?;
        by_node.retain(|node, _| live.contains(node));
        Ok(by_node)
    }

    /// Each test is sent only once, because a second one would compete with the first.
    async fn run_all(&self, tests: impl Iterator<Item = (Peer, Test)>) -> Result<Vec<Timing>> {
        let run = async |(node, test): (Peer, Test)| {
            self.peers.while_alive(&node, self.peers.send(&node, RunTest { test }, None)).await
        };
        try_join_all(tests.map(run)).await
    }

    /// Runs this node's own test.
    pub(crate) async fn run_here(&self, test: Test) -> Result<Timing> {
        match test {
            Test::Evict { shards } => disk::evict(self, shards).await,
            Test::Disk { shards, read_bytes, write_bytes } => {
                disk::read_and_write(self, shards, read_bytes, write_bytes).await
            }
            Test::Network { from } => self.download(&from).await,
        }
    }

    pub(crate) fn usage_here(&self) -> NodeUsage {
        let used = self.platform.host.usage();
        let node = self.catalog.me().id;
        NodeUsage { node, cpu: used.cpu, disk_bytes_read: used.disk_bytes_read }
    }

    /// The bytes that another node downloads in its test of the network.
    pub(crate) fn filler(bytes: usize) -> Bytes {
        Bytes::from_static(&[0; FILLER_BYTES]).slice(..bytes.min(FILLER_BYTES))
    }

    async fn download(&self, from: &[Peer]) -> Result<Timing> {
        let fetch = |node| self.peers.call(node, &GetFiller { bytes: FILLER_BYTES }, None);
        // The first calls open the connections, and are not timed.
        try_join_all(from.iter().map(fetch)).await?;
        let start = Instant::now();
        let downloads = from.iter().map(|node| async move {
            let mut bytes = 0;
            while start.elapsed() < DOWNLOAD_TIME {
                bytes += fetch(node).await?.len() as u64;
            }
            Result::<u64>::Ok(bytes)
        });
        let bytes = try_join_all(downloads).await?.iter().sum();
        Ok(Timing { bytes, time: start.elapsed() })
    }
}
