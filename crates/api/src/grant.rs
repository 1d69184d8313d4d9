//! The signed name of a share, which is the secret in a Zarr URL's path.
//!
//! The catalog has only the name, so nothing that it stores or lists can be made into a URL without
//! the cluster's keys. And a made-up URL is refused with no call to the leader.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use halocline_catalog::ShareKey;
use halocline_core::{Digest, Result, ensure, error};

/// Keeps these signatures apart from any others made with the cluster's key, and from later formats.
const CONTEXT: &str = "halocline zarr grant 2";

/// What a Zarr URL allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    pub share: ShareKey,
    /// For a plain URL, the one [process](crate::sessions::Sessions::process) that serves it.
    pub process: Option<Digest>,
}

/// The grant and its signature, as one segment of a path.
pub fn seal(Grant { share, process }: Grant, key: &[u8; 32]) -> String {
    let bytes = match process {
        Some(process) => postcard::to_stdvec(&(share, process)),
        None => postcard::to_stdvec(&share),
    };
    let mut bytes = bytes.expect("plain data always serialises");
    bytes.extend(signature(key, &bytes).as_bytes());
    BASE64_URL_SAFE_NO_PAD.encode(bytes)
}

/// The grant in a sealed segment, if this cluster signed it.
pub fn open(sealed: &str, key: &[u8; 32]) -> Result<Grant> {
    let altered = || error!(Denied, "this URL is altered, cut short or from another cluster");
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(sealed).map_err(|_| altered())?;
    let (signed, given) = bytes.split_last_chunk::<32>().ok_or_else(altered)?;
    // Comparing a `Hash` takes constant time.
    ensure!(signature(key, signed) == *given, Denied, "{}", altered());
    let (share, rest) = postcard::take_from_bytes(signed)?;
    let process = if rest.is_empty() { None } else { Some(postcard::from_bytes(rest)?) };
    Ok(Grant { share, process })
}

fn signature(key: &[u8; 32], bytes: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(&blake3::derive_key(CONTEXT, key), bytes)
}

#[cfg(test)]
mod tests {
    use halocline_core::ErrorKind;

    use super::*;

    #[test]
    fn any_change_or_another_key_is_refused() {
        let share = ShareKey { expires_ms: 100, id: u64::MAX };
        for process in [None, Some(Digest::of(b"process"))] {
            assert_only_it_opens(Grant { share, process });
        }
    }

    fn assert_only_it_opens(grant: Grant) {
        let key = [7; 32];
        let sealed = seal(grant, &key);
        assert_eq!(open(&sealed, &key), Ok(grant));
        assert_eq!(open(&sealed, &[8; 32]).unwrap_err().kind, ErrorKind::Denied);
        for at in 0..sealed.len() {
            let other = if &sealed[at..=at] == "A" { "B" } else { "A" };
            let changed = format!("{}{other}{}", &sealed[..at], &sealed[at + 1..]);
            for bad in [&changed, &sealed[..at]] {
                assert_eq!(open(bad, &key).unwrap_err().kind, ErrorKind::Denied);
            }
        }
    }
}
