//! The records of a backup. They are stored as MessagePack, by the names of their fields.

use std::collections::BTreeMap;

use bytes::Bytes;
use halocline_catalog::{LabelsRef, PinnedVersion, RestorePart, Revival, SpaceRules, Tenure};
use halocline_core::{BrickId, DType, Digest, Layout, Result, Schema, ensure};
use serde::{Deserialize, Serialize};

/// Rises whenever an earlier release would misread a backup. Every earlier format can still be read.
pub const FORMAT: u32 = 2;
/// The largest record. No larger one is written, and no more is read of one.
pub const RECORD_BYTES: u64 = 256 << 20;
/// The most that is read of a name's record in format 1, which holds all its versions.
pub const LIST_BYTES: u64 = 4 << 30;

/// A record that is ready to be written.
#[derive(Clone)]
pub struct Record {
    pub hash: Digest,
    pub(super) bytes: Bytes,
}

impl Record {
    pub fn of(value: &impl Serialize) -> Result<Self> {
        Self::of_bytes(rmp_serde::to_vec_named(value).expect("plain data always serialises"))
    }

    pub fn of_bytes(bytes: Vec<u8>) -> Result<Self> {
        let len = bytes.len() as u64;
        ensure!(
            len <= RECORD_BYTES,
            Invalid,
            "a record would have {len} bytes, of {RECORD_BYTES} at most"
        );
        Ok(Self { hash: Digest::of(&bytes), bytes: bytes.into() })
    }
}

/// The record from which all the others of one backup are reached.
#[derive(Serialize, Deserialize)]
pub struct Root {
    /// The backup's id.
    pub id: String,
    pub taken_ms: u64,
    pub rules: SpaceRules,
    /// For each name, a record that lists its [`SavedVersion`]s, oldest first.
    pub names: BTreeMap<String, Digest>,
    /// In format 1 those lists hold the versions themselves, and since then their records' hashes.
    #[serde(default = "first_format")]
    pub format: u32,
}

fn first_format() -> u32 {
    1
}

/// A [`Version`](halocline_catalog::Version), without what only its own cluster can use.
#[derive(Serialize, Deserialize)]
pub struct SavedVersion {
    pub number: u64,
    pub schema: Schema,
    pub layout: Layout,
    /// Each piece is a record.
    pub labels: LabelsRef,
    pub description: String,
    user: String,
    pub created_ms: u64,
    is_edited: bool,
    restored_from: Option<u64>,
    pub tenure: Tenure,
    /// Its [`SavedShards`].
    pub shards: Digest,
}

/// The [`SavedShard`] of each of a version's shards.
pub type SavedShards = BTreeMap<u32, Digest>;

/// The [`SavedBrick`] of each of a shard's bricks.
pub type SavedShard = BTreeMap<BrickId, Digest>;

/// The packs that hold a brick's tiles.
pub type SavedBrick = Vec<Pack>;

/// What one file of tiles holds.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pack {
    pub dtype: DType,
    pub tiles: Vec<SavedTile>,
    /// The name of its file. One that format 1 wrote is named by the hash of this entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file: Option<Digest>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedTile {
    /// Its number in its brick.
    pub number: u64,
    pub shape: Vec<u64>,
    /// The hash of its cells.
    pub hash: Digest,
}

impl SavedVersion {
    pub fn new(PinnedVersion { version, tenure }: PinnedVersion, shards: Digest) -> Self {
        Self {
            number: version.number,
            schema: version.schema,
            layout: version.layout,
            labels: version.labels,
            description: version.description,
            user: version.user,
            created_ms: version.created_ms,
            is_edited: version.is_edited,
            restored_from: version.restored_from,
            tenure,
            shards,
        }
    }

    /// The earlier of a name's `versions` that an undo made this one from, if it is among them.
    pub fn original<'a>(&self, versions: &'a [Self]) -> Option<&'a Self> {
        self.restored_from?;
        versions
            .iter()
            .take_while(|it| it.number < self.number)
            .filter(|it| {
                (it.shards, &it.schema, &it.layout) == (self.shards, &self.schema, &self.layout)
                    && (&it.labels, &it.description) == (&self.labels, &self.description)
            })
            .last()
    }

    pub fn revival(&self, backup: Digest, part: RestorePart) -> Revival {
        let &Self { number, created_ms, is_edited, restored_from, .. } = self;
        let (user, tenure) = (self.user.clone(), self.tenure.clone());
        Revival {
            backup,
            number,
            user,
            created_ms,
            is_edited,
            restored_from,
            tenure,
            part: Some(part),
        }
    }
}
