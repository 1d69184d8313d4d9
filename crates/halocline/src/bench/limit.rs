//! The limit: the least time that the nodes' disks allow a job that stores its output.
//!
//! It is the time to read one stored copy of the source while writing [`COPIES_WRITTEN`] stored
//! copies of the output, synced. That is one whole copy, and the parity that would survive two losses.

use std::fmt;

use anyhow::Result;
use serde::Serialize;
use serde_json::json;

use super::median;
use crate::{
    cli::values::Named,
    client::Client,
    model::{ArrayInfo, DiskTest, NodeTiming},
    output::{Output, size},
};

const COPIES_WRITTEN: f64 = 1.25;
/// A short measurement is noisy, so the best of several counts. None starts after this many seconds.
const TRIES: usize = 3;
const TRIES_SECONDS: f64 = 10.0;
/// The most that a node reads, and then writes, to find its disk's rates.
const RATE_BYTES: u64 = 512 << 20;

/// `bench limit`, for jobs that were timed in some other way.
#[derive(clap::Args)]
#[group(id = "limit")]
pub struct Options {
    /// The array that the job reads
    source: Named,
    /// The size of one stored copy of its output. Give several for a limit of each
    #[arg(long, required = true, value_name = "BYTES,...", value_delimiter = ',')]
    output_bytes: Vec<u64>,
}

/// The limit of one job.
#[derive(Serialize)]
pub struct Limit {
    /// The time of the best try, had the nodes shared the work in proportion to their speeds.
    pub seconds: f64,
    bytes_read: u64,
    bytes_written: u64,
    /// Each node's time for an equal part, in that try.
    node_seconds: Vec<f64>,
}

/// What each node's disk and network do, while all nodes use them at once.
#[derive(Serialize)]
pub struct Hardware {
    disk_read: Option<Rate>,
    disk_write: Option<Rate>,
    /// None if there is only one node.
    network: Option<Rate>,
}

/// Millions of bytes a second, for one node.
#[derive(Serialize)]
struct Rate {
    median_mb_per_second: f64,
    slowest_mb_per_second: f64,
}

impl Options {
    pub(super) async fn run(&self, client: &Client, out: Output) -> Result<()> {
        let source = self.source.open(client).await?;
        let hardware = Hardware::measure(client, &source).await?;
        out.say(&hardware);
        let mut limits = Vec::new();
        for &bytes in &self.output_bytes {
            let limit = Limit::measure(client, &source, bytes).await?;
            out.say(format_args!("Limit: {limit}"));
            limits.push(limit);
        }
        out.show(&json!({"hardware": hardware, "limits": limits}), "");
        Ok(())
    }
}

impl Limit {
    /// For a job that reads `source`, and whose output takes `output_bytes` a stored copy.
    pub async fn measure(client: &Client, source: &ArrayInfo, output_bytes: u64) -> Result<Self> {
        let (bytes_read, bytes_written) =
            (source.stored_bytes, (output_bytes as f64 * COPIES_WRITTEN) as u64);
        let test = DiskTest { read_bytes: bytes_read, write_bytes: bytes_written };
        let mut tries = Vec::<Self>::new();
        while tries.len() < TRIES && tries.iter().map(|it| it.seconds).sum::<f64>() < TRIES_SECONDS
        {
            let nodes = client.test_disks(source, &test).await?;
            let node_seconds: Vec<f64> = nodes.iter().map(|node| node.seconds).collect();
            let seconds = balanced(&node_seconds);
            tries.push(Self { seconds, bytes_read, bytes_written, node_seconds });
        }
        let best = tries.into_iter().min_by(|a, b| a.seconds.total_cmp(&b.seconds));
        Ok(best.expect("there is always a first try"))
    }
}

/// The time that some work takes if quick nodes do more of it, given each node's time for an equal
/// part. The slowest node's time would let one slow disk flatter every job.
fn balanced(node_seconds: &[f64]) -> f64 {
    node_seconds.len() as f64 / node_seconds.iter().map(|seconds| seconds.recip()).sum::<f64>()
}

impl Hardware {
    pub async fn measure(client: &Client, source: &ArrayInfo) -> Result<Self> {
        let nodes = client.status().await?.nodes.len() as u64;
        let bytes = source.stored_bytes.min(RATE_BYTES * nodes);
        let reading = DiskTest { read_bytes: bytes, write_bytes: 0 };
        let writing = DiskTest { read_bytes: 0, write_bytes: bytes };
        Ok(Self {
            disk_read: Rate::of(&client.test_disks(source, &reading).await?),
            disk_write: Rate::of(&client.test_disks(source, &writing).await?),
            network: Rate::of(&client.test_network().await?),
        })
    }
}

impl Rate {
    fn of(nodes: &[NodeTiming]) -> Option<Self> {
        let rate = |node: &NodeTiming| node.bytes as f64 / 1e6 / node.seconds;
        let rates: Vec<f64> = nodes.iter().map(rate).collect();
        let slowest_mb_per_second = rates.iter().copied().reduce(f64::min)?;
        Some(Self { median_mb_per_second: median(rates), slowest_mb_per_second })
    }
}

impl fmt::Display for Limit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (read, written) = (size(self.bytes_read), size(self.bytes_written));
        write!(f, "{:.3} s, to read {read} while writing {written}", self.seconds)
    }
}

impl fmt::Display for Hardware {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("MB/s of the median node (and the slowest), with all nodes at once:")?;
        let rates = [
            ("disk reads", &self.disk_read),
            ("disk writes", &self.disk_write),
            ("network", &self.network),
        ];
        for (name, rate) in rates {
            if let Some(Rate { median_mb_per_second, slowest_mb_per_second }) = rate {
                write!(f, "\n  {name:12}{median_mb_per_second:6.0} ({slowest_mb_per_second:.0})")?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quick_nodes_make_up_for_a_slow_one() {
        assert_eq!(balanced(&[2.0, 2.0, 2.0]), 2.0);
        assert_eq!(balanced(&[1.0, 4.0]), 1.6);
    }
}
