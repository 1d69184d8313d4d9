//! One run of one stage: an order to each node, kept open for its reports.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, BoxFuture, abortable},
    stream::FuturesUnordered,
};
use halocline_catalog::Located;
use halocline_core::{Digest, NodeId, Peer, StageId};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use super::{
    Progress,
    job::{Conductor, Setback},
    tally::{Finished, Halt, Tally},
};
use crate::wire::{Duty, Order, Report, RunId, Setup, Spec};

/// How often shards that are short of keepers are looked at again.
const TICK: Duration = Duration::from_millis(100);

/// What came of one order.
enum Heard {
    Report(Report),
    /// It does not know the run, so it has restarted or let its lease lapse.
    Forgotten,
    /// It answers pings, so a message was lost.
    Nothing,
    Down,
}

/// The line to one node.
#[derive(Default)]
struct Line {
    /// The source's pages that it keeps.
    pages: BTreeMap<u32, Digest>,
    /// The revision of its last report. None if it needs the setup.
    seen: Option<u64>,
    open: Option<AbortHandle>,
}

struct Driver<'a> {
    conductor: &'a mut Conductor,
    run: RunId,
    spec: Bytes,
    tally: Tally,
    lines: BTreeMap<NodeId, Line>,
    orders: FuturesUnordered<BoxFuture<'static, Option<(Peer, Heard)>>>,
    /// How long a node may hold an order open, and then be silent before others stand in.
    hold: Duration,
    patience: Duration,
}

impl Conductor {
    /// Runs a stage until each of its shards is synced on enough live nodes.
    pub async fn drive(
        &mut self,
        run: RunId,
        source: Option<StageId>,
        input: &Located,
    ) -> Result<BTreeMap<u32, Finished>, Setback> {
        let submission = &self.job.submission;
        let (layout, stage) = (
            submission.layout.clone(),
            submission.program.stages[run.stage.index as usize].clone(),
        );
        let progress = Progress {
            stage: run.stage.index,
            stages: submission.program.stages.len() as u32,
            bricks_done: 0,
            bricks_total: layout.positions(&stage.output).cells(),
        };
        self.news.send_modify(|(old, _)| *old = progress);
        let first_duty = |shard| match self.brief.pages.get(&shard) {
            Some(page) => Duty::Gather(page.clone()),
            None if source.is_none() => Duty::Generate,
            None => Duty::Compute,
        };
        let shards = layout
            .shards(&stage.output)
            .into_iter()
            .map(|shard| (shard, input.placement.keepers(shard), first_duty(shard)));
        let tally = Tally::new(
            self.engine.catalog.copies() as usize,
            (self.job.fence, self.tickets),
            shards,
            Instant::now(),
        );
        let mut lines = BTreeMap::<_, Line>::new();
        for (&shard, &page) in &input.pages {
            for keeper in input.placement.keepers(shard) {
                lines.entry(keeper.id).or_default().pages.insert(shard, page);
            }
        }
        let (user, reuse, nodes) = (
            self.costs.account.share.user,
            submission.reuse && run.attempt == 0,
            input.placement.nodes(),
        );
        let spec = Spec { user, reuse, stage, layout, source, placement: input.placement.clone() };
        // A coordinator of many nodes is busy itself, and must not mistake that for their silence.
        let crowd = Duration::from_millis(nodes.len() as u64);
        let mut driver = Driver {
            spec: postcard::to_stdvec(&spec).expect("plain data always serialises").into(),
            orders: FuturesUnordered::new(),
            hold: Duration::from_millis(300) + crowd,
            patience: Duration::from_millis(800) + 4 * crowd,
            conductor: self,
            run,
            tally,
            lines,
        };
        let result = driver.run(nodes).await;
        driver.conductor.costs.node_times = driver.tally.node_times();
        driver.conductor.tickets = driver.tally.last_ticket();
        driver.conductor.costs.account.add("stand_ins", driver.tally.stand_ins());
        result.map_err(|halt| match halt {
            Halt::Stuck(error, shards) => {
                let mut bricks = spec.layout.deal(&spec.stage.output);
                let unfinished = shards.into_iter().flat_map(|(shard, known)| {
                    known.or_else(|| bricks.remove(&shard)).unwrap_or_default()
                });
                Setback::Failure(error, unfinished.collect())
            }
            Halt::Disagreement(what) => Setback::Disagreement(what),
        })
    }
}

impl Driver<'_> {
    async fn run(&mut self, nodes: &[Peer]) -> Result<BTreeMap<u32, Finished>, Halt> {
        let engine = self.conductor.engine.clone();
        for peer in nodes {
            self.tally.meet(peer, engine.peers.is_silent(peer, self.patience));
        }
        nodes.iter().for_each(|peer| self.order(peer, Duration::ZERO));
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                _ = ticks.tick() => {
                    let members = engine.catalog.members();
                    for peer in self.tally.reinforce(&members, Instant::now())? {
                        self.order(&peer, Duration::ZERO);
                    }
                    let done = self.tally.bricks_done();
                    self.conductor.news.send_modify(|(progress, _)| progress.bricks_done = done.min(progress.bricks_total));
                }
                Some(answer) = self.orders.next() => if let Some((peer, heard)) = answer {
                    self.hear(&peer, heard)?;
                },
            }
            if let Some(shards) = self.tally.finished()? {
                return Ok(shards);
            }
        }
    }

    fn hear(&mut self, peer: &Peer, heard: Heard) -> Result<(), Halt> {
        let (line, mut pause) = (self.lines.entry(peer.id).or_default(), Duration::ZERO);
        match heard {
            Heard::Report(report) => {
                line.seen = Some(report.revision);
                if !report.is_busy() {
                    // From now on the order only shows that it is alive, and a small job will not need that.
                    pause = TICK;
                }
                self.conductor.engine.platform.host.reached("job.report_heard");
                let is_void = self.conductor.void.contains(&(peer.id, report.incarnation));
                self.tally.set_void(peer.id, is_void);
                let result = self.tally.report(peer.id, &report, Instant::now());
                self.conductor.costs.reports.insert((self.run, peer.id), report);
                result?;
            }
            Heard::Forgotten => {
                line.seen = None;
                self.tally.forget(peer.id);
            }
            Heard::Nothing => {}
            Heard::Down => {
                pause = 2 * TICK;
                self.tally.lose(peer.id);
            }
        }
        self.order(peer, pause);
        Ok(())
    }

    /// Sends a node its duties as they now stand, in place of any order that is still open.
    fn order(&mut self, peer: &Peer, pause: Duration) {
        let line = self.lines.entry(peer.id).or_default();
        // A node that is thought to be down answers at once, to clear its name.
        let hold = if self.tally.is_down(peer.id) { Duration::ZERO } else { self.hold };
        let setup = line
            .seen
            .is_none()
            .then(|| Setup { spec: self.spec.clone(), pages: line.pages.clone() });
        let order = Order {
            run: self.run,
            setup,
            duties: self.tally.duties(peer.id),
            seen: line.seen,
            hold,
        };
        self.conductor.nodes.insert(peer.clone());
        let (peers, account) =
            (self.conductor.engine.peers.clone(), self.conductor.costs.account.clone());
        let (peer, patience) = (peer.clone(), self.patience);
        let (exchange, handle) = abortable(async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            let heard = tokio::select! {
                biased;
                reply = peers.send(&peer, order, Some(&account)) => match reply {
                    Ok(Some(report)) => Heard::Report(report),
                    Ok(None) => Heard::Forgotten,
                    Err(_) => Heard::Down,
                },
                () = sleep(hold).then(|()| peers.silence(&peer, patience)) => Heard::Down,
                () = sleep(hold + 3 * patience) => Heard::Nothing,
            };
            (peer, heard)
        });
        line.open.replace(handle).inspect(AbortHandle::abort);
        self.orders.push(exchange.map(Result::ok).boxed());
    }
}
