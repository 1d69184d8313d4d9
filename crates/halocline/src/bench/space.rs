//! Purging, and waiting until it is over, so that deleting does not slow the next measurement.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use crate::{
    client::Client,
    model::{ArrayInfo, JobState},
};

/// Nodes report their free space with their heartbeats, so it is this late.
const REPORT_DELAY: Duration = Duration::from_secs(1);
/// Others may be filling the disks, so a wait also ends once space has not grown for this long.
const STEADY: Duration = Duration::from_secs(4);
const LONGEST: Duration = Duration::from_secs(300);
/// Room for logs and the catalog to grow, on each node.
const SLACK_BYTES: u64 = 4 << 20;

/// The mean free space of a node, at one time.
pub struct Space(u64);

impl Space {
    pub async fn now(client: &Client) -> Result<Self> {
        let nodes = client.status().await?.nodes;
        Ok(Self(nodes.iter().map(|node| node.free_bytes / nodes.len() as u64).sum()))
    }

    /// Waits until there is this much again.
    pub async fn regained(&self, client: &Client) -> Result<()> {
        let (start, mut grew, mut most) = (Instant::now(), Instant::now(), 0);
        sleep(REPORT_DELAY).await;
        loop {
            let Self(free) = Self::now(client).await?;
            if free > most + SLACK_BYTES {
                (most, grew) = (free, Instant::now());
            }
            if free + SLACK_BYTES >= self.0 || grew.elapsed() > STEADY || start.elapsed() > LONGEST
            {
                return Ok(());
            }
            sleep(REPORT_DELAY / 4).await;
        }
    }
}

/// Cancels the jobs, and purges the arrays, whose names start with `prefix`.
pub async fn purge_all(client: &Client, prefix: &str) -> Result<()> {
    for job in client.jobs(1000).await? {
        if job.state == JobState::Running && job.output.starts_with(prefix) {
            client.cancel(job.id).await?;
        }
    }
    let ours = client.arrays().await?.into_iter().filter(|array| array.name.starts_with(prefix));
    let purge = |array: ArrayInfo| async move { client.remove(&array.name, true).await };
    Ok(stream::iter(ours).map(purge).buffer_unordered(16).try_collect().await?)
}
