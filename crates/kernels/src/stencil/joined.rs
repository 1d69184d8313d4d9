//! Windows that cross a seam. Each box gets its margin from wherever that lies, and the plain kernel
//! then runs on it as on a periodic axis.

use halocline_core::{
    Border, DType, Edge, Ghost, Joined, Point, Region, Scalar, Stencil, StencilKind, Window,
    copy_cells,
};

use super::{Scratch, Source, stencil};
use crate::buffer::Buffer;

type Boxes<'a> = [(Region, &'a [u8])];

#[derive(Default)]
pub(super) struct Room {
    /// For windows that cross no seam, and for those that do. They count places differently.
    scratch: Option<Box<[Scratch; 2]>>,
    padded: Buffer,
    spare: Vec<Buffer>,
}

pub(super) fn joined(joined: &Joined, source: Source, output: &mut [u8], room: &mut Room) {
    let Source { dtype, window, boxes } = source;
    let Room { scratch, padded, spare } = room;
    let [plain, scratch] = &mut **scratch.get_or_insert_default();
    if !joined.is_crossed(&window.inner) {
        let boxes = whole_boxes(&joined.stencil, window, boxes);
        return stencil(&joined.stencil, dtype, window, &boxes, output, plain);
    }
    // The sums that a rolling window remembers are of places that mean other cells in each window.
    scratch.rolling = Default::default();
    let (pass, size) = (joined.pass().0, dtype.size());
    let mut run = |cells: &Region, boxes: &Boxes, output: &mut [u8]| {
        let (mut op, mut window) =
            pad(joined, &pass, dtype, (&window.domain, cells), boxes, padded);
        let whole = [(window.outer.clone(), &padded[..])];
        open_gradient(joined, cells, &mut op, &mut window);
        stencil(&op, dtype, &window, &whole, output, scratch);
    };
    let mut targets = joined.reads_by_pass(&window.domain, &window.inner);
    targets.pop();
    let faces = joined.faces_of(&window.inner);
    let is_by_face = faces.len() > 1 && matches!(pass.kind, StencilKind::Gradient { .. });
    if is_by_face {
        targets.push(faces.into_iter().map(|(_, cells)| cells).collect());
    }
    let mut made: Option<Vec<(Region, Buffer)>> = None;
    for regions in targets.into_iter().rev() {
        let inputs = made.as_deref().map_or_else(|| boxes.to_vec(), as_boxes);
        let mut make = |cells: Region| {
            let mut buffer = spare.pop().unwrap_or_default();
            run(&cells, &inputs, buffer.items(cells.cells() as usize * size));
            (cells, buffer)
        };
        let next = regions.into_iter().map(&mut make).collect();
        spare.extend(made.replace(next).into_iter().flatten().map(|(_, buffer)| buffer));
    }
    let inputs = made.as_deref().map_or_else(|| boxes.to_vec(), as_boxes);
    if is_by_face {
        inputs
            .iter()
            .for_each(|(own, cells)| copy_cells((own, cells), (&window.inner, output), size));
    } else {
        run(&window.inner, &inputs, output);
    }
    spare.extend(made.into_iter().flatten().map(|(_, buffer)| buffer));
}

fn as_boxes(made: &[(Region, Buffer)]) -> Vec<(Region, &[u8])> {
    made.iter().map(|(region, cells)| (region.clone(), &cells[..])).collect()
}

/// Leaves out the strips that were fetched for a seam, where they only repeat a part of other boxes.
pub(super) fn whole_boxes<'a>(
    op: &Stencil,
    Window { outer, .. }: &Window,
    boxes: &Boxes<'a>,
) -> Vec<(Region, &'a [u8])> {
    let is_reached = |axis| op.reaches.iter().any(|reach| reach.axis == axis);
    let fits = |part: Region| {
        (0..part.rank()).all(|axis| is_reached(axis) || part.0[axis] == outer.0[axis])
    };
    boxes.iter().filter(|(own, _)| own.intersect(outer).is_some_and(fits)).cloned().collect()
}

/// Fills a buffer with some cells of a domain and their margin for one pass. Gives that pass as if
/// the plane were periodic, and the window whose outer box the buffer is.
pub(super) fn pad(
    joined: &Joined,
    pass: &Stencil,
    dtype: DType,
    (domain, cells): (&Region, &Region),
    boxes: &Boxes,
    padded: &mut Buffer,
) -> (Stencil, Window) {
    let (mut flat, mut rules, size) = (pass.clone(), [Edge::Missing; 2], dtype.size());
    let edges = flat.kind.edges_mut();
    for (place, reach) in flat.reaches.iter_mut().enumerate() {
        if let Some(dim) = joined.dim_of(reach.axis) {
            reach.periodic = true;
            rules[dim] = edges.get(place).copied().unwrap_or(Edge::Missing);
        }
    }
    let window = flat.window(domain, cells);
    let shift = Vec::from_iter(window.inner.0.iter().zip(&cells.0).map(|(a, b)| a.start - b.start));
    let padded = padded.items(window.outer.cells() as usize * size);
    for (region, cells) in boxes {
        copy_cells((&region.plus(&shift), cells), (&window.outer, padded), size);
    }
    let missing = match (&pass.kind, dtype) {
        (StencilKind::Shift { fill }, _) => *fill,
        (_, DType::Float32) => u64::from(f32::NAN.to_bits()).to_le_bytes(),
        _ => f64::NAN.to_le_bytes(),
    };
    let target = Grid::new(joined, &window.outer, &shift);
    let sources = Vec::from_iter(boxes.iter().map(|it| Grid::new(joined, &it.0, &[])));
    let (all, mut lines) = (target.lines_from(&target), vec![None; boxes.len()]);
    let inside = joined.corners(domain).1;
    for (face, point) in target.points_beyond(inside) {
        let to = &mut padded[target.place(face, point).expect("it is the box's own") * size..];
        let mut fill = |cell: Scalar| {
            all.iter().for_each(|&(_, at)| to[at * size..][..size].copy_from_slice(&cell[..size]));
        };
        match joined.ghost(face, point, rules) {
            Ghost::Missing => fill(missing),
            Ghost::Zero => fill([0; 8]),
            Ghost::Cell { face, point, is_negated } => {
                for (nth, source) in sources.iter().enumerate() {
                    let Some(place) = source.place(face, point) else { continue };
                    let lines = lines[nth].get_or_insert_with(|| target.lines_from(source));
                    copy_line(&boxes[nth].1[place * size..], to, lines, size, is_negated);
                }
            }
        }
    }
    (flat, window)
}

fn copy_line(from: &[u8], to: &mut [u8], lines: &[(usize, usize)], size: usize, is_negated: bool) {
    for &(source, target) in lines {
        let cell = &mut to[target * size..][..size];
        cell.copy_from_slice(&from[source * size..][..size]);
        // Only floats are negated, and their sign is their last bit.
        cell[size - 1] ^= u8::from(is_negated) << 7;
    }
}

/// A gradient has its own formulas at an open edge, so its domain grows only across seams.
fn open_gradient(joined: &Joined, cells: &Region, op: &mut Stencil, window: &mut Window) {
    let StencilKind::Gradient { coordinate, .. } = &mut op.kind else { return };
    let (reach, face) = (&mut op.reaches[0], joined.faces_of(cells)[0].0);
    let dim = joined.dim_of(reach.axis).expect("a joined gradient runs in the plane");
    let [before, after] =
        [false, true].map(|is_end| joined.seam(face, Border { dim, is_end }).is_some());
    *coordinate = coordinate[usize::from(!before)..coordinate.len() - usize::from(!after)].into();
    let domain = &mut window.domain.0[reach.axis];
    *domain = domain.start - u64::from(before)..domain.end + u64::from(after);
    window.outer = window.outer.intersect(&window.domain).expect("both hold the inner cells");
    reach.periodic = false;
}

/// How a box's cells are found by their face, their point in the plane, and their other axes.
struct Grid {
    /// Its first and last face and point.
    first: [i64; 3],
    last: [i64; 3],
    strides: [usize; 3],
    /// The box, cut to its first cell on those axes, which is moved to 0.
    others: Region,
    region: Region,
}

impl Grid {
    /// For a box that has been moved up by `shift`.
    fn new(joined: &Joined, region: &Region, shift: &[u64]) -> Self {
        let (mut first, mut last, mut strides) = ([0; 3], [0; 3], [0; 3]);
        let plane = joined.plane.iter().map(|(axis, cells)| Some((*axis, cells.start)));
        let (mut others, mut region) = (region.clone(), region.clone());
        for (nth, axis) in [joined.faces].into_iter().chain(plane).enumerate() {
            let Some((axis, origin)) = axis else { continue };
            let origin = origin + shift.get(axis).unwrap_or(&0);
            first[nth] = region.0[axis].start as i64 - origin as i64;
            last[nth] = first[nth] + region.len(axis) as i64 - 1;
            strides[nth] = region.cells_over(axis + 1..region.rank()) as usize;
            (others.0[axis], region.0[axis]) = (0..1, 0..region.len(axis));
        }
        Self { first, last, strides, others, region }
    }

    fn place(&self, face: usize, [a, b]: Point) -> Option<usize> {
        let along = |(nth, x): (usize, i64)| {
            (self.first[nth] <= x && x <= self.last[nth])
                .then(|| (x - self.first[nth]) as usize * self.strides[nth])
        };
        [face as i64, a, b].into_iter().enumerate().map(along).sum()
    }

    /// For each cell on the other axes that both boxes have, its distance in `source` and in this box.
    fn lines_from(&self, source: &Self) -> Vec<(usize, usize)> {
        let points = self.others.intersect(&source.others).into_iter().flat_map(|it| it.points());
        points
            .map(|at| (source.region.place(&at) as usize, self.region.place(&at) as usize))
            .collect()
    }

    /// Its points that lie beyond a face whose last point is `inside`.
    fn points_beyond(&self, inside: Point) -> impl Iterator<Item = (usize, Point)> + use<> {
        let (first, last) = (self.first, self.last);
        let row = move |a: i64| {
            let skipped = if (0..=inside[0]).contains(&a) { 0..inside[1] + 1 } else { 0..0 };
            let after = skipped.end.max(first[2])..last[2] + 1;
            (first[2]..skipped.start.min(last[2] + 1)).chain(after).map(move |b| [a, b])
        };
        let face =
            move |face| (first[1]..=last[1]).flat_map(row).map(move |it| (face as usize, it));
        (first[0]..=last[0]).flat_map(face)
    }
}
