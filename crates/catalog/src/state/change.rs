//! The writes: each change that the log can hold, what it does to the state, and what it replies.
//!
//! A caller repeats a write whose reply was lost, so every change must be harmless when it is
//! applied twice, or long after it was sent. The names of variants and fields are stored.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use halocline_core::{Digest, Error, JobId, NodeId, Peer, Result, ShardId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{AccessChange, Applied, Retention, State, Step, jobs::Driver};
pub(crate) use super::{
    attempts::{NoteWaiting, RecordAttempts, Rescue},
    precedents::SetPrecedent,
    recovery::Recover,
    reservations::Reserve,
    room::CountPart,
};
use crate::{
    Acted, DesiredState, Disks, Job, NodeInfo, Outcome, ReplicaSetId, Stats, Submission, User,
    Verdict,
};

/// A request that changes the catalog.
pub(crate) trait Write: Into<Change> {
    type Reply: Into<Applied> + DeserializeOwned;

    /// Every voter runs this when the entry commits. `wall_ms` is the date on the leader.
    fn apply(self, state: &mut State, wall_ms: u64) -> Result<Self::Reply>;
}

macro_rules! changes {
    ($($(#[$meta:meta])* $variant:ident($write:ty),)*) => {
        /// Any [`Write`], as it is sent to the leader and stored in the log.
        #[derive(Clone, Debug, Serialize, Deserialize)]
        pub(crate) enum Change {
            $($(#[$meta])* $variant($write),)*
        }

        impl Change {
            pub(super) fn apply(self, state: &mut State, wall_ms: u64) -> Result<Applied> {
                if !matches!(self, Self::Seal(_) | Self::Resume(_) | Self::Recover(_)) {
                    state.check_unsealed()?;
                }
                match self {
                    $(Self::$variant(write) => write.apply(state, wall_ms).map(Into::into),)*
                }
            }
        }

        $(impl From<$write> for Change {
            fn from(write: $write) -> Self {
                Self::$variant(write)
            }
        })*
    };
}

changes! {
    Register(Register),
    Retire(Retire),
    #[serde(rename = "Steer")]
    SetDesiredState(SetDesiredState),
    Dismiss(Dismiss),
    Reserve(Reserve),
    #[serde(rename = "Regroup")]
    ChangeReplicas(ChangeReplicas),
    Filled(Filled),
    Damaged(Damaged),
    Access(AccessChange),
    PickRevoked(super::revocations::Pick),
    PutLabels(PutLabels),
    Submit(Submit),
    Refuse(Refuse),
    CountPart(CountPart),
    Assign(Assign),
    Rescue(Rescue),
    RecordAttempts(RecordAttempts),
    Finish(Finish),
    Dispute(Dispute),
    NameSuspects(NameSuspects),
    Cancel(Cancel),
    Act(Act),
    Tidy(Retention),
    Inventory(Inventory),
    Restored(Restored),
    Seal(Seal),
    Resume(Resume),
    Backup(super::pins::BackupChange),
    SetPrecedent(SetPrecedent),
    Recover(Recover),
    NoteWaiting(NoteWaiting),
}

/// Records that a node has started. The reply is the node's new incarnation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Register {
    pub peer: Peer,
    /// A random number, by which a repeated request is told from a new registration.
    pub attempt: u64,
    pub copies: u32,
    #[serde(rename = "badge")]
    pub info: NodeInfo,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenure: crate::tenure::Tenure,
    /// Whether the folder is a copy, which asks to begin that tenure.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_copy: bool,
}

impl Write for Register {
    type Reply = u64;

    fn apply(self, state: &mut State, _: u64) -> Result<u64> {
        let id = self.peer.id;
        state.check_tenure(&self)?;
        let has_moved = state.has_moved(&self);
        let incarnation = state.register(self.peer, self.attempt, self.copies)?;
        if has_moved {
            state.doubt_moved_work(id);
        }
        let node = state.node_mut(id);
        (node.info, node.tenure) = (self.info, self.tenure);
        state.stop_awaiting(id);
        Ok(incarnation)
    }
}

/// Gives up on a silent node, unless it has registered again since this incarnation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Retire {
    pub node: NodeId,
    pub incarnation: u64,
}

impl Write for Retire {
    type Reply = ();

    fn apply(self, state: &mut State, _: u64) -> Result<()> {
        state.retire(self.node, self.incarnation);
        Ok(())
    }
}

/// Sets a node's desired state, unless that has been set since the roster had this stamp.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SetDesiredState {
    pub node: NodeId,
    #[serde(rename = "course")]
    pub desired_state: DesiredState,
    pub stamp: u64,
    /// The nodes that cannot be counted on to take its data.
    pub silent: BTreeSet<NodeId>,
}

impl Write for SetDesiredState {
    type Reply = ();

    fn apply(self, state: &mut State, _: u64) -> Result<()> {
        state.set_desired_state(self.node, self.desired_state, self.stamp, &self.silent)
    }
}

/// Retires a node that is being removed, if no data and no job needs it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Dismiss {
    pub node: NodeId,
}

impl Write for Dismiss {
    type Reply = ();

    fn apply(self, state: &mut State, _: u64) -> Result<()> {
        state.dismiss(self.node);
        Ok(())
    }
}

/// Takes the steps of repair and moving that the leader has planned.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ChangeReplicas(pub Vec<Step>);

impl Write for ChangeReplicas {
    type Reply = ();

    fn apply(self, state: &mut State, _: u64) -> Result<()> {
        self.0.into_iter().for_each(|step| state.take_step(step));
        Ok(())
    }
}

/// Records that a node has every shard of some replica sets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Filled {
    pub node: NodeId,
    /// Each set, with the epoch that it had when the node listed its shards.
    #[serde(rename = "groups")]
    pub sets: Vec<(ReplicaSetId, u64)>,
    /// The nodes that it knew to be silent.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub silent: BTreeSet<NodeId>,
}

impl Write for Filled {
    type Reply = ();

    fn apply(self, state: &mut State, _: u64) -> Result<()> {
        for (set, epoch) in self.sets {
            state.filled(self.node, set, epoch, &self.silent);
        }
        Ok(())
    }
}

/// Records that a node has found damage in its copy of a shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Damaged {
    pub node: NodeId,
    pub shard: ShardId,
}

impl Write for Damaged {
    type Reply = ();

    fn apply(self, state: &mut State, _: u64) -> Result<()> {
        state.damaged(self.node, self.shard);
        Ok(())
    }
}

impl Write for AccessChange {
    type Reply = ();

    fn apply(self, state: &mut State, wall_ms: u64) -> Result<()> {
        state.access.apply(self, state.clock_ms, wall_ms)
    }
}

/// Stores one piece of an array's labels under its hash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PutLabels {
    pub piece: Bytes,
    /// Whose share of the catalog it counts in. It is empty for nobody's.
    #[serde(default)]
    pub user: String,
}

impl Write for PutLabels {
    type Reply = ();

    fn apply(self, state: &mut State, _: u64) -> Result<()> {
        state.labels.put(self.piece, self.user, state.clock_ms);
        Ok(())
    }
}

/// Records a job, with `node` as its coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Submit {
    pub submission: Box<Submission>,
    pub node: NodeId,
    pub incarnation: u64,
    /// The leader fills this in, provided that it has heard from the nodes.
    pub disks: Option<Disks>,
}

impl Write for Submit {
    type Reply = Arc<Job>;

    fn apply(self, state: &mut State, wall_ms: u64) -> Result<Arc<Job>> {
        let coordinator = Driver { node: self.node, incarnation: self.incarnation };
        state.submit(*self.submission, coordinator, self.disks, wall_ms)
    }
}

/// Records that a request was refused, so that a late copy of the request cannot start a job. If
/// the request has started a job already, the reply is that job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Refuse {
    pub user: String,
    pub request_id: String,
    pub error: Error,
}

impl Write for Refuse {
    type Reply = Arc<Job>;

    fn apply(self, state: &mut State, _: u64) -> Result<Arc<Job>> {
        state.refuse(&self.user, &self.request_id, self.error)
    }
}

/// Makes `node` a job's coordinator, if the job's fence is still `fence`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Assign {
    pub job: JobId,
    pub fence: u64,
    pub node: NodeId,
}

impl Write for Assign {
    type Reply = Arc<Job>;

    fn apply(self, state: &mut State, _: u64) -> Result<Arc<Job>> {
        state.assign(self.job, self.fence, self.node)
    }
}

/// Commits or fails a job, if the job's fence is still `fence`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Finish {
    pub job: JobId,
    pub fence: u64,
    pub outcome: Outcome,
    pub stats: Stats,
}

impl Write for Finish {
    type Reply = Verdict;

    fn apply(self, state: &mut State, wall_ms: u64) -> Result<Verdict> {
        let verdict = state.finish(self.job, self.fence, self.outcome, self.stats, wall_ms)?;
        // Only now does its record say how much it wrote.
        if let Verdict::Ended(job) = &verdict {
            state.trim_kept_work(job);
        }
        Ok(verdict)
    }
}

/// Records that nodes computed different values in a job. The reply is that job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Dispute {
    pub dispute: crate::Dispute,
    /// The nodes that cannot be counted on to take an outvoted node's data.
    pub silent: BTreeSet<NodeId>,
}

impl Write for Dispute {
    type Reply = Arc<Job>;

    fn apply(self, state: &mut State, wall_ms: u64) -> Result<Arc<Job>> {
        let job = self.dispute.job;
        state.dispute(self.dispute, &self.silent, wall_ms);
        state.job(job).cloned()
    }
}

/// Records that some nodes lost a vote over a request that had no job yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NameSuspects {
    pub outvoted: BTreeSet<NodeId>,
    /// See [`Dispute::silent`].
    pub silent: BTreeSet<NodeId>,
}

impl Write for NameSuspects {
    type Reply = ();

    fn apply(self, state: &mut State, _: u64) -> Result<()> {
        state.name_suspects(&self.outvoted, &self.silent);
        Ok(())
    }
}

/// Stops a job that is running.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Cancel {
    pub job: JobId,
    pub user: User,
}

impl Write for Cancel {
    type Reply = Arc<Job>;

    fn apply(self, state: &mut State, wall_ms: u64) -> Result<Arc<Job>> {
        state.cancel(self.job, &self.user, wall_ms)
    }
}

/// Changes names or rules on a user's behalf. A repeated request gets the first reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Act {
    pub request_id: String,
    pub user: User,
    pub act: crate::Act,
}

impl Write for Act {
    type Reply = Acted;

    fn apply(self, state: &mut State, wall_ms: u64) -> Result<Acted> {
        state.act_once(&self.request_id, &self.user, self.act, wall_ms)
    }
}

/// Drops everything that has been kept for longer than these periods.
impl Write for Retention {
    type Reply = ();

    fn apply(self, state: &mut State, wall_ms: u64) -> Result<()> {
        state.tidy(self, wall_ms);
        Ok(())
    }
}

/// After a recovery, lists shards that are on a node's disk without the catalog knowing of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Inventory {
    pub node: NodeId,
    pub incarnation: u64,
    pub shards: Vec<ShardId>,
    /// A long list takes several writes, and this is true in the last of them.
    pub is_last: bool,
}

impl Write for Inventory {
    type Reply = ();

    fn apply(self, state: &mut State, _: u64) -> Result<()> {
        state.take_inventory(self.node, self.incarnation, self.shards, self.is_last);
        Ok(())
    }
}

/// Ends a restore from a backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Restored {
    /// A random number, by which a repeated request is told from a new restore.
    pub attempt: u64,
    /// The hash of the first administrator's token.
    pub first: Digest,
}

impl Write for Restored {
    type Reply = ();

    fn apply(self, state: &mut State, _: u64) -> Result<()> {
        state.restored(self.attempt, self.first);
        Ok(())
    }
}

/// Ends this history, so that the nodes' folders can be moved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Seal {
    /// A random number, which no other seal has.
    pub id: u64,
}

impl Write for Seal {
    type Reply = ();

    fn apply(self, state: &mut State, _: u64) -> Result<()> {
        state.set_seal(self.id);
        Ok(())
    }
}

/// Lifts the seal with this id. Only the leader of a history that was resumed from it writes this.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Resume {
    pub id: u64,
}

impl Write for Resume {
    type Reply = ();

    fn apply(self, state: &mut State, _: u64) -> Result<()> {
        state.lift_seal(self.id);
        Ok(())
    }
}
