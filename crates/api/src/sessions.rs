//! Secrets that only this process accepts, and that may therefore go over plain HTTP.
//!
//! A browser or a Zarr client on loopback cannot tell a node from a program that has taken its port.
//! So the dashboard has a key in place of a token, and a plain Zarr URL names this process. By the
//! time that anything else can listen on the port, both are worthless.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use halocline_core::{Digest, Result, error};

/// What tells a session's key from a token.
pub const PREFIX: &str = "hcs_";

/// Makes and checks keys. It keeps no record of them: each is its token's hash, with a signature.
pub struct Sessions {
    secret: [u8; 32],
}

impl Sessions {
    /// `seed` must be secret, and new each time that a node starts.
    pub fn new(seed: &str) -> Self {
        Self { secret: blake3::derive_key("halocline dashboard session 1", seed.as_bytes()) }
    }

    /// Tells this process from every other, on any node. It is no secret.
    pub fn process(&self) -> Digest {
        Digest::of(&blake3::derive_key("halocline process 1", &self.secret))
    }

    /// A key that stands for the token with this hash.
    pub fn key(&self, token: Digest) -> String {
        let mut bytes = postcard::to_stdvec(&token).expect("plain data always serialises");
        bytes.extend(blake3::keyed_hash(&self.secret, &bytes).as_bytes());
        format!("{PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }

    /// The hash of the token that a key stands for.
    pub fn token(&self, key: &str) -> Result<Digest> {
        let open = || {
            let bytes = BASE64_URL_SAFE_NO_PAD.decode(key.strip_prefix(PREFIX)?).ok()?;
            let (signed, signature) = bytes.split_last_chunk::<32>()?;
            // Comparing a `Hash` takes constant time.
            if blake3::keyed_hash(&self.secret, signed) != *signature {
                return None;
            }
            postcard::from_bytes(signed).ok()
        };
        open().ok_or_else(|| error!(Unauthenticated, "this session has ended; sign in again"))
    }
}
