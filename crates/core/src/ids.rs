//! A distinct identifier for each kind of thing.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

macro_rules! identifier {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }
    };
}

identifier!(
    /// Drawn at random when a disk is first used, so an emptied disk is a new node.
    NodeId(u64), "{:016x}"
);
identifier!(
    /// Counted up by the catalog, and never reused.
    JobId(u64), "{}"
);
identifier!(
    /// A brick's number in its [`Layout`](crate::Layout).
    BrickId(u64), "{}"
);

/// A node, and where it listens.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    /// Its identity.
    pub id: NodeId,
    /// `host:port`.
    pub addr: String,
}

/// One stage of one job. It names the stored cells that the stage made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StageId {
    /// The job.
    pub job: JobId,
    /// The stage's place in the job's program.
    pub index: u32,
}

/// The bricks of one stage's output that are kept together, with the manifest that lists them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId {
    /// The stage that made them.
    pub stage: StageId,
    /// See [`Layout::shard_of`](crate::Layout::shard_of).
    pub index: u32,
}

impl StageId {
    /// One shard of this stage's output.
    pub fn shard(self, index: u32) -> ShardId {
        ShardId { stage: self, index }
    }
}

/// A 128-bit hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 16]);

impl Digest {
    /// The BLAKE3 hash of some bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Self::shortened(blake3::hash(bytes))
    }

    /// The hash that these parts would have if they were joined.
    pub fn of_parts(parts: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new();
        parts.iter().for_each(|part| _ = hasher.update(part));
        Self::shortened(hasher.finalize())
    }

    fn shortened(hash: blake3::Hash) -> Self {
        Self(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// Its bits, for drawing lots and for sums.
    pub fn number(self) -> u128 {
        u128::from_le_bytes(self.0)
    }

    /// The hash of a value with the names of its variants and fields. Unlike
    /// [`of_value`](Self::of_value), it keeps its meaning when a later release adds variants.
    pub fn by_names(value: &impl Serialize) -> Self {
        Self::of(&rmp_serde::to_vec_named(value).expect("plain data always serialises"))
    }

    /// The hash of a value's wire form, which knows a variant by its place in its enum. A key that
    /// is stored must take enums [by their names](Self::by_names) instead.
    pub fn of_value(value: &impl Serialize) -> Self {
        // Most are short, and a job hashes hundreds for each brick.
        match postcard::to_slice(value, &mut [0; 256]) {
            Ok(bytes) => Self::of(bytes),
            Err(_) => Self::of(&postcard::to_stdvec(value).expect("plain data always serialises")),
        }
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for Digest {
    type Err = std::num::ParseIntError;

    fn from_str(hex: &str) -> Result<Self, Self::Err> {
        Ok(Self(u128::from_str_radix(hex, 16)?.to_be_bytes()))
    }
}
