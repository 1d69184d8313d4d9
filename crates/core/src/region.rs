//! Boxes of cells.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Something for each axis. A job makes dozens for each tile, so the usual ranks stay off the heap.
type Axes<T> = SmallVec<[T; 4]>;

/// A half-open range on each axis. Its cells are stored in C order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Region(pub Axes<Range<u64>>);

impl Region {
    /// The region of this shape that starts at zero.
    pub fn of_shape(shape: &[u64]) -> Self {
        shape.iter().map(|&len| 0..len).collect()
    }

    /// The number of axes.
    pub fn rank(&self) -> usize {
        self.0.len()
    }

    /// The first cell.
    pub fn start(&self) -> Vec<u64> {
        self.0.iter().map(|range| range.start).collect()
    }

    /// The length of one axis.
    pub fn len(&self, axis: usize) -> u64 {
        self.0[axis].end.saturating_sub(self.0[axis].start)
    }

    /// The length of each axis.
    pub fn shape(&self) -> Vec<u64> {
        (0..self.rank()).map(|axis| self.len(axis)).collect()
    }

    /// The number of cells, or `u64::MAX` if there are more.
    pub fn cells(&self) -> u64 {
        self.cells_over(0..self.rank())
    }

    /// The product of the lengths of some axes.
    pub fn cells_over(&self, axes: Range<usize>) -> u64 {
        axes.map(|axis| self.len(axis)).fold(1, u64::saturating_mul)
    }

    /// The cells in both regions, if there are any.
    pub fn intersect(&self, other: &Self) -> Option<Self> {
        let both = self.0.iter().zip(&other.0);
        let common = both.map(|(a, b)| a.start.max(b.start)..a.end.min(b.end));
        self.meets(other).then(|| common.collect())
    }

    /// Whether any cell is in both regions.
    pub fn meets(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).all(|(a, b)| a.start.max(b.start) < a.end.min(b.end))
    }

    /// The smallest box that holds both.
    pub fn hull(&self, other: &Self) -> Self {
        self.0.iter().zip(&other.0).map(|(a, b)| a.start.min(b.start)..a.end.max(b.end)).collect()
    }

    /// Whether `other` has this rank and lies inside.
    pub fn contains(&self, other: &Self) -> bool {
        self.rank() == other.rank()
            && self.0.iter().zip(&other.0).all(|(a, b)| a.start <= b.start && b.end <= a.end)
    }

    /// This region with one axis replaced.
    pub fn with(&self, axis: usize, range: Range<u64>) -> Self {
        let mut region = self.clone();
        region.0[axis] = range;
        region
    }

    /// This region moved up by `offset`.
    pub fn plus(&self, offset: &[u64]) -> Self {
        let moved = self.0.iter().zip(offset);
        moved.map(|(r, &by)| r.start.saturating_add(by)..r.end.saturating_add(by)).collect()
    }

    /// This region moved down by `offset`, which may not pass its start.
    pub fn minus(&self, offset: &[u64]) -> Self {
        self.0.iter().zip(offset).map(|(r, by)| r.start - by..r.end - by).collect()
    }

    /// The same cells in fewer boxes, given boxes of one grid, which may repeat.
    pub fn coalesce(mut boxes: Vec<Self>) -> Vec<Self> {
        for axis in (0..boxes.first().map_or(0, Self::rank)).rev() {
            Self::join_along(&mut boxes, axis);
        }
        boxes.sort_by_cached_key(Self::start);
        boxes
    }

    /// Joins the boxes that meet or overlap on one axis, and are alike on all others.
    pub fn join_along(boxes: &mut Vec<Self>, axis: usize) {
        let across = |region: &Self| {
            region.with(axis, 0..0).0.iter().map(|r| (r.start, r.end)).collect::<Vec<_>>()
        };
        boxes.sort_by_cached_key(|region| (across(region), region.0[axis].start));
        boxes.dedup_by(|next, last| {
            let joins = across(next) == across(last) && next.0[axis].start <= last.0[axis].end;
            if joins {
                last.0[axis].end = last.0[axis].end.max(next.0[axis].end);
            }
            joins
        });
    }

    /// The cell at this place in C order.
    pub fn point(&self, mut place: u64) -> Vec<u64> {
        let mut point = self.start();
        for axis in (0..self.rank()).rev() {
            point[axis] += place % self.len(axis);
            place /= self.len(axis);
        }
        point
    }

    /// The cell at this place when they are taken in lines along one axis.
    pub fn point_along(&self, axis: usize, place: u64) -> Vec<u64> {
        let mut point = self.with(axis, 0..1).point(place / self.len(axis));
        point[axis] = self.0[axis].start + place % self.len(axis);
        point
    }

    /// Every cell, in lines along one axis.
    pub fn points_along(&self, axis: usize) -> impl Iterator<Item = Vec<u64>> + Send + use<> {
        let region = self.clone();
        (0..self.cells()).map(move |place| region.point_along(axis, place))
    }

    /// The place of a cell in C order.
    pub fn place(&self, point: &[u64]) -> u64 {
        let axes = self.0.iter().zip(point);
        axes.fold(0, |place, (range, x)| place * (range.end - range.start) + (x - range.start))
    }

    /// Every cell, in C order.
    pub fn points(&self) -> impl Iterator<Item = Vec<u64>> + Send + use<> {
        let region = self.clone();
        (0..self.cells()).map(move |place| region.point(place))
    }
}

impl FromIterator<Range<u64>> for Region {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        Self(ranges.into_iter().collect())
    }
}

/// Copies the cells that two regions share from one buffer to the other. A cell is `size` items.
pub fn copy_cells<T: Copy>(from: (&Region, &[T]), to: (&Region, &mut [T]), size: usize) {
    let ((from_region, source), (to_region, target)) = (from, to);
    let Some(common) = from_region.intersect(to_region) else { return };
    let rank = common.rank();
    let whole = |axis| [from_region, to_region].iter().all(|r| r.len(axis) == common.len(axis));
    // The axes from `split` on are contiguous in both buffers.
    let split = (1..rank).rev().find(|&axis| !whole(axis)).unwrap_or(0);
    let items = |cells: u64| cells as usize * size;
    let loops: Axes<Loop> = (0..split)
        .filter(|&axis| common.len(axis) > 1)
        .map(|axis| Loop {
            count: common.len(axis) as usize,
            from_stride: items(from_region.cells_over(axis + 1..rank)),
            to_stride: items(to_region.cells_over(axis + 1..rank)),
        })
        .collect();
    let first: Axes<u64> = common.0.iter().map(|range| range.start).collect();
    let source = &source[items(from_region.place(&first))..];
    let target = &mut target[items(to_region.place(&first))..];
    copy_runs(&loops, items(common.cells_over(split..rank)), source, target);
}

struct Loop {
    count: usize,
    from_stride: usize,
    to_stride: usize,
}

fn copy_runs<T: Copy>(loops: &[Loop], run: usize, source: &[T], target: &mut [T]) {
    match loops {
        [] => target[..run].copy_from_slice(&source[..run]),
        // A constant length turns the copy of a one-cell boundary into a single move.
        [rows] if run == 4 => copy_rows(rows, 4, source, target),
        [rows] if run == 8 => copy_rows(rows, 8, source, target),
        [rows] => copy_rows(rows, run, source, target),
        [outer, inner @ ..] => (0..outer.count).for_each(|i| {
            copy_runs(
                inner,
                run,
                &source[i * outer.from_stride..],
                &mut target[i * outer.to_stride..],
            );
        }),
    }
}

#[inline(always)]
fn copy_rows<T: Copy>(rows: &Loop, run: usize, source: &[T], target: &mut [T]) {
    for i in 0..rows.count {
        target[i * rows.to_stride..][..run].copy_from_slice(&source[i * rows.from_stride..][..run]);
    }
}
