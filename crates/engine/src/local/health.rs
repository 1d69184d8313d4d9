//! This node's one opinion on whether each peer is answering. It does no I/O.
//!
//! A busy node may take long over an answer, so slowness and silence are told apart. While a call
//! waits, its peer is pinged. The peer is *silent* from the first ping that goes unanswered until
//! anything is heard from it.
//!
//! Hedges and substitutes get round a few slow nodes, but when all are slow they only add load. So
//! every timeout is scaled by how long many different peers have just taken over a ping.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::{Range, RangeInclusive},
    time::Duration,
};

use halocline_core::NodeId;
use tokio::time::Instant;

use crate::timeouts;

/// One in so many of the peers that this node knows can be slow or silent through faults of their
/// own, within these bounds. More means overload. Without the upper bound, a node that knows
/// hundreds might never wait for enough of them at once to notice that.
const ONE_FAULT_IN: usize = 4;
const LONE_FAULTS: RangeInclusive<usize> = 3..=12;
/// The longest round trip that the plain timeouts allow for.
const PROMPT: Duration = Duration::from_millis(100);
const MOST_SCALE: u32 = 16;
/// A round trip counts for this many times its length, which outlasts the pause between pings.
const ROUND_TRIP_LIFE: u32 = 10;
/// A peer has just fallen silent if it has been so for this long.
const JUST_SILENT: Range<Duration> = Duration::from_millis(100)..Duration::from_secs(2);
/// The hedges that a node may save up, for peers that are neither silent nor known to be slow.
const HEDGES_SAVED: u32 = 8;

/// How far a peer that answers pings is behind the others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lag {
    /// It is asked last, and gone round where that costs about as much as its own answer would.
    Slow,
    /// It has all but stopped, and is gone round at any cost.
    Stalled,
}

#[derive(Default)]
pub struct PeerHealth {
    contacts: BTreeMap<NodeId, Contact>,
    /// The last of each of the peers that have most lately answered a ping, the newest first.
    round_trips: VecDeque<RoundTrip>,
    /// When it will have earned back all the hedges that it has spent.
    hedges_repaid: Option<Instant>,
}

#[derive(Clone, Copy, Default)]
struct Contact {
    heard: Option<Instant>,
    silent_since: Option<Instant>,
    /// When the last ping left, if it is still open.
    pinged: Option<Instant>,
    /// Since when it has left pings open, with no long gap between them.
    tried_since: Option<Instant>,
    /// By [`Lag`], when it was last found to have at least that.
    found_lagging: [Option<Instant>; 2],
}

impl Contact {
    fn unbroken_since(self) -> Option<Instant> {
        self.pinged.filter(|at| at.elapsed() < 3 * timeouts::PING_AGAIN_AFTER).and(self.tried_since)
    }
}

struct RoundTrip {
    peer: NodeId,
    took: Duration,
    expires: Instant,
}

/// A ping that the caller must send, and then pass to [`PeerHealth::end_ping`].
#[derive(Clone, Copy)]
pub struct OpenPing {
    peer: NodeId,
    sent: Instant,
    /// Whether the peer had left an earlier ping unanswered.
    pub is_repeat: bool,
}

impl PeerHealth {
    fn contact(&self, peer: NodeId) -> Contact {
        self.contacts.get(&peer).copied().unwrap_or_default()
    }

    fn lone_faults(&self) -> usize {
        (self.contacts.len() / ONE_FAULT_IN).clamp(*LONE_FAULTS.start(), *LONE_FAULTS.end())
    }

    /// What a timeout should be at present.
    pub fn scale(&self, plain: Duration) -> Duration {
        let now = Instant::now();
        let slow = self.round_trips.iter().filter(|trip| trip.took > PROMPT && trip.expires > now);
        let mut slow: Vec<_> = slow.map(|trip| trip.took).collect();
        slow.sort_unstable();
        match slow.iter().nth_back(self.lone_faults()) {
            Some(took) => plain.mul_f64(took.div_duration_f64(PROMPT)),
            None => plain,
        }
    }

    /// Whether a scaled timeout has passed since some event, or the event has never happened.
    fn is_overdue(&self, event: Option<Instant>, plain: Duration) -> bool {
        event.is_none_or(|at| at.elapsed() >= self.scale(plain))
    }

    pub fn note_heard(&mut self, peer: NodeId) {
        let contact = self.contacts.entry(peer).or_default();
        contact.heard = Some(Instant::now());
        (contact.silent_since, contact.tried_since) = (None, None);
    }

    pub fn was_heard_after(&self, peer: NodeId, time: Instant) -> bool {
        self.contact(peer).heard > Some(time)
    }

    /// True if that is news.
    pub fn note_lag(&mut self, peer: NodeId, lag: Lag) -> bool {
        let is_news = !self.lags(peer, lag);
        let found = &mut self.contacts.entry(peer).or_default().found_lagging;
        found[..=lag as usize].fill(Some(Instant::now()));
        is_news
    }

    pub fn lags(&self, peer: NodeId, lag: Lag) -> bool {
        let found = self.contact(peer).found_lagging[lag as usize];
        found.is_some_and(|at| at.elapsed() < timeouts::AVOIDANCE)
    }

    /// Pays for one hedge of a peer that is neither silent nor known to be slow. False if it cannot yet.
    pub fn spend_hedge(&mut self) -> bool {
        let now = Instant::now();
        let repaid = self.hedges_repaid.map_or(now, |at| at.max(now)) + timeouts::HEDGE_PERIOD;
        let can_pay = repaid - now <= HEDGES_SAVED * timeouts::HEDGE_PERIOD;
        if can_pay {
            self.hedges_repaid = Some(repaid);
        }
        can_pay
    }

    /// Whether a peer has left pings unanswered for this long.
    pub fn is_silent_for(&self, peer: NodeId, plain: Duration) -> bool {
        let since = self.contact(peer).silent_since;
        since.is_some() && self.is_overdue(since, plain)
    }

    /// Whether a peer has been pinged in vain for as long as a call would wait, right up to now.
    pub fn has_been_waited_out(&self, peer: NodeId) -> bool {
        let since = self.contact(peer).unbroken_since();
        since.is_some() && self.is_overdue(since, timeouts::CALL_SILENCE)
    }

    /// Whether a peer has been heard so lately that this outweighs the catalog's doubts about it.
    pub fn was_just_heard(&self, peer: NodeId) -> bool {
        !self.is_overdue(self.contact(peer).heard, timeouts::PING_AGAIN_AFTER)
    }

    /// Whether so many peers have just fallen silent that the cause is overload, as when a large job
    /// opens all its connections.
    pub fn are_many_silent(&self) -> bool {
        let lately = JUST_SILENT.start..self.scale(JUST_SILENT.end);
        let silences = self.contacts.values().filter_map(|contact| contact.silent_since);
        silences.filter(|since| lately.contains(&since.elapsed())).count() > self.lone_faults()
    }

    /// Starts a ping if one is due. The peer counts as silent until it is next heard.
    pub fn begin_ping(&mut self, peer: NodeId) -> Option<OpenPing> {
        let known @ Contact { heard, pinged, silent_since, .. } = self.contact(peer);
        if !self.is_overdue(heard, timeouts::PING_AFTER)
            || !self.is_overdue(pinged, timeouts::PING_AGAIN_AFTER)
        {
            return None;
        }
        let sent = Instant::now();
        let contact = Contact {
            pinged: Some(sent),
            silent_since: silent_since.or(Some(sent)),
            tried_since: known.unbroken_since().or(Some(sent)),
            ..known
        };
        self.contacts.insert(peer, contact);
        Some(OpenPing { peer, sent, is_repeat: silent_since.is_some() })
    }

    pub fn end_ping(&mut self, ping: OpenPing, was_answered: bool) {
        if was_answered {
            self.note_round_trip(ping.peer, ping.sent.elapsed());
        }
        self.contacts.entry(ping.peer).or_default().pinged.take_if(|last| *last == ping.sent);
    }

    fn note_round_trip(&mut self, peer: NodeId, took: Duration) {
        let took = took.min(MOST_SCALE * PROMPT);
        self.round_trips.retain(|trip| trip.peer != peer);
        self.round_trips.truncate(ONE_FAULT_IN * (self.lone_faults() + 1) - 1);
        let expires = Instant::now() + ROUND_TRIP_LIFE * took;
        self.round_trips.push_front(RoundTrip { peer, took, expires });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn after(trips: impl IntoIterator<Item = (u64, Duration)>) -> PeerHealth {
        let mut health = PeerHealth::default();
        trips.into_iter().for_each(|(peer, took)| health.note_round_trip(NodeId(peer), took));
        health
    }

    #[tokio::test(start_paused = true)]
    async fn hedges_run_out_and_are_earned_back_up_to_a_bound() {
        let mut health = PeerHealth::default();
        for (periods, earned) in [(0, HEDGES_SAVED), (0, 0), (3, 3), (1000, HEDGES_SAVED)] {
            tokio::time::sleep(periods * timeouts::HEDGE_PERIOD).await;
            assert_eq!((0..100).filter(|_| health.spend_hedge()).count(), earned as usize);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_few_slow_peers_stretch_nothing() {
        assert_eq!(after((0..100).map(|ping| (ping % 3, SECOND))).scale(SECOND), SECOND);
    }

    #[tokio::test(start_paused = true)]
    async fn a_dozen_troubled_peers_among_hundreds_switch_nothing_off() {
        for (troubled, is_overload) in [(4, false), (12, false), (13, true)] {
            let mut health = PeerHealth::default();
            (0..300).for_each(|peer| health.note_heard(NodeId(peer)));
            (0..troubled).for_each(|peer| health.note_round_trip(NodeId(peer), SECOND));
            assert_eq!(health.scale(SECOND) > SECOND, is_overload);
            tokio::time::sleep(ROUND_TRIP_LIFE * SECOND).await;
            (0..troubled).for_each(|peer| _ = health.begin_ping(NodeId(peer)));
            tokio::time::sleep(JUST_SILENT.start).await;
            assert_eq!(health.are_many_silent(), is_overload);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn many_slow_peers_stretch_timeouts_within_a_bound() {
        let slow = |took| after((0..4).map(move |peer| (peer, took)));
        assert_eq!(slow(5 * PROMPT).scale(SECOND), 5 * SECOND);
        assert_eq!(slow(60 * SECOND).scale(SECOND), MOST_SCALE * SECOND);
    }

    #[tokio::test(start_paused = true)]
    async fn prompt_answers_or_time_end_the_stretch() {
        let slow = (0..4).map(|peer| (peer, SECOND));
        let recovered = after(slow.clone().chain((4..20).map(|peer| (peer, PROMPT))));
        assert_eq!(recovered.scale(SECOND), SECOND);
        let forgotten = after(slow);
        tokio::time::sleep(ROUND_TRIP_LIFE * SECOND).await;
        assert_eq!(forgotten.scale(SECOND), SECOND);
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_is_silent_from_its_first_unanswered_ping_until_it_is_heard() {
        let (mut health, peer) = (PeerHealth::default(), NodeId(1));
        assert!(!health.is_silent_for(peer, Duration::ZERO));
        assert!(!health.begin_ping(peer).unwrap().is_repeat);
        assert!(health.begin_ping(peer).is_none());
        tokio::time::sleep(timeouts::PING_AGAIN_AFTER).await;
        assert!(health.begin_ping(peer).unwrap().is_repeat);
        assert!(health.is_silent_for(peer, timeouts::PING_AGAIN_AFTER));
        health.note_heard(peer);
        assert!(!health.is_silent_for(peer, Duration::ZERO) && health.was_just_heard(peer));
    }

    #[tokio::test(start_paused = true)]
    async fn many_peers_that_fall_silent_together_mean_overload_for_a_while() {
        let mut health = PeerHealth::default();
        for peer in 0..=*LONE_FAULTS.start() as u64 {
            assert!(!health.are_many_silent());
            health.begin_ping(NodeId(peer));
            tokio::time::sleep(JUST_SILENT.start).await;
        }
        assert!(health.are_many_silent());
        tokio::time::sleep(JUST_SILENT.end).await;
        assert!(!health.are_many_silent());
    }
}
