//! What one run's passes need, and the rules that keep both the disk and the link busy with it.
//!
//! A stretch is *due* once its pass has begun and is within a [window](WINDOW_BYTES) of it. The link
//! takes stretches that another voter has read: the due ones, and then the next while memory lasts.
//! Each disk reads its own bricks' stretches, in this order:
//!
//! 1. At once, the due stretches that were dealt to this node, and any that a pass has waited too
//!    long for. While the cores are the limit it reads all due ones, and nothing is shared.
//! 2. When it is running out of work, due stretches that nobody has claimed.
//! 3. Failing that, stretches that were dealt to this node and are not yet due, while memory lasts.
//! 4. Failing that, due stretches that another voter has read as well, since the link is behind.

use std::collections::{BTreeMap, VecDeque};

use halocline_core::{JobId, NodeId};
use halocline_store::{Load, Reach};
use tokio::{
    sync::{oneshot, watch},
    time::Instant,
};

use super::{
    need::{
        Elsewhere::{self, BeingRead, Claiming, Coming, Ready, Unclaimed},
        Need, Outcome,
    },
    scheduler::{Reporter, Reports, Tiles},
};
use crate::{
    local::{LocalNode, Sharing},
    timeouts,
};

/// A pass's stretches are due until they reach so many bytes, or are so many.
const WINDOW_BYTES: u64 = 6 << 20;
const WINDOW_STRETCHES: usize = 24;
/// It is handed stretches until they reach so many bytes, so that a turn on a core is seldom cut short.
const HANDFUL_BYTES: u64 = 3 << 19;
/// It waits for another voter for this many times the length of a task at its own disk.
const PATIENCE: u32 = 30;
/// A claim takes a round trip, so it is made while the job's [backlog](Load::backlog) is still this long.
const CLAIMING_BACKLOG: f64 = 3.0;
/// The link looks for work among so many later stretches of each of so many passes.
const NEAR_STRETCHES: usize = 4;
const NEAR_PASSES: usize = 16;

/// A need, with what it takes to start its next step.
type Step<'a> = (&'a mut Need, Reporter<'a>);

/// Passes are served in this order, which is much the same on all voters.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// Other bricks wait for any other pass.
    pub is_output: bool,
    pub place: Option<(usize, u32)>,
    pub serial: u64,
}

pub struct Pass {
    needs: VecDeque<Need>,
    /// Which of the node's disks has its brick.
    disk: usize,
    /// How many it has been handed, and how many of the rest are due.
    handed: usize,
    due: usize,
    /// Where to send the next ones, and since when it has waited.
    waiting: Option<(oneshot::Sender<Tiles>, Instant)>,
    may_preload: bool,
    /// Whether its brick is coming into the page cache, so that nothing of it is worth taking.
    is_preloaded: bool,
}

impl Pass {
    pub fn new(needs: VecDeque<Need>, disk: usize, may_preload: bool) -> Self {
        Self { needs, disk, handed: 0, due: 0, waiting: None, may_preload, is_preloaded: false }
    }

    /// The most that its due stretches and those in its hands can take.
    pub fn memory_bytes(&self) -> u64 {
        let sizes = self.needs.iter().map(Need::bytes);
        (WINDOW_BYTES + HANDFUL_BYTES + 2 * sizes.clone().max().unwrap_or(0)).min(sizes.sum())
    }

    fn is_shared_on(&self, disk: usize) -> bool {
        self.disk == disk && !self.is_preloaded
    }

    /// Its next stretches, up to the one with which they reach so many bytes.
    fn next(&self, bytes: u64) -> impl Iterator<Item = &Need> {
        self.needs.iter().take(WINDOW_STRETCHES).scan(0, move |before, need| {
            (std::mem::replace(before, *before + need.bytes()) < bytes).then_some(need)
        })
    }

    fn due<'a>(&'a mut self, rank: Rank, reports: &'a Reports) -> impl Iterator<Item = Step<'a>> {
        let numbered = self.needs.range_mut(..self.due).zip(self.handed..);
        numbered.map(move |(need, number)| (need, reports.of(rank, number)))
    }

    /// The stretches after those, unless they have arrived or are being read here.
    fn later<'a>(&'a mut self, rank: Rank, reports: &'a Reports) -> impl Iterator<Item = Step<'a>> {
        let numbered = self.needs.range_mut(self.due..).zip(self.handed + self.due..);
        let open = numbered.filter(|(need, _)| need.open().is_some());
        open.map(move |(need, number)| (need, reports.of(rank, number)))
    }

    fn hand_over(&mut self) {
        let count = self.next(HANDFUL_BYTES).take_while(|need| need.has_arrived()).count();
        if let Some((sender, _)) = self.waiting.take_if(|_| count > 0) {
            drop(sender.send(self.needs.drain(..count).flat_map(Need::into_tiles).collect()));
            self.handed += count;
            self.widen();
        }
    }

    fn widen(&mut self) {
        self.due = self.next(WINDOW_BYTES).count();
        self.needs.iter_mut().take(self.due).for_each(Need::fall_due);
    }
}

pub struct Agenda {
    local: LocalNode,
    job: JobId,
    load: watch::Receiver<Load>,
    passes: BTreeMap<Rank, Pass>,
    reports: Reports,
}

impl Agenda {
    pub fn new(local: &LocalNode, job: JobId, reports: Reports) -> Self {
        Self {
            local: local.clone(),
            job,
            load: local.store.load(),
            passes: BTreeMap::new(),
            reports,
        }
    }

    pub fn load(&self) -> watch::Receiver<Load> {
        self.load.clone()
    }

    pub fn add(&mut self, rank: Rank, pass: Pass) {
        self.passes.insert(rank, pass);
    }

    pub fn remove(&mut self, rank: Rank) {
        self.passes.remove(&rank);
    }

    /// Ends all the passes' streams, so that they read for themselves.
    pub fn dismiss(&mut self) {
        for pass in std::mem::take(&mut self.passes).into_values().filter(|it| it.may_preload) {
            pass.needs.front().map(Need::preload_brick);
        }
    }

    /// Sends a pass its next stretches once they have arrived. With none left, it drops the sender.
    pub fn want(&mut self, rank: Rank, sender: oneshot::Sender<Tiles>) {
        if let Some(pass) = self.passes.get_mut(&rank).filter(|pass| !pass.needs.is_empty()) {
            pass.waiting = Some((sender, Instant::now()));
            pass.widen();
            pass.hand_over();
        }
    }

    pub fn note(&mut self, rank: Rank, number: usize, outcome: Outcome) {
        if let Some(pass) = self.passes.get_mut(&rank)
            && let Some(need) =
                number.checked_sub(pass.handed).and_then(|at| pass.needs.get_mut(at))
        {
            need.note(outcome, &self.reports.of(rank, number));
            pass.hand_over();
        }
    }

    /// Starts all that should start now, and says when to look again if nothing else happens.
    pub fn act(&mut self, is_link_slow: bool) -> Option<Instant> {
        let shares = self.local.settings.sharing == Sharing::Always
            || (self.load.borrow().is_disk_bound() && !is_link_slow);
        let next_overdue = self.read_overdue();
        if !shares && self.load.borrow().is_reading_cheap() {
            self.preload();
        }
        self.read_alone(shares);
        if shares {
            self.claim_own();
            self.use_link();
            let disks = 0..self.local.workers().disks();
            disks.clone().for_each(|disk| self.claim_others(disk));
            // They take turns, since they share the memory for it.
            while disks.clone().filter(|&disk| self.read_early(disk)).count() > 0 {}
            disks.for_each(|disk| self.read_again(disk));
            self.due().for_each(|(need, reporter)| need.find(&reporter));
            self.near().for_each(|(need, reporter)| need.find(&reporter));
        }
        next_overdue
    }

    /// The due stretches that may be shared, the most urgent first.
    fn due(&mut self) -> impl Iterator<Item = Step<'_>> {
        let shared = self.passes.iter_mut().filter(|(_, pass)| !pass.is_preloaded);
        shared.flat_map(|(&rank, pass)| pass.due(rank, &self.reports))
    }

    /// Those of them that one disk has.
    fn due_on(&mut self, disk: usize) -> impl Iterator<Item = Step<'_>> {
        let shared = self.passes.iter_mut().filter(move |(_, pass)| pass.is_shared_on(disk));
        shared.flat_map(|(&rank, pass)| pass.due(rank, &self.reports))
    }

    /// Those that the link may take before they are due.
    fn near(&mut self) -> impl Iterator<Item = Step<'_>> {
        let shared = self.passes.iter_mut().filter(|(_, pass)| !pass.is_preloaded);
        shared
            .take(NEAR_PASSES)
            .flat_map(|(&rank, pass)| pass.later(rank, &self.reports).take(NEAR_STRETCHES))
    }

    fn count(&mut self, state: Elsewhere) -> usize {
        self.due().filter(|(need, _)| need.open() == Some(state)).count()
    }

    /// How many more reads may be under way.
    fn free_reads(&self) -> usize {
        self.local.workers().reads().saturating_sub(self.reports.reads())
    }

    /// Whether the job's [backlog](Load::backlog) is under this, and another read may start. Many disks
    /// can read while their writes wait, so two reads may also run whenever every pass is waiting.
    fn has_spare_time(&self, disk: usize, backlog: f64) -> bool {
        let all_wait = || self.passes.values().all(|pass| pass.due == 0 || pass.waiting.is_some());
        (self.free_reads() > 0 && self.backlog(disk) < backlog)
            || (self.reports.reads() < 2 && all_wait())
    }

    fn backlog(&self, disk: usize) -> f64 {
        self.load.borrow().backlog(self.job.0, disk)
    }

    /// A slow reader holds a pass up for only so long, even if the disk never has spare time.
    fn read_overdue(&mut self) -> Option<Instant> {
        let patience = PATIENCE * self.local.workers().disk_task_time();
        let patience = patience.clamp(timeouts::HEDGE_SILENCE, timeouts::SLOW_READ);
        let deadlines = self.passes.iter_mut().filter_map(|(&rank, pass)| {
            let deadline = pass.waiting.as_ref()?.1 + patience;
            let need = pass.needs.front_mut().filter(|need| need.open().is_some())?;
            if Instant::now() < deadline {
                return Some(deadline);
            }
            let reporter = self.reports.of(rank, pass.handed);
            if need.open() == Some(Unclaimed) {
                need.claim(&reporter);
            }
            need.read(Reach::Exact, &reporter);
            None
        });
        deadlines.min()
    }

    /// Loading whole files is the cheapest way into the page cache, and later out of it.
    fn preload(&mut self) {
        for pass in self.passes.values_mut().take(2 * self.local.workers().cores() + 4) {
            if std::mem::take(&mut pass.may_preload) {
                pass.is_preloaded = pass.needs.front().is_some_and(Need::preload_brick);
            }
        }
    }

    fn read_alone(&mut self, shares: bool) {
        let (free, reports) = (self.free_reads(), &self.reports);
        let alone = self.passes.iter_mut().filter(|(_, pass)| pass.is_preloaded || !shares);
        let reads = alone.flat_map(|(&rank, pass)| {
            let reach = if pass.is_preloaded { Reach::Onward } else { Reach::Exact };
            pass.due(rank, reports).map(move |(need, reporter)| (need, reporter, reach))
        });
        for (need, reporter, reach) in reads.filter(|it| it.0.open().is_some()).take(free) {
            need.read(reach, &reporter);
        }
    }

    fn claim_own(&mut self) {
        let free = self.free_reads().saturating_sub(self.count(Claiming));
        let own = self.due().filter(|(need, reporter)| {
            need.open() == Some(Unclaimed) && (!reporter.rank.is_output || need.is_own())
        });
        for (need, reporter) in own.take(free) {
            need.claim(&reporter);
        }
    }

    fn claim_others(&mut self, disk: usize) {
        if self.has_spare_time(disk, CLAIMING_BACKLOG)
            && !self.local.peers.is_slow(self.local.me().id)
        {
            let free =
                self.local.workers().reads().div_ceil(3).saturating_sub(self.count(Claiming));
            let unclaimed = self.due_on(disk).filter(|(need, _)| need.open() == Some(Unclaimed));
            unclaimed.take(free).for_each(|(need, reporter)| need.claim(&reporter));
        }
    }

    /// Claims the next of this node's stretches that is not due. False if there is none, or no time or room.
    fn read_early(&mut self, disk: usize) -> bool {
        if !self.has_spare_time(disk, 1.0) {
            return false;
        }
        let shared =
            self.passes.iter_mut().filter(|(rank, pass)| rank.is_output && pass.is_shared_on(disk));
        let mut later = shared.flat_map(|(&rank, pass)| pass.later(rank, &self.reports));
        let next = later.find(|(need, _)| need.open() == Some(Unclaimed) && need.is_own());
        let Some((need, reporter)) = next else { return false };
        let has_room = need.reserve_early(&self.local.memory.read_early);
        if has_room {
            need.claim(&reporter);
        }
        has_room
    }

    /// Reads what is least likely to come soon in another way. Only an idle disk races the link.
    fn read_again(&mut self, disk: usize) {
        while self.has_spare_time(disk, 1.0) {
            let is_idle = self.backlog(disk) == 0.0;
            // Time that other jobs can use is not spare, except to a job that goes ahead of them.
            let is_wanted = self.load.borrow().backlog_besides(self.job.0, disk) >= 1.0;
            let allowed = self.due_on(disk).filter(|(need, _)| !is_wanted || need.is_urgent());
            let ranked = allowed.filter_map(|(need, reporter)| match need.open()? {
                Claiming => Some((0, need, reporter)),
                Unclaimed => Some((1, need, reporter)),
                BeingRead | Ready(_) => Some((2, need, reporter)),
                Coming(_) => is_idle.then_some((3, need, reporter)),
            });
            let Some((_, need, reporter)) = ranked.min_by_key(|(order, ..)| *order) else {
                return;
            };
            if need.open() == Some(Unclaimed) {
                need.claim(&reporter);
            }
            need.read(Reach::Exact, &reporter);
        }
    }

    /// No reader gets more than a quarter of the turns, so a slow one leaves room for others.
    fn use_link(&mut self) {
        let turns = self.local.workers().cores().clamp(2, 4) * 4;
        let sender = |(need, _): Step| match need.open() {
            Some(Coming(reader)) => Some(reader),
            _ => None,
        };
        let mut senders: Vec<NodeId> = self.due().filter_map(sender).collect();
        senders.extend(self.near().filter_map(sender));
        let local = self.local.clone();
        let mut take = |(need, reporter): Step, is_due: bool| {
            if let Some(Ready(reader)) = need.open()
                && senders.len() < turns
                && senders.iter().filter(|&&it| it == reader).count() < turns / 4
                && (is_due || need.reserve_early(&local.memory.taken_early))
            {
                senders.push(reader);
                need.take(reader, &reporter);
            }
        };
        self.due().for_each(|it| take(it, true));
        self.near().for_each(|it| take(it, false));
    }
}
