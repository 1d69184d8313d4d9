//! Reading inputs, whose lines lie one after another, into lanes.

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

/// The cells of one input.
#[derive(Clone, Copy)]
pub struct Input<'a> {
    /// Whole lines of the input's type, one after another, and aligned to a cell's size.
    pub cells: &'a [u8],
    /// Which of those goes with each line that is run. Without it, each has its own.
    pub lines: Option<&'a [usize]>,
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
}

/// One input's state during a batch of lines.
pub struct Reader {
    kind: Type,
    length: usize,
    /// The lanes, and the first cell of each one's line.
    count: usize,
    starts: Vec<usize>,
    arrangement: Arrangement,
    /// Consecutive lines, transposed a block at a time when they are first needed. Many programs
    /// stop early, and the rest find each block in the cache.
    rows: Vec<u64>,
    is_transposed: Vec<bool>,
}

impl Reader {
    pub fn new(kind: Type, length: usize) -> Self {
        let (starts, rows, is_transposed) = Default::default();
        let arrangement = Arrangement::Shared;
        Self { kind, length, count: 0, starts, arrangement, rows, is_transposed }
    }

    /// Turns to `count` lines from `first`.
    pub fn start(&mut self, input: Input, first: usize, count: usize) {
        self.count = count;
        self.starts.clear();
        let is_consecutive = match input.lines.map(|all| &all[first..first + count]) {
            None => {
                self.starts.push(first * self.length);
                true
            }
            Some(lines) => {
                self.starts.extend(lines.iter().map(|line| line * self.length));
                lines.is_sorted_by(|a, b| a + 1 == *b)
            }
        };
        self.arrangement = match is_consecutive {
            true if count > 1 => Arrangement::Consecutive,
            _ if self.starts.is_sorted_by(|a, b| a == b) => Arrangement::Shared,
            _ => Arrangement::Scattered,
        };
        self.is_transposed.clear();
    }

    /// One lane's cell.
    #[inline(always)]
    pub fn cell(&self, input: Input, lane: usize, index: usize) -> u64 {
        let place = self.start_of(lane) + index;
        with_cell!(self.kind, C => cast_slice::<_, C>(input.cells)[place].to_word())
    }

    #[inline(always)]
    fn start_of(&self, lane: usize) -> usize {
        match self.arrangement {
            Arrangement::Shared => self.starts[0],
            Arrangement::Consecutive => self.starts[0] + lane * self.length,
            Arrangement::Scattered => self.starts[lane],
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
        with_cell!(self.kind, C => self.load_as::<C>(cast_slice(input.cells), index, (words, to), active));
    }

    #[inline(always)]
    fn load_as<C: Cell>(
        &mut self,
        cells: &[C],
        index: Operand,
        (words, to): (&mut Words, Word),
        active: Mask,
    ) {
        let first = self.starts[0];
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
            _ => {
                let mut indices = [0; LANES];
                active.each_lane(|lane| indices[lane] = words.lane(index, lane) as usize);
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
