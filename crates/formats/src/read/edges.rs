//! Chunks at a dataset's edges that HDF5 has stored without their filters.
//!
//! A flag in the layout asks for that, and no chunk's own mask shows it. The library drops the flag
//! and would undo filters that were never applied. So those chunks are read through a second handle
//! on the file, whose filters do nothing.

use bytes::Bytes;
use halocline_core::{Region, Result, copy_cells};
use hdf5_reader::{
    Dataset, FilterRegistry, Hdf5File,
    error::Error,
    io::Cursor,
    messages::{HdfMessage, layout::DataLayout},
};

use super::{chunk_index, damaged};
use crate::grid;

/// The most blocks of one header that the library reads.
const HEADER_BLOCKS: usize = 1025;

/// A dataset's cells.
pub struct Cells {
    pub filtered: Dataset,
    /// If its edges are not filtered, where its whole chunks end, and the way to the others.
    edges: Option<(Vec<u64>, Dataset)>,
}

impl Cells {
    /// A dataset, padded to `shape`: it may be shorter than an unlimited dimension that others have
    /// grown. `reopen` gives it again with other filters.
    pub fn new(
        hdf5: &Hdf5File,
        cells: &Dataset,
        shape: &[u64],
        reopen: impl FnOnce(FilterRegistry) -> Result<Dataset>,
    ) -> Result<Self> {
        let padded = |cells: Dataset| cells.with_padded_shape(shape).map_err(damaged);
        let mut edges = None;
        if let DataLayout::Chunked { dims, chunk_indexing: Some(_), .. } =
            chunk_index::layout(hdf5, cells)?
            && has_flag(hdf5, cells.address()).map_err(damaged)?
        {
            let end = |(len, side): (&u64, u32)| len - len % u64::from(side.max(1));
            let ends = cells.shape().iter().zip(dims).map(end).collect();
            edges = Some((ends, padded(reopen(idle_filters(hdf5, cells)?)?)?));
        }
        Ok(Self { filtered: padded(cells.clone())?, edges })
    }

    pub fn has_unfiltered_edges(&self) -> bool {
        self.edges.is_some()
    }

    /// A region's cells of `size` bytes. `read` takes each part of it from the handle that suits.
    pub fn read(
        &self,
        region: &Region,
        size: usize,
        read: impl Fn(&Dataset, &Region) -> Result<Bytes>,
    ) -> Result<Bytes> {
        let Some((ends, unfiltered)) = &self.edges else { return read(&self.filtered, region) };
        let (mut inner, mut parts) = (region.clone(), Vec::new());
        for (axis, range) in region.0.iter().enumerate() {
            let edge = ends[axis].clamp(range.start, range.end);
            parts.push((unfiltered, inner.with(axis, edge..range.end)));
            inner = inner.with(axis, range.start..edge);
        }
        parts.push((&self.filtered, inner));
        let mut cells = vec![0; grid::bytes(&region.shape(), size) as usize];
        for (dataset, part) in parts.iter().filter(|(_, part)| part.cells() > 0) {
            copy_cells((part, &read(dataset, part)?), (region, &mut cells), size);
        }
        Ok(cells.into())
    }
}

fn idle_filters(hdf5: &Hdf5File, cells: &Dataset) -> Result<FilterRegistry> {
    let mut registry = FilterRegistry::new();
    for message in &hdf5.get_or_parse_header(cells.address()).map_err(damaged)?.messages {
        let HdfMessage::FilterPipeline(pipeline) = message else { continue };
        for filter in &pipeline.filters {
            registry.register(filter.id, Box::new(|_, bytes, _| Ok(bytes.to_vec())));
        }
    }
    Ok(registry)
}

/// Whether the chunked layout in an object's header has the flag. The library has already checked
/// the header, whose two versions are in section IV.A.1 of the HDF5 file format specification.
fn has_flag(hdf5: &Hdf5File, address: u64) -> Result<bool, Error> {
    const LAYOUT: u64 = 0x08;
    const CONTINUATION: u64 = 0x10;
    let (file, sizes) = (hdf5.storage(), hdf5.superblock());
    let number = |at, len| Cursor::new(file.read_range(address + at, len)?.as_ref()).read_uvar(len);
    // The bytes of a message's type, those after its length, and those at each end of a later block.
    let (mut blocks, type_bytes, skipped, margin) = if number(0, 1)? == 1 {
        (vec![(address + 16, number(8, 4)?)], 2, 4, 0)
    } else {
        let flags = number(5, 1)?;
        let (at, len) = (6 + 16 * (flags >> 5 & 1) + 4 * (flags >> 4 & 1), 1 << (flags & 3));
        let first = (address + at + len, number(at, len as usize)?);
        (vec![first], 1, 1 + 2 * (flags as usize >> 2 & 1), 4)
    };
    for _ in 0..HEADER_BLOCKS {
        let Some((start, len)) = blocks.pop() else { break };
        let block = file.read_range(start, len as usize)?;
        let mut messages = Cursor::new(block.as_ref());
        while messages.position() + (type_bytes + 2 + skipped) as u64 <= len {
            let (kind, len) = (messages.read_uvar(type_bytes)?, messages.read_u16_le()?);
            messages.skip(skipped)?;
            match (kind, messages.read_bytes(len.into())?) {
                (LAYOUT, [_version, _class, flags, ..]) => return Ok(flags & 1 != 0),
                (CONTINUATION, body) => {
                    let mut body = Cursor::new(body);
                    let start = body.read_offset(sizes.offset_size)?.saturating_add(margin);
                    let len = body.read_length(sizes.length_size)?.saturating_sub(2 * margin);
                    blocks.push((start, len));
                }
                _ => {}
            }
        }
    }
    Err(Error::InvalidData("a dataset has no layout".into()))
}
