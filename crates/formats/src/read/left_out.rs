//! A way to compare grids whose coordinates are too large to keep.

use halocline_core::{DType, Digest, Labels, Region, Result};

use super::{
    about,
    dataset::{Content, Dataset, Variable},
    roles,
};
use crate::{
    cf::{self, Ranges},
    numbers::cast,
};

/// The cells that are read from each end of a coordinate.
const SAMPLE_CELLS: u64 = 256;

/// A digest of the first and last cells of the coordinates that `kept` lacks, if there are any.
/// Those along time differ from file to file, and do not count.
pub fn digest(dataset: &Dataset, variable: &Variable, kept: &Labels) -> Result<Option<String>> {
    let is_time =
        |dim: &String| kept.coords.iter().any(|it| it.name == *dim && cf::is_time(&it.attrs));
    let mut samples = Vec::new();
    for coord in roles::coordinates(dataset, variable)? {
        let is_kept = kept.coords.iter().any(|it| it.name == coord.name());
        if !is_kept
            && matches!(coord.content, Content::Numbers(_))
            && !coord.dims.iter().any(is_time)
        {
            samples.push(sample(dataset, coord).map_err(about(coord))?);
        }
    }
    samples.sort();
    Ok((!samples.is_empty()).then(|| Digest::of_value(&samples).to_string()))
}

/// Both ends of a coordinate as float32, so that its own type does not matter.
fn sample(dataset: &Dataset, coord: &Variable) -> Result<Vec<u8>> {
    let decoder = dataset.decoder(coord, Ranges::Ignore)?;
    let stored = dataset.file.numbers(coord, decoder.declared)?;
    let side = |axis: usize| match axis + 1 == coord.shape.len() {
        true => coord.shape[axis].min(SAMPLE_CELLS),
        false => 1,
    };
    let axes = || coord.shape.iter().enumerate();
    let first: Region = axes().map(|(axis, _)| 0..side(axis)).collect();
    let last: Region = axes().map(|(axis, &len)| len - side(axis)..len).collect();
    let cells = [stored.read(&first)?, stored.read(&last)?].concat();
    Ok(cast(decoder.decode(cells.into())?.cells, decoder.dtype, DType::Float32))
}
