//! Deciding how much of a formula's brick has to be computed. It is decided once, before the pass.
//!
//! The brick's cache key hashes all that it depends on, and so does the key of each of its slabs.
//! If any brick on this node has the same cache key, it is linked. Otherwise the slabs' keys are
//! compared with those stored in the *previous output*: the latest brick with the same lineage key.

use std::collections::BTreeSet;

use halocline_core::{Digest, Region, Result, ShardId, Tiling};
use halocline_store::{Inheritance, Key};

use crate::worker::{
    context::{Context, StoredBrick},
    inputs::{BrickInputs, Opened},
    reuse::{Placed, Reuse},
};

pub enum BrickPlan {
    /// An earlier brick has the same cache key. It is linked already, because making the link is
    /// the last check that it is sound.
    Link(Placed),
    /// Only the `stale` slabs are computed, and the other tiles are `kept` from the previous output.
    Partial { work: Work, stale: Region, kept: Box<Inheritance> },
    /// All of it is computed.
    Full(Work),
}

/// What a pass starts from.
pub struct Work {
    pub opened: Opened,
    /// The key of each of the brick's slabs, whether or not the pass makes it.
    pub slab_keys: Vec<Digest>,
}

impl Work {
    /// This hashes every tile's fingerprint, so it may take a while.
    pub fn of(opened: Opened) -> Self {
        Self { slab_keys: opened.fingerprints.output_slab_keys(&opened.inputs), opened }
    }
}

impl BrickPlan {
    pub async fn decide(
        context: &Context,
        reuse: &Reuse,
        shard: ShardId,
        key: Key,
        inputs: BrickInputs,
        previous: Option<StoredBrick>,
    ) -> Result<Self> {
        if let Some(placed) = reuse.link(shard, key).await {
            return Ok(Self::Link(placed));
        }
        let account = context.resources.output_account().clone();
        let opened = Opened::new(inputs, context, &account).await?;
        let opening = context.local.store.blocking(move |store| {
            let brick = previous.and_then(|it| store.brick(it.shard, it.entry, &account).ok());
            Ok((Work::of(opened), brick.filter(|brick| !brick.is_damaged())))
        });
        let (work, brick) = opening.await?;
        let (Some(previous), Some(brick)) = (previous, brick) else { return Ok(Self::Full(work)) };

        let layout = context.plan.layout();
        let (tiling, time) = (layout.tiling(&context.plan.cells_of(key.brick)), layout.time_axis);
        let Some(split) = Split::of(&tiling, time, &work.slab_keys, &brick.contents().slabs) else {
            return Ok(Self::Full(work));
        };
        if !reuse.approves(previous).await {
            return Ok(Self::Full(work));
        }
        let kept = Box::new(Inheritance { brick, tiles: split.kept_tiles });
        Ok(Self::Partial { work, stale: split.stale, kept })
    }
}

/// A brick, divided into the cells to compute and the tiles to keep.
pub struct Split {
    pub stale: Region,
    /// Their positions, in the order in which a scan along time reads them.
    pub kept_tiles: Vec<Vec<u64>>,
}

impl Split {
    /// The stale cells run from the first slab whose key the previous output lacks to the last.
    /// None if that is all of them.
    ///
    /// If it lacks none, the last slab still counts as stale. The brick's cache key has changed,
    /// so its totals may have, and it takes a pass to find them.
    pub fn of(
        tiling: &Tiling,
        time: usize,
        keys: &[Digest],
        previous_keys: &[Digest],
    ) -> Option<Self> {
        let positions = tiling.positions();
        assert_eq!(keys.len() as u64, positions.len(time), "each slab has a key");
        let known: BTreeSet<_> = previous_keys.iter().collect();
        let is_stale = |key| !known.contains(key);
        let last = keys.iter().rposition(is_stale).unwrap_or(keys.len() - 1);
        let first = keys.iter().position(is_stale).unwrap_or(last);
        if last + 1 - first == keys.len() {
            return None;
        }
        let [first, last] = [first, last].map(|slab| positions.0[time].start + slab as u64);
        let times = tiling.span(time, first).start..tiling.span(time, last).end;
        let kept = positions.points_along(time).filter(|it| !(first..=last).contains(&it[time]));
        Some(Self { stale: tiling.region.with(time, times), kept_tiles: kept.collect() })
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use halocline_core::Layout;

    use super::*;
    use crate::worker::fixture;

    /// The stale times and the kept slabs of a brick that starts at time 8, with slabs of 8 steps.
    /// Each letter stands for one slab's key.
    fn split(keys: &str, previous: &str) -> Option<(Range<u64>, Vec<u64>)> {
        let schema = fixture::schema(&[64, 8, 8], &[8, 8, 8]);
        let cells = schema.region.with(0, 8..8 + 8 * keys.len() as u64);
        let tiling = Layout::choose(&schema, 16 << 10, 1).tiling(&cells);
        let hashes = |keys: &str| Vec::from_iter(keys.bytes().map(|key| Digest::of(&[key])));
        let Split { stale, kept_tiles } = Split::of(&tiling, 0, &hashes(keys), &hashes(previous))?;
        Some((stale.0[0].clone(), kept_tiles.iter().map(|position| position[0]).collect()))
    }

    #[test]
    fn the_slabs_from_the_first_changed_one_to_the_last_are_stale() {
        assert_eq!(split("abcd", "abc"), Some((32..40, vec![1, 2, 3])));
        assert_eq!(split("aXcd", "abcd"), Some((16..24, vec![1, 3, 4])));
        assert_eq!(split("aXcYe", "abcde"), Some((16..40, vec![1, 5])));
    }

    #[test]
    fn the_last_slab_is_stale_if_no_other_is() {
        assert_eq!(split("abc", "abc"), Some((24..32, vec![1, 2])));
    }

    #[test]
    fn a_brick_is_computed_in_full_if_nothing_would_be_kept() {
        assert_eq!(split("abc", ""), None);
        assert_eq!(split("XbY", "abc"), None);
        assert_eq!(split("a", "a"), None);
    }
}
