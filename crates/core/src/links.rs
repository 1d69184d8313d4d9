//! How a cluster's links compare with its disks.

use serde::{Deserialize, Serialize};

/// A node's link beside its disks. It is coarse, so that one cluster's jobs are planned alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Links {
    /// Sending a byte costs far more than reading it three times.
    Slow,
    /// Neither is far dearer.
    Middling,
    /// A worker is as well sent its cells as it is reading them.
    Fast,
}

impl Links {
    /// Each of them.
    pub const ALL: [Self; 3] = [Self::Slow, Self::Middling, Self::Fast];

    /// The kind of a link that has so many bytes a second, beside disks that have so many.
    pub fn of(link: u64, disk: u64) -> Self {
        match link as f64 / disk as f64 {
            ..0.3 => Self::Slow,
            ..0.6 => Self::Middling,
            _ => Self::Fast,
        }
    }
}
