//! `sort`, `argsort` and `select`, which take one lane at a time.

use super::{
    Input,
    batch::Batch,
    inputs::NAN,
    mask::{GROUP, Mask},
};
use crate::{
    code::{Array, Instruction, Word},
    operations::Held,
};

/// The lanes that are copied out of an array together: those of one cache line.
const TOGETHER: usize = 8;
/// Longer lines are taken one at a time, and the memory for them is not kept.
const SHORT_LINE: usize = 1 << 16;

/// Integers that have the order of some lanes' cells.
#[derive(Default)]
pub struct Keys([Vec<i64>; TOGETHER]);

impl Keys {
    /// The most that it holds for short lines. For a long one, `argsort` holds two words a cell.
    pub const BYTES: usize = (TOGETHER + 1) * SHORT_LINE * size_of::<i64>();
}

/// Flips a negative float's bits so that it sorts as an integer, or flips them back.
fn flipped(word: i64) -> i64 {
    word ^ ((word >> 63) as u64 >> 1) as i64
}

impl Batch {
    /// Does an instruction for the first few of the lanes that wait for it, and gives the others.
    pub(super) fn sort_some(
        &mut self,
        instruction: Instruction,
        inputs: &[Input],
        waiting: Mask,
    ) -> Mask {
        let (array, length, is_float) = match instruction {
            Instruction::Sort { own, length, is_float } => (Array::Own(own), length, is_float),
            Instruction::Argsort { array, length, is_float, .. }
            | Instruction::Select { array, length, is_float, .. } => (array, length, is_float),
            _ => unreachable!("{instruction:?} does not sort"),
        };
        let (mut keys, first) = (std::mem::take(&mut self.keys), waiting.first().unwrap_or(0));
        let mut lanes = Vec::with_capacity(TOGETHER);
        let neighbours =
            (first..(first + 1).next_multiple_of(TOGETHER)).filter(|&it| waiting.has(it));
        lanes.extend(neighbours.map(|lane| (lane, self.words.get(length, lane) as usize)));
        if lanes.iter().any(|it| it.1 > SHORT_LINE) {
            lanes.truncate(1);
        }
        self.copy_out(array, inputs, &lanes, &mut keys);

        let mut rest = waiting;
        for (&(lane, length), keys) in lanes.iter().zip(&mut keys.0) {
            if is_float {
                let zero =
                    if matches!(instruction, Instruction::Argsort { .. }) { 0.0 } else { -0.0 };
                for key in keys.iter_mut() {
                    let cell = f64::of(*key as u64) + zero;
                    *key = flipped(if cell.is_nan() { NAN } else { cell.word() } as i64);
                }
            }
            self.order(instruction, lane, keys, is_float);
            rest.0[lane / GROUP] &= !(1 << (lane % GROUP));
            self.work += 1 + length as u64 / 2;
        }
        if let Instruction::Sort { own, .. } | Instruction::Argsort { own, .. } = instruction {
            for index in 0..lanes.iter().map(|it| it.1).max().unwrap_or(0) {
                for (&(lane, _), keys) in lanes.iter().zip(&keys.0).filter(|it| index < it.0.1) {
                    *self.own[own].cell(lane, index) = keys[index] as u64;
                }
            }
        }
        keys.0[0].clear();
        keys.0[0].shrink_to(SHORT_LINE);
        self.keys = keys;
        rest
    }

    /// `lanes` come with their lengths.
    fn copy_out(
        &mut self,
        array: Array,
        inputs: &[Input],
        lanes: &[(usize, usize)],
        keys: &mut Keys,
    ) {
        for (&(lane, length), keys) in lanes.iter().zip(&mut keys.0) {
            keys.clear();
            keys.reserve_exact(length);
            match array {
                Array::Input(nth) => {
                    let cell = |index| self.readers[nth].cell(inputs[nth], lane, index) as i64;
                    keys.extend((0..length).map(cell));
                }
                Array::Table(nth) => {
                    keys.extend(self.program.tables[nth].iter().map(|&it| it as i64))
                }
                Array::Own(_) => keys.resize(length, 0),
            }
        }
        let Array::Own(own) = array else { return };
        // Each lane takes its part of a few rows while those are in the first-level cache.
        for first in (0..lanes.iter().map(|it| it.1).max().unwrap_or(0)).step_by(128) {
            for (&(lane, _), keys) in lanes.iter().zip(&mut keys.0) {
                for (index, key) in keys.iter_mut().enumerate().skip(first).take(128) {
                    *key = *self.own[own].cell(lane, index) as i64;
                }
            }
        }
    }

    /// Sets `select`'s registers, or leaves in `keys` the words that are to be stored.
    fn order(&mut self, instruction: Instruction, lane: usize, keys: &mut [i64], is_float: bool) {
        let word = |key: i64| if is_float { flipped(key) } else { key };
        match instruction {
            Instruction::Select { to, rank, .. } => {
                let (_, &mut low, above) =
                    keys.select_nth_unstable(self.words.get(rank, lane) as usize);
                let high = above.iter().copied().min().unwrap_or(low);
                self.set_lane(to[0], lane, word(low));
                self.set_lane(to[1], lane, word(high));
            }
            Instruction::Argsort { .. } => {
                let mut order = Vec::from_iter(0..keys.len() as u32);
                order.sort_unstable_by_key(|&index| (keys[index as usize], index));
                keys.iter_mut().zip(order).for_each(|(key, index)| *key = index.into());
            }
            _ => {
                keys.sort_unstable();
                keys.iter_mut().for_each(|key| *key = word(*key));
            }
        }
    }

    fn set_lane(&mut self, to: Word, lane: usize, word: i64) {
        self.words.row_to_write(to, Mask::below(lane + 1) & !Mask::below(lane))[lane] = word as u64;
    }
}
