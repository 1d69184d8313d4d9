//! A page of a manifest: the bricks of one shard.

use std::collections::BTreeMap;

use halocline_core::{BrickId, Digest, Result, ensure, error};
use serde::{Deserialize, Serialize};

use crate::{after_stamp, stamp};

const KIND: &[u8; 4] = b"HLpg";

/// Where a brick came from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    /// The hash of all that it was made from.
    pub recipe: Digest,
    /// The same for this brick in each run of the same steps on an array of the same name. It is
    /// only a hint at where to find slabs to reuse.
    pub line: u64,
    /// Its place in its array, so that a page of just this brick can be told from its name.
    pub brick: BrickId,
}

impl Key {
    /// The key of a brick that has no recipe, in an array of this lineage.
    pub fn in_line(lineage: u64, brick: BrickId) -> Self {
        Self {
            recipe: Digest::default(),
            line: Digest::of_value(&(lineage, brick)).number() as u64,
            brick,
        }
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

impl Entry {
    pub(crate) fn file_name(&self) -> String {
        let Key { recipe, line, brick } = self.key;
        format!("{brick}.{recipe}-{line:x}-{}", self.hash)
    }

    pub(crate) fn from_file_name(name: &str) -> Option<Self> {
        let (brick, name) = name.split_once('.')?;
        let [recipe, line, hash] = name.split('-').collect::<Vec<_>>()[..] else {
            return None;
        };
        let (brick, line) = (BrickId(brick.parse().ok()?), u64::from_str_radix(line, 16).ok()?);
        let key = Key { recipe: recipe.parse().ok()?, line, brick };
        Some(Self { key, hash: hash.parse().ok()? })
    }
}

/// Every brick of one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page(pub BTreeMap<BrickId, Entry>);

impl Page {
    /// The page of a shard that has only this brick.
    pub(crate) fn of_only(entry: Entry) -> Self {
        Self([(entry.key.brick, entry)].into())
    }

    /// Whether a brick's name says all that the page does, so that it needs no file.
    pub(crate) fn is_implied(&self) -> bool {
        self.0.values().next().is_some_and(|&entry| *self == Self::of_only(entry))
    }

    /// The hash that a manifest's root records for it.
    pub fn hash(&self) -> Digest {
        Digest::of(&self.encode())
    }

    /// A brick's entry.
    pub fn entry(&self, brick: BrickId) -> Result<Entry> {
        self.0
            .get(&brick)
            .copied()
            .ok_or_else(|| error!(Invalid, "brick {brick} is not in its page"))
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, stamp(KIND).to_vec()).expect("plain data always serialises")
    }

    pub(crate) fn decode(bytes: &[u8], hash: Digest) -> Result<Self> {
        let body = after_stamp(KIND, bytes)?;
        ensure!(Digest::of(bytes) == hash, Corrupt, "a page failed its checksum");
        Ok(postcard::from_bytes(body)?)
    }
}
