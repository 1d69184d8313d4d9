//! Reading through the page cache.
//!
//! Linux fills the cache with large pages only for a reader that goes straight through a file. What
//! `fadvise` loads is in pages of 4 KiB, and costs five times as much to copy out, every time.

use std::{fs, io, ops::Range, path::PathBuf, sync::Arc};

use super::workers::Threads;
use crate::{File, Priority, Stat};

pub(super) struct Cached {
    pub file: fs::File,
    pub path: PathBuf,
    pub workers: Arc<Threads>,
}

/// Whether one byte of each MiB is in the cache. It is worth asking, because loading a file that is
/// already cached still costs half as much as copying it.
fn seems_cached(file: &fs::File) -> io::Result<bool> {
    let is_cached = |offset| {
        let flags = rustix::io::ReadWriteFlags::NOWAIT;
        rustix::io::preadv2(file, &mut [io::IoSliceMut::new(&mut [0])], offset, flags).is_ok()
    };
    Ok((0..file.metadata()?.len()).step_by(1 << 20).all(is_cached))
}

impl File for Cached {
    fn preload(&self) -> bool {
        let path = self.path.clone();
        // The file is opened again because the kernel tracks sequential reading for each handle.
        // Sending it to the null device loads it into the cache without copying it out.
        let load = move || -> io::Result<()> {
            let file = fs::File::open(path)?;
            if seems_cached(&file)? {
                return Ok(());
            }
            let null = fs::File::options().write(true).open("/dev/null")?;
            while rustix::fs::sendfile(&null, &file, None, 2 << 20)? > 0 {}
            Ok(())
        };
        // It is only a hint, so a failure does not matter.
        self.workers.read_ahead(Priority::Large, Box::new(move || drop(load())));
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

    fn expect_only(&self, bytes: Range<u64>) {
        self.prefetch(bytes);
    }

    fn seems_cached(&self) -> bool {
        // On an ordinary handle, a miss would make the kernel read ahead.
        fs::File::open(&self.path).is_ok_and(|file| {
            _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
            seems_cached(&file).unwrap_or(false)
        })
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
