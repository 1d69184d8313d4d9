//! Sends openraft's messages over the link.

use std::{future::Future, sync::Arc, time::Duration};

use bytes::Bytes;
use halocline_core::{Digest, Peer};
use openraft::{
    AnyError, BasicNode, RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{
        AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest,
        TransferLeaderResponse, VoteRequest, VoteResponse,
    },
};
use serde::de::DeserializeOwned;
use tokio::{select, time::timeout};

use super::{gate::Gate, machine::Snapshot};
use crate::{
    link::Link,
    raft::{Types, Vote, peer},
    timeouts,
    wire::{Message, Refusal, Rejected, Request, SnapshotPart},
};

const PART_BYTES: usize = 2 << 20;

pub(super) struct Connector {
    pub link: Arc<Link>,
    pub gate: Arc<Gate>,
}

pub(super) struct Connection {
    link: Arc<Link>,
    gate: Arc<Gate>,
    to: Peer,
    /// The timeout for the next append, which is twice what the last append took. A lost message is
    /// thus soon sent again, while a slow disk gets the time that it needs.
    append_time: Duration,
}

impl RaftNetworkFactory<Types> for Connector {
    type Network = Connection;

    async fn new_client(&mut self, id: u64, node: &BasicNode) -> Connection {
        let (link, gate) = (self.link.clone(), self.gate.clone());
        Connection { link, gate, to: peer((&id, node)), append_time: timeouts::VOTER_MESSAGE }
    }
}

impl Connection {
    async fn send<T: DeserializeOwned>(
        &self,
        message: Message,
        allowed: Duration,
    ) -> Result<T, Unreachable<Types>> {
        let send = async {
            self.gate.admit(&message)?;
            let request = Request::Voter(message);
            timeout(allowed, self.link.send(&self.to, &request)).await.map_err(Refusal::retry)?
        };
        send.await.map_err(|refusal| Unreachable::new(&halocline_core::Error::from(refusal)))
    }
}

impl RaftNetworkV2<Types> for Connection {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let allowed =
            if request.entries.is_empty() { timeouts::VOTER_MESSAGE } else { self.append_time };
        let started = tokio::time::Instant::now();
        let result = self.send::<Result<_, Rejected>>(Message::Append(request), allowed).await;
        self.append_time =
            (2 * started.elapsed()).clamp(timeouts::VOTER_MESSAGE, timeouts::VOTER_WRITE);
        Ok(result?.map_err(AppendError::from))
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.send(Message::PreVote(request), timeouts::VOTER_MESSAGE).await?)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.send(Message::Vote(request), timeouts::VOTER_WRITE).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.send(Message::Transfer(request), timeouts::VOTER_MESSAGE).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        Snapshot { meta, snapshot }: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let transfer = async {
            let whole = snapshot.clone();
            let hash = self.link.platform.workers.io(move || Digest::of(&whole)).await;
            for offset in (0..snapshot.len()).step_by(PART_BYTES) {
                let end = snapshot.len().min(offset + PART_BYTES);
                let (bytes, last) = (snapshot.slice(offset..end), end == snapshot.len());
                let part = SnapshotPart { vote, meta: meta.clone(), hash, offset, bytes, last };
                if let Some(response) =
                    self.send(Message::Snapshot(part), timeouts::SNAPSHOT_PART).await?
                {
                    return Ok(response);
                }
            }
            Err(Unreachable::new(&AnyError::error("the snapshot was not installed")).into())
        };
        select! {
            biased;
            closed = cancel => Err(closed.into()),
            result = transfer => result,
        }
    }
}
