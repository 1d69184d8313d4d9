//! Deciding which of several nodes' values for the same thing is right.
//!
//! Two nodes may be faulty at once, and may err alike. So a value is right once the nodes that found
//! it, and those that are known to be faulty, together number three.

use std::collections::{BTreeMap, BTreeSet};

use halocline_catalog::Sanction;
use halocline_core::NodeId;

use crate::wire::{Suspects, Vote};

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
pub struct Ballot<T>(BTreeMap<NodeId, (Vote<T>, Option<Sanction>)>);

impl<T> Default for Ballot<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Copy + Eq> Ballot<T> {
    pub fn cast(&mut self, voter: NodeId, vote: Vote<T>, suspects: &Suspects) {
        self.0.insert(voter, (vote, suspects.get(&voter).copied()));
    }

    pub fn holds(&self, voter: NodeId, vote: Vote<T>) -> bool {
        self.0.get(&voter).is_some_and(|(cast, _)| *cast == vote)
    }

    pub fn has_voted(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    pub fn vote_of(&self, node: NodeId) -> Option<T> {
        self.0.get(&node).map(|(vote, _)| vote.value)
    }

    pub fn voters(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.0.keys().copied()
    }

    /// The nodes that voted for anything but `value`.
    pub fn dissenters(&self, value: T) -> BTreeSet<NodeId> {
        self.voters().filter(|&node| self.vote_of(node) != Some(value)).collect()
    }

    /// The value that has a quorum, given that this many nodes which have not voted are `lost`.
    pub fn winner(&self, lost: usize) -> Option<T> {
        self.leader().filter(|&value| self.weight(value, lost) >= QUORUM)
    }

    /// Whether a value can have won only because some nodes counted as faulty.
    pub fn is_short(&self, value: T) -> bool {
        self.voters().len() - self.dissenters(value).len() < QUORUM
    }

    /// The fewest further votes that could give it a winner. None are of use once there are enough.
    pub fn votes_wanted(&self, lost: usize) -> usize {
        let best = self.0.values().map(|(vote, _)| self.weight(vote.value, lost)).max();
        let wanted = QUORUM.saturating_sub(best.unwrap_or(lost)).max(1);
        wanted.min(ENOUGH_NODES.saturating_sub(self.values(|it| it.is_none()).len()))
    }

    /// Decides a vote that has no winner, and will get no more votes from a cluster of this many
    /// `nodes`. One that has shrunk below five has had its losses, so a majority wins there.
    pub fn close(&self, lost: usize, nodes: usize) -> Decision<T> {
        let all = self.values(|_| true);
        let is_unanimous = all.iter().all(|value| *value == all[0]);
        match self.leader() {
            Some(value) if is_unanimous && all.len() + lost >= QUORUM => Decision::Agreed(value),
            Some(value) if nodes < ENOUGH_NODES && all.len() > 1 => Decision::Agreed(value),
            _ if is_unanimous => Decision::Pending,
            _ => Decision::Tied,
        }
    }

    /// A node's kept work may date from when it was one of two other faults. So the faults of today
    /// add weight only to votes that were worked out afresh.
    fn weight(&self, value: T, lost: usize) -> usize {
        let agreeing = || self.0.values().filter(|(vote, _)| vote.value == value);
        let fresh =
            agreeing().filter(|(vote, it)| it.is_none() && !vote.rests_on_kept_work).count();
        let faulty = lost + self.values(|sanction| sanction.is_some()).len();
        agreeing().count().max(if fresh > 0 { fresh + faulty } else { 0 })
    }

    /// The only value that may win. A suspect may share its fault with a node that has not been
    /// caught yet, so its vote never helps to outvote a sound node.
    fn leader(&self) -> Option<T> {
        let (sound, all) = (self.values(|sanction| sanction.is_none()), self.values(|_| true));
        let counted = self.values(|sanction| sanction != Some(Sanction::SetAside));
        majority(&sound).or(match (&sound[..], majority(&all)) {
            ([], value) => value,
            (&[own], Some(value)) if own == value => Some(own),
            (&[own], None) if counted.len() == 1 && all.len() <= 2 => Some(own),
            _ => None,
        })
    }

    /// The votes of the nodes with certain sanctions.
    fn values(&self, is_wanted: impl Fn(Option<Sanction>) -> bool) -> Vec<T> {
        self.0.values().filter(|(_, it)| is_wanted(*it)).map(|(vote, _)| vote.value).collect()
    }
}

/// The value that has at least two votes, and more than half of them.
fn majority<T: Copy + Eq>(votes: &[T]) -> Option<T> {
    let count = |value: &T| votes.iter().filter(|vote| *vote == value).count();
    votes.iter().copied().find(|value| count(value) >= 2 && 2 * count(value) > votes.len())
}

#[cfg(test)]
mod tests {
    use super::{Decision::*, *};

    /// Node `n` casts the `n`th letter, which is a capital if it rests on kept work. Nodes 0 and 1
    /// have these sanctions.
    fn ballot(votes: &str, sanctions: &[Sanction]) -> Ballot<char> {
        let (mut ballot, nodes) = (Ballot::default(), (0..).map(NodeId));
        let suspects = nodes.clone().zip(sanctions.iter().copied()).collect();
        for (node, letter) in nodes.zip(votes.chars()) {
            let value = letter.to_ascii_lowercase();
            ballot.cast(node, Vote { value, rests_on_kept_work: value != letter }, &suspects);
        }
        ballot
    }

    #[test]
    fn equal_votes_and_losses_together_must_reach_three() {
        for (votes, lost) in [("aaa", 0), ("aa", 1), ("a", 2), ("baa", 1), ("bbaaa", 0)] {
            assert_eq!(ballot(votes, &[]).winner(lost), Some('a'), "{votes}");
        }
        for (votes, lost) in [("", 3), ("a", 1), ("aa", 0), ("ab", 2), ("baa", 0), ("bbaa", 1)] {
            assert_eq!(ballot(votes, &[]).winner(lost), None, "{votes}");
        }
    }

    #[test]
    fn losses_add_no_weight_to_kept_work() {
        assert_eq!(ballot("AA", &[]).winner(1), None);
        assert_eq!(ballot("Aa", &[]).winner(1), None);
        assert_eq!(ballot("AAA", &[]).winner(0), Some('a'));
        assert_eq!(ballot("AAb", &[]).close(2, 5), Tied);
    }

    #[test]
    fn no_more_votes_are_wanted_than_could_settle_it() {
        let wanted = |votes| ballot(votes, &[]).votes_wanted(0);
        assert_eq!(["", "a", "ab", "aab", "aabb", "aabbc"].map(wanted), [3, 2, 2, 1, 1, 0]);
    }

    #[test]
    fn a_mere_majority_wins_only_in_a_cluster_that_has_shrunk() {
        assert_eq!([3, 5].map(|nodes| ballot("baa", &[]).close(0, nodes)), [Agreed('a'), Tied]);
        assert_eq!([3, 5].map(|nodes| ballot("aa", &[]).close(0, nodes)), [Agreed('a'), Pending]);
        assert_eq!(ballot("a", &[]).close(1, 3), Pending);
        for votes in ["ab", "abc", "aabb"] {
            assert_eq!(ballot(votes, &[]).close(1, 4), Tied);
        }
    }

    #[test]
    fn a_suspect_counts_as_a_fault_and_never_helps_to_outvote_a_sound_node() {
        let (watched, one) = ([Sanction::Watched], [Sanction::SetAside]);
        assert_eq!(ballot("a", &watched).close(2, 5), Pending);
        assert_eq!(ballot("ab", &watched).close(1, 5), Tied);
        assert_eq!(ballot("ab", &one).winner(1), Some('b'));
        assert_eq!(ballot("aa", &one).winner(0), None);
        assert_eq!(ballot("aab", &one).close(0, 3), Tied);
        assert_eq!(ballot("aabb", &one).winner(0), Some('b'));
        let both = [Sanction::SetAside; 2];
        assert_eq!(ballot("aa", &both).winner(1), None);
        assert_eq!(ballot("aa", &both).close(1, 5), Agreed('a'));
        assert_eq!(ballot("aab", &both).close(0, 3), Tied);
        assert_eq!(ballot("aba", &both).winner(0), Some('a'));
    }
}
