//! The indexes by which HDF5 finds a dataset's chunks.
//!
//! HDF5 1.10 keeps most of them as fixed or extensible arrays. Every block of those ends with a
//! checksum, of which the library checks only the header's. The layouts are in appendix C of the
//! HDF5 file format specification.

use std::collections::HashSet;

use halocline_core::{Result, ensure, error};
use hdf5_reader::{
    Dataset, Hdf5File, StorageBuffer,
    btree_v1::{BTreeV1Key, collect_btree_v1_leaves_storage},
    checksum::jenkins_lookup3,
    chunk_index::collect_v2_chunk_entries_storage,
    extensible_array::collect_extensible_array_chunk_entries_storage,
    fixed_array::collect_fixed_array_chunk_entries_storage,
    io::Cursor,
    messages::{
        HdfMessage,
        layout::{ChunkIndexing, DataLayout},
    },
};

use super::damaged;

/// A block's signature, version and kind.
const PREFIX_BYTES: u64 = 6;
const CHECKSUM_BYTES: u64 = 4;

/// How a dataset is stored.
pub fn layout(hdf5: &Hdf5File, cells: &Dataset) -> Result<DataLayout> {
    let header = hdf5.get_or_parse_header(cells.address()).map_err(damaged)?;
    let found = header.messages.iter().find_map(|message| match message {
        HdfMessage::DataLayout(message) => Some(message.layout.clone()),
        _ => None,
    });
    found.ok_or_else(|| damaged("a dataset has no layout"))
}

/// The shape of a chunk, and the corner of each that is stored.
pub type StoredChunks = (Vec<u64>, HashSet<Vec<u64>>);

/// The chunks that a dataset has stored, unless it has room for all its cells.
pub fn stored(hdf5: &Hdf5File, cells: &Dataset) -> Result<Option<StoredChunks>> {
    let (file, shape) = (hdf5.storage(), cells.shape());
    let (offset, length) = (hdf5.superblock().offset_size, hdf5.superblock().length_size);
    let (at, dims, indexing) = match layout(hdf5, cells)? {
        DataLayout::Contiguous { address, .. } | DataLayout::Chunked { address, .. }
            if Cursor::is_undefined_offset(address, offset) =>
        {
            return Ok(Some((shape.iter().map(|&side| side.max(1)).collect(), HashSet::new())));
        }
        DataLayout::Chunked { address, dims, chunk_indexing, .. } => {
            (address, dims, chunk_indexing)
        }
        _ => return Ok(None),
    };
    // The layout ends with the size of a cell.
    let rank = shape.len();
    let dims: Vec<_> = dims.into_iter().take(rank).collect();
    let sides = dims.iter().map(|&side| side.into()).collect();
    let entries = match indexing {
        None => {
            let axes = Some(rank as u32);
            let leaves =
                collect_btree_v1_leaves_storage(file, at, offset, length, axes, &dims, None);
            let corners = leaves.map_err(damaged)?.into_iter().filter_map(|(key, _)| match key {
                BTreeV1Key::RawData { offsets, .. } => Some(offsets.get(..rank)?.to_vec()),
                BTreeV1Key::Group { .. } => None,
            });
            return Ok(Some((sides, corners.collect())));
        }
        Some(ChunkIndexing::SingleChunk { .. } | ChunkIndexing::Implicit) => return Ok(None),
        Some(ChunkIndexing::BTreeV2) => {
            collect_v2_chunk_entries_storage(file, at, offset, length, rank as u32, &dims, None)
        }
        Some(ChunkIndexing::FixedArray { .. }) => {
            collect_fixed_array_chunk_entries_storage(file, at, offset, length, shape, &dims, None)
        }
        Some(ChunkIndexing::ExtensibleArray { .. }) => {
            let most = cells.max_dims();
            collect_extensible_array_chunk_entries_storage(
                file, at, offset, length, shape, most, &dims, None,
            )
        }
    };
    Ok(Some((sides, entries.map_err(damaged)?.into_iter().map(|it| it.offsets).collect())))
}

/// Refuses a dataset if a block of its index does not match its checksum.
pub fn check(hdf5: &Hdf5File, cells: &Dataset) -> Result<()> {
    let DataLayout::Chunked { address, chunk_indexing, .. } = layout(hdf5, cells)? else {
        return Ok(());
    };
    let superblock = hdf5.superblock();
    let (address_bytes, length_bytes) =
        (superblock.offset_size.into(), superblock.length_size.into());
    let blocks = Blocks { hdf5, address_bytes, length_bytes };
    match chunk_indexing {
        _ if Cursor::is_undefined_offset(address, superblock.offset_size) => Ok(()),
        Some(ChunkIndexing::FixedArray { .. }) => blocks.check_fixed(address),
        Some(ChunkIndexing::ExtensibleArray { .. }) => blocks.check_extensible(address),
        _ => Ok(()),
    }
}

struct Blocks<'a> {
    hdf5: &'a Hdf5File,
    address_bytes: u64,
    length_bytes: u64,
}

/// The sizes that an extensible array's header gives.
struct Extensible {
    entry_bytes: u64,
    /// The start of every block below the index block, which says where in the array it lies.
    prefix_bytes: u64,
    /// The entries of a page. A longer data block has a checksum for each page.
    page: u64,
}

impl Blocks<'_> {
    /// Reads `len` bytes that are followed by their checksum.
    fn read(&self, address: u64, len: u64) -> Result<StorageBuffer> {
        let whole = len.saturating_add(CHECKSUM_BYTES) as usize;
        let block = self.hdf5.storage().read_range(address, whole).map_err(damaged)?;
        let is_sound = (block.as_ref().split_last_chunk())
            .is_some_and(|(bytes, due)| jenkins_lookup3(bytes) == u32::from_le_bytes(*due));
        ensure!(
            is_sound,
            Corrupt,
            "it is damaged: the index of its chunks does not match its checksum, at byte {address}"
        );
        Ok(block)
    }

    /// The addresses that lie side by side in `bytes`. One that leads nowhere is None.
    fn addresses(&self, bytes: &[u8]) -> Vec<Option<u64>> {
        let address = |it: &[u8]| it.iter().any(|&byte| byte != u8::MAX).then(|| number(it));
        let bytes = &bytes[..bytes.len() - CHECKSUM_BYTES as usize];
        bytes.chunks_exact(self.address_bytes as usize).map(address).collect()
    }

    fn check_fixed(&self, address: u64) -> Result<()> {
        let count_end = PREFIX_BYTES + 2 + self.length_bytes;
        let header = self.read(address, count_end + self.address_bytes)?;
        let (fields, rest) = header.as_ref().split_at(count_end as usize);
        let [Some(block)] = self.addresses(rest)[..] else { return Ok(()) };
        let (entry_bytes, page, count) =
            (fields[6].into(), power(fields[7])?, number(&fields[8..]));
        let start = PREFIX_BYTES + self.address_bytes;
        if count <= page {
            return self.read(block, start + count.saturating_mul(entry_bytes)).map(drop);
        }
        let len = start + count.div_ceil(page).div_ceil(8);
        let prefix = self.read(block, len)?;
        let is_used = |index| bit(&prefix.as_ref()[start as usize..], index);
        self.check_pages(block + len + CHECKSUM_BYTES, (count, page, entry_bytes), is_used)
    }

    fn check_pages(
        &self,
        first: u64,
        (count, page, entry_bytes): (u64, u64, u64),
        is_used: impl Fn(u64) -> bool,
    ) -> Result<()> {
        for index in (0..count.div_ceil(page)).filter(|&index| is_used(index)) {
            let start = index.saturating_mul(page * entry_bytes + CHECKSUM_BYTES);
            self.read(first.saturating_add(start), page.min(count - index * page) * entry_bytes)?;
        }
        Ok(())
    }

    fn check_extensible(&self, address: u64) -> Result<()> {
        let counts_end = PREFIX_BYTES + 6 + 6 * self.length_bytes;
        let header = self.read(address, counts_end + self.address_bytes)?;
        let (fields, rest) = header.as_ref().split_at(counts_end as usize);
        let [Some(index)] = self.addresses(rest)[..] else { return Ok(()) };
        let [entry_bytes, bits, own_entries, least_entries, least_blocks] =
            [6, 7, 8, 9, 10].map(|at| u64::from(fields[at]));
        let start = PREFIX_BYTES + self.address_bytes;
        let sizes = Extensible {
            entry_bytes,
            prefix_bytes: start + bits.div_ceil(8),
            page: power(fields[11])?,
        };
        let shape = || {
            let levels = (1 + bits).checked_sub(least_entries.checked_ilog2()?.into())?;
            let direct = 2 * u64::from(least_blocks.checked_ilog2()?);
            Some((levels, direct)).filter(|_| direct <= levels && bits <= 48)
        };
        let (levels, direct) = shape().ok_or_else(impossible)?;
        // The index block leads to the data blocks of the first levels, and to a list for each other.
        let (start, pointers) =
            (start + own_entries * entry_bytes, 2 * (least_blocks - 1) + levels - direct);
        let index = self.read(index, start + pointers * self.address_bytes)?;
        let mut pointers = self.addresses(&index.as_ref()[start as usize..]).into_iter();
        for level in 0..levels {
            let (blocks, entries) = (1 << (level / 2), least_entries << level.div_ceil(2));
            if level < direct {
                for block in pointers.by_ref().take(blocks as usize).flatten() {
                    self.check_data_block(block, entries, &sizes, |_| false)?;
                }
            } else if let Some(list) = pointers.next().flatten() {
                self.check_level(list, (blocks, entries), &sizes)?;
            }
        }
        Ok(())
    }

    /// Checks the list of a level's data blocks, and each of those.
    fn check_level(
        &self,
        list: u64,
        (blocks, entries): (u64, u64),
        sizes: &Extensible,
    ) -> Result<()> {
        let pages = if entries > sizes.page { entries / sizes.page } else { 0 };
        let start = sizes.prefix_bytes + blocks * pages.div_ceil(8);
        let list = self.read(list, start + blocks * self.address_bytes)?;
        let used = &list.as_ref()[sizes.prefix_bytes as usize..];
        for (index, block) in (0..).zip(self.addresses(&list.as_ref()[start as usize..])) {
            let Some(block) = block else { continue };
            self.check_data_block(block, entries, sizes, |page| bit(used, index * pages + page))?;
        }
        Ok(())
    }

    fn check_data_block(
        &self,
        block: u64,
        entries: u64,
        &Extensible { entry_bytes, prefix_bytes, page }: &Extensible,
        is_used: impl Fn(u64) -> bool,
    ) -> Result<()> {
        if entries <= page {
            return self.read(block, prefix_bytes + entries * entry_bytes).map(drop);
        }
        self.read(block, prefix_bytes)?;
        let first = block + prefix_bytes + CHECKSUM_BYTES;
        self.check_pages(first, (entries, page, entry_bytes), is_used)
    }
}

fn impossible() -> halocline_core::Error {
    error!(Corrupt, "it is damaged: the index of its chunks has impossible sizes")
}

fn power(bits: u8) -> Result<u64> {
    1u32.checked_shl(bits.into()).map(u64::from).ok_or_else(impossible)
}

/// A little-endian number of up to eight bytes.
fn number(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte))
}

/// One of a row of bits, which are counted from the highest of each byte.
fn bit(bits: &[u8], index: u64) -> bool {
    bits[index as usize / 8] & (0x80 >> (index % 8)) != 0
}
