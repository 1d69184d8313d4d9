//! Finding and locking the folders that a node is given.

use std::{
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
};

use halocline_core::{Result, ensure, error};

use super::{disk::Locked, workers::Threads};
use crate::{
    Disk,
    disks::{Given, label::Survey},
    named::NamedDisk,
};

const ABSENT: &str = "it does not exist";

/// Locks the folders, and makes those that are new. It makes nothing if they are not one node's, and
/// nothing where a disk should have been mounted.
pub(super) fn lock(dirs: &[PathBuf], workers: &Arc<Threads>) -> Result<Vec<Given>> {
    check_apart(dirs)?;
    let open = |number: usize| -> Result<Result<Arc<dyn Disk>, String>> {
        match Locked::new(&dirs[number]) {
            Ok(folder) => {
                let disk = Arc::new(folder.disk(workers.clone(), number));
                Ok(Ok(Arc::new(NamedDisk(disk, workers.meter.at(number)))))
            }
            Err(cause) if cause.kind() == io::ErrorKind::WouldBlock => Err(error!(
                Conflict,
                "another node is using the data folder {}; stop it, or choose another folder",
                dirs[number].display()
            )),
            Err(cause) => Ok(Err(cause.to_string())),
        }
    };
    let mut given = Vec::new();
    for (number, dir) in dirs.iter().enumerate() {
        let disk = if dir.exists() { open(number)? } else { Err(ABSENT.into()) };
        let (name, mount) = mount_of(dir);
        given.push(Given { name, mount, disk });
    }
    if Survey::of(&mut given)?.is_blank() {
        check_mounted(&given)?;
    }
    for (number, it) in given.iter_mut().enumerate() {
        if it.disk.as_ref().is_err_and(|fault| fault == ABSENT) {
            it.disk = open(number)?;
        }
    }
    Ok(given)
}

/// If none of a node's disks is mounted, its folders are missing from
/// different places on one file system, which no new node's are if it has one on each disk.
fn check_mounted(given: &[Given]) -> Result<()> {
    let absent = given.iter().filter(|it| it.disk.as_ref().is_err_and(|fault| fault == ABSENT));
    for one in absent.clone() {
        for other in absent.clone().filter(|other| other.mount == one.mount) {
            let (first, second) = (&one.name, &other.name);
            ensure!(
                Path::new(first).parent() == Path::new(second).parent(),
                Invalid,
                "{first} and {second} do not exist, and would both be on the file system at {}; \
                 mount this node's disks, or make the folders if a new node is to use them there",
                one.mount
            );
        }
    }
    Ok(())
}

/// A folder's full name, and the place where its file system is mounted.
pub fn mount_of(dir: &Path) -> (String, String) {
    let whole = std::path::absolute(dir).unwrap_or_else(|_| dir.into());
    let name = PathBuf::from_iter(whole.components());
    (name.display().to_string(), mount_point(dir).display().to_string())
}

/// A path without links, as far as it exists.
fn resolved(dir: &Path) -> PathBuf {
    let whole = std::path::absolute(dir).unwrap_or_else(|_| dir.into());
    let resolve = |it: &Path| Some(it.canonicalize().ok()?.join(whole.strip_prefix(it).ok()?));
    whole.ancestors().find_map(resolve).unwrap_or_else(|| whole.clone()).components().collect()
}

/// The top of the file system that a folder is on, or would be made on.
fn mount_point(dir: &Path) -> PathBuf {
    let whole = resolved(dir);
    let found = whole.ancestors().filter_map(|it| Some((it, it.metadata().ok()?.dev())));
    let found = Vec::from_iter(found);
    let same = found.iter().take_while(|(_, device)| *device == found[0].1);
    same.last().map(|(top, _)| top.into()).unwrap_or_default()
}

fn check_apart(dirs: &[PathBuf]) -> Result<()> {
    let whole = Vec::from_iter(dirs.iter().map(|dir| resolved(dir)));
    for (later, one) in whole.iter().enumerate() {
        for (earlier, other) in whole[..later].iter().enumerate() {
            ensure!(
                !one.starts_with(other) && !other.starts_with(one),
                Invalid,
                "{} and {} are the same folder, or one is inside the other; give --dir once for \
                 each disk",
                dirs[earlier].display(),
                dirs[later].display()
            );
        }
    }
    Ok(())
}

/// Makes each call on a thread of its own, so that syncing many disks takes as long as one.
pub(super) fn together(calls: &[&(dyn Fn() -> io::Result<()> + Sync)]) -> Vec<io::Result<()>> {
    let Some((first, rest)) = calls.split_first() else { return Vec::new() };
    thread::scope(|scope| {
        let start = |call| (call, thread::Builder::new().spawn_scoped(scope, call));
        let started = Vec::from_iter(rest.iter().map(start));
        let ended = started.into_iter().map(|(call, thread)| match thread {
            Ok(thread) => thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
            Err(_) => call(),
        });
        [first()].into_iter().chain(ended).collect()
    })
}
