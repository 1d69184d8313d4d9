//! Imports and exports that run on the nodes.

use axum::{Extension, Json, extract::State};
use halocline_catalog::{Overwrite, User};
use halocline_core::{Key, Keys, Protect, Result, ensure, limits};
use halocline_engine::Work;
use halocline_formats::{ExportedGrid, Question};
use halocline_outside::Import;

use super::{
    dates, edit,
    jobs::Wait,
    space::ttl_if_given,
    submit::{Order, check_output, trust_if_given},
    witness::hash_as_json,
};
use crate::{
    Api, blocking,
    extract::{LARGE_JSON, Payload, Query},
    failure::Reply,
    model::{Export, Job, NewExport, NewImport, Origin},
    node_url,
};

/// The sources that a job's record names. The rest are only counted.
const RECORDED_SOURCES: usize = 4;

/// Starts a job that reads files. It answers once every file's header has been read and checked.
#[utoipa::path(post, path = "/v1/imports", params(Wait), request_body = NewImport,
    responses((status = OK, body = Job)))]
pub async fn import(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Query(wait): Query<Wait>,
    Payload(request, room): Payload<NewImport, LARGE_JSON>,
) -> Reply<Json<Job>> {
    drop(room);
    let (request_id, output) = (request.request_id.clone(), request.output.clone());
    check_output(&output)?;
    request.sources.iter().try_for_each(|source| check_url(source))?;
    let dims = [&request.concat_dim, &request.append_dim].into_iter().flatten();
    let most = limits::URL_BYTES;
    ensure!(
        dims.chain(&request.variable).all(|name| name.len() <= most),
        Invalid,
        "the name of a variable or a dimension in a file has at most {most} bytes"
    );
    let trust_checks_within = trust_if_given(request.trust_checks_within.as_deref())?;
    let ttl = ttl_if_given(request.ttl.clone())?;
    let (body, overwrite) = (hash_as_json(&request), Overwrite::asked(request.overwrite));
    let batch = request.batch.clone();
    let prepared = prepare(&api, &user, request).await;
    let order = Order {
        user,
        request_id,
        body,
        output,
        reuse: true,
        trust_checks_within,
        protect: Protect::Auto,
        ttl,
        overwrite,
        batch,
        chosen: Vec::new(),
        is_numbered: false,
    };
    let job = order.place(&api, prepared).await?;
    wait.on_new(&api, job).await
}

pub fn check_url(url: &str) -> Result<()> {
    let most = limits::URL_BYTES;
    ensure!(url.len() <= most, Invalid, "a URL or a pattern has at most {most} bytes");
    Ok(())
}

async fn prepare(api: &Api, user: &User, request: NewImport) -> Result<(Origin, Work)> {
    let NewImport { output, mut sources, variable, concat_dim, chunks, append_dim, region, .. } =
        request;
    let (dim, key) = (concat_dim.or_else(|| append_dim.clone()), request.key.map(Key::given));
    let (mut onto, mut onto_scale, mut keys) = (None, None, Keys::default());
    if append_dim.is_some() || region.is_some() {
        let (base, stored) = edit::base(api, &output).await?;
        (onto, keys) = (Some(base.schema.dtype), Keys::read(&edit::records(&base, &stored)?));
        onto_scale = Some(halocline_formats::Scale::of(&stored.attrs));
    }
    let question = Question {
        variable: variable.clone(),
        key: key.clone().or_else(|| keys.0.remove(dim.as_ref()?)),
        dim,
        no_valid_range: request.no_valid_range,
        onto,
        onto_scale,
        assume_same: request.assume_same,
        allow_unwritten: request.allow_unwritten,
        unverified: request.unverified,
        ..Question::default()
    };
    let Import { op, schema, mut labels, files, variable: found, has_range, absent_chunks } =
        api.gateway.plan(&api.engine, &user.name, &sources, question).await?;
    let schema = schema.rechunked(chunks.iter().map(|(dim, &cells)| (dim.as_str(), cells)))?;
    labels.coords.retain(|it| !request.drop_coords.contains(&it.name));
    if !chunks.is_empty() {
        ExportedGrid::take(&mut labels.attrs);
    }
    sources.truncate(RECORDED_SOURCES);
    let origin = Origin::Import {
        sources,
        files: files as u64,
        variable,
        has_valid_range: has_range,
        absent_chunks: (absent_chunks > 0).then_some(absent_chunks),
    };
    let aim = edit::Aim {
        append_dim,
        region,
        variable: found,
        assume_same: request.assume_same,
        key,
        overwrite: request.overwrite,
    };
    edit::aim(api, &output, aim, (origin, Work::Create { op, schema, labels })).await
}

/// Starts an export, or reports on it if it is running on this node.
#[utoipa::path(post, path = "/v1/exports", params(Wait), request_body = NewExport,
    responses((status = OK, body = Export)))]
pub async fn export(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Query(wait): Query<Wait>,
    Payload(NewExport { source, version, url }, _): Payload<NewExport>,
) -> Reply<Json<Export>> {
    check_url(&url)?;
    let version = api.catalog().open(&source, Some(version)).await?;
    halocline_core::dataset::check_has_cells(&source, &version.schema.dims)?;
    let (bytes_total, labelled, node) = (version.schema.bytes(), version.clone(), api.clone());
    let labels = async move {
        let stored = node.catalog().labels(&labelled.labels).await?;
        dates::confirm(&node, &labelled, &stored).await?;
        blocking(move || edit::exported_labels(&labelled, &stored)).await
    };
    let export = halocline_outside::Export { user: user.name, version, url: url.into() };
    let done = api.gateway.export(&api.engine, export, labels, wait.duration()).await?;
    let node = node_url(&api.catalog().me().addr);
    Ok(Json(Export { finished: done.is_finished, bytes_done: done.bytes, bytes_total, node }))
}
