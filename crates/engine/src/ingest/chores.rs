//! Work on files that makes no brick, shared among the live nodes.

use std::future::ready;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use halocline_core::{ErrorKind, NodeId, Result};

use crate::{
    ingest::{Crew, Ingest},
    wire::{Chore, Perform},
};

impl Ingest {
    /// Has each chore done by the least busy node, and gives the results as they come.
    pub fn share_out(
        &self,
        user: &str,
        chores: impl Iterator<Item = Chore> + Send,
    ) -> impl Stream<Item = Result<Bytes>> + Send {
        self.share_besides(None, user, chores)
    }

    /// As [`Self::share_out`], but this node does none of the chores unless it is alone.
    pub fn share_out_to_others(
        &self,
        user: &str,
        chores: impl Iterator<Item = Chore> + Send,
    ) -> impl Stream<Item = Result<Bytes>> + Send {
        self.share_besides(Some(self.local.me().id), user, chores)
    }

    fn share_besides(
        &self,
        besides: Option<NodeId>,
        user: &str,
        chores: impl Iterator<Item = Chore> + Send,
    ) -> impl Stream<Item = Result<Bytes>> + Send {
        let crew = Crew::new(&self.local);
        let width = crew.width();
        let assign = move |chore| {
            let (crew, call) = (crew.clone(), Perform { user: user.to_owned(), chore });
            async move { Ok(crew.assign(call, besides.as_slice()).await?.1) }
        };
        stream::iter(chores).map(assign).buffer_unordered(width)
    }

    /// Has every node that may get chores do this one, and gives the first refusal. One that is
    /// silent, or that cannot reach the storage, is passed over.
    pub async fn on_every_node(&self, user: &str, chore: Chore) -> Result<()> {
        let crew = Crew::new(&self.local);
        let answers = crew.ask_all(Perform { user: user.to_owned(), chore }).map_ok(drop);
        let counts =
            |it: &Result<()>| !it.as_ref().is_err_and(|it| it.kind == ErrorKind::Unavailable);
        answers.filter(|it| ready(counts(it))).try_collect().await
    }

    pub(crate) async fn perform(&self, Perform { user, chore }: Perform) -> Result<Bytes> {
        let Some((version, region)) = chore.cells else {
            return self.outside.perform(chore.work, Vec::new()).await;
        };
        let _memory = self
            .local
            .memory
            .clients
            .reserve(region.cells() * version.schema.dtype.size() as u64)
            .await;
        let cells = self.reader.read(&user, &version, &region).await?;
        self.local.platform.host.reached("chore.cells_read");
        self.outside.perform(chore.work, cells).await
    }
}
