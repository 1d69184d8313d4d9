//! Reading around the page cache.
//!
//! Data that cannot stay in the cache gains nothing from passing through it. It would cost a page
//! allocation and an eviction for every 4 KiB, and push out what small jobs need.

use std::{fs, io, ops::Range, os::unix::fs::FileExt};

use bytes::Bytes;

use crate::{Buffer, DIRECT_ALIGN, File, Stat};

/// A file that is open for direct I/O, of which any bytes may be read.
pub(super) struct Uncached(pub fs::File);

impl File for Uncached {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        buffer.copy_from_slice(&self.read_range(offset..offset + buffer.len() as u64)?);
        Ok(())
    }

    fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        let skip = (range.start % DIRECT_ALIGN as u64) as usize;
        let needed = skip + (range.end - range.start) as usize;
        let mut memory = Buffer::take(needed.next_multiple_of(DIRECT_ALIGN));
        if FileExt::read_at(&self.0, &mut memory, range.start - skip as u64)? < needed {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(memory.freeze().slice(skip..needed))
    }

    fn is_direct(&self) -> bool {
        true
    }

    fn stat(&self) -> io::Result<Stat> {
        self.0.stat()
    }

    fn set_modified(&self, time_ms: u64) -> io::Result<()> {
        File::set_modified(&self.0, time_ms)
    }

    fn sync_all(&self) -> io::Result<()> {
        self.0.sync_all()
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.0.resize(size)
    }
}
