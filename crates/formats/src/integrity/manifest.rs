//! The list of the files that an exported Zarr array must have.
//!
//! Zarr reads an absent chunk as fill values, and a chunk's own checksum cannot show that it belongs
//! to another place or another export. The manifest settles both.

use bytes::Bytes;
use halocline_core::Region;
use serde::{Deserialize, Serialize};

use super::Checksum;

/// What an export wrote for one array. It lies in the array's folder.
#[derive(Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The checksum of the array's `zarr.json`.
    pub metadata: Checksum,
    /// The arrays beside it that are its coordinates.
    pub coordinates: Vec<String>,
    /// The number of files along each axis. None of them may be absent.
    pub grid: Vec<u64>,
    /// The checksum that each file ends with, in C order: a lone chunk's, or a shard's index's.
    pub files: Vec<Checksum>,
}

impl Manifest {
    /// Its name in the array's folder.
    pub const KEY: &str = "halocline-manifest.json";

    /// What to do about a store that differs from its manifests.
    pub const ADVICE: &str = "restore another copy of the export, or, if it was changed on \
                              purpose, delete its halocline-manifest.json files";

    pub fn encode(&self) -> Bytes {
        serde_json::to_vec(self).expect("a manifest is numbers and text").into()
    }

    /// None if the bytes are no manifest.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let manifest: Self = serde_json::from_slice(bytes).ok()?;
        let count = manifest.grid.iter().try_fold(1u64, |count, &files| count.checked_mul(files));
        (count == Some(manifest.files.len() as u64)).then_some(manifest)
    }

    /// The checksum of the file with a key such as `c/0/1`, if the export wrote one.
    pub fn checksum(&self, key: &str) -> Option<Checksum> {
        let index = key.split('/').skip(1).map(|i| i.parse().ok()).collect::<Option<Vec<u64>>>()?;
        let is_inside =
            index.len() == self.grid.len() && index.iter().zip(&self.grid).all(|(i, end)| i < end);
        is_inside.then(|| self.files[Region::of_shape(&self.grid).place(&index) as usize])
    }
}
