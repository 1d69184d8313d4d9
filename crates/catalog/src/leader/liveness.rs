//! The leader's failure detector, which records the heartbeats that it has had. None of this is in
//! the log.
//!
//! Silence is counted in ticks, and the leader ticks only while it is running and has a quorum. So
//! when the leader itself stalls or is cut off, it does not blame the other nodes.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use halocline_core::NodeId;

use crate::{timeouts, wire::Heartbeat};

/// The most nodes that are greeted in one tick. Each greeting may cost a TLS handshake, and so may
/// the heartbeat that it prompts.
const GREETINGS_A_TICK: usize = 32;

#[derive(Clone, Copy, Default)]
pub(super) struct Health {
    /// Its last heartbeat to this leader.
    pub heartbeat: Option<Heartbeat>,
    pub silence: Duration,
    /// How long since it was last taking part in consensus.
    pub absence: Duration,
    /// The pause until its next heartbeat, if this leader has told it one.
    allowed: Option<Duration>,
    /// The tick at which the leader last greeted it to ask for a heartbeat.
    called: Option<u32>,
}

pub(super) struct Liveness {
    nodes: BTreeMap<NodeId, Health>,
    silent: BTreeSet<NodeId>,
    ticks: u32,
}

impl Liveness {
    /// Starts from the nodes that the previous leader found silent. That leader has itself been
    /// silent since before the election.
    pub fn new(silent: BTreeSet<NodeId>, predecessor: Option<NodeId>) -> Self {
        let missed = Health { silence: timeouts::ELECTION_WAIT, ..Health::default() };
        let nodes = predecessor.map(|node| (node, missed)).into_iter().collect();
        Self { nodes, silent, ticks: 0 }
    }

    pub fn hear(&mut self, node: NodeId, heartbeat: Heartbeat) {
        if heartbeat.shutdown && self.nodes.contains_key(&node) {
            self.silent.insert(node);
        }
        if heartbeat.gets_no_replies || heartbeat.shutdown {
            return;
        }
        let health = self.nodes.entry(node).or_default();
        (health.heartbeat, health.silence) = (Some(heartbeat), Duration::ZERO);
        if heartbeat.seated {
            health.absence = Duration::ZERO;
        }
        self.silent.remove(&node);
    }

    /// Notes when a node's next heartbeat is due.
    pub fn allow(&mut self, node: NodeId, pause: Duration) {
        self.nodes.entry(node).and_modify(|health| health.allowed = Some(pause));
    }

    /// Gives a node that has just been made a learner the full time to start taking part.
    pub fn expect(&mut self, node: NodeId) {
        self.nodes.entry(node).or_default().absence = Duration::ZERO;
    }

    /// Follows a change in the list of nodes.
    pub fn enrol(&mut self, nodes: &BTreeSet<NodeId>) {
        self.nodes.retain(|node, _| nodes.contains(node));
        self.silent.retain(|node| nodes.contains(node));
        for &node in nodes {
            self.nodes.entry(node).or_default();
        }
    }

    pub fn tick(&mut self) {
        let (usual, grace) =
            (timeouts::heartbeat_interval(self.count()), timeouts::grace(self.count()));
        self.ticks += 1;
        for (&node, health) in &mut self.nodes {
            health.silence += timeouts::TICK;
            health.absence += timeouts::TICK;
            if health.silence > health.allowed.unwrap_or(usual) + grace {
                self.silent.insert(node);
            }
        }
    }

    /// Chooses the nodes to ask for a heartbeat now. They are the nodes that are late or have never
    /// been heard, and those whose next heartbeat is further off than the pause that is now
    /// `wanted` of them.
    pub fn calls(&mut self, wanted: &BTreeMap<NodeId, Duration>) -> Vec<NodeId> {
        let (usual, now) = (timeouts::heartbeat_interval(self.count()), self.ticks);
        let deadline =
            |node: &NodeId, health: &Health| wanted.get(node).map(|&pause| health.silence + pause);
        let is_due = |(node, health): &(&NodeId, &Health)| {
            let (is_silent, allowed) =
                (self.silent.contains(node), health.allowed.unwrap_or(usual));
            let rest = (4 * timeouts::TICK).max(if is_silent { usual } else { Duration::ZERO });
            let is_missed = is_silent
                || health.heartbeat.is_none()
                || health.silence > allowed + timeouts::TICK;
            health.called.is_none_or(|then| (now - then) * timeouts::TICK >= rest)
                && (is_missed || deadline(node, health).is_some_and(|sooner| sooner < allowed))
        };
        let mut due: Vec<_> = self.nodes.iter().filter(is_due).collect();
        due.sort_by_key(|(node, health)| (Reverse(wanted.contains_key(node)), health.called));
        let due: Vec<_> = due.into_iter().take(GREETINGS_A_TICK).map(|(&node, _)| node).collect();
        for node in &due {
            let health = self.nodes.get_mut(node).expect("it was just found");
            health.called = Some(now);
            if let Some(sooner) = deadline(node, health) {
                health.allowed = Some(sooner.min(health.allowed.unwrap_or(usual)));
            }
        }
        due
    }

    /// The number of nodes, heard or not.
    pub fn count(&self) -> usize {
        self.nodes.len()
    }

    pub fn health(&self, node: NodeId) -> Health {
        self.nodes.get(&node).copied().unwrap_or_default()
    }

    pub fn silent(&self) -> &BTreeSet<NodeId> {
        &self.silent
    }

    /// Whether this leader has not heard from a node yet, and has not waited long enough to call it
    /// silent.
    pub fn is_unknown(&self, node: NodeId) -> bool {
        self.health(node).heartbeat.is_none() && !self.silent.contains(&node)
    }

    /// The last heartbeat of a node that this leader has itself heard from lately.
    pub fn live(&self, node: NodeId) -> Option<Heartbeat> {
        self.health(node).heartbeat.filter(|_| !self.silent.contains(&node))
    }
}
