//! Bodies, each bounded and counted against the node's memory budget while it is held.

use axum::body::{Body, HttpBody};
use futures::StreamExt;
use halocline_core::{Result, ensure, error};
use halocline_engine::{Engine, Reservation};

use crate::server::CLIENT_TIMEOUT;

/// A body this small takes no more than its connection's own buffers. It skips the budget, so that
/// a submit or a cancel never queues behind uploads.
pub const SMALL_BYTES: u64 = 64 << 10;

/// Reads a request's body of at most `limit` bytes. Keep the reservation as long as the bytes.
pub async fn receive(
    engine: &Engine,
    body: Body,
    limit: u64,
) -> Result<(Vec<u8>, Option<Reservation>)> {
    let too_long =
        || error!(Invalid, "the request's body is past the limit of {} MiB", limit >> 20);
    let declared = body.size_hint().exact();
    let most = declared.unwrap_or(limit);
    ensure!(most <= limit, Invalid, "{}", too_long());
    let room = if most > SMALL_BYTES { Some(engine.reserve(most).await) } else { None };

    let mut bytes = Vec::with_capacity(declared.unwrap_or(0) as usize);
    let mut pieces = body.into_data_stream();
    let stalled = |_| error!(Unavailable, "the request's body stopped arriving; send it again");
    while let Some(piece) =
        tokio::time::timeout(CLIENT_TIMEOUT, pieces.next()).await.map_err(stalled)?
    {
        let piece = piece.map_err(|cause| error!(Invalid, "the body is cut short: {cause}"))?;
        ensure!((bytes.len() + piece.len()) as u64 <= most, Invalid, "{}", too_long());
        bytes.extend_from_slice(&piece);
    }
    Ok((bytes, room))
}
