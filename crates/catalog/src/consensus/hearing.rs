//! Whether a leader hears enough voters to go on speaking to them.
//!
//! Voters never replace a leader that they can hear. So one that cannot hear them falls silent, and
//! tries again every other [`timeouts::QUORUM_PROBE`]. Late replies count too, since a crowd that
//! fills this leader's link would only move on to its successor's. But Raft takes no write while
//! replies are late, so a leader that stays slow gives way in the end.

use std::{collections::BTreeMap, sync::OnceLock};

use openraft::{RaftMetrics, async_runtime::WatchReceiver, type_config::alias::WatchReceiverOf};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    raft::{Types, Vote},
    timeouts,
};

#[derive(Default)]
pub(super) struct Hearing {
    metrics: OnceLock<WatchReceiverOf<Types, RaftMetrics<Types>>>,
    term: Mutex<Option<Term>>,
}

struct Term {
    vote: Vote,
    began: Instant,
    voters: BTreeMap<u64, Replies>,
}

#[derive(Clone, Copy)]
struct Replies {
    last: Instant,
    /// The last that came soon enough to renew Raft's lease.
    last_prompt: Instant,
}

impl Hearing {
    pub fn watch(&self, metrics: WatchReceiverOf<Types, RaftMetrics<Types>>) {
        self.metrics.get_or_init(|| metrics);
    }

    /// Notes a voter's reply to a message that this node sent as the leader.
    pub fn note_reply(&self, vote: Vote, voter: u64, sent: Instant) {
        let mut term = self.term.lock();
        let Some(term) = term.as_mut().filter(|term| term.vote == vote) else { return };
        let now = Instant::now();
        let replies =
            term.voters.entry(voter).or_insert(Replies { last: now, last_prompt: term.began });
        replies.last = now;
        if now < sent + timeouts::ELECTION_MAX {
            replies.last_prompt = now;
        }
    }

    /// Whether the leader that has this vote may send anything now.
    pub fn may_speak(&self, vote: Vote) -> bool {
        let Some(metrics) = self.metrics.get() else { return true };
        let (me, membership) = {
            let metrics = metrics.borrow_watched();
            (metrics.id, metrics.membership_config.clone())
        };
        let (mut term, now) = (self.term.lock(), Instant::now());
        term.take_if(|term| term.vote < vote);
        let term = term.get_or_insert_with(|| Term { vote, began: now, voters: BTreeMap::new() });
        let of_majority = |time: fn(&Replies) -> Instant| {
            let of_voter = |id: &u64| {
                if *id == me { now } else { term.voters.get(id).map_or(term.began, time) }
            };
            let sets = membership.membership().get_joint_config().iter();
            let of_sets = sets.filter_map(|set| {
                let mut times: Vec<_> = set.iter().map(of_voter).collect();
                times.sort_unstable();
                times.into_iter().nth_back(set.len() / 2)
            });
            of_sets.min().unwrap_or(now)
        };
        let deaf = of_majority(|it| it.last) + timeouts::ELECTION_MAX;
        let slow = of_majority(|it| it.last_prompt) + timeouts::SLOW_LEADER;
        let is_in_probe = |lost: std::time::Duration| {
            timeouts::ms(lost) / timeouts::ms(timeouts::QUORUM_PROBE) % 2 == 1
        };
        term.vote == vote && now.checked_duration_since(deaf.min(slow)).is_none_or(is_in_probe)
    }
}
