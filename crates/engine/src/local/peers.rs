//! Calling other nodes, and hedging round those that [`PeerHealth`] finds silent or slow.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, join_all, select_ok},
    stream::FuturesUnordered,
};
use halocline_catalog::Catalog;
use halocline_core::{Counter, Error, NodeId, Peer, Result, error};
use halocline_platform::{Account, Channel, Inflow, Network, Throttle};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};

use crate::{
    local::health::{Lag, PeerHealth},
    timeouts,
    wire::{Call, Flow, Late, Message, Ping},
};

/// How often a call is sent to a live peer that leaves it unanswered. One that
/// [awaits work](Message::awaits_work) has no such limit.
const SENDS: usize = 7;
/// How often a call is sent again because the network has failed it, although its peer is heard.
/// A striped shard has no other holder to ask, so one lost message would fail a whole task.
const LOSSES: usize = 3;

#[derive(Clone)]
pub struct Peers {
    network: Arc<dyn Network>,
    catalog: Catalog,
    health: Arc<Mutex<PeerHealth>>,
    /// Told when a peer becomes slow.
    slow_news: Arc<Notify>,
    /// To the callers who use this handle, peers are slow if they have this lag, or are late at this draw.
    least_lag: Lag,
    late: watch::Receiver<Late>,
    draw: u8,
    pub throttle: Arc<Throttle>,
}

impl Peers {
    pub fn new(network: Arc<dyn Network>, catalog: Catalog) -> Self {
        Self {
            network,
            catalog,
            health: Arc::default(),
            slow_news: Arc::default(),
            least_lag: Lag::Slow,
            late: watch::channel(Late::new()).1,
            draw: 0,
            throttle: Arc::default(),
        }
    }

    /// A handle to which the peers that are late with a brick of this draw are slow too.
    pub fn avoiding(&self, late: watch::Receiver<Late>, draw: u8) -> Self {
        Self { late, draw, ..self.clone() }
    }

    /// A handle to which only stalled peers are slow, for work that costs far more on another node.
    pub fn patient(&self) -> Self {
        Self { least_lag: Lag::Stalled, ..self.clone() }
    }

    fn scale(&self, plain: Duration) -> Duration {
        self.health.lock().scale(plain)
    }

    /// Sleeps for this long, and for longer while everything is late.
    pub async fn wait(&self, plain: Duration) {
        let start = Instant::now();
        sleep(plain).await;
        while start.elapsed() < self.scale(plain) {
            sleep(plain).await;
        }
    }

    /// Sends a call once. It may never be answered.
    pub async fn send<C: Call>(
        &self,
        peer: &Peer,
        call: C,
        account: Option<&Account>,
    ) -> Result<C::Reply> {
        self.send_on(C::CHANNEL, peer, call, account).await
    }

    async fn send_on<C: Call>(
        &self,
        channel: Channel,
        peer: &Peer,
        call: C,
        account: Option<&Account>,
    ) -> Result<C::Reply> {
        self.deliver(channel, peer, call, account).await?
    }

    /// The outer error is the network's, and the inner is the peer's answer.
    async fn deliver<C: Call>(
        &self,
        channel: Channel,
        peer: &Peer,
        call: C,
        account: Option<&Account>,
    ) -> Result<Result<C::Reply>> {
        let to = self.catalog.call_sign(peer.id);
        let request = Bytes::from(postcard::to_stdvec(&(to, Into::<Message>::into(call)))?);
        let sent = request.len();
        let bytes = self.network.call(&peer.addr, channel, request).await?;
        if let Some(account) = account.filter(|_| peer.id != self.catalog.me().id) {
            account.add(Counter::Messages, 1);
            account.add(Counter::BytesSent, (sent + bytes.len()) as u64);
            if let Some(counter) = C::TRAFFIC {
                account.add(counter, bytes.len() as u64);
            }
        }
        let reply = C::decode_reply(&bytes)?;
        if reply.is_ok() {
            self.health.lock().note_heard(peer.id);
        }
        Ok(reply)
    }

    /// Waits for a future for as long as the peer answers pings.
    pub async fn while_alive<T>(
        &self,
        peer: &Peer,
        reply: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.while_alive_on(Channel::Control, peer, reply).await
    }

    async fn while_alive_on<T>(
        &self,
        channel: Channel,
        peer: &Peer,
        reply: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        tokio::select! {
            biased;
            reply = reply => reply,
            () = self.silence_on(channel, peer, timeouts::CALL_SILENCE) => Err(not_answering(peer)),
        }
    }

    /// Calls one peer, until it answers or falls silent.
    pub async fn call<C: Call>(
        &self,
        peer: &Peer,
        call: &C,
        account: Option<&Account>,
    ) -> Result<C::Reply> {
        self.call_with_grace(peer, call, || async {}, account).await
    }

    /// As [`Self::call`], but a call that is overdue is sent again only once `grace` ends.
    pub async fn call_with_grace<C: Call, Grace: Future<Output = ()>>(
        &self,
        peer: &Peer,
        call: &C,
        grace: impl Fn() -> Grace,
        account: Option<&Account>,
    ) -> Result<C::Reply> {
        // Each brick of a job would otherwise wait for the same lost node in turn.
        if self.health.lock().has_been_waited_out(peer.id) && !self.catalog.hears(peer.id) {
            self.ping_if_due(Channel::Control, peer);
            return Err(not_answering(peer));
        }
        let resending = async {
            let is_patient = Into::<Message>::into(call.clone()).awaits_work();
            let (mut sent, mut interval) = (FuturesUnordered::new(), timeouts::RESEND_AFTER);
            let mut losses = 0..LOSSES;
            while is_patient || sent.len() < SENDS {
                let (delivery, at) =
                    (self.deliver(C::CHANNEL, peer, call.clone(), account), Instant::now());
                sent.push(delivery.map(move |reply| (reply, at)));
                tokio::select! {
                    biased;
                    Some((reply, at)) = sent.next() => {
                        let was_lost = reply.is_err() && self.health.lock().was_heard_after(peer.id, at);
                        if !was_lost || losses.next().is_none() {
                            return reply?;
                        }
                    }
                    () = self.wait(interval).then(|()| grace()) => interval *= 2,
                }
            }
            Err(error!(
                Unavailable,
                "node {} is alive, and has not answered for minutes", peer.addr
            ))
        };
        self.while_alive_on(C::CHANNEL, peer, resending).await
    }

    /// The first good answer from peers that would all give the same one. The next is asked when
    /// the last has failed, fallen silent, been found slower than the next, or taken longer than `max_wait`.
    pub async fn any<C: Call>(
        &self,
        peers: Vec<Peer>,
        call: &C,
        max_wait: Duration,
        account: &Account,
    ) -> Result<C::Reply> {
        self.any_with_grace(peers, call, max_wait, || async {}, account).await
    }

    /// What one of some peers answers, or what is found `otherwise` if they fail, are silent or are slow.
    pub async fn any_or<'a, C: Call>(
        &'a self,
        peers: Vec<Peer>,
        call: &'a C,
        otherwise: impl FnOnce() -> BoxFuture<'a, Result<C::Reply>>,
        account: &'a Account,
    ) -> Result<C::Reply> {
        let mut sent = self.any(peers.clone(), call, timeouts::SLOW_READ, account).boxed();
        // Rebuilding takes many reads, so even a peer that is known to be slow gets a short start.
        let trouble = |peer: &Peer| {
            let peer = peer.clone();
            async move {
                tokio::select! {
                    biased;
                    () = self.silence_unless_known(&peer, timeouts::HEDGE_SILENCE) => {}
                    () = self.slowness(peer.id).then(|()| sleep(timeouts::HEDGE_SILENCE)) => {}
                }
            }
        };
        tokio::select! {
            biased;
            sent = &mut sent => if sent.is_ok() { sent } else { otherwise().await },
            _ = timeout(timeouts::SLOW_READ, join_all(peers.iter().map(trouble))) => {
                Ok(select_ok([sent, otherwise()]).await?.0)
            }
        }
    }

    /// As [`Self::any`], but a peer that is merely late has until `grace` ends, after its `max_wait`.
    pub async fn any_with_grace<C: Call, Grace: Future<Output = ()>>(
        &self,
        mut peers: Vec<Peer>,
        call: &C,
        max_wait: Duration,
        grace: impl Fn() -> Grace,
        account: &Account,
    ) -> Result<C::Reply> {
        // A node whose disk has stalled answers pings, even once the catalog has retired it.
        peers.sort_by_cached_key(|peer| {
            let is_doubted = self.catalog.doubts(peer.id) || !self.catalog.hears(peer.id);
            let lag = (self.is_stalled(peer.id), self.is_slow(peer.id));
            (self.is_silent(peer, timeouts::HEDGE_SILENCE), is_doubted, lag)
        });
        let awaits_work = Into::<Message>::into(call.clone()).awaits_work();
        let silence = match awaits_work {
            true => timeouts::work_silence(account.priority().is_small()),
            false => timeouts::HEDGE_SILENCE,
        };
        let mut waiting = peers.iter();
        let mut asked = FuturesUnordered::new();
        let (mut failure, mut late) = (None, None);
        let ask = |peer| self.call_with_grace(peer, call, &grace, Some(account));
        loop {
            let latest =
                waiting.next().inspect(|&peer| asked.push(ask(peer).map(|reply| (peer.id, reply))));
            let overdue = async {
                match latest.zip(waiting.as_slice().first()) {
                    Some((peer, next)) => tokio::select! {
                        biased;
                        () = self.lone_silence(C::CHANNEL, peer, silence) => None,
                        () = self.until(|| self.is_worse(peer.id, next.id)) => None,
                        () = self.impatience(max_wait, &grace) => Some(peer.id),
                    },
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                biased;
                answer = asked.next() => match answer {
                    Some((winner, Ok(reply))) => {
                        // Other calls to a peer that lost with such a start need not wait as long.
                        if let Some(loser) = late.filter(|&late| late != winner) {
                            self.note_lag(loser, Lag::Stalled);
                        }
                        return Ok(reply);
                    }
                    Some((_, Err(error))) => drop(failure.get_or_insert(error)),
                    None => return Err(failure.unwrap_or_else(|| error!(Unavailable, "no other node has it"))),
                },
                was_late = overdue => {
                    account.add(Counter::Hedges, 1);
                    late = late.or(was_late);
                }
            }
        }
    }

    /// How bulk replies have lately come from each member.
    pub fn flows(&self) -> Vec<Flow> {
        let (inflows, members) = (self.network.inflows(), self.catalog.members());
        let flow = |peer: &Peer| {
            let Inflow { rate, strain } = *inflows.get(&peer.addr)?;
            Some(Flow { from: peer.id, rate: rate as u64, strain: (100.0 * strain) as u8 })
        };
        members.iter().filter_map(|member| flow(&member.peer)).collect()
    }

    /// Has this node avoid a peer for a while, in all its calls.
    pub fn note_lag(&self, peer: NodeId, lag: Lag) {
        if self.health.lock().note_lag(peer, lag) {
            self.slow_news.notify_waiters();
        }
    }

    pub fn is_slow(&self, peer: NodeId) -> bool {
        self.health.lock().lags(peer, self.least_lag)
            || self.late.borrow().get(&peer) >= Some(&self.draw)
    }

    fn is_stalled(&self, peer: NodeId) -> bool {
        self.health.lock().lags(peer, Lag::Stalled)
    }

    /// Whether to ask another peer as well. If both are merely slow, that would only double their work.
    fn is_worse(&self, peer: NodeId, other: NodeId) -> bool {
        self.is_stalled(peer) || self.is_slow(peer) && !self.is_slow(other)
    }

    /// Ends once the peer is known to be slow.
    pub async fn slowness(&self, peer: NodeId) {
        self.until(|| self.is_slow(peer)).await;
    }

    /// Waits for something that only news of a slow peer can make true.
    async fn until(&self, holds: impl Fn() -> bool) {
        let mut late = self.late.clone();
        loop {
            let news = self.slow_news.notified();
            if holds() {
                return;
            }
            tokio::select! {
                biased;
                () = news => {}
                Ok(()) = late.changed() => {}
            }
        }
    }

    /// Ends once a peer that is only late may be hedged: after `max_wait` and then `grace`, and
    /// within this node's allowance.
    pub async fn impatience<Grace: Future>(&self, max_wait: Duration, grace: impl Fn() -> Grace) {
        self.wait(max_wait).await;
        loop {
            grace().await;
            if self.health.lock().spend_hedge() {
                return;
            }
            sleep(timeouts::HEDGE_PERIOD).await;
        }
    }

    /// Whether the peer has been silent this long, or the catalog doubts it and it has not just been heard.
    pub fn is_silent(&self, peer: &Peer, long: Duration) -> bool {
        let health = self.health.lock();
        let is_silent = health.is_silent_for(peer.id, long)
            || (!health.was_just_heard(peer.id) && self.catalog.doubts(peer.id));
        drop(health);
        if is_silent {
            // Callers avoid a silent peer, so without a ping it would never be heard again.
            self.ping_if_due(Channel::Control, peer);
        }
        is_silent
    }

    /// The same, unless the only doubt is that it has ceased to lead, and the new leader hears it.
    pub fn is_down(&self, peer: &Peer, long: Duration) -> bool {
        self.is_silent(peer, long)
            && (!self.catalog.hears(peer.id) || self.health.lock().is_silent_for(peer.id, long))
    }

    /// Ends once the peer has been silent this long, and has had one more chance to answer.
    pub async fn silence(&self, peer: &Peer, long: Duration) {
        self.silence_on(Channel::Control, peer, long).await;
    }

    /// As [`Self::silence`], but it ends at once if the peer has been silent this long already.
    pub async fn silence_unless_known(&self, peer: &Peer, long: Duration) {
        self.ping_if_due(Channel::Control, peer);
        if !self.health.lock().is_silent_for(peer.id, long) {
            self.silence(peer, long).await;
        }
    }

    async fn silence_on(&self, channel: Channel, peer: &Peer, long: Duration) {
        loop {
            sleep(self.scale(timeouts::PING_AFTER)).await;
            self.ping_if_due(channel, peer);
            if self.health.lock().is_silent_for(peer.id, long) {
                return;
            }
        }
    }

    /// Ends once the peer is silent while most others answer.
    async fn lone_silence(&self, channel: Channel, peer: &Peer, long: Duration) {
        loop {
            self.silence_on(channel, peer, long).await;
            if !self.health.lock().are_many_silent() {
                return;
            }
        }
    }

    /// The first ping takes the channel of the call that waits, whose connection is already open.
    /// Any more take the control channel, which bulk data cannot delay.
    fn ping_if_due(&self, channel: Channel, peer: &Peer) {
        let Some(ping) = self.health.lock().begin_ping(peer.id) else { return };
        let channel = if ping.is_repeat { Channel::Control } else { channel };
        let (peers, peer) = (self.clone(), peer.clone());
        tokio::spawn(async move {
            let answer =
                timeout(timeouts::PING, peers.send_on(channel, &peer, Ping {}, None)).await;
            peers.health.lock().end_ping(ping, matches!(answer, Ok(Ok(()))));
        });
    }
}

fn not_answering(peer: &Peer) -> Error {
    error!(Unavailable, "node {} is not answering", peer.addr)
}
