//! The stream of differences, as bit-packed blocks.
//!
//! A block is two bytes (`width` and `shift`), a word (`base`, the least difference), and
//! `(difference - base) >> shift` for each difference, [packed](super::bits) in `width` bits.
//! Above 32 bits, the low halves come first and then the high ones. Only the last block is short.

use bytemuck::{cast_mut, cast_ref};

use super::{
    bits::{BLOCK, Frame},
    groups::soon_bytes,
    scratch::Parts,
    vectors::{load, store},
    word::Word,
};

/// The most differences that are given or taken at a time.
pub(super) const SPAN: usize = BLOCK;
/// Differences held at a time: enough that packing never waits on a recent store.
const BATCH: usize = 2 * BLOCK;
/// How far ahead of their use stored bytes are asked for.
const AHEAD_BYTES: usize = 6144;

/// The end of the stored bytes that the cache has been asked for.
///
/// They are on their way to or from a disk or a peer, and so rarely in the cache. Blocks are moved in
/// bursts, which outrun the processor's own prefetching, and so would a burst of requests.
struct Asked(usize);

impl Asked {
    /// Where one span's requests start, when the stream has come to the start of `rest`.
    #[inline(always)]
    fn next<W>(&mut self, rest: &[u8]) -> *const u8 {
        let now = rest.as_ptr().addr();
        let start = self.0.max(now).min(now + AHEAD_BYTES);
        self.0 = start + soon_bytes::<W>();
        rest.as_ptr().with_addr(start)
    }
}

type Batch<W> = [W; BATCH + 2 * SPAN];
/// Room for the low and the high halves of a block of 64-bit words.
type Halves = [[u32; BLOCK]; 2];

/// The working memory that a packer or an unpacker takes.
pub(super) const fn scratch_bytes<W>() -> usize {
    size_of::<Batch<W>>() + size_of::<Halves>()
}

/// Takes differences a span at a time, and packs them.
pub(super) struct Packer<'a, W> {
    batch: &'a mut Batch<W>,
    halves: &'a mut Halves,
    held: usize,
    into: &'a mut [u8],
    written: usize,
    asked: Asked,
}

impl<'a, W: Word> Packer<'a, W> {
    #[inline(always)]
    pub fn new(into: &'a mut [u8], parts: &mut Parts<'a>) -> Self {
        Self { batch: parts.one(), halves: parts.one(), held: 0, into, written: 0, asked: Asked(0) }
    }

    /// Where the next differences go.
    #[inline(always)]
    pub fn room(&mut self) -> &mut [W; SPAN] {
        self.batch[self.held..].first_chunk_mut().expect("a batch has room for a span")
    }

    /// See [`Span::soon`](super::groups::Span::soon).
    #[inline(always)]
    pub fn soon(&mut self) -> *const u8 {
        self.asked.next::<W>(&self.into[self.written..])
    }

    /// Keeps the first `count` differences in the room. `None` if the output is full.
    #[inline(always)]
    pub fn advance(&mut self, count: usize) -> Option<()> {
        self.held += count;
        if self.held >= BATCH {
            self.pack(BATCH)?;
            self.batch.copy_within(BATCH..self.held, 0);
            self.held -= BATCH;
        }
        Some(())
    }

    /// Returns the number of bytes written.
    #[inline(always)]
    pub fn finish(&mut self) -> Option<usize> {
        // Repeating a difference fills the last block without widening it.
        let filler = self.batch[self.held.saturating_sub(1)];
        self.room().fill(filler);
        self.pack(self.held)?;
        Some(self.written)
    }

    #[inline(always)]
    fn pack(&mut self, count: usize) -> Option<()> {
        for (start, block) in (0..count).step_by(BLOCK).zip(self.batch.as_chunks().0) {
            let (count, into) = (BLOCK.min(count - start), &mut self.into[self.written..]);
            let frame = Frame::of(block);
            let (header, body) = into.split_at_mut_checked(2 + size_of::<W>())?;
            store([frame.width as u8, frame.shift as u8], header);
            store(frame.base, &mut header[2..]);
            let body = body.get_mut(..frame.block_bytes(count))?;
            frame.pack_block(block, self.halves, count, body);
            self.written += header.len() + body.len();
        }
        Some(())
    }
}

/// Gives back differences a span at a time.
pub(super) struct Unpacker<'a, W> {
    batch: &'a mut Batch<W>,
    halves: &'a mut Halves,
    next: usize,
    end: usize,
    from: &'a [u8],
    /// The differences that are still packed.
    left: usize,
    asked: Asked,
}

impl<'a, W: Word> Unpacker<'a, W> {
    #[inline(always)]
    pub fn new(from: &'a [u8], count: usize, parts: &mut Parts<'a>) -> Self {
        Self {
            batch: parts.one(),
            halves: parts.one(),
            next: SPAN,
            end: SPAN,
            from,
            left: count,
            asked: Asked(0),
        }
    }

    /// A span that starts with the next `count` differences. `None` if the stream is malformed.
    #[inline(always)]
    pub fn take(&mut self, count: usize) -> Option<&[W; SPAN]> {
        if self.next + count > self.end {
            self.refill()?;
        }
        self.next += count;
        self.batch[self.next - count..].first_chunk()
    }

    /// See [`Span::soon`](super::groups::Span::soon).
    #[inline(always)]
    pub fn soon(&mut self) -> *const u8 {
        self.asked.next::<W>(self.from)
    }

    /// Whether every byte has been used.
    pub fn is_empty(&self) -> bool {
        self.from.is_empty()
    }

    #[inline(always)]
    fn refill(&mut self) -> Option<()> {
        let (start, count) = (SPAN - (self.end - self.next), self.left.min(BATCH));
        self.batch.copy_within(self.next..self.end, start);
        (self.next, self.end, self.left) = (start, SPAN + count, self.left - count);
        for (start, block) in (0..count).step_by(BLOCK).zip(self.batch[SPAN..].as_chunks_mut().0) {
            let (header, rest) = self.from.split_at_checked(2 + size_of::<W>())?;
            let (width, shift) = (header[0].into(), header[1].into());
            if shift + u32::max(width, 1) > W::BITS {
                return None;
            }
            let (frame, count) = (Frame { base: load(&header[2..]), width, shift }, count - start);
            let (body, rest) = rest.split_at_checked(frame.block_bytes(count.min(BLOCK)))?;
            frame.unpack_block(body, count.min(BLOCK), self.halves, block);
            self.from = rest;
        }
        Some(())
    }
}

impl<W: Word> Frame<W> {
    /// The bits in which a block's differences vary.
    #[inline(always)]
    fn of(block: &[W; BLOCK]) -> Self {
        let varying = |part: &[W]| part.iter().fold(W::ZERO, |bits, &it| bits | (it ^ block[0]));
        let (mut least, mut greatest) = (block[0], block[0]);
        for &difference in block {
            (least, greatest) = (least.signed_min(difference), greatest.signed_max(difference));
        }
        // Nearly always, a few differences show that the lowest bit varies.
        let few = varying(&block[..16]);
        let varying = if few.into() & 1 == 1 { few } else { varying(block) };
        let shift = varying.into().trailing_zeros() % u64::BITS;
        let width = u64::BITS - (greatest.minus(least).into() >> shift).leading_zeros();
        Self { base: least, width, shift }
    }

    /// The frames of the low and the high halves of what is packed.
    #[inline(always)]
    fn halves(self) -> [Frame<u32>; 2] {
        let half = |width| Frame { base: 0, width, shift: 0 };
        [half(self.width.min(32)), half(self.width.saturating_sub(32))]
    }

    #[inline(always)]
    fn narrow(self) -> Frame<u32> {
        Frame { base: self.base.into() as u32, width: self.width, shift: self.shift }
    }

    #[inline(always)]
    fn block_bytes(self, count: usize) -> usize {
        let [low, high] = self.halves();
        low.bytes(count) + high.bytes(count)
    }

    #[inline(always)]
    fn pack_block(self, block: &[W; BLOCK], halves: &mut Halves, count: usize, into: &mut [u8]) {
        if W::BITS == 32 {
            return self.narrow().pack(cast_ref(block), into);
        }
        let [low, high] = self.halves();
        let [lows, highs] = halves;
        for ((low, high), difference) in lows.iter_mut().zip(&mut *highs).zip(block) {
            let number = difference.minus(self.base).into() >> self.shift;
            (*low, *high) = (number as u32, (number >> 32) as u32);
        }
        let (first, second) = into.split_at_mut(low.bytes(count));
        low.pack(lows, first);
        high.pack(highs, second);
    }

    #[inline(always)]
    fn unpack_block(self, from: &[u8], count: usize, halves: &mut Halves, block: &mut [W; BLOCK]) {
        if W::BITS == 32 {
            return self.narrow().unpack(from, cast_mut(block));
        }
        let [low, high] = self.halves();
        let (first, second) = from.split_at(low.bytes(count));
        low.unpack(first, &mut halves[0]);
        high.unpack(second, &mut halves[1]);
        for ((&low, &high), difference) in halves[0].iter().zip(&halves[1]).zip(block) {
            let number = u64::from(high) << 32 | u64::from(low);
            *difference = W::truncate(number << self.shift).plus(self.base);
        }
    }
}
