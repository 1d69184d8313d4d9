//! The settings of one node.

use std::time::Duration;

/// How one node runs. None of these changes a result.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The memory for cells, carries and halos.
    pub memory_bytes: u64,
    /// The size of a new array's bricks. By default it follows from the array and the cluster.
    pub brick_bytes: Option<u64>,
    /// Whether tiles are compressed.
    pub compress: bool,
    /// How long the scrub takes to read everything once.
    pub scrub_interval: Duration,
    /// How many nodes a coordinator speaks to itself. They pass its assignments on to any others.
    pub lines: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            memory_bytes: 512 << 20,
            brick_bytes: None,
            compress: true,
            scrub_interval: Duration::from_secs(7 * 24 * 3600),
            lines: 32,
        }
    }
}
