//! Whom to ask when a shard is short of votes or receipts, and when to give up.

use std::{collections::BTreeSet, mem::discriminant, sync::Arc};

use halocline_catalog::{Member, Racks};
use halocline_core::{Digest, Error, ErrorKind, NodeId, Peer, error};
use tokio::time::Instant;

use super::{Attempt, Halt, Shard, Tally, Unfinished, WorkerState, is_copy};
use crate::{
    crosscheck::vote::Decision,
    timeouts,
    wire::{Loan, ShardTask, TaskState},
};

/// Nodes tried for one shard, besides its replicas.
const SUBSTITUTES: usize = 8;

impl Shard {
    /// The lenders that have voted come first, since the disk of any other may have stalled.
    fn loan(&self) -> Loan {
        let mut loan = self.loan.clone();
        for source in loan.values_mut() {
            source.lenders.sort_by_key(|lender| !self.ballot.has_voted(lender.id));
        }
        loan
    }

    fn has_room(&self) -> bool {
        self.attempts.len() < self.replicas.all().len() + SUBSTITUTES
    }
}

impl Tally {
    /// Finds nodes for shards that are short of them. Gives the nodes whose tasks have changed.
    pub fn reinforce(
        &mut self,
        members: Arc<Vec<Member>>,
        now: Instant,
    ) -> Result<BTreeSet<Peer>, Halt> {
        self.members = members.clone();
        self.note_missed();
        let is_first_try = |attempt: &Attempt| attempt.is_working() && attempt.failure.is_none();
        if self.open_attempts().any(is_first_try) {
            self.last_progress = now;
        }
        let changed = self.staff(self.open.clone(), &members, now);
        // A retry may need as long as a first try, so those that are under way are left to end.
        let has_ended = !self.open_attempts().any(Attempt::is_working);
        if has_ended && self.stands_still(now) && !self.open.is_empty() {
            return Err(self.stuck(self.cause()));
        }
        Ok(changed)
    }

    /// What the live nodes are doing about the shards that are short of receipts.
    fn open_attempts(&self) -> impl Iterator<Item = &Attempt> {
        self.open.iter().flat_map(|&index| self.live(index)).map(|(_, attempt)| attempt)
    }

    /// Whether nothing but retries has happened for so long that no more are started.
    fn stands_still(&self, now: Instant) -> bool {
        now - self.last_progress > self.patience
    }

    /// The same for one node's shards, so that news of it is acted on at once.
    pub fn reinforce_around(
        &mut self,
        id: NodeId,
        members: &[Member],
        now: Instant,
    ) -> BTreeSet<Peer> {
        self.staff(&self.nodes[&id].shards & &self.open, members, now)
    }

    fn staff(&mut self, shards: BTreeSet<u32>, members: &[Member], now: Instant) -> BTreeSet<Peer> {
        let mut changed = BTreeSet::new();
        for index in shards {
            changed.extend(self.staff_heirs(index, members, now));
            while let Some((peer, task)) = self.next_task(index, members, now) {
                self.assign(index, &peer, task, now);
                changed.insert(peer);
            }
        }
        changed
    }

    /// What one more node should do about a shard, if anything.
    fn wanted_task(&self, index: u32, now: Instant) -> Option<ShardTask> {
        let shard = &self.shards[&index];
        let votes = shard.ballot.voters().len();
        let is_short_of_votes = shard.decision == Decision::Pending && votes > 0;
        let is_slow = |node: &WorkerState, attempt: &Attempt| {
            // A copy takes as long as its shard is large, however quickly the shard was linked. So
            // may the others' work, if only one replica has been quick.
            let may_take_long = attempt.task != shard.first_task || is_short_of_votes && votes == 1;
            let (since, allowance) = if may_take_long && !node.is_missed {
                (
                    node.progressed.map_or(attempt.since, |it| it.max(attempt.since)),
                    4 * timeouts::SLOW_TASK,
                )
            } else {
                (attempt.since, timeouts::SLOW_TASK)
            };
            shard.quickest.is_some_and(|quickest| now - since > allowance + 4 * quickest)
        };
        let hopeful = self
            .live(index)
            .filter(|(node, attempt)| attempt.is_working() && !is_slow(node, attempt))
            .count();
        match self.holders(index).next() {
            Some((_, sealed)) if self.receipts(index).count() + hopeful < self.copies => {
                let from = self.holders(index).map(|(node, _)| node.peer.clone()).collect();
                Some(ShardTask::Copy { sealed: sealed.clone(), from })
            }
            None if is_short_of_votes => {
                let is_wanted = hopeful < shard.ballot.votes_wanted(self.lost(index));
                is_wanted.then(|| ShardTask::Borrow(shard.loan()))
            }
            // Only a replica makes the first copy of what has a source.
            None if hopeful == 0 => Some(shard.first_task.clone()),
            _ => None,
        }
    }

    /// Whether some node that has had nothing to do with a shard may yet be given it.
    pub(super) fn has_untried_node(&self, index: u32) -> bool {
        let shard = &self.shards[&index];
        let is_untried = |Member { peer, .. }: &Member| !shard.attempts.contains_key(&peer.id);
        shard.has_room() && self.members.iter().any(|it| it.takes_data() && is_untried(it))
    }

    fn next_task(&self, index: u32, members: &[Member], now: Instant) -> Option<(Peer, ShardTask)> {
        let (shard, task) = (&self.shards[&index], self.wanted_task(index, now)?);
        let is_for_anyone = task != shard.first_task || task == ShardTask::Generate;
        let has_room = is_for_anyone && shard.has_room();
        let outsiders = members.iter().filter(|member| {
            member.takes_data() && (has_room || shard.attempts.contains_key(&member.peer.id))
        });
        let is_member = |peer: &&Peer| members.iter().any(|member| member.peer.id == peer.id);
        let replicas = shard.replicas.all().iter().filter(|peer| !is_for_anyone || is_member(peer));
        let candidates =
            replicas.chain(outsiders.map(|member| &member.peer).filter(|_| is_for_anyone));
        let racks = members.iter().map(|member| (member.peer.id, member.rack.as_deref()));
        let racks = Racks::for_replicas(racks, self.copies);
        let ranked = candidates.filter(|peer| !self.is_down(peer.id)).filter_map(|peer| {
            let has_failed = match shard.attempts.get(&peer.id) {
                None => false,
                Some(Attempt {
                    state: TaskState::Failed { error, .. },
                    task: tried,
                    since,
                    ..
                }) => {
                    let is_repeat =
                        discriminant(tried) == discriminant(&task) || error.kind == ErrorKind::Full;
                    let is_due = now - *since >= timeouts::TASK_RETRY && !self.stands_still(now);
                    (!is_repeat || is_due).then_some(is_repeat)?
                }
                Some(_) => return None,
            };
            let load = self.nodes.get(&peer.id).map_or(0, |node| node.copies_asked);
            // The same replicas get the same substitute from job to job, which keeps groups few.
            let draw =
                Digest::of_value(&(shard.replicas.all().first().map(|first| first.id), peer.id));
            let crowds = racks.crowds(peer.id, self.hopes(index));
            let is_outside =
                [shard.replicas.all(), shard.replicas.members()].map(|it| !it.contains(peer));
            Some(((has_failed, is_outside, crowds, load, draw), peer))
        });
        ranked.min().map(|(_, peer)| (peer.clone(), task.clone()))
    }

    /// The live nodes that have a shard, or may yet make it.
    fn hopes(&self, index: u32) -> impl Iterator<Item = NodeId> {
        let hopeful =
            self.live(index).filter(|(_, it)| !matches!(it.state, TaskState::Failed { .. }));
        hopeful.map(|(node, _)| node.peer.id)
    }

    /// The most telling reason why the open shards are open.
    fn cause(&self) -> Error {
        let open = || self.open.iter().map(|index| &self.shards[index]);
        let absent = |shard: &Shard| -> Vec<_> {
            shard
                .replicas
                .all()
                .iter()
                .filter(|it| self.is_down(it.id))
                .map(|it| it.addr.clone())
                .collect()
        };
        // A replica that has only just been given a lost shard answers, and has nothing.
        if let Some(replicas) = open().map(absent).find(|it| it.len() >= self.copies) {
            let replicas = replicas.join(", ");
            return error!(
                Unavailable,
                "no replica of some bricks is answering ({replicas}); start one, and resubmit"
            );
        }
        let failures = open()
            .flat_map(|shard| shard.attempts.values())
            .filter_map(|attempt| attempt.failure.as_ref());
        let error =
            failures.map(|(error, _)| error).min_by_key(|error| error.kind != ErrorKind::Full);
        error.cloned().unwrap_or_else(|| {
            error!(Unavailable, "too few nodes are answering to keep {} copies", self.copies)
        })
    }

    pub(super) fn stuck(&self, error: Error) -> Halt {
        let unfinished = |index: &u32| {
            let attempts =
                self.shards[index].attempts.values().filter(|attempt| !is_copy(&attempt.task));
            let lists =
                attempts.filter_map(|attempt| attempt.failure.as_ref()).map(|(_, bricks)| bricks);
            let has_holder = self.holders(*index).next().is_some();
            (
                *index,
                lists
                    .filter(|bricks| !bricks.is_empty() && !has_holder)
                    .min_by_key(|bricks| bricks.len())
                    .cloned(),
            )
        };
        Halt::Stuck {
            error,
            finished: self.finished_so_far(),
            unfinished: Unfinished(self.open.iter().map(unfinished).collect()),
        }
    }
}
