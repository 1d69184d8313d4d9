//! Deciding which of several nodes' values for the same thing is right.
//!
//! Two nodes may be faulty at once, and may err alike. So a value is right once three nodes have
//! found it. No loss lowers that number, since any node can borrow a source and vote.
//!
//! A faulty machine may come back under another id, with an empty disk or an old one, and at any
//! address. So votes add up only if their nodes were all running at one moment ([`Presence`]).

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::NodeId;

use crate::wire::{Presence, Suspects};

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

/// The value that each node computed. It is the only thing that counts votes.
#[derive(Clone, Debug)]
pub struct Ballot<T> {
    votes: BTreeMap<NodeId, Cast<T>>,
    quorum: usize,
}

#[derive(Clone, Debug)]
struct Cast<T> {
    value: T,
    /// One for each of the node's processes that has found the value.
    presences: Vec<Presence>,
    /// Whether the node is not under suspicion.
    is_sound: bool,
}

impl<T> Cast<T> {
    fn covers(&self, stamp: u64) -> bool {
        self.presences.iter().any(|it| it.covers(stamp))
    }
}

impl<T: Copy + Eq> Ballot<T> {
    /// A vote that so many equal values win.
    pub fn new(quorum: usize) -> Self {
        Self { votes: BTreeMap::new(), quorum }
    }

    /// Takes a node's vote, with the presence that came in the same message.
    pub fn cast(&mut self, node: NodeId, presence: Presence, value: T, suspects: &Suspects) {
        let new = || Cast { value, presences: Vec::new(), is_sound: !suspects.contains_key(&node) };
        let cast = self.votes.entry(node).or_insert_with(new);
        if cast.value != value {
            *cast = new();
        }
        if !cast.presences.iter_mut().any(|it| it.extend(presence)) {
            cast.presences.push(presence);
        }
    }

    /// Takes in later news of the nodes' processes, so that their votes count beside a newcomer's.
    pub fn extend(&mut self, news: impl Fn(NodeId) -> Presence) {
        for (&node, cast) in &mut self.votes {
            let news = news(node);
            cast.presences.iter_mut().for_each(|it| _ = it.extend(news));
        }
    }

    pub fn has_voted(&self, node: NodeId) -> bool {
        self.votes.contains_key(&node)
    }

    /// Whether this very process of a node has voted.
    pub fn has_voted_in(&self, node: NodeId, process: Presence) -> bool {
        self.votes.get(&node).is_some_and(|it| it.covers(process.since()))
    }

    /// Whether a node's vote counts beside that of the last node to have started.
    pub fn is_current(&self, node: NodeId) -> bool {
        self.votes.get(&node).is_some_and(|it| it.covers(self.latest_start()))
    }

    /// The roster's stamp when the last of the nodes started.
    pub fn latest_start(&self) -> u64 {
        self.starts().max().unwrap_or(0)
    }

    pub fn vote_of(&self, node: NodeId) -> Option<T> {
        self.votes.get(&node).map(|it| it.value)
    }

    /// The ids that have voted, of which several may be one machine's.
    pub fn nodes(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.votes.keys().copied()
    }

    /// The nodes that voted for anything but `value`.
    pub fn dissenters(&self, value: T) -> BTreeSet<NodeId> {
        self.nodes().filter(|&node| self.vote_of(node) != Some(value)).collect()
    }

    /// The value that has a quorum. A suspect may share its fault with a node that has not been
    /// caught yet, so sound nodes are outvoted only by more that are sound.
    pub fn winner(&self) -> Option<T> {
        self.values().find(|&value| {
            let sound = |agrees| self.machines(|it| it.is_sound && (it.value == value) == agrees);
            self.count(value) >= self.quorum && (sound(false) == 0 || sound(false) < sound(true))
        })
    }

    /// The fewest further votes that could give it a winner. None are of use once there are enough.
    pub fn votes_wanted(&self) -> usize {
        let best = self.values().map(|value| self.count(value)).max().unwrap_or(0);
        let wanted = self.quorum.saturating_sub(best).max(1);
        wanted.min(ENOUGH_NODES.saturating_sub(self.machines(|it| it.is_sound)))
    }

    /// Whether any two votes differ.
    pub fn is_split(&self) -> bool {
        self.values().zip(self.values().skip(1)).any(|(a, b)| a != b)
    }

    fn values(&self) -> impl Iterator<Item = T> {
        self.votes.values().map(|it| it.value)
    }

    fn starts(&self) -> impl Iterator<Item = u64> {
        self.votes.values().flat_map(|it| &it.presences).map(|it| it.since())
    }

    fn count(&self, value: T) -> usize {
        self.machines(|it| it.value == value)
    }

    /// The most of some votes whose nodes all ran at one moment, and so on different machines.
    fn machines(&self, is_counted: impl Fn(&Cast<T>) -> bool) -> usize {
        let at =
            |stamp| self.votes.values().filter(|it| is_counted(it) && it.covers(stamp)).count();
        self.starts().map(at).max().unwrap_or(0)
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
            let value = letter.to_ascii_lowercase();
            ballot.cast(node, Presence::new(1, 1), value, &suspect.into_iter().collect());
        }
        ballot
    }

    /// Equal votes, each with its node's id and the stamps between which its process ran.
    fn ballot_of(nodes: &[(u64, u64, u64)]) -> Ballot<()> {
        let mut ballot = Ballot::new(QUORUM);
        for &(id, since, until) in nodes {
            ballot.cast(NodeId(id), Presence::new(since, until), (), &Suspects::new());
        }
        ballot
    }

    #[test]
    fn votes_add_up_only_if_their_nodes_ran_at_one_moment() {
        let emptied = [(0, 1, 9), (1, 2, 5), (2, 6, 9)];
        let emptied_often = [(0, 1, 9), (1, 2, 2), (2, 3, 3), (3, 4, 4), (4, 5, 5), (5, 6, 9)];
        let put_back = [(0, 1, 9), (1, 2, 3), (2, 4, 5), (1, 6, 9)];
        for nodes in [&emptied[..], &emptied_often, &put_back] {
            assert_eq!((ballot_of(nodes).winner(), ballot_of(nodes).votes_wanted()), (None, 1));
        }
        let lost_later = [(0, 1, 9), (1, 2, 6), (2, 6, 9)];
        let restarted_later = [(0, 1, 3), (1, 2, 3), (2, 3, 3), (0, 4, 4)];
        let replaced = [(0, 1, 9), (1, 2, 5), (2, 6, 9), (3, 7, 9)];
        for nodes in [&lost_later[..], &restarted_later, &replaced] {
            assert_eq!(ballot_of(nodes).winner(), Some(()), "{nodes:?}");
        }
    }

    #[test]
    fn only_news_of_the_process_that_voted_extends_its_vote() {
        for (since, winner) in [(2, Some(())), (7, None)] {
            let mut ballot = ballot_of(&[(0, 1, 9), (1, 2, 5), (2, 6, 9)]);
            ballot.extend(|_| Presence::new(since, 9));
            assert_eq!(ballot.winner(), winner);
        }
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
