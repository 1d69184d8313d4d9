//! The records that the store writes, byte for byte.
//!
//! A brick and a manifest are named by the hash of their records, so a record must never change.
//! Each one is therefore a type of its own, made only of plain numbers, and is converted to and from
//! the types that the rest of the code works with. A field can be added to [`Contents`] or [`Key`]
//! without touching a stored byte. To store something new, add a module for the next version beside
//! [`v1`], and keep reading the old one.
//!
//! Every file carries a *stamp*: four bytes for its kind, then its format version.
//!
//! [`Contents`]: crate::Contents
//! [`Key`]: crate::Key

#[cfg(test)]
mod golden;
pub(crate) mod v1;

use halocline_core::{Result, ensure};

/// The version of every file that this crate writes.
pub const FORMAT: u32 = 1;
pub(crate) const STAMP_BYTES: usize = 8;

/// The kinds of stored file.
#[derive(Clone, Copy)]
pub(crate) enum FileKind {
    Brick,
    StoredHashes,
    Row,
    Manifest,
    Totals,
    Rim,
}

impl FileKind {
    fn magic(self) -> &'static [u8; 4] {
        match self {
            Self::Brick => b"HLbr",
            Self::StoredHashes => b"HLsh",
            Self::Row => b"HLrw",
            Self::Manifest => b"HLpg",
            Self::Totals => b"HLtt",
            Self::Rim => b"HLrm",
        }
    }

    /// The stamp of a file of this kind in the current format.
    pub fn stamp(self) -> [u8; STAMP_BYTES] {
        let mut stamp = [0; STAMP_BYTES];
        stamp[..4].copy_from_slice(self.magic());
        stamp[4..].copy_from_slice(&FORMAT.to_le_bytes());
        stamp
    }

    /// Checks that the bytes start with a stamp that this release reads, and gives the rest.
    pub fn after_stamp(self, bytes: &[u8]) -> Result<&[u8]> {
        ensure!(
            bytes.len() >= STAMP_BYTES && bytes.starts_with(self.magic()),
            Corrupt,
            "a stored file has lost its stamp"
        );
        let version = u32::from_le_bytes(bytes[4..STAMP_BYTES].try_into().expect("four bytes"));
        ensure!(
            version == FORMAT,
            Corrupt,
            "a stored file has format version {version}; this release reads {FORMAT}"
        );
        Ok(&bytes[STAMP_BYTES..])
    }
}
