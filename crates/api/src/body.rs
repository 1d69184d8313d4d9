//! Bodies, each bounded and counted against the node's memory budget while it is held.

use axum::body::{Body, HttpBody};
use futures::StreamExt;
use halocline_core::{Result, ensure, error};
use halocline_engine::Reservation;

use crate::{Api, server::CLIENT_TIMEOUT};

/// A body this small takes no more than its connection's own buffers. It skips the budget, so that
/// a submit or a cancel never queues behind uploads.
pub const SMALL_BYTES: u64 = 64 << 10;

/// Reads a request's body of at most `limit` bytes. Keep the reservation as long as the bytes.
pub async fn receive(
    api: &Api,
    user: &str,
    body: Body,
    limit: u64,
) -> Result<(Vec<u8>, Option<Reservation>)> {
    let too_long =
        || error!(Invalid, "the request's body is past the limit of {} MiB", limit >> 20);
    let declared = body.size_hint().exact();
    let most = declared.unwrap_or(limit);
    ensure!(most <= limit, Invalid, "{}", too_long());

    let (mut bytes, mut room) = (Vec::new(), None);
    let mut pieces = body.into_data_stream();
    let stalled = |_| error!(Unavailable, "the request's body stopped arriving; send it again");
    while let Some(piece) =
        tokio::time::timeout(CLIENT_TIMEOUT, pieces.next()).await.map_err(stalled)?
    {
        let piece = piece.map_err(|cause| error!(Invalid, "the body is cut short: {cause}"))?;
        ensure!((bytes.len() + piece.len()) as u64 <= most, Invalid, "{}", too_long());
        // Only now is it worth queueing. A client that falls silent sooner holds nothing.
        if room.is_none() && (bytes.len() + piece.len()) as u64 > SMALL_BYTES {
            room = Some(api.room.for_client(user, most).await);
            bytes.reserve_exact((declared.unwrap_or(0) as usize).saturating_sub(bytes.len()));
        }
        bytes.extend_from_slice(&piece);
    }
    Ok((bytes, room))
}
