//! Running one job's stages in turn, and committing the last.

use std::{collections::BTreeMap, ops::ControlFlow};

use halocline_catalog::{
    Catalog, Dispute, FinishedShard, Job, JobState, Located, Outcome, Stats, Verdict,
};
use halocline_core::{BrickId, Counter, Digest, Error, ErrorKind, StageId, error};
use halocline_platform::{Account, Priority, Share};
use halocline_store::Manifest;
use tokio::time::{Instant, sleep};

use super::{
    FanOut,
    arrays::{Arrays, StageSetup},
    costs::{Costs, chunks_of},
    observers::Observers,
    participants::Participants,
    shards,
    stage::{StageDriver, StageOutcome},
    tally::{Finished, Halt, Unfinished},
};
use crate::{
    local::{LocalNode, insist, user_number},
    timeouts,
    wire::{Policy, RunId},
};

/// A job whose fence has reached this is not passed on to another coordinator again.
const MOST_COORDINATORS: u64 = 16;
/// How often one coordinator may go back to a job's first stage.
const MOST_STARTS_OVER: usize = 16;
/// How often a stuck stage is run again for a replica that owes a vote and keeps failing. A disk
/// that fails only now and then passes its test, so its node never comes to count as lost.
const MOST_WAITS_FOR_VOTES: u32 = 8;

/// What the node that took a request has in hand, and a successor would not.
pub struct InitialState {
    /// Where the first source is, if that was asked while the job was being recorded.
    pub first_source: Option<Located>,
    /// The manifests of an upload.
    pub uploaded: Option<BTreeMap<u32, Manifest>>,
}

/// Why a driver has stopped.
pub enum Ending {
    /// The job has committed, failed or been cancelled.
    Ended(Box<Job>),
    /// Its nodes disagreed, and the catalog has raised its fence so that it starts again.
    StartsAgain(Box<Job>),
    /// Another coordinator has it.
    TakenOver,
}

/// Drives one job under one fence.
pub struct JobDriver {
    local: LocalNode,
    job: Job,
    initial: InitialState,
    arrays: Arrays,
    participants: Participants,
    observers: Observers,
    costs: Costs,
    /// The stage that was stuck, each time that the job went back to its first.
    stuck_stages: Vec<u32>,
    waits_for_votes: u32,
    /// Why an earlier stage lacks some shards. The job goes on only to finish what does not need them.
    failure: Option<Error>,
}

impl JobDriver {
    pub fn new(local: LocalNode, job: Job, initial: InitialState, observers: Observers) -> Self {
        let user = user_number(&job.submission.user);
        let share = Share { user, job: job.id.0, priority: Priority::LargeAwaited };
        Self {
            local,
            job,
            initial,
            arrays: Arrays::default(),
            participants: Participants::default(),
            observers,
            costs: Costs::new(Account::new(share)),
            stuck_stages: Vec::new(),
            waits_for_votes: 0,
            failure: None,
        }
    }

    fn catalog(&self) -> &Catalog {
        &self.local.catalog
    }

    fn last_stage(&self) -> u32 {
        self.job.submission.program.stages.len() as u32 - 1
    }

    /// See [`RunId::variant`].
    fn variant(&self) -> u64 {
        match (&self.initial.uploaded, &self.failure) {
            (Some(manifests), _) => Digest::of_value(manifests).number() as u64,
            (None, Some(_)) => self.job.fence + 1,
            (None, None) => 0,
        }
    }

    pub async fn run(&mut self) -> Ending {
        let first_source = self.initial.first_source.take();
        match Arrays::of_sources(self.catalog(), &self.job.submission, first_source).await {
            Ok(arrays) => self.arrays = arrays,
            Err(error) => return self.fail(error, None).await,
        }
        self.costs.located = Instant::now();
        let mut index = 0;
        loop {
            match self.try_stage(index).await {
                ControlFlow::Continue(next) => index = next,
                ControlFlow::Break(ending) => return ending,
            }
        }
    }

    /// Runs a stage once. It continues with the stage to run next, which may be the same one again.
    async fn try_stage(&mut self, index: u32) -> ControlFlow<Ending, u32> {
        let stage = StageId { job: self.job.id, index };
        let run = RunId { stage, attempt: self.job.scrutiny.attempt, variant: self.variant() };
        let setup = self.arrays.setup(self.catalog(), &self.job, index).await;
        let setup = match setup {
            Ok(setup) => setup,
            Err(error) => return ControlFlow::Break(self.fail(error, None).await),
        };
        let policy = setup.spec.policy.clone();
        let outcome = self.drive(run, setup).await;
        if let Some(dispute) = dispute_of(run, &policy, &outcome) {
            self.report(dispute).await?;
        }
        match outcome.result {
            Ok(shards) if index < self.last_stage() => {
                self.participants.forget_cut_off();
                self.arrays.add_stage(&self.job.submission, stage, shards);
                ControlFlow::Continue(index + 1)
            }
            Ok(shards) => match self.failure.clone() {
                None => self.commit(&shards).await.map_continue(|()| index),
                // No balance was drawn of the stage that lacks shards.
                Some(error) => ControlFlow::Break(self.fail(error, None).await),
            },
            Err(Halt::Stuck { error, finished, unfinished }) => {
                if self.failure.is_none()
                    && let Some(next) = self.retry(run, &error).await
                {
                    return next;
                }
                self.salvage(stage, error, finished, unfinished).await
            }
            Err(Halt::Tied(_)) => {
                unreachable!("the catalog ends the attempt in which there is a tie")
            }
        }
    }

    async fn drive(&mut self, run: RunId, setup: StageSetup) -> StageOutcome {
        let plans = shards::plan(
            &setup.spec,
            &self.arrays,
            self.catalog().copies(),
            self.participants.cut_off(),
            self.initial.uploaded.as_ref(),
        );
        let patience =
            if self.failure.is_some() { timeouts::SALVAGE_STUCK } else { timeouts::STAGE_STUCK };
        let Self { local, job, participants, observers, costs, .. } = self;
        StageDriver::new(local, job, participants, observers, costs)
            .run(run, setup, plans, patience)
            .await
    }

    /// Tells the catalog that replicas disagreed. It continues if the job may go on as it is.
    async fn report(&mut self, dispute: Dispute) -> ControlFlow<Ending> {
        tracing::error!(job = %self.job.id, outvoted = ?dispute.outvoted, "{}", dispute.what);
        match insist(|| self.catalog().dispute(dispute.clone())).await {
            Ok(job) if job.state != JobState::Running => {
                ControlFlow::Break(Ending::Ended(job.into()))
            }
            Ok(job) if job.fence != self.job.fence => {
                ControlFlow::Break(Ending::StartsAgain(job.into()))
            }
            Ok(job) => {
                self.job.scrutiny = job.scrutiny;
                ControlFlow::Continue(())
            }
            Err(error) => ControlFlow::Break(self.fail(error, None).await),
        }
    }

    /// Asks the catalog to commit. It continues if some node has restarted since its receipt: the
    /// stage is then run again, and the nodes that have not restarted answer at once.
    async fn commit(&mut self, shards: &BTreeMap<u32, Finished>) -> ControlFlow<Ending> {
        let record = |shard: &Finished| FinishedShard {
            manifest: shard.sealed.manifest,
            stored_bytes: shard.sealed.stored_bytes,
            shared_bytes: shard.sealed.shared_bytes,
            receipts: shard.holders.iter().map(|holder| holder.receipt).collect(),
        };
        // Reused bricks and substitutes' copies would hide how fast each node computes.
        let is_fair_race = self.costs.account.count(Counter::Substitutes) == 0
            && shards.values().all(|shard| shard.sealed.reused.is_empty());
        let outcome = Outcome::Commit {
            shards: shards.iter().map(|(&index, shard)| (index, record(shard))).collect(),
            paces: if is_fair_race { self.costs.paces() } else { Vec::new() },
        };
        let stats =
            self.costs.of_commit(&self.job.submission, shards.values().map(|it| &it.sealed));
        self.local.platform.host.reached("job.before_commit");
        let verdict = self.finish(outcome, stats).await;
        self.local.platform.host.reached("job.after_commit");
        match verdict {
            Verdict::Ended(job) => ControlFlow::Break(Ending::Ended(job)),
            Verdict::Fenced => ControlFlow::Break(Ending::TakenOver),
            Verdict::Stale(nodes) => {
                for holder in shards.values().flat_map(|shard| &shard.holders) {
                    if nodes.contains(&holder.peer.id) {
                        self.participants.note_refused(holder.receipt);
                    }
                }
                sleep(timeouts::JOB_POLL / 2).await;
                ControlFlow::Continue(())
            }
        }
    }

    /// Decides whether a stage that could not make some bricks gets another chance. If so, it
    /// continues with the stage to try next.
    async fn retry(&mut self, run: RunId, error: &Error) -> Option<ControlFlow<Ending, u32>> {
        let index = run.stage.index;
        if error.is_retryable() && self.participants.find_cut_off(&self.local, run).await {
            return Some(ControlFlow::Continue(index));
        }
        // Whatever one replica says of its own copy, an absent one may have a good one.
        if !may_be_loss(error) {
            return None;
        }
        // A replica that has restarted takes no assignment until the catalog has let it rejoin.
        if self.catalog().steady_for() < timeouts::REJOIN {
            return Some(ControlFlow::Continue(index));
        }
        let may_be_out_of_reach = self.participants.may_be_out_of_reach(&self.local);
        if may_be_out_of_reach && self.job.fence < MOST_COORDINATORS {
            return Some(ControlFlow::Break(self.resign().await));
        }
        if self.participants.is_vote_owed() && self.waits_for_votes < MOST_WAITS_FOR_VOTES {
            self.waits_for_votes += 1;
            return Some(ControlFlow::Continue(index));
        }
        (index > 0 && self.prepare_to_start_over(index).await).then_some(ControlFlow::Continue(0))
    }

    /// Gives up on some of a stage's shards. Later stages still make all that does not need those, so
    /// that the job fails with only the chunks that do, and a resubmit reuses the rest.
    async fn salvage(
        &mut self,
        id: StageId,
        error: Error,
        finished: BTreeMap<u32, Finished>,
        unfinished: Unfinished,
    ) -> ControlFlow<Ending, u32> {
        let (job, index) = (&self.job.submission, id.index as usize);
        let (stage, cause) =
            (&job.program.stages[index], self.failure.get_or_insert(error.clone()).clone());
        if id.index == self.last_stage() {
            let bricks = unfinished.bricks(job.layout_of(index), &stage.output);
            return ControlFlow::Break(self.fail(cause, Some(bricks)).await);
        }
        if finished.is_empty() || stage.formula().is_none() || !may_be_loss(&error) {
            return ControlFlow::Break(self.fail(cause, None).await);
        }
        self.arrays.add_stage(job, id, finished);
        ControlFlow::Continue(id.index + 1)
    }

    /// Nobody repairs an earlier stage's output, so the job may have to compute that again. It says
    /// whether that could help, and if so forgets those stages. It does the first time that a stage is
    /// stuck, and whenever it has lost a node that holds one. Nothing helps if a source is lost.
    async fn prepare_to_start_over(&mut self, stuck: u32) -> bool {
        let has_lost_work = self.arrays.has_stage_on(|node| self.participants.is_absent(node));
        let may_help = has_lost_work || !self.stuck_stages.contains(&stuck);
        if !may_help || self.stuck_stages.len() >= MOST_STARTS_OVER {
            return false;
        }
        self.stuck_stages.push(stuck);
        match Arrays::of_sources(self.catalog(), &self.job.submission, None).await {
            Ok(sources) if !sources.has_shard_only_on(|node| !self.catalog().hears(node)) => {
                self.arrays = sources;
                true
            }
            _ => false,
        }
    }

    /// Passes the job to any other live node, which starts again from the first stage.
    async fn resign(&self) -> Ending {
        let Self { local, job, .. } = self;
        tracing::warn!(job = %job.id, "replicas cannot be reached from here; passing the job on");
        loop {
            let members = local.catalog.members();
            let others = members.iter().filter(|member| member.alive && member.peer != *local.me());
            if let Some(successor) = others.min_by_key(|_| local.platform.host.random())
                && local.catalog.hand_over(job.id, job.fence, successor.peer.id).await.is_ok()
            {
                return Ending::TakenOver;
            }
            sleep(timeouts::JOB_POLL).await;
        }
    }

    /// Fails the job with these bricks of its output unfinished, or else all of them.
    async fn fail(&self, error: Error, bricks: Option<Vec<BrickId>>) -> Ending {
        let error = if self.initial.uploaded.is_some() { lost_part(error) } else { error };
        let job = &self.job.submission;
        let unfinished = match bricks {
            Some(bricks) => chunks_of(job, bricks),
            None => vec![job.program.output.chunks_of(&job.program.output.region)],
        };
        let stats = self.costs.of_failure(job, &unfinished);
        match self.finish(Outcome::Fail { error, unfinished }, stats).await {
            Verdict::Ended(job) => Ending::Ended(job),
            Verdict::Stale(_) | Verdict::Fenced => Ending::TakenOver,
        }
    }

    /// Only the catalog can say whether a job has ended, so this asks until it answers.
    async fn finish(&self, outcome: Outcome, stats: Stats) -> Verdict {
        let Job { id, fence, .. } = self.job;
        loop {
            match self.catalog().finish(id, fence, outcome.clone(), stats.clone()).await {
                Ok(verdict) => return verdict,
                Err(error) => tracing::warn!(job = %id, "cannot end the job yet: {error}"),
            }
            sleep(timeouts::JOB_POLL).await;
        }
    }

    /// Tells the workers and the clients that the job has ended. A worker that is not told drops the
    /// job when its lease ends, which is soon enough after a quick commit.
    pub fn announce_end(self, job: Box<Job>) {
        let has_leftovers = self.costs.account.count(Counter::Substitutes) > 0;
        let was_quick = self.costs.located.elapsed() < timeouts::JOB_POLL;
        if !was_quick || has_leftovers || !matches!(job.state, JobState::Committed(_)) {
            FanOut::new(self.local).release(&self.participants.assigned(), job.id, has_leftovers);
        }
        self.observers.set_ended(job);
    }
}

/// Whether a stage may have failed for want of some cells, and not for its request or for room.
fn may_be_loss(error: &Error) -> bool {
    error.is_retryable() && error.kind != ErrorKind::Full
}

/// What the catalog must be told of a stage, if its replicas disagreed.
fn dispute_of(run: RunId, policy: &Policy, outcome: &StageOutcome) -> Option<Dispute> {
    let outvoted = outcome.outvoted.clone();
    let what = "replicas made different bricks".into();
    match &outcome.result {
        Err(Halt::Tied(what)) => Some(policy.tie(run, outvoted, what.clone())),
        _ if outvoted.is_empty() => None,
        _ if outcome.has_dissent_over_totals && !policy.is_thorough => {
            Some(policy.tie(run, outvoted, what))
        }
        _ => Some(policy.dispute(run, outvoted, what)),
    }
}

/// The error for an upload's client. Whatever befell a part, the client still has it.
pub(crate) fn lost_part(cause: Error) -> Error {
    match cause.kind {
        ErrorKind::Full => cause,
        _ => error!(Unavailable, "part of the upload could not be kept ({cause}); send it again"),
    }
}
