//! Copying part of a box of any type into floats.

use std::ops::Range;

use bytemuck::{Pod, cast_slice};
use halocline_core::{DType, Region};

use crate::{buffer::Buffer, float::Float, simd::vectorised};

/// Cells of float32 in the widest vector.
pub(super) const VECTOR: usize = 16;

/// `count` steps, of `from` cells in the source and `to` cells in the target.
#[derive(Clone, Copy)]
pub(super) struct Loop {
    pub count: usize,
    pub from: usize,
    pub to: usize,
}

/// Cells from one to the next along an axis.
pub(super) fn stride(region: &Region, axis: usize) -> usize {
    region.cells_over(axis + 1..region.rank()) as usize
}

/// The places in `whole` of the cells that `part` has along some axes, at its start on all others.
pub(super) fn places(
    whole: &Region,
    part: &Region,
    axes: impl Iterator<Item = usize>,
) -> Vec<usize> {
    axes.fold(vec![whole.place(&part.start()) as usize], |places, axis| {
        let (len, stride) = (part.len(axis) as usize, stride(whole, axis));
        let mut more = Vec::with_capacity(places.len() * len);
        places.iter().for_each(|first| more.extend((0..len).map(|step| first + step * stride)));
        more
    })
}

/// Part of a box as floats.
pub(super) fn crop<'a, F: Float>(
    dtype: DType,
    (whole, cells): (&Region, &[u8]),
    part: &Region,
    room: &'a mut Buffer,
) -> &'a [F] {
    let (start, floats) = (whole.place(&part.start()) as usize, room.items(part.cells() as usize));
    Walk::new(part, whole, part, 0..part.rank()).convert(dtype, cells, start, floats);
    floats
}

/// A way through part of two boxes, in runs that are contiguous in both.
pub(super) struct Walk {
    /// The outermost comes last.
    loops: Vec<Loop>,
    pub run: usize,
}

impl Walk {
    /// `axes` go on to the last.
    pub fn new(part: &Region, from: &Region, to: &Region, axes: Range<usize>) -> Self {
        let mut loops = vec![Loop { count: 1, from: 1, to: 1 }];
        for axis in axes.rev().filter(|&axis| part.len(axis) > 1) {
            let count = part.len(axis) as usize;
            let (from, to) = (stride(from, axis), stride(to, axis));
            match loops.last_mut() {
                Some(last) if (from, to) == (last.count * last.from, last.count * last.to) => {
                    last.count *= count;
                }
                _ => loops.push(Loop { count, from, to }),
            }
        }
        Self { run: loops.remove(0).count, loops }
    }

    /// Converts the cells from `start` on. `F` must be float64 unless they are float32.
    pub fn convert<F: Float>(&self, dtype: DType, cells: &[u8], start: usize, to: &mut [F]) {
        macro_rules! from {
            ($type:ty) => {{
                let cells = &cast_slice::<_, $type>(cells)[start..];
                nest(&self.loops, self.run, cells, to, |cell| F::round(cell as f64))
            }};
        }
        match dtype {
            DType::Float32 => from!(f32),
            _ if size_of::<F>() != size_of::<f64>() => unreachable!("{dtype} as float32"),
            DType::Float64 => from!(f64),
            DType::Bool | DType::UInt8 => from!(u8),
            DType::UInt16 => from!(u16),
            DType::UInt32 => from!(u32),
            DType::UInt64 => from!(u64),
            DType::Int8 => from!(i8),
            DType::Int16 => from!(i16),
            DType::Int32 => from!(i32),
            DType::Int64 => from!(i64),
        }
    }
}

fn nest<T: Pod, F>(
    loops: &[Loop],
    run: usize,
    cells: &[T],
    to: &mut [F],
    convert: impl Fn(T) -> F + Copy,
) {
    match *loops {
        [] => rows(Loop { count: 1, from: 0, to: 0 }, run, cells, to, convert),
        [only] => rows(only, run, cells, to, convert),
        [ref inner @ .., outer] => (0..outer.count).for_each(|step| {
            nest(inner, run, &cells[step * outer.from..], &mut to[step * outer.to..], convert);
        }),
    }
}

/// Converts rows of `len` cells.
pub(super) fn rows<T: Pod, F>(
    each @ Loop { count, from, to }: Loop,
    len: usize,
    cells: &[T],
    floats: &mut [F],
    convert: impl Fn(T) -> F,
) {
    let convert = &convert;
    if len < 4 {
        // The sides of a halo, for which setting up a loop along each row costs more than the copy.
        for column in 0..len {
            for row in 0..count {
                floats[row * to + column] = convert(cells[row * from + column]);
            }
        }
    } else if len < VECTOR {
        in_vectors::<4, T, F>(each, len, cells, floats, convert);
    } else if size_of::<T>() == size_of::<F>() {
        vectorised!(|_| in_vectors::<VECTOR, T, F>(each, len, cells, floats, convert));
    } else {
        vectorised!(|_| for row in 0..count {
            let (cells, row) = (&cells[row * from..][..len], &mut floats[row * to..][..len]);
            row.iter_mut().zip(cells).for_each(|(float, &cell)| *float = convert(cell));
        });
    }
}

/// Takes each row in vectors of `N` cells, of which the last overlaps the one before it. A plain loop
/// would become a call of `memcpy` for each row.
#[inline(always)]
fn in_vectors<const N: usize, T: Pod, F>(
    Loop { count, from, to }: Loop,
    len: usize,
    cells: &[T],
    floats: &mut [F],
    convert: &impl Fn(T) -> F,
) {
    for row in 0..count {
        let (cells, floats) = (&cells[row * from..][..len], &mut floats[row * to..][..len]);
        let mut column = 0;
        while let Some((floats, cells)) =
            floats[column..].first_chunk_mut().zip(cells[column..].first_chunk::<N>())
        {
            *floats = cells.map(convert);
            if column + N == len {
                break;
            }
            column = (column + N).min(len - N);
        }
    }
}
