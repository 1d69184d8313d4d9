//! An append-only file of records, with room kept at its end for when the disk is full.
//!
//! A frame is a length, a hash and a record. Each hash covers the one before it, so whatever lies
//! beyond a torn write can never be taken for a record. Every call blocks.

use std::{
    io::{
        ErrorKind::{QuotaExceeded, StorageFull},
        {self},
    },
    sync::Arc,
};

use bytes::Bytes;
use halocline_core::{Digest, Result};
use halocline_platform::{Disk, File};

use crate::files;

pub(crate) const NAME: &str = "log";

/// The room kept written with zeros past the last record: some ten thousand removals or votes.
const RESERVE_BYTES: u64 = 2 << 20;
const GROWTH_BYTES: usize = 256 << 10;

pub(super) struct LogFile {
    disk: Arc<dyn Disk>,
    file: Arc<dyn File>,
    /// The format that the file's header gives.
    format: u32,
    end: u64,
    size: u64,
    last_hash: Digest,
}

impl LogFile {
    /// Opens or creates the file, and returns its records.
    pub fn open(disk: Arc<dyn Disk>, format: u32) -> Result<(Self, Vec<Bytes>)> {
        let found = files::read(&*disk, NAME)?;
        let records = found.as_deref().map(unframe).unwrap_or_default();
        // What was read may be only in the page cache, after a crash or a failed sync, so it is
        // written again: to a new file, or in place if there is no room for one.
        let (bytes, last_hash) = whole_file(format, &records);
        let file = match files::draft(&*disk, NAME, &[&bytes, &vec![0; RESERVE_BYTES as usize]]) {
            Ok(file) => files::publish(&*disk, NAME).map(|()| file)?,
            Err(cause) if found.is_none() => return Err(cause.into()),
            Err(_) => {
                let file = files::open(&*disk, NAME)?;
                file.write_at(&bytes, 0)?;
                file.sync()?;
                disk.sync_dir(files::FOLDER)?;
                file
            }
        };
        let (end, size) = (bytes.len() as u64, file.size()?);
        Ok((Self { disk, file, format, end, size, last_hash }, records))
    }

    /// Makes the header give this format, before any record in it is appended.
    pub fn set_format(&mut self, format: u32) -> io::Result<()> {
        if std::mem::replace(&mut self.format, format) == format {
            return Ok(());
        }
        self.file.write_at(&files::header(format), 0)?;
        self.file.sync()
    }

    /// Appends records with one sync. After an error the file must be opened again.
    pub fn append(&mut self, records: &[Bytes]) -> io::Result<()> {
        let mut bytes = Vec::new();
        self.last_hash = frame(records, self.last_hash, &mut bytes);
        if !bytes.is_empty() {
            self.file.write_at(&bytes, self.end)?;
            self.end += bytes.len() as u64;
            self.size = self.size.max(self.end);
        }
        let size_before = self.size;
        self.make_room(0)?;
        if bytes.is_empty() && self.size == size_before { Ok(()) } else { self.file.sync() }
    }

    /// Lengthens the file until it has room for this many bytes besides its reserve. It gives false
    /// if the disk is too full.
    pub fn make_room(&mut self, bytes: u64) -> io::Result<bool> {
        while self.size - self.end < RESERVE_BYTES + bytes {
            match self.file.write_at(&vec![0; GROWTH_BYTES], self.size) {
                Ok(()) => self.size += GROWTH_BYTES as u64,
                Err(cause) if matches!(cause.kind(), StorageFull | QuotaExceeded) => {
                    return Ok(false);
                }
                Err(cause) => return Err(cause),
            }
        }
        Ok(true)
    }

    /// Replaces the file with one of just these records, if the disk has room for it.
    pub fn compact(&mut self, records: &[Bytes]) -> io::Result<()> {
        let (bytes, last_hash) = whole_file(self.format, records);
        if let Ok(file) =
            files::draft(&*self.disk, NAME, &[&bytes, &vec![0; RESERVE_BYTES as usize]])
        {
            files::publish(&*self.disk, NAME)?;
            (self.file, self.last_hash, self.end) = (file, last_hash, bytes.len() as u64);
            self.size = self.end + RESERVE_BYTES;
        }
        Ok(())
    }

    /// Whether the reserve is being used up, because the disk would not let the file grow.
    pub fn is_low_on_space(&self) -> bool {
        self.size - self.end < RESERVE_BYTES
    }
}

fn chained(previous: Digest, record: &[u8]) -> Digest {
    Digest::of_value(&(previous, Digest::of(record)))
}

fn frame(records: &[Bytes], mut hash: Digest, to: &mut Vec<u8>) -> Digest {
    for record in records {
        hash = chained(hash, record);
        to.extend((record.len() as u64).to_le_bytes());
        to.extend(hash.0);
        to.extend_from_slice(record);
    }
    hash
}

fn whole_file(format: u32, records: &[Bytes]) -> (Vec<u8>, Digest) {
    let mut bytes = files::header(format);
    let last_hash = frame(records, Digest::default(), &mut bytes);
    (bytes, last_hash)
}

/// The records up to the first bad frame. If that frame is damaged and not merely torn, the result
/// is an older log, which a restart is designed to cope with.
pub(super) fn unframe(mut bytes: &[u8]) -> Vec<Bytes> {
    let mut previous = Digest::default();
    let next = || {
        let (length, rest) = bytes.split_first_chunk()?;
        let (hash, rest) = rest.split_first_chunk()?;
        let (record, rest) = rest.split_at_checked(u64::from_le_bytes(*length) as usize)?;
        (bytes, previous) = (rest, chained(previous, record));
        (previous == Digest(*hash)).then(|| Bytes::copy_from_slice(record))
    };
    std::iter::from_fn(next).collect()
}
