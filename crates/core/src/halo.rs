//! The cells that a stencil reads around a box.

use crate::{Region, Smooth};

/// A box and its margin, in coordinates where periodic axes are unrolled.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Window {
    /// The box with its margin, which stops at an edge that does not wrap.
    pub outer: Region,
    /// The box itself.
    pub inner: Region,
    /// Together these tile `outer`: cells of the domain, and the offset that puts them in place.
    pub parts: Vec<(Region, Vec<u64>)>,
}

impl Smooth {
    /// The window around `cells`, which lie in `domain`.
    pub fn window(&self, domain: &Region, cells: &Region) -> Window {
        let margin = u64::from(self.passes);
        let (mut outer, mut inner) = (cells.clone(), cells.clone());
        let mut parts = vec![(cells.clone(), vec![0; cells.rank()])];
        for (axis, periodic) in self.axes.into_iter().zip(self.periodic) {
            let (whole, period) = (&domain.0[axis], domain.len(axis));
            // Lay copies of the domain side by side, and put the box in the middle one.
            let spare = if periodic { margin.div_ceil(period) } else { 0 };
            let range = cells.0[axis].start + spare * period..cells.0[axis].end + spare * period;
            let start = range.start.saturating_sub(margin).max(whole.start);
            let end = (range.end + margin).min(whole.end + 2 * spare * period);
            (inner.0[axis], outer.0[axis]) = (range, start..end);
            let copies = (start - whole.start) / period..(end - whole.start).div_ceil(period);
            let cut = |(part, offset): &(Region, Vec<u64>), copy: u64| {
                let mut offset = offset.clone();
                offset[axis] = copy * period;
                let range = start.saturating_sub(offset[axis]).max(whole.start)
                    ..(end - offset[axis]).min(whole.end);
                (part.with(axis, range), offset)
            };
            parts =
                parts.iter().flat_map(|part| copies.clone().map(|copy| cut(part, copy))).collect();
        }
        Window { outer, inner, parts }
    }

    /// Whether any of `cells` can affect `inner`. A pass spreads a value by one cell along one axis,
    /// so the corners of a one-pass window cannot.
    pub fn reaches(&self, cells: &Region, inner: &Region) -> bool {
        let gap = |axis: usize| {
            let (cells, inner) = (&cells.0[axis], &inner.0[axis]);
            (inner.start.max(cells.start) + 1).saturating_sub(inner.end.min(cells.end))
        };
        self.axes.map(gap).iter().sum::<u64>() <= self.passes.into()
    }

    /// The bands along the edges of `cells` that windows elsewhere in `reads` can reach.
    /// The share of `cells` in one part of another brick's window always lies within one band.
    pub fn rim(&self, reads: &Region, cells: &Region) -> Vec<Region> {
        let mut bands = Vec::new();
        for (axis, periodic) in self.axes.into_iter().zip(self.periodic) {
            let (range, whole) = (&cells.0[axis], &reads.0[axis]);
            let width = cells.len(axis).min(self.passes.into());
            let wraps = periodic && range != whole;
            if wraps || range.start > whole.start {
                bands.push(cells.with(axis, range.start..range.start + width));
            }
            if wraps || range.end < whole.end {
                bands.push(cells.with(axis, range.end - width..range.end));
            }
        }
        bands.dedup();
        bands
    }
}
