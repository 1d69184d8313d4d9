//! Backups of the whole cluster. They are for administrators only.

use axum::{Extension, Json, extract::State};
use halocline_catalog::User;
use halocline_core::{Result, ensure};

use super::{files::check_url, jobs::Wait};
use crate::{
    Api,
    extract::{Admin, Payload, Query},
    failure::Reply,
    model::{Backup, NewBackup, RestoreBackup},
    node_url,
};

/// Starts a backup, or reports on it if it is running on this node.
#[utoipa::path(post, path = "/v1/backups", params(Wait), request_body = NewBackup,
    responses((status = OK, body = Backup)))]
pub async fn back_up(
    State(api): State<Api>,
    _: Admin,
    Extension(user): Extension<User>,
    Query(wait): Query<Wait>,
    Payload(request, _): Payload<NewBackup>,
) -> Reply<Json<Backup>> {
    check(&request.request_id, &request.url)?;
    let news = api.gateway.back_up(api.engine.clone(), user.name, request, wait.duration());
    Ok(Json(Backup { node: node_url(&api.catalog().me().addr), ..news.await? }))
}

/// Starts to restore a backup, or reports on that if it is running on this node.
#[utoipa::path(post, path = "/v1/backups/restore", params(Wait), request_body = RestoreBackup,
    responses((status = OK, body = Backup)))]
pub async fn restore_backup(
    State(api): State<Api>,
    _: Admin,
    Extension(user): Extension<User>,
    Query(wait): Query<Wait>,
    Payload(request, _): Payload<RestoreBackup>,
) -> Reply<Json<Backup>> {
    check(&request.request_id, &request.url)?;
    let news = api.gateway.restore_backup(api.engine.clone(), user.name, request, wait.duration());
    Ok(Json(Backup { node: node_url(&api.catalog().me().addr), ..news.await? }))
}

fn check(request_id: &str, url: &str) -> Result<()> {
    ensure!(!request_id.is_empty(), Invalid, "a backup or a restore needs a request id");
    check_url(url)?;
    ensure!(
        url.starts_with("file://") || url.starts_with("s3://"),
        Invalid,
        "the nodes write and read backups themselves, so give a file:// or s3:// URL, not {url:?}"
    );
    Ok(())
}
