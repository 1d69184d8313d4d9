//! A disk whose errors name the path that failed, as the operating system's do not. It also shows
//! a [`DiskMeter`] the calls that a job may wait for.
//!
//! Paths are relative to the node's folder, so a message does not show users the machine's layout.

use std::{fmt, io, ops::Range, sync::Arc};

use bytes::Bytes;

use crate::{Access, Buffer, Disk, DiskMeter, File, Space, Stat, real::pieces::in_pieces};

/// The failure of one operation on one path.
#[derive(Debug)]
struct PathError {
    verb: &'static str,
    path: String,
    cause: io::Error,
}

impl fmt::Display for PathError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let path = if self.path.is_empty() { "the node's folder" } else { &self.path };
        write!(f, "cannot {} {path}: {}", self.verb, self.cause)
    }
}

impl std::error::Error for PathError {
    fn source(&self) -> Option<&(dyn std::error::Error + 'static)> {
        Some(&self.cause)
    }
}

/// Adds the operation and its path to an error, and keeps its kind.
fn named<T>(verb: &'static str, path: impl fmt::Display, result: io::Result<T>) -> io::Result<T> {
    result.map_err(|cause| {
        io::Error::new(cause.kind(), PathError { verb, path: path.to_string(), cause })
    })
}

pub(crate) struct NamedDisk(pub Arc<dyn Disk>, pub DiskMeter);

impl Disk for NamedDisk {
    fn open(&self, path: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let _call = self.1.other_call();
        let file = named("open", path, self.0.open(path, access))?;
        Ok(Arc::new(NamedFile { file, path: path.to_owned(), meter: self.1.clone() }))
    }

    fn create_dir(&self, path: &str) -> io::Result<()> {
        let _call = self.1.other_call();
        named("create", path, self.0.create_dir(path))
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        named("list", path, self.0.list(path))
    }

    fn stat(&self, path: &str) -> io::Result<Stat> {
        named("look at", path, self.0.stat(path))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let _call = self.1.other_call();
        named("rename", format_args!("{from} to {to}"), self.0.rename(from, to))
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let _call = self.1.other_call();
        named("link", format_args!("{from} to {to}"), self.0.link(from, to))
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        named("remove", path, self.0.remove_file(path))
    }

    fn remove_dir(&self, path: &str) -> io::Result<()> {
        named("remove", path, self.0.remove_dir(path))
    }

    fn sync_dir(&self, path: &str) -> io::Result<()> {
        let _call = self.1.other_call();
        named("sync", path, self.0.sync_dir(path))
    }

    fn space(&self) -> io::Result<Space> {
        named("measure", "", self.0.space())
    }

    fn device(&self) -> io::Result<u64> {
        named("look at", "", self.0.device())
    }
}

struct NamedFile {
    file: Arc<dyn File>,
    /// The name under which it was opened.
    path: String,
    meter: DiskMeter,
}

// A method that was left to its default would never reach the file.
#[deny(clippy::missing_trait_methods)]
impl File for NamedFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let _call = self.meter.call(buffer.len());
        named("read", &self.path, self.file.read_at(buffer, offset))
    }

    fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        let mut parts = Vec::new();
        in_pieces((range.end - range.start) as usize, |piece| {
            let _call = self.meter.call(piece.len());
            let piece = range.start + piece.start as u64..range.start + piece.end as u64;
            parts.push(named("read", &self.path, self.file.read_range(piece))?);
            Ok(())
        })?;
        Ok(Buffer::join(&parts))
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        in_pieces(bytes.len(), |piece| {
            let (_call, offset) = (self.meter.call(piece.len()), offset + piece.start as u64);
            named("write", &self.path, self.file.write_at(&bytes[piece], offset))
        })
    }

    fn sync(&self) -> io::Result<()> {
        let _call = self.meter.other_call();
        named("sync", &self.path, self.file.sync())
    }

    fn sync_all(&self) -> io::Result<()> {
        let _call = self.meter.other_call();
        named("sync", &self.path, self.file.sync_all())
    }

    fn stat(&self) -> io::Result<Stat> {
        named("look at", &self.path, self.file.stat())
    }

    fn size(&self) -> io::Result<u64> {
        named("look at", &self.path, self.file.size())
    }

    fn set_modified(&self, time_ms: u64) -> io::Result<()> {
        named("set the time of", &self.path, self.file.set_modified(time_ms))
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        named("resize", &self.path, self.file.resize(size))
    }

    fn prefetch(&self, bytes: Range<u64>) {
        self.file.prefetch(bytes);
    }

    fn is_direct(&self) -> bool {
        self.file.is_direct()
    }

    fn seems_cached(&self) -> bool {
        self.file.seems_cached()
    }

    fn evict(&self) -> io::Result<()> {
        named("drop the cached bytes of", &self.path, self.file.evict())
    }

    fn preload(&self) -> bool {
        self.file.preload()
    }
}
