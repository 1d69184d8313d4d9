//! Arrays whose cells a client sends, part by part.

use axum::{Extension, Json, body::Body, extract::State};
use halocline_catalog::{JobState, Overwrite, User};
use halocline_core::{
    Attrs, BrickId, Digest, JobId, Key, Labels, Op, Packing, Protect, Result, dataset, ensure,
    error, limits, panics,
};
use halocline_engine::{Progress, TILES_BYTES, Work};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::time::timeout;
use utoipa::IntoParams;

use super::{
    edit,
    jobs::Wait,
    space::ttl_if_given,
    submit::{Order, check_output, new_schema, trust_if_given},
    witness::{Task, hash_as_json},
};
use crate::{
    Api, blocking, body,
    extract::{LARGE_JSON, Path, Payload, Query, UPLOAD_JSON, Verbatim},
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
    Verbatim { value: upload, json, room: _room }: Verbatim<NewUpload, UPLOAD_JSON>,
) -> Reply<Json<Upload>> {
    let (body, upload) = blocking(move || (hash_as_json(&upload), upload)).await;
    let NewUpload {
        request_id,
        output,
        dims,
        shape,
        chunks,
        dtype,
        labels,
        append_dim,
        region,
        variable,
        assume_same,
        key,
        overwrite,
        ttl,
        trust_checks_within,
        batch,
    } = upload;
    check_output(&output)?;
    let trust_checks_within = trust_if_given(trust_checks_within.as_deref())?;
    let ttl = ttl_if_given(ttl)?;
    let schema = new_schema(dims, dtype, &shape, chunks)?;
    // A dataset's global attributes describe no cells.
    let checked = labels.coords.len() + usize::from(!dataset::is_record(&schema.dims));
    let (texts, hash, labels) = blocking(move || -> Result<_> {
        let attrs = labels.coords.iter().map(|coord| &coord.attrs).chain([&labels.attrs]);
        attrs.clone().take(checked).try_for_each(Labels::check_decoded)?;
        let hash = hash_as_json(&Vec::from_iter(attrs));
        Ok((attribute_texts(&json)?, hash, labels.try_into()?))
    })
    .await?;
    let labels = Task::Attributes(texts).confirm(&api, async { Ok((labels, hash)) }).await?;
    let prepared = (Origin::Upload, Work::Create { op: Op::Upload, schema, labels });
    let key = key.map(Key::given);
    let aim = edit::Aim { append_dim, region, variable, assume_same, key, overwrite };
    let prepared = edit::aim(&api, &output, aim, prepared).await;
    let overwrite = Overwrite::asked(overwrite);
    let order = Order {
        user,
        request_id,
        body,
        output,
        reuse: false,
        trust_checks_within,
        protect: Protect::Auto,
        ttl,
        overwrite,
        batch,
        chosen: Vec::new(),
        is_numbered: false,
    };
    let job = order.place(&api, prepared).await?;
    let parts = match job.state {
        JobState::Running => api.engine.ingest().upload_parts(job.id).await?,
        _ => Vec::new(),
    };
    let parts = parts.into_iter().map(|part| Part {
        id: part.brick.0,
        ranges: (&part.region).into(),
        keepers: part.replicas.iter().map(|peer| node_url(&peer.addr)).collect(),
    });
    let parts = blocking(|| parts.collect()).await;
    let tiler = api.engine.ingest().tiler(&job);
    Ok(Json(Upload { job: present::job(job, Progress::default())?, parts, tiler }))
}

/// The attributes of each coordinate of a [`NewUpload`] and then its own, as the client wrote them.
/// They hold its only numbers that are rounded when parsed.
fn attribute_texts(json: &[u8]) -> Result<Vec<String>> {
    #[derive(Default, Deserialize)]
    #[serde(default)]
    struct Described {
        attrs: Option<Box<RawValue>>,
        coords: Vec<Described>,
    }
    #[derive(Default, Deserialize)]
    #[serde(default)]
    struct Body {
        labels: Described,
    }
    let Body { labels } =
        serde_json::from_slice(json).map_err(|cause| error!(Invalid, "{cause}"))?;
    let text = |it: &Described| it.attrs.as_deref().map_or("{}", RawValue::get).to_owned();
    Ok(labels.coords.iter().chain([&labels]).map(text).collect())
}

/// Does a [`Task::Attributes`] as a witness.
pub fn repeat(texts: &[String]) -> Result<Digest> {
    let parse =
        |text: &String| serde_json::from_str(text).map_err(|cause| error!(Invalid, "{cause}"));
    Ok(hash_as_json(&texts.iter().map(parse).collect::<Result<Vec<Attrs>>>()?))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct Form {
    /// `SCALE,OFFSET,...`: up to 1,024 packings that the floats were unpacked by, in order. Cells that
    /// fit one exactly are stored as integers. It changes no value.
    packings: Option<String>,
    /// Whether the body is tiles in their stored form, as the Rust client sends them.
    #[serde(default)]
    tiles: bool,
}

impl Form {
    fn packings(&self) -> Result<Vec<Packing>> {
        let number = |text: &str| {
            text.parse()
                .map_err(|_| error!(Invalid, "packings has {text:?}, which is not a number"))
        };
        let texts = self.packings.iter().flat_map(|list| list.split(','));
        let numbers: Vec<f64> = texts.map(number).collect::<Result<_>>()?;
        let ((pairs, odd), most) = (numbers.as_chunks(), limits::PART_PACKINGS);
        ensure!(
            odd.is_empty() && pairs.len() <= most,
            Invalid,
            "packings must be at most {most} pairs of a scale and an offset"
        );
        Ok(pairs.iter().map(|&[scale, offset]| Packing::new(scale, offset)).collect())
    }
}

/// Stores one part's cells: little-endian, in C order.
#[utoipa::path(put, path = "/v1/uploads/{id}/parts/{part}",
    params(("id" = u64, Path), ("part" = u64, Path), Form),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, body = PartReceipt)))]
pub async fn put_part(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Path((id, part)): Path<(u64, u64)>,
    Query(form): Query<Form>,
    body: Body,
) -> Reply<Json<PartReceipt>> {
    let (job, part, packings) = (JobId(id), BrickId(part), form.packings()?);
    let limit = if form.tiles { TILES_BYTES } else { limits::BRICK_BYTES };
    let (body, _room) = body::receive(&api, &user.name, body, limit).await?;
    api.catalog().check_user(job, &user).await?;
    let hash = match form.tiles {
        true => api.engine.ingest().upload_tiles(job, part, body.into()).await?,
        false => api.engine.ingest().upload(job, part, body.into(), packings).await?,
    };
    Ok(Json(PartReceipt { hash: hash.to_string() }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct FinishQuery {
    /// Answer after this many seconds, at most 60, even if the job has not ended.
    wait: Option<f64>,
}

/// Commits an upload whose parts are all stored, and answers once it has ended.
#[utoipa::path(post, path = "/v1/uploads/{id}/finish", params(("id" = u64, Path), FinishQuery),
    request_body = FinishUpload, responses((status = OK, body = Job)))]
pub async fn finish_upload(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Path(id): Path<u64>,
    Query(FinishQuery { wait }): Query<FinishQuery>,
    Payload(finish, room): Payload<FinishUpload, LARGE_JSON>,
) -> Reply<Json<Job>> {
    api.catalog().check_user(JobId(id), &user).await?;
    let parse = |hash: String| {
        hash.parse::<Digest>().map_err(|_| error!(Invalid, "{hash:?} is not a part's hash"))
    };
    let hashes = blocking(move || finish.hashes.into_iter().map(parse).collect::<Result<_>>());
    let hashes = hashes.await?;
    drop(room);
    let engine = api.engine.clone();
    let finishing = async move { engine.ingest().finish_upload(JobId(id), hashes).await };
    match wait {
        None => finishing.await?,
        Some(wait) => {
            // As a task of its own, the work goes on once the wait is over.
            let waited =
                timeout(Wait { wait }.duration(), tokio::spawn(panics::contain(finishing))).await;
            if let Ok(outcome) = waited {
                outcome
                    .map_err(|cause| error!(Unavailable, "the upload stopped: {cause}"))???;
            }
        }
    }
    Ok(Json(present::job(api.catalog().job(JobId(id)).await?, Progress::default())?))
}
