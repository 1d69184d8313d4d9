//! A shard's manifest, which lists its bricks, and the keys that name a brick.

use std::collections::BTreeMap;

use halocline_core::{BrickId, Digest, Result, ensure, error};
use serde::{Deserialize, Serialize};

use crate::record::v1;

/// The most ways of choosing among a shard's rival bricks that are tried to rebuild its manifest.
const MOST_CHOICES: usize = 256;

/// Where a brick came from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    /// The hash of everything that the brick was computed from. A job that arrives at the same key
    /// can link the brick instead of computing it. It is zero for cells that were uploaded.
    pub cache_key: Digest,
    /// A number that is the same for this brick whenever the same steps run on an array of the same
    /// name. It is only a hint at where a rerun may find slabs to reuse.
    pub lineage_key: u64,
    /// The brick's number in its array. With it, a file's name says all that a manifest would.
    pub brick: BrickId,
}

impl Key {
    /// The key of a brick that has no cache key, in an array of this lineage.
    pub fn in_lineage(lineage: u64, brick: BrickId) -> Self {
        Self { cache_key: Digest::default(), lineage_key: v1::lineage_key(lineage, brick), brick }
    }
}

/// What names a stored brick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Entry {
    /// Where it came from.
    pub key: Key,
    /// The hash of its [`Contents`](crate::Contents).
    pub hash: Digest,
}

/// Every brick of one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest(pub BTreeMap<BrickId, Entry>);

impl Manifest {
    /// The manifest of a shard that has only this brick.
    pub(crate) fn of_only(entry: Entry) -> Self {
        Self([(entry.key.brick, entry)].into())
    }

    /// The manifest with this hash, if it has one of these bricks for each of their numbers, or
    /// has only one in all.
    pub(crate) fn among(entries: impl Iterator<Item = Entry>, hash: Digest) -> Option<Self> {
        let mut rivals = BTreeMap::<_, Vec<_>>::new();
        entries.for_each(|entry| rivals.entry(entry.key.brick).or_default().push(entry));
        let choose = |mut choice: usize| {
            let mut chosen = BTreeMap::new();
            for (&brick, entries) in &rivals {
                chosen.insert(brick, entries[choice % entries.len()]);
                choice /= entries.len();
            }
            Self(chosen)
        };
        let choices = rivals.values().fold(1, |count, it| MOST_CHOICES.min(count * it.len()));
        let alone = rivals.values().flatten().copied().map(Self::of_only);
        (0..choices).map(choose).chain(alone).find(|manifest| manifest.hash() == hash)
    }

    /// Whether it can be rebuilt from the name of its one brick's file, and so needs no file itself.
    pub(crate) fn is_implied(&self) -> bool {
        self.0.values().next().is_some_and(|&entry| *self == Self::of_only(entry))
    }

    /// The hash by which a version in the catalog names it.
    pub fn hash(&self) -> Digest {
        Digest::of(&v1::encode_manifest(self))
    }

    /// The entry of a brick that belongs to the shard.
    pub fn entry(&self, brick: BrickId) -> Result<Entry> {
        let entry = self.0.get(&brick).copied();
        entry.ok_or_else(|| error!(Internal, "brick {brick} is not in its shard's manifest"))
    }

    /// The bytes of its file.
    pub(crate) fn encode(&self) -> Vec<u8> {
        let bytes = v1::encode_manifest(self);
        assert!(v1::decode_manifest(&bytes).as_ref() == Ok(self), "a manifest must read back");
        bytes
    }

    /// Reads a file that should have this hash.
    pub(crate) fn decode(bytes: &[u8], hash: Digest) -> Result<Self> {
        // The stamp is read first, so that a newer format is not reported as a bad checksum.
        let manifest = v1::decode_manifest(bytes)?;
        ensure!(Digest::of(bytes) == hash, Corrupt, "a manifest failed its checksum");
        Ok(manifest)
    }
}
