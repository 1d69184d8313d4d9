//! The memory that is lent to one body or one answer, and how it is got back from a slow client.
//!
//! A slow client cannot be told from one that has stalled, so neither is cut off. While others wait
//! for memory, its bytes go to the disk. They still count against their user's share, which bounds them.

use std::{collections::VecDeque, pin::pin, sync::Arc, time::Duration};

use axum::{
    body::Body,
    http::header,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use halocline_core::{Result, panics};
use halocline_engine::{Engine, Reservation, Spill};
use tokio::{select, sync::mpsc, time::sleep};

/// How long a client may keep memory that others wait for.
const TERM: Duration = Duration::from_secs(2);
/// How often a loan that is past its term looks for others who wait.
const POLL: Duration = Duration::from_millis(250);

pub struct Loan {
    engine: Engine,
    bytes: u64,
    /// Of the user's share.
    share: Arc<Reservation>,
    /// Of the node's memory for all clients.
    memory: Reservation,
}

impl Loan {
    /// Waits for the node's memory, once the user's share has been taken.
    pub async fn take(engine: &Engine, share: Reservation, bytes: u64) -> Self {
        let memory = engine.reserve(bytes).await;
        Self { engine: engine.clone(), bytes, share: Arc::new(share), memory }
    }

    /// Ends once a term has passed and the node has no memory left for clients.
    pub fn recalled(&self) -> impl Future<Output = ()> + Send + use<> {
        let engine = self.engine.clone();
        async move {
            sleep(TERM).await;
            while !engine.is_memory_wanted() {
                sleep(POLL).await;
            }
        }
    }

    /// Copies some bytes to the disk and gives the memory back, unless the disk cannot take them.
    pub async fn spill(&mut self, runs: &[impl AsRef<[u8]>]) -> Option<Spill> {
        let copying = async {
            let mut spill = Spill::new(&self.engine, self.bytes).await?;
            for run in runs {
                spill.push(run.as_ref()).await?;
            }
            Result::<_>::Ok(spill)
        };
        let warn = |cause: &_| tracing::warn!("a slow client keeps others waiting: {cause}");
        let spill = copying.await.inspect_err(warn).ok()?;
        self.memory = Reservation::default();
        Some(spill)
    }

    /// Waits for the memory again, after a [`spill`](Self::spill).
    pub async fn renew(&mut self) {
        self.memory = self.engine.reserve(self.bytes).await;
    }

    /// The room for a body that has all come, so that no client can hold it any longer.
    pub fn into_reservation(self) -> Reservation {
        Arc::into_inner(self.share).expect("only an answer shares it").and(self.memory)
    }

    /// Sends an answer that is all in memory, as fast as its client takes it.
    pub async fn send(self, answer: impl IntoResponse) -> Response {
        let (mut head, body) = answer.into_response().into_parts();
        let runs = body.into_data_stream().map(|run| run.expect("it is in memory"));
        let runs: VecDeque<Bytes> = runs.collect().await;
        let length: usize = runs.iter().map(Bytes::len).sum();
        head.headers.insert(header::CONTENT_LENGTH, length.into());
        // A connection that cannot write does not poll its body, so the answer has a task of its own.
        let (client, mut pieces) = mpsc::channel(1);
        tokio::spawn(async move {
            if let Err(cause) = panics::contain(self.feed(runs, &client)).await.flatten() {
                _ = client.send(Err(cause)).await;
            }
        });
        let pieces = stream::poll_fn(move |context| pieces.poll_recv(context));
        Response::from_parts(head, Body::from_stream(pieces))
    }

    /// Hands the connection copies, since a slice would keep all of its run in memory.
    async fn feed(
        mut self,
        mut runs: VecDeque<Bytes>,
        client: &mpsc::Sender<Result<Bytes>>,
    ) -> Result<()> {
        let (mut recalled, mut spill) = (pin!(self.recalled().fuse()), None);
        while spill.is_none()
            && let Some(run) = runs.front_mut()
        {
            select! {
                biased;
                () = &mut recalled => spill = self.spill(runs.make_contiguous()).await,
                place = client.reserve() => {
                    let Ok(place) = place else { return Ok(()) };
                    let piece = run.split_to(run.len().min(Spill::PIECE_BYTES));
                    place.send(Ok(self.charge(piece.to_vec())));
                    if run.is_empty() {
                        runs.pop_front();
                    }
                }
            }
        }
        drop(runs);
        while let Some(spill) = &mut spill
            && let Ok(place) = client.reserve().await
            && let Some(piece) = spill.pop().await?
        {
            place.send(Ok(self.charge(piece)));
        }
        Ok(())
    }

    /// A piece that holds the user's share for as long as it is in a connection's buffer.
    fn charge(&self, bytes: Vec<u8>) -> Bytes {
        Bytes::from_owner(Charged { bytes, _share: self.share.clone() })
    }
}

struct Charged {
    bytes: Vec<u8>,
    _share: Arc<Reservation>,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
