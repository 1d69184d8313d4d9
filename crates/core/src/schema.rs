//! What an array is, apart from its cells and labels.

use serde::{Deserialize, Serialize};

use crate::{DType, Digest, Region, Result, ensure, error, limits};

const UNNAMED: &str = ".result-";
const UNNAMED_DIGITS: usize = 24;

/// An array's dimensions, type and chunk grid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// The name of each axis.
    pub dims: Vec<String>,
    /// The type of a cell.
    pub dtype: DType,
    /// Its cells. The region's start is the grid origin.
    pub region: Region,
    /// The chunk length on each axis. Cell `x` is in chunk `x / length`.
    pub chunks: Vec<u64>,
    /// A bit for each axis of one cell that users no longer see. Such an axis stays in the grid,
    /// so no cell has to move.
    pub dropped: u8,
}

impl Schema {
    /// A new array with origin 0. Refuses what is inconsistent or past the limits.
    pub fn new(dims: Vec<String>, dtype: DType, shape: &[u64], chunks: Vec<u64>) -> Result<Self> {
        let (rank, most) = (dims.len(), limits::DIMS);
        ensure!(
            (1..=most).contains(&rank),
            Invalid,
            "an array has 1 to {most} dimensions, not {rank}"
        );
        ensure!(
            shape.len() == rank && chunks.len() == rank,
            Invalid,
            "dimensions {dims:?}, shape {shape:?} and chunks {chunks:?} differ in length"
        );
        for (axis, dim) in dims.iter().enumerate() {
            let (most, longest) = (limits::AXIS_CELLS, limits::NAME_BYTES);
            ensure!(
                (1..=longest).contains(&dim.len()),
                Invalid,
                "a dimension's name has 1 to {longest} bytes"
            );
            ensure!(!dims[..axis].contains(dim), Invalid, "dimension {dim:?} is given twice");
            for (what, len) in [("length", shape[axis]), ("chunk length", chunks[axis])] {
                ensure!(
                    (1..=most).contains(&len),
                    Invalid,
                    "the {what} of {dim:?} must be 1 to {most}, not {len}"
                );
            }
        }
        let schema = Self { dims, dtype, region: Region::of_shape(shape), chunks, dropped: 0 };
        ensure!(
            schema.bytes() <= limits::ARRAY_BYTES,
            Invalid,
            "shape {shape:?} is past the limit of 1 PiB an array"
        );
        Ok(schema)
    }

    /// A new array like this one, with other chunk lengths on some dimensions.
    pub fn rechunked<'a>(&self, lengths: impl IntoIterator<Item = (&'a str, u64)>) -> Result<Self> {
        let (mut chunks, mut given) = (self.chunks.clone(), Vec::new());
        for (dim, cells) in lengths {
            ensure!(!given.contains(&dim), Invalid, "the chunk length of {dim:?} is given twice");
            given.push(dim);
            chunks[self.axis(dim)?] = cells;
        }
        Self::new(self.dims.clone(), self.dtype, &self.region.shape(), chunks)
    }

    /// The size of the cells, uncompressed.
    pub fn bytes(&self) -> u64 {
        self.region.cells().saturating_mul(self.dtype.size() as u64)
    }

    /// The axis that users know by this name.
    pub fn axis(&self, dim: &str) -> Result<usize> {
        let axis = self.stored_axis(dim)?;
        ensure!(
            self.shows(axis),
            Invalid,
            "a reduction or a selection dropped dimension {dim:?}; selecting a range would keep it"
        );
        Ok(axis)
    }

    /// The axis with this name, even if it has been dropped.
    pub(crate) fn stored_axis(&self, dim: &str) -> Result<usize> {
        self.dims.iter().position(|name| name == dim).ok_or_else(|| {
            let dims = self.squeeze(&self.dims).join(", ");
            let dims = if dims.is_empty() { "none" } else { &dims };
            error!(Invalid, "no dimension {dim:?}; the array has {dims}")
        })
    }

    fn shows(&self, axis: usize) -> bool {
        const { assert!(limits::DIMS <= u8::BITS as usize) };
        self.dropped >> axis & 1 == 0
    }

    /// Of one item for each axis, those that users see.
    pub fn squeeze<T: Clone>(&self, items: &[T]) -> Vec<T> {
        let shown = items.iter().enumerate().filter(|&(axis, _)| self.shows(axis));
        shown.map(|(_, item)| item.clone()).collect()
    }

    /// The array as users see it, which may have no axes. Its cells are in the same C order.
    pub fn shown(&self) -> Self {
        Self {
            dims: self.squeeze(&self.dims),
            dtype: self.dtype,
            region: Region::from_iter(self.squeeze(&self.region.0)),
            chunks: self.squeeze(&self.chunks),
            dropped: 0,
        }
    }

    /// Where a box of the [shown](Self::shown) array, counted from 0, lies in the grid.
    pub fn stored(&self, shown: &Region) -> Region {
        let mut ranges = shown.0.iter().cloned();
        let range = |axis| if self.shows(axis) { ranges.next() } else { Some(0..1) };
        (0..self.dims.len()).filter_map(range).collect::<Region>().plus(&self.region.start())
    }

    /// The axis that most scans follow: time, or else the first.
    pub fn time_axis(&self) -> usize {
        self.dims.iter().position(|dim| dim.to_lowercase().contains("time")).unwrap_or(0)
    }

    /// The chunks that `cells` touches, counted from the array's first chunk.
    pub fn chunks_of(&self, cells: &Region) -> Region {
        let axes = cells.0.iter().zip(&self.region.0).zip(&self.chunks);
        axes.map(|((range, whole), &chunk)| {
            let first = whole.start / chunk;
            range.start / chunk - first..range.end.div_ceil(chunk) - first
        })
        .collect()
    }

    /// The number of chunks.
    pub fn chunk_count(&self) -> u64 {
        self.chunks_of(&self.region).cells()
    }
}

/// The name of a result that was given none. The same request gets the same name.
pub fn unnamed(user: &str, request_id: &str) -> String {
    format!("{UNNAMED}{}", &Digest::of_value(&(user, request_id)).to_string()[..UNNAMED_DIGITS])
}

/// Whether a name is of that kind.
pub fn is_unnamed(name: &str) -> bool {
    let is_hash =
        |rest: &str| rest.len() == UNNAMED_DIGITS && u128::from_str_radix(rest, 16).is_ok();
    name.strip_prefix(UNNAMED).is_some_and(is_hash)
}

/// Refuses a name that could not be an array's or a user's. Any other text is kept as it is.
pub fn check_name(name: &str) -> Result<()> {
    let longest = limits::NAME_BYTES;
    ensure!((1..=longest).contains(&name.len()), Invalid, "a name has 1 to {longest} bytes");
    ensure!(
        !name.contains(|c: char| c.is_control() || "/\\@".contains(c)),
        Invalid,
        "name {name:?} may not contain /, \\, @ or control characters"
    );
    // The name is also a variable's in Zarr, which reserves these.
    ensure!(
        is_unnamed(name)
            || !name.starts_with('.') && !name.starts_with("__") && name != "zarr.json",
        Invalid,
        "name {name:?} may not start with . or __, or be zarr.json"
    );
    Ok(())
}
