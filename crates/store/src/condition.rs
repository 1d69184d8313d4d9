//! What is known of a stored file's condition: when it was last checked, or that it is damaged.
//!
//! A stored file never changes, so its modification time is free to record this. The time belongs to
//! the file and not to a name, so it holds for every hard link. It survives a restart, can be set on
//! a full disk, and goes away with the file when repair replaces that.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use halocline_core::Result;
use halocline_platform::{File, Stat};
use parking_lot::Mutex;

/// The modification time of a damaged file: 2 January 1970. Archivers that erase times use 0 or 1 s.
const DAMAGED_MS: u64 = 24 * 3600 * 1000;

pub(crate) fn is_damaged(stat: Stat) -> bool {
    stat.modified_ms == DAMAGED_MS
}

/// Records the conditions of a store's files.
#[derive(Default)]
pub(crate) struct Conditions {
    /// Held while a time is read and changed, so that a check cannot erase damage found meanwhile.
    changing: Mutex<()>,
    has_new_damage: AtomicBool,
}

impl Conditions {
    /// Records that a file is damaged, for good.
    pub fn note_damage(&self, file: &dyn File) {
        let record = || -> Result<()> {
            if self.set_unless_damaged(file, DAMAGED_MS)? {
                self.has_new_damage.store(true, SeqCst);
                file.sync_all()?;
            }
            Ok(())
        };
        if let Err(error) = record() {
            tracing::warn!("cannot record that a file is damaged: {error}");
        }
    }

    /// Records that all of a file was read at this time. A power cut may undo that, at the cost of
    /// an early check.
    pub fn note_check(&self, file: &dyn File, now_ms: u64) -> Result<()> {
        self.set_unless_damaged(file, now_ms).map(drop)
    }

    /// Whether a file has been found damaged since this was last asked.
    pub fn take_news(&self) -> bool {
        self.has_new_damage.swap(false, SeqCst)
    }

    /// Undoes [`Conditions::take_news`], for a caller that could not act on it.
    pub fn restore_news(&self) {
        self.has_new_damage.store(true, SeqCst);
    }

    fn set_unless_damaged(&self, file: &dyn File, time_ms: u64) -> Result<bool> {
        let _changing = self.changing.lock();
        if is_damaged(file.stat()?) {
            return Ok(false);
        }
        file.set_modified(time_ms)?;
        Ok(true)
    }
}
