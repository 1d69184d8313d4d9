//! Running one job's stages in turn, and committing the last.

use std::{collections::BTreeMap, ops::ControlFlow};

use halocline_catalog::{
    Catalog, Dispute, FinishedShard, Job, JobState, Located, Outcome, Precedent, Setback, Stats,
    Verdict,
};
use halocline_core::{
    BrickId, Counter, Digest, Error, ErrorKind, NodeId, Result, StageId, Stripe, error,
};
use halocline_platform::{Account, Priority, Share};
use halocline_store::Manifest;
use tokio::time::{Instant, sleep};

use super::{
    FanOut,
    arrays::{Arrays, StageSetup, rehome},
    attempts::AttemptBudget,
    costs::{Costs, chunks_of},
    losses::Losses,
    observers::Observers,
    precedent::{self, Earlier},
    protection::{Choice, Feed, Survey},
    resume::resume,
    roll::Roll,
    shards,
    stage::{StageDriver, StageOutcome},
    stripes,
    tally::{Finished, Halt, Patience, Prospect, Stuck},
    turns::Turn,
};
use crate::{
    local::{LocalNode, insist, user_number},
    timeouts,
    wire::{Policy, Progress, RunId},
};

/// What a job spends of its [budget](halocline_catalog::Attempts) for that.
const ONE_LOST_COORDINATOR: u32 = 3;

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

/// How a stuck job is tried again.
enum Remedy {
    /// By running the same stage, whose workers keep what they have done.
    Repeat,
    /// From its first stage, with these sources.
    StartOver(Arrays),
    /// Under another coordinator.
    Resign,
}

/// Drives one job under one fence.
pub struct JobDriver {
    local: LocalNode,
    job: Job,
    initial: InitialState,
    arrays: Arrays,
    roll: Roll,
    budget: AttemptBudget,
    observers: Observers,
    costs: Costs,
    turn: Option<Turn>,
    /// The furthest stage from which the job has gone back to its first.
    started_over_from: u32,
    /// Why an earlier stage lacks some shards. The job goes on only to finish what does not need them.
    failure: Option<Error>,
    /// The stripes that were planned for the output. None until its stage has first been tried.
    stripes: Option<Vec<Stripe>>,
    /// The output's protection, which is chosen when its stage is first tried.
    choice: Option<Choice>,
    survey: Survey,
    /// Where earlier work is. The job adds its own, for any later job to find.
    precedent: Precedent,
}

impl JobDriver {
    pub fn new(local: LocalNode, job: Job, initial: InitialState, observers: Observers) -> Self {
        let user = user_number(&job.submission.user);
        let share = Share { user, job: job.id.0, priority: Priority::LargeAwaited };
        Self {
            roll: Roll::new(job.fence),
            budget: AttemptBudget::new(local.catalog.clone(), &job),
            local,
            job,
            initial,
            arrays: Arrays::default(),
            observers,
            costs: Costs::new(Account::new(share)),
            turn: None,
            started_over_from: 0,
            failure: None,
            stripes: None,
            choice: None,
            survey: Survey::default(),
            precedent: Precedent::default(),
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

    /// Shows the job's position in the queue until it may start. The driver then keeps the turn.
    pub async fn wait_for(&mut self, mut turn: Turn) {
        let since = Instant::now();
        loop {
            let position = *turn.position.borrow_and_update();
            self.observers.set_progress(Progress { position, ..Progress::default() });
            if position == 0 {
                break;
            }
            tokio::select! {
                biased;
                _ = turn.position.changed() => {}
                // There is no stage to look into yet.
                Some(_) = self.observers.next_look() => {}
            }
        }
        // The source may have moved meanwhile.
        self.initial.first_source.take_if(|_| since.elapsed() > timeouts::CALL_SILENCE);
        self.costs.queued = since.elapsed();
        self.job.precedent = turn.twin().map(|(twin, _)| twin).or(self.job.precedent);
        self.turn = Some(turn);
    }

    pub async fn run(&mut self) -> Ending {
        let first_source = self.initial.first_source.take();
        match Arrays::of_sources(self.catalog(), &self.job.submission, first_source).await {
            Ok(arrays) => self.arrays = arrays,
            Err(error) => return self.fail(error, None).await,
        }
        if let Some(job) = self.job.precedent {
            self.precedent = insist(|| self.catalog().precedent(job)).await.unwrap_or_default();
        }
        self.costs.located = Instant::now();
        let mut index = 0;
        if self.job.fence > 1 && self.last_stage() > 0 && self.initial.uploaded.is_none() {
            let last = self.last_stage();
            index = resume(&self.local, &self.job, last, &mut self.arrays).await;
        }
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
        let mut setup = match setup {
            Ok(setup) => setup,
            Err(error) => return ControlFlow::Break(self.fail(error, None).await),
        };
        setup.spec.age = self.turn.as_ref().and_then(Turn::twin).unwrap_or_default().1;
        if self.job.fence > 1 || self.costs.located.elapsed() > timeouts::QUICK_STAGES {
            setup.spec.finished = self.arrays.stages_before(index);
        }
        // Work that may have killed its nodes must not go on to others. Only the budget can tell a
        // new coordinator of that, and it fills again.
        if self.job.fence <= 2 && self.job.attempts.spent.max(self.budget.spent()) <= 1 {
            let has_gone = |node| !self.catalog().hears(node) && !self.roll.has_reported(node);
            rehome(&mut setup.spec, self.catalog(), has_gone);
        }
        let (policy, may_rehome) = (setup.spec.policy.clone(), setup.spec.only_moves_cells());
        let outcome = self.drive(run, setup).await;
        if let Some(dispute) = dispute_of(run, &policy, &outcome) {
            self.report(dispute).await?;
        }
        match outcome.result {
            Ok(shards) if index < self.last_stage() => {
                self.roll.forget_unless(|_| false);
                self.arrays.add_stage(&self.job.submission, stage, shards);
                ControlFlow::Continue(index + 1)
            }
            Ok(shards) => match self.failure.clone() {
                None => self.commit(run, &shards).await.map_continue(|()| index),
                // No balance was drawn of the stage that lacks shards.
                Some(error) => ControlFlow::Break(self.fail(error, None).await),
            },
            Err(Halt::Stuck(stuck)) => self.retry(stage, *stuck, may_rehome).await,
            Err(Halt::Tied(_)) => {
                unreachable!("the catalog ends the attempt in which there is a tie")
            }
        }
    }

    /// How keepers are to be fed, if the output is to be striped. Only a job's very first try at it
    /// is, since its workers keep the stripes that they were first told of.
    fn wants_stripes(&self) -> Option<Feed> {
        let is_first = self.stripes.is_none() && self.failure.is_none();
        self.choice.as_ref()?.feed().filter(|_| is_first && self.may_have_stripes())
    }

    /// A job that keeps losing its coordinators, and makes no progress, is in such trouble that
    /// stripes would only dissolve.
    fn may_have_stripes(&self) -> bool {
        let Job { fence, attempts, scrutiny, .. } = &self.job;
        scrutiny.attempt == 0 && (*fence <= 2 || attempts.spent <= ONE_LOST_COORDINATOR)
    }

    /// Whether a try that makes only copies is to ask an earlier job's keepers for their votes.
    /// After a dispute their rows may be of no use.
    fn wants_remnants(&self) -> bool {
        self.job.precedent.is_some() && (self.job.scrutiny.attempt, &self.failure) == (0, &None)
    }

    /// Has a later coordinator go on with the stripes that the workers are making, if they have begun.
    async fn resume_stripes(&mut self, run: RunId, setup: &mut StageSetup) {
        let is_same_run = self.job.fence > 1 && run.variant == 0 && self.may_have_stripes();
        if !is_same_run || !self.job.submission.may_be_striped() {
            return;
        }
        let own = insist(|| self.catalog().precedent(self.job.id)).await.unwrap_or_default();
        let precedents = [&own, &self.precedent];
        if let Some(plans) =
            stripes::resumed(&self.local, &setup.spec, &self.arrays, run.stage.index, precedents)
        {
            (setup.spec.stripes, self.stripes) = (plans, Some(own.stripes));
            precedent::enlist_holders(&self.local, setup, &self.arrays);
            self.choice =
                Some(Choice::Parity("the job's first coordinator chose it".into(), Feed::Holders));
        }
    }

    async fn drive(&mut self, run: RunId, mut setup: StageSetup) -> StageOutcome {
        if run.stage.index == self.last_stage() && self.choice.is_none() {
            self.resume_stripes(run, &mut setup).await;
        }
        if run.stage.index == self.last_stage() && self.choice.is_none() {
            let Self { local, job, precedent, arrays, survey, .. } = &*self;
            let choice = Choice::of(local, &job.submission, precedent, &setup.spec, arrays, survey);
            self.choice = Some(choice.await);
        }
        let stage = (&self.job.submission, run.stage.index);
        let (local, precedent) = (self.local.clone(), self.precedent.clone());
        let earlier = Earlier::of(&local, &precedent, stage, &setup.spec);
        earlier.iter().for_each(|it| it.recall_workers(&mut setup, &self.arrays));
        let is_last = run.stage.index == self.last_stage();
        if let Some(feed) = self.wants_stripes().filter(|_| is_last) {
            setup.spec.stripes =
                stripes::of_stage(&self.local, &setup, &self.arrays, earlier.as_ref(), feed);
            self.stripes = Some(setup.spec.stripes.iter().map(|it| it.stripe.clone()).collect());
            precedent::enlist_holders(&self.local, &mut setup, &self.arrays);
            // A job that is cancelled has no chance to say so later.
            precedent::note_stripes(&mut self.precedent, run.stage.index, &setup.spec);
            tokio::spawn(self.set_precedent(self.precedent.clone()));
        } else if is_last
            && setup.spec.stripes.is_empty()
            && self.wants_remnants()
            && let (Some(earlier), Some(choice)) = (&earlier, &self.choice)
        {
            setup.spec.stripes =
                stripes::remnants(&self.local, &setup.spec, &self.arrays, earlier, choice);
            precedent::enlist_holders(&self.local, &mut setup, &self.arrays);
        }
        let (copies, uploaded) = (self.catalog().copies(), self.initial.uploaded.as_ref());
        let plans = shards::plan(&setup, &self.arrays, copies, uploaded, earlier.as_ref());
        let for_retries =
            if self.failure.is_some() { timeouts::SALVAGE_STUCK } else { timeouts::STAGE_STUCK };
        // The work may only be long, so this doubles with each attempt that has been spent.
        let for_silence = timeouts::STAGE_STUCK * 2u32.saturating_pow(self.budget.spent());
        let patience =
            Patience { for_retries, for_silence, has_had_setback: self.budget.spent() > 0 };
        let may_resign = self.failure.is_none() && self.successors().next().is_some();
        let link_rate = self.survey.link_rate();
        let Self { local, job, arrays, roll, budget, observers, costs, .. } = self;
        let driver =
            StageDriver { local, job, arrays, budget, observers, costs, may_resign, link_rate };
        driver.run(run, setup, plans, roll, patience).await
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

    /// Asks the catalog to commit. It continues if the verdict is [`Verdict::Stale`]: the stage is
    /// then run again, and the nodes that have not restarted answer at once.
    async fn commit(
        &mut self,
        run: RunId,
        shards: &BTreeMap<u32, Finished>,
    ) -> ControlFlow<Ending> {
        let record = |shard: &Finished| FinishedShard {
            manifest: shard.sealed.manifest,
            stored_bytes: shard.sealed.stored_bytes,
            shared_bytes: shard.sealed.shared_bytes,
            receipts: shard.storers.iter().map(|storer| storer.receipt).collect(),
        };
        let is_whole = |stripe: &&Stripe| stripe.shards().all(|index| shards.contains_key(&index));
        let stripes = Vec::from_iter(self.stripes.iter().flatten().filter(is_whole).cloned());
        let striped = stripes.iter().map(|stripe| stripe.members.len()).sum();
        let all = shards.keys().filter(|&&index| !Stripe::is_parity(index)).count();
        let outcome = Outcome::Commit {
            shards: shards.iter().map(|(&index, shard)| (index, record(shard))).collect(),
            stripes,
            unable: shards.values().flat_map(|shard| &shard.unable).copied().collect(),
        };
        let mut stats = self.costs.of_commit(&self.job.submission, run, self.local.workers()).await;
        stats.protection = self.choice.as_ref().map(|choice| choice.outcome(striped, all));
        self.local.platform.host.reached("job.before_commit");
        let verdict = self.finish(outcome, stats).await;
        self.local.platform.host.reached("job.after_commit");
        match verdict {
            Verdict::Ended(job) => ControlFlow::Break(Ending::Ended(job)),
            Verdict::Fenced => ControlFlow::Break(Ending::TakenOver),
            Verdict::Stale(nodes) => {
                for storer in shards.values().flat_map(|shard| &shard.storers) {
                    if nodes.contains(&storer.peer.id) {
                        self.roll.note_refused(storer.receipt);
                    }
                }
                tracing::info!(job = %self.job.id, ?nodes, "the catalog refused a commit");
                let is_free = nodes.is_empty() && self.budget.excuse_refusal();
                if !is_free && !self.budget.spend(Setback::Stuck).await {
                    let error = error!(Unavailable, "nodes keep failing just before the commit");
                    return ControlFlow::Break(self.fail(error, None).await);
                }
                sleep(timeouts::JOB_POLL / 2).await;
                drop(self.catalog().fresh_members().await);
                ControlFlow::Continue(())
            }
        }
    }

    /// Gives a stuck stage another attempt, if one may help and the job can afford it. It continues
    /// with the stage to run next.
    async fn retry(
        &mut self,
        stage: StageId,
        stuck: Stuck,
        may_rehome: bool,
    ) -> ControlFlow<Ending, u32> {
        let remedy = self.remedy(stage.index, &stuck).await;
        // A successor would take the nodes that stopped at this work for ones that had gone before it.
        let hides_deaths = may_rehome
            && matches!(remedy, Some(Remedy::Resign))
            && self.roll.stopped_at_work(|node| self.catalog().hears(node))
                >= self.catalog().copies() as usize;
        let is_deadly = stuck.prospect == Prospect::Deadly || hides_deaths;
        let setback = if is_deadly { Setback::Deaths } else { Setback::Stuck };
        let remedy = match remedy {
            Some(remedy) if self.budget.spend(setback).await => remedy,
            _ => return self.salvage(stage, stuck).await,
        };
        let (job, spent) = (self.job.id, self.budget.spent());
        tracing::warn!(%job, spent, "trying the job again: {}", stuck.error);
        match remedy {
            Remedy::Repeat => ControlFlow::Continue(stage.index),
            Remedy::StartOver(sources) => {
                self.arrays = sources;
                self.started_over_from = self.started_over_from.max(stage.index);
                ControlFlow::Continue(0)
            }
            Remedy::Resign => ControlFlow::Break(self.resign().await),
        }
    }

    async fn remedy(
        &mut self,
        stage: u32,
        Stuck { error, prospect, .. }: &Stuck,
    ) -> Option<Remedy> {
        if self.failure.is_some() || !error.is_retryable() || *prospect == Prospect::Hung {
            return None;
        }
        if *prospect == Prospect::Deadly {
            return Some(Remedy::Repeat);
        }
        // The leader cannot confirm its own losses, and nodes may be slow to rejoin a new one.
        let is_sure = !self.catalog().leads() && self.catalog().steady_for() >= timeouts::REJOIN;
        if matches!(prospect, Prospect::PartLost | Prospect::Fatal) && is_sure {
            return None;
        }
        let may_resign = self.successors().next().is_some();
        if *prospect == Prospect::Fatal {
            // A successor goes on with the same stripes.
            return Some(if may_resign { Remedy::Resign } else { Remedy::Repeat });
        }
        if *prospect == Prospect::InputLost {
            return if self.catalog().leads() && may_resign {
                Some(Remedy::Resign)
            } else if self.catalog().steady_for() < timeouts::REJOIN {
                Some(Remedy::Repeat)
            } else {
                self.start_over().await
            };
        }
        let has_found_losses = self.roll.probe_silent(&self.local).await;
        if self.roll.has_unconfirmed_silence(self.catalog().leads()) && may_resign {
            return Some(Remedy::Resign);
        }
        if has_found_losses || *prospect == Prospect::Busy {
            return Some(Remedy::Repeat);
        }
        if !may_be_loss(error) {
            return None;
        }
        // A replica that has restarted takes no assignment until the catalog has let it rejoin.
        if *prospect == Prospect::Mending || self.catalog().steady_for() < timeouts::REJOIN {
            return Some(Remedy::Repeat);
        }
        // Nobody repairs an earlier stage's output, so the job may have to compute that again.
        let has_lost_work = self.arrays.has_stage_on(|node| !self.roll.verdict(node).answers());
        if !has_lost_work && stage <= self.started_over_from {
            return None;
        }
        self.start_over().await
    }

    /// None if some of the job's sources is lost, wherever they are now.
    async fn start_over(&self) -> Option<Remedy> {
        let sources = Arrays::of_sources(self.catalog(), &self.job.submission, None).await.ok()?;
        let losses = Losses::among(&self.local, &sources, &sources.names()).await;
        losses.shards.is_empty().then_some(Remedy::StartOver(sources))
    }

    /// Gives up on some of a stage's shards. Later stages still make all that does not need those, so
    /// that the job fails with only the chunks that do, and a resubmit reuses the rest.
    async fn salvage(&mut self, id: StageId, stuck: Stuck) -> ControlFlow<Ending, u32> {
        let (job, index) = (&self.job.submission, id.index as usize);
        let (stage, cause) =
            (&job.program.stages[index], self.failure.get_or_insert(stuck.error.clone()).clone());
        if id.index == self.last_stage() {
            let bricks = stuck.bricks(job.layout_of(index), &stage.output);
            return ControlFlow::Break(self.fail(cause, Some(bricks)).await);
        }
        if stuck.finished.is_empty() || stage.formula().is_none() || !may_be_loss(&stuck.error) {
            return ControlFlow::Break(self.fail(cause, None).await);
        }
        self.arrays.add_stage(job, id, stuck.finished);
        ControlFlow::Continue(id.index + 1)
    }

    fn successors(&self) -> impl Iterator<Item = NodeId> + use<> {
        let members = self.catalog().members();
        let others = members.iter().filter(|it| it.alive && it.peer != *self.local.me());
        Vec::from_iter(others.map(|it| it.peer.id)).into_iter()
    }

    /// Passes the job to any other live node.
    async fn resign(&self) -> Ending {
        let Self { local, job, .. } = self;
        tracing::warn!(job = %job.id, "replicas cannot be reached from here; passing the job on");
        loop {
            if let Some(successor) = self.successors().min_by_key(|_| local.platform.host.random())
                && local.catalog.hand_over(job.id, job.fence, successor).await.is_ok()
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
        let mut precedent = self.precedent.clone();
        if job.precedent_key.is_some()
            && precedent::note_work(&mut precedent, job, &self.costs.reports)
        {
            drop(insist(|| self.set_precedent(precedent.clone())).await);
        }
        match self.finish(Outcome::Fail { error, unfinished }, stats).await {
            Verdict::Ended(job) => Ending::Ended(job),
            Verdict::Stale(_) | Verdict::Fenced => Ending::TakenOver,
        }
    }

    /// Tells the catalog where the job's work is.
    fn set_precedent(&self, precedent: Precedent) -> impl Future<Output = Result<()>> + use<> {
        let Job { id, fence, .. } = self.job;
        let (catalog, source) = (self.catalog().clone(), self.job.submission.placed_with());
        async move { catalog.set_precedent(id, fence, Precedent { source, ..precedent }).await }
    }

    /// Only the catalog can say whether a job has ended, so this asks until it answers.
    /// A commit that it finds malformed fails the job.
    async fn finish(&self, mut outcome: Outcome, stats: Stats) -> Verdict {
        let Job { id, fence, .. } = self.job;
        loop {
            match self.catalog().finish(id, fence, outcome.clone(), stats.clone()).await {
                Ok(verdict) => return verdict,
                Err(error) if error.kind == ErrorKind::Invalid => {
                    let output = &self.job.submission.program.output;
                    let unfinished = vec![output.chunks_of(&output.region)];
                    outcome = Outcome::Fail { error, unfinished };
                }
                Err(error) => tracing::warn!(job = %id, "cannot end the job yet: {error}"),
            }
            sleep(timeouts::JOB_POLL).await;
        }
    }

    /// Tells the workers and the clients that the job has ended. A worker that is not told drops the
    /// job when its lease ends, which is soon enough after a quick commit.
    pub fn announce_end(self, job: Box<Job>) {
        let has_leftovers = self.costs.account.count(Counter::Substitutes) > 0;
        let is_heavy = self.turn.is_some_and(|turn| turn.is_heavy);
        let was_quick = self.costs.located.elapsed() < timeouts::JOB_POLL && !is_heavy;
        if !was_quick || has_leftovers || !matches!(job.state, JobState::Committed(_)) {
            FanOut::new(self.local).release(&self.roll.peers(), job.id, has_leftovers);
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
