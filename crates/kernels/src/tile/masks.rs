//! The masks that say which cells of a group need no difference.
//!
//! A group is a byte of flags, then its blank mask unless that is as in the row above, then its
//! changed mask unless no cell changed or all that are not blank did. Gaps are random, so neither
//! direction branches on the flags.

use std::hint::select_unpredictable as select;

use super::vectors::{load, store};

/// Cells in a group.
pub(super) const GROUP: usize = 64;
/// The most bytes that a group's masks take.
pub(super) const MASK_BYTES: usize = 17;

const BLANK_FOLLOWS: u8 = 1;
const CHANGED_FOLLOWS: u8 = 2;
const ALL_CHANGED: u8 = 4;

/// A bit for each cell of a group. A cell that is in neither mask repeats its column's last value.
#[derive(Clone, Copy, Default)]
pub(super) struct Masks {
    pub blank: u64,
    pub changed: u64,
}

impl Masks {
    /// Writes one group's masks, and returns the number of bytes used.
    #[inline(always)]
    pub fn write(self, blank_above: u64, into: &mut [u8; MASK_BYTES]) -> usize {
        let (blank_follows, all_changed) = (self.blank != blank_above, self.changed == !self.blank);
        let changed_follows = !all_changed & (self.changed != 0);
        into[0] = (u8::from(blank_follows) * BLANK_FOLLOWS)
            | (u8::from(changed_follows) * CHANGED_FOLLOWS)
            | (u8::from(all_changed) * ALL_CHANGED);
        let second = 1 + 8 * usize::from(blank_follows);
        store(self.blank, &mut into[1..]);
        store(self.changed, &mut into[second..]);
        second + 8 * usize::from(changed_follows)
    }

    /// Takes one group's masks from the front of `bytes`.
    #[inline(always)]
    pub fn read(blank_above: u64, bytes: &mut &[u8]) -> Option<Self> {
        let mut padded = [0; MASK_BYTES];
        let from = bytes.first_chunk().unwrap_or_else(|| {
            padded[..bytes.len()].copy_from_slice(bytes);
            &padded
        });
        let has = |flag: u8| from[0] & flag != 0;
        let second = 1 + 8 * usize::from(has(BLANK_FOLLOWS));
        let blank = select(has(BLANK_FOLLOWS), load(&from[1..]), blank_above);
        let implied = select(has(ALL_CHANGED), !blank, 0);
        let changed = select(has(CHANGED_FOLLOWS), load(&from[second..]), implied);
        *bytes = bytes.get(second + 8 * usize::from(has(CHANGED_FOLLOWS))..)?;
        (from[0] < (ALL_CHANGED | CHANGED_FOLLOWS) && blank & changed == 0)
            .then_some(Self { blank, changed })
    }
}
