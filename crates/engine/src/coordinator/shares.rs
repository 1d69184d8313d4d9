//! Giving the nodes with small disks less of a new array, so that they do not fill first.

use std::collections::BTreeMap;

use halocline_catalog::{FULL_SHARE, Racks};

/// A small node's places go to the next few round the ring, which keeps groups few.
const NEIGHBOURS: usize = 11;

/// Hands small nodes' places to their neighbours, for as long as that evens out how full they are.
/// `loads` is what each node has besides.
pub fn relieve(
    groups: &mut BTreeMap<u32, Vec<usize>>,
    cells: &BTreeMap<u32, u64>,
    mut loads: Vec<u64>,
    shares: &[u16],
    racks: &Racks<usize>,
) {
    let mut places = vec![Vec::new(); shares.len()];
    for (shard, group) in groups.iter() {
        for &node in group {
            loads[node] += cells[shard];
            places[node].push(*shard);
        }
    }
    let fullness = |node: usize, load: u64| load as f64 / f64::from(shares[node]);
    let mut small: Vec<_> = (0..shares.len()).filter(|&node| shares[node] < FULL_SHARE).collect();
    while let Some(at) = (0..small.len()).max_by(|&a, &b| {
        fullness(small[a], loads[small[a]]).total_cmp(&fullness(small[b], loads[small[b]]))
    }) {
        let from = small[at];
        let neighbours = (1..=NEIGHBOURS).map(|step| (from + step) % shares.len());
        let moves = neighbours.filter(|&to| shares[to] >= FULL_SHARE).flat_map(|to| {
            let open = places[from].iter().filter(|shard| {
                let others = groups[shard].iter().copied().filter(|&node| node != from);
                !groups[shard].contains(&to) && !racks.crowds(to, others)
            });
            open.map(|&shard| (fullness(to, loads[to] + cells[&shard]), shard, to))
                .collect::<Vec<_>>()
        });
        match moves.min_by(|a, b| a.0.total_cmp(&b.0)) {
            Some((after, shard, to)) if after < fullness(from, loads[from]) => {
                let group = groups.get_mut(&shard).expect("the place is in a group");
                group.iter_mut().filter(|node| **node == from).for_each(|node| *node = to);
                places[from].retain(|&place| place != shard);
                (loads[from], loads[to]) = (loads[from] - cells[&shard], loads[to] + cells[&shard]);
            }
            _ => drop(small.swap_remove(at)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{super::placement::deal, *};

    fn counts(shares: &[u16]) -> Vec<usize> {
        let cells: BTreeMap<_, _> = (0..4 * shares.len() as u32).map(|shard| (shard, 9)).collect();
        let racks = Racks::default();
        let mut groups = deal(cells.clone(), vec![0; shares.len()], &racks, 3, 5);
        relieve(&mut groups, &cells, vec![0; shares.len()], shares, &racks);
        assert!(groups.values().all(|it| it[0] != it[1] && it[1] != it[2] && it[0] != it[2]));
        let share = |node| groups.values().filter(|group| group.contains(&node)).count();
        (0..shares.len()).map(share).collect()
    }

    #[test]
    fn a_node_with_half_the_disk_gets_half_a_share() {
        let mut shares = [100; 30];
        (shares[4], shares[5]) = (50, 75);
        let counts = counts(&shares);
        assert_eq!((counts[4], counts[5], counts.iter().max()), (6, 9, Some(&13)));
    }

    #[test]
    fn a_small_node_s_places_stay_in_its_rack() {
        let racks = Racks::for_replicas((0..12).map(|at| (at, Some(["a", "b", "c"][at % 3]))), 3);
        let cells: BTreeMap<_, _> = (0..48).map(|shard| (shard, 9)).collect();
        let (mut groups, mut shares) = (deal(cells.clone(), vec![0; 12], &racks, 3, 5), [100; 12]);
        shares[4] = 50;
        relieve(&mut groups, &cells, vec![0; 12], &shares, &racks);
        assert!(groups.values().filter(|group| group.contains(&4)).count() < 9);
        assert!(groups.values_mut().all(|group| racks.thin(group).is_empty()));
    }

    #[test]
    fn a_cluster_of_three_keeps_all_its_copies() {
        assert_eq!(counts(&[40, 100, 100]), [12; 3]);
    }
}
