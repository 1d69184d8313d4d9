//! The one error type that crosses crates and the wire.

use std::{fmt, io};

use serde::{Deserialize, Serialize};

/// What went wrong, chosen by what the caller should do about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// The request is wrong. Fix it.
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
    /// A node did not answer, or does not have it. Try again, or elsewhere.
    Unavailable,
    /// A disk is full.
    Full,
    /// Bytes failed their checksum, or are in an unknown format.
    Corrupt,
}

/// A kind, and a message for a person.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Error {
    /// What the caller should do.
    pub kind: ErrorKind,
    /// The cause and, where there is one, the remedy.
    pub message: String,
}

/// A result with Halocline's [`Error`].
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Builds an [`Error`]: `error!(Invalid, "no dimension {name}")`.
#[macro_export]
macro_rules! error {
    ($kind:ident, $($message:tt)+) => {
        $crate::Error { kind: $crate::ErrorKind::$kind, message: format!($($message)+) }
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

impl std::error::Error for Error {}

impl From<io::Error> for Error {
    fn from(cause: io::Error) -> Self {
        match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                error!(Full, "a disk is full; free space with `halocline rm --purge`")
            }
            io::ErrorKind::UnexpectedEof => error!(Corrupt, "a stored file is cut short"),
            _ => error!(Unavailable, "{cause}"),
        }
    }
}

impl From<postcard::Error> for Error {
    fn from(cause: postcard::Error) -> Self {
        error!(Corrupt, "malformed record: {cause}")
    }
}
