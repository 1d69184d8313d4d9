//! Heartbeats, from the leader's side: setting each node's pace, and calling those that it misses.
//!
//! Jobs find silent keepers for themselves, so most nodes can beat slowly. Only the loss of a voter
//! or a coordinator needs the leader at once, and only those beat quickly.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use halocline_core::NodeId;
use openraft::ReadPolicy;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use super::desk::Desk;
use crate::{
    Course,
    consensus::Replica,
    raft::peer,
    timeouts,
    wire::{Beat, Orders, Refusal},
};

const RETIRED_AT_ONCE: usize = 32;

impl Desk {
    pub async fn answer_beat(&self, node: NodeId, beat: Beat) -> Result<Orders, Refusal> {
        let is_first = self.liveness.lock().live(node).is_none();
        self.liveness.lock().hear(node, beat);
        self.hear_date(node, beat.date_ms);
        // Orders are hints, so a recent lease is proof enough of leading.
        if self.leased.lock().elapsed() > timeouts::LEADERSHIP_TRUSTED {
            self.confirm(ReadPolicy::LeaseRead).await?;
        }
        let replica = self.voter.replica();
        let (duties, nodes) = (replica.state.duties(node), self.liveness.lock().count());
        let pause = if replica.membership.get_node(&node.0).is_some() {
            timeouts::FASTEST_HEARTBEAT
        } else if duties.as_ref().is_some_and(|duties| !duties.jobs.is_empty()) {
            coordinators_pause(&replica, nodes)
        } else if is_first {
            // Nodes that come together would otherwise beat together ever after.
            let draw = self.link.platform.host.random() % 1000;
            timeouts::FASTEST_HEARTBEAT
                + (timeouts::heartbeat_interval(nodes) - timeouts::FASTEST_HEARTBEAT) * draw as u32
                    / 1000
        } else {
            timeouts::heartbeat_interval(nodes)
        };
        // Waking costs more than answering, so heartbeats are made to come in bunches.
        let pause = pause
            - Duration::from_millis(
                (self.clock_ms() + timeouts::ms(pause)) % timeouts::ms(timeouts::TICK),
            );
        self.liveness.lock().allow(node, pause);
        Ok(Orders {
            duties,
            established: self.is_open(&replica),
            roster: self.roster(&replica.state, beat.roster_stamp),
            token_stamp: replica.state.token_stamp(),
            seats: replica.membership.nodes().map(peer).collect(),
            position: replica.applied,
            pause,
        })
    }

    /// Counts silence, and greets the nodes whose heartbeats are wanted. A greeting also tells of a
    /// new leader, and brings back an emptied node that has nobody to ask.
    pub async fn keep_time(&self) {
        let (mut greetings, mut newest_job, mut stamp) = (JoinSet::new(), None, 0);
        loop {
            while greetings.try_join_next().is_some() {}
            {
                let (replica, mut liveness) = (self.voter.replica(), self.liveness.lock());
                let state = &replica.state;
                if std::mem::replace(&mut stamp, state.roster_stamp()) != stamp {
                    liveness.enrol(&state.active_nodes().map(|(id, _)| id).collect());
                }
                // Most jobs end within a tick, and their coordinators are left in peace.
                let lasting = state.coordinated().filter(|(job, _)| Some(job.id) <= newest_job);
                let pause = coordinators_pause(&replica, liveness.count());
                let mut wanted: BTreeMap<_, _> =
                    lasting.filter_map(|(_, holder)| Some((holder?, pause))).collect();
                wanted.extend(
                    replica
                        .membership
                        .nodes()
                        .map(|(&id, _)| (NodeId(id), timeouts::FASTEST_HEARTBEAT)),
                );
                newest_job = state.jobs().next().map(|job| job.id);
                for node in liveness.calls(&wanted) {
                    if state.incarnation(node).is_some() {
                        let (link, addr) = (self.link.clone(), state.peer(node).addr);
                        greetings.spawn(async move { drop(link.greet(addr).await) });
                    }
                }
            }
            sleep(timeouts::TICK).await;
            if self.confirm(ReadPolicy::LeaseRead).await.is_ok() {
                *self.leased.lock() = Instant::now();
                self.liveness.lock().tick();
            }
        }
    }

    /// Greets the addresses of retired nodes, in case one has come back empty.
    pub async fn call_back(&self) {
        loop {
            let mut retired: Vec<_> = {
                let state = &self.voter.replica().state;
                let retired =
                    state.nodes().filter(|(_, node)| node.retired && node.course == Course::Stay);
                let mut unclaimed: BTreeSet<_> = retired.map(|(_, node)| &node.addr).collect();
                for (_, node) in state.active_nodes() {
                    unclaimed.remove(&node.addr);
                }
                unclaimed.into_iter().cloned().collect()
            };
            retired.sort_by_cached_key(|_| self.link.platform.host.random());
            self.link.greet_all(retired.into_iter().take(RETIRED_AT_ONCE).collect()).await;
            sleep(timeouts::GREET_RETIRED).await;
        }
    }
}

fn coordinators_pause(replica: &Replica, nodes: usize) -> Duration {
    timeouts::heartbeat_interval(replica.state.running_count().min(nodes))
}
