//! Sends openraft's messages over the link.

use std::{future::Future, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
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
use tokio::{
    select,
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::{gate::Gate, hearing::Hearing, machine::Snapshot};
use crate::{
    codec::encoded_len,
    link::Link,
    raft::{Types, Vote, peer},
    timeouts,
    wire::{Message, Refusal, Rejected, Request, SnapshotPart},
};

const PART_BYTES: usize = 2 << 20;

#[derive(Clone)]
pub(super) struct Connector {
    pub link: Arc<Link>,
    pub gate: Arc<Gate>,
    pub hearing: Arc<Hearing>,
}

pub(super) struct Connection {
    line: Line,
    /// The timeout for the next append, which is twice what the last append took. A lost message is
    /// thus soon sent again, while a slow disk gets the time that it needs.
    append_time: Duration,
    /// The heartbeats whose replies have yet to come.
    heartbeats: JoinSet<()>,
}

/// The way to one voter.
#[derive(Clone)]
struct Line {
    from: Connector,
    to: Peer,
}

impl RaftNetworkFactory<Types> for Connector {
    type Network = Connection;

    async fn new_client(&mut self, id: u64, node: &BasicNode) -> Connection {
        let line = Line { from: self.clone(), to: peer((&id, node)) };
        Connection { line, append_time: timeouts::VOTER_MESSAGE, heartbeats: JoinSet::new() }
    }
}

impl Line {
    /// Waits for `allowed`, and for longer if the message is still on its way.
    async fn send<T: DeserializeOwned>(
        &self,
        message: Message,
        allowed: Duration,
    ) -> Result<T, Unreachable<Types>> {
        let Connector { link, gate, hearing } = &self.from;
        let as_leader = match &message {
            Message::Append(append) => Some(append.vote),
            Message::Snapshot(part) => Some(part.vote),
            _ => None,
        };
        let send = async {
            gate.admit(&message)?;
            if as_leader.is_some_and(|vote| !hearing.may_speak(vote)) {
                return Err(Refusal::retry("this leader hears too few voters"));
            }
            let (request, sent) = (Request::Voter(message), Instant::now());
            let bytes = encoded_len(&request) as usize;
            let carrying = link.platform.network.carrying(&self.to.addr, bytes);
            let reply = select! {
                biased;
                reply = link.send(&self.to, &request) => reply?,
                () = sleep(allowed).then(|()| carrying) => return Err(Refusal::retry("the voter is silent")),
            };
            as_leader.inspect(|&vote| hearing.note_reply(vote, self.to.id.0, sent));
            Ok(reply)
        };
        send.await.map_err(|refusal| Unreachable::new(&halocline_core::Error::from(refusal)))
    }
}

impl Connection {
    /// Raft sends no heartbeat while it waits for a reply, so over a slow link the voter would miss
    /// its leader. This repeats the heartbeat at the usual pace until one of the copies is answered.
    async fn heartbeat<T: DeserializeOwned + Send + 'static>(
        &mut self,
        request: AppendEntriesRequest<Types>,
    ) -> Result<T, Unreachable<Types>> {
        let (sender, mut replies) = mpsc::channel(1);
        loop {
            while self.heartbeats.try_join_next().is_some() {}
            let (line, sender) = (self.line.clone(), sender.clone());
            let message = Message::Append(request.clone());
            self.heartbeats.spawn(async move {
                sender.try_send(line.send(message, timeouts::RAFT_HEARTBEAT_REPLY).await).ok();
            });
            if let Ok(Some(reply)) = timeout(timeouts::RAFT_HEARTBEAT, replies.recv()).await {
                return reply;
            }
        }
    }
}

impl RaftNetworkV2<Types> for Connection {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let started = Instant::now();
        let result: Result<Result<_, Rejected>, _> = if request.entries.is_empty() {
            self.heartbeat(request).await
        } else {
            self.line.send(Message::Append(request), self.append_time).await
        };
        self.append_time =
            (2 * started.elapsed()).clamp(timeouts::VOTER_MESSAGE, timeouts::VOTER_WRITE);
        Ok(result?.map_err(AppendError::from))
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.line.send(Message::PreVote(request), timeouts::VOTER_MESSAGE).await?)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.line.send(Message::Vote(request), timeouts::VOTER_WRITE).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.line.send(Message::Transfer(request), timeouts::VOTER_MESSAGE).await?)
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
            let hash = self.line.from.link.platform.workers.io(move || Digest::of(&whole)).await;
            for offset in (0..snapshot.len()).step_by(PART_BYTES) {
                let end = snapshot.len().min(offset + PART_BYTES);
                let (bytes, last) = (snapshot.slice(offset..end), end == snapshot.len());
                let part = SnapshotPart { vote, meta: meta.clone(), hash, offset, bytes, last };
                if let Some(response) =
                    self.line.send(Message::Snapshot(part), timeouts::SNAPSHOT_PART).await?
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
