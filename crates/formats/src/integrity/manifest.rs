//! The list of the files that an exported Zarr array must have.
//!
//! Zarr reads an absent chunk as fill values, and a chunk's own checksum cannot show that it belongs
//! to another place or another export. The manifest settles both.

use bytes::Bytes;
use halocline_core::{Attrs, Region};
use serde::{Deserialize, Serialize};

use super::{Checksum, FileSums};

/// What an export wrote for one array. It lies in the array's folder.
#[derive(Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The checksum of the array's `zarr.json`.
    pub metadata: Checksum,
    /// The arrays beside it that are its coordinates.
    pub coordinates: Vec<String>,
    /// The checksum of the manifest of each of those. Release 0.2.0 wrote none.
    #[serde(default)]
    pub coordinate_manifests: Vec<Checksum>,
    /// The number of files along each axis. None of them may be absent.
    pub grid: Vec<u64>,
    /// The checksum that each file ends with, in C order: a lone chunk's, or a shard's index's.
    pub files: Vec<Checksum>,
    /// The hash of each file, since shards with other cells can have the same index. Release 0.2.0
    /// wrote none.
    #[serde(default)]
    pub hashes: Vec<u32>,
    /// The array's [records](super::records).
    #[serde(default)]
    pub records: Attrs,
    /// The dataset that the array is a variable of. Releases before 0.5.0 wrote none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dataset: Option<Membership>,
}

/// What ties the variables of an exported dataset together. Each one's manifest has the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub variables: Vec<String>,
    /// The checksum of the group's `zarr.json`, which has the global attributes.
    pub group: Checksum,
    /// A hash of the rest of all their manifests.
    pub hash: String,
}

impl Manifest {
    /// Its name in the array's folder.
    pub const KEY: &str = "halocline-manifest.json";

    /// What to do about a store that differs from its manifests.
    pub const ADVICE: &str = "restore another copy of the export, or, if it was changed on \
                              purpose, import a copy made by xarray";

    pub fn encode(&self) -> Bytes {
        serde_json::to_vec(self).expect("a manifest is numbers and text").into()
    }

    /// None if the bytes are no manifest.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let manifest: Self = serde_json::from_slice(bytes).ok()?;
        let count = manifest.grid.iter().try_fold(1u64, |count, &files| count.checked_mul(files));
        (count == Some(manifest.files.len() as u64)).then_some(manifest)
    }

    /// Whether it cannot tell its own files from those of another export.
    pub fn lacks_hashes(&self) -> bool {
        self.hashes.len() < self.files.len()
            || self.coordinate_manifests.len() < self.coordinates.len()
    }

    /// Whether these bytes are what the export wrote under a key such as `c/0/1`.
    pub fn has(&self, key: &str, bytes: &[u8]) -> bool {
        self.place(key).zip(FileSums::of(bytes)).is_some_and(|(place, found)| {
            self.files[place] == found.end
                && (self.hashes.is_empty() || self.hashes.get(place) == Some(&found.hash))
        })
    }

    fn place(&self, key: &str) -> Option<usize> {
        let index = key.split('/').skip(1).map(|i| i.parse().ok()).collect::<Option<Vec<u64>>>()?;
        let is_inside =
            index.len() == self.grid.len() && index.iter().zip(&self.grid).all(|(i, end)| i < end);
        is_inside.then(|| Region::of_shape(&self.grid).place(&index) as usize)
    }
}
