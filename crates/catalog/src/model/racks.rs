//! Keeping copies, and voters, in different racks and on different hosts.
//!
//! A node with no rack counts as a rack of its own. Nodes that advertise one host are on one machine.
//! Each level has the tightest limit that the nodes allow, so one machine is never crowded.

use std::collections::BTreeMap;

use halocline_core::{NodeId, Stripe};

use crate::Member;

/// Copies are kept apart only while that gives no node more than this many fair shares. Otherwise
/// the first machine of a third rack would get a copy of everything.
const MOST_SHARES: usize = 2;

/// A kind of thing whose failure takes several nodes.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Domain {
    Rack,
    Host,
}

/// Where a node stands. Without a rack, or a host, it is alone in one.
#[derive(Clone, Copy, Debug)]
pub struct Spot<'a> {
    rack: Option<&'a str>,
    host: Option<&'a str>,
}

impl<'a> Spot<'a> {
    /// That of the node which is in this rack, and advertises this `host:port`.
    pub fn new(rack: Option<&'a str>, addr: &'a str) -> Self {
        Self { rack, host: addr.rsplit_once(':').map(|(host, _)| host) }
    }

    pub(crate) fn name(self, domain: Domain) -> Option<&'a str> {
        match domain {
            Domain::Rack => self.rack,
            Domain::Host => self.host,
        }
    }
}

impl<'a> From<Option<&'a str>> for Spot<'a> {
    fn from(rack: Option<&'a str>) -> Self {
        Self { rack, host: None }
    }
}

impl<'a> From<&'a Member> for Spot<'a> {
    fn from(member: &'a Member) -> Self {
        Self::new(member.rack.as_deref(), &member.peer.addr)
    }
}

/// Which rack and host each node is in, and how many of one set of nodes may share either.
#[derive(Clone, Debug, Default)]
pub struct Racks<N = NodeId> {
    racks: Level<N>,
    /// This has only the hosts of several nodes, and none if all nodes are on one.
    hosts: Level<N>,
}

#[derive(Clone, Debug, Default)]
struct Level<N> {
    numbers: BTreeMap<N, usize>,
    limit: usize,
}

impl<N: Copy + Ord> Level<N> {
    fn new(groups: impl Iterator<Item = Vec<N>>, limit: usize) -> Self {
        let numbered = groups.zip(0..);
        let numbers = numbered.flat_map(|(nodes, at)| nodes.into_iter().map(move |it| (it, at)));
        Self { numbers: numbers.collect(), limit }
    }

    fn are_together(&self, a: N, b: N) -> bool {
        self.numbers.get(&a).is_some_and(|group| self.numbers.get(&b) == Some(group))
    }
}

impl Racks {
    /// The racks of all the members, with the limit of those that stay, by which moves are planned.
    pub fn for_members(members: &[Member], copies: usize) -> Self {
        let of = |with_draining: bool| {
            let nodes = members.iter().filter(|it| with_draining || !it.draining);
            Self::for_replicas(nodes.map(|it| (it.peer.id, it)), copies)
        };
        of(true).with_limit_of(&of(false))
    }

    pub(crate) fn no_tighter_than(mut self, other: &Self) -> Self {
        self.racks.limit = self.racks.limit.max(other.racks.limit);
        self.hosts.limit = self.hosts.limit.max(other.hosts.limit);
        self
    }

    pub(crate) fn with_limit_of(mut self, other: &Self) -> Self {
        (self.racks.limit, self.hosts.limit) = (other.racks.limit, other.hosts.limit);
        self
    }
}

impl<N: Copy + Ord> Racks<N> {
    /// The tightest limits that these nodes allow for the `copies` replicas of a replica set.
    pub fn for_replicas<'a>(
        nodes: impl IntoIterator<Item = (N, impl Into<Spot<'a>>)>,
        copies: usize,
    ) -> Self {
        Self::new(nodes, copies, MOST_SHARES * copies)
    }

    /// The tightest limits that these nodes allow for so many voters.
    pub(crate) fn for_voters<'a>(
        nodes: impl IntoIterator<Item = (N, impl Into<Spot<'a>>)>,
        voters: usize,
    ) -> Self {
        Self::new(nodes, voters, usize::MAX)
    }

    /// Finds the limits for sets of `size` nodes, the racks' first. If there were as many sets as
    /// nodes, no node may have to be in more than `places` of them.
    fn new<'a>(
        nodes: impl IntoIterator<Item = (N, impl Into<Spot<'a>>)>,
        size: usize,
        places: usize,
    ) -> Self {
        // Hosts nest in racks, so any set that is within both limits can be filled up within them.
        let (mut racks, mut count) = (BTreeMap::<_, BTreeMap<_, Vec<N>>>::new(), 0);
        for (node, spot) in nodes {
            let Spot { rack, host } = spot.into();
            racks.entry(rack).or_default().entry(host.ok_or(node)).or_default().push(node);
            count += 1;
        }
        let each = places.min(count);
        let is_enough = |rack_limit: usize, host_limit: usize| {
            let room = racks.iter().map(|(rack, hosts)| {
                let room = hosts.values().map(|nodes| (nodes.len() * each).min(host_limit * count));
                room.sum::<usize>().min(rack.map_or(usize::MAX, |_| rack_limit * count))
            });
            room.sum::<usize>() >= size * count
        };
        let rack_limit = (1..size).find(|&limit| is_enough(limit, size)).unwrap_or(size);
        let host_limit = (1..size).find(|&limit| is_enough(rack_limit, limit)).unwrap_or(size);

        let mut names = racks.values().flat_map(BTreeMap::keys);
        let has_several = names.next().is_some_and(|first| names.any(|other| other != first));
        let hosts = racks.values().flat_map(BTreeMap::values);
        let shared = hosts.filter(|nodes| has_several && nodes.len() > 1).cloned();
        let named = racks.iter().filter(|(rack, _)| rack.is_some());
        let named = named.map(|(_, hosts)| hosts.values().flatten().copied().collect());
        Self { racks: Level::new(named, rack_limit), hosts: Level::new(shared, host_limit) }
    }

    /// Whether no node has a rack, or a host on which to keep nodes apart.
    pub fn is_empty(&self) -> bool {
        self.racks.numbers.is_empty() && self.hosts.numbers.is_empty()
    }

    /// Whether two nodes have one rack or one host.
    pub fn are_together(&self, a: N, b: N) -> bool {
        self.racks.are_together(a, b) || self.hosts.are_together(a, b)
    }

    /// Whether `node` is one too many for its rack or its host, beside the others of a set.
    pub fn crowds(&self, node: N, set: impl IntoIterator<Item = N>) -> bool {
        self.crowds_set(false, node, set)
    }

    /// The same racks, with the limit for the places of a stripe: as many as it can lose.
    #[must_use]
    pub fn for_stripes(mut self) -> Self {
        (self.racks.limit, self.hosts.limit) = (Stripe::PARITIES, Stripe::PARITIES);
        self
    }

    /// Whether `node` would be the third of a set in a rack or host whose loss copies survive. That is
    /// one too many for copies and for a stripe alike.
    pub(crate) fn endangers(&self, node: N, set: impl IntoIterator<Item = N>) -> bool {
        self.crowds_set(true, node, set)
    }

    /// Whether a node may have a place of a stripe, beside those that have its others.
    pub(crate) fn has_place_for(&self, node: N, others: &[N]) -> bool {
        !others.contains(&node) && !self.endangers(node, others.iter().copied())
    }

    /// As [`crowds`](Self::crowds), for copies or for the places of a stripe.
    pub(crate) fn crowds_set(
        &self,
        is_striped: bool,
        node: N,
        set: impl IntoIterator<Item = N>,
    ) -> bool {
        let mut levels = [(&self.racks, 0), (&self.hosts, 0)];
        let is_too_many = |other| {
            levels.iter_mut().filter(|(it, _)| it.are_together(node, other)).any(
                |(level, mates)| {
                    *mates += 1;
                    match is_striped {
                        true => *mates >= Stripe::PARITIES && level.limit <= Stripe::PARITIES,
                        false => *mates >= level.limit,
                    }
                },
            )
        };
        !self.is_empty() && set.into_iter().filter(|&other| other != node).any(is_too_many)
    }

    /// Takes from a set, last first, the nodes that are too many for their racks or hosts.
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
            assert_eq!(Racks::for_replicas(nodes(racks), 3).racks.limit, replicas, "{racks}");
            assert_eq!(Racks::for_voters(nodes(racks), 5).racks.limit, voters, "{racks}");
        }
    }

    #[test]
    fn any_set_can_be_filled_within_the_limits_of_racks_and_hosts() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let (racks, hosts) = (random.usize(1..=4), random.usize(1..=6));
            let draw = |node| {
                let host = random.usize(..hosts);
                let rack = [None, Some("a"), Some("b"), Some("c")][host % racks];
                (node, Spot { rack, host: Some(&"uvwxyz"[host..=host]) })
            };
            let nodes = Vec::from_iter((0..5 + 2 * racks).map(draw));
            let replicas = Racks::for_replicas(nodes.clone(), 3);
            for (limits, size) in [(replicas, 3), (Racks::for_voters(nodes.clone(), 5), 5)] {
                let mut set = Vec::new();
                for node in 0..nodes.len() {
                    set.extend((!limits.crowds(node, set.clone())).then_some(node));
                }
                assert!(set.len() >= size, "{nodes:?}");
            }
        }
    }

    #[test]
    fn thinning_keeps_the_first_of_each_rack() {
        let (racks, mut set) = (Racks::for_replicas(nodes("aabbcc.."), 3), vec![1, 6, 0, 7, 2]);
        assert_eq!((racks.thin(&mut set), set), (vec![0], vec![1, 6, 7, 2]));
    }
}
