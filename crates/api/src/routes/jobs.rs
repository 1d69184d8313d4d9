//! Watching and cancelling jobs.

use std::time::Duration;

use axum::{Extension, Json, extract::State};
use halocline_catalog::{self as catalog, JobFilter, JobState, User};
use halocline_core::{JobId, Result};
use halocline_engine::Progress;
use serde::Deserialize;
use utoipa::IntoParams;

use crate::{
    Api, blocking,
    extract::{Path, Query},
    failure::Reply,
    model::{self, Job},
    present,
};

const LONGEST_WAIT: Duration = Duration::from_secs(60);
const USUAL_LIST: usize = 100;
const LONGEST_LIST: usize = 1000;

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct Wait {
    /// Answer when the job ends, or after this many seconds: 0 unless given, and at most 60.
    #[serde(default)]
    pub wait: f64,
}

impl Wait {
    pub fn duration(self) -> Duration {
        Duration::try_from_secs_f64(self.wait.min(LONGEST_WAIT.as_secs_f64())).unwrap_or_default()
    }

    /// A job's record, once it has ended or the wait is over.
    pub async fn on(self, api: &Api, id: JobId) -> Reply<Json<Job>> {
        let (job, progress) = api.engine.coordinator().watch(id, self.duration()).await?;
        Ok(Json(present::job_aside(job, progress).await?))
    }

    /// The same for a job that was just recorded. Its id is the answer even if watching fails.
    pub async fn on_new(self, api: &Api, job: catalog::Job) -> Reply<Json<Job>> {
        if job.state == JobState::Running
            && !self.duration().is_zero()
            && let Ok(watched) = self.on(api, job.id).await
        {
            return Ok(watched);
        }
        Ok(Json(present::job_aside(job, Progress::default()).await?))
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct Filter {
    /// How many: 100 unless given, and at most 1,000.
    limit: Option<usize>,
    /// Only those with lower ids. Give the last id of one page to get the next.
    before: Option<u64>,
    /// Only this user's.
    user: Option<String>,
    /// Only those in this state.
    #[param(inline)]
    state: Option<model::JobState>,
}

/// Jobs, newest first.
#[utoipa::path(get, path = "/v1/jobs", params(Filter), responses((status = OK, body = Vec<Job>)))]
pub async fn list_jobs(
    State(api): State<Api>,
    Query(Filter { limit, before, user, state }): Query<Filter>,
) -> Reply<Json<Vec<Job>>> {
    let limit = limit.unwrap_or(USUAL_LIST).min(LONGEST_LIST);
    let state = state.map(|state| format!("{state:?}").to_lowercase());
    let jobs = api.catalog().jobs_where(JobFilter { limit, before, user, state }).await?;
    let shown = jobs.into_iter().map(|job| present::job(job, Progress::default()));
    Ok(Json(blocking(|| shown.collect::<Result<_>>()).await?))
}

/// A job, and how far it has come.
#[utoipa::path(get, path = "/v1/jobs/{id}", params(("id" = u64, Path), Wait),
    responses((status = OK, body = Job)))]
pub async fn job(
    State(api): State<Api>,
    Path(id): Path<u64>,
    Query(wait): Query<Wait>,
) -> Reply<Json<Job>> {
    wait.on(&api, JobId(id)).await
}

/// Stops a job, unless it has ended.
#[utoipa::path(post, path = "/v1/jobs/{id}/cancel", params(("id" = u64, Path)),
    responses((status = OK, body = Job)))]
pub async fn cancel(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Path(id): Path<u64>,
) -> Reply<Json<Job>> {
    let job = api.catalog().cancel(JobId(id), &user).await?;
    Ok(Json(present::job_aside(job, Progress::default()).await?))
}
