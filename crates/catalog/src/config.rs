//! What a node is told about the cluster when it starts.

use std::{collections::BTreeMap, fmt::Debug, sync::Arc, time::Duration};

use halocline_core::{Digest, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{FormatMark, format, timeouts};

/// The number of voters, so that the catalog survives the loss of any two.
pub(crate) const VOTERS: usize = 5;

/// The number of relays. With three connections for each, and the voters', the leader has under 100.
pub const RELAYS: usize = 24;

/// An operator's leave to found one cluster. It is kept outside the data folder, because an empty
/// folder may be a new disk, or the place where an old one is yet to be mounted. Both calls block.
pub trait Permit: Debug + Send + Sync {
    /// Fails, saying what to do, unless there is leave.
    fn check(&self) -> Result<()>;
    /// Durably uses up any leave that there is.
    fn spend(&self) -> Result<()>;
}

/// An empty file in a node's folder that says how the folder got there. The node takes it away when
/// it starts.
#[derive(Clone, Copy, Debug)]
pub enum Notice {
    /// The folder is a copy, of any age.
    Copied,
    /// It has been put back, to restore the whole cluster from a backup.
    Restored,
    /// It has another address or machine, and its old machine will never run it again.
    Moved,
}

impl Notice {
    /// The file's name.
    pub fn file(self) -> &'static str {
        match self {
            Self::Copied => "copied",
            Self::Restored => "restored",
            Self::Moved => "moved",
        }
    }
}

/// A node's settings. The cluster uses the longest `retention` of any member, and the other
/// periods of whichever node leads.
#[derive(Clone, Debug)]
pub struct Config {
    /// The `host:port` at which others reach this node.
    pub advertise: String,
    /// The machine's id, if it has one that lasts.
    pub machine: Option<Digest>,
    /// Whether the whole cluster's folders go together, so that a new address or machine means nothing.
    pub is_portable: bool,
    /// This node's rack. Nodes in one rack may fail together.
    pub rack: Option<String>,
    /// Nodes to join through. The first of them, or a node with none, may found the cluster.
    pub seeds: Vec<String>,
    /// Without one, as in a simulated cluster, founding needs no leave.
    pub permit: Option<Arc<dyn Permit>>,
    /// This node's folders, each with the place where its file system is mounted.
    pub mounts: BTreeMap<String, String>,
    /// The mark on this node's folder.
    pub format_mark: Arc<dyn FormatMark>,
    /// [`Digest::of`] the administrator's token.
    pub admin_token_hash: Digest,
    /// The copies kept of each shard. Fixed when the cluster is founded.
    pub copies: u32,
    /// The empty nodes needed to found a cluster. Fewer than five only with one copy.
    pub founders: u32,
    /// How long a replaced or removed version stays readable.
    pub retention: Duration,
    /// How long a failed job's work is kept for reuse. A committed job's is kept an hour at most.
    pub work_retention: Duration,
    /// How long a node may be silent before its shards are copied elsewhere.
    pub dead_after: Duration,
    /// How many nodes besides the voters call the leader. Any others call through those.
    pub relays: usize,
    /// Whether a voter checks its whole state after every write, and panics if that is wrong. This
    /// is slow, and is meant for tests and the simulator.
    pub checks_invariants: bool,
}

impl Config {
    /// The defaults: three copies, five founders, a day's retention, and dead after five minutes.
    pub fn new(advertise: String, seeds: Vec<String>, admin_token_hash: Digest) -> Self {
        Self {
            advertise,
            machine: None,
            is_portable: false,
            rack: None,
            seeds,
            permit: None,
            mounts: BTreeMap::new(),
            format_mark: Arc::new(format::Newest),
            admin_token_hash,
            copies: 3,
            founders: VOTERS as u32,
            retention: timeouts::DEFAULT_RETENTION,
            work_retention: timeouts::DEFAULT_RETENTION,
            dead_after: timeouts::DEFAULT_DEAD_AFTER,
            relays: RELAYS,
            checks_invariants: false,
        }
    }

    pub(crate) fn check(&self) -> Result<()> {
        let Self { copies, founders, .. } = *self;
        ensure!(
            copies == 1 || founders as usize >= VOTERS,
            Invalid,
            "a cluster needs {VOTERS} nodes to survive losses; for fewer, pass --copies 1"
        );
        ensure!(
            (1..=founders).contains(&copies),
            Invalid,
            "--copies is {copies}, but must be from 1 to the {founders} founding nodes"
        );
        Ok(())
    }

    pub(crate) fn least_voters(&self) -> usize {
        least_voters(self.copies)
    }

    /// The nodes that it takes to be sure that not all have old disks.
    pub(crate) fn least_witnesses(&self) -> usize {
        self.least_voters() / 2 + 1
    }
}

/// The voters that the catalog must have before it records anything for users.
pub(crate) fn least_voters(copies: u32) -> usize {
    if copies == 1 { 1 } else { VOTERS }
}

/// What is fixed when a cluster is founded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cluster {
    pub id: u64,
    pub copies: u32,
}

impl Cluster {
    pub fn check(self, config: &Config) -> Result<()> {
        let (fixed, given) = (self.copies, config.copies);
        ensure!(
            fixed == given,
            Invalid,
            "this node was started with --copies {given}, but its cluster was founded with \
             {fixed}; start it with --copies {fixed}"
        );
        Ok(())
    }
}
