//! A whole array in memory.

use std::collections::BTreeMap;

use crate::{Coordinate, DType, Error, Result, dtype::Cell, error::require};

/// Cells in C order, with the chunk grid that fixes the order of a float sum.
/// Two arrays are equal only if their bits are.
#[derive(Clone, Debug, PartialEq)]
pub struct Array {
    /// The name of each axis.
    pub dims: Vec<String>,
    /// The type of a cell.
    pub dtype: DType,
    /// The length of each axis.
    pub shape: Vec<u64>,
    /// The chunk length on each axis.
    pub chunks: Vec<u64>,
    /// Cell `x` lies in chunk `(grid_origin + x) / chunk`.
    pub grid_origin: Vec<u64>,
    /// The cells, little-endian.
    pub bytes: Vec<u8>,
    /// The labels of those dimensions that have them.
    pub coords: BTreeMap<String, Coordinate>,
}

impl Array {
    /// An array with origin 0. `dtype` is a NumPy name, and the bytes are kept as they are.
    pub fn from_bytes(
        dims: &[impl AsRef<str>],
        dtype: &str,
        shape: &[u64],
        chunks: &[u64],
        bytes: Vec<u8>,
    ) -> Result<Self> {
        let (rank, dtype) = (dims.len(), DType::named(dtype)?);
        require(shape.len() == rank && chunks.len() == rank, "a length and a chunk for each dim")?;
        require(!shape.contains(&0) && !chunks.contains(&0), "no length may be 0")?;
        let size = shape.iter().product::<u64>() * dtype.size() as u64;
        require(bytes.len() as u64 == size, "the bytes must fill the shape")?;
        Ok(Self {
            dims: dims.iter().map(|dim| dim.as_ref().to_owned()).collect(),
            dtype,
            shape: shape.to_vec(),
            chunks: chunks.to_vec(),
            grid_origin: vec![0; rank],
            bytes,
            coords: BTreeMap::new(),
        })
    }

    /// The same cells at another place on the grid, such as a piece read from a larger array.
    pub fn at_origin(self, grid_origin: &[u64]) -> Self {
        assert_eq!(grid_origin.len(), self.dims.len(), "an origin for each dimension");
        Self { grid_origin: grid_origin.to_vec(), ..self }
    }

    /// Every cell as an `f64`.
    pub fn floats(&self) -> Vec<f64> {
        self.cells().map(|cell| f64::decode(self.dtype, cell)).collect()
    }

    /// Every cell of an integer or bool array.
    pub fn integers(&self) -> Vec<i128> {
        assert!(!self.dtype.is_float(), "floats are not integers");
        self.cells().map(|cell| i128::decode(self.dtype, cell)).collect()
    }

    /// Says where `bytes` first differs from this array's cells, if it does.
    pub fn difference(&self, bytes: &[u8]) -> Option<String> {
        if bytes.len() != self.bytes.len() {
            return Some(format!("{} bytes, not {}", bytes.len(), self.bytes.len()));
        }
        let pairs = self.cells().zip(bytes.chunks_exact(self.dtype.size()));
        let (place, (ours, theirs)) = pairs.enumerate().find(|(_, (a, b))| a != b)?;
        let show = |cell| format!("{:?} {cell:02x?}", f64::decode(self.dtype, cell));
        Some(format!("cell {:?} is {}, not {}", self.index(place), show(theirs), show(ours)))
    }

    pub(crate) fn axis(&self, dim: &str) -> Result<usize> {
        let axis = self.dims.iter().position(|name| name == dim);
        axis.ok_or_else(|| Error::Invalid(format!("no dimension {dim:?}")))
    }

    /// The cells between one index and the next along an axis.
    pub(crate) fn stride(&self, axis: usize) -> usize {
        self.shape[axis + 1..].iter().product::<u64>() as usize
    }

    /// The index of the cell at this place in C order.
    pub(crate) fn index(&self, place: usize) -> Vec<u64> {
        let along = |axis| (place / self.stride(axis)) as u64 % self.shape[axis];
        (0..self.shape.len()).map(along).collect()
    }

    /// The place in C order of the cell with this index.
    pub(crate) fn place(&self, index: &[u64]) -> usize {
        index.iter().zip(&self.shape).fold(0, |place, (x, len)| place * len + x) as usize
    }

    /// The number of cells.
    pub fn count(&self) -> usize {
        self.shape.iter().product::<u64>() as usize
    }

    pub(crate) fn cells(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.bytes.chunks_exact(self.dtype.size())
    }

    /// An array on this grid with other cells.
    pub(crate) fn with_cells<T: Cell>(&self, dtype: DType, cells: &[T]) -> Self {
        let mut bytes = vec![0; cells.len() * dtype.size()];
        for (cell, bytes) in cells.iter().zip(bytes.chunks_exact_mut(dtype.size())) {
            cell.encode(dtype, bytes);
        }
        Self { dtype, ..self.with_bytes(bytes) }
    }

    pub(crate) fn with_bytes(&self, bytes: Vec<u8>) -> Self {
        Self {
            dims: self.dims.clone(),
            dtype: self.dtype,
            shape: self.shape.clone(),
            chunks: self.chunks.clone(),
            grid_origin: self.grid_origin.clone(),
            bytes,
            coords: self.coords.clone(),
        }
    }

    /// Every cell, after `change` has been applied to each line that runs along an axis.
    pub(crate) fn map_lines<T: Cell>(&self, axis: usize, change: impl Fn(&mut [T])) -> Vec<T> {
        self.remake_lines(axis, |mut line, _| {
            change(&mut line);
            line
        })
    }

    /// The cells, in C order, of the lines that `make` gives for those along an axis. They may have
    /// another length. It is also told the place of each line's first cell.
    pub(crate) fn remake_lines<T: Cell, U: Copy>(
        &self,
        axis: usize,
        mut make: impl FnMut(Vec<T>, usize) -> Vec<U>,
    ) -> Vec<U> {
        let cells: Vec<T> = self.cells().map(|cell| T::decode(self.dtype, cell)).collect();
        let (len, stride) = (self.shape[axis] as usize, self.stride(axis));
        let mut made = Vec::new();
        for block in (0..cells.len()).step_by(len * stride) {
            let line = |first| make((0..len).map(|x| cells[first + x * stride]).collect(), first);
            let lines: Vec<_> = (block..block + stride).map(line).collect();
            (0..lines[0].len()).for_each(|x| made.extend(lines.iter().map(|line| line[x])));
        }
        made
    }
}
