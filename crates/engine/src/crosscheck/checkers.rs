//! Getting a witness's opinion, or learning that it cannot give one.

use std::{pin::pin, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use halocline_core::{Counter, Digest, Peer, Result, error};
use tokio::time::timeout;

use super::{Claim, CrossCheck, Panel, Reach, probe};
use crate::{
    local::Peers,
    timeouts,
    wire::{ForwardQuestion, GetOpinion, Opinion, Vote},
};

/// Two spare witnesses settle any dispute, and two more may have failed.
const SPARES: usize = 4;

/// The nodes that can check one claim in a run.
pub struct Checkers<'a> {
    pub crosscheck: &'a CrossCheck,
    pub claim: &'a Claim,
    pub peers: &'a Peers,
}

impl Panel for Checkers<'_> {
    fn witnesses(&self) -> Vec<Peer> {
        self.claim.witnesses.clone()
    }

    /// Each subject has spares of its own, so a slow node's votes are spread over all the others.
    fn spares(&self) -> Vec<Peer> {
        let (catalog, peers, witnesses) =
            (&self.crosscheck.catalog, self.peers, &self.claim.witnesses);
        let (members, draw) = (catalog.members(), Digest::of_value(&self.claim.subject).number());
        let is_spare = |peer: &Peer| peer != catalog.me() && !witnesses.contains(peer);
        let mut spares = Vec::from_iter(members.iter().filter(|it| is_spare(&it.peer)));
        let first = draw as usize % spares.len().max(1);
        spares.rotate_left(first);
        spares
            .sort_by_cached_key(|it| (!it.alive, peers.is_slow(it.peer.id), it.sanction.is_some()));
        spares.into_iter().take(SPARES).map(|member| member.peer.clone()).collect()
    }

    fn max_silence(&self) -> Duration {
        timeouts::work_silence(self.crosscheck.account.priority().is_small())
    }

    fn grace(&self) -> BoxFuture<'_, ()> {
        self.crosscheck.author.standstill()
    }

    fn ask(&self, node: Peer, is_spare: bool) -> BoxFuture<'_, Result<Option<Vote>>> {
        let (CrossCheck { run, author, account, .. }, subject) =
            (self.crosscheck, self.claim.subject.clone());
        Box::pin(async move {
            let turn = if is_spare { author.lending_turn(&subject).await } else { None };
            let loan = is_spare.then(|| author.loan(&subject));
            let mut hearing = pin!(self.hear(&node, GetOpinion { run: *run, subject, loan }));
            // This spare may be waiting for a value that needs another, so it keeps its turn only so long.
            let early = match turn {
                Some(_turn) => timeout(timeouts::SLOW_READ, &mut hearing).await.ok(),
                None => None,
            };
            let opinion = match early {
                Some(opinion) => opinion?,
                None => hearing.await?,
            };
            let Some(Opinion { vote, counts }) = opinion else { return Ok(None) };
            account.merge(&counts);
            account.add(Counter::CrossChecks, vote.is_some().into());
            Ok(vote)
        })
    }
}

impl Checkers<'_> {
    /// A witness's opinion. None if the go-betweens confirm that it cannot be reached.
    async fn hear(&self, witness: &Peer, question: GetOpinion) -> Result<Option<Opinion>> {
        let CrossCheck { peers, account, .. } = self.crosscheck;
        let call = ForwardQuestion { question, witness: witness.clone() };
        let mut direct =
            pin!(peers.call_with_grace(witness, &call.question, || self.grace(), Some(account)));
        let silence = peers.silence(witness, timeouts::worker_silence(0));
        let cause = tokio::select! {
            biased;
            opinion = &mut direct => match opinion {
                Ok(opinion) => return Ok(Some(opinion)),
                Err(cause) => cause,
            },
            Some(opinion) = silence.then(|()| self.hear_indirectly(&call)) => return Ok(opinion),
        };
        // A witness's failure is not final, whatever its kind, since this node has not met it.
        let failure =
            || error!(Unavailable, "too few nodes could check {}: {cause}", self.claim.subject);
        self.hear_indirectly(&call).await.ok_or_else(failure)
    }

    /// The same through go-betweens. None if they neither get an opinion nor confirm a loss.
    async fn hear_indirectly(&self, call: &ForwardQuestion) -> Option<Option<Opinion>> {
        let CrossCheck { catalog, peers, account, .. } = self.crosscheck;
        match probe(catalog, peers, &call.witness, call, Some(account)).await {
            Reach::Answer(opinion) => Some(Some(opinion)),
            Reach::Unreachable => Some(None),
            Reach::Unknown => None,
        }
    }
}
