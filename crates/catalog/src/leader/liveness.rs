//! The leader's failure detector, which records the heartbeats that it has had. None of this is in
//! the log.
//!
//! Silence is counted in ticks, and the leader ticks only while it is running and has a quorum. So
//! when the leader itself stalls or is cut off, it does not blame the other nodes.
//!
//! A heartbeat counts only if its node can serve.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use halocline_core::NodeId;

use crate::{Trouble, timeouts, wire::Heartbeat};

/// The most nodes that are greeted in one tick. Each greeting may cost a TLS handshake, and so may
/// the heartbeat that it prompts.
const GREETINGS_A_TICK: usize = 32;

#[derive(Clone, Default)]
pub(super) struct Health {
    /// Its last heartbeat to this leader.
    pub heartbeat: Option<Heartbeat>,
    /// How many of its heartbeats have counted.
    pub heartbeats: u64,
    /// Whether it has said since then that it is about to stop.
    pub is_stopping: bool,
    pub silence: Duration,
    /// Its silence since it last ran steadily, less any that the leader may have been to blame for.
    pub lost: Duration,
    /// How long since it was last taking part in consensus.
    pub absence: Duration,
    /// How long its log has been short of `awaited`.
    pub lag: Duration,
    /// The index of the committed entry that its log is to reach next.
    awaited: Option<u64>,
    /// The pause until its next heartbeat, if this leader has told it one.
    allowed: Option<Duration>,
    /// The tick at which the leader last greeted it to ask for a heartbeat.
    called: Option<u32>,
}

pub(super) struct Liveness {
    nodes: BTreeMap<NodeId, Health>,
    silent: BTreeSet<NodeId>,
    /// The nodes that say that they cannot serve, each with the tick at which it last did.
    troubles: BTreeMap<NodeId, (Trouble, u32)>,
    ticks: u32,
}

impl Liveness {
    /// Starts from the nodes that the previous leader found silent, and goes on counting from what each
    /// had [`lost`](Health::lost). That leader has itself been silent since before the election.
    pub fn new(silent: BTreeMap<NodeId, Duration>, predecessor: Option<NodeId>) -> Self {
        let inherit = |(&node, &lost)| (node, Health { lost, ..Health::default() });
        let mut nodes = BTreeMap::from_iter(silent.iter().map(inherit));
        if let Some(node) = predecessor {
            nodes.entry(node).or_default().silence = timeouts::ELECTION_WAIT;
        }
        Self { nodes, silent: silent.into_keys().collect(), troubles: BTreeMap::new(), ticks: 0 }
    }

    pub fn hear(&mut self, node: NodeId, heartbeat: &Heartbeat, dead_after: Duration) {
        self.troubles.remove(&node);
        if let Some(trouble) = heartbeat.trouble {
            self.troubles.insert(node, (trouble, self.ticks));
            self.silent.insert(node);
            return;
        }
        if heartbeat.shutdown
            && let Some(health) = self.nodes.get_mut(&node)
        {
            health.is_stopping = true;
            self.silent.insert(node);
        }
        if heartbeat.gets_no_replies || heartbeat.shutdown {
            return;
        }
        let health = self.nodes.entry(node).or_default();
        if heartbeat.sound_for >= timeouts::STEADY.min(dead_after / 2) {
            health.lost = Duration::ZERO;
        } else if !self.silent.contains(&node) {
            health.lost = health.lost.saturating_sub(health.silence);
        }
        (health.heartbeat, health.silence) = (Some(heartbeat.clone()), Duration::ZERO);
        health.heartbeats += 1;
        health.is_stopping = false;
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

    /// Lets a tick pass. Unless the leader `is_sound`, it brings no node nearer to being replaced.
    pub fn tick(&mut self, is_sound: bool) {
        let (usual, grace) =
            (timeouts::heartbeat_interval(self.count()), timeouts::grace(self.count()));
        self.ticks += 1;
        self.troubles.retain(|_, (_, then)| (self.ticks - *then) * timeouts::TICK <= usual + grace);
        for (&node, health) in &mut self.nodes {
            health.silence += timeouts::TICK;
            if is_sound {
                health.lost += timeouts::TICK;
                health.absence += timeouts::TICK;
            }
            if health.silence > health.allowed.unwrap_or(usual) + grace {
                self.silent.insert(node);
            }
        }
    }

    /// Notes, once in each tick, how far the log of each voter and learner reaches.
    pub fn note_logs(&mut self, matched: &BTreeMap<NodeId, Option<u64>>, committed: Option<u64>) {
        for (node, health) in &mut self.nodes {
            if matched.get(node).is_some_and(|&index| index < health.awaited) {
                health.lag += timeouts::TICK;
            } else {
                (health.lag, health.awaited) = (Duration::ZERO, committed);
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
        self.nodes.get(&node).cloned().unwrap_or_default()
    }

    pub fn silent(&self) -> &BTreeSet<NodeId> {
        &self.silent
    }

    /// Each silent node, with what it has [`lost`](Health::lost).
    pub fn silences(&self) -> BTreeMap<NodeId, Duration> {
        let lost = |node| self.nodes.get(node).map_or(Duration::ZERO, |health| health.lost);
        self.silent.iter().map(|node| (*node, lost(node))).collect()
    }

    /// Whether a node has been silent for too long. What an earlier leader knew may be out of date, so the
    /// node must also have had time to be heard by this one.
    pub fn is_dead(&self, node: NodeId, dead_after: Duration) -> bool {
        let Health { lost, silence, heartbeat, .. } = self.health(node);
        let wait = 2 * (timeouts::heartbeat_interval(self.count()) + timeouts::grace(self.count()));
        lost >= dead_after && (heartbeat.is_some() || silence >= wait.min(dead_after))
    }

    /// Why a node that is running cannot serve.
    pub fn trouble(&self, node: NodeId) -> Option<Trouble> {
        self.troubles.get(&node).map(|&(trouble, _)| trouble)
    }

    /// Whether a node's heartbeats are arriving, even if they do not count.
    pub fn hears(&self, node: NodeId) -> bool {
        !self.silent.contains(&node) || self.troubles.contains_key(&node)
    }

    /// Whether a node is alive, takes part in consensus, and keeps up with the log.
    pub fn is_seated(&self, node: NodeId) -> bool {
        self.live(node).is_some_and(|heartbeat| heartbeat.seated)
            && self.health(node).lag <= timeouts::VOTER_LAG
    }

    /// Whether this leader has not heard from a node yet, and has not waited long enough to call it
    /// silent.
    pub fn is_unknown(&self, node: NodeId) -> bool {
        self.health(node).heartbeat.is_none() && !self.silent.contains(&node)
    }

    /// The last heartbeat of a node that this leader has itself heard from lately.
    pub fn live(&self, node: NodeId) -> Option<&Heartbeat> {
        self.nodes.get(&node)?.heartbeat.as_ref().filter(|_| !self.silent.contains(&node))
    }
}
