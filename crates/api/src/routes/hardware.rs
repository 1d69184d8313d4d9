//! Measuring the nodes' hardware, for benchmarks. It is all for the administrator only.

use axum::{Json, extract::State};
use halocline_core::ensure;
use halocline_engine::Timing;
use serde::Deserialize;
use utoipa::IntoParams;

use crate::{
    Api,
    extract::{Admin, Path, Payload, Query},
    failure::Reply,
    model::{DiskTest, NodeTiming, NodeUsage},
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct Target {
    /// The version, or else the current one.
    version: Option<u64>,
}

/// What each live node's process has used since it started. For the administrator only.
#[utoipa::path(get, path = "/v1/hardware/usage", responses((status = OK, body = [NodeUsage])))]
pub async fn node_usage(State(api): State<Api>, _: Admin) -> Reply<Json<Vec<NodeUsage>>> {
    let nodes = api.engine.probe().usage().await?.into_iter().map(|used| NodeUsage {
        node: used.node.to_string(),
        cpu_seconds: used.cpu.as_secs_f64(),
        disk_bytes_read: used.disk_bytes_read,
    });
    Ok(Json(nodes.collect()))
}

/// Drops a version from every node's page cache. For the administrator only.
#[utoipa::path(post, path = "/v1/arrays/{name}/evict", params(("name" = String, Path), Target),
    responses((status = OK, body = [NodeTiming])))]
pub async fn evict(
    State(api): State<Api>,
    _: Admin,
    Path(name): Path<String>,
    Query(target): Query<Target>,
) -> Reply<Json<Vec<NodeTiming>>> {
    let version = api.catalog().open(&name, target.version).await?;
    Ok(timings(api.engine.probe().evict(&version).await?))
}

/// Times the nodes as they read from a version's files while writing scratch files, all past the
/// page cache. For the administrator only.
#[utoipa::path(post, path = "/v1/arrays/{name}/disk-test", params(("name" = String, Path), Target),
    request_body = DiskTest, responses((status = OK, body = [NodeTiming])))]
pub async fn test_disks(
    State(api): State<Api>,
    _: Admin,
    Path(name): Path<String>,
    Query(target): Query<Target>,
    Payload(DiskTest { read_bytes, write_bytes }, _): Payload<DiskTest>,
) -> Reply<Json<Vec<NodeTiming>>> {
    let version = api.catalog().open(&name, target.version).await?;
    let stored = version.stored_bytes;
    ensure!(
        read_bytes <= stored,
        Invalid,
        "read_bytes is more than the {stored} that {name} stores"
    );
    Ok(timings(api.engine.probe().disks(&version, read_bytes, write_bytes).await?))
}

/// Times every live node as it downloads from others, for two seconds. For the administrator only.
#[utoipa::path(post, path = "/v1/hardware/network-test",
    responses((status = OK, body = [NodeTiming])))]
pub async fn test_network(State(api): State<Api>, _: Admin) -> Reply<Json<Vec<NodeTiming>>> {
    Ok(timings(api.engine.probe().network().await?))
}

fn timings(nodes: Vec<Timing>) -> Json<Vec<NodeTiming>> {
    let present = |Timing { bytes, time }| NodeTiming { bytes, seconds: time.as_secs_f64() };
    Json(nodes.into_iter().map(present).collect())
}
