//! Where a forward scan along time resumes in a brick, and where it leaves checkpoints.
//!
//! Each slab of such a scan depends on all those before it. So that a rerun after an append need not
//! read them again, a pass through an array's last brick stores the state of its lanes before its
//! last slab. The cache key is the [prefix](crate::worker::inputs::BrickFingerprints::prefixes) of
//! the slabs until then.

use halocline_core::{Digest, Region};
use halocline_pass::Checkpoint;

use crate::{wire::Partial, worker::reuse::StoredTotals};

/// Fewer time steps than this cost less to total again than their checkpoint costs to store.
const LEAST_STEPS: u64 = 128;
/// A checkpoint can be as large as twelve steps of the output, which is over 2% of a shorter array
/// than this. A large job on such an array leaves one only when it is rerun.
const SHORTEST_ARRAY: u64 = 512;

/// The latest stored checkpoint that leaves out only slabs with these prefixes.
pub async fn latest(totals: &StoredTotals, prefixes: &[Digest]) -> Checkpoint {
    if let Some(slab) = prefixes.iter().rposition(|&key| totals.has(key))
        && let Some(Partial { lanes, .. }) = totals.read(prefixes[slab]).await
    {
        return Checkpoint { tiles: slab as u64 + 1, lanes };
    }
    Checkpoint::default()
}

/// The cache key of a checkpoint of a scan with these prefixes.
pub fn key(prefixes: &[Digest], checkpoint: &Checkpoint) -> Digest {
    prefixes[checkpoint.tiles as usize - 1]
}

/// What decides which checkpoints the pass that makes an output's brick is to leave.
pub struct Outlook<'a> {
    /// The cells that the scan goes through, and the number of slabs in them.
    pub cells: &'a Region,
    pub slabs: u64,
    pub time_axis: usize,
    /// Whether the array ends with these cells, so that an append would add to this brick.
    pub may_grow: bool,
    pub is_small_job: bool,
    /// If the pass redoes only part of the brick, the first slab that it needs of this scan.
    pub first_redone: Option<u64>,
}

impl Outlook<'_> {
    /// The numbers of slabs after which a checkpoint is likely to be of use.
    pub fn due(&self) -> Vec<u64> {
        // A day that was replaced tonight is likely to be followed by the next one tomorrow.
        let mut due = Vec::from_iter(self.first_redone);
        let times = &self.cells.0[self.time_axis];
        let is_long = times.end - times.start >= LEAST_STEPS
            && (self.is_small_job || times.end >= SHORTEST_ARRAY);
        if self.may_grow && (is_long || self.first_redone.is_some()) {
            due.push(self.slabs - 1);
        }
        due.retain(|&slabs| slabs > 0);
        due.dedup();
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checkpoints_are_left_where_the_next_rerun_is_likely_to_start() {
        let long = Region::of_shape(&[512]);
        let short = long.with(0, 448..512);
        let cold = Outlook {
            cells: &long,
            slabs: 8,
            time_axis: 0,
            may_grow: true,
            is_small_job: false,
            first_redone: None,
        };
        assert_eq!(cold.due(), [7]);
        assert_eq!(Outlook { may_grow: false, ..cold }.due(), [0; 0]);
        assert_eq!(Outlook { cells: &short, ..cold }.due(), [0; 0]);
        assert_eq!(Outlook { cells: &Region::of_shape(&[256]), ..cold }.due(), [0; 0]);
        assert_eq!(Outlook { slabs: 1, ..cold }.due(), [0; 0]);
        assert_eq!(Outlook { cells: &short, first_redone: Some(7), ..cold }.due(), [7]);
        assert_eq!(Outlook { first_redone: Some(3), ..cold }.due(), [3, 7]);
        assert_eq!(Outlook { may_grow: false, first_redone: Some(3), ..cold }.due(), [3]);
    }
}
