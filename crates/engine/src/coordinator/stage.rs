//! Running one stage: sending each worker its assignment, and hearing its reports.
//!
//! An assignment is a long poll. It lists a worker's new tasks, and the worker answers with a
//! report once it has news or has held the call for a while. The driver then sends it again. The
//! [`Tally`] decides what the tasks are; this module only moves messages.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use halocline_catalog::Job;
use halocline_core::{Counter, NodeId, Peer, Stored};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use super::{
    FanOut,
    arrays::{Arrays, Manifests, StageSetup},
    attempts::AttemptBudget,
    costs::Costs,
    fan_out::setup_bytes,
    losses::Losses,
    observers::{Look, Observers},
    roll::{Roll, Verdict},
    roll_call::RollCall,
    shards::ShardPlan,
    tally::{Finished, Halt, Patience, Tally},
};
use crate::{
    chart::{Chart, Shown},
    local::LocalNode,
    timeouts,
    wire::{Assignment, Forward, Heard, Inspection, Progress, RunId, Setup},
};

/// To send a longer setup again costs more than to wait for it.
const LONG_SETUP_BYTES: usize = 128 << 10;

/// What came of running a stage.
pub struct StageOutcome {
    /// Every shard with its receipts, or why there are too few.
    pub result: Result<BTreeMap<u32, Finished>, Halt>,
    /// The nodes whose copy of some shard lost a vote.
    pub outvoted: BTreeSet<NodeId>,
    /// See [`Tally::has_dissent_over_totals`].
    pub has_dissent_over_totals: bool,
}

/// The parts of a job's driver that a stage uses.
pub struct StageDriver<'a> {
    pub local: &'a LocalNode,
    pub job: &'a Job,
    pub arrays: &'a Arrays,
    pub budget: &'a mut AttemptBudget,
    pub observers: &'a mut Observers,
    pub costs: &'a mut Costs,
    /// Whether another coordinator could take the job.
    pub may_resign: bool,
    /// The bytes that a link carries in a second, if links have been timed.
    pub link_rate: Option<u64>,
}

/// A stage that is running.
struct Polling<'a> {
    driver: StageDriver<'a>,
    run: RunId,
    started: Instant,
    /// The roster's stamp at that time.
    stamp: u64,
    /// The stage's [`Spec`](crate::wire::Spec), serialised once for all workers.
    spec: Bytes,
    tally: Tally<'a>,
    polls: BTreeMap<NodeId, Poll>,
    /// One for each fan-out group that has assignments open.
    in_flight: FuturesUnordered<BoxFuture<'static, Vec<Answer>>>,
    /// How long a worker may be silent before it counts as down, early in the stage.
    max_silence: Duration,
    /// The nodes that all workers have been told are slow.
    slow: BTreeSet<NodeId>,
    roll_call: RollCall,
    /// Whether each node is to report as it takes up the stage. Shards may [leave](super::arrays::rehome)
    /// nodes that never have, so the work must not kill them first.
    wants_first_reports: bool,
}

/// How the polling of one worker stands.
#[derive(Default)]
struct Poll {
    manifests: Manifests,
    /// The revision of its last report. None if it must be sent the setup.
    seen: Option<u64>,
    /// Whether it has reported that it has done all that it was given.
    is_done: bool,
    /// Counts the assignments sent to it. The answer to any but the last is ignored.
    serial: u64,
    /// Whether a long setup is on its way to it. New tasks wait for that, and do not replace it.
    awaits_setup: bool,
}

/// What came of one assignment.
struct Answer {
    peer: Peer,
    serial: u64,
    heard: Heard,
}

impl<'a> StageDriver<'a> {
    /// Makes one attempt at a stage, until each shard is synced on enough live nodes, or it is stuck.
    pub async fn run(
        self,
        run: RunId,
        StageSetup { mut spec, manifests, .. }: StageSetup,
        plans: BTreeMap<u32, ShardPlan>,
        roll: &'a mut Roll,
        patience: Patience,
    ) -> StageOutcome {
        self.observers.set_progress(Progress {
            stage: run.stage.index,
            stages: self.job.submission.program.stages.len() as u32,
            position: 0,
            bricks_done: 0,
            bricks_total: spec.layout.positions(&spec.stage.output).cells(),
        });
        self.costs.times.begin(run);
        let copies = self.local.catalog.copies() as usize;
        roll.forget_unless(|verdict| verdict == Verdict::Unreachable);
        // A node that has just joined or returned would be given a substitute for nothing.
        let catalog = &self.local.catalog;
        if spec.placement.nodes().iter().any(|it| catalog.doubts(it.id) || !catalog.hears(it.id)) {
            drop(timeout(timeouts::HEDGE_SILENCE, catalog.fresh_members()).await);
        }
        let inputs = Vec::from_iter(spec.reads.keys().chain(spec.tables.keys()).copied());
        let losses = Losses::among(self.local, self.arrays, &inputs).await;
        let (members, suspects) = (self.local.catalog.members(), spec.policy.suspects.clone());
        let source: u64 = plans.keys().map(|&shard| self.arrays.bytes_read(&spec, shard)).sum();
        let link_rate = self.link_rate.filter(|&rate| rate > 0 && source > 0);
        let loan_seconds = link_rate.map(|rate| source as f64 / plans.len() as f64 / rate as f64);
        let poll = |(node, manifests)| (node, Poll { manifests, ..Poll::default() });
        let mut polling = Polling {
            stamp: self.local.catalog.roster_stamp(),
            driver: self,
            run,
            started: Instant::now(),
            spec: spec.encode(),
            tally: Tally::new(roll, copies, members, suspects, plans, patience, Instant::now()),
            polls: manifests.into_iter().map(poll).collect(),
            in_flight: FuturesUnordered::new(),
            max_silence: timeouts::worker_silence(spec.placement.nodes().len()),
            slow: BTreeSet::new(),
            roll_call: RollCall::default(),
            wants_first_reports: spec.only_moves_cells(),
        };
        polling.tally.loan_seconds = loan_seconds;
        // An inherited stripe's keepers may have none of the source.
        let mut nodes = spec.placement.nodes().to_vec();
        let placed = BTreeSet::from_iter(nodes.iter().map(|peer| peer.id));
        nodes.extend(polling.tally.workers().filter(|peer| !placed.contains(&peer.id)).cloned());
        let result = polling.until_finished(&nodes, &inputs, losses).await;
        let Polling { driver, tally, .. } = polling;
        driver.budget.note_progress(run, tally.headway());
        driver.costs.account.add(Counter::Substitutes, tally.substitutes);
        tally.late_nodes().for_each(|peer| driver.costs.times.hear(peer, true));
        let first_workers = tally.workers().filter(|peer| placed.contains(&peer.id));
        first_workers.for_each(|peer| driver.costs.times.note_if_unheard(peer));
        let (mut outvoted, mut has_dissent_over_totals) =
            (tally.outvoted(), tally.has_dissent_over_totals());
        // Only a formula's refusals are arithmetic. An import's may be a matter of one node's files.
        if result.is_ok() && spec.stage.formula().is_some() {
            let is_news =
                tally.own_refusers.iter().any(|it| !spec.policy.suspects.contains_key(it));
            has_dissent_over_totals |= is_news && spec.has_scan();
            outvoted.extend(tally.own_refusers);
        }
        StageOutcome { result, outvoted, has_dissent_over_totals }
    }
}

impl Polling<'_> {
    async fn until_finished(
        &mut self,
        nodes: &[Peer],
        inputs: &[Stored],
        losses: Losses,
    ) -> Result<BTreeMap<u32, Finished>, Halt> {
        let (local, arrays) = (self.driver.local, self.driver.arrays);
        self.note_losses(losses)?;
        let next_survey = || {
            Box::pin(async move {
                sleep(timeouts::JOB_POLL).await;
                Losses::among(local, arrays, inputs).await
            })
        };
        let mut survey = next_survey();
        for peer in nodes {
            self.tally.meet(peer, local.peers.is_down(peer, self.max_silence));
        }
        for group in FanOut::new(local.clone()).groups(nodes, self.max_silence) {
            self.assign(group, Duration::ZERO);
        }
        let mut ticks = interval(timeouts::STAFFING_PERIOD);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let with_new_tasks = tokio::select! {
                biased;
                _ = ticks.tick() => {
                    self.publish_progress();
                    if !self.slow.is_empty() && self.started.elapsed() < timeouts::QUICK_STAGES {
                        ticks.reset_after(self.tally.period() / 4);
                    } else if self.tally.period() > ticks.period() {
                        ticks.reset_after(self.tally.period());
                    }
                    self.tally.tick(local.catalog.members(), Instant::now())?
                }
                Some(answers) = self.in_flight.next() => self.hear_group(answers)?,
                losses = &mut survey => {
                    self.note_losses(losses)?;
                    survey = next_survey();
                    continue;
                }
                Some(look) = self.driver.observers.next_look() => {
                    self.show(look);
                    continue;
                }
            };
            if let Some(shards) = self.finished(nodes)? {
                return Ok(shards);
            }
            if self.announce_slow_nodes(nodes) {
                ticks.reset_immediately();
            }
            for peer in with_new_tasks {
                let poll = self.polls.entry(peer.id).or_default();
                poll.is_done = false;
                if !poll.awaits_setup {
                    self.assign(vec![peer], Duration::ZERO);
                }
            }
        }
    }

    /// The catalog's leader cannot confirm its own losses, so it leaves the wait for them to another node.
    fn note_losses(&mut self, losses: Losses) -> Result<(), Halt> {
        self.tally.note_losses(losses, Instant::now());
        match self.driver.may_resign && self.driver.local.catalog.leads() {
            true => self.tally.check_losses(),
            false => Ok(()),
        }
    }

    /// Every shard with its receipts, once all are finished and any [`RollCall`] has been answered.
    fn finished(&mut self, nodes: &[Peer]) -> Result<Option<BTreeMap<u32, Finished>>, Halt> {
        if self.roll_call.is_waiting(|node| self.tally.answers(node)) {
            return Ok(None);
        }
        let Some(shards) = self.tally.finished()? else {
            self.roll_call.cancel();
            return Ok(None);
        };
        if self.run.stage.index as usize + 1 < self.driver.job.submission.program.stages.len() {
            return Ok(Some(shards));
        }
        let mut owed = self.roll_call.call(&shards, Instant::now());
        if owed.is_empty() {
            return Ok(Some(shards));
        }
        // The usual groups have their connections open.
        let mut groups = FanOut::new(self.driver.local.clone()).groups(nodes, self.max_silence);
        groups.retain(|group| group.iter().any(|peer| owed.contains(peer)));
        for group in &mut groups {
            let forwarder = Some(group[0].id).filter(|&node| self.tally.answers(node));
            group.retain(|peer| owed.remove(peer) || Some(peer.id) == forwarder);
        }
        for group in groups.into_iter().chain(owed.into_iter().map(|peer| vec![peer])) {
            self.assign(group, Duration::ZERO);
        }
        Ok(None)
    }

    /// Tells the workers at once if another node has become slow, since they may be waiting for it.
    /// Says whether one has.
    fn announce_slow_nodes(&mut self, nodes: &[Peer]) -> bool {
        let known = std::mem::replace(&mut self.slow, self.tally.outlook().slow);
        if self.slow.is_subset(&known) {
            return false;
        }
        let is_listening = |peer: &&Peer| {
            let is_set_up = self.polls.get(&peer.id).is_some_and(|poll| poll.seen.is_some());
            is_set_up && self.tally.answers(peer.id) && !self.slow.contains(&peer.id)
        };
        let listeners = Vec::from_iter(nodes.iter().filter(is_listening).cloned());
        for group in FanOut::new(self.driver.local.clone()).groups(&listeners, self.max_silence) {
            self.assign(group, Duration::ZERO);
        }
        true
    }

    fn publish_progress(&mut self) {
        self.driver.budget.note_progress(self.run, self.tally.headway());
        let progress = self.driver.observers.progress();
        let bricks_done = self.tally.bricks_done().min(progress.bricks_total);
        self.driver.observers.set_progress(Progress { bricks_done, ..progress });
    }

    /// Answers from the reports in hand. They list no bricks unless somebody was watching already.
    fn show(&mut self, Look { wants_chart, reply }: Look) {
        let StageDriver { local, job, observers, costs, .. } = &mut self.driver;
        let chart = (wants_chart && observers.is_watched()).then(|| {
            let index = self.run.stage.index as usize;
            let live = self.polls.keys().filter(|&&node| self.tally.answers(node));
            let reports = live.filter_map(|&node| costs.reports.get(&(self.run, node)));
            let phases = reports.flat_map(|report| report.phases.iter().copied());
            let shown = Shown::of(
                job.submission.layout_of(index),
                &job.submission.program.stages[index].output,
            );
            Chart::of_reports(shown, local.catalog.copies(), phases)
        });
        let stats = costs.so_far(&job.submission);
        drop(reply.send(Inspection { progress: observers.progress(), stats, chart }));
        if wants_chart {
            observers.note_chart_wanted();
        }
    }

    /// Takes in a group's answers, and polls it again. It gives the nodes that have new tasks
    /// because of those answers, which the caller sends at once.
    fn hear_group(&mut self, answers: Vec<Answer>) -> Result<BTreeSet<Peer>, Halt> {
        let mut group = Vec::new();
        for Answer { peer, serial, heard } in answers {
            if self.polls[&peer.id].serial == serial {
                self.hear(&peer, heard)?;
                group.push(peer);
            }
        }
        self.tally.speeds.judge(Instant::now());
        let with_new_tasks = self.tally.staff_stirred();
        group.retain(|peer| !with_new_tasks.contains(peer));

        // A node that seems down leaves its group. It must not hold up the others, and it may only
        // be cut off from their forwarder.
        let (down, up): (Vec<_>, Vec<_>) =
            group.into_iter().partition(|peer| !self.tally.answers(peer.id));
        for peer in down {
            self.assign(vec![peer], 2 * timeouts::STAFFING_PERIOD);
        }
        if up.iter().any(|peer| !self.polls[&peer.id].is_done) {
            self.assign(up, Duration::ZERO);
        } else if !up.is_empty() {
            // From now on the polls only show that they are alive, and a small job ends before that.
            self.assign(up, timeouts::STAFFING_PERIOD);
        }
        Ok(with_new_tasks)
    }

    fn hear(&mut self, peer: &Peer, heard: Heard) -> Result<(), Halt> {
        let StageDriver { local, costs, .. } = &mut self.driver;
        let poll = self.polls.entry(peer.id).or_default();
        poll.awaits_setup = false;
        match heard {
            Heard::Report(mut report) => {
                report.presence = report.presence.asked_after(self.stamp);
                costs.times.hear(peer, false);
                self.roll_call.note_report(peer.id, Instant::now());
                poll.seen = Some(report.revision);
                poll.is_done = !report.is_busy();
                local.platform.host.reached("job.report_heard");
                let result = self.tally.report(peer.id, &report, Instant::now());
                costs.note_report(self.run, peer.id, *report);
                result?;
            }
            Heard::Forgotten => {
                poll.seen = None;
                poll.is_done = false;
                self.tally.forget(peer.id);
            }
            Heard::Nothing => {}
            Heard::Down => {
                costs.times.hear(peer, true);
                self.tally.lose(peer.id);
            }
        }
        Ok(())
    }

    /// After a pause, sends a group its tasks as they stand now. That replaces any open assignment.
    fn assign(&mut self, group: Vec<Peer>, pause: Duration) {
        let is_group_busy =
            group.iter().any(|peer| !self.polls.entry(peer.id).or_default().is_done);
        let is_roll_call = group.iter().any(|peer| self.roll_call.awaits(peer.id));
        let (now, outlook) = (Instant::now(), self.tally.outlook());
        let hold =
            ((now - self.started) / 3).clamp(timeouts::STAFFING_PERIOD, timeouts::REPORT_HOLD);
        let is_alone = group.len() == 1;
        let mut assignments = Vec::new();
        let mut pending = Vec::new();
        for peer in group {
            let poll = self.polls.entry(peer.id).or_default();
            poll.serial += 1;
            // A node that seems down answers at once to show that it is not. So does one that has
            // finished, or it would delay the receipts of the rest of its group.
            let must_answer_at_once = is_roll_call
                || !self.tally.answers(peer.id)
                || (is_group_busy && poll.is_done)
                || (self.wants_first_reports && poll.seen.is_none());
            let setup = || Setup { spec: Bytes::new(), manifests: poll.manifests.clone() };
            let assignment = Assignment {
                run: self.run,
                setup: poll.seen.is_none().then(setup),
                tasks: self.tally.new_tasks(peer.id),
                standings: self.tally.standings(peer.id),
                seen: poll.seen,
                hold: if must_answer_at_once { Duration::ZERO } else { hold },
                is_watched: self.driver.observers.is_watched(),
                outlook: outlook.clone(),
            };
            self.tally.speeds.expect_report(peer.id, now + pause + hold, is_alone);
            poll.awaits_setup = setup_bytes(&assignment, &self.spec) > LONG_SETUP_BYTES;
            pending.push(Answer { peer: peer.clone(), serial: poll.serial, heard: Heard::Nothing });
            assignments.push((peer, assignment));
        }
        let needs_spec = assignments.iter().any(|(_, assignment)| assignment.setup.is_some());
        let spec = if needs_spec { self.spec.clone() } else { Bytes::new() };
        let max_silence = self.max_silence.max(timeouts::earned_silence(self.started.elapsed()));
        let call = Forward { spec, assignments, max_silence };
        let fan_out = FanOut::new(self.driver.local.clone());
        let account = self.driver.costs.account.clone();
        let exchange = async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            let all_heard = fan_out.send(call, &account).await;
            pending.into_iter().zip(all_heard).map(|(it, heard)| Answer { heard, ..it }).collect()
        };
        self.in_flight.push(exchange.boxed());
    }
}
