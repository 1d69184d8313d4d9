//! The node's one port, where the first bytes tell peers from clients.
//!
//! Clients get at most three quarters of the files that the process may open. With none left, the
//! node could neither open its bricks nor accept its peers, who would take its port for closed.

use std::{collections::VecDeque, io, net::SocketAddr, sync::Arc, time::Duration};

use halocline_platform::Handler;
use rustix::process::{Resource, getrlimit};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::{Semaphore, mpsc},
    task::yield_now,
    time::{Instant, sleep, timeout},
};
use tokio_rustls::server::TlsStream;
use tokio_util::{
    either::Either,
    sync::{CancellationToken, DropGuard},
    task::AbortOnDropHandle,
};

use crate::{
    answer::answer,
    caller::HANDSHAKE,
    read_ahead::ReadAhead,
    socket,
    tls::{Tls, Visitor},
};

/// The most connections that may be waiting for their first bytes or their handshake. One more
/// displaces the oldest.
/// A client with thousands of reads to make may open all its connections before it writes to any.
const GREETINGS: usize = 8192;
/// The most clients that are served at once. Further ones wait among the greetings.
const SERVED: usize = 8192;

/// The first byte of every TLS connection.
const TLS_HANDSHAKE: u8 = 0x16;

const USE_HTTPS: &str = "This node takes plain HTTP only from its own machine. Use https://.\n";

/// A client's connection: plain from loopback, or TLS from anywhere.
pub type ClientStream = Either<TcpStream, Box<TlsStream<ReadAhead>>>;

/// The connections that are not from peers. Dropping it closes the port, to peers too.
#[must_use]
pub struct Clients {
    arrivals: mpsc::Receiver<(ClientStream, SocketAddr)>,
    slots: Arc<Semaphore>,
    _serving: DropGuard,
}

impl Clients {
    /// A permit for each client that may be served. Hold one for as long as its connection is open.
    pub fn slots(&self) -> Arc<Semaphore> {
        self.slots.clone()
    }

    /// The next client, and where it is.
    pub async fn accept(&mut self) -> (ClientStream, SocketAddr) {
        match self.arrivals.recv().await {
            Some(client) => client,
            // The runtime is shutting down.
            None => std::future::pending().await,
        }
    }
}

pub(crate) fn listen(
    socket: TcpListener,
    tls: Tls,
    handler: Arc<dyn Handler>,
    catalog_runtime: Handle,
) -> Clients {
    let ((clients, arrivals), serving) = (mpsc::channel(1), CancellationToken::new());
    let door = Arc::new(Door { tls, handler, catalog_runtime, clients, serving: serving.clone() });
    let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
    let slots = Arc::new(Semaphore::new(SERVED.min(files / 2)));
    let free_slots = slots.clone();
    let most_greetings = move || GREETINGS.min(files / 4 + free_slots.available_permits());
    tokio::spawn(serving.clone().run_until_cancelled_owned(door.accept(socket, most_greetings)));
    Clients { arrivals, slots, _serving: serving.drop_guard() }
}

struct Door {
    tls: Tls,
    handler: Arc<dyn Handler>,
    catalog_runtime: Handle,
    clients: mpsc::Sender<(ClientStream, SocketAddr)>,
    serving: CancellationToken,
}

impl Door {
    async fn accept(self: Arc<Self>, listener: TcpListener, most_greetings: impl Fn() -> usize) {
        let mut greetings = VecDeque::<AbortOnDropHandle<()>>::new();
        loop {
            let accepted = listener.accept().await;
            while greetings.pop_front_if(|greeting| greeting.is_finished()).is_some() {}
            let most = most_greetings();
            if greetings.len() >= most {
                greetings.retain(|greeting| !greeting.is_finished());
            }
            // An error usually means that file descriptors have run out, so idle connections go.
            if accepted.is_err() || greetings.len() >= most {
                greetings.pop_front();
            }
            match accepted {
                Ok((socket, from)) => {
                    let greeting = timeout(HANDSHAKE, self.clone().greet(socket, from));
                    greetings.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
                        if let Err(cause) = greeting.await.unwrap_or_else(|late| Err(late.into())) {
                            tracing::debug!(%from, %cause, "refused a connection");
                        }
                    })));
                    // A flood of handshakes must take turns with the calls on existing connections.
                    yield_now().await;
                }
                Err(cause) => {
                    tracing::warn!(%cause, "cannot accept a connection; check `ulimit -n`");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }

    async fn greet(self: Arc<Self>, socket: TcpStream, from: SocketAddr) -> io::Result<()> {
        socket.set_nodelay(true)?;
        let mut first = [0];
        socket.peek(&mut first).await?;
        let client = if first == [TLS_HANDSHAKE] {
            let start = Instant::now();
            match self.tls.accept(socket).await? {
                (Visitor::Client, stream) => Either::Right(Box::new(stream)),
                (Visitor::Peer, stream) => {
                    socket::tune(&stream.get_ref().0.socket, start.elapsed());
                    return self.admit_peer(stream).await;
                }
            }
        } else if from.ip().to_canonical().is_loopback() {
            Either::Left(socket)
        } else {
            return refuse_plain(socket).await;
        };
        self.clients.send((client, from)).await.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    async fn admit_peer(&self, mut stream: TlsStream<ReadAhead>) -> io::Result<()> {
        let (mut runtime, is_urgent) = (Handle::current(), stream.read_u8().await? == 1);
        if is_urgent {
            runtime = self.catalog_runtime.clone();
            socket::expedite(&stream.get_ref().0.socket);
            socket::move_to(&runtime, &mut stream.get_mut().0.socket)?;
        }
        let (handler, serving) = (self.handler.clone(), self.serving.clone());
        runtime.spawn(answer(stream, handler, self.catalog_runtime.clone(), serving));
        Ok(())
    }
}

async fn refuse_plain(mut socket: TcpStream) -> io::Result<()> {
    let response = format!(
        "HTTP/1.1 400 Bad Request\r\nContent-Type: text/plain\r\nContent-Length: {}\r\n\
         Connection: close\r\n\r\n{USE_HTTPS}",
        USE_HTTPS.len()
    );
    socket.write_all(response.as_bytes()).await?;
    socket.shutdown().await?;
    // Closing with the request unread would reset the connection, and lose the response.
    tokio::io::copy(&mut socket.take(64 << 10), &mut tokio::io::sink()).await.map(drop)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures::future::BoxFuture;
    use halocline_platform::Channel;

    use super::*;
    use crate::Secrets;

    struct Unreachable;

    impl Handler for Unreachable {
        fn handle(&self, _: Channel, _: Bytes) -> BoxFuture<'static, Bytes> {
            unreachable!("no peer calls")
        }
    }

    #[tokio::test]
    async fn plain_http_from_another_machine_is_told_to_use_https() {
        let secrets = Secrets::create(tempfile::tempdir().unwrap().path()).unwrap();
        let (tls, (clients, mut arrivals)) =
            (Tls::new(&secrets, "a:1", None).unwrap(), mpsc::channel(1));
        let door = Door {
            tls,
            handler: Arc::new(Unreachable),
            catalog_runtime: Handle::current(),
            clients,
            serving: CancellationToken::new(),
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let elsewhere = "192.0.2.1:5000".parse().unwrap();
        tokio::spawn(Arc::new(door).greet(listener.accept().await.unwrap().0, elsewhere));

        client.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        let mut response = String::new();
        client.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with("HTTP/1.1 400") && response.ends_with(USE_HTTPS));
        assert!(arrivals.try_recv().is_err());
    }
}
