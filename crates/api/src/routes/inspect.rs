//! Looking inside a job.

use std::time::SystemTime;

use axum::{Json, extract::State};
use halocline_catalog::Submission;
use halocline_core::{Action, Gather, JobId, Stage, Stored, error};
use halocline_engine::{Chart, Inspection, Phase};

use crate::{
    Api,
    extract::Path,
    failure::Reply,
    model::{Bricks, Explanation},
    present,
};

/// The bricks of a job's stage, by phase. Ask every second or two to follow it.
#[utoipa::path(get, path = "/v1/jobs/{id}/bricks", params(("id" = u64, Path)),
    responses((status = OK, body = Bricks)))]
pub async fn bricks(State(api): State<Api>, Path(id): Path<u64>) -> Reply<Json<Bricks>> {
    let (job, Inspection { progress, chart, .. }, is_stage_known) =
        api.engine.coordinator().inspect(JobId(id), true).await?;
    let Chart { shape, phases } = chart.ok_or_else(|| error!(Unavailable, "no chart came"))?;
    let letter = |phase| match phase {
        Phase::Queued => 'q',
        Phase::Summarising => 's',
        Phase::Exchanging => 'x',
        Phase::Computing => 'c',
        Phase::Copying => 'y',
        Phase::Partial => 'p',
        Phase::Done => 'd',
        Phase::Reused => 'r',
        Phase::Failed => 'f',
    };
    let dims = dims_of(&api, &job.submission, progress.stage as usize).await;
    let (job, phases) =
        (present::job_aside(job, progress).await?, phases.into_iter().map(letter).collect());
    Ok(Json(Bricks {
        state: job.state,
        is_stage_known,
        progress: job.progress,
        dims,
        shape,
        phases,
    }))
}

/// The dimensions of a stage's grid. An earlier stage may be on another source's than the output.
async fn dims_of(api: &Api, job: &Submission, stage: usize) -> Vec<String> {
    let grid = |stage: &Stage| stage.formula().map(|it| (it.grid, it.layout.clone()));
    let (stages, last) = (&job.program.stages, job.program.stages.last().and_then(grid));
    let Some((own, layout)) = grid(&stages[stage]).filter(|own| Some(own) != last.as_ref()) else {
        return job.program.output.dims.clone();
    };
    let source = &job.input.sources()[own];
    match api.catalog().open(&source.name, Some(source.number)).await {
        Ok(version) if layout.is_none() || keeps_axes(&stages[..=stage], own) => {
            version.schema.dims
        }
        // A job goes on reading a source that has been purged.
        _ => (0..stages[stage].output.rank()).map(|axis| format!("dim_{axis}")).collect(),
    }
}

/// Whether the last of some stages has a source's cells in their own places, however it cuts them.
fn keeps_axes(stages: &[Stage], source: usize) -> bool {
    let mut kept = vec![Stored::Source(source)];
    for (place, stage) in stages.iter().enumerate() {
        let takes = |action: &Action, array: Stored| match action {
            Action::Gather(gather) => *gather == Gather::in_place(array, stage.output.rank()),
            action => *action == Action::Read(array),
        };
        let mut operators = stage.formula().into_iter().flat_map(|formula| &formula.operators);
        if operators.any(|operator| kept.iter().any(|&array| takes(&operator.action, array))) {
            kept.push(Stored::Stage(place));
        }
    }
    kept.contains(&Stored::Stage(stages.len() - 1))
}

/// Where a job's time went: queued, in each stage and phase, and on its slowest nodes.
#[utoipa::path(get, path = "/v1/jobs/{id}/explain", params(("id" = u64, Path)),
    responses((status = OK, body = Explanation)))]
pub async fn explain(State(api): State<Api>, Path(id): Path<u64>) -> Reply<Json<Explanation>> {
    let (job, Inspection { progress, stats, .. }, _) =
        api.engine.coordinator().inspect(JobId(id), false).await?;
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    Ok(Json(crate::explain::explain(&present::job_aside(job, progress).await?, &stats, now_ms)))
}
