//! Packing a block of 32-bit numbers into fewer bits each.
//!
//! The numbers are dealt in turn to the lanes of 64-byte rows, and each lane is packed from its
//! lowest bit, so one shift serves a whole vector. Every width has its own unrolled code, in which
//! all shifts and places are constants.

use super::vectors::{load, store};
use crate::simd::vectorised;

/// Numbers in a block.
pub(super) const BLOCK: usize = 32 * LANES;
const LANES: usize = 16;
const ROW_BYTES: usize = 4 * LANES;

/// Numbers that are `base + (x << shift)`, for some `x` of `width` bits.
#[derive(Clone, Copy)]
pub(super) struct Frame<W> {
    pub base: W,
    pub width: u32,
    pub shift: u32,
}

/// Repeats an expression, with a name bound to each of 0 to 31 in turn.
macro_rules! unrolled {
    ($nth:ident => $body:expr) => {
        unrolled!($nth, $body, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31)
    };
    ($nth:ident, $body:expr, $($value:literal)+) => {
        [$({
            const $nth: usize = $value;
            $body
        }),+]
    };
}

impl Frame<u32> {
    /// The packed size of a block's first `count` numbers.
    pub fn bytes(self, count: usize) -> usize {
        (count.div_ceil(LANES) * self.width as usize).div_ceil(32) * ROW_BYTES
    }

    /// Fills `into`, which is as long as [`Self::bytes`] says.
    #[inline]
    pub fn pack(self, block: &[u32; BLOCK], into: &mut [u8]) {
        type Pack = fn(Frame<u32>, &[u32; BLOCK], &mut [u8]);
        const WIDTHS: [Pack; 32] = unrolled!(LESS => pack::<{ LESS + 1 }>);
        match self.width.checked_sub(1).map(|less| WIDTHS[less as usize]) {
            None => {}
            Some(pack) if into.len() == self.bytes(BLOCK) => pack(self, block, into),
            Some(pack) => {
                let mut whole = [0; 4 * BLOCK];
                pack(self, block, &mut whole);
                into.copy_from_slice(&whole[..into.len()]);
            }
        }
    }

    /// The inverse of [`Self::pack`].
    #[inline]
    pub fn unpack(self, from: &[u8], block: &mut [u32; BLOCK]) {
        type Unpack = fn(Frame<u32>, &[u8], &mut [u32; BLOCK]);
        const WIDTHS: [Unpack; 32] = unrolled!(LESS => unpack::<{ LESS + 1 }>);
        match self.width.checked_sub(1).map(|less| WIDTHS[less as usize]) {
            None => block.fill(self.base),
            Some(unpack) if from.len() == self.bytes(BLOCK) => unpack(self, from, block),
            Some(unpack) => {
                let mut whole = [0; 4 * BLOCK];
                whole[..from.len()].copy_from_slice(from);
                unpack(self, &whole, block);
            }
        }
    }
}

fn pack<const WIDTH: usize>(frame: Frame<u32>, block: &[u32; BLOCK], into: &mut [u8]) {
    #[inline(always)]
    fn lanes<const WIDTH: usize>(frame: Frame<u32>, block: &[u32; BLOCK], into: &mut [u8]) {
        let into = &mut into[..WIDTH * ROW_BYTES];
        for lane in 0..LANES {
            let mut open = [0u32; 33];
            unrolled!(ROW => {
                let (at, used) = (ROW * WIDTH / 32, ROW * WIDTH % 32);
                let number = block[ROW * LANES + lane].wrapping_sub(frame.base) >> frame.shift;
                open[at] |= number << used;
                if used + WIDTH > 32 {
                    open[at + 1] = number >> (32 - used);
                }
                if used + WIDTH >= 32 {
                    store(open[at], &mut into[at * ROW_BYTES + 4 * lane..]);
                }
            });
        }
    }
    vectorised!(|_| lanes::<WIDTH>(frame, block, into));
}

fn unpack<const WIDTH: usize>(frame: Frame<u32>, from: &[u8], block: &mut [u32; BLOCK]) {
    #[inline(always)]
    fn lanes<const WIDTH: usize>(frame: Frame<u32>, from: &[u8], block: &mut [u32; BLOCK]) {
        let from = &from[..WIDTH * ROW_BYTES];
        for lane in 0..LANES {
            unrolled!(ROW => {
                let (at, used) = (ROW * WIDTH / 32, ROW * WIDTH % 32);
                let mut bits = load::<u8, u32>(&from[at * ROW_BYTES + 4 * lane..]) >> used;
                if used + WIDTH > 32 {
                    bits |= load::<u8, u32>(&from[(at + 1) * ROW_BYTES + 4 * lane..]) << (32 - used);
                }
                let number = bits & u32::MAX >> (32 - WIDTH);
                block[ROW * LANES + lane] = (number << frame.shift).wrapping_add(frame.base);
            });
        }
    }
    vectorised!(|_| lanes::<WIDTH>(frame, from, block));
}
