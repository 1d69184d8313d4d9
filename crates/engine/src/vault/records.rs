//! The records of a backup. They are stored as MessagePack, by the names of their fields.

use std::collections::BTreeMap;

use halocline_catalog::{LabelsRef, PinnedVersion, Revival, SpaceRules, Tenure};
use halocline_core::{BrickId, DType, Digest, Layout, Schema};
use serde::{Deserialize, Serialize};

/// The record from which all the others of one backup are reached.
#[derive(Serialize, Deserialize)]
pub struct Root {
    /// The backup's id.
    pub id: String,
    pub taken_ms: u64,
    pub rules: SpaceRules,
    /// For each name, a record that lists its [`SavedVersion`]s, oldest first.
    pub names: BTreeMap<String, Digest>,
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
    created_ms: u64,
    is_edited: bool,
    restored_from: Option<u64>,
    tenure: Tenure,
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

    pub fn revival(&self, backup: Digest) -> Revival {
        let &Self { number, created_ms, is_edited, restored_from, .. } = self;
        let (user, tenure) = (self.user.clone(), self.tenure.clone());
        Revival { backup, number, user, created_ms, is_edited, restored_from, tenure }
    }
}
