//! Keeping copies, and voters, in different racks.
//!
//! A node with no rack counts as a rack of its own, so a cluster without racks is never crowded.

use std::collections::BTreeMap;

use halocline_core::{NodeId, Stripe};

use crate::Member;

/// Copies are kept apart only while that gives no node more than this many fair shares. Otherwise
/// the first machine of a third rack would get a copy of everything.
const MOST_SHARES: usize = 2;

/// Which rack each node is in, and how many of one set of nodes may share a rack.
#[derive(Clone, Debug, Default)]
pub struct Racks<N = NodeId> {
    numbers: BTreeMap<N, usize>,
    limit: usize,
}

impl Racks {
    /// The racks of all the members, with the limit of those that stay, by which moves are planned.
    pub fn for_members(members: &[Member], copies: usize) -> Self {
        let of = |with_draining: bool| {
            let nodes = members.iter().filter(|it| with_draining || !it.draining);
            Self::for_replicas(nodes.map(|it| (it.peer.id, it.rack.as_deref())), copies)
        };
        of(true).with_limit_of(&of(false))
    }

    pub(crate) fn with_limit_of(self, other: &Self) -> Self {
        Self { limit: other.limit, ..self }
    }
}

impl<N: Copy + Ord> Racks<N> {
    /// The tightest limit that these nodes allow for the `copies` replicas of a replica set.
    pub fn for_replicas<'a>(
        nodes: impl IntoIterator<Item = (N, Option<&'a str>)>,
        copies: usize,
    ) -> Self {
        Self::new(nodes, copies, MOST_SHARES * copies)
    }

    /// The tightest limit that these nodes allow for so many voters.
    pub(crate) fn for_voters<'a>(
        nodes: impl IntoIterator<Item = (N, Option<&'a str>)>,
        voters: usize,
    ) -> Self {
        Self::new(nodes, voters, usize::MAX)
    }

    /// Finds the limit for sets of `size` nodes. If there were as many sets as nodes, no node may
    /// have to be in more than `places` of them.
    fn new<'a>(
        nodes: impl IntoIterator<Item = (N, Option<&'a str>)>,
        size: usize,
        places: usize,
    ) -> Self {
        let (mut racks, mut loose) = (BTreeMap::<_, Vec<N>>::new(), 0);
        for (node, rack) in nodes {
            match rack {
                Some(rack) => racks.entry(rack).or_default().push(node),
                None => loose += 1,
            }
        }
        let count = loose + racks.values().map(Vec::len).sum::<usize>();
        let each = places.min(count);
        let is_enough = |&limit: &usize| {
            let room = racks.values().map(|nodes| (nodes.len() * each).min(limit * count));
            room.sum::<usize>() + loose * each >= size * count
        };
        let limit = (1..size).find(is_enough).unwrap_or(size);
        let numbered = racks.into_values().zip(0..);
        let numbers = numbered.flat_map(|(nodes, at)| nodes.into_iter().map(move |it| (it, at)));
        Self { numbers: numbers.collect(), limit }
    }

    /// Whether no node has a rack.
    pub fn is_empty(&self) -> bool {
        self.numbers.is_empty()
    }

    /// Whether two nodes have one rack.
    pub fn are_together(&self, a: N, b: N) -> bool {
        self.numbers.get(&a).is_some_and(|rack| self.numbers.get(&b) == Some(rack))
    }

    /// Whether `node` is one too many for its rack, beside the others of a set.
    pub fn crowds(&self, node: N, set: impl IntoIterator<Item = N>) -> bool {
        self.crowds_set(false, node, set)
    }

    /// The same racks, with the limit for the places of a stripe: as many as it can lose.
    #[must_use]
    pub fn for_stripes(self) -> Self {
        Self { limit: Stripe::PARITIES, ..self }
    }

    /// As [`crowds`](Self::crowds), for copies or for the places of a stripe.
    pub(crate) fn crowds_set(
        &self,
        is_striped: bool,
        node: N,
        set: impl IntoIterator<Item = N>,
    ) -> bool {
        let limit = if is_striped { Stripe::PARITIES } else { self.limit };
        self.numbers.get(&node).is_some_and(|rack| {
            let is_mate = |other: &N| *other != node && self.numbers.get(other) == Some(rack);
            set.into_iter().filter(is_mate).count() >= limit
        })
    }

    /// Takes from a set, last first, the nodes that are too many for their racks.
    pub fn thin(&self, set: &mut Vec<N>) -> Vec<N> {
        let mut surplus = Vec::new();
        while let Some(at) = set.iter().rposition(|&node| self.crowds(node, set.iter().copied())) {
            surplus.push(set.remove(at));
        }
        surplus
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a node's rack, and a dot has none.
    fn nodes(racks: &str) -> impl Iterator<Item = (usize, Option<&str>)> {
        (0..racks.len()).map(|at| (at, Some(&racks[at..=at]).filter(|&rack| rack != ".")))
    }

    #[test]
    fn the_limit_is_the_tightest_that_overloads_nobody() {
        let cases = [
            (".....", 1, 1),
            ("aaaaa", 3, 5),
            ("aaabb", 2, 3),
            ("aabbc", 1, 2),
            ("aaabc", 1, 3),
            ("aaaabbbbc", 2, 2),
            ("aaaabbbbcc", 1, 2),
            ("aaaaaaaaab", 3, 4),
            ("aaaa..", 1, 3),
            ("aabbccddee", 1, 1),
        ];
        for (racks, replicas, voters) in cases {
            assert_eq!(Racks::for_replicas(nodes(racks), 3).limit, replicas, "{racks}");
            assert_eq!(Racks::for_voters(nodes(racks), 5).limit, voters, "{racks}");
        }
    }

    #[test]
    fn thinning_keeps_the_first_of_each_rack() {
        let (racks, mut set) = (Racks::for_replicas(nodes("aabbcc.."), 3), vec![1, 6, 0, 7, 2]);
        assert_eq!((racks.thin(&mut set), set), (vec![0], vec![1, 6, 7, 2]));
    }
}
