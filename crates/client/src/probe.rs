//! Asking a node on this machine how it stands, without sending it a token.

use std::time::Duration;

use crate::{model::Health, trust};

/// How one node on this machine stands.
#[derive(PartialEq, Eq)]
pub enum Probe {
    /// It does not answer.
    Silent,
    /// It answers, but does not take jobs yet.
    Starting,
    /// It takes jobs, and has this id.
    Ready(String),
}

/// Whether what answers at a URL names the same authority as a token does. The token is not sent.
pub async fn is_node_of(token: &str, url: &str, limit: Duration) -> bool {
    let Ok(url) = url.parse() else { return false };
    trust::Connections::new(token).to(&url, limit).await.is_ok()
}

/// Asks a node on this machine how it stands. No token is sent.
pub async fn probe(url: &str, limit: Duration) -> Probe {
    let request = trust::unverified(true).get(format!("{url}/v1/health")).timeout(limit);
    let Ok(response) = request.send().await else { return Probe::Silent };
    let body = response.bytes().await.unwrap_or_default();
    serde_json::from_slice(&body)
        .map_or(Probe::Starting, |health: Health| Probe::Ready(health.node))
}
