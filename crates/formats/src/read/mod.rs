//! One variable of a NetCDF file or a Zarr store, read as xarray reads it.

mod codecs;
mod dataset;
mod hdf5;
mod netcdf;
mod roles;
mod shelf;
mod store;
mod stored;
mod zarr;
mod zarr_metadata;

use std::{
    fmt::Display,
    path::{Path, PathBuf},
};

use halocline_core::{
    Coord, CoordValues, Error, Labels, Region, Result, Schema, ensure, error, limits,
};

use self::{
    dataset::{Content, Dataset, Variable},
    store::Store,
    stored::Stored,
};
use crate::{
    cf::{self, Decoder},
    grid,
};

/// An open variable. Many threads may read it at a time.
pub struct Source {
    /// Its decoded type, and its stored chunks if it has any.
    pub schema: Schema,
    /// Its coordinates and attributes, decoded.
    pub labels: Labels,
    path: PathBuf,
    decoder: Decoder,
    stored: Stored,
}

impl Source {
    /// Opens `variable`, or else the only data variable.
    pub fn open(path: &Path, variable: Option<&str>) -> Result<Self> {
        let open = || {
            let (dataset, implied) = match Store::open(path)? {
                Some((store, inner)) => (zarr::open(store)?, inner),
                None => (netcdf::open(path)?, String::new()),
            };
            let variable = roles::choose(&dataset, &implied, variable)?;
            let mut source = Self::new(path, &dataset, variable).map_err(about(variable))?;
            let mut room = limits::LABEL_BYTES as u64;
            for coord in roles::coordinates(&dataset, variable)? {
                source
                    .labels
                    .coords
                    .push(read_coord(&dataset, coord, &mut room).map_err(about(coord))?);
            }
            Ok(source)
        };
        open().map_err(unreadable(path))
    }

    fn new(path: &Path, dataset: &Dataset, variable: &Variable) -> Result<Self> {
        let decoder = variable.decoder()?;
        let (dims, shape, dtype) = (variable.dims.clone(), &variable.shape, decoder.dtype);
        let mut schema = Schema::new(dims, dtype, shape, vec![1; shape.len()])?;
        let stored = dataset.file.numbers(variable, decoder.declared)?;
        schema.chunks = match stored.chunks() {
            Some(chunks) => grid::clip(chunks, shape),
            None => grid::default_chunks(shape, dtype),
        };
        let labels = Labels { attrs: cf::strip_encoding(&variable.attrs), coords: Vec::new() };
        Ok(Self { schema, labels, path: path.to_owned(), decoder, stored })
    }

    /// The decoded cells of a region, little-endian and in C order.
    pub fn read(&self, region: &Region) -> Result<Vec<u8>> {
        let read = || {
            let whole = &self.schema.region;
            let inside = whole.contains(region) && region.cells() > 0;
            ensure!(inside, Invalid, "{:?} is not a region of {:?}", region.0, whole.0);
            Ok(self.decoder.decode(self.stored.read(region)?))
        };
        read().map_err(unreadable(&self.path))
    }
}

/// Reads a coordinate, if it fits in the `room` that is left for labels.
fn read_coord(dataset: &Dataset, coord: &Variable, room: &mut u64) -> Result<Coord> {
    let decoder = (coord.content != Content::Text).then(|| coord.decoder()).transpose()?;
    let bytes = grid::bytes(&coord.shape, decoder.as_ref().map_or(1, |d| d.dtype.size()));
    *room = room.checked_sub(bytes).ok_or_else(|| {
        error!(Invalid, "coordinates are past the limit of {} MiB", limits::LABEL_BYTES >> 20)
    })?;
    let values = match decoder {
        None => CoordValues::Text(dataset.file.text(coord)?),
        Some(decoder) => {
            let stored = dataset.file.numbers(coord, decoder.declared)?;
            let cells = stored.read(&Region::of_shape(&coord.shape))?;
            // As floats, times in nanoseconds would be rounded.
            if cf::is_time(&coord.attrs) && !decoder.changes(&cells) {
                CoordValues::Numbers(decoder.stored, cells.into())
            } else {
                CoordValues::Numbers(decoder.dtype, decoder.decode(cells).into())
            }
        }
    };
    let (name, attrs) = (coord.name().to_owned(), cf::strip_encoding(&coord.attrs));
    Ok(Coord { name, dims: coord.dims.clone(), values, attrs })
}

fn about(variable: &Variable) -> impl Fn(Error) -> Error {
    move |cause| match variable.path.as_str() {
        "" => cause,
        path => Error { message: format!("variable {path:?}: {cause}"), ..cause },
    }
}

fn unreadable(path: &Path) -> impl Fn(Error) -> Error {
    move |cause| Error { message: format!("cannot read {}: {cause}", path.display()), ..cause }
}

/// A library's complaint about a file's bytes.
fn damaged(cause: impl Display) -> Error {
    error!(Corrupt, "it is damaged, cut short or in a form that is not supported: {cause}")
}
