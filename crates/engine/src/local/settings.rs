//! The settings of one node.

use std::time::Duration;

use halocline_platform::Priority;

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
    /// How lately a file must have been checked for a job to share it unread, unless the job says.
    pub trust_checks_within: Duration,
    /// How many nodes a coordinator speaks to itself. They pass its assignments on to any others.
    pub lines: usize,
    /// When a brick's workers share the reading of it.
    pub sharing: Sharing,
    /// Which outputs get parity in place of copies, of the jobs that leave that to this node.
    pub striping: Striping,
    /// Which bricks have their outermost cells stored again, for their neighbours' stencils.
    pub rims: Rims,
}

/// Which bricks get a stored [rim](halocline_core::Rim).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rims {
    /// Every halo takes a pass over its brick.
    Never,
    /// Those whose rim adds little to the disks.
    WhenThin,
    /// All, so that the simulator's tiny ones have rims too.
    Always,
    /// The same, and every replica keeps their cells, as it does a thin rim's.
    Everywhere,
}

/// Which computed outputs are stored in [stripes](halocline_core::Stripe). No archive ever is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Striping {
    /// All have copies.
    Never,
    /// The large ones that the cluster's measured disks and links will make sooner that way.
    WhenFaster,
    /// All that can be, however small.
    Always,
}

/// When one worker reads tiles, and the others take them from its memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sharing {
    /// Each worker reads its own disk.
    Never,
    /// In large jobs, for bricks that are not cached, while the disk is busier than the cores.
    WhenUseful,
    /// In every job, so that the simulator's tiny ones share too.
    Always,
}

impl Sharing {
    /// Whether work of this priority may share its reading.
    pub(crate) fn covers(self, priority: Priority) -> bool {
        match self {
            Self::Never => false,
            Self::WhenUseful => !priority.is_small(),
            Self::Always => true,
        }
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            memory_bytes: 512 << 20,
            brick_bytes: None,
            compress: true,
            scrub_interval: Duration::from_secs(7 * 24 * 3600),
            // With a week here, an append and its reruns read only what has changed. It is zero because
            // a commit could then cite a copy that has rotted since its last check. An operator turns
            // it on for an archive too large to read each night: see journal/trusted-checks.md.
            trust_checks_within: Duration::ZERO,
            lines: 32,
            rims: Rims::WhenThin,
            sharing: Sharing::WhenUseful,
            striping: Striping::WhenFaster,
        }
    }
}
