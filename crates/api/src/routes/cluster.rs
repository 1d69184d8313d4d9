//! The cluster's state, and its administration.

use std::time::Duration;

use axum::{Extension, Json, extract::State, http::header, response::IntoResponse};
use bytes::Bytes;
use halocline_catalog::{Sanction, Spread};
use halocline_core::ensure;
use serde::Deserialize;
use utoipa::IntoParams;

use crate::{
    Api,
    extract::Query,
    failure::Reply,
    model::{DeadNode, FailedDisk, Health, Node, Racks, Status, Suspicion},
    node_url, present,
};

/// A probe wants a quick "no" more than the catalog's patient retries.
const HEALTH_TIMEOUT: Duration = Duration::from_secs(2);

/// The OpenAPI description, ready to send.
#[derive(Clone)]
pub struct OpenApiJson(pub Bytes);

/// The certificate of the cluster's authority. Check it against the fingerprint in a token.
#[utoipa::path(get, path = "/ca.pem", security(()),
    responses((status = OK, body = String, content_type = "application/x-pem-file")))]
pub async fn ca(State(api): State<Api>) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "application/x-pem-file")], api.secrets.ca_pem().to_owned())
}

/// This description.
#[utoipa::path(get, path = "/v1/openapi.json", security(()), responses((status = OK, body = Object)))]
pub async fn openapi(Extension(json): Extension<OpenApiJson>) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "application/json")], json.0)
}

/// Succeeds if this node takes jobs.
#[utoipa::path(get, path = "/v1/health", security(()), responses((status = OK, body = Health)))]
pub async fn health(State(api): State<Api>) -> Reply<Json<Health>> {
    let catalog = api.catalog();
    ensure!(catalog.directives().borrow().is_some(), Unavailable, "this node is still joining");
    let ready = tokio::time::timeout(HEALTH_TIMEOUT, catalog.is_ready()).await == Ok(Ok(true));
    ensure!(ready, Unavailable, "the cluster is not ready for jobs; see `halocline status`");
    let version = env!("CARGO_PKG_VERSION").into();
    Ok(Json(Health { node: catalog.me().id.to_string(), version }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct Asking {
    /// Whether to call every node first, so that one that has only just died is not shown alive.
    #[serde(default)]
    roll_call: bool,
}

/// The nodes, and how safe the data is.
#[utoipa::path(get, path = "/v1/status", params(Asking), responses((status = OK, body = Status)))]
pub async fn status(State(api): State<Api>, Query(asking): Query<Asking>) -> Reply<Json<Status>> {
    let status = match asking.roll_call {
        true => api.catalog().status_by_roll_call().await?,
        false => api.catalog().status().await?,
    };
    let present = |Spread { racks: count, most_copies, most_voters }, survives_loss| Racks {
        count,
        most_copies,
        most_voters,
        survives_loss,
    };
    let racks = status.spread.map(|spread| present(spread, status.survives_rack_loss));
    let hosts = status.hosts.map(|spread| present(spread, status.survives_host_loss));
    let losses_tolerable = status.data_losses_tolerable.min(status.catalog_losses_tolerable);
    let healthy = status.ready
        && status.nodes.iter().all(|node| node.alive)
        && status.backlog.repair_bytes == 0
        && status.backlog.groups_unavailable == 0
        && losses_tolerable == status.copies - 1;
    let oldest_check_seconds = status.oldest_check().map(|age| age.as_secs());
    let nodes = status.nodes.into_iter().map(|node| Node {
        id: node.peer.id.to_string(),
        url: node_url(&node.peer.addr),
        rack: node.info.rack,
        release: node.info.release,
        alive: node.alive,
        trouble: node.trouble.map(|it| it.to_string()),
        voter: node.voter,
        leader: node.leader,
        phase: present::phase(node.phase),
        waits_for_jobs: node.waits_for_jobs.iter().map(|job| job.0).collect(),
        waits_for_nodes: node.waits_for_nodes.iter().map(|it| node_url(&it.addr)).collect(),
        reserved_seconds: node.reserved_for.map(|left| left.as_secs()),
        suspicion: node.suspicion.map(|it| Suspicion {
            job: it.job.map(|job| job.0),
            set_aside: it.sanction == Sanction::SetAside,
        }),
        pace: 100,
        stored_bytes: node.stored_bytes,
        free_bytes: node.free_bytes,
        total_bytes: node.total_bytes,
        oldest_check_seconds: node.oldest_check.map(|age| age.as_secs()),
        lacks_inodes: node.lacks_inodes,
        failed_disks: Vec::from_iter(
            node.failed_disks.into_iter().map(|it| FailedDisk { dir: it.dir, fault: it.fault }),
        ),
    });
    let dead_nodes = status.dead_nodes.into_iter().map(|node| DeadNode {
        id: node.peer.id.to_string(),
        url: node_url(&node.peer.addr),
        rack: node.info.rack,
        release: node.info.release,
        trouble: node.trouble.map(|it| it.to_string()),
        has_last_copy: node.has_last_copy,
    });
    Ok(Json(Status {
        ready: status.ready,
        healthy,
        oldest_check_seconds,
        copies: status.copies,
        losses_tolerable,
        data_losses_tolerable: status.data_losses_tolerable,
        catalog_losses_tolerable: status.catalog_losses_tolerable,
        groups_filling: status.backlog.groups_filling,
        groups_unavailable: status.backlog.groups_unavailable,
        groups_moving: status.backlog.groups_moving,
        repair_bytes: status.backlog.repair_bytes,
        move_bytes: status.backlog.move_bytes,
        settled: status.backlog.is_clear,
        arrays: status.arrays,
        jobs_running: status.jobs_running,
        catalog_writes: status.catalog_writes,
        racks,
        hosts,
        nodes: nodes.collect(),
        dead_nodes: dead_nodes.collect(),
    }))
}
