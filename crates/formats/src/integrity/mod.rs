//! The checksums that exports carry and imports check.
//!
//! They are kept where other programs do not look: in a [`Manifest`] among a Zarr array's chunks,
//! and in a [`trailer`] after a NetCDF file's last cell. An attribute would not do, because xarray
//! copies attributes into the files that it writes, where they would be false.

pub mod codecs;
mod manifest;
pub mod trailer;

pub use manifest::Manifest;
use serde::{Deserialize, Serialize};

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
