//! Stopping, draining and removing nodes, and sending clients away from one that has stalled.

use std::time::Duration;

use axum::{
    Json,
    extract::{Request, State},
    http::StatusCode,
    middleware::Next,
    response::Response,
};
use halocline_catalog::DesiredState;
use halocline_core::{Result, ensure};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::{
    Api,
    extract::{Admin, Path, Query},
    failure::Reply,
    model::{NodeId, Outlook},
};

const LONGEST_RESERVATION_SECONDS: u64 = 7 * 24 * 3600;

/// Gives a node no new data, and moves its data off in the background. For the administrator only.
#[utoipa::path(post, path = "/v1/nodes/{node}/drain",
    params(("node" = String, Path, description = "Its id, or its HOST:PORT")),
    responses((status = OK, body = NodeId)))]
pub async fn drain(
    State(api): State<Api>,
    _: Admin,
    Path(node): Path<String>,
) -> Reply<Json<NodeId>> {
    set_desired_state(&api, &node, DesiredState::Drain).await
}

/// Ends a drain, so that the node takes its share again, and clears any suspicion of it. For the administrator only.
#[utoipa::path(delete, path = "/v1/nodes/{node}/drain",
    params(("node" = String, Path, description = "Its id, or its HOST:PORT")),
    responses((status = OK, body = NodeId)))]
pub async fn undo_drain(
    State(api): State<Api>,
    _: Admin,
    Path(node): Path<String>,
) -> Reply<Json<NodeId>> {
    set_desired_state(&api, &node, DesiredState::Stay).await
}

/// Retires a drained or dead node for good. For the administrator only.
#[utoipa::path(delete, path = "/v1/nodes/{node}",
    params(("node" = String, Path, description = "Its id, or its HOST:PORT")),
    responses((status = OK, body = NodeId)))]
pub async fn remove_node(
    State(api): State<Api>,
    _: Admin,
    Path(node): Path<String>,
) -> Reply<Json<NodeId>> {
    set_desired_state(&api, &node, DesiredState::Remove).await
}

/// Whether these nodes may be stopped now, all at once and with those that are reserved.
#[utoipa::path(get, path = "/v1/nodes/{node}/can-stop",
    params(("node" = String, Path, description = "Ids or HOST:PORTs, with commas between")),
    responses((status = OK, body = Outlook)))]
pub async fn can_stop(State(api): State<Api>, Path(nodes): Path<String>) -> Reply<Json<Outlook>> {
    Ok(Json(outlook_by_roll_call(&api, names(&nodes)).await?))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct Period {
    /// How long the reservation lasts from now, up to a week.
    seconds: u64,
}

/// Reserves nodes for a planned stop, or answers `conflict` if they may not be stopped now. For the administrator only.
#[utoipa::path(put, path = "/v1/nodes/{node}/reservation",
    params(("node" = String, Path, description = "Ids or HOST:PORTs, with commas between"), Period),
    responses((status = NO_CONTENT)))]
pub async fn reserve(
    State(api): State<Api>,
    _: Admin,
    Path(nodes): Path<String>,
    Query(Period { seconds }): Query<Period>,
) -> Reply<StatusCode> {
    ensure!(
        (1..=LONGEST_RESERVATION_SECONDS).contains(&seconds),
        Invalid,
        "a reservation lasts from a second to a week"
    );
    let names = names(&nodes);
    let approved = || async {
        let Outlook { safe, reasons } = outlook_by_roll_call(&api, names.clone()).await?;
        let (nodes, reasons) = (names.join(" and "), reasons.join(", and "));
        ensure!(safe, Conflict, "it is not safe to stop {nodes}: {reasons}");
        Ok(())
    };
    api.catalog().reserve(&names, Duration::from_secs(seconds), approved).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Ends the reservation of some nodes. For the administrator only.
#[utoipa::path(delete, path = "/v1/nodes/{node}/reservation",
    params(("node" = String, Path, description = "Ids or HOST:PORTs, with commas between")),
    responses((status = NO_CONTENT)))]
pub async fn release(
    State(api): State<Api>,
    _: Admin,
    Path(nodes): Path<String>,
) -> Reply<StatusCode> {
    api.catalog().reserve(&names(&nodes), Duration::ZERO, || async { Ok(()) }).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Answers `unavailable` to a request that this node's stalled disk is holding up, so that the
/// client asks another node.
pub async fn refuse_if_stalled(
    State(api): State<Api>,
    request: Request,
    next: Next,
) -> Reply<Response> {
    Ok(api.catalog().unless_stalled(next.run(request)).await?)
}

fn names(nodes: &str) -> Vec<String> {
    nodes.split(',').map(String::from).collect()
}

async fn outlook_by_roll_call(api: &Api, mut nodes: Vec<String>) -> Result<Outlook> {
    let by_heartbeats = outlook(api, nodes.clone()).await?;
    if !by_heartbeats.safe {
        return Ok(by_heartbeats);
    }
    nodes.extend(api.catalog().find_missing_nodes().await?.iter().map(ToString::to_string));
    outlook(api, nodes).await
}

async fn outlook(api: &Api, nodes: Vec<String>) -> Result<Outlook> {
    let left = api.catalog().outlook(nodes).await?;
    let copies = api.catalog().copies();
    // A cluster with one copy never has a loss to spare.
    let spare = u32::from(copies > 1);
    let data = left.copies.filter(|&good| good <= spare).map(|good| match good {
        0 => "some data would have no good copy".into(),
        _ => "some data would have one good copy".into(),
    });
    let catalog = left.spare_voters.filter(|&it| it < spare as i32).map(|voters| match voters {
        0 => "the catalog would have no voter to spare".into(),
        _ => "the catalog would stop".into(),
    });
    let jobs = (left.nodes < copies)
        .then(|| format!("jobs need {copies} live nodes, and there would be {}", left.nodes));
    let reasons: Vec<_> = [data, catalog, jobs].into_iter().flatten().collect();
    Ok(Outlook { safe: reasons.is_empty(), reasons })
}

async fn set_desired_state(
    api: &Api,
    node: &str,
    desired_state: DesiredState,
) -> Reply<Json<NodeId>> {
    Ok(Json(NodeId { id: api.catalog().set_desired_state(node, desired_state).await?.to_string() }))
}
