//! Catching a node that miscalculates.
//!
//! The replicas of a brick each compute it, and the coordinator compares their hashes. That cannot
//! catch a wrong total, carry, halo or imported cell, because one node computes it and all the
//! replicas use it. So before a node gives out such a value, it asks two *witnesses* to compute the
//! same [`Subject`]. If the hashes differ it asks further nodes, until three agree ([`vote`]).
//!
//! Every such value is checked, except the totals that the stage's balance confirms. Its hash is
//! taken as it is made and stays with it, so a value that changes after the vote is noticed too.

mod canvass;
mod checkers;
mod probe;
pub mod vote;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

pub use canvass::{Canvass, Outcome, Panel};
use checkers::Checkers;
use futures::{TryFutureExt, future::BoxFuture};
use halocline_catalog::{Catalog, Dispute, Sanction};
use halocline_core::{Digest, ErrorKind, Peer, Result, ensure, error};
use halocline_platform::Account;
pub use probe::{Reach, forward_ping, forward_question, probe};
use tokio::{sync::SemaphorePermit, task::JoinHandle, time::sleep};

use crate::{
    local::Peers,
    timeouts,
    wire::{Policy, RunId, Setup, Subject},
};

/// What a cross-check needs of the run whose values it checks.
pub trait Author: Send + Sync {
    /// All that a node needs to compute a subject, if it has no part in the run.
    fn loan(&self, subject: &Subject) -> Setup;

    /// Waits until a spare may be asked about a subject. Others may wait until the result is dropped.
    fn lending_turn(&self, subject: &Subject) -> BoxFuture<'_, Option<SemaphorePermit<'_>>>;

    /// Ends once the run has stood still for a while, on all nodes.
    fn standstill(&self) -> BoxFuture<'_, ()>;
}

/// Why a node computes something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// For the job to use.
    Author,
    /// To check an author. Its result is neither checked nor stored.
    Witness,
}

/// A value that this node is about to give out, and who could check it.
pub struct Claim {
    pub subject: Subject,
    /// Whether it may be made from totals that only the balance checks. Two nodes can then differ
    /// because one was given a wrong total, so losing the vote does not show a node to be wrong.
    pub rests_on_balance: bool,
    /// In order of preference. This node is skipped if it is among them.
    pub witnesses: Vec<Peer>,
    /// How long one witness may take before another is asked too.
    pub max_wait: Duration,
}

/// One node's cross-checks in one run.
pub struct CrossCheck {
    run: RunId,
    author: Arc<dyn Author>,
    policy: Policy,
    catalog: Catalog,
    peers: Peers,
    account: Account,
    /// Whether this node is set aside, or has lost a vote in this run.
    is_barred: AtomicBool,
}

impl CrossCheck {
    pub fn new(
        run: RunId,
        author: Arc<dyn Author>,
        policy: Policy,
        catalog: Catalog,
        peers: Peers,
        account: Account,
    ) -> Self {
        let is_barred = (policy.suspects.get(&catalog.me().id) == Some(&Sanction::SetAside)).into();
        Self { run, author, policy, catalog, peers, account, is_barred }
    }

    /// Whether this node is under suspicion.
    pub fn is_suspect(&self) -> bool {
        self.policy.suspects.contains_key(&self.catalog.me().id)
    }

    /// Whether this node may give out a total with no witness, if the balance will confirm it.
    pub fn trusts_balance(&self) -> bool {
        !self.policy.is_thorough && !self.is_suspect()
    }

    /// Fails if this node may not compute for others. Whoever asked then turns to another replica.
    pub fn admit(&self) -> Result<()> {
        let addr = &self.catalog.me().addr;
        ensure!(!self.is_barred.load(Relaxed), Unavailable, "node {addr} has miscalculated");
        Ok(())
    }

    /// Gives the value that `own` computes, once a vote has confirmed its hash.
    ///
    /// `own` must give back its memory and its turn when it ends, since a witness may need them.
    pub async fn check<T>(
        &self,
        role: Role,
        claim: Claim,
        own: impl Future<Output = Result<T>>,
        hash: impl Fn(&T) -> Digest,
    ) -> Result<T> {
        self.check_among(&self.peers, role, claim, own, hash).await
    }

    /// The same, going round those that these `peers` call slow.
    pub async fn check_among<T>(
        &self,
        peers: &Peers,
        role: Role,
        claim: Claim,
        own: impl Future<Output = Result<T>>,
        hash: impl Fn(&T) -> Digest,
    ) -> Result<T> {
        if role == Role::Witness || self.catalog.copies() == 1 {
            return own.await;
        }
        self.admit()?;
        let Self { catalog, account, policy: Policy { suspects, .. }, .. } = self;
        let (panel, max_wait) =
            (&Checkers { crosscheck: self, claim: &claim, peers }, claim.max_wait);
        let own = own.map_ok(|value| {
            let vote = hash(&value);
            ((value, vote), vote)
        });
        let canvass = Canvass { catalog, peers, account, suspects, panel, max_wait };
        let ((value, hash), outcome) = canvass.hold(own).await?;
        self.conclude(&claim, hash, outcome).await.map(|()| value)
    }

    /// Fails unless a value that this node is giving out still has the hash that it was made with.
    /// If it has not, this node's memory is at fault, and it names itself.
    pub async fn ensure_intact(&self, is_intact: bool, what: &str) -> Result<()> {
        if is_intact {
            return Ok(());
        }
        let me = self.catalog.me();
        let what = format!("{what} changed in the memory of node {}", me.addr);
        if self.catalog.copies() > 1 && !self.is_barred.swap(true, Relaxed) {
            self.report(self.policy.dispute(self.run, [me.id].into(), what.clone())).await;
        }
        Err(error!(Unavailable, "{what}"))
    }

    /// Reports any dispute, and succeeds if this node's hash has won.
    async fn conclude(&self, claim: &Claim, own: Digest, outcome: Outcome) -> Result<()> {
        let (me, Outcome { ballot, agreed }) = (self.catalog.me(), outcome);
        let outvoted = agreed.map(|hash| ballot.dissenters(hash)).unwrap_or_default();
        let has_won = agreed == Some(own);
        if !has_won {
            self.is_barred.store(true, Relaxed);
        }
        if !has_won || !outvoted.is_empty() {
            let what = format!("{} and another node differ on {}", me.addr, claim.subject);
            let dispute = if claim.rests_on_balance && !self.policy.is_thorough {
                self.policy.tie(self.run, outvoted, what)
            } else {
                self.policy.dispute(self.run, outvoted, what)
            };
            self.report(dispute).await;
        }
        if has_won { Ok(()) } else { self.admit() }
    }

    /// Tells the catalog, which names the outvoted nodes and may start the job again.
    async fn report(&self, dispute: Dispute) {
        tracing::error!(job = %self.run.stage.job, outvoted = ?dispute.outvoted, "{}", dispute.what);
        drop(spawn_report(self.catalog.clone(), dispute).await);
    }
}

/// A report must outlive its run, which another replica's answer may bring to its end.
fn spawn_report(catalog: Catalog, dispute: Dispute) -> JoinHandle<()> {
    tokio::spawn(async move {
        let is_unheard = |error: halocline_core::Error| error.kind == ErrorKind::Unavailable;
        while catalog.dispute(dispute.clone()).await.is_err_and(is_unheard) {
            sleep(timeouts::WITNESS_POLL).await;
        }
    })
}
