//! The masks that say which cells need a difference, and their stored form.
//!
//! Masks are stored eight groups at a time: three bytes of flags, with a bit for each group, and
//! then the masks that the flags do not imply. A `present` mask is implied if it is as in an earlier
//! row, and a `changed` mask if no cell changed or all that are present did.

use super::{
    scratch::Parts,
    vectors::{Vectors, load, store},
};

/// Cells in a group.
pub(super) const GROUP: usize = 64;
const OCTET: usize = 8;
/// The most bytes that an octet takes.
const OCTET_BYTES: usize = 3 + 2 * OCTET * size_of::<u64>();

/// For each group of a tile, two words with a bit for each cell.
pub(super) struct Masks<'a> {
    /// The cells that are not blank, after `back` words of zeros.
    present: &'a mut [u64],
    /// The cells that are present, and differ from the last in their column.
    changed: &'a mut [u64],
    /// Whole rows of groups, enough that no mask of an octet is implied by another in it.
    back: usize,
}

impl<'a> Masks<'a> {
    /// At least the working memory that they take.
    pub fn scratch_bytes(rows: usize, groups_a_row: usize) -> usize {
        size_of::<u64>() * ((2 * rows + 1) * groups_a_row + 3 * OCTET)
    }

    /// They are arbitrary, but for those of the last row, which may be short.
    pub fn new(rows: usize, groups_a_row: usize, parts: &mut Parts<'a>) -> Self {
        let len = (rows * groups_a_row).next_multiple_of(OCTET);
        let (back, last_row) = (OCTET.next_multiple_of(groups_a_row), (rows - 1) * groups_a_row);
        let (present, changed) = (parts.items(back + len), parts.items(len));
        present[..back].fill(0);
        present[back + last_row..].fill(0);
        changed[last_row..].fill(0);
        Self { present, changed, back }
    }

    pub fn present(&self) -> &[u64] {
        &self.present[self.back..]
    }

    /// The `present` and the `changed` masks before this group, and from it on.
    #[inline(always)]
    pub fn split_at(&mut self, group: usize) -> ([&[u64]; 2], [&mut [u64]; 2]) {
        let present = self.present[self.back..].split_at_mut(group);
        let changed = self.changed.split_at_mut(group);
        ([present.0, changed.0], [present.1, changed.1])
    }

    /// Returns the number of bytes written, or `None` if they do not fit.
    #[inline(always)]
    pub fn write<V: Vectors<u64>>(&self, vectors: V, into: &mut [u8]) -> Option<usize> {
        let (mut written, mut spill) = (0, [0; OCTET_BYTES]);
        let present =
            self.present[self.back..].as_chunks().0.iter().zip(self.present.as_chunks().0);
        for ((present, earlier), changed) in present.zip(self.changed.as_chunks().0) {
            let masks = [earlier, present, changed];
            written += if let Some(room) = into[written..].first_chunk_mut() {
                write_octet(vectors, masks, room)
            } else {
                let len = write_octet(vectors, masks, &mut spill);
                into[written..].get_mut(..len)?.copy_from_slice(&spill[..len]);
                len
            };
        }
        Some(written)
    }

    /// Reads all the masks, and gives the number of changed cells. `None` if they are malformed.
    #[inline(always)]
    pub fn read<V: Vectors<u64>>(&mut self, vectors: V, mut bytes: &[u8]) -> Option<usize> {
        let mut padded = [0; OCTET_BYTES];
        for (nth, changed) in self.changed.as_chunks_mut().0.iter_mut().enumerate() {
            let from = bytes.first_chunk().unwrap_or_else(|| {
                padded[..bytes.len()].copy_from_slice(bytes);
                &padded
            });
            let (earlier, present) = self.present[nth * OCTET..].split_at_mut(self.back);
            let masks = (earlier.first_chunk()?, present.first_chunk_mut()?, changed);
            bytes = bytes.get(read_octet(vectors, from, masks)..)?;
        }
        bytes.is_empty().then_some(count(self.changed))
    }
}

/// The number of cells in some masks.
#[inline(always)]
pub(super) fn count(masks: &[u64]) -> usize {
    masks.iter().map(|mask| mask.count_ones() as usize).sum()
}

#[inline(always)]
fn write_octet<V: Vectors<u64>>(
    vectors: V,
    [earlier, present, changed]: [&[u64; OCTET]; 3],
    into: &mut [u8; OCTET_BYTES],
) -> usize {
    let (mut new, mut not_all, mut any) = (0, 0, 0);
    for at in V::starts(OCTET) {
        let (present, changed) = (load(&present[at..]), load(&changed[at..]));
        new |= vectors.differ(present, load(&earlier[at..])) << at;
        not_all |= vectors.differ(changed, present) << at;
        any |= vectors.differ(changed, vectors.splat(0)) << at;
    }
    let some = any & not_all;
    store([new as u8, some as u8, !not_all as u8], into);
    let mut len = 3;
    for (masks, stored) in [(present, new), (changed, some)] {
        if stored == 0 {
            continue;
        }
        for at in V::starts(OCTET) {
            let stored = V::lanes(stored, at);
            store(vectors.compress(stored, load(&masks[at..])), &mut into[len..]);
            len += size_of::<u64>() * stored.count_ones() as usize;
        }
    }
    len
}

#[inline(always)]
fn read_octet<V: Vectors<u64>>(
    vectors: V,
    from: &[u8; OCTET_BYTES],
    (earlier, present, changed): (&[u64; OCTET], &mut [u64; OCTET], &mut [u64; OCTET]),
) -> usize {
    let ([new, some, all], mut len) = (load::<u8, [u8; 3]>(from).map(u64::from), 3);
    *present = *earlier;
    len += read_stored(vectors, new, &from[len..], present);
    for at in V::starts(OCTET) {
        let implied = vectors.select(V::lanes(all, at), load(&present[at..]), vectors.splat(0));
        store(implied, &mut changed[at..]);
    }
    len + read_stored(vectors, some, &from[len..], changed)
}

/// Replaces the flagged masks with stored ones, and gives the number of bytes that they took.
#[inline(always)]
fn read_stored<V: Vectors<u64>>(vectors: V, flags: u64, from: &[u8], masks: &mut [u64]) -> usize {
    let mut len = 0;
    if flags == 0 {
        return 0;
    }
    for at in V::starts(OCTET) {
        let flags = V::lanes(flags, at);
        let stored = vectors.expand(flags, load(&from[len..]));
        store(vectors.select(flags, stored, load(&masks[at..])), &mut masks[at..]);
        len += size_of::<u64>() * flags.count_ones() as usize;
    }
    len
}
