//! A panic beneath a parser, at each of its reads in turn.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use halocline_core::Result;
use halocline_formats::{
    Question, Reader, Survey,
    files::{Blob, Entry, Files, LocalFiles, Stamp, is_parsing},
};
use netcdf_writer::{NcFileBuilder, NcWriteFormat, NcWriteOptions};

use crate::{assert_refused, bytes};

/// Something whose read panics when the count comes to zero.
struct Brittle<T>(T, Arc<AtomicI64>);

impl Files for Brittle<LocalFiles> {
    fn open(&self, path: &Path) -> io::Result<Option<Arc<dyn Blob>>> {
        Ok(self.0.open(path)?.map(|file| Arc::new(Brittle(file, self.1.clone())) as _))
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<Entry>> {
        self.0.list(folder)
    }

    fn resolve(&self, folder: &Path) -> io::Result<PathBuf> {
        self.0.resolve(folder)
    }
}

impl Blob for Brittle<Arc<dyn Blob>> {
    fn size(&self) -> u64 {
        self.0.size()
    }

    fn stamp(&self) -> Stamp {
        self.0.stamp()
    }

    fn read(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        assert!(is_parsing(), "a panic here would stop a node");
        assert!(self.1.fetch_sub(1, Relaxed) != 0, "snapped");
        self.0.read(offset, len)
    }
}

fn import(path: &Path, left: &Arc<AtomicI64>) -> Result<Vec<u8>> {
    let files: Arc<dyn Files> = Arc::new(Brittle(LocalFiles, left.clone()));
    let survey = Survey::of(&files, vec![path.to_owned()], Question::default())?;
    let header = survey.question.ask(&files, path)?;
    let reader = Reader::new(files.clone(), survey.finish(&files, vec![header])?.0);
    Ok(reader.pass().read(1, &reader.series.schema.region)?.bytes)
}

#[test]
fn a_panic_in_a_parser_is_an_error_that_names_the_file() {
    let folder = tempfile::tempdir().unwrap();
    let (path, cells) = (folder.path().join("sea.nc"), (0..64).collect::<Vec<i32>>());
    for format in [NcWriteFormat::Classic, NcWriteFormat::Nc4] {
        let mut file = NcFileBuilder::new();
        let dim = file.add_dimension("x", 64).unwrap();
        let variable = file.add_variable::<i32>("sst", &[dim]).unwrap();
        if format == NcWriteFormat::Nc4 {
            file.set_variable_chunking(variable, [8]).unwrap();
        }
        file.write_variable(variable, &cells).unwrap();
        fs::write(&path, file.to_vec(NcWriteOptions { format }).unwrap().1).unwrap();

        let left = Arc::new(AtomicI64::new(-1));
        assert_eq!(import(&path, &left).unwrap(), bytes(&cells));
        let reads = -1 - left.load(Relaxed);
        assert!(reads > 2);
        for good in 0..reads {
            left.store(good, Relaxed);
            assert_refused(import(&path, &left), &["sea.nc", "snapped"]);
            assert!(!is_parsing());
        }
    }
}
