//! Certificates, and the TLS settings made from them.
//!
//! Each node signs its own certificate with the CA's key when it starts. Certificates are valid
//! from 1970 to 9999, so no clock is wrong enough to lock a node out.

use std::{fmt::Display, io, sync::Arc};

use halocline_core::{Error, Result, error};
use halocline_protocol::tls::{HTTP, OWN_CLIENT, PEER_NAME, peer_name, provider};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, date_time_ymd,
};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    pki_types::{PrivateKeyDer, ServerName},
    server::{Acceptor, WebPkiClientVerifier},
    sign::SingleCertAndKey,
    version::TLS13,
};
use tokio::net::TcpStream;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, client, server};

use crate::{
    Certificate, Secrets,
    read_ahead::ReadAhead,
    release::{FAMILY, Release},
};

/// The names that every node's certificate has, besides the host that the node advertises.
pub(crate) const COMMON_NAMES: [&str; 4] = [PEER_NAME, "localhost", "127.0.0.1", "::1"];

/// Who has connected.
pub(crate) enum Visitor {
    /// A node, which has shown the cluster's keys.
    Peer,
    /// Anyone else.
    Client,
}

#[derive(Clone)]
pub(crate) struct Tls {
    release: Release,
    caller: Arc<ClientConfig>,
    for_peers: Arc<ServerConfig>,
    for_clients: Arc<ServerConfig>,
    /// The same, with the operator's certificate if there is one.
    for_others: Arc<ServerConfig>,
}

impl Tls {
    pub fn new(secrets: &Secrets, advertise: &str, public: Option<Certificate>) -> Result<Self> {
        let (certificate, key) = issue(secrets, host_of(advertise)?).map_err(bad_keys)?;
        let chain = vec![certificate.der().clone()];
        let key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
        let mut roots = RootCertStore::empty();
        roots.add(secrets.ca().clone()).map_err(bad_keys)?;
        let (roots, provider) = (Arc::new(roots), Arc::new(provider()));

        let mut caller = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .and_then(|builder| {
                let builder = builder.with_root_certificates(roots.clone());
                builder.with_client_auth_cert(chain.clone(), key.clone_key())
            })
            .map_err(bad_keys)?;
        caller.alpn_protocols = Release::THIS.offers();
        caller.resumption = Resumption::disabled();

        let server = |verifier, protocols| {
            let mut config = ServerConfig::builder_with_provider(provider.clone())
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(verifier)
                .with_single_cert(chain.clone(), key.clone_key())?;
            config.alpn_protocols = protocols;
            // With no resumption, a client's session can never be taken for a peer's.
            config.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
            config.send_tls13_tickets = 0;
            Ok::<_, rustls::Error>(Arc::new(config))
        };
        let members = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let for_clients =
            server(WebPkiClientVerifier::no_client_auth(), vec![HTTP.into()]).map_err(bad_keys)?;
        let mut for_others = for_clients.clone();
        if let Some(Certificate(pair)) = public {
            Arc::make_mut(&mut for_others).cert_resolver = Arc::new(SingleCertAndKey::from(pair));
        }
        Ok(Self {
            release: Release::THIS,
            caller: Arc::new(caller),
            for_peers: server(members.build().map_err(bad_keys)?, Release::THIS.offers())
                .map_err(bad_keys)?,
            for_clients,
            for_others,
        })
    }

    pub async fn connect(&self, socket: TcpStream) -> io::Result<client::TlsStream<ReadAhead>> {
        let connector = TlsConnector::from(self.caller.clone());
        let connecting = connector.connect(peer_name(), ReadAhead::new(socket, true));
        let mut stream = connecting.await.map_err(explain)?;
        // A link bounds its own writes, and each should be one system call.
        stream.get_mut().1.set_buffer_limit(None);
        self.release.check(stream.get_ref().1.alpn_protocol().map(Vec::from), &mut stream).await?;
        Ok(stream)
    }

    pub async fn accept(
        &self,
        socket: TcpStream,
    ) -> io::Result<(Visitor, server::TlsStream<ReadAhead>)> {
        let socket = ReadAhead::new(socket, false);
        let start = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let hello = start.client_hello();
        let offers =
            |prefix: &[u8]| hello.alpn().into_iter().flatten().any(|it| it.starts_with(prefix));
        let (visitor, config) = if offers(FAMILY.as_bytes()) {
            (Visitor::Peer, &self.for_peers)
        } else if offers(OWN_CLIENT.as_bytes()) {
            (Visitor::Client, &self.for_clients)
        } else {
            (Visitor::Client, &self.for_others)
        };
        let mut stream = start.into_stream(config.clone()).await?;
        if matches!(visitor, Visitor::Peer) {
            stream.get_mut().0.is_on = true;
            stream.get_mut().1.set_buffer_limit(None);
            let agreed = stream.get_ref().1.alpn_protocol().map(Vec::from);
            self.release.check(agreed, &mut stream).await?;
        }
        Ok((visitor, stream))
    }
}

/// Puts the refusal that an operator can cure into plain words.
fn explain(cause: io::Error) -> io::Error {
    match cause.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_)) => io::Error::new(
            io::ErrorKind::PermissionDenied,
            "it has another cluster's keys; give every node the same --secrets",
        ),
        _ => cause,
    }
}

/// The libraries default to P-384, for keys and for their exchange. That makes a handshake ten
/// times as costly, and a leader may get a thousand at once.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

pub(crate) fn bad_keys(cause: impl Display) -> Error {
    error!(Corrupt, "the cluster's keys are unusable ({cause}); copy them again from another node")
}

/// The host of an advertised `HOST:PORT`.
pub fn host_of(advertise: &str) -> Result<&str> {
    let host = advertise.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok());
    host.map(|(host, _)| host.trim_start_matches('[').trim_end_matches(']'))
        .filter(|&host| ServerName::try_from(host).is_ok())
        .ok_or_else(|| error!(Invalid, "cannot advertise {advertise:?}; give HOST:PORT"))
}

fn timeless(mut params: CertificateParams, name: &str) -> CertificateParams {
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_before = date_time_ymd(1970, 1, 1);
    params.not_after = date_time_ymd(9999, 12, 31);
    params
}

/// Nodes sign with these, so they must go on matching the certificate of every existing CA.
pub(crate) fn authority() -> CertificateParams {
    let mut params = timeless(CertificateParams::default(), "Halocline cluster");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    params
}

pub(crate) fn new_authority() -> Result<(rcgen::Certificate, KeyPair)> {
    let key = new_key().map_err(bad_keys)?;
    Ok((authority().self_signed(&key).map_err(bad_keys)?, key))
}

fn issue(secrets: &Secrets, host: &str) -> Result<(rcgen::Certificate, KeyPair), rcgen::Error> {
    let names: Vec<_> = COMMON_NAMES.into_iter().chain([host]).map(String::from).collect();
    let mut params = timeless(CertificateParams::new(names)?, "Halocline node");
    params.is_ca = IsCa::ExplicitNoCa;
    params.use_authority_key_identifier_extension = true;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    let issuer = Issuer::new(authority(), KeyPair::from_pem(secrets.ca_key_pem())?);
    let key = new_key()?;
    Ok((params.signed_by(&key, &issuer)?, key))
}

#[cfg(test)]
mod tests {
    use halocline_protocol::tls::client_config;
    use rustls::NamedGroup;
    use tokio::net::TcpListener;

    use super::*;

    /// How the handshake ends for the caller, and whether the other end then takes it for a peer.
    async fn shake(caller: &Tls, server: &Tls) -> (io::Result<()>, bool) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let accepted = server.accept(listener.accept().await.unwrap().0);
        let (called, accepted) = tokio::join!(caller.connect(socket), accepted);
        (called.map(drop), matches!(accepted, Ok((Visitor::Peer, _))))
    }

    fn cluster() -> Tls {
        Tls::new(&Secrets::create(tempfile::tempdir().unwrap().path()).unwrap(), "a:1", None)
            .unwrap()
    }

    #[tokio::test]
    async fn releases_mix_only_if_their_protocols_match() {
        let ours = cluster();
        let running = |version, protocol| {
            let mut tls = Tls { release: Release { version, protocol }, ..ours.clone() };
            Arc::make_mut(&mut tls.caller).alpn_protocols = tls.release.offers();
            Arc::make_mut(&mut tls.for_peers).alpn_protocols = tls.release.offers();
            tls
        };
        let (old, mended, new) = (running("3.1.0", 7), running("3.2.5", 7), running("4.0.0", 8));
        assert!(shake(&old, &mended).await.1 && shake(&mended, &old).await.1);
        for (caller, server, names) in [
            (&old, &new, "halocline 4.0.0 (protocol 8), and this node runs 3.1.0 (protocol 7)"),
            (&new, &old, "halocline 3.1.0 (protocol 7), and this node runs 4.0.0 (protocol 8)"),
        ] {
            let (called, admitted) = shake(caller, server).await;
            assert!(called.unwrap_err().to_string().contains(names) && !admitted);
        }
    }

    #[tokio::test]
    async fn trusting_the_cluster_is_not_enough_to_be_its_peer() {
        let (ours, theirs) = (cluster(), cluster());
        let mut outsider = ours.clone();
        Arc::make_mut(&mut outsider.caller).client_auth_cert_resolver =
            theirs.caller.client_auth_cert_resolver.clone();
        assert!(!shake(&outsider, &ours).await.1);
    }

    #[tokio::test]
    async fn a_client_that_claims_to_be_a_peer_is_refused() {
        let secrets = Secrets::create(tempfile::tempdir().unwrap().path()).unwrap();
        let ours = Tls::new(&secrets, "a:1", None).unwrap();
        let mut keyless = client_config(secrets.ca().clone()).unwrap();
        let client = Tls { caller: Arc::new(keyless.clone()), ..ours.clone() };
        let (called, admitted) = shake(&client, &ours).await;
        assert!(called.is_ok() && !admitted);
        assert!(shake(&client, &cluster()).await.0.is_err());
        keyless.alpn_protocols.splice(..0, Release::THIS.offers());
        assert!(!shake(&Tls { caller: Arc::new(keyless), ..client }, &ours).await.1);
    }

    #[tokio::test]
    async fn peers_agree_on_cheap_keys_at_the_first_try() {
        let (tls, listener) = (cluster(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let accepted = tls.accept(listener.accept().await.unwrap().0);
        let called = tokio::join!(tls.connect(socket), accepted).0.unwrap();
        let session = called.get_ref().1;
        assert_eq!(session.handshake_kind(), Some(rustls::HandshakeKind::Full));
        assert_eq!(session.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519);
    }

    #[test]
    fn an_advertised_address_needs_a_host_and_a_port() {
        assert_eq!(host_of("[::1]:7400").unwrap(), "::1");
        assert_eq!(host_of("tide:7400").unwrap(), "tide");
        assert!(["tide", ":7400", "a b:1", "https://a:1"].iter().all(|it| host_of(it).is_err()));
    }
}
