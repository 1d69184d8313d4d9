//! Reading ahead around the page cache.
//!
//! Data that cannot stay in the cache gains nothing from passing through it. It would cost a page
//! allocation and an eviction for every 4 KiB, and push out what small jobs need.

use std::{
    collections::VecDeque,
    fs, io,
    ops::Range,
    os::unix::fs::FileExt,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use parking_lot::Mutex;

use super::workers::Threads;
use crate::{Buffer, DIRECT_ALIGN, File, Priority, Stat};

/// The most blocks that may be prefetched and not yet read. Past this, the oldest is dropped.
const BLOCKS: usize = 64;

/// Some bytes of the file, which another thread is reading.
struct Block {
    range: Range<u64>,
    /// None if the read failed.
    bytes: OnceLock<Option<Bytes>>,
}

pub(super) struct Stream {
    /// An ordinary handle, for all but reading.
    cached: fs::File,
    direct: Arc<fs::File>,
    workers: Arc<Threads>,
    disk: usize,
    priority: Priority,
    /// The prefetched blocks, each with the number of its bytes that the reader has yet to take.
    blocks: Mutex<VecDeque<(Arc<Block>, u64)>>,
}

impl Stream {
    pub fn new(
        cached: fs::File,
        direct: fs::File,
        workers: Arc<Threads>,
        disk: usize,
        priority: Priority,
    ) -> Self {
        Self { cached, direct: Arc::new(direct), workers, disk, priority, blocks: Mutex::default() }
    }

    fn take(&self, wanted: Range<u64>) -> Option<Arc<Block>> {
        let mut blocks = self.blocks.lock();
        let holds = |range: &Range<u64>| range.start <= wanted.start && wanted.end <= range.end;
        let at = blocks.iter().position(|(block, _)| holds(&block.range))?;
        let (block, unread) = &mut blocks[at];
        *unread = unread.saturating_sub(wanted.end - wanted.start);
        if *unread > 0 { Some(block.clone()) } else { blocks.remove(at).map(|(block, _)| block) }
    }
}

fn read_aligned(file: &fs::File, range: &Range<u64>) -> io::Result<Bytes> {
    let skip = (range.start % DIRECT_ALIGN as u64) as usize;
    let needed = skip + (range.end - range.start) as usize;
    let mut memory = Buffer::take(needed.next_multiple_of(DIRECT_ALIGN));
    if FileExt::read_at(file, &mut memory, range.start - skip as u64)? < needed {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(memory.freeze().slice(skip..needed))
}

impl File for Stream {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let wanted = offset..offset + buffer.len() as u64;
        if let Some(block) = self.take(wanted.clone())
            && let Some(bytes) =
                block.bytes.get().unwrap_or_else(|| self.workers.lend_core(|| block.bytes.wait()))
        {
            let start = (offset - block.range.start) as usize;
            buffer.copy_from_slice(&bytes[start..][..buffer.len()]);
            return Ok(());
        }
        // This also repeats a prefetch that has failed. The cache could hide a bad sector.
        buffer.copy_from_slice(&self.read_range(wanted)?);
        Ok(())
    }

    fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        read_aligned(&self.direct, &range)
    }

    fn is_direct(&self) -> bool {
        true
    }

    fn prefetch(&self, range: Range<u64>) {
        let unread = range.end - range.start;
        let block = Arc::new(Block { range, bytes: OnceLock::new() });
        let mut blocks = self.blocks.lock();
        if blocks.len() == BLOCKS {
            blocks.pop_front();
        }
        blocks.push_back((block.clone(), unread));
        let file = self.direct.clone();
        let read = Box::new(move || {
            block.bytes.get_or_init(|| read_aligned(&file, &block.range).ok());
        });
        self.workers.read_ahead(self.disk, self.priority, read);
    }

    fn stat(&self) -> io::Result<Stat> {
        self.cached.stat()
    }

    fn set_modified(&self, time_ms: u64) -> io::Result<()> {
        File::set_modified(&self.cached, time_ms)
    }

    fn sync_all(&self) -> io::Result<()> {
        self.cached.sync_all()
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.cached.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.cached.sync()
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.cached.resize(size)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two files stand for what the page cache has of one, and what the disk has.
    #[test]
    fn a_stream_never_reads_from_the_page_cache() {
        let dir = tempfile::tempdir().unwrap();
        let [cached, direct] =
            [("cached", "sound, and longer"), ("direct", "wrong")].map(|(name, bytes)| {
                fs::write(dir.path().join(name), bytes).unwrap();
                fs::File::open(dir.path().join(name)).unwrap()
            });
        let workers = Arc::new(Threads::new(1, 1));
        workers.keep_windows_at(dir.path()).unwrap();
        let (stream, mut found) =
            (Stream::new(cached, direct, workers, 0, Priority::Large), [0; 5]);
        stream.read_at(&mut found, 0).unwrap();
        assert_eq!(&found, b"wrong");
        stream.prefetch(5..10);
        assert_eq!(stream.read_at(&mut found, 5).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }
}
