//! The handle through which the rest of a node uses the catalog.

mod access;
mod backups;
mod datasets;
mod fitness;
mod recovery;
mod scrutiny;
mod shutdown;
mod space;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use halocline_core::{Digest, Error, JobId, Labels, NodeId, Peer, Result, ShardId, StageId};
use halocline_platform::{Channel, Handler, Platform};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{
    Attempts, Config, DesiredState, Directives, FULL_SHARE, Holdings, Inquiry, Job, LabelsRef,
    Listing, Located, Member, Outcome, Precedent, Racks, ReplicaSetId, Sites, Stats, Status,
    Submission, User, Verdict, Version,
    node::LocalNode,
    state::{Step, Write, change},
    timeouts,
    view::{PIECES_AT_ONCE, View},
    wire::{
        read,
        read::{FoundNode, Read, SiteFacts},
    },
};

/// The catalog, as seen from any node. The node's background tasks stop when the last clone is
/// dropped.
///
/// Reads are linearizable unless their documentation says otherwise. A call finds the leader and
/// retries for about ten seconds. If it then returns `Unavailable`, a write may or may not have
/// happened, and it is safe to repeat.
#[derive(Clone)]
pub struct Catalog(Arc<Inner>);

struct Inner {
    node: Arc<LocalNode>,
    _tasks: JoinSet<()>,
}

impl Catalog {
    /// Opens this node's files and returns. Joining goes on in the background.
    pub async fn start(platform: Platform, config: Config) -> Result<Self> {
        let (node, tasks) = LocalNode::start(platform, config).await?;
        Ok(Self(Arc::new(Inner { node, _tasks: tasks })))
    }

    /// Waits until the cluster refuses this node for good, for example because the two were started
    /// with different `--copies`. The error is `Gone` if the node has been removed.
    pub async fn refused(&self) -> Error {
        self.0.node.refusal.wait().await.clone()
    }

    /// This node.
    pub fn me(&self) -> &Peer {
        &self.0.node.link.me
    }

    /// The copies kept of each shard.
    pub fn copies(&self) -> u32 {
        self.0.node.link.config.copies
    }

    /// What the leader last told this node. None until it has registered since starting.
    pub fn directives(&self) -> watch::Receiver<Option<Directives>> {
        self.0.node.directives.subscribe()
    }

    /// The roster's stamp when this process first registered, if it has.
    pub fn first_incarnation(&self) -> Option<u64> {
        self.0.node.link.registered.get().copied()
    }

    /// The stamp of [`members`](Self::members). Each registration raises it.
    pub fn roster_stamp(&self) -> u64 {
        self.view().members.stamp()
    }

    /// Whether the newest leader that this node has heard of is the node itself.
    pub fn leads(&self) -> bool {
        self.leader().is_some_and(|leader| leader == *self.me())
    }

    /// The newest leader that this node has heard of.
    pub fn leader(&self) -> Option<Peer> {
        self.0.node.link.leader().map(|leader| leader.peer)
    }

    /// Whether a node is probably down, because its heartbeats are overdue or because it has just
    /// been replaced as leader.
    pub fn doubts(&self, node: NodeId) -> bool {
        let members = self.members();
        let member = members.binary_search_by_key(&node, |member| member.peer.id);
        member.is_ok_and(|at| !members[at].alive) || self.0.node.link.deposed() == Some(node)
    }

    /// Whether this node's log, committed or not, names a node as a voter.
    #[cfg(test)]
    pub(crate) fn logs_as_voter(&self, id: NodeId) -> bool {
        let voter = self.0.node.seat.voter();
        voter.is_some_and(|voter| voter.membership().voter_ids().any(|voter| voter == id.0))
    }

    /// How long the leader has been answering this node without a break.
    pub fn steady_for(&self) -> Duration {
        self.0.node.steady_since().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// The nodes that are not retired, sorted by id, as of the last heartbeat.
    pub fn members(&self) -> Arc<Vec<Member>> {
        self.view().members.list()
    }

    /// The same list as [`members`](Self::members), but linearizable.
    pub async fn fresh_members(&self) -> Result<Arc<Vec<Member>>> {
        self.view().fresh_members().await
    }

    /// Where new cells may go, and where the last try at a [`placement_key`](crate::placement_key)
    /// put them.
    ///
    /// A new leader cannot yet tell which nodes are down, so this waits a while for it to find out.
    pub async fn sites(&self, placement_key: Option<Digest>) -> Result<Sites> {
        let (members, started) = (&self.view().members, Instant::now());
        let SiteFacts { roster, shares, last_try, .. } = loop {
            let facts = self.read(read::Sites { since: members.stamp(), placement_key }).await?;
            if !facts.is_unsure || started.elapsed() > timeouts::REQUEST {
                break facts;
            }
            sleep(timeouts::retry_pause(members.list().len())).await;
        };
        members.update(roster);
        let members = members.list();
        let share = |peer: &Peer| shares.get(&peer.id).copied().unwrap_or(FULL_SHARE);
        let willing = members.iter().filter(|member| member.takes_data());
        let racks = Racks::for_replicas(willing.clone().enumerate(), self.copies() as usize);
        let (nodes, shares) = willing.map(|it| (it.peer.clone(), share(&it.peer))).unzip();
        Ok(Sites { nodes, shares, racks, last_try })
    }

    /// The catalog's clock, which counts how long the catalog has had a leader. Unlike the date, it
    /// is the same on every node.
    pub async fn clock_ms(&self) -> Result<u64> {
        self.view().clock_ms().await
    }

    /// The cluster's health.
    pub async fn status(&self) -> Result<Status> {
        self.read(read::Status { missing: Default::default() }).await
    }

    /// [`Status::ready`] alone, which costs the same in a cluster of any size.
    pub async fn is_ready(&self) -> Result<bool> {
        self.read(read::Ready {}).await
    }

    /// A name's current version, or the one with this number. `Gone` if that has expired.
    pub async fn open(&self, name: &str, number: Option<u64>) -> Result<Version> {
        self.view().open(read::Open { name: name.into(), number }).await
    }

    /// The numbers of these names' current versions, all at one moment.
    pub async fn current_numbers(&self, names: Vec<String>) -> Result<Vec<u64>> {
        self.read(read::CurrentNumbers { names }).await
    }

    /// A version that this node has opened before, without asking the leader. It may have been
    /// removed since. It is still safe to plan a job on it, because a version never changes, and
    /// [`submit`](Self::submit) refuses a job whose source has gone.
    pub fn recall(&self, name: &str, number: u64) -> Option<Version> {
        self.view().recall(name, number)
    }

    /// Which nodes have a version's shards: all of them, or those of `shards` that exist. The error
    /// is `Gone` once the version is neither readable nor read by a running job.
    pub async fn locate(&self, cells: StageId, shards: Option<Vec<u32>>) -> Result<Located> {
        self.read(read::Locate { cells, shards }).await
    }

    /// Like [`locate`](Self::locate), but the answer may have further shards, and be twenty seconds
    /// old. Cells never change, so at worst it sends a reader to a node that no longer has them.
    pub async fn locate_recent(&self, cells: StageId, shards: &[u32]) -> Result<Arc<Located>> {
        self.view().locate_recent(read::LocateRecent { cells, shards: shards.into() }).await
    }

    /// The current versions of the names that sort after this one, in order of name.
    pub async fn list(&self, after: &str) -> Result<Listing> {
        self.read(read::List { after: after.into() }).await
    }

    /// A name's readable versions after this number, oldest first.
    pub async fn versions(&self, name: &str, after: u64) -> Result<Listing> {
        self.read(read::Versions { name: name.into(), after }).await
    }

    /// Stores [`Labels::pieces`] for a user, and returns their hashes. Pieces whose hashes are in `held`
    /// belong to a version already, and are not sent again. The others are dropped after four to ten minutes,
    /// unless a job refers to them.
    pub async fn put_labels(
        &self,
        user: &str,
        pieces: Vec<Bytes>,
        held: &[Digest],
    ) -> Result<Vec<Digest>> {
        let put = |piece: Bytes| async move {
            let hash = Digest::of(&piece);
            if held.contains(&hash) {
                return Ok(hash);
            }
            self.write(change::PutLabels { piece, user: user.into() }).await.map(|()| hash)
        };
        stream::iter(pieces).map(put).buffered(PIECES_AT_ONCE).try_collect().await
    }

    /// Stored labels, for the whole of [`LabelsRef::region`].
    pub async fn labels(&self, labels: &LabelsRef) -> Result<Arc<Labels>> {
        self.view().labels(labels).await
    }

    /// Fetches pieces that [`put_labels`](Self::put_labels) stored, and joins them.
    pub async fn pieces(&self, pieces: &[Digest]) -> Result<Vec<u8>> {
        self.view().pieces(pieces).await
    }

    /// Records a job. This node coordinates it, unless it is an upload or was submitted before.
    pub async fn submit(&self, submission: Submission) -> Result<Job> {
        self.write(self.submission(submission).await?).await.map(Arc::unwrap_or_clone)
    }

    /// As [`submit`](Self::submit) and then [`locate`](Self::locate), in one call to the leader.
    pub async fn submit_and_locate(
        &self,
        submission: Submission,
        cells: StageId,
        shards: Vec<u32>,
    ) -> Result<(Job, Option<Located>)> {
        let locate = read::Locate { cells, shards: Some(shards) };
        let submit = self.submission(submission).await?;
        let (job, located) = self.0.node.link.write_and_read(submit, locate).await?;
        Ok((Arc::unwrap_or_clone(job), located))
    }

    async fn submission(&self, submission: Submission) -> Result<change::Submit> {
        let (node, incarnation) = (self.me().id, self.incarnation().await?);
        Ok(change::Submit { submission: Box::new(submission), node, incarnation, disks: None })
    }

    /// Makes this node a job's coordinator, with a higher fence. A job that has ended, or that
    /// another node claims at the same moment, is returned as it is.
    pub async fn claim(&self, job: JobId) -> Result<Job> {
        self.incarnation().await?;
        let fence = self.job(job).await?.fence;
        self.hand_over(job, fence, self.me().id).await
    }

    /// Makes a node a job's coordinator, if `fence` is still the job's fence.
    pub async fn hand_over(&self, job: JobId, fence: u64, node: NodeId) -> Result<Job> {
        self.write(change::Assign { job, fence, node }).await.map(Arc::unwrap_or_clone)
    }

    /// Records how a job's budget stands, if `fence` is still its fence.
    pub async fn record_attempts(&self, job: JobId, fence: u64, attempts: Attempts) -> Result<()> {
        self.write(change::RecordAttempts { job, fence, attempts }).await
    }

    /// Records whether a job is waiting for its turn, if `fence` is still its fence.
    pub async fn note_waiting(&self, job: JobId, fence: u64, is_waiting: bool) -> Result<()> {
        self.write(change::NoteWaiting { job, fence, is_waiting }).await
    }

    /// Where the work of a job is that another has as its [`precedent`](Job::precedent).
    pub async fn precedent(&self, job: JobId) -> Result<Precedent> {
        self.read(read::Precedent { job }).await
    }

    /// Records where a job's work is, in case it does not commit, if `fence` is still its fence.
    pub async fn set_precedent(&self, job: JobId, fence: u64, precedent: Precedent) -> Result<()> {
        self.write(change::SetPrecedent { job, fence, precedent }).await
    }

    /// Commits or fails a job, if `fence` is still its fence.
    pub async fn finish(
        &self,
        job: JobId,
        fence: u64,
        outcome: Outcome,
        stats: Stats,
    ) -> Result<Verdict> {
        self.write(change::Finish { job, fence, outcome, stats }).await
    }

    /// Stops a job. One that has ended is returned as it is.
    pub async fn cancel(&self, job: JobId, user: &User) -> Result<Job> {
        self.write(change::Cancel { job, user: user.clone() }).await.map(Arc::unwrap_or_clone)
    }

    /// A job's record.
    pub async fn job(&self, job: JobId) -> Result<Job> {
        self.read(read::Job { id: job }).await.map(Arc::unwrap_or_clone)
    }

    /// Records `error` as the final outcome of a request, and returns that error. If the request
    /// has an outcome already, that outcome is returned instead.
    pub async fn refuse(&self, user: &str, request_id: &str, error: Error) -> Result<Job> {
        self.write(change::Refuse { user: user.into(), request_id: request_id.into(), error })
            .await
            .map(Arc::unwrap_or_clone)
    }

    /// The latest jobs, newest first.
    pub async fn jobs(&self, limit: usize) -> Result<Vec<Job>> {
        self.jobs_where(crate::JobFilter { limit, ..Default::default() }).await
    }

    /// The latest jobs that pass a filter, newest first. Their records lack what only running them
    /// needs, and the middle of a long description.
    pub async fn jobs_where(&self, mut filter: crate::JobFilter) -> Result<Vec<Job>> {
        let mut jobs = Vec::new();
        loop {
            let page = self.read(read::Jobs { filter: filter.clone() }).await?;
            filter.limit -= page.jobs.len();
            filter.before = page.jobs.last().map(|job| job.id.0);
            jobs.extend(page.jobs);
            if !page.has_more {
                return Ok(jobs);
            }
        }
    }

    /// Sets the desired state of the node with this id or address. The error is `Conflict` if the
    /// change would be unsafe.
    pub async fn set_desired_state(
        &self,
        name: &str,
        desired_state: DesiredState,
    ) -> Result<NodeId> {
        let FoundNode { id: node, stamp } = self.read(read::FindNode { name: name.into() }).await?;
        let silent = self.absent_besides(node).await?;
        self.write(change::SetDesiredState { node, desired_state, stamp, silent })
            .await
            .map(|()| node)
    }

    /// What this node must keep. The default inquiry lists every shard.
    pub async fn holdings(&self, inquiry: Inquiry) -> Result<Holdings> {
        let page = |after| self.read(read::Holdings { inquiry: inquiry.clone(), after });
        Holdings::from_pages(crate::model::PAGE_SHARDS, page).await
    }

    /// Reports that this node has every shard of these replica sets. It becomes `Settled` in each
    /// set whose epoch is still the one given.
    pub async fn filled(&self, sets: Vec<(ReplicaSetId, u64)>) -> Result<()> {
        let silent = self.view().members.silent();
        self.write(change::Filled { node: self.me().id, sets, silent }).await
    }

    /// Reports damage to this node's copy of a shard. The node becomes `Filling` in the shard's
    /// replica set, which gets a new epoch.
    pub async fn damaged(&self, shard: ShardId) -> Result<()> {
        self.write(change::Damaged { node: self.me().id, shard }).await
    }

    /// Gives some shards of open uploads further replicas. Any that is draining is left out.
    pub async fn recruit(&self, recruits: Vec<(ShardId, NodeId)>) -> Result<()> {
        let steps = recruits.into_iter().map(|(shard, to)| Step::Recruit { shard, to });
        self.write(change::ChangeReplicas(steps.collect())).await
    }

    /// Has an upload wait for its client again, if `fence` is still its fence.
    pub async fn reopen_upload(&self, job: JobId, fence: u64) -> Result<()> {
        self.write(change::ChangeReplicas(vec![Step::Reopen { job, fence }])).await
    }

    /// Takes this node, if it is draining, out of an open upload. Others must have its parts.
    pub async fn leave_upload(&self, job: JobId) -> Result<()> {
        self.write(change::ChangeReplicas(vec![Step::Relieve { job, node: self.me().id }])).await
    }

    async fn incarnation(&self) -> Result<u64> {
        let mut directives = self.directives();
        let registered = timeout(timeouts::REQUEST, directives.wait_for(Option::is_some)).await;
        let incarnation =
            registered.ok().and_then(|directives| Some(directives.ok()?.as_ref()?.incarnation));
        incarnation.ok_or_else(|| self.0.node.link.unavailable("this node has yet to register"))
    }

    fn view(&self) -> &View {
        &self.0.node.view
    }

    /// Makes a read that the view neither caches nor shares between callers.
    async fn read<R: Read>(&self, read: R) -> Result<R::Reply> {
        self.view().read(read).await
    }

    async fn write<W: Write>(&self, write: W) -> Result<W::Reply> {
        self.0.node.link.write(write).await
    }
}

impl Handler for Catalog {
    fn handle(&self, _: Channel, request: Bytes) -> BoxFuture<'static, Bytes> {
        let node = self.0.node.clone();
        Box::pin(async move { node.handle(&request).await })
    }
}
