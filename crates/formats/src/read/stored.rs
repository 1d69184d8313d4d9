//! Reads regions of stored cells in small steps, decompressing each stored chunk about once.

use std::{panic::resume_unwind, thread};

use bytemuck::Pod;
use bytes::Bytes;
use halocline_core::{DType, Region, Result, copy_cells, ensure};

use super::shelf::{Packings, Shelf};
use crate::grid;

/// The largest stored chunk. Each reading thread may hold one, decompressed.
pub const CHUNK_BYTES: u64 = 1 << 30;
/// Small chunks are fetched together, in blocks of up to this size.
const BLOCK_BYTES: u64 = 1 << 20;
/// Reading a whole row of this size costs no more than the system call for a piece of it.
const ROW_BYTES: u64 = 2 << 10;

/// A library's way to read a region, little-endian and in C order.
pub type Fetch = Box<dyn Fn(&Region) -> Result<Bytes> + Send + Sync>;

/// The bytes of a library's numbers, without a copy.
pub fn bytes_of<T: Pod + Send>(numbers: Vec<T>) -> Bytes {
    struct Numbers<T>(Vec<T>);

    impl<T: Pod> AsRef<[u8]> for Numbers<T> {
        fn as_ref(&self) -> &[u8] {
            bytemuck::cast_slice(&self.0)
        }
    }

    Bytes::from_owner(Numbers(numbers))
}

/// A variable's cells, before decoding.
pub struct Stored {
    whole: Region,
    size: usize,
    fetch: Fetch,
    chunked: Option<Chunked>,
    shelf: Option<Shelf>,
}

struct Chunked {
    chunks: Vec<u64>,
    /// The box of chunks that has to be read whole for any of them, if there is one.
    shard: Option<Vec<u64>>,
    blocks: Vec<u64>,
}

impl Stored {
    /// Cells of `size` bytes, stored in `chunks` or else in one piece.
    pub fn new(shape: &[u64], size: usize, chunks: Option<Vec<u64>>, fetch: Fetch) -> Result<Self> {
        if let Some(chunks) = &chunks {
            ensure!(
                chunks.len() == shape.len()
                    && (1..=CHUNK_BYTES).contains(&grid::bytes(chunks, size)),
                Invalid,
                "its chunks of {chunks:?} are empty or past the limit of {} GiB; store it in others",
                CHUNK_BYTES >> 30
            );
        }
        Ok(Self::unchecked(shape, size, chunks, fetch))
    }

    /// For chunks that have been checked. It keeps what a read decompresses and does not want.
    pub fn shelved(
        (shape, dtype): (&[u64], DType),
        chunks: Option<Vec<u64>>,
        packings: Packings,
        fetch: Fetch,
    ) -> Self {
        let stored = Self::unchecked(shape, dtype.size(), chunks, fetch);
        let block = stored.chunked.as_ref().map(|chunked| grid::clip(&chunked.blocks, shape));
        Self { shelf: block.map(|block| Shelf::new(&block, dtype, packings)), ..stored }
    }

    fn unchecked(shape: &[u64], size: usize, chunks: Option<Vec<u64>>, fetch: Fetch) -> Self {
        let chunked = chunks.map(|chunks| Chunked {
            blocks: grid::join(&chunks, shape, size, BLOCK_BYTES),
            chunks,
            shard: None,
        });
        Self { whole: Region::of_shape(shape), size, fetch, chunked, shelf: None }
    }

    /// The shape of a stored chunk.
    pub fn chunks(&self) -> Option<&[u64]> {
        self.chunked.as_ref().map(|chunked| chunked.chunks.as_slice())
    }

    /// Says that a box of this shape has to be read whole for any of its chunks.
    pub fn in_whole_shards(mut self, shard: Vec<u64>) -> Self {
        self.chunked.iter_mut().for_each(|chunked| chunked.shard = Some(shard.clone()));
        self
    }

    /// The shape of the least that can be read alone.
    pub fn unit(&self) -> Option<&[u64]> {
        self.chunked.as_ref().map(|it| it.shard.as_ref().unwrap_or(&it.chunks).as_slice())
    }

    /// The cells of a region, keeping nothing for later reads.
    pub fn read_once(&self, region: &Region) -> Result<Bytes> {
        if self.chunked.is_some() { self.fetch(region) } else { self.read(region).map(Into::into) }
    }

    /// The cells of a region.
    pub fn read(&self, region: &Region) -> Result<Vec<u8>> {
        self.read_on(1, region)
    }

    /// The cells of a region, read on up to this many threads.
    pub fn read_on(&self, threads: u64, region: &Region) -> Result<Vec<u8>> {
        if let Some(Chunked { blocks, .. }) = &self.chunked
            && grid::cells(&grid::touched(region, blocks).start(), blocks, &self.whole) == *region
        {
            return self.fetch(region).map(Into::into);
        }
        let mut cells = vec![0; grid::bytes(&region.shape(), self.size) as usize];
        match (&self.chunked, &self.shelf) {
            (Some(chunked), Some(shelf)) => {
                // The threads' blocks take no more memory than the region does.
                let threads = threads.min(region.cells() / grid::bytes(&chunked.blocks, 1));
                in_slabs(threads, chunked.blocks[0], (region, &mut cells), |slab, cells| {
                    self.read_blocks((chunked, shelf), slab, cells)
                })?;
            }
            (Some(Chunked { blocks, .. }), None) => {
                for piece in grid::pieces(region, blocks) {
                    copy_cells((&piece, &self.fetch(&piece)?), (region, &mut cells), self.size);
                }
            }
            (None, _) => self.read_rows(region, &mut cells)?,
        }
        Ok(cells)
    }

    fn read_rows(&self, region: &Region, cells: &mut [u8]) -> Result<()> {
        let rank = region.rank();
        let is_short = |axis| self.whole.cells_over(axis..rank) * self.size as u64 <= ROW_BYTES;
        let wide =
            (0..rank).map(|axis| if is_short(axis) { &self.whole } else { region }.0[axis].clone());
        let wide: Region = wide.collect();
        let slab = grid::rows(&wide.shape(), self.size, BLOCK_BYTES);
        for piece in grid::pieces(&Region::of_shape(&wide.shape()), &slab) {
            let piece = piece.plus(&wide.start());
            copy_cells((&piece, &self.fetch(&piece)?), (region, cells), self.size);
        }
        Ok(())
    }

    fn read_blocks(
        &self,
        (Chunked { chunks, blocks, .. }, shelf): (&Chunked, &Shelf),
        region: &Region,
        cells: &mut [u8],
    ) -> Result<()> {
        // Neighbouring reads want the same blocks in the same order. Each passes over those that
        // another is decompressing, so they share the work and do not queue for it.
        let mut waiting: Vec<_> = grid::touched(region, blocks).points().collect();
        for patient in [false, true] {
            for index in std::mem::take(&mut waiting) {
                let block = grid::cells(&index, blocks, &self.whole);
                let part = grid::cells(&index, blocks, region);
                let place = shelf.place(&block);
                let Some(mut held) = (if patient { Some(place.lock()) } else { place.try_lock() })
                else {
                    waiting.push(index);
                    continue;
                };
                if !shelf.copy(&held, &block, (region, cells)) {
                    let unpacked: u64 =
                        grid::touched(&part, chunks).cells() * grid::bytes(chunks, 1);
                    let keep = part != block && unpacked > part.cells() * 3 / 2;
                    let wanted = if keep { &block } else { &part };
                    let fetched = self.fetch(wanted)?;
                    copy_cells((wanted, &fetched), (region, cells), self.size);
                    if keep {
                        shelf.keep(&mut held, &block, &fetched);
                    }
                }
                shelf.served(&mut held, &block, part.cells());
            }
        }
        Ok(())
    }

    fn fetch(&self, region: &Region) -> Result<Bytes> {
        let cells = (self.fetch)(region)?;
        let (found, due) = (cells.len() as u64, grid::bytes(&region.shape(), self.size));
        ensure!(found == due, Corrupt, "it is damaged: {due} bytes of cells read as {found}");
        Ok(cells)
    }
}

/// Cuts a region at multiples of `step` on its first axis, and fills each slab on its own thread.
fn in_slabs(
    threads: u64,
    step: u64,
    (region, mut cells): (&Region, &mut [u8]),
    fill: impl Fn(&Region, &mut [u8]) -> Result<()> + Sync,
) -> Result<()> {
    if threads <= 1 {
        return fill(region, cells);
    }
    let (steps, fill) = (&region.0[0], &fill);
    let (first, row) = (steps.start / step * step, cells.len() / region.len(0) as usize);
    let length = (steps.end - first).div_ceil(threads).next_multiple_of(step);
    thread::scope(|scope| {
        let slabs = (first..steps.end).step_by(length as usize).map(|start| {
            let slab = region.with(0, start.max(steps.start)..(start + length).min(steps.end));
            let own = cells.split_off_mut(..slab.len(0) as usize * row);
            scope.spawn(move || fill(&slab, own.expect("the slabs make up the region")))
        });
        let slabs: Vec<_> = slabs.collect();
        slabs.into_iter().try_for_each(|it| it.join().unwrap_or_else(|panic| resume_unwind(panic)))
    })
}
