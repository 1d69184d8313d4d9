//! The calls to the leader. Each returns the reply that its request's type names.

use std::time::Duration;

use halocline_core::Result;

use super::Link;
use crate::{
    codec::decode,
    raft::Position,
    state::Write,
    timeouts,
    wire::{Beat, Errand, Orders, WrittenAndRead, read::Read},
};

impl Link {
    /// Asks the leader, which always answers linearizably. Caching is the business of the view.
    pub async fn read<R: Read>(&self, read: R, limit: Duration) -> Result<R::Reply> {
        self.ask(Errand::Read(read.into()), limit).await
    }

    pub async fn write<W: Write>(&self, write: W) -> Result<W::Reply> {
        self.ask(Errand::Write(write.into()), timeouts::REQUEST).await
    }

    /// Makes a write and then a read, in one round trip. A read that fails gives `None`.
    pub async fn write_and_read<W: Write, R: Read>(
        &self,
        write: W,
        read: R,
    ) -> Result<(W::Reply, Option<R::Reply>)> {
        let errand = Errand::WriteAndRead(write.into(), read.into());
        let WrittenAndRead { written, read } = self.ask(errand, timeouts::REQUEST).await?;
        Ok((written, read.map(|bytes| decode(&bytes)).transpose()?))
    }

    pub async fn beat(&self, beat: Beat, limit: Duration) -> Result<Orders> {
        self.ask(Errand::Beat(beat), limit).await
    }

    /// Has the leader commit an empty entry, and returns that entry's position.
    pub async fn barrier(&self, limit: Duration) -> Result<Position> {
        self.ask(Errand::Barrier, limit).await
    }
}
