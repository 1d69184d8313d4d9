//! One run of one stage: an order to each node, kept open for its reports.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use halocline_catalog::Job;
use halocline_core::{Counter, Digest, NodeId, Op, Peer, Stored};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use super::{
    inspect::Look,
    job::{Conductor, Setback},
    stages::Manifests,
    tally::{Finished, Halt, Tally},
};
use crate::{
    chart::{Chart, Shown},
    timeouts,
    wire::{Heard, Inspection, Order, Progress, Relay, RunId, Setup, ShardTask, Spec},
};

/// What the coordinator knows of its orders to one node.
#[derive(Default)]
struct Line {
    /// See [`Setup::manifests`].
    manifests: BTreeMap<(Stored, u32), Digest>,
    /// The revision of its last report. None if it needs the setup.
    seen: Option<u64>,
    /// Whether it has reported that it has done all that it was given.
    is_done: bool,
    /// Counts its orders. What comes of any but the last is ignored.
    serial: u64,
}

/// What came of a squad's orders, each with its serial.
type Answers = Vec<((Peer, u64), Heard)>;

struct Driver<'a> {
    conductor: &'a mut Conductor,
    run: RunId,
    spec: Bytes,
    tally: Tally,
    lines: BTreeMap<NodeId, Line>,
    orders: FuturesUnordered<BoxFuture<'static, Answers>>,
    /// How long a node may be silent before others stand in.
    max_wait: Duration,
}

impl Conductor {
    /// Runs a stage until each of its shards is synced on enough live nodes.
    pub async fn drive(
        &mut self,
        run: RunId,
        spec: Spec,
        manifests: Manifests,
    ) -> Result<BTreeMap<u32, Finished>, Setback> {
        let (submission, Spec { stage, layout, placement, .. }) = (&self.job.submission, &spec);
        let progress = Progress {
            stage: run.stage.index,
            stages: submission.program.stages.len() as u32,
            bricks_done: 0,
            bricks_total: layout.positions(&stage.output).cells(),
        };
        self.news.send_modify(|(old, _)| *old = progress);
        self.costs.times.begin(run);
        let first_task = |shard| match self.brief.manifests.get(&shard) {
            _ if matches!(stage.op, Op::Formula(_) | Op::Patch { .. }) => ShardTask::Compute,
            Some(manifest) => ShardTask::Gather(manifest.clone()),
            None => ShardTask::Generate,
        };
        let shards = layout
            .shards(&stage.output)
            .into_iter()
            .map(|shard| (shard, placement.keepers(shard), first_task(shard)));
        let tally = Tally::new(
            self.coordinator.local.catalog.copies() as usize,
            spec.policy.suspects.clone(),
            (self.job.fence, self.tickets),
            shards,
            Instant::now(),
        );
        let line = |(node, manifests)| (node, Line { manifests, ..Line::default() });
        let (lines, nodes) = (manifests.into_iter().map(line).collect(), placement.nodes());
        let mut driver = Driver {
            spec: postcard::to_stdvec(&spec).expect("plain data always serialises").into(),
            orders: FuturesUnordered::new(),
            max_wait: timeouts::worker_silence(nodes.len()),
            conductor: self,
            run,
            tally,
            lines,
        };
        let result = driver.run(nodes).await;
        let ordered = driver.conductor.nodes.iter().map(|peer| peer.id);
        driver.conductor.absent = ordered.filter(|&id| driver.tally.has_been_absent(id)).collect();
        driver.conductor.tickets = driver.tally.last_ticket();
        driver.conductor.costs.account.add(Counter::Substitutes, driver.tally.substitutes());
        let outvoted = driver.tally.outvoted();
        drop(driver);
        if let Err(Halt::Tied(what)) = &result {
            self.dispute(spec.policy.tie(run, outvoted, what.clone())).await?;
        } else if !outvoted.is_empty() {
            let what = "replicas made different bricks".into();
            self.dispute(spec.policy.dispute(run, outvoted, what)).await?;
        }
        result.map_err(|halt| match halt {
            Halt::Stuck(error, shards) => {
                let mut bricks = spec.layout.deal(&spec.stage.output);
                let unfinished = shards.into_iter().flat_map(|(shard, known)| {
                    known.or_else(|| bricks.remove(&shard)).unwrap_or_default()
                });
                Setback::Failure(error, unfinished.collect())
            }
            Halt::Tied(_) => unreachable!("a tie ends the job's attempt"),
        })
    }
}

impl Driver<'_> {
    async fn run(&mut self, nodes: &[Peer]) -> Result<BTreeMap<u32, Finished>, Halt> {
        let coordinator = self.conductor.coordinator.clone();
        for peer in nodes {
            self.tally.meet(peer, coordinator.local.peers.is_silent(peer, self.max_wait));
        }
        coordinator.squads(nodes, self.max_wait).into_iter().for_each(|squad| self.order(squad));
        let mut ticks = interval(timeouts::STAFFING_PERIOD);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let changed = tokio::select! {
                biased;
                _ = ticks.tick() => {
                    let done = self.tally.bricks_done();
                    self.conductor.news.send_modify(|(progress, _)| progress.bricks_done = done.min(progress.bricks_total));
                    self.tally.reinforce(&coordinator.local.catalog.members(), Instant::now())?
                }
                Some(answers) = self.orders.next() => self.hear_squad(answers)?,
                Some(look) = self.conductor.looks.recv() => {
                    self.show(look);
                    continue;
                }
            };
            if let Some(shards) = self.tally.finished()? {
                return Ok(shards);
            }
            for peer in changed {
                self.lines.entry(peer.id).or_default().is_done = false;
                self.order(vec![peer]);
            }
        }
    }

    /// Answers from the reports in hand. They have no phases unless somebody was watching already.
    fn show(&mut self, Look { wants_chart, reply }: Look) {
        let Conductor { job: Job { submission, .. }, costs, coordinator, news, .. } =
            &*self.conductor;
        let now = Instant::now();
        let chart = (wants_chart && now < self.conductor.watched_until).then(|| {
            let stage = &submission.program.stages[self.run.stage.index as usize];
            let live = self.lines.keys().filter(|&&node| !self.tally.is_down(node));
            let reports = live.filter_map(|&node| costs.reports.get(&(self.run, node)));
            let phases = reports.flat_map(|report| report.phases.iter().copied());
            let shown = Shown::of(&submission.layout, &stage.output);
            Chart::of_reports(shown, coordinator.local.catalog.copies(), phases)
        });
        let progress = news.borrow().0.clone();
        drop(reply.send(Inspection { progress, stats: costs.so_far(submission), chart }));
        if wants_chart {
            self.conductor.watched_until = now + timeouts::CHART_WATCH;
        }
    }

    /// Takes in a squad's news and orders it again, but for the nodes whose tasks have changed.
    fn hear_squad(&mut self, answers: Answers) -> Result<BTreeSet<Peer>, Halt> {
        let mut squad = Vec::new();
        for ((peer, serial), heard) in answers {
            if self.lines[&peer.id].serial == serial {
                self.hear(&peer, heard)?;
                squad.push(peer);
            }
        }
        let (members, now) = (self.conductor.coordinator.local.catalog.members(), Instant::now());
        let reinforce = |peer: &Peer| self.tally.reinforce_around(peer.id, &members, now);
        let changed: BTreeSet<_> = squad.iter().flat_map(reinforce).collect();
        squad.retain(|peer| !changed.contains(peer));
        // A node that seems down must not hold up the others, and may only be cut off from the relay.
        let (down, up): (Vec<_>, Vec<_>) =
            squad.into_iter().partition(|peer| self.tally.is_down(peer.id));
        for peer in down {
            self.order_after(vec![peer], 2 * timeouts::STAFFING_PERIOD);
        }
        if up.iter().any(|peer| !self.lines[&peer.id].is_done) {
            self.order(up);
        } else if !up.is_empty() {
            // From now on orders only show that they are alive, and a small job will not need that.
            self.order_after(up, timeouts::STAFFING_PERIOD);
        }
        Ok(changed)
    }

    fn hear(&mut self, peer: &Peer, heard: Heard) -> Result<(), Halt> {
        let line = self.lines.entry(peer.id).or_default();
        if matches!(heard, Heard::Report(_) | Heard::Down) {
            self.conductor.costs.times.hear(peer, matches!(heard, Heard::Down));
        }
        match heard {
            Heard::Report(report) => {
                (line.seen, line.is_done) = (Some(report.revision), !report.is_busy());
                self.conductor.coordinator.local.platform.host.reached("job.report_heard");
                let is_void = self.conductor.void.contains(&(peer.id, report.incarnation));
                self.tally.set_void(peer.id, is_void);
                let result = self.tally.report(peer.id, &report, Instant::now());
                self.conductor.costs.reports.insert((self.run, peer.id), *report);
                result?;
            }
            Heard::Forgotten => {
                (line.seen, line.is_done) = (None, false);
                self.tally.forget(peer.id);
            }
            Heard::Nothing => {}
            Heard::Down => self.tally.lose(peer.id),
        }
        Ok(())
    }

    fn order(&mut self, squad: Vec<Peer>) {
        self.order_after(squad, Duration::ZERO);
    }

    /// Sends a squad its tasks as they now stand, in place of any orders that are still open.
    fn order_after(&mut self, squad: Vec<Peer>, pause: Duration) {
        let is_busy = squad.iter().any(|peer| !self.lines.entry(peer.id).or_default().is_done);
        let (mut orders, mut serials) = (Vec::new(), Vec::new());
        for peer in squad {
            let line = self.lines.entry(peer.id).or_default();
            line.serial += 1;
            // It answers at once to clear its name, or so as not to delay its squad's receipts.
            let is_prompt = self.tally.is_down(peer.id) || (is_busy && line.is_done);
            let setup = || Setup { spec: Bytes::new(), manifests: line.manifests.clone() };
            let order = Order {
                run: self.run,
                setup: line.seen.is_none().then(setup),
                tasks: self.tally.tasks(peer.id),
                seen: line.seen,
                hold: if is_prompt { Duration::ZERO } else { timeouts::REPORT_HOLD },
                is_watched: Instant::now() < self.conductor.watched_until,
            };
            self.conductor.nodes.insert(peer.clone());
            serials.push((peer.clone(), line.serial));
            orders.push((peer, order));
        }
        let needs_spec = orders.iter().any(|(_, order)| order.setup.is_some());
        let spec = if needs_spec { self.spec.clone() } else { Bytes::new() };
        let call = Relay { spec, orders, max_wait: self.max_wait };
        let (coordinator, account) =
            (self.conductor.coordinator.clone(), self.conductor.costs.account.clone());
        let exchange = async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            serials.into_iter().zip(coordinator.order_squad(call, &account).await).collect()
        };
        self.orders.push(exchange.boxed());
    }
}
