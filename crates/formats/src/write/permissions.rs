//! Keeping a replaced export as private as it was.

use std::{
    fs::{File, Permissions},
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

/// Gives `new` the owner, group, access list and mode of `old`, if that exists.
pub fn keep_permissions(old: &Path, new: &Path) -> io::Result<()> {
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
