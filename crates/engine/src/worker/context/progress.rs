//! How far one run has come: the state of its tasks, and what each of its bricks is doing.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use halocline_core::{BrickId, Error, ErrorKind, Region};
use halocline_platform::{Activity, DiskMeter, Lap, Stopwatch};
use halocline_store::{Entry, Size, parity::Imprint};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout},
};

use crate::{
    chart::{Phase, Shown},
    timeouts,
    wire::{Load, Outline, Report, ShardReuse, ShardTask, TaskNumber, TaskState, Written},
    worker::plan::StagePlan,
};

/// A brick that this node has finished.
#[derive(Clone, Serialize, Deserialize)]
pub struct Made {
    pub entry: Entry,
    pub size: Size,
    pub origin: Origin,
    /// Its term of the stage's [balance](crate::worker::balance).
    pub balance: u128,
    /// Of its stored tiles, if its shard was planned to be in a stripe.
    pub imprint: Imprint,
}

/// How much of a brick is earlier work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// None of it.
    New,
    /// All but these cells.
    Redone(Region),
    /// All of it.
    Linked,
}

impl Origin {
    /// Counts a brick of this origin into its shard's figures.
    pub fn add_to(self, reuse: &mut ShardReuse, brick: BrickId) {
        reuse.bricks += u64::from(self != Self::New);
        match self {
            Self::New => _ = reuse.fresh.insert(brick),
            Self::Redone(cells) => reuse.redone.push(cells),
            Self::Linked => {}
        }
    }
}

impl Made {
    /// A brick that takes no part in the balance, as any does that no scan goes through.
    pub fn new(entry: Entry, size: Size, origin: Origin) -> Self {
        Self { entry, size, origin, balance: 0, imprint: Imprint::default() }
    }
}

pub struct RunProgress {
    /// The part of the report that is kept up to date. Receivers wake only when a task ends.
    news: watch::Sender<Report>,
    made: Mutex<BTreeMap<BrickId, Made>>,
    /// By shard, with the last revision that lacks its end.
    reuses: Mutex<BTreeMap<u32, (u64, ShardReuse)>>,
    /// How many bricks have gone into parity.
    folded: Mutex<u64>,
    /// A brick may be in several phases at once, since its summary is made apart from its output.
    under_way: Mutex<BTreeSet<(BrickId, Phase)>>,
    /// See [`Report::headway`].
    finished: Mutex<BTreeSet<(BrickId, Phase)>>,
    stopwatch: Stopwatch,
    disk_meter: DiskMeter,
    started: Instant,
    /// When any node last worked on the stage, as far as the coordinator has said.
    stirred: Mutex<Instant>,
}

/// Shows a brick in a phase until this is dropped.
pub struct InPhase<'a> {
    progress: &'a RunProgress,
    brick: BrickId,
    phase: Phase,
    _waiting: Option<Lap>,
}

impl Drop for InPhase<'_> {
    fn drop(&mut self) {
        self.progress.under_way.lock().remove(&(self.brick, self.phase));
    }
}

impl RunProgress {
    pub fn new(stopwatch: Stopwatch, disk_meter: DiskMeter) -> Self {
        Self {
            news: watch::Sender::default(),
            made: Mutex::default(),
            reuses: Mutex::default(),
            folded: Mutex::default(),
            under_way: Mutex::default(),
            finished: Mutex::default(),
            stopwatch,
            disk_meter,
            started: Instant::now(),
            stirred: Instant::now().into(),
        }
    }

    /// Notes an assignment, and gives the tasks in it that must be started: those that are new, and
    /// those that failed under a lower number, or gave only a copy where a vote is now wanted. A
    /// [`ShardTask::Stop`] is among them if it has something to stop.
    pub fn accept(&self, tasks: BTreeMap<u32, (TaskNumber, ShardTask)>) -> Vec<(u32, ShardTask)> {
        let mut to_start = Vec::new();
        self.news.send_if_modified(|news| {
            for (shard, (number, task)) in tasks {
                let owes_vote = task.gives_vote() && !news.votes.contains_key(&shard);
                let suffices = |state: &TaskState| match state {
                    TaskState::Working => true,
                    TaskState::Sealed(_) => !owes_vote,
                    TaskState::Folded(_) => matches!(task, ShardTask::Fold(_)),
                    TaskState::Failed { .. } | TaskState::Stopped => false,
                };
                match news.tasks.get_mut(&shard) {
                    Some((known, _)) if *known >= number => {}
                    _ if task == ShardTask::Stop => {
                        let (known, state) =
                            news.tasks.entry(shard).or_insert((number, TaskState::Stopped));
                        *known = number;
                        to_start.extend((*state == TaskState::Working).then_some((shard, task)));
                    }
                    Some((known, state)) if suffices(state) => {
                        *known = number;
                        news.revision += 1;
                    }
                    _ => {
                        news.tasks.insert(shard, (number, TaskState::Working));
                        to_start.push((shard, task));
                    }
                }
            }
            false
        });
        to_start
    }

    pub fn end_task(&self, shard: u32, outcome: TaskState) {
        self.news.send_modify(|news| {
            let (_, state) = news.tasks.get_mut(&shard).expect("a task is accepted before it ends");
            assert_eq!(*state, TaskState::Working, "a shard has one task at a time");
            *state = outcome;
            news.revision += 1;
            if !news.is_busy() {
                news.finished_after.get_or_insert(self.started.elapsed());
            }
        });
    }

    /// Takes back a shard's receipt. Its task then counts as having failed.
    pub fn withdraw(&self, shard: u32, error: Error) {
        self.news.send_modify(|news| {
            if let Some((_, state @ (TaskState::Sealed(_) | TaskState::Folded(_)))) =
                news.tasks.get_mut(&shard)
            {
                *state = TaskState::Failed { error, unfinished: Vec::new() };
                news.revision += 1;
            }
        });
    }

    /// See [`Report::votes`]. It is reported with the end of the shard's task.
    pub fn note_vote(&self, shard: u32, vote: Outline) {
        self.news.send_if_modified(|news| {
            news.votes.insert(shard, vote);
            false
        });
    }

    /// See [`Report::was_refused`].
    pub fn note_failed_call(&self, error: &Error) {
        self.news.send_if_modified(|news| {
            news.was_refused |= error.kind == ErrorKind::Invalid;
            false
        });
    }

    pub fn age(&self) -> Duration {
        self.started.elapsed()
    }

    pub fn is_busy(&self) -> bool {
        self.news.borrow().is_busy()
    }

    /// Ends once a shard's task has been stopped.
    pub async fn stopped(&self, shard: u32) {
        let is_stopped =
            |news: &Report| matches!(news.tasks.get(&shard), Some((_, TaskState::Stopped)));
        drop(self.news.subscribe().wait_for(is_stopped).await);
    }

    /// Waits up to `hold` until no task is working and the report's revision is not the one `seen`.
    pub async fn wait_for_news(&self, seen: Option<u64>, hold: Duration) {
        let mut news = self.news.subscribe();
        let has_news = |news: &Report| Some(news.revision) != seen && !news.is_busy();
        drop(timeout(hold, news.wait_for(has_news)).await);
    }

    /// The report, without its counts, reuses, phases, incarnation and [work](super::WorkMeter).
    pub fn report(&self) -> Report {
        let news = self.news.borrow().clone();
        let bricks_done = self.made.lock().len() as u64 + *self.folded.lock();
        let headway = self.finished.lock().len() as u64;
        Report { bricks_done, headway, spent: self.stopwatch.spent(), load: self.load(), ..news }
    }

    fn load(&self) -> Load {
        use Activity::*;
        let spent = self.stopwatch.spent();
        Load {
            bytes: self.stopwatch.output().0,
            own_time: [Summarise, Compute, Read, Write, Queue]
                .map(|it| spent[it as usize])
                .iter()
                .sum(),
            longest_disk_call: self.disk_meter.load().longest_call,
            ..Load::default()
        }
    }

    /// See [`Outlook::still_for`](crate::wire::Outlook::still_for).
    pub fn note_still_for(&self, time: Duration) {
        *self.stirred.lock() = Instant::now() - time.min(self.started.elapsed());
    }

    /// Ends once the whole stage has stood still for a while. Until then, a late answer is only
    /// waiting its turn, and to ask again would lengthen the queues.
    pub async fn standstill(&self) {
        let deadline = || *self.stirred.lock() + timeouts::STANDSTILL;
        while Instant::now() < deadline() {
            sleep_until(deadline()).await;
        }
    }

    /// Notes how long a brick waited for its carries and halos.
    pub fn note_wait(&self, wait: Duration) {
        self.news.send_if_modified(|news| {
            news.longest_wait = news.longest_wait.max(wait);
            false
        });
    }

    /// A brick that an earlier try at its shard has finished.
    pub fn made(&self, brick: BrickId, is_there: impl Fn(&Made) -> bool) -> Option<Made> {
        let earlier = self.made.lock().get(&brick).cloned()?;
        if is_there(&earlier) {
            return Some(earlier);
        }
        self.made.lock().remove(&brick);
        None
    }

    /// Whether this node has come through a brick, for a copy or for parity.
    pub fn has_made(&self, brick: BrickId) -> bool {
        self.made.lock().contains_key(&brick)
            || self.finished.lock().contains(&(brick, Phase::Done))
    }

    pub fn note_made(&self, brick: BrickId, made: Made) {
        let earlier = self.made.lock().insert(brick, made);
        assert!(earlier.is_none(), "a run makes each brick once");
    }

    /// See [`Report::written`].
    pub fn note_written(&self, shard: u32, change: impl FnOnce(&mut Written)) {
        self.news.send_if_modified(|news| {
            change(news.written.entry(shard).or_default());
            false
        });
    }

    pub fn note_folded(&self) {
        *self.folded.lock() += 1;
    }

    /// Call it just before the shard's task ends.
    pub fn note_reuse(&self, shard: u32, reuse: ShardReuse) {
        if reuse.bricks > 0 {
            self.reuses.lock().insert(shard, (self.news.borrow().revision, reuse));
        }
    }

    /// See [`Report::reuses`].
    pub fn reuses_since(&self, seen: Option<u64>) -> BTreeMap<u32, ShardReuse> {
        let reuses = self.reuses.lock();
        let news = reuses.iter().filter(|(_, (revision, _))| seen <= Some(*revision));
        news.map(|(&shard, (_, reuse))| (shard, reuse.clone())).collect()
    }

    /// Notes that a shard's brick has come to the end of a phase. Only the first time counts.
    pub fn note_finished(&self, shard: u32, brick: BrickId, phase: Phase) {
        if self.finished.lock().insert((brick, phase)) {
            self.news.send_if_modified(|news| {
                *news.shard_headway.entry(shard).or_default() += 1;
                false
            });
        }
    }

    pub fn enter(&self, brick: BrickId, phase: Phase) -> InPhase<'_> {
        self.under_way.lock().insert((brick, phase));
        let waits = matches!(phase, Phase::Exchanging | Phase::Copying);
        let _waiting = waits.then(|| self.stopwatch.lap(Activity::Exchange));
        InPhase { progress: self, brick, phase, _waiting }
    }

    /// The phase of each brick of the chart that is past [`Phase::Queued`] here, by its position in the chart.
    pub fn phases(&self, plan: &StagePlan, report: &Report) -> Vec<(u16, Phase)> {
        let Shown { bricks, .. } = Shown::of(plan.layout(), &plan.stage().output);
        let (made, under_way) = (self.made.lock(), self.under_way.lock());
        let phase = |brick| {
            let task = report.tasks.get(&plan.layout().shard_of(brick)).map(|(_, state)| state);
            match (made.get(&brick), task) {
                (Some(Made { origin: Origin::Linked, .. }), _) => Some(Phase::Reused),
                (Some(_), _) | (_, Some(TaskState::Sealed(_) | TaskState::Folded(_))) => {
                    Some(Phase::Done)
                }
                (_, Some(TaskState::Failed { .. })) => Some(Phase::Failed),
                _ => {
                    let all = (brick, Phase::Queued)..=(brick, Phase::Failed);
                    under_way.range(all).next_back().map(|&(_, phase)| phase)
                }
            }
        };
        (0..).zip(bricks).filter_map(|(position, brick)| Some((position, phase(brick)?))).collect()
    }
}

#[cfg(test)]
mod tests {
    use halocline_core::error;

    use super::*;
    use crate::wire::Sealed;

    #[tokio::test]
    async fn a_task_starts_again_only_if_it_fell_short_and_its_number_has_risen() {
        let progress = RunProgress::new(Stopwatch::new(1), DiskMeter::new(1));
        let starts = |count| progress.accept([(7, ((1, count), ShardTask::Compute))].into()).len();
        assert_eq!([starts(1), starts(1), starts(2)], [1, 0, 0]);
        assert!(progress.is_busy());

        let error = error!(Unavailable, "a replica is down");
        progress.end_task(7, TaskState::Failed { error, unfinished: Vec::new() });
        assert_eq!([starts(2), starts(3)], [0, 1]);

        progress.end_task(7, TaskState::Sealed(Sealed::default()));
        assert_eq!([starts(3), starts(4)], [0, 1], "a copy is no vote");

        progress.note_vote(7, Sealed::default().outline());
        progress.end_task(7, TaskState::Sealed(Sealed::default()));
        assert_eq!(starts(5), 0);
        assert_eq!(progress.report().tasks[&7], ((1, 5), TaskState::Sealed(Sealed::default())));
        assert!(!progress.is_busy());
    }

    #[tokio::test]
    async fn a_shard_s_reuse_is_reported_until_a_coordinator_has_seen_its_end() {
        let progress = RunProgress::new(Stopwatch::new(1), DiskMeter::new(1));
        progress.accept([(7, ((1, 1), ShardTask::Compute))].into());
        let before = progress.report().revision;
        progress.note_reuse(7, ShardReuse { bricks: 5, ..ShardReuse::default() });
        progress.end_task(7, TaskState::Sealed(Sealed::default()));
        let seen = [None, Some(before), Some(progress.report().revision)];
        assert_eq!(seen.map(|seen| progress.reuses_since(seen).len()), [1, 1, 0]);
    }

    #[tokio::test]
    async fn a_stop_takes_no_receipt_and_holds_only_against_lower_numbers() {
        use ShardTask::{Compute, Stop};
        let progress = RunProgress::new(Stopwatch::new(1), DiskMeter::new(1));
        let acts = |count, task| progress.accept([(7, ((1, count), task))].into()).len();
        assert_eq!(
            [acts(2, Stop), acts(1, Compute), acts(3, Compute), acts(2, Stop)],
            [0, 0, 1, 0]
        );
        assert_eq!(acts(4, Stop), 1);

        let sealed = TaskState::Sealed(Sealed::default());
        progress.end_task(7, sealed.clone());
        assert_eq!(acts(5, Stop), 0);
        assert_eq!(progress.report().tasks[&7], ((1, 5), sealed));
    }
}
