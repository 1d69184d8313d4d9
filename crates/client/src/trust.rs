//! Connections to nodes. Each uses TLS, and trusts only the CA that the token names.
//!
//! That holds for `http://` URLs on loopback too, since any program may take the port of a node
//! that has stopped. A node accepts TLS on the same port, so it proves itself on the very
//! connection that then carries the token.

use std::{sync::OnceLock, time::Duration};

use halocline_core::{Result, ensure, error};
use halocline_protocol::tls;
use reqwest::{ClientBuilder, Url, redirect};
use rustls::pki_types::{CertificateDer, pem::PemObject};

use super::{
    call::silence,
    nodes::{is_loopback, with_tls},
};

/// Far more than one certificate. The sender is not trusted yet.
const CA_BYTES: usize = 64 << 10;

/// A client's pools of connections, each made when first needed.
pub(super) struct Connections {
    /// The SHA-256 of the CA's certificate, from the token.
    fingerprint: String,
    /// Whether the environment's proxy is ignored for other machines too.
    pub is_direct: bool,
    direct: OnceLock<reqwest::Client>,
    proxied: OnceLock<reqwest::Client>,
}

impl Connections {
    pub fn new(token: &str) -> Self {
        let fingerprint = fingerprint_in(token).to_owned();
        Self { fingerprint, is_direct: false, direct: OnceLock::new(), proxied: OnceLock::new() }
    }

    /// The pool that reaches this node. To make one, it asks the node for the CA's certificate, and
    /// waits for that no longer than `limit`.
    pub async fn to(&self, node: &Url, limit: Duration) -> Result<Pool> {
        let direct = self.is_direct || is_loopback(node);
        let pool = if direct { &self.direct } else { &self.proxied };
        if let Some(http) = pool.get() {
            return Ok(Pool(http.clone()));
        }
        let ca = self.check(node, &fetch_ca(node, direct, limit).await?)?;
        let http = builder(direct).tls_backend_preconfigured(tls::client_config(ca)?);
        let http = http.build().map_err(silence)?;
        Ok(Pool(pool.get_or_init(|| http).clone()))
    }

    fn check(&self, node: &Url, pem: &[u8]) -> Result<CertificateDer<'static>> {
        let ca = CertificateDer::from_pem_slice(pem).map_err(|_| not_a_node())?;
        ensure!(
            tls::fingerprint(&ca) == self.fingerprint,
            Unauthenticated,
            "the token is not from the cluster at {node}, whose certificate does not match it; \
             check the URL and HALOCLINE_TOKEN"
        );
        Ok(ca)
    }
}

/// Connections on which the other end has proved that it is a node of the token's cluster.
pub(super) struct Pool(reqwest::Client);

impl Pool {
    /// A request that goes over TLS, whatever the URL's scheme.
    pub fn request(&self, method: reqwest::Method, url: Url) -> reqwest::RequestBuilder {
        self.0.request(method, with_tls(url))
    }
}

/// Connections that prove nothing, and so must never carry a token.
pub(super) fn unverified(direct: bool) -> reqwest::Client {
    let builder = builder(direct).tls_danger_accept_invalid_certs(true);
    builder.build().expect("these settings are always valid")
}

fn builder(direct: bool) -> ClientBuilder {
    // It fails only if a provider is installed already.
    tls::provider().install_default().ok();
    let builder = reqwest::Client::builder().redirect(redirect::Policy::none());
    let builder = builder.pool_max_idle_per_host(32);
    let builder = builder.user_agent(concat!("halocline/", env!("CARGO_PKG_VERSION")));
    if direct { builder.no_proxy() } else { builder }
}

async fn fetch_ca(node: &Url, direct: bool, limit: Duration) -> Result<Vec<u8>> {
    let request = unverified(direct).get(ca_url(node)).timeout(limit);
    let mut response = request.send().await.map_err(silence)?;
    let mut pem = Vec::new();
    while let Some(piece) = response.chunk().await.map_err(silence)? {
        pem.extend(piece);
        if pem.len() > CA_BYTES {
            return Err(not_a_node());
        }
    }
    Ok(pem)
}

fn not_a_node() -> halocline_core::Error {
    error!(Unavailable, "what answers there is not a Halocline node")
}

/// A node answers this at once, with no token, however its cluster stands.
pub(super) fn ca_url(node: &Url) -> Url {
    node.join("/ca.pem").expect("a fixed path is always valid")
}

/// The part of a token that names its cluster's authority.
pub fn fingerprint_in(token: &str) -> &str {
    token.split('_').nth(1).unwrap_or_default()
}
