//! Bit-packing of the stream of differences.
//!
//! A block is its count as a `u16`, two bytes (`width` and `shift`), a word (`base`, the least
//! difference), and `(difference - base) >> shift` in `width` bits for each difference. These are
//! dealt in turn to the lanes of 64-byte rows, and each lane is packed from its lowest bit, so one
//! shift serves a whole vector. Every block but the last has [`BLOCK`] differences.

use bytemuck::{Zeroable, cast_slice, cast_slice_mut};

use super::{
    masks::GROUP,
    vectors::{load, store},
    word::Word,
};

const BLOCK: usize = 512;
const ROW_BYTES: usize = 64;
/// Bytes of a block before its base.
const HEAD: usize = 4;
/// Differences held at a time: enough that packing never waits on a recent store.
const BATCH: usize = 4 * BLOCK;

#[repr(align(64))]
struct Batch<W>([W; BATCH + GROUP]);

/// Takes differences a group at a time, and packs them.
pub(super) struct Packer<'a, W> {
    batch: Batch<W>,
    held: usize,
    into: &'a mut [u8],
    written: usize,
}

impl<'a, W: Word> Packer<'a, W> {
    #[inline(always)]
    pub fn new(into: &'a mut [u8]) -> Self {
        Self { batch: Batch(Zeroable::zeroed()), held: 0, into, written: 0 }
    }

    /// Where the next differences go.
    #[inline(always)]
    pub fn room(&mut self) -> &mut [W; GROUP] {
        self.batch.0[self.held..].first_chunk_mut().expect("a full batch is packed at once")
    }

    /// Keeps the first `count` differences in the room. `None` if the output is full.
    #[inline(always)]
    pub fn advance(&mut self, count: usize) -> Option<()> {
        self.held += count;
        if self.held >= BATCH {
            self.pack(BATCH)?;
            self.batch.0.copy_within(BATCH.., 0);
            self.held -= BATCH;
        }
        Some(())
    }

    /// Returns the number of bytes written.
    #[inline(always)]
    pub fn finish(&mut self) -> Option<usize> {
        // Repeating a difference fills the last row without widening its block.
        let filler = self.batch.0[self.held.saturating_sub(1)];
        self.room().fill(filler);
        self.pack(self.held)?;
        Some(self.written)
    }

    #[inline(always)]
    fn pack(&mut self, count: usize) -> Option<()> {
        for start in (0..count).step_by(BLOCK) {
            let (count, into) = (BLOCK.min(count - start), &mut self.into[self.written..]);
            let block = &self.batch.0[start..][..rows::<W>(count) * ROW_BYTES / size_of::<W>()];
            let frame = Frame::of(block);
            let (header, body) = into.split_at_mut_checked(HEAD + size_of::<W>())?;
            store(count as u16, header);
            store([frame.width as u8, frame.shift as u8], &mut header[2..]);
            store(frame.base, &mut header[HEAD..]);
            let body = body.get_mut(..frame.bytes(count))?;
            frame.pack(cast_slice(block), body.as_chunks_mut().0);
            self.written += header.len() + body.len();
        }
        Some(())
    }
}

/// Gives back differences a group at a time.
pub(super) struct Unpacker<'a, W> {
    batch: Batch<W>,
    next: usize,
    end: usize,
    from: &'a [u8],
}

impl<'a, W: Word> Unpacker<'a, W> {
    #[inline(always)]
    pub fn new(from: &'a [u8]) -> Self {
        Self { batch: Batch(Zeroable::zeroed()), next: GROUP, end: GROUP, from }
    }

    /// The next `count` differences, followed by anything. `None` if the stream is malformed.
    #[inline(always)]
    pub fn take(&mut self, count: usize) -> Option<&[W; GROUP]> {
        if self.next + GROUP > self.end && !self.from.is_empty() {
            self.refill()?;
        }
        let start = self.next;
        self.next += count;
        self.batch.0.get(start..)?.first_chunk().filter(|_| self.next <= self.end)
    }

    /// Whether every difference has been taken.
    pub fn is_empty(&self) -> bool {
        self.next == self.end && self.from.is_empty()
    }

    #[inline(always)]
    fn refill(&mut self) -> Option<()> {
        self.batch.0.copy_within(self.end - GROUP..self.end, 0);
        (self.next, self.end) = (self.next + GROUP - self.end, GROUP);
        // The end of the batch stays free, so that a whole group can always be lent.
        while self.end + BLOCK <= BATCH && !self.from.is_empty() {
            let (header, rest) = self.from.split_at_checked(HEAD + size_of::<W>())?;
            let count = usize::from(load::<u8, u16>(header));
            let (width, shift) = (header[2].into(), header[3].into());
            let frame = Frame::<W> { base: load(&header[HEAD..]), width, shift };
            let (body, rest) = rest.split_at_checked(frame.bytes(count))?;
            let counts = if rest.is_empty() { 1..=BLOCK } else { BLOCK..=BLOCK };
            if shift + width.max(1) > W::BITS || !counts.contains(&count) {
                return None;
            }
            let block = cast_slice_mut(&mut self.batch.0[self.end..][..BLOCK]);
            frame.unpack(body.as_chunks().0, &mut block[..rows::<W>(count)]);
            (self.from, self.end) = (rest, self.end + count);
        }
        Some(())
    }
}

#[inline(always)]
fn rows<W>(count: usize) -> usize {
    (count * size_of::<W>()).div_ceil(ROW_BYTES)
}

/// The bits in which a block's differences vary.
#[derive(Clone, Copy)]
struct Frame<W> {
    base: W,
    width: u32,
    shift: u32,
}

impl<W: Word> Frame<W> {
    #[inline(always)]
    fn of(block: &[W]) -> Self {
        let (mut least, mut greatest, mut any, mut all) = (!W::ZERO, W::ZERO, W::ZERO, !W::ZERO);
        for &difference in block {
            // Differences are signed.
            let rank = difference.plus(W::SIGN);
            (least, greatest) = (least.min(rank), greatest.max(rank));
            (any, all) = (any | difference, all & difference);
        }
        let (varying, span): (u64, u64) = ((any & !all).into(), greatest.minus(least).into());
        let shift = varying.trailing_zeros() % u64::BITS;
        let width = u64::BITS - (span >> shift).leading_zeros();
        Self { base: least.minus(W::SIGN), width, shift }
    }

    #[inline(always)]
    fn bytes(self, count: usize) -> usize {
        (rows::<W>(count) * self.width as usize).div_ceil(W::BITS as usize) * ROW_BYTES
    }

    #[inline(always)]
    fn pack(self, rows: &[W::Row], into: &mut [[u8; ROW_BYTES]]) {
        let (mut open, mut used, mut into) = (W::Row::zeroed(), 0, into.iter_mut());
        for &row in rows {
            let row = map(row, row, |word: W, _| word.minus(self.base) >> self.shift);
            open = map(open, row, |open: W, word| open | word << used);
            if used + self.width >= W::BITS {
                into.next().into_iter().for_each(|full| store(open, full));
                open = map(row, row, |word: W, _| word >> 1 >> (W::BITS - 1 - used));
            }
            used = (used + self.width) % W::BITS;
        }
        into.for_each(|last| store(open, last));
    }

    #[inline(always)]
    fn unpack(self, from: &[[u8; ROW_BYTES]], rows: &mut [W::Row]) {
        let Some(last) = from.len().checked_sub(1) else {
            return cast_slice_mut(rows).fill(self.base);
        };
        let mask = !W::ZERO >> (W::BITS - self.width);
        for (nth, row) in rows.iter_mut().enumerate() {
            let bit = nth * self.width as usize;
            let (at, used) = (bit / W::BITS as usize, bit as u32 % W::BITS);
            let (low, high) = (load(&from[at]), load(&from[last.min(at + 1)]));
            *row = map(low, high, |low: W, high| {
                let word = (low >> used | high << 1 << (W::BITS - 1 - used)) & mask;
                (word << self.shift).plus(self.base)
            });
        }
    }
}

#[inline(always)]
fn map<W: Word>(mut a: W::Row, b: W::Row, lane: impl Fn(W, W) -> W) -> W::Row {
    for (a, &b) in a.as_mut().iter_mut().zip(b.as_ref()) {
        *a = lane(*a, b);
    }
    a
}
