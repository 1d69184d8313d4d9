//! Stencils on grids whose edges are folded, or joined to those of other faces.
//!
//! Such a grid cannot be unrolled as a periodic one can. Three faces may meet at a corner, and a pass
//! on the far side of a fold adds its taps in another order. So a window that crosses a seam is a list
//! of boxes where they really lie, and each pass is computed in each box's own directions.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Edge, Reach, Region, Stencil, StencilKind};

/// The most seams that one pass crosses: round an axis, over a fold, and round again.
const CROSSINGS: u8 = 3;

/// A place on the plane's axes, counted from the start of a face. It may lie beyond the face.
pub type Point = [i64; 2];

/// A stencil, and where the edges of its plane lead.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Joined {
    /// What is computed. A gradient's coordinate has a further cell at each end.
    pub stencil: Stencil,
    /// The one or two axes that have seams, each with its cells.
    pub plane: Vec<(usize, Range<u64>)>,
    /// The axis that counts the faces, with its first cell.
    pub faces: Option<(usize, u64)>,
    /// For each face, and each axis of the plane, the seams at its start and at its end.
    pub seams: Vec<[[Option<Seam>; 2]; 2]>,
}

/// One of a face's four edges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Border {
    /// The place in the plane of the axis that ends there.
    pub dim: usize,
    /// Whether that is its end, rather than its start.
    pub is_end: bool,
}

/// Where an edge leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seam {
    /// The face.
    pub face: usize,
    /// Its edge.
    pub border: Border,
    /// The rows there that are skipped, since they repeat those on this side. It is -1 if neither
    /// side stores the row on the seam.
    pub gap: i64,
    /// If places along the seam run the other way, the sum of any two that meet.
    pub mirror: Option<i64>,
    /// Whether the cells change their sign.
    pub negates: bool,
}

/// What stands at a point beyond a face.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ghost {
    Cell { face: usize, point: Point, is_negated: bool },
    Zero,
    Missing,
}

/// A box of one face, and the edge through which a window came to it.
struct Piece {
    cells: Region,
    entry: Option<Border>,
}

impl Joined {
    /// One of its passes, and their number.
    pub fn pass(&self) -> (Stencil, u64) {
        let mut pass = self.stencil.clone();
        let StencilKind::Smooth { .. } = pass.kind else { return (pass, 1) };
        pass.reaches.iter_mut().for_each(|reach| (reach.before, reach.after) = (1, 1));
        (pass, self.stencil.reaches[0].before)
    }

    /// The place of an axis in the plane.
    pub fn dim_of(&self, axis: usize) -> Option<usize> {
        self.plane.iter().position(|(own, _)| *own == axis)
    }

    /// Each face of a box, with its cells.
    pub fn faces_of(&self, cells: &Region) -> Vec<(usize, Region)> {
        let Some((axis, first)) = self.faces else { return vec![(0, cells.clone())] };
        let face = |x: u64| ((x - first) as usize, cells.with(axis, x..x + 1));
        cells.0[axis].clone().map(face).collect()
    }

    /// The seam at an edge, unless it is open.
    pub fn seam(&self, face: usize, border: Border) -> Option<&Seam> {
        self.seams[face][border.dim][usize::from(border.is_end)].as_ref()
    }

    /// Whether the window around some cells is more than that of the plain stencil. Their place on
    /// a periodic axis does not matter.
    pub fn is_crossed(&self, cells: &Region) -> bool {
        let passes = |face: usize, reach: &Reach| {
            let Some(dim) = self.dim_of(reach.axis).filter(|_| !reach.periodic) else {
                return false;
            };
            let (own, whole) = (&cells.0[reach.axis], &self.plane[dim].1);
            let has_seam = |is_end| self.seam(face, Border { dim, is_end }).is_some();
            (own.start < whole.start + reach.before && has_seam(false))
                || (own.end + reach.after > whole.end && has_seam(true))
        };
        // Whether a gradient's steps are equal depends on those across the seams, for every cell.
        matches!(self.stencil.kind, StencilKind::Gradient { .. })
            || (self.faces_of(cells).into_iter())
                .any(|(face, _)| self.stencil.reaches.iter().any(|reach| passes(face, reach)))
    }

    /// For each pass from the last to the first, boxes that hold the cells that it reads.
    /// A box may also have cells that nothing depends on.
    pub fn reads_by_pass(&self, domain: &Region, cells: &Region) -> Vec<Vec<Region>> {
        let (pass, count) = self.pass();
        let faces = self.faces_of(cells).into_iter();
        let mut pieces = Vec::from_iter(faces.map(|(_, cells)| Piece { cells, entry: None }));
        let mut widen = || {
            let mut landed = Vec::new();
            for Piece { cells, entry } in &pieces {
                let (mut first, mut last) = self.corners(cells);
                for reach in &pass.reaches {
                    if let Some(dim) = self.dim_of(reach.axis) {
                        first[dim] -= reach.before as i64;
                        last[dim] += reach.after as i64;
                    }
                }
                let (face, others) = (self.faces_of(cells)[0].0, pass.reads(domain, cells));
                self.land(&others, face, (first, last), (*entry, CROSSINGS), &mut landed);
            }
            pieces = merged(landed);
            pieces.iter().map(|piece| piece.cells.clone()).collect()
        };
        (0..count).map(|_| widen()).collect()
    }

    /// The parts of a brick's `cells` that windows reach through a seam.
    pub fn bands(&self, cells: &Region) -> Vec<Region> {
        let reaches = self.stencil.reaches.iter().filter(|it| self.dim_of(it.axis).is_some());
        let reach = reaches.map(|it| it.before.max(it.after)).max().unwrap_or(0);
        let seams = || self.seams.iter().flatten().flatten().flatten();
        // Off the cells' centres, a way round a corner of faces may go two rows deeper.
        let is_off = |it: &Seam| it.gap != 0 || it.mirror.is_some_and(|sum| sum != self.len(0) - 1);
        let slack = if self.faces.is_some() && seams().any(is_off) { 2 } else { 0 };
        let band = |seam: &Seam| {
            let (axis, whole) = &self.plane[seam.border.dim];
            let depth = reach + seam.gap.max(slack) as u64;
            let strip = match seam.border.is_end {
                true => whole.end.saturating_sub(depth)..whole.end,
                false => whole.start..whole.start + depth,
            };
            cells.with(*axis, strip).intersect(cells)
        };
        seams().filter_map(band).collect()
    }

    /// What stands at a point, given the rule for any open edge of each of the plane's axes. Beyond two
    /// seams there is a cell only if both ways round the corner lead to it.
    pub fn ghost(&self, face: usize, mut point: Point, rules: [Edge; 2]) -> Ghost {
        let mut constant = None;
        for dim in 0..2 {
            if self.passed(point, dim).is_some_and(|border| self.seam(face, border).is_none()) {
                match rules[dim].stands_for(point[dim], self.len(dim)) {
                    Some(place) => point[dim] = place,
                    None if rules[dim] == Edge::Zero => constant = Some(Ghost::Zero),
                    None => return Ghost::Missing,
                }
            }
        }
        constant.unwrap_or_else(|| {
            let ghost = self.follow(face, point, 0);
            if ghost == self.follow(face, point, 1) { ghost } else { Ghost::Missing }
        })
    }

    /// Where a point lies, if it first crosses any edge of one axis.
    fn follow(&self, mut face: usize, mut point: Point, first: usize) -> Ghost {
        let mut is_negated = false;
        while let Some(border) = self.passed(point, first).or(self.passed(point, 1 - first)) {
            let Some(seam) = self.seam(face, border) else { return Ghost::Missing };
            let was_alongside = self.passed(point, 1 - border.dim).is_none();
            (face, point) = (seam.face, self.cross(border, seam, point));
            // A point on the seam itself, or at its end, may be one that the neighbour does not store.
            let is_unstored = self.passed(point, seam.border.dim).is_some()
                || (was_alongside && self.passed(point, 1 - seam.border.dim).is_some());
            if self.faces.is_some() && is_unstored {
                return Ghost::Missing;
            }
            is_negated ^= seam.negates;
        }
        Ghost::Cell { face, point, is_negated }
    }

    /// A box's first and last points.
    pub fn corners(&self, cells: &Region) -> (Point, Point) {
        let (mut first, mut last) = ([0; 2], [0; 2]);
        for (dim, (axis, whole)) in self.plane.iter().enumerate() {
            first[dim] = cells.0[*axis].start as i64 - whole.start as i64;
            last[dim] = first[dim] + cells.len(*axis) as i64 - 1;
        }
        (first, last)
    }

    fn len(&self, dim: usize) -> i64 {
        self.plane.get(dim).map_or(1, |(_, cells)| (cells.end - cells.start) as i64)
    }

    /// The edge of one axis beyond which a point lies.
    fn passed(&self, point: Point, dim: usize) -> Option<Border> {
        (!(0..self.len(dim)).contains(&point[dim])).then(|| Border { dim, is_end: point[dim] >= 0 })
    }

    /// A point beyond an edge, as the face on the other side counts.
    fn cross(&self, from: Border, seam: &Seam, point: Point) -> Point {
        let (across, along, to) = (point[from.dim], point[1 - from.dim], seam.border);
        let depth = seam.gap + if from.is_end { across - self.len(from.dim) } else { -1 - across };
        let mut point = [seam.mirror.map_or(along, |sum| sum - along); 2];
        point[to.dim] = if to.is_end { self.len(to.dim) - 1 - depth } else { depth };
        point
    }

    /// Adds the real boxes for one that may pass the edges of its face. `others` has its other axes.
    fn land(
        &self,
        others: &Region,
        face: usize,
        (first, last): (Point, Point),
        (entry, crossings): (Option<Border>, u8),
        pieces: &mut Vec<Piece>,
    ) {
        let mut cells = others.clone();
        for (dim, (axis, whole)) in self.plane.iter().enumerate() {
            let inside = |x: i64| whole.start + x.clamp(0, self.len(dim)) as u64;
            cells.0[*axis] = inside(first[dim])..inside(last[dim] + 1);
        }
        if let Some((axis, start)) = self.faces {
            cells.0[axis] = start + face as u64..start + face as u64 + 1;
        }
        pieces.extend((cells.cells() > 0).then_some(Piece { cells, entry }));
        let Some(crossings) = crossings.checked_sub(1) else { return };
        for (dim, is_end) in [(0, false), (0, true), (1, false), (1, true)] {
            let (border, mut a, mut b) = (Border { dim, is_end }, first, last);
            match is_end {
                true => a[dim] = a[dim].max(self.len(dim)),
                false => b[dim] = b[dim].min(-1),
            }
            let Some(seam) = self.seam(face, border).filter(|_| a[dim] <= b[dim]) else { continue };
            let (a, b) = (self.cross(border, seam, a), self.cross(border, seam, b));
            let stored = |mut point: Point| {
                let dim = seam.border.dim;
                point[dim] = point[dim].clamp(0, self.len(dim) - 1);
                point
            };
            let (a, b) = (stored(a), stored(b));
            let corners = ([0, 1].map(|it| a[it].min(b[it])), [0, 1].map(|it| a[it].max(b[it])));
            // A strip along a fold that wraps round is still one, and so lies in the fold's band.
            let goes_round = seam.face == face && seam.border == Border { dim, is_end: !is_end };
            let kept = entry.filter(|entry| goes_round && entry.dim != dim);
            self.land(others, seam.face, corners, (kept.or(Some(seam.border)), crossings), pieces);
        }
    }
}

/// Joins the pieces that overlap along one edge, and drops strips that add nothing.
fn merged(mut pieces: Vec<Piece>) -> Vec<Piece> {
    pieces.sort_by_key(|piece| piece.entry.is_some());
    let mut kept: Vec<Piece> = Vec::new();
    for piece in pieces {
        if kept.iter().any(|it| it.cells.contains(&piece.cells)) {
            continue;
        }
        match kept.iter_mut().find(|it| it.entry == piece.entry && it.cells.meets(&piece.cells)) {
            Some(it) => it.cells = it.cells.hull(&piece.cells),
            None => kept.push(piece),
        }
    }
    kept
}
