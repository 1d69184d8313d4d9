//! One job's stages in turn, and its commit.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use halocline_catalog::{FinishedShard, Input, Job, Located, Member, Outcome, Stats, Verdict};
use halocline_core::{BrickId, Error, ErrorKind, NodeId, Peer, Region, Result, StageId, error};
use halocline_platform::Share;
use halocline_store::Account;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::{Brief, News, RECHECK, tally::Finished};
use crate::{
    Engine,
    node::user_number,
    upload::lost_part,
    wire::{Release, Report, RunId},
};

/// Tries at a stage whose keepers disagree.
const ATTEMPTS: u32 = 3;
/// A job that has had this many coordinators is not passed on again.
const COORDINATORS: u64 = 16;
/// How long the catalog must have been up before a keeper's absence can fail a job.
const REJOIN_TIME: Duration = Duration::from_secs(6);

/// Why a run gave no output.
pub enum Setback {
    /// Two keepers made different bricks, or a total in the tree was not its brick's.
    Disagreement(String),
    /// These bricks cannot be made.
    Failure(Error, Vec<BrickId>),
}

pub struct Conductor {
    pub engine: Engine,
    pub job: Job,
    pub brief: Brief,
    pub news: watch::Sender<News>,
    pub account: Account,
    pub tickets: u64,
    /// Each node's last report of each run.
    pub reports: BTreeMap<(RunId, NodeId), Report>,
    /// Every node that was given an order.
    pub nodes: BTreeSet<Peer>,
    /// How long each node took over the latest run, quickest first.
    pub node_times: Vec<Duration>,
    started: Instant,
    located: Instant,
}

impl Conductor {
    pub fn new(engine: Engine, job: Job, brief: Brief, news: watch::Sender<News>) -> Self {
        let account = Account::new(Share {
            user: user_number(&job.submission.user),
            job: job.id.0,
            urgent: true,
        });
        let (reports, nodes, now) = (BTreeMap::new(), BTreeSet::new(), Instant::now());
        Self {
            engine,
            job,
            brief,
            news,
            account,
            tickets: 0,
            reports,
            nodes,
            node_times: Vec::new(),
            started: now,
            located: now,
        }
    }

    /// Runs the job, and gives its final record, unless another coordinator has taken over.
    pub async fn run(&mut self) -> Option<Box<Job>> {
        let (mut source, mut input) = match self.locate().await {
            Ok(located) => located,
            Err(error) => return self.fail(error, None).await,
        };
        self.located = Instant::now();
        let last = self.job.submission.program.stages.len() as u32 - 1;
        let mut run = RunId { stage: StageId { job: self.job.id, index: 0 }, attempt: 0 };
        loop {
            let shards = match self.drive(run, source, &input).await {
                Ok(shards) => shards,
                Err(Setback::Failure(error, bricks)) => {
                    if error.kind == ErrorKind::Unavailable {
                        // A restarted keeper takes no orders until the catalog has let it rejoin.
                        if self.engine.catalog.steady_for() < REJOIN_TIME {
                            continue;
                        }
                        if self.may_be_cut_off() {
                            return self.resign().await;
                        }
                    }
                    return self.fail(error, (run.stage.index == last).then_some(bricks)).await;
                }
                Err(Setback::Disagreement(what)) => {
                    tracing::error!(job = %self.job.id, "{what}; computing the stage again");
                    self.account.add("disagreements", 1);
                    run.attempt += 1;
                    if run.attempt == ATTEMPTS {
                        return self
                            .fail(
                                error!(
                                    Corrupt,
                                    "{what}, {ATTEMPTS} times over; check their hardware"
                                ),
                                None,
                            )
                            .await;
                    }
                    continue;
                }
            };
            if run.stage.index < last {
                input = Located {
                    pages: shards
                        .iter()
                        .map(|(&index, shard)| (index, shard.sealed.page))
                        .collect(),
                    placement: shards
                        .into_iter()
                        .map(|(index, shard)| {
                            (index, shard.holders.into_iter().map(|(peer, _)| peer))
                        })
                        .collect(),
                };
                source = Some(run.stage);
                run = RunId {
                    stage: StageId { index: run.stage.index + 1, ..run.stage },
                    attempt: 0,
                };
                continue;
            }
            self.engine.platform.host.reached("job.before_commit");
            match self.finish(commit(&shards), self.stats(&shards)).await {
                Verdict::Ended(job) => {
                    self.engine.platform.host.reached("job.after_commit");
                    return Some(job);
                }
                Verdict::Fenced => return None,
                // Ask for new receipts. Nodes that did not restart answer at once.
                Verdict::Stale(_) => sleep(RECHECK / 2).await,
            }
        }
    }

    /// The stage that the job reads, and where the shards are that it reads or makes.
    async fn locate(&mut self) -> Result<(Option<StageId>, Located)> {
        let submission = &self.job.submission;
        let cells = match &submission.input {
            Input::Fresh(placement) => {
                return Ok((None, Located { placement: placement.clone(), ..Located::default() }));
            }
            Input::Version { cells, .. } => *cells,
        };
        if let Some(located) = self.brief.located.take() {
            return Ok((Some(cells), located));
        }
        loop {
            match self.engine.locate_source(cells, submission).await {
                Err(error) if error.kind == ErrorKind::Unavailable => sleep(RECHECK).await,
                located => return Ok((Some(cells), located?)),
            }
        }
    }

    /// Whether some node is silent to this one, and no other vouches that it is down.
    fn may_be_cut_off(&self) -> bool {
        let Self { engine, job, nodes, .. } = self;
        let is_unconfirmed = |member: &Member| {
            (member.alive || engine.catalog.leads())
                && nodes.contains(&member.peer)
                && engine.peers.is_silent(&member.peer, RECHECK)
        };
        job.fence < COORDINATORS && engine.catalog.members().iter().any(is_unconfirmed)
    }

    /// Passes the job to any other live node, which may well reach its keepers.
    async fn resign(&self) -> Option<Box<Job>> {
        let Self { engine, job, .. } = self;
        tracing::warn!(job = %job.id, "keepers cannot be reached from here; passing the job on");
        loop {
            let members = engine.catalog.members();
            let others = members.iter().filter(|it| it.alive && it.peer != *engine.me());
            if let Some(heir) = others.min_by_key(|_| engine.platform.host.random())
                && engine.catalog.hand_over(job.id, job.fence, heir.peer.id).await.is_ok()
            {
                return None;
            }
            sleep(RECHECK).await;
        }
    }

    /// The output's chunks that these bricks touch, or else all of them.
    fn chunks_of(&self, bricks: Option<Vec<BrickId>>) -> Vec<Region> {
        let (layout, output) = (&self.job.submission.layout, &self.job.submission.program.output);
        let cells: Vec<Region> = match bricks {
            Some(bricks) => {
                bricks.into_iter().filter_map(|brick| layout.clip(brick, &output.region)).collect()
            }
            None => vec![output.region.clone()],
        };
        Region::coalesce(cells.iter().map(|cells| output.chunks_of(cells)).collect())
    }

    /// Fails the job with these bricks of its output unfinished, or else all of them.
    async fn fail(&self, error: Error, bricks: Option<Vec<BrickId>>) -> Option<Box<Job>> {
        let error = if self.brief.pages.is_empty() { error } else { lost_part(error) };
        let (output, unfinished) = (&self.job.submission.program.output, self.chunks_of(bricks));
        let mut stats = self.stats(&BTreeMap::new());
        stats.counts.insert(
            "chunks_computed".into(),
            output.chunk_count() - unfinished.iter().map(Region::cells).sum::<u64>(),
        );
        match self.finish(Outcome::Fail { error, unfinished }, stats).await {
            Verdict::Ended(job) => Some(job),
            Verdict::Stale(_) | Verdict::Fenced => None,
        }
    }

    /// Only the catalog can say whether a job has ended, so this asks until it answers.
    async fn finish(&self, outcome: Outcome, stats: Stats) -> Verdict {
        loop {
            match self
                .engine
                .catalog
                .finish(self.job.id, self.job.fence, outcome.clone(), stats.clone())
                .await
            {
                Ok(verdict) => return verdict,
                Err(error) => tracing::warn!(job = %self.job.id, "cannot end the job yet: {error}"),
            }
            sleep(RECHECK).await;
        }
    }

    fn stats(&self, shards: &BTreeMap<u32, Finished>) -> Stats {
        let total = Account::new(self.account.share);
        total.merge(&self.account.counts());
        self.reports.values().for_each(|report| total.merge(&report.counts));
        let (layout, output) = (&self.job.submission.layout, &self.job.submission.program.output);
        let reused: BTreeSet<_> = shards.values().flat_map(|shard| &shard.sealed.reused).collect();
        let computed = (!reused.is_empty()).then(|| {
            layout.bricks(&output.region).filter(|brick| !reused.contains(brick)).collect()
        });
        let chunks_computed = self.chunks_of(computed).iter().map(Region::cells).sum();
        total.add("chunks_total", output.chunk_count());
        total.add("chunks_computed", chunks_computed);
        total.add("chunks_reused", output.chunk_count() - chunks_computed);
        total.add("bricks_total", layout.positions(&output.region).cells());
        total.add("bricks_reused", reused.len() as u64);
        ALWAYS_COUNTED.iter().for_each(|name| total.add(name, 0));
        let mut counts = total.take();
        let summarise = Duration::from_micros(counts.remove("summarise_us").unwrap_or(0))
            / self.nodes.len().max(1) as u32;
        let exchange =
            self.reports.values().map(|report| report.longest_wait).max().unwrap_or_default();
        let seconds = [
            ("locate", self.located - self.started),
            ("summarise", summarise),
            ("exchange", exchange),
            ("apply", self.located.elapsed()),
            (
                "median_node",
                self.node_times.get(self.node_times.len() / 2).copied().unwrap_or_default(),
            ),
            ("slowest_node", self.node_times.last().copied().unwrap_or_default()),
            ("total", self.started.elapsed()),
        ];
        Stats {
            counts,
            seconds: seconds
                .into_iter()
                .map(|(phase, time)| (phase.into(), time.as_secs_f64()))
                .collect(),
        }
    }

    /// Lets the keepers drop what they hold in memory. Any that misses this does so when its lease ends.
    pub fn release(self) {
        let has_leftovers = self.account.counts().get("stand_ins").is_some_and(|&count| count > 0);
        for peer in self.nodes {
            let (peers, call) =
                (self.engine.peers.clone(), Release { job: self.job.id, has_leftovers });
            tokio::spawn(async move { timeout(4 * RECHECK, peers.send(&peer, call, None)).await });
        }
    }
}

/// The counts that every job's stats have, even at zero.
const ALWAYS_COUNTED: [&str; 14] = [
    "bytes_read",
    "bytes_written",
    "bytes_sent",
    "carry_bytes_sent",
    "halo_bytes_sent",
    "copy_bytes_sent",
    "totals_computed",
    "totals_reused",
    "messages",
    "files_created",
    "fsyncs",
    "hedges",
    "stand_ins",
    "disagreements",
];

fn commit(shards: &BTreeMap<u32, Finished>) -> Outcome {
    let finished = |shard: &Finished| FinishedShard {
        page: shard.sealed.page,
        receipts: shard.holders.iter().map(|&(_, receipt)| receipt).collect(),
    };
    Outcome::Commit {
        shards: shards.iter().map(|(&index, shard)| (index, finished(shard))).collect(),
        stored_bytes: shards.values().map(|shard| shard.sealed.stored_bytes).sum(),
    }
}
