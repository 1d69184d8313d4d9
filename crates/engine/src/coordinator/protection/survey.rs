//! Asking a few of a stage's nodes how fast their disks and links are.

use futures::future::join_all;
use halocline_core::{Peer, ShardId};
use tokio::{sync::OnceCell, time::timeout};

use crate::{
    coordinator::arrays::Arrays,
    local::LocalNode,
    timeouts,
    wire::{GetRates, Rates, Spec},
};

/// With this many, one odd node or test decides nothing. A small cluster has fewer.
const TESTS: usize = 7;
/// A busy sender gives each taker only a part of its link, so a test draws on this many.
const SENDERS: usize = 4;
const LEAST_ANSWERS: usize = 2;
/// A test writes one part in so many of what each node will read, and so takes a hundredth of the job.
const PARTS: u64 = 40;
const LEAST_BYTES: u64 = 2 << 20;
const MOST_BYTES: u64 = 48 << 20;

/// What one job has found.
#[derive(Default)]
pub struct Survey(OnceCell<Option<Rates>>);

impl Survey {
    /// The median rates, if enough tests give some. `source` is the bytes that each node is to read.
    pub async fn rates(
        &self,
        local: &LocalNode,
        spec: &Spec,
        arrays: &Arrays,
        source: u64,
    ) -> Option<Rates> {
        *self.0.get_or_init(|| measure(local, spec, arrays, source)).await
    }

    /// The bytes that a link carries in a second, if the job has had cause to time them.
    pub fn link_rate(&self) -> Option<u64> {
        Some(self.0.get()?.as_ref()?.link)
    }
}

async fn measure(local: &LocalNode, spec: &Spec, arrays: &Arrays, source: u64) -> Option<Rates> {
    let mut nodes = Vec::from_iter(spec.placement.nodes().iter().filter(|node| {
        local.catalog.hears(node.id) && !local.peers.is_silent(node, timeouts::HEDGE_SILENCE)
    }));
    nodes.sort_by_cached_key(|_| local.platform.host.random());
    let bytes = (source / PARTS).clamp(LEAST_BYTES, MOST_BYTES);
    // There are no fewer senders than tests, so that those together can fill every link.
    let (tested, senders) = nodes.split_at(TESTS.min(nodes.len() / 2));
    let mut tests = Vec::new();
    for (at, &node) in tested.iter().enumerate() {
        let from = senders.iter().cycle().skip(at).take(SENDERS.min(senders.len()));
        let (from, source) = (from.copied().cloned().collect(), held_by(node, spec, arrays));
        let call = local.peers.send(node, GetRates { from, bytes, source }, None);
        tests.push(timeout(4 * timeouts::RATE_TEST, call));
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
        is_cached: found.iter().all(|it| it.is_cached),
    })
}

/// Two of the shards that a stage reads on a node.
fn held_by(node: &Peer, spec: &Spec, arrays: &Arrays) -> Vec<ShardId> {
    let held = spec.placement.shards().filter(|&it| arrays.bytes_on(spec, it, node.id) > 0);
    held.take(2).flat_map(|index| spec.reads.values().map(move |it| it.shard(index))).collect()
}
