//! A parser's panic is the fault of one file, and must not stop the process that reads it.

use halocline_core::{
    Result, error,
    panics::{is_contained, survive},
};

/// Whether a panic on this thread would become an error, if it were left to unwind.
pub fn is_parsing() -> bool {
    // The parsers use Rayon too. It hands a panic on to whoever gave it the work, parser or not.
    is_contained() || rayon::current_thread_index().is_some()
}

/// Runs a parser. What it has touched must not be used again after an error.
pub(crate) fn contain<T>(parse: impl FnOnce() -> Result<T>) -> Result<T> {
    survive(parse).map_err(|cause| {
        error!(Corrupt, "it broke the library that reads it, and is probably damaged: {cause}")
    })?
}
