//! Calls between nodes.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use halocline_core::Result;
use tokio::{
    runtime::Handle,
    time::{Instant, sleep_until},
};

use crate::Inflow;

/// The most bytes that a request or a reply may hold.
pub const MESSAGE_BYTES: usize = 96 << 20;

/// Longer requests, such as the parts of a snapshot, are never [urgent](Channel::is_urgent).
const URGENT_BYTES: usize = 64 << 10;

/// While a call is open, a live peer is [heard](Network::last_heard) more often than this.
pub const CARRIER_QUIET: Duration = Duration::from_secs(3);

/// How long a message of this size may take on a link that works. That is at 1 Mbit/s, shared with
/// 31 others.
pub fn longest_transfer(bytes: usize) -> Duration {
    Duration::from_micros(256 * bytes as u64)
}

/// Which part of a node a call is for. Bulk data never delays the other channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Channel {
    /// The catalog.
    Catalog,
    /// The engine: assignments, receipts and pings.
    Control,
    /// The engine: carries, halos and cells.
    Bulk,
}

impl Channel {
    /// Whether a call with a request of this size leaves a machine ahead of all others, and its reply
    /// too. Those are Raft's messages, heartbeats and the catalog's reads.
    pub fn is_urgent(self, request_bytes: usize) -> bool {
        self == Self::Catalog && request_bytes <= URGENT_BYTES
    }
}

/// The calling side.
pub trait Network: Send + Sync + 'static {
    /// Sends a request to `host:port`, and waits for the reply.
    ///
    /// The request may be handled never, once or twice, and in any order with others. There is no
    /// deadline: a stalled peer may leave this pending for ever. Dropping the future abandons the
    /// call, and the handler may then be dropped too. Every error is `Unavailable`.
    fn call(
        &self,
        addr: &str,
        channel: Channel,
        request: Bytes,
    ) -> BoxFuture<'static, Result<Bytes>>;

    /// When a peer last showed that this node's open calls to it, bulk ones apart, are not lost. To
    /// send one of them again would only add load. A network that loses calls unnoticed gives `None`.
    fn last_heard(&self, _addr: &str) -> Option<Instant> {
        None
    }

    /// How bulk replies have lately come, by their sender's address.
    fn inflows(&self) -> BTreeMap<String, Inflow>;

    /// For this long, keeps bulk replies from queueing on the link, even if they then come a little slower.
    fn keep_queues_short(&self, _time: Duration) {}

    /// The runtime that answers the catalog's calls, if it has one to itself. The catalog's own tasks
    /// belong there too, so that no amount of cells can delay Raft or a heartbeat.
    fn catalog_runtime(&self) -> Option<Handle> {
        None
    }
}

impl dyn Network {
    /// Ends once a message of this size that is sent now cannot be on its way any more, because its
    /// peer has fallen quiet or it has had the [`longest_transfer`]. Await it after the call's usual
    /// timeout, which leaves time to connect.
    pub fn carrying(&self, addr: &str, bytes: usize) -> impl Future<Output = ()> {
        let sent = Instant::now();
        let end = sent + longest_transfer(bytes);
        async move {
            while let Some(heard) = self.last_heard(addr)
                && let next = end.min(heard.max(sent) + CARRIER_QUIET)
                && Instant::now() < next
            {
                sleep_until(next).await;
            }
        }
    }
}

/// The answering side.
pub trait Handler: Send + Sync + 'static {
    /// Answers one request. The future may be dropped at any await.
    fn handle(&self, channel: Channel, request: Bytes) -> BoxFuture<'static, Bytes>;

    /// The same reply in parts, which a network can send one after another without joining them.
    fn handle_in_parts(&self, channel: Channel, request: Bytes) -> BoxFuture<'static, Vec<Bytes>> {
        self.handle(channel, request).map(|reply| vec![reply]).boxed()
    }
}
