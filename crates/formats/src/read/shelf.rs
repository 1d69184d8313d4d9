//! Decompressed blocks that later reads will want, kept in a temporary file.
//!
//! Files often hold one map a chunk, and an import reads long, narrow bricks: every brick wants a
//! little of a thousand chunks. That is too much for memory. A block stays here, cut into tiles,
//! until each of its cells has been read. If the file is full or fails, reads only get slower.

use std::{
    collections::HashMap,
    fs::File,
    os::unix::fs::FileExt,
    sync::{Arc, OnceLock},
};

use halocline_core::{Region, copy_cells};
use parking_lot::Mutex;

use crate::grid;

const FILE_BYTES: u64 = 8 << 30;
const TILE_BYTES: u64 = 32 << 10;

/// The blocks of one variable that are partly read.
pub struct Shelf {
    size: usize,
    tile: Vec<u64>,
    slot_bytes: u64,
    file: OnceLock<Option<File>>,
    /// Writers of one file would otherwise spin on the kernel's lock.
    writing: Mutex<()>,
    slots: Mutex<Slots>,
    places: Mutex<HashMap<Region, Arc<Mutex<Place>>>>,
}

/// Offsets in the file.
#[derive(Default)]
struct Slots {
    free: Vec<u64>,
    end: u64,
}

/// The state of one block.
pub struct Place {
    unread: u64,
    slot: Option<u64>,
}

impl Shelf {
    /// A shelf for blocks of up to this shape, with cells of `size` bytes.
    pub fn new(block: &[u64], size: usize) -> Self {
        Self {
            size,
            tile: grid::join(&vec![1; block.len()], block, size, TILE_BYTES),
            slot_bytes: grid::bytes(block, size),
            file: OnceLock::new(),
            writing: Mutex::default(),
            slots: Mutex::default(),
            places: Mutex::default(),
        }
    }

    /// A block's state. Whoever locks it has the block to themselves.
    pub fn place(&self, block: &Region) -> Arc<Mutex<Place>> {
        let new = || Arc::new(Mutex::new(Place { unread: block.cells(), slot: None }));
        Arc::clone(self.places.lock().entry(block.clone()).or_insert_with(new))
    }

    /// Keeps a block's cells, if there is room and they are still wanted.
    pub fn keep(&self, place: &mut Place, block: &Region, cells: &[u8]) {
        let file = self.file.get_or_init(|| tempfile::tempfile().ok());
        let Some(file) = file.as_ref().filter(|_| place.unread > 0) else { return };
        let Some(slot) = self.take_slot() else { return };
        let mut tiled = vec![0; cells.len()];
        for (offset, tile) in self.tiles(block, block) {
            copy_cells((block, cells), (&tile, &mut tiled[offset as usize..]), self.size);
        }
        let _turn = self.writing.lock();
        // A slot that cannot be written is not offered again.
        place.slot = file.write_all_at(&tiled, slot).ok().map(|()| slot);
    }

    /// Copies the cells that a block shares with a region. False if the block is not here.
    pub fn copy(
        &self,
        place: &Place,
        block: &Region,
        (region, cells): (&Region, &mut [u8]),
    ) -> bool {
        let (Some(slot), Some(Some(file))) = (place.slot, self.file.get()) else { return false };
        let Some(part) = block.intersect(region) else { return true };
        let mut buffer = vec![0; TILE_BYTES as usize];
        self.tiles(block, &part).all(|(offset, tile)| {
            let buffer = &mut buffer[..tile.cells() as usize * self.size];
            let read = file.read_exact_at(buffer, slot + offset);
            read.map(|()| copy_cells((&tile, buffer), (region, cells), self.size)).is_ok()
        })
    }

    /// Counts cells as read, and forgets the block after its last.
    pub fn served(&self, place: &mut Place, block: &Region, cells: u64) {
        let was_wanted = place.unread > 0;
        place.unread = place.unread.saturating_sub(cells);
        if was_wanted && place.unread == 0 {
            self.slots.lock().free.extend(place.slot.take());
            self.places.lock().remove(block);
        }
    }

    fn take_slot(&self) -> Option<u64> {
        let mut slots = self.slots.lock();
        slots.free.pop().or_else(|| {
            let slot = slots.end;
            slots.end = Some(slot + self.slot_bytes).filter(|&end| end <= FILE_BYTES)?;
            Some(slot)
        })
    }

    /// The tiles of a block that `part` touches, each with its offset in the slot.
    fn tiles<'a>(
        &'a self,
        block: &Region,
        part: &Region,
    ) -> impl Iterator<Item = (u64, Region)> + 'a {
        let (start, own) = (block.start(), Region::of_shape(&block.shape()));
        grid::touched(&part.minus(&start), &self.tile).points().map(move |index| {
            let (tile, rank) = (grid::cells(&index, &self.tile, &own), own.rank());
            // Tiles lie in C order with no gaps: count the cells of those before, axis by axis.
            let before = |axis: usize| {
                tile.cells_over(0..axis) * tile.0[axis].start * own.cells_over(axis + 1..rank)
            };
            ((0..rank).map(before).sum::<u64>() * self.size as u64, tile.plus(&start))
        })
    }
}
