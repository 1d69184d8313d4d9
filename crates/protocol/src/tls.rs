//! TLS for Halocline's own clients, which trust only the cluster's CA.

use std::{fmt::Display, sync::Arc};

use halocline_core::{Result, error};
use rustls::{
    CipherSuite, ClientConfig, DigitallySignedStruct, Error, NamedGroup, RootCertStore,
    SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::CryptoProvider,
    pki_types::{CertificateDer, ServerName, UnixTime},
    version::TLS13,
};

/// The ALPN name of the one protocol that clients speak.
pub const HTTP: &str = "http/1.1";
/// Offered beside [`HTTP`] by a client that trusts only the cluster's CA.
pub const OWN_CLIENT: &str = "halocline-client";

/// Every node's certificate has this name, since all who hold the keys are equally trusted.
pub const PEER_NAME: &str = "peer.halocline.invalid";

/// [`PEER_NAME`], as rustls takes it.
pub fn peer_name() -> ServerName<'static> {
    ServerName::try_from(PEER_NAME).expect("it is a valid name")
}

/// The ciphers and key exchanges that nodes and clients use.
pub fn provider() -> CryptoProvider {
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
    let mut provider = rustls::crypto::ring::default_provider();
    // It is the cheapest cipher where the processor has AES, and as strong as the keys.
    provider.cipher_suites.sort_by_key(|it| it.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    // A server that knows a stronger group asks for it, at the price of a round trip as well.
    provider.kx_groups.retain(|group| group.name() != NamedGroup::secp384r1);
    provider
}

/// The SHA-256 of a CA's certificate in hex, by which a token names its cluster.
pub fn fingerprint(ca: &CertificateDer) -> String {
    hex::encode(ring::digest::digest(&ring::digest::SHA256, ca))
}

/// Settings that accept any node of this CA's cluster, by whatever name it was reached.
pub fn client_config(ca: CertificateDer<'static>) -> Result<ClientConfig> {
    let (mut roots, provider) = (RootCertStore::empty(), Arc::new(provider()));
    roots.add(ca).map_err(unusable)?;
    let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone());
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])
        .map_err(unusable)?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyNode(verifier.build().map_err(unusable)?)))
        .with_no_client_auth();
    config.alpn_protocols = vec![HTTP.into(), OWN_CLIENT.into()];
    Ok(config)
}

fn unusable(cause: impl Display) -> halocline_core::Error {
    error!(Corrupt, "the cluster's certificate is unusable: {cause}")
}

/// The usual checks, against the name that every node has.
#[derive(Debug)]
struct AnyNode(Arc<WebPkiServerVerifier>);

impl ServerCertVerifier for AnyNode {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        chain: &[CertificateDer],
        _: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.0.verify_server_cert(certificate, chain, &peer_name(), ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls12_signature(message, certificate, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls13_signature(message, certificate, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
