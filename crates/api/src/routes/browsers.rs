//! What a browser needs to use a cluster safely.

use std::collections::BTreeSet;

use axum::{Extension, Json, extract::State};
use halocline_core::Result;
use halocline_transport::{constrained_ca, host_of};

use crate::{
    Api,
    failure::Reply,
    gate::{Connection, Credential, Origins},
    model::{Authority, Session, SignIn},
};

/// A certificate to trust, which is good only for the hosts that the cluster's nodes have now.
#[utoipa::path(get, path = "/v1/ca", responses((status = OK, body = Authority)))]
pub async fn authority(State(api): State<Api>) -> Reply<Json<Authority>> {
    let nodes = api.catalog().status().await?.nodes;
    let hosts = nodes.iter().map(|node| host_of(&node.peer.addr).map(String::from));
    let hosts = Vec::from_iter(hosts.collect::<Result<BTreeSet<_>>>()?);
    Ok(Json(Authority { pem: constrained_ca(&api.secrets, &hosts)?, hosts }))
}

/// A key that reads as the caller does, at this node alone, until it stops or the token is revoked.
#[utoipa::path(post, path = "/v1/sessions", responses((status = OK, body = Session)))]
pub async fn create_session(
    State(api): State<Api>,
    Extension(Credential(token)): Extension<Credential>,
    origins: Origins,
) -> Json<Session> {
    let key = api.sessions.key(token);
    Json(Session { dashboard: format!("{}/#key={key}", origins.usual), key })
}

/// Whether a token may be sent on this connection. The dashboard asks before it invites one.
#[utoipa::path(get, path = "/v1/sign-in", security(()), responses((status = OK, body = SignIn)))]
pub async fn sign_in(Extension(connection): Extension<Connection>) -> Json<SignIn> {
    Json(SignIn { takes_tokens: connection.takes_tokens })
}
