//! Reading through the page cache.
//!
//! Linux fills the cache with large pages only for a reader that goes straight through a file. What
//! `fadvise` loads is in pages of 4 KiB, and costs five times as much to copy out, every time.

use std::{fs, io, ops::Range, os::fd::AsRawFd, path::PathBuf, ptr::null_mut, sync::Arc};

use nix::libc;

use super::workers::Threads;
use crate::{File, Stat};

pub(super) struct Cached {
    pub file: fs::File,
    pub path: PathBuf,
    pub workers: Arc<Threads>,
    pub disk: usize,
}

/// One page in so many bytes is looked for in the cache. No page is larger.
const SAMPLED_BYTES: usize = 256 << 10;

/// Whether a sample of its pages is in the cache. Reading them, even without waiting, would load
/// those that are missing, and the file would soon seem cached.
fn seems_cached(file: &fs::File) -> io::Result<bool> {
    let (len, descriptor) = (file.metadata()?.len() as usize, file.as_raw_fd());
    // SAFETY: The kernel chooses where the mapping goes, and nothing is ever read through it.
    let start =
        unsafe { libc::mmap(null_mut(), len, libc::PROT_NONE, libc::MAP_SHARED, descriptor, 0) };
    if start == libc::MAP_FAILED {
        return Err(io::Error::last_os_error());
    }
    let is_cached = (0..len).step_by(SAMPLED_BYTES).all(|offset| {
        let mut state = 0;
        // SAFETY: The range lies in one page of the mapping, so one byte is written.
        let outcome = unsafe { libc::mincore(start.byte_add(offset), 1, &raw mut state) };
        outcome == 0 && state & 1 == 1
    });
    // SAFETY: This is the mapping from above, which is not used again.
    unsafe { libc::munmap(start, len) };
    Ok(is_cached)
}

impl File for Cached {
    fn preload(&self) -> bool {
        let path = self.path.clone();
        // The file is opened again because the kernel tracks sequential reading for each handle.
        // Sending it to the null device loads it into the cache without copying it out.
        let load = move || -> io::Result<()> {
            let file = fs::File::open(path)?;
            // Loading a file that is cached already still costs half as much as copying it.
            if seems_cached(&file)? {
                return Ok(());
            }
            let null = fs::File::options().write(true).open("/dev/null")?;
            while rustix::fs::sendfile(&null, &file, None, 2 << 20)? > 0 {}
            Ok(())
        };
        // It is only a hint, so a failure does not matter.
        self.workers.read_ahead(self.disk, Box::new(move || drop(load())));
        true
    }

    fn prefetch(&self, bytes: Range<u64>) {
        let Some(length) = std::num::NonZero::new(bytes.end.saturating_sub(bytes.start)) else {
            return;
        };
        _ = rustix::fs::fadvise(
            &self.file,
            bytes.start,
            Some(length),
            rustix::fs::Advice::WillNeed,
        );
    }

    fn seems_cached(&self) -> bool {
        seems_cached(&self.file).unwrap_or(false)
    }

    fn evict(&self) -> io::Result<()> {
        Ok(rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed)?)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_at(buffer, offset)
    }

    fn stat(&self) -> io::Result<Stat> {
        self.file.stat()
    }

    fn set_modified(&self, time_ms: u64) -> io::Result<()> {
        File::set_modified(&self.file, time_ms)
    }

    fn sync_all(&self) -> io::Result<()> {
        self.file.sync_all()
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.file.resize(size)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn asking_whether_a_file_is_cached_does_not_make_it_so() {
        let file = tempfile::tempfile().unwrap();
        file.set_len(4 * SAMPLED_BYTES as u64).unwrap();
        assert!((0..10).all(|_| !seems_cached(&file).unwrap()));
        file.write_at(&vec![1; 4 * SAMPLED_BYTES], 0).unwrap();
        assert!(seems_cached(&file).unwrap());
    }
}
