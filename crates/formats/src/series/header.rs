//! Finding the files of a series, and what each says of itself.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use halocline_core::{
    Coord, CoordValues, DType, Digest, Labels, Packing, Result, Schema, ensure, error, limits,
};
use serde::{Deserialize, Serialize};

use super::{Series, coords, order};
use crate::{
    cf,
    files::{Files, about_file, expand},
    grid,
    numbers::{cast, cells},
    read::{Address, Description},
};

/// The files of a series, before they are read.
pub struct Survey {
    /// Each file.
    pub paths: Vec<PathBuf>,
    /// What to ask of each.
    pub question: Question,
}

/// The variable that is wanted, and the dimension along which its files are joined.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    variable: Option<String>,
    dim: Option<String>,
}

/// What a series must know of one file. It does not grow with the grid.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub(super) path: PathBuf,
    pub(super) address: Address,
    pub(super) schema: Schema,
    pub(super) stored_chunks: Option<Vec<u64>>,
    pub(super) packing: Option<Packing>,
    /// Whether the dimension is only a scalar coordinate here, and was added to the schema.
    pub(super) is_stacked: bool,
    pub(super) units: Option<String>,
    /// The coordinates that may differ from file to file: scalars, and those along the dimension.
    pub(super) own: Vec<Coord>,
    /// A hash of each of the others.
    pub(super) grid: Vec<(String, Digest)>,
}

impl Survey {
    /// Finds the files that some paths or patterns name. Several are joined along `dim`, or else
    /// along the one dimension that is time.
    pub fn new(
        files: &Arc<dyn Files>,
        sources: &[PathBuf],
        variable: Option<&str>,
        dim: Option<&str>,
    ) -> Result<Self> {
        let (mut paths, most) = (Vec::new(), limits::IMPORT_FILES);
        for source in sources {
            paths.extend(expand(&**files, source)?);
            ensure!(paths.len() <= most, Invalid, "one import reads at most {most} files");
        }
        let dim = match (dim, &paths[..]) {
            (_, []) => return Err(error!(Invalid, "name a file to import")),
            (None, [first, _, ..]) => {
                let first = Description::read(files, first, variable).map_err(about_file(first))?;
                Some(time_dim(&first)?)
            }
            (dim, _) => dim.map(str::to_owned),
        };
        Ok(Self { paths, question: Question { variable: variable.map(str::to_owned), dim } })
    }

    /// Orders and checks the files, given every header. Gives the array's labels too.
    pub fn finish(self, files: &Arc<dyn Files>, headers: Vec<Header>) -> Result<(Series, Labels)> {
        let Question { variable, dim } = self.question;
        let headers = order::arrange(headers, dim.as_deref())?;
        let first = &headers[0];
        let again = Description::read(files, &first.path, variable.as_deref());
        let again = again.and_then(|again| again.address.check(&first.address).map(|()| again));
        let labels = again.map_err(about_file(&first.path))?.labels;
        let labels = match &dim {
            Some(dim) => coords::join(labels, &headers, dim)?,
            None => labels,
        };
        Ok((order::series(headers, dim.as_deref())?, labels))
    }
}

/// The only dimension whose coordinate is time, or else the only scalar that is.
fn time_dim(file: &Description) -> Result<String> {
    let times = file.labels.coords.iter().filter(|coord| cf::is_time(&coord.attrs));
    let (scalars, others): (Vec<_>, Vec<_>) = times.partition(|coord| coord.dims.is_empty());
    let indexes: Vec<_> = others.into_iter().filter(|it| it.dims == [it.name.as_str()]).collect();
    match (&indexes[..], &scalars[..]) {
        ([only], _) | ([], [only]) => Ok(only.name.clone()),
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
        let file = Description::read(files, path, self.variable.as_deref());
        file.and_then(|file| self.header(path, file)).map_err(about_file(path))
    }

    fn header(&self, path: &Path, file: Description) -> Result<Header> {
        let Description { address, mut schema, mut stored_chunks, packing, labels } = file;
        let units = cf::text(&labels.attrs, "units").map(str::to_owned);
        let (mut own, mut grid, mut is_stacked) = (Vec::new(), Vec::new(), false);
        if let Some(dim) = &self.dim {
            is_stacked = labels.coords.iter().any(|it| it.name == *dim && it.dims.is_empty());
            if is_stacked {
                let with_one = |sides: &[u64]| [&[1], sides].concat();
                let dims = [dim.clone()].into_iter().chain(schema.dims).collect();
                let (shape, chunks) = (with_one(&schema.region.shape()), with_one(&schema.chunks));
                schema = Schema::new(dims, schema.dtype, &shape, chunks)?;
                stored_chunks = stored_chunks.as_deref().map(with_one);
            }
            schema.axis(dim)?;
            for coord in labels.coords {
                if coord.dims.is_empty() || coord.dims.contains(dim) {
                    own.push(coord);
                } else {
                    grid.push((coord.name.clone(), hash(&coord)));
                }
            }
        }
        let stored_chunks = stored_chunks.map(|sides| grid::clip(&sides, &schema.region.shape()));
        Ok(Header {
            path: path.into(),
            address,
            schema,
            stored_chunks,
            packing,
            is_stacked,
            units,
            own,
            grid,
        })
    }
}

/// A hash of a coordinate's values, whatever their type and the bits of their NaNs.
pub(super) fn hash(coord: &Coord) -> Digest {
    let values = match &coord.values {
        CoordValues::Text(names) => Digest::of_value(names),
        CoordValues::Numbers(dtype, bytes) => {
            let wide = cast(bytes.to_vec(), *dtype, DType::Float64);
            let plain = cells::<f64>(&wide).map(|x| if x.is_nan() { f64::NAN } else { x + 0.0 });
            Digest::of(bytemuck::cast_slice(&plain.collect::<Vec<_>>()))
        }
    };
    let units = cf::text(&coord.attrs, "units").filter(|_| cf::counts_time(coord));
    Digest::of_value(&(&coord.dims, units, values))
}
