//! Which nodes the leader has heard from. None of this is in the log.
//!
//! Silence is counted in ticks, and the leader ticks only while it is running and has a quorum.
//! So its own stall or isolation is never blamed on the others.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use halocline_core::NodeId;

use crate::link::{beat_interval, wire::Beat};

pub(super) const TICK: Duration = Duration::from_millis(250);

/// How long a node may be silent before it is taken for down.
pub(super) fn patience(nodes: usize) -> Duration {
    Duration::from_millis(1500).max(3 * beat_interval(nodes))
}

#[derive(Clone, Copy, Default)]
pub(super) struct Pulse {
    /// Its last heartbeat to this leader.
    pub beat: Option<Beat>,
    pub silence: Duration,
    /// How long since it was last taking part in consensus.
    pub absence: Duration,
}

#[derive(Default)]
pub(super) struct Liveness {
    pulses: BTreeMap<NodeId, Pulse>,
    silent: BTreeSet<NodeId>,
}

impl Liveness {
    /// Starts from what the last leader said.
    pub fn new(silent: BTreeSet<NodeId>) -> Self {
        Self { silent, ..Self::default() }
    }

    pub fn hear(&mut self, node: NodeId, beat: Beat) {
        if beat.deaf {
            return;
        }
        let pulse = self.pulses.entry(node).or_default();
        (pulse.beat, pulse.silence) = (Some(beat), Duration::ZERO);
        if beat.seated {
            pulse.absence = Duration::ZERO;
        }
        self.silent.remove(&node);
    }

    /// Gives a node that has just been offered a seat its time to take it.
    pub fn expect(&mut self, node: NodeId) {
        self.pulses.entry(node).or_default().absence = Duration::ZERO;
    }

    /// Lets a tick pass for these nodes, and forgets all others.
    pub fn tick(&mut self, nodes: &BTreeSet<NodeId>) {
        self.pulses.retain(|node, _| nodes.contains(node));
        self.silent.retain(|node| nodes.contains(node));
        for &node in nodes {
            let pulse = self.pulses.entry(node).or_default();
            pulse.silence += TICK;
            pulse.absence += TICK;
            if pulse.silence > patience(nodes.len()) {
                self.silent.insert(node);
            }
        }
    }

    pub fn pulse(&self, node: NodeId) -> Pulse {
        self.pulses.get(&node).copied().unwrap_or_default()
    }

    pub fn silent(&self) -> &BTreeSet<NodeId> {
        &self.silent
    }

    /// The last heartbeat of a node that this leader has itself heard from lately.
    pub fn live(&self, node: NodeId) -> Option<Beat> {
        self.pulse(node).beat.filter(|_| !self.silent.contains(&node))
    }
}
