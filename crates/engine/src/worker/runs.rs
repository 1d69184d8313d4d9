//! The runs that a node is working on, and the coordinator's calls about them.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::BoxFuture;
use halocline_core::{BrickId, Counter, Digest, Result, error};
use tokio::{sync::watch, time::timeout};

use super::{claims::Claims, halos::Rim, run::Run};
use crate::{
    crosscheck::Role,
    timeouts,
    wire::{Face, Order, Parcel, Release, Report, RunId, Setup, Term, Tree},
    worker::{
        Worker,
        memo::{Memo, Pending, Weigh},
    },
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Question {
    Face {
        tree: Tree,
        term: Term,
        role: Role,
    },
    /// A rim, from one time until another.
    Rim {
        node: usize,
        brick: BrickId,
        span: (u64, u64),
    },
    /// Part of a table that other nodes keep, by a hash of its name and cells.
    Piece(Digest),
}

impl Question {
    fn level(self) -> u32 {
        match self {
            Self::Face { term: Term::Total(subtree) | Term::Carry(subtree), .. } => subtree.level,
            Self::Face { term: Term::Results(_), .. } => u32::MAX,
            Self::Face { term: Term::Brick(_), .. } | Self::Rim { .. } | Self::Piece(_) => 0,
        }
    }
}

#[derive(Clone)]
pub enum Answer {
    Face(Face),
    Rim(Arc<Rim>),
    Piece(Arc<[Parcel]>),
}

impl Weigh for Answer {
    fn bytes(&self) -> u64 {
        let cells: usize = match self {
            Self::Face(face) => face.lanes.iter().map(|lane| lane.len()).sum(),
            Self::Rim(rim) => rim.bytes(),
            Self::Piece(tiles) => tiles.iter().map(|it| size_of_val(it) + it.encoded.len()).sum(),
        };
        cells as u64 + 1024
    }
}

pub struct Runs {
    table: watch::Sender<BTreeMap<RunId, Arc<Run>>>,
    memo: Memo<(RunId, Question), Answer>,
    pub(super) claims: Claims,
}

impl Runs {
    pub fn new(memo_bytes: u64) -> Self {
        Self {
            table: watch::Sender::default(),
            memo: Memo::new(memo_bytes),
            claims: Claims::default(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.table.borrow().is_empty()
    }

    pub(super) async fn find(&self, id: RunId) -> Result<Arc<Run>> {
        let mut table = self.table.subscribe();
        match timeout(timeouts::ASSIGNMENT_WAIT, table.wait_for(|table| table.contains_key(&id)))
            .await
        {
            Ok(Ok(table)) => Ok(table[&id].clone()),
            _ => Err(error!(Unavailable, "a replica has had no order for job {}", id.stage.job)),
        }
    }

    /// Stops some runs, and says whether any was still working.
    fn stop(&self, which: impl Fn(&RunId) -> bool) -> bool {
        let mut stopped = Vec::new();
        self.table.send_modify(|table| stopped.extend(table.extract_if(.., |id, _| which(id))));
        for (_, run) in &stopped {
            run.stop.cancel();
            run.local.lifetime.merge(&run.account.counts());
        }
        self.memo.retain(|(id, _)| !which(id));
        stopped.iter().any(|(_, run)| run.is_busy())
    }
}

impl Run {
    /// Makes an answer once on this node, however many ask for it.
    pub(super) fn answer(
        &self,
        question: Question,
        make: BoxFuture<'static, Result<Answer>>,
    ) -> Pending<Answer> {
        let key = ((self.id, question), question.level());
        let (answer, readers) = self.worker.runs.memo.get(key, &self.stop, make);
        self.exchange.add(Counter::MostReaders, readers);
        answer
    }
}

impl Worker {
    pub(crate) async fn obey(&self, order: Order) -> Result<Option<Report>> {
        self.local.incarnation()?;
        let Order { run: id, setup, tasks, seen, hold, is_watched } = order;
        let known = self.runs.table.borrow().get(&id).cloned();
        let run = match (known, setup) {
            (Some(run), None) => run,
            (_, Some(setup)) => self.start_run(id, setup)?,
            (None, None) => return Ok(None),
        };
        run.assign(tasks);
        let mut report = run.report(seen, hold).await;
        if is_watched {
            report.phases = run.phases(&report);
        }
        report.incarnation = self.local.incarnation()?;
        self.local.platform.host.reached("replica.before_report");
        Ok(Some(report))
    }

    fn start_run(&self, id: RunId, setup: Setup) -> Result<Arc<Run>> {
        let new = Arc::new(Run::new(self.clone(), id, setup)?);
        let mut run = new.clone();
        self.runs
            .table
            .send_modify(|table| run = table.entry(id).or_insert_with(|| new.clone()).clone());
        if Arc::ptr_eq(&run, &new) {
            self.runs.stop(|other| other.stage.job == id.stage.job && other.attempt < id.attempt);
            tokio::spawn(new.stop.clone().run_until_cancelled_owned(async move {
                while timeout(timeouts::RUN_LEASE, new.asked.notified()).await.is_ok() {}
                if new.worker.runs.stop(|other| *other == id) {
                    new.worker.replicator.expect_leftovers();
                }
            }));
        } else {
            // A new coordinator may know of newer replicas.
            run.reroute(&new);
        }
        Ok(run)
    }

    pub(crate) async fn release(&self, call: Release) -> Result<()> {
        let was_busy = self.runs.stop(|id| id.stage.job == call.job);
        if was_busy || call.has_leftovers {
            self.replicator.expect_leftovers();
        }
        Ok(())
    }
}
