//! Totals of the blocks of one tile, an axis at a time from the last, by the scans' rules.

use std::{mem::swap, ops::Range};

use bytemuck::{Pod, cast_slice, cast_slice_mut};
use halocline_core::{Blocks, DType, Finer, Fold, Missing, Region};

use crate::{
    buffer::Buffer,
    float::Float,
    scan::rules::{Extreme, FloatSum, Rule},
    simd::vectorised,
};

/// Totals the blocks of any number of tiles.
pub struct BlockKernel {
    blocks: Blocks,
    input: DType,
    /// What is taken from an input cell's coordinates to give its place among the chunks.
    shift: Vec<u64>,
    values: [Buffer; 2],
    counts: [Buffer; 2],
}

/// One axis of a tile, whose later axes have been reduced.
struct Axis {
    len: usize,
    window: usize,
    /// The cells from one place on it to the next.
    pitch: usize,
    /// Each block that is short or is in two chunks, as its places in the first and in the second.
    odd: Vec<[Range<usize>; 2]>,
}

impl BlockKernel {
    /// For an input of floats that fills `domain`.
    pub fn new(blocks: &Blocks, input: DType, domain: &Region) -> Self {
        let shift = domain.minus(&Finer(&blocks.windows).makes(domain).start()).start();
        let (values, counts) = Default::default();
        Self { blocks: blocks.clone(), input, shift, values, counts }
    }

    /// About the most working memory that it takes for a tile of this many results.
    pub fn memory_bytes(&self, results: u64) -> u64 {
        results * self.blocks.windows.iter().product::<u64>() * size_of::<f64>() as u64
    }

    /// Fills `output` with the results of a box of cells that starts at a block.
    pub fn run(&mut self, tile: &Region, cells: &[u8], output: &mut [u8]) {
        match self.input {
            DType::Float32 => self.of_floats::<f32>(tile, cast_slice(cells), output),
            _ => self.of_floats::<f64>(tile, cast_slice(cells), output),
        }
    }

    fn of_floats<F: Float>(&mut self, tile: &Region, cells: &[F], output: &mut [u8])
    where
        Extreme<F, true>: Rule<Input = F, Total = F>,
        Extreme<F, false>: Rule<Input = F, Total = F>,
    {
        let axes = &self.axes(&tile.minus(&self.shift));
        let Self { blocks: Blocks { fold, min_count, .. }, values, counts, .. } = self;
        match *fold {
            Fold::Min => output.copy_from_slice(cast_slice(by_rule(
                Extreme::<F, false>::NEW,
                cells,
                axes,
                values,
            ))),
            Fold::Max => output.copy_from_slice(cast_slice(by_rule(
                Extreme::<F, true>::NEW,
                cells,
                axes,
                values,
            ))),
            Fold::Count => {
                let output: &mut [i64] = cast_slice_mut(output);
                let counts = count(cells, axes, counts);
                output.iter_mut().zip(counts).for_each(|(cell, &count)| *cell = count.into());
            }
            Fold::Sum | Fold::Mean => {
                let sums = by_rule(FloatSum::<F, f64>::new(Missing::Skip), cells, axes, values);
                let (is_mean, least) = (*fold == Fold::Mean, *min_count);
                let counts = count(cells, axes, counts);
                let all = cast_slice_mut::<_, F>(output).iter_mut().zip(sums).zip(counts);
                vectorised!(|_| for ((cell, &sum), &count) in all {
                    // Adding +0.0 makes the sum of no values +0.0.
                    let result = if is_mean { sum / f64::from(count) } else { sum + 0.0 };
                    *cell = if u64::from(count) < least {
                        F::MISSING
                    } else {
                        F::round(result).canonical()
                    };
                });
            }
        }
    }

    /// Those that have blocks, from the last.
    fn axes(&self, tile: &Region) -> Vec<Axis> {
        let (mut axes, mut pitch) = (Vec::new(), 1);
        for axis in (0..tile.rank()).rev() {
            let (len, window) = (tile.len(axis) as usize, self.blocks.windows[axis] as usize);
            let (first, chunk) = (tile.0[axis].start, self.blocks.chunks[axis]);
            let parts = |start: usize| {
                let end = len.min(start + window);
                let edge = end.min(start + (chunk - (first + start as u64) % chunk) as usize);
                [start..edge, edge..end]
            };
            if window > 1 {
                let odd = (0..len).step_by(window).map(parts).filter(|it| it[0].len() < window);
                axes.push(Axis { len, window, pitch, odd: odd.collect() });
            }
            pitch *= len.div_ceil(window);
        }
        axes
    }
}

fn count<'a, F: Float>(cells: &[F], axes: &[Axis], rooms: &'a mut [Buffer; 2]) -> &'a [u32] {
    totals(cells, axes, rooms, |cell| u32::from(!cell.is_missing()), |a, b| a + b)
}

fn by_rule<'a, R: Rule>(
    rule: R,
    cells: &[R::Input],
    axes: &[Axis],
    rooms: &'a mut [Buffer; 2],
) -> &'a [R::Total] {
    totals(cells, axes, rooms, move |cell| rule.lift(rule.before(cell), 0), R::combine)
}

/// Each block's total. `lift` gives that of one cell.
fn totals<'a, I: Pod, T: Pod>(
    cells: &[I],
    axes: &[Axis],
    [made, spare]: &'a mut [Buffer; 2],
    lift: impl Fn(I) -> T + Copy,
    join: impl Fn(T, T) -> T + Copy,
) -> &'a [T] {
    let mut count = axes[0].reduce(cells, made, lift, join);
    for axis in &axes[1..] {
        count = axis.reduce(made.items(count), spare, |total: T| total, join);
        swap(made, spare);
    }
    made.items(count)
}

impl Axis {
    /// Writes the totals along this axis, and says how many there are.
    fn reduce<I: Pod, T: Pod>(
        &self,
        cells: &[I],
        room: &mut Buffer,
        lift: impl Fn(I) -> T + Copy,
        join: impl Fn(T, T) -> T + Copy,
    ) -> usize {
        let &Self { len, window, pitch, ref odd } = self;
        let (sheet, made) = (len * pitch, len.div_ceil(window) * pitch);
        let totals: &mut [T] = room.items(cells.len() / sheet * made);
        // With no short block, all the sheets are one long run of blocks.
        let (long, all) =
            if len % window == 0 { (cells.len(), totals.len()) } else { (sheet, made) };
        vectorised!(|_| for (cells, totals) in cells.chunks(long).zip(totals.chunks_mut(all)) {
            match (pitch, window) {
                // A constant length lets the compiler put neighbouring blocks in one vector.
                (1, 2) => side_by_side(cells.as_chunks::<2>().0.iter(), totals, lift, join),
                (1, 3) => side_by_side(cells.as_chunks::<3>().0.iter(), totals, lift, join),
                (1, 4) => side_by_side(cells.as_chunks::<4>().0.iter(), totals, lift, join),
                (1, _) => side_by_side(cells.chunks_exact(window), totals, lift, join),
                _ => {
                    for (rows, totals) in
                        cells.chunks_exact(window * pitch).zip(totals.chunks_mut(pitch))
                    {
                        add_rows(rows, totals, lift, join);
                    }
                }
            }
        });
        for (cells, totals) in cells.chunks(sheet).zip(totals.chunks_mut(made)) {
            for parts in odd {
                let totals = &mut totals[parts[0].start / window * pitch..][..pitch];
                for (column, total) in totals.iter_mut().enumerate() {
                    let of = |part: &Range<usize>| {
                        part.clone().map(|x| lift(cells[x * pitch + column])).reduce(join)
                    };
                    *total = parts.iter().filter_map(of).reduce(join).expect("a block has a cell");
                }
            }
        }
        totals.len()
    }
}

#[inline(always)]
fn side_by_side<I: Pod, T: Pod>(
    blocks: impl Iterator<Item = impl AsRef<[I]>>,
    totals: &mut [T],
    lift: impl Fn(I) -> T,
    join: impl Fn(T, T) -> T,
) {
    for (total, block) in totals.iter_mut().zip(blocks) {
        let block = block.as_ref();
        *total = block[1..].iter().fold(lift(block[0]), |total, &cell| join(total, lift(cell)));
    }
}

#[inline(always)]
fn add_rows<I: Pod, T: Pod>(
    rows: &[I],
    totals: &mut [T],
    lift: impl Fn(I) -> T,
    join: impl Fn(T, T) -> T,
) {
    for (total, &cell) in totals.iter_mut().zip(rows) {
        *total = lift(cell);
    }
    for row in rows[totals.len()..].chunks(totals.len()) {
        for (total, &cell) in totals.iter_mut().zip(row) {
            *total = join(*total, lift(cell));
        }
    }
}
