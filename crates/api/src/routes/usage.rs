//! Reports of the space that there is, and of who takes it.

use std::cmp::Reverse;

use axum::{Json, extract::State};
use halocline_catalog::{self as catalog, Account, NameUsage, Ttl, UsageListing};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::{
    Api,
    extract::{Path, Query},
    failure::Reply,
    model::{ArrayUsage, Policy, Taken, Usage, UsagePage, UserUsage},
};

/// The disks' space, the policy, and what each user takes.
#[utoipa::path(get, path = "/v1/usage", responses((status = OK, body = Usage)))]
pub async fn usage(State(api): State<Api>) -> Reply<Json<Usage>> {
    let catalog::Usage { disks, room_bytes, policy, users } = api.catalog().usage().await?;
    let mut users = Vec::from_iter(users.into_iter().map(user));
    users.sort_by_key(|user| Reverse(user.taken.bytes));
    let sum = |part: fn(&Taken) -> u64| users.iter().map(|user| part(&user.taken)).sum();
    let total = Taken {
        arrays: sum(|it| it.arrays),
        bytes: sum(|it| it.bytes),
        retained_bytes: sum(|it| it.retained_bytes),
        reserved_bytes: sum(|it| it.reserved_bytes),
    };
    let seconds = |ttl| match ttl {
        Ttl::Ms(ms) => Some(ms / 1000),
        Ttl::Never => None,
    };
    let policy = Policy {
        default_ttl_seconds: seconds(policy.default_ttl.min(policy.max_ttl)),
        max_ttl_seconds: seconds(policy.max_ttl),
        default_quota_bytes: policy.default_quota,
    };
    let (copies, capacity_bytes, free_bytes) =
        (api.catalog().copies(), disks.total_bytes, disks.free_bytes);
    Ok(Json(Usage { copies, capacity_bytes, free_bytes, room_bytes, total, policy, users }))
}

fn user(
    catalog::UserUsage { user, account, reserved_bytes, quota }: catalog::UserUsage,
) -> UserUsage {
    let Account { arrays, bytes, retained_bytes } = account;
    let taken = Taken { arrays, bytes, retained_bytes, reserved_bytes };
    UserUsage { user, taken, quota_bytes: quota }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct Whose {
    /// Only the names that this user owns.
    user: Option<String>,
    /// The last page's `next`.
    after: Option<String>,
}

/// A page of what each name takes, with the removed ones that are still kept.
#[utoipa::path(get, path = "/v1/usage/arrays", params(Whose),
    responses((status = OK, body = UsagePage)))]
pub async fn usage_by_array(
    State(api): State<Api>,
    Query(Whose { user, after }): Query<Whose>,
) -> Reply<Json<UsagePage>> {
    let UsageListing { names, has_more } =
        api.catalog().usage_by_name(user, after.unwrap_or_default()).await?;
    let next = names.last().filter(|_| has_more).map(|last| last.name.clone());
    Ok(Json(UsagePage { arrays: names.into_iter().map(array).collect(), next }))
}

/// A name's owner, its ttl, and what it takes.
#[utoipa::path(get, path = "/v1/arrays/{name}/usage", params(("name" = String, Path)),
    responses((status = OK, body = ArrayUsage)))]
pub async fn array_usage(
    State(api): State<Api>,
    Path(name): Path<String>,
) -> Reply<Json<ArrayUsage>> {
    Ok(Json(array(api.catalog().usage_of(&name).await?)))
}

fn array(usage: NameUsage) -> ArrayUsage {
    let NameUsage { name, owner, current, versions, account, expires_in_ms } = usage;
    let Account { bytes, retained_bytes, .. } = account;
    let expires_in_seconds = expires_in_ms.map(|ms| ms.div_ceil(1000));
    ArrayUsage {
        name,
        owner,
        version: current,
        versions,
        bytes,
        retained_bytes,
        expires_in_seconds,
    }
}
