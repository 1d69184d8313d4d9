//! Catching a node that miscalculates.
//!
//! The replicas of a brick each compute it, and the coordinator compares their hashes. That cannot
//! catch a wrong total, carry, halo or imported cell, because one node computes it and all the
//! replicas use it. So before a node gives out such a value, it asks a *witness* to compute the same
//! [`Subject`]. If their hashes differ it asks a second witness, and the majority wins ([`vote`]).
//!
//! A pass over a brick is too dear to repeat every time. In a large stage a node has each pass
//! checked until a few of that kind have proved right, and after that a random sample. A node that
//! is always wrong therefore gives out nothing, and one that is sometimes wrong is caught in time.

mod reach;
pub mod vote;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::try_join;
use halocline_catalog::{Catalog, Dispute, Sanction};
use halocline_core::{Digest, ErrorKind, Peer, Result, ensure, error};
use halocline_platform::{Account, Host};
use parking_lot::Mutex;
pub use reach::forward_question;
use reach::{Panel, Vote};
use tokio::time::sleep;
use vote::{Ballot, Decision};

use crate::{
    local::Peers,
    timeouts,
    wire::{Coverage, GetOpinion, Policy, RunId, Subject},
};

/// The passes of one kind that must prove right before a node only samples them.
const PROVEN_AFTER: u32 = 2;
/// After that, one pass in this many is checked.
const SAMPLE_ONE_IN: u64 = 32;

/// Why a node computes something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// For the job to use.
    Author,
    /// To check an author. Its result is neither checked nor stored.
    Witness,
}

/// What it takes to compute a subject again, which decides how often that is done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cost {
    /// Arithmetic on a few totals. It is always checked.
    Slight,
    /// A pass over a brick, or over part of a file.
    Pass,
    /// A pass for a total that the stage's balance confirms.
    ConfirmedPass,
}

/// A value that this node is about to give out, and who could check it.
pub struct Claim {
    pub subject: Subject,
    pub cost: Cost,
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
    policy: Policy,
    catalog: Catalog,
    peers: Peers,
    host: Arc<dyn Host>,
    account: Account,
    /// How many passes have proved right, by [`Subject::kind`].
    proven: Mutex<BTreeMap<(usize, bool), u32>>,
    /// Whether this node is set aside, or has lost a vote in this run.
    is_barred: AtomicBool,
}

impl CrossCheck {
    pub fn new(
        run: RunId,
        policy: Policy,
        catalog: Catalog,
        peers: Peers,
        host: Arc<dyn Host>,
        account: Account,
    ) -> Self {
        let is_barred = (policy.suspects.get(&catalog.me().id) == Some(&Sanction::SetAside)).into();
        Self { run, policy, catalog, peers, host, account, proven: Mutex::default(), is_barred }
    }

    /// Whether this node is under suspicion.
    pub fn is_suspect(&self) -> bool {
        self.policy.suspects.contains_key(&self.catalog.me().id)
    }

    /// Whether every subject of this cost is checked.
    pub fn always_checks(&self, cost: Cost) -> bool {
        self.is_suspect()
            || match cost {
                Cost::Slight => true,
                Cost::Pass => self.policy.coverage != Coverage::Sample,
                Cost::ConfirmedPass => self.policy.coverage == Coverage::Thorough,
            }
    }

    /// Fails if this node may not compute for others. Whoever asked then turns to another replica.
    pub fn admit(&self) -> Result<()> {
        let addr = &self.catalog.me().addr;
        ensure!(!self.is_barred.load(Relaxed), Unavailable, "node {addr} has miscalculated");
        Ok(())
    }

    /// Gives the value that `own` computes, once any check that is due has passed.
    ///
    /// `own` must give back its memory and its turn when it ends, since a witness may need them.
    pub async fn check<T>(
        &self,
        role: Role,
        claim: Claim,
        own: impl Future<Output = Result<T>>,
        hash: impl Fn(&T) -> Digest,
    ) -> Result<T> {
        if role == Role::Witness || self.catalog.copies() == 1 {
            return own.await;
        }
        self.admit()?;
        let mut panel = self.panel(&claim);
        let (value, first_vote) = if self.always_checks(claim.cost) {
            try_join(own, panel.next_vote()).await?
        } else {
            // The draw comes last, because passes queue long before the first of them is proven.
            let value = own.await?;
            if !self.is_drawn(&claim) {
                return self.admit().map(|()| value);
            }
            (value, panel.next_vote().await?)
        };
        self.hold_vote(&claim, panel, hash(&value), first_vote).await.map(|()| value)
    }

    fn panel(&self, claim: &Claim) -> Panel<'_> {
        let mut witnesses = claim.witnesses.clone();
        witnesses.retain(|peer| peer != self.catalog.me());
        witnesses.sort_by_key(|peer| self.policy.suspects.contains_key(&peer.id));
        Panel {
            catalog: &self.catalog,
            peers: &self.peers,
            account: &self.account,
            question: GetOpinion { run: self.run, subject: claim.subject.clone() },
            witnesses,
            max_wait: claim.max_wait,
        }
    }

    fn is_drawn(&self, claim: &Claim) -> bool {
        let proven = self.proven.lock().get(&claim.subject.kind()).copied().unwrap_or(0);
        claim.cost == Cost::Pass
            && (proven < PROVEN_AFTER || self.host.random().is_multiple_of(SAMPLE_ONE_IN))
    }

    /// Succeeds if this node's hash wins. `vote` is the first witness's.
    async fn hold_vote(
        &self,
        claim: &Claim,
        mut panel: Panel<'_>,
        own: Digest,
        mut vote: Option<Vote>,
    ) -> Result<()> {
        let (me, mut ballot) = (self.catalog.me(), Ballot::default());
        ballot.cast(me.id, own);
        let decision = loop {
            let Some(Vote { witness, hash }) = vote else {
                break ballot.decide(&self.policy.suspects, false);
            };
            ballot.cast(witness, hash);
            match ballot.decide(&self.policy.suspects, true) {
                Decision::Pending => vote = panel.next_vote().await?,
                decision => break decision,
            }
        };
        let outvoted = match decision {
            Decision::Agreed(hash) => ballot.dissenters(hash),
            Decision::Tied => BTreeSet::new(),
            Decision::Pending => return Err(error!(Unavailable, "no node can check {}", me.addr)),
        };
        let has_won = decision == Decision::Agreed(own);
        if !has_won {
            self.is_barred.store(true, Relaxed);
        } else if ballot.voters().count() > 1 && claim.cost == Cost::Pass {
            *self.proven.lock().entry(claim.subject.kind()).or_default() += 1;
        }
        if !has_won || !outvoted.is_empty() {
            let what = format!("{} and another node differ on {}", me.addr, claim.subject);
            let dispute = if claim.rests_on_balance && self.policy.coverage != Coverage::Thorough {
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
        let catalog = self.catalog.clone();
        // The report must outlive the run, which another replica's answer may bring to its end.
        let reporting = tokio::spawn(async move {
            let is_unheard = |error: halocline_core::Error| error.kind == ErrorKind::Unavailable;
            while catalog.dispute(dispute.clone()).await.is_err_and(is_unheard) {
                sleep(timeouts::WITNESS_POLL).await;
            }
        });
        drop(reporting.await);
    }
}
