//! Finding the files of a series, and what each says of itself.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use halocline_core::{
    Coord, DType, Digest, Key, Labels, Packing, Result, Schema, drop_ranges, ensure, error,
};
use serde::{Deserialize, Serialize};

use super::{
    LaterMeanings, Series, agree,
    alike::{self, GridCoord},
    coords,
    later::{Sources, Unkept},
    order, room,
};
use crate::{
    cf::{self, Meaning, Ranges, Scale},
    files::{Files, about_file, changed, contain, fault},
    grid,
    integrity::ExportedGrid,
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
    /// What that array's numbers mean.
    pub onto_scale: Option<Scale>,
    /// Whether the user vouches for files whose names, units or coordinates differ or are absent.
    pub assume_same: bool,
    /// The labels that no two steps may share, or else the only time along the dimension.
    pub key: Option<Key>,
    /// Whether a file is taken although its writer may not have finished.
    pub allow_unwritten: bool,
    /// Whether an export is taken although it has no hashes.
    pub unverified: bool,
    /// The number of files, which share the room for coordinates. A [`Survey`] sets it.
    pub files: u64,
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
    /// The dates that it has and does not list.
    pub(super) unkept: Unkept,
    /// A hash of all its labels.
    labels: Digest,
    /// See [`Description::state`].
    state: Digest,
    /// See [`Address::mark`]. It is 0 unless [`Question::marks_files`].
    mark: u64,
}

impl Header {
    /// The path by which it was asked for.
    pub fn path(&self) -> &Path {
        &self.path
    }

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
    /// The survey of the files that a [`Listing`](crate::files::Listing) has found.
    pub fn of(files: &Arc<dyn Files>, paths: Vec<PathBuf>, mut question: Question) -> Result<Self> {
        ensure!(!paths.is_empty(), Invalid, "name a file to import");
        question.files = paths.len() as u64;
        if question.dim.is_none() && paths.len() > 1 {
            let mut all =
                paths.iter().map(|it| question.describe(files, it).map_err(about_file(it)));
            let first = all.find(|file| !file.as_ref().is_ok_and(|it| is_empty(&it.schema)));
            question.dim = first.map(|first| time_dim(&first?)).transpose()?;
        }
        Ok(Self { paths, question })
    }

    /// Orders and checks the files, given their headers in the order of `paths`. Gives the array's labels too.
    pub fn finish(self, files: &Arc<dyn Files>, headers: Vec<Header>) -> Result<(Series, Labels)> {
        self.question.join(files, headers)
    }
}

fn is_empty(schema: &Schema) -> bool {
    schema.region.shape().contains(&0)
}

/// The only dimension whose own coordinate has dates, or else the only scalar that has, or the only
/// dimension that other coordinates give dates.
fn time_dim(file: &Description) -> Result<String> {
    let is_dated = |it: &&Coord| cf::is_time(&it.attrs) || cf::has_dates(it);
    let dated = || file.labels.coords.iter().filter(is_dated);
    let indexes = dated().filter(|it| it.dims == [it.name.as_str()]).map(|it| &it.name);
    let mut others: Vec<_> =
        dated().filter(|it| it.dims.len() == 1).map(|it| &it.dims[0]).collect();
    others.dedup();
    let scalars = Vec::from_iter(dated().filter(|it| it.dims.is_empty()));
    // Beside other dates, a scalar may be only when the file was made, unless it says what it is.
    let is_declared = |it: &Coord| {
        cf::is_declared_time(it)
            || cf::text(&it.attrs, "standard_name") == Some("forecast_reference_time")
    };
    match (&Vec::from_iter(indexes)[..], &scalars[..], &others[..]) {
        ([only], ..) | ([], [], [only]) => Ok((*only).clone()),
        ([], [only], others) if others.is_empty() || is_declared(only) => Ok(only.name.clone()),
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
        file.and_then(|file| self.header(files, path, file)).map_err(about_file(path))
    }

    /// Does [`Survey::finish`] for headers that were read with this question.
    pub fn join(&self, files: &Arc<dyn Files>, headers: Vec<Header>) -> Result<(Series, Labels)> {
        let (dim, headers) = (&self.dim, self.arrange(headers)?);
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
            let record = LaterMeanings::read(&labels.attrs);
            drop_ranges(&mut labels.attrs);
            record.write(&mut labels.attrs);
        }
        if let Some(dim) = dim {
            labels = coords::join(labels, &headers, dim, self.key.as_ref())?;
        }
        if first.mark != 0 {
            let mut record = LaterMeanings::read(&labels.attrs);
            let own = Sources::of(&Vec::from_iter(headers.iter().map(|it| it.mark)));
            match self.onto {
                Some(_) => record.sources = own,
                None => record.sources.restored_from(&own),
            }
            record.write(&mut labels.attrs);
        }
        Ok((order::series(headers, dim.as_deref())?, labels))
    }

    /// Whether a file's steps may come to lie along a dimension that has no labels to tell a repeat by.
    fn marks_files(&self, schema: &Schema, coords: &[Coord]) -> bool {
        let is_bare =
            |dim: &String| cf::index(coords, dim).is_none() && cf::clocks(coords, dim).is_empty();
        let takes_any_step = self.key.as_ref().map(|it| it.labels.is_empty());
        match self.onto {
            Some(_) => self.dim.is_some() && takes_any_step != Some(false),
            None => takes_any_step == Some(true) || schema.dims.iter().any(is_bare),
        }
    }

    /// The files that have cells, checked and in order.
    fn arrange(&self, headers: Vec<Header>) -> Result<Vec<Header>> {
        let (empty, headers): (Vec<_>, Vec<_>) =
            headers.into_iter().partition(|it| is_empty(&it.schema));
        if let ([first, others @ ..], []) = (&empty[..], &headers[..]) {
            let others = if others.is_empty() { "" } else { ", and so are the other files" };
            let path = first.path.display();
            return Err(error!(Invalid, "{path} is empty{others}; import a file that has records"));
        }
        let (Some(dim), [_, _, ..]) = (&self.dim, &headers[..]) else { return Ok(headers) };
        alike::check(&headers, dim, self.assume_same)?;
        let headers = order::arrange(headers, dim, self.key.as_ref())?;
        if !self.assume_same {
            alike::check_units(&headers)?;
        }
        Ok(headers)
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
        let mut file =
            Description::read(files, path, self.variable.as_deref(), ranges, joined, waivers)?;
        if let Some((scale, dtype)) = self.onto_scale.as_ref().zip(self.onto) {
            file.recount_bounds(scale, dtype);
        }
        Ok(file)
    }

    fn header(&self, files: &Arc<dyn Files>, path: &Path, file: Description) -> Result<Header> {
        let Description { address, mut schema, mut stored_chunks, packing, labels, .. } = file;
        let meaning = Meaning::of_labels(file.variable.as_deref(), &labels);
        let later = LaterMeanings::read(&labels.attrs);
        let meaning = later.of_variable(meaning);
        let unkept = later.unkept.for_joining(self.dim.as_deref().unwrap_or_default());
        let left_out = room::left_out(&labels.attrs).map(Into::into).collect();
        let digest = Digest::of_value(&labels);
        let is_marked = self.marks_files(&schema, &labels.coords);
        let mark = if is_marked { contain(|| address.mark(&**files, digest))? } else { 0 };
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
        if let Some(dim) = self.dim.as_ref().filter(|_| !is_empty(&schema)) {
            schema.axis(dim)?;
            for (coord, masked) in labels.coords.into_iter().zip(&file.masked_labels) {
                if coord.dims.is_empty() || coord.dims.contains(dim) {
                    own.push(coord);
                    masked_own += masked;
                } else {
                    grid.push(GridCoord::of(&agree::transposed(&coord, &schema, &schema.dims)?));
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
            unkept,
            labels: digest,
            state: file.state,
            mark,
        })
    }
}
