//! A node's folder. Every call may block, so make it through [`Workers`](crate::Workers).

use std::{io, ops::Range, sync::Arc};

use bytes::Bytes;

use crate::Buffer;

/// What buffers, offsets and lengths must be multiples of under [`Access::Direct`] and
/// [`Access::DirectRead`].
pub const DIRECT_ALIGN: usize = 4096;

/// How a file is opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// For reading. It must exist.
    Read,
    /// As `Read`, but it bypasses the page cache. Nothing is read ahead.
    Uncached,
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
    /// Whether it is running out of inodes, on any of its disks. Such a disk has no bytes free.
    pub lacks_inodes: bool,
}

impl Space {
    /// Whether so many bytes of cells fit. A little is kept back for the catalog, and for the
    /// deletions that free more.
    pub fn has_room_for(self, bytes: u64) -> bool {
        self.free.saturating_sub(bytes) > (self.total / 64).min(1 << 30)
    }

    /// Whether less than a sixteenth is free.
    pub fn is_short(self) -> bool {
        self.free < self.total / 16
    }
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

    /// The size of the one file system that a folder is on, or that its new files would be on.
    fn space_at(&self, _path: &str) -> io::Result<Space> {
        self.space()
    }
    /// Which of the node's disks has a shard's folder, or a file in it. It does not block.
    fn number_of(&self, _path: &str) -> usize {
        0
    }
    /// Hints that a shard's folder, which is yet to be made, will link files of another. The first
    /// hint counts. It does not block.
    fn wish_beside(&self, _folder: &str, _other: &str) {}
    /// Tests one of several disks. It gives the names of the shards' folders that have gone with it if it
    /// has failed, or have come back if it works again.
    fn check(&self, _number: usize) -> Vec<String> {
        Vec::new()
    }
    /// Whether every disk with a current copy of the catalog's folder fails its test, while another passes.
    fn has_only_old_catalog(&self) -> bool {
        false
    }
    /// If so, has `renew` make the old copy on that disk fit for use, and then uses only that one. Files
    /// that were open in the folder fail from then on.
    fn fall_back(&self, _renew: &dyn Fn(&dyn Disk) -> io::Result<()>) -> io::Result<()> {
        Ok(())
    }
    /// The shards' folders that are hidden by others of the same names. It does not block.
    fn strays(&self) -> Vec<Stray> {
        Vec::new()
    }
    /// Uses a stray in place of the folder that hides it, which becomes a stray. It does not block.
    fn make_home(&self, _stray: &Stray) {}
    /// Removes a stray, unless its home has changed.
    fn remove_stray(&self, _stray: &Stray) -> io::Result<()> {
        Ok(())
    }
    /// The state of each of several disks.
    fn states(&self) -> Vec<DiskState> {
        Vec::new()
    }
}

/// A shard's folder on one disk, while the shard's home is on another.
#[derive(Clone)]
pub struct Stray {
    /// The folder's name.
    pub name: String,
    /// Its disk, by itself.
    pub disk: Arc<dyn Disk>,
    /// That disk's number.
    pub number: usize,
    /// The number of the home's.
    pub home: usize,
}

/// One of a node's several disks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DiskState {
    /// The folder that the node was given.
    pub dir: String,
    /// Why it is not in use.
    pub fault: Option<String>,
    /// Its size, which is zero while it is not in use.
    pub space: Space,
}

impl dyn Disk {
    /// The size of each disk in use.
    pub fn spaces(&self) -> io::Result<Vec<Space>> {
        let in_use = self.states().into_iter().filter(|it| it.fault.is_none());
        let spaces = Vec::from_iter(in_use.map(|it| it.space));
        Ok(if spaces.is_empty() { vec![self.space()?] } else { spaces })
    }

    /// Tests that it still takes a write to this file, syncs it, and gives it back.
    pub fn test(&self, path: &str) -> io::Result<()> {
        const CONTENTS: &[u8] = b"A node writes this file again and again, to test its disk.\n";
        let file = self.open(path, Access::Write)?;
        file.write_at(CONTENTS, 0)?;
        file.sync()?;
        let (file, mut found) = (self.open(path, Access::Read)?, [0; CONTENTS.len()]);
        file.evict()?;
        file.read_at(&mut found, 0)?;
        if found == CONTENTS { Ok(()) } else { Err(io::Error::other("it did not keep a write")) }
    }
}

impl dyn File {
    /// Gives another file the same bytes and the same time, and syncs it.
    pub fn copy_to(&self, to: &dyn File) -> io::Result<()> {
        const STEP_BYTES: u64 = 1 << 20;
        let size = self.size()?;
        for offset in (0..size).step_by(STEP_BYTES as usize) {
            to.write_at(&self.read_range(offset..size.min(offset + STEP_BYTES))?, offset)?;
        }
        to.resize(size)?;
        to.set_modified(self.stat()?.modified_ms)?;
        to.sync_all()
    }
}

/// An open file.
pub trait File: Send + Sync + 'static {
    /// Fills the buffer, or fails.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Reads these bytes into a pooled buffer, or fails.
    fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = Buffer::take((range.end - range.start) as usize);
        self.read_at(&mut bytes, range.start).map(|()| bytes.freeze())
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
    /// Hints that these bytes will soon be read, and not those after them.
    fn prefetch(&self, _bytes: Range<u64>) {}
    /// Whether it was opened [uncached](Access::Uncached).
    fn is_direct(&self) -> bool {
        false
    }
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
