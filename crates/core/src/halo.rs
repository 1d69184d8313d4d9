//! The cells that a stencil reads around a box.

use crate::{Reach, Region, Stencil, StencilKind};

/// A box and its margin, in coordinates where periodic axes are unrolled.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Window {
    /// The box with its margin, which stops at an edge that does not wrap. Across a seam, only its
    /// size means anything.
    pub outer: Region,
    /// The box itself.
    pub inner: Region,
    /// The copy of the domain that holds the box.
    pub domain: Region,
    /// Together these tile `outer`: cells of the domain, and the offset that puts them in place.
    /// If the window [crosses a seam](Stencil::crossed_by), they are instead all the boxes that it
    /// needs, which stay where they are and may overlap.
    pub parts: Vec<(Region, Vec<u64>)>,
}

impl Stencil {
    /// The window around `cells`, which lie in `domain`.
    pub fn window(&self, domain: &Region, cells: &Region) -> Window {
        if let Some(joined) = self.crossed_by(cells) {
            let mut parts = joined.reads_by_pass(domain, cells).pop().expect("there is a pass");
            joined.faces.inspect(|&(axis, _)| Region::join_along(&mut parts, axis));
            let parts = parts.into_iter().map(|part| (part, vec![0; cells.rank()])).collect();
            let mut outer = cells.clone();
            self.reaches.iter().for_each(|it| outer.0[it.axis].end += it.before + it.after);
            return Window { outer, inner: cells.clone(), domain: domain.clone(), parts };
        }
        let (mut outer, mut shift) = (cells.clone(), vec![0; cells.rank()]);
        let mut parts = vec![(cells.clone(), vec![0; cells.rank()])];
        for &Reach { axis, before, after, periodic } in &self.reaches {
            let (whole, period) = (&domain.0[axis], domain.len(axis));
            // Lay enough copies of the domain on each side of the one that holds the box.
            let spare = |margin: u64| if periodic { margin.next_multiple_of(period) } else { 0 };
            shift[axis] = spare(before);
            let start = (cells.0[axis].start + spare(before)).saturating_sub(before);
            let end = (cells.0[axis].end + after).min(whole.end + spare(after)) + spare(before);
            let start = start.max(whole.start);
            outer.0[axis] = start..end;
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
        Window { outer, inner: cells.plus(&shift), domain: domain.plus(&shift), parts }
    }

    /// Whether any of `cells`, which lie in the window around `inner`, can affect it.
    pub fn touches(&self, cells: &Region, inner: &Region) -> bool {
        let sides = |reach: &Reach| (&cells.0[reach.axis], &inner.0[reach.axis]);
        match self.plain().kind {
            _ if self.crossed_by(inner).is_some() => true,
            // A pass spreads a value by one cell along one axis, so the corners cannot.
            StencilKind::Smooth { .. } => {
                let gaps = self.reaches.iter().map(sides).map(|(cells, inner)| {
                    (inner.start.max(cells.start) + 1).saturating_sub(inner.end.min(cells.end))
                });
                gaps.sum::<u64>() <= self.reaches[0].before
            }
            // Nor can the cells that a shift passes over.
            StencilKind::Shift { .. } => self.reaches.iter().all(|reach| {
                let (cells, inner) = sides(reach);
                cells.start + reach.before < inner.end + reach.after
                    && inner.start + reach.after < cells.end + reach.before
            }),
            _ => true,
        }
    }

    /// The bands along the edges of `cells` that windows elsewhere in `reads` can reach.
    /// The share of `cells` in one part of another brick's window always lies within one band.
    pub fn boundary(&self, reads: &Region, cells: &Region) -> Vec<Region> {
        let mut bands = Vec::new();
        for &Reach { axis, before, after, periodic } in &self.reaches {
            let (range, whole, len) = (&cells.0[axis], &reads.0[axis], cells.len(axis));
            let wraps = periodic && range != whole;
            if after > 0 && (wraps || range.start > whole.start) {
                bands.push(cells.with(axis, range.start..range.start + after.min(len)));
            }
            if before > 0 && (wraps || range.end < whole.end) {
                bands.push(cells.with(axis, range.end - before.min(len)..range.end));
            }
        }
        if let StencilKind::Joined(joined) = &self.kind {
            for band in joined.bands(cells) {
                if !bands.iter().any(|other| other.contains(&band)) {
                    bands.push(band);
                }
            }
        }
        if bands.contains(cells) { vec![cells.clone()] } else { bands }
    }
}
