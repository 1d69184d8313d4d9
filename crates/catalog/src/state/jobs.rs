//! A job's life: submitted, handed from one coordinator to another, and ended.

use std::{collections::BTreeSet, sync::Arc};

use halocline_core::{
    Action, Digest, Error, JobId, NodeId, Op, Operator, Result, Stage, check_name, ensure,
    is_unnamed,
};
use serde::{Deserialize, Serialize};

use super::{
    State,
    room::{Parts, Reservation},
};
use crate::{
    Directives, Disks, Input, Job, JobState, LabelsRef, Stats, Submission, User,
    timeouts::{self, ms},
};

const MOST_RUNNING: usize = halocline_core::limits::RUNNING_JOBS;
/// How many of the newest jobs are searched for a quick one, at every heartbeat.
const NEWEST_SEARCHED: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Running {
    pub since_ms: u64,
    #[serde(rename = "holder")]
    driver: Option<Driver>,
    pub reservation: Reservation,
    #[serde(default)]
    pub parts: Parts,
}

/// A job's coordinator, in the incarnation in which it got the job. It is stored as a pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(NodeId, u64)", into = "(NodeId, u64)")]
pub(super) struct Driver {
    pub node: NodeId,
    pub incarnation: u64,
}

impl From<(NodeId, u64)> for Driver {
    fn from((node, incarnation): (NodeId, u64)) -> Self {
        Self { node, incarnation }
    }
}

impl From<Driver> for (NodeId, u64) {
    fn from(driver: Driver) -> Self {
        (driver.node, driver.incarnation)
    }
}

/// What an ended job left that another could reuse.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Work {
    pub since_ms: u64,
    pub stages: u32,
    pub purpose: Purpose,
    pub reservation: Reservation,
}

/// Why work is kept, which decides for how long.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Purpose {
    /// The job did not commit.
    Resubmit,
    /// A user may soon try the same first steps with other last ones.
    Variant,
    /// The job is likely to be run again on tomorrow's version of its source.
    Nightly,
    /// Its output has no name.
    Unnamed,
}

impl Submission {
    pub(super) fn is_upload(&self) -> bool {
        self.program.stages.first().is_some_and(|stage| stage.op == Op::Upload)
    }

    /// The pieces that the catalog must keep while it runs: its labels, its lists, and an import's plan.
    pub(super) fn pieces(&self) -> LabelsRef {
        let mut held = self.labels.clone();
        held.pieces.extend(&self.lists);
        if let Some(Op::Import { plan }) = self.program.stages.first().map(|stage| &stage.op) {
            held.pieces.extend(plan);
        }
        held
    }

    /// Whether it sums bricks that it does not write. Those totals are then stored on nodes that
    /// may keep none of its output.
    fn has_totals_apart(&self) -> bool {
        self.program.stages.last().and_then(Stage::formula).is_some_and(|formula| {
            let [read, made] =
                [&formula.extent(), &formula.root().wanted].map(|it| self.layout.positions(it));
            let totals = |it: &Operator| {
                it.action.course().is_some() || matches!(it.action, Action::Reduce(_))
            };
            formula.operators.iter().any(totals) && read != made
        })
    }

    pub(super) fn request(&self) -> Digest {
        request(&self.user, &self.request_id)
    }
}

pub(super) fn request(user: &str, request_id: &str) -> Digest {
    Digest::of_value(&(user, request_id))
}

impl State {
    /// How a request was first answered, if it has been.
    pub(super) fn outcome(&self, request: Digest) -> Option<Result<Arc<Job>>> {
        let job = self.submissions.get(&request).map(|id| Ok(self.jobs[id].clone()));
        job.or_else(|| self.refusals.get(request).cloned().map(Err))
    }

    pub(super) fn refuse(
        &mut self,
        user: &str,
        request_id: &str,
        error: Error,
    ) -> Result<Arc<Job>> {
        let request = request(user, request_id);
        self.outcome(request).unwrap_or_else(|| {
            self.refusals.insert(request, error.clone());
            Err(error)
        })
    }

    pub(super) fn submit(
        &mut self,
        submission: Submission,
        coordinator: Driver,
        disks: Option<Disks>,
        wall_ms: u64,
    ) -> Result<Arc<Job>> {
        if let Some(first) = self.outcome(submission.request()) {
            return first;
        }
        self.admit(&submission, coordinator.node)?;
        let reservation = self.reserve(&submission, disks)?;
        self.last_job += 1;
        let id = JobId(self.last_job);
        let driver = (!submission.is_upload()).then_some(coordinator);
        self.labels.hold(&submission.pieces());
        self.submissions.insert(submission.request(), id);
        let (since_ms, parts) = (self.clock_ms, Parts::default());
        self.running.insert(id, Running { since_ms, driver, reservation, parts });
        let job = Arc::new(Job {
            id,
            precedent: self.precedent_for(&submission),
            submission,
            submitted_ms: wall_ms,
            ended_ms: None,
            coordinator: driver.map(|driver| self.peer(driver.node)),
            fence: 1,
            scrutiny: self.scrutiny(),
            attempts: Default::default(),
            is_waiting: false,
            state: JobState::Running,
            stats: Stats::default(),
        });
        let replaced = self.jobs.insert(id, job.clone());
        assert!(replaced.is_none(), "job id {id} was used twice");
        Ok(job)
    }

    fn admit(&self, submission: &Submission, node: NodeId) -> Result<()> {
        check_name(&submission.output)?;
        ensure!(!submission.request_id.is_empty(), Invalid, "a job needs a request id");
        ensure!(!submission.program.stages.is_empty(), Internal, "a job needs a stage");
        self.check_owner(&submission.by(), &submission.output)?;
        self.check_revival(submission)?;
        self.check_overwrite(submission)?;
        self.check_ttl(&submission.by(), submission.ttl, self.is_computed(submission))?;
        self.check_spread(submission)?;
        self.check_variable_lasts(submission)?;
        self.check_active(node)?;
        ensure!(
            self.running.len() < MOST_RUNNING,
            Unavailable,
            "{MOST_RUNNING} jobs are running; wait for some to end, or cancel them"
        );
        for (name, number, cells) in submission.input.versions() {
            let source = self.open(name, Some(number))?;
            ensure!(source.cells == cells, Invalid, "those are not the cells of {name}@{number}");
        }
        self.labels.check(&submission.pieces())
    }

    fn check_active(&self, node: NodeId) -> Result<()> {
        let active = self.incarnation(node).is_some();
        ensure!(active, Unavailable, "node {node} is rejoining the cluster; try again");
        Ok(())
    }

    pub(super) fn assign(&mut self, id: JobId, fence: u64, node: NodeId) -> Result<Arc<Job>> {
        if self.job(id)?.fence == fence && self.running.contains_key(&id) {
            self.check_active(node)?;
            let driver = self.incarnation(node).map(|incarnation| Driver { node, incarnation });
            self.running.entry(id).and_modify(|running| running.driver = driver);
            let coordinator = Some(self.peer(node));
            let job = self.job_mut(id);
            (job.coordinator, job.fence) = (coordinator, fence + 1);
        }
        self.job(id).cloned()
    }

    /// Takes an upload from its coordinator, which then cannot commit it.
    pub(super) fn reopen(&mut self, id: JobId, fence: u64) {
        if let Some(running) = self.running.get_mut(&id)
            && self.jobs[&id].fence == fence
            && self.jobs[&id].submission.is_upload()
        {
            running.driver = None;
            let job = self.job_mut(id);
            (job.coordinator, job.fence) = (None, fence + 1);
        }
    }

    /// The uploads whose coordinator has restarted or been retired.
    pub(super) fn orphaned_uploads(&self) -> impl Iterator<Item = &Arc<Job>> {
        let has_gone = |it: Driver| self.incarnation(it.node) != Some(it.incarnation);
        let orphans = self.running.iter().filter(move |(_, it)| it.driver.is_some_and(has_gone));
        orphans.map(|(id, _)| &self.jobs[id]).filter(|job| job.submission.is_upload())
    }

    /// A job's record, if this user may cancel it.
    pub(super) fn cancellable(&self, id: JobId, user: &User) -> Result<&Arc<Job>> {
        let job = self.job(id)?;
        if self.owner(&job.submission.output) != Some(&user.name) {
            job.check_user(user)?;
        }
        Ok(job)
    }

    pub(super) fn cancel(&mut self, id: JobId, user: &User, wall_ms: u64) -> Result<Arc<Job>> {
        self.cancellable(id, user)?;
        if self.running.contains_key(&id) {
            self.end(id, JobState::Cancelled, wall_ms);
        }
        self.job(id).cloned()
    }

    /// Fails a job without a report from its coordinator. None of its chunks counts as finished.
    pub(super) fn fail(&mut self, id: JobId, error: Error, wall_ms: u64) {
        let output = &self.jobs[&id].submission.program.output;
        let unfinished = vec![output.chunks_of(&output.region)];
        self.end(id, JobState::Failed { error, unfinished }, wall_ms);
    }

    pub(super) fn end(&mut self, id: JobId, state: JobState, wall_ms: u64) {
        let Running { reservation, .. } = self.running.remove(&id).expect("a job ends once");
        let committed = matches!(state, JobState::Committed(_));
        let job = self.job_mut(id);
        (job.state, job.ended_ms) = (state, Some(wall_ms));
        if let Input::Fresh(placement) | Input::Edit { placement, .. } = &mut job.submission.input {
            let placement = std::mem::take(placement);
            self.note_try(id, placement);
        }

        let job = self.jobs[&id].clone();
        let stages = job.submission.program.stages.len() as u32 - u32::from(committed);
        // An upload's cells come from its client, so no other job could find them.
        if (stages > 0 || job.submission.has_totals_apart()) && !job.submission.is_upload() {
            let purpose = match &job.submission.input {
                _ if is_unnamed(&job.submission.output) => Purpose::Unnamed,
                _ if !committed => Purpose::Resubmit,
                input if stages == 0 || input.reads_edited_version() => Purpose::Nightly,
                _ => Purpose::Variant,
            };
            self.reusable
                .insert(id, Work { since_ms: self.clock_ms, stages, purpose, reservation });
        }
        if !committed {
            self.note_abandoned_work(id);
        }
        self.labels.release(&job.submission.pieces(), self.clock_ms);
        for cells in BTreeSet::from_iter(job.submission.input.versions().map(|(.., cells)| cells)) {
            self.discard_if_unused(cells);
        }
        // Raising this clock makes every node look for work to delete. Most jobs commit all that
        // they wrote, and so leave the clock alone.
        let is_plain = stages == 0 && job.fence == 1;
        if !is_plain {
            self.holdings_clock += 1;
        }
        self.file(id);
        self.trim_kept_work(&job);
    }

    pub(super) fn job_mut(&mut self, id: JobId) -> &mut Job {
        Arc::make_mut(self.jobs.get_mut(&id).expect("the job is on record"))
    }

    pub fn job(&self, id: JobId) -> Result<&Arc<Job>> {
        ensure!((1..=self.last_job).contains(&id.0), NotFound, "there is no job {id}");
        ensure!(
            self.jobs.contains_key(&id) || !self.is_lost_job(id),
            Gone,
            "any record of job {id} was lost when the catalog was recovered; submit it again"
        );
        self.jobs.get(&id).ok_or_else(|| {
            halocline_core::error!(Gone, "job {id} ended long ago, and its record has been dropped")
        })
    }

    /// Newest first.
    pub fn jobs(&self) -> impl Iterator<Item = &Arc<Job>> {
        self.jobs.values().rev()
    }

    /// Whether a quick job has lately begun and ended beside one that is still running.
    pub fn has_quick_jobs(&self, wall_ms: u64) -> bool {
        let Some(oldest) = self.running.keys().next() else { return false };
        let was_quick = |job: &Arc<Job>| {
            job.ended_ms.is_some_and(|ended_ms| {
                ended_ms < job.submitted_ms + ms(timeouts::QUICK_JOB)
                    && wall_ms < ended_ms + ms(timeouts::QUICK_JOBS_EXPECTED)
            })
        };
        self.jobs().take(NEWEST_SEARCHED).take_while(|job| job.id > *oldest).any(was_quick)
    }

    pub fn running_count(&self) -> usize {
        self.running.len()
    }

    /// Each running job other than an upload, with its coordinator. The coordinator is `None` if it
    /// has restarted or been retired since it got the job.
    pub fn coordinated(&self) -> impl Iterator<Item = (&Job, Option<NodeId>)> {
        let jobs = self.running.iter().map(|(id, running)| {
            let driver =
                running.driver.filter(|it| self.incarnation(it.node) == Some(it.incarnation));
            (self.jobs[id].as_ref(), driver.map(|driver| driver.node))
        });
        jobs.filter(|(job, _)| !job.submission.is_upload())
    }

    /// None for a node that must register again.
    pub fn directives(&self, node: NodeId) -> Option<Directives> {
        let incarnation = self.incarnation(node)?;
        let driver = Some(Driver { node, incarnation });
        let held = self.running.iter().filter(|(_, job)| job.driver == driver);
        let jobs = held.map(|(id, _)| (*id, self.jobs[id].fence)).collect();
        let (owes_inventory, doubted_until) = (self.owes_inventory(node), self.doubted_until(node));
        let (holdings_clock, node) = (self.holdings_clock, &self.nodes[&node]);
        let (sets_clock, discards) = (node.sets_clock, node.discards.count);
        Some(Directives {
            incarnation,
            jobs,
            holdings_clock,
            discards,
            sets_clock,
            owes_inventory,
            doubted_until,
        })
    }
}
