//! Peers and clients on real loopback sockets.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use halocline_core::{ErrorKind, Result};
use halocline_platform::{Channel, Handler, MESSAGE_BYTES, Network};
use halocline_transport::{Clients, Secrets, Transport};
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, UnixTime, pem::PemObject},
    time_provider::TimeProvider,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime::{Builder, Handle},
    sync::{mpsc, oneshot},
};
use tokio_rustls::{TlsConnector, client::TlsStream};

/// Echoes requests. One that says "hang" never ends, and reports a way to see it dropped.
struct Echo(mpsc::UnboundedSender<oneshot::Receiver<()>>);

impl Handler for Echo {
    fn handle(&self, _: Channel, request: Bytes) -> BoxFuture<'static, Bytes> {
        assert!(request != "panic", "the handler is broken");
        if request != "hang" {
            return async { request }.boxed();
        }
        let (alive, dropped) = oneshot::channel();
        self.0.send(dropped).unwrap();
        async move {
            let _alive = alive;
            std::future::pending().await
        }
        .boxed()
    }
}

struct Node {
    addr: String,
    transport: Arc<Transport>,
    clients: Clients,
    hanging: mpsc::UnboundedReceiver<oneshot::Receiver<()>>,
}

impl Node {
    async fn start(secrets: &Secrets) -> Self {
        Self::on(secrets, TcpListener::bind("127.0.0.1:0").await.unwrap())
    }

    fn on(secrets: &Secrets, socket: TcpListener) -> Self {
        Self::with_runtime(secrets, socket, Handle::current())
    }

    fn with_runtime(secrets: &Secrets, socket: TcpListener, catalog_runtime: Handle) -> Self {
        let addr = socket.local_addr().unwrap().to_string();
        let transport = Transport::new(secrets, &addr, None, catalog_runtime).unwrap();
        let (report, hanging) = mpsc::unbounded_channel();
        let clients = transport.serve(socket, Arc::new(Echo(report)));
        Self { addr, transport, clients, hanging }
    }

    fn call(&self, addr: &str, request: &'static str) -> BoxFuture<'static, Result<Bytes>> {
        self.transport.call(addr, Channel::Control, request.into())
    }
}

fn secrets() -> Secrets {
    Secrets::create(tempfile::tempdir().unwrap().path()).unwrap()
}

async fn pair() -> (Node, Node) {
    let secrets = secrets();
    (Node::start(&secrets).await, Node::start(&secrets).await)
}

#[test]
fn the_catalogs_calls_are_answered_while_all_other_tasks_stand_still() {
    let catalog = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    // This one runs only within `block_on`.
    let cells = Builder::new_current_thread().enable_all().build().unwrap();
    let secrets = secrets();
    let [a, b] = [(); 2].map(|()| {
        cells.block_on(async {
            let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
            Node::with_runtime(&secrets, socket, catalog.handle().clone())
        })
    });
    let beat = async || {
        let call = a.transport.call(&b.addr, Channel::Catalog, "beat".into());
        tokio::time::timeout(Duration::from_secs(60), call).await.unwrap().unwrap()
    };
    assert_eq!(cells.block_on(beat()), "beat");
    assert_eq!(catalog.block_on(beat()), "beat");
}

#[derive(Debug)]
struct Year(u64);

impl TimeProvider for Year {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_hours((self.0 - 1970) * 365 * 24)))
    }
}

/// Connects as one who knows only the CA's public certificate.
async fn visit(
    secrets: &Secrets,
    addr: &str,
    name: &'static str,
    alpn: &str,
    year: u64,
) -> TlsStream<TcpStream> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(secrets.ca_pem().as_bytes()).unwrap()).unwrap();
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let mut config = ClientConfig::builder_with_details(provider, Arc::new(Year(year)))
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![alpn.into()];
    let socket = TcpStream::connect(addr).await.unwrap();
    TlsConnector::from(Arc::new(config)).connect(name.try_into().unwrap(), socket).await.unwrap()
}

#[tokio::test]
async fn concurrent_calls_of_every_size_get_their_own_replies() {
    let (a, b) = pair().await;
    let mut rng = fastrand::Rng::with_seed(1);
    let mut noise = vec![0; MESSAGE_BYTES + 1];
    rng.fill(&mut noise);
    let noise = Bytes::from(noise);
    let small = (0..300).map(|n| noise.slice(n..n + (rng.usize(..1 << 20) >> (n % 22))));
    let calls = small.chain([noise.slice(1..)]).enumerate().map(|(n, request)| {
        let channel = [Channel::Catalog, Channel::Control, Channel::Bulk][n % 3];
        let reply = a.transport.call(&b.addr, channel, request.clone());
        async move { assert!(reply.await.unwrap() == request) }
    });
    join_all(calls).await;
    assert!(a.transport.call(&b.addr, Channel::Bulk, noise).await.is_err());
    assert_eq!(a.call(&a.addr, "me").await.unwrap(), "me");
}

#[tokio::test]
async fn more_calls_than_a_connection_holds_wait_their_turn() {
    let (a, b) = pair().await;
    let replies = join_all((0..40_000).map(|_| tokio::spawn(a.call(&b.addr, "x")))).await;
    assert!(replies.into_iter().all(|reply| reply.unwrap().unwrap() == "x"));
}

#[tokio::test]
async fn dropping_a_call_drops_its_handler_and_a_panic_fails_only_its_call() {
    let (a, mut b) = pair().await;
    let call = tokio::spawn(a.call(&b.addr, "hang"));
    let mut dropped = b.hanging.recv().await.unwrap();
    assert_eq!(a.call(&b.addr, "panic").await.unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(dropped.try_recv(), Err(oneshot::error::TryRecvError::Empty));
    call.abort();
    assert!(dropped.await.is_err());
}

#[tokio::test]
async fn a_restarted_peer_is_reached_again_and_a_dead_one_is_reported() {
    let secrets = secrets();
    let port = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    port.set_nonblocking(true).unwrap();
    let start = || Node::on(&secrets, TcpListener::from_std(port.try_clone().unwrap()).unwrap());
    let (a, b) = (Node::start(&secrets).await, start());
    a.call(&b.addr, "first").await.unwrap();
    drop(b);
    let mut b = start();
    assert_eq!(a.call(&b.addr, "second").await.unwrap(), "second");

    let call = tokio::spawn(a.call(&b.addr, "hang"));
    let dropped = b.hanging.recv().await.unwrap();
    drop((b.clients, port));
    let failure = call.await.unwrap().unwrap_err();
    assert!(failure.kind == ErrorKind::Unavailable && failure.message.contains(&b.addr));
    assert!(dropped.await.is_err());
}

#[tokio::test]
async fn nobody_without_the_keys_reaches_the_handler() {
    let ours = secrets();
    let (mut node, stranger) = (Node::start(&ours).await, Node::start(&secrets()).await);
    let refusal = stranger.call(&node.addr, "hang").await.unwrap_err();
    assert!(refusal.message.contains("another cluster's keys"), "{refusal}");

    let request = [&[4, 0, 0, 0, 0, 0, 0, 0, 0, 4, 0, 0, 0][..], b"hang"].concat();
    let as_peer = format!("halocline/{}", halocline_transport::PROTOCOL);
    let mut keyless = visit(&ours, &node.addr, "localhost", &as_peer, 2027).await;
    let exchange = async {
        keyless.write_all(&request).await?;
        keyless.read_u8().await
    };
    assert!(exchange.await.is_err());

    let mut client = visit(&ours, &node.addr, "localhost", "http/1.1", 2027).await;
    client.write_all(&request).await.unwrap();
    assert_eq!(node.clients.accept().await.0.read_u8().await.unwrap(), 4);
    assert!(node.hanging.try_recv().is_err());
}

#[tokio::test]
async fn clients_get_in_past_stalled_handshakes_whatever_their_clocks() {
    let secrets = secrets();
    let mut node = Node::start(&secrets).await;
    let mut stalled = Vec::new();
    for _ in 0..20 {
        stalled.push(TcpStream::connect(&node.addr).await.unwrap());
        stalled.last_mut().unwrap().write_u8(0x16).await.unwrap();
    }
    let mut plain = TcpStream::connect(&node.addr).await.unwrap();
    plain.write_u8(b'G').await.unwrap();
    assert_eq!(node.clients.accept().await.0.read_u8().await.unwrap(), b'G');
    for (name, year) in [("localhost", 1970), ("127.0.0.1", 2027), ("::1", 3000)] {
        let mut secure = visit(&secrets, &node.addr, name, "http/1.1", year).await;
        secure.write_u8(b'P').await.unwrap();
        assert_eq!(node.clients.accept().await.0.read_u8().await.unwrap(), b'P');
    }
}

#[tokio::test]
async fn a_peer_that_takes_no_new_connections_is_soon_out_of_reach() {
    let (a, b) = pair().await;
    let wall = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (walled, behind) = (wall.local_addr().unwrap().to_string(), b.addr.clone());
    tokio::spawn(async move {
        let (mut outer, _) = wall.accept().await.unwrap();
        drop(wall);
        let mut inner = TcpStream::connect(behind).await.unwrap();
        tokio::io::copy_bidirectional(&mut outer, &mut inner).await
    });
    a.call(&walled, "hello").await.unwrap();
    let (open, closed) = (a.call(&b.addr, "hang"), a.call(&walled, "hang"));
    tokio::select! {
        reply = open => panic!("a sound connection was closed: {reply:?}"),
        reply = closed => assert_eq!(reply.unwrap_err().kind, ErrorKind::Unavailable),
        () = tokio::time::sleep(Duration::from_secs(60)) => panic!("the connection lives on"),
    }
}

#[tokio::test]
async fn a_path_that_drops_large_packets_shows_as_a_crawling_inflow() {
    let (near, far) = pair().await;
    let path = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (addr, behind) = (path.local_addr().unwrap().to_string(), far.addr.clone());
    tokio::spawn(async move {
        loop {
            let (mut from, mut back) = path.accept().await.unwrap().0.into_split();
            let (replies, mut to) = TcpStream::connect(&behind).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from, &mut to).await });
            tokio::spawn(async move {
                drop(tokio::io::copy(&mut replies.take(20_000), &mut back).await);
                std::future::pending::<()>().await;
            });
        }
    });
    tokio::spawn(near.transport.call(&addr, Channel::Bulk, vec![7; 30_000].into()));
    for _ in 0..50 {
        tokio::time::sleep(Duration::from_millis(250)).await;
        near.call(&addr, "ping").await.unwrap();
        if near.transport.inflows().get(&addr).is_some_and(|it| it.strain > 0.9) {
            return;
        }
    }
    panic!("{:?}", near.transport.inflows());
}
