//! Which nodes the leader has heard from. None of this is in the log.
//!
//! Silence is counted in ticks, and the leader ticks only while it is running and has a quorum.
//! So its own stall or isolation is never blamed on the others.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use halocline_core::NodeId;

use crate::{timeouts, wire::Beat};

/// Each call may cost a handshake, and so may the heartbeat that it brings.
const CALLS_A_TICK: usize = 32;

#[derive(Clone, Copy, Default)]
pub(super) struct Pulse {
    /// Its last heartbeat to this leader.
    pub beat: Option<Beat>,
    pub silence: Duration,
    /// How long since it was last taking part in consensus.
    pub absence: Duration,
    /// The silence that it has been allowed, if this leader has told it.
    allowed: Option<Duration>,
    /// The tick at which it was last called.
    called: Option<u32>,
}

pub(super) struct Liveness {
    pulses: BTreeMap<NodeId, Pulse>,
    silent: BTreeSet<NodeId>,
    ticks: u32,
}

impl Liveness {
    /// Starts from what the last leader said. Its own silence began with the wait for an election.
    pub fn new(silent: BTreeSet<NodeId>, predecessor: Option<NodeId>) -> Self {
        let missed = Pulse { silence: timeouts::ELECTION_WAIT, ..Pulse::default() };
        let pulses = predecessor.map(|node| (node, missed)).into_iter().collect();
        Self { pulses, silent, ticks: 0 }
    }

    pub fn hear(&mut self, node: NodeId, beat: Beat) {
        if beat.parting && self.pulses.contains_key(&node) {
            self.silent.insert(node);
        }
        if beat.deaf || beat.parting {
            return;
        }
        let pulse = self.pulses.entry(node).or_default();
        (pulse.beat, pulse.silence) = (Some(beat), Duration::ZERO);
        if beat.seated {
            pulse.absence = Duration::ZERO;
        }
        self.silent.remove(&node);
    }

    /// Notes when a node's next heartbeat is due.
    pub fn allow(&mut self, node: NodeId, pause: Duration) {
        self.pulses.entry(node).and_modify(|pulse| pulse.allowed = Some(pause));
    }

    /// Gives a node that has just been offered a seat its time to take it.
    pub fn expect(&mut self, node: NodeId) {
        self.pulses.entry(node).or_default().absence = Duration::ZERO;
    }

    /// Follows a change in the list of nodes.
    pub fn enrol(&mut self, nodes: &BTreeSet<NodeId>) {
        self.pulses.retain(|node, _| nodes.contains(node));
        self.silent.retain(|node| nodes.contains(node));
        for &node in nodes {
            self.pulses.entry(node).or_default();
        }
    }

    pub fn tick(&mut self) {
        let (usual, grace) =
            (timeouts::heartbeat_interval(self.count()), timeouts::grace(self.count()));
        self.ticks += 1;
        for (&node, pulse) in &mut self.pulses {
            pulse.silence += timeouts::TICK;
            pulse.absence += timeouts::TICK;
            if pulse.silence > pulse.allowed.unwrap_or(usual) + grace {
                self.silent.insert(node);
            }
        }
    }

    /// Chooses the nodes to ask for a heartbeat now: those that are late or have never been heard,
    /// and those that would pause for longer than is now `wanted` of them.
    pub fn calls(&mut self, wanted: &BTreeMap<NodeId, Duration>) -> Vec<NodeId> {
        let (usual, now) = (timeouts::heartbeat_interval(self.count()), self.ticks);
        let deadline =
            |node: &NodeId, pulse: &Pulse| wanted.get(node).map(|&pause| pulse.silence + pause);
        let is_due = |(node, pulse): &(&NodeId, &Pulse)| {
            let (is_silent, allowed) = (self.silent.contains(node), pulse.allowed.unwrap_or(usual));
            let rest = (4 * timeouts::TICK).max(if is_silent { usual } else { Duration::ZERO });
            let is_missed =
                is_silent || pulse.beat.is_none() || pulse.silence > allowed + timeouts::TICK;
            pulse.called.is_none_or(|then| (now - then) * timeouts::TICK >= rest)
                && (is_missed || deadline(node, pulse).is_some_and(|sooner| sooner < allowed))
        };
        let mut due: Vec<_> = self.pulses.iter().filter(is_due).collect();
        due.sort_by_key(|(node, pulse)| (Reverse(wanted.contains_key(node)), pulse.called));
        let due: Vec<_> = due.into_iter().take(CALLS_A_TICK).map(|(&node, _)| node).collect();
        for node in &due {
            let pulse = self.pulses.get_mut(node).expect("it was just found");
            pulse.called = Some(now);
            if let Some(sooner) = deadline(node, pulse) {
                pulse.allowed = Some(sooner.min(pulse.allowed.unwrap_or(usual)));
            }
        }
        due
    }

    /// The number of nodes, heard or not.
    pub fn count(&self) -> usize {
        self.pulses.len()
    }

    pub fn pulse(&self, node: NodeId) -> Pulse {
        self.pulses.get(&node).copied().unwrap_or_default()
    }

    pub fn silent(&self) -> &BTreeSet<NodeId> {
        &self.silent
    }

    /// Whether this leader has neither heard from a node nor yet missed it.
    pub fn is_unknown(&self, node: NodeId) -> bool {
        self.pulse(node).beat.is_none() && !self.silent.contains(&node)
    }

    /// The last heartbeat of a node that this leader has itself heard from lately.
    pub fn live(&self, node: NodeId) -> Option<Beat> {
        self.pulse(node).beat.filter(|_| !self.silent.contains(&node))
    }
}
