//! Noticing that a folder is a copy, as one that was put back from a backup is.
//!
//! The folder has a file that holds the time at which that very file was made, which no copy can
//! keep. A disk's snapshot does keep it, so there the operator must leave a [`Notice`].

use std::{
    fs::{self, File, Metadata},
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::Path,
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result, ensure};
use halocline_catalog::Notice;

const FILE: &str = "origin";

/// Tells the catalog if this node's folder is a copy. The caller has locked it.
pub(super) fn check(dir: &Path) -> Result<()> {
    if !is_copy(dir) {
        renew(dir);
        return Ok(());
    }
    check_not_mixed(dir)?;
    leave(dir, Notice::Copied)?;
    stamp(dir)
}

/// Refuses a copy that was unpacked over a node's later files.
pub(crate) fn check_not_mixed(dir: &Path) -> Result<()> {
    // A move may copy the files twice, the second time in place. The catalog itself checks that a
    // sealed folder's log ends with the seal.
    let is_moved = is_sealed(dir);
    for name in ["catalog/log", "catalog/snapshot"] {
        ensure!(
            is_moved
                || has_copied_date(&dir.join(FILE)) != Some(true)
                || has_copied_date(&dir.join(name)) != Some(false),
            "a backup has been unpacked over {}, and {name} is not from it; remove the folder, \
             and put the backup in its place",
            dir.display()
        );
    }
    Ok(())
}

/// Whether a folder has been copied since it was last stamped.
pub(crate) fn is_copy(dir: &Path) -> bool {
    let path = dir.join(FILE);
    let found = fs::read(&path).ok().zip(fs::metadata(&path).ok());
    found.is_some_and(|(text, file)| text != birth(&file).as_bytes())
}

/// Whether the node in this folder will wait for a leader or an operator before it takes part.
pub(crate) fn is_put_back(dir: &Path) -> bool {
    let has = |notice: Notice| dir.join(notice.file()).exists();
    has(Notice::Restored) || has(Notice::Copied) || is_copy(dir)
}

/// Whether the node in this folder waits for `halocline resume`.
pub(crate) fn is_sealed(dir: &Path) -> bool {
    !dir.join(Notice::Restored.file()).exists()
        && halocline_catalog::is_sealed(|path| fs::read(dir.join(path)))
}

fn leave(dir: &Path, notice: Notice) -> Result<()> {
    let path = dir.join(notice.file());
    // An operator's own may belong to root.
    let made = if path.exists() { Ok(()) } else { File::create(&path).map(drop) };
    let written = made.and_then(|()| File::open(dir)?.sync_all());
    written.with_context(|| format!("cannot write {}", path.display()))
}

/// Stamps an original afresh. A new stamp differs from any backup's, so a restore that skips equal
/// files replaces it too. If the disk is full, the old one will do.
pub(crate) fn renew(dir: &Path) {
    write_stamp(dir).ok();
}

/// Makes a copy count as the original. Whatever made it need not have synced its files.
pub(crate) fn stamp(dir: &Path) -> Result<()> {
    let synced = File::open(dir).and_then(|folder| Ok(rustix::fs::syncfs(folder)?));
    synced.with_context(|| format!("cannot sync the files in {}", dir.display()))?;
    write_stamp(dir)
}

fn write_stamp(dir: &Path) -> Result<()> {
    let write = || -> io::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        let birth = birth(&file.as_file().metadata()?);
        file.write_all(birth.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(dir.join(FILE))?;
        File::open(dir)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", dir.join(FILE).display()))
}

/// When a file was made, or its number on a file system that does not record that.
fn birth(file: &Metadata) -> String {
    let made = file.created().ok().and_then(|made| made.duration_since(UNIX_EPOCH).ok());
    let nanoseconds = made.map(|made| made.as_nanos()).filter(|&made| made > 0);
    format!("{}\n", nanoseconds.unwrap_or(file.ino().into()))
}

/// Whether a file was last changed before it was made, as one that `tar` has unpacked seems to be.
fn has_copied_date(path: &Path) -> Option<bool> {
    let file = fs::metadata(path).ok()?;
    let (made, changed) = (file.created().ok()?, file.modified().ok()?);
    // Times in whole seconds cannot order two events of one second.
    let is_coarse = made.duration_since(UNIX_EPOCH).ok()?.subsec_nanos() == 0;
    (made != changed || !is_coarse).then_some(changed < made)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_with_later_files_than_its_stamp_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let dir = dir.path();
        fs::create_dir(dir.join("catalog")).unwrap();
        let later = std::time::SystemTime::now() + std::time::Duration::from_secs(9);
        File::create(dir.join("catalog/log")).unwrap().set_modified(later).unwrap();
        File::create(dir.join(FILE)).unwrap().set_modified(UNIX_EPOCH).unwrap();
        assert!(check(dir).unwrap_err().to_string().contains("unpacked over"));
    }
}
