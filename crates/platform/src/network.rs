//! Calls between nodes.

use bytes::Bytes;
use futures::future::BoxFuture;
use halocline_core::Result;

/// The most bytes that a request or a reply may hold.
pub const MESSAGE_BYTES: usize = 96 << 20;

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
}

/// The answering side.
pub trait Handler: Send + Sync + 'static {
    /// Answers one request. The future may be dropped at any await.
    fn handle(&self, channel: Channel, request: Bytes) -> BoxFuture<'static, Bytes>;
}
