//! A series of this machine's own files.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use halocline_core::{Labels, Region, Result, Schema};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::{Header, Pass, Question, Reader, Series, Survey};
use crate::files::{Files, Listing, LocalFiles};

/// For each read. Memory lets a client have only a few bricks in hand, too few to use its cores.
const THREADS: u64 = 4;

/// An open variable. Many threads may read it at a time.
pub struct Source {
    /// Its decoded type, and its stored chunks if it has any.
    pub schema: Schema,
    /// Its coordinates and attributes, decoded.
    pub labels: Labels,
    /// The chunks that its files were found not to store.
    pub absent_chunks: u64,
    reader: Arc<Reader>,
    pass: Pass,
    /// The cells that a valid range masked, by the corner of each read, since a read may be repeated.
    masked: Mutex<BTreeMap<Vec<u64>, u64>>,
}

impl Source {
    /// Opens `variable`, or else the only data variable.
    pub fn open(path: &Path, variable: Option<&str>) -> Result<Self> {
        let question = Question { variable: variable.map(str::to_owned), ..Question::default() };
        Self::open_many(&[path.to_owned()], question, |_| {})
    }

    /// Opens a variable of several paths or patterns, joined as by a [`Survey`]. Each time that
    /// a header has been read, `seen` is told how many there are in all.
    pub fn open_many(
        sources: &[PathBuf],
        question: Question,
        seen: impl Fn(usize) + Sync,
    ) -> Result<Self> {
        let files: Arc<dyn Files> = Arc::new(LocalFiles);
        let paths = Listing::merge(&[Listing::of(&*files, sources)?])?;
        let survey = Survey::of(&files, paths, question)?;
        let headers = survey.paths.par_iter().map(|path| survey.question.ask(&files, path));
        let headers = headers.inspect(|_| seen(survey.paths.len())).collect::<Result<Vec<_>>>()?;
        let absent_chunks = Header::absent_chunks(&headers);
        let (series, labels) = survey.finish(&files, headers)?;
        let reader = Reader::new(files, series);
        let (schema, pass) = (reader.series.schema.clone(), reader.pass());
        Ok(Self { schema, labels, absent_chunks, pass, reader, masked: Mutex::default() })
    }

    /// Its files.
    pub fn series(&self) -> &Series {
        &self.reader.series
    }

    /// The decoded cells of a region, little-endian and in C order.
    pub fn read(&self, region: &Region) -> Result<Vec<u8>> {
        let cells = self.pass.read(THREADS, region)?;
        if cells.masked > 0 {
            self.masked.lock().insert(region.start(), cells.masked);
        }
        Ok(cells.bytes)
    }

    /// How many cells a valid range has masked, in the coordinates and in what has been read.
    pub fn masked(&self) -> u64 {
        self.series().masked_labels + self.masked.lock().values().sum::<u64>()
    }
}
