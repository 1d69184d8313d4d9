//! Calling the leader, with patience for one that is busy and none for one that has stalled.
//!
//! A request goes to the newest leader that this node has heard of, and is sent again as soon as
//! the node hears of a newer one. It is not sent again while the network still carries it, and the
//! time in which it is being served does not count against its limit.

use std::{pin::pin, time::Duration};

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
    codec::encoded_len,
    timeouts,
    wire::{Leader, LeaderRequest, Refusal, Request},
};

/// The most reads that one node has at the leader. The rest of a crowd waits on its own nodes.
const READS_AT_ONCE: usize = 8;
/// How many times the usual pause a call waits at most, after a connected leader has refused it.
const MOST_BACKOFF: u32 = 8;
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
    fn was_answered_within(&self, period: Duration) -> bool {
        self.news.lock().answered.is_some_and(|at| at.elapsed() < period)
    }
}

struct Call {
    request: Request,
    began: Instant,
    deadline: Instant,
    /// How long its next attempt may take, unless the network is known to be carrying it.
    allowed: Duration,
}

impl Call {
    fn is_read(&self) -> bool {
        matches!(self.request, Request::Leader(LeaderRequest::Read(_)))
    }
}

impl Link {
    /// Gets the leader's answer, or `Unavailable` once `limit` has run out.
    pub(super) async fn ask<T: DeserializeOwned>(
        &self,
        leader_request: LeaderRequest,
        limit: Duration,
    ) -> Result<T> {
        let (request, began) = (Request::Leader(leader_request), Instant::now());
        let mut call =
            Call { request, began, deadline: began + limit, allowed: timeouts::FIRST_ATTEMPT };
        let _turn = if call.is_read() { Some(self.turn_to_read(&mut call).await?) } else { None };
        let (mut leaders, mut proxies) = (self.leaders(), self.proxy.subscribe());
        let (mut cause, mut backoff) = (NO_LEADER.to_owned(), 1);
        loop {
            let leader = leaders.borrow_and_update().clone();
            let via = proxies.borrow_and_update().clone();
            let attempt = async {
                if let Some(Leader { peer, .. }) = leader {
                    match self.attempt(&mut call, via.as_deref(), &peer).await {
                        Ok(answer) => return Some(Ok(answer)),
                        Err(Some(Refusal::Final(error))) => return Some(Err(error)),
                        Err(Some(Refusal::Retry(why))) => cause = why,
                        Err(None) => return Some(Err(self.unavailable(&cause))),
                    }
                }
                self.callers.news.lock().cause = Some(cause.clone());
                self.want_search();
                let pause = self.retry_pause() * if self.is_connected() { backoff } else { 1 };
                backoff = MOST_BACKOFF.min(2 * backoff);
                let late = timeout_at(call.deadline, sleep(pause)).await.err();
                late.map(|_| Err(self.unavailable(&cause)))
            };
            select! {
                biased;
                answer = attempt => if let Some(answer) = answer { return answer },
                _ = leaders.changed() => {}
                _ = proxies.changed() => {}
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

    /// Sends a call once. The error is `None` if its deadline passes first.
    async fn attempt<T: DeserializeOwned>(
        &self,
        call: &mut Call,
        via: Option<&str>,
        leader: &Peer,
    ) -> Result<T, Option<Refusal>> {
        let (is_read, sent, period) = (call.is_read(), Instant::now(), 4 * self.retry_pause());
        let mut reply = pin!(self.send_via(via, leader, &call.request));
        let (mut next_look, mut overdue) = (sent + period, sent + call.allowed);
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
                    return reply.map_err(Some);
                }
                () = sleep_until(next_look.min(overdue).min(call.deadline)) => {}
            }
            let now = Instant::now();
            let gap = timeouts::CONTACT_LOST + timeouts::heartbeat_interval(self.nodes());
            let is_leading = self.callers.was_answered_within(gap);
            // To hear from a proxy means nothing, unless the leader's answers come through it too.
            let heard = self.platform.network.last_heard(via.unwrap_or(&leader.addr));
            let heard = heard.filter(|_| via.is_none() || is_leading);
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
                return Err(Some(Refusal::retry(format!(
                    "its leader at {} is silent",
                    leader.addr
                ))));
            }
            if now >= call.deadline {
                return Err(None);
            }
            if now >= next_look {
                next_look = now + period;
                let is_busy = served.is_some_and(|at| now < at + CARRIER_QUIET);
                if !is_busy && heard.is_none_or(|at| now >= at + period) {
                    self.want_search();
                }
            }
        }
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
