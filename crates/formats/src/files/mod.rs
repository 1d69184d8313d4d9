//! Where files are: on this machine, or wherever else a node may look.

mod local;
mod panics;
mod pattern;
mod pinned;

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use halocline_core::{Error, ErrorKind};
pub use local::{LocalFile, LocalFiles, if_there};
pub(crate) use panics::contain;
pub use panics::is_parsing;
pub use pattern::{Listing, is_pattern};
pub(crate) use pinned::{Pinned, Pins};

/// The most files in one Zarr array. It also ends a walk round a loop of links.
const WALK_FILES: usize = 1 << 24;

/// The longest path or pattern, as on Linux. Some work on one grows with the square of its length.
const PATH_BYTES: usize = 4096;

/// Tells one state of a file from any other.
pub type Stamp = u64;

/// A tree of files. What may not be looked at is [`io::ErrorKind::PermissionDenied`].
pub trait Files: Send + Sync {
    /// Opens a file. None if there is nothing there, or a folder.
    fn open(&self, path: &Path) -> io::Result<Option<Arc<dyn Blob>>>;

    /// What is in a folder: nothing, if it is not one.
    fn list(&self, folder: &Path) -> io::Result<Vec<Entry>>;

    /// A path without links or dots, so that its name and its parent are the true ones.
    fn resolve(&self, path: &Path) -> io::Result<PathBuf>;

    /// Every file below a folder.
    fn walk(&self, folder: &Path) -> io::Result<Vec<(PathBuf, Stamp)>> {
        walk(self, folder)
    }

    /// The keys in a folder that start with one of its [odd names](Kind::OddKey), counted from it.
    fn odd_keys(&self, _folder: &Path, _start: &str) -> io::Result<Vec<String>> {
        Ok(Vec::new())
    }

    /// Whether a listing names a file that could not be found, as a server's may.
    fn is_lost(&self, _: &Path) -> io::Result<bool> {
        Ok(false)
    }

    /// Whether a path is in the tree at all. What lies beyond is none of the reader's business.
    fn reaches(&self, _: &Path) -> bool {
        true
    }

    /// Whether each read at this path is a request to a server.
    fn is_remote(&self, _: &Path) -> bool {
        false
    }
}

/// One name in a folder.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    /// The name.
    pub name: PathBuf,
    /// What it leads to.
    pub kind: Kind,
}

/// What a name in a folder leads to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// Anything that is there and is no folder.
    File,
    /// A folder.
    Folder,
    /// A link that leads nowhere, or cannot be looked at, and so may be anything.
    Lost,
    /// A bucket's key that is no path and cannot be opened, or the start of such keys if it ends
    /// with a slash. In the folder `a`, the key `a//b` gives the name `/`.
    OddKey,
}

impl Kind {
    /// The kind of what has been found to be a folder or not, or else could not be looked at.
    pub fn of(is_folder: Option<bool>) -> Self {
        is_folder.map_or(Self::Lost, |is_folder| if is_folder { Self::Folder } else { Self::File })
    }
}

/// An open file.
pub trait Blob: Send + Sync {
    /// Its length when it was opened.
    fn size(&self) -> u64;

    /// Its state when it was opened.
    fn stamp(&self) -> Stamp;

    /// The same, but for what changes no bytes: its permissions, owner and links. A writer can hide
    /// from this, so it may only be a reason to refuse a file.
    fn lasting_stamp(&self) -> Stamp {
        self.stamp()
    }

    /// Whether it is in the state for which opening it, or [a walk](Files::walk), gave this stamp.
    fn has_stamp(&self, stamp: Stamp) -> io::Result<bool> {
        Ok(self.stamp() == stamp)
    }

    /// Makes any later change show in its state. A store to a mapped page shows only if the page
    /// has been written out since the last one.
    fn flush(&self) {}

    /// Bytes within its length. Fails with [`changed`] rather than give bytes of another state.
    fn read(&self, offset: u64, len: usize) -> io::Result<Bytes>;
}

/// The error for a file that is no longer as it was.
pub fn changed() -> io::Error {
    io::Error::other(
        "it changed during the import, or the nodes do not all have the same storage mounted; \
         import again once it is at rest",
    )
}

/// The error for an entry that [is lost](Kind::Lost).
fn lost(path: &Path) -> io::Error {
    let path = path.display();
    io::Error::other(format!("{path} is a link that leads nowhere, or cannot be looked at"))
}

/// Refuses a path or a pattern that is longer than any file's.
pub fn check_path(path: &Path) -> io::Result<()> {
    let bytes = path.as_os_str().len();
    let refusal = || format!("a path or a pattern has at most {PATH_BYTES} bytes, not {bytes}");
    if bytes <= PATH_BYTES { Ok(()) } else { Err(io::Error::other(refusal())) }
}

/// [`Files::walk`], a folder at a time.
pub fn walk(files: &(impl Files + ?Sized), folder: &Path) -> io::Result<Vec<(PathBuf, Stamp)>> {
    let (mut found, mut unseen, mut room) = (Vec::new(), vec![folder.to_owned()], WALK_FILES);
    while let Some(folder) = unseen.pop() {
        for Entry { name, kind } in files.list(&folder)? {
            let too_many = || io::Error::other(format!("it has over {WALK_FILES} files"));
            room = room.checked_sub(1).ok_or_else(too_many)?;
            let path = folder.join(&name);
            match kind {
                Kind::File => found.extend(files.open(&path)?.map(|file| (path, file.stamp()))),
                Kind::Folder => unseen.push(path),
                Kind::Lost if is_of_an_array(&name.to_string_lossy()) => return Err(lost(&path)),
                Kind::Lost | Kind::OddKey => {}
            }
        }
    }
    Ok(found)
}

/// Whether a name is that of a Zarr array's chunks or attributes, which may be absent.
fn is_of_an_array(name: &str) -> bool {
    name == ".zattrs" || name.chars().all(|it| "c.0123456789".contains(it))
}

/// The error for storage that is failing or out of reach, through no fault of the request.
pub fn outage(explanation: String) -> io::Error {
    io::Error::new(io::ErrorKind::HostUnreachable, explanation)
}

/// A failure to read or write a user's files, with the kind that says whose fault it is.
///
/// It is [final](Error::into_final), because the storage's own client has already tried again.
pub fn fault(cause: &io::Error) -> Error {
    use io::ErrorKind::*;
    /// Linux's and macOS's number for a failed device or network file system.
    const EIO: i32 = 5;
    let kind = match cause.kind() {
        PermissionDenied => ErrorKind::Denied,
        StorageFull | QuotaExceeded => ErrorKind::Full,
        HostUnreachable
        | NetworkUnreachable
        | NetworkDown
        | TimedOut
        | NotConnected
        | ConnectionRefused
        | ConnectionReset
        | ConnectionAborted
        | StaleNetworkFileHandle => ErrorKind::Unavailable,
        _ if cause.raw_os_error() == Some(EIO) => ErrorKind::Unavailable,
        _ => ErrorKind::Invalid,
    };
    Error::new(kind, cause.to_string()).into_final()
}

/// Puts a file's name to an error.
pub(crate) fn about_file(path: &Path) -> impl Fn(Error) -> Error {
    move |cause| cause.reworded(|it| format!("cannot read {}: {it}", path.display()))
}
