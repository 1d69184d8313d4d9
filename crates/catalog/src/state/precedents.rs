//! Remembering the jobs whose work may not be on their source's replicas, so that it is found again.
//!
//! A committed output with copies moves with its source, and is not listed. So most jobs have no
//! [`Precedent`], and ask for none.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{Digest, JobId, Protect, Region, Result, StageId, is_unnamed};
use serde::{Deserialize, Serialize};

use super::{State, Write};
use crate::{Located, Precedent, Submission};

/// About 20 MB: 65 jobs that span 1,000 nodes, or 4,096 that are small or have committed.
const MOST_SHARDS: usize = 1 << 18;
const LEAST_WEIGHT: usize = 64;

pub(super) type Precedents = BTreeMap<JobId, Arc<Remembered>>;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Remembered {
    key: Digest,
    cells: StageId,
    output: Region,
    has_stripes: bool,
    /// It lists no nodes once the job has committed, since its version says where the cells are now.
    precedent: Precedent,
}

impl Remembered {
    fn weight(&self) -> usize {
        self.precedent.nodes.values().map(BTreeMap::len).sum::<usize>().max(LEAST_WEIGHT)
    }
}

/// Records where a job's work is, in case it does not commit, if the job's fence is still `fence`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SetPrecedent {
    pub job: JobId,
    pub fence: u64,
    pub precedent: Precedent,
}

impl Write for SetPrecedent {
    type Reply = ();

    fn apply(self, state: &mut State, _: u64) -> Result<()> {
        if state.runs_under(self.job, self.fence) {
            state.remember(self.job, !self.precedent.stripes.is_empty(), self.precedent);
        }
        Ok(())
    }
}

impl State {
    fn remember(&mut self, job: JobId, has_stripes: bool, precedent: Precedent) {
        let Submission { precedent_key, program, .. } = &self.jobs[&job].submission;
        let Some(key) = *precedent_key else { return };
        let cells = StageId { job, index: program.stages.len() as u32 - 1 };
        let output = program.output.region.clone();
        let remembered = Remembered { key, cells, output, has_stripes, precedent };
        self.precedents.insert(job, remembered.into());
        let mut total: usize = self.precedents.values().map(|it| it.weight()).sum();
        while total > MOST_SHARDS {
            // Copies are usually found without a precedent, and rows of parity are not.
            let spare = self.precedents.iter().min_by_key(|(_, it)| it.has_stripes);
            let (&job, spare) = spare.expect("some precedent has weight");
            total -= spare.weight();
            self.precedents.remove(&job);
        }
    }

    /// Notes a version that has just been committed. It takes the place of the tries at its cells.
    pub(super) fn note_precedent(&mut self, cells: StageId) {
        let job = self.jobs[&cells.job].clone();
        let Submission { precedent_key: Some(key), program, output, .. } = &job.submission else {
            return;
        };
        self.precedents.retain(|_, it| {
            it.key != *key
                || !program.output.region.contains(&it.output)
                || self.versions.contains_key(&it.cells)
        });
        let has_stripes = |cells| !self.versions[&cells].stripes.is_empty();
        let (source, is_striped) = (job.submission.placed_with(), has_stripes(cells));
        // If it got only copies, its next run may still be striped, and lose the one holder that it chose.
        let wanted_stripes =
            self.precedents.contains_key(&job.id) || job.submission.protect == Protect::Parity;
        if is_striped || wanted_stripes || source.is_some_and(has_stripes) && !is_unnamed(output) {
            self.remember(job.id, is_striped, Precedent { source, ..Precedent::default() });
        } else {
            self.precedents.remove(&job.id);
        }
    }

    /// Notes that a job which has ended without a commit left its work on its source's replicas, where
    /// its coordinator has not said otherwise. One that only followed a precedent leaves that to stand.
    pub(super) fn note_abandoned_work(&mut self, id: JobId) {
        let (job, own) = (self.jobs[&id].clone(), self.precedents.get(&id));
        let source = job.submission.placed_with();
        if self.rules < 4 || own.is_none() && job.precedent.is_some() {
            return;
        }
        let Some(Ok(Located { placement, .. })) = source.map(|it| self.locate(it, None)) else {
            return;
        };
        let mut precedent = Precedent { source, ..self.precedent(id) };
        for (index, stage) in job.submission.program.stages.iter().enumerate() {
            let nodes = precedent.nodes.entry(index as u32).or_default();
            for shard in job.submission.layout_of(index).shards(&stage.output) {
                let replicas = || placement.replicas(shard).iter().map(|it| it.id).collect();
                nodes.entry(shard).or_insert_with(replicas);
            }
        }
        self.remember(id, !precedent.stripes.is_empty(), precedent);
    }

    fn keeps_work_of(&self, Remembered { cells, .. }: &Remembered) -> bool {
        self.versions.contains_key(cells)
            || self.reusable.get(&cells.job).is_some_and(|work| cells.index < work.stages)
            || self.running.contains_key(&cells.job)
    }

    pub(super) fn forget_spent_precedents(&mut self) {
        let mut precedents = std::mem::take(&mut self.precedents);
        precedents.retain(|_, it| self.keeps_work_of(it));
        self.precedents = precedents;
    }

    /// Of the jobs with the same steps, the latest of those that made the most of this one's output.
    pub(super) fn precedent_for(&self, job: &Submission) -> Option<JobId> {
        let key = job.precedent_key.filter(|_| job.reuse)?;
        let alike = self.precedents.values().filter(|it| it.key == key && self.keeps_work_of(it));
        let shared = alike.filter_map(|it| {
            Some((it.output.intersect(&job.program.output.region)?.cells(), it.cells.job))
        });
        shared.max().map(|(_, job)| job)
    }

    /// Where a job's work is. It is empty if that has been forgotten.
    pub fn precedent(&self, job: JobId) -> Precedent {
        let Some(remembered) = self.precedents.get(&job) else { return Precedent::default() };
        let mut precedent = remembered.precedent.clone();
        if let Ok(Located { placement, stripes, .. }) = self.locate(remembered.cells, None) {
            let nodes = |shard| (shard, placement.replicas(shard).iter().map(|it| it.id).collect());
            precedent.nodes.insert(remembered.cells.index, placement.shards().map(nodes).collect());
            precedent.stripes = stripes;
        }
        precedent
    }
}
