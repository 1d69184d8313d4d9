//! Catching up after a restart, when the disk may have been rolled back to an older state.
//!
//! Raft assumes that a voter never forgets a vote or an entry, and a voter cannot tell whether it
//! has. So it starts behind a closed gate, and first gets a term and a *floor* from the other
//! voters. The floor is a position at or after everything that the voter may have acknowledged.
//! From then on it votes as if its log reached the floor.
//!
//! - **With a leader**, the floor is an entry that the leader commits for the purpose. A quorum of
//!   other voters holds that entry, so a campaign that counted a forgotten vote can no longer win.
//! - **Without a leader**, the voter needs answers from all the voters, or from a majority after
//!   [`timeouts::RESTART_GRACE`]. They move to a much later term, so that no election or append
//!   that counted a forgotten promise can finish. The floor is the end of the newest of their logs.
//!   If any node has seen a later commit than that, the voter waits, and logs the reason.
//!
//! A voter whose log is blank knows that it has forgotten everything. It counts as silent, and takes
//! its floor only from a leader. So does one whose log has yet to reach its generation.

use std::collections::BTreeMap;

use futures::future::join_all;
use halocline_core::{NodeId, Peer, Result, ensure};
use tokio::time::{Instant, sleep, timeout};

use super::{Voter, survey::Survey};
use crate::{
    config::VOTERS,
    raft::{Position, TERM_LEAP, Vote},
    timeouts,
    wire::{Message, Report, Request},
};

impl Voter {
    /// Returns once this node's own log holds all that it can ever have acknowledged.
    pub(super) async fn catch_up(&self) {
        self.link.cluster.wait().await;
        let started = Instant::now();
        while !self.gate.is_reached_by(self.log.last()) {
            match self.find_floor(started).await {
                Ok(floor) => {
                    self.link.clear_trouble();
                    self.gate.open(floor);
                    let wait = self.raft.wait(Some(timeouts::CATCH_UP));
                    wait.metrics(|_| self.log.last() >= floor, "the floor").await.ok();
                }
                Err(trouble) => {
                    let late = started.elapsed() > timeouts::RESTART_GRACE / 2;
                    if late {
                        self.link.report(trouble);
                    }
                    sleep(if late { 5 * timeouts::RESTART_PAUSE } else { timeouts::RESTART_PAUSE })
                        .await;
                }
            }
        }
    }

    async fn find_floor(&self, started: Instant) -> Result<Option<Position>> {
        let own = self.membership().voter_ids().count();
        // Such a cluster promises to survive no fault, so there is none to guard against.
        if self.link.config.copies == 1 && (1..VOTERS).contains(&own) && !self.is_behind() {
            return Ok(None);
        }
        let known = self.link.leader();
        if known.is_some()
            && let Ok(barrier) = self.link.barrier(2 * timeouts::VOTER_MESSAGE).await
        {
            self.take_up(Vote { leader_id: barrier.leader_id, committed: false }).await?;
            return Ok(Some(barrier));
        }
        let (survey, _) =
            tokio::join!(biased; self.survey(), self.link.greet_all(self.link.contacts()));
        ensure!(self.link.leader() == known, Unavailable, "the catalog has a new leader");
        self.floor_without_leader(survey, started.elapsed() >= timeouts::RESTART_GRACE).await
    }

    pub(super) fn check_has_log(&self) -> Result<()> {
        ensure!(
            !self.log.is_blank() && !self.is_behind(),
            Unavailable,
            "the catalog has no leader, and this node has no log of it; check that its voters are \
             up, or if most have lost their logs, see `halocline recover --help`"
        );
        Ok(())
    }

    async fn floor_without_leader(
        &self,
        mut first: Survey,
        grace_is_over: bool,
    ) -> Result<Option<Position>> {
        let (link, me) = (&self.link, self.link.me.id);
        self.check_has_log()?;
        first.check(me, grace_is_over)?;
        let mut greetings = link.greet_all(link.addresses()).await;
        greetings.push(link.greeting());
        greetings
            .retain(|greeting| greeting.cluster.is_none_or(|its| Some(&its) == link.cluster.get()));
        // The voters may have changed since any log that has been seen so far.
        let seated = greetings.iter().filter(|greeting| greeting.seated);
        self.widen(&mut first, seated.map(|greeting| greeting.from.clone()).collect()).await;
        first.check(me, grace_is_over)?;
        first.check_against(&greetings, &link.config, grace_is_over)?;

        // An old disk may have been restarted from before, and must not go through the same terms again.
        let leap = TERM_LEAP + link.platform.host.random() % TERM_LEAP;
        let term = first.reports.values().map(|report| report.term).max().unwrap_or(0) + leap;
        let mut others = first.voters();
        others.retain(|voter| voter.id != me && first.reports.contains_key(&voter.id));
        // The followers of a live leader refuse the new term. This node takes it up last, so that
        // in that case it has disturbed nobody.
        let mut second =
            Survey { reports: self.reports(&others, Some(term)).await, ..Survey::default() };
        ensure!(
            second.reports.len() == others.len(),
            Unavailable,
            "the catalog's voters are electing a leader"
        );
        second.reports.insert(me, self.report(Some(term)).await?);
        second.check(me, grace_is_over)?;
        Ok(first.last().max(second.last()))
    }

    async fn survey(&self) -> Survey {
        let (mut survey, me) = (Survey::default(), self.link.me.id);
        survey.asked.insert(me);
        survey.reports.extend(self.report(None).await.map(|own| (me, own)));
        let caller = self.caller.lock().clone();
        self.widen(&mut survey, caller.into_iter().collect()).await;
        survey
    }

    /// Asks these nodes, and the voters that the newest log names, until all have been asked.
    async fn widen(&self, survey: &mut Survey, mut next: Vec<Peer>) {
        loop {
            next.extend(survey.voters());
            next.retain(|node| survey.asked.insert(node.id));
            if next.is_empty() {
                return;
            }
            survey.reports.extend(self.reports(&next, None).await);
        }
    }

    async fn reports(&self, voters: &[Peer], fence: Option<u64>) -> BTreeMap<NodeId, Report> {
        let request = Request::Voter(Message::Survey { fence });
        let reports = voters.iter().map(|voter| async {
            let report =
                timeout(2 * timeouts::VOTER_MESSAGE, self.link.send(voter, &request)).await;
            Some((voter.id, report.ok()?.ok()?))
        });
        join_all(reports).await.into_iter().flatten().collect()
    }
}
