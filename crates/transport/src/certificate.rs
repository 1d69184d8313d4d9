//! A certificate from the operator, for programs that do not know the cluster's CA.

use std::{path::Path, sync::Arc};

use halocline_core::{Result, error};
use halocline_protocol::tls::provider;
use rustls::{
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    sign::CertifiedKey,
};

/// A chain of certificates, and the key of its first.
pub struct Certificate(pub(crate) Arc<CertifiedKey>);

impl Certificate {
    /// Reads two PEM files, which may be the same, and checks that they belong together.
    pub fn load(chain: &Path, key: &Path) -> Result<Self> {
        let (chain_name, key_name) = (chain.display(), key.display());
        let read = |path: &Path| {
            std::fs::read(path)
                .map_err(|cause| error!(Invalid, "cannot read {}: {cause}", path.display()))
        };
        let chain = CertificateDer::pem_slice_iter(&read(chain)?).collect::<Result<Vec<_>, _>>();
        let chain = chain.ok().filter(|chain| !chain.is_empty());
        let chain = chain.ok_or_else(|| error!(Invalid, "{chain_name} has no PEM certificate"))?;
        // A parser's message might quote the key, so none is passed on.
        let key = PrivateKeyDer::from_pem_slice(&read(key)?)
            .map_err(|_| error!(Invalid, "{key_name} has no unencrypted PEM private key"))?;
        let pair = CertifiedKey::from_der(chain, key, &provider()).map_err(|cause| {
            error!(
                Invalid,
                "{key_name} is not the key of the first certificate in {chain_name} ({cause})"
            )
        })?;
        Ok(Self(Arc::new(pair)))
    }
}
