//! Calls that measure the nodes' hardware. They need the administrator's token.

use halocline_core::Result;
use reqwest::Method;

use crate::{
    Call, Client,
    arrays::about,
    model::{ArrayInfo, DiskTest, NodeTiming, NodeUsage},
};

impl Client {
    /// What each live node's process has used since it started.
    pub async fn node_usage(&self) -> Result<Vec<NodeUsage>> {
        self.json(Call::get(&["hardware", "usage"])).await
    }

    /// Drops a version from every node's page cache.
    pub async fn evict(&self, array: &ArrayInfo) -> Result<Vec<NodeTiming>> {
        self.json(about(array, Method::POST, "evict").long()).await
    }

    /// Times the nodes as they read from a version's files while writing scratch files.
    pub async fn test_disks(&self, array: &ArrayInfo, test: &DiskTest) -> Result<Vec<NodeTiming>> {
        self.json(about(array, Method::POST, "disk-test").json(test).long()).await
    }

    /// Times every live node as it downloads from others.
    pub async fn test_network(&self) -> Result<Vec<NodeTiming>> {
        self.json(Call::post(&["hardware", "network-test"]).long()).await
    }
}
