//! Finding whether a box has any of some points, without looking at them all.

use std::ops::Range;

use crate::Region;

/// So few points are searched one by one.
const FEW: usize = 16;

/// Points on some of a grid's axes, as each axis with their places on it.
///
/// Their order makes a k-d tree: the middle one of a run divides the rest, on each axis in turn.
pub struct Points(Vec<(usize, Vec<u64>)>);

impl Points {
    pub fn new(mut lists: Vec<(usize, Vec<u64>)>) -> Self {
        if let [(_, places)] = &mut lists[..] {
            places.sort_unstable();
            places.dedup();
        } else {
            let mut order = Vec::from_iter(0..lists[0].1.len());
            arrange(&lists, &mut order, 0);
            for (_, places) in &mut lists {
                *places = order.iter().map(|&nth| places[nth]).collect();
            }
        }
        Self(lists)
    }

    pub fn any_in(&self, cells: &Region) -> bool {
        self.search(cells, 0..self.0[0].1.len(), 0)
    }

    fn search(&self, cells: &Region, mut run: Range<usize>, depth: usize) -> bool {
        let has = |nth: usize| self.0.iter().all(|(axis, at)| cells.0[*axis].contains(&at[nth]));
        if run.len() <= FEW {
            return run.any(has);
        }
        let (middle, (axis, places)) = (run.start + run.len() / 2, &self.0[depth % self.0.len()]);
        let (side, divide) = (&cells.0[*axis], places[middle]);
        has(middle)
            || side.start <= divide && self.search(cells, run.start..middle, depth + 1)
            || side.end > divide && self.search(cells, middle + 1..run.end, depth + 1)
    }
}

fn arrange(lists: &[(usize, Vec<u64>)], run: &mut [usize], depth: usize) {
    if run.len() > FEW {
        let places = &lists[depth % lists.len()].1;
        let (before, _, after) = run.select_nth_unstable_by_key(run.len() / 2, |&nth| places[nth]);
        arrange(lists, before, depth + 1);
        arrange(lists, after, depth + 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_finds_what_looking_at_every_point_does() {
        for (rank, count) in [(1, 20), (1, 300), (2, 17), (2, 300), (3, 1000)] {
            let place = |axis: usize, nth: u64| nth.pow(axis as u32 + 2) % 1009 % 40;
            let list = |axis| (axis, Vec::from_iter((0..count).map(|nth| place(axis, nth))));
            let points = Points::new((0..rank).map(list).collect());
            for (start, side) in Region::of_shape(&vec![40; rank]).points().zip((1..4).cycle()) {
                let cells = Region::from_iter(start.iter().map(|&x| x..x + side));
                let has = |nth| (0..rank).all(|axis| cells.0[axis].contains(&place(axis, nth)));
                assert_eq!(points.any_in(&cells), (0..count).any(has), "{cells:?}");
            }
        }
    }
}
