//! The ids of a replica set's shards, in order, at about four bytes each.
//!
//! They are kept in short runs, so a change rewrites one run, and a copy for a snapshot shares all.

use std::sync::Arc;

use halocline_core::{JobId, ShardId, StageId};

const RUN: usize = 128;

#[derive(Clone, Debug, Default)]
pub(super) struct ShardIds(Vec<Arc<Run>>);

#[derive(Clone, Debug)]
struct Run {
    last: ShardId,
    count: usize,
    /// Three varints for each id: its job less the one before, its stage, and its index.
    packed: Vec<u8>,
}

impl Run {
    fn iter(&self) -> impl Iterator<Item = ShardId> {
        let (mut left, mut job) = (&self.packed[..], 0);
        std::iter::from_fn(move || {
            let (step, stage, index): (u64, u32, u32);
            ((step, stage, index), left) = postcard::take_from_bytes(left).ok()?;
            job += step;
            Some(StageId { job: JobId(job), index: stage }.shard(index))
        })
    }
}

impl ShardIds {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = ShardId> {
        self.0.iter().flat_map(|run| run.iter())
    }

    /// The shards that one job made.
    pub fn of_job(&self, job: JobId) -> impl Iterator<Item = ShardId> {
        let runs = &self.0[self.0.partition_point(|run| run.last.stage.job < job)..];
        let ids = runs.iter().flat_map(|run| run.iter());
        ids.skip_while(move |id| id.stage.job < job).take_while(move |id| id.stage.job == job)
    }

    /// Returns whether the id is new.
    pub fn insert(&mut self, id: ShardId) -> bool {
        if self.0.last().is_none_or(|run| run.last < id) {
            self.push(id);
            return true;
        }
        self.rewrite(id, |ids| ids.binary_search(&id).map_err(|at| ids.insert(at, id)).is_err())
    }

    /// Returns whether the id was there.
    pub fn remove(&mut self, id: ShardId) -> bool {
        self.rewrite(id, |ids| ids.binary_search(&id).map(|at| ids.remove(at)).is_ok())
    }

    fn push(&mut self, id: ShardId) {
        if self.0.last().is_none_or(|run| run.count == RUN) {
            self.0.push(Arc::new(Run { last: id, count: 0, packed: Vec::new() }));
        }
        let run = Arc::make_mut(self.0.last_mut().expect("there is a run"));
        let before = if run.count == 0 { 0 } else { run.last.stage.job.0 };
        let numbers = (id.stage.job.0 - before, id.stage.index, id.index);
        run.packed = postcard::to_extend(&numbers, std::mem::take(&mut run.packed))
            .expect("numbers always serialise");
        (run.last, run.count) = (id, run.count + 1);
        if run.count == RUN {
            run.packed.shrink_to_fit();
        }
    }

    /// Changes the run in which an id belongs. The next is packed with it, so short runs merge.
    fn rewrite(&mut self, id: ShardId, change: impl FnOnce(&mut Vec<ShardId>) -> bool) -> bool {
        let first = self.0.partition_point(|run| run.last < id);
        let runs = first..self.0.len().min(first + 2);
        let mut ids: Vec<_> = self.0[runs.clone()].iter().flat_map(|run| run.iter()).collect();
        let (has_changed, mut packed) = (change(&mut ids), Self::default());
        ids.into_iter().for_each(|id| packed.push(id));
        self.0.splice(runs, packed.0);
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn it_behaves_as_an_ordered_set_and_stays_small() {
        let (mut ids, mut model) = (ShardIds::default(), BTreeSet::new());
        let mut random = fastrand::Rng::with_seed(1);
        for step in 0..6000 {
            let job = JobId((1 << 41) + random.u64(..300));
            let id = StageId { job, index: random.u32(..2) }.shard(1000 * random.u32(..4));
            if random.u32(..6000) > step {
                assert_eq!(ids.insert(id), model.insert(id));
            } else {
                assert_eq!(ids.remove(id), model.remove(&id));
            }
            assert!(ids.of_job(job).eq(model.iter().copied().filter(|id| id.stage.job == job)));
        }
        assert!(ids.iter().eq(model.iter().copied()));
        let bytes: usize = ids.0.iter().map(|run| size_of::<Run>() + run.packed.capacity()).sum();
        assert!(bytes < 8 * model.len(), "{} ids take {bytes} bytes", model.len());
        assert!(model.into_iter().all(|id| ids.remove(id)) && ids.is_empty());
    }
}
