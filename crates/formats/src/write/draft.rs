//! A file or folder that appears at its path whole or not at all.

use std::{
    fs::{self, File, Permissions},
    io::{self, Read},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use halocline_core::{Error, Result, ensure, error};
use rustix::fs::{Access, CWD, RenameFlags, access, renameat_with};
use tempfile::{TempDir, TempPath};

use super::permissions::{ONLY_OWNER, inherit, keep_permissions, unlock};

/// What an export makes. It replaces only its own kind.
pub struct Kind {
    pub name: &'static str,
    /// Whether a path holds one.
    pub is_at: fn(&Path) -> bool,
    /// Whether a path is an empty file or folder that was made to hold one.
    pub is_empty: fn(&Path) -> bool,
}

/// An export being written in a hidden folder beside its path. Dropping it removes the folder.
pub struct Draft {
    pub path: PathBuf,
    kind: Kind,
    overwrite: bool,
    /// Holds the new export until it is at its path, and then any folder that it has replaced.
    hidden: TempDir,
}

impl Draft {
    pub fn new(path: &Path, kind: Kind, overwrite: bool) -> Result<Self> {
        let named = path.file_name().is_some();
        ensure!(
            named,
            Invalid,
            "cannot export to {}: give the {} a name",
            path.display(),
            kind.name
        );
        // If the path is a link, the user means the place that it leads to, which may be another disk.
        let path = match path.components().collect::<PathBuf>() {
            link if link.is_symlink() => link.canonicalize().map_err(|it| failed(path, &it))?,
            path => path,
        };
        let is_replacing_folder = is_replacing(&path, &kind, overwrite)? && path.is_dir();
        // What it replaces may be private.
        let hidden = tempfile::Builder::new()
            .prefix(".halocline-export-")
            .permissions(Permissions::from_mode(ONLY_OWNER))
            .tempdir_in(parent(&path));
        let hidden = hidden.map_err(|cause| failed(&path, &cause))?;
        let draft = Self { path, kind, overwrite, hidden };
        if draft.path.is_dir() {
            draft.write(|| inherit(&draft.path, draft.hidden.path()))?;
        }
        if is_replacing_folder {
            draft.check_exchange()?;
        }
        Ok(draft)
    }

    /// Refuses a file system that cannot exchange two folders, before the export takes any time.
    fn check_exchange(&self) -> Result<()> {
        let [first, second] = ["first", "second"].map(|name| self.hidden.path().join(name));
        self.write(|| fs::create_dir(&first).and_then(|()| fs::create_dir(&second)))?;
        exchange(&first, &second).map_err(|cause| {
            error!(
                Invalid,
                "the file system of {} cannot replace a folder in one step ({cause}); export to a \
                 new path, and delete the old store afterwards",
                self.path.display()
            )
        })
    }

    /// Where to make the file or folder.
    pub fn place(&self) -> PathBuf {
        self.hidden.path().join("new")
    }

    /// Does some writing, and names the export in its error.
    pub fn write<T>(&self, work: impl FnOnce() -> io::Result<T>) -> Result<T> {
        work().map_err(|cause| failed(&self.path, &cause))
    }

    /// Moves the export, which must have been synced, to its path.
    pub fn publish(self) -> Result<()> {
        let is_replacing = is_replacing(&self.path, &self.kind, self.overwrite)?;
        let (new, path) = (self.place(), &self.path);
        let moved = keep_permissions(path, &new).and_then(|()| {
            if is_replacing && path.is_dir() {
                exchange(&new, path)
            } else if is_replacing || new.is_dir() || self.overwrite || (self.kind.is_empty)(path) {
                // This replaces a file or an empty folder, but not a folder that holds anything.
                fs::rename(&new, path)
            } else {
                rename_to_new_path(&new, path)
            }
        });
        if moved.is_err() {
            // Another export may have taken the path just now.
            self::is_replacing(path, &self.kind, self.overwrite)?;
        }
        self.write(|| moved.and_then(|()| File::open(parent(path))?.sync_all()))
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        unlock(self.hidden.path()).ok();
    }
}

/// Renames a file unless something is at `path`. Some mounts of buckets have no such step.
fn rename_to_new_path(file: &Path, path: &Path) -> io::Result<()> {
    match TempPath::try_from_path(file)?.persist_noclobber(path) {
        Err(failure) if !path.try_exists()? => failure.path.persist(path).map_err(Into::into),
        renamed => renamed.map_err(Into::into),
    }
}

/// Swaps what two paths lead to, in one step.
fn exchange(first: &Path, second: &Path) -> io::Result<()> {
    Ok(renameat_with(CWD, first, CWD, second, RenameFlags::EXCHANGE)?)
}

/// Whether an earlier export is at `path`. Refuses what may not be replaced.
fn is_replacing(path: &Path, kind: &Kind, overwrite: bool) -> Result<bool> {
    if path.symlink_metadata().is_err() || (kind.is_empty)(path) {
        return Ok(false);
    }
    let (shown, name, is_own) = (path.display(), kind.name, (kind.is_at)(path));
    ensure!(is_own, Conflict, "{shown} exists and is not a {name}; choose another path");
    ensure!(overwrite, Conflict, "{shown} exists; choose another path, or pass --overwrite");
    // Such a folder cannot be swapped, and its like could not be removed.
    if path.is_dir() {
        access(path, Access::WRITE_OK).map_err(|cause| failed(path, &cause.into()))?;
    }
    Ok(true)
}

pub fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

pub fn is_empty_file(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|found| found.is_file() && found.len() == 0)
}

/// Whether a path is a file whose first bytes are `magic`.
pub fn starts_with(path: &Path, magic: &[u8]) -> bool {
    let mut first = vec![0; magic.len()];
    path.is_file()
        && File::open(path).and_then(|mut file| file.read_exact(&mut first)).is_ok()
        && first == magic
}

pub fn failed(path: &Path, cause: &io::Error) -> Error {
    match cause.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            error!(Full, "cannot write {}: {cause}", path.display())
        }
        _ => error!(Invalid, "cannot write {}: {cause}", path.display()),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn nobody_else_can_enter_a_draft() {
        let folder = tempfile::tempdir().unwrap();
        let kind = Kind { name: "file", is_at: Path::is_file, is_empty: is_empty_file };
        let draft = Draft::new(&folder.path().join("sea.nc"), kind, true).unwrap();
        assert_eq!(draft.hidden.path().metadata().unwrap().mode() & 0o777, 0o700);
    }

    #[test]
    fn an_export_that_arrives_after_the_last_look_is_not_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let [ours, theirs] = ["ours", "theirs"].map(|name| folder.path().join(name));
        fs::write(&ours, "ours").unwrap();
        fs::write(&theirs, "theirs").unwrap();
        let refusal = rename_to_new_path(&ours, &theirs).unwrap_err();
        assert_eq!(refusal.kind(), io::ErrorKind::AlreadyExists);
        assert_eq!(fs::read(theirs).unwrap(), b"theirs");
    }
}
