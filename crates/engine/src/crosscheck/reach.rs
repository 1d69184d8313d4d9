//! Getting a witness's opinion, or learning that no witness can give one.
//!
//! A node's own failure to reach its witnesses proves nothing, since it may be the one that is cut
//! off. It then asks through other nodes, its *go-betweens*. A witness is given up only when the
//! catalog's leader has missed it, or two go-betweens cannot reach it either.

use std::time::Duration;

use futures::future::join_all;
use halocline_catalog::Catalog;
use halocline_core::{Counter, Digest, NodeId, Peer, Result, error};
use halocline_platform::Account;
use tokio::time::sleep;

use crate::{
    local::{Peers, errand},
    timeouts,
    wire::{ForwardQuestion, GetOpinion, Opinion, Ping},
};

/// With the node itself, this many that cannot reach a witness are more than the two that may fail.
const CONFIRMATIONS: usize = 2;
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
    /// The next witness's vote. None if each of the rest is down, or has failed to compute it.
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

    async fn until_all_are_missed(&self) {
        while self.witnesses.iter().any(|peer| self.catalog.hears(peer.id)) {
            sleep(timeouts::WITNESS_POLL).await;
        }
    }

    /// Some witness's opinion. None if the go-betweens confirm that none can be reached.
    async fn ask(&self) -> Result<Option<Opinion>> {
        let Self { peers, account, question, witnesses, max_wait, .. } = self;
        if let Ok(opinion) = peers.any(witnesses.clone(), question, *max_wait, account).await {
            return Ok(Some(opinion));
        }
        let (question, witnesses) = (question.clone(), witnesses.clone());
        let call = ForwardQuestion { question, witnesses, max_wait: *max_wait };
        let go_betweens = self.go_betweens();
        let answers = join_all(go_betweens.iter().map(|it| peers.call(it, &call, Some(account))));
        let (mut confirmations, mut failure) = (0, None);
        for answer in answers.await {
            match answer {
                Ok(Some(opinion)) => return Ok(Some(opinion)),
                Ok(None) => confirmations += 1,
                Err(cause) => failure = Some(cause),
            }
        }
        if confirmations >= CONFIRMATIONS {
            return Ok(None);
        }
        Err(failure.unwrap_or_else(|| error!(Unavailable, "no witness can be reached")))
    }

    /// The live nodes that follow this one in the list of members, and are not witnesses.
    fn go_betweens(&self) -> Vec<Peer> {
        let (members, me) = (self.catalog.members(), self.catalog.me());
        let (before, after) = members.split_at(members.partition_point(|it| it.peer.id < me.id));
        let live = after.iter().chain(before).filter(|it| it.alive).map(|member| &member.peer);
        let others = live.filter(|peer| *peer != me && !self.witnesses.contains(peer));
        others.take(GO_BETWEENS).cloned().collect()
    }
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
