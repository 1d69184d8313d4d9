//! What a restarted voter hears from the others, and whether that is enough to go on.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{NodeId, Peer, Result, ensure, error};

use crate::{
    Config,
    raft::{Membership, Position, generation_of, peer},
    wire::{Greeting, Report},
};

/// One round of answers.
#[derive(Default)]
pub(super) struct Survey {
    pub asked: BTreeSet<NodeId>,
    pub reports: BTreeMap<NodeId, Report>,
}

impl Survey {
    /// The end of the newest log that a voter holds. A learner, or a leader that has just removed
    /// itself, may have a longer log. That does not count, because no commit relied on it and its
    /// node cannot be elected.
    pub fn last(&self) -> Option<Position> {
        self.voters().iter().filter_map(|voter| self.reports.get(&voter.id)?.last).max()
    }

    fn membership(&self) -> Option<&Membership> {
        self.reports.values().max_by_key(|report| report.last).map(|report| &report.membership)
    }

    /// The voters that the newest log names.
    pub fn voters(&self) -> Vec<Peer> {
        let Some(membership) = self.membership() else { return Vec::new() };
        let ids: BTreeSet<_> = membership.voter_ids().collect();
        membership.nodes().filter(|(id, _)| ids.contains(id)).map(peer).collect()
    }

    /// Fails if some voter is silent, unless the grace period is over and a majority has answered.
    pub fn check(&self, me: NodeId, grace_is_over: bool) -> Result<()> {
        let voters = self.voters();
        ensure!(
            voters.iter().any(|voter| voter.id == me),
            Unavailable,
            "the catalog has no leader; check that its voters are up"
        );
        let answered = |id: u64| self.reports.contains_key(&NodeId(id));
        let mut sets = self.membership().into_iter().flat_map(Membership::get_joint_config);
        let has_quorum =
            sets.all(|set| 2 * set.iter().filter(|&&id| answered(id)).count() > set.len());
        let silent = voters.into_iter().filter(|voter| !answered(voter.id.0));
        let silent: Vec<_> = silent.map(|voter| voter.addr).collect();
        ensure!(
            silent.is_empty() || grace_is_over && has_quorum,
            Unavailable,
            "the catalog is restarting, and waits for its voters at {}",
            silent.join(", ")
        );
        Ok(())
    }

    /// Refuses to go on if some node remembers a commit that none of these logs holds.
    pub fn check_against(
        &self,
        greetings: &[Greeting],
        config: &Config,
        grace_is_over: bool,
    ) -> Result<()> {
        if let Some(greeting) = greetings.iter().find(|greeting| greeting.seen > self.last()) {
            return Err(error!(
                Unavailable,
                "the catalog has stopped: the node at {} has seen a newer one than any reachable \
                 voter holds; bring back the missing voters, or their newest disks, or see \
                 `halocline recover --help`",
                greeting.from.addr
            ));
        }
        // A log may name too few voters for their majority to be trusted: two old disks can be
        // most of three, and know nothing of the five that came later.
        let least_voters = config.least_voters();
        if self.voters().len() >= least_voters {
            return Ok(());
        }
        let count = |counts: fn(&&Greeting) -> bool| {
            BTreeSet::from_iter(greetings.iter().filter(counts).map(|it| it.from.id)).len()
        };
        if self.last().is_some_and(|last| generation_of(last.leader_id.term) > 0) {
            // A voter that has taken part since it started has not been rolled back.
            let voters = self.voters();
            let is_unbroken = voters.iter().all(|voter| self.reports.contains_key(&voter.id))
                && greetings.iter().any(|it| it.registered && voters.contains(&it.from));
            let least = config.least_witnesses();
            ensure!(
                is_unbroken || grace_is_over && count(|it| it.cluster.is_some()) >= least,
                Unavailable,
                "the recovered catalog is restarting, and waits for {least} of its nodes, since \
                 fewer may have old disks; start every node that has its disk, or if the cluster \
                 has had no others since it was recovered, run `halocline recover` again"
            );
            return Ok(());
        }
        ensure!(
            grace_is_over && count(|_| true) >= least_voters,
            Unavailable,
            "the cluster is being founded, and needs {least_voters} nodes"
        );
        Ok(())
    }
}
