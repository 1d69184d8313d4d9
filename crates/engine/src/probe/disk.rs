//! One node's tests of its own disk.

use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use halocline_core::{Digest, Result, ShardId, ensure};
use halocline_platform::{Access, DIRECT_ALIGN, File};
use halocline_store::Buffer;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Probe, Timing};

/// The size of one read or write, and how many of each are under way at once.
pub const BLOCK_BYTES: u64 = 4 << 20;
const STREAMS: u64 = 4;
pub const ALIGN: u64 = DIRECT_ALIGN as u64;

/// Part of a stored file.
#[derive(Clone)]
struct Block {
    path: Arc<str>,
    offset: u64,
    len: u64,
}

/// Drops the shards' files from the page cache.
pub async fn evict(probe: &Probe, shards: Vec<ShardId>) -> Result<Timing> {
    let (start, disk) = (Instant::now(), probe.platform.disk.clone());
    let evicting = probe.store.blocking(move |store| {
        let mut bytes = 0;
        for path in store.files(&shards)? {
            let file = disk.open(&path, Access::Read)?;
            file.evict()?;
            bytes += file.size()?;
        }
        Ok(bytes)
    });
    Ok(Timing { bytes: evicting.await?, time: start.elapsed() })
}

/// Reads the shards' files while writing and syncing scratch files, all past the page cache.
pub async fn read_and_write(
    probe: &Probe,
    shards: Vec<ShardId>,
    read_bytes: u64,
    write_bytes: u64,
) -> Result<Timing> {
    let blocks = Mutex::new(blocks(probe, shards, read_bytes).await?.into_iter());
    let scratch = scratch_files(probe, write_bytes, STREAMS).await?;
    let (pattern, each) =
        (Arc::new(noise(BLOCK_BYTES)), (write_bytes / STREAMS).next_multiple_of(ALIGN));

    let start = Instant::now();
    let reads = try_join_all((0..STREAMS).map(|_| read(probe, &blocks)));
    let writes = try_join_all(scratch.iter().map(|file| write(probe, file, &pattern, each)));
    let done = try_join(reads, writes).await;
    let time = start.elapsed();

    // Closing the files frees their space. The sync waits for that, so it cannot slow the next test.
    let disk = probe.platform.disk.clone();
    let freeing = probe.store.blocking(move |_| {
        drop(scratch);
        Ok(disk.sync_dir("")?)
    });
    freeing.await?;
    let (read, _) = done?;
    Ok(Timing { bytes: read.iter().sum::<u64>() + each * STREAMS, time })
}

/// Blocks of the shards' files that add up to `bytes`. They repeat if the files are too small.
async fn blocks(probe: &Probe, shards: Vec<ShardId>, bytes: u64) -> Result<Vec<Block>> {
    let disk = probe.platform.disk.clone();
    let listing = probe.store.blocking(move |store| {
        let mut blocks = Vec::new();
        for path in store.files(&shards)? {
            let size = disk.open(&path, Access::Read)?.size()? / ALIGN * ALIGN;
            let path = Arc::<str>::from(path);
            for offset in (0..size).step_by(BLOCK_BYTES as usize) {
                let len = BLOCK_BYTES.min(size - offset);
                blocks.push(Block { path: path.clone(), offset, len });
            }
        }
        Ok(blocks)
    });
    let (mut chosen, mut left) = (Vec::new(), bytes.next_multiple_of(ALIGN));
    for block in listing.await?.iter().cycle() {
        if left == 0 {
            break;
        }
        let len = block.len.min(left);
        chosen.push(Block { len, ..block.clone() });
        left -= len;
    }
    Ok(chosen)
}

/// Open files that have no name, so that they vanish however the test ends. They are made under
/// so many `names`, and those that had the same name are on the same disk.
pub async fn scratch_files(probe: &Probe, bytes: u64, names: u64) -> Result<Vec<Arc<dyn File>>> {
    let (platform, node) = (probe.platform.clone(), probe.catalog.me().addr.clone());
    let creating = probe.store.blocking(move |_| {
        let free = platform.disk.space()?.free;
        ensure!(
            bytes <= free / 10 * 9,
            Full,
            "node {node} has {} MiB free, which is too little to test writing {} MiB",
            free >> 20,
            bytes >> 20
        );
        let test = platform.host.random();
        let create = |stream| {
            let path = format!("probe-{test:016x}-{}", stream % names);
            let file = platform.disk.open(&path, Access::Direct)?;
            platform.disk.remove_file(&path)?;
            Ok(file)
        };
        (0..STREAMS).map(create).collect()
    });
    creating.await
}

/// A block that a disk can neither compress nor skip.
pub fn noise(bytes: u64) -> Buffer {
    let mut block = Buffer::new(bytes as usize);
    for (position, bytes) in block.chunks_exact_mut(size_of::<Digest>()).enumerate() {
        bytes.copy_from_slice(&Digest::of(&position.to_le_bytes()).0);
    }
    block
}

/// Takes blocks and reads them until none is left. Returns the bytes that it read.
async fn read(probe: &Probe, blocks: &Mutex<std::vec::IntoIter<Block>>) -> Result<u64> {
    let (mut buffer, mut bytes) = (Buffer::default(), 0);
    let next = || blocks.lock().next();
    while let Some(Block { path, offset, len }) = next() {
        let disk = probe.platform.disk.clone();
        let reading = probe.store.blocking(move |_| {
            disk.open(&path, Access::DirectRead)?.read_at(buffer.reset(len as usize), offset)?;
            Ok(buffer)
        });
        buffer = reading.await?;
        bytes += len;
    }
    Ok(bytes)
}

/// Fills a file with `bytes` of the pattern, and syncs it.
async fn write(
    probe: &Probe,
    file: &Arc<dyn File>,
    pattern: &Arc<Buffer>,
    bytes: u64,
) -> Result<()> {
    for offset in (0..bytes).step_by(BLOCK_BYTES as usize) {
        let (file, pattern) = (file.clone(), pattern.clone());
        let len = BLOCK_BYTES.min(bytes - offset) as usize;
        probe.store.blocking(move |_| Ok(file.write_at(&pattern[..len], offset)?)).await?;
    }
    let file = file.clone();
    probe.store.blocking(move |_| Ok(file.sync()?)).await
}
