//! Asking a few of a stage's nodes how fast their disks and links are.

use futures::future::join_all;
use halocline_core::Peer;
use tokio::time::timeout;

use crate::{
    local::LocalNode,
    timeouts,
    wire::{GetRates, Rates},
};

/// With this many, one odd node or test decides nothing. A small cluster has fewer.
const TESTS: usize = 7;
/// A test gives nothing if its disk takes the whole write in one burst.
const LEAST_ANSWERS: usize = 2;
/// A test writes one part in so many of what each node will read, and so takes a hundredth of the job.
const PARTS: u64 = 40;
const LEAST_BYTES: u64 = 2 << 20;
const MOST_BYTES: u64 = 64 << 20;

/// The median rates, if enough tests give some. `source` is the bytes that each node is to read.
pub async fn rates(local: &LocalNode, nodes: &[Peer], source: u64) -> Option<Rates> {
    let mut nodes = Vec::from_iter(nodes.iter().filter(|node| {
        local.catalog.hears(node.id) && !local.peers.is_silent(node, timeouts::HEDGE_SILENCE)
    }));
    nodes.sort_by_cached_key(|_| local.platform.host.random());
    let bytes = (source / PARTS).clamp(LEAST_BYTES, MOST_BYTES);
    let mut tests = Vec::new();
    for pair in nodes.chunks_exact(2).take(TESTS) {
        let call = local.peers.send(pair[0], GetRates { from: pair[1].clone(), bytes }, None);
        tests.push(timeout(3 * timeouts::RATE_TEST, call));
    }
    let found = Vec::from_iter(join_all(tests).await.into_iter().flatten().flatten());
    tracing::info!(?found, "timed the disks and links");
    let median = |of: fn(&Rates) -> u64| {
        let mut values = Vec::from_iter(found.iter().map(of));
        *values.select_nth_unstable(found.len() / 2).1
    };
    (found.len() >= LEAST_ANSWERS).then(|| Rates {
        disk: median(|it| it.disk),
        link: median(|it| it.link),
        cores: median(|it| it.cores),
    })
}
