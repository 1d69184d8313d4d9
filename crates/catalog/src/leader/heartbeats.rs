//! Heartbeats, from the leader's side. The leader tells each node when to send its next heartbeat,
//! and greets the nodes whose heartbeats are late.
//!
//! A job finds out for itself that a replica is silent, so most nodes can send heartbeats slowly.
//! The leader must act quickly only when a voter or a coordinator is lost, so only those nodes send
//! them often.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use halocline_core::NodeId;
use openraft::{ReadPolicy, async_runtime::WatchReceiver};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use super::service::Service;
use crate::{
    DesiredState,
    consensus::Metadata,
    raft::peer,
    timeouts,
    wire::{Heartbeat, HeartbeatReply, Refusal},
};

const RETIRED_AT_ONCE: usize = 32;

impl Service {
    pub async fn answer_heartbeat(
        &self,
        node: NodeId,
        heartbeat: Heartbeat,
    ) -> Result<HeartbeatReply, Refusal> {
        let is_first = self.liveness.lock().live(node).is_none();
        self.liveness.lock().hear(node, &heartbeat, self.link.config.dead_after);
        self.hear_date(node, heartbeat.date_ms);
        // The reply is only a hint, so a recent confirmation that this node leads is enough.
        if self.leased.lock().elapsed() > timeouts::LEADERSHIP_TRUSTED {
            self.confirm(ReadPolicy::LeaseRead).await?;
        }
        let metadata = self.voter.metadata();
        let (directives, nodes) = (metadata.state.directives(node), self.liveness.lock().count());
        let pause = if metadata.membership.get_node(&node.0).is_some() {
            timeouts::FASTEST_HEARTBEAT
        } else if directives.as_ref().is_some_and(|directives| !directives.jobs.is_empty()) {
            coordinator_interval(&metadata, nodes)
        } else if is_first {
            // A random first pause spreads out the heartbeats of nodes that joined at the same
            // time.
            let draw = self.link.platform.host.random() % 1000;
            timeouts::FASTEST_HEARTBEAT
                + (timeouts::heartbeat_interval(nodes) - timeouts::FASTEST_HEARTBEAT) * draw as u32
                    / 1000
        } else {
            timeouts::heartbeat_interval(nodes)
        };
        // Waking up costs the leader more than answering does, so heartbeats are timed to arrive in
        // batches, on ticks.
        let past_tick_ms = (self.clock_ms() + timeouts::ms(pause)) % timeouts::ms(timeouts::TICK);
        let pause = pause - Duration::from_millis(past_tick_ms);
        self.liveness.lock().allow(node, pause);
        Ok(HeartbeatReply {
            directives,
            established: self.is_open(&metadata),
            has_all_voters: self.is_established(&metadata),
            roster: self.roster(&metadata.state, heartbeat.roster_stamp),
            seats: metadata.membership.nodes().map(peer).collect(),
            position: metadata.applied,
            pause,
            has_quick_jobs: metadata.state.has_quick_jobs(self.link.platform.host.now_ms()),
        })
    }

    /// Whether a node that has missed another's roll call is lost. A call that gets no answer proves
    /// nothing, since a link may be broken or a disk busy. The node's next heartbeat then decides.
    pub async fn finds_lost(&self, node: NodeId) -> bool {
        let heard = || {
            let liveness = self.liveness.lock();
            (!liveness.silent().contains(&node)).then(|| liveness.health(node).heartbeats)
        };
        let member = || {
            let state = &self.voter.metadata().state;
            state.incarnation(node).map(|_| state.peer(node))
        };
        let Some((before, peer)) = heard().zip(member()) else { return true };
        if let Ok(Some(is_present)) = self.link.call_roll(&peer).await {
            return !is_present;
        }
        // A leader that has stepped down counts no silence.
        let deadline = Instant::now() + timeouts::REQUEST;
        while heard() == Some(before) && member().is_some() && Instant::now() < deadline {
            sleep(timeouts::RAFT_POLL).await;
        }
        heard() <= Some(before)
    }

    /// Counts silence, and greets the nodes whose heartbeats are wanted. A greeting also tells a
    /// node of the new leader, and lets a node that has lost its disk find the cluster again.
    pub async fn watch_heartbeats(&self) {
        let (mut greetings, mut newest_job, mut stamp) = (JoinSet::new(), None, 0);
        loop {
            while greetings.try_join_next().is_some() {}
            {
                let (metadata, mut liveness) = (self.voter.metadata(), self.liveness.lock());
                let state = &metadata.state;
                if std::mem::replace(&mut stamp, state.roster_stamp()) != stamp {
                    liveness.enrol(&state.active_nodes().map(|(id, _)| id).collect());
                }
                // Most jobs end within a tick, so only the coordinators of older jobs are asked for
                // faster heartbeats.
                let lasting = state.coordinated().filter(|(job, _)| Some(job.id) <= newest_job);
                let pause = coordinator_interval(&metadata, liveness.count());
                let mut wanted: BTreeMap<_, _> =
                    lasting.filter_map(|(_, driver)| Some((driver?, pause))).collect();
                wanted.extend(
                    metadata
                        .membership
                        .nodes()
                        .map(|(&id, _)| (NodeId(id), timeouts::FASTEST_HEARTBEAT)),
                );
                // Relays come first too, since their nodes learn of a new leader from them.
                for relay in self.link.relays_of(self.link.me.id) {
                    wanted
                        .entry(relay.id)
                        .or_insert(timeouts::heartbeat_interval(liveness.count()));
                }
                newest_job = state.jobs().next().map(|job| job.id);
                for node in liveness.calls(&wanted) {
                    if state.incarnation(node).is_some() {
                        let (link, member) = (self.link.clone(), state.peer(node));
                        greetings.spawn(async move { drop(link.greet_member(member).await) });
                    }
                }
            }
            sleep(timeouts::TICK).await;
            if self.confirm(ReadPolicy::LeaseRead).await.is_ok() {
                *self.leased.lock() = Instant::now();
                self.tick();
            }
        }
    }

    /// A leader that cannot serve, or hears too few voters, may itself be the cause of a silence.
    fn tick(&self) {
        let metrics = self.voter.raft.metrics().borrow_watched().clone();
        let (metadata, mut liveness) = (self.voter.metadata(), self.liveness.lock());
        let voters: Vec<_> = metadata.membership.voter_ids().map(NodeId).collect();
        let heard = voters.iter().filter(|&&id| liveness.hears(id)).count();
        liveness.tick(2 * heard > voters.len() && self.voter.trouble.borrow().is_none());
        let others = metrics.replication.into_iter().flatten();
        let others = others.filter(|(id, _)| *id != self.link.me.id.0);
        let matched = others.map(|(id, last)| (NodeId(id), last.map(|it| it.index))).collect();
        liveness.note_logs(&matched, metadata.applied.map(|it| it.index));
    }

    /// Greets the addresses of retired nodes, in case one has come back empty.
    pub async fn greet_retired_nodes(&self) {
        loop {
            let mut retired: Vec<_> = {
                let state = &self.voter.metadata().state;
                let retired = state
                    .nodes()
                    .filter(|(_, node)| node.retired && node.desired_state == DesiredState::Stay)
                    .filter(|&(id, _)| !state.is_left_out_of_restore(id));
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

fn coordinator_interval(metadata: &Metadata, nodes: usize) -> Duration {
    timeouts::heartbeat_interval(metadata.state.running_count().min(nodes))
}
