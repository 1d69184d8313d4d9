//! Keeping the coordinates of a growing array within the room that labels have.

use halocline_core::{Attrs, Coord, CoordValues, Labels, limits};

use crate::cf;

/// The attribute that names the coordinates for which there was no room.
pub const LEFT_OUT: &str = "coordinates_left_out";
/// The attribute that names the coordinates which only some files of a series have.
pub const INCOMPLETE: &str = "coordinates_incomplete";
/// The room for coordinates. The rest is kept back for attributes, and for a series' times.
pub const COORD_BYTES: u64 = limits::LABEL_BYTES as u64 - (2 << 20);

/// Whether a coordinate of `size` bytes fits with all those of `sizes` that are no larger. Latitude
/// is of no use without longitude, so those of one size stay or go together.
pub fn fits(size: u64, sizes: impl Iterator<Item = u64>) -> bool {
    sizes.filter(|&other| other <= size).fold(0, u64::saturating_add) <= COORD_BYTES
}

/// The names of the coordinates that have been left out.
pub fn left_out(attrs: &Attrs) -> impl Iterator<Item = &str> {
    cf::text(attrs, LEFT_OUT).unwrap_or_default().split_whitespace()
}

/// Records that a coordinate has been left out.
pub fn note_left_out(attrs: &mut Attrs, name: &str) {
    if left_out(attrs).all(|other| other != name) {
        let names: Vec<_> = left_out(attrs).chain([name]).collect();
        attrs.insert(LEFT_OUT.into(), names.join(" ").into());
    }
}

/// Leaves out the largest of the grids that grow along `dim`, until the rest fit. No series or
/// append compares those.
pub fn make_room(labels: &mut Labels, dim: &str) {
    let grows = |coord: &Coord| coord.dims.len() > 1 && coord.dims.iter().any(|own| own == dim);
    while labels.coords.iter().map(bytes).sum::<u64>() > COORD_BYTES {
        let Some(most) = labels.coords.iter().filter(|it| grows(it)).map(bytes).max() else {
            return;
        };
        for coord in labels.coords.extract_if(.., |it| grows(it) && bytes(it) == most) {
            note_left_out(&mut labels.attrs, &coord.name);
        }
    }
}

/// About what a coordinate's values take once they are stored.
pub fn bytes(coord: &Coord) -> u64 {
    match &coord.values {
        CoordValues::Numbers(_, bytes) => bytes.len() as u64,
        CoordValues::Text(names) => names.iter().map(|name| name.len() as u64 + 1).sum(),
    }
}
