//! The leader's work: answering at its [`Desk`], and looking after nodes, jobs and voters.

mod dates;
mod desk;
mod health;
mod liveness;
mod parting;
mod reads;
mod regroup;
mod roll_call;
mod steward;
mod voters;

use std::sync::Arc;

use bytes::Bytes;
use desk::Desk;
use halocline_core::Peer;
use openraft::ReadPolicy;
use parking_lot::Mutex;
use tokio::{select, time::sleep};

use crate::{
    consensus::{Seat, Voter},
    link::Link,
    timeouts,
    view::Members,
    wire::{Errand, Leader, Refusal},
};

/// Has a desk for as long as this node leads.
#[derive(Default)]
pub(crate) struct Office {
    desk: Mutex<Option<Arc<Desk>>>,
}

impl Office {
    pub async fn handle(&self, from: Peer, errand: Errand) -> Result<Bytes, Refusal> {
        let desk = self.desk.lock().clone();
        desk.ok_or_else(|| Refusal::retry("it is electing a leader"))?.handle(from, errand).await
    }

    /// Asks another voter to lead. False if this node does not lead, or has no heir.
    pub async fn abdicate(&self) -> bool {
        let Some(desk) = self.desk.lock().clone() else { return false };
        desk.abdicate().await
    }

    pub async fn run(&self, link: &Arc<Link>, seat: &Seat, members: &Members) {
        link.cluster.wait().await;
        loop {
            let voter = seat.taken().await;
            let wait = voter.raft.wait(None);
            let Ok(elected) = wait.metrics(|now| now.state.is_leader(), "election").await else {
                drop(voter);
                sleep(2 * timeouts::RAFT_POLL).await;
                continue;
            };
            select! {
                biased;
                _ = wait.metrics(|now| !now.state.is_leader() || now.vote != elected.vote, "defeat") => {}
                () = self.lead(link, voter, elected.current_term, members) => {}
            }
            *self.desk.lock() = None;
        }
    }

    async fn lead(&self, link: &Arc<Link>, voter: Arc<Voter>, term: u64, members: &Members) {
        // The desk's clock carries on from the state's, so all earlier entries must be applied.
        while voter.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_err() {
            sleep(timeouts::RAFT_POLL).await;
        }
        tracing::info!(term, "leading the catalog");
        let desk = Arc::new(Desk::new(link.clone(), voter, members.silent()));
        *self.desk.lock() = Some(desk.clone());
        link.follow(Leader { term, peer: link.me.clone() });
        tokio::join!(biased; desk.keep_time(), desk.call_back(), desk.steward(), desk.keep_voters());
    }
}
