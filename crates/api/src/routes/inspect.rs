//! Looking inside a job.

use std::time::SystemTime;

use axum::{Json, extract::State};
use halocline_core::{JobId, error};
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
    let dims = job.submission.program.output.dims.clone();
    let (job, phases) = (present::job(job, progress)?, phases.into_iter().map(letter).collect());
    Ok(Json(Bricks {
        state: job.state,
        is_stage_known,
        progress: job.progress,
        dims,
        shape,
        phases,
    }))
}

/// Where a job's time went: queued, in each stage and phase, and on its slowest nodes.
#[utoipa::path(get, path = "/v1/jobs/{id}/explain", params(("id" = u64, Path)),
    responses((status = OK, body = Explanation)))]
pub async fn explain(State(api): State<Api>, Path(id): Path<u64>) -> Reply<Json<Explanation>> {
    let (job, Inspection { progress, stats, .. }, _) =
        api.engine.coordinator().inspect(JobId(id), false).await?;
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    Ok(Json(crate::explain::explain(&present::job(job, progress)?, &stats, now_ms)))
}
