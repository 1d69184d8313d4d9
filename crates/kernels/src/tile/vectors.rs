//! The codec's inner loops, written once over the few vector operations that they need.

use bytemuck::{Pod, bytes_of, cast_slice, cast_slice_mut, pod_read_unaligned};

use super::{
    masks::{GROUP, Masks},
    word::Word,
};
use crate::simd::Baseline;

/// Operations on vectors of `W`. A mask has a bit for each lane, and no others.
pub(super) trait Vectors<W: Word>: Copy {
    type Vector: Pod;
    const LANES: usize = size_of::<Self::Vector>() / size_of::<W>();

    fn splat(self, word: W) -> Self::Vector;
    fn equal(self, a: Self::Vector, b: Self::Vector) -> u64;
    fn plus(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    fn minus(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    /// `set` in the masked lanes, and `clear` in the others.
    fn select(self, mask: u64, set: Self::Vector, clear: Self::Vector) -> Self::Vector;
    /// Moves the masked lanes to the front. The other lanes may hold anything.
    fn compress(self, mask: u64, vector: Self::Vector) -> Self::Vector;
    /// Moves the front lanes to the masked ones, and zeroes the others.
    fn expand(self, mask: u64, vector: Self::Vector) -> Self::Vector;
}

/// Classifies a group of cells, puts the differences of those that changed at the front of
/// `differences`, and brings `last` up to date.
#[inline(always)]
pub(super) fn split<W: Word, V: Vectors<W>>(
    vectors: V,
    cells: &[u8],
    blank: W,
    last: &mut [W; GROUP],
    differences: &mut [W; GROUP],
) -> Masks {
    let (cells, blank) = (&cells[..size_of_val(last)], vectors.splat(blank));
    let (mut masks, mut count) = (Masks::default(), 0);
    for at in (0..GROUP / V::LANES).map(|nth| nth * V::LANES) {
        let (cell, above) = (load(&cells[at * size_of::<W>()..]), load(&last[at..]));
        let is_blank = vectors.equal(cell, blank);
        let changed = !(is_blank | vectors.equal(cell, above)) & ((1 << V::LANES) - 1);
        store(vectors.select(is_blank, above, cell), &mut last[at..]);
        store(vectors.compress(changed, vectors.minus(cell, above)), &mut differences[count..]);
        count += changed.count_ones() as usize;
        masks.blank |= is_blank << at;
        masks.changed |= changed << at;
    }
    masks
}

/// The inverse of [`split`].
#[inline(always)]
pub(super) fn join<W: Word, V: Vectors<W>>(
    vectors: V,
    masks: Masks,
    differences: &[W; GROUP],
    blank: W,
    last: &mut [W; GROUP],
    cells: &mut [u8],
) {
    let (cells, blank) = (&mut cells[..size_of_val(last)], vectors.splat(blank));
    let mut count = 0;
    for at in (0..GROUP / V::LANES).map(|nth| nth * V::LANES) {
        let lanes = |mask: u64| mask >> at & ((1 << V::LANES) - 1);
        let difference = vectors.expand(lanes(masks.changed), load(&differences[count..]));
        let cell = vectors.plus(load(&last[at..]), difference);
        count += lanes(masks.changed).count_ones() as usize;
        store(cell, &mut last[at..]);
        store(vectors.select(lanes(masks.blank), blank, cell), &mut cells[at * size_of::<W>()..]);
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
    fn equal(self, a: W, b: W) -> u64 {
        u64::from(a == b)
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
    fn expand(self, mask: u64, vector: W) -> W {
        self.select(mask, vector, W::ZERO)
    }
}
