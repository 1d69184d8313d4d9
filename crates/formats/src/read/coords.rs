//! A variable's coordinates and attributes.

use halocline_core::{Coord, CoordValues, DType, Labels, Region, Result, limits};

use super::{
    about,
    dataset::{Content, Dataset, Variable},
    roles,
};
use crate::{
    cf::{self, Ranges},
    grid,
};

/// The attribute that names the coordinates for which there was no room.
pub const LEFT_OUT: &str = "coordinates_left_out";
/// What is kept back for attributes, and for a series' times.
const SPARE_BYTES: u64 = 2 << 20;

/// Reads as many coordinates as labels have room for, smallest first. It also gives, for each,
/// the number of its cells that a valid range masked.
pub fn labels(
    dataset: &Dataset,
    variable: &Variable,
    ranges: Ranges,
) -> Result<(Labels, Vec<u64>)> {
    let coords = roles::coordinates(dataset, variable)?;
    let bytes = |coord: &Variable| {
        let decoder = dataset.decoder(coord, Ranges::Ignore);
        grid::bytes(&coord.shape, decoder.map_or(size_of::<String>(), |it| it.dtype.size()))
    };
    // Latitude is of no use without longitude, so those of one size stay or go together.
    let fits = |coord: &&Variable| {
        let sizes = coords.iter().map(|other| bytes(other)).filter(|&size| size <= bytes(coord));
        sizes.fold(SPARE_BYTES, u64::saturating_add) <= limits::LABEL_BYTES as u64
    };
    let (kept, left_out): (Vec<_>, Vec<_>) = coords.iter().copied().partition(fits);
    let mut attrs = cf::decoded_attrs(&variable.attrs);
    if !left_out.is_empty() {
        let names: Vec<_> = left_out.iter().map(|coord| coord.name()).collect();
        attrs.insert(LEFT_OUT.into(), names.join(" ").into());
    }
    let (mut coords, mut masked) = (Vec::new(), Vec::new());
    for coord in kept {
        let mut values = values(dataset, coord, ranges).map_err(about(coord))?;
        let mut count = 0;
        if let CoordValues::Numbers(dtype, bytes) = &mut values {
            let mut cells = Vec::from(std::mem::take(bytes));
            count = cf::settle(*dtype, &mut cells);
            *bytes = cells.into();
        }
        masked.push(count);
        let (name, attrs) = (coord.name().to_owned(), cf::decoded_attrs(&coord.attrs));
        coords.push(Coord { name, dims: coord.dims.clone(), values, attrs });
    }
    Ok((Labels { attrs, coords }, masked))
}

fn values(dataset: &Dataset, coord: &Variable, ranges: Ranges) -> Result<CoordValues> {
    if coord.content == Content::Text {
        return Ok(CoordValues::Text(dataset.file.text(coord)?));
    }
    let unranged = dataset.decoder(coord, Ranges::Ignore)?;
    let stored = dataset.file.numbers(coord, unranged.declared)?;
    let cells = stored.read(&Region::of_shape(&coord.shape))?;
    // CF allows a dimension's own coordinate no missing values, so none is presumed missing.
    let is_ranged = ranges != Ranges::Ignore && coord.dims != [coord.name()];
    let decoder = dataset.decoder(coord, if is_ranged { Ranges::Mask } else { Ranges::Ignore })?;
    // Integers stay integers where they can. As floats, times in nanoseconds would be rounded.
    let keeps_type = cf::is_time(&coord.attrs) || unranged.dtype != decoder.dtype;
    if keeps_type && !decoder.changes(&cells) {
        return Ok(CoordValues::Numbers(decoder.stored, cells.into()));
    }
    let is_packed = ["scale_factor", "add_offset"].iter().any(|it| coord.attrs.contains_key(*it));
    let may_round = cf::is_time(&coord.attrs) && decoder.stored == DType::Int64 && !is_packed;
    let integers = may_round.then(|| cells.to_vec());
    let decoded = decoder.decode(cells.into())?.cells;
    let exact = integers.and_then(|integers| cf::with_missing_times(&integers, &decoded));
    Ok(exact.unwrap_or_else(|| CoordValues::Numbers(decoder.dtype, decoded.into())))
}
