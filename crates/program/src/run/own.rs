//! The arrays that a program can change: its outputs and its scratch.

use bytemuck::cast_slice_mut;
use halocline_kernels::transpose;

use super::{
    inputs::{BLOCK, Cell, NAN, with_cell},
    mask::{GROUP, Group, LANES, Mask, put},
    words::{Operand, Words},
};
use crate::code::{Type, Word};

/// One array. Each of its *rows* has one cell of every lane. A lane's cells past its own length hold anything.
#[derive(Default)]
pub struct Rows {
    /// The rows, and then a group of spare words, so that a short row can be read as a whole group.
    cells: Vec<u64>,
    /// The words from one row to the next.
    pitch: usize,
    count: usize,
}

/// The pitch for this many lanes. Rows that were a power of two apart would share a few of the cache's sets.
pub fn pitch_for(lanes: usize) -> usize {
    if lanes > 2 * GROUP { lanes + 8 } else { lanes }
}

impl Rows {
    pub fn count(&self) -> usize {
        self.count
    }

    /// The words that it has allocated.
    pub fn capacity(&self) -> usize {
        self.cells.capacity()
    }

    /// Empties it, and keeps its memory.
    pub fn clear(&mut self, pitch: usize) {
        (self.pitch, self.count) = (pitch, 0);
    }

    /// The words that this many rows need.
    pub fn words_for(&self, count: usize) -> usize {
        count * self.pitch + GROUP
    }

    /// Makes room for more rows. It allocates at most an eighth more than it needs.
    pub fn grow(&mut self, count: usize) {
        let words = self.words_for(count);
        if self.cells.capacity() < words {
            self.cells.reserve_exact(words + words / 8 - self.cells.len());
        }
        if self.cells.len() < words {
            self.cells.resize(words, 0);
        }
        self.count = count;
    }

    /// Frees the memory that earlier lines needed.
    pub fn shrink(&mut self) {
        self.cells.truncate(self.words_for(self.count));
        self.cells.shrink_to_fit();
    }

    /// Makes it an output that has not been written.
    #[inline(always)]
    pub fn start_output(&mut self, count: usize, kind: Type) {
        self.grow(count);
        self.cells[..count * self.pitch].fill(if kind.is_float() { NAN } else { 0 });
    }

    #[inline(always)]
    pub fn cell(&mut self, lane: usize, index: usize) -> &mut u64 {
        &mut self.cells[index * self.pitch + lane]
    }

    #[inline(always)]
    fn group(&mut self, index: usize, group: usize) -> &mut Group {
        let cells = &mut self.cells[index * self.pitch + group * GROUP..];
        cells.first_chunk_mut().expect("there are spare words after the last row")
    }

    /// The indices have been checked.
    #[inline(always)]
    pub fn load(&self, index: Operand, (words, to): (&mut Words, Word), active: Mask) {
        match index {
            Operand::Shared(index) => {
                let groups = self.cells[index as usize * self.pitch..].as_chunks().0;
                words.write(
                    to,
                    active,
                    #[inline(always)]
                    |_, group| groups[group],
                );
            }
            Operand::Row(first) => {
                let indices = *words.row(first);
                let row = words.row_to_write(to, active);
                active.each_lane(
                    #[inline(always)]
                    |lane| row[lane] = self.cells[indices[lane] as usize * self.pitch + lane],
                );
            }
        }
    }

    /// The indices have been checked.
    #[inline(always)]
    pub fn store(&mut self, index: Operand, (words, value): (&mut Words, Operand), active: Mask) {
        match index {
            Operand::Shared(index) => {
                let value = words.source(value, 0);
                active.each_group(
                    #[inline(always)]
                    |nth, bits| put(bits, words.group(value, nth), self.group(index as usize, nth)),
                );
            }
            Operand::Row(first) => {
                let indices = words.row(first);
                active.each_lane(
                    #[inline(always)]
                    |lane| *self.cell(lane, indices[lane] as usize) = words.lane(value, lane),
                );
            }
        }
    }

    /// Clears the cells that lanes gain. None has a new length over `longest`.
    #[inline(always)]
    pub fn clear_gains(
        &mut self,
        words: &Words,
        [old, new]: [Operand; 2],
        longest: usize,
        active: Mask,
    ) {
        let Operand::Shared(old) = old else {
            return active.each_lane(|lane| {
                let gained = words.lane(old, lane)..words.lane(new, lane);
                gained.for_each(|index| *self.cell(lane, index as usize) = 0);
            });
        };
        for index in old as usize..longest {
            active.each_group(
                #[inline(always)]
                |group, bits| put(bits, &[0; GROUP], self.group(index, group)),
            );
        }
    }

    /// Writes the first `lanes` lines of an output, one after another.
    #[inline(always)]
    pub fn deliver(&self, kind: Type, lanes: usize, output: &mut [u8]) {
        with_cell!(kind, C => self.deliver_as::<C>(lanes, cast_slice_mut(output)));
    }

    #[inline(always)]
    fn deliver_as<C: Cell>(&self, lanes: usize, output: &mut [C]) {
        if self.count == 1 {
            return convert(&self.cells, &mut output[..lanes]);
        }
        let mut block = [[C::zeroed(); LANES]; BLOCK];
        for first in (0..self.count).step_by(BLOCK) {
            let count = BLOCK.min(self.count - first);
            for (nth, row) in block[..count].iter_mut().enumerate() {
                convert(&self.cells[(first + nth) * self.pitch..], &mut row[..lanes]);
            }
            let to = (&mut output[first..], self.count);
            transpose((block.as_flattened(), LANES), to, [count, lanes], 1);
        }
    }
}

#[inline(always)]
fn convert<C: Cell>(words: &[u64], cells: &mut [C]) {
    for (cell, &word) in cells.iter_mut().zip(words) {
        *cell = C::from_word(word);
    }
}
