//! Choosing ports that will still be free when a stopped node comes back.
//!
//! Ports are drawn from below the range that the kernel lends to outgoing connections. Each is
//! claimed with a link to its cluster's folder, so that this user's other clusters leave it alone
//! for as long as that folder exists.

use std::{
    fs::{self, DirBuilder},
    net::{Ipv4Addr, TcpListener},
    ops::Range,
    os::unix::fs::{DirBuilderExt, symlink},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, ensure};

use super::folder;

/// Linux lends out ports from 32768, and macOS from 49152.
const PORTS: Range<u16> = 10_000..32_768;

/// Claims free ports for the cluster in `dir`.
pub(super) fn claim(dir: &Path, count: usize) -> Result<Vec<u16>> {
    let user = rustix::process::getuid().as_raw();
    let claims = std::env::temp_dir().join(format!("halocline-ports-{user}"));
    let created = DirBuilder::new().recursive(true).mode(0o700).create(&claims);
    created.with_context(|| format!("cannot create {}; give --port", claims.display()))?;
    let _lock = folder::lock(&claims)?;
    for entry in fs::read_dir(&claims)? {
        let link = entry?.path();
        if link.is_symlink() && !link.exists() {
            fs::remove_file(link)?;
        }
    }
    let first = fastrand::u16(PORTS);
    let ports: Vec<u16> = (first..PORTS.end)
        .chain(PORTS.start..first)
        .filter(|&port| is_free(port) && symlink(dir, claims.join(port.to_string())).is_ok())
        .take(count)
        .collect();
    ensure!(ports.len() == count, "there are not {count} free ports in {PORTS:?}; give --port");
    Ok(ports)
}

/// The ports of the nodes with these indices, when node 0 has `first`.
pub(super) fn counted_from(first: u16, nodes: Range<usize>) -> Result<Vec<u16>> {
    let port = |index| {
        let port = u16::try_from(usize::from(first) + index).context("--port is too high")?;
        ensure!(is_free(port), "port {port} is in use; give another --port, or leave it out");
        Ok(port)
    };
    nodes.map(port).collect()
}

/// Fails if a stopped node's address is taken. A process that has just exited may have it for a
/// moment longer.
pub(super) async fn check_free(address: &str, node: usize) -> Result<()> {
    for _ in 0..20 {
        if TcpListener::bind(address).is_ok() {
            return Ok(());
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    TcpListener::bind(address).map(drop).with_context(|| {
        format!(
            "node {node} cannot listen on {address}; stop what is using it, which may be the \
             cluster that this folder was copied from"
        )
    })
}

fn is_free(port: u16) -> bool {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
}
