//! Whether a stage is getting anywhere, and when an attempt at it ends.
//!
//! Only a newly finished brick is *progress*. Bytes that a retry writes again are not, and nor are
//! the bricks that a restarted node finishes for a second time.

use std::{collections::BTreeMap, time::Duration};

use halocline_core::{BrickId, Counter, Error, ErrorKind, Layout, NodeId, Region, error};
use tokio::time::Instant;

use super::{Finished, Halt, Shard, Tally, Task};
use crate::{
    coordinator::roll::Verdict,
    crosscheck::vote::QUORUM,
    timeouts,
    wire::{Report, ShardTask, TaskState},
};

/// The lost nodes that an error lists.
const MOST_NAMED: usize = 12;

/// How long an attempt goes on without progress.
#[derive(Clone, Copy)]
pub struct Patience {
    /// While nothing but retries is under way.
    pub for_retries: Duration,
    /// While some node is [`Verdict::Silent`], whatever the others are doing. They may be waiting
    /// for it, and it has no assignment.
    pub for_silence: Duration,
    /// Whether the job has had a setback since its last progress.
    pub has_had_setback: bool,
}

/// An attempt that has ended with some shards unfinished.
pub struct Stuck {
    pub error: Error,
    pub prospect: Prospect,
    pub finished: BTreeMap<u32, Finished>,
    /// Each other shard has its unfinished bricks, unless all of them are.
    unfinished: BTreeMap<u32, Option<Vec<BrickId>>>,
}

/// What the same attempt might come to if it were made again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Prospect {
    /// Tasks are still under way. Their workers go on with them between attempts.
    Busy,
    /// All have ended, but a node has just come back, or one fails at a shard that another has computed.
    /// A disk that fails now and then passes its test, so its node never comes to count as lost.
    Mending,
    /// The work seems to kill its nodes.
    Deadly,
    /// It has stopped all three nodes of a striped shard, and another attempt would go to others.
    Fatal,
    /// Only lost nodes can have one of an upload's parts, so it does not matter how the others fare.
    PartLost,
    /// No node can give some of the cells that it reads.
    InputLost,
    /// Tasks are under way, but no node has done any work for an hour.
    Hung,
    /// Nothing in the stage gives hope.
    Failed,
}

impl Stuck {
    /// The unfinished bricks of a stage that makes these cells.
    pub fn bricks(self, layout: &Layout, output: &Region) -> Vec<BrickId> {
        let mut all = layout.deal(output);
        let of_shard = |(shard, known): (u32, Option<_>)| known.or_else(|| all.remove(&shard));
        self.unfinished.into_iter().filter_map(of_shard).flatten().collect()
    }
}

pub struct Headway {
    patience: Patience,
    nodes: BTreeMap<NodeId, Effort>,
    /// By shard and node, the highest [`Report::shard_headway`] yet.
    shards: BTreeMap<u32, BTreeMap<NodeId, u64>>,
    /// How often each node has restarted since the last progress.
    restarts: BTreeMap<NodeId, u32>,
    progressed: Instant,
    /// The last time that there was progress, or that a node with no failed task moved any cells.
    worked: Instant,
    /// The last time that there was progress, or that some node was on its first try at a shard.
    hoped: Instant,
}

/// What one node has reported of its work.
#[derive(Default)]
struct Effort {
    bricks_done: u64,
    /// The highest [`Report::headway`] yet.
    best: u64,
    /// Its headway and the bytes that it has written, and when either last changed.
    activity: (u64, u64),
    stirred: Option<Instant>,
    /// The bytes that it has read, decoded, computed or written.
    bytes: u64,
    /// Whether any of its tasks has failed since the last progress. Its retries repeat their work.
    has_failed: bool,
}

impl Headway {
    pub fn new(patience: Patience, now: Instant) -> Self {
        let (nodes, shards, restarts) = Default::default();
        Self { patience, nodes, shards, restarts, progressed: now, worked: now, hoped: now }
    }

    pub fn renew_hope(&mut self, now: Instant) {
        self.hoped = now;
    }

    pub fn note(&mut self, node: NodeId, report: &Report, has_restarted: bool, now: Instant) {
        let effort = self.nodes.entry(node).or_default();
        let activity = (report.headway, report.counts.get(Counter::BytesWritten));
        if activity != effort.activity {
            (effort.activity, effort.stirred) = (activity, Some(now));
        }
        effort.bricks_done = report.bricks_done;
        let moved = [Counter::BytesRead, Counter::BytesDecoded, Counter::BytesWritten];
        let bytes = moved.iter().map(|&it| report.counts.get(it)).sum::<u64>();
        let bytes = bytes + report.load.bytes;
        effort.has_failed |=
            report.tasks.values().any(|it| matches!(it.1, TaskState::Failed { .. }));
        if std::mem::replace(&mut effort.bytes, bytes) != bytes && !effort.has_failed {
            self.worked = now;
        }
        if report.headway > effort.best {
            (effort.has_failed, self.worked) = (false, now);
            (effort.best, self.progressed, self.hoped) = (report.headway, now, now);
            self.restarts.clear();
            for (&index, &count) in &report.shard_headway {
                let best = self.shards.entry(index).or_default().entry(node).or_default();
                *best = count.max(*best);
            }
        } else if has_restarted {
            *self.restarts.entry(node).or_default() += 1;
        }
    }

    /// When a node last showed any sign of work. That keeps it on its tasks, but is no progress.
    pub fn stirred(&self, node: NodeId) -> Option<Instant> {
        self.nodes.get(&node)?.stirred
    }
}

impl Tally<'_> {
    /// The output's bricks that are made, to show to users.
    pub fn bricks_done(&self) -> u64 {
        self.headway.nodes.values().map(|it| it.bricks_done).sum::<u64>() / self.copies as u64
    }

    /// The headway of the three nodes that are furthest with each shard. It never falls.
    ///
    /// Each attempt may choose other substitutes. If all their copies counted, a job that is stuck
    /// at one shard would seem to advance for as long as some node lacked any of the others.
    pub fn headway(&self) -> u64 {
        let needed = |nodes: &BTreeMap<NodeId, u64>| {
            let mut counts = Vec::from_iter(nodes.values().copied());
            counts.sort_unstable();
            counts.into_iter().rev().take(QUORUM).sum::<u64>()
        };
        self.headway.shards.values().map(needed).sum()
    }

    fn open_tasks(&self) -> impl Iterator<Item = &Task> {
        self.open_shards().flat_map(|shard| self.live(shard)).map(|(_, task)| task)
    }

    pub(super) fn has_had_setback(&self) -> bool {
        self.headway.patience.has_had_setback
    }

    pub(super) fn note_first_tries(&mut self) {
        if self.open_tasks().any(|task| task.is_working() && task.failure.is_none()) {
            self.headway.hoped = self.now;
        }
    }

    pub(super) fn allows_retries(&self) -> bool {
        let Headway { patience: Patience { for_retries, .. }, hoped, .. } = self.headway;
        // Lost nodes have had their time to return while the first tries ran.
        let has_waited = self.losses.as_ref().is_some_and(|it| self.now - it.1 > for_retries);
        self.now - hoped <= if has_waited { timeouts::SALVAGE_STUCK } else { for_retries }
    }

    /// Fails if this attempt is over.
    pub(super) fn check_headway(&self) -> Result<(), Halt> {
        if self.open.is_empty() {
            return Ok(());
        }
        self.check_pioneers(|_| false)?;
        self.check_restarts(|_| false)?;
        self.open_shards().try_for_each(|shard| self.check_parts(shard))?;
        let Headway { patience, progressed, worked, hoped, .. } = self.headway;
        // A retry may need as long as a first try, so those that are under way are left to end.
        if self.open_tasks().any(Task::is_working) {
            if self.now - worked > timeouts::STAGE_HUNG {
                return Err(self.stuck(self.cause(), Prospect::Hung));
            }
            let is_long = |since: Instant| self.now - since.max(progressed) > patience.for_silence;
            let is_over = self.roll.times_of(Verdict::Silent).any(is_long)
                || self.now - progressed > timeouts::STAGE_HUNG;
            return if is_over { Err(self.stuck(self.cause(), Prospect::Busy)) } else { Ok(()) };
        }
        if self.allows_retries() {
            return Ok(());
        }
        self.check_pioneers(|node| self.roll.verdict(node).is_lost())?;
        self.check_restarts(|node| !self.answers(node))?;
        self.check_losses()?;
        let is_made_but_failing = |shard: &Shard| {
            let is_made = shard.ballot.nodes().any(|worker| self.answers(worker));
            is_made && self.live(shard).any(|(_, task)| task.has_failed())
        };
        let may_mend = self.open_shards().any(is_made_but_failing)
            || self.roll.times_of(Verdict::Sound).any(|returned| returned > hoped);
        Err(self.stuck(self.cause(), if may_mend { Prospect::Mending } else { Prospect::Failed }))
    }

    /// Fails if some of the stage's inputs are lost.
    pub fn check_losses(&self) -> Result<(), Halt> {
        match self.losses {
            Some(_) => Err(self.stuck(self.cause(), Prospect::InputLost)),
            None => Ok(()),
        }
    }

    /// A power cut or a rolling restart stops each node once, and only two keep stopping through
    /// faults of their own.
    fn check_restarts(&self, has_stopped_again: impl Fn(NodeId) -> bool) -> Result<(), Halt> {
        let restarts = self.headway.restarts.iter();
        let victims = restarts.filter(|&(&node, &count)| count > 1 || has_stopped_again(node));
        match Vec::from_iter(victims.map(|(&node, _)| node)).get(..QUORUM) {
            Some(victims) => Err(self.stuck_by_deaths(victims, Prospect::Deadly)),
            None => Ok(()),
        }
    }

    fn check_pioneers(&self, is_down: impl Fn(NodeId) -> bool) -> Result<(), Halt> {
        let is_victim = |node| self.headway.restarts.get(&node) > Some(&1) || is_down(node);
        let victims = self.spent_pioneers(is_victim).filter(|_| self.losses.is_none());
        victims.map_or(Ok(()), |victims| Err(self.stuck_by_deaths(victims, Prospect::Fatal)))
    }

    fn stuck_by_deaths(&self, victims: &[NodeId], prospect: Prospect) -> Halt {
        let victims = Vec::from_iter(victims.iter().map(|&node| &*self.roll.peer(node).addr));
        let error = error!(
            Unavailable,
            "nodes keep stopping while they work on this job ({}); \
             see whether they ran out of memory",
            victims.join(", ")
        );
        self.stuck(error, prospect)
    }

    /// Fails if each replica of an upload's shard has been lost for a while, or lacks the same part.
    fn check_parts(&self, Shard { plan, tasks, .. }: &Shard) -> Result<(), Halt> {
        let ShardTask::Gather(manifest) = &plan.task else { return Ok(()) };
        let Some(since) = self.now.checked_sub(self.headway.patience.for_retries) else {
            return Ok(());
        };
        let (lost, others): (Vec<_>, Vec<_>) =
            plan.sources.iter().partition(|it| self.roll.was_lost_by(it.id, since));
        let is_sealed = |(&node, task): (&NodeId, &Task)| {
            matches!(task.state, TaskState::Sealed(_)) && !self.roll.verdict(node).is_lost()
        };
        let Some(lost) = lost.first().filter(|_| !tasks.iter().any(is_sealed)) else {
            return Ok(());
        };
        let lacks = |node: NodeId, part: &BrickId| {
            let failure = tasks.get(&node).and_then(|task| task.failure.as_ref());
            failure.is_some_and(|(error, parts)| {
                error.kind == ErrorKind::Unavailable && parts.contains(part)
            })
        };
        if !manifest.0.keys().any(|part| others.iter().all(|it| lacks(it.id, part))) {
            return Ok(());
        }
        let error = error!(Unavailable, "node {} is not answering, and no other has it", lost.addr);
        Err(self.stuck(error, Prospect::PartLost))
    }

    /// The most telling reason why the open shards are open.
    fn cause(&self) -> Error {
        let absent = |shard: &Shard| {
            let absent = shard.plan.sources.iter().filter(|source| !self.answers(source.id));
            Vec::from_iter(absent.map(|source| source.addr.clone()))
        };
        // A replica that has only just been given a lost shard answers, and has nothing.
        let lost = self.losses.iter().flat_map(|(losses, _)| &losses.nodes);
        let lost = Vec::from_iter(lost.take(MOST_NAMED).map(|node| node.addr.clone()));
        let mut absences = self.open_shards().map(absent).chain([lost]);
        if let Some(replicas) = absences.find(|it| it.len() >= self.copies) {
            let replicas = replicas.join(", ");
            return error!(
                Unavailable,
                "no replica of some bricks is answering ({replicas}); start one, and resubmit"
            );
        }
        let tasks = self.open_shards().flat_map(|shard| shard.tasks.values());
        let errors = tasks.filter_map(|task| task.failure.as_ref()).map(|(error, _)| error);
        match errors.min_by_key(|error| error.kind != ErrorKind::Full) {
            Some(error) => error.clone(),
            None if self.open_tasks().any(Task::is_working) => {
                error!(Unavailable, "the nodes have finished no brick for an hour; see their logs")
            }
            None => {
                error!(Unavailable, "too few nodes are answering to keep {} copies", self.copies)
            }
        }
    }

    pub(super) fn stuck(&self, error: Error, prospect: Prospect) -> Halt {
        let unfinished = |shard: &Shard| {
            let makers = shard.tasks.values().filter(|task| !task.order.is_copy());
            let lists = makers.filter_map(|task| task.failure.as_ref()).map(|(_, bricks)| bricks);
            let shortest = lists.filter(|it| !it.is_empty()).min_by_key(|it| it.len());
            shortest.filter(|_| self.storers(shard).next().is_none()).cloned()
        };
        let unfinished = self.open.iter().map(|it| (*it, unfinished(&self.shards[it]))).collect();
        Halt::Stuck(Stuck { error, prospect, finished: self.finished_so_far(), unfinished }.into())
    }
}
