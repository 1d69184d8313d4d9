//! Replacing a lost leader sooner than Raft's timeouts would.
//!
//! Those must be long, since silence alone does not tell a lost leader from a busy one. A follower
//! whose heartbeat is overdue therefore calls the leader. If that fails too it *misses* the leader,
//! and once most voters do, the one with the longest log campaigns without waiting out the lease.
//! That is safe, because no read or write rests on the lease.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use futures::future::join_all;
use halocline_core::Peer;
use openraft::raft::TransferLeaderRequest;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Voter;
use crate::{
    raft::{Position, Vote, peer},
    timeouts,
    wire::{Message, Request},
};

/// A follower that has not heard from its leader for this long calls it.
const OVERDUE: Duration = timeouts::RAFT_HEARTBEAT.saturating_add(timeouts::RAFT_POLL);
/// The usual time for which it waits for an answer.
const CALL: Duration = timeouts::RAFT_POLL.saturating_mul(4);
/// A leader gets this many times the longest recent delay to answer, besides the usual time.
const DELAY_FACTOR: u32 = 2;
/// How long a delay is remembered.
const DELAY_MEMORY: Duration = Duration::from_secs(30);
/// For this long a voter that has started assumes a delay, since it has had no time to see one.
const FIRST_SECONDS: Duration = Duration::from_secs(5);

/// What a follower knows of its leader's health.
pub(super) struct Vigil {
    began: Instant,
    /// The leader's vote, and when its last message came.
    heard: Option<(Vote, Instant)>,
    is_missing: bool,
    /// The longest recent delay of a message or of this node's own timers, and when it was.
    delay: Option<(Duration, Instant)>,
}

impl Vigil {
    pub fn new() -> Self {
        Self { began: Instant::now(), heard: None, is_missing: false, delay: None }
    }

    pub fn hear(&mut self, leader: Vote) {
        match self.heard {
            Some((known, _)) if leader < known => return,
            Some((known, at)) if leader == known => self.note_delay(at + timeouts::ELECTION_MIN),
            _ => {}
        }
        (self.heard, self.is_missing) = (Some((leader, Instant::now())), false);
    }

    pub fn misses(&self, leader: Vote) -> bool {
        self.is_missing && self.heard.is_some_and(|(known, _)| known == leader)
    }

    fn delay(&self) -> Duration {
        self.delay.filter(|(_, at)| at.elapsed() < DELAY_MEMORY).map_or(Duration::ZERO, |it| it.0)
    }

    /// How long a leader gets to answer a call.
    fn patience(&self) -> Duration {
        let assumed = (self.began.elapsed() < FIRST_SECONDS).then_some(timeouts::ELECTION_MIN);
        CALL + DELAY_FACTOR * self.delay().max(assumed.unwrap_or_default())
    }

    fn note_delay(&mut self, due: Instant) {
        if due.elapsed() >= self.delay() {
            self.delay = Some((due.elapsed(), Instant::now()));
        }
    }
}

impl Voter {
    pub(super) async fn keep_vigil(&self) -> Infallible {
        loop {
            let heard = self.vigil.lock().heard;
            // By then Raft's own election is under way.
            let recent = heard.filter(|(_, at)| at.elapsed() < timeouts::ELECTION_MAX);
            let Some(((vote, at), leader)) = recent.zip(self.link.leader()) else {
                sleep(timeouts::RAFT_HEARTBEAT).await;
                continue;
            };
            let is_quiet = || self.vigil.lock().heard == heard;
            let due = Instant::now().max(at + OVERDUE);
            sleep_until(due).await;
            self.vigil.lock().note_delay(due);
            if !is_quiet() {
                continue;
            }
            let is_lost = !self.gets_answer(&leader.peer).await;
            while is_lost && is_quiet() && at.elapsed() < timeouts::ELECTION_WAIT {
                self.vigil.lock().is_missing = true;
                if self.is_successor(vote).await && is_quiet() {
                    tracing::warn!("most voters miss the catalog's leader at {}", leader.peer.addr);
                    let request = TransferLeaderRequest::new(vote, self.link.me.id.0, None);
                    self.raft.handle_transfer_leader(request).await.ok();
                    sleep(timeouts::ELECTION_WAIT).await;
                }
                sleep(timeouts::RAFT_POLL / 2).await;
            }
            sleep(timeouts::RAFT_POLL).await;
        }
    }

    async fn gets_answer(&self, leader: &Peer) -> bool {
        let patience = self.vigil.lock().patience();
        let asked = Instant::now();
        let greeting = timeout(patience, self.link.greet(leader.addr.clone())).await;
        // This node may be the one that has stood still.
        let was_stopped = asked.elapsed() > patience + timeouts::RAFT_POLL;
        let is_heard = self.link.platform.network.last_heard(&leader.addr) > Some(asked);
        matches!(greeting, Ok(Some(_))) || was_stopped || is_heard
    }

    /// Whether most voters miss the leader, and none of those has a longer log than this one.
    async fn is_successor(&self, leader: Vote) -> bool {
        let (membership, me) = (self.membership(), self.link.me.id.0);
        let others = membership.nodes().filter(|&(&id, _)| {
            id != me && id != leader.leader_id.node_id && membership.voter_ids().any(|it| it == id)
        });
        let ask = |voter: Peer| async move {
            let request = Request::Voter(Message::Misses(leader));
            let asking = self.link.send::<Option<Position>>(&voter, &request);
            Some((voter.id.0, timeout(timeouts::RAFT_POLL, asking).await.ok()?.ok()??))
        };
        let asking: Vec<_> = others.map(peer).map(ask).collect();
        let answers = join_all(asking).await.into_iter().flatten();
        let missing = BTreeMap::from_iter(answers.chain(self.log.last().map(|last| (me, last))));
        let are_most = membership.get_joint_config().iter().all(|voters| {
            2 * voters.iter().filter(|id| missing.contains_key(id)).count() > voters.len()
        });
        let best = missing.iter().max_by_key(|&(id, last)| (last, id));
        are_most
            && best.is_some_and(|(&id, _)| id == me)
            && membership.voter_ids().any(|it| it == me)
    }
}
