//! Reading and compressing an upload's parts, a slab at a time. No part's plain cells are ever held.

use std::sync::Arc;

use bytes::Bytes;
use futures::{executor::ThreadPool, future::try_join_all, task::SpawnExt};
use halocline_core::{Packing, Region, Result};
use halocline_formats::Source;
use halocline_protocol::Tiler;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::blocking;
use crate::{cores, model::Part};

/// The tiles that are held at once. A part counts as if it will not compress, until it has.
const TILES_BYTES: usize = 256 << 20;
/// Each keeps about 15 MiB of the allocator's pages, and more would only wait for memory's bandwidth.
const THREADS: usize = 24;
/// The least that is worth another thread.
const THREAD_BYTES: u64 = 1 << 20;

/// Where an upload's cells come from. Many threads, which may block, read it at a time.
pub trait Cells: Send + Sync + 'static {
    /// The cells of a region, little-endian and in C order.
    fn read(&self, region: &Region) -> Result<Vec<u8>>;

    /// The packings of the files that a region's cells come from.
    fn packings(&self, _: &Region) -> Vec<Packing> {
        Vec::new()
    }

    /// The shape of the least that is worth reading.
    fn grain(&self, rank: usize) -> Vec<u64> {
        vec![1; rank]
    }
}

impl<F: Fn(&Region) -> Result<Vec<u8>> + Send + Sync + 'static> Cells for F {
    fn read(&self, region: &Region) -> Result<Vec<u8>> {
        self(region)
    }
}

impl Cells for Source {
    fn read(&self, region: &Region) -> Result<Vec<u8>> {
        self.read(region)
    }

    fn packings(&self, region: &Region) -> Vec<Packing> {
        self.series().packings(region)
    }

    fn grain(&self, _: usize) -> Vec<u64> {
        self.series().grain.clone()
    }
}

/// Makes the tiles of one upload.
pub(super) struct Encoder {
    source: Arc<dyn Cells>,
    tiler: Arc<Tiler>,
    memory: Semaphore,
    /// The runtime's own would grow in number, and the memory with them.
    threads: ThreadPool,
}

impl Encoder {
    pub fn new(source: Arc<dyn Cells>, tiler: Tiler, parts: &[Part]) -> Result<Self> {
        let bytes: u64 = parts.iter().map(|part| tiler.bytes(&Region::from(&part.ranges))).sum();
        let count = ((bytes / THREAD_BYTES) as usize).clamp(1, cores().min(THREADS));
        let threads = ThreadPool::builder().pool_size(count).name_prefix("encode").create()?;
        Ok(Self { source, tiler: Arc::new(tiler), memory: Semaphore::new(TILES_BYTES), threads })
    }

    /// A part's tiles, and the room that they take.
    pub async fn tiles(&self, part: &Region) -> Result<(Bytes, SemaphorePermit<'_>)> {
        let most = self.tiler.bytes(part) as usize;
        let mut room = self.memory.acquire_many(most as u32).await.expect("it is never closed");
        let encode = |slab: Region| {
            let (source, tiler, part) = (self.source.clone(), self.tiler.clone(), part.clone());
            let encode = async move {
                tiler.encode(&part, &slab, (&slab, &source.read(&slab)?), &source.packings(&slab))
            };
            self.threads.spawn_with_handle(encode).expect("the pool takes any task")
        };
        let slabs = self.tiler.slabs(part, &self.source.grain(part.rank()));
        let tiles = try_join_all(slabs.into_iter().map(encode)).await?;
        let tiles = blocking(move || tiles.concat()).await;
        drop(room.split(most.saturating_sub(tiles.len())));
        Ok((tiles.into(), room))
    }
}
