//! A version's shards, as one packed record.
//!
//! Shards are most of a large catalog: 5,000 jobs a day on 1,000 nodes add over a million. So they
//! have the same form in memory and in a snapshot, which is a row of about 25 bytes for each.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use halocline_core::{Digest, ShardId, StageId};
use serde::{Deserialize, Serialize};

use super::State;
use crate::ReplicaSetId;

const SET_BYTES: usize = size_of::<ReplicaSetId>();
const HASH_BYTES: usize = size_of::<Digest>();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Shard {
    pub index: u32,
    pub set: ReplicaSetId,
    pub manifest: Digest,
    pub bytes: u64,
}

/// Rows in order of index. Each has a shard's set, its manifest's hash, its index and its size. The
/// numbers are little-endian, and the last two are as wide as the table's largest needs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ShardTable {
    index_bytes: usize,
    size_bytes: usize,
    rows: Bytes,
}

impl ShardTable {
    /// Packs shards that are in order of index.
    pub fn new(shards: &[Shard]) -> Self {
        let width = |largest: Option<u64>| {
            (u64::BITS - largest.unwrap_or(0).leading_zeros()).div_ceil(8) as usize
        };
        let index_bytes = width(shards.last().map(|shard| shard.index.into()));
        let size_bytes = width(shards.iter().map(|shard| shard.bytes).max());
        let empty = Self { index_bytes, size_bytes, rows: Bytes::new() };
        let mut rows = Vec::with_capacity(shards.len() * empty.row_bytes());
        for shard in shards {
            rows.extend(shard.set.0.to_le_bytes());
            rows.extend(shard.manifest.0);
            rows.extend(&shard.index.to_le_bytes()[..index_bytes]);
            rows.extend(&shard.bytes.to_le_bytes()[..size_bytes]);
        }
        Self { rows: rows.into(), ..empty }
    }

    pub fn packed_bytes(&self) -> u64 {
        self.rows.len() as u64
    }

    pub fn iter(&self) -> impl Iterator<Item = Shard> {
        (0..self.len()).map(|row| self.row(row))
    }

    /// Each shard's index and replica set.
    pub fn sets(&self) -> impl Iterator<Item = (u32, ReplicaSetId)> {
        self.iter().map(|shard| (shard.index, shard.set))
    }

    pub fn get(&self, index: u32) -> Option<Shard> {
        self.find(index).map(|row| self.row(row))
    }

    /// Records that one of the shards has passed to another replica set.
    pub fn reassign(&mut self, index: u32, set: ReplicaSetId) {
        let start = self.find(index).expect("the version has the shard") * self.row_bytes();
        // This copies the rows only if a snapshot still shares them.
        let mut rows = Vec::from(std::mem::take(&mut self.rows));
        rows[start..][..SET_BYTES].copy_from_slice(&set.0.to_le_bytes());
        self.rows = rows.into();
    }

    fn row_bytes(&self) -> usize {
        SET_BYTES + HASH_BYTES + self.index_bytes + self.size_bytes
    }

    fn len(&self) -> usize {
        self.rows.len() / self.row_bytes()
    }

    fn find(&self, index: u32) -> Option<usize> {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            if self.row(middle).index < index { low = middle + 1 } else { high = middle }
        }
        (low < self.len() && self.row(low).index == index).then_some(low)
    }

    fn row(&self, row: usize) -> Shard {
        let number = |bytes: &[u8]| bytes.iter().rfold(0, |sum, &byte| sum << 8 | u64::from(byte));
        let (set, rest) = self.rows[row * self.row_bytes()..].split_at(SET_BYTES);
        let (hash, rest) = rest.split_first_chunk().expect("a row has a hash");
        let (index, rest) = rest.split_at(self.index_bytes);
        Shard {
            index: number(index) as u32,
            set: ReplicaSetId(number(set) as u32),
            manifest: Digest(*hash),
            bytes: number(&rest[..self.size_bytes]),
        }
    }
}

/// A shard as releases up to 0.3.0 stored it, in a map of its replica set's.
#[derive(Clone, Copy, Debug, Deserialize)]
pub(super) struct Unpacked {
    #[serde(rename = "page")]
    manifest: Digest,
    bytes: u64,
}

impl State {
    /// A shard of a version that is kept.
    pub(super) fn shard(&self, id: ShardId) -> Option<Shard> {
        self.versions.get(&id.stage)?.shards.get(id.index)
    }

    /// Those of a range of indices at which a version has shards.
    pub fn shards_within(&self, cells: StageId, range: RangeInclusive<u32>) -> Vec<u32> {
        let shards = self.versions.get(&cells).into_iter().flat_map(|stored| stored.shards.iter());
        shards.map(|shard| shard.index).filter(|index| range.contains(index)).collect()
    }

    /// Completes a state that has just been decoded. It packs the shards of an earlier release, and
    /// gives each replica set its list. None if a record refers to one that is missing.
    pub(super) fn index_shards(&mut self) -> Option<()> {
        let mut unpacked = BTreeMap::<StageId, Vec<Shard>>::new();
        for (&set, record) in &mut self.sets {
            for (id, Unpacked { manifest, bytes }) in
                std::mem::take(&mut Arc::make_mut(record).unpacked)
            {
                let shard = Shard { index: id.index, set, manifest, bytes };
                unpacked.entry(id.stage).or_default().push(shard);
            }
        }
        for (cells, mut shards) in unpacked {
            shards.sort_by_key(|shard| shard.index);
            Arc::make_mut(self.versions.get_mut(&cells)?).shards = ShardTable::new(&shards);
        }
        for (cells, stored) in &self.versions {
            let table = &stored.shards;
            (table.index_bytes <= size_of::<u32>() && table.size_bytes <= size_of::<u64>())
                .then_some(())?;
            for (index, set) in table.sets() {
                Arc::make_mut(self.sets.get_mut(&set)?).shards.insert(cells.shard(index));
            }
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_of_any_index_and_size_come_back_as_they_were_packed() {
        let mut random = fastrand::Rng::with_seed(1);
        for bits in 0..=64 {
            let most = u64::MAX.checked_shr(64 - bits).unwrap_or(0);
            let mut draw = |bytes| {
                let index = random.u32(..=u32::try_from(most).unwrap_or(u32::MAX));
                let (set, manifest) = (ReplicaSetId(random.u32(..)), Digest::of_value(&index));
                (index, Shard { index, set, manifest, bytes })
            };
            let mut shards: BTreeMap<_, _> = (1..20).map(|part| draw(most / part)).collect();
            let mut table = ShardTable::new(&Vec::from_iter(shards.values().copied()));
            let snapshot = table.clone();
            assert!(snapshot.iter().eq(shards.values().copied()));

            let moved = shards.values_mut().next_back().unwrap();
            let before = *moved;
            moved.set = ReplicaSetId(7);
            table.reassign(moved.index, moved.set);
            assert_eq!(snapshot.get(before.index), Some(before));
            for index in shards.keys().flat_map(|&index| [index, index.wrapping_add(1)]) {
                assert_eq!(table.get(index), shards.get(&index).copied());
            }
        }
    }
}
