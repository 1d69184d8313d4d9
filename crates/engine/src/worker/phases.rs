//! What each of a run's bricks is doing, for anyone who watches.

use halocline_core::BrickId;
use halocline_platform::{Activity, Lap};

use super::run::Run;
use crate::{
    chart::{Phase, Shown},
    wire::{Report, TaskState},
};

/// A brick's phase, until this is dropped.
pub struct Entered<'a> {
    run: &'a Run,
    entry: (BrickId, Phase),
    _wait: Option<Lap>,
}

impl Drop for Entered<'_> {
    fn drop(&mut self) {
        self.run.under_way.lock().remove(&self.entry);
    }
}

impl Run {
    pub(super) fn enter(&self, brick: BrickId, phase: Phase) -> Entered<'_> {
        self.under_way.lock().insert((brick, phase));
        let waits = matches!(phase, Phase::Exchanging | Phase::Copying);
        let _wait = waits.then(|| self.stopwatch.lap(Activity::Exchange));
        Entered { run: self, entry: (brick, phase), _wait }
    }

    /// The phase here of each shown brick that is past [`Phase::Queued`], by its place in the chart.
    pub(super) fn phases(&self, report: &Report) -> Vec<(u16, Phase)> {
        let Shown { bricks, .. } = Shown::of(&self.layout, &self.stage.output);
        let (made, under_way) = (self.made.lock(), self.under_way.lock());
        let phase = |brick| {
            let task = report.tasks.get(&self.layout.shard_of(brick)).map(|(_, state)| state);
            match (made.get(&brick), task) {
                (Some(made), _) if made.redone.as_ref().is_some_and(Vec::is_empty) => {
                    Some(Phase::Reused)
                }
                (Some(_), _) | (_, Some(TaskState::Sealed(_))) => Some(Phase::Done),
                (_, Some(TaskState::Failed { .. })) => Some(Phase::Failed),
                _ => {
                    let mut phases =
                        under_way.range((brick, Phase::Queued)..=(brick, Phase::Failed));
                    phases.next_back().map(|&(_, phase)| phase)
                }
            }
        };
        (0..).zip(bricks).filter_map(|(place, brick)| Some((place, phase(brick)?))).collect()
    }
}
