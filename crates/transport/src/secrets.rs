//! The cluster's keys, and the file that holds them.

use std::{
    fs::{DirBuilder, File},
    io::{self, ErrorKind, Read, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::Path,
};

use halocline_core::{Result, ensure, error};
use halocline_protocol::tls::fingerprint;
use ring::{hmac, rand::SystemRandom};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::tls;

const FILE: &str = "secrets.json";
const FORMAT: u64 = 1;

/// What every node of one cluster holds, and nobody else.
pub struct Secrets {
    stored: Stored,
    ca: CertificateDer<'static>,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    format: u64,
    admin_token: String,
    #[serde(with = "hex")]
    signing_key: [u8; 32],
    ca_certificate: String,
    ca_key: String,
}

impl Secrets {
    /// Makes a new cluster's keys, and saves them in `dir` for the owner alone. It never
    /// replaces keys that are there.
    pub fn create(dir: &Path) -> Result<Self> {
        let (certificate, key) = tls::new_authority()?;
        let ca = certificate.der().clone();
        let stored = Stored {
            format: FORMAT,
            admin_token: token(&ca),
            signing_key: random(),
            ca_certificate: certificate.pem(),
            ca_key: key.serialize_pem(),
        };
        let name = dir.display();
        save(dir, &stored).map_err(|cause| match cause.kind() {
            ErrorKind::AlreadyExists if dir.is_dir() => {
                error!(Conflict, "{name} already holds a cluster's keys; choose another folder")
            }
            _ => error!(Invalid, "cannot save the cluster's keys in {name}: {cause}"),
        })?;
        Ok(Self { stored, ca })
    }

    /// Reads the keys that [`create`](Self::create) saved.
    pub fn load(dir: &Path) -> Result<Self> {
        let path = dir.join(FILE);
        let name = path.display();
        let (text, mode) = read(&path).map_err(|cause| match cause.kind() {
            ErrorKind::NotFound => {
                error!(NotFound, "{name} is missing; copy the folder that `halocline init` made")
            }
            _ => error!(Invalid, "cannot read {name}: {cause}"),
        })?;
        ensure!(mode & 0o077 == 0, Invalid, "other users can reach {name}; run `chmod 600 {name}`");

        // A parser's message might quote a key, so none is passed on.
        let damaged = || error!(Corrupt, "{name} is damaged; copy it again from another node");
        let json: serde_json::Value = serde_json::from_str(&text).map_err(|_| damaged())?;
        let format = json["format"].as_u64().ok_or_else(damaged)?;
        ensure!(
            format == FORMAT,
            Corrupt,
            "{name} is in format {format}, and this release reads {FORMAT}; upgrade halocline"
        );
        let stored: Stored = serde_json::from_value(json).map_err(|_| damaged())?;
        let ca = CertificateDer::from_pem_slice(stored.ca_certificate.as_bytes());
        Ok(Self { stored, ca: ca.map_err(|_| damaged())? })
    }

    /// The first administrator's token, which may have been revoked.
    pub fn admin_token(&self) -> &str {
        &self.stored.admin_token
    }

    /// A fresh token: `hc1_`, the SHA-256 of the CA's certificate, `_` and a secret, both in hex.
    /// With the fingerprint, a client needs nothing else to recognise the cluster.
    pub fn new_token(&self) -> String {
        token(&self.ca)
    }

    /// The token for a request, which is the same when the request is repeated on any node.
    pub fn token_for(&self, request: &[u8]) -> String {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &self.stored.signing_key);
        token_of(&self.ca, hmac::sign(&key, &[b"halocline token ", request].concat()).as_ref())
    }

    /// A token that only the holder of these keys can work out. It cannot be revoked, and does
    /// nothing but make other tokens, so it is never shown or stored.
    pub fn rescue_token(&self) -> String {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &self.stored.signing_key);
        token_of(&self.ca, hmac::sign(&key, b"halocline rescue token").as_ref())
    }

    /// The certificate of the cluster's CA, which tokens name. It is public, but it is good for any
    /// site, so browsers are given [`constrained_ca`](crate::constrained_ca) instead.
    pub fn ca_pem(&self) -> &str {
        &self.stored.ca_certificate
    }

    /// A key with which any node can sign what any other will check.
    pub fn signing_key(&self) -> [u8; 32] {
        self.stored.signing_key
    }

    pub(crate) fn ca(&self) -> &CertificateDer<'static> {
        &self.ca
    }

    pub(crate) fn ca_key_pem(&self) -> &str {
        &self.stored.ca_key
    }
}

fn token(ca: &CertificateDer) -> String {
    token_of(ca, &random())
}

fn token_of(ca: &CertificateDer, secret: &[u8]) -> String {
    format!("hc1_{}_{}", fingerprint(ca), hex::encode(secret))
}

pub(crate) fn random() -> [u8; 32] {
    let bytes = ring::rand::generate(&SystemRandom::new());
    bytes.expect("the operating system gives random numbers").expose()
}

/// The file appears whole or not at all. A temporary file is for its owner alone from the start.
fn save(dir: &Path, stored: &Stored) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    let mut file = NamedTempFile::new_in(dir)?;
    writeln!(file, "{}", serde_json::to_string_pretty(stored)?)?;
    file.as_file().sync_all()?;
    file.persist_noclobber(dir.join(FILE))?;
    File::open(dir)?.sync_all()
}

fn read(path: &Path) -> io::Result<(String, u32)> {
    let (mut file, mut text) = (File::open(path)?, String::new());
    file.read_to_string(&mut text)?;
    Ok((text, file.metadata()?.mode()))
}
