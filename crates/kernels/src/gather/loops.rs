//! A gather as nested loops: as few as can be, with the longest rows innermost.

use std::ops::Range;

use halocline_core::{Index, Region};

/// A distance in cells, through the table's box and through the output.
#[derive(Clone, Copy, Default)]
pub(super) struct Offsets {
    pub from: usize,
    pub to: usize,
}

/// Cells that are `step` apart in the table's box, and `pitch` apart in the output.
#[derive(Clone, Copy)]
pub(super) struct Run {
    pub first: Offsets,
    pub len: usize,
    pub step: usize,
    pub pitch: usize,
}

/// One loop.
pub(super) struct Axis {
    pub runs: Vec<Run>,
    /// Whether the loops inside write every cell between one of its steps and the next, and no other.
    pub is_dense: bool,
}

impl Axis {
    pub fn cells(&self) -> usize {
        self.runs.iter().map(|run| run.len).sum()
    }

    pub fn places(&self) -> impl Iterator<Item = Offsets> {
        self.runs.iter().flat_map(|&Run { first, len, step, pitch }| {
            (0..len).map(move |i| Offsets { from: first.from + i * step, to: first.to + i * pitch })
        })
    }
}

/// Where the loops start, and two or more of them, outermost first. `None` if no cell is written.
pub(super) fn plan(
    indices: &[Index],
    from: &Region,
    to: &Region,
    some: Option<(usize, &[u32])>,
) -> Option<(Offsets, Vec<Axis>)> {
    if to.cells() == 0 {
        return None;
    }
    let mut first = Offsets::default();
    let mut followers = vec![Vec::new(); to.rank()];
    for (nth, index) in indices.iter().enumerate() {
        let (held, step) = (&from.0[nth], from.cells_over(nth + 1..from.rank()) as usize);
        match index {
            Index::Fixed(place) if !held.contains(place) => return None,
            Index::Fixed(place) => first.from += (place - held.start) as usize * step,
            Index::Along { axis, .. } | Index::Lookup { axis, .. } => {
                followers[*axis].push((index, held, step));
            }
            Index::Runs { .. } => {
                let indices = indices.iter().map(|index| index.in_first_run(to));
                return plan(&Vec::from_iter(indices), from, to, some);
            }
        }
    }
    // Innermost first, until the end.
    let mut axes: Vec<Axis> = Vec::with_capacity(to.rank() + 2);
    let (mut pitch, mut written) = (1, 1);
    for (own, (cells, follower)) in to.0.iter().zip(followers).enumerate().rev() {
        let len = (cells.end - cells.start) as usize;
        let whole = Run { first: Offsets::default(), len, step: 0, pitch };
        let runs = match follower[..] {
            [(&Index::Along { offset, .. }, held, step)] => {
                let start = i128::from(cells.start) + i128::from(offset);
                along(start - i128::from(held.start), held, Run { step, ..whole })
            }
            [.., (_, _, step)] => {
                let held = |x: usize| Some((x, place(&follower, cells.start + x as u64)?));
                match some.filter(|it| it.0 == own) {
                    Some((_, some)) => {
                        lookup(some.iter().filter_map(|&x| held(x as usize)), step, pitch)
                    }
                    None => lookup((0..len).filter_map(held), step, pitch),
                }
            }
            [] => vec![whole],
        };
        let axis = Axis { runs, is_dense: written == pitch };
        (pitch, written) = (pitch * len, written * axis.cells());
        match axis.runs[..] {
            [] => return None,
            [run] => wrap(&mut axes, &mut first, run, axis.is_dense),
            _ => axes.push(axis),
        }
    }
    order(&mut axes);
    Some((first, axes))
}

/// The part of `run` that is held, if its first cell is `start` places after the first that is.
fn along(start: i128, held: &Range<u64>, run: Run) -> Vec<Run> {
    let within = |place: i128| place.clamp(0, run.len as i128) as usize;
    let (skip, end) = (within(-start), within(i128::from(held.end - held.start) - start));
    if skip >= end {
        return Vec::new();
    }
    let first = Offsets { from: start.max(0) as usize * run.step, to: skip * run.pitch };
    vec![Run { first, len: end - skip, ..run }]
}

/// How far into the table's box some lookups put the cell `x` of the axis that they follow, if the
/// box holds it. Each comes with the places that are held, and the distance between them.
fn place(lookups: &[(&Index, &Range<u64>, usize)], x: u64) -> Option<usize> {
    lookups.iter().try_fold(0, |from, &(index, held, step)| {
        let Index::Lookup { start, places, .. } = index else {
            unreachable!("only lookups share an axis")
        };
        let place = places[(x - start) as usize];
        held.contains(&place).then(|| from + (place - held.start) as usize * step)
    })
}

/// The places that are held, in runs that stay on one place or rise by one.
fn lookup(places: impl Iterator<Item = (usize, usize)>, step: usize, pitch: usize) -> Vec<Run> {
    let mut runs: Vec<Run> = Vec::new();
    for (x, from) in places {
        let at = Offsets { from, to: x * pitch };
        if let Some(run) = runs.last_mut().filter(|run| run.first.to + run.len * pitch == at.to) {
            if run.len == 1 && run.first.from == at.from {
                run.step = 0;
            }
            if run.first.from + run.len * run.step == at.from {
                run.len += 1;
                continue;
            }
        }
        runs.push(Run { first: at, len: 1, step, pitch });
    }
    runs
}

/// Puts a loop of one run around the others, unless it is one cell or only lengthens the last.
fn wrap(axes: &mut Vec<Axis>, first: &mut Offsets, run: Run, is_dense: bool) {
    *first = Offsets { from: first.from + run.first.from, to: first.to + run.first.to };
    match axes.last_mut().map(|inner| &mut inner.runs[..]) {
        _ if run.len == 1 => {}
        Some([inner])
            if (run.step, run.pitch) == (inner.len * inner.step, inner.len * inner.pitch) =>
        {
            inner.len *= run.len;
        }
        _ => axes.push(Axis { runs: vec![Run { first: Offsets::default(), ..run }], is_dense }),
    }
}

/// Turns the loops outermost first. Where the innermost strides through the table, the one that
/// reads neighbouring cells goes next to it, and the two make a transposition.
fn order(axes: &mut Vec<Axis>) {
    while axes.len() < 2 {
        let once = Run { first: Offsets::default(), len: 1, step: 0, pitch: 1 };
        axes.push(Axis { runs: vec![once], is_dense: false });
    }
    let strides = axes[0].runs.iter().any(|run| run.step > 1);
    let reads_rows = |axis: &Axis| axis.runs.iter().all(|run| run.step == 1);
    if let Some(nth @ 2..) = axes.iter().position(reads_rows).filter(|_| strides) {
        axes[1..=nth].rotate_right(1);
        axes[1..=nth].iter_mut().for_each(|axis| axis.is_dense = false);
    }
    axes.reverse();
}
