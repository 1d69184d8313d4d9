//! HDF5's heaps of attributes and links, shown to the library in a form that it can read.
//!
//! Past 512 KiB a heap's table of blocks gets a second level, whose blocks the library misplaces.
//! Such a heap is read here, and its header is given out with a table of one row, whose blocks lie at
//! addresses that no file has. The layouts are in section III.G of the HDF5 file format specification.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use halocline_core::limits;
use hdf5_reader::{
    Hdf5File, OpenOptions, Storage, StorageBuffer, checksum::jenkins_lookup3, error::Result,
    fractal_heap::FractalHeap, io::Cursor,
};
use parking_lot::Mutex;

use crate::files::Blob;

/// The bytes of an address or a length, unless a file's writer has chosen otherwise.
const WORD: usize = 8;
/// A block's signature and version, and the address of its heap.
const PREFIX_BYTES: usize = 5 + WORD;
/// Where a header has its flags, and where it describes its table.
const FLAGS_AT: usize = 9;
const TABLE_AT: usize = 14 + 12 * WORD;
const HAS_CHECKSUMS: u8 = 0b10;
/// The first address of what is made here.
const FAR: u64 = 1 << 62;
/// The most that is held of one file's heaps.
const HELD_BYTES: u64 = limits::LABEL_BYTES as u64;

/// Opens a file, whatever the size of its heaps.
pub fn open(file: Arc<dyn Blob>, options: OpenOptions) -> Result<Hdf5File> {
    let storage = Arc::new(Flattened { file, base: OnceLock::new(), made: Mutex::default() });
    let hdf5 = Hdf5File::from_storage_with_options(storage.clone(), options)?;
    let superblock = hdf5.superblock();
    if [superblock.offset_size, superblock.length_size] == [WORD as u8; 2] {
        storage.base.get_or_init(|| superblock.base_address);
    }
    Ok(hdf5)
}

struct Flattened {
    file: Arc<dyn Blob>,
    /// The byte from which the file counts its addresses.
    base: OnceLock<u64>,
    made: Mutex<Made>,
}

#[derive(Default)]
struct Made {
    /// What stands for each header that has been read, by its place in the file.
    headers: HashMap<u64, Option<Bytes>>,
    /// The tables and the blocks, by their addresses.
    blocks: BTreeMap<u64, Bytes>,
    bytes: u64,
}

impl Made {
    /// A block's bytes from this address on.
    fn at(&self, address: u64) -> Option<Bytes> {
        let (start, block) = self.blocks.range(..=address).next_back()?;
        Some(block.slice_ref(block.get((address - start) as usize..)?))
    }

    /// Gives a block an address.
    fn add(&mut self, block: Bytes) -> [u8; WORD] {
        let address = FAR + self.bytes;
        self.bytes += block.len() as u64;
        self.blocks.insert(address, block);
        address.to_le_bytes()
    }
}

impl Storage for Flattened {
    fn len(&self) -> u64 {
        self.file.size()
    }

    fn read_range(&self, offset: u64, len: usize) -> Result<StorageBuffer> {
        let made = || self.made.lock().at(offset.checked_sub(*self.base.get()?)?);
        let mut bytes = match (offset >= FAR).then(made).flatten() {
            Some(block) => block,
            None => self.file.read(offset, len)?,
        };
        if bytes.starts_with(b"FRHP") {
            let made = &mut *self.made.lock();
            let known = made.headers.get(&offset).cloned();
            let header = known.unwrap_or_else(|| self.flatten(offset, &bytes, made));
            made.headers.insert(offset, header.clone());
            bytes = header.unwrap_or(bytes);
        }
        StorageBuffer::from_shared_owner(Arc::new(bytes), 0, len)
    }
}

impl Flattened {
    /// The header that stands for this one. None if its heap has one level, or if it is damaged or
    /// too large, which the library then reports.
    fn flatten(&self, offset: u64, header: &[u8], made: &mut Made) -> Option<Bytes> {
        let base = *self.base.get()?;
        let heap = FractalHeap::parse(&mut Cursor::new(header), WORD as u8, WORD as u8).ok()?;
        let (rows, side) = (heap.current_rows_in_root_indirect.into(), heap.max_direct_block_size);
        let (root, address) = (heap.root_block_address, offset.checked_sub(base)?);
        let room = HELD_BYTES.checked_sub(made.bytes)?;
        let mut heap = Heap { file: &*self.file, base, address, heap, room, space: Vec::new() };
        let is_deep = heap.block_bytes(u32::checked_sub(rows, 1)?)? > side;
        if !is_deep || heap.heap.io_filters_len > 0 || !(PREFIX_BYTES as u64..room).contains(&side)
        {
            return None;
        }
        heap.gather_table(root, 0, rows)?;

        let (mut space, side) = (heap.space, side as usize);
        space.resize(space.len().next_multiple_of(side), 0);
        // No object lies across a multiple of the largest block, or within the header that is there.
        space.chunks_exact_mut(side).for_each(|block| block[..5].copy_from_slice(b"FHDB\0"));
        let (width, space) = (u16::try_from(space.len() / side).ok()?, Bytes::from(space));
        let mut table = b"FHIB".to_vec();
        table.resize(PREFIX_BYTES + usize::from(heap.heap.max_heap_size).div_ceil(8), 0);
        table.extend(space.chunks_exact(side).flat_map(|block| made.add(space.slice_ref(block))));

        let mut flat = header[..TABLE_AT].to_vec();
        flat[FLAGS_AT] &= !HAS_CHECKSUMS;
        let (side, one_row) = ((side as u64).to_le_bytes(), 1u16.to_le_bytes());
        let (bits, table) = (heap.heap.max_heap_size.to_le_bytes(), made.add(table.into()));
        flat.extend([&width.to_le_bytes()[..], &side, &side, &bits].concat());
        flat.extend([&one_row[..], &table, &one_row].concat());
        flat.extend(jenkins_lookup3(&flat).to_le_bytes());
        flat.resize(header.len(), 0);
        Some(flat.into())
    }
}

/// A heap that is being read.
struct Heap<'a> {
    file: &'a dyn Blob,
    base: u64,
    address: u64,
    heap: FractalHeap,
    /// Its blocks, each at its own offset, and the most bytes that they may take.
    space: Vec<u8>,
    room: u64,
}

impl Heap<'_> {
    fn block_bytes(&self, row: u32) -> Option<u64> {
        self.heap.starting_block_size.checked_mul(1u64.checked_shl(row.saturating_sub(1))?)
    }

    /// The bytes of a block up to the end of its offset in the heap.
    fn prefix_bytes(&self) -> usize {
        PREFIX_BYTES + usize::from(self.heap.max_heap_size).div_ceil(8)
    }

    /// A block of this heap, and of no other.
    fn read(&self, signature: &[u8; 5], address: u64, len: usize) -> Option<Bytes> {
        let block = self.file.read(address.checked_add(self.base)?, len).ok()?;
        block.strip_prefix(signature)?.starts_with(&self.address.to_le_bytes()).then_some(block)
    }

    fn gather_table(&mut self, address: u64, mut offset: u64, rows: u32) -> Option<()> {
        let width = usize::from(self.heap.table_width);
        let len = self.prefix_bytes() + rows as usize * width * WORD + size_of::<u32>();
        let block = self.read(b"FHIB\0", address, len)?;
        let (table, checksum) = block.split_last_chunk()?;
        (jenkins_lookup3(table).to_le_bytes() == *checksum).then_some(())?;
        for (index, entry) in table[self.prefix_bytes()..].as_chunks().0.iter().enumerate() {
            let bytes = self.block_bytes((index / width) as u32)?;
            let end = offset.checked_add(bytes)?;
            match u64::from_le_bytes(*entry) {
                u64::MAX => {}
                _ if offset >= self.room => return None,
                block if bytes <= self.heap.max_direct_block_size => {
                    self.gather_block(block, offset as usize, bytes as usize)?;
                }
                table => {
                    let first_row = self.heap.starting_block_size.checked_mul(width as u64)?;
                    self.gather_table(table, offset, (bytes / first_row).checked_ilog2()? + 1)?;
                }
            }
            offset = end;
        }
        Some(())
    }

    fn gather_block(&mut self, address: u64, offset: usize, len: usize) -> Option<()> {
        let mut block = Vec::from(self.read(b"FHDB\0", address, len)?);
        if self.heap.flags & HAS_CHECKSUMS != 0 {
            let field = block.get_mut(self.prefix_bytes()..)?.first_chunk_mut()?;
            let checksum = u32::from_le_bytes(std::mem::take(field));
            (jenkins_lookup3(&block) == checksum).then_some(())?;
        }
        self.space.resize(offset, 0);
        self.space.extend(block);
        Some(())
    }
}
