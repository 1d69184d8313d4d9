//! One variable of a NetCDF file or a Zarr store, read as xarray reads it.

mod chunk_index;
mod classic;
mod codecs;
mod consolidated;
mod contents;
mod coords;
mod dataset;
mod edges;
mod exported;
mod filters;
mod finished;
mod halves;
mod hdf5;
mod hdf5_gaps;
mod heaps;
mod left_out;
mod misread;
mod nczarr;
mod netcdf;
mod netcdf4;
mod numpy_times;
mod numpy_types;
mod roles;
mod scales;
mod shelf;
mod states;
mod store;
mod stored;
mod text;
mod unwritten;
mod zarr;
mod zarr_gaps;
mod zarr_metadata;

use std::{
    collections::BTreeSet,
    fmt::Display,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

pub use contents::{Contents, Listed, Wanted};
pub use finished::Waivers;
use halocline_core::{DType, Digest, Error, Labels, Packing, Region, Result, Schema, error};
pub use left_out::hash_of_kept;
use serde::{Deserialize, Serialize};
pub use stored::Stored;

use self::{
    dataset::{Dataset, Variable},
    finished::Search,
    store::Store,
    zarr::Scope,
};
use crate::{
    LaterMeanings, Meaning,
    cf::{self, Decoded, Decoder, NOT_A_TIME, Ranges, Recount, Scale},
    files::{Blob, Files, Pinned, Pins, Stamp, changed, fault},
    grid,
    integrity::records,
    numbers::cells,
};

/// Raised whenever the same file comes to give other cells, so that no earlier import is reused.
const DECODING_VERSION: u32 = 5;

/// All of a variable but its cells.
pub struct Description {
    pub address: Address,
    /// The name that the variable had where it first came from, if that is known.
    pub variable: Option<String>,
    /// Its decoded type, and its stored chunks if it has any.
    pub schema: Schema,
    pub stored_chunks: Option<Vec<u64>>,
    pub packing: Option<Packing>,
    pub labels: Labels,
    /// Whether a valid range can mask some of its cells.
    pub has_range: bool,
    /// For each coordinate, the number of its cells that a valid range masked.
    pub masked_labels: Vec<u64>,
    /// The chunks that its file was found not to store.
    pub absent_chunks: u64,
    /// A hash of the state of every file that was read for it, its coordinates' included.
    pub state: Digest,
    is_bounds: bool,
}

/// The series that a file is one of.
#[derive(Clone, Copy)]
pub struct Joined<'a> {
    /// The dimension along which its files follow one another.
    pub dim: &'a str,
    /// How many they are.
    pub files: u64,
}

/// Where a variable is, and the state of the files that hold it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Address {
    /// A file, or a store's folder.
    root: PathBuf,
    variable: String,
    pins: Arc<Pins>,
    ranges: Ranges,
    /// See [`Variable::has_rounded_attrs`]. A store may show it only in a file that is not pinned.
    has_rounded_attrs: bool,
    /// How bounds are converted, and the type that they get.
    recount: Option<(Recount, DType)>,
}

/// A variable's cells.
pub struct Opened {
    files: Arc<Pinned>,
    decoder: Decoder,
    stored: Stored,
    recount: Option<(Recount, DType)>,
}

impl Description {
    /// Describes `variable`, or else the only data variable.
    pub fn read(
        files: &Arc<dyn Files>,
        path: &Path,
        variable: Option<&str>,
        ranges: Ranges,
        joined: Option<Joined>,
        waivers: Waivers,
    ) -> Result<Self> {
        let (root, implied) = store::find(&**files, path).map_err(|cause| fault(&cause))?;
        let watched = Pinned::new(files.clone(), None);
        let read = || {
            let file = watched.open(&root).map_err(|cause| fault(&cause))?;
            file.iter().for_each(|file| file.flush());
            let dataset = dataset(&watched, &root, file.clone(), Scope::Around(&implied))?;
            let variable = roles::choose(&dataset, &implied, variable)?;
            if let Some(doubt) = variable.doubt.filter(|_| ranges != Ranges::Ignore) {
                let option = "--no-valid-range (valid_range=False in Python)";
                return Err(about(variable)(error!(Invalid, "{doubt} with {option}")));
            }
            let ranges = with_missing_times(&dataset, variable, ranges).map_err(about(variable))?;
            let decoder = dataset.decoder(variable, ranges).map_err(about(variable))?;
            let (schema, stored_chunks) =
                schema(&dataset, variable, &decoder).map_err(about(variable))?;
            let (packing, has_range) = (decoder.packing(), decoder.has_range());
            let (mut labels, mut masked_labels) = <(Labels, _)>::default();
            if !variable.shape.contains(&0) {
                (labels, masked_labels) = coords::labels(&dataset, variable, ranges, joined)?;
                left_out::note(&dataset, variable, joined.map(|it| it.dim), &mut labels)?;
            }
            let has_one_step =
                |it: &Joined| !schema.axis(it.dim).is_ok_and(|axis| schema.region.len(axis) != 1);
            if let Some(Joined { dim, .. }) = joined.filter(has_one_step) {
                cf::spread_valid_times(&mut labels.coords, dim);
            }
            let (pins, absent_chunks) =
                pin_finished(&watched, (&root, file.as_deref()), &dataset, variable, waivers)?;
            let name = match dataset.file.records(variable) {
                Some(records) => records::restore(records, &mut labels),
                None => Some(variable.name().to_owned()).filter(|name| !name.is_empty()),
            };
            note_mappings(&dataset, variable, &mut labels)?;
            let (root, pins) = (root.clone(), Arc::new(pins));
            let &Variable { ref path, has_rounded_attrs, .. } = variable;
            let is_bounds = roles::bounded(&dataset, variable).is_some();
            let address = Address {
                root,
                variable: path.clone(),
                pins,
                ranges,
                has_rounded_attrs,
                recount: None,
            };
            let state = watched.state();
            Ok(Self {
                address,
                variable: name,
                schema,
                stored_chunks,
                packing,
                labels,
                has_range,
                masked_labels,
                absent_chunks,
                state,
                is_bounds,
            })
        };
        watched.vouch(read)
    }

    /// Converts bounds of dates to the units and type of stored ones, as their coordinate will be.
    pub fn recount_bounds(&mut self, scale: &Scale, dtype: DType) {
        if self.is_bounds
            && let Some(recount) =
                Recount::onto((scale, dtype), self.schema.dtype, &mut self.labels.attrs)
        {
            halocline_core::drop_ranges(&mut self.labels.attrs);
            self.address.recount = Some((recount, dtype));
            (self.schema.dtype, self.packing) = (dtype, None);
        }
    }
}

/// Records a variable's grid mappings, which its array does not keep, for later parts to agree with.
fn note_mappings(dataset: &Dataset, variable: &Variable, labels: &mut Labels) -> Result<()> {
    let mappings = roles::mappings(dataset, variable)?.into_iter().map(|it| &it.attrs);
    let mut record = LaterMeanings::read(&labels.attrs);
    record.note_variable(Meaning::default().mapped_by(mappings), &Meaning::of_labels(None, labels));
    record.write(&mut labels.attrs);
    Ok(())
}

/// Dates and durations of int64 have to become floats only if some are missing, so it looks.
fn with_missing_times(dataset: &Dataset, variable: &Variable, ranges: Ranges) -> Result<Ranges> {
    const SLAB_BYTES: u64 = 16 << 20;
    let decoder = dataset.decoder(variable, ranges)?;
    match ranges {
        Ranges::MaskTimes if !decoder.may_lack_times => return Ok(Ranges::Mask),
        Ranges::Mask if decoder.may_lack_times && dataset.file.records(variable).is_none() => {}
        _ => return Ok(ranges),
    }
    let (stored, shape) = (dataset.file.numbers(variable, decoder.declared)?, &variable.shape);
    let sides = match stored.unit() {
        Some(unit) => grid::join(unit, shape, size_of::<i64>(), SLAB_BYTES),
        None => grid::rows(&grid::clip(shape, shape), size_of::<i64>(), SLAB_BYTES),
    };
    for slab in grid::pieces(&Region::of_shape(shape), &sides) {
        if cells::<i64>(&stored.read_once(&slab)?).any(|cell| cell == NOT_A_TIME) {
            return Ok(Ranges::MaskTimes);
        }
    }
    Ok(ranges)
}

/// The state of a finished variable's files, and the number of its absent chunks. `root` is one
/// `file`, or else a store's folder.
///
/// It fails unless a store's metadata and coordinates are still as they were read, so that they and
/// the cells are of one state of the store.
fn pin_finished(
    files: &Pinned,
    (root, file): (&Path, Option<&dyn Blob>),
    dataset: &Dataset,
    variable: &Variable,
    waivers: Waivers,
) -> Result<(Pins, u64)> {
    let (mut folders, reads) = (Vec::new(), Search::reads(files.is_remote(root)));
    let mut files_of = |array: &Variable| match file {
        Some(file) => Ok(vec![(root.to_owned(), file.stamp())]),
        None => {
            let folder = root.join(&array.path);
            folders.push(folder.clone());
            files.walk(&folder).map_err(|cause| fault(&cause))
        }
    };
    let pins = files_of(variable)?;
    let absent = finished::check_cells(dataset, variable, Search { files: &pins, reads }, waivers);
    let absent = absent.map_err(about(variable))?;
    for coord in roles::coordinates(dataset, variable)? {
        let search = Search { files: &files_of(coord)?, reads };
        finished::check_coordinate(dataset, coord, search, waivers).map_err(about(coord))?;
    }
    files.check_unchanged(&folders).map_err(|cause| fault(&cause))?;
    Ok((pins.into_iter().collect(), absent))
}

/// The variables of a file, or else those of a folder that are in `scope`.
fn dataset(
    files: &Arc<Pinned>,
    root: &Path,
    file: Option<Arc<dyn Blob>>,
    scope: Scope,
) -> Result<Dataset> {
    match file {
        None => zarr::open(Store::Folder(files.clone(), root.to_owned()), scope),
        Some(file) if file.read(0, 2).is_ok_and(|magic| magic == b"PK"[..]) => {
            zarr::open(Store::zip(file)?, scope)
        }
        Some(file) => netcdf::open(file),
    }
}

fn schema(
    dataset: &Dataset,
    variable: &Variable,
    decoder: &Decoder,
) -> Result<(Schema, Option<Vec<u64>>)> {
    let (dims, shape, dtype) = (variable.dims.clone(), &variable.shape, decoder.dtype);
    // An export may be a scalar, to which its series gives an axis. A series passes over an empty file.
    if dims.is_empty() && dataset.file.records(variable).is_some() || shape.contains(&0) {
        let (region, chunks) = (Region::of_shape(shape), vec![1; shape.len()]);
        return Ok((Schema { dims, dtype, region, chunks, dropped: 0 }, None));
    }
    let mut schema = Schema::new(dims, dtype, shape, vec![1; shape.len()])?;
    let stored = dataset.file.numbers(variable, decoder.declared)?;
    schema.chunks = match stored.chunks() {
        Some(chunks) => grid::clip(chunks, shape),
        None => grid::default_chunks(shape, dtype),
    };
    Ok((schema, stored.unit().map(<[u64]>::to_vec)))
}

impl Address {
    /// Opens the variable, unless its files have changed.
    pub fn open(&self, files: &Arc<dyn Files>) -> Result<Opened> {
        let files = Pinned::new(files.clone(), Some(self.pins.clone()));
        let open = || {
            let file = files.open(&self.root).map_err(|cause| fault(&cause))?;
            let scope = Scope::Only { path: &self.variable, is_rounded: self.has_rounded_attrs };
            let dataset = dataset(&files, &self.root, file, scope)?;
            let variable = dataset.variables.iter().find(|it| it.path == self.variable);
            let variable = variable.ok_or_else(|| fault(&changed()))?;
            let decoder = dataset.decoder(variable, self.ranges)?;
            let stored = dataset.file.numbers(variable, decoder.declared)?;
            Ok(Opened { files: files.clone(), decoder, stored, recount: self.recount.clone() })
        };
        files.vouch(open)
    }

    /// A hash that is the same for an unchanged variable with these `labels`, by whichever path or
    /// symbolic link it is named.
    pub fn mark(&self, files: &dyn Files, labels: Digest) -> Result<u64> {
        let place = files.resolve(&self.root).map_err(|cause| fault(&cause))?;
        // The nodes have a URL where a client has a path.
        let names = place.iter().skip_while(|it| *it == "file:" || *it == "/");
        let names = Vec::from_iter(names.map(|it| it.as_encoded_bytes()));
        let stamps = self.lasting_stamps(files).map_err(|cause| fault(&cause))?;
        Ok(Digest::of_value(&(names, &self.variable, stamps, labels)).number() as u64)
    }

    /// The [`Blob::lasting_stamp`] of each of the variable's files. `cp -p` can put other bytes
    /// under the same one, so a single file is also known by both its ends.
    fn lasting_stamps(&self, files: &dyn Files) -> io::Result<BTreeSet<Stamp>> {
        const END_BYTES: u64 = 1 << 16;
        if files.is_remote(&self.root) {
            return Ok(self.pins.stamps());
        }
        if let Some(only) = files.open(&self.root)? {
            let len = only.size().min(END_BYTES);
            let end = |at| only.read(at, len as usize).map(|it| Digest::of(&it).number() as u64);
            return Ok([only.lasting_stamp(), end(0)?, end(only.size() - len)?].into());
        }
        let stamp = |path: &Path| files.open(path).map(|it| it.map(|file| file.lasting_stamp()));
        let chunks = files.walk(&self.root.join(&self.variable))?;
        chunks.iter().map(|(path, _)| stamp(path)?.ok_or_else(changed)).collect()
    }

    /// A hash that differs whenever the variable's cells might.
    pub fn fingerprint(&self) -> Digest {
        let Self { root: _, variable, pins, ranges, has_rounded_attrs, recount } = self;
        let read = Digest::by_names(&(DECODING_VERSION, variable, pins, ranges, has_rounded_attrs));
        recount.as_ref().map_or(read, |recount| Digest::by_names(&(read, recount)))
    }
}

impl Opened {
    pub fn dtype(&self) -> DType {
        self.recount.as_ref().map_or(self.decoder.dtype, |it| it.1)
    }

    /// The decoded cells of a region.
    pub fn read(&self, region: &Region) -> Result<Decoded> {
        let mut decoded =
            self.decoder.decode(self.files.vouch(|| self.stored.read_once(region))?)?;
        if let Some((recount, dtype)) = &self.recount {
            decoded.cells = recount.apply_as(*dtype, &decoded.cells)?;
        }
        Ok(decoded)
    }
}

fn about(variable: &Variable) -> impl Fn(Error) -> Error {
    move |cause| match variable.path.as_str() {
        "" => cause,
        path => cause.reworded(|it| format!("variable {path:?}: {it}")),
    }
}

/// A library's complaint about a file's bytes.
fn damaged(cause: impl Display) -> Error {
    error!(Corrupt, "it is damaged, cut short or in a form that is not supported: {cause}")
}
