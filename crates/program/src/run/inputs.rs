//! Reading inputs, whose lines lie one after another, into lanes.

use std::ops::Range;

use bytemuck::{Pod, cast_slice, cast_slice_mut};
use halocline_kernels::transpose;

use super::{
    mask::{GROUP, LANES, Mask, group_of},
    words::{Operand, Words},
};
use crate::{
    code::{Type, Word},
    operations::Held,
};

/// The cells of one input, which have its type and are aligned to its size.
#[allow(missing_docs)]
#[derive(Clone, Copy)]
pub enum Input<'a> {
    /// A line for each that is run, one after another.
    Lines(&'a [u8]),
    /// Any number of lines, and which of those goes with each that is run.
    Listed { cells: &'a [u8], lines: &'a [usize] },
    /// Lines that overlap: where each starts, and how far each of its cells is from there.
    Windows { cells: &'a [u8], starts: &'a [usize], places: &'a [usize] },
}

impl<'a> Input<'a> {
    #[inline(always)]
    fn cells<C: Cell>(self) -> &'a [C] {
        let (Self::Lines(cells) | Self::Listed { cells, .. } | Self::Windows { cells, .. }) = self;
        cast_slice(cells)
    }

    /// How far a cell is from the start of its line.
    #[inline(always)]
    fn place(self, index: usize) -> usize {
        if let Self::Windows { places, .. } = self { places[index] } else { index }
    }
}

/// A cell of an input or an output.
pub trait Cell: Pod {
    fn to_word(self) -> u64;

    /// Any NaN becomes NumPy's.
    fn from_word(word: u64) -> Self;
}

macro_rules! cell {
    ($type:ty, $to_word:expr, $from_word:expr) => {
        impl Cell for $type {
            #[inline(always)]
            fn to_word(self) -> u64 {
                $to_word(self)
            }

            #[inline(always)]
            fn from_word(word: u64) -> Self {
                $from_word(word)
            }
        }
    };
}

/// The bits of NumPy's `nan`.
pub const NAN: u64 = 0x7ff8 << 48;

cell!(u8, |cell| u64::from(cell != 0), |word| word as u8);
cell!(i64, Held::word, Held::of);
cell!(f32, Held::word, |word| match f32::of(word) {
    cell if cell.is_nan() => f32::from_bits(0x7fc0_0000),
    cell => cell,
});
cell!(f64, Held::word, |word| f64::of(if f64::of(word).is_nan() { NAN } else { word }));

/// Evaluates an expression with a name for the [`Cell`] of a [`Type`].
macro_rules! with_cell {
    ($kind:expr, $cell:ident => $work:expr) => {
        match $kind {
            Type::Bool => with_cell!(@as u8, $cell, $work),
            Type::Int64 => with_cell!(@as i64, $cell, $work),
            Type::Float32 => with_cell!(@as f32, $cell, $work),
            Type::Float64 => with_cell!(@as f64, $cell, $work),
        }
    };
    (@as $type:ty, $cell:ident, $work:expr) => {{
        type $cell = $type;
        $work
    }};
}

pub(super) use with_cell;

/// The cells of each line that are transposed together.
pub const BLOCK: usize = 16;

/// How the lanes' lines lie in an input.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Arrangement {
    Shared,
    Consecutive,
    Scattered,
    /// Windows, most of which start one cell after the last.
    InRuns,
}

/// One input's state during a batch of lines.
pub struct Reader {
    kind: Type,
    length: usize,
    /// The lanes, and the first cell of each one's line.
    count: usize,
    starts: Vec<usize>,
    arrangement: Arrangement,
    /// The lanes whose windows follow each other.
    runs: Vec<Range<usize>>,
    /// Consecutive lines, transposed a block at a time when they are first needed. Many programs
    /// stop early, and the rest find each block in the cache.
    rows: Vec<u64>,
    is_transposed: Vec<bool>,
}

impl Reader {
    pub fn new(kind: Type, length: usize) -> Self {
        let (starts, runs, rows, is_transposed) = Default::default();
        let arrangement = Arrangement::Shared;
        Self { kind, length, count: 0, starts, arrangement, runs, rows, is_transposed }
    }

    /// Turns to `count` lines from `first`.
    #[inline(always)]
    pub fn start(&mut self, input: Input, first: usize, count: usize) {
        self.count = count;
        self.starts.clear();
        self.is_transposed.clear();
        self.arrangement = match input {
            Input::Lines(_) => {
                self.starts.push(first * self.length);
                if count > 1 { Arrangement::Consecutive } else { Arrangement::Shared }
            }
            Input::Listed { lines, .. } => {
                let lines = &lines[first..first + count];
                self.starts.extend(lines.iter().map(|line| line * self.length));
                if lines.is_sorted_by(|a, b| a == b) {
                    Arrangement::Shared
                } else if lines.is_sorted_by(|a, b| a + 1 == *b) {
                    Arrangement::Consecutive
                } else {
                    Arrangement::Scattered
                }
            }
            Input::Windows { starts, .. } => {
                self.starts.extend(&starts[first..first + count]);
                self.runs.clear();
                let mut lane = 0;
                while lane < count {
                    let rest = &self.starts[lane..];
                    let len = rest.iter().zip(rest[0]..).take_while(|(a, b)| *a == b).count();
                    self.runs.push(lane..lane + len);
                    lane += len;
                }
                Arrangement::InRuns
            }
        };
    }

    /// One lane's cell.
    #[inline(always)]
    pub fn cell(&self, input: Input, lane: usize, index: usize) -> u64 {
        let place = self.start_of(lane) + input.place(index);
        with_cell!(self.kind, C => input.cells::<C>()[place].to_word())
    }

    #[inline(always)]
    fn start_of(&self, lane: usize) -> usize {
        match self.arrangement {
            Arrangement::Shared => self.starts[0],
            Arrangement::Consecutive => self.starts[0] + lane * self.length,
            Arrangement::Scattered | Arrangement::InRuns => self.starts[lane],
        }
    }

    /// The indices have been checked.
    #[inline(always)]
    pub fn load(
        &mut self,
        input: Input,
        index: Operand,
        (words, to): (&mut Words, Word),
        active: Mask,
    ) {
        with_cell!(self.kind, C => self.load_as::<C>(input, index, (words, to), active));
    }

    #[inline(always)]
    fn load_as<C: Cell>(
        &mut self,
        input: Input,
        index: Operand,
        (words, to): (&mut Words, Word),
        active: Mask,
    ) {
        let (cells, first) = (input.cells::<C>(), self.starts[0]);
        let mut joined;
        let row = match (self.arrangement, index) {
            (Arrangement::Shared, Operand::Shared(index)) => {
                return words.share(to, cells[first + index as usize].to_word(), active);
            }
            (Arrangement::Consecutive, Operand::Shared(index)) => {
                let whole = self.count.next_multiple_of(GROUP);
                match cells.get(first..first + whole).filter(|_| self.length == 1) {
                    Some(row) => row,
                    None => self.row(&cells[first..], index as usize),
                }
            }
            (Arrangement::InRuns, Operand::Shared(index)) => {
                let cells = &cells[input.place(index as usize)..];
                match cells.get(first..first + LANES).filter(|_| self.runs.len() == 1) {
                    Some(row) => row,
                    None => {
                        joined = [C::zeroed(); LANES];
                        for run in &self.runs {
                            joined[run.clone()]
                                .copy_from_slice(&cells[self.starts[run.start]..][..run.len()]);
                        }
                        &joined
                    }
                }
            }
            _ => {
                let mut indices = [0; LANES];
                active.each_lane(|lane| {
                    indices[lane] = input.place(words.lane(index, lane) as usize)
                });
                let row = words.row_to_write(to, active);
                return active.each_lane(
                    #[inline(always)]
                    |lane| row[lane] = cells[self.start_of(lane) + indices[lane]].to_word(),
                );
            }
        };
        let groups = row.as_chunks::<GROUP>().0;
        words.write(
            to,
            active,
            #[inline(always)]
            |_, group| {
                let cells = &groups[group];
                group_of(
                    #[inline(always)]
                    |lane| cells[lane].to_word(),
                )
            },
        );
    }

    /// The cell at one index of each of some consecutive lines, and then others to fill a group.
    fn row<C: Cell>(&mut self, lines: &[C], index: usize) -> &[C] {
        let (length, count, block) = (self.length, self.count, index / BLOCK);
        if self.is_transposed.is_empty() {
            self.is_transposed.resize(length.div_ceil(BLOCK), false);
            let words = ((length * count + GROUP) * size_of::<C>()).div_ceil(size_of::<u64>());
            if self.rows.len() < words {
                self.rows = Vec::new();
                self.rows = vec![0; words];
            }
        }
        let rows: &mut [C] = cast_slice_mut(&mut self.rows);
        if !std::mem::replace(&mut self.is_transposed[block], true) {
            let first = block * BLOCK;
            let shape = [count, BLOCK.min(length - first)];
            transpose((&lines[first..], length), (&mut rows[first * count..], count), shape, 1);
        }
        &rows[index * count..][..count.next_multiple_of(GROUP)]
    }
}
