//! A locked folder on a real file system.

use std::{
    fs::{self, DirBuilder, OpenOptions},
    io::{self, ErrorKind},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use super::{cached::Cached, uncached::Uncached, workers::Threads};
use crate::{Access, Disk, File, Space, Stat};

/// A folder that no other node is using.
pub(super) struct Locked {
    root: PathBuf,
    /// The folder itself, which holds the lock.
    handle: fs::File,
    /// Its device and number.
    inode: (u64, u64),
}

struct Folder {
    root: PathBuf,
    handle: fs::File,
    inode: (u64, u64),
    workers: Arc<Threads>,
    /// Its place among the node's disks.
    number: usize,
}

impl Locked {
    /// Makes the folder if need be. It fails with [`ErrorKind::WouldBlock`] if another node has it.
    pub fn new(dir: &Path) -> io::Result<Self> {
        let root = std::path::absolute(dir)?;
        let missing = root.ancestors().take_while(|dir| !dir.exists()).count();
        DirBuilder::new().recursive(true).mode(0o700).create(&root)?;
        for parent in root.ancestors().skip(1).take(missing) {
            fs::File::open(parent)?.sync_all()?;
        }
        let handle = fs::File::open(&root)?;
        handle.try_lock()?;
        let locked = handle.metadata()?;
        Ok(Self { handle, root, inode: (locked.dev(), locked.ino()) })
    }

    pub fn disk(self, workers: Arc<Threads>, number: usize) -> impl Disk {
        Folder { root: self.root, handle: self.handle, inode: self.inode, workers, number }
    }
}

fn direct(file: fs::File) -> io::Result<fs::File> {
    // A device whose blocks are larger than ours would refuse each write. Linux tells from 6.1 on.
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{AtFlags, StatxFlags, statx};
        let stats = statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
        let align = stats.map_or(0, |it| it.stx_dio_offset_align.max(it.stx_dio_mem_align));
        if align as usize > crate::DIRECT_ALIGN {
            return Ok(file);
        }
    }
    // A file system without direct I/O says EINVAL, and the page cache will do.
    #[cfg(target_os = "linux")]
    match rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT) {
        Ok(()) | Err(rustix::io::Errno::INVAL) => {}
        Err(cause) => return Err(cause.into()),
    }
    Ok(file)
}

/// Has btrfs write a folder's new files in place. The catalog keeps room for a full disk by writing
/// zeros, which keeps none where every write is a copy.
#[cfg(target_os = "linux")]
fn write_in_place(dir: &Path) -> io::Result<()> {
    use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags};
    let dir = fs::File::open(dir)?;
    Ok(ioctl_setflags(&dir, ioctl_getflags(&dir)? | IFlags::NOCOW)?)
}

fn stat_of(metadata: fs::Metadata) -> io::Result<Stat> {
    let modified = metadata.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default();
    Ok(Stat { id: metadata.ino(), size: metadata.len(), modified_ms: modified.as_millis() as u64 })
}

impl Folder {
    /// A file's whole path. It fails once another folder has taken the locked one's place, as when
    /// a disk is mounted over it, since the files there are another node's.
    fn path(&self, path: &str) -> io::Result<PathBuf> {
        let found = fs::metadata(&self.root)?;
        if (found.dev(), found.ino()) != self.inode {
            let cause = "another folder has taken the data folder's place; start the node again";
            return Err(io::Error::other(cause));
        }
        Ok(self.root.join(path))
    }
}

impl Disk for Folder {
    fn open(&self, path: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let (path, writes) = (self.path(path)?, access.writes());
        let open = || OpenOptions::new().read(true).write(writes).create(writes).open(&path);
        Ok(match access {
            Access::Read => Arc::new(Cached {
                file: open()?,
                path,
                workers: self.workers.clone(),
                disk: self.number,
            }),
            Access::Write => Arc::new(open()?),
            Access::Direct | Access::DirectRead => Arc::new(direct(open()?)?),
            Access::Uncached => Arc::new(Uncached(direct(open()?)?)),
        })
    }

    fn create_dir(&self, path: &str) -> io::Result<()> {
        match fs::create_dir(self.path(path)?) {
            Err(cause) if cause.kind() == ErrorKind::AlreadyExists => {}
            outcome => outcome?,
        }
        #[cfg(target_os = "linux")]
        if path == crate::CATALOG_FOLDER {
            // Other file systems refuse the flag.
            write_in_place(&self.path(path)?).ok();
        }
        Ok(())
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(self.path(path)?)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort_unstable();
        Ok(names)
    }

    fn stat(&self, path: &str) -> io::Result<Stat> {
        stat_of(fs::metadata(self.path(path)?)?)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path(from)?, self.path(to)?)
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        fs::hard_link(self.path(from)?, self.path(to)?)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        fs::remove_file(self.path(path)?)
    }

    fn remove_dir(&self, path: &str) -> io::Result<()> {
        fs::remove_dir_all(self.path(path)?)
    }

    fn sync_dir(&self, path: &str) -> io::Result<()> {
        fs::File::open(self.path(path)?)?.sync_all()
    }

    fn device(&self) -> io::Result<u64> {
        Ok(self.handle.metadata()?.dev())
    }

    fn space(&self) -> io::Result<Space> {
        let stats = rustix::fs::fstatvfs(&self.handle)?;
        // A few are kept back for the catalog. A file system that makes them as it goes lists none.
        let lacks_inodes =
            stats.f_files > 0 && stats.f_favail < (stats.f_files / 64).clamp(32, 4096);
        let free = if lacks_inodes { 0 } else { stats.f_bavail * stats.f_frsize };
        Ok(Space { total: stats.f_blocks * stats.f_frsize, free, lacks_inodes })
    }
}

impl File for fs::File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn sync_all(&self) -> io::Result<()> {
        fs::File::sync_all(self)
    }

    fn stat(&self) -> io::Result<Stat> {
        stat_of(self.metadata()?)
    }

    fn set_modified(&self, time_ms: u64) -> io::Result<()> {
        fs::File::set_modified(self, UNIX_EPOCH + Duration::from_millis(time_ms))
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }
}
