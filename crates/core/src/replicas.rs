//! The nodes that store one shard, and choosing among them.

use crate::{NodeId, Peer};

/// The nodes that store one shard.
///
/// Its *members* are the copies that the shard is meant to have. While a member is being replaced,
/// other nodes may have the shard too: the one that is still copying it, and those that have left.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaSet {
    /// The members come first.
    nodes: Vec<Peer>,
    members: usize,
}

/// The order in which to ask the members of a [`ReplicaSet`] for something that each could give.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Choice {
    turn: u64,
    first: Option<NodeId>,
}

impl Choice {
    /// Starts at the member that this number picks. All callers with the same number ask the same
    /// member, so it works once for all of them, and different numbers spread the work.
    pub fn turn(turn: u64) -> Self {
        Self { turn, first: None }
    }

    /// The same, but this node comes first if it is in the set.
    pub fn with_first(self, node: NodeId) -> Self {
        Self { first: Some(node), ..self }
    }
}

impl ReplicaSet {
    /// The set whose members are the first `copies` of these nodes.
    pub fn new(nodes: Vec<Peer>, copies: u32) -> Self {
        Self { members: nodes.len().min(copies as usize), nodes }
    }

    /// The set of just these members.
    pub fn of_members(nodes: Vec<Peer>) -> Self {
        Self { members: nodes.len(), nodes }
    }

    /// Its members.
    pub fn members(&self) -> &[Peer] {
        &self.nodes[..self.members]
    }

    /// Every node that may have the shard, starting with the members.
    pub fn all(&self) -> &[Peer] {
        &self.nodes
    }

    /// Every node that may have the shard, in the order in which to ask them.
    pub fn choose(&self, choice: Choice) -> Vec<Peer> {
        let mut nodes = self.nodes.clone();
        let members = &mut nodes[..self.members];
        if !members.is_empty() {
            members.rotate_left((choice.turn % members.len() as u64) as usize);
        }
        nodes.sort_by_key(|peer| Some(peer.id) != choice.first);
        nodes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn order(choice: Choice) -> Vec<u64> {
        let nodes = (0..5).map(|id| Peer { id: NodeId(id), addr: format!("n{id}:1") });
        let chosen = ReplicaSet::new(nodes.collect(), 3).choose(choice);
        chosen.iter().map(|peer| peer.id.0).collect()
    }

    #[test]
    fn members_take_turns_and_the_others_come_last() {
        assert_eq!(order(Choice::turn(0)), [0, 1, 2, 3, 4]);
        assert_eq!(order(Choice::turn(5)), [2, 0, 1, 3, 4]);
        assert_eq!(order(Choice::turn(1).with_first(NodeId(3))), [3, 1, 2, 0, 4]);
    }
}
