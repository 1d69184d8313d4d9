//! Finding the files of a series, and what each says of itself.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use halocline_core::{
    Coord, CoordValues, DType, Digest, Labels, Packing, Result, Schema, drop_ranges, ensure, error,
    limits,
};
use serde::{Deserialize, Serialize};

use super::{Series, agree, coords, order, room};
use crate::{
    cf::{self, Meaning, Ranges},
    files::{Files, about_file, changed, expand, fault},
    grid,
    integrity::ExportedGrid,
    numbers::{cast, cells},
    read::{Address, Description, Joined, Waivers},
};

/// The files of a series, before they are read.
pub struct Survey {
    /// Each file.
    pub paths: Vec<PathBuf>,
    /// What to ask of each.
    pub question: Question,
}

/// What is wanted of some files.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Question {
    /// The variable, or else the only data variable.
    pub variable: Option<String>,
    /// The dimension along which the files are joined, or else the one that is time.
    pub dim: Option<String>,
    /// Whether cells outside a valid range are kept, and not masked.
    pub no_valid_range: bool,
    /// The type of the array that the cells are to be written to, if it exists.
    pub onto: Option<DType>,
    /// Whether the user vouches for files whose names, units or scalar positions differ.
    pub assume_same: bool,
    /// Whether a file is taken although its writer may not have finished.
    pub allow_unwritten: bool,
    /// Whether an export is taken although it has no hashes.
    pub unverified: bool,
    /// The number of files, which share the room for coordinates. A [`Survey`] sets it.
    pub files: u64,
}

/// A coordinate that all the files must share, without its values.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct GridCoord {
    pub name: String,
    pub hash: Digest,
    pub meaning: Meaning,
}

/// What a series must know of one file. It does not grow with the grid.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub(super) path: PathBuf,
    pub(super) address: Address,
    /// The name that the variable had where it first came from, if that is known.
    pub(super) variable: Option<String>,
    pub(super) schema: Schema,
    pub(super) stored_chunks: Option<Vec<u64>>,
    pub(super) packing: Option<Packing>,
    /// Whether the dimension is only a scalar coordinate here, and was added to the schema.
    pub(super) is_stacked: bool,
    pub(super) meaning: Meaning,
    pub(super) has_range: bool,
    /// The cells that a valid range masked in all its coordinates, and in those that are its own.
    pub(super) masked_labels: u64,
    pub(super) masked_own: u64,
    absent_chunks: u64,
    /// The coordinates that may differ from file to file: scalars, and those along the dimension.
    pub(super) own: Vec<Coord>,
    /// The others.
    pub(super) grid: Vec<GridCoord>,
    /// The names of those that it had no room for.
    pub(super) left_out: Vec<String>,
    /// A hash of all its labels.
    labels: Digest,
    /// See [`Description::state`].
    state: Digest,
}

impl Header {
    /// Fails if its files have changed since a header with this fingerprint was read.
    pub fn check_files(&self, earlier: Digest) -> Result<()> {
        if self.fingerprint() == earlier {
            return Ok(());
        }
        Err(about_file(&self.path)(fault(&changed())))
    }

    /// The chunks that some files were found not to store.
    pub fn absent_chunks(all: &[Self]) -> u64 {
        all.iter().map(|header| header.absent_chunks).fold(0, u64::saturating_add)
    }

    /// The bytes that it adds to the coordinates of a series.
    pub fn joined_bytes(&self) -> u64 {
        self.own.iter().filter(|coord| !coord.dims.is_empty()).map(room::bytes).sum()
    }

    /// A hash of the state of the files that hold the variable's cells and labels.
    pub fn fingerprint(&self) -> Digest {
        Digest::of_value(&(self.address.fingerprint(), self.state))
    }
}

impl Survey {
    /// Finds the files that some paths or patterns name.
    pub fn list(files: &dyn Files, sources: &[PathBuf]) -> Result<Vec<PathBuf>> {
        let (mut paths, most) = (Vec::new(), limits::IMPORT_FILES);
        for source in sources {
            paths.extend(expand(files, source)?);
            ensure!(paths.len() <= most, Invalid, "one import reads at most {most} files");
        }
        Ok(paths)
    }

    /// The survey of the files that [`Self::list`] has found.
    pub fn of(files: &Arc<dyn Files>, paths: Vec<PathBuf>, mut question: Question) -> Result<Self> {
        ensure!(!paths.is_empty(), Invalid, "name a file to import");
        question.files = paths.len() as u64;
        if let (None, [first, _, ..]) = (&question.dim, &paths[..]) {
            let first = question.describe(files, first).map_err(about_file(first))?;
            question.dim = Some(time_dim(&first)?);
        }
        Ok(Self { paths, question })
    }

    /// Orders and checks the files, given every header. Gives the array's labels too.
    pub fn finish(self, files: &Arc<dyn Files>, headers: Vec<Header>) -> Result<(Series, Labels)> {
        self.question.join(files, headers)
    }
}

/// The only dimension whose own coordinate has dates, or else the only scalar that has, or else
/// the only dimension that another coordinate gives dates.
fn time_dim(file: &Description) -> Result<String> {
    let dated = || file.labels.coords.iter().filter(|coord| cf::is_time(&coord.attrs));
    let indexes = dated().filter(|it| it.dims == [it.name.as_str()]).map(|it| &it.name);
    // When a file was made is not when its cells are.
    let is_own = |it: &&Coord| cf::Purpose::of(it) != cf::Purpose::Making;
    let has_own = dated().any(|it| is_own(&it));
    let dated = || dated().filter(|it| !has_own || is_own(it));
    let scalars = dated().filter(|it| it.dims.is_empty()).map(|it| &it.name);
    let mut others: Vec<_> =
        dated().filter(|it| it.dims.len() == 1).map(|it| &it.dims[0]).collect();
    others.dedup();
    match (&Vec::from_iter(indexes)[..], &Vec::from_iter(scalars)[..], &others[..]) {
        ([only], ..) | ([], [only], _) | ([], [], [only]) => Ok((*only).clone()),
        _ => Err(error!(
            Invalid,
            "choose the dimension along which the files follow one another, with --concat-dim: {}",
            file.schema.dims.join(", ")
        )),
    }
}

impl Question {
    /// Reads one file's header.
    pub fn ask(&self, files: &Arc<dyn Files>, path: &Path) -> Result<Header> {
        let file = self.describe(files, path);
        file.and_then(|file| self.header(path, file)).map_err(about_file(path))
    }

    /// Does [`Survey::finish`] for headers that were read with this question.
    pub fn join(&self, files: &Arc<dyn Files>, headers: Vec<Header>) -> Result<(Series, Labels)> {
        let Question { dim, assume_same, .. } = self;
        let headers = order::arrange(headers, dim.as_deref(), *assume_same)?;
        let first = &headers[0];
        let again = self.describe(files, &first.path);
        let again = again.and_then(|again| {
            // Other labels from the same files are a miscalculation, which is for a witness to find.
            let has_same_labels =
                again.state == first.state || Digest::of_value(&again.labels) == first.labels;
            let is_same = again.address == first.address && has_same_labels;
            is_same.then_some(again).ok_or_else(|| fault(&changed()))
        });
        let mut labels = again.map_err(about_file(&first.path))?.labels;
        if headers.len() > 1 {
            drop_ranges(&mut labels.attrs);
        }
        if let Some(dim) = dim {
            labels = coords::join(labels, &headers, dim)?;
        }
        Ok((order::series(headers, dim.as_deref())?, labels))
    }

    fn describe(&self, files: &Arc<dyn Files>, path: &Path) -> Result<Description> {
        let ranges = match self.onto {
            _ if self.no_valid_range => Ranges::Ignore,
            Some(dtype) if !dtype.is_float() => Ranges::KeepIntegers,
            Some(DType::Float64) => Ranges::MaskTimes,
            _ => Ranges::Mask,
        };
        let joined = self.dim.as_deref().map(|dim| Joined { dim, files: self.files.max(1) });
        let waivers = Waivers { unwritten: self.allow_unwritten, unverified: self.unverified };
        Description::read(files, path, self.variable.as_deref(), ranges, joined, waivers)
    }

    fn header(&self, path: &Path, file: Description) -> Result<Header> {
        let Description { address, mut schema, mut stored_chunks, packing, labels, .. } = file;
        let meaning = Meaning::of(file.variable.as_deref(), &labels.attrs);
        let left_out = room::left_out(&labels.attrs).map(Into::into).collect();
        let digest = Digest::of_value(&labels);
        let new_axis = match self.dim.as_deref() {
            None => schema.dims.is_empty().then_some(ExportedGrid::SCALAR_AXIS),
            dim => dim
                .filter(|dim| labels.coords.iter().any(|it| it.name == *dim && it.dims.is_empty())),
        };
        let (mut own, mut grid, is_stacked) = (Vec::new(), Vec::new(), new_axis.is_some());
        if let Some(dim) = new_axis {
            let with_one = |sides: &[u64]| [&[1], sides].concat();
            let dims = [dim.into()].into_iter().chain(schema.dims).collect();
            let (shape, chunks) = (with_one(&schema.region.shape()), with_one(&schema.chunks));
            schema = Schema::new(dims, schema.dtype, &shape, chunks)?;
            stored_chunks = stored_chunks.as_deref().map(with_one);
        }
        let mut masked_own = 0;
        if let Some(dim) = &self.dim {
            schema.axis(dim)?;
            for (coord, masked) in labels.coords.into_iter().zip(&file.masked_labels) {
                if coord.dims.is_empty() || coord.dims.contains(dim) {
                    own.push(coord);
                    masked_own += masked;
                } else {
                    let hash = hash(&agree::transposed(&coord, &schema, &schema.dims)?);
                    let meaning = Meaning::of_coord(&coord);
                    grid.push(GridCoord { name: coord.name, hash, meaning });
                }
            }
        }
        let stored_chunks = stored_chunks.map(|sides| grid::clip(&sides, &schema.region.shape()));
        Ok(Header {
            path: path.into(),
            address,
            variable: file.variable,
            schema,
            stored_chunks,
            packing,
            is_stacked,
            meaning,
            has_range: file.has_range,
            masked_labels: file.masked_labels.iter().sum(),
            masked_own,
            absent_chunks: file.absent_chunks,
            own,
            grid,
            left_out,
            labels: digest,
            state: file.state,
        })
    }
}

/// A hash of a coordinate's values, whatever their type and the bits of their NaNs.
fn hash(coord: &Coord) -> Digest {
    let values = match &coord.values {
        CoordValues::Text(names) => Digest::of_value(names),
        CoordValues::Numbers(dtype, bytes) => {
            let wide = cast(bytes.to_vec(), *dtype, DType::Float64);
            let plain = cells::<f64>(&wide).map(|x| if x.is_nan() { f64::NAN } else { x + 0.0 });
            Digest::of(bytemuck::cast_slice(&plain.collect::<Vec<_>>()))
        }
    };
    Digest::of_value(&(&coord.dims, values))
}
