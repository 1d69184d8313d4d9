//! Tiles in memory, and where stored ones come from.

use std::task::{Context, Poll};

use halocline_core::{DType, Packing, Region, Result, copy_cells};

/// Bytes that are aligned for vectors and for direct I/O.
pub type Buffer = halocline_kernels::Aligned<4096>;

/// A box of cells in memory.
#[derive(Default)]
pub struct Tile {
    /// Where the cells are on the grid.
    pub region: Region,
    /// The cells, in C order.
    pub cells: Buffer,
    /// Packings that the cells may fit. The encoder tries these first.
    pub packings: Vec<Packing>,
}

/// The stored tiles of one brick.
pub trait TileSource: Send {
    /// Reads `part`, which lies in the tile at `position`, and sets the length of `cells` to fit it.
    ///
    /// It is `Pending` if the tile is not at hand. The same tile is then asked for until it is.
    fn read(&mut self, position: &[u64], part: &Region, cells: &mut Buffer) -> Poll<Result<()>>;

    /// Waits for the tile of a read that was `Pending`, if there was one.
    fn poll_ready(&mut self, _context: &mut Context) -> Poll<Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// The most bytes that it holds of tiles that are on their way.
    fn memory_bytes(&self) -> u64 {
        0
    }

    /// Announces the order in which tiles will be read, so that a disk or a peer can keep ahead of the pass.
    fn read_ahead(&mut self, _positions: &mut dyn Iterator<Item = Vec<u64>>) {}

    /// Asks for the first tiles that were announced, before any is read. It needs the async runtime.
    fn begin(&mut self) {}

    /// The packings in which the tile that was last read is stored.
    fn packings(&self) -> Vec<Packing> {
        Vec::new()
    }
}

impl Tile {
    /// Reuses this tile's memory for another region. Its cells are then arbitrary.
    pub(crate) fn reset(&mut self, region: Region, dtype: DType) {
        self.cells.reset(region.cells() as usize * dtype.size());
        self.packings.clear();
        self.region = region;
    }

    /// A copy of the cells within `bounds`, made in one of the `spare` tiles. None if all of this
    /// tile is within them, so that it can be used as it is.
    pub(crate) fn crop(
        &self,
        bounds: &Region,
        dtype: DType,
        spare: &mut Vec<Self>,
    ) -> Option<Self> {
        let part = self.region.intersect(bounds).expect("only tiles that are needed are made");
        if part == self.region {
            return None;
        }
        let mut copy = spare.pop().unwrap_or_default();
        copy.reset(part, dtype);
        copy_cells((&self.region, &self.cells), (&copy.region, &mut copy.cells), dtype.size());
        copy.packings.extend(&self.packings);
        Some(copy)
    }
}

/// A copy of `part` of the `cells` that fill `region`. The region may have no axes.
pub fn cut(region: &Region, cells: &[u8], part: &Region, dtype: DType) -> Buffer {
    let mut copy = Buffer::new(part.cells() as usize * dtype.size());
    match part.rank() {
        0 => copy.copy_from_slice(cells),
        _ => copy_cells((region, cells), (part, &mut copy), dtype.size()),
    }
    copy
}
