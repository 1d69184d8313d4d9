//! Stopping a local cluster.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::{Cluster, folder, process::Process};

/// Stops the nodes that run in a folder, paused ones too, and waits until they have exited.
/// Their data stays. Returns how many were running.
pub fn down(dir: &Path) -> Result<usize> {
    let _lock = folder::lock(dir)?;
    let nodes = Process::all(dir)?;
    if nodes.is_empty() {
        Cluster::read(dir)?;
    }
    stop(nodes)
}

pub(super) fn stop(mut nodes: Vec<Process>) -> Result<usize> {
    nodes.retain(|node| node.pid().is_some());
    let running = nodes.len();
    // With all stopping, there is nobody to hand work to, and a second signal skips that.
    let at_once = [Signal::TERM, Signal::INT, Signal::CONT];
    for (signals, timeout) in [(&at_once[..], 5), (&[Signal::KILL], 60)] {
        for node in &nodes {
            let sent = signals.iter().try_for_each(|&signal| node.signal(signal));
            sent.with_context(|| format!("cannot stop the node in {}", node.dir.display()))?;
        }
        let deadline = Instant::now() + Duration::from_secs(timeout);
        while !nodes.is_empty() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
            nodes.retain(|node| node.pid().is_some());
        }
    }
    ensure!(
        nodes.is_empty(),
        "{} nodes were killed but have not exited; is a disk stuck?",
        nodes.len()
    );
    Ok(running)
}
