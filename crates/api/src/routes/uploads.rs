//! Arrays whose cells a client sends, part by part.

use axum::{Extension, Json, body::Body, extract::State};
use halocline_catalog::{JobState, User};
use halocline_core::{BrickId, Digest, JobId, Op, Result, error, limits};
use halocline_engine::{Progress, Work};

use super::{
    edit,
    submit::{Order, new_schema},
};
use crate::{
    Api, blocking, body,
    extract::{LARGE_JSON, Path, Payload},
    failure::Reply,
    model::{FinishUpload, Job, NewUpload, Origin, Part, PartReceipt, Upload},
    node_url, present,
};

/// Starts an upload. Nothing is visible until it is finished.
#[utoipa::path(post, path = "/v1/uploads", request_body = NewUpload,
    responses((status = OK, body = Upload)))]
pub async fn create_upload(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Payload(upload, _room): Payload<NewUpload, LARGE_JSON>,
) -> Reply<Json<Upload>> {
    let NewUpload { request_id, output, dims, shape, chunks, dtype, labels, append_dim, region } =
        upload;
    let schema = new_schema(dims, dtype, &shape, chunks)?;
    let labels = blocking(|| labels.try_into()).await?;
    let prepared = (Origin::Upload, Work::Create { op: Op::Upload, schema, labels });
    let prepared = edit::aim(&api, &output, (append_dim, region), prepared).await;
    let job = Order { user, request_id, output, reuse: false }.place(&api, prepared).await?;
    let parts = match job.state {
        JobState::Running => api.engine.upload_parts(job.id).await?,
        _ => Vec::new(),
    };
    let parts = parts.into_iter().map(|part| Part {
        id: part.brick.0,
        ranges: (&part.region).into(),
        keepers: part.keepers.iter().map(|peer| node_url(&peer.addr)).collect(),
    });
    let parts = blocking(|| parts.collect()).await;
    Ok(Json(Upload { job: present::job(job, Progress::default())?, parts }))
}

/// Stores one part's cells: little-endian, in C order.
#[utoipa::path(put, path = "/v1/uploads/{id}/parts/{part}",
    params(("id" = u64, Path), ("part" = u64, Path)),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, body = PartReceipt)))]
pub async fn put_part(
    State(api): State<Api>,
    Path((id, part)): Path<(u64, u64)>,
    body: Body,
) -> Reply<Json<PartReceipt>> {
    let (cells, _room) = body::receive(&api.engine, body, limits::BRICK_BYTES).await?;
    let hash = api.engine.upload(JobId(id), BrickId(part), cells.into()).await?;
    Ok(Json(PartReceipt { hash: hash.to_string() }))
}

/// Commits an upload whose parts are all stored, and answers once it has ended.
#[utoipa::path(post, path = "/v1/uploads/{id}/finish", params(("id" = u64, Path)),
    request_body = FinishUpload, responses((status = OK, body = Job)))]
pub async fn finish_upload(
    State(api): State<Api>,
    Path(id): Path<u64>,
    Payload(finish, room): Payload<FinishUpload, LARGE_JSON>,
) -> Reply<Json<Job>> {
    let parse = |hash: String| {
        hash.parse::<Digest>().map_err(|_| error!(Invalid, "{hash:?} is not a part's hash"))
    };
    let hashes = blocking(move || finish.hashes.into_iter().map(parse).collect::<Result<_>>());
    let hashes = hashes.await?;
    drop(room);
    api.engine.finish_upload(JobId(id), hashes).await?;
    Ok(Json(present::job(api.catalog().job(JobId(id)).await?, Progress::default())?))
}
