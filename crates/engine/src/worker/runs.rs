//! The runs that this node is working on, from their first assignment until they are released.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use halocline_core::{Result, StageId, error};
use tokio::{sync::watch, time::timeout};

use super::{makers::Services, run::Run};
use crate::{
    timeouts,
    wire::{Release, RunId, Setup},
};

pub struct Runs {
    services: Services,
    table: watch::Sender<BTreeMap<RunId, Arc<Run>>>,
}

impl Runs {
    pub fn new(services: Services) -> Self {
        Self { services, table: watch::Sender::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.table.borrow().is_empty()
    }

    pub fn get(&self, id: RunId) -> Option<Arc<Run>> {
        self.table.borrow().get(&id).cloned()
    }

    /// The run of the latest stage that belongs to the same try at a job as this one.
    pub fn latest_after(&self, first: RunId) -> Option<Arc<Run>> {
        let is_same_try = |id: &RunId| {
            (id.stage.job, id.attempt, id.variant)
                == (first.stage.job, first.attempt, first.variant)
        };
        self.table.borrow().iter().rfind(|(id, _)| is_same_try(id)).map(|(_, run)| run.clone())
    }

    pub fn find_map<T>(&self, find: impl Fn(&Arc<Run>) -> Option<T>) -> Option<T> {
        self.table.borrow().values().find_map(find)
    }

    /// Finds a run for another worker, whose assignment may have arrived before this node's.
    pub async fn wait_for(&self, id: RunId) -> Result<Arc<Run>> {
        self.services.local.catalog.ensure_not_stalled()?;
        let mut table = self.table.subscribe();
        let arrival = table.wait_for(|table| table.contains_key(&id));
        match timeout(timeouts::ASSIGNMENT_WAIT, arrival).await {
            Ok(Ok(table)) => Ok(table[&id].clone()),
            _ => {
                Err(error!(Unavailable, "a replica has had no assignment for job {}", id.stage.job))
            }
        }
    }

    /// Takes a coordinator's setup. If the run is under way, that may know of newer replicas.
    pub fn start(self: &Arc<Self>, id: RunId, setup: Setup) -> Result<Arc<Run>> {
        if let Some(run) = self.get(id) {
            run.take_routes_of(&setup)?;
        }
        let run = self.join(id, setup)?;
        if !run.is_set_up() {
            self.stop_losers_before(id);
        }
        run.note_set_up();
        Ok(run)
    }

    /// A stage starts only once those before it are finished, so any tasks that they still have here have lost.
    fn stop_losers_before(&self, id: RunId) {
        let earlier = (0..id.stage.index).map(|index| StageId { index, ..id.stage });
        earlier
            .filter_map(|stage| self.get(RunId { stage, ..id }))
            .for_each(|run| run.stop_tasks());
    }

    /// Tells a run of more shards. A run that is new here is started, and stops earlier attempts at its job.
    pub fn join(self: &Arc<Self>, id: RunId, setup: Setup) -> Result<Arc<Run>> {
        if let Some(run) = self.get(id) {
            run.add_sources(setup);
            return Ok(run);
        }
        let most_left =
            || self.table.borrow().values().map(|it| it.bytes_left()).max().unwrap_or(0);
        let new = Arc::new(Run::new(&self.services, id, setup.spec.clone(), most_left)?);
        let mut run = new.clone();
        self.table.send_modify(|table| {
            run = table.entry(id).or_insert_with(|| new.clone()).clone();
            run.add_sources(setup);
            self.note_large(table);
        });
        if !Arc::ptr_eq(&run, &new) {
            return Ok(run);
        }
        self.stop(|other| other.stage.job == id.stage.job && other.attempt < id.attempt);
        let runs = self.clone();
        tokio::spawn(async move {
            let has_lapsed = new.until_stopped(new.lease_lapses()).await.is_some();
            if has_lapsed && runs.stop(|other| *other == id) {
                runs.services.replicator.expect_leftovers();
            }
        });
        Ok(run)
    }

    pub fn release(&self, call: &Release) {
        if self.stop(|id| id.stage.job == call.job) || call.has_leftovers {
            self.services.replicator.expect_leftovers();
        }
    }

    fn note_large(&self, table: &BTreeMap<RunId, Arc<Run>>) {
        self.services.local.has_large_run.store(table.values().any(|run| run.is_large()), Relaxed);
    }

    /// Stops some runs, tells the catalog which jobs are left, and says whether any may leave files behind.
    fn stop(&self, which: impl Fn(&RunId) -> bool) -> bool {
        let mut stopped = Vec::new();
        self.table.send_modify(|table| {
            stopped.extend(table.extract_if(.., |id, _| which(id)));
            self.note_large(table);
        });
        let jobs = self.table.borrow().keys().map(|id| id.stage.job).collect();
        self.services.local.catalog.report_jobs(jobs);
        stopped.iter().for_each(|(_, run)| run.stop());
        self.services.memo.retain(|(id, _)| !which(id));
        stopped.iter().any(|(_, run)| run.may_leave_files())
    }
}
