//! A node's view of the catalog. Every read goes through it, and nothing else caches a reply.
//!
//! | What is read | How old it may be | How the leader is spared |
//! |---|---|---|
//! | A name, a share, the clock | Linearizable | Concurrent callers share a request |
//! | Labels, a job's submitter, a version that was opened before | Immutable | A cache, and for labels shared requests |
//! | Where shards are, for a reader | Stale by a bounded time | A cache, and shared requests |
//! | Tokens | Linearizable | A copy, and concurrent callers share a request to confirm it |
//! | Whether a version is still there | As of the last check of a token | A cache, while the catalog stands where it did |
//! | Members | As of the last heartbeat, so only a hint | A copy that heartbeats update |
//! | Anything else | Linearizable | Not at all |
//!
//! In a large cluster, a relay then shares requests and cached replies among its nodes.

mod cache;
mod coalescer;
mod members;
mod tokens;

use std::sync::Arc;

pub use cache::Cache;
pub(crate) use coalescer::Coalescer;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use halocline_core::{Digest, Error, JobId, Labels, Result, ensure, limits};
pub(crate) use members::Members;
use tokens::Tokens;
use tokio::{sync::Semaphore, time::Instant};

use crate::{
    LabelsRef, Located, Member, ShareKey, SharedVersion, Version,
    link::Link,
    raft::Position,
    timeouts,
    wire::read::{
        Consistency, Read, {self},
    },
};

/// How many pieces of labels are read or written at a time.
pub(crate) const PIECES_AT_ONCE: usize = 4;
/// The pieces of labels that are loaded at a time. The largest labels have about this many.
const LOADING_PIECES: usize = 256;
/// Labels of so few pieces do not wait for others.
const FEW_PIECES: usize = 8;
const CACHED_JOBS: usize = 1000;
const CACHED_VERSIONS: usize = 256;
const CACHED_SHARDS: usize = 20_000;

#[derive(Clone)]
struct Opened {
    version: Version,
    /// It was readable at this position of the catalog, or at a later one.
    readable_at: Option<Position>,
}

pub(crate) struct View {
    link: Arc<Link>,
    pub members: Members,
    pub tokens: Tokens,

    submitters: Cache<String>,
    labels: Cache<Arc<Labels>>,
    locations: Cache<Arc<Located>>,
    versions: Cache<Opened>,

    opens: Coalescer<Digest, Version>,
    locates: Coalescer<Digest, Arc<Located>>,
    label_reads: Coalescer<Digest, Arc<Labels>>,
    /// A permit for each piece of labels that is being fetched and decoded.
    loading: Semaphore,
    share_reads: Coalescer<ShareKey, SharedVersion>,
    clock_reads: Coalescer<(), u64>,
    token_reads: Coalescer<(), ()>,
}

impl View {
    pub fn new(link: Arc<Link>) -> Self {
        Self {
            members: Members::default(),
            tokens: Tokens::new(link.config.admin_token_hash),
            link,
            submitters: Cache::new(read::Submitter::CONSISTENCY, CACHED_JOBS),
            labels: Cache::new(read::LabelPiece::CONSISTENCY, limits::LABEL_BYTES),
            locations: Cache::new(read::LocateRecent::CONSISTENCY, CACHED_SHARDS),
            // Opening is linearizable, but the record that a name and number stand for is fixed.
            versions: Cache::new(Consistency::Immutable, CACHED_VERSIONS),
            opens: Coalescer::default(),
            locates: Coalescer::default(),
            label_reads: Coalescer::default(),
            loading: Semaphore::new(LOADING_PIECES),
            share_reads: Coalescer::default(),
            clock_reads: Coalescer::default(),
            token_reads: Coalescer::default(),
        }
    }

    /// Asks the leader. The timeout runs from this call and not from the first poll, so that time
    /// spent waiting behind another caller's request counts towards it.
    pub fn read<R: Read>(&self, read: R) -> impl Future<Output = Result<R::Reply>> {
        let start = Instant::now();
        async move { self.link.read(read, timeouts::REQUEST.saturating_sub(start.elapsed())).await }
    }

    pub async fn open(&self, read: read::Open) -> Result<Version> {
        let (name, readable_at) = (read.name.clone(), self.tokens.position());
        let version = self.opens.share(Digest::of_value(&read), self.read(read)).await?;
        let opened = Opened { version: version.clone(), readable_at };
        self.versions.insert(version_key(&name, version.number), opened, 1);
        Ok(version)
    }

    /// A version that was opened here before, and that may have been removed since.
    pub fn recall(&self, name: &str, number: u64) -> Option<Version> {
        self.versions.get(version_key(name, number)).map(|opened| opened.version)
    }

    /// Opens a version as of the last check of a token, or of a later moment.
    pub async fn reopen(&self, name: &str, number: u64) -> Result<Version> {
        let checked_at = self.tokens.position();
        match self.versions.get(version_key(name, number)) {
            Some(it) if checked_at.is_some() && it.readable_at == checked_at => Ok(it.version),
            _ => self.open(read::Open { name: name.into(), number: Some(number) }).await,
        }
    }

    pub async fn shared(&self, key: ShareKey) -> Result<SharedVersion> {
        self.share_reads.share(key, self.read(read::Shared { key })).await
    }

    pub async fn clock_ms(&self) -> Result<u64> {
        self.clock_reads.share((), self.read(read::Clock {})).await
    }

    pub async fn locate_recent(&self, read: read::LocateRecent) -> Result<Arc<Located>> {
        let key = Digest::of_value(&read);
        if let Some(located) = self.locations.get(key) {
            return Ok(located);
        }
        let located = self.locates.share(key, self.read(read).map_ok(Arc::new)).await?;
        self.locations.insert(key, located.clone(), located.manifests.len());
        Ok(located)
    }

    pub async fn submitter(&self, job: JobId) -> Result<String> {
        let key = Digest::of_value(&job);
        if let Some(submitter) = self.submitters.get(key) {
            return Ok(submitter);
        }
        let submitter = self.read(read::Submitter { job }).await?;
        self.submitters.insert(key, submitter.clone(), 1);
        Ok(submitter)
    }

    pub async fn labels(&self, labels: &LabelsRef) -> Result<Arc<Labels>> {
        let key = Digest::of_value(&labels.pieces);
        if let Some(labels) = self.labels.get(key) {
            return Ok(labels);
        }
        let load = async {
            if let Some(labels) = self.labels.get(key) {
                return Ok(labels);
            }
            let count = labels.pieces.len().min(LOADING_PIECES).saturating_sub(FEW_PIECES);
            let _turn = self.loading.acquire_many(count as u32).await;
            let labels = Arc::new(Labels::decode(&self.pieces(&labels.pieces).await?)?);
            let weight =
                (labels.memory_bytes() as usize).clamp(size_of::<Labels>(), limits::LABEL_BYTES);
            self.labels.insert(key, labels.clone(), weight);
            Ok(labels)
        };
        self.label_reads.share(key, load).await
    }

    /// Fetches pieces of labels, checks each against its hash, and joins them.
    pub async fn pieces(&self, pieces: &[Digest]) -> Result<Vec<u8>> {
        let get = |hash: Digest| async move {
            let piece = self.read(read::LabelPiece { hash }).await?;
            ensure!(Digest::of(&piece) == hash, Corrupt, "stored coordinates are damaged");
            Ok::<_, Error>(Vec::from(piece))
        };
        stream::iter(pieces.to_vec()).map(get).buffered(PIECES_AT_ONCE).try_concat().await
    }

    /// Brings the copy of the members up to date, and returns it.
    pub async fn fresh_members(&self) -> Result<Arc<Vec<Member>>> {
        self.members.update(self.read(read::Roster { since: self.members.stamp() }).await?);
        Ok(self.members.list())
    }

    /// Brings the copy of the tokens up to date. Callers share the request, so a crowd costs the
    /// leader one request at a time from each node.
    pub async fn refresh_tokens(&self) -> Result<()> {
        // Every client's request begins here, and need not wait for a leader that will not come.
        self.link.check_unsealed()?;
        let read = self.read(read::Tokens { known: self.tokens.stamp() });
        let refresh = async { read.await.map(|it| self.tokens.update(it)) };
        self.token_reads.share((), refresh).await
    }
}

fn version_key(name: &str, number: u64) -> Digest {
    Digest::of_value(&(name, number))
}
