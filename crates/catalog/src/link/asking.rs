//! Calling the leader, with patience for one that is busy and none for one that has stalled.
//!
//! A request goes to the newest leader that this node has heard of, and is sent again as soon as
//! the node hears of a newer one. It is not sent again while the network still carries it, and the
//! time in which it is being served does not count against its limit.
//!
//! A node that has a relay sends its requests there, and leaves it to the relay to find the leader.

use std::{pin::pin, time::Duration};

use bytes::Bytes;
use halocline_core::{Peer, Result};
use halocline_platform::{CARRIER_QUIET, longest_transfer};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::{
    select,
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, sleep, sleep_until, timeout_at},
};

use super::Link;
use crate::{
    codec::{decode, encoded_len},
    timeouts,
    wire::{LeaderRequest, Refusal, Relayed, Request},
};

/// The most reads that one node has at the leader. The rest of a crowd waits on its own nodes.
const READS_AT_ONCE: usize = 8;
/// How many times the usual pause a call waits at most, after a connected leader has refused it.
const MOST_BACKOFF: u32 = 8;
/// How often a call is broken off to follow a change of relays. A long call on a slow link may itself
/// be what makes each relay seem bad.
const MOST_RELAY_CHANGES: u32 = 2;
const NO_LEADER: &str = "it has no leader";

/// What a node's calls to the leader know of each other.
pub(super) struct Callers {
    turns: Semaphore,
    news: Mutex<News>,
}

#[derive(Default)]
struct News {
    /// When the leader last answered a call.
    answered: Option<Instant>,
    /// When a read was last answered, or was known to be in the leader's queue.
    read_served: Option<Instant>,
    /// Why the last attempt at a call failed.
    cause: Option<String>,
    /// When the last search for a leader that is still connected began, and the pause due after it.
    search: Option<(Instant, Duration)>,
}

impl Default for Callers {
    fn default() -> Self {
        Self { turns: Semaphore::new(READS_AT_ONCE), news: Mutex::default() }
    }
}

impl Callers {
    pub fn was_answered_within(&self, period: Duration) -> bool {
        self.news.lock().answered.is_some_and(|at| at.elapsed() < period)
    }
}

struct Call {
    from: Peer,
    /// Whether this node makes the call as a relay.
    is_forwarded: bool,
    request: Request,
    began: Instant,
    deadline: Instant,
    /// How long its next attempt may take, unless the network is known to be carrying it.
    allowed: Duration,
}

/// Where one attempt at a call goes.
enum Way {
    Leader { leader: Peer, proxy: Option<String> },
    Relay(Peer),
}

impl Call {
    fn new(from: Peer, request: LeaderRequest, limit: Duration) -> Self {
        let (request, began) = (Request::Leader(request), Instant::now());
        let (deadline, allowed) = (began + limit, timeouts::FIRST_ATTEMPT);
        Self { from, is_forwarded: false, request, began, deadline, allowed }
    }

    fn is_read(&self) -> bool {
        let (Request::Leader(request) | Request::Relay(request)) = &self.request else {
            return false;
        };
        matches!(request, LeaderRequest::Read(_) | LeaderRequest::Reads(_))
    }

    fn address(&mut self, way: &Way) {
        self.request = match (std::mem::replace(&mut self.request, Request::CallBack), way) {
            (Request::Leader(request), Way::Relay(_)) => Request::Relay(request),
            (Request::Relay(request), Way::Leader { .. }) => Request::Leader(request),
            (request, _) => request,
        };
    }
}

impl Way {
    /// The address that this node calls, and whether that is the leader's.
    fn first_hop(&self) -> (&str, bool) {
        match self {
            Self::Leader { leader, proxy: None } => (&leader.addr, true),
            Self::Leader { proxy: Some(proxy), .. } => (proxy, false),
            Self::Relay(relay) => (&relay.addr, false),
        }
    }

    fn silence(&self) -> Refusal {
        Refusal::Retry(match self {
            Self::Leader { leader, .. } => format!("its leader at {} is silent", leader.addr),
            Self::Relay(relay) => format!("its relay at {} is silent", relay.addr),
        })
    }
}

impl Link {
    /// Gets the leader's answer, or `Unavailable` once `limit` has run out.
    pub(super) async fn ask<T: DeserializeOwned>(
        &self,
        leader_request: LeaderRequest,
        limit: Duration,
    ) -> Result<T> {
        let mut call = Call::new(self.me.clone(), leader_request, limit);
        let _turn = if call.is_read() { Some(self.turn_to_read(&mut call).await?) } else { None };
        match self.pursue(call).await {
            Ok(answer) => decode(&answer),
            Err(Refusal::Final(error)) => Err(error),
            Err(Refusal::Retry(cause)) => Err(self.unavailable(&cause)),
        }
    }

    /// Gets the leader's answer as a relay, and so never through another. It soon gives up on a
    /// leader that fails, since its caller takes a long wait to mean that the call is being served.
    pub async fn forward(&self, from: Peer, request: LeaderRequest) -> Result<Bytes, Refusal> {
        let call = Call::new(from, request, timeouts::REQUEST);
        self.pursue(Call { is_forwarded: true, ..call }).await
    }

    /// Sends a call until it is answered or runs out of time.
    async fn pursue(&self, mut call: Call) -> Result<Bytes, Refusal> {
        let (mut leaders, mut proxies) = (self.leaders(), self.proxy.subscribe());
        let (mut relays, mut relay_changes) = (self.relays.chosen.subscribe(), 0);
        let (mut cause, mut backoff, is_own) = (NO_LEADER.to_owned(), 1, !call.is_forwarded);
        loop {
            let leader = leaders.borrow_and_update().clone();
            let proxy = proxies.borrow_and_update().clone();
            let relay = relays.borrow_and_update().clone();
            let relay = relay.filter(|_| is_own && !*self.seated.borrow());
            let is_relayed = relay.is_some();
            let unrelayed = leader.map(|it| Way::Leader { leader: it.peer, proxy });
            let attempt = async {
                if let Some(way) = relay.map(Way::Relay).or(unrelayed) {
                    match self.attempt(&mut call, &way).await {
                        Some(Err(Refusal::Retry(why))) => cause = why,
                        Some(answer) => return Some(answer),
                        None => return Some(Err(Refusal::retry(&cause))),
                    }
                }
                self.callers.news.lock().cause = Some(cause.clone());
                self.doubt(is_relayed);
                if !is_own && call.began.elapsed() > timeouts::RELAY_RETRIES {
                    return Some(Err(Refusal::retry(&cause)));
                }
                // A relay that finds no leader has made the call wait already.
                let backs_off = !is_relayed && self.is_connected();
                let pause = self.retry_pause() * if backs_off { backoff } else { 1 };
                backoff = MOST_BACKOFF.min(2 * backoff);
                let late = timeout_at(call.deadline, sleep(pause)).await.err();
                late.map(|_| Err(Refusal::retry(&cause)))
            };
            select! {
                biased;
                answer = attempt => if let Some(answer) = answer { return answer },
                _ = leaders.changed(), if !is_relayed => {}
                _ = proxies.changed(), if !is_relayed => {}
                _ = relays.changed(), if is_own && relay_changes < MOST_RELAY_CHANGES => relay_changes += 1,
            }
        }
    }

    /// Waits behind this node's other reads, for as long as those are being served.
    async fn turn_to_read(&self, call: &mut Call) -> Result<SemaphorePermit<'_>> {
        let mut waiting = pin!(self.callers.turns.acquire());
        loop {
            let turn = timeout_at(call.deadline, &mut waiting).await;
            let news = self.callers.news.lock();
            if let Some(served) = news.read_served {
                call.deadline = call.deadline.max(served + timeouts::REQUEST);
            }
            match turn {
                Ok(turn) => return Ok(turn.expect("it is never closed")),
                Err(_) if Instant::now() < call.deadline => {}
                Err(_) => return Err(self.unavailable(news.cause.as_deref().unwrap_or(NO_LEADER))),
            }
        }
    }

    async fn send_by(&self, way: &Way, from: &Peer, request: &Request) -> Result<Bytes, Refusal> {
        match way {
            Way::Leader { leader, proxy } => {
                self.send_via(from, proxy.as_deref(), leader, request).await
            }
            Way::Relay(relay) => {
                let Relayed { leader, answer } = self.send(relay, request).await?;
                leader.into_iter().for_each(|leader| self.follow(leader));
                answer
            }
        }
    }

    /// Sends a call once. The outcome is `None` if its deadline passes first.
    async fn attempt(&self, call: &mut Call, way: &Way) -> Option<Result<Bytes, Refusal>> {
        call.address(way);
        let ((first_hop, is_direct), is_relayed) = (way.first_hop(), matches!(way, Way::Relay(_)));
        let (is_read, sent, period) = (call.is_read(), Instant::now(), 4 * self.retry_pause());
        let mut reply = pin!(self.send_by(way, &call.from, &call.request));
        let mut next_look = sent + if is_relayed { timeouts::RELAY_LATE } else { period };
        let mut overdue = sent + call.allowed;
        let mut size = None;
        loop {
            select! {
                biased;
                reply = &mut reply => {
                    if !matches!(reply, Err(Refusal::Retry(_))) {
                        let (news, now) = (&mut *self.callers.news.lock(), Some(Instant::now()));
                        news.answered = now;
                        news.read_served = news.read_served.max(now.filter(|_| is_read));
                    }
                    return Some(reply);
                }
                () = sleep_until(next_look.min(overdue).min(call.deadline)) => {}
            }
            let now = Instant::now();
            let gap = timeouts::CONTACT_LOST + timeouts::heartbeat_interval(self.nodes());
            let is_leading = self.callers.was_answered_within(gap);
            // To hear from a proxy or a relay means nothing, unless the leader's answers come too.
            let heard = self.platform.network.last_heard(first_hop);
            let heard = heard.filter(|_| is_direct || is_leading);
            // By then, a leader that cannot serve a read has refused it.
            let served = heard.filter(|&at| at > sent + timeouts::READ_REFUSED).filter(|_| {
                if is_read {
                    return now < call.began + timeouts::READ_QUEUE;
                }
                let bytes = *size.get_or_insert_with(|| encoded_len(&call.request) as usize);
                is_leading && now < call.began + longest_transfer(bytes)
            });
            if let Some(at) = served {
                call.deadline = call.deadline.max(at + timeouts::REQUEST);
                let news = &mut *self.callers.news.lock();
                news.read_served = news.read_served.max(served.filter(|_| is_read));
            }
            overdue = heard.map_or(overdue, |at| overdue.max(at + CARRIER_QUIET));
            if now >= overdue || (now >= call.deadline && now >= sent + call.allowed) {
                call.allowed *= 2;
                return Some(Err(way.silence()));
            }
            if now >= call.deadline {
                return None;
            }
            if now >= next_look {
                next_look = now + period;
                let is_busy = served.is_some_and(|at| now < at + CARRIER_QUIET);
                if is_relayed || (!is_busy && heard.is_none_or(|at| now >= at + period)) {
                    self.doubt(is_relayed);
                }
            }
        }
    }

    fn doubt(&self, is_relayed: bool) {
        if is_relayed { self.relays.doubted.notify_one() } else { self.want_search() }
    }

    fn is_connected(&self) -> bool {
        self.leader().is_some_and(|it| self.platform.network.last_heard(&it.peer.addr).is_some())
    }

    /// Starts a search for the leader. One that is still connected is more likely to be busy than
    /// replaced, and searches would add to its load, so they become rarer. A successor greets every
    /// node anyway.
    fn want_search(&self) {
        if self.is_connected() {
            let search = &mut self.callers.news.lock().search;
            let pause = match *search {
                Some((at, pause)) if at.elapsed() < pause => return,
                Some((at, pause)) if at.elapsed() < pause + timeouts::SEARCH_PAUSE_MAX => 2 * pause,
                _ => 4 * self.retry_pause(),
            };
            *search = Some((Instant::now(), pause.min(timeouts::SEARCH_PAUSE_MAX)));
        }
        self.search_wanted.notify_one();
    }
}
