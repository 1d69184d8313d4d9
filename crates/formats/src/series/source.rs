//! A series of this machine's own files.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use halocline_core::{Labels, Region, Result, Schema};
use rayon::prelude::*;

use super::{Pass, Reader, Series, Survey};
use crate::files::{Files, LocalFiles};

/// For each read. Memory lets a client have only a few bricks in hand, too few to use its cores.
const THREADS: u64 = 4;

/// An open variable. Many threads may read it at a time.
pub struct Source {
    /// Its decoded type, and its stored chunks if it has any.
    pub schema: Schema,
    /// Its coordinates and attributes, decoded.
    pub labels: Labels,
    reader: Arc<Reader>,
    pass: Pass,
}

impl Source {
    /// Opens `variable`, or else the only data variable.
    pub fn open(path: &Path, variable: Option<&str>) -> Result<Self> {
        Self::open_many(&[path.to_owned()], variable, None, |_| {})
    }

    /// Opens a variable of several paths or patterns, joined as by [`Survey::new`]. Each time that
    /// a header has been read, `seen` is told how many there are in all.
    pub fn open_many(
        sources: &[PathBuf],
        variable: Option<&str>,
        dim: Option<&str>,
        seen: impl Fn(usize) + Sync,
    ) -> Result<Self> {
        let files: Arc<dyn Files> = Arc::new(LocalFiles);
        let survey = Survey::new(&files, sources, variable, dim)?;
        let headers = survey.paths.par_iter().map(|path| survey.question.ask(&files, path));
        let headers = headers.inspect(|_| seen(survey.paths.len())).collect::<Result<_>>()?;
        let (series, labels) = survey.finish(&files, headers)?;
        let reader = Reader::new(files, series);
        Ok(Self { schema: reader.series.schema.clone(), labels, pass: reader.pass(), reader })
    }

    /// Its files.
    pub fn series(&self) -> &Series {
        &self.reader.series
    }

    /// The decoded cells of a region, little-endian and in C order.
    pub fn read(&self, region: &Region) -> Result<Vec<u8>> {
        self.pass.read(THREADS, region)
    }
}
