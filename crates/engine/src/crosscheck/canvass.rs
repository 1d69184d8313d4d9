//! Asking witnesses until a vote on one node's value has a winner, or nobody is left to ask.

use std::{
    collections::{BTreeMap, VecDeque},
    future::pending,
    pin::pin,
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, select_all},
    stream::FuturesUnordered,
};
use halocline_catalog::Catalog;
use halocline_core::{Counter, Digest, Error, NodeId, Peer, Result, ensure};
use halocline_platform::Account;
use tokio::time::{Instant, sleep};

use super::vote::{Ballot, QUORUM};
use crate::{
    local::Peers,
    timeouts,
    wire::{Presence, Suspects, Vote},
};

/// The nodes that one question may be put to.
pub trait Panel: Sync {
    /// Those that have all that it takes, in order of preference.
    fn witnesses(&self) -> Vec<Peer>;

    /// Those to turn to if the others do not settle it. Their answers cost far more.
    fn spares(&self) -> Vec<Peer> {
        Vec::new()
    }

    /// The equal votes that win.
    fn quorum(&self) -> usize {
        QUORUM
    }

    /// How long a witness may be silent before the next is asked too.
    fn max_silence(&self) -> Duration {
        timeouts::HEDGE_SILENCE
    }

    /// The further time that a node gets if it is late, but neither silent nor known to be slow.
    fn grace(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    /// One node's vote. None if that node is down. A spare is lent all that it needs.
    fn ask(&self, node: Peer, is_spare: bool) -> BoxFuture<'_, Result<Option<Vote>>>;
}

/// One vote that this node holds.
pub struct Canvass<'a> {
    pub catalog: &'a Catalog,
    pub peers: &'a Peers,
    pub account: &'a Account,
    pub suspects: &'a Suspects,
    pub panel: &'a dyn Panel,
    /// How long a witness may take before another is asked too.
    pub max_wait: Duration,
}

/// What came of a vote.
pub struct Outcome {
    pub ballot: Ballot<Digest>,
    /// None if it was tied.
    pub agreed: Option<Digest>,
}

impl Canvass<'_> {
    /// Works out this node's value and vote, while the first witnesses work out theirs.
    /// This node's own failure is the better message, so a witness's never cuts it short.
    pub async fn hold<T>(
        &self,
        own: impl Future<Output = Result<(T, Digest)>>,
    ) -> Result<(T, Outcome)> {
        let (mut own, mut value, started) = (pin!(own), None, Instant::now());
        let (mut witnesses, mut spares) = (VecDeque::from(self.witnesses()), None);
        let (mut ballot, mut failures) = (Ballot::new(self.panel.quorum()), BTreeMap::new());
        // A witness that gave no vote may have lost its source, or restarted. It can still be a spare.
        // One that voted before another had started can show that it still runs.
        let mut second_tries = VecDeque::new();
        // A node that is overdue is not awaited, though its answer still counts.
        let (mut asked, mut awaited) = (FuturesUnordered::new(), Vec::new());
        // To go round one that was slow from the start is no hedge.
        let (mut patience, mut known_slow) = (None, Vec::new());
        loop {
            let agreed = ballot.winner();
            let wanted = ballot.votes_wanted().saturating_sub(value.is_none().into());
            while agreed.is_none() && awaited.len() < wanted {
                let is_spare = witnesses.is_empty();
                // Work that has killed its witnesses must reach no other node until one has survived it.
                if is_spare && value.is_none() {
                    break;
                }
                let spare = || spares.get_or_insert_with(|| self.panel.spares().into_iter()).next();
                let next = witnesses.pop_front().or_else(spare);
                let second_try = || {
                    let position =
                        second_tries.iter().position(|it: &Peer| !ballot.is_current(it.id));
                    second_tries.remove(position?)
                };
                let Some(node) = next.or_else(second_try) else { break };
                let stamp = self.catalog.roster_stamp().max(ballot.latest_start());
                asked.push(self.hear(node.clone(), is_spare).map(move |it| (it, is_spare, stamp)));
                known_slow.extend(self.peers.is_slow(node.id).then_some(node.id));
                if self.catalog.hears(node.id) {
                    awaited.push(node);
                }
            }
            let is_over = agreed.is_some() || wanted == 0 || asked.is_empty();
            if let Some(value) = value.take_if(|_| is_over) {
                if agreed.is_none() {
                    self.ensure_tied(&ballot, failures.into_values().next())?;
                }
                return Ok((value, Outcome { ballot, agreed }));
            }
            tokio::select! {
                biased;
                Some(((node, answer), was_spare, stamp)) = asked.next() => {
                    awaited.retain(|peer| peer.id != node.id);
                    failures.remove(&node.id);
                    match answer {
                        Ok(Some(Vote { hash, presence })) => {
                            ballot.cast(node.id, presence.asked_after(stamp), hash, self.suspects)
                        }
                        Ok(None) => {}
                        Err(cause) => drop(failures.insert(node.id, cause)),
                    }
                    if !was_spare {
                        second_tries.push_back(node);
                    }
                }
                own = &mut own, if value.is_none() => {
                    let (own, vote) = own?;
                    ballot.cast(self.catalog.me().id, Presence::THROUGHOUT, vote, self.suspects);
                    (value, patience) = (Some(own), Some(self.max_wait + 4 * started.elapsed()));
                }
                silent = self.overdue(&awaited, !witnesses.is_empty(), patience) => {
                    let is_hedge = silent.is_none_or(|node| !known_slow.contains(&node));
                    self.account.add(Counter::Hedges, is_hedge.into());
                    awaited.retain(|peer| silent.is_some_and(|node| node != peer.id));
                    let is_longer = is_hedge && witnesses.is_empty();
                    patience = patience.map(|it| if is_longer { 2 * it } else { it });
                }
            }
        }
    }

    fn witnesses(&self) -> Vec<Peer> {
        let mut witnesses = self.panel.witnesses();
        witnesses.retain(|peer| peer != self.catalog.me());
        witnesses.sort_by_cached_key(|peer| {
            let is_silent = self.peers.is_silent(peer, timeouts::HEDGE_SILENCE);
            (is_silent, self.peers.is_slow(peer.id), self.suspects.contains_key(&peer.id))
        });
        witnesses
    }

    async fn hear(&self, node: Peer, is_spare: bool) -> (Peer, Result<Option<Vote>>) {
        let answer = tokio::select! {
            biased;
            () = self.until_missed(&node) => Ok(None),
            answer = self.panel.ask(node.clone(), is_spare) => answer,
        };
        (node, answer)
    }

    /// The leader's word is not enough, since it also misses a node whose heartbeat is merely late,
    /// or whose disk takes no writes.
    async fn until_missed(&self, node: &Peer) {
        loop {
            self.until_unheard(node.id).await;
            self.peers.silence_unless_known(node, timeouts::HEDGE_SILENCE).await;
            if !self.catalog.hears(node.id) {
                return;
            }
        }
    }

    async fn until_unheard(&self, node: NodeId) {
        while self.catalog.hears(node) {
            sleep(timeouts::WITNESS_POLL).await;
        }
    }

    /// Ends when another node should be asked: in place of the slow or silent one that it gives, or
    /// else of all. A spare is asked only once this node's own work is done, so that a slow node's
    /// votes move no sooner than the others come to them. Unless one is slow, it has some `patience` first.
    async fn overdue(
        &self,
        awaited: &[Peer],
        has_witnesses_left: bool,
        patience: Option<Duration>,
    ) -> Option<NodeId> {
        let wait = if has_witnesses_left { Some(self.max_wait) } else { patience };
        if awaited.is_empty() {
            return pending().await;
        }
        let impatience = self.peers.impatience(wait.unwrap_or_default(), || self.panel.grace());
        let slowness = |peer: &Peer| self.peers.slowness(peer.id).boxed();
        let slowness = select_all(Vec::from_iter(awaited.iter().map(slowness)));
        let silence = |peer| self.peers.silence(peer, self.panel.max_silence()).boxed();
        let silence = select_all(Vec::from_iter(awaited.iter().map(silence)));
        let unheard = select_all(awaited.iter().map(|peer| self.until_unheard(peer.id).boxed()));
        tokio::select! {
            biased;
            ((), position, _) = unheard => Some(awaited[position].id),
            ((), position, _) = silence, if has_witnesses_left => Some(awaited[position].id),
            ((), position, _) = slowness, if wait.is_some() => Some(awaited[position].id),
            () = impatience, if wait.is_some() => None,
        }
    }

    /// A node that has failed to answer may do so next time, so its failure is no tie.
    fn ensure_tied(&self, ballot: &Ballot<Digest>, failure: Option<Error>) -> Result<()> {
        failure.map_or(Ok(()), Err)?;
        let addr = &self.catalog.me().addr;
        ensure!(ballot.is_split(), Unavailable, "too few nodes can check node {addr}");
        Ok(())
    }
}
