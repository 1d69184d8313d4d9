//! The versions of arrays, and where their shards are.

use std::collections::BTreeMap;

use halocline_core::{Digest, Layout, Placement, Region, Schema, StageId, Stripe};
use serde::{Deserialize, Serialize};

use crate::{Input, Submission};

/// One version of an array.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Version {
    /// The array's name.
    pub name: String,
    /// Counted from 1 for each name, and never reused, even after the name is removed.
    pub number: u64,
    /// What the array is.
    pub schema: Schema,
    /// How it is stored.
    pub layout: Layout,
    /// The stage whose shards hold its cells.
    pub cells: StageId,
    /// Its coordinates and attributes.
    pub labels: LabelsRef,
    /// Who made it.
    pub user: String,
    /// How it was made: a copy of [`Submission::description`](crate::Submission::description).
    pub description: String,
    /// When it was committed.
    pub created_ms: u64,
    /// The size of one copy on disk.
    pub stored_bytes: u64,
    /// Whether an append or a region write made it, so that more are likely to follow.
    pub is_edited: bool,
    /// The version whose cells it brought back, if a restore made it.
    pub restored_from: Option<u64>,
    /// The part of `stored_bytes` that is in stripes, and so has no further copies.
    #[serde(default)]
    pub striped_bytes: u64,
    /// The size of those stripes' parities.
    #[serde(default)]
    pub parity_bytes: u64,
}

/// What a quota is charged for bytes that have copies, and for bytes in stripes. Quotas count one
/// copy, and a stripe takes the place of three.
pub fn charge_for(copied: u64, in_stripes: u64) -> u64 {
    copied + in_stripes.div_ceil(Stripe::PARITIES as u64 + 1)
}

impl Version {
    /// What it takes on all disks together, without rims, in a cluster that keeps so many copies.
    pub fn disk_bytes(&self, copies: u32) -> u64 {
        let copied = self.stored_bytes - self.striped_bytes;
        copied * u64::from(copies) + self.striped_bytes + self.parity_bytes
    }

    /// What its owner is charged, if it shares nothing.
    pub(crate) fn charge(&self) -> u64 {
        charge_for(self.stored_bytes - self.striped_bytes, self.striped_bytes + self.parity_bytes)
    }

    /// Whether its cells came from outside the cluster, so that no rerun brings them back. A change
    /// in place keeps that so, since the version that it was made from expires.
    pub fn is_archive(&self) -> bool {
        describes_archive(&self.description)
    }
}

impl Submission {
    /// Whether its output may have parity in place of copies: it is computed, and is no archive.
    pub fn may_be_striped(&self) -> bool {
        matches!(self.input, Input::Versions(_)) && !self.makes_archive()
    }

    /// Whether its output will be an [archive](Version::is_archive).
    pub(crate) fn makes_archive(&self) -> bool {
        describes_archive(&self.description)
    }
}

fn describes_archive(description: &str) -> bool {
    // The rest of a description is skipped unread, so voters do no float arithmetic here.
    #[derive(Deserialize)]
    struct Made {
        kind: String,
        #[serde(default)]
        changes_archive: bool,
    }
    match serde_json::from_str::<Made>(description) {
        Ok(made) if made.kind == "generate" || made.kind == "derive" => made.changes_archive,
        _ => true,
    }
}

/// Stored labels. Outputs share their source's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LabelsRef {
    /// The hashes of the pieces of their stored form, in order.
    pub pieces: Vec<Digest>,
    /// The region that they label, which may be wider than the array.
    pub region: Region,
}

/// Where some shards of a version are now.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Located {
    /// The hash of each shard's manifest.
    pub manifests: BTreeMap<u32, Digest>,
    /// For each shard, its settled replicas, then those that are still filling, and then former
    /// replicas that may still have it.
    pub placement: Placement,
    /// For each shard that has yet to reach the replica set in which it belongs, that set's settled
    /// members. What is made from the shard should be stored there.
    pub heirs: Placement,
    /// The size of one copy of each shard.
    pub sizes: BTreeMap<u32, u64>,
    /// The stripes that any of the shards are in. Such a shard has one member, unless it is tripled.
    pub stripes: Vec<Stripe>,
    /// The shards of stripes that have three members.
    pub tripled: Vec<u32>,
}

impl Located {
    /// The stripe that a shard is in, unless it has copies.
    pub fn stripe_of(&self, shard: u32) -> Option<&Stripe> {
        self.stripes.iter().find(|stripe| stripe.place_of(shard).is_some())
    }
}
