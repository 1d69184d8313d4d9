//! The rule that an [archive](Version::is_archive) is replaced only if its user says so.

use halocline_core::{Error, Op, Result, Stage, ensure, error};

use super::State;
use crate::{Input, Overwrite, Submission, Version};

impl Submission {
    fn brings_cells(&self) -> bool {
        let is_from_outside = |stage: &Stage| matches!(stage.op, Op::Upload | Op::Import { .. });
        self.program.stages.iter().any(is_from_outside)
    }
}

impl State {
    /// Refuses a job that would replace an archive without leave. It is asked when the job is
    /// admitted, and again at its commit, since an archive may have come meanwhile.
    pub(super) fn check_overwrite(&self, submission: &Submission) -> Result<()> {
        let (Some(overwrite), Some((_, entry))) =
            (submission.overwrite, self.current(&submission.output))
        else {
            return Ok(());
        };
        let current = self.record(entry);
        let is_edit = matches!(submission.input, Input::Edit { .. });
        // Jobs are numbered as they are submitted, and an upload may commit long after that.
        let is_later = matches!(overwrite, Overwrite::UpTo(first)
            if current.cells.job != first
                && self.versions[&current.cells].written_after >= Some(first));
        if is_edit || overwrite.covers(current) && !is_later || !current.is_archive() {
            return Ok(());
        }
        Err(refusal(submission, current))
    }

    /// Refuses to bring back a job's output in place of an archive.
    pub(super) fn check_restore(&self, old: &Version) -> Result<()> {
        let name = &old.name;
        ensure!(
            old.is_archive()
                || self.current(name).is_none_or(|(_, it)| !self.record(it).is_archive()),
            Conflict,
            "{name:?} holds imported or uploaded cells, which no job can compute again, and \
             {name}@{} is a job's output; to replace them, pass --overwrite (overwrite in Python \
             and HTTP)",
            old.number
        );
        Ok(())
    }

    /// The rule for the commit of a job that 0.3.0 or an earlier release accepted. Their logs must
    /// replay to the same outcomes, word for word.
    pub(super) fn check_replacing(&self, submission: &Submission) -> Result<()> {
        let name = &submission.output;
        let (Some(own), Some((number, entry))) = (submission.replacing, self.current(name)) else {
            return Ok(());
        };
        if !submission.brings_cells() {
            ensure!(
                own.version == Some(number) || !self.versions[&entry.cells].version.is_archive(),
                Conflict,
                "version {number} of {name:?} was committed while the job ran, and no job can \
                 compute it again; submit this one again to have their times compared"
            );
            return Ok(());
        }
        let maker = self.jobs.get(&entry.cells.job).and_then(|job| job.submission.replacing);
        ensure!(
            own.version == Some(number) || maker.is_some_and(|maker| maker.times == own.times),
            Conflict,
            "version {number} of {name:?} was committed while the job ran, and may have times that \
             the new cells lack; send them again to have that checked"
        );
        Ok(())
    }
}

fn refusal(submission: &Submission, Version { name, schema, layout, .. }: &Version) -> Error {
    let remedy = match schema.dims.get(layout.time_axis) {
        Some(dim) if submission.brings_cells() => format!(
            "add to it with --append-dim {dim}, replace some of it with --region auto, or replace \
             all of it with --overwrite (append_dim, region and overwrite in Python and HTTP)"
        ),
        _ => "write to another name, or replace it with --overwrite (overwrite in Python and HTTP)"
            .into(),
    };
    error!(
        Conflict,
        "{name:?} holds imported or uploaded cells, which no job can compute again; {remedy}"
    )
}
