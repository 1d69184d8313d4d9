//! The certificate that browsers and other programs are given to trust.
//!
//! Every node holds the CA's key. A browser that trusted the CA's own certificate would let any of
//! them sign for any site. This one has the same subject and key, so the nodes' certificates chain
//! to it, but it has name constraints (RFC 5280, 4.2.1.10), which a holder of the key cannot remove
//! from the copy in the browser.

use std::{collections::BTreeSet, net::IpAddr};

use halocline_core::Result;
use rcgen::{
    CidrSubnet, ExtendedKeyUsagePurpose, GeneralSubtree, KeyPair, NameConstraints, SerialNumber,
};

use crate::{
    Secrets,
    secrets::random,
    tls::{COMMON_NAMES, authority, bad_keys},
};

/// The CA's certificate in PEM, good only for TLS servers at these hosts and on loopback.
pub fn constrained_ca(secrets: &Secrets, hosts: &[String]) -> Result<String> {
    let mut params = authority();
    params.name_constraints = Some(constraints(hosts));
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    // Firefox refuses two certificates that have the same issuer and serial number.
    params.serial_number = Some(SerialNumber::from_slice(&random()[..16]));
    let key = KeyPair::from_pem(secrets.ca_key_pem()).map_err(bad_keys)?;
    Ok(params.self_signed(&key).map_err(bad_keys)?.pem())
}

fn constraints(hosts: &[String]) -> NameConstraints {
    let all = COMMON_NAMES.into_iter().chain(hosts.iter().map(String::as_str));
    let all: BTreeSet<String> = all.map(str::to_ascii_lowercase).collect();
    let (mut permitted_subtrees, mut excluded_subtrees) = (Vec::new(), Vec::new());
    for host in &all {
        if let Ok(address) = host.parse::<IpAddr>() {
            let bits = if address.is_ipv4() { 32 } else { 128 };
            let alone = CidrSubnet::from_addr_prefix(address, bits);
            permitted_subtrees.push(GeneralSubtree::IpAddress(alone));
            continue;
        }
        permitted_subtrees.push(GeneralSubtree::DnsName(host.clone()));
        // A permitted name covers all names below it, so a node called `dev` would cover every site
        // in `.dev`. An exclusion always wins, so there can be none above another node's name.
        let below = format!(".{host}");
        if !all.iter().any(|other| other.ends_with(&below)) {
            excluded_subtrees.push(GeneralSubtree::DnsName(below));
        }
    }
    NameConstraints { permitted_subtrees, excluded_subtrees }
}

#[cfg(test)]
mod tests {
    use halocline_protocol::tls::provider;
    use rcgen::{CertificateParams, Issuer};
    use rustls::{
        RootCertStore,
        client::{WebPkiServerVerifier, danger::ServerCertVerifier},
        pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject},
    };

    use super::*;

    /// Whether a program that trusts `pem` accepts a certificate for `site` from a holder of the
    /// keys, who also sends the CA's own certificate.
    fn accepts(pem: &str, secrets: &Secrets, site: &str) -> bool {
        let issuer = Issuer::new(authority(), KeyPair::from_pem(secrets.ca_key_pem()).unwrap());
        let params = CertificateParams::new([site.to_owned()]).unwrap();
        let signed = params.signed_by(&KeyPair::generate().unwrap(), &issuer).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(pem.as_bytes()).unwrap()).unwrap();
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider().into());
        let (name, chain) = (ServerName::try_from(site).unwrap(), [secrets.ca().clone()]);
        let verifier = verifier.build().unwrap();
        verifier.verify_server_cert(signed.der(), &chain, &name, &[], UnixTime::now()).is_ok()
    }

    #[test]
    fn it_is_good_for_the_nodes_hosts_and_no_others() {
        let secrets = Secrets::create(tempfile::tempdir().unwrap().path()).unwrap();
        let hosts = ["test", "Tide.lab.example", "a.tide.lab.example", "192.0.2.7", "2001:db8::7"];
        let pem = constrained_ca(&secrets, &hosts.map(String::from)).unwrap();
        for host in hosts.into_iter().chain(COMMON_NAMES) {
            assert!(accepts(&pem, &secrets, host), "{host}");
        }
        let others = ["bank.example", "bank.test", "lab.example", "b.a.tide.lab.example"];
        for site in others.into_iter().chain(["attest", "192.0.2.6", "2001:db8::6"]) {
            assert!(accepts(secrets.ca_pem(), &secrets, site), "{site}");
            assert!(!accepts(&pem, &secrets, site), "{site}");
        }
    }
}
