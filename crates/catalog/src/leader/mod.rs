//! The leader's work. Its [`Service`] answers requests, and its background loops look after nodes,
//! jobs, data and voters.

mod background;
mod dates;
mod door;
mod health;
mod heartbeats;
mod liveness;
mod margins;
mod reads;
mod repairs;
mod rounds;
mod seal;
mod service;
mod shutdown;
mod voters;

use std::sync::Arc;

use bytes::Bytes;
use halocline_core::Peer;
use openraft::ReadPolicy;
use parking_lot::Mutex;
use service::Service;
use tokio::{select, time::sleep};

use crate::{
    consensus::{Seat, Voter},
    link::Link,
    timeouts,
    view::Members,
    wire::{Leader, LeaderRequest, Refusal},
};

/// Runs a [`Service`] for as long as this node leads.
#[derive(Default)]
pub(crate) struct Leadership {
    service: Mutex<Option<Arc<Service>>>,
}

impl Leadership {
    pub async fn handle(
        &self,
        from: Peer,
        leader_request: LeaderRequest,
    ) -> Result<Bytes, Refusal> {
        let service = self.service.lock().clone();
        service
            .ok_or_else(|| Refusal::retry("it is electing a leader"))?
            .handle(from, leader_request)
            .await
    }

    /// Asks another voter to lead. Returns false if this node does not lead, or no voter can
    /// succeed it.
    pub async fn transfer_leadership(&self) -> bool {
        let Some(service) = self.service.lock().clone() else { return false };
        service.transfer_leadership().await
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
            *self.service.lock() = None;
        }
    }

    async fn lead(&self, link: &Arc<Link>, voter: Arc<Voter>, term: u64, members: &Members) {
        // The service's clock goes on from the state's, so all earlier entries must be applied
        // first.
        while voter.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_err()
            || voter.audit().await.is_err()
        {
            sleep(timeouts::RAFT_POLL).await;
        }
        tracing::info!(term, "leading the catalog");
        let service = Arc::new(Service::new(link.clone(), voter, members.silences()));
        *self.service.lock() = Some(service.clone());
        link.follow(Leader { term, peer: link.me.clone() });
        tokio::join!(biased; service.watch_heartbeats(), service.greet_retired_nodes(), service.run_background_loop(), service.keep_voters(), service.watch_for_room(), service.step_down_when_unfit(), service.watch_for_seal());
    }
}
