//! Opening and publishing datasets.

use axum::{Extension, Json, extract::State};
use halocline_catalog::{self as catalog, Act, Acted, Publication, User, Version};
use halocline_core::{Digest, Result, check_name, dataset};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    arrays::Which,
    space::{act, ttl_if_given},
    submit::check_output,
};
use crate::{
    Api,
    extract::{Path, Payload, Query},
    failure::Reply,
    model::{DatasetVersions, EndedBatch, Publish},
};

/// Each user has batches of their own.
pub fn batch_of(user: &str, batch: &str) -> Digest {
    Digest::of_value(&(user, batch))
}

/// The versions of a dataset's variables at one moment: now, or as one write published them.
#[utoipa::path(get, path = "/v1/datasets/{name}", params(("name" = String, Path), Which),
    responses((status = OK, body = DatasetVersions)))]
pub async fn open_dataset(
    State(api): State<Api>,
    Path(name): Path<String>,
    Query(which): Query<Which>,
) -> Reply<Json<DatasetVersions>> {
    Ok(Json(shown(api.catalog().dataset(&name, which.version).await?.1)))
}

/// Makes the drafts of a batch current together, unless one of their names has changed meanwhile.
#[utoipa::path(post, path = "/v1/datasets/{name}", params(("name" = String, Path)),
    request_body = Publish, responses((status = OK, body = DatasetVersions)))]
pub async fn publish(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Path(name): Path<String>,
    Payload(request, _): Payload<Publish>,
) -> Reply<Json<DatasetVersions>> {
    let Publish { request_id, batch, variables, drafts, onto, ttl } = request;
    check_output(&name)?;
    variables.iter().try_for_each(|it| check_name(&dataset::array_name(&name, it)))?;
    drafts.iter().try_for_each(|it| check_name(it))?;
    let (batch, ttl) = (batch_of(&user.name, &batch), ttl_if_given(ttl)?);
    let publication =
        Publication { name, batch, variables, drafts, onto, ttl, silent: <_>::default() };
    let acted = act(&api, &user, &request_id, Act::Publish(publication)).await?;
    Ok(Json(published(acted).expect("a publication says what it made")))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct Ending {
    /// Makes a retry harmless.
    request_id: String,
}

/// Cancels a batch's jobs and drops its drafts. It says whether the batch had been published.
#[utoipa::path(delete, path = "/v1/batches/{batch}", params(("batch" = String, Path), Ending),
    responses((status = OK, body = EndedBatch)))]
pub async fn end_batch(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Path(batch): Path<String>,
    Query(Ending { request_id }): Query<Ending>,
) -> Reply<Json<EndedBatch>> {
    let batch = batch_of(&user.name, &batch);
    let acted = act(&api, &user, &request_id, Act::Abandon { batch }).await?;
    Ok(Json(EndedBatch { published: published(acted) }))
}

/// A version, and if it is a record, its variables. Those of the current record are the current ones.
pub async fn with_variables(api: &Api, version: Version) -> Result<Vec<Version>> {
    let (catalog, name, number) = (api.catalog(), version.name.clone(), version.number);
    let mut all = vec![version];
    if dataset::is_record(&all[0].schema.dims) {
        let is_current = catalog.usage_of(&name).await?.current == Some(number);
        let (variables, found) = catalog.dataset(&name, (!is_current).then_some(number)).await?;
        for (variable, number) in variables.iter().zip(found.variables) {
            let number = number.ok_or_else(|| dataset::lacks(&name, variable))?;
            all.push(catalog.open(&dataset::array_name(&name, variable), Some(number)).await?);
        }
    }
    Ok(all)
}

fn published(acted: Acted) -> Option<DatasetVersions> {
    if let Acted::Published(versions) = acted { Some(shown(versions)) } else { None }
}

fn shown(
    catalog::DatasetVersions { record, variables }: catalog::DatasetVersions,
) -> DatasetVersions {
    DatasetVersions { record, variables }
}
