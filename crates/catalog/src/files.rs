//! The catalog's files. Each starts with a format version, and is only ever replaced as a whole.
//!
//! Every function here blocks, so it must be called on an I/O worker.

use std::{io, sync::Arc};

use bytes::Bytes;
use halocline_core::{Digest, Result, ensure, error};
use halocline_platform::{Access, Disk, File};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    FORMAT,
    codec::{decode, encode},
};

pub(crate) const FOLDER: &str = halocline_platform::CATALOG_FOLDER;

const MAGIC: &[u8; 12] = b"halocline/ct";

pub(crate) fn header(format: u32) -> Vec<u8> {
    [MAGIC.as_slice(), &format.to_le_bytes()].concat()
}

pub(crate) fn path(name: &str) -> String {
    format!("{FOLDER}/{name}")
}

pub(crate) fn damaged(name: &str) -> halocline_core::Error {
    let advice = match name {
        "identity" => "once `halocline status` is healthy without this node, empty its folder",
        _ => "keep this node's folder, since the file is fetched again once there is a leader",
    };
    error!(Corrupt, "{} is damaged; {advice}", path(name))
}

pub(crate) fn exists(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    Ok(disk.list(FOLDER)?.iter().any(|found| found == name))
}

pub(crate) fn open(disk: &dyn Disk, name: &str) -> io::Result<Arc<dyn File>> {
    disk.open(&path(name), Access::Write)
}

/// What follows a file's header, if the file exists.
pub(crate) fn read(disk: &dyn Disk, name: &str) -> Result<Option<Vec<u8>>> {
    if !exists(disk, name)? {
        return Ok(None);
    }
    let file = disk.open(&path(name), Access::Read)?;
    let mut bytes = vec![0; file.size()? as usize];
    // A bad sector is damage like any other.
    file.read_at(&mut bytes, 0).map_err(|cause| damaged(name).caused_by(cause))?;
    strip_header(name, bytes).map(Some)
}

pub(crate) fn strip_header(name: &str, mut bytes: Vec<u8>) -> Result<Vec<u8>> {
    let format = bytes.strip_prefix(MAGIC).and_then(<[u8]>::first_chunk);
    let format = u32::from_le_bytes(*format.ok_or_else(|| damaged(name))?);
    ensure!(
        (1..=FORMAT).contains(&format),
        Corrupt,
        "{} has format {format}, and this release reads formats up to {FORMAT}; \
         run the release that wrote it",
        path(name)
    );
    bytes.drain(..header(format).len());
    Ok(bytes)
}

/// Writes and syncs a file under a temporary name, which [`publish`] then changes.
pub(crate) fn draft(disk: &dyn Disk, name: &str, parts: &[&[u8]]) -> io::Result<Arc<dyn File>> {
    let draft = format!("{name}.new");
    let write = || {
        let (file, mut offset) = (open(disk, &draft)?, 0);
        file.resize(0)?;
        for part in parts {
            file.write_at(part, offset)?;
            offset += part.len() as u64;
        }
        file.sync()?;
        Ok(file)
    };
    // A partly written draft would hold space that a full disk needs. If it cannot be removed, the
    // next draft overwrites it.
    write().inspect_err(|_| drop(disk.remove_file(&path(&draft))))
}

pub(crate) fn publish(disk: &dyn Disk, name: &str) -> io::Result<()> {
    disk.rename(&path(&format!("{name}.new")), &path(name))?;
    disk.sync_dir(FOLDER)
}

pub(crate) fn remove(disk: &dyn Disk, name: &str) -> io::Result<()> {
    if exists(disk, name)? {
        disk.remove_file(&path(name))?;
        disk.sync_dir(FOLDER)?;
    }
    Ok(())
}

/// Keeps a file under another name, replacing any that an earlier recovery kept.
pub(crate) fn set_aside(disk: &dyn Disk, name: &str) -> io::Result<()> {
    if exists(disk, name)? {
        disk.rename(&path(name), &path(&format!("{name}.before-recovery")))?;
        disk.sync_dir(FOLDER)?;
    }
    Ok(())
}

/// Durably replaces a file with one checksummed record.
pub(crate) fn save(
    disk: &dyn Disk,
    name: &str,
    format: u32,
    record: &impl Serialize,
) -> io::Result<()> {
    let body = encode(record);
    draft(disk, name, &[&header(format), &Digest::of(&body).0, &body])?;
    publish(disk, name)
}

pub(crate) fn load<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> Result<Option<T>> {
    load_bytes(disk, name)?.map(|body| decode(&body)).transpose()
}

/// What follows a file's header and hash, if the file exists.
pub(crate) fn load_bytes(disk: &dyn Disk, name: &str) -> Result<Option<Bytes>> {
    read(disk, name)?.map(|bytes| strip_hash(name, &bytes.into())).transpose()
}

/// The record in a whole file that [`save`] wrote.
pub(crate) fn parse<T: DeserializeOwned>(name: &str, file: Vec<u8>) -> Result<T> {
    decode(&checked_body(name, &file)?)
}

/// What follows the header and the hash of a whole file.
pub(crate) fn checked_body(name: &str, file: &[u8]) -> Result<Bytes> {
    strip_hash(name, &strip_header(name, file.to_vec())?.into())
}

fn strip_hash(name: &str, bytes: &Bytes) -> Result<Bytes> {
    match bytes.split_first_chunk() {
        Some((hash, body)) if Digest(*hash) == Digest::of(body) => Ok(bytes.slice_ref(body)),
        _ => Err(damaged(name)),
    }
}
