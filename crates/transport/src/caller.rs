//! The calling end: connections made on first use, and shared by every call to a peer.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use halocline_core::{Result, ensure, error};
use halocline_platform::{Channel, Inflow, InflowMeter, MESSAGE_BYTES};
use parking_lot::Mutex;
use tokio::{
    io::AsyncWriteExt,
    runtime::Handle,
    sync::{Semaphore, oneshot},
    time::{Instant, timeout},
};

use crate::{
    frame::{CALLS, FRAME_BYTES, Kind, Message, Outgoing, broken},
    intake::Intake,
    link::Link,
    socket,
    tls::Tls,
};

pub(crate) const HANDSHAKE: Duration = Duration::from_secs(20);
pub(crate) const IDLE: Duration = Duration::from_secs(60);
/// A peer that answers its pings has been heard within this time.
const JUST_HEARD: Duration = Duration::from_secs(2);

#[derive(Clone, PartialEq, Eq, Hash)]
struct Route {
    addr: String,
    traffic: Traffic,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Traffic {
    /// At both ends it runs on the catalog's runtime, and its packets go ahead of all others.
    Urgent,
    Short,
    /// A ping cannot overtake what the kernel has queued, so long requests keep out of its way.
    Long,
    Bulk,
}

pub(crate) struct Pool {
    tls: Tls,
    pub catalog_runtime: Handle,
    connections: Mutex<HashMap<Route, Arc<Connection>>>,
    /// The addresses whose refusal has been logged.
    warned: Mutex<HashSet<String>>,
    pub intake: Intake,
    inflows: InflowMeter,
}

impl Pool {
    pub fn new(tls: Tls, catalog_runtime: Handle) -> Arc<Self> {
        let (connections, warned, inflows) = Default::default();
        Arc::new(Self { tls, catalog_runtime, connections, warned, intake: Intake::new(), inflows })
    }

    pub async fn call(
        self: Arc<Self>,
        addr: String,
        channel: Channel,
        request: Bytes,
    ) -> Result<Bytes> {
        let size = request.len();
        ensure!(size <= MESSAGE_BYTES, Unavailable, "a message of {size} bytes is too large");
        let traffic = match channel {
            Channel::Bulk => Traffic::Bulk,
            _ if channel.is_urgent(size) => Traffic::Urgent,
            _ if size > FRAME_BYTES => Traffic::Long,
            _ => Traffic::Short,
        };
        let route = Route { addr, traffic };
        let connection = self.connection(&route);
        // An old connection may have died unnoticed while the peer is well, so a call that fails on
        // one is tried once more, on a new connection.
        let second_chance = connection.established.load(Relaxed).then(|| request.clone());
        let reply = match (connection.call(channel, request).await, second_chance) {
            (Err(_), Some(request)) => self.connection(&route).call(channel, request).await,
            (reply, _) => reply,
        };
        reply.map_err(|cause| error!(Unavailable, "cannot reach {}: {cause}", route.addr))
    }

    pub fn last_heard(&self, addr: &str) -> Option<Instant> {
        let connections = self.connections.lock();
        let heard = |traffic| {
            let connection = connections.get(&Route { addr: addr.to_owned(), traffic })?;
            connection.link.last_heard()
        };
        [Traffic::Urgent, Traffic::Short, Traffic::Long].into_iter().filter_map(heard).max()
    }

    /// A bulk connection that has stalled, although its peer is heard on another, counts as a reply
    /// that crawls. A path that drops only large packets shows in no other way.
    pub fn inflows(&self) -> BTreeMap<String, Inflow> {
        let connections = self.connections.lock();
        let stalled = connections
            .iter()
            .filter(|(to, it)| to.traffic == Traffic::Bulk && it.link.has_stalled());
        let stalled = Vec::from_iter(stalled.map(|(to, _)| to.addr.clone()));
        drop(connections);
        let is_heard =
            |addr: &String| self.last_heard(addr).is_some_and(|at| at.elapsed() < JUST_HEARD);
        let mut inflows = self.inflows.inflows();
        let jammed = stalled.into_iter().filter(is_heard);
        inflows.extend(jammed.map(|addr| (addr, Inflow { rate: 0.0, strain: 1.0 })));
        inflows
    }

    fn connection(self: &Arc<Self>, route: &Route) -> Arc<Connection> {
        let mut connections = self.connections.lock();
        if let Some(connection) = connections.get(route) {
            return connection.clone();
        }
        let connection = Arc::new(Connection {
            link: Link::new(),
            room: Semaphore::new(CALLS),
            next_call: AtomicU64::new(0),
            established: AtomicBool::new(false),
        });
        connections.insert(route.clone(), connection.clone());
        let keeping = self.clone().keep(route.clone(), connection.clone());
        match route.traffic {
            Traffic::Urgent => self.catalog_runtime.spawn(keeping),
            _ => tokio::spawn(keeping),
        };
        connection
    }

    async fn keep(self: Arc<Self>, route: Route, connection: Arc<Connection>) {
        let (Ok(cause) | Err(cause)) = connection.run(&route, &self).await;
        self.connections.lock().remove(&route);
        // Callers treat every failure as a node that is down. A refusal of this node's keys or
        // release needs the operator, so it is logged, once for each address.
        if cause.kind() == io::ErrorKind::PermissionDenied
            && self.warned.lock().insert(route.addr.clone())
        {
            tracing::warn!("cannot call {}: {cause}", route.addr);
        }
        connection.link.close(match cause.kind() {
            io::ErrorKind::UnexpectedEof => "it closed the connection".to_owned(),
            _ => cause.to_string(),
        });
    }
}

/// One connection to a peer. Calls may queue on it as soon as dialling starts.
struct Connection {
    link: Link<oneshot::Sender<Bytes>>,
    room: Semaphore,
    next_call: AtomicU64,
    established: AtomicBool,
}

impl Connection {
    /// Connects, and carries calls until the connection ends. Gives the reason that it ended.
    async fn run(
        &self,
        route: &Route,
        Pool { tls, intake, inflows, .. }: &Pool,
    ) -> io::Result<io::Error> {
        let (socket, round_trip) = socket::dial(&route.addr).await?;
        let port = socket.peer_addr()?;
        socket.set_nodelay(true)?;
        socket::tune(&socket, round_trip);
        if route.traffic == Traffic::Urgent {
            socket::expedite(&socket);
        }
        let mut window = socket::Window::of(&socket);
        let mut inlet = (route.traffic == Traffic::Bulk).then(|| intake.inlet());
        let mut awaited_since = None;
        let meter = |bytes, is_arriving| {
            if let Some(inlet) = &mut inlet {
                window.limit(inlet.note(bytes, is_arriving));
                let now = Instant::now();
                inflows.note(&route.addr, bytes, awaited_since.unwrap_or(now));
                awaited_since = is_arriving.then_some(now);
            }
        };
        let mut stream = timeout(HANDSHAKE, tls.connect(socket)).await??;
        stream.write_u8((route.traffic == Traffic::Urgent).into()).await?;
        self.established.store(true, Relaxed);
        tokio::select! {
            cause = self.link.run_metered(stream, IDLE, |it| self.receive(it), meter) => Ok(cause),
            cause = socket::until_shut(port) => Ok(cause),
        }
    }

    fn receive(&self, message: Message) -> io::Result<()> {
        match (message.kind, self.link.update(|state| state.calls.remove(&message.call))) {
            (Kind::Request(_), _) => return Err(broken("a request to its caller")),
            (Kind::Reply, Some(caller)) => drop(caller.send(message.body)),
            _ => {}
        }
        Ok(())
    }

    async fn call(&self, channel: Channel, body: Bytes) -> Result<Bytes, String> {
        let _place = self.room.acquire().await.expect("the semaphore is never closed");
        let call = self.next_call.fetch_add(1, Relaxed);
        let (sender, reply) = oneshot::channel();
        self.link.update(|state| {
            if state.closed.is_none() {
                state.calls.insert(call, sender);
                state.outbox.push(Outgoing::new(Kind::Request(channel), call, vec![body]));
            }
        });
        let _abandon = Abandon { connection: self, call };
        reply.await.map_err(|_| {
            let closed = self.link.update(|state| state.closed.clone());
            closed.unwrap_or_else(|| "it failed to answer; see its log".to_owned())
        })
    }
}

/// Tells the peer when a call is dropped before its reply.
struct Abandon<'a> {
    connection: &'a Connection,
    call: u64,
}

impl Drop for Abandon<'_> {
    fn drop(&mut self) {
        self.connection.link.update(|state| {
            if state.calls.remove(&self.call).is_some()
                && state.outbox.withdraw(self.call) != Some(false)
            {
                state.outbox.cancel(self.call);
            }
        });
    }
}
