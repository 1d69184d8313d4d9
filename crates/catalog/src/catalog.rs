//! The handle through which the rest of a node uses the catalog.

mod access;
mod parting;
mod recovery;
mod scrutiny;
mod space;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use halocline_core::{
    Digest, Error, JobId, Labels, NodeId, Peer, Result, ShardId, StageId, ensure, limits,
};
use halocline_platform::{Channel, Handler, Platform};
use serde::de::DeserializeOwned;
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{
    Config, Course, Duties, GroupId, Holdings, Inquiry, Job, LabelsRef, Listing, Located, Member,
    Outcome, Racks, ShareKey, Sites, Stats, Status, Submission, USUAL_PACE, User, Verdict, Version,
    cache::Cache,
    codec::decode,
    link::{
        PATIENCE,
        pace::retry_pause,
        wire::{Errand, Query},
    },
    node::Node,
    rounds::Rounds,
    state::Change,
};

const PIECES_AT_ONCE: usize = 4;
const CACHED_JOBS: usize = 1000;
const CACHED_VERSIONS: usize = 256;
const CACHED_SHARDS: usize = 20_000;
const PLACES_CACHE_TIME: Duration = Duration::from_secs(2);

/// The catalog, as seen from any node. The node leaves off when the last clone is dropped.
///
/// Reads are linearizable unless stated. A call finds the leader and retries for about ten
/// seconds. If it then gives `Unavailable`, a write may or may not have happened, and is safe to
/// repeat.
#[derive(Clone)]
pub struct Catalog(Arc<Inner>);

struct Inner {
    node: Arc<Node>,
    submitters: Cache<String>,
    labels: Cache<Arc<Labels>>,
    places: Cache<Located>,
    versions: Cache<Version>,
    opening: Rounds<(String, Option<u64>), Version>,
    locating: Rounds<Digest, Located>,
    timing: Rounds<(), u64>,
    refreshing: Rounds<(), ()>,
    sharing: Rounds<ShareKey, (String, Version)>,
    _tasks: JoinSet<()>,
}

impl Catalog {
    /// Opens this node's files and returns. Joining goes on in the background.
    pub async fn start(platform: Platform, config: Config) -> Result<Self> {
        let (node, tasks) = Node::start(platform, config).await?;
        Ok(Self(Arc::new(Inner {
            node,
            submitters: Cache::new(CACHED_JOBS, Duration::MAX),
            labels: Cache::new(limits::LABEL_BYTES, Duration::MAX),
            places: Cache::new(CACHED_SHARDS, PLACES_CACHE_TIME),
            versions: Cache::new(CACHED_VERSIONS, Duration::MAX),
            opening: Rounds::default(),
            locating: Rounds::default(),
            timing: Rounds::default(),
            refreshing: Rounds::default(),
            sharing: Rounds::default(),
            _tasks: tasks,
        })))
    }

    /// Waits until the cluster refuses this node for good, as when their `copies` differ.
    /// The error is `Gone` if the node has been removed.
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
    pub fn duties(&self) -> watch::Receiver<Option<Duties>> {
        self.0.node.duties.subscribe()
    }

    /// Whether this node is the last leader that it has heard of.
    pub fn leads(&self) -> bool {
        self.0.node.link.leader().is_some_and(|leader| leader.peer == *self.me())
    }

    /// Whether a node is thought to be down: the leader misses it, or it has just lost the lead.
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
        self.0.node.members.list()
    }

    /// As [`members`](Self::members), but up to date.
    pub async fn fresh_members(&self) -> Result<Arc<Vec<Member>>> {
        let members = &self.0.node.members;
        members.update(self.read(Query::Roster { since: members.stamp() }).await?);
        Ok(members.list())
    }

    /// Where new cells may go, and where the last try at a [`recipe`](crate::recipe) put them.
    ///
    /// A new leader cannot yet tell which nodes are down, so this waits a while for it to find out.
    pub async fn sites(&self, recipe: Option<Digest>) -> Result<Sites> {
        let (members, started) = (&self.0.node.members, Instant::now());
        let (roster, paces, last_try) = loop {
            let (is_unsure, roster, paces, last_try): (bool, _, Vec<(NodeId, u16)>, _) =
                self.read(Query::Sites { since: members.stamp(), recipe }).await?;
            if !is_unsure || started.elapsed() > PATIENCE {
                break (roster, paces, last_try);
            }
            sleep(retry_pause(members.list().len())).await;
        };
        members.update(roster);
        let (members, paces) = (members.list(), BTreeMap::from_iter(paces));
        let pace = |peer: &Peer| paces.get(&peer.id).copied().unwrap_or(USUAL_PACE);
        let willing = members.iter().filter(|member| member.takes_data());
        let racks = willing.clone().map(|member| member.rack.as_deref()).enumerate();
        let racks = Racks::for_keepers(racks, self.copies() as usize);
        let (nodes, paces) = willing.map(|it| (it.peer.clone(), pace(&it.peer))).unzip();
        Ok(Sites { nodes, paces, racks, last_try })
    }

    /// How long the catalog has had a leader. Unlike the date, it is the same from every node.
    pub async fn clock_ms(&self) -> Result<u64> {
        self.0.timing.share((), self.read(Query::Clock)).await
    }

    /// The cluster's health.
    pub async fn status(&self) -> Result<Status> {
        self.read(Query::Status).await
    }

    /// [`Status::ready`] alone, which costs the same in a cluster of any size.
    pub async fn is_ready(&self) -> Result<bool> {
        self.read(Query::Ready).await
    }

    /// A name's current version, or the one with this number. `Gone` if that has expired.
    pub async fn open(&self, name: &str, number: Option<u64>) -> Result<Version> {
        let open = self.read(Query::Open { name: name.into(), number });
        let version = self.0.opening.share((name.into(), number), open).await?;
        self.0.versions.insert(Digest::of_value(&(name, version.number)), version.clone(), 1);
        Ok(version)
    }

    /// A version that this node has opened before, and that may have gone since. That is enough to
    /// plan a job on: a version never changes, and [`submit`](Self::submit) refuses one that has gone.
    pub fn recall(&self, name: &str, number: u64) -> Option<Version> {
        self.0.versions.get(Digest::of_value(&(name, number)))
    }

    /// Where a version's shards are: all, or those of `shards` that exist. `Gone` once the version
    /// is neither readable nor read by a running job.
    pub async fn locate(&self, cells: StageId, shards: Option<Vec<u32>>) -> Result<Located> {
        self.read(Query::Locate { cells, shards }).await
    }

    /// As [`locate`](Self::locate), but perhaps two seconds old. Cells never change, so an old
    /// answer can only send a reader to a node that no longer has them.
    pub async fn locate_lately(&self, cells: StageId, shards: &[u32]) -> Result<Located> {
        let (Inner { places, locating, .. }, key) = (&*self.0, Digest::of_value(&(cells, shards)));
        if let Some(located) = places.get(key) {
            return Ok(located);
        }
        let locate = self.read(Query::Locate { cells, shards: Some(shards.into()) });
        let located = locating.share(key, locate).await?;
        places.insert(key, located.clone(), shards.len());
        Ok(located)
    }

    /// The current versions of the names that sort after this one, in order of name.
    pub async fn list(&self, after: &str) -> Result<Listing> {
        self.read(Query::List { after: after.into() }).await
    }

    /// A name's readable versions after this number, oldest first.
    pub async fn versions(&self, name: &str, after: u64) -> Result<Listing> {
        self.read(Query::Versions { name: name.into(), after }).await
    }

    /// Stores [`Labels::pieces`], but for those already `held` by a version, and returns their
    /// hashes. A job must take them up within an hour.
    pub async fn put_labels(&self, pieces: Vec<Bytes>, held: &[Digest]) -> Result<Vec<Digest>> {
        let put = |piece: Bytes| async move {
            let hash = Digest::of(&piece);
            if held.contains(&hash) {
                return Ok(hash);
            }
            self.write(Change::PutLabels { piece }).await.map(|()| hash)
        };
        stream::iter(pieces).map(put).buffered(PIECES_AT_ONCE).try_collect().await
    }

    /// Stored labels, for the whole of [`LabelsRef::region`].
    pub async fn labels(&self, labels: &LabelsRef) -> Result<Arc<Labels>> {
        let key = Digest::of_value(&labels.pieces);
        if let Some(labels) = self.0.labels.get(key) {
            return Ok(labels);
        }
        let bytes = self.pieces(&labels.pieces).await?;
        let labels = Arc::new(Labels::decode(&bytes)?);
        self.0.labels.insert(key, labels.clone(), bytes.len().max(size_of::<Labels>()));
        Ok(labels)
    }

    /// Pieces that [`put_labels`](Self::put_labels) stored, end to end.
    pub async fn pieces(&self, pieces: &[Digest]) -> Result<Vec<u8>> {
        let get = |hash: Digest| async move {
            let piece: Bytes = self.read(Query::LabelPiece(hash)).await?;
            ensure!(Digest::of(&piece) == hash, Corrupt, "stored coordinates are damaged");
            Ok::<_, Error>(Vec::from(piece))
        };
        stream::iter(pieces.to_vec()).map(get).buffered(PIECES_AT_ONCE).try_concat().await
    }

    /// Records a job. This node coordinates it, unless it is an upload or was submitted before.
    pub async fn submit(&self, submission: Submission) -> Result<Job> {
        self.write(self.submission(submission).await?).await
    }

    /// As [`submit`](Self::submit) and then [`locate`](Self::locate), in one call to the leader.
    pub async fn submit_and_locate(
        &self,
        submission: Submission,
        cells: StageId,
        shards: Vec<u32>,
    ) -> Result<(Job, Option<Located>)> {
        let query = Query::Locate { cells, shards: Some(shards) };
        let errand = Errand::WriteAndRead(self.submission(submission).await?, query);
        let (job, located): (Job, Option<Bytes>) = self.0.node.link.ask(errand, PATIENCE).await?;
        Ok((job, located.map(|bytes| decode(&bytes)).transpose()?))
    }

    async fn submission(&self, submission: Submission) -> Result<Change> {
        let (node, incarnation) = (self.me().id, self.incarnation().await?);
        Ok(Change::Submit { submission: Box::new(submission), node, incarnation, disks: None })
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
        self.write(Change::Assign { job, fence, node }).await
    }

    /// Commits or fails a job, if `fence` is still its fence.
    pub async fn finish(
        &self,
        job: JobId,
        fence: u64,
        outcome: Outcome,
        stats: Stats,
    ) -> Result<Verdict> {
        self.write(Change::Finish { job, fence, outcome, stats }).await
    }

    /// Stops a job. One that has ended is returned as it is.
    pub async fn cancel(&self, job: JobId, user: &User) -> Result<Job> {
        self.write(Change::Cancel { job, user: user.clone() }).await
    }

    /// A job's record.
    pub async fn job(&self, job: JobId) -> Result<Job> {
        self.read(Query::Job(job)).await
    }

    /// Makes `error` a request's outcome for good, and gives it back, unless it already has another.
    pub async fn refuse(&self, user: &str, request_id: &str, error: Error) -> Result<Job> {
        self.write(Change::Refuse { user: user.into(), request_id: request_id.into(), error }).await
    }

    /// The latest jobs, newest first.
    pub async fn jobs(&self, limit: usize) -> Result<Vec<Job>> {
        self.jobs_where(crate::JobFilter { limit, ..Default::default() }).await
    }

    /// The latest jobs that pass a filter, newest first.
    pub async fn jobs_where(&self, filter: crate::JobFilter) -> Result<Vec<Job>> {
        self.read(Query::Jobs(filter)).await
    }

    /// Sets the course of the node with this id or address. `Conflict` says why it may not be.
    pub async fn steer(&self, name: &str, course: Course) -> Result<NodeId> {
        let (node, stamp) = self.read(Query::Node { name: name.into() }).await?;
        self.fresh_members().await?;
        let silent = self.0.node.members.silent();
        self.write(Change::Steer { node, course, stamp, silent }).await.map(|()| node)
    }

    /// What this node must keep. The default inquiry lists every shard.
    pub async fn holdings(&self, inquiry: Inquiry) -> Result<Holdings> {
        self.read(Query::Holdings(inquiry)).await
    }

    /// Makes this node `Settled` in each of these groups whose epoch is still the one given.
    pub async fn filled(&self, groups: Vec<(GroupId, u64)>) -> Result<()> {
        self.write(Change::Filled { node: self.me().id, groups }).await
    }

    /// Makes this node `Filling` again in a shard's group, with a new epoch.
    pub async fn damaged(&self, shard: ShardId) -> Result<()> {
        self.write(Change::Damaged { node: self.me().id, shard }).await
    }

    async fn incarnation(&self) -> Result<u64> {
        let mut duties = self.duties();
        let registered = timeout(PATIENCE, duties.wait_for(Option::is_some)).await;
        let incarnation =
            registered.ok().and_then(|duties| Some(duties.ok()?.as_ref()?.incarnation));
        incarnation.ok_or_else(|| self.0.node.link.unavailable("this node has yet to register"))
    }

    /// Its patience runs from now, even if it has to wait for its turn.
    fn read<T: DeserializeOwned>(&self, query: Query) -> impl Future<Output = Result<T>> {
        let start = Instant::now();
        async move {
            let patience = PATIENCE.saturating_sub(start.elapsed());
            self.0.node.link.ask(Errand::Read(query), patience).await
        }
    }

    async fn write<T: DeserializeOwned>(&self, change: Change) -> Result<T> {
        self.0.node.link.ask(Errand::Write(change), PATIENCE).await
    }
}

impl Handler for Catalog {
    fn handle(&self, _: Channel, request: Bytes) -> BoxFuture<'static, Bytes> {
        let node = self.0.node.clone();
        Box::pin(async move { node.handle(&request).await })
    }
}
