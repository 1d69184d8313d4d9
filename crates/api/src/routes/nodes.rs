//! Draining and removing nodes.

use axum::{Json, extract::State};
use halocline_catalog::Course;

use crate::{
    Api,
    extract::{Admin, Path},
    failure::Reply,
    model::NodeId,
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
    steer(&api, &node, Course::Drain).await
}

/// Ends a drain, so that the node takes its share again. For the administrator only.
#[utoipa::path(delete, path = "/v1/nodes/{node}/drain",
    params(("node" = String, Path, description = "Its id, or its HOST:PORT")),
    responses((status = OK, body = NodeId)))]
pub async fn undo_drain(
    State(api): State<Api>,
    _: Admin,
    Path(node): Path<String>,
) -> Reply<Json<NodeId>> {
    steer(&api, &node, Course::Stay).await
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
    steer(&api, &node, Course::Remove).await
}

async fn steer(api: &Api, node: &str, course: Course) -> Reply<Json<NodeId>> {
    Ok(Json(NodeId { id: api.catalog().steer(node, course).await?.to_string() }))
}
