//! Finding the slow nodes, and giving them less of a new array.
//!
//! Every replica computes its own copy, so a job waits for the node with the most work for its speed.
//! A node's *pace* is its speed in large jobs, in percent of the median node's.

use std::{collections::BTreeMap, time::Duration};

use halocline_catalog::{FULL_PACE, Racks};
use halocline_core::{Counter, NodeId};

use crate::wire::Report;

/// A run says little of anyone's speed unless the median node took this long, over this many bricks.
const LEAST_TIME: Duration = Duration::from_millis(250);
const LEAST_BRICKS: u64 = 6;
const LEAST_NODES: usize = 5;
/// One bad run, such as the one that fills a node's cache, must not count for too much.
const PACES: std::ops::RangeInclusive<f64> = 40.0..=150.0;
/// A slow node's places go to the next few round the ring, which keeps groups few.
const NEIGHBOURS: usize = 11;

/// The pace of each node that did a fair part of a run. None, if the run was too small to tell.
pub fn measure<'a>(reports: impl Iterator<Item = (NodeId, &'a Report)>) -> Vec<(NodeId, u16)> {
    let timed = reports.filter(|(_, report)| report.bricks_done >= LEAST_BRICKS / 2);
    let timed: Vec<_> =
        timed.filter_map(|(id, report)| Some((id, report, report.finished_after?))).collect();
    let speed = |(_, report, time): &(_, &Report, Duration)| {
        let bytes =
            report.counts.get(Counter::BytesRead) + report.counts.get(Counter::BytesWritten);
        bytes as f64 / time.as_secs_f64()
    };
    let median = |value: &dyn Fn(&(NodeId, &Report, Duration)) -> f64| {
        let mut values: Vec<_> = timed.iter().map(value).collect();
        values.sort_by(f64::total_cmp);
        values[values.len() / 2]
    };
    if timed.len() < LEAST_NODES
        || median(&|(_, _, time)| time.as_secs_f64()) < LEAST_TIME.as_secs_f64()
        || median(&|(_, report, _)| report.bricks_done as f64) < LEAST_BRICKS as f64
    {
        return Vec::new();
    }
    let usual = median(&speed);
    let pace = |node| (100.0 * speed(node) / usual).clamp(*PACES.start(), *PACES.end()) as u16;
    timed.iter().map(|node| (node.0, pace(node))).collect()
}

/// Hands slow nodes' places to their neighbours, for as long as that lets both finish sooner.
/// `loads` is what each node has besides.
pub fn relieve(
    groups: &mut BTreeMap<u32, Vec<usize>>,
    cells: &BTreeMap<u32, u64>,
    mut loads: Vec<u64>,
    paces: &[u16],
    racks: &Racks<usize>,
) {
    let mut places = vec![Vec::new(); paces.len()];
    for (shard, group) in groups.iter() {
        for &node in group {
            loads[node] += cells[shard];
            places[node].push(*shard);
        }
    }
    let time = |node: usize, load: u64| load as f64 / f64::from(paces[node]);
    let mut slow: Vec<_> = (0..paces.len()).filter(|&node| paces[node] < FULL_PACE).collect();
    while let Some(at) = (0..slow.len())
        .max_by(|&a, &b| time(slow[a], loads[slow[a]]).total_cmp(&time(slow[b], loads[slow[b]])))
    {
        let from = slow[at];
        let neighbours = (1..=NEIGHBOURS).map(|step| (from + step) % paces.len());
        let moves = neighbours.filter(|&to| paces[to] >= FULL_PACE).flat_map(|to| {
            let open = places[from].iter().filter(|shard| {
                let others = groups[shard].iter().copied().filter(|&node| node != from);
                !groups[shard].contains(&to) && !racks.crowds(to, others)
            });
            open.map(|&shard| (time(to, loads[to] + cells[&shard]), shard, to)).collect::<Vec<_>>()
        });
        match moves.min_by(|a, b| a.0.total_cmp(&b.0)) {
            Some((after, shard, to)) if after < time(from, loads[from]) => {
                let group = groups.get_mut(&shard).expect("the place is in a group");
                group.iter_mut().filter(|node| **node == from).for_each(|node| *node = to);
                places[from].retain(|&place| place != shard);
                (loads[from], loads[to]) = (loads[from] - cells[&shard], loads[to] + cells[&shard]);
            }
            _ => drop(slow.swap_remove(at)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{super::place::deal, *};

    fn shares(paces: &[u16]) -> Vec<usize> {
        let cells: BTreeMap<_, _> = (0..4 * paces.len() as u32).map(|shard| (shard, 9)).collect();
        let racks = Racks::default();
        let mut groups = deal(cells.clone(), vec![0; paces.len()], &racks, 3, 5);
        relieve(&mut groups, &cells, vec![0; paces.len()], paces, &racks);
        assert!(groups.values().all(|it| it[0] != it[1] && it[1] != it[2] && it[0] != it[2]));
        let share = |node| groups.values().filter(|group| group.contains(&node)).count();
        (0..paces.len()).map(share).collect()
    }

    #[test]
    fn a_node_at_half_pace_gets_half_a_share() {
        let mut paces = [100; 30];
        (paces[4], paces[5]) = (50, 75);
        let shares = shares(&paces);
        assert_eq!((shares[4], shares[5], shares.iter().max()), (6, 9, Some(&13)));
    }

    #[test]
    fn a_slow_node_s_places_stay_in_its_rack() {
        let racks = Racks::for_replicas((0..12).map(|at| (at, Some(["a", "b", "c"][at % 3]))), 3);
        let cells: BTreeMap<_, _> = (0..48).map(|shard| (shard, 9)).collect();
        let (mut groups, mut paces) = (deal(cells.clone(), vec![0; 12], &racks, 3, 5), [100; 12]);
        paces[4] = 50;
        relieve(&mut groups, &cells, vec![0; 12], &paces, &racks);
        assert!(groups.values().filter(|group| group.contains(&4)).count() < 9);
        assert!(groups.values_mut().all(|group| racks.thin(group).is_empty()));
    }

    #[test]
    fn small_differences_and_small_clusters_change_nothing() {
        assert_eq!(shares(&[92, 140, 100, 95, 120, 100, 100, 90]), [12; 8]);
        assert_eq!(shares(&[40, 100, 100]), [12; 3]);
    }

    #[test]
    fn pace_is_work_over_time_against_the_median() {
        let measured = |scale: u64| {
            let report = |(bytes, ms): (u64, u64)| Report {
                bricks_done: 10,
                counts: [(Counter::BytesRead, bytes)].into_iter().collect(),
                finished_after: Some(Duration::from_millis(ms * scale)),
                ..Report::default()
            };
            let reports = [(8, 10), (8, 10), (8, 20), (4, 5), (8, 99), (8, 1)].map(report);
            let paces = measure((0..).map(NodeId).zip(&reports));
            paces.into_iter().map(|(_, pace)| pace).collect::<Vec<_>>()
        };
        assert_eq!(measured(100), [100, 100, 50, 100, 40, 150]);
        assert!(measured(1).is_empty());
    }
}
