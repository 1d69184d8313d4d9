//! Removing temporary files, also from a disk that fails for a moment.

use std::{collections::BTreeSet, io, sync::Arc};

use parking_lot::Mutex;

use crate::Disk;

/// The files that nothing needs, and that could not be removed.
#[derive(Clone, Default)]
pub struct Discards(Arc<Mutex<BTreeSet<String>>>);

impl Discards {
    /// Removes a file, or leaves it for [`Self::retry`]. It blocks.
    pub fn remove(&self, disk: &dyn Disk, path: String) {
        if disk.remove_file(&path).is_err_and(|cause| cause.kind() != io::ErrorKind::NotFound) {
            self.0.lock().insert(path);
        }
    }

    /// Tries again to remove those that have stayed. It blocks.
    pub fn retry(&self, disk: &dyn Disk) {
        let paths = std::mem::take(&mut *self.0.lock());
        paths.into_iter().for_each(|path| self.remove(disk, path));
    }
}
