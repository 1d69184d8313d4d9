//! The rule that computed or generated cells do not take the place of an archive by mistake.
//!
//! An archive is an array whose cells came from outside the cluster, so that no rerun brings them
//! back. Any other output is replaced freely, as a nightly job needs.

use futures::join;
use halocline_catalog::{Job, Replacing, Version};
use halocline_core::{Digest, Error, Result, Stage, Step, error};
use halocline_engine::Work;

use super::overwrite::{self, Loss};
use crate::{Api, blocking, model::Origin, present};

/// Gives what `preparing` does, unless that job would lose times of an archive called `output`.
/// With no `output`, as when the user gives `overwrite`, nothing is checked. A job that `repeats`
/// an accepted one may replace whatever that one might have.
pub async fn spare_archive(
    api: &Api,
    output: Option<&str>,
    repeats: Option<&Job>,
    preparing: impl Future<Output = Result<(Origin, Work)>>,
) -> Result<(Origin, Work)> {
    let Some(output) = output else { return preparing.await };
    // The name is looked up while the job is planned, so that a small job does not wait longer.
    let (prepared, current) = join!(preparing, overwrite::current(api, output));
    let (origin, work) = prepared?;
    if reads(&origin, output) {
        return Ok((origin, work));
    }
    let current = current?;
    let version = current.as_ref().map(|current| current.number);
    if let Some(current) = current
        && !repeats.is_some_and(|first| might_replace(first, &current))
        && current.is_archive()
    {
        check(api, current, &work).await?;
    }
    // No times have this hash, so an import is still held against this job's output.
    let replacing = Replacing { version, times: Digest::default() };
    Ok((origin, Work::Replace { work: Box::new(work), replacing }))
}

/// Whether a job had leave to replace this version.
fn might_replace(job: &Job, version: &Version) -> bool {
    match job.submission.replacing {
        Some(compared) => compared.version == Some(version.number),
        None => version.cells.job <= job.id,
    }
}

/// Whether a job reads this name. One that also writes it is meant to change the array in place.
fn reads(origin: &Origin, name: &str) -> bool {
    let Origin::Derive { source, steps, .. } = origin else { return false };
    let opens = |step: &Step| matches!(step, Step::Open { source, .. } if source == name);
    source == name || steps.iter().any(opens)
}

async fn check(api: &Api, archive: Version, work: &Work) -> Result<()> {
    let stored = api.catalog().labels(&archive.labels).await?;
    let Work::Derive { sources, program, labels } = work else {
        let has_times = overwrite::has_times(&archive.schema, &stored);
        let cause = error!(Conflict, "the new cells are synthetic");
        return if has_times { Err(refusal(&archive.name, cause)) } else { Ok(()) };
    };
    let last = program.stages.last().and_then(Stage::formula);
    let grid = &sources[last.expect("a derived array has a formula").grid];
    let output = Version { schema: program.output.clone(), ..grid.clone() };
    let (own, shared) = (labels.clone(), api.catalog().labels(&grid.labels).await?);
    blocking(move || {
        let labels = own.map_or_else(|| present::labels(&output, &shared), Ok)?;
        match overwrite::loss(&archive, &stored, &output.schema.shown(), &labels)? {
            Some(Loss { cause, .. }) => Err(refusal(&archive.name, cause)),
            None => Ok(()),
        }
    })
    .await
}

fn refusal(name: &str, cause: Error) -> Error {
    error!(
        Conflict,
        "this would drop times that {name:?} has now, and that no job can compute again, as \
         {cause}; write to another name, or replace it with --overwrite (overwrite in Python and HTTP)"
    )
}
