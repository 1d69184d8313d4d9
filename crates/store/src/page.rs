//! A page of a manifest: the bricks of one shard.

use std::collections::BTreeMap;

use halocline_core::{BrickId, Digest, Result, ensure, error};
use serde::{Deserialize, Serialize};

use crate::{after_stamp, stamp};

const KIND: &[u8; 4] = b"HLpg";

/// What names a stored brick.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Entry {
    /// The hash of all that it was made from.
    pub key: Digest,
    /// The hash of its [`Contents`](crate::Contents).
    pub hash: Digest,
}

impl Entry {
    pub(crate) fn file_name(&self) -> String {
        format!("{}-{}", self.key, self.hash)
    }

    pub(crate) fn from_file_name(name: &str) -> Option<Self> {
        let (key, hash) = name.split_once('-')?;
        Some(Self { key: key.parse().ok()?, hash: hash.parse().ok()? })
    }
}

/// Every brick of one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page(pub BTreeMap<BrickId, Entry>);

impl Page {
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
