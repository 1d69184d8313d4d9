//! The reads: what each asks, the type of its reply, and how old that reply may be.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use bytes::Bytes;
use halocline_core::{Digest, JobId, Layout, NodeId, Placement, StageId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use self::Consistency::{Immutable, Linearizable, Stale};
use crate::{
    Inquiry, JobFilter, Listing, Located, NameUsage, Pruned, Pruning, ShareFilter, ShareKey,
    ShareList, SharedVersion, Token, UsageListing, User, Version, raft::Position, timeouts,
};

/// What a read promises about the age of its reply, which decides whether a node may cache it.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Consistency {
    /// The reply reflects every write that was acknowledged before the read began.
    Linearizable,
    /// The request names a value that never changes, by a hash or by an id that is never reused. A
    /// cached reply is always right, although the catalog may have dropped the record since.
    Immutable,
    /// A node may use a reply for this long after receiving it.
    Stale(Duration),
}

/// A request that changes nothing.
pub(crate) trait Read: Into<Query> + Serialize {
    type Reply: Serialize + DeserializeOwned + Clone;
    const CONSISTENCY: Consistency;
}

macro_rules! reads {
    ($($(#[$doc:meta])* $name:ident { $($field:ident: $type:ty),* } -> $reply:ty, $consistency:expr;)*) => {
        /// Any [`Read`], as it is sent to the leader.
        #[derive(Serialize, Deserialize)]
        pub(crate) enum Query {
            $($name($name),)*
        }

        impl Query {
            pub fn consistency(&self) -> Consistency {
                match self {
                    $(Self::$name(_) => $name::CONSISTENCY,)*
                }
            }
        }

        $(
            $(#[$doc])*
            #[derive(Serialize, Deserialize)]
            pub(crate) struct $name {
                $(pub $field: $type,)*
            }

            impl Read for $name {
                type Reply = $reply;
                const CONSISTENCY: Consistency = $consistency;
            }

            impl From<$name> for Query {
                fn from(read: $name) -> Self {
                    Self::$name(read)
                }
            }
        )*
    };
}

reads! {
    /// A name's current version, or the version with this number.
    Open { name: String, number: Option<u64> } -> Version, Linearizable;
    /// A page of the current versions of the names that sort after this one.
    List { after: String } -> Listing, Linearizable;
    /// A page of a name's readable versions after this number.
    Versions { name: String, after: u64 } -> Listing, Linearizable;
    /// The replicas of some of a version's shards, or of all of them.
    Locate { cells: StageId, shards: Option<Vec<u32>> } -> Located, Linearizable;
    /// The same, for a reader that can try another replica if the one listed has lost the shard.
    LocateRecent { cells: StageId, shards: Block } -> Located, Stale(timeouts::LOCATION_MAX_AGE);
    /// The piece of stored labels that has this hash.
    LabelPiece { hash: Digest } -> Bytes, Immutable;

    /// A job's record.
    Job { id: JobId } -> Arc<crate::Job>, Linearizable;
    /// A page of the latest jobs that pass a filter.
    Jobs { filter: JobFilter } -> crate::JobListing, Linearizable;
    /// The name of the user who submitted a job.
    Submitter { job: JobId } -> String, Immutable;
    /// Where a job's work is.
    Precedent { job: JobId } -> crate::Precedent, Linearizable;

    /// How the list of members has changed since it had this stamp.
    Roster { since: u64 } -> super::Roster, Linearizable;
    /// What is needed to place new cells.
    Sites { since: u64, placement_key: Option<Digest> } -> SiteFacts, Linearizable;
    /// The node that has this id or address.
    FindNode { name: String } -> FoundNode, Linearizable;
    /// What the calling node must keep, with a page of the shards after this one.
    Holdings { inquiry: Inquiry, after: Option<halocline_core::ShardId> } -> crate::Holdings, Linearizable;
    /// Whether the cluster takes jobs.
    Ready {} -> bool, Linearizable;
    /// The cluster's health, with the `missing` nodes counted as silent.
    Status { missing: std::collections::BTreeSet<NodeId> } -> crate::Status, Linearizable;
    /// What would be left if the nodes with these ids or addresses stopped.
    Outlook { nodes: Vec<String> } -> crate::Outlook, Linearizable;
    /// The catalog's clock, in milliseconds.
    Clock {} -> u64, Linearizable;

    /// The tokens, for a caller whose copy of them has this stamp.
    Tokens { known: u64 } -> TokenUpdate, Linearizable;
    /// A page of the shares that a filter picks, after this one.
    Shares { filter: ShareFilter, after: Option<ShareKey> } -> ShareList, Linearizable;
    /// What a share gives access to.
    Shared { key: ShareKey } -> SharedVersion, Linearizable;

    /// The cluster's space, and each user's.
    Usage {} -> crate::Usage, Linearizable;
    /// One name's space.
    UsageOf { name: String } -> NameUsage, Linearizable;
    /// A page of the space of the names that sort after this one.
    UsageByName { owner: Option<String>, after: String } -> UsageListing, Linearizable;
    /// What a pruning would drop.
    Rehearse { user: User, pruning: Pruning } -> Pruned, Linearizable;

    /// A page of the versions that a backup has pinned, after this many.
    Pinned { id: Digest, after: usize } -> crate::Pinned, Linearizable;
    /// How far a name has been restored from a backup.
    Revived { name: String, backup: Digest } -> crate::Revived, Linearizable;
    /// The record of the restore whose request has this hash.
    Restore { id: Digest } -> Option<crate::Restore>, Linearizable;
    /// The room for the rest of the backup whose root has this hash.
    RestoreRoom { backup: Digest } -> crate::RestoreRoom, Linearizable;

    /// The versions of the variables that the record with these cells lists.
    Dataset { name: String, number: Option<u64>, cells: StageId, variables: Vec<String> }
        -> crate::DatasetVersions, Linearizable;
    /// The nodes that have cells of these drafts, and that the leader hears.
    DraftHolders { drafts: Vec<String> } -> Vec<halocline_core::Peer>, Linearizable;
    /// The number of each name's current version.
    CurrentNumbers { names: Vec<String> } -> Vec<u64>, Linearizable;
}

/// The smallest aligned block of indices that has some shards. Many reads thus need the same one.
#[derive(Serialize, Deserialize)]
pub(crate) struct Block(pub RangeInclusive<u32>);

impl From<&[u32]> for Block {
    fn from(shards: &[u32]) -> Self {
        const LEAST: u32 = 64;
        let first = shards.first().copied().unwrap_or(0);
        let differing = shards.iter().fold(LEAST - 1, |bits, shard| bits | (shard ^ first));
        let mask = u32::MAX >> differing.leading_zeros();
        Self(first & !mask..=first | mask)
    }
}

/// The reply to [`Sites`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SiteFacts {
    /// True if the leader is so new that it cannot yet tell whether every node is up.
    pub is_unsure: bool,
    pub roster: super::Roster,
    /// The nodes that are to keep less than a [full share](crate::FULL_SHARE).
    pub shares: BTreeMap<NodeId, u16>,
    pub last_try: Option<(Layout, Placement)>,
}

/// The reply to [`FindNode`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FoundNode {
    pub id: NodeId,
    /// The roster's stamp now. A change to the node quotes it, so that a late change is refused.
    pub stamp: u64,
}

/// The reply to [`Tokens`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TokenUpdate {
    pub stamp: u64,
    /// Every token, unless the caller's copy has this stamp already.
    pub tokens: Option<Vec<Token>>,
    /// The last entry that the leader had applied.
    pub position: Option<Position>,
}
