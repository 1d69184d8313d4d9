//! Keeping a replaced export as private as it was.

use std::{
    fs::{self, File, Metadata, Permissions},
    io,
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::Path,
};

use rustix::{
    fs::{XattrFlags, fremovexattr, fsetxattr, getxattr},
    io::Errno,
};

use super::export::metadata_in;
use crate::files::if_there;

const ACCESS_LIST: &str = "system.posix_acl_access";
const DEFAULT_LIST: &str = "system.posix_acl_default";
/// The longest extended attribute.
const LIST_BYTES: usize = 64 << 10;
const GROUP_BITS: u32 = 0o070;
const PASSES_ON_GROUP: u32 = 0o2000;
pub const ONLY_OWNER: u32 = 0o700;

/// Has what is made in a private `draft` inherit what it would in an `old` folder.
pub fn inherit(old: &Path, draft: &Path) -> io::Result<()> {
    let (due, file) = (old.metadata()?, File::open(draft)?);
    if due.mode() & PASSES_ON_GROUP != 0 && fchown(&file, None, Some(due.gid())).is_ok() {
        file.set_permissions(Permissions::from_mode(PASSES_ON_GROUP | ONLY_OWNER))?;
    }
    let set = |list: Vec<u8>| Ok(fsetxattr(&file, DEFAULT_LIST, &list, XattrFlags::empty())?);
    list_of(old, DEFAULT_LIST)?.map_or(Ok(()), set)
}

/// Lets this user empty a folder of theirs, even if parts of it are read-only.
pub fn unlock(folder: &Path) -> io::Result<()> {
    if folder.metadata()?.mode() & ONLY_OWNER != ONLY_OWNER {
        fs::set_permissions(folder, Permissions::from_mode(ONLY_OWNER))?;
    }
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        // A link is not followed.
        if entry.file_type()?.is_dir() {
            unlock(&entry.path())?;
        }
    }
    Ok(())
}

/// Gives `new` the permissions of `old`, if that exists, and each part of a store those of the part
/// that it replaces.
pub fn keep_permissions(old: &Path, new: &Path) -> io::Result<()> {
    if let Some(file) = metadata_in(old).filter(|_| new.is_dir()) {
        copy_within(old, new, old, &file)?;
    }
    copy(old, new)
}

/// A part that replaces none takes after the nearest old `folder`, or the nearest old metadata `file`.
fn copy_within(old: &Path, new: &Path, folder: &Path, file: &Path) -> io::Result<()> {
    for entry in fs::read_dir(new)? {
        let name = entry?.file_name();
        let (old, new) = (old.join(&name), new.join(&name));
        if new.is_dir() {
            let folder = if old.is_dir() { &old } else { folder };
            copy_within(&old, &new, folder, metadata_in(&old).as_deref().unwrap_or(file))?;
            copy(folder, &new)?;
        } else {
            copy(if old.is_file() { &old } else { file }, &new)?;
        }
    }
    Ok(())
}

/// Copies the owner, group, access list and mode.
fn copy(old: &Path, new: &Path) -> io::Result<()> {
    let Some(due) = if_there(old.metadata())? else { return Ok(()) };
    let rights = |it: &Metadata| (it.uid(), it.gid(), it.mode());
    let (due_list, own_list) = (list_of(old, ACCESS_LIST)?, list_of(new, ACCESS_LIST)?);
    let file = File::open(new)?;
    let before = rights(&file.metadata()?);
    // Only root may give a file away, and others may choose only among their own groups.
    fchown(&file, None, Some(due.gid())).ok();
    fchown(&file, Some(due.uid()), None).ok();
    match (&due_list, &own_list) {
        (Some(list), _) => fsetxattr(&file, ACCESS_LIST, list, XattrFlags::empty())?,
        (None, Some(_)) => fremovexattr(&file, ACCESS_LIST)?,
        (None, None) => {}
    }
    let own = file.metadata()?;
    // Another group gets what everybody had.
    let for_others = due.mode() & !GROUP_BITS | (due.mode() << 3) & GROUP_BITS;
    let mode = if own.gid() == due.gid() { due.mode() } else { for_others };
    if own.mode() != mode {
        file.set_permissions(Permissions::from_mode(mode))?;
    }
    let is_unchanged = before == rights(&file.metadata()?) && due_list == own_list;
    if is_unchanged { Ok(()) } else { file.sync_all() }
}

fn list_of(path: &Path, which: &str) -> io::Result<Option<Vec<u8>>> {
    let mut list = vec![0; LIST_BYTES];
    match getxattr(path, which, &mut list[..]) {
        Ok(len) => Ok(Some(list[..len].to_vec())),
        Err(Errno::NODATA | Errno::NOTSUP) => Ok(None),
        Err(cause) => Err(cause.into()),
    }
}
