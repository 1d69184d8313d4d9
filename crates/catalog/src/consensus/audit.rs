//! Finding a voter whose state differs from the others', as a faulty CPU or memory can make it.
//!
//! A voter asks the others whether they went through its own [`Mark`](crate::state::Mark). It does
//! so before it leads, before it tells anybody of a job or a name that it has changed, and now and
//! then. One that is outvoted gives up its copy of the catalog, and fetches it again.

use std::convert::Infallible;

use futures::{StreamExt, stream::FuturesUnordered};
use halocline_core::Peer;
use openraft::LogIdOptionExt;
use tokio::time::{Instant, sleep, timeout_at};

use super::Voter;
use crate::{
    raft::{generation_of, peer},
    timeouts,
    wire::{Refusal, Request, recovery::Compare},
};

impl Voter {
    /// Fails if this voter is outvoted, which also stops it. Voters that do not answer in time
    /// count for neither side, but it also fails if they leave it with no other voter's agreement.
    pub async fn audit(&self) -> Result<(), Refusal> {
        let (call, voters) = {
            let metadata = self.metadata();
            let (ids, nodes) = (metadata.membership.voter_ids(), metadata.membership.nodes());
            let ids = Vec::from_iter(ids);
            let voters = Vec::from_iter(nodes.filter(|(id, _)| ids.contains(id)).map(peer));
            (Compare { applied: metadata.applied, mark: metadata.state.mark() }, voters)
        };
        let request = Request::Recovery(call.into());
        let ask =
            async |voter: &Peer| self.link.send::<Option<bool>>(voter, &request).await.ok()?;
        let others = voters.iter().filter(|voter| voter.id != self.link.me.id);
        let mut answers: FuturesUnordered<_> = others.map(ask).collect();
        let (mut agreeing, mut differing, asked) = (1, 0, answers.len());
        let started = Instant::now();
        let deadline = |agreeing| {
            started + if agreeing > 1 { timeouts::VOTER_MESSAGE } else { timeouts::SLOW_LEADER }
        };
        while 2 * agreeing.max(differing) <= voters.len()
            && let Ok(Some(answer)) = timeout_at(deadline(agreeing), answers.next()).await
        {
            agreeing += usize::from(answer == Some(true));
            differing += usize::from(answer == Some(false));
        }
        if differing <= agreeing {
            let is_heard = agreeing > 1 || differing == asked;
            let unheard = || Refusal::retry("its leader cannot reach enough voters");
            return is_heard.then_some(()).ok_or_else(unheard);
        }
        tracing::error!(
            "this node's copy of the catalog differs from the other voters', and will be fetched \
             again; check this machine's CPU and memory"
        );
        self.link.outvoted.notify_waiters();
        Err(Refusal::retry("its leader's copy of the catalog is wrong"))
    }

    pub(super) async fn audit_periodically(&self) -> Infallible {
        loop {
            sleep(timeouts::VOTER_KEEPALIVE).await;
            self.audit().await.ok();
        }
    }

    /// Whether this voter's state agrees with another's, if it can tell.
    pub async fn compare(&self, call: &Compare) -> Option<bool> {
        let applied =
            call.applied.filter(|it| generation_of(it.leader_id.term) == self.generation)?;
        let wait = self.raft.wait(Some(timeouts::VOTER_MESSAGE));
        wait.metrics(|now| now.last_applied.next_index() > applied.index, "audit").await.ok()?;
        self.metadata().state.agrees_with(call.mark)
    }
}
