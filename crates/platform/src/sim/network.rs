//! A network in memory that delays, loses, repeats and reorders messages.
//!
//! A request is carried and answered by a task on the receiver's runtime, so nodes may share one
//! runtime or have one each.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::pending,
    hash::{DefaultHasher, Hash, Hasher},
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use fastrand::Rng;
use futures::{FutureExt, future::BoxFuture};
use halocline_core::{Result, error};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::oneshot,
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

use super::{SlowLinks, up_to};
use crate::{Channel, Handler, Inflow, InflowMeter, MESSAGE_BYTES, Network};

/// How long a caller may take to learn that its call was lost.
const NOTICE: Duration = Duration::from_secs(5);

/// How the network misbehaves. The default only delays, and so reorders.
#[derive(Clone, Copy, Debug)]
pub struct NetFaults {
    /// The longest that an ordinary message takes.
    pub delay: Duration,
    /// The chance that a request or a reply is lost.
    pub loss: f64,
    /// The chance that a request is handled a second time, up to `lateness` later.
    pub duplicate: f64,
    /// The chance that a message is held up for as much as `lateness`.
    pub late: f64,
    /// The longest that a late or repeated message takes.
    pub lateness: Duration,
    /// The chance that a call which is lost, for any reason, hangs for ever instead of failing.
    pub hang: f64,
}

impl Default for NetFaults {
    fn default() -> Self {
        let (delay, lateness) = (Duration::from_millis(2), Duration::from_secs(3));
        Self { delay, loss: 0.0, duplicate: 0.0, late: 0.0, lateness, hang: 0.5 }
    }
}

/// What is at an address. One that is not listed refuses calls.
#[derive(Clone)]
pub(super) enum Port {
    Open { handler: Arc<dyn Handler>, runtime: Handle, life: CancellationToken },
    Silent,
}

/// How many calls there have been, by the addresses of the caller and the callee.
pub type Calls = BTreeMap<(String, String), u64>;

struct State {
    rng: Rng,
    faults: NetFaults,
    ports: BTreeMap<String, Port>,
    blocked: BTreeSet<(String, String)>,
    slow_links: Arc<SlowLinks>,
    /// The addresses that take no calls, each with the one caller that this is limited to.
    drops_at_once: bool,
    walled: BTreeSet<(String, Option<String>)>,
    messages: u64,
    /// The addresses whose calls are being counted.
    watched: Vec<(String, Weak<Mutex<Calls>>)>,
    trace: DefaultHasher,
}

/// A handle on a simulated network.
#[derive(Clone)]
pub struct Net(Arc<Mutex<State>>);

impl Net {
    /// Has a handler always dropped when its caller gives up, as it is over a sound connection.
    pub fn drop_abandoned_calls(&self) {
        self.0.lock().drops_at_once = true;
    }

    /// A network whose behaviour, and that of every machine on it, follows from the seed.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            rng: Rng::with_seed(seed),
            faults: NetFaults::default(),
            ports: BTreeMap::new(),
            blocked: BTreeSet::new(),
            slow_links: Arc::default(),
            drops_at_once: false,
            walled: BTreeSet::new(),
            messages: 0,
            watched: Vec::new(),
            trace: DefaultHasher::new(),
        })))
    }

    /// Changes how the network misbehaves.
    pub fn set_faults(&self, faults: NetFaults) {
        self.0.lock().faults = faults;
    }

    /// Loses all that `from` sends to `to`: its requests, and its replies.
    pub fn block(&self, from: &str, to: &str) {
        self.0.lock().blocked.insert((from.to_owned(), to.to_owned()));
    }

    /// Undoes [`block`](Self::block).
    pub fn unblock(&self, from: &str, to: &str) {
        self.0.lock().blocked.remove(&(from.to_owned(), to.to_owned()));
    }

    /// Cuts two sides off from each other, both ways.
    pub fn partition(&self, left: &[&str], right: &[&str]) {
        for (a, b) in left.iter().flat_map(|a| right.iter().map(move |b| (a, b))) {
            self.block(a, b);
            self.block(b, a);
        }
    }

    /// Loses all calls to an address, as a firewall does. The replies to its own calls still arrive.
    pub fn wall(&self, addr: &str) {
        self.0.lock().walled.insert((addr.to_owned(), None));
    }

    /// As [`wall`](Self::wall), for the calls of one node alone.
    pub fn wall_against(&self, addr: &str, caller: &str) {
        self.0.lock().walled.insert((addr.to_owned(), Some(caller.to_owned())));
    }

    /// Ends every partition, and takes down every wall.
    pub fn heal(&self) {
        let mut state = self.0.lock();
        state.blocked.clear();
        state.walled.clear();
    }

    /// The machines' links, which can be made slow.
    pub fn slow_links(&self) -> Arc<SlowLinks> {
        self.0.lock().slow_links.clone()
    }

    /// The number of requests and replies sent so far.
    pub fn messages(&self) -> u64 {
        self.0.lock().messages
    }

    /// The calls between one address and others while some work runs. Each entry would be a connection.
    pub async fn calls_of(&self, addr: &str, work: impl Future) -> Calls {
        let calls = Arc::default();
        self.0.lock().watched.push((addr.to_owned(), Arc::downgrade(&calls)));
        work.await;
        std::mem::take(&mut calls.lock())
    }

    fn count_call(&self, from: &str, to: &str) {
        let state = self.0.lock();
        let watchers = state.watched.iter().filter(|(addr, _)| (addr == from) != (addr == to));
        for calls in watchers.filter_map(|(_, calls)| calls.upgrade()) {
            *calls.lock().entry((from.to_owned(), to.to_owned())).or_default() += 1;
        }
    }

    /// A hash of every message so far, in order.
    pub fn trace(&self) -> u64 {
        self.0.lock().trace.finish()
    }

    pub(super) fn fork(&self) -> Rng {
        self.0.lock().rng.fork()
    }

    pub(super) fn set_port(&self, addr: &str, port: Option<Port>) {
        // The old handler is dropped outside the lock, since its destructors may make calls.
        let _old = match port {
            Some(port) => self.0.lock().ports.insert(addr.to_owned(), port),
            None => self.0.lock().ports.remove(addr),
        };
    }

    fn chance(&self, of: impl FnOnce(&NetFaults) -> f64) -> bool {
        let state = &mut *self.0.lock();
        state.rng.f64() < of(&state.faults)
    }

    fn duration(&self, most: impl FnOnce(&NetFaults) -> Duration) -> Duration {
        let state = &mut *self.0.lock();
        up_to(&mut state.rng, most(&state.faults))
    }

    /// Decides a message's fate: how long it takes, unless it is lost.
    fn send(&self, from: &str, to: &str, message: &Bytes) -> Option<Duration> {
        assert!(message.len() <= MESSAGE_BYTES, "a message of {} bytes", message.len());
        {
            let state = &mut *self.0.lock();
            state.messages += 1;
            (from, to, message).hash(&mut state.trace);
            if from == to {
                return Some(Duration::ZERO);
            }
            if state.blocked.iter().any(|(a, b)| a == from && b == to) {
                return None;
            }
        }
        let late = self.chance(|faults| faults.late);
        let delay = self.duration(|faults| if late { faults.lateness } else { faults.delay });
        (!self.chance(|faults| faults.loss)).then_some(delay)
    }
}

/// The network as one boot of one machine sees it.
pub(super) struct Endpoint {
    pub net: Net,
    pub addr: Arc<str>,
    pub life: CancellationToken,
    pub inflows: Arc<InflowMeter>,
}

impl Network for Endpoint {
    fn call(
        &self,
        to: &str,
        channel: Channel,
        request: Bytes,
    ) -> BoxFuture<'static, Result<Bytes>> {
        let (net, from, life) = (self.net.clone(), self.addr.clone(), self.life.clone());
        let call = Call { net, from, to: to.into(), channel, request };
        let inflows = self.inflows.clone();
        async move {
            match life.run_until_cancelled(call.make_over_links(&inflows)).await {
                Some(reply) if !life.is_cancelled() => reply,
                _ => pending().await,
            }
        }
        .boxed()
    }

    fn inflows(&self) -> BTreeMap<String, Inflow> {
        self.inflows.inflows()
    }

    fn last_heard(&self, _: &str) -> Option<Instant> {
        self.net.slow_links().are_limited().then(Instant::now)
    }
}

#[derive(Clone)]
struct Call {
    net: Net,
    from: Arc<str>,
    to: Arc<str>,
    channel: Channel,
    request: Bytes,
}

impl Call {
    async fn make_over_links(self, inflows: &InflowMeter) -> Result<Bytes> {
        let (links, from, to) = (self.net.slow_links(), self.from.clone(), self.to.clone());
        let is_urgent = self.channel.is_urgent(self.request.len());
        let is_bulk = self.channel == Channel::Bulk && from != to;
        self.net.count_call(&from, &to);
        links.carry(&from, &to, self.request.len(), is_urgent).await;
        let reply = self.make().await?;
        links.carry(&to, &from, reply.len(), is_urgent).await;
        let mut left = if is_bulk { reply.len() } else { 0 };
        while left > 0 {
            let since = Instant::now();
            let bytes = links.pass_chokes(&to, &from, left).await;
            inflows.note(&to, bytes, since);
            left -= bytes;
        }
        Ok(reply)
    }

    async fn make(self) -> Result<Bytes> {
        let Self { net, from, to, .. } = &self;
        let stops = |(addr, caller): &(String, Option<String>)| {
            **addr == **to && caller.as_deref().is_none_or(|caller| *caller == **from)
        };
        let is_walled = from != to && net.0.lock().walled.iter().any(stops);
        let delay = net.send(from, to, &self.request).filter(|_| !is_walled);
        let port = net.0.lock().ports.get(&**to).cloned();
        match (delay, port) {
            (Some(delay), None) => {
                sleep(delay + Duration::from_millis(1)).await;
                return Err(error!(Unavailable, "{to} refused the connection"));
            }
            (Some(delay), Some(Port::Open { handler, runtime, life })) => {
                if from != to && net.chance(|faults| faults.duplicate) {
                    let again = delay + net.duration(|faults| faults.lateness);
                    let answer = self.clone().answer(handler.clone(), again, None);
                    runtime.spawn(life.clone().run_until_cancelled_owned(answer));
                }
                let (sender, reply) = oneshot::channel();
                let answer = self.clone().answer(handler, delay, Some(sender));
                runtime.spawn(life.clone().run_until_cancelled_owned(answer));
                if let Ok(reply) = reply.await {
                    return Ok(reply);
                }
                if life.is_cancelled() && !net.0.lock().ports.contains_key(&**to) {
                    return Err(error!(Unavailable, "{to} closed the connection"));
                }
            }
            _ => {}
        }
        if net.chance(|faults| faults.hang) {
            pending::<()>().await;
        }
        sleep(net.duration(|_| NOTICE)).await;
        Err(error!(Unavailable, "{to} did not answer"))
    }

    async fn answer(
        self,
        handler: Arc<dyn Handler>,
        delay: Duration,
        mut caller: Option<oneshot::Sender<Bytes>>,
    ) {
        pause(delay).await;
        let work = handler.handle(self.channel, self.request);
        let reply = match &mut caller {
            // A handler whose caller has gone may be dropped, or may run to its end.
            Some(caller) if self.net.chance(|_| 0.5) || self.net.0.lock().drops_at_once => {
                tokio::select! {
                    biased;
                    reply = work => reply,
                    () = caller.closed() => return,
                }
            }
            _ => work.await,
        };
        if let Some(caller) = caller
            && let Some(delay) = self.net.send(&self.to, &self.from, &reply)
        {
            pause(delay).await;
            // As on a real wire, the caller has bytes of its own, and the sender's memory is freed.
            drop(caller.send(Bytes::copy_from_slice(&reply)));
        }
    }
}

async fn pause(delay: Duration) {
    if !delay.is_zero() {
        sleep(delay).await;
    }
}
