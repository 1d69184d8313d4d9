//! The codec's inner loops, over a span of whole groups.
//!
//! Most groups are like the one above them. In open sea both are *dense*: every cell has changed. The
//! cells above are then the last in their columns, so `last` is left stale until a group is not dense.

use bytemuck::{Pod, Zeroable, bytes_of, bytes_of_mut, cast_slice, cast_slice_mut};

use super::{
    blocks::SPAN,
    masks::GROUP,
    vectors::{Vectors, load, store},
    word::Word,
};
use crate::simd::prefetch;

const ALL: u64 = u64::MAX;
const GROUPS: usize = SPAN / GROUP;

/// A group's cells, at any address.
type Group<W> = [Unaligned<W>; GROUP];

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Unaligned<W>(W);

/// The row above a span.
#[derive(Clone, Copy)]
pub(super) struct Above<'a> {
    pub cells: &'a [u8],
    pub present: &'a [u64],
    pub changed: &'a [u64],
}

static ZEROS: [u8; size_of::<[u64; SPAN]>()] = [0; _];

impl Above<'static> {
    /// The first row is compared with zeros.
    pub const START: Self =
        Self { cells: &ZEROS, present: &[ALL; GROUPS], changed: &[ALL; GROUPS] };
    /// For cells that are not kept as words. It is never used, so `last` is never stale.
    pub const UNKNOWN: Self = Self { changed: &[1; GROUPS], ..Self::START };
}

/// What [`split`] and [`join`] take besides the cells, their masks and their differences.
pub(super) struct Span<'a, W> {
    pub above: Above<'a>,
    pub blank: W,
    /// The last value in each column.
    pub last: &'a mut [W],
    /// Stored bytes that will soon be used, of which each group asks the cache for a few lines.
    pub soon: *const u8,
}

/// The bytes that a span asks the cache for: more than it usually stores.
pub(super) const fn soon_bytes<W>() -> usize {
    size_of::<[W; SPAN]>() / 4 * 3
}

#[inline(always)]
fn ask_for_share<W>(soon: *const u8, nth: usize) {
    let bytes = soon_bytes::<W>() / GROUPS;
    prefetch(soon.wrapping_add(nth * bytes), bytes);
}

/// Classifies cells, and puts the differences of those that changed at the front of `differences`.
/// Gives their number.
#[inline(always)]
pub(super) fn split<W: Word, V: Vectors<W>>(
    vectors: V,
    Span { above, blank, last, soon }: Span<W>,
    cells: &[u8],
    [present, changed]: [&mut [u64]; 2],
    differences: &mut [W; SPAN],
) -> usize {
    let cells: &[Group<W>] = cast_slice(cells);
    let count = cells.len();
    let (present, changed) = (&mut present[..count], &mut changed[..count]);
    let (was_present, had_changed) = (&above.present[..count], &above.changed[..count]);
    let above: &[Group<W>] = cast_slice(&above.cells[..size_of_val(cells)]);
    let (last, above) = (&mut last.as_chunks_mut::<GROUP>().0[..count], &above[..count]);
    let (blanks, mut total) = (vectors.splat(blank), 0);
    for nth in 0..count {
        ask_for_share::<W>(soon, nth);
        let (cells, above) = (&cells[nth], &above[nth]);
        let differences = &mut differences[total..][..GROUP];
        if had_changed[nth] == ALL {
            if split_if_dense(vectors, [cells, above], blanks, differences) {
                (present[nth], changed[nth], total) = (ALL, ALL, total + GROUP);
                continue;
            }
            store(*above, &mut last[nth]);
        } else if had_changed[nth] == 0 && is_same(vectors, cells, above) {
            (present[nth], changed[nth]) = (was_present[nth], 0);
            continue;
        }
        if is_land(bytes_of(cells), blank) {
            (present[nth], changed[nth]) = (0, 0);
        } else {
            let masks = [&mut present[nth], &mut changed[nth]];
            total += split_any(vectors, cells, blanks, &mut last[nth], masks, differences);
        }
    }
    total
}

/// Finds the differences of all a group's cells, and says whether it is dense.
#[inline(always)]
fn split_if_dense<W: Word, V: Vectors<W>>(
    vectors: V,
    [cells, above]: [&Group<W>; 2],
    blank: V::Vector,
    differences: &mut [W],
) -> bool {
    let mut odd = vectors.splat(W::ZERO);
    for at in V::starts(GROUP) {
        let (cell, above) = (load(&cells[at..]), load(&above[at..]));
        store(vectors.minus(cell, above), &mut differences[at..]);
        odd = vectors.or(odd, vectors.or(vectors.equal(cell, blank), vectors.equal(cell, above)));
    }
    vectors.is_zero(odd)
}

#[inline(always)]
fn is_same<W: Word, V: Vectors<W>>(vectors: V, cells: &Group<W>, above: &Group<W>) -> bool {
    let mut unlike = vectors.splat(W::ZERO);
    for at in V::starts(GROUP) {
        unlike = vectors.or(unlike, vectors.xor(load(&cells[at..]), load(&above[at..])));
    }
    vectors.is_zero(unlike)
}

/// Whether a whole group is blank. Its ends settle that for nearly all that are not.
#[inline(always)]
fn is_land<W: Word>(cells: &[u8], blank: W) -> bool {
    let differs = |nth: usize| load::<u8, W>(&cells[nth * size_of::<W>()..]) ^ blank;
    differs(0) | differs(GROUP - 1) == W::ZERO
        && (0..GROUP).fold(W::ZERO, |any, nth| any | differs(nth)) == W::ZERO
}

#[inline(always)]
fn split_any<W: Word, V: Vectors<W>>(
    vectors: V,
    cells: &Group<W>,
    blank: V::Vector,
    last: &mut [W; GROUP],
    [present, changed]: [&mut u64; 2],
    differences: &mut [W],
) -> usize {
    let (mut so_far, mut count) = ([0; 2], 0);
    for at in V::starts(GROUP) {
        let (cell, above) = (load(&cells[at..]), load(&last[at..]));
        let latest = vectors.replace(cell, blank, above);
        let is_changed = vectors.differ(latest, above);
        store(latest, &mut last[at..]);
        store(vectors.compress(is_changed, vectors.minus(cell, above)), &mut differences[count..]);
        count += is_changed.count_ones() as usize;
        V::set_lanes(present, &mut so_far[0], at, vectors.differ(cell, blank));
        V::set_lanes(changed, &mut so_far[1], at, is_changed);
    }
    count
}

/// The inverse of [`split`].
#[inline(always)]
pub(super) fn join<W: Word, V: Vectors<W>>(
    vectors: V,
    Span { above, blank, last, soon }: Span<W>,
    [present, changed]: [&[u64]; 2],
    differences: &[W; SPAN],
    cells: &mut [u8],
) {
    let (bytes, cells): (_, &mut [Group<W>]) = (cells.len(), cast_slice_mut(cells));
    let count = cells.len();
    let (present, changed) = (&present[..count], &changed[..count]);
    let had_changed = &above.changed[..count];
    let above: &[Group<W>] = cast_slice(&above.cells[..bytes]);
    let (last, above) = (&mut last.as_chunks_mut::<GROUP>().0[..count], &above[..count]);
    let (blank, mut total) = (vectors.splat(blank), 0);
    for nth in 0..count {
        ask_for_share::<W>(soon, nth);
        let (cells, above, last) = (&mut cells[nth], &above[nth], &mut last[nth]);
        let (differences, mut count) = (&differences[total..][..GROUP], 0);
        if had_changed[nth] & changed[nth] == ALL {
            for at in V::starts(GROUP) {
                let cell = vectors.plus(load(&above[at..]), load(&differences[at..]));
                store(cell, &mut cells[at..]);
            }
            total += GROUP;
            continue;
        }
        if had_changed[nth] == ALL {
            bytes_of_mut(last).copy_from_slice(bytes_of(above));
        }
        if present[nth] == 0 {
            V::starts(GROUP).for_each(|at| store(blank, &mut cells[at..]));
            continue;
        }
        if (present[nth], changed[nth]) == (ALL, 0) {
            store(*last, cells);
            continue;
        }
        for at in V::starts(GROUP) {
            let is_changed = V::get_lanes(&changed[nth], at);
            let difference = vectors.expand(is_changed, load(&differences[count..]));
            let above = load(&last[at..]);
            let cell = vectors.select(is_changed, vectors.plus(above, difference), above);
            count += is_changed.count_ones() as usize;
            store(cell, &mut last[at..]);
            store(vectors.select(V::get_lanes(&present[nth], at), cell, blank), &mut cells[at..]);
        }
        total += count;
    }
}

/// Gives each column that starts blank a neighbour's value. Otherwise its first difference would
/// be a whole value, and widen its block. `words` are the first row's cells that are kept as words.
#[inline(always)]
pub(super) fn guess_blanks<W: Word, V: Vectors<W>>(
    vectors: V,
    present: &[u64],
    words: &[u8],
    last: &mut [W],
) {
    let (mut guess, words): (_, &[Group<W>]) = (W::ZERO, cast_slice(words));
    for (nth, (last, present)) in
        last.as_chunks_mut::<GROUP>().0.iter_mut().zip(present).enumerate()
    {
        if let Some(cells) = words.get(nth).filter(|_| *present == ALL) {
            guess = cells[0].0;
            continue;
        }
        guess = last.get(present.trailing_zeros() as usize).copied().unwrap_or(guess);
        for at in V::starts(GROUP) {
            let (is_present, guess) = (V::get_lanes(present, at), vectors.splat(guess));
            store(vectors.select(is_present, load(&last[at..]), guess), &mut last[at..]);
        }
    }
}
