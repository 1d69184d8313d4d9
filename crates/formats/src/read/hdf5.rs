//! The parts of NetCDF-4 that `netcdf-reader` does not cover, taken from the HDF5 beneath it.

use std::{array, io};

use bytemuck::Pod;
use bytes::Bytes;
use halocline_core::{DType, Result};
use hdf5_reader::{
    Datatype, FilterRegistry, H5Type, Hdf5File, SliceInfo, SliceInfoElem,
    error::Error,
    filters::{FILTER_SHUFFLE, shuffle},
};
use netcdf_reader::{NcOpenOptions, nc4::attributes::is_internal_attribute};

use super::{
    codecs::{self, Decompress},
    damaged,
    dataset::{Content, Variable},
    stored::{Fetch, Stored, bytes_of},
};
use crate::{cf, numbers::with_type};

/// Every compressor that NetCDF-4 offers, and no cache: [`Stored`] has its own.
pub fn options() -> NcOpenOptions {
    NcOpenOptions {
        chunk_cache_bytes: 0,
        max_chunk_bytes: codecs::DECODED_BYTES,
        filter_registry: Some(filters()),
        ..NcOpenOptions::default()
    }
}

/// Opens a variable's cells.
pub fn numbers(hdf5: &Hdf5File, variable: &Variable, dtype: DType) -> Result<Stored> {
    // A variable may be shorter than an unlimited dimension that others have grown.
    let cells = hdf5.dataset(&variable.path).and_then(|d| d.with_padded_shape(&variable.shape));
    let cells = cells.map_err(damaged)?;
    let chunks = cells.chunks().map(|sides| sides.into_iter().map(u64::from).collect());
    let fetch: Fetch = Box::new(move |region| {
        let slices =
            region.0.iter().map(|r| SliceInfoElem::Slice { start: r.start, end: r.end, step: 1 });
        let slice = SliceInfo { selections: slices.collect() };
        with_type!(dtype, T => read::<T>(&cells, &slice).map_err(damaged))
    });
    Stored::new(&variable.shape, dtype.size(), chunks, fetch)
}

fn read<T: H5Type + Pod>(cells: &hdf5_reader::Dataset, slice: &SliceInfo) -> Result<Bytes, Error> {
    let cells: Vec<T> = match cells.dtype() {
        Datatype::Enum { .. } => cells.read_slice(slice)?.into_iter().map(|Member(x)| x).collect(),
        _ => cells.read_slice(slice)?.into_raw_vec_and_offset().0,
    };
    Ok(bytes_of(cells))
}

/// A cell of an enum, which xarray reads as its number.
#[derive(Clone)]
struct Member<T>(T);

impl<T: H5Type> H5Type for Member<T> {
    fn hdf5_type() -> Datatype {
        T::hdf5_type()
    }

    fn from_bytes(bytes: &[u8], dtype: &Datatype) -> Result<Self, Error> {
        let base = if let Datatype::Enum { base, .. } = dtype { base } else { dtype };
        T::from_bytes(bytes, base).map(Self)
    }

    fn element_size(_: &Datatype) -> usize {
        size_of::<T>()
    }
}

/// Restores text that is not UTF-8. No other attribute may be left out if the values depend on it.
pub fn restore_attributes(hdf5: &Hdf5File, variable: &mut Variable) -> Result<()> {
    for attribute in hdf5.dataset(&variable.path).map_err(damaged)?.attributes() {
        let name = attribute.name;
        if variable.attrs.contains_key(&name) || is_internal_attribute(&name) {
            continue;
        }
        if matches!(attribute.datatype, Datatype::String { .. }) {
            let text = String::from_utf8_lossy(&attribute.raw_data);
            variable.attrs.insert(name, text.trim_end_matches('\0').into());
        } else if cf::PACKING.contains(&name.as_str())
            && matches!(variable.content, Content::Numbers(_))
        {
            variable.content = Content::Other(format!("{:?} of {name}", attribute.datatype));
        }
    }
    Ok(())
}

/// The library's filters, and these by their registered numbers.
fn filters() -> FilterRegistry {
    let added: [(u16, Decompress); 3] =
        [(307, codecs::bzip2), (32001, codecs::blosc), (32015, codecs::zstd)];
    let mut registry = FilterRegistry::new();
    for (id, decompress) in added {
        let failed = |cause: io::Error| Error::DecompressionError(cause.to_string());
        registry.register(id, Box::new(move |_, bytes, _| decompress(bytes).map_err(failed)));
    }
    registry.register(FILTER_SHUFFLE, Box::new(|_, bytes, size| Ok(unshuffle(bytes, size))));
    registry
}

/// Gathers each cell's bytes from their planes. With the size known, this loop is vectorised.
fn unshuffle(bytes: &[u8], size: usize) -> Vec<u8> {
    fn of_size<const SIZE: usize>(bytes: &[u8]) -> Vec<u8> {
        let count = bytes.len() / SIZE;
        let planes: [_; SIZE] = array::from_fn(|plane| &bytes[plane * count..][..count]);
        let cells: Vec<_> = (0..count).map(|cell| planes.map(|plane| plane[cell])).collect();
        cells.into_flattened()
    }
    match size {
        2 if bytes.len().is_multiple_of(2) => of_size::<2>(bytes),
        4 if bytes.len().is_multiple_of(4) => of_size::<4>(bytes),
        8 if bytes.len().is_multiple_of(8) => of_size::<8>(bytes),
        _ => shuffle::unshuffle(bytes, size),
    }
}
