//! The cells of a NetCDF variable that nobody wrote, which hold its fill value.
//!
//! HDF5 would give some as zeros: the records past a variable's own length and, if it was written
//! with filling off, the chunks that were never stored.

use std::collections::HashSet;

use bytes::Bytes;
use halocline_core::{DType, Region, Result, copy_cells};
use hdf5_reader::{
    Dataset, Hdf5File,
    messages::{HdfMessage, fill_value::FillTime},
};

use super::{chunk_index, damaged, dataset::Variable, stored::Stored};
use crate::{cf, grid, numbers::cast};

/// HDF5's "never", which the library takes for another setting.
const NEVER_FILLED: FillTime = FillTime::Always;
/// The last step is searched for a written cell in slabs of this size.
const SLAB_BYTES: u64 = 256 << 10;

/// Where a variable has no cells, and what stands for them.
pub struct Unwritten {
    fill: Vec<u8>,
    /// The cells that the dataset itself has.
    own: Region,
    /// With filling off, the shape of a chunk, and the corner of each that is stored.
    stored: Option<(Vec<u64>, HashSet<Vec<u64>>)>,
}

impl Unwritten {
    pub fn find(
        hdf5: &Hdf5File,
        cells: &Dataset,
        variable: &Variable,
        dtype: DType,
    ) -> Result<Self> {
        let header = hdf5.get_or_parse_header(cells.address()).map_err(damaged)?;
        let is_unfilled = (header.messages.iter())
            .any(|it| matches!(it, HdfMessage::FillValue(fill) if fill.fill_time == NEVER_FILLED));
        let stored = if is_unfilled { chunk_index::stored(hdf5, cells)? } else { None };
        let fill = fill(variable, "_FillValue", dtype);
        Ok(Self { fill, own: Region::of_shape(cells.shape()), stored })
    }

    /// A region's cells, with the fill value in those that are unwritten.
    pub fn fill(&self, region: &Region, cells: Bytes) -> Bytes {
        let own = self.own.intersect(region);
        let written: Vec<_> = match (own, &self.stored) {
            (Some(own), Some((sides, corners))) => {
                let is_stored = |piece: &Region| {
                    let corner = piece.0.iter().zip(sides).map(|(it, side)| it.start / side * side);
                    corners.contains(&corner.collect::<Vec<_>>())
                };
                grid::pieces(&own, sides).filter(is_stored).collect()
            }
            (own, _) => Vec::from_iter(own),
        };
        if written.iter().map(Region::cells).sum::<u64>() == region.cells() {
            return cells;
        }
        let (size, mut filled) = (self.fill.len(), self.fill.repeat(region.cells() as usize));
        for piece in written {
            let mut own = vec![0; piece.cells() as usize * size];
            copy_cells((region, &cells), (&piece, &mut own), size);
            copy_cells((&piece, &own), (region, &mut filled), size);
        }
        filled.into()
    }
}

/// Whether a variable's fill is NetCDF's default, and it does not name that as its missing value.
/// Among bytes the default is an ordinary number.
pub fn is_fill_unnamed(variable: &Variable, dtype: DType) -> bool {
    let is_missing_value = variable.attrs.contains_key("missing_value")
        && fill(variable, "missing_value", dtype) == fill(variable, "_FillValue", dtype);
    dtype.size() > 1 && !variable.attrs.contains_key("_FillValue") && !is_missing_value
}

/// Whether every cell at the last index of a variable's first dimension holds its fill.
pub fn ends_in_fill(stored: &Stored, variable: &Variable, dtype: DType) -> Result<bool> {
    let (shape, fill) = (&variable.shape, fill(variable, "_FillValue", dtype));
    let last = Region::of_shape(shape).with(0, shape[0] - 1..shape[0]);
    let sides = match stored.unit() {
        Some(unit) => unit.to_vec(),
        None => grid::rows(&last.shape(), dtype.size(), SLAB_BYTES),
    };
    // A map often starts with land, so its middle cell is the likelier to end the search.
    let middle = last.0.iter().map(|it| it.start.midpoint(it.end)).map(|at| at..at + 1).collect();
    for slab in [middle].into_iter().chain(grid::pieces(&last, &sides)) {
        if stored.read_once(&slab)?.chunks_exact(fill.len()).any(|cell| cell != fill) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The bytes of the value that a variable's `attribute` names, or else of NetCDF's default fill.
fn fill(variable: &Variable, attribute: &str, dtype: DType) -> Vec<u8> {
    let named = variable.attrs.get(attribute);
    if dtype.is_float() {
        let named = named.and_then(|it| it.as_f64().or_else(|| it.as_str()?.parse().ok()));
        return cast(named.unwrap_or(cf::FLOAT_FILL).to_le_bytes().into(), DType::Float64, dtype);
    }
    let named = named.and_then(|it| {
        it.as_number()?.as_i128().or_else(|| it.as_f64().map(|float| float as i128))
    });
    let default = match dtype {
        DType::Int64 => i128::from(i64::MIN + 2),
        DType::UInt64 => i128::from(u64::MAX - 1),
        _ if dtype.is_unsigned() => -1,
        _ => 1 - (1 << (8 * dtype.size() - 1)),
    };
    named.unwrap_or(default).to_le_bytes()[..dtype.size()].into()
}
