//! The parts of NetCDF-4 that `netcdf-reader` does not cover, taken from the HDF5 beneath it.

use std::{array, cell::Cell, io};

use bytemuck::Pod;
use bytes::Bytes;
use halocline_core::{DType, Region, Result};
use hdf5_reader::{
    Attribute, Dataset, Datatype, FilterRegistry, H5Type, Hdf5File, SliceInfo, SliceInfoElem,
    error::Error,
    filters::{FILTER_DEFLATE, FILTER_SHUFFLE, deflate, shuffle},
    messages::datatype::VarLenKind,
};
use netcdf_reader::{NcOpenOptions, nc4::attributes::is_internal_attribute};
use serde_json::Value;

use super::{
    chunk_index,
    codecs::{self, Decompress},
    damaged,
    dataset::{Content, Variable},
    edges::Cells,
    halves::{Half, is_half},
    misread,
    stored::{Fetch, Stored, bytes_of},
    text,
    unwritten::Unwritten,
};
use crate::{cf, grid, numbers::with_type};

const LZF: u16 = 32000;

thread_local! {
    /// The most that a chunk of the variable being read inflates to. The library tells no filter.
    static INFLATED_BYTES: Cell<usize> = const { Cell::new(usize::MAX) };
}

/// Every compressor that NetCDF-4 and h5py offer, and no cache: [`Stored`] has its own.
pub fn options() -> NcOpenOptions {
    NcOpenOptions {
        chunk_cache_bytes: 0,
        max_chunk_bytes: codecs::DECODED_BYTES,
        filter_registry: Some(filters()),
        ..NcOpenOptions::default()
    }
}

/// Opens a variable's cells.
pub fn numbers(
    hdf5: &Hdf5File,
    (cells, padded): (&Dataset, Cells),
    variable: &Variable,
    dtype: DType,
) -> Result<Stored> {
    misread::refuse(hdf5, cells)?;
    chunk_index::check(hdf5, cells)?;
    let unwritten = Unwritten::find(hdf5, cells, variable, dtype)?;
    let chunks: Option<Vec<u64>> =
        cells.chunks().map(|sides| sides.into_iter().map(u64::from).collect());
    // An earlier filter may have added a checksum or a header, or failed to compress.
    let inflated = chunks.as_ref().map(|chunks| grid::bytes(chunks, dtype.size()) as usize);
    let inflated = inflated.map_or(usize::MAX, |bytes| bytes.saturating_add(bytes / 64 + 1024));
    let read_region = move |cells: &Dataset, region: &Region| {
        let slice = slice(region);
        if is_half(cells.dtype()) {
            let halves = cells.read_slice(&slice).map_err(damaged)?;
            return Ok(bytes_of(halves.into_iter().map(|Half(x)| x).collect()));
        }
        with_type!(dtype, T => read::<T>(cells, &slice).map_err(damaged))
    };
    let fetch: Fetch = Box::new(move |region| {
        INFLATED_BYTES.set(inflated);
        let cells = padded.read(region, dtype.size(), read_region);
        INFLATED_BYTES.set(usize::MAX);
        Ok(unwritten.fill(region, cells?))
    });
    Stored::new(&variable.shape, dtype.size(), chunks, fetch)
}

fn slice(region: &Region) -> SliceInfo {
    let slices =
        region.0.iter().map(|r| SliceInfoElem::Slice { start: r.start, end: r.end, step: 1 });
    SliceInfo { selections: slices.collect() }
}

/// All of a dataset's cells of `size` bytes, as they are stored.
pub fn raw_bytes(cells: &Cells, size: usize) -> Result<Bytes> {
    if !cells.has_unfiltered_edges() {
        return cells.filtered.read_raw_bytes().map(Into::into).map_err(damaged);
    }
    cells.read(&Region::of_shape(cells.filtered.shape()), size, |cells, part| {
        let raw = cells.read_slice(&slice(part)).map_err(damaged)?;
        Ok(raw.into_iter().flat_map(|Raw(bytes)| bytes).collect())
    })
}

/// A cell of any type.
#[derive(Clone)]
struct Raw(Vec<u8>);

impl H5Type for Raw {
    fn hdf5_type() -> Datatype {
        u8::hdf5_type()
    }

    fn from_bytes(bytes: &[u8], _: &Datatype) -> Result<Self, Error> {
        Ok(Self(bytes.to_vec()))
    }

    fn element_size(dtype: &Datatype) -> usize {
        hdf5_reader::dtype_element_size(dtype).unwrap_or(0)
    }
}

fn read<T: H5Type + Pod>(cells: &Dataset, slice: &SliceInfo) -> Result<Bytes, Error> {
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

/// Restores float16, and text that is not UTF-8. No other attribute may be left out if the values depend on it.
pub fn restore_attributes(cells: &Dataset, variable: &mut Variable) -> Result<()> {
    for attribute in cells.attributes() {
        let name = attribute.name.clone();
        if variable.attrs.contains_key(&name) || is_internal_attribute(&name) {
            continue;
        }
        if let Some(text) = lossy_text(&attribute) {
            variable.attrs.insert(name, text.into());
        } else if is_half(&attribute.datatype) {
            let halves = attribute.read_1d().map_err(damaged)?;
            let values = halves.into_iter().map(|Half(x)| float(x.into())).collect();
            variable.attrs.insert(name.clone(), one_or_many(values));
            variable.attr_types.insert(name, DType::Float32);
        } else if (cf::decides_values(&name) || is_scale(&attribute))
            && matches!(variable.content, Content::Numbers(_))
        {
            variable.content = Content::Other(format!("{:?} of {name}", attribute.datatype));
        }
    }
    Ok(())
}

/// Whether it says what a variable's numbers count.
fn is_scale(attribute: &Attribute) -> bool {
    ["units", "calendar"].contains(&&*attribute.name) && !attribute.shape.contains(&0)
}

/// An attribute's text, with a mark for each byte that is not UTF-8, as netCDF4 gives it.
/// Units get no marks.
pub fn lossy_text(attribute: &Attribute) -> Option<String> {
    // The library gives the bytes of a single string of variable length, and else references, in
    // which there are zeros.
    let decode = if attribute.name == "units" { text::units } else { String::from_utf8_lossy };
    let text = decode(&attribute.raw_data);
    match attribute.datatype {
        Datatype::String { .. } => Some(text.trim_end_matches('\0').into()),
        Datatype::VarLen { kind: VarLenKind::String, .. } if !text.contains('\0') => {
            Some(text.into())
        }
        _ => None,
    }
}

/// A float of an attribute. JSON has NaN and the infinities only as text.
pub fn float(x: f64) -> Value {
    match x {
        f64::INFINITY => "Infinity".into(),
        f64::NEG_INFINITY => "-Infinity".into(),
        _ if x.is_nan() => "NaN".into(),
        _ => x.into(),
    }
}

/// An attribute's value, which is a list only if it has several.
pub fn one_or_many(mut values: Vec<Value>) -> Value {
    if values.len() == 1 { values.remove(0) } else { values.into() }
}

/// The library's filters, and these by their registered numbers.
fn filters() -> FilterRegistry {
    let added: [(u16, Decompress); 3] =
        [(307, codecs::bzip2), (32001, codecs::blosc), (32015, codecs::zstd)];
    let mut registry = FilterRegistry::new();
    let failed = |cause: io::Error| Error::DecompressionError(cause.to_string());
    for (id, decompress) in added {
        registry.register(id, Box::new(move |_, bytes, _| decompress(bytes).map_err(failed)));
    }
    registry.register(
        LZF,
        Box::new(move |filter, bytes, _| {
            // Its third setting is a chunk's bytes, to which an earlier filter may have added some.
            let size = filter.client_data.get(2).map_or(0, |&size| size as usize + 32);
            codecs::lzf(bytes, size).map_err(failed)
        }),
    );
    // Beside a filter of ours, the library's own would reserve 1,032 times each chunk's stored size.
    registry.register(
        FILTER_DEFLATE,
        Box::new(|_, bytes, _| {
            deflate::decompress_with_limit(bytes, INFLATED_BYTES.get().min(codecs::DECODED_BYTES))
        }),
    );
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
        2 if bytes.len().is_multiple_of(2) => {
            let (low, high) = bytes.split_at(bytes.len() / 2);
            let cell = |(&low, &high)| (u16::from(high) << 8 | u16::from(low)).to_le_bytes();
            low.iter().zip(high).map(cell).collect::<Vec<_>>().into_flattened()
        }
        4 if bytes.len().is_multiple_of(4) => of_size::<4>(bytes),
        8 if bytes.len().is_multiple_of(8) => of_size::<8>(bytes),
        _ => shuffle::unshuffle(bytes, size),
    }
}
