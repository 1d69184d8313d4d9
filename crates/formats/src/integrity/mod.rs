//! The checksums that exports carry and imports check.
//!
//! They are kept where other programs do not look: in a [`Manifest`] among a Zarr array's chunks,
//! and in a [`trailer`] after a NetCDF file's last cell. An attribute would not do, because xarray
//! copies attributes into the files that it writes, where they would be false.

pub mod codecs;
mod exported_grid;
mod manifest;
pub mod records;
pub mod trailer;

pub use exported_grid::ExportedGrid;
use halocline_core::Digest;
pub use manifest::{Manifest, Membership};
use serde::{Deserialize, Serialize};

/// What a [`Manifest`] records of one file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FileSums {
    /// The checksum that it ends with: a lone chunk's, or a shard's index's.
    pub(crate) end: Checksum,
    pub(crate) hash: u32,
}

impl FileSums {
    /// None if the file is too short to end with a checksum.
    pub(crate) fn of(bytes: &[u8]) -> Option<Self> {
        // A CRC would not do: that of pieces which each end with their own depends only on their lengths.
        Some(Self { end: Checksum::at_end(bytes)?, hash: Digest::of(bytes).number() as u32 })
    }
}

/// A CRC-32C.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum(u32);

impl Checksum {
    /// Its length in a file.
    pub(crate) const BYTES: usize = 4;

    pub(crate) fn of(bytes: &[u8]) -> Self {
        Self(crc32c::crc32c(bytes))
    }

    /// The checksum that these bytes end with, if they are long enough to hold one.
    pub(crate) fn at_end(bytes: &[u8]) -> Option<Self> {
        bytes.last_chunk().map(|last| Self(u32::from_le_bytes(*last)))
    }

    pub(crate) fn to_bytes(self) -> [u8; Self::BYTES] {
        self.0.to_le_bytes()
    }
}
