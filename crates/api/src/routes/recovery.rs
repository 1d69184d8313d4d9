//! Going on after the catalog has lost the end of its log. These calls take only the cluster's keys,
//! since no token can be checked without a catalog, or trusted after a restore.

use axum::{Json, extract::State, http::StatusCode};
use halocline_catalog as catalog;

use crate::{
    Api,
    extract::Payload,
    failure::Reply,
    model::{Recover, Recovery},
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
