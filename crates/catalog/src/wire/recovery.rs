//! What the node that runs a recovery or a move asks of the other nodes, and what a voter asks to
//! find out whether its own copy is sound.

use std::collections::BTreeSet;

use halocline_core::{NodeId, Peer, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::Report;
use crate::{
    Salvage,
    lineage::{Branch, Hold, Lineage, Standing},
    raft::Position,
    state::{Mark, change::Register},
};

/// One of the requests of a recovery.
pub(crate) trait RecoveryCall: Into<RecoveryRequest> {
    type Reply: Serialize + DeserializeOwned;
}

macro_rules! calls {
    ($($name:ident -> $reply:ty,)*) => {
        /// Any [`RecoveryCall`], as it is sent.
        #[derive(Serialize, Deserialize)]
        pub(crate) enum RecoveryRequest {
            $($name($name),)*
        }

        $(
            impl RecoveryCall for $name {
                type Reply = $reply;
            }

            impl From<$name> for RecoveryRequest {
                fn from(call: $name) -> Self {
                    Self::$name(call)
                }
            }
        )*
    };
}

calls! {
    Inspect -> Finding,
    Assess -> Salvage,
    Fence -> (),
    Rebuild -> (),
    Probe -> Vec<Peer>,
    Compare -> Option<bool>,
    SealedMembers -> Option<Vec<Peer>>,
    Propose -> u64,
    Rejoin -> bool,
    Enrol -> Result<bool>,
}

/// Asks a node to describe itself and its log.
#[derive(Serialize, Deserialize)]
pub(crate) struct Inspect {}

/// Asks a node which of these voters answer it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Probe {
    pub voters: BTreeSet<Peer>,
}

/// Asks a voter whether its state had this mark too, once it has applied the log this far.
#[derive(Serialize, Deserialize)]
pub(crate) struct Compare {
    pub applied: Option<Position>,
    pub mark: Mark,
}

/// Asks a voter for the cluster's members, if its log ends with this seal.
#[derive(Serialize, Deserialize)]
pub(crate) struct SealedMembers {
    pub seal: u64,
}

/// Offers a sealed node the id of a branch to await. The reply is the first id that it was offered.
#[derive(Serialize, Deserialize)]
pub(crate) struct Propose {
    pub branch: u64,
}

/// A node that is still sealed asks the leader of the resumed cluster whether it may join.
#[derive(Serialize, Deserialize)]
pub(crate) struct Rejoin {
    pub node: Peer,
    pub seal: u64,
}

/// A node whose folder is a copy asks another to register it. The reply is whether a leader has done
/// so, or else that leader's refusal.
#[derive(Serialize, Deserialize)]
pub(crate) struct Enrol(pub Register);

/// Asks a voter what a recovery from its log would keep.
#[derive(Serialize, Deserialize)]
pub(crate) struct Assess {
    pub survivors: BTreeSet<NodeId>,
}

/// Makes a node durably refuse every generation before this one.
#[derive(Serialize, Deserialize)]
pub(crate) struct Fence {
    /// The lineage that the node must have.
    pub lineage: Lineage,
    pub generation: u64,
    /// The hold that it is to have until the generation begins.
    pub hold: Option<Hold>,
    /// See [`Standing::attempts`].
    pub attempts: BTreeSet<u64>,
}

/// Makes a voter begin this generation from its own log.
#[derive(Serialize, Deserialize)]
pub(crate) struct Rebuild {
    /// The lineage that the branch goes on from.
    pub lineage: Lineage,
    /// The fewest of its branches that any survivor takes to be provisional.
    pub provisional: usize,
    pub branch: Branch,
    pub generation: u64,
    pub survivors: BTreeSet<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Finding {
    pub peer: Peer,
    pub standing: Standing,
    /// Whether a leader has answered the node's heartbeats in the last few seconds.
    pub has_leader: bool,
    pub log: Option<Report>,
    /// Whether it has a log that it has yet to open, and so cannot describe.
    pub is_opening: bool,
}
