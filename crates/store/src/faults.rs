//! Telling a damaged file from a process that is short of what it needs to read one.

use std::{error::Error, io, iter::successors};

/// `ENFILE` and `EMFILE`, which have no [`io::ErrorKind`].
const OUT_OF_DESCRIPTORS: [i32; 2] = [23, 24];

/// Whether a read failed for lack of descriptors or memory, and so says nothing about its file.
pub fn is_shortage(error: &(dyn Error + 'static)) -> bool {
    let causes = successors(Some(error), |&error| error.source());
    causes.filter_map(<dyn Error>::downcast_ref::<io::Error>).any(|cause| {
        cause.kind() == io::ErrorKind::OutOfMemory
            || cause.raw_os_error().is_some_and(|code| OUT_OF_DESCRIPTORS.contains(&code))
    })
}
