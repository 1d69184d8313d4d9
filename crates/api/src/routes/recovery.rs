//! Going on after the catalog has lost the end of its log, and moving it. These calls take only the
//! cluster's keys, since no token can be checked without a catalog, or trusted after a restore.

use axum::{Json, extract::State, http::StatusCode};
use halocline_catalog as catalog;

use crate::{
    Api,
    extract::Payload,
    failure::Reply,
    model::{Attendance, Recover, Recovery, Resume},
};

/// Rebuilds the catalog from its newest surviving log, or says what that would do.
#[utoipa::path(post, path = "/v1/recovery", request_body = Recover,
    responses((status = OK, body = Recovery)))]
pub async fn recover(
    State(api): State<Api>,
    Payload(Recover { lost }, _): Payload<Recover>,
) -> Reply<Json<Recovery>> {
    let recovery = match lost {
        Some(lost) => api.catalog().recover(&lost).await?,
        None => api.catalog().plan_recovery().await?,
    };
    let catalog::Recovery { source, survivors, silent_voters, known_missing, salvage } = recovery;
    Ok(Json(Recovery {
        source,
        survivors: survivors as u64,
        silent_voters,
        known_missing,
        last_change_ms: salvage.last_change_ms,
        last_job: salvage.last_job.map(|job| job.0),
        arrays: salvage.arrays,
        running_jobs: salvage.running_jobs.iter().map(|job| job.0).collect(),
        unkept: salvage.unkept,
        unkept_count: salvage.unkept_count,
    }))
}

/// Ends a restore of the nodes' folders, by revoking every token and Zarr URL.
#[utoipa::path(post, path = "/v1/recovery/restored", responses((status = NO_CONTENT)))]
pub async fn restored(State(api): State<Api>) -> Reply<StatusCode> {
    api.catalog().end_restore().await?;
    tracing::warn!("every token and URL revoked, after a restore");
    Ok(StatusCode::NO_CONTENT)
}

/// Stops the cluster until it is resumed, so that its folders can be moved by copying.
#[utoipa::path(post, path = "/v1/recovery/seal", responses((status = OK, body = Attendance)))]
pub async fn seal(State(api): State<Api>) -> Reply<Json<Attendance>> {
    Ok(attendance(api.catalog().seal().await?))
}

/// Starts a sealed cluster again, on the folders that this node can reach.
#[utoipa::path(post, path = "/v1/recovery/resume", request_body = Resume,
    responses((status = OK, body = Attendance)))]
pub async fn resume(
    State(api): State<Api>,
    Payload(Resume { allow_absent }, _): Payload<Resume>,
) -> Reply<Json<Attendance>> {
    Ok(attendance(api.catalog().resume(allow_absent).await?))
}

fn attendance(catalog::Attendance { present, absent }: catalog::Attendance) -> Json<Attendance> {
    Json(Attendance { present: present as u64, absent })
}
