//! Calling other nodes: noticing which are silent, and hedging around them.
//!
//! A busy node may take long over an answer, so slowness and silence are told apart. While a call
//! waits, the peer is pinged, and it is silent from the first ping that goes unanswered. Every
//! timeout here is stretched by the [`Lag`].

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use halocline_catalog::Catalog;
use halocline_core::{Counter, NodeId, Peer, Result, error};
use halocline_platform::{Account, Channel, Network, Throttle};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    local::lag::{LONE_FAULTS, Lag},
    timeouts,
    wire::{Call, Message, Ping},
};

const JUST_SILENT: Range<Duration> = Duration::from_millis(100)..Duration::from_secs(2);
const SENDS: usize = 7;

#[derive(Default)]
struct Contact {
    heard: Option<Instant>,
    silent_since: Option<Instant>,
    /// When the last ping left, if it is still open.
    pinged: Option<Instant>,
}

#[derive(Clone)]
pub struct Peers {
    network: Arc<dyn Network>,
    catalog: Catalog,
    contacts: Arc<Mutex<BTreeMap<NodeId, Contact>>>,
    lag: Arc<Mutex<Lag>>,
    pub throttle: Arc<Throttle>,
}

impl Peers {
    pub fn new(network: Arc<dyn Network>, catalog: Catalog) -> Self {
        let (contacts, lag, throttle) = Default::default();
        Self { network, catalog, contacts, lag, throttle }
    }

    fn stretch(&self, plain: Duration) -> Duration {
        self.lag.lock().stretch(plain)
    }

    /// Sleeps for this long, and for longer while everything is late.
    pub async fn wait(&self, plain: Duration) {
        let start = Instant::now();
        sleep(plain).await;
        while start.elapsed() < self.stretch(plain) {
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
        let request = Bytes::from(postcard::to_stdvec(&(peer.id, Into::<Message>::into(call)))?);
        let sent = request.len();
        let bytes = self.network.call(&peer.addr, channel, request).await?;
        if let Some(account) = account.filter(|_| peer.id != self.catalog.me().id) {
            account.add(Counter::Messages, 1);
            account.add(Counter::BytesSent, (sent + bytes.len()) as u64);
            if let Some(counter) = C::TRAFFIC {
                account.add(counter, bytes.len() as u64);
            }
        }
        let reply = postcard::from_bytes::<Result<C::Reply>>(&bytes)??;
        let mut contacts = self.contacts.lock();
        let contact = contacts.entry(peer.id).or_default();
        (contact.heard, contact.silent_since) = (Some(Instant::now()), None);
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
            () = self.silence_on(channel, peer, timeouts::CALL_SILENCE) => Err(error!(Unavailable, "node {} is not answering", peer.addr)),
        }
    }

    /// Calls one peer, until it answers or falls silent.
    pub async fn call<C: Call>(
        &self,
        peer: &Peer,
        call: &C,
        account: Option<&Account>,
    ) -> Result<C::Reply> {
        let resending = async {
            let mut sent = FuturesUnordered::new();
            for round in 0..SENDS {
                sent.push(self.send(peer, call.clone(), account));
                tokio::select! {
                    biased;
                    Some(reply) = sent.next() => return reply,
                    () = self.wait(timeouts::RESEND_AFTER * (1 << round)) => {}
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
    /// the last has failed, fallen silent, or taken longer than `max_wait`.
    pub async fn any<C: Call>(
        &self,
        mut peers: Vec<Peer>,
        call: &C,
        max_wait: Duration,
        account: &Account,
    ) -> Result<C::Reply> {
        peers.sort_by_cached_key(|peer| self.is_silent(peer, timeouts::HEDGE_SILENCE));
        let mut waiting = peers.iter();
        let mut asked = FuturesUnordered::new();
        let mut failure = None;
        loop {
            let latest =
                waiting.next().inspect(|&peer| asked.push(self.call(peer, call, Some(account))));
            let overdue = async {
                match latest.filter(|_| waiting.len() > 0) {
                    Some(peer) => tokio::select! {
                        biased;
                        () = self.lone_silence(C::CHANNEL, peer) => {}
                        () = self.wait(max_wait) => {}
                    },
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                biased;
                answer = asked.next() => match answer {
                    Some(Ok(reply)) => return Ok(reply),
                    Some(Err(error)) => drop(failure.get_or_insert(error)),
                    None => return Err(failure.unwrap_or_else(|| error!(Unavailable, "no other node has it"))),
                },
                () = overdue => account.add(Counter::Hedges, 1),
            }
        }
    }

    /// Whether the peer has been silent this long. The catalog's word counts unless it has just been heard.
    pub fn is_silent(&self, peer: &Peer, long: Duration) -> bool {
        let (heard, silent_since) =
            self.contacts.lock().get(&peer.id).map_or((None, None), |c| (c.heard, c.silent_since));
        let is_unheard =
            heard.is_none_or(|heard| heard.elapsed() > self.stretch(timeouts::PING_AGAIN_AFTER));
        let is_silent = silent_since.is_some_and(|since| since.elapsed() >= self.stretch(long))
            || (is_unheard && self.catalog.doubts(peer.id));
        if is_silent {
            // Otherwise a peer that nobody asks could never clear its name.
            self.ping(Channel::Control, peer);
        }
        is_silent
    }

    /// Ends once the peer has been silent this long, and has had one more chance.
    pub async fn silence(&self, peer: &Peer, long: Duration) {
        self.silence_on(Channel::Control, peer, long).await;
    }

    async fn silence_on(&self, channel: Channel, peer: &Peer, long: Duration) {
        loop {
            sleep(self.stretch(timeouts::PING_AFTER)).await;
            if self.ping(channel, peer).is_some_and(|since| since.elapsed() >= self.stretch(long)) {
                return;
            }
        }
    }

    /// Ends once the peer is silent while most others answer. Many are slow at once when a large job
    /// opens its connections.
    async fn lone_silence(&self, channel: Channel, peer: &Peer) {
        loop {
            self.silence_on(channel, peer, timeouts::HEDGE_SILENCE).await;
            let lately = JUST_SILENT.start..self.stretch(JUST_SILENT.end);
            let contacts = self.contacts.lock();
            let silences = contacts.values().filter_map(|contact| contact.silent_since);
            if silences.filter(|since| lately.contains(&since.elapsed())).count() <= LONE_FAULTS {
                return;
            }
        }
    }

    /// Pings the peer if that is due, and says since when it has been silent.
    ///
    /// The first ping takes the channel of the call that waits, whose connection is already open.
    /// Any more take the one that bulk data cannot delay.
    fn ping(&self, channel: Channel, peer: &Peer) -> Option<Instant> {
        let is_past = |last: Option<Instant>, pause| {
            last.is_none_or(|last| last.elapsed() >= self.stretch(pause))
        };
        let mut contacts = self.contacts.lock();
        let contact = contacts.entry(peer.id).or_default();
        if is_past(contact.heard, timeouts::PING_AFTER)
            && is_past(contact.pinged, timeouts::PING_AGAIN_AFTER)
        {
            let channel = if contact.silent_since.is_none() { channel } else { Channel::Control };
            let (peers, peer, now) = (self.clone(), peer.clone(), Instant::now());
            contact.pinged = Some(now);
            contact.silent_since.get_or_insert(now);
            tokio::spawn(async move {
                let answer = peers.send_on(channel, &peer, Ping {}, None);
                if let Ok(Ok(())) = timeout(timeouts::PING, answer).await {
                    peers.lag.lock().note(peer.id, now.elapsed());
                }
                peers
                    .contacts
                    .lock()
                    .entry(peer.id)
                    .or_default()
                    .pinged
                    .take_if(|last| *last == now);
            });
        }
        contact.silent_since
    }
}
