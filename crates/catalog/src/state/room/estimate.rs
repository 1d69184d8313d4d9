//! What a job is expected to write.
//!
//! Every voter works this out as it applies the log, so it is done in integers. A CPU that rounds
//! wrongly would otherwise admit other jobs than the rest.

use halocline_core::{Op, Protect, Stage};

use crate::{Input, Submission, Version, state::State};

/// A fraction from 0 to 1.
#[derive(Clone, Copy)]
struct Ratio {
    part: u64,
    whole: u64,
}

/// The share of their size that cells from outside are expected to take.
const USUAL_RATIO: Ratio = Ratio { part: 1, whole: 2 };
/// The share of three copies that an output takes in stripes.
const WITH_PARITY: Ratio = Ratio { part: 1, whole: 2 };

/// The first [rules](crate::state::RULES) under which only the same steps make a rerun.
const SAME_STEPS_SINCE_RULES: u32 = 4;

impl Ratio {
    fn new(part: u64, whole: u64) -> Self {
        let whole = whole.max(1);
        Self { part: part.min(whole), whole }
    }

    /// How well a version is compressed. A tiny one is mostly its files' indexes.
    fn of(version: &Version) -> Self {
        Self::new(version.stored_bytes, version.schema.bytes())
    }

    fn rest(self) -> Self {
        Self { part: self.whole - self.part, ..self }
    }

    fn times(self, bytes: u64) -> u64 {
        (u128::from(bytes) * u128::from(self.part)).div_ceil(self.whole.into()) as u64
    }

    fn as_float(self) -> f64 {
        self.part as f64 / self.whole as f64
    }
}

impl State {
    /// What all of a job's stages are expected to write.
    pub(super) fn estimate(&self, job: &Submission) -> u64 {
        if let Some(part) = job.restore_part() {
            return part.bytes;
        }
        let previous = self.open(&job.output, None).ok();
        // A stage's plain size, and the ratios that it may be compressed by.
        let describe = |stage: &Stage| {
            let cells = match &stage.op {
                Op::Patch { written } => written,
                _ => &stage.output,
            };
            let grid = stage.formula().map(|formula| &job.input.sources()[formula.grid]);
            let grid = grid.map(|source| &self.versions[&source.cells].version);
            let known = Vec::from_iter(grid.into_iter().chain(previous).map(Ratio::of));
            let ratios = if known.is_empty() { vec![USUAL_RATIO] } else { known };
            (cells.cells().saturating_mul(stage.dtype.size() as u64), ratios)
        };
        let stages = job.program.stages.iter().map(describe);
        // Last night's run is likely to have made all but the newest cells, in each stage that it had.
        let made = match (&job.input, previous) {
            (input @ Input::Versions(_), Some(previous))
                if input.reads_edited_version() && job.reuse =>
            {
                Ratio::new(previous.schema.bytes(), job.program.output.bytes())
            }
            _ => Ratio::new(0, 1),
        };
        if self.rules == 0 {
            return as_earlier_releases_did(stages, made);
        }
        let least = |(bytes, ratios): (u64, Vec<Ratio>)| {
            ratios.into_iter().map(|ratio| ratio.times(bytes)).fold(bytes, u64::min)
        };
        let mut sizes = Vec::from_iter(stages.map(least));
        if let (Protect::Parity, Some(output)) = (job.protect, sizes.last_mut()) {
            *output = WITH_PARITY.times(*output);
        }
        let rerun = previous.filter(|_| made.part > 0);
        let (again, new) = sizes.split_at(rerun.map_or(0, |it| self.stages_repeated(job, it)));
        let sum = |sizes: &[u64]| sizes.iter().copied().fold(0, u64::saturating_add);
        made.rest().times(sum(again)).saturating_add(sum(new))
    }

    /// How many of a job's first stages may be those that made a version, of which only a key and the
    /// shapes are on record. If nothing is, all may be, and the job is held to its quota as it runs.
    fn stages_repeated(&self, job: &Submission, previous: &Version) -> usize {
        let all = job.program.stages.len();
        let earlier = self.jobs.get(&previous.cells.job).map(|it| &it.submission);
        let earlier = earlier.filter(|it| it.revival.is_none());
        let Some(earlier) = earlier.filter(|_| self.rules >= SAME_STEPS_SINCE_RULES) else {
            return all;
        };
        // The key covers the layout too, which may change as the source grows.
        let keys = earlier.precedent_key.zip(job.precedent_key);
        if earlier.layout == job.layout && keys.is_some_and(|(old, new)| old != new) {
            return 0;
        }
        let has_only_grown = |(old, new): &(&Stage, &Stage)| {
            let changed = old.output.0.iter().zip(&new.output.0).filter(|(old, new)| old != new);
            old.formula().is_some()
                && (old.dtype, old.output.rank()) == (new.dtype, new.output.rank())
                && changed.count() <= 1
        };
        earlier.program.stages.iter().zip(&job.program.stages).take_while(has_only_grown).count()
    }
}

/// The entries of releases before 0.3.0 must replay to the same byte.
fn as_earlier_releases_did(stages: impl Iterator<Item = (u64, Vec<Ratio>)>, made: Ratio) -> u64 {
    let least = |ratios: Vec<Ratio>| ratios.into_iter().map(Ratio::as_float).fold(1.0, f64::min);
    let whole: f64 = stages.map(|(bytes, ratios)| bytes as f64 * least(ratios)).sum();
    (whole * (1.0 - made.as_float())).ceil() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_is_expected_to_take_exactly_its_own_size_again() {
        for part in 1..2000 {
            assert_eq!(Ratio::new(part, 216_000).times(216_000), part);
        }
    }
}
