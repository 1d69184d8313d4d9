//! Finding out which nodes run, and waiting until new ones are ready.

use std::{
    collections::HashSet,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use halocline_core::ErrorKind;
use tokio::time::{sleep, timeout};

use super::{Cluster, Node, process::Process};
use crate::{
    client::{Client, Probe, is_node_of, probe},
    model::Status,
};

/// How long the cluster may go without one more node becoming ready.
const START_TIMEOUT: Duration = Duration::from_secs(120);
/// With less than this free, the catalog may be unable to keep its reserve.
const FULL_BYTES: u64 = 4 << 20;
const PROBE: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Goal {
    Listens,
    TakesJobs,
}

/// Whether each node is running or paused.
pub(super) async fn running(dir: &Path, nodes: &[Node]) -> Vec<bool> {
    let runs = |index: usize| async move {
        let process = Process::new(dir, index);
        // One that was killed a moment ago is silent, but holds its lock until it has exited.
        if process.pid().is_some() && probe(&nodes[index].url, PROBE).await == Probe::Silent {
            sleep(Duration::from_millis(200)).await;
        }
        process.pid().is_some()
    };
    stream::iter(0..nodes.len()).map(runs).buffered(256).collect().await
}

/// Fails if a stopped node's port is held by its twin, from another copy of the cluster's folder.
/// Nodes from both would form one cluster, and neither folder would then have all its commits.
pub(super) async fn check_no_twins(dir: &Path, nodes: &[Node], token: &str) -> Result<()> {
    let check = |index: usize| async move {
        let (process, url) = (Process::new(dir, index), &nodes[index].url);
        let has_twin = process.pid().is_none()
            && is_node_of(token, url, PROBE).await
            && !process.is_folder_in_use();
        ensure!(
            !has_twin,
            "node {index} is running at {url}, from another copy of this folder; \
             stop that copy first, with `halocline down --dir` and its path"
        );
        Ok(())
    };
    stream::iter(0..nodes.len()).map(check).buffered(256).try_collect().await
}

/// Waits until the started nodes reach the goal. Fails as soon as one of them exits, unless it has
/// found that it was removed, and `allows_removed`. A cluster that lacks only room will do.
pub(super) async fn wait(
    dir: &Path,
    cluster: &Cluster,
    started: &[usize],
    goal: Goal,
    allows_removed: bool,
) -> Result<()> {
    let client = Client::of(cluster)?;
    let is_wanted = |index: usize| !(allows_removed && Process::new(dir, index).is_removed());
    let is_full = async {
        loop {
            sleep(PROBE).await;
            let urls =
                started.iter().filter(|&&it| is_wanted(it)).map(|&it| &cluster.nodes[it].url);
            if client.status().await.is_ok_and(|status| lacks_only_room(&status, urls)) {
                break;
            }
        }
    };
    tokio::select! {
        biased;
        reached = reach(dir, cluster, &client, started, goal, is_wanted) => return reached,
        () = is_full => {}
    }
    eprintln!(
        "The disk is full, so the cluster takes no jobs. Free some with `halocline rm --purge`."
    );
    Ok(())
}

/// Whether these nodes are live members of a cluster that takes no jobs, and has a full disk.
fn lacks_only_room<'a>(status: &Status, mut urls: impl Iterator<Item = &'a String>) -> bool {
    let alive = || status.nodes.iter().filter(|it| it.alive);
    !status.ready
        && alive().any(|it| it.total_bytes > 0 && it.free_bytes < FULL_BYTES)
        && urls.all(|url| alive().any(|it| it.url == *url))
}

async fn reach(
    dir: &Path,
    cluster: &Cluster,
    client: &Client,
    started: &[usize],
    goal: Goal,
    is_wanted: impl Fn(usize) -> bool + Copy,
) -> Result<()> {
    let (mut ids, mut reached, mut since) = (Vec::new(), 0, Instant::now());
    while let Some(&index) = started.get(reached) {
        match probe(&cluster.nodes[index].url, PROBE).await {
            Probe::Ready(id) => ids.push((index, id)),
            Probe::Starting if goal == Goal::Listens => {}
            _ if !is_wanted(index) => {}
            Probe::Starting | Probe::Silent => {
                pause(dir, started, is_wanted, index, since).await?;
                continue;
            }
        }
        (reached, since) = (reached + 1, Instant::now());
    }
    while goal == Goal::TakesJobs && !has_members(client, &ids).await {
        pause(dir, started, is_wanted, started.first().copied().unwrap_or(0), since).await?;
        ids.retain(|&(index, _)| is_wanted(index));
    }
    Ok(())
}

async fn has_members(client: &Client, ids: &[(usize, String)]) -> bool {
    let status = match timeout(PROBE * 5, client.status()).await {
        Ok(Ok(status)) => status,
        // The folder's token may be revoked, or newer than a restored catalog. Each node has said
        // that it is ready, and that must then do.
        Ok(Err(error)) => return error.kind == ErrorKind::Unauthenticated,
        Err(_) => return false,
    };
    let alive: HashSet<_> = status.nodes.iter().filter(|it| it.alive).map(|it| &it.id).collect();
    status.ready && ids.iter().all(|(_, id)| alive.contains(id))
}

async fn pause(
    dir: &Path,
    started: &[usize],
    is_wanted: impl Fn(usize) -> bool,
    awaited: usize,
    since: Instant,
) -> Result<()> {
    let describe = |index| {
        let process = Process::new(dir, index);
        format!("{} (from {})", process.last_words(), process.log().display())
    };
    let has_failed =
        |&&index: &&usize| Process::new(dir, index).pid().is_none() && is_wanted(index);
    if let Some(&index) = started.iter().find(has_failed) {
        bail!("node {index} stopped as it started: {}", describe(index));
    }
    ensure!(
        since.elapsed() < START_TIMEOUT,
        "the cluster does not take jobs after {} s; node {awaited} last said: {}",
        START_TIMEOUT.as_secs(),
        describe(awaited)
    );
    // Each poll looks at every process, and may fetch the status of all.
    sleep(POLL.max(Duration::from_micros(250) * started.len() as u32)).await;
    Ok(())
}
