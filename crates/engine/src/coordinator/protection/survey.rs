//! Asking a few of a stage's nodes how fast their disks and links are.

use std::time::Duration;

use futures::future::join_all;
use halocline_core::{Links, Peer, ShardId};
use tokio::{
    sync::OnceCell,
    time::{Instant, timeout},
};

use super::rule::SENDING_RATE;
use crate::{
    coordinator::{Coordinator, arrays::Arrays},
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
const LEAST_SOURCE_BYTES: u64 = 32 << 20;
/// How long a planner goes by one timing of the links.
const LINKS_LIFE: Duration = Duration::from_secs(600);

/// This node's latest timing of the links, and when it was made.
pub type TimedLinks = tokio::sync::Mutex<Option<(Instant, Links)>>;

impl Coordinator {
    /// How the links compare with the disks, for a job that reads so many `bytes`. None if it is too
    /// small to wait for that.
    pub async fn links(&self, bytes: u64) -> Option<Links> {
        let nodes = Vec::from_iter(self.local.catalog.members().iter().map(|it| it.peer.clone()));
        let each =
            Some(bytes / nodes.len().max(1) as u64).filter(|&it| it >= LEAST_SOURCE_BYTES)?;
        let mut timed = self.timed_links.lock().await;
        if timed.is_none_or(|(at, _)| at.elapsed() > LINKS_LIFE) {
            let Rates { link, disk, cores, .. } =
                time(&self.local, &nodes, each, |_| Vec::new()).await?;
            let link = link.min(cores * SENDING_RATE as u64);
            *timed = Some((Instant::now(), Links::of(link, disk)));
        }
        timed.map(|(_, links)| links)
    }
}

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
        let held = |node: &Peer| held_by(node, spec, arrays);
        *self.0.get_or_init(|| time(local, spec.placement.nodes(), source, held)).await
    }

    /// The bytes that a link carries in a second, if the job has had cause to time them.
    pub fn link_rate(&self) -> Option<u64> {
        Some(self.0.get()?.as_ref()?.link)
    }
}

/// Times a few of some nodes, which will read the shards that they have `held`.
async fn time(
    local: &LocalNode,
    nodes: &[Peer],
    source: u64,
    held: impl Fn(&Peer) -> Vec<ShardId>,
) -> Option<Rates> {
    let mut nodes = Vec::from_iter(nodes.iter().filter(|node| {
        local.catalog.hears(node.id) && !local.peers.is_silent(node, timeouts::HEDGE_SILENCE)
    }));
    nodes.sort_by_cached_key(|_| local.platform.host.random());
    let bytes = (source / PARTS).clamp(LEAST_BYTES, MOST_BYTES);
    // There are no fewer senders than tests, so that those together can fill every link.
    let (tested, senders) = nodes.split_at(TESTS.min(nodes.len() / 2));
    let mut tests = Vec::new();
    for (at, &node) in tested.iter().enumerate() {
        let from = senders.iter().cycle().skip(at).take(SENDERS.min(senders.len()));
        let (from, source) = (from.copied().cloned().collect(), held(node));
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
