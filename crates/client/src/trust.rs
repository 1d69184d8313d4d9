//! Connections: plain on loopback, and elsewhere TLS that trusts only the cluster's own CA.

use std::{sync::LazyLock, time::Duration};

use halocline_core::{Result, ensure, error};
use halocline_protocol::tls;
use reqwest::{ClientBuilder, Url, redirect};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio::sync::OnceCell;

use super::{call::silence, nodes::is_loopback};

/// Far more than one certificate. The sender is not trusted yet.
const CA_BYTES: usize = 64 << 10;
const CA_TIMEOUT: Duration = Duration::from_secs(5);

/// A client's pools of connections, each made when first needed.
pub(super) struct Connections {
    /// The SHA-256 of the CA's certificate, from the token.
    fingerprint: String,
    /// Whether the environment's proxy is ignored for other machines too.
    pub is_direct: bool,
    plain: LazyLock<reqwest::Client>,
    /// One that uses any proxy, and one that does not.
    tls: [OnceCell<reqwest::Client>; 2],
}

impl Connections {
    pub fn new(token: &str) -> Self {
        let fingerprint = token.split('_').nth(1).unwrap_or_default().to_owned();
        Self { fingerprint, is_direct: false, plain: LazyLock::new(plain), tls: Default::default() }
    }

    /// The pool that reaches this node.
    pub async fn to(&self, node: &Url) -> Result<&reqwest::Client> {
        if node.scheme() == "http" {
            return Ok(&self.plain);
        }
        let direct = self.is_direct || is_loopback(node);
        let pool = self.tls[usize::from(direct)].get_or_try_init(|| async {
            let ca = self.check(node, &fetch_ca(node, direct).await?)?;
            let tls = tls::client_config(ca)?;
            builder(direct).tls_backend_preconfigured(tls).build().map_err(silence)
        });
        pool.await
    }

    fn check(&self, node: &Url, pem: &[u8]) -> Result<CertificateDer<'static>> {
        let is_named = |der: &CertificateDer| tls::fingerprint(der) == self.fingerprint;
        CertificateDer::from_pem_slice(pem).ok().filter(is_named).ok_or_else(|| {
            error!(
                Unauthenticated,
                "the token is not from the cluster at {node}; check the URL and HALOCLINE_TOKEN"
            )
        })
    }
}

/// A pool for plain HTTP on loopback.
pub(super) fn plain() -> reqwest::Client {
    // With no roots given, the system's would be loaded, which takes longer than a small job.
    builder(true).tls_certs_only([]).build().expect("these settings are always valid")
}

fn builder(direct: bool) -> ClientBuilder {
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
    let provider = rustls::crypto::ring::default_provider();
    // It fails only if a provider is installed already.
    provider.install_default().ok();
    let builder = reqwest::Client::builder().redirect(redirect::Policy::none());
    let builder = builder.pool_max_idle_per_host(32);
    if direct { builder.no_proxy() } else { builder }
}

/// Fetches the CA's certificate with no verification, and so with no token.
async fn fetch_ca(node: &Url, direct: bool) -> Result<Vec<u8>> {
    let unverified = builder(direct).tls_danger_accept_invalid_certs(true);
    let request = unverified.build().map_err(silence)?.get(ca_url(node)).timeout(CA_TIMEOUT);
    let mut response = request.send().await.map_err(silence)?;
    let mut pem = Vec::new();
    while let Some(piece) = response.chunk().await.map_err(silence)? {
        pem.extend(piece);
        ensure!(pem.len() <= CA_BYTES, Invalid, "{node} is not a Halocline node; check the URL");
    }
    Ok(pem)
}

/// A node answers this at once, with no token, however its cluster stands.
pub(super) fn ca_url(node: &Url) -> Url {
    node.join("/ca.pem").expect("a fixed path is always valid")
}
