//! Deciding which of several nodes' values for the same thing is right.

use std::collections::{BTreeMap, BTreeSet};

use halocline_catalog::Sanction;
use halocline_core::NodeId;

use crate::wire::Suspects;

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

    pub fn vote_of(&self, node: NodeId) -> Option<T> {
        self.0.get(&node).copied()
    }

    pub fn voters(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }

    /// The nodes that voted for anything but `value`.
    pub fn dissenters(&self, value: T) -> BTreeSet<NodeId> {
        self.0.iter().filter(|(_, vote)| **vote != value).map(|(&node, _)| node).collect()
    }

    /// Decides the vote, if that is possible. `expects_more` says whether another vote may come.
    ///
    /// Two sound nodes win, if they are a majority of the sound ones. A suspect may share its fault
    /// with a node that has not been caught yet, so its vote never helps to outvote a sound node.
    pub fn decide(&self, suspects: &Suspects, expects_more: bool) -> Decision<T> {
        let votes = |wanted: &dyn Fn(Option<&Sanction>) -> bool| -> Vec<T> {
            let cast = self.0.iter().filter(|(node, _)| wanted(suspects.get(node)));
            cast.map(|(_, &value)| value).collect()
        };
        let sound = votes(&|sanction| sanction.is_none());
        if let Some(value) = majority(&sound) {
            return Decision::Agreed(value);
        }
        if expects_more {
            return Decision::Pending;
        }
        let (all, counted) = (votes(&|_| true), votes(&|it| it != Some(&Sanction::SetAside)));
        match (&sound[..], majority(&all)) {
            ([], Some(value)) => Decision::Agreed(value),
            (&[own], Some(value)) if own == value => Decision::Agreed(value),
            // Every other voter is down or set aside, which already makes two faults.
            (&[own], None) if counted.len() == 1 && all.len() <= 2 => Decision::Agreed(own),
            _ if all.len() <= 1 => Decision::Pending,
            _ => Decision::Tied,
        }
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
    fn a_suspect_never_helps_to_outvote_a_sound_node() {
        let one = [Sanction::SetAside];
        assert_eq!(decide("aa", &one, true), Pending);
        assert_eq!(decide("aab", &one, false), Tied);
        assert_eq!(decide("aabb", &one, false), Agreed('b'));
        let both = [Sanction::SetAside; 2];
        assert_eq!(decide("aa", &both, true), Pending);
        assert_eq!(decide("aa", &both, false), Agreed('a'));
        assert_eq!(decide("aab", &both, false), Tied);
        assert_eq!(decide("aba", &both, false), Agreed('a'));
    }
}
