//! Finding out which nodes are there, and what their logs hold, for a recovery or a restore.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use halocline_core::{NodeId, Peer, Result, error};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    lineage::{Hold, Lineage, Standing},
    node::LocalNode,
    raft::{Position, generation_of, peer},
    timeouts,
    wire::{
        Greeting, Report,
        recovery::{Finding, Inspect},
    },
};

const INSPECTIONS_AT_ONCE: usize = 256;

/// What the nodes that would take part have said.
pub(super) struct Census {
    /// The lineage that they all have.
    pub lineage: Lineage,
    pub findings: BTreeMap<NodeId, Finding>,
    /// The newest position that any of them knew to be committed, before they described their logs.
    pub seen: Option<Position>,
    /// The addresses of the voters and learners, as the node that had seen that last knew them.
    seats: BTreeSet<String>,
}

impl Census {
    pub fn newest(&self) -> Option<(&Peer, &Report)> {
        let logs = self.findings.values().filter_map(|it| Some((&it.peer, it.log.as_ref()?)));
        logs.filter(|(_, log)| log.last.is_some()).max_by_key(|(_, log)| log.last)
    }

    pub fn generation(&self) -> u64 {
        self.findings.values().map(|finding| finding.standing.generation).max().unwrap_or(0)
    }

    pub fn is_held(&self, node: NodeId) -> bool {
        self.findings.get(&node).is_some_and(|finding| finding.standing.hold.is_some())
    }

    pub fn has_sealed_log(&self, node: NodeId) -> bool {
        self.findings[&node].standing.seal().is_some() && !self.is_blank(node)
    }

    fn is_blank(&self, node: NodeId) -> bool {
        self.findings[&node].log.as_ref().is_none_or(|log| log.term == 0)
    }

    pub fn silent_voters(&self) -> BTreeSet<Peer> {
        let Some((_, Report { membership, .. })) = self.newest() else { return BTreeSet::new() };
        let voters =
            membership.nodes().filter(|(id, _)| membership.voter_ids().any(|it| it == **id));
        voters.map(peer).filter(|voter| !self.findings.contains_key(&voter.id)).collect()
    }

    /// The addresses of silent nodes that became voters only after the end of the newest log.
    pub fn later_voters(&self, newest: &Report) -> impl Iterator<Item = String> {
        let is_later = move |addr: &&String| {
            self.seen > newest.last
                && newest.membership.nodes().all(|(_, node)| node.addr != **addr)
                && self.findings.values().all(|finding| finding.peer.addr != **addr)
        };
        self.seats.iter().filter(is_later).cloned()
    }

    /// Whether most of the voters that a log names have answered, and pass a test.
    pub fn has_majority(&self, log: &Report, counts: impl Fn(NodeId) -> bool) -> bool {
        let counts = |id: &&u64| self.findings.contains_key(&NodeId(**id)) && counts(NodeId(**id));
        let mut sets = log.membership.get_joint_config().iter();
        sets.all(|set| 2 * set.iter().filter(counts).count() > set.len())
    }

    /// Whether the voters that answered can elect a leader by themselves.
    pub fn has_quorum(&self, newest: &Report, least_witnesses: usize) -> bool {
        // A voter counts for nothing if an earlier recovery has fenced it, and nor do any if all
        // their logs lack an entry that was committed.
        let is_current = |voter| {
            let last = self.findings[&voter].log.as_ref().and_then(|log| log.last);
            last.is_none_or(|last| generation_of(last.leader_id.term) == self.generation())
        };
        let counts = |voter| !self.is_held(voter) && !self.is_blank(voter) && is_current(voter);
        let witnesses = self.findings.keys().filter(|&&node| !self.is_held(node));
        self.seen <= newest.last
            && witnesses.count() >= least_witnesses
            && self.has_majority(newest, counts)
    }
}

impl LocalNode {
    /// Asks every node that this one knows of, and those that they know of. Folders that have been
    /// put back take part only with each other, since the rest hold what is to be undone.
    pub(super) async fn census(&self, is_restore: bool) -> Result<Census> {
        let mut greetings = self.greet_whole_cluster().await;
        let Standing { lineage, hold, .. } = greetings[0].standing.clone();
        let is_put_back = |hold: Option<Hold>| {
            hold.is_some_and(|it| is_restore || !matches!(it, Hold::Copied | Hold::Moved))
        };
        let is_restored = |other: &Standing| {
            other.hold.is_none() && other.lineage.beyond(&lineage).iter().any(|it| it.is_restore)
        };
        // The client tries another node if this one has been left behind.
        let is_meant_instead = |other: &&Greeting| match (is_restore, is_put_back(hold)) {
            (true, false) => other.standing.hold.is_some() || is_restored(&other.standing),
            (false, true) => is_restored(&other.standing),
            _ => false,
        };
        if let Some(Greeting { from, .. }) = greetings.iter().find(is_meant_instead) {
            return Err(error!(
                Unavailable,
                "this node has no part in the restore that the node at {} belongs to; send the \
                 command to that one",
                from.addr
            ));
        }
        // A copy would otherwise pass over these folders, and offer its own older catalog.
        let is_passed_over = |Greeting { standing: other, .. }: &&Greeting| {
            if other.lineage == lineage {
                !is_put_back(hold) && is_put_back(other.hold)
            } else {
                other.lineage.descends_from(&lineage)
                    && (other.hold.is_some() || !is_put_back(hold))
            }
        };
        if let Some(Greeting { from, .. }) = hold.and(greetings.iter().find(is_passed_over)) {
            return Err(error!(
                Unavailable,
                "this node's folder is a copy, and the node at {} has one that may be newer; send \
                 the command to that node, or stop it if its folder is not wanted",
                from.addr
            ));
        }
        greetings.retain(|Greeting { standing, .. }| {
            let is_alike = match is_put_back(hold) {
                true => standing.hold.is_some(),
                false => !is_put_back(standing.hold),
            };
            is_alike && standing.lineage == lineage
        });
        self.census_of(lineage, greetings).await
    }

    /// Inspects the nodes that sent these greetings, which all have this lineage.
    pub(super) async fn census_of(
        &self,
        lineage: Lineage,
        greetings: Vec<Greeting>,
    ) -> Result<Census> {
        let seen = greetings.iter().filter_map(|greeting| greeting.seen).max();
        let witness = greetings.iter().find(|greeting| greeting.seen == seen);
        let seats =
            witness.iter().flat_map(|it| it.contacts.iter().take(it.voters)).cloned().collect();
        let peers = greetings.into_iter().map(|greeting| greeting.from).collect();
        Ok(Census { lineage, findings: self.inspect(peers).await?, seen, seats })
    }

    /// The greetings of this cluster's nodes, whatever their standing. This node's is the first.
    pub(super) async fn greet_whole_cluster(&self) -> Vec<Greeting> {
        let link = &self.link;
        let mut greetings = Vec::<Greeting>::new();
        // Each greeting may tell of more addresses. A slow node gets a second chance, and so does
        // one that was greeted before this node had heard of a later lineage.
        for _ in 0..2 {
            let lineage = link.standing().lineage;
            greetings.retain(|it| it.standing.lineage == lineage);
            let mut asked = BTreeSet::from_iter(greetings.iter().map(|it| it.from.addr.clone()));
            loop {
                let next = &link.addresses() - &asked;
                if next.is_empty() {
                    break;
                }
                asked.extend(next.iter().cloned());
                greetings.extend(link.greet_anyone(next).await);
            }
        }
        greetings.retain(|greeting| greeting.cluster.as_ref() == link.cluster.get());
        greetings.insert(0, link.greeting());
        greetings
    }

    /// The findings of those of these nodes that answer. A log that is still being opened may be
    /// the newest, so it is waited for.
    pub(super) async fn inspect(&self, peers: BTreeSet<Peer>) -> Result<BTreeMap<NodeId, Finding>> {
        let deadline = Instant::now() + timeouts::RECOVERY_STEP;
        let inspect = |peer: Peer| async move {
            loop {
                let finding = timeout(timeouts::INSPECTION, self.call_peer(&peer, Inspect {}));
                let finding = finding.await.ok()?.ok()?;
                if !finding.is_opening || Instant::now() >= deadline {
                    return Some((peer.id, finding));
                }
                sleep(timeouts::INSPECTION_PAUSE).await;
            }
        };
        let findings = stream::iter(peers).map(inspect).buffer_unordered(INSPECTIONS_AT_ONCE);
        let findings: BTreeMap<_, _> = findings.filter_map(std::future::ready).collect().await;
        match findings.values().find(|finding| finding.is_opening) {
            Some(Finding { peer, .. }) => Err(error!(
                Unavailable,
                "the node at {} has not opened its copy of the catalog, and its log may say why; \
                 run this again, or stop that node to go on without its copy",
                peer.addr
            )),
            None => Ok(findings),
        }
    }
}
