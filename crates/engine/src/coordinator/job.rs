//! One job's stages in turn, and its commit.

use std::collections::{BTreeMap, BTreeSet};

use halocline_catalog::{Dispute, FinishedShard, Job, JobState, Member, Outcome, Stats, Verdict};
use halocline_core::{
    BrickId, Counter, Error, ErrorKind, NodeId, Peer, Result, StageId, Stored, error,
};
use halocline_platform::{Account, Priority, Share};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep},
};

use super::{
    Brief, News,
    costs::{Costs, chunks_of},
    inspect::Look,
    tally::Finished,
};
use crate::{
    coordinator::Coordinator,
    local::user_number,
    timeouts,
    wire::{Kept, Release, RunId},
};

/// A job that has had this many coordinators is not passed on again.
const COORDINATORS: u64 = 16;

/// Why a run gave no output.
pub enum Setback {
    /// Its nodes disagreed, and the job has ended or must start again.
    Overruled(Box<Job>),
    /// These bricks cannot be made.
    Failure(Error, Vec<BrickId>),
}

pub struct Conductor {
    pub coordinator: Coordinator,
    pub job: Job,
    pub brief: Brief,
    /// Its sources, and the stages that it has finished.
    pub arrays: BTreeMap<Stored, Kept>,
    pub news: watch::Sender<News>,
    pub looks: mpsc::Receiver<Look>,
    /// Until when the nodes report their bricks. It outlasts a stage, which may be shorter than a look.
    pub watched_until: Instant,
    pub costs: Costs,
    pub tickets: u64,
    /// Every node that was given an order.
    pub nodes: BTreeSet<Peer>,
    /// Those that were not answering while the last run stood still. Some may have come back since.
    pub absent: BTreeSet<NodeId>,
    /// Whether some stage so far has checked only a sample of what its nodes computed alone.
    pub has_unchecked: bool,
    /// Incarnations that have ended. A node that cannot reach the catalog may not know.
    pub void: BTreeSet<(NodeId, u64)>,
}

impl Conductor {
    pub fn new(
        coordinator: Coordinator,
        job: Job,
        brief: Brief,
        news: watch::Sender<News>,
        looks: mpsc::Receiver<Look>,
    ) -> Self {
        let share = Share {
            user: user_number(&job.submission.user),
            job: job.id.0,
            priority: Priority::LargeAwaited,
        };
        let costs = Costs::new(Account::new(share));
        Self {
            coordinator,
            job,
            brief,
            arrays: BTreeMap::new(),
            news,
            looks,
            watched_until: Instant::now(),
            costs,
            tickets: 0,
            nodes: BTreeSet::new(),
            absent: BTreeSet::new(),
            has_unchecked: false,
            void: BTreeSet::new(),
        }
    }

    /// Runs the job, and gives its final record, unless another coordinator has taken over.
    pub async fn run(&mut self) -> Option<Box<Job>> {
        if let Err(error) = self.locate_sources().await {
            return self.fail(error, None).await;
        }
        self.costs.located = Instant::now();
        let last = self.job.submission.program.stages.len() as u32 - 1;
        let stage = StageId { job: self.job.id, index: 0 };
        let mut run = RunId { stage, attempt: self.job.scrutiny.attempt };
        loop {
            let (spec, manifests) = match self.spec(run).await {
                Ok(told) => told,
                Err(error) => return self.fail(error, None).await,
            };
            self.has_unchecked = spec.policy.has_unchecked;
            match self.drive(run, spec, manifests).await {
                Ok(shards) if run.stage.index < last => {
                    self.keep(run.stage, shards);
                    run.stage.index += 1;
                }
                Ok(shards) => match self.commit(&shards).await {
                    Verdict::Ended(job) => return Some(job),
                    Verdict::Fenced => return None,
                    // Ask for new receipts. Nodes that did not restart answer at once.
                    Verdict::Stale(nodes) => {
                        let receipts = shards.values().flat_map(|shard| &shard.holders);
                        let cited = receipts.map(|(peer, it)| (peer.id, it.incarnation));
                        self.void.extend(cited.filter(|(node, _)| nodes.contains(node)));
                        sleep(timeouts::JOB_POLL / 2).await;
                    }
                },
                Err(Setback::Overruled(job)) if job.state != JobState::Running => return Some(job),
                Err(Setback::Overruled(job)) => {
                    self.coordinator.take_up(*job, None);
                    return None;
                }
                Err(Setback::Failure(error, bricks)) => {
                    // Whatever one replica says of its own copy, an absent one may have a good one.
                    if error.is_retryable() && error.kind != ErrorKind::Full {
                        // A restarted replica takes no orders until the catalog has let it rejoin.
                        if self.coordinator.local.catalog.steady_for() < timeouts::REJOIN {
                            continue;
                        }
                        // Nobody repairs an earlier stage's output, but an heir makes it again.
                        let may_do_better = run.stage.index > 0 || self.may_be_cut_off();
                        if may_do_better && self.job.fence < COORDINATORS {
                            return self.resign().await;
                        }
                    }
                    return self.fail(error, (run.stage.index == last).then_some(bricks)).await;
                }
            }
        }
    }

    /// Reports that replicas disagreed. It succeeds if the job may go on as it is.
    pub async fn dispute(&mut self, dispute: Dispute) -> Result<(), Setback> {
        tracing::error!(job = %self.job.id, outvoted = ?dispute.outvoted, "{}", dispute.what);
        let job = insist(|| self.coordinator.local.catalog.dispute(dispute.clone())).await;
        let job = job.map_err(|error| Setback::Failure(error, Vec::new()))?;
        if job.state != JobState::Running || job.fence != self.job.fence {
            return Err(Setback::Overruled(Box::new(job)));
        }
        self.job.scrutiny = job.scrutiny;
        Ok(())
    }

    async fn commit(&self, shards: &BTreeMap<u32, Finished>) -> Verdict {
        let finished = |shard: &Finished| FinishedShard {
            page: shard.sealed.manifest,
            stored_bytes: shard.sealed.stored_bytes,
            shared_bytes: shard.sealed.shared_bytes,
            receipts: shard.holders.iter().map(|&(_, receipt)| receipt).collect(),
        };
        // Reused bricks and substitutes' copies would hide how fast each node computes.
        let is_fair_race = self.costs.account.count(Counter::Substitutes) == 0
            && shards.values().all(|shard| shard.sealed.reused.is_empty());
        let outcome = Outcome::Commit {
            shards: shards.iter().map(|(&index, shard)| (index, finished(shard))).collect(),
            paces: if is_fair_race { self.costs.paces() } else { Vec::new() },
        };
        let sealed = shards.values().map(|shard| &shard.sealed);
        self.coordinator.local.platform.host.reached("job.before_commit");
        let verdict =
            self.finish(outcome, self.costs.of_commit(&self.job.submission, sealed)).await;
        self.coordinator.local.platform.host.reached("job.after_commit");
        verdict
    }

    /// Whether some node is silent to this one, and no other vouches that it is down.
    fn may_be_cut_off(&self) -> bool {
        let Self { coordinator, nodes, absent, .. } = self;
        let is_unconfirmed = |member: &Member| {
            (member.alive || coordinator.local.catalog.leads())
                && nodes.contains(&member.peer)
                && (absent.contains(&member.peer.id)
                    || coordinator.local.peers.is_silent(&member.peer, timeouts::JOB_POLL))
        };
        coordinator.local.catalog.members().iter().any(is_unconfirmed)
    }

    /// Passes the job to any other live node, which starts again from the first stage.
    async fn resign(&self) -> Option<Box<Job>> {
        let Self { coordinator, job, .. } = self;
        tracing::warn!(job = %job.id, "replicas cannot be reached from here; passing the job on");
        loop {
            let members = coordinator.local.catalog.members();
            let others = members.iter().filter(|it| it.alive && it.peer != *coordinator.local.me());
            if let Some(heir) = others.min_by_key(|_| coordinator.local.platform.host.random())
                && coordinator
                    .local
                    .catalog
                    .hand_over(job.id, job.fence, heir.peer.id)
                    .await
                    .is_ok()
            {
                return None;
            }
            sleep(timeouts::JOB_POLL).await;
        }
    }

    /// Fails the job with these bricks of its output unfinished, or else all of them.
    async fn fail(&self, error: Error, bricks: Option<Vec<BrickId>>) -> Option<Box<Job>> {
        let error = if self.brief.manifests.is_empty() { error } else { lost_part(error) };
        let (job, output) = (&self.job.submission, &self.job.submission.program.output);
        let unfinished = match bricks {
            Some(bricks) => chunks_of(job, bricks),
            None => vec![output.chunks_of(&output.region)],
        };
        let stats = self.costs.of_failure(job, &unfinished);
        match self.finish(Outcome::Fail { error, unfinished }, stats).await {
            Verdict::Ended(job) => Some(job),
            Verdict::Stale(_) | Verdict::Fenced => None,
        }
    }

    /// Only the catalog can say whether a job has ended, so this asks until it answers.
    async fn finish(&self, outcome: Outcome, stats: Stats) -> Verdict {
        let (catalog, Job { id, fence, .. }) = (&self.coordinator.local.catalog, &self.job);
        loop {
            match catalog.finish(*id, *fence, outcome.clone(), stats.clone()).await {
                Ok(verdict) => return verdict,
                Err(error) => tracing::warn!(job = %self.job.id, "cannot end the job yet: {error}"),
            }
            sleep(timeouts::JOB_POLL).await;
        }
    }

    /// Stops the replicas, and lets them drop what they hold in memory. Any that is not told does so
    /// when its lease ends, which is soon enough after a quick commit.
    pub fn release(self, state: &JobState) {
        let has_leftovers = self.costs.account.count(Counter::Substitutes) > 0;
        let is_quick = self.costs.located.elapsed() < timeouts::JOB_POLL;
        if is_quick && !has_leftovers && matches!(state, JobState::Committed(_)) {
            return;
        }
        let call = Release { job: self.job.id, has_leftovers, pass_to: Vec::new() };
        for squad in self.coordinator.squads(&Vec::from_iter(self.nodes), timeouts::JOB_POLL) {
            self.coordinator.release_squad(squad, &call);
        }
    }
}

/// Asks the catalog until it answers, or the job is taken away.
pub async fn insist<T, F: Future<Output = Result<T>>>(ask: impl Fn() -> F) -> Result<T> {
    loop {
        match ask().await {
            Err(error) if error.kind == ErrorKind::Unavailable => sleep(timeouts::JOB_POLL).await,
            answer => return answer,
        }
    }
}

/// Whatever befell a part, its client still has it.
pub(crate) fn lost_part(cause: Error) -> Error {
    match cause.kind {
        ErrorKind::Full => cause,
        _ => error!(Unavailable, "part of the upload could not be kept ({cause}); send it again"),
    }
}
