//! Beginning a new history of the catalog, on an operator's command: a recovery, when most of its
//! voters are lost for good, or a restore, when the nodes' folders have come from a backup.
//!
//! The node that gets the command works in three steps.
//!
//! 1. It inspects every node that it can reach. A recovery is refused if the catalog may still be
//!    alive, or if any of those nodes can reach a voter that seems to be lost.
//! 2. It fences the nodes that take part: each durably records a new generation. From then on they
//!    give the old catalog no vote. After a recovery, the old catalog stops as soon as it hears from
//!    one of them. After a restore, the two ignore each other.
//! 3. The node with the newest log begins the new generation from it, and leads.
//!
//! The other survivors keep their logs until they have that leader's, so an interrupted run can be
//! repeated, with or without its source.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::try_join_all;
use halocline_core::{Error, Peer, Result, ensure, error};
use tokio::time::{Instant, sleep, timeout};

use super::census::Census;
use crate::{
    Recovery,
    codec::encode,
    lineage::{Branch, Hold},
    node::LocalNode,
    timeouts,
    wire::{
        Report, Request,
        recovery::{Assess, Fence, Finding, Probe, Rebuild, RecoveryCall, RecoveryRequest},
    },
};

impl LocalNode {
    /// Recovers the catalog, provided that `lost` names exactly the silent voters. If `lost` is
    /// `None`, it changes nothing and reports what it would do.
    pub async fn recover(&self, lost: Option<&[String]>) -> Result<Recovery> {
        let census = self.census_without_leader().await?;
        let (source, newest) = newest(&census)?;
        if census.has_quorum(newest, self.link.config.least_witnesses()) {
            let why = "most of the catalog's voters answer, so it needs no recovery; if it has not \
                       started within a minute, their logs say why";
            return Err(needless(&census, why));
        }
        ensure!(
            census.findings[&source.id].standing.seal().is_none()
                || !census.has_majority(newest, |voter| census.has_sealed_log(voter)),
            Conflict,
            "the cluster is sealed, and most of its voters answer, so it needs no recovery; see \
             `halocline resume --help`"
        );
        let silent = census.silent_voters();
        self.check_silent(&silent, &census).await?;
        let survivors = BTreeSet::from_iter(census.findings.keys().copied());
        let missing = census.seen.zip(newest.last).filter(|(seen, last)| seen > last);
        let recovery = Recovery {
            source: source.addr.clone(),
            survivors: survivors.len(),
            silent_voters: addresses(silent)
                .into_iter()
                .chain(census.later_voters(newest))
                .collect(),
            known_missing: missing
                .map_or(0, |(seen, last)| seen.index.saturating_sub(last.index).max(1)),
            salvage: self.call_peer(source, Assess { survivors }).await?,
        };
        let Some(lost) = lost else { return Ok(recovery) };
        check_lost(lost, &recovery.silent_voters)?;
        ensure!(
            census.findings[&source.id].standing.hold != Some(Hold::Copied),
            Conflict,
            "the newest catalog is in a copied folder, at {}; to use it as a backup, put an empty \
             file named `restored` in it and in each other copy, and start their nodes again",
            source.addr
        );
        ensure!(
            census.findings[&source.id].standing.hold != Some(Hold::Moved),
            Conflict,
            "the newest catalog is at {}, in a folder that had another address or machine; if no \
             other copy of it can run, put an empty file named `moved` in it, and start its node again",
            source.addr
        );
        let is_restore = census.is_held(source.id);
        self.begin_branch(census, is_restore).await?;
        Ok(recovery)
    }

    /// Begins a new history from the folders that have been put back, or from all of them if none
    /// is known to have been and they have no leader. Returns the number of nodes that take part.
    pub async fn restore(&self) -> Result<usize> {
        self.check_joined()?;
        let census = self.census(true).await?;
        if census.findings.values().any(|it| it.has_leader && it.standing.hold.is_none()) {
            let why = "this cluster is in use, and no folder of it waits for a restore; if they \
                       have been put back, stop the nodes and put an empty file named `restored` \
                       in each";
            return Err(needless(&census, why));
        }
        let (source, newest) = newest(&census)?;
        ensure!(
            census.has_majority(newest, |_| true),
            Conflict,
            "most of the backup's voters are needed, and those at [{}] are not running on a folder \
             that has been put back; if their backups are lost, see `halocline recover --help`",
            addresses(census.silent_voters()).join(", ")
        );
        // A sealed backup may have been unpacked over a later log.
        if let Some(seal) = census.findings[&source.id].standing.seal() {
            self.sealed_members(&census, seal).await?;
        }
        let nodes = census.findings.len();
        self.begin_branch(census, true).await.map(|()| nodes)
    }

    async fn begin_branch(&self, mut census: Census, is_restore: bool) -> Result<()> {
        let (source, log) = newest(&census)?;
        // Two recoveries that cannot hear each other have different sources. Adding the source's
        // rank among the voters gives them different generations, and so different job ids.
        let rank = log.membership.nodes().take_while(|(id, _)| **id != source.id.0).count();
        let reach = log.last;
        let generation = census.generation() + 1 + rank as u64;
        let branch = Branch { id: self.link.platform.host.random(), is_restore, seal: None };
        let hold = is_restore.then_some(Hold::Awaits(branch.id));
        let earlier = census.findings.values().flat_map(|it| it.standing.attempts.clone());
        let attempts = BTreeSet::from_iter(earlier.chain([branch.id]));
        let lineage = census.lineage.clone();
        let fence =
            || Fence { lineage: lineage.clone(), generation, hold, attempts: attempts.clone() };
        let peers = BTreeSet::from_iter(census.findings.values().map(|it| it.peer.clone()));
        try_join_all(peers.iter().map(|peer| self.call_peer(peer, fence()))).await?;

        // A catalog that was running has gone on since the census.
        census.findings = self.inspect(peers.clone()).await?;
        let is_whole = census.findings.len() == peers.len();
        ensure!(is_whole, Unavailable, "a node fell silent during the recovery; run it again");
        let (source, log) = newest(&census)?;
        ensure!(
            log.last >= reach,
            Conflict,
            "the newest copy of the catalog could not be read again; run `halocline recover` to \
             see what is left"
        );
        let survivors = peers.iter().map(|it| it.id).collect();
        let provisional =
            census.findings.values().map(|it| it.standing.provisional).min().unwrap_or(0);
        self.call_peer(source, Rebuild { lineage, provisional, branch, generation, survivors })
            .await?;
        // This node learns the new lineage from the source, and passes it on.
        self.link.greet(source.addr.clone()).await;
        self.link.greet_all(peers.into_iter().map(|peer| peer.addr).collect()).await;
        Ok(())
    }

    pub(super) fn check_joined(&self) -> Result<()> {
        let has_joined = self.link.cluster.initialized();
        ensure!(has_joined, Unavailable, "this node has yet to join a cluster");
        Ok(())
    }

    /// Refuses if any node that answered can reach one of these voters. That voter is not lost, and
    /// may have a newer log than any in the census.
    async fn check_silent(&self, voters: &BTreeSet<Peer>, census: &Census) -> Result<()> {
        let probe = async |node: &Peer| {
            let answering = self.call_peer(node, Probe { voters: voters.clone() }).await?;
            let Some(voter) = answering.first() else { return Ok(()) };
            Err(error!(
                Conflict,
                "the voter at {} is not lost: it answers the node at {}; run the recovery through \
                 that node, or stop the voter",
                voter.addr,
                node.addr
            ))
        };
        try_join_all(census.findings.values().map(|finding| probe(&finding.peer))).await.map(drop)
    }

    /// Takes a census in which no node has a leader. Nodes go on believing in a leader for a few
    /// seconds after it is lost, so this retries for a while.
    async fn census_without_leader(&self) -> Result<Census> {
        self.check_joined()?;
        let started = Instant::now();
        loop {
            let census = self.census(false).await?;
            let Some(led) = census.findings.values().find(|finding| finding.has_leader) else {
                return Ok(census);
            };
            if started.elapsed() >= timeouts::REQUEST {
                let why = format!(
                    "the catalog is alive, so it needs no recovery: its leader answers the node \
                     at {}",
                    led.peer.addr
                );
                return Err(needless(&census, &why));
            }
            sleep(timeouts::INSPECTION_PAUSE).await;
        }
    }

    pub(super) async fn call_peer<C: RecoveryCall>(&self, to: &Peer, call: C) -> Result<C::Reply> {
        let request = Request::Recovery(call.into());
        let answer = timeout(timeouts::RECOVERY_STEP, self.link.send(to, &request)).await;
        let answer = answer.map_err(|_| error!(Unavailable, "it did not answer"));
        answer.and_then(|answer| Ok(answer?)).map_err(|cause: Error| {
            error!(Unavailable, "the command stopped at {} ({cause}); run it again", to.addr)
        })
    }

    pub async fn answer_recovery(&self, request: RecoveryRequest) -> Result<Bytes> {
        let (link, seat) = (&self.link, &self.seat);
        Ok(match request {
            RecoveryRequest::Inspect(call) => {
                // Such a node has no copies to offer, and could not record a fence.
                ensure!(self.fitness.borrow().disk.is_none(), Unavailable, "its disk has failed");
                let (peer, standing) = (link.me.clone(), link.standing());
                // An operator is about to be told that this folder may be copied.
                if standing.seal().is_some() {
                    link.save_standing().await?;
                }
                let (has_leader, log) = (self.steady_since().is_some(), seat.report().await);
                let is_opening = log.is_none() && seat.may_open_log();
                reply(&call, Finding { peer, standing, has_leader, log, is_opening })
            }
            RecoveryRequest::SealedMembers(call) => {
                reply(&call, seat.taken().await.sealed_members(call.seal).await)
            }
            RecoveryRequest::Propose(call) => reply(&call, link.propose(call.branch)?),
            RecoveryRequest::Rejoin(call) => reply(&call, self.lets_rejoin(&call).await),
            RecoveryRequest::Enrol(call) => reply(&call, self.enrol(&call).await),
            RecoveryRequest::Probe(call) => {
                let addresses = call.voters.iter().map(|voter| voter.addr.clone()).collect();
                let greeters = link.greet_all(addresses).await.into_iter().map(|it| it.from);
                // An emptied node at a voter's address has another id.
                let is_voter = |node: &Peer| call.voters.iter().any(|voter| voter.id == node.id);
                reply(&call, greeters.filter(is_voter).collect())
            }
            RecoveryRequest::Compare(call) => {
                let Some(voter) = seat.voter() else { return Ok(reply(&call, None)) };
                reply(&call, voter.compare(&call).await)
            }
            RecoveryRequest::Assess(call) => {
                reply(&call, seat.taken().await.salvage(&call.survivors).await)
            }
            RecoveryRequest::Fence(call) => {
                link.fence(&call).await?;
                reply(&call, ())
            }
            RecoveryRequest::Rebuild(call) => {
                seat.rebuild(&call).await?;
                reply(&call, ())
            }
        })
    }
}

pub(super) fn newest(census: &Census) -> Result<(&Peer, &Report)> {
    census.newest().ok_or_else(|| {
        error!(NotFound, "no node that answers has a copy of the catalog; start one of its voters")
    })
}

pub(super) fn addresses(nodes: BTreeSet<Peer>) -> Vec<String> {
    BTreeSet::from_iter(nodes.into_iter().map(|node| node.addr)).into_iter().collect()
}

/// Refuses to recover a catalog that works. That may be the work of an interrupted run, which
/// printed no token.
fn needless(census: &Census, why: &str) -> Error {
    if census.generation() == 0 {
        return error!(Conflict, "{why}");
    }
    error!(
        Conflict,
        "{why}. An earlier recovery has rebuilt it, and revoked every token; for a new one, run \
         `halocline token create admin --admin --secrets DIR`"
    )
}

/// Encodes the answer to a call. The compiler checks that it has the type that the caller expects.
fn reply<C: RecoveryCall>(_: &C, answer: C::Reply) -> Bytes {
    encode(&answer)
}

/// A voter that is only cut off looks the same as one that is lost, so the operator must confirm
/// the loss of each.
fn check_lost(lost: &[String], silent_voters: &[String]) -> Result<()> {
    ensure!(
        BTreeSet::from_iter(lost) == BTreeSet::from_iter(silent_voters),
        Conflict,
        "the voters that do not answer are [{}], and exactly those must be named as lost; start \
         any that still has its disk, and make sure that the rest are not running",
        silent_voters.join(", ")
    );
    Ok(())
}
