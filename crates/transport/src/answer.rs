//! The answering end: a task for each request, dropped if its caller gives up or goes.

use std::{io, panic::AssertUnwindSafe, sync::Arc};

use bytes::Bytes;
use futures::FutureExt;
use halocline_platform::{Channel, Handler, MESSAGE_BYTES};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    runtime::Handle,
};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{
    caller::IDLE,
    frame::{CALLS, Kind, Message, Outgoing, broken},
    link::Link,
};

/// Answers one peer until it goes, or the node stops serving.
pub(crate) async fn answer(
    stream: impl AsyncRead + AsyncWrite,
    handler: Arc<dyn Handler>,
    catalog_runtime: Handle,
    serving: CancellationToken,
) {
    let answerer = Arc::new(Answerer { link: Link::new(), handler, catalog_runtime });
    // The caller closes an idle connection first, so that no request is lost to the race.
    let run = answerer.link.run(stream, 2 * IDLE, |message| answerer.receive(message));
    let cause = serving.run_until_cancelled(run).await;
    tracing::debug!(?cause, "a peer's connection ended");
    answerer.link.close(String::new());
}

struct Answerer {
    link: Link<DropGuard>,
    handler: Arc<dyn Handler>,
    catalog_runtime: Handle,
}

impl Answerer {
    fn receive(self: &Arc<Self>, Message { kind, call, body }: Message) -> io::Result<()> {
        match kind {
            Kind::Request(channel) => {
                let wanted = CancellationToken::new();
                let calls = self.link.update(|state| {
                    state.calls.insert(call, wanted.clone().drop_guard());
                    state.calls.len()
                });
                if calls > CALLS {
                    return Err(broken("too many calls at once"));
                }
                let work =
                    wanted.run_until_cancelled_owned(self.clone().reply(call, channel, body));
                match channel {
                    Channel::Catalog => self.catalog_runtime.spawn(work),
                    _ => tokio::spawn(work),
                };
            }
            Kind::Cancel => self.link.update(|state| {
                state.calls.remove(&call);
                if state.outbox.withdraw(call) == Some(true) {
                    state.outbox.cancel(call);
                }
            }),
            Kind::Reply | Kind::Ping => return Err(broken("a reply to no request")),
        }
        Ok(())
    }

    async fn reply(self: Arc<Self>, call: u64, channel: Channel, request: Bytes) {
        let work = async { self.handler.handle_in_parts(channel, request).await };
        // A handler that panics, or whose reply could not be sent, leaves its call cancelled.
        let reply = AssertUnwindSafe(work).catch_unwind().await;
        let reply = reply.ok().map(|parts| Outgoing::new(Kind::Reply, call, parts));
        let reply = reply.filter(|reply| reply.bytes <= MESSAGE_BYTES);
        self.link.update(|state| match (state.calls.remove(&call), reply) {
            (Some(_), Some(reply)) => state.outbox.push(reply),
            (Some(_), None) => state.outbox.cancel(call),
            (None, _) => {}
        });
    }
}
