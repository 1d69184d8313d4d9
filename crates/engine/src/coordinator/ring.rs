//! The groups of nodes that keep copies together.
//!
//! A group is a node and those that stand certain distances further round a ring of the nodes. Each
//! *round* has other distances, and puts a node in three more groups with six new partners. A lost
//! node's groups are all repaired at once, so more rounds make repair wider. They also add sets of
//! three nodes whose loss is fatal, so they are used only where there is much to repair.

use std::{collections::BTreeSet, iter, ops::RangeInclusive};

use halocline_catalog::Racks;

const ROUNDS: RangeInclusive<usize> = 4..=12;
/// Repairing one round keeps nine nodes busy: six read and three write.
const NODES_A_ROUND: usize = 12;

/// The rounds for an array that could fill so many shards. Each round has a group for every node.
pub fn rounds(nodes: usize, shards: usize) -> usize {
    (shards / nodes).min(nodes / NODES_A_ROUND).clamp(*ROUNDS.start(), *ROUNDS.end())
}

/// The shortest distances of which no two, nor their differences, are alike.
fn spacings() -> impl Iterator<Item = [usize; 3]> {
    let mut used = BTreeSet::new();
    iter::from_fn(move || {
        let near = (1..usize::MAX).find(|near| !used.contains(near))?;
        let is_new = |far: &usize| !used.contains(far) && !used.contains(&(far - near));
        let far = (2 * near + 1..usize::MAX).find(is_new)?;
        used.extend([near, far - near, far]);
        Some([0, near, far])
    })
}

/// The groups that new arrays use. They depend only on the nodes, so that they stay few.
pub fn groups(nodes: usize, rounds: usize, copies: usize, racks: &Racks<usize>) -> Vec<Vec<usize>> {
    let mut groups = Vec::new();
    for spacing in spacings().take(rounds) {
        for node in 0..nodes {
            let mut group = Vec::new();
            for distance in &spacing[..copies] {
                // On a small ring two distances may meet.
                let mut ring = (0..nodes).map(|further| (node + distance + further) % nodes);
                group.extend(ring.find(|node| !group.contains(node)));
            }
            groups.push(group);
        }
    }
    kept_apart(groups, nodes, copies, racks)
}

/// The same groups, except that the places which crowd a rack go to the nodes that have the fewest.
pub fn kept_apart(
    mut groups: Vec<Vec<usize>>,
    nodes: usize,
    copies: usize,
    racks: &Racks<usize>,
) -> Vec<Vec<usize>> {
    groups.iter_mut().for_each(|group| drop(racks.thin(group)));
    let mut places = vec![0; nodes];
    groups.iter().flatten().for_each(|&node| places[node] += 1);
    let mut queue: BTreeSet<(u32, usize)> = places.into_iter().zip(0..).collect();
    for group in &mut groups {
        while group.len() < copies {
            let fits = |node| !group.contains(&node) && !racks.crowds(node, group.iter().copied());
            let found = queue.iter().find(|&&(_, node)| fits(node));
            let (places, node) = *found.expect("the racks' limit can be met");
            queue.remove(&(places, node));
            queue.insert((places + 1, node));
            group.push(node);
        }
    }
    groups
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_larger_cluster_gives_each_node_more_partners_for_a_large_array() {
        for (nodes, shards, partners) in
            [(50, 9999, 24), (100, 499, 24), (100, 9999, 48), (1000, 99_999, 72)]
        {
            let groups = groups(nodes, rounds(nodes, shards), 3, &Racks::default());
            let mates = BTreeSet::from_iter(groups.iter().filter(|it| it.contains(&0)).flatten());
            assert_eq!(mates.len() - 1, partners, "{nodes} nodes");
        }
    }

    #[test]
    fn the_first_rounds_are_those_on_which_earlier_releases_stored_arrays() {
        assert!(spacings().take(4).eq([[0, 1, 3], [0, 4, 9], [0, 6, 13], [0, 8, 18]]));
    }
}
