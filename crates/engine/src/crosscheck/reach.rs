//! Getting a witness's opinion, or learning that no witness can give one.
//!
//! A node's own failure to reach its witnesses proves nothing, since it may be the one that is cut
//! off. It then asks through other nodes, its *go-betweens*. A witness that it cannot reach is given
//! up only when the catalog's leader has missed it too, or two go-betweens cannot reach it either.

use std::time::Duration;

use futures::future::join_all;
use halocline_catalog::Catalog;
use halocline_core::{Counter, Digest, NodeId, Peer, Result, ensure};
use halocline_platform::Account;
use tokio::time::sleep;

use crate::{
    local::{Peers, errand},
    timeouts,
    wire::{ForwardQuestion, GetOpinion, Opinion, Ping},
};

/// With the node itself, this many that cannot reach a witness are more than the two that may fail.
pub const CONFIRMATIONS: usize = 2;
/// Enough go-betweens for those, even if two have failed.
const GO_BETWEENS: usize = CONFIRMATIONS + 2;

/// What one witness found.
pub struct Vote {
    pub witness: NodeId,
    pub hash: Digest,
}

/// The witnesses that have yet to answer one question.
pub struct Panel<'a> {
    pub catalog: &'a Catalog,
    pub peers: &'a Peers,
    pub account: &'a Account,
    pub question: GetOpinion,
    /// In order of preference.
    pub witnesses: Vec<Peer>,
    /// How long one may take before another is asked too.
    pub max_wait: Duration,
}

impl Panel<'_> {
    /// The next witness's vote. None if each of the rest is down, or has lost its copy of the source.
    pub async fn next_vote(&mut self) -> Result<Option<Vote>> {
        loop {
            let opinion = tokio::select! {
                biased;
                () = self.until_all_are_missed() => None,
                opinion = self.ask() => opinion?,
            };
            let Some(Opinion { witness, hash, counts }) = opinion else { return Ok(None) };
            self.account.merge(&counts);
            self.witnesses.retain(|peer| peer.id != witness);
            if let Some(hash) = hash {
                self.account.add(Counter::CrossChecks, 1);
                return Ok(Some(Vote { witness, hash }));
            }
        }
    }

    /// The leader's word is not enough, since it also misses a node whose heartbeat is merely late.
    async fn until_all_are_missed(&self) {
        let is_any_heard = || self.witnesses.iter().any(|peer| self.catalog.hears(peer.id));
        loop {
            while is_any_heard() {
                sleep(timeouts::WITNESS_POLL).await;
            }
            let silence = |peer| self.peers.silence_unless_known(peer, timeouts::HEDGE_SILENCE);
            join_all(self.witnesses.iter().map(silence)).await;
            if !is_any_heard() {
                return;
            }
        }
    }

    /// Some witness's opinion. None if the go-betweens confirm that none can be reached.
    async fn ask(&self) -> Result<Option<Opinion>> {
        let Self { peers, account, question, witnesses, max_wait, .. } = self;
        let cause = match peers.any(witnesses.clone(), question, *max_wait, account).await {
            Ok(opinion) => return Ok(Some(opinion)),
            Err(cause) => cause,
        };
        let (question, witnesses) = (question.clone(), witnesses.clone());
        let call = ForwardQuestion { question, witnesses, max_wait: *max_wait };
        let go_betweens = go_betweens(self.catalog, &self.witnesses);
        let answers = join_all(go_betweens.iter().map(|it| peers.call(it, &call, Some(account))));
        let mut confirmations = 0;
        for opinion in answers.await.into_iter().flatten() {
            match opinion {
                Some(opinion) => return Ok(Some(opinion)),
                None => confirmations += 1,
            }
        }
        // A witness's failure is not final, whatever its kind, since this node has not met it.
        ensure!(
            confirmations >= CONFIRMATIONS,
            Unavailable,
            "no other node could check {}: {cause}",
            call.question.subject
        );
        Ok(None)
    }
}

/// The live nodes that follow this one in the list of members, and are not among the `silent`.
pub fn go_betweens(catalog: &Catalog, silent: &[Peer]) -> Vec<Peer> {
    let (members, me) = (catalog.members(), catalog.me());
    let (before, after) = members.split_at(members.partition_point(|it| it.peer.id < me.id));
    let live = after.iter().chain(before).filter(|it| it.alive).map(|member| &member.peer);
    let others = live.filter(|peer| *peer != me && !silent.contains(peer));
    others.take(GO_BETWEENS).cloned().collect()
}

/// Acts as a go-between. None means that no witness even answers a ping from here.
pub async fn forward_question(peers: &Peers, call: ForwardQuestion) -> Result<Option<Opinion>> {
    let ForwardQuestion { question, witnesses, max_wait } = call;
    let pings = join_all(witnesses.iter().map(|witness| peers.call(witness, &Ping {}, None)));
    let answering = witnesses.iter().zip(pings.await).filter(|(_, reply)| reply.is_ok());
    let answering: Vec<_> = answering.map(|(witness, _)| witness.clone()).collect();
    if answering.is_empty() {
        return Ok(None);
    }
    peers.any(answering, &question, max_wait, &errand(0)).await.map(Some)
}
