//! Bodies, each bounded and counted against the node's memory budget while it is held.

use std::pin::pin;

use axum::body::{Body, BodyDataStream, HttpBody};
use bytes::Bytes;
use futures::{FutureExt, StreamExt};
use halocline_core::{Error, Result, ensure, error};
use halocline_engine::{Reservation, Spill};
use tokio::{select, time::timeout};

use crate::{Api, loan::Loan, server::CLIENT_TIMEOUT};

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
    let declared = body.size_hint().exact();
    let most = declared.unwrap_or(limit);
    ensure!(most <= limit, Invalid, "{}", too_long(limit));

    let (mut incoming, mut bytes) =
        (Incoming { body: body.into_data_stream(), left: most, limit }, Vec::new());
    while bytes.len() as u64 <= SMALL_BYTES {
        let Some(piece) = incoming.next().await? else { return Ok((bytes, None)) };
        bytes.extend_from_slice(&piece);
    }
    // Only now is it worth queueing. A client that falls silent sooner holds nothing.
    let mut loan = api.room.for_client(user, most).await;
    bytes.reserve_exact((declared.unwrap_or(0) as usize).saturating_sub(bytes.len()));
    let mut recalled = pin!(loan.recalled().fuse());
    loop {
        select! {
            biased;
            () = &mut recalled => if let Some(spill) = loan.spill(&[&bytes]).await {
                drop(bytes);
                bytes = incoming.finish_on_disk(spill, &mut loan, most).await?;
                break;
            },
            piece = incoming.next() => match piece? {
                Some(piece) => bytes.extend_from_slice(&piece),
                None => break,
            },
        }
    }
    Ok((bytes, Some(loan.into_reservation())))
}

fn too_long(limit: u64) -> Error {
    error!(Invalid, "the request's body is past the limit of {} MiB", limit >> 20)
}

/// What has yet to come of a body.
struct Incoming {
    body: BodyDataStream,
    /// The most bytes that it may still have.
    left: u64,
    limit: u64,
}

impl Incoming {
    async fn next(&mut self) -> Result<Option<Bytes>> {
        let stalled = |_| error!(Unavailable, "the request's body stopped arriving; send it again");
        let piece = timeout(CLIENT_TIMEOUT, self.body.next()).await.map_err(stalled)?.transpose();
        let piece = piece.map_err(|cause| error!(Invalid, "the body is cut short: {cause}"))?;
        let left = self.left.checked_sub(piece.as_ref().map_or(0, Bytes::len) as u64);
        self.left = left.ok_or_else(|| too_long(self.limit))?;
        Ok(piece)
    }

    /// Adds the rest of a body of at most `most` bytes to its start, and then reads it all back.
    async fn finish_on_disk(
        mut self,
        mut spill: Spill,
        loan: &mut Loan,
        most: u64,
    ) -> Result<Vec<u8>> {
        let mut tail = Vec::new();
        while let Some(piece) = self.next().await? {
            tail.extend_from_slice(&piece);
            if tail.len() as u64 >= SMALL_BYTES {
                spill.push(&std::mem::take(&mut tail)).await?;
            }
        }
        loan.renew().await;
        let mut bytes = Vec::with_capacity((most - self.left) as usize);
        while let Some(piece) = spill.pop().await? {
            bytes.extend(piece);
        }
        bytes.extend(tail);
        Ok(bytes)
    }
}
