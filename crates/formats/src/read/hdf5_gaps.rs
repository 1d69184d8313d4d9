//! The chunks that an HDF5 dataset does not store, found from its index.

use std::collections::HashSet;

use halocline_core::{Region, Result};
use hdf5_reader::{
    Dataset, Hdf5File,
    btree_v1::{BTreeV1Key, BTreeV1Node},
    error::Error,
    io::Cursor,
    messages::layout::DataLayout,
};

use super::{chunk_index, damaged, finished::Gaps};
use crate::grid;

/// The gaps of a dataset whose variable has cells, and this `shape`.
pub fn find(hdf5: &Hdf5File, cells: &Dataset, shape: &[u64], reads: u64) -> Result<Gaps> {
    let is_short = cells.shape()[0] < shape[0];
    let (sides, corners, is_all) = match chunk_index::layout(hdf5, cells)? {
        DataLayout::Chunked { address, dims, chunk_indexing: None, .. }
            if !Cursor::is_undefined_offset(address, hdf5.superblock().offset_size) =>
        {
            let (corners, is_all) =
                last_corners(hdf5, address, shape.len(), reads).map_err(damaged)?;
            (dims.into_iter().take(shape.len()).map(u64::from).collect(), corners, is_all)
        }
        _ => match chunk_index::stored(hdf5, cells)? {
            Some((sides, corners)) => (sides, corners, true),
            None => return Ok(Gaps { lacks_end: is_short, ..Gaps::default() }),
        },
    };
    let counts = grid::touched(&Region::of_shape(shape), &sides).shape();
    // Each stored chunk's place among all of them, in C order.
    let place = |corner: &Vec<u64>| {
        corner.iter().zip(&sides).zip(&counts).try_fold(0u64, |place, ((cell, side), &count)| {
            let index = Some(cell / side).filter(|&index| index < count)?;
            place.checked_mul(count)?.checked_add(index)
        })
    };
    let places: Vec<u64> = corners.iter().filter_map(place).collect();
    let (all, in_a_step) = (grid::bytes(&counts, 1), grid::bytes(&counts[1..], 1));
    let first_seen = if is_all { 0 } else { places.iter().copied().min().unwrap_or(all) };
    Ok(Gaps {
        absent_chunks: (all - first_seen).saturating_sub(places.len() as u64),
        lacks_end: is_short || places.iter().all(|&place| place < all - in_a_step),
        trace: None,
    })
}

/// The corners of the chunks in a B-tree's last few `leaves`, and whether those are all. The tree
/// keeps them in C order. The library can only read the whole of it.
fn last_corners(
    hdf5: &Hdf5File,
    root: u64,
    rank: usize,
    mut leaves: u64,
) -> Result<(HashSet<Vec<u64>>, bool), Error> {
    let (mut corners, mut unseen, mut seen) = (HashSet::new(), vec![root], HashSet::new());
    while let Some(address) = unseen.pop_if(|_| leaves > 0) {
        if !seen.insert(address) {
            return Err(Error::InvalidData("the index of its chunks has a loop".into()));
        }
        let BTreeV1Node { level, keys, children, .. } = node(hdf5, address, rank)?;
        if level > 0 {
            unseen.extend(children);
            continue;
        }
        leaves -= 1;
        corners.extend(keys.into_iter().take(children.len()).filter_map(|key| match key {
            BTreeV1Key::RawData { offsets, .. } => Some(offsets),
            BTreeV1Key::Group { .. } => None,
        }));
    }
    Ok((corners, unseen.is_empty()))
}

/// One node, as section III.A.1 of the HDF5 file format specification lays it out.
fn node(hdf5: &Hdf5File, address: u64, rank: usize) -> Result<BTreeV1Node, Error> {
    let (file, sizes) = (hdf5.storage(), hdf5.superblock());
    let count = file.read_range(address.saturating_add(6), 2)?;
    let entries = usize::from(Cursor::new(count.as_ref()).read_u16_le()?);
    let (key_bytes, address_bytes) = (8 * (rank + 2), usize::from(sizes.offset_size));
    let len = 8 + (entries + 1) * key_bytes + (entries + 2) * address_bytes;
    let bytes = file.read_range(address, len)?;
    let cursor = &mut Cursor::new(bytes.as_ref());
    BTreeV1Node::parse(cursor, sizes.offset_size, sizes.length_size, Some(rank as u32))
}
