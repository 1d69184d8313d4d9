//! Spreading a table's cells over a grid.

mod loops;

use halocline_core::{Index, Region};

use self::loops::{Axis, Offsets, Run};
use crate::{simd::vectorised, transpose::transpose};

/// A lookup on the last axis goes cell by cell if its runs are shorter than this on average.
const SHORT_RUN: usize = 8;
/// The most bytes that a repeat copies at a time, so that it reads the first-level cache.
const REPEAT: usize = 8192;

/// Gives each cell of `to` the table's cell that `indices` name, if `from` holds it.
///
/// `from` is a box of the table. Cells have `size` bytes, and need no alignment.
pub fn gather(indices: &[Index], size: usize, from: (&Region, &[u8]), to: (&Region, &mut [u8])) {
    gather_some(indices, size, from, to, None);
}

/// The same, given an axis that is looked up, and in order the only places along it that `from` can serve.
pub fn gather_some(
    indices: &[Index],
    size: usize,
    from: (&Region, &[u8]),
    to: (&Region, &mut [u8]),
    some: Option<(usize, &[u32])>,
) {
    assert_eq!(from.1.len() as u64, from.0.cells() * size as u64, "`from` fills its region");
    assert_eq!(to.1.len() as u64, to.0.cells() * size as u64, "`to` fills its region");
    let Some((first, axes)) = loops::plan(indices, from.0, to.0, some) else { return };
    let (from, to) = (&from.1[first.from * size..], &mut to.1[first.to * size..]);
    match size {
        1 => spread::<1>(&axes, from, to),
        2 => spread::<2>(&axes, from, to),
        4 => spread::<4>(&axes, from, to),
        8 => spread::<8>(&axes, from, to),
        _ => unreachable!("no type has {size} bytes"),
    }
}

fn spread<const N: usize>(axes: &[Axis], from: &[u8], to: &mut [u8]) {
    let last = axes.last().expect("there are at least two loops");
    let is_scattered = last.runs.len() > 1 && last.cells() < SHORT_RUN * last.runs.len();
    let scattered: Vec<_> = if is_scattered { last.places().collect() } else { Vec::new() };
    walk::<N>(axes, &scattered, from.as_chunks().0, to.as_chunks_mut().0);
}

/// `scattered` has the last axis's places, if it goes cell by cell.
fn walk<const N: usize>(
    axes: &[Axis],
    scattered: &[Offsets],
    from: &[[u8; N]],
    to: &mut [[u8; N]],
) {
    let [axis, inner @ ..] = axes else { unreachable!("there are at least two loops") };
    for run in &axis.runs {
        let (from, to) = (&from[run.first.from..], &mut to[run.first.to..]);
        let repeats = run.step == 0 && axis.is_dense;
        let rows = Run { len: if repeats { 1 } else { run.len }, ..*run };
        match inner {
            [columns] if scattered.is_empty() => {
                for columns in &columns.runs {
                    let (from, to) = (&from[columns.first.from..], &mut to[columns.first.to..]);
                    block(&rows, columns, from, to);
                }
            }
            _ => {
                for row in 0..rows.len {
                    let (from, to) = (&from[row * rows.step..], &mut to[row * rows.pitch..]);
                    match inner {
                        [_] => scattered.iter().for_each(|place| to[place.to] = from[place.from]),
                        _ => walk(inner, scattered, from, to),
                    }
                }
            }
        }
        if repeats {
            repeat(to[..run.len * run.pitch].as_flattened_mut(), run.pitch * N);
        }
    }
}

/// Fills `bytes` with copies of the first `len`.
fn repeat(bytes: &mut [u8], mut len: usize) {
    let mut done = len;
    while done < bytes.len() {
        if done <= REPEAT {
            len = done;
        }
        bytes.copy_within(..len.min(bytes.len() - done), done);
        done += len;
    }
}

/// The two innermost loops.
fn block<const N: usize>(rows: &Run, columns: &Run, from: &[[u8; N]], to: &mut [[u8; N]]) {
    let len = columns.len;
    let starts = (0..rows.len).map(|row| (row * rows.step, row * rows.pitch));
    match (columns.step, columns.pitch) {
        (1, 1) => starts.for_each(|(a, b)| to[b..][..len].copy_from_slice(&from[a..][..len])),
        (0, 1) => vectorised!(|_| for (a, b) in starts {
            to[b..][..len].fill(from[a]);
        }),
        (step, 1) if rows.step == 1 => {
            let (from, to) = (from.as_flattened(), to.as_flattened_mut());
            transpose((from, step * N), (to, rows.pitch * N), [len, rows.len], N);
        }
        (step, pitch) => starts.for_each(|(a, b)| {
            (0..len).for_each(|i| to[b + i * pitch] = from[a + i * step]);
        }),
    }
}
