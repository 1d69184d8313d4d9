//! Which nodes may talk: those whose releases have the same protocol.
//!
//! Each end offers its protocol in the TLS handshake, and then [`STRANGER`]. If they settle on
//! that, each says what it runs, so that both can tell the operator, and they hang up.

use std::io;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// The version of the messages between nodes. Raise it when any message changes, or when an operation
/// gives other bits. The catalog's and the engine's golden tests freeze the messages of each number.
pub const PROTOCOL: u32 = 7;

/// What every name for the TLS handshake between nodes starts with.
pub(crate) const FAMILY: &str = "halocline/";
/// This name and the exchange that follows it must never change.
const STRANGER: &str = "halocline/stranger";
const LONGEST_NAME: u64 = 100;

#[derive(Clone, Copy)]
pub(crate) struct Release {
    pub version: &'static str,
    pub protocol: u32,
}

impl Release {
    pub const THIS: Self = Self { version: env!("CARGO_PKG_VERSION"), protocol: PROTOCOL };

    /// The names to offer, best first.
    pub fn offers(self) -> Vec<Vec<u8>> {
        vec![format!("{FAMILY}{}", self.protocol).into(), STRANGER.into()]
    }

    /// Fails, naming both releases, if the handshake `agreed` on no protocol.
    pub async fn check(
        self,
        agreed: Option<Vec<u8>>,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<()> {
        if agreed.as_deref() != Some(STRANGER.as_bytes()) {
            return Ok(());
        }
        let (ours, mut theirs) =
            (format!("{} (protocol {})", self.version, self.protocol), Vec::new());
        stream.write_all(ours.as_bytes()).await?;
        stream.shutdown().await?;
        stream.take(LONGEST_NAME).read_to_end(&mut theirs).await?;
        let message = format!(
            "it runs halocline {}, and this node runs {ours}; releases mix only if their protocols \
             match, so run one of them on every node",
            theirs.escape_ascii()
        );
        Err(io::Error::new(io::ErrorKind::PermissionDenied, message))
    }
}
