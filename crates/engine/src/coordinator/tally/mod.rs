//! The bookkeeping of one attempt at a stage. It does no I/O, and is given the time.
//!
//! A shard needs *votes*, which settle what it is, and *receipts*, which show that enough nodes have
//! synced it. A node that computes it gives both, and one that copies it gives only a receipt.
//!
//! | Module | What it decides |
//! |---|---|
//! | [`votes`] | What each shard is |
//! | [`receipts`] | Which nodes hold it, and whether it is finished |
//! | [`speeds`], [`rates`], [`links`] | How fast each node is, and whom workers should not wait for |
//! | [`forecast`], [`relief`] | When each node will finish, and which of its tasks should move |
//! | [`staffing`] | Whom to ask when it is short of votes or storers |
//! | [`containment`] | Whether it may go to a node that lacks its source |
//! | [`losers`] | Whom to stop once others have done the work |
//! | [`stripes`] | Whether it has parity in place of further storers |
//! | [`absences`] | Whether a stripe waits for a node that has stopped |
//! | [`headway`] | Whether the stage is getting anywhere, and when the attempt ends |

mod absences;
mod backlogs;
mod containment;
mod forecast;
mod headway;
#[cfg(test)]
mod large;
mod links;
mod losers;
mod rates;
mod receipts;
mod relief;
mod speeds;
mod staffing;
mod stripes;
#[cfg(test)]
mod tests;
mod votes;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use halocline_catalog::{Custody, Member};
use halocline_core::{BrickId, Error, ErrorKind, NodeId, Peer, error};
use tokio::time::Instant;

use self::{
    absences::Absences, backlogs::Backlogs, forecast::Forecast, headway::Headway, relief::Reuse,
    speeds::Speeds,
};
pub use self::{
    headway::{Patience, Prospect, Stuck},
    receipts::Finished,
};
use super::{losses::Losses, roll::Roll, shards::ShardPlan};
use crate::{
    crosscheck::vote::{Ballot, Decision, QUORUM},
    local::Memory,
    timeouts,
    wire::{
        Descent, Outline, Outlook, Report, ShardProgress, ShardTask, Standing, StripePlan,
        Suspects, TaskNumber, TaskState,
    },
};

/// A tick takes about 6 µs for each open shard, so this keeps ticks to an eighth of a core.
const SHARDS_A_PERIOD: f64 = 2000.0;

/// Why an attempt at a stage ends without finishing it.
pub enum Halt {
    /// Nodes computed different values, and there is no majority to say which is right.
    Tied(String),
    Stuck(Box<Stuck>),
}

/// One node's work on one shard.
struct Task {
    number: TaskNumber,
    order: ShardTask,
    state: TaskState,
    /// When it was given, or last failed.
    since: Instant,
    /// How the node last failed at the shard, and with which bricks.
    failure: Option<(Error, Vec<BrickId>)>,
    progress: ShardProgress,
    /// Whether another node has been given its work, since that would finish sooner.
    is_aside: bool,
    /// Whether the node's last report listed it.
    is_known: bool,
}

impl Task {
    fn is_working(&self) -> bool {
        self.state == TaskState::Working
    }

    fn folds(&self) -> bool {
        matches!(self.order, ShardTask::Fold(_))
    }

    fn has_failed(&self) -> bool {
        matches!(self.state, TaskState::Failed { .. })
    }
}

struct Shard {
    plan: ShardPlan,
    tasks: BTreeMap<NodeId, Task>,
    /// The nodes that have been told to stop, and so have no task, with the number of that order.
    stopped: BTreeMap<NodeId, TaskNumber>,
    ballot: Ballot<Outline>,
    decision: Decision<Outline>,
    /// How long the quickest node took.
    quickest: Option<Duration>,
    /// Whether its keepers may vote from an earlier job's rows or copies.
    keepers_may_reuse: bool,
    /// Whether it was to be in a stripe.
    was_striped: bool,
    /// Its holder and keepers as they were planned, and whether they are to make it from scratch.
    stripe_nodes: Vec<NodeId>,
    has_new_stripe: bool,
    /// Its cells, once a node has counted them.
    cells: Option<u64>,
    /// That of its workers.
    reuse: Reuse,
}

pub struct Tally<'a> {
    roll: &'a mut Roll,
    copies: usize,
    /// The catalog's view, but with the nodes that are `in_doubt` still alive.
    members: Arc<Vec<Member>>,
    /// Since when the catalog's leader has missed each node that it misses.
    missed: BTreeMap<NodeId, Instant>,
    /// The workers that may only have paused. They keep their tasks, but no stage ends on their receipts.
    in_doubt: BTreeSet<NodeId>,
    /// For the copies of a shard that no node has proved unable to take.
    custody: Custody,
    stripe_custody: Custody,
    suspects: Suspects,
    shards: BTreeMap<u32, Shard>,
    /// The shards that are not finished.
    open: BTreeSet<u32>,
    dissolved: Vec<Arc<StripePlan>>,
    /// See [`Outlook::unkept`].
    unkept: BTreeSet<u32>,
    /// The shards at which each node has a task, or has been stopped.
    shards_of: BTreeMap<NodeId, BTreeSet<u32>>,
    /// How many tasks have been given since the start.
    pub substitutes: u64,
    /// The nodes that have had a task set aside.
    relieved: BTreeSet<NodeId>,
    /// It is made afresh at each tick, and follows the tasks that are given between ticks.
    forecast: Forecast,
    /// When the forecast was last logged.
    logged: Instant,
    /// The cells of the average shard.
    usual_cells: f64,
    /// That of all shards' workers.
    reuse: Reuse,
    /// The shards of which there has been news since they were last staffed.
    stirred: BTreeSet<u32>,
    /// The nodes that have found the job's cells to be invalid. That is a result like any other.
    refusers: Ballot<()>,
    /// Those of them that had that from no other node, and not for want of memory.
    pub own_refusers: BTreeSet<NodeId>,
    /// The inputs that are lost, and since when some have been.
    losses: Option<(Losses, Instant)>,
    absences: Absences,
    headway: Headway,
    pub speeds: Speeds,
    /// The seconds that an idle link takes over the average shard's source, if links have been timed.
    pub loan_seconds: Option<f64>,
    backlogs: Backlogs,
    started: Instant,
    now: Instant,
}

impl<'a> Tally<'a> {
    /// Gives each shard's task to its workers.
    pub fn new(
        roll: &'a mut Roll,
        copies: usize,
        members: Arc<Vec<Member>>,
        suspects: Suspects,
        plans: BTreeMap<u32, ShardPlan>,
        patience: Patience,
        now: Instant,
    ) -> Self {
        let mut tally = Self {
            roll,
            copies,
            custody: Custody::of_copies(&members, copies, &BTreeSet::new()),
            stripe_custody: Custody::of_stripes(&members, copies),
            missed: members.iter().filter(|it| !it.alive).map(|it| (it.peer.id, now)).collect(),
            in_doubt: BTreeSet::new(),
            members,
            suspects,
            shards: BTreeMap::new(),
            open: plans.keys().copied().collect(),
            dissolved: Vec::new(),
            unkept: BTreeSet::new(),
            shards_of: BTreeMap::new(),
            substitutes: 0,
            relieved: BTreeSet::new(),
            forecast: Forecast::default(),
            logged: now,
            usual_cells: 1.0,
            reuse: Reuse::default(),
            stirred: BTreeSet::new(),
            refusers: Ballot::new(copies.min(QUORUM)),
            own_refusers: BTreeSet::new(),
            losses: None,
            absences: Absences::default(),
            headway: Headway::new(patience, now),
            speeds: Speeds::new(now),
            loan_seconds: None,
            backlogs: Backlogs::default(),
            started: now,
            now,
        };
        for (index, mut plan) in plans {
            let (workers, order) = (plan.workers.clone(), plan.task.clone());
            let keepers = Vec::from_iter(plan.stripe.iter().flat_map(|it| it.keepers().to_vec()));
            let (tasks, stopped, quickest) = Default::default();
            // A cluster that keeps one copy computes nothing twice.
            let ballot = Ballot::new(copies.min(QUORUM));
            let keepers_may_reuse = plan.stripe.iter().any(|it| it.descent != Descent::New)
                || keepers.iter().any(|keeper| plan.kept_on.contains(keeper));
            let holder = workers.first().map(|it| it.id).filter(|_| plan.stripe.is_some());
            let stripe_nodes = holder.into_iter().chain(keepers.iter().copied()).collect();
            let has_new_stripe = plan.stripe.iter().any(|it| it.descent == Descent::New);
            plan.stripe.take_if(|it| it.descent == Descent::Remnant);
            let was_striped = plan.stripe.is_some();
            let decision = Decision::Pending;
            let shard = Shard {
                plan,
                tasks,
                stopped,
                ballot,
                decision,
                quickest,
                keepers_may_reuse,
                was_striped,
                stripe_nodes,
                has_new_stripe,
                cells: None,
                reuse: Reuse::default(),
            };
            tally.shards.insert(index, shard);
            workers.iter().for_each(|worker| tally.assign(index, worker, order.clone()));
            keepers.into_iter().for_each(|keeper| tally.assign_keeper(index, keeper));
        }
        tally.make_forecast();
        tally
    }

    /// Notes one of the stage's workers, which may have no task and only serve the others.
    pub fn meet(&mut self, peer: &Peer, is_silent: bool) {
        self.roll.add(peer);
        if is_silent {
            self.roll.note_silence(peer.id, self.now);
            self.speeds.note_silence(peer.id, self.now);
        }
    }

    /// The nodes that have tasks.
    pub fn workers(&self) -> impl Iterator<Item = &Peer> {
        self.shards_of.keys().map(|&node| self.roll.peer(node))
    }

    fn shard(&mut self, index: u32) -> &mut Shard {
        self.shards.get_mut(&index).expect("the shard is the stage's")
    }

    fn shards_of(&self, node: NodeId) -> Vec<u32> {
        self.shards_of.get(&node).into_iter().flatten().copied().collect()
    }

    fn open_shards(&self) -> impl Iterator<Item = &Shard> {
        self.open.iter().map(|index| &self.shards[index])
    }

    /// The tasks of the nodes that answer.
    fn live<'s>(&'s self, shard: &'s Shard) -> impl Iterator<Item = (NodeId, &'s Task)> {
        shard.tasks.iter().map(|(&node, task)| (node, task)).filter(|(node, _)| self.answers(*node))
    }

    pub fn answers(&self, node: NodeId) -> bool {
        self.roll.verdict(node).answers()
    }

    fn assign(&mut self, index: u32, peer: &Peer, order: ShardTask) {
        self.roll.add(peer);
        self.shards_of.entry(peer.id).or_default().insert(index);
        let (number, state, since) = (self.roll.next_task_number(), TaskState::Working, self.now);
        let Shard { tasks, stopped, .. } = self.shard(index);
        stopped.remove(&peer.id);
        let failure = tasks.remove(&peer.id).and_then(|task| task.failure);
        let (progress, is_aside, is_known) = Default::default();
        let task = Task { number, order, state, since, failure, progress, is_aside, is_known };
        tasks.insert(peer.id, task);
    }

    /// The tasks that a node has yet to acknowledge. An upload's list every brick, so they are not repeated.
    pub fn new_tasks(&self, node: NodeId) -> BTreeMap<u32, (TaskNumber, ShardTask)> {
        let is_new =
            |index: &u32| self.shards[index].tasks.get(&node).is_none_or(|it| !it.is_known);
        self.tasks_at(node, self.shards_of(node).into_iter().filter(is_new))
    }

    #[cfg(test)]
    fn tasks(&self, node: NodeId) -> BTreeMap<u32, (TaskNumber, ShardTask)> {
        self.tasks_at(node, self.shards_of(node).into_iter())
    }

    fn tasks_at(
        &self,
        node: NodeId,
        shards: impl Iterator<Item = u32>,
    ) -> BTreeMap<u32, (TaskNumber, ShardTask)> {
        let task = |index| {
            let Shard { tasks, stopped, .. } = &self.shards[&index];
            let task = tasks.get(&node).map(|it| (it.number, it.order.clone()));
            (index, task.unwrap_or_else(|| (stopped[&node], ShardTask::Stop)))
        };
        shards.map(task).collect()
    }

    /// What each of a node's tasks is to wait for. The workers of a stripe keep step, so they never wait.
    pub fn standings(&self, node: NodeId) -> BTreeMap<u32, Standing> {
        let standing = |shard: &Shard| {
            let task = shard.tasks.get(&node).filter(|it| it.is_working())?;
            if self.follows(shard, node) {
                return Some(Standing::Follows(self.best_leaders(shard)));
            }
            let leads = || {
                shard.tasks.keys().any(|&other| self.follows(shard, other))
                    && self.best_leaders(shard).iter().any(|leader| leader.id == node)
            };
            let waits = task.is_aside && !shard.was_striped && !leads();
            Some(if waits { Standing::Aside } else { Standing::Plain })
        };
        let shards = self.shards_of(node).into_iter();
        shards.filter_map(|index| Some((index, standing(&self.shards[&index])?))).collect()
    }

    /// A report replaces all the node's earlier receipts, so they always cite its present incarnation.
    pub fn report(&mut self, node: NodeId, report: &Report, now: Instant) -> Result<(), Halt> {
        self.now = now;
        let verdict = self.roll.verdict(node);
        let has_restarted = self.roll.note_answer(node, report, now);
        let has_new_verdict = verdict != self.roll.verdict(node);
        self.headway.note(node, report, has_restarted, now);
        self.backlogs.note(node, report.backlog);
        self.absences.note(node, report);
        self.credit(node, report);
        self.speeds.note(node, report, self.forecast.longest_gap(), now);
        let mut refusal = None;
        for index in self.shards_of(node) {
            let shard = self.shards.get_mut(&index).expect("the shard is the stage's");
            let Some(task) = shard.tasks.get_mut(&node) else { continue };
            let state = report.tasks.get(&index).filter(|(number, _)| *number >= task.number);
            task.is_known = state.is_some();
            let state = match state {
                None => TaskState::Working,
                // The task came just as the one before it was stopping.
                Some((_, TaskState::Stopped)) => {
                    let error = error!(Unavailable, "a task was stopped");
                    TaskState::Failed { error, unfinished: Vec::new() }
                }
                Some((_, state)) => state.clone(),
            };
            match &state {
                TaskState::Sealed(_) | TaskState::Folded(_) => {
                    _ = shard.quickest.get_or_insert(now - self.started)
                }
                TaskState::Failed { error, .. }
                    if error.kind == ErrorKind::Invalid && task.order.gives_vote() =>
                {
                    if task.state != state {
                        (task.failure, task.since) = (Some((error.clone(), Vec::new())), now);
                    }
                    self.refusers.cast(node, report.presence, (), &self.suspects);
                    self.refusers.extend(|node| self.roll.presence(node));
                    let is_arithmetic = !report.was_refused && !Memory::is_refusal(error);
                    self.own_refusers.extend(is_arithmetic.then_some(node));
                    if self.refusers.winner().is_some() {
                        refusal = Some(error.clone());
                    }
                }
                TaskState::Failed { error, .. } if !error.is_retryable() => {
                    refusal = Some(error.clone())
                }
                TaskState::Failed { error, unfinished } if task.state != state => {
                    tracing::warn!(%node, shard = index, error = error.message, "a task failed");
                    (task.failure, task.since) = (Some((error.clone(), unfinished.clone())), now);
                }
                _ => {}
            }
            let mut has_news = task.state != state;
            if has_news {
                tracing::debug!(%node, shard = index, after = ?(now - self.started), "a task ended");
            }
            task.state = state;
            task.progress = report.progress.get(&index).copied().unwrap_or_default();
            let ShardProgress { cells, bricks_done, bricks_computed, .. } = task.progress;
            shard.cells = shard.cells.or(Some(cells).filter(|&cells| cells > 0));
            shard.keepers_may_reuse &= !task.folds() || 2 * bricks_computed <= bricks_done + 1;
            if let Some(&vote) = report.votes.get(&index) {
                has_news |= shard.ballot.vote_of(node) != Some(vote)
                    || !shard.ballot.has_voted_in(node, report.presence);
                shard.ballot.cast(node, report.presence, vote, &self.suspects);
            }
            if has_news || has_new_verdict {
                self.stirred.insert(index);
                self.count(index);
            }
        }
        refusal.map_or(Ok(()), |error| Err(self.stuck(error, Prospect::Failed)))
    }

    /// The node has lost its memory of the run, and with it its receipts. Its votes stand.
    pub fn forget(&mut self, node: NodeId) {
        self.stirred.extend(self.shards_of(node));
        for index in self.shards_of(node) {
            self.shard(index)
                .tasks
                .entry(node)
                .and_modify(|task| (task.state, task.is_known) = (TaskState::Working, false));
            self.count_receipts(index);
            self.review_stripe(index);
        }
    }

    /// The node is not answering, so its receipts do not count until it does. Its votes stand.
    pub fn lose(&mut self, node: NodeId) {
        self.roll.note_silence(node, self.now);
        self.speeds.note_silence(node, self.now);
        self.stirred.extend(self.shards_of(node));
        for index in self.shards_of(node) {
            self.count_receipts(index);
            // Any other storer of the shard may have another place in its stripe.
            self.review_stripe(index);
        }
    }

    pub fn note_losses(&mut self, losses: Losses, now: Instant) {
        let since = self.losses.take().map_or(now, |(_, since)| since);
        self.losses = (!losses.shards.is_empty()).then_some((losses, since));
        if self.losses.is_none() && since < now {
            self.headway.renew_hope(now);
        }
    }

    /// Lets time pass, and takes in the catalog's view. Gives the nodes whose tasks have changed.
    pub fn tick(
        &mut self,
        members: Arc<Vec<Member>>,
        now: Instant,
    ) -> Result<BTreeSet<Peer>, Halt> {
        self.roll.note_members(&members, now);
        let members = self.allow_for_pauses(members, now);
        if members != self.members {
            self.custody = Custody::of_copies(&members, self.copies, &BTreeSet::new());
            self.stripe_custody = Custody::of_stripes(&members, self.copies);
            self.open.extend(self.shards.keys());
        }
        (self.members, self.now) = (members, now);
        self.note_absences();
        self.speeds.judge(now);
        self.backlogs.judge(now - self.started, self.speeds.slow());
        self.make_forecast();
        self.log_forecast();
        let mut changed = self.relieve();
        self.open.clone().into_iter().for_each(|index| self.count(index));
        self.review_stripes();
        self.note_first_tries();
        changed.extend(self.staff(self.open.clone()));
        changed.extend(self.stop_losers());
        self.check_headway().map(|()| changed)
    }

    /// A worker that the leader misses gets as long to recover as one that is silent here.
    fn allow_for_pauses(
        &mut self,
        mut members: Arc<Vec<Member>>,
        now: Instant,
    ) -> Arc<Vec<Member>> {
        let missed = members.iter().filter(|it| !it.alive).map(|it| it.peer.id);
        self.missed = missed.map(|it| (it, *self.missed.get(&it).unwrap_or(&now))).collect();
        let in_doubt = self.missed.iter().filter(|&(&node, &since)| {
            now - since < timeouts::earned_silence(since - self.started)
                && self.shards_of.contains_key(&node)
                && self.answers(node)
        });
        self.in_doubt = in_doubt.map(|(&node, _)| node).collect();
        if !self.in_doubt.is_empty() {
            for member in Arc::make_mut(&mut members) {
                member.alive |= self.in_doubt.contains(&member.peer.id);
            }
        }
        members
    }

    /// What the workers are told. A lost node is not slow, and may be quick once it returns.
    pub fn outlook(&self) -> Outlook {
        let mut slow = self.speeds.slow();
        slow.retain(|&node| !self.roll.verdict(node).is_lost() && !self.may_be_restarting(node));
        let lost = self.losses.iter().flat_map(|(losses, _)| &losses.shards).copied().collect();
        let late = self.backlogs.late.clone();
        let stalled = slow.iter().copied().filter(|&node| self.speeds.is_stalled(node)).collect();
        Outlook {
            slow,
            stalled,
            late,
            unkept: self.unkept.clone(),
            still_for: self.speeds.still_for(),
            lost,
            has_substitutes: self.substitutes > 0,
            patience: self.absences.patience,
        }
    }

    /// Acts on the news in some reports, before the next tick.
    pub fn staff_stirred(&mut self) -> BTreeSet<Peer> {
        let stirred = std::mem::take(&mut self.stirred);
        self.staff(&stirred & &self.open)
    }

    /// The time until the next tick, whose cost grows with the shards that are open.
    pub fn period(&self) -> Duration {
        timeouts::STAFFING_PERIOD.mul_f64((self.open.len() as f64 / SHARDS_A_PERIOD).max(1.0))
    }

    fn count(&mut self, index: u32) {
        self.count_votes(index);
        self.count_receipts(index);
        self.review_stripe(index);
    }

    /// Every shard with its receipts, once all are finished.
    pub fn finished(&self) -> Result<Option<BTreeMap<u32, Finished>>, Halt> {
        if !self.open.is_empty() {
            return Ok(None);
        }
        self.check_ties()?;
        let shards = self.finished_so_far();
        assert!(self.shards.keys().all(|it| shards.contains_key(it)), "a shard is unprotected");
        if shards.values().flat_map(|it| &it.storers).any(|it| self.in_doubt.contains(&it.peer.id))
        {
            return Ok(None);
        }
        match shards.values().fold(0u128, |sum, shard| sum.wrapping_add(shard.sealed.balance)) {
            0 => Ok(Some(shards)),
            _ => Err(Halt::Tied(
                "a total in the tree was not the one that its brick's replicas found".into(),
            )),
        }
    }
}
