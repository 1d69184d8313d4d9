//! Variables of which the HDF5 library would give wrong cells, and no error.
//!
//! The NetCDF library writes none of these, but h5py and HDF5 itself can.

use halocline_core::{Result, ensure};
use hdf5_reader::{
    Dataset, Datatype, Hdf5File,
    messages::layout::{ChunkIndexing, DataLayout},
};

use super::{chunk_index::layout, damaged};

/// Fails for such a variable.
pub fn refuse(hdf5: &Hdf5File, cells: &Dataset) -> Result<()> {
    ensure!(
        is_usual(cells.dtype(), &cells.raw_datatype().map_err(damaged)?),
        Invalid,
        "its numbers do not use their bits in the usual way; save them as a standard type"
    );
    ensure!(
        !is_listed_wider(hdf5, cells)?,
        Invalid,
        "it has room to grow to a fixed size, which cannot be read in HDF5 1.10's format; \
         save it with no maxshape, or with an unlimited one"
    );
    Ok(())
}

/// The library ignores a number's precision and fields, which its datatype message gives.
fn is_usual(dtype: &Datatype, message: &[u8]) -> bool {
    const VAX_ORDER: u8 = 1 << 6;
    let (flags, fields) = (message.get(1).copied().unwrap_or(0), message.get(8..).unwrap_or(&[]));
    // Each starts with its first bit and its bits. A float then has the same for its exponent and
    // its mantissa, and a bias.
    let is_float = |due: [u8; 10]| flags & VAX_ORDER == 0 && fields.starts_with(&due);
    match *dtype {
        // Unused high bits are zeros, unless a flag makes them ones.
        Datatype::FixedPoint { signed: false, .. } if flags & 0b110 == 0 => {
            fields.starts_with(&[0, 0])
        }
        Datatype::FixedPoint { size, .. } => fields.starts_with(&[0, 0, size.wrapping_mul(8), 0]),
        Datatype::FloatingPoint { size: 4, .. } => is_float([0, 0, 32, 0, 23, 8, 0, 23, 127, 0]),
        Datatype::FloatingPoint { size: 8, .. } => is_float([0, 0, 64, 0, 52, 11, 0, 52, 255, 3]),
        _ => true,
    }
}

/// A fixed list of chunks follows the grid of the largest shape. The library takes it for the grid
/// of the present one.
fn is_listed_wider(hdf5: &Hdf5File, cells: &Dataset) -> Result<bool> {
    let (Some(chunks), Some(most)) = (cells.chunks(), cells.max_dims()) else { return Ok(false) };
    let mut later_axes = chunks.iter().zip(cells.shape()).zip(most).skip(1);
    let count = |len: u64, chunk: u32| len.div_ceil(chunk.max(1).into());
    if later_axes.all(|((&chunk, &len), &most)| count(len, chunk) == count(most, chunk)) {
        return Ok(false);
    }
    let DataLayout::Chunked { chunk_indexing, .. } = layout(hdf5, cells)? else { return Ok(false) };
    Ok(matches!(chunk_indexing, Some(ChunkIndexing::FixedArray { .. } | ChunkIndexing::Implicit)))
}
