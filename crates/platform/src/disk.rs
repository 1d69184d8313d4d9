//! A node's folder. Every call may block, so make it through [`Workers`](crate::Workers).

use std::{io, ops::Range, sync::Arc};

use bytes::Bytes;

use crate::Priority;

/// What buffers, offsets and lengths must be multiples of under [`Access::Direct`] and
/// [`Access::DirectRead`].
pub const DIRECT_ALIGN: usize = 4096;

/// How a file is opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// For reading. It must exist.
    Read,
    /// As `Read`, but it bypasses the page cache. What is [prefetched](File::prefetch) is read with
    /// this priority. A read of such bytes waits for an I/O thread, so make it from a computing one.
    Stream(Priority),
    /// As `Read`, with aligned reads that bypass the page cache where the file system can.
    DirectRead,
    /// For reading and writing. It is created if need be.
    Write,
    /// As `Write`, with aligned writes that bypass the page cache where the file system can.
    Direct,
}

impl Access {
    /// Whether it may create and change the file.
    pub fn writes(self) -> bool {
        matches!(self, Self::Write | Self::Direct)
    }
}

/// The size of the file system.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Space {
    /// Bytes in all.
    pub total: u64,
    /// Bytes that can still be written.
    pub free: u64,
}

/// What the file system records about a file, under all of its names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stat {
    /// Tells it from every other file that now exists on the disk.
    pub id: u64,
    /// Its size in bytes.
    pub size: u64,
    /// Its modification time, in milliseconds since 1970.
    pub modified_ms: u64,
}

/// Paths are relative and use `/`; the empty path is the folder itself. A power cut may undo any
/// write until its file is synced, and any change of a name until its directory is synced.
pub trait Disk: Send + Sync + 'static {
    /// Opens a file.
    fn open(&self, path: &str, access: Access) -> io::Result<Arc<dyn File>>;
    /// Makes a directory, unless it exists.
    fn create_dir(&self, path: &str) -> io::Result<()>;
    /// The names in a directory, sorted.
    fn list(&self, path: &str) -> io::Result<Vec<String>>;
    /// Looks at a file without opening it.
    fn stat(&self, path: &str) -> io::Result<Stat>;
    /// Renames a file, replacing any at `to`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Gives a file a second name.
    fn link(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a file's name. Open handles stay good.
    fn remove_file(&self, path: &str) -> io::Result<()>;
    /// Removes a directory and all in it.
    fn remove_dir(&self, path: &str) -> io::Result<()>;
    /// Makes a directory's names durable.
    fn sync_dir(&self, path: &str) -> io::Result<()>;
    /// The size of the file system.
    fn space(&self) -> io::Result<Space>;

    /// Tells its file system from the others on its machine.
    fn device(&self) -> io::Result<u64>;
}

/// An open file.
pub trait File: Send + Sync + 'static {
    /// Fills the buffer, or fails.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Reads these bytes into new memory, or fails.
    fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.read_at(&mut bytes, range.start).map(|()| bytes.into())
    }
    /// Writes all the bytes, or fails.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    /// Makes the contents and size durable. After a failure, they can never be trusted.
    fn sync(&self) -> io::Result<()>;
    /// As [`File::sync`], and makes the modification time durable too.
    fn sync_all(&self) -> io::Result<()>;
    /// Its identity, size and time.
    fn stat(&self) -> io::Result<Stat>;
    /// Its size in bytes.
    fn size(&self) -> io::Result<u64> {
        Ok(self.stat()?.size)
    }
    /// Sets its modification time, even if it is open only for reading.
    fn set_modified(&self, time_ms: u64) -> io::Result<()>;
    /// Cuts it short, or extends it with zeros.
    fn resize(&self, size: u64) -> io::Result<()>;
    /// Hints that these bytes will soon be read.
    fn prefetch(&self, _bytes: Range<u64>) {}
    /// Hints that the next read is of these bytes, and that those after them are not wanted.
    fn expect_only(&self, _bytes: Range<u64>) {}
    /// Whether reading it would probably not touch the disk.
    fn seems_cached(&self) -> bool {
        false
    }
    /// Asks the operating system to drop its synced contents from the page cache.
    fn evict(&self) -> io::Result<()> {
        Ok(())
    }
    /// Hints that most of it will soon be read. False if each part should be prefetched instead.
    fn preload(&self) -> bool {
        false
    }
}
