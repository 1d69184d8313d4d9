//! Sets of lanes, and the groups of 32 in which lanes are computed.

use std::{
    array,
    hint::select_unpredictable,
    ops::{BitAnd, BitOr, Not},
};

/// The most lines that are run at once.
pub const LANES: usize = 256;
/// The lanes that are computed together. A group with no active lane is skipped.
pub const GROUP: usize = 32;
pub const GROUPS: usize = LANES / GROUP;

/// One word for each lane of a group.
pub type Group = [u64; GROUP];

/// A bit for each lane, by group.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
pub struct Mask(pub [u32; GROUPS]);

impl Mask {
    pub const NONE: Self = Self([0; _]);
    pub const ALL: Self = Self([u32::MAX; _]);

    /// The first `count` lanes.
    pub fn below(count: usize) -> Self {
        let bits = |group: usize| (1u64 << count.saturating_sub(group * GROUP).min(GROUP)) - 1;
        Self(array::from_fn(|group| bits(group) as u32))
    }

    #[inline(always)]
    pub fn zip(self, other: Self, bits: impl Fn(u32, u32) -> u32) -> Self {
        let mut result = self;
        for group in 0..GROUPS {
            result.0[group] = bits(self.0[group], other.0[group]);
        }
        result
    }

    #[inline(always)]
    pub fn is_empty(self) -> bool {
        let words: [u64; GROUPS / 2] = bytemuck::cast(self.0);
        words[0] | words[1] | words[2] | words[3] == 0
    }

    #[inline(always)]
    pub fn is_within(self, other: Self) -> bool {
        (self & !other).is_empty()
    }

    pub fn has(self, lane: usize) -> bool {
        self.0[lane / GROUP] >> (lane % GROUP) & 1 == 1
    }

    #[inline(always)]
    pub fn count(self) -> usize {
        self.0.iter().map(|bits| bits.count_ones() as usize).sum()
    }

    /// Its lowest lane.
    pub fn first(self) -> Option<usize> {
        let group = self.0.iter().position(|&bits| bits != 0)?;
        Some(group * GROUP + self.0[group].trailing_zeros() as usize)
    }

    /// A bit for each group that has some of its lanes.
    #[inline(always)]
    fn groups(self) -> u32 {
        #[cfg(target_arch = "x86_64")]
        {
            use std::arch::x86_64::*;

            let [low, high]: [__m128i; 2] = bytemuck::cast(self.0);
            // SAFETY: every x86-64 has SSE2. Packing saturates, so only a zero becomes one.
            unsafe {
                let (halves, zero) = (_mm_packs_epi32(low, high), _mm_setzero_si128());
                !_mm_movemask_epi8(_mm_cmpeq_epi8(_mm_packs_epi16(halves, zero), zero)) as u8 as u32
            }
        }
        #[cfg(not(target_arch = "x86_64"))]
        (0..GROUPS).fold(0, |all, it| all | u32::from(self.0[it] != 0) << it)
    }

    /// Calls `work` with each group that has some of its lanes, and with their bits.
    #[inline(always)]
    pub fn each_group(&self, mut work: impl FnMut(usize, u32)) {
        // One loop serves every caller, where unrolling would make eight copies of each.
        let mut groups = self.groups();
        while groups != 0 {
            let group = groups.trailing_zeros() as usize % GROUPS;
            work(group, self.0[group]);
            groups &= groups - 1;
        }
    }

    /// Calls `work` with each of its lanes, in order.
    #[inline(always)]
    pub fn each_lane(&self, mut work: impl FnMut(usize)) {
        let words: [u64; GROUPS / 2] = bytemuck::cast(self.0);
        for (nth, mut bits) in words.into_iter().enumerate() {
            while bits != 0 {
                work((64 * nth + bits.trailing_zeros() as usize) % LANES);
                bits &= bits - 1;
            }
        }
    }
}

impl BitAnd for Mask {
    type Output = Self;

    #[inline(always)]
    fn bitand(self, other: Self) -> Self {
        self.zip(other, |a, b| a & b)
    }
}

impl BitOr for Mask {
    type Output = Self;

    #[inline(always)]
    fn bitor(self, other: Self) -> Self {
        self.zip(other, |a, b| a | b)
    }
}

impl Not for Mask {
    type Output = Self;

    #[inline(always)]
    fn not(self) -> Self {
        self.zip(self, |a, _| !a)
    }
}

/// A word for each lane of a group.
#[inline(always)]
pub fn group_of(word: impl Fn(usize) -> u64) -> Group {
    let mut group = [0; GROUP];
    for (lane, own) in group.iter_mut().enumerate() {
        *own = word(lane);
    }
    group
}

/// `yes` in the lanes that have a bit, and `no` in the others.
#[inline(always)]
pub fn blend(bits: u32, yes: &Group, no: &Group) -> Group {
    group_of(
        #[inline(always)]
        |lane| select_unpredictable(u64::from(bits) & 1 << lane != 0, yes[lane], no[lane]),
    )
}

/// Writes the lanes that have a bit.
#[inline(always)]
pub fn put(bits: u32, new: &Group, group: &mut Group) {
    *group = if bits == u32::MAX { *new } else { blend(bits, new, group) };
}

/// A bit for each lane of a group for which something holds.
#[inline(always)]
pub fn bits_of(holds: impl Fn(usize) -> bool) -> u32 {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{__m128i, _mm_movemask_epi8};

        let mut bytes = [0u8; GROUP];
        for (lane, byte) in bytes.iter_mut().enumerate() {
            *byte = u8::from(holds(lane)).wrapping_neg();
        }
        let [low, high]: [__m128i; 2] = bytemuck::cast(bytes);
        // SAFETY: every x86-64 has SSE2.
        unsafe { (_mm_movemask_epi8(low) | _mm_movemask_epi8(high) << 16) as u32 }
    }
    #[cfg(not(target_arch = "x86_64"))]
    (0..GROUP).fold(0, |bits, lane| bits | u32::from(holds(lane)) << lane)
}
