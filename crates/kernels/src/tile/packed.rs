//! The packed form of a tile.
//!
//! The tile is read as rows, usually one for each time step, and each row as groups of 64 cells.
//! A cell is *blank* (it has one chosen bit pattern, usually NaN), or repeats the last value in its
//! column, or differs from it. Land, gaps, fills and running maxima therefore cost a bit at most.
//! Differences are between bit patterns, as wrapping integers, so nothing is ever rounded.
//!
//! The body is the blank word, the length of the [blocks](super::blocks) as a `u64`, the blocks,
//! and each group's [masks](super::masks).

use bytemuck::{bytes_of, bytes_of_mut};
use halocline_core::DType;

use super::{
    blocks::{Packer, Unpacker},
    masks::{GROUP, MASK_BYTES, Masks},
    vectors::{Vectors, join, load, split, store},
    word::Word,
};
use crate::{buffer::Buffer, float::Float, simd::vectorised};

/// Returns the body's length, or `None` if it does not fit.
pub(super) fn encode(dtype: DType, shape: &[u64], cells: &[u8], into: &mut [u8]) -> Option<usize> {
    let rows = Rows::new(dtype, shape, cells.len());
    match dtype.size() {
        8 => vectorised!(|vectors| rows.encode::<u64>(vectors, cells, into)),
        _ => vectorised!(|vectors| rows.encode::<u32>(vectors, cells, into)),
    }
}

/// Returns `None` if the body is malformed.
pub(super) fn decode(dtype: DType, shape: &[u64], body: &[u8], cells: &mut [u8]) -> Option<()> {
    let rows = Rows::new(dtype, shape, cells.len());
    match dtype.size() {
        8 => vectorised!(|vectors| rows.decode::<u64>(vectors, body, cells)),
        _ => vectorised!(|vectors| rows.decode::<u32>(vectors, body, cells)),
    }
}

/// How a tile is read as rows. The last row may be short.
#[derive(Clone, Copy)]
struct Rows {
    dtype: DType,
    /// Cells in a row.
    len: usize,
}

impl Rows {
    /// A row is one step of the first axis that has several, or enough steps to fill a group.
    fn new(dtype: DType, shape: &[u64], bytes: usize) -> Self {
        let steps = shape.iter().find(|&&len| len > 1).map_or(1, |&len| len as usize);
        let step = (bytes / dtype.size()).div_ceil(steps);
        Self { dtype, len: step * (GROUP / step).max(1) }
    }

    fn groups(self) -> usize {
        self.len.div_ceil(GROUP)
    }

    #[inline(always)]
    fn encode<W: Word>(
        self,
        vectors: impl Vectors<W>,
        cells: &[u8],
        into: &mut [u8],
    ) -> Option<usize> {
        let (size, blank) = (self.dtype.size(), choose_blank::<W>(self.dtype, cells));
        let (header, into) = into.split_at_mut_checked(size_of::<W>() + 8)?;
        let rows = cells.chunks(self.len * size);
        let (mut masks, mut masks_len) = (vec![0; rows.len() * self.groups() * MASK_BYTES], 0);
        let (mut memory, mut packer) = (Buffer::default(), Packer::new(into));
        let mut above = Above::new(&mut memory, self.groups());
        let mut words = [blank; GROUP];
        for (nth, row) in rows.enumerate() {
            for (mut group, (last, blanks)) in row.chunks(GROUP * size).zip(above.groups()) {
                if group.len() < size_of_val(&words) {
                    words = [blank; GROUP];
                    widen(size, group, &mut words);
                    group = bytes_of(&words);
                }
                let found = split(vectors, group, blank, last, packer.room());
                masks_len += found.write(*blanks, masks[masks_len..].first_chunk_mut()?);
                *blanks = found.blank;
                packer.advance(found.changed.count_ones() as usize)?;
            }
            if nth == 0 {
                above.guess_blanks();
            }
        }
        let blocks_len = packer.finish()?;
        into[blocks_len..].get_mut(..masks_len)?.copy_from_slice(&masks[..masks_len]);
        store(blank, header);
        store(blocks_len as u64, &mut header[size_of::<W>()..]);
        Some(header.len() + blocks_len + masks_len)
    }

    #[inline(always)]
    fn decode<W: Word>(
        self,
        vectors: impl Vectors<W>,
        body: &[u8],
        cells: &mut [u8],
    ) -> Option<()> {
        let (header, body) = body.split_at_checked(size_of::<W>() + 8)?;
        let (blank, blocks_len): (W, u64) = (load(header), load(&header[size_of::<W>()..]));
        let (blocks, mut masks) = body.split_at_checked(blocks_len.try_into().ok()?)?;
        let (mut memory, mut unpacker) = (Buffer::default(), Unpacker::new(blocks));
        let mut above = Above::new(&mut memory, self.groups());
        let (size, mut words) = (self.dtype.size(), [blank; GROUP]);
        for (nth, row) in cells.chunks_mut(self.len * size).enumerate() {
            for (group, (last, blanks)) in row.chunks_mut(GROUP * size).zip(above.groups()) {
                let found = Masks::read(*blanks, &mut masks)?;
                *blanks = found.blank;
                let differences = unpacker.take(found.changed.count_ones() as usize)?;
                let is_short = group.len() < size_of_val(&words);
                let to = if is_short { bytes_of_mut(&mut words) } else { &mut *group };
                join(vectors, found, differences, blank, last, to);
                if is_short {
                    narrow(size, &words, group);
                }
            }
            if nth == 0 {
                above.guess_blanks();
            }
        }
        (masks.is_empty() && unpacker.is_empty()).then_some(())
    }
}

/// What both directions know of the rows so far. It starts as zeros.
struct Above<'a, W> {
    /// Each column's last value that was not blank.
    last: &'a mut [[W; GROUP]],
    /// The previous row's blank masks.
    blanks: Vec<u64>,
}

impl<'a, W: Word> Above<'a, W> {
    fn new(memory: &'a mut Buffer, groups: usize) -> Self {
        Self { last: memory.items(groups), blanks: vec![0; groups] }
    }

    #[inline(always)]
    fn groups(&mut self) -> impl Iterator<Item = (&mut [W; GROUP], &mut u64)> {
        self.last.iter_mut().zip(&mut self.blanks)
    }

    /// Gives each column that starts blank a neighbour's value. Otherwise its first difference
    /// would be a whole value, and widen its block.
    #[inline(always)]
    fn guess_blanks(&mut self) {
        let mut guess = W::ZERO;
        for (last, &mut blanks) in self.groups() {
            guess = last.get(blanks.trailing_ones() as usize).copied().unwrap_or(guess);
            for (column, last) in last.iter_mut().enumerate() {
                *last = if blanks >> column & 1 == 1 { guess } else { *last };
            }
        }
    }
}

/// A NaN if a sample of the cells has one, or else a common value such as a fill value.
#[inline(always)]
fn choose_blank<W: Word>(dtype: DType, cells: &[u8]) -> W {
    const SAMPLES: usize = 32;
    let (size, count) = (dtype.size(), cells.len() / dtype.size());
    let mut sample = [W::ZERO; SAMPLES];
    for (nth, word) in sample.chunks_mut(1).enumerate() {
        widen(size, &cells[super::sampled(nth, count) * size..][..size], word);
    }
    let (usual, is_nan): (W, fn(u64) -> bool) = match dtype {
        DType::Float32 => (load(bytes_of(&f32::MISSING)), |bits| f32::of_bits(bits).is_nan()),
        DType::Float64 => (load(bytes_of(&f64::MISSING)), |bits| f64::of_bits(bits).is_nan()),
        _ => (W::SIGN, |_| false),
    };
    let repeats = |word: &W| sample.iter().filter(|&other| other == word).count();
    let common = || sample.into_iter().max_by_key(repeats).filter(|word| repeats(word) >= 4);
    sample.into_iter().find(|&word| is_nan(word.into())).or_else(common).unwrap_or(usual)
}

/// Turns cells of `size` bytes into words. Short cells are sign-extended, whatever their type.
///
/// It is kept out of line, or setting up its loops would slow the groups that do not need it.
#[inline(never)]
fn widen<W: Word>(size: usize, cells: &[u8], words: &mut [W]) {
    let word = |cell: i64| load(bytes_of(&cell));
    vectorised!(|_| match size {
        1 => words.iter_mut().zip(cells).for_each(|(to, &cell)| *to = word((cell as i8).into())),
        2 => (words.iter_mut().zip(cells.as_chunks().0))
            .for_each(|(to, &cell)| *to = word(i16::from_le_bytes(cell).into())),
        _ => bytemuck::cast_slice_mut(words)[..cells.len()].copy_from_slice(cells),
    });
}

/// The inverse of [`widen`].
#[inline(never)]
fn narrow<W: Word>(size: usize, words: &[W], cells: &mut [u8]) {
    vectorised!(|_| match size {
        1 => cells.iter_mut().zip(words).for_each(|(cell, &word)| *cell = word.into() as u8),
        2 => (cells.as_chunks_mut().0.iter_mut().zip(words))
            .for_each(|(cell, &word)| *cell = (word.into() as u16).to_le_bytes()),
        _ => cells.copy_from_slice(&bytemuck::cast_slice(words)[..cells.len()]),
    });
}
