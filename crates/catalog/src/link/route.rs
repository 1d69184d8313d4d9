//! Finding the leader. However many requests are waiting, only one task searches for it.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use halocline_core::NodeId;
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep},
};

use super::Link;
use crate::{raft::generation_of, timeouts, wire::Leader};

const MOST_GREETINGS: usize = 64;
/// In a larger cluster, each node asks only some of the voters who leads. If all asked every voter,
/// the load would disturb the election.
const CROWD: usize = 64;
const VOTERS_ASKED_IN_A_CROWD: usize = 2;

impl Link {
    pub fn leader(&self) -> Option<Leader> {
        self.leader.borrow().clone()
    }

    pub fn leaders(&self) -> watch::Receiver<Option<Leader>> {
        self.leader.subscribe()
    }

    /// Notes a leader, unless a newer one or a later generation is known.
    pub fn follow(&self, leader: Leader) {
        let generation = generation_of(leader.term);
        self.hear_generation(generation);
        self.leader.send_if_modified(|known| {
            let newer = generation == self.generation()
                && known.as_ref().is_none_or(|known| leader > *known);
            if newer {
                let deposed =
                    known.as_ref().map(|it| it.peer.id).filter(|&id| id != leader.peer.id);
                *self.deposed.lock() = deposed.map(|id| (id, Instant::now()));
                *known = Some(leader);
                self.proxy.send_replace(None);
            }
            newer
        });
    }

    /// The leader that has just been replaced, most likely because it fell silent.
    pub fn deposed(&self) -> Option<NodeId> {
        self.deposed.lock().filter(|(_, at)| at.elapsed() < timeouts::REQUEST).map(|(id, _)| id)
    }

    pub fn retry_pause(&self) -> Duration {
        timeouts::retry_pause(self.nodes())
    }

    /// Asks other nodes who leads, and looks for a proxy, whenever a request has failed or is slow.
    pub async fn search_for_leader(self: Arc<Self>) {
        let (mut greetings, mut search) = (JoinSet::new(), JoinSet::new());
        loop {
            self.search_wanted.notified().await;
            while greetings.try_join_next().is_some() {}
            for addr in self.contacts().into_iter().take(MOST_GREETINGS - greetings.len()) {
                let link = self.clone();
                greetings.spawn(async move { drop(link.greet(addr).await) });
            }
            search.try_join_next();
            if search.is_empty() {
                search.spawn(self.clone().keep_proxy());
            }
            sleep(self.retry_pause()).await;
        }
    }

    /// The addresses at which to ask who leads. They are the voters', and also one seed's and one
    /// other node's in case all the voters have been replaced.
    pub fn contacts(&self) -> BTreeSet<String> {
        let is_one_of_a_crowd = self.nodes() > CROWD && !*self.seated.borrow();
        let memory = self.memory.lock();
        let any = |count: usize| self.platform.host.random() as usize % count.max(1);
        let seed = self.config.seeds.get(any(self.config.seeds.len()));
        let other = memory.addresses.iter().nth(any(memory.addresses.len()));
        let mut voters: Vec<_> = memory.voters.iter().collect();
        if is_one_of_a_crowd {
            voters.sort_by_cached_key(|_| self.platform.host.random());
            voters.truncate(VOTERS_ASKED_IN_A_CROWD);
        }
        let all = voters.into_iter().chain(seed).chain(other);
        all.filter(|addr| **addr != self.me.addr).cloned().collect()
    }
}
