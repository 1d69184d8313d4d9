//! The bookkeeping of one stage: who is working on which shard, and who has finished it.
//!
//! It does no I/O, and is given the time. [`ballot`] compares the replicas' results, and
//! [`reinforce`] finds other nodes for a shard that is short of receipts.

mod ballot;
mod heirs;
mod reinforce;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use halocline_catalog::{Member, Receipt};
use halocline_core::{BrickId, Counter, Error, Layout, NodeId, Peer, Region, ReplicaSet};
use tokio::time::Instant;

use self::ballot::Outline;
use super::shards::ShardPlan;
use crate::{
    crosscheck::vote::{Ballot, Decision},
    wire::{AttemptNumber, Loan, Report, Sealed, ShardTask, Suspects, TaskState},
};

/// A shard with all its receipts.
pub struct Finished {
    pub sealed: Sealed,
    /// One for each copy.
    pub holders: Vec<Holder>,
}

/// A node that has synced a shard.
pub struct Holder {
    pub peer: Peer,
    pub receipt: Receipt,
}

/// Why a run must stop.
pub enum Halt {
    /// Nodes computed different values, and there is no majority to say which is right.
    Tied(String),
    /// Some shards cannot be finished.
    Stuck { error: Error, finished: BTreeMap<u32, Finished>, unfinished: Unfinished },
}

/// The shards that are short of receipts. Each has its unfinished bricks, unless all of them are.
pub struct Unfinished(BTreeMap<u32, Option<Vec<BrickId>>>);

impl Unfinished {
    /// The unfinished bricks of a stage that makes these cells.
    pub fn bricks(self, layout: &Layout, output: &Region) -> Vec<BrickId> {
        let mut all = layout.deal(output);
        let of_shard = |(shard, known): (u32, Option<_>)| known.or_else(|| all.remove(&shard));
        self.0.into_iter().filter_map(of_shard).flatten().collect()
    }
}

/// One node's work on one shard.
struct Attempt {
    attempt_number: AttemptNumber,
    task: ShardTask,
    state: TaskState,
    since: Instant,
    /// How it last failed at this kind of task.
    failure: Option<(Error, Vec<BrickId>)>,
}

struct Shard {
    replicas: ReplicaSet,
    /// See [`ShardPlan::cut_off`].
    cut_off: BTreeSet<NodeId>,
    first_task: ShardTask,
    loan: Loan,
    attempts: BTreeMap<NodeId, Attempt>,
    /// What each node that computed it found, and the result of that vote.
    ballot: Ballot<Outline>,
    decision: Decision<Outline>,
    /// How long the quickest replica took.
    quickest: Option<Duration>,
    heirs: heirs::Heirs,
}

/// What the coordinator knows of one worker.
struct WorkerState {
    peer: Peer,
    is_down: bool,
    /// Whether the catalog's leader has lost touch with it.
    is_missed: bool,
    /// When it last answered after a silence.
    returned: Option<Instant>,
    /// The catalog has refused its receipts. Others can still copy from it.
    is_void: bool,
    incarnation: u64,
    shards: BTreeSet<u32>,
    /// See [`Report::lost_sources`].
    lost_sources: BTreeSet<u32>,
    copies_asked: u32,
    bricks_done: u64,
    bytes_written: u64,
    /// When it last finished a brick.
    progressed: Option<Instant>,
}

pub struct Tally {
    copies: usize,
    members: Arc<Vec<Member>>,
    suspects: Suspects,
    attempt_number: AttemptNumber,
    shards: BTreeMap<u32, Shard>,
    /// The shards that are short of receipts from live nodes.
    open: BTreeSet<u32>,
    nodes: BTreeMap<NodeId, WorkerState>,
    /// See [`STAGE_STUCK`](crate::timeouts::STAGE_STUCK).
    patience: Duration,
    has_short_vote: bool,
    started: Instant,
    last_progress: Instant,
}

impl Tally {
    /// Gives each shard's task to its makers. New attempts are numbered on from `attempt_number`.
    pub fn new(
        copies: usize,
        members: Arc<Vec<Member>>,
        suspects: Suspects,
        attempt_number: AttemptNumber,
        plans: Vec<ShardPlan>,
        patience: Duration,
        now: Instant,
    ) -> Self {
        let mut tally = Self {
            copies,
            members,
            suspects,
            attempt_number,
            shards: BTreeMap::new(),
            open: BTreeSet::new(),
            nodes: BTreeMap::new(),
            patience,
            has_short_vote: false,
            started: now,
            last_progress: now,
        };
        for ShardPlan { index, replicas, makers, cut_off, task, loan } in plans {
            let shard = Shard {
                replicas,
                cut_off,
                first_task: task.clone(),
                loan,
                attempts: BTreeMap::new(),
                ballot: Ballot::default(),
                decision: Decision::Pending,
                quickest: None,
                heirs: <_>::default(),
            };
            tally.shards.insert(index, shard);
            tally.open.insert(index);
            for maker in &makers {
                tally.assign(index, maker, task.clone(), now);
            }
        }
        tally
    }

    /// Notes a node, and what is already known of it.
    pub fn meet(&mut self, peer: &Peer, is_down: bool) {
        self.node(peer).is_down = is_down;
    }

    fn node(&mut self, peer: &Peer) -> &mut WorkerState {
        self.nodes.entry(peer.id).or_insert_with(|| WorkerState {
            peer: peer.clone(),
            is_down: false,
            is_missed: false,
            returned: None,
            is_void: false,
            incarnation: 0,
            shards: BTreeSet::new(),
            lost_sources: BTreeSet::new(),
            copies_asked: 0,
            bricks_done: 0,
            bytes_written: 0,
            progressed: None,
        })
    }

    fn shard(&mut self, index: u32) -> &mut Shard {
        self.shards.get_mut(&index).expect("the shard is the stage's")
    }

    fn assign(&mut self, index: u32, peer: &Peer, task: ShardTask, now: Instant) {
        self.attempt_number.1 += 1;
        let (attempt_number, node) = (self.attempt_number, self.node(peer));
        node.shards.insert(index);
        node.copies_asked +=
            u32::from(matches!(task, ShardTask::Copy { .. } | ShardTask::Borrow(_)));
        let attempts = &mut self.shard(index).attempts;
        let earlier =
            attempts.remove(&peer.id).filter(|earlier| is_copy(&earlier.task) == is_copy(&task));
        let failure = earlier.and_then(|earlier| earlier.failure);
        attempts.insert(
            peer.id,
            Attempt { attempt_number, task, state: TaskState::Working, since: now, failure },
        );
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.is_down)
    }

    /// Whether it has been down at any time since the run last made progress.
    pub fn has_been_absent(&self, node: NodeId) -> bool {
        let node = self.nodes.get(&node);
        node.is_some_and(|node| node.is_down || node.returned > Some(self.last_progress))
    }

    pub fn tasks(&self, node: NodeId) -> BTreeMap<u32, (AttemptNumber, ShardTask)> {
        let attempts = self.nodes[&node]
            .shards
            .iter()
            .map(|index| (*index, &self.shards[index].attempts[&node]));
        attempts
            .map(|(index, attempt)| (index, (attempt.attempt_number, attempt.task.clone())))
            .collect()
    }

    pub fn tasks_given(&self) -> u64 {
        self.attempt_number.1
    }

    pub fn bricks_done(&self) -> u64 {
        self.nodes.values().map(|node| node.bricks_done).sum::<u64>() / self.copies as u64
    }

    /// The copies that were asked for in place of a replica's own.
    pub fn substitutes(&self) -> u64 {
        self.nodes.values().map(|node| u64::from(node.copies_asked)).sum()
    }

    /// A report replaces all that the node said before, so receipts always cite its present incarnation.
    pub fn report(&mut self, id: NodeId, report: &Report, now: Instant) -> Result<(), Halt> {
        let node = self.nodes.get_mut(&id).expect("the node had an assignment");
        let bytes_written = report.counts.get(Counter::BytesWritten);
        if (report.bricks_done, bytes_written) != (node.bricks_done, node.bytes_written) {
            (self.last_progress, node.progressed) = (now, Some(now));
        }
        if node.is_down {
            node.returned = Some(now);
        }
        (node.is_down, node.incarnation) = (false, report.incarnation);
        (node.bricks_done, node.bytes_written) = (report.bricks_done, bytes_written);
        node.lost_sources.clone_from(&report.lost_sources);
        let (elapsed, mut refusal) = (now - self.started, None);
        for index in node.shards.clone() {
            let shard = self.shards.get_mut(&index).expect("the shard is the stage's");
            let attempt =
                shard.attempts.get_mut(&id).expect("the node has an attempt at its shard");
            let state = report
                .tasks
                .get(&index)
                .filter(|(attempt_number, _)| *attempt_number >= attempt.attempt_number);
            let state = state.map_or(TaskState::Working, |(_, state)| state.clone());
            match &state {
                TaskState::Sealed(sealed) => {
                    shard.quickest.get_or_insert(elapsed);
                    if !is_copy(&attempt.task) {
                        shard.ballot.cast(id, Outline::vote(sealed), &self.suspects);
                    }
                }
                TaskState::Failed { error, .. } if !error.is_retryable() => {
                    refusal = Some(error.clone())
                }
                TaskState::Failed { error, unfinished } if attempt.state != state => {
                    tracing::warn!(node = %id, shard = index, error = error.message, "a task failed");
                    (attempt.failure, attempt.since) =
                        (Some((error.clone(), unfinished.clone())), now);
                }
                _ => {}
            }
            attempt.state = state;
            self.count_votes(index);
        }
        refusal.map_or(Ok(()), |error| Err(self.stuck(error)))
    }

    /// Says whether the receipts in a node's next report would be refused.
    pub fn set_void(&mut self, id: NodeId, is_void: bool) {
        self.nodes.entry(id).and_modify(|node| node.is_void = is_void);
    }

    /// The node has lost its memory of the run, and with it its receipts.
    pub fn forget(&mut self, id: NodeId) {
        for index in self.nodes[&id].shards.clone() {
            self.shard(index)
                .attempts
                .entry(id)
                .and_modify(|attempt| attempt.state = TaskState::Working);
            self.recount(index);
        }
    }

    /// The node is not answering, so its receipts do not count until it does.
    pub fn lose(&mut self, id: NodeId) {
        self.nodes.entry(id).and_modify(|node| node.is_down = true);
        self.nodes[&id].shards.clone().into_iter().for_each(|index| self.recount(index));
    }

    fn live(&self, index: u32) -> impl Iterator<Item = (&WorkerState, &Attempt)> {
        self.shards[&index]
            .attempts
            .iter()
            .map(|(id, attempt)| (&self.nodes[id], attempt))
            .filter(|(node, _)| !node.is_down)
    }

    /// The live nodes that have the shard as its replicas agreed it to be.
    fn holders(&self, index: u32) -> impl Iterator<Item = (&WorkerState, &Sealed)> {
        let decision = self.shards[&index].decision;
        let sealed = self.live(index).filter_map(|(node, attempt)| Some((node, attempt.sealed()?)));
        sealed.filter(move |(_, sealed)| decision == Decision::Agreed(Outline::of(sealed)))
    }

    /// The holders that count towards a commit.
    fn receipts(&self, index: u32) -> impl Iterator<Item = (&WorkerState, &Sealed)> {
        self.holders(index).filter(|(node, _)| !node.is_void)
    }

    fn recount(&mut self, index: u32) {
        // The other shards of a run with a tie go on, since their votes may show who is wrong.
        let is_tied = self.shards[&index].decision == Decision::Tied;
        let awaits_heir = self.shards[&index].heirs.is_any_awaited();
        if !is_tied && (awaits_heir || self.receipts(index).count() < self.copies) {
            self.open.insert(index)
        } else {
            self.open.remove(&index)
        };
    }

    /// Every shard with its receipts, once all have enough.
    pub fn finished(&self) -> Result<Option<BTreeMap<u32, Finished>>, Halt> {
        if !self.open.is_empty() {
            return Ok(None);
        }
        self.check_ties()?;
        let shards = self.finished_so_far();
        match shards.values().fold(0u128, |sum, shard| sum.wrapping_add(shard.sealed.balance)) {
            0 => Ok(Some(shards)),
            _ => Err(Halt::Tied(
                "a total in the tree was not the one that its brick's replicas found".into(),
            )),
        }
    }

    fn finished_so_far(&self) -> BTreeMap<u32, Finished> {
        let finish = |(&index, shard): (&u32, &Shard)| {
            let mut holders: Vec<_> = self.receipts(index).collect();
            // A replica that caught up keeps its place, so that no new group is needed.
            holders.sort_by_key(|(node, _)| {
                shard
                    .replicas
                    .all()
                    .iter()
                    .position(|replica| *replica == node.peer)
                    .unwrap_or(usize::MAX)
            });
            self.prefer_heirs(index, &mut holders);
            let sealed =
                holders.iter().map(|(_, sealed)| *sealed).max_by_key(|sealed| sealed.reused.len());
            let holder = |(node, _): &(&WorkerState, _)| Holder {
                peer: node.peer.clone(),
                receipt: Receipt { node: node.peer.id, incarnation: node.incarnation },
            };
            let finished = Finished {
                sealed: sealed.expect("it has holders").clone(),
                holders: holders[..self.copies].iter().map(holder).collect(),
            };
            (index, finished)
        };
        let has_receipts = |(index, _): &(&u32, _)| self.receipts(**index).count() >= self.copies;
        self.shards.iter().filter(has_receipts).map(finish).collect()
    }
}

impl Attempt {
    fn is_working(&self) -> bool {
        self.state == TaskState::Working
    }

    fn sealed(&self) -> Option<&Sealed> {
        match &self.state {
            TaskState::Sealed(sealed) => Some(sealed),
            TaskState::Working | TaskState::Failed { .. } => None,
        }
    }
}

fn is_copy(task: &ShardTask) -> bool {
    matches!(task, ShardTask::Copy { .. })
}
