//! One run's part of the node's cores and memory, and the accounts that its work is charged to.
//!
//! A run has only a few turns of each kind. That keeps the cores and the disk busy, and it stops a
//! large job from queueing all its bricks for the node's memory ahead of a small one.

use halocline_core::{BrickId, Counters, Result};
use halocline_platform::{Access, Account, Activity, Priority, Share, Stopwatch};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::lineup::Lineup;
use crate::{
    crosscheck::Role,
    local::{Budget, DEPTHS, LocalNode, Reservation},
    wire::{RunId, Spec, StripePlan},
};

/// The further turns of each kind that keep a further disk busy.
const TURNS_A_DISK: usize = 3;

/// The passes for other bricks that one run may have under way.
pub fn summaries_at_once(local: &LocalNode) -> usize {
    local.workers().cores() + 1 + TURNS_A_DISK * (local.workers().disks() - 1)
}

pub struct Resources {
    local: LocalNode,
    output_account: Account,
    exchange_account: Account,
    output_turns: Semaphore,
    /// A borrowed brick mostly waits for the link, and the node's own go on meanwhile.
    borrowed_turns: Semaphore,
    /// Further turns for the bricks that other nodes wait to start.
    followed_turns: Semaphore,
    lineup: Lineup,
    summary_turns: Semaphore,
    /// An author and its witnesses keep the same order, and so can share their reading.
    summary_lineup: Lineup,
    /// A run may take half of what its user may hold of carries and halos, and all for its summaries.
    inputs: Budget,
    summary_inputs: [Budget; DEPTHS],
}

impl Resources {
    pub fn new(
        local: LocalNode,
        id: RunId,
        spec: &Spec,
        (priority, access): (Priority, Access),
        timer: &Stopwatch,
    ) -> Self {
        let account =
            |priority| Account::new(Share { user: spec.user, job: id.stage.job.0, priority });
        let cores = local.workers().cores();
        let for_disks = TURNS_A_DISK * (local.workers().disks() - 1);
        // Only the page cache is filled before a pass has its turn. Any other spends much of it at the disk.
        let for_reads = if access == Access::Uncached { cores + 1 } else { 0 };
        // Keepers are waiting for each shard that this node holds, so none may queue for a turn.
        let holds = |plan: &&StripePlan| plan.holders().contains(&local.me().id);
        let slots: usize = spec.stripes.iter().filter(holds).map(|plan| plan.slots).sum();
        let summary_bytes = local.memory.summary_inputs(0, false).bytes();
        Self {
            output_account: account(priority).timed(timer, Activity::Compute),
            exchange_account: account(priority.awaited()).timed(timer, Activity::Summarise),
            output_turns: Semaphore::new(cores + 2 + slots + for_disks + for_reads),
            borrowed_turns: Semaphore::new(cores + 2),
            followed_turns: Semaphore::new(cores),
            lineup: Lineup::default(),
            summary_turns: Semaphore::new(summaries_at_once(&local)),
            summary_lineup: Lineup::default(),
            inputs: Budget::new(local.memory.inputs.bytes() / 2),
            summary_inputs: [summary_bytes; DEPTHS].map(Budget::new),
            local,
        }
    }

    /// The account for work on this node's own bricks.
    pub fn output_account(&self) -> &Account {
        &self.output_account
    }

    /// The account for work that other nodes wait for. Its counts go back with the replies.
    pub fn exchange_account(&self) -> &Account {
        &self.exchange_account
    }

    /// All counts so far that no reply has taken to another node.
    pub fn counts(&self) -> Counters {
        self.output_account.merge(&self.exchange_account.take());
        self.output_account.counts()
    }

    /// Waits for a turn at writing or checking one of the output's bricks.
    pub async fn output_turn(&self) -> SemaphorePermit<'_> {
        self.output_turns.acquire().await.expect("turns are never closed")
    }

    /// Notes the order in which a shard's bricks will be made.
    pub fn line_up(&self, shard: u32, bricks: &[BrickId]) {
        if self.local.settings.sharing.covers(self.output_account.priority()) {
            self.lineup.add(shard, bricks);
        }
    }

    /// Waits for a turn at computing one of the output's bricks, in the order of the [`Lineup`] until
    /// its shard is `followed`.
    pub async fn brick_turn(&self, brick: BrickId, followed: impl Future) -> SemaphorePermit<'_> {
        let hurrying = async {
            followed.await;
            self.followed_turns.acquire().await.expect("turns are never closed")
        };
        tokio::select! {
            biased;
            turn = self.lineup.in_order(brick, || self.output_turn()) => turn,
            turn = hurrying => turn,
        }
    }

    /// The same for a brick whose source is on other nodes.
    pub async fn borrowed_turn(&self) -> SemaphorePermit<'_> {
        self.borrowed_turns.acquire().await.expect("turns are never closed")
    }

    /// Waits for a turn at a pass over a brick that other bricks wait for.
    pub async fn summary_turn(&self, brick: BrickId) -> SemaphorePermit<'_> {
        let turn = self.summary_lineup.by_number(brick, || self.summary_turns.acquire());
        turn.await.expect("turns are never closed")
    }

    /// Waits for room for what one of the output's bricks gets from other nodes.
    pub async fn reserve_inputs(&self, bytes: u64) -> Result<Reservation> {
        let (all, share) = (&self.local.memory.inputs, self.output_account.share);
        let room = self.inputs.reserve(bytes).await.and(all.reserve_share(share, bytes).await?);
        if bytes > self.inputs.bytes() {
            self.local.oversized.notify_one();
        }
        Ok(room)
    }

    /// The same for a summary with this many exchanges below it. Each depth is a use of its
    /// own, so a summary never holds memory that those which it waits for will need.
    pub async fn reserve_summary(
        &self,
        depth: usize,
        bytes: u64,
        role: Role,
    ) -> Result<Reservation> {
        let own = match role {
            Role::Author => self.summary_inputs[depth].reserve(bytes).await,
            Role::Witness => Reservation::default(),
        };
        let all = self.local.memory.summary_inputs(depth, matches!(role, Role::Witness));
        Ok(own.and(all.reserve_share(self.output_account.share, bytes).await?))
    }

    /// The most that this run's summaries of one depth can hold.
    pub fn summary_capacity(&self, depth: usize) -> u64 {
        self.summary_inputs[depth].bytes()
    }
}
