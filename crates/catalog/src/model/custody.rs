//! Which nodes a new version may rest on. A coordinator calls a shard finished by this rule, and the
//! catalog's leader applies it again to the commit.

use std::collections::BTreeSet;

use halocline_core::NodeId;

use crate::{Member, Racks};

/// The rule for the copies of one shard, or for the places of one stripe.
#[derive(Clone, Debug)]
pub struct Custody {
    admitted: BTreeSet<NodeId>,
    racks: Racks,
}

impl Custody {
    /// Copies share a rack or a host only as far as they must, since some nodes take no data, or
    /// have proved `unable` to.
    pub fn of_copies(members: &[Member], copies: usize, unable: &BTreeSet<NodeId>) -> Self {
        let able = members.iter().filter(|it| it.takes_data() && !unable.contains(&it.peer.id));
        let tightest = Racks::for_voters(able.map(|it| (it.peer.id, it)), copies);
        Self::new(members, Racks::for_members(members, copies).no_tighter_than(&tightest))
    }

    /// A stripe's limits never give way, since its shards can have copies instead.
    pub fn of_stripes(members: &[Member], copies: usize) -> Self {
        Self::new(members, Racks::for_members(members, copies).for_stripes())
    }

    fn new(members: &[Member], racks: Racks) -> Self {
        let admitted = members.iter().filter(|it| it.alive && !it.reserved);
        Self { admitted: admitted.map(|it| it.peer.id).collect(), racks }
    }

    /// Whether a node's copies count. The leader must hear it, which shows that its disk works, and
    /// it must not be reserved for a stop.
    pub fn admits(&self, node: NodeId) -> bool {
        self.admitted.contains(&node)
    }

    /// Whether there are any racks or hosts to keep copies apart in.
    pub fn keeps_apart(&self) -> bool {
        !self.racks.is_empty()
    }

    /// Whether two nodes have one rack or one host.
    pub fn are_together(&self, a: NodeId, b: NodeId) -> bool {
        self.racks.are_together(a, b)
    }

    /// Whether a node adds to the protection that some others give.
    pub fn adds(&self, node: NodeId, others: &[NodeId]) -> bool {
        self.admits(node) && !self.racks.crowds(node, others.iter().copied())
    }

    /// As many of some nodes as count together, preferring the first.
    pub fn select(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<NodeId> {
        let mut selected = Vec::new();
        for node in nodes {
            if self.adds(node, &selected) {
                selected.push(node);
            }
        }
        selected
    }
}
