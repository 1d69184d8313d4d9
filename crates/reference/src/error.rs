//! Why a request has no answer.

use std::fmt;

/// A request that a cluster must refuse or fail.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Error {
    /// The request is wrong, whatever the cells hold.
    Invalid(String),
    /// An integer running total does not fit in 64 bits.
    Overflow {
        /// One cell where it does not, as an index into the sum's input.
        cell: Vec<u64>,
    },
    /// A cast or an integer total has a cell that its type cannot hold, or a program fails.
    /// A job may succeed all the same, if its output depends on no such cell.
    Unfit,
}

/// A result with the reference's [`Error`].
pub type Result<T> = std::result::Result<T, Error>;

pub(crate) fn require(holds: bool, rule: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::Invalid(rule.into())) }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Invalid(rule) => f.write_str(rule),
            Self::Overflow { cell } => write!(f, "the running total overflows at cell {cell:?}"),
            Self::Unfit => f.write_str("a cell does not fit its type"),
        }
    }
}

impl std::error::Error for Error {}
