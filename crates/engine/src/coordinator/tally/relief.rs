//! Relieving the nodes that will finish late: work goes to the node that would finish it soonest.
//!
//! The late node's task is not stopped, but *set aside* until it has finished its others. So a wrong
//! [forecast](super::forecast) loses no work, and whoever finishes first stops the [loser](super::losers).

use std::{collections::BTreeSet, iter::repeat, time::Duration};

use halocline_core::{NodeId, Peer};
use tracing::Level;

use super::{
    Shard, Tally,
    forecast::{POOR_BORROWER, UsualTask, Work},
    staffing::Want,
};
use crate::{
    crosscheck::vote::Decision,
    wire::{Loan, Report, ShardTask, TaskState},
};

/// Work that reads no source makes an archive, which later jobs want evenly spread. So it moves only
/// off a node whose pace is under this, and which is so many seconds behind.
const POOR_ARCHIVER: f64 = 0.2;
const ARCHIVER_LAG: f64 = 4.0;
/// What a substitute at a striped shard is charged for its lenders' work.
const LENDING_IN_STRIPES: f64 = 0.75;
/// The first guess of the links counts on so many tasks a node, however few a stage has.
const LEAST_TASKS: f64 = 12.0;
/// The most that a substitute in a rerun is charged, as a multiple of a replica's work. Reuse is not free.
const DEAREST_SUBSTITUTE: f64 = 32.0;
/// How often the forecast is logged at first, and for how many of the latest nodes.
const LOG_PERIOD: Duration = Duration::from_millis(500);
const LOGGED_NODES: usize = 8;

/// The cells that some tasks have done, and those of them that were earlier work.
#[derive(Clone, Copy, Default)]
pub struct Reuse {
    done: u64,
    reused: u64,
}

impl Reuse {
    /// How many times as much a node must compute, if it has no earlier work. None until any is done.
    fn dearness(self) -> Option<f64> {
        let Self { done, reused } = self;
        (done > 0)
            .then(|| (done as f64 / done.saturating_sub(reused) as f64).min(DEAREST_SUBSTITUTE))
    }
}

impl Shard {
    /// Whether a node's task is part of a stripe.
    fn ties(&self, node: NodeId) -> bool {
        self.plan.stripe.is_some() || self.tasks[&node].folds()
    }
}

impl Tally<'_> {
    pub(super) fn make_forecast(&mut self) {
        let sizes = Vec::from_iter(self.shards.values().filter_map(|shard| shard.cells));
        self.usual_cells = (sizes.iter().sum::<u64>() as f64 / sizes.len().max(1) as f64).max(1.0);
        let tasks = self.open_shards().flat_map(|shard| self.live(shard).zip(repeat(shard)));
        let tasks =
            tasks.filter(|((_, task), _)| task.is_working()).map(|((node, task), shard)| {
                (node, self.work_left(shard, node), !self.is_given_up(shard, node, task))
            });
        let rates = self.speeds.rates(self.now).filter(|(node, _)| self.answers(*node));
        let age = (self.now - self.started).as_secs_f64();
        let tasks_a_node = (self.copies * self.shards.len()) as f64 / self.shards_of.len() as f64;
        let (tasks_a_node, loan_seconds) = (tasks_a_node.max(LEAST_TASKS), self.loan_seconds);
        let usual = UsualTask { cells: self.usual_cells, tasks_a_node, loan_seconds };
        self.forecast = self.forecast.next(age, usual, rates, tasks);
    }

    pub(super) fn log_forecast(&mut self) {
        let period = LOG_PERIOD.max((self.now - self.started) / 10);
        if tracing::enabled!(Level::DEBUG) && self.now - self.logged >= period {
            self.logged = self.now;
            tracing::debug!("forecast: {}", self.forecast.basis());
            for node in self.forecast.latest_first().into_iter().take(LOGGED_NODES) {
                tracing::debug!("  {}", self.forecast.account_of(node));
            }
        }
    }

    /// Counts the work that a report is the first to show, for its node and for the lenders.
    pub(super) fn credit(&mut self, node: NodeId, report: &Report) {
        for (index, progress) in &report.progress {
            let Some(shard) = self.shards.get(index) else { continue };
            let Some(task) = shard.tasks.get(&node) else { continue };
            let done = progress.cells_done.saturating_sub(task.progress.cells_done);
            let reused = progress.cells_reused.saturating_sub(task.progress.cells_reused);
            let work = Work { cells: done as f64, ..self.work(shard, node, &task.order) };
            if shard.plan.workers.iter().any(|worker| worker.id == node) {
                let add = |it: &mut Reuse| {
                    *it = Reuse { done: it.done + done, reused: it.reused + reused }
                };
                add(&mut self.shard(*index).reuse);
                add(&mut self.reuse);
            }
            let (making, lending) = self.forecast.costs(&work);
            self.speeds.credit(node, making, work.carried());
            work.lenders.iter().for_each(|&lender| self.speeds.credit(lender, lending, 0.0));
        }
    }

    /// What a node would have to do, if it were given this order.
    pub(super) fn work(&self, shard: &Shard, node: NodeId, order: &ShardTask) -> Work {
        let has_source = shard.plan.sources.iter().any(|it| it.id == node);
        match order {
            // A stripe was chosen for its fast links, so lending only adds to the work.
            ShardTask::Borrow(_) if shard.was_striped && !has_source => {
                let work = self.work_from(shard, &[]);
                Work { density: work.density + LENDING_IN_STRIPES, ..work }
            }
            _ if shard.was_striped => self.work_from(shard, &[]),
            ShardTask::Copy { from, .. } => self.work_from(shard, from),
            ShardTask::Borrow(loan) if !has_source => self.borrowed_work(shard, loan),
            _ => self.work_from(shard, &[]),
        }
    }

    fn borrowed_work(&self, shard: &Shard, loan: &Loan) -> Work {
        let work = self.work_from(shard, loan.values().next().map_or(&[], |it| &it.lenders));
        let dearness = shard.reuse.dearness().or(self.reuse.dearness()).unwrap_or(1.0);
        Work { density: work.density * dearness, ..work }
    }

    pub(super) fn work_from(&self, shard: &Shard, lenders: &[Peer]) -> Work {
        let lenders = lenders.iter().map(|lender| lender.id).filter(|&it| self.answers(it));
        let (quick, slow): (Vec<_>, _) = lenders.partition(|&it| !self.speeds.is_slow(it));
        let cells = shard.cells.map_or(self.usual_cells, |cells| cells as f64);
        Work {
            cells,
            density: shard.plan.density,
            lenders: if quick.is_empty() { slow } else { quick },
        }
    }

    /// Until a node has sealed a shard, it has something left.
    fn work_left(&self, shard: &Shard, node: NodeId) -> Work {
        let task = &shard.tasks[&node];
        let all = self.work(shard, node, &task.order);
        Work { cells: (all.cells - task.progress.cells_done as f64).max(1.0), ..all }
    }

    /// Relieves the latest node of one task, for as long as that helps any. Gives the nodes whose
    /// tasks have changed. With one copy, a substitute would have only the late node to borrow from.
    pub(super) fn relieve(&mut self) -> BTreeSet<Peer> {
        let mut changed = BTreeSet::new();
        if self.copies == 1 {
            return changed;
        }
        for node in self.speeds.slow() {
            if self.forecast.is_late_for_stripes(node) && self.has_long_been_slow(node) {
                self.give_up_stripes(node);
            }
        }
        let (mut late, mut floor) = (Vec::from_iter(self.forecast.late()), 0f64);
        loop {
            late.sort_by_cached_key(|&node| self.forecast.end(node).to_bits());
            let Some(node) = late.pop().filter(|&node| self.forecast.end(node) > floor) else {
                return changed;
            };
            match self.hand_over_one(node) {
                Some(taker) => {
                    changed.extend([taker, self.roll.peer(node).clone()]);
                    late.extend(self.forecast.is_late(node).then_some(node));
                }
                None => floor = floor.max(self.forecast.floor_set_by(node)),
            }
        }
    }

    /// The shards at which a node is at work, and has fallen behind another.
    fn lagging(&self, node: NodeId) -> impl Iterator<Item = (u32, &Shard)> {
        let open = self.shards_of(node).into_iter().filter(|index| self.open.contains(index));
        open.map(|index| (index, &self.shards[&index])).filter(move |(_, shard)| {
            shard.decision == Decision::Pending
                && self.hopeful(shard).any(|it| it == node)
                && shard.tasks[&node].order.gives_vote()
                && (self.forecast.has_stopped(node)
                    || self.live(shard).any(|(other, _)| self.is_ahead(shard, other, node)))
        })
    }

    /// If no other worker is ahead of a late node, then it is the shard that takes long, or what it
    /// waits for. That would hold up a substitute too. A reduction's shards wait for other nodes' passes,
    /// of which forecasts know nothing, so there a worker must have made more of this very shard.
    fn is_ahead(&self, shard: &Shard, worker: NodeId, late: NodeId) -> bool {
        let (task, own) = (&shard.tasks[&worker], &shard.tasks[&late]);
        match task.state {
            TaskState::Sealed(_) | TaskState::Folded(_) => true,
            TaskState::Working => {
                !task.is_aside
                    && self.forecast.beats(self.forecast.end(worker), late)
                    && (self.backlogs.is_empty()
                        || task.progress.bricks_done > own.progress.bricks_done)
            }
            TaskState::Failed { .. } | TaskState::Stopped => false,
        }
    }

    /// Gives one of a node's tasks to a node that would finish it sooner, if there is one. A
    /// task at a striped shard cannot be set aside, so to give it away would only add work.
    fn hand_over_one(&mut self, node: NodeId) -> Option<Peer> {
        let movable = self.lagging(node).filter(|(_, shard)| {
            !shard.was_striped
                && !shard.ties(node)
                && self.may_lose(shard, node)
                && self.forecast.is_relieved(node, &self.work_left(shard, node))
        });
        let movable = Vec::from_iter(movable.map(|(index, _)| index));
        let (index, taker) = self.best_substitute(node, &movable)?;
        self.put_aside(index, node);
        let order = self.order(&self.shards[&index], Want::Maker);
        self.name_substitute(index, &taker, order);
        Some(taker)
    }

    fn may_lose(&self, shard: &Shard, node: NodeId) -> bool {
        if shard.plan.loan.is_empty() {
            return self.forecast.is_under(POOR_ARCHIVER, node)
                && self.forecast.is_behind_by(ARCHIVER_LAG, node);
        }
        self.work_left(shard, node).lenders.is_empty()
            || self.forecast.is_under(POOR_BORROWER, node)
    }

    /// A further node for one of these shards: that whose lenders would finish first, counting twice
    /// what the late node has made of it already.
    fn best_substitute(&self, late: NodeId, shards: &[u32]) -> Option<(u32, Peer)> {
        let costs = shards.iter().filter_map(|&index| {
            let shard = &self.shards[&index];
            let mut work = self.borrowed_work(shard, &shard.plan.loan);
            work.lenders.retain(|&lender| lender != late);
            let done = shard.tasks[&late].progress.cells_done as f64;
            let end = self.forecast.lenders_end(&work);
            let cost = self.forecast.lenders_end(&Work { cells: work.cells + 2.0 * done, ..work });
            self.forecast.beats(end, late).then_some((cost, index, shard))
        });
        let (_, index, shard) = costs.min_by(|a, b| a.0.total_cmp(&b.0))?;
        let taker = self.taker_in_place_of(shard, late)?;
        let order = self.order(shard, Want::Maker);
        let end = self.forecast.end_with(taker.id, &self.work(shard, taker.id, &order));
        self.forecast.beats(end, late).then_some((index, taker))
    }

    /// Ceases to count on a node for any of its places in stripes. Other nodes are then found as they
    /// are for a dead one. That cannot be undone, so it must be slow itself, and not only held up.
    fn give_up_stripes(&mut self, node: NodeId) {
        if !self.lagging(node).any(|(_, shard)| shard.ties(node)) {
            return;
        }
        for index in self.shards_of(node) {
            let shard = &self.shards[&index];
            if self.hopeful(shard).any(|it| it == node) && shard.ties(node) {
                self.put_aside(index, node);
            }
        }
    }

    fn put_aside(&mut self, index: u32, node: NodeId) {
        let (account, basis) = (|| self.forecast.account_of(node), || self.forecast.basis());
        tracing::debug!(shard = index, "a task is set aside: {} {}", account(), basis());
        let work = self.work_left(&self.shards[&index], node);
        self.forecast.remove(node, &work);
        self.relieved.insert(node);
        self.shard(index).tasks.entry(node).and_modify(|task| task.is_aside = true);
    }
}
