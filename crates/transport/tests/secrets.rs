//! The file of keys.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
};

use halocline_core::ErrorKind;
use halocline_transport::Secrets;
use rustls::pki_types::{CertificateDer, pem::PemObject};

#[test]
fn keys_are_private_and_never_replaced() {
    let dir = tempfile::tempdir().unwrap();
    assert_eq!(Secrets::load(dir.path()).err().unwrap().kind, ErrorKind::NotFound);
    let made = Secrets::create(dir.path()).unwrap();
    assert_eq!(Secrets::create(dir.path()).err().unwrap().kind, ErrorKind::Conflict);
    let loaded = Secrets::load(dir.path()).unwrap();
    assert_eq!(loaded.admin_token(), made.admin_token());
    assert_eq!(loaded.signing_key(), made.signing_key());

    let path = dir.path().join("secrets.json");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    let text = fs::read_to_string(&path).unwrap();
    let refusal = || Secrets::load(dir.path()).err().unwrap().message;
    fs::write(&path, text.replace("\"format\": 1", "\"format\": 2")).unwrap();
    assert!(refusal().contains("format 2"));
    fs::write(&path, &text[..100]).unwrap();
    assert!(refusal().contains("damaged"));
    fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
    assert!(refusal().contains("chmod 600"));
}

#[test]
fn a_token_carries_the_fingerprint_of_the_authority() {
    let secrets = Secrets::create(tempfile::tempdir().unwrap().path()).unwrap();
    let ca = CertificateDer::from_pem_slice(secrets.ca_pem().as_bytes()).unwrap();
    let prefix = format!("hc1_{}_", hex::encode(ring::digest::digest(&ring::digest::SHA256, &ca)));
    assert!(secrets.admin_token().starts_with(&prefix) && secrets.new_token().starts_with(&prefix));
    assert_ne!(secrets.new_token(), secrets.new_token());
}
