//! Adding up what a job cost, from its nodes' reports.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

use halocline_catalog::{Stats, Submission};
use halocline_core::{BrickId, Counter, Layout, NodeId, Region, Schema};
use halocline_platform::{Account, Workers};
use tokio::time::Instant;

use super::timing::Times;
use crate::wire::{Report, RunId, ShardReuse};

/// So many bricks are counted sooner than a busy node would find a core for it.
const FEW_BRICKS: u64 = 1 << 14;

pub struct Costs {
    /// The coordinator's own.
    pub account: Account,
    /// Each node's last report of each run.
    pub reports: BTreeMap<(RunId, NodeId), Report>,
    /// All that those reports have said of reuse, by shard.
    reuses: BTreeMap<RunId, BTreeMap<u32, ShardReuse>>,
    pub times: Times,
    started: Instant,
    /// How long the job waited for its turn.
    pub queued: Duration,
    pub located: Instant,
}

impl Costs {
    pub fn new(account: Account) -> Self {
        let now = Instant::now();
        Self {
            account,
            reports: BTreeMap::new(),
            reuses: BTreeMap::new(),
            times: Times::default(),
            started: now,
            queued: Duration::ZERO,
            located: now,
        }
    }

    pub fn note_report(&mut self, run: RunId, node: NodeId, mut report: Report) {
        for (shard, reuse) in std::mem::take(&mut report.reuses) {
            match self.reuses.entry(run).or_default().entry(shard) {
                Entry::Occupied(known) => known.into_mut().merge(reuse),
                Entry::Vacant(place) => _ = place.insert(reuse),
            }
        }
        self.reports.insert((run, node), report);
    }

    /// The stats of a job that commits this run.
    pub async fn of_commit(&self, job: &Submission, run: RunId, workers: &dyn Workers) -> Stats {
        let chunks = job.program.output.chunk_count();
        let Some(reuses) = self.reuses.get(&run).cloned() else {
            return self.stats(job, [chunks, 0, 0]);
        };
        let bricks = reuses.values().map(|reuse| reuse.bricks).sum();
        let (output, layout) = (job.program.output.clone(), job.layout.clone());
        let count = move || chunks_computed(&output, &layout, reuses);
        let computed = match job.layout.positions(&job.program.output.region).cells() {
            ..=FEW_BRICKS => count(),
            _ => workers.compute(self.account.share, count).await,
        };
        self.stats(job, [computed, chunks - computed, bricks])
    }

    /// The stats of a job that failed. All the chunks that it finished count as computed.
    pub fn of_failure(&self, job: &Submission, unfinished: &[Region]) -> Stats {
        let unfinished: u64 = unfinished.iter().map(Region::cells).sum();
        self.stats(job, [job.program.output.chunk_count() - unfinished, 0, 0])
    }

    /// The stats of a job that is running. No chunks are counted yet.
    pub fn so_far(&self, job: &Submission) -> Stats {
        self.stats(job, [0; 3])
    }

    fn latest_reports(&self) -> impl Iterator<Item = (NodeId, &Report)> {
        let latest = self.reports.last_key_value().map(|((run, _), _)| *run);
        let reports = self.reports.iter().filter(move |((run, _), _)| Some(*run) == latest);
        reports.map(|((_, node), report)| (*node, report))
    }

    /// How long each node that had work took over the latest run, quickest first.
    fn node_times(&self) -> Vec<Duration> {
        let times = self.latest_reports().filter_map(|(_, report)| report.finished_after);
        let mut times: Vec<_> = times.collect();
        times.sort();
        times
    }

    fn stats(&self, job: &Submission, [computed, reused, bricks_reused]: [u64; 3]) -> Stats {
        let output = &job.program.output;
        let mut total = self.account.counts();
        self.reports.values().for_each(|report| total.merge(&report.counts));
        let [written, linked] = super::quota::one_copy(&self.reports);
        total.add(Counter::BrickBytesWritten, written);
        total.add(Counter::BrickBytesLinked, linked);
        total.add(Counter::ChunksTotal, output.chunk_count());
        total.add(Counter::ChunksComputed, computed);
        total.add(Counter::ChunksReused, reused);
        total.add(Counter::BricksTotal, job.layout.positions(&output.region).cells());
        total.add(Counter::BricksReused, bricks_reused);
        let counts = total.to_stats();

        let summarise = Duration::from_micros(total.get(Counter::SummariseMicros));
        let times = self.node_times();
        let phases = [
            ("queue", Some(self.queued)),
            ("locate", (self.located - self.started).checked_sub(self.queued)),
            ("summarise", summarise.checked_div(times.len() as u32)),
            ("exchange", self.reports.values().map(|report| report.longest_wait).max()),
            ("apply", Some(self.located.elapsed())),
            ("median_node", times.get(times.len() / 2).copied()),
            ("slowest_node", times.last().copied()),
            ("total", Some(self.started.elapsed())),
        ];
        let seconds =
            phases.map(|(name, time)| (name.into(), time.unwrap_or_default().as_secs_f64()));
        let timing = self.times.timing(&self.reports);
        Stats { counts, seconds: seconds.into(), timing, protection: None }
    }
}

/// A chunk is computed if any of its cells is.
fn chunks_computed(output: &Schema, layout: &Layout, reuses: BTreeMap<u32, ShardReuse>) -> u64 {
    let all = (reuses.len() < layout.shard_count() as usize).then(|| layout.bricks(&output.region));
    let unreused =
        all.into_iter().flatten().filter(|&it| !reuses.contains_key(&layout.shard_of(it)));
    let fresh = reuses.values().flat_map(|reuse| reuse.fresh.iter().copied()).chain(unreused);
    let cells = fresh.filter_map(|brick| layout.clip(brick, &output.region));
    let cells = cells.chain(reuses.values().flat_map(|reuse| &reuse.redone).cloned());
    let chunks = joined(cells.map(|cells| output.chunks_of(&cells)), layout.time_axis);
    chunks.iter().map(Region::cells).sum()
}

/// Joins boxes along an axis as they come, since one for each of a large job's bricks would take gigabytes.
fn joined(boxes: impl Iterator<Item = Region>, axis: usize) -> Vec<Region> {
    let (mut joined, mut most) = (Vec::new(), FEW_BRICKS as usize);
    for next in boxes {
        joined.push(next);
        if joined.len() == most {
            Region::join_along(&mut joined, axis);
            most = most.max(2 * joined.len());
        }
    }
    Region::join_along(&mut joined, axis);
    joined
}

/// The chunks of a job's output that these bricks touch.
pub fn chunks_of(job: &Submission, bricks: impl IntoIterator<Item = BrickId>) -> Vec<Region> {
    let output = &job.program.output;
    let cells = bricks.into_iter().filter_map(|brick| job.layout.clip(brick, &output.region));
    Region::coalesce(cells.map(|cells| output.chunks_of(&cells)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn boxes_are_joined_without_room_for_them_all() {
        let columns = |time| (0..10).map(move |x| Region::from_iter([time..time + 2, x..x + 1]));
        let joined = joined((0..20_000).flat_map(columns), 0);
        assert_eq!(joined.iter().map(Region::cells).collect::<Vec<_>>(), [20_001; 10]);
        assert!(joined.capacity() < 40_000, "room for {}", joined.capacity());
    }
}
