//! The cells of a NetCDF-4 variable that nobody wrote, and that HDF5 would give as zeros.
//!
//! They are the records past a variable's own length and, if it was written with filling off, the
//! chunks that were never stored.

use std::collections::HashSet;

use bytes::Bytes;
use halocline_core::{DType, Region, Result, copy_cells};
use hdf5_reader::{
    Dataset, Hdf5File,
    messages::{HdfMessage, fill_value::FillTime},
};

use super::{chunk_index, damaged, dataset::Variable};
use crate::{cf, grid, numbers::cast};

/// HDF5's "never", which the library takes for another setting.
const NEVER_FILLED: FillTime = FillTime::Always;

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
        Ok(Self { fill: fill(variable, dtype), own: Region::of_shape(cells.shape()), stored })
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

/// The bytes of a variable's `_FillValue`, or else of NetCDF's default for its type.
fn fill(variable: &Variable, dtype: DType) -> Vec<u8> {
    let named = variable.attrs.get("_FillValue");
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
