//! A way to compare grids whose coordinates are too large to keep.

use halocline_core::{Coord, CoordValues, DType, Digest, Labels, Region, Result};

use super::{
    about,
    dataset::{Content, Dataset, Variable},
    roles,
};
use crate::{
    cf::{self, Meaning, Ranges},
    exact, grid,
    numbers::{cast, cells},
};

/// The cells that are read from each end of a coordinate.
const SAMPLE_CELLS: u64 = 256;
/// A coordinate is hashed in slabs of up to this many cells.
const SLAB_CELLS: u64 = 4 << 20;

/// Gives `kept` the attributes that stand for the coordinates which it lacks. Those along time, or
/// along the dimension `joined`, differ from file to file, and do not count.
pub fn note(
    dataset: &Dataset,
    variable: &Variable,
    joined: Option<&str>,
    kept: &mut Labels,
) -> Result<()> {
    let varies = |dim: &String| {
        let has_clock = || !cf::clocks(&kept.coords, dim).is_empty();
        joined == Some(dim) || cf::index(&kept.coords, dim).map_or_else(has_clock, cf::holds_times)
    };
    let (mut samples, mut hashes) = (Vec::new(), Vec::new());
    for coord in roles::coordinates(dataset, variable)? {
        let is_kept = kept.coords.iter().any(|it| it.name == coord.name());
        if is_kept || !matches!(coord.content, Content::Numbers(_)) || coord.dims.iter().any(varies)
        {
            continue;
        }
        let summarise = || -> Result<_> {
            let decoder = dataset.decoder(coord, Ranges::Ignore)?;
            let stored = dataset.file.numbers(coord, decoder.declared)?;
            let read = |region: &Region| {
                Ok((decoder.dtype, decoder.decode(stored.read(region)?.into())?.cells))
            };
            Ok((ends(&coord.shape, read)?, hash(&coord.shape, read)?))
        };
        let (sample, hash) = summarise().map_err(about(coord))?;
        samples.push(sample);
        hashes.push(format!("{}={hash}", coord.name()));
    }
    if !samples.is_empty() {
        samples.sort();
        hashes.sort();
        kept.attrs.insert(Meaning::GRID_ENDS.into(), Digest::of_value(&samples).to_string().into());
        kept.attrs.insert(Meaning::GRID_HASHES.into(), hashes.join(" ").into());
    }
    Ok(())
}

/// The hash that a coordinate of this shape would have if it were left out.
pub fn hash_of_kept(coord: &Coord, shape: &[u64]) -> Option<String> {
    let read = |slab: &Region| match coord.values.select(&Region::of_shape(shape), slab) {
        CoordValues::Numbers(dtype, bytes) => Ok((dtype, bytes.into())),
        CoordValues::Text(_) => Err(()),
    };
    hash(shape, read).ok()
}

type Cells = (DType, Vec<u8>);

/// As float32, so that their own type does not matter.
fn rounded((dtype, bytes): Cells) -> Vec<u8> {
    cast(bytes, dtype, DType::Float32)
}

fn hash<E>(shape: &[u64], read: impl Fn(&Region) -> Result<Cells, E>) -> Result<String, E> {
    let (whole, sides) = (Region::of_shape(shape), grid::rows(shape, 1, SLAB_CELLS));
    let slab = |slab: Region| {
        let (dtype, bytes) = read(&slab)?;
        let (exact, bytes) = (exact::hash(dtype, &bytes), rounded((dtype, bytes)));
        let plain = cells::<f32>(&bytes).map(|x| if x.is_nan() { f32::NAN } else { x + 0.0 });
        Ok((Digest::of(bytemuck::cast_slice(&plain.collect::<Vec<_>>())), exact))
    };
    let (rounded, exact): (Vec<_>, Vec<_>) =
        grid::pieces(&whole, &sides).map(slab).collect::<Result<_, E>>()?;
    let exact = exact.into_iter().collect::<Option<Vec<_>>>();
    Ok(exact::join(Digest::of_value(&rounded), exact.map(|slabs| Digest::of_value(&slabs))))
}

/// The first and the last cells, which are all that arrays from before 0.3.0 can be compared by.
fn ends(shape: &[u64], read: impl Fn(&Region) -> Result<Cells>) -> Result<Vec<u8>> {
    let side =
        |axis: usize| if axis + 1 == shape.len() { shape[axis].min(SAMPLE_CELLS) } else { 1 };
    let axes = || shape.iter().enumerate();
    let first: Region = axes().map(|(axis, _)| 0..side(axis)).collect();
    let last: Region = axes().map(|(axis, &len)| len - side(axis)..len).collect();
    Ok([read(&first)?, read(&last)?].map(rounded).concat())
}
