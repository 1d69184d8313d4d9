//! Asking witnesses until a vote on one node's value has a winner, or nobody is left to ask.

use std::{
    collections::{BTreeMap, VecDeque},
    future::pending,
    pin::pin,
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Fuse, FusedFuture, select_all},
    stream::FuturesUnordered,
};
use halocline_catalog::Catalog;
use halocline_core::{Counter, Digest, Error, NodeId, Peer, Result, ensure, error};
use halocline_platform::Account;
use tokio::{
    sync::SemaphorePermit,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    Passes,
    vote::{Ballot, QUORUM},
};
use crate::{
    local::{Avoid, Peers},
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

    /// How late the last vote may be, if the others `took` this long. None if no node gives way for that.
    fn margin(&self, _took: Duration) -> Option<Duration> {
        None
    }

    /// Whether this node may fail for being the late one, and so leave the value to a witness.
    fn may_give_way(&self) -> bool {
        false
    }

    /// What limits the spares that are asked in place of late nodes.
    fn passes(&self) -> Option<&Passes> {
        None
    }

    /// Has a late node put the question off. False if it has begun on it.
    fn defer<'a>(&'a self, _node: &'a Peer) -> BoxFuture<'a, bool> {
        Box::pin(async { true })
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
        // A node that is stuck or overdue is not awaited, though its answer still counts.
        let (mut asked, mut awaited) = (FuturesUnordered::new(), Vec::new());
        let mut patience = None;
        let mut loan = None;
        // The wait for the last vote, and how many nodes have been asked.
        let (mut last_call, mut asks) = (Fuse::terminated(), 0usize);
        loop {
            let agreed = ballot.winner();
            let wanted = ballot.votes_wanted().saturating_sub(value.is_none().into());
            while agreed.is_none() && awaited.len() < wanted {
                let is_spare = witnesses.is_empty();
                let spare = || spares.get_or_insert_with(|| self.panel.spares().into_iter()).next();
                let next = witnesses.pop_front().or_else(spare);
                let second_try = || {
                    let place = second_tries.iter().position(|it: &Peer| !ballot.is_current(it.id));
                    second_tries.remove(place?)
                };
                let Some(node) = next.or_else(second_try) else { break };
                asks += 1;
                let stamp = self.catalog.roster_stamp().max(ballot.latest_start());
                asked.push(self.hear(node.clone(), is_spare).map(move |it| (it, is_spare, stamp)));
                if self.catalog.hears(node.id)
                    && !self.peers.avoids(node.id, self.avoid(value.is_some()))
                {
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
            if agreed.is_none() && ballot.votes_wanted() == 1 && last_call.is_terminated() {
                let mut has_another = || {
                    !witnesses.is_empty()
                        || spares.get_or_insert_with(|| self.panel.spares().into_iter()).len() > 0
                };
                let last = if value.is_some() { awaited.first() } else { Some(self.catalog.me()) };
                if let Some(last) = last.cloned()
                    && let Some(margin) = self.panel.margin(started.elapsed())
                    && has_another()
                {
                    // Each further node must borrow the source, and is given twice as long as the last.
                    let stretch = 1 << asks.saturating_sub(QUORUM - 1);
                    last_call = self.lateness(last, margin * stretch, loan.take()).boxed().fuse();
                }
            }
            tokio::select! {
                biased;
                Some(((node, answer), was_spare, stamp)) = asked.next() => {
                    if awaited.contains(&node) {
                        last_call = Fuse::terminated();
                    }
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
                    last_call = Fuse::terminated();
                    ballot.cast(self.catalog.me().id, Presence::THROUGHOUT, vote, self.suspects);
                    (value, patience) = (Some(own), Some(self.max_wait + 4 * started.elapsed()));
                }
                (late, lent) = &mut last_call, if !last_call.is_terminated() => {
                    if late == self.catalog.me().id {
                        return Err(error!(Unavailable, "a replica was late, and gave way to the others"));
                    }
                    awaited.retain(|peer| peer.id != late);
                    loan = lent;
                }
                silent = self.overdue(&awaited, !witnesses.is_empty(), patience) => {
                    last_call = Fuse::terminated();
                    self.account.add(Counter::Hedges, 1);
                    awaited.retain(|peer| silent.is_some_and(|node| node != peer.id));
                    patience = patience.map(|it| if witnesses.is_empty() { 2 * it } else { it });
                }
            }
        }
    }

    /// Ends once the last vote should be had from another node: after the `margin`, or after twice
    /// that if this one has begun on it by then. It gives the `loan` that the other node is to use.
    async fn lateness<'s>(
        &'s self,
        node: Peer,
        margin: Duration,
        mut loan: Option<SemaphorePermit<'s>>,
    ) -> (NodeId, Option<SemaphorePermit<'s>>) {
        self.peers.wait(margin).await;
        if node == *self.catalog.me() {
            if !self.panel.may_give_way() {
                return pending().await;
            }
        } else if let (None, Some(passes)) = (&loan, self.panel.passes()) {
            loan = Some(passes.loan().await);
        }
        let deadline = Instant::now() + margin;
        // A deferred pass is seldom made, so only one that goes on counts as a hedge.
        if timeout(margin, self.panel.defer(&node)).await != Ok(true) {
            sleep_until(deadline).await;
            self.account.add(Counter::Hedges, 1);
        }
        (node.id, loan)
    }

    /// In a large job, a stuck witness is given up only once this node has voted. All its queued
    /// votes would otherwise move at once, although it may soon recover.
    fn avoid(&self, has_voted: bool) -> Avoid {
        match has_voted || self.account.priority().is_small() {
            true => Avoid::sparingly(self.account),
            false => Avoid::Stuck(Duration::MAX),
        }
    }

    fn witnesses(&self) -> Vec<Peer> {
        let mut witnesses = self.panel.witnesses();
        witnesses.retain(|peer| peer != self.catalog.me());
        witnesses.sort_by_cached_key(|peer| {
            let is_silent = self.peers.is_silent(peer, timeouts::HEDGE_SILENCE);
            (
                is_silent,
                self.peers.avoids(peer.id, Avoid::slow(self.account)),
                self.suspects.contains_key(&peer.id),
            )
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

    /// Ends when another node should be asked: in place of the stuck or silent one that it gives, or
    /// else of all. Unless one is stuck, a spare is asked only after this node's `patience`, which it
    /// has once its own work is done.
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
        let avoid = self.avoid(patience.is_some());
        let impatience = self.peers.impatience(wait.unwrap_or_default(), || self.panel.grace());
        let slowness = |peer: &Peer| self.peers.until_avoided(peer.id, avoid).boxed();
        let slowness = select_all(Vec::from_iter(awaited.iter().map(slowness)));
        let silence = |peer| self.peers.silence(peer, self.panel.max_silence()).boxed();
        let silence = select_all(Vec::from_iter(awaited.iter().map(silence)));
        let unheard = select_all(awaited.iter().map(|peer| self.until_unheard(peer.id).boxed()));
        tokio::select! {
            biased;
            ((), place, _) = unheard => Some(awaited[place].id),
            ((), place, _) = silence, if has_witnesses_left => Some(awaited[place].id),
            ((), place, _) = slowness => Some(awaited[place].id),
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
