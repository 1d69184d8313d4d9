//! Answering other nodes.

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use halocline_core::{Result, ensure, panics};
use halocline_platform::{Channel, Handler, MESSAGE_BYTES};

use crate::{
    Engine, Probe,
    crosscheck::{forward_ping, forward_question},
    local::join_reply,
    source::serve,
    timeouts,
    wire::{BATCH_BYTES, Call, Message, Ping},
};

impl Handler for Engine {
    fn handle(&self, channel: Channel, request: Bytes) -> BoxFuture<'static, Bytes> {
        self.handle_in_parts(channel, request).map(join_reply).boxed()
    }

    fn handle_in_parts(&self, channel: Channel, request: Bytes) -> BoxFuture<'static, Vec<Bytes>> {
        if channel == Channel::Catalog {
            // A node's calls to itself run within their caller, which may be contained.
            return panics::vital(self.local.catalog.handle_in_parts(channel, request)).boxed();
        }
        let engine = self.clone();
        async move {
            let answer = engine.local.catalog.unless_stalled(engine.answer(request));
            let answer = panics::contain(answer).await.flatten().flatten();
            // A refusal has the same form for every call.
            answer.unwrap_or_else(|error| Ping::encode_reply(Err(error)))
        }
        .boxed()
    }
}

impl Engine {
    async fn answer(&self, request: Bytes) -> Result<Vec<Bytes>> {
        let (addressee, message): (u64, Message) = postcard::from_bytes(&request)?;
        ensure!(
            addressee == self.local.catalog.call_sign(self.local.me().id),
            Unavailable,
            "the node at {} has been replaced",
            self.local.me().addr
        );
        match message {
            Message::Ping(call) => reply(call, |_| async { Ok(()) }).await,
            Message::Assignment(call) => {
                self.local.platform.host.take_up(call.run.stage.job)?;
                reply(call, |call| self.worker.take_assignment(call)).await
            }
            Message::Forward(call) => reply(call, |call| self.fan_out.forward(call)).await,
            Message::Release(call) => {
                self.fan_out.forward_release(&call);
                reply(call, |call| self.worker.release(call)).await
            }
            Message::TakeTurns(call) => {
                reply(call, |call| self.coordinator.usher.answer(call)).await
            }
            Message::Watch(call) => reply(call, |call| self.coordinator.watch_here(call)).await,
            Message::Inspect(call) => reply(call, |call| self.coordinator.inspect_here(call)).await,
            Message::GetPartial(call) => reply(call, |call| self.worker.serve_partial(call)).await,
            Message::HasMade(call) => reply(call, |call| self.worker.has_made(call)).await,
            Message::HasTotal(call) => reply(call, |call| self.worker.has_total(call)).await,
            Message::GetFinishedStages(call) => {
                reply(call, |call| self.worker.finished_stages(call)).await
            }
            Message::GetHalo(call) => reply(call, |call| self.worker.serve_halo(call)).await,
            Message::GetOpinion(call) => reply(call, |call| self.worker.serve_opinion(call)).await,
            Message::ForwardPing(call) => {
                reply(call, |call| forward_ping(&self.local.peers, call.node).map(Ok)).await
            }
            Message::ForwardQuestion(call) => {
                reply(call, |call| forward_question(&self.local.peers, call)).await
            }
            Message::GetDigest(call) => reply(call, |call| self.witnesses.answer(call)).await,
            Message::GetTiles(call) if call.errand.is_some() => {
                // It takes no room for replies, since the nodes that it waits for need theirs.
                reply(call, |call| serve::rebuilt(&self.local, call)).await
            }
            Message::GetTiles(call) => {
                // Kept until the reply has left, or a crowd of readers would fill the outboxes.
                let room = self.local.memory.replies.reserve(BATCH_BYTES).await;
                let tiles = reply(call, async |call| match self.ingest.arriving_tiles(&call) {
                    Some(tiles) => Ok(tiles),
                    None => serve::tiles(&self.local, call).await,
                });
                Ok(room.attach_for(tiles.await?, timeouts::REPLY_SENDING))
            }
            Message::GetStretch(call) => reply(call, |call| self.worker.serve_stretch(call)).await,
            Message::GetSample(call) => reply(call, |call| self.reader.serve_sample(call)).await,
            Message::GetContents(call) => match self
                .ingest
                .arriving_contents(&call)
                .or_else(|| self.worker.fed_contents(&call))
            {
                Some(contents) => reply(call, |_| async { Ok(contents) }).await,
                None => reply(call, |call| serve::contents(&self.local, call)).await,
            },
            Message::GetShard(call) => reply(call, |call| serve::shard(&self.local, call)).await,
            Message::GetManifest(call) => match self.worker.fed_manifest(&call) {
                Some(manifest) => reply(call, |_| async { Ok(manifest) }).await,
                None => reply(call, |call| serve::manifest(&self.local, call)).await,
            },
            Message::Take(call) => reply(call, |call| self.ingest.take_upload(call)).await,
            Message::GetImported(call) => {
                reply(call, |call| self.worker.serve_imported(call)).await
            }
            Message::Perform(call) => reply(call, |call| self.ingest.perform(call)).await,
            Message::BeginBackup(call) => reply(call, |call| self.backups.begin_backup(call)).await,
            Message::SeePlace(call) => reply(call, |call| self.backups.see_place(call)).await,
            Message::OpenBackup(call) => reply(call, |call| self.backups.open_backup(call)).await,
            Message::SaveBrick(call) => reply(call, |call| self.backups.save_brick(call)).await,
            Message::CheckSaved(call) => reply(call, |call| self.backups.check_saved(call)).await,
            Message::CheckRecord(call) => reply(call, |call| self.backups.check_record(call)).await,
            Message::Check(call) => reply(call, |call| self.replicator.check(call)).await,
            Message::RunTest(call) => reply(call, |call| self.probe.run_here(call.test)).await,
            Message::GetFiller(call) => {
                reply(call, async |call| Ok(Probe::filler(call.bytes))).await
            }
            Message::GetRates(call) => reply(call, |call| self.probe.rates_here(call)).await,
            Message::GetUsage(call) => reply(call, |_| async { Ok(self.probe.usage_here()) }).await,
        }
    }
}

/// Ties a call's handler to its reply's type.
fn reply<'a, C: Call, F>(call: C, handler: impl FnOnce(C) -> F) -> BoxFuture<'a, Result<Vec<Bytes>>>
where
    F: Future<Output = Result<C::Reply>> + Send + 'a,
{
    handler(call).map(|reply| if_it_fits(C::encode_reply(reply))).boxed()
}

/// A scan's carry has a value for each line of cells through its brick, so it is large where the axis is cut finely.
fn if_it_fits(reply: Vec<Bytes>) -> Result<Vec<Bytes>> {
    let bytes: usize = reply.iter().map(Bytes::len).sum();
    ensure!(
        bytes <= MESSAGE_BYTES,
        Invalid,
        "a brick needs {} MiB of another at once, past the limit of {} MiB; \
         select less of the other dimensions",
        bytes.div_ceil(1 << 20),
        MESSAGE_BYTES >> 20
    );
    Ok(reply)
}
