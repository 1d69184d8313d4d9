//! Deciding which of several nodes' values for the same thing is right.
//!
//! Two nodes may be faulty at once, and may err alike. So a value is right once three nodes have
//! found it. No loss lowers that number, since any node can borrow a source and vote.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::NodeId;

use crate::wire::Suspects;

/// One more than the nodes that may be faulty at once.
pub const QUORUM: usize = 3;
/// Among this many nodes a quorum is sound.
const ENOUGH_NODES: usize = 2 * QUORUM - 1;

/// The outcome of a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision<T> {
    /// This value is taken to be right.
    Agreed(T),
    /// Another vote is needed.
    Pending,
    /// The votes differ, and no more will come.
    Tied,
}

/// The value that each node computed.
#[derive(Clone, Debug)]
pub struct Ballot<T> {
    votes: BTreeMap<NodeId, T>,
    /// The voters that are not under suspicion.
    sound: BTreeSet<NodeId>,
    quorum: usize,
}

impl<T: Copy + Eq> Ballot<T> {
    /// A vote that so many equal values win.
    pub fn new(quorum: usize) -> Self {
        Self { votes: BTreeMap::new(), sound: BTreeSet::new(), quorum }
    }

    pub fn cast(&mut self, voter: NodeId, value: T, suspects: &Suspects) {
        self.votes.insert(voter, value);
        if !suspects.contains_key(&voter) {
            self.sound.insert(voter);
        }
    }

    pub fn has_voted(&self, node: NodeId) -> bool {
        self.votes.contains_key(&node)
    }

    pub fn vote_of(&self, node: NodeId) -> Option<T> {
        self.votes.get(&node).copied()
    }

    pub fn voters(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.votes.keys().copied()
    }

    /// The nodes that voted for anything but `value`.
    pub fn dissenters(&self, value: T) -> BTreeSet<NodeId> {
        self.voters().filter(|&node| self.vote_of(node) != Some(value)).collect()
    }

    /// The value that has a quorum. A suspect may share its fault with a node that has not been
    /// caught yet, so sound nodes are outvoted only by more that are sound.
    pub fn winner(&self) -> Option<T> {
        self.votes.values().copied().find(|&value| {
            let against = self.sound.iter().filter(|node| self.votes[node] != value).count();
            self.count(value) >= self.quorum && (against == 0 || 2 * against < self.sound.len())
        })
    }

    /// The fewest further votes that could give it a winner. None are of use once there are enough.
    pub fn votes_wanted(&self) -> usize {
        let best = self.votes.values().map(|&value| self.count(value)).max().unwrap_or(0);
        let wanted = self.quorum.saturating_sub(best).max(1);
        wanted.min(ENOUGH_NODES.saturating_sub(self.sound.len()))
    }

    /// Whether any two votes differ.
    pub fn is_split(&self) -> bool {
        self.votes.values().any(|&value| self.count(value) < self.votes.len())
    }

    fn count(&self, value: T) -> usize {
        self.votes.values().filter(|&&vote| vote == value).count()
    }
}

#[cfg(test)]
mod tests {
    use halocline_catalog::Sanction;

    use super::*;

    /// Node `n` casts the `n`th letter, which is a capital if the node is a suspect.
    fn ballot(votes: &str) -> Ballot<char> {
        let mut ballot = Ballot::new(QUORUM);
        for (node, letter) in (0..).map(NodeId).zip(votes.chars()) {
            let suspect = letter.is_uppercase().then_some((node, Sanction::SetAside));
            ballot.cast(node, letter.to_ascii_lowercase(), &suspect.into_iter().collect());
        }
        ballot
    }

    #[test]
    fn only_three_equal_votes_win() {
        for votes in ["aaa", "baaa", "bbaaa", "bcaaa"] {
            assert_eq!(ballot(votes).winner(), Some('a'), "{votes}");
        }
        for votes in ["", "a", "aa", "ab", "baa", "bbaa", "Baa", "BBa", "AA"] {
            assert_eq!(ballot(votes).winner(), None, "{votes}");
        }
    }

    #[test]
    fn no_more_votes_are_wanted_than_could_settle_it() {
        let wanted = |votes| ballot(votes).votes_wanted();
        assert_eq!(["", "a", "ab", "aab", "aabb", "aabbc"].map(wanted), [3, 2, 2, 1, 1, 0]);
    }

    #[test]
    fn suspects_never_outvote_the_sound_nodes() {
        for votes in ["AAAb", "AAab", "Aaabb"] {
            assert_eq!(ballot(votes).winner(), None, "{votes}");
        }
        for votes in ["AAa", "BBaaa", "Aaab"] {
            assert_eq!(ballot(votes).winner(), Some('a'), "{votes}");
        }
    }
}
