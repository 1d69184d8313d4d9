//! The calls to the leader. Each returns the reply that its request's type names.

use std::time::Duration;

use halocline_core::Result;

use super::Link;
use crate::{
    codec::decode,
    raft::Position,
    state::Write,
    timeouts,
    wire::{Heartbeat, HeartbeatReply, LeaderRequest, WrittenAndRead, read::Read},
};

impl Link {
    /// Asks the leader, which always answers linearizably. Caching is the business of the view.
    pub async fn read<R: Read>(&self, read: R, limit: Duration) -> Result<R::Reply> {
        self.ask(LeaderRequest::Read(read.into()), limit).await
    }

    pub async fn write<W: Write>(&self, write: W) -> Result<W::Reply> {
        self.ask(LeaderRequest::Write(write.into()), timeouts::REQUEST).await
    }

    /// Makes a write and then a read, in one round trip. A read that fails gives `None`.
    pub async fn write_and_read<W: Write, R: Read>(
        &self,
        write: W,
        read: R,
    ) -> Result<(W::Reply, Option<R::Reply>)> {
        let leader_request = LeaderRequest::WriteAndRead(write.into(), read.into());
        let WrittenAndRead { written, read } = self.ask(leader_request, timeouts::REQUEST).await?;
        Ok((written, read.map(|bytes| decode(&bytes)).transpose()?))
    }

    pub async fn send_heartbeat(
        &self,
        heartbeat: Heartbeat,
        limit: Duration,
    ) -> Result<HeartbeatReply> {
        self.ask(LeaderRequest::Heartbeat(heartbeat), limit).await
    }

    /// Has the leader commit an empty entry, and returns that entry's position.
    pub async fn barrier(&self, limit: Duration) -> Result<Position> {
        self.ask(LeaderRequest::Barrier, limit).await
    }
}
