//! Restoring and pruning, and setting owners, ttls and quotas. The catalog decides who may.

use std::time::Duration;

use axum::{Extension, Json, extract::State};
use bytesize::ByteSize;
use halocline_catalog::{self as catalog, Act, Acted, Pruning, Quota, Scope, Ttl, User};
use halocline_core::{Result, check_name, error};
use serde_json::{Value, json};

use super::submit::check_request_id;
use crate::{
    Api,
    extract::{Path, Payload},
    failure::Reply,
    model::{ArrayInfo, Prune, Pruned, PrunedName, Restore, SetOwner, SetPolicy, SetQuota, SetTtl},
    present,
};

const LONGEST_TTL: Duration = Duration::from_secs(100 * 366 * 24 * 60 * 60);

pub fn ttl_if_given(text: Option<String>) -> Result<Option<Ttl>> {
    text.as_deref().map(ttl).transpose()
}

fn ttl(text: &str) -> Result<Ttl> {
    let period = catalog::parse_period(text);
    match period.filter(|period| (Duration::from_secs(1)..=LONGEST_TTL).contains(period)) {
        Some(period) => Ok(Ttl::Ms(period.as_millis() as u64)),
        None if text == "never" => Ok(Ttl::Never),
        None => Err(error!(
            Invalid,
            "a ttl is never, or from 1s to 100years with its unit, as in 90m or 7d; not {text:?}"
        )),
    }
}

fn quota(text: &str) -> Result<Quota> {
    match text.parse() {
        Ok(ByteSize(bytes)) => Ok(Some(bytes)),
        Err(_) if text == "none" => Ok(None),
        Err(_) => Err(error!(Invalid, "a quota is none, or a size such as 500GiB; not {text:?}")),
    }
}

pub async fn act(api: &Api, user: &User, request_id: &str, act: Act) -> Result<Acted> {
    check_request_id(request_id)?;
    api.catalog().act(request_id, user, act).await
}

pub fn done(_: Acted) -> Json<Value> {
    Json(json!({}))
}

/// Makes a replaced or removed version current again, under a new number. No cell is copied.
#[utoipa::path(post, path = "/v1/arrays/{name}/restore", params(("name" = String, Path)),
    request_body = Restore, responses((status = OK, body = ArrayInfo)))]
pub async fn restore(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Path(name): Path<String>,
    Payload(request, _): Payload<Restore>,
) -> Reply<Json<ArrayInfo>> {
    check_name(&name)?;
    let (number, ttl) = (request.version, ttl_if_given(request.ttl)?);
    let restore = Act::Restore { name, number, ttl, spares_archive: !request.overwrite };
    let acted = act(&api, &user, &request.request_id, restore).await?;
    let Acted::Restored(version) = acted else { unreachable!("a restore makes a version") };
    Ok(Json(present::array(&version)?))
}

/// Sets how much longer an array stays before it is removed.
#[utoipa::path(post, path = "/v1/arrays/{name}/ttl", params(("name" = String, Path)),
    request_body = SetTtl, responses((status = OK, body = Object)))]
pub async fn set_ttl(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Path(name): Path<String>,
    Payload(request, _): Payload<SetTtl>,
) -> Reply<Json<Value>> {
    check_name(&name)?;
    let ttl = ttl(&request.ttl)?;
    Ok(done(act(&api, &user, &request.request_id, Act::SetTtl { name, ttl }).await?))
}

/// Gives a name, with all its versions, to another user. For administrators only.
#[utoipa::path(post, path = "/v1/arrays/{name}/owner", params(("name" = String, Path)),
    request_body = SetOwner, responses((status = OK, body = Object)))]
pub async fn set_owner(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Path(name): Path<String>,
    Payload(SetOwner { request_id, user: to }, _): Payload<SetOwner>,
) -> Reply<Json<Value>> {
    check_name(&name).and(check_name(&to))?;
    Ok(done(act(&api, &user, &request_id, Act::HandOver { name, to }).await?))
}

/// Drops replaced and removed versions before their retention ends.
#[utoipa::path(post, path = "/v1/prune", request_body = Prune,
    responses((status = OK, body = Pruned)))]
pub async fn prune(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Payload(request, _): Payload<Prune>,
) -> Reply<Json<Pruned>> {
    request.name.iter().chain(&request.user).try_for_each(|name| check_name(name))?;
    let scope = match (request.name, request.user, request.all) {
        (Some(name), None, false) => Scope::Name(name),
        (None, whose, false) => Scope::User(whose.unwrap_or_else(|| user.name.clone())),
        (None, None, true) => Scope::All,
        _ => return Err(error!(Invalid, "give at most one of name, user and all").into()),
    };
    let pruning = Pruning { scope, keep: request.keep };
    let acted = match request.dry_run {
        true => Acted::Pruned(api.catalog().rehearse(&user, pruning).await?),
        false => act(&api, &user, &request.request_id, Act::Prune(pruning)).await?,
    };
    let Acted::Pruned(catalog::Pruned { names, versions, bytes, largest }) = acted else {
        unreachable!("a pruning says what it dropped")
    };
    let shown = |catalog::PrunedName { name, versions, through, bytes }| PrunedName {
        name,
        versions,
        through,
        bytes,
    };
    Ok(Json(Pruned { names, versions, bytes, largest: largest.into_iter().map(shown).collect() }))
}

/// Sets one user's quota. For administrators only.
#[utoipa::path(post, path = "/v1/quotas", request_body = SetQuota,
    responses((status = OK, body = Object)))]
pub async fn set_quota(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Payload(request, _): Payload<SetQuota>,
) -> Reply<Json<Value>> {
    check_name(&request.user)?;
    let quota = Some(&*request.quota).filter(|&text| text != "default").map(quota).transpose()?;
    let change = Act::SetQuota { user: request.user, quota };
    Ok(done(act(&api, &user, &request.request_id, change).await?))
}

/// Changes the policy for later commits. For administrators only.
#[utoipa::path(post, path = "/v1/policy", request_body = SetPolicy,
    responses((status = OK, body = Object)))]
pub async fn set_policy(
    State(api): State<Api>,
    Extension(user): Extension<User>,
    Payload(request, _): Payload<SetPolicy>,
) -> Reply<Json<Value>> {
    let change = Act::SetPolicy {
        default_ttl: ttl_if_given(request.default_ttl)?,
        max_ttl: ttl_if_given(request.max_ttl)?,
        default_quota: request.default_quota.as_deref().map(quota).transpose()?,
    };
    Ok(done(act(&api, &user, &request.request_id, change).await?))
}
