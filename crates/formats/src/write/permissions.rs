//! Keeping a replaced export as private as it was.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::Path,
};

use rustix::{
    fs::{XattrFlags, fremovexattr, fsetxattr, getxattr},
    io::Errno,
};

use crate::files::if_there;

const ACCESS_LIST: &str = "system.posix_acl_access";
/// The longest extended attribute.
const LIST_BYTES: usize = 64 << 10;
const GROUP_BITS: u32 = 0o070;

/// Gives `new` the permissions of `old`, if that exists. In a store, each folder gets those of the
/// old store, and each file those of a file at its top.
pub fn keep_permissions(old: &Path, new: &Path) -> io::Result<()> {
    if old.is_dir() && new.is_dir() {
        let top = fs::read_dir(old)?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>()?;
        if let Some(file) = top.iter().filter(|it| it.is_file()).min() {
            copy_within(new, old, file)?;
        }
    }
    copy(old, new)
}

fn copy_within(new: &Path, folder: &Path, file: &Path) -> io::Result<()> {
    for entry in fs::read_dir(new)? {
        let path = entry?.path();
        if path.is_dir() {
            copy_within(&path, folder, file)?;
        }
        let like = if path.is_dir() { folder } else { file };
        let [own, due] = [path.metadata()?, like.metadata()?].map(|it| (it.mode(), it.gid()));
        if own != due {
            copy(like, &path)?;
        }
    }
    Ok(())
}

/// Copies the owner, group, access list and mode.
fn copy(old: &Path, new: &Path) -> io::Result<()> {
    let Some(due) = if_there(old.metadata())? else { return Ok(()) };
    let file = File::open(new)?;
    // Only root may give a file away, and others may choose only among their own groups.
    fchown(&file, None, Some(due.gid())).ok();
    fchown(&file, Some(due.uid()), None).ok();
    match (access_list(old)?, access_list(new)?) {
        (Some(list), _) => fsetxattr(&file, ACCESS_LIST, &list, XattrFlags::empty())?,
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
    file.sync_all()
}

fn access_list(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let mut list = vec![0; LIST_BYTES];
    match getxattr(path, ACCESS_LIST, &mut list[..]) {
        Ok(len) => Ok(Some(list[..len].to_vec())),
        Err(Errno::NODATA | Errno::NOTSUP) => Ok(None),
        Err(cause) => Err(cause.into()),
    }
}
