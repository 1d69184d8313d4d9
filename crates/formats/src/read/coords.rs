//! A variable's coordinates and attributes.

use halocline_core::{Coord, CoordValues, Labels, Region, Result, limits};

use super::{
    about,
    dataset::{Content, Dataset, Variable},
    roles,
};
use crate::{cf, grid};

/// The attribute that names the coordinates for which there was no room.
pub const LEFT_OUT: &str = "coordinates_left_out";
/// What is kept back for attributes, and for a series' times.
const SPARE_BYTES: u64 = 2 << 20;

/// Reads as many coordinates as labels have room for, smallest first.
pub fn labels(dataset: &Dataset, variable: &Variable) -> Result<Labels> {
    let coords = roles::coordinates(dataset, variable)?;
    let bytes = |coord: &Variable| {
        grid::bytes(&coord.shape, coord.decoder().map_or(size_of::<String>(), |it| it.dtype.size()))
    };
    // Latitude is of no use without longitude, so those of one size stay or go together.
    let fits = |coord: &&Variable| {
        let sizes = coords.iter().map(|other| bytes(other)).filter(|&size| size <= bytes(coord));
        sizes.fold(SPARE_BYTES, u64::saturating_add) <= limits::LABEL_BYTES as u64
    };
    let (kept, left_out): (Vec<_>, Vec<_>) = coords.iter().copied().partition(fits);
    let mut attrs = cf::strip_encoding(&variable.attrs);
    if !left_out.is_empty() {
        let names: Vec<_> = left_out.iter().map(|coord| coord.name()).collect();
        attrs.insert(LEFT_OUT.into(), names.join(" ").into());
    }
    let coords = kept.into_iter().map(|coord| read(dataset, coord).map_err(about(coord)));
    Ok(Labels { attrs, coords: coords.collect::<Result<_>>()? })
}

fn read(dataset: &Dataset, coord: &Variable) -> Result<Coord> {
    let values = if coord.content == Content::Text {
        CoordValues::Text(dataset.file.text(coord)?)
    } else {
        let decoder = coord.decoder()?;
        let stored = dataset.file.numbers(coord, decoder.declared)?;
        let cells = stored.read(&Region::of_shape(&coord.shape))?;
        // As floats, times in nanoseconds would be rounded.
        if cf::is_time(&coord.attrs) && !decoder.changes(&cells) {
            CoordValues::Numbers(decoder.stored, cells.into())
        } else {
            CoordValues::Numbers(decoder.dtype, decoder.decode(cells.into()).into())
        }
    };
    let (name, attrs) = (coord.name().to_owned(), cf::strip_encoding(&coord.attrs));
    Ok(Coord { name, dims: coord.dims.clone(), values, attrs })
}
