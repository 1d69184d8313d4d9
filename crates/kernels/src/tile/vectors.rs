//! The codec's inner loops, written once over the few vector operations that they need.

use bytemuck::{Pod, bytes_of, bytes_of_mut, cast_slice, cast_slice_mut, pod_read_unaligned};

use super::{masks::GROUP, word::Word};
use crate::simd::Baseline;

/// Operations on vectors of `W`. A mask has a bit for each lane, and no others.
pub(super) trait Vectors<W: Word>: Copy {
    type Vector: Pod;
    const LANES: usize = size_of::<Self::Vector>() / size_of::<W>();

    fn splat(self, word: W) -> Self::Vector;
    fn differ(self, a: Self::Vector, b: Self::Vector) -> u64;
    fn plus(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    fn minus(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    /// `set` in the masked lanes, and `clear` in the others.
    fn select(self, mask: u64, set: Self::Vector, clear: Self::Vector) -> Self::Vector;
    /// Moves the masked lanes to the front. The other lanes may hold anything.
    fn compress(self, mask: u64, vector: Self::Vector) -> Self::Vector;
    /// Moves the front lanes to the masked ones. The other lanes may hold anything.
    fn expand(self, mask: u64, vector: Self::Vector) -> Self::Vector;

    /// Where each vector starts among this many lanes.
    #[inline(always)]
    fn starts(lanes: usize) -> impl Iterator<Item = usize> {
        (0..lanes / Self::LANES).map(|nth| nth * Self::LANES)
    }

    /// The part of a longer mask that belongs to the vector that starts `at` a lane.
    #[inline(always)]
    fn lanes(mask: u64, at: usize) -> u64 {
        mask >> at & ((1 << Self::LANES) - 1)
    }

    /// As [`Self::lanes`], for a mask in memory, whose whole bytes need no shifts.
    #[inline(always)]
    fn get_lanes(mask: &u64, at: usize) -> u64 {
        match Self::LANES {
            16 => load::<u8, u16>(&bytes_of(mask)[at / 8..]).into(),
            8 => bytes_of(mask)[at / 8].into(),
            _ => Self::lanes(*mask, at),
        }
    }

    /// Writes a vector's part of a mask to memory, given the mask so far. Parts come in order.
    #[inline(always)]
    fn set_lanes(mask: &mut u64, so_far: &mut u64, at: usize, lanes: u64) {
        *so_far |= lanes << at;
        match Self::LANES {
            16 => store(lanes as u16, &mut bytes_of_mut(mask)[at / 8..]),
            8 => bytes_of_mut(mask)[at / 8] = lanes as u8,
            _ if at + Self::LANES == GROUP => *mask = *so_far,
            _ => {}
        }
    }
}

/// Classifies whole groups of cells, puts the differences of those that changed at the front of
/// `differences`, and brings `last` up to date. Gives the number that changed.
#[inline(always)]
pub(super) fn split<W: Word, V: Vectors<W>>(
    vectors: V,
    cells: &[u8],
    blank: W,
    last: &mut [W],
    [present, changed]: [&mut [u64]; 2],
    differences: &mut [W],
) -> usize {
    let (word, blank, mut total) = (blank, vectors.splat(blank), 0);
    let groups = cells.chunks_exact(size_of::<[W; GROUP]>()).zip(last.as_chunks_mut::<GROUP>().0);
    for ((cells, last), (present, changed)) in groups.zip(present.iter_mut().zip(changed)) {
        if is_land(cells, word) {
            continue;
        }
        let (differences, mut count) = (&mut differences[total..][..GROUP], 0);
        let mut so_far = [0; 2];
        for at in V::starts(GROUP) {
            let (cell, above) = (load(&cells[at * size_of::<W>()..]), load(&last[at..]));
            let is_present = vectors.differ(cell, blank);
            let is_changed = is_present & vectors.differ(cell, above);
            store(vectors.select(is_present, cell, above), &mut last[at..]);
            let difference = vectors.compress(is_changed, vectors.minus(cell, above));
            store(difference, &mut differences[count..]);
            count += is_changed.count_ones() as usize;
            V::set_lanes(present, &mut so_far[0], at, is_present);
            V::set_lanes(changed, &mut so_far[1], at, is_changed);
        }
        total += count;
    }
    total
}

/// Whether a whole group is blank. Its ends settle that for nearly all that are not.
#[inline(always)]
fn is_land<W: Word>(cells: &[u8], blank: W) -> bool {
    let differs = |nth: usize| load::<u8, W>(&cells[nth * size_of::<W>()..]) ^ blank;
    differs(0) | differs(GROUP - 1) == W::ZERO
        && (0..GROUP).fold(W::ZERO, |any, nth| any | differs(nth)) == W::ZERO
}

/// The inverse of [`split`].
#[inline(always)]
pub(super) fn join<W: Word, V: Vectors<W>>(
    vectors: V,
    [present, changed]: [&[u64]; 2],
    differences: &[W],
    blank: W,
    last: &mut [W],
    cells: &mut [u8],
) {
    let (blank, mut total) = (vectors.splat(blank), 0);
    let groups = cells.chunks_exact_mut(size_of::<[W; GROUP]>());
    let groups = groups.zip(last.as_chunks_mut::<GROUP>().0);
    for ((cells, last), (present, changed)) in groups.zip(present.iter().zip(changed)) {
        if *present == 0 {
            V::starts(GROUP).for_each(|at| store(blank, &mut cells[at * size_of::<W>()..]));
            continue;
        }
        let (differences, mut count) = (&differences[total..][..GROUP], 0);
        for at in V::starts(GROUP) {
            let (is_present, is_changed) = (V::get_lanes(present, at), V::get_lanes(changed, at));
            let difference = vectors.expand(is_changed, load(&differences[count..]));
            let above = load(&last[at..]);
            let cell = vectors.select(is_changed, vectors.plus(above, difference), above);
            count += is_changed.count_ones() as usize;
            store(cell, &mut last[at..]);
            store(vectors.select(is_present, cell, blank), &mut cells[at * size_of::<W>()..]);
        }
        total += count;
    }
}

/// Gives each column that starts blank a neighbour's value. Otherwise its first difference would
/// be a whole value, and widen its block.
#[inline(always)]
pub(super) fn guess_blanks<W: Word, V: Vectors<W>>(vectors: V, present: &[u64], last: &mut [W]) {
    let mut guess = W::ZERO;
    for (last, present) in last.as_chunks_mut::<GROUP>().0.iter_mut().zip(present) {
        guess = last.get(present.trailing_zeros() as usize).copied().unwrap_or(guess);
        for at in V::starts(GROUP) {
            let (is_present, guess) = (V::get_lanes(present, at), vectors.splat(guess));
            store(vectors.select(is_present, load(&last[at..]), guess), &mut last[at..]);
        }
    }
}

/// Reads the front of a slice as one wider value.
#[inline(always)]
pub(super) fn load<T: Pod, V: Pod>(from: &[T]) -> V {
    pod_read_unaligned(cast_slice(&from[..size_of::<V>() / size_of::<T>()]))
}

/// Overwrites the front of a slice with one wider value.
#[inline(always)]
pub(super) fn store<T: Pod, V: Pod>(value: V, to: &mut [T]) {
    cast_slice_mut(&mut to[..size_of::<V>() / size_of::<T>()]).copy_from_slice(bytes_of(&value));
}

/// Vectors of one lane.
impl<W: Word> Vectors<W> for Baseline {
    type Vector = W;

    #[inline(always)]
    fn splat(self, word: W) -> W {
        word
    }

    #[inline(always)]
    fn differ(self, a: W, b: W) -> u64 {
        u64::from(a != b)
    }

    #[inline(always)]
    fn plus(self, a: W, b: W) -> W {
        a.plus(b)
    }

    #[inline(always)]
    fn minus(self, a: W, b: W) -> W {
        a.minus(b)
    }

    #[inline(always)]
    fn select(self, mask: u64, set: W, clear: W) -> W {
        std::hint::select_unpredictable(mask != 0, set, clear)
    }

    #[inline(always)]
    fn compress(self, _: u64, vector: W) -> W {
        vector
    }

    #[inline(always)]
    fn expand(self, _: u64, vector: W) -> W {
        vector
    }
}
