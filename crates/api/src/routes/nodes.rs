//! Stopping, draining and removing nodes, and sending clients away from one that has stalled.

use axum::{
    Json,
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use halocline_catalog::DesiredState;
use halocline_core::Result;

use crate::{
    Api,
    extract::{Admin, Path},
    failure::Reply,
    model::{NodeId, Outlook},
};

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

/// Whether these nodes may be stopped now, all at once. It reserves nothing.
#[utoipa::path(get, path = "/v1/nodes/{node}/can-stop",
    params(("node" = String, Path, description = "Ids or HOST:PORTs, with commas between")),
    responses((status = OK, body = Outlook)))]
pub async fn can_stop(State(api): State<Api>, Path(nodes): Path<String>) -> Reply<Json<Outlook>> {
    let mut nodes: Vec<_> = nodes.split(',').map(String::from).collect();
    let by_heartbeats = outlook(&api, nodes.clone()).await?;
    if !by_heartbeats.safe {
        return Ok(Json(by_heartbeats));
    }
    nodes.extend(api.catalog().find_missing_nodes().await?.iter().map(ToString::to_string));
    Ok(Json(outlook(&api, nodes).await?))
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
