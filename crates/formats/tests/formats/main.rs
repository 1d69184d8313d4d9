//! The formats through their public interface, on files that the tests build.

mod locate;
mod netcdf;
mod open;
mod panics;
mod restores;
mod write;
mod zarr;

use std::{fmt::Debug, path::Path};

use halocline_core::{Attrs, Coord, CoordValues, DType, Labels, Result};
use halocline_formats::{Question, Source};
use serde_json::Value;

fn bytes<T: bytemuck::Pod>(cells: &[T]) -> Vec<u8> {
    bytemuck::cast_slice(cells).to_vec()
}

fn attrs(object: Value) -> Attrs {
    serde_json::from_value(object).unwrap()
}

fn numbers<T: bytemuck::Pod>(dtype: DType, cells: &[T]) -> CoordValues {
    CoordValues::Numbers(dtype, bytes(cells).into())
}

fn coord(name: &str, dims: &[&str], values: CoordValues, attributes: Value) -> Coord {
    Coord { name: name.into(), dims: texts(dims), values, attrs: attrs(attributes) }
}

fn texts(texts: &[&str]) -> Vec<String> {
    texts.iter().map(|&text| text.into()).collect()
}

/// Lets a test leave out the chunks that it does not look at.
fn sparse() -> Question {
    Question { allow_unwritten: true, ..Question::default() }
}

fn open_sparse(path: &Path, variable: Option<&str>) -> Result<Source> {
    let question = Question { variable: variable.map(Into::into), ..sparse() };
    Source::open_many(&[path.to_owned()], question, |_| {})
}

/// A source's labels, without the record of which files they came from.
fn unmarked(source: &Source) -> Labels {
    let mut labels = source.labels.clone();
    labels.attrs.shift_remove(Labels::LATER_MEANINGS);
    labels
}

fn read_all(path: &Path, variable: Option<&str>) -> Result<Vec<u8>> {
    let source = open_sparse(path, variable)?;
    source.read(&source.schema.region)
}

#[track_caller]
fn assert_refused<T: Debug>(result: Result<T>, words: &[&str]) {
    let message = result.unwrap_err().message;
    assert!(words.iter().all(|word| message.contains(word)), "{message:?} lacks one of {words:?}");
}
