//! This machine's files.

use std::{
    fs::{self, File, Metadata},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use halocline_core::Digest;

use super::{Blob, Entry, Files, Kind, Stamp, changed};

/// Linux's number for the file systems that programs provide.
const FUSE: u64 = 0x6573_5546;

/// Every file that this process can read.
pub struct LocalFiles;

impl Files for LocalFiles {
    fn open(&self, path: &Path) -> io::Result<Option<Arc<dyn Blob>>> {
        // Opening a pipe would wait for a writer.
        if !if_there(fs::metadata(path))?.is_some_and(|found| found.is_file()) {
            return Ok(None);
        }
        Ok(Some(Arc::new(LocalFile::new(File::open(path)?)?)))
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<Entry>> {
        let folder = if folder.as_os_str().is_empty() { Path::new(".") } else { folder };
        let entry = |entry: io::Result<fs::DirEntry>| {
            let entry = entry?;
            let (name, found) = (entry.file_name().into(), fs::metadata(entry.path()));
            // A plain file that has gone since the listing was no folder.
            let is_file = entry.file_type().is_ok_and(|it| it.is_file());
            let is_folder = found.ok().map(|it| it.is_dir()).or(is_file.then_some(false));
            Ok(Entry { name, kind: Kind::of(is_folder) })
        };
        if_there(fs::read_dir(folder))?.into_iter().flatten().map(entry).collect()
    }

    fn resolve(&self, path: &Path) -> io::Result<PathBuf> {
        path.canonicalize()
    }
}

/// None in place of an error that says only that a path leads nowhere.
pub fn if_there<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(cause) if matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// An open file of a file system. It is not mapped: that would count all of it as memory, and kill
/// the process if it shrank.
pub struct LocalFile {
    file: File,
    size: u64,
    /// Its inode, if every machine gives it the same one.
    number: Option<u64>,
    stamp: Stamp,
    modified: [i64; 2],
}

impl LocalFile {
    /// Notes the file's present state.
    pub fn new(file: File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        // Each mount of a FUSE file system may number the files in its own way.
        let is_fuse = u64::try_from(rustix::fs::fstatfs(&file)?.f_type) == Ok(FUSE);
        let number = (!is_fuse).then(|| metadata.ino());
        let modified = [metadata.mtime(), metadata.mtime_nsec()];
        Ok(Self { file, size: metadata.len(), number, stamp: stamp(&metadata, number), modified })
    }
}

/// A copy can keep the time of modification, but nothing can keep the time of change. Two files
/// can have even that in common, and then only their numbers differ.
fn stamp(of: &Metadata, number: Option<u64>) -> Stamp {
    let times = [of.mtime(), of.mtime_nsec(), of.ctime(), of.ctime_nsec()];
    Digest::of_value(&(number, of.len(), times)).number() as u64
}

impl Blob for LocalFile {
    fn size(&self) -> u64 {
        self.size
    }

    fn stamp(&self) -> Stamp {
        self.stamp
    }

    fn lasting_stamp(&self) -> Stamp {
        Digest::of_value(&(self.number, self.size, self.modified)).number() as u64
    }

    fn flush(&self) {
        // A file system that refuses this is read-only.
        self.file.sync_data().ok();
    }

    fn read(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        let mut bytes = vec![0; len];
        let read = self.file.read_exact_at(&mut bytes, offset);
        if stamp(&self.file.metadata()?, self.number) != self.stamp {
            return Err(changed());
        }
        read.map(|()| bytes.into())
    }
}
