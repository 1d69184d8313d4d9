//! Deciding which of several nodes' values for the same thing is right.

use std::collections::{BTreeMap, BTreeSet};

use halocline_catalog::Sanction;
use halocline_core::NodeId;

/// The nodes that are under suspicion.
pub type Suspects = BTreeMap<NodeId, Sanction>;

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
pub struct Ballot<T>(BTreeMap<NodeId, T>);

impl<T> Default for Ballot<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Copy + Eq> Ballot<T> {
    pub fn cast(&mut self, voter: NodeId, value: T) {
        self.0.insert(voter, value);
    }

    pub fn has_voted(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    pub fn voters(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }

    /// The nodes that voted for anything but `value`.
    pub fn dissenters(&self, value: T) -> BTreeSet<NodeId> {
        self.0.iter().filter(|(_, vote)| **vote != value).map(|(&node, _)| node).collect()
    }

    /// Two equal votes win, if they are a majority. `expects_more` says whether another may come.
    ///
    /// Suspects may share a fault, so they cannot outvote a sound node by themselves. One vote is
    /// enough only when every other voter is down or set aside, which already makes two faults.
    pub fn decide(&self, suspects: &Suspects, expects_more: bool) -> Decision<T> {
        let is_sound = |node: &NodeId| !suspects.contains_key(node);
        let may_hear_sound_node = expects_more || self.0.keys().any(is_sound);
        for &value in self.0.values() {
            let backers =
                || self.0.iter().filter(|(_, vote)| **vote == value).map(|(node, _)| node);
            let is_majority = backers().count() >= 2 && 2 * backers().count() > self.0.len();
            if is_majority && (backers().any(is_sound) || !may_hear_sound_node) {
                return Decision::Agreed(value);
            }
        }
        if expects_more {
            return Decision::Pending;
        }
        let is_set_aside = |node: &NodeId| suspects.get(node) == Some(&Sanction::SetAside);
        let counted: Vec<_> = self.0.iter().filter(|(node, _)| !is_set_aside(node)).collect();
        match counted[..] {
            [(node, &value)] if is_sound(node) && self.0.len() <= 2 => Decision::Agreed(value),
            _ if self.0.len() <= 1 => Decision::Pending,
            _ => Decision::Tied,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Decision::*, *};

    /// Node `n` casts the `n`th letter. Nodes 0 and 1 have these sanctions.
    fn decide(votes: &str, sanctions: &[Sanction], expects_more: bool) -> Decision<char> {
        let mut ballot = Ballot::default();
        (0..).map(NodeId).zip(votes.chars()).for_each(|(node, vote)| ballot.cast(node, vote));
        ballot.decide(&(0..).map(NodeId).zip(sanctions.iter().copied()).collect(), expects_more)
    }

    #[test]
    fn two_equal_votes_win_without_waiting_for_a_third() {
        assert_eq!(decide("aa", &[], true), Agreed('a'));
        assert_eq!(decide("baa", &[], false), Agreed('a'));
        assert_eq!(decide("ab", &[], true), Pending);
    }

    #[test]
    fn one_vote_wins_only_if_no_other_can_come() {
        assert_eq!(decide("a", &[], true), Pending);
        assert_eq!(decide("a", &[], false), Agreed('a'));
        assert_eq!(decide("a", &[Sanction::Watched], false), Pending);
        assert_eq!(decide("", &[], false), Pending);
    }

    #[test]
    fn votes_with_no_majority_are_tied_unless_one_of_two_is_set_aside() {
        assert_eq!(decide("ab", &[], false), Tied);
        assert_eq!(decide("abc", &[], false), Tied);
        assert_eq!(decide("aabb", &[], false), Tied);
        assert_eq!(decide("ab", &[Sanction::Watched], false), Tied);
        assert_eq!(decide("ab", &[Sanction::SetAside], false), Agreed('b'));
    }

    #[test]
    fn suspects_cannot_outvote_a_sound_node_by_themselves() {
        let both = [Sanction::SetAside; 2];
        assert_eq!(decide("aa", &both, true), Pending);
        assert_eq!(decide("aa", &both, false), Agreed('a'));
        assert_eq!(decide("aab", &both, false), Tied);
        assert_eq!(decide("aba", &both, false), Agreed('a'));
    }
}
