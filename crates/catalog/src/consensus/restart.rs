//! Catching up after a restart, when the disk may be an old copy of itself.
//!
//! Raft assumes that a voter never forgets a vote or an entry, and a voter cannot tell whether it
//! has. So it starts behind a closed gate, and first gets a term and a *floor* from the others.
//! It then votes as if its log reached the floor, which covers all that it may have acknowledged.
//!
//! - **With a leader**, the floor is an entry that the leader commits for the purpose. A quorum of
//!   others holds it, so a campaign that counted a forgotten vote can no longer win.
//! - **Without one**, it needs every voter, or after [`GRACE`] a majority. They move to a far later
//!   term, so nothing that counted a forgotten promise can finish, and the floor is the newest of
//!   their logs. If any node has seen a newer commit than that, the voter waits, and says why.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use halocline_core::{NodeId, Peer, Result, ensure, error};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::{Membership, Message, Position, Vote, Voter, network::MESSAGE_TIME, peer};
use crate::{
    config::VOTERS,
    link::wire::{Errand, Request},
};

/// How long to wait for silent voters before counting them as the faults.
const GRACE: Duration = Duration::from_secs(10);
/// How long to wait for the log to reach the floor. The floor is then chosen afresh, since the
/// only voter that had it may have gone.
const CATCH_UP_TIME: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(100);
/// Far more terms than a silent candidate can have used up unseen, given pre-votes.
const TERM_LEAP: u64 = 1 << 20;

/// A voter's answer to a survey.
#[derive(Serialize, Deserialize)]
pub(super) struct Report {
    pub term: u64,
    pub last: Option<Position>,
    pub membership: Membership,
}

/// The reports from one round, and the voters according to the newest log among them.
struct Survey {
    reports: BTreeMap<u64, Report>,
}

impl Survey {
    fn newest(&self) -> Option<&Report> {
        self.reports
            .values()
            .filter(|report| report.last.is_some())
            .max_by_key(|report| report.last)
    }

    fn voters(&self) -> Vec<Peer> {
        let membership = self.newest().map(|report| &report.membership);
        let voters = membership
            .map(|all| all.nodes().filter(|(id, _)| all.voter_ids().any(|voter| voter == **id)));
        voters.into_iter().flatten().map(peer).collect()
    }

    fn silent(&self) -> Vec<Peer> {
        self.voters().into_iter().filter(|voter| !self.reports.contains_key(&voter.id.0)).collect()
    }

    /// Refuses to go on without the silent voters, unless they have had their time and are few.
    fn check(&self, grace_is_over: bool) -> Result<()> {
        let mut sets =
            self.newest().into_iter().flat_map(|report| report.membership.get_joint_config());
        let has_quorum = sets.all(|set| {
            2 * set.iter().filter(|id| self.reports.contains_key(id)).count() > set.len()
        });
        let silent: Vec<_> = self.silent().into_iter().map(|voter| voter.addr).collect();
        ensure!(
            silent.is_empty() || grace_is_over && has_quorum,
            Unavailable,
            "the catalog is restarting, and waits for its voters at {}",
            silent.join(", ")
        );
        Ok(())
    }
}

impl Voter {
    /// Returns once this node's own log holds all that it can ever have acknowledged.
    pub(super) async fn catch_up(&self) {
        self.link.cluster.wait().await;
        let started = Instant::now();
        while !self.gate.is_reached_by(self.log.last()) {
            match self.find_floor(started).await {
                Ok(floor) => {
                    self.link.clear_trouble();
                    self.admit_from(floor).await;
                    let wait = self.raft.wait(Some(CATCH_UP_TIME));
                    wait.metrics(|_| self.log.last() >= floor, "the floor").await.ok();
                }
                Err(trouble) => {
                    let late = started.elapsed() > GRACE / 2;
                    if late {
                        self.link.report(trouble);
                    }
                    sleep(if late { 5 * PAUSE } else { PAUSE }).await;
                }
            }
        }
    }

    async fn find_floor(&self, started: Instant) -> Result<Option<Position>> {
        let own = self.membership().voter_ids().count();
        // Such a cluster promises to survive no fault, so there is none to guard against.
        if self.link.config.copies == 1 && (1..VOTERS).contains(&own) {
            return Ok(None);
        }
        let known = self.link.leader();
        if known.is_some()
            && let Ok(barrier) = self.link.ask::<Position>(Errand::Barrier, 2 * MESSAGE_TIME).await
        {
            self.take_up(Vote { leader_id: barrier.leader_id, committed: false }).await?;
            return Ok(Some(barrier));
        }
        let (survey, _) =
            tokio::join!(biased; self.survey(), self.link.greet_all(self.link.contacts()));
        ensure!(self.link.leader() == known, Unavailable, "the catalog has a new leader");
        self.floor_without_leader(survey, started.elapsed() >= GRACE).await
    }

    async fn floor_without_leader(
        &self,
        first: Survey,
        grace_is_over: bool,
    ) -> Result<Option<Position>> {
        let me = &self.link.me;
        let is_voter = first.voters().iter().any(|voter| voter.id == me.id);
        ensure!(is_voter, Unavailable, "the catalog has no leader; check that its voters are up");
        first.check(grace_is_over)?;
        let newest = first.newest().and_then(|report| report.last);
        self.consult_witnesses(&first).await?;

        let term = first.reports.values().map(|report| report.term).max().unwrap_or(0) + TERM_LEAP;
        let others = first
            .voters()
            .into_iter()
            .filter(|voter| voter.id != me.id && first.reports.contains_key(&voter.id.0));
        // Followers of a live leader refuse. This node goes last, so it then disturbs nobody.
        let mut second = Survey { reports: self.reports(others.collect(), Some(term)).await };
        let fenced = second.reports.len();
        second.reports.insert(me.id.0, self.report(None).await?);
        second.check(grace_is_over)?;
        ensure!(
            fenced + 1 >= first.voters().len() - first.silent().len(),
            Unavailable,
            "the catalog's voters are electing a leader"
        );
        self.report(Some(term)).await?;
        Ok(newest.max(second.newest().and_then(|report| report.last)))
    }

    /// Refuses to go on if some node remembers a commit that none of these voters holds.
    async fn consult_witnesses(&self, survey: &Survey) -> Result<()> {
        let mut witnesses = self.link.greet_all(self.link.addresses()).await;
        witnesses.push(self.link.greeting());
        witnesses.retain(|witness| {
            witness.cluster.as_ref() == self.link.cluster.get() || witness.seen.is_none()
        });
        let newest = survey.newest().and_then(|report| report.last);
        if let Some(witness) = witnesses.iter().find(|witness| witness.seen > newest) {
            return Err(error!(
                Unavailable,
                "the catalog has stopped: the node at {} has seen a newer one than any reachable \
                 voter holds; bring back the missing voters, or their newest disks",
                witness.from.addr
            ));
        }
        // A log from the founding names too few voters to vouch for it.
        let nodes: BTreeSet<NodeId> = witnesses.iter().map(|witness| witness.from.id).collect();
        let least = self.link.config.least_voters();
        ensure!(
            survey.voters().len().max(nodes.len()) >= least,
            Unavailable,
            "the cluster is being founded, and needs {least} nodes"
        );
        Ok(())
    }

    /// Asks the voters that this node knows of, and then any that their logs name.
    async fn survey(&self) -> Survey {
        let mut survey = Survey { reports: BTreeMap::new() };
        survey.reports.extend(self.report(None).await.map(|own| (self.link.me.id.0, own)));
        let mut asked = vec![self.link.me.id];
        loop {
            let mut next = survey.voters();
            next.extend(self.caller.lock().clone().filter(|caller| !next.contains(caller)));
            next.retain(|voter| !asked.contains(&voter.id));
            if next.is_empty() {
                return survey;
            }
            asked.extend(next.iter().map(|voter| voter.id));
            survey.reports.extend(self.reports(next, None).await);
        }
    }

    async fn reports(&self, voters: Vec<Peer>, fence: Option<u64>) -> BTreeMap<u64, Report> {
        let request = Request::Voter(Message::Survey { fence });
        let reports = voters.iter().map(|voter| async {
            let report = timeout(2 * MESSAGE_TIME, self.link.send(voter, &request)).await;
            Some((voter.id.0, report.ok()?.ok()?))
        });
        join_all(reports).await.into_iter().flatten().collect()
    }
}
