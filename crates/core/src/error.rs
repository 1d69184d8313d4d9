//! The one error type that crosses crates, nodes and the API.
//!
//! An error answers three separate questions. Its [kind](ErrorKind) says whose fault it is, and what
//! a user should do. [`Error::is_retryable`] says whether the cluster should try again by itself.
//! Its [source](std::error::Error::source) says what happened underneath, for whoever debugs it.

use std::{fmt, io, sync::Arc};

use serde::{Deserialize, Serialize};

/// The longest message. Messages quote what users sent, and the catalog keeps thousands of them.
const MESSAGE_TEXT_BYTES: usize = 4096;

/// What went wrong, chosen by what the caller should do about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// The user's request, or the data that it names, is wrong. Fix it.
    Invalid,
    /// There is no such array, version or job.
    NotFound,
    /// It existed, and has expired or been purged.
    Gone,
    /// The token is missing or unknown.
    Unauthenticated,
    /// The user may not do this.
    Denied,
    /// Someone else got there first.
    Conflict,
    /// A node or some storage did not answer, or lacks what it should have. Try again later.
    Unavailable,
    /// A disk is full.
    Full,
    /// Bytes failed their checksum, or are in an unknown format.
    Corrupt,
    /// Halocline has a bug: one of its parts broke a promise to another. Report it.
    Internal,
}

/// A kind, and a message for a person.
///
/// The catalog stores the errors of failed jobs by these fields' names, so a new field needs a default.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Error {
    /// What the caller should do.
    pub kind: ErrorKind,
    /// The cause and, where there is one, the remedy. It makes sense without the source.
    pub message: String,
    /// Whether it has been tried as often as it should be.
    #[serde(default)]
    is_final: bool,
    /// It stays in the process that met it, since it may say more than a user should see.
    #[serde(skip)]
    source: Option<Arc<dyn std::error::Error + Send + Sync>>,
}

impl Error {
    /// An error with no source. [`error!`](crate::error) is shorter when the kind is fixed.
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self {
            kind,
            message: clip(message.into(), MESSAGE_TEXT_BYTES, " ... "),
            is_final: false,
            source: None,
        }
    }

    /// This error, with the failure that caused it.
    #[must_use]
    pub fn caused_by(self, source: impl std::error::Error + Send + Sync + 'static) -> Self {
        Self { source: Some(Arc::new(source)), ..self }
    }

    /// This error with another message, which usually quotes the old one and says where it arose.
    #[must_use]
    pub fn reworded(self, reword: impl FnOnce(&str) -> String) -> Self {
        Self { message: clip(reword(&self.message), MESSAGE_TEXT_BYTES, " ... "), ..self }
    }

    /// This error, marked as not [retryable](Self::is_retryable) whatever its kind. Use it when a
    /// lower layer has already tried for long enough.
    #[must_use]
    pub fn into_final(self) -> Self {
        Self { is_final: true, ..self }
    }

    /// Whether a lower layer has [already tried](Self::into_final) for long enough.
    pub fn is_final(&self) -> bool {
        self.is_final
    }

    /// Whether the same work might succeed if it were tried again, later or on another node.
    /// A mistake or a bug would only happen again.
    pub fn is_retryable(&self) -> bool {
        !self.is_final && !matches!(self.kind, ErrorKind::Invalid | ErrorKind::Internal)
    }

    /// The message, followed by whatever its chain of sources adds to it. It is meant for logs.
    pub fn with_sources(&self) -> String {
        let mut text = self.message.clone();
        let first = std::error::Error::source(self);
        for source in std::iter::successors(first, |source| source.source()) {
            let source = source.to_string();
            if !text.contains(&source) {
                text = format!("{text}: {source}");
            }
        }
        text
    }
}

/// Puts `gap` in place of the middle of a text that has more than `most` bytes. A message's start
/// gives the cause, and its end the remedy.
pub fn clip(text: String, most: usize, gap: &str) -> String {
    if text.len() <= most {
        return text;
    }
    let half = (most - gap.len()) / 2;
    let head = &text[..text.floor_char_boundary(half)];
    [head, gap, &text[text.ceil_char_boundary(text.len() - half)..]].concat()
}

/// The source is left out, so that an error equals its copy on another node.
impl PartialEq for Error {
    fn eq(&self, other: &Self) -> bool {
        self.kind == other.kind && self.message == other.message && self.is_final == other.is_final
    }
}

impl Eq for Error {}

/// A result with Halocline's [`Error`].
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Builds an [`Error`]: `error!(Invalid, "no dimension {name}")`.
#[macro_export]
macro_rules! error {
    ($kind:ident, $($message:tt)+) => {
        $crate::Error::new($crate::ErrorKind::$kind, format!($($message)+))
    };
}

/// Returns an [`Error`] unless the condition holds.
#[macro_export]
macro_rules! ensure {
    ($condition:expr, $kind:ident, $($message:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err($crate::error!($kind, $($message)+).into());
        }
    };
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for Error {
    fn source(&self) -> Option<&(dyn std::error::Error + 'static)> {
        Some(self.source.as_deref()?)
    }
}

/// A failure of a node's own disk or network.
impl From<io::Error> for Error {
    fn from(cause: io::Error) -> Self {
        let error = match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                error!(Full, "a disk is full; free space with `halocline rm --purge`")
            }
            io::ErrorKind::UnexpectedEof => error!(Corrupt, "a stored file is cut short: {cause}"),
            _ => error!(Unavailable, "{cause}"),
        };
        error.caused_by(cause)
    }
}

impl From<postcard::Error> for Error {
    fn from(cause: postcard::Error) -> Self {
        error!(Corrupt, "malformed record: {cause}").caused_by(cause)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_survives_rewording_but_does_not_travel() {
        let cause = io::Error::new(io::ErrorKind::StorageFull, "totals/7: no space");
        let error = Error::from(cause).reworded(|message| format!("job 7 failed: {message}"));
        let source =
            std::error::Error::source(&error).and_then(|it| it.downcast_ref::<io::Error>());
        assert_eq!(source.map(io::Error::kind), Some(io::ErrorKind::StorageFull));
        assert_eq!(error.with_sources(), format!("{error}: totals/7: no space"));

        let copy: Error = postcard::from_bytes(&postcard::to_stdvec(&error).unwrap()).unwrap();
        assert_eq!((&copy, copy.with_sources()), (&error, error.to_string()));
    }

    #[test]
    fn a_long_quotation_loses_its_middle() {
        let long = "é".repeat(1 << 20);
        let made = error!(Invalid, "no dimension {long}; choose another");
        let reworded = made.clone().reworded(|it| format!("no dimension {long} in {it}"));
        for Error { message, .. } in [made, reworded] {
            assert!(message.len() <= MESSAGE_TEXT_BYTES);
            assert!(message.starts_with("no dimension é") && message.ends_with("; choose another"));
        }
    }

    #[test]
    fn whether_to_retry_is_apart_from_the_kind_and_reaches_other_nodes() {
        assert!(!error!(Invalid, "a typo").is_retryable());
        assert!(!error!(Internal, "a bug").is_retryable());
        let outage = error!(Unavailable, "an outage");
        assert!(outage.is_retryable());

        let sent = postcard::to_stdvec(&outage.into_final()).unwrap();
        let heard: Error = postcard::from_bytes(&sent).unwrap();
        assert_eq!((heard.kind, heard.is_retryable()), (ErrorKind::Unavailable, false));
    }
}
