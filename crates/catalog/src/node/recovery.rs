//! Rebuilding the catalog, on an operator's command, when most of its voters are lost for good.
//!
//! The node that gets the command works in three steps.
//!
//! 1. It inspects every node that it can reach, and refuses if the catalog may still be alive.
//! 2. It fences those nodes: each durably records a new generation. From then on they give the old
//!    catalog no vote, and the old catalog stops as soon as it hears from one of them.
//! 3. The node with the newest log saves its state as the first snapshot of the new generation, and
//!    leads.
//!
//! No log is changed until the new generation has a leader, so an interrupted recovery can be run
//! again.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, future::try_join_all, stream};
use halocline_core::{Error, NodeId, Peer, Result, ensure, error};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Recovery,
    codec::encode,
    node::LocalNode,
    raft::{Position, generation_of, peer},
    timeouts,
    wire::{
        Report, Request,
        recovery::{Assess, Fence, Finding, Inspect, Rebuild, RecoveryCall, RecoveryRequest},
    },
};

const INSPECTIONS_AT_ONCE: usize = 256;

/// What all the nodes that answered have said.
struct Census {
    findings: BTreeMap<NodeId, Finding>,
    /// The newest position that any node knew to be committed, before the nodes described their
    /// logs.
    seen: Option<Position>,
}

impl Census {
    fn newest(&self) -> Option<(&Peer, &Report)> {
        let logs = self.findings.values().filter_map(|it| Some((&it.peer, it.log.as_ref()?)));
        logs.filter(|(_, log)| log.last.is_some()).max_by_key(|(_, log)| log.last)
    }

    fn generation(&self) -> u64 {
        self.findings.values().map(|finding| finding.generation).max().unwrap_or(0)
    }

    fn silent_voters(&self) -> Vec<String> {
        let Some((_, Report { membership, .. })) = self.newest() else { return Vec::new() };
        let voters =
            membership.nodes().filter(|(id, _)| membership.voter_ids().any(|it| it == **id));
        let silent = voters.map(peer).filter(|voter| !self.findings.contains_key(&voter.id));
        BTreeSet::from_iter(silent.map(|voter| voter.addr)).into_iter().collect()
    }

    /// Whether the voters that answered can elect a leader by themselves.
    fn has_quorum(&self, newest: &Report) -> bool {
        let has_answered = |id: &&u64| self.findings.contains_key(&NodeId(**id));
        let mut sets = newest.membership.get_joint_config().iter();
        // They can never elect one if an earlier recovery has fenced them, or if all their logs
        // lack an entry that was committed.
        let is_stuck = generation_of(newest.term) < self.generation() || self.seen > newest.last;
        !is_stuck && sets.all(|set| 2 * set.iter().filter(has_answered).count() > set.len())
    }
}

impl LocalNode {
    /// Recovers the catalog, provided that `lost` names exactly the silent voters. If `lost` is
    /// `None`, it changes nothing and reports what it would do.
    pub async fn recover(&self, lost: Option<&[String]>) -> Result<Recovery> {
        let census = self.census_without_leader().await?;
        let (source, newest) = census.newest().ok_or_else(|| {
            error!(
                NotFound,
                "no node that answers has a copy of the catalog; start one of its voters"
            )
        })?;
        ensure!(
            !census.has_quorum(newest),
            Conflict,
            "most of the catalog's voters answer, so it needs no recovery; if it has not started \
             within a minute, their logs say why"
        );
        let survivors = BTreeSet::from_iter(census.findings.keys().copied());
        let missing = census.seen.zip(newest.last).filter(|(seen, last)| seen > last);
        let recovery = Recovery {
            source: source.addr.clone(),
            survivors: survivors.len(),
            silent_voters: census.silent_voters(),
            known_missing: missing
                .map_or(0, |(seen, last)| seen.index.saturating_sub(last.index).max(1)),
            salvage: self.call_peer(source, Assess { survivors: survivors.clone() }).await?,
        };
        let Some(lost) = lost else { return Ok(recovery) };
        check_lost(lost, &recovery.silent_voters)?;

        // Two recoveries that cannot hear each other have different sources. Adding the source's
        // rank among the voters gives them different generations.
        let rank = newest.membership.nodes().take_while(|(id, _)| **id != source.id.0).count();
        let generation = census.generation() + 1 + rank as u64;
        let peers = census.findings.values().map(|finding| &finding.peer);
        try_join_all(peers.map(|peer| self.call_peer(peer, Fence { generation }))).await?;
        self.call_peer(source, Rebuild { generation, survivors }).await?;
        Ok(recovery)
    }

    /// Takes a census in which no node has a leader. Nodes go on believing in a leader for a few
    /// seconds after it is lost, so this retries for a while.
    async fn census_without_leader(&self) -> Result<Census> {
        ensure!(
            self.link.cluster.initialized(),
            Unavailable,
            "this node has yet to join a cluster"
        );
        let started = Instant::now();
        loop {
            let census = self.census().await;
            let Some(led) = census.findings.values().find(|finding| finding.has_leader) else {
                return Ok(census);
            };
            ensure!(
                started.elapsed() < timeouts::REQUEST,
                Conflict,
                "the catalog is alive, so it needs no recovery: its leader answers the node at {}",
                led.peer.addr
            );
            sleep(timeouts::INSPECTION_PAUSE).await;
        }
    }

    /// Asks every node that this one knows of, and those that they know of.
    async fn census(&self) -> Census {
        let link = &self.link;
        let (mut asked, mut greetings) = (BTreeSet::new(), vec![link.greeting()]);
        // Each greeting may tell of more addresses. A slow node gets a second chance.
        for _ in 0..2 {
            let answered = BTreeSet::from_iter(greetings.iter().map(|it| it.from.addr.clone()));
            asked.retain(|addr| answered.contains(addr));
            loop {
                let next = &link.addresses() - &asked;
                if next.is_empty() {
                    break;
                }
                asked.extend(next.iter().cloned());
                greetings.extend(link.greet_all(next).await);
            }
        }
        greetings.retain(|greeting| greeting.cluster.as_ref() == link.cluster.get());
        let seen = greetings.iter().filter_map(|greeting| greeting.seen).max();
        let inspect = |peer: Peer| async move {
            let finding = timeout(timeouts::INSPECTION, self.call_peer(&peer, Inspect {}));
            Some((peer.id, finding.await.ok()?.ok()?))
        };
        let peers = BTreeSet::from_iter(greetings.into_iter().map(|greeting| greeting.from));
        let findings = stream::iter(peers).map(inspect).buffer_unordered(INSPECTIONS_AT_ONCE);
        Census { findings: findings.filter_map(std::future::ready).collect().await, seen }
    }

    async fn call_peer<C: RecoveryCall>(&self, to: &Peer, call: C) -> Result<C::Reply> {
        let request = Request::Recovery(call.into());
        let answer = timeout(timeouts::RECOVERY_STEP, self.link.send(to, &request)).await;
        let answer = answer.map_err(|_| error!(Unavailable, "it did not answer"));
        answer.and_then(|answer| Ok(answer?)).map_err(|cause: Error| {
            error!(Unavailable, "the recovery stopped at {} ({cause}); run it again", to.addr)
        })
    }

    pub async fn answer_recovery(&self, request: RecoveryRequest) -> Result<Bytes> {
        let (link, seat) = (&self.link, &self.seat);
        Ok(match request {
            RecoveryRequest::Inspect(call) => {
                let (peer, generation) = (link.me.clone(), link.generation());
                let has_leader = self.steady_since().is_some();
                reply(&call, Finding { peer, generation, has_leader, log: seat.report().await })
            }
            RecoveryRequest::Assess(call) => {
                reply(&call, seat.taken().await.salvage(&call.survivors).await)
            }
            RecoveryRequest::Fence(call) => {
                link.hear_generation(call.generation);
                link.save_memory().await?;
                reply(&call, ())
            }
            RecoveryRequest::Rebuild(call) => {
                seat.rebuild(call.generation, &call.survivors).await?;
                reply(&call, ())
            }
        })
    }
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
