//! The packed form of a tile.
//!
//! The tile is read as rows, usually one for each time step, and each row as groups of 64 cells.
//! A cell is *blank* (it has one chosen bit pattern, usually NaN), or repeats the last value in its
//! column, or differs from it. Land, gaps, fills and running maxima therefore cost a bit at most.
//! Differences are between bit patterns, as wrapping integers, so nothing is ever rounded.
//!
//! The body is the blank word, the length of the [blocks](super::blocks) as a `u64`, the blocks,
//! and the [masks](super::masks).

use std::{iter, mem, ops::Range};

use bytemuck::{cast_slice, cast_slice_mut};
use halocline_core::DType;

use super::{
    blank,
    blocks::{self, Packer, SPAN, Unpacker},
    groups::{Above, Span, guess_blanks, join, split},
    masks::{self, GROUP, Masks},
    scratch::{Parts, Scratch},
    vectors::{Vectors, load, store},
    word::{Word, narrow, widen},
};
use crate::simd::vectorised;

/// Returns the body's length, or `None` if it does not fit.
pub(super) fn encode(dtype: DType, shape: &[u64], cells: &[u8], into: &mut [u8]) -> Option<usize> {
    let rows = Rows::new(dtype, shape, cells.len());
    match dtype.size() {
        8 => vectorised!(|vectors| rows.encode::<u64, _>(vectors, cells, into)),
        _ => vectorised!(|vectors| rows.encode::<u32, _>(vectors, cells, into)),
    }
}

/// Returns `None` if the body is malformed.
pub(super) fn decode(dtype: DType, shape: &[u64], body: &[u8], cells: &mut [u8]) -> Option<()> {
    let rows = Rows::new(dtype, shape, cells.len());
    match dtype.size() {
        8 => vectorised!(|vectors| rows.decode::<u64, _>(vectors, body, cells)),
        _ => vectorised!(|vectors| rows.decode::<u32, _>(vectors, body, cells)),
    }
}

/// How a tile is read as rows. The last row may be short.
#[derive(Clone, Copy)]
struct Rows {
    dtype: DType,
    size: usize,
    count: usize,
    /// Cells in a row.
    len: usize,
}

impl Rows {
    /// A row is one step of the first axis that has several, or enough steps to fill a group.
    fn new(dtype: DType, shape: &[u64], bytes: usize) -> Self {
        let steps = shape.iter().find(|&&len| len > 1).map_or(1, |&len| len as usize);
        let (cells, step) = (bytes / dtype.size(), (bytes / dtype.size()).div_ceil(steps));
        let len = step * (GROUP / step).max(1);
        Self { dtype, size: dtype.size(), count: cells.div_ceil(len), len }
    }

    fn groups(self) -> usize {
        self.len.div_ceil(GROUP)
    }

    /// How many cells at the start of each row are whole groups of words already.
    fn plain<W>(self, bytes: usize) -> usize {
        let are_even = bytes == self.count * self.len * self.size;
        if self.size == size_of::<W>() && are_even { self.len / GROUP * GROUP } else { 0 }
    }

    /// The masks, room for a span's words, each column's last value, and room for the blocks.
    #[inline(always)]
    fn share_out<W: Word>(
        self,
        scratch: &mut Scratch,
        plain: usize,
    ) -> (Masks<'_>, [&mut [W]; 2], Parts<'_>) {
        let (groups, columns) = (self.groups(), self.groups() * GROUP);
        let bytes = Masks::scratch_bytes(self.count, groups) + size_of::<W>() * (SPAN + columns);
        let mut parts = scratch.parts(bytes + blocks::scratch_bytes::<W>());
        let (words, last) = (parts.items(SPAN), parts.items(columns));
        // The plain part is stale, as it is under any dense group.
        last[plain..].fill(W::ZERO);
        (Masks::new(self.count, groups, &mut parts), [words, last], parts)
    }

    /// The places in a row of its spans. Each is plain or not as a whole.
    #[inline(always)]
    fn spans(len: usize, plain: usize) -> impl Iterator<Item = Range<usize>> {
        let mut start = 0;
        iter::from_fn(
            #[inline(always)]
            move || {
                let end = (start + SPAN).min(if start < plain { plain } else { len });
                (start < end).then(|| mem::replace(&mut start, end)..end)
            },
        )
    }

    /// The row above a plain span that starts here, given the cells and the masks so far.
    #[inline(always)]
    fn above<'a>(
        self,
        start: usize,
        earlier: &'a [u8],
        [present, changed]: [&'a [u64]; 2],
    ) -> Above<'a> {
        let Some(group) = present.len().checked_sub(self.groups()) else { return Above::START };
        let cells = &earlier[earlier.len() - (self.len - start) * self.size..];
        Above { cells, present: &present[group..], changed: &changed[group..] }
    }

    #[inline(always)]
    fn encode<W: Word, V: Vectors<W> + Vectors<u64>>(
        self,
        vectors: V,
        cells: &[u8],
        into: &mut [u8],
    ) -> Option<usize> {
        let (size, blank) = (self.dtype.size(), W::truncate(blank::choose(self.dtype, cells)));
        let (header, into) = into.split_at_mut_checked(size_of::<W>() + 8)?;
        let (plain, row_bytes) = (self.plain::<W>(cells.len()), self.len * size);
        let mut scratch = Scratch::take();
        let (mut masks, [words, last], mut parts) = self.share_out(&mut scratch, plain);
        let mut packer = Packer::new(into, &mut parts);
        for (nth, row) in cells.chunks(row_bytes).enumerate() {
            for Range { start, end } in Self::spans(row.len() / size, plain) {
                let (known, found) = masks.split_at(nth * self.groups() + start / GROUP);
                let span = &row[start * size..end * size];
                let (span, above) = if start < plain {
                    (span, self.above(start, &cells[..nth * row_bytes], known))
                } else {
                    let words = &mut words[..(end - start).next_multiple_of(GROUP)];
                    widen(self.dtype, span, words, blank);
                    (cast_slice(words), Above::UNKNOWN)
                };
                let rest = Span { above, blank, last: &mut last[start..], soon: packer.soon() };
                let count = split(vectors, rest, span, found, packer.room());
                packer.advance(count)?;
            }
            if nth == 0 {
                guess_blanks(vectors, masks.present(), &cells[..plain * size], last);
            }
        }
        let blocks_len = packer.finish()?;
        let masks_len = masks.write(vectors, &mut into[blocks_len..])?;
        store(blank, header);
        store(blocks_len as u64, &mut header[size_of::<W>()..]);
        Some(header.len() + blocks_len + masks_len)
    }

    #[inline(always)]
    fn decode<W: Word, V: Vectors<W> + Vectors<u64>>(
        self,
        vectors: V,
        body: &[u8],
        cells: &mut [u8],
    ) -> Option<()> {
        let (header, body) = body.split_at_checked(size_of::<W>() + 8)?;
        let (blank, blocks_len): (W, u64) = (load(header), load(&header[size_of::<W>()..]));
        let (blocks, stored_masks) = body.split_at_checked(blocks_len.try_into().ok()?)?;
        let (size, mut scratch) = (self.dtype.size(), Scratch::take());
        let (plain, row_bytes) = (self.plain::<W>(cells.len()), self.len * size);
        let (mut masks, [words, last], mut parts) = self.share_out(&mut scratch, plain);
        let mut unpacker = Unpacker::new(blocks, masks.read(vectors, stored_masks)?, &mut parts);
        for nth in 0..self.count {
            let (earlier, rest) = cells.split_at_mut(nth * row_bytes);
            for Range { start, end } in Self::spans(self.len.min(rest.len() / size), plain) {
                let (known, [present, changed]) =
                    masks.split_at(nth * self.groups() + start / GROUP);
                let found = [&*present, &changed[..(end - start).div_ceil(GROUP)]];
                let (soon, differences) = (unpacker.soon(), unpacker.take(masks::count(found[1]))?);
                let span = &mut rest[start * size..end * size];
                let (to, above) = if start < plain {
                    (&mut *span, self.above(start, earlier, known))
                } else {
                    (
                        cast_slice_mut(&mut words[..(end - start).next_multiple_of(GROUP)]),
                        Above::UNKNOWN,
                    )
                };
                let rest = Span { above, blank, last: &mut last[start..], soon };
                join(vectors, rest, found, differences, to);
                if start >= plain {
                    narrow(size, words, span);
                }
            }
            if nth == 0 {
                guess_blanks(vectors, masks.present(), &cells[..plain * size], last);
            }
        }
        unpacker.is_empty().then_some(())
    }
}
