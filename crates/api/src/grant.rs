//! The signed, expiring permission in a Zarr URL's path.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use halocline_core::{Result, StageId, ensure, error};
use serde::{Deserialize, Serialize};

/// Keeps these signatures apart from any others made with the cluster's key, and from later formats.
const CONTEXT: &str = "halocline zarr grant 1";

/// Permission to read one version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// Whose share of the cluster the reads use.
    pub user: String,
    /// The array's name.
    pub name: String,
    /// The version's number.
    pub version: u64,
    /// The version's cells.
    pub cells: StageId,
    /// When the version was committed. With `cells`, this tells it from a version of the same name
    /// and number in a cluster that was rebuilt with the same keys.
    pub created_ms: u64,
    /// When the permission ends, by the catalog's clock. A node's own may be wrong.
    pub expires_ms: u64,
}

impl Grant {
    /// The grant and its signature, as one segment of a path.
    pub fn seal(&self, key: &[u8; 32]) -> String {
        let mut bytes = postcard::to_stdvec(self).expect("plain data always serialises");
        bytes.extend(signature(key, &bytes).as_bytes());
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    /// The grant in a sealed segment, if this cluster signed it.
    pub fn open(sealed: &str, key: &[u8; 32]) -> Result<Self> {
        let altered = || error!(Denied, "this URL is altered, cut short or from another cluster");
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(sealed).map_err(|_| altered())?;
        let (signed, given) = bytes.split_last_chunk::<32>().ok_or_else(altered)?;
        // Comparing a `Hash` takes constant time.
        ensure!(signature(key, signed) == *given, Denied, "{}", altered());
        Ok(postcard::from_bytes(signed)?)
    }

    pub fn check_expiry(&self, clock_ms: u64) -> Result<()> {
        ensure!(
            clock_ms < self.expires_ms,
            Gone,
            "this URL has expired; get a new one with `halocline url`"
        );
        Ok(())
    }
}

fn signature(key: &[u8; 32], bytes: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(&blake3::derive_key(CONTEXT, key), bytes)
}

#[cfg(test)]
mod tests {
    use halocline_core::{ErrorKind, JobId};

    use super::*;

    const KEY: [u8; 32] = [7; 32];

    fn grant() -> Grant {
        let (user, name) = ("ana".into(), "sea ice".into());
        let cells = StageId { job: JobId(9), index: 1 };
        Grant { user, name, version: 3, cells, created_ms: 5, expires_ms: 100 }
    }

    #[test]
    fn a_grant_works_until_it_expires() {
        let sealed = grant().seal(&KEY);
        assert_eq!(Grant::open(&sealed, &KEY), Ok(grant()));
        assert_eq!(grant().check_expiry(99), Ok(()));
        assert_eq!(grant().check_expiry(100).unwrap_err().kind, ErrorKind::Gone);
    }

    #[test]
    fn any_change_or_another_key_is_refused() {
        let sealed = grant().seal(&KEY);
        assert_eq!(Grant::open(&sealed, &[8; 32]).unwrap_err().kind, ErrorKind::Denied);
        for at in 0..sealed.len() {
            let other = if &sealed[at..=at] == "A" { "B" } else { "A" };
            let changed = format!("{}{other}{}", &sealed[..at], &sealed[at + 1..]);
            for bad in [&changed, &sealed[..at]] {
                assert_eq!(Grant::open(bad, &KEY).unwrap_err().kind, ErrorKind::Denied);
            }
        }
    }
}
