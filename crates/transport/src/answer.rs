//! The answering end: a task for each request, dropped if its caller gives up or goes.

use std::{io, os::fd::OwnedFd, panic::AssertUnwindSafe, sync::Arc};

use bytes::Bytes;
use futures::FutureExt;
use halocline_platform::{Channel, Handler, MESSAGE_BYTES};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{
    caller::IDLE,
    frame::{CALLS, Kind, Message, broken},
    link::Link,
    socket,
};

/// Answers one peer until it goes, or the node stops serving. Its first request shows whether the
/// connection is for urgent calls, and `socket` is a second handle by which to mark it then.
pub(crate) async fn answer(
    stream: impl AsyncRead + AsyncWrite,
    mut socket: Option<OwnedFd>,
    handler: Arc<dyn Handler>,
    serving: CancellationToken,
) {
    let answerer = Arc::new(Answerer { link: Link::new(), handler });
    // The caller closes an idle connection first, so that no request is lost to the race.
    let run = answerer.link.run(stream, 2 * IDLE, |message| {
        if let Kind::Request(channel) = message.kind
            && let Some(socket) = socket.take()
            && channel.is_urgent(message.body.len())
        {
            socket::expedite(&socket);
        }
        answerer.receive(message)
    });
    let cause = serving.run_until_cancelled(run).await;
    tracing::debug!(?cause, "a peer's connection ended");
    answerer.link.close(String::new());
}

struct Answerer {
    link: Link<DropGuard>,
    handler: Arc<dyn Handler>,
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
                tokio::spawn(
                    wanted.run_until_cancelled_owned(self.clone().reply(call, channel, body)),
                );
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
        let work = async { self.handler.handle(channel, request).await };
        // A handler that panics, or whose reply could not be sent, leaves its call cancelled.
        let reply = AssertUnwindSafe(work).catch_unwind().await;
        let reply = reply.ok().filter(|reply| reply.len() <= MESSAGE_BYTES);
        self.link.update(|state| match (state.calls.remove(&call), reply) {
            (Some(_), Some(body)) => state.outbox.push(Message { kind: Kind::Reply, call, body }),
            (Some(_), None) => state.outbox.cancel(call),
            (None, _) => {}
        });
    }
}
