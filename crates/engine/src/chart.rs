//! A map of a stage's bricks by phase. Replicas report their part only while somebody watches.

use halocline_catalog::{Job, JobState};
use halocline_core::{BrickId, Layout, Region};
use serde::{Deserialize, Serialize};

/// A larger stage is sampled, so that watching it costs no more.
const MOST_BRICKS: u64 = 4096;

/// How far a brick has come. Of its replicas' unfinished phases, the map shows the last listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    /// Not begun, or waiting for its turn.
    Queued,
    /// Every copy is stored, from earlier work.
    Reused,
    /// Every copy is stored.
    Done,
    /// Some copies are stored, and the rest are queued or on silent nodes.
    Partial,
    /// Waiting for a carry or a halo.
    Exchanging,
    /// Being copied from another node, or out of files.
    Copying,
    /// Giving its total or its boundary.
    Summarising,
    /// Being computed and written.
    Computing,
    /// A replica could not make it.
    Failed,
}

/// The phases of all of a stage's bricks, or of an even sample of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chart {
    /// The bricks that are shown along each axis.
    pub shape: Vec<u64>,
    /// Their phases, in C order.
    pub phases: Vec<Phase>,
}

/// The bricks that a stage's chart shows. Every node works out the same ones.
pub struct Shown {
    pub shape: Vec<u64>,
    pub bricks: Vec<BrickId>,
}

impl Shown {
    pub fn of(layout: &Layout, output: &Region) -> Self {
        let all = layout.positions(output);
        let mut shape = all.shape();
        while Region::of_shape(&shape).cells() > MOST_BRICKS {
            let longest = shape.iter_mut().max().expect("it has an axis");
            *longest = longest.div_ceil(2);
        }
        let brick = |mut point: Vec<u64>| {
            for (axis, position) in point.iter_mut().enumerate() {
                *position = all.0[axis].start + *position * all.len(axis) / shape[axis];
            }
            layout.brick_at(&point)
        };
        Self { bricks: Region::of_shape(&shape).points().map(brick).collect(), shape }
    }
}

impl Chart {
    /// From what each replica says of the shown bricks.
    pub(crate) fn of_reports(
        shown: Shown,
        copies: u32,
        reports: impl Iterator<Item = (u16, Phase)>,
    ) -> Self {
        let mut tallies = vec![(0, Phase::Queued); shown.bricks.len()];
        for (position, phase) in reports {
            if let Some((stored, latest)) = tallies.get_mut(usize::from(position)) {
                *stored += u32::from(matches!(phase, Phase::Reused | Phase::Done));
                *latest = phase.max(*latest);
            }
        }
        let phase = |(stored, latest)| match latest {
            _ if stored >= copies => Phase::Done.min(latest),
            Phase::Reused | Phase::Done => Phase::Partial,
            unfinished => unfinished,
        };
        Self { shape: shown.shape, phases: tallies.into_iter().map(phase).collect() }
    }

    /// The last stage's, as far as a job's record shows it.
    pub(crate) fn of_record(job: &Job) -> Self {
        let (layout, output) = (&job.submission.layout, &job.submission.program.output);
        let Shown { shape, bricks } = Shown::of(layout, &output.region);
        let phase = |brick| match &job.state {
            JobState::Running | JobState::Cancelled => Phase::Queued,
            JobState::Committed(_) => Phase::Done,
            JobState::Failed { unfinished, .. } => {
                let cells = layout.clip(brick, &output.region).expect("the brick is the output's");
                let chunks = output.chunks_of(&cells);
                let overlaps = |other: &Region| {
                    other.0.iter().zip(&chunks.0).all(|(a, b)| a.start < b.end && b.start < a.end)
                };
                if unfinished.iter().any(overlaps) { Phase::Failed } else { Phase::Done }
            }
        };
        Self { shape, phases: bricks.into_iter().map(phase).collect() }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use halocline_core::{DType, Schema};

    use super::{Phase::*, *};

    fn shown(shape: &[u64]) -> Shown {
        let dims = ["time", "y", "x"].map(String::from).to_vec();
        let schema = Schema::new(dims, DType::Float32, shape, vec![16; 3]).unwrap();
        let layout = Layout::choose(&schema, 16 << 10, 64);
        let shown = Shown::of(&layout, &schema.region);
        assert!(shown.bricks.iter().all(|&brick| layout.clip(brick, &schema.region).is_some()));
        shown
    }

    #[test]
    fn a_billion_bricks_are_sampled() {
        let Shown { shape, bricks } = shown(&[16_000; 3]);
        assert_eq!(shape, [16; 3]);
        assert_eq!(BTreeSet::from_iter(bricks).len(), 4096);
    }

    #[test]
    fn a_brick_is_done_only_when_every_copy_is() {
        let heard: [&[Phase]; 6] = [
            &[],
            &[Done, Done],
            &[Done, Exchanging, Computing],
            &[Reused, Reused, Reused],
            &[Done, Reused, Done],
            &[Done, Failed, Done, Done],
        ];
        let reports = (0..).zip(heard).flat_map(|(i, all)| all.iter().map(move |&it| (i, it)));
        let shown = Shown { shape: vec![6], bricks: (0..6).map(BrickId).collect() };
        let chart = Chart::of_reports(shown, 3, reports);
        assert_eq!(chart.phases, [Queued, Partial, Computing, Reused, Done, Done]);
    }
}
