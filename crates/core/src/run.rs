//! A user's own function, as an operator runs it. The `program` crate verifies and interprets it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Coord, CoordValues, DType, Digest};

/// Some outputs of a program, which takes the operator's inputs in their order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// The program's JSON, which the planner has verified.
    pub program: Arc<str>,
    /// A hash of what the program computes.
    pub key: Digest,
    /// The size of each of its core dimensions.
    pub sizes: Vec<u64>,
    /// The places of the outputs among the program's. Only whole lines may give several, which then
    /// follow each other along the last axis. If their types differ, floats are held as float64, and
    /// an operator of int64 has the bits of those.
    pub outputs: Vec<usize>,
    /// The most lines that are run at once, and the memory that this takes.
    pub lanes: usize,
    /// See `lanes`.
    pub memory_bytes: u64,
    /// About the nanoseconds that a line takes, if it has no loop.
    pub cost: u64,
    /// Whether it has one, so that nobody can tell how long it takes.
    #[serde(default)]
    pub loops: bool,
    /// What names a line that fails. They are no part of a reuse key.
    pub rulers: Vec<Ruler>,
}

/// A program of cells that is a step along an axis. Its last inputs are its *states*, which take the
/// values of its first outputs from the step before. The operator's own inputs give the first step's.
///
/// It is a scan whose whole axis counts as one chunk. So a brick has no carry, and its seed and its
/// total are the states before and after it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recur {
    /// The step.
    pub run: Run,
    /// The axis.
    pub axis: usize,
    /// The number of states.
    pub states: usize,
    /// Their size, for one line.
    pub state_bytes: u64,
}

/// The labels along one of the axes that a program's lines are spread over.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ruler {
    /// The axis of the operator's grid.
    pub axis: usize,
    /// Its dimension.
    pub dim: String,
    /// Its labels from the start of the operator's domain. Of evenly spaced ones it has the first two.
    labels: Option<CoordValues>,
    /// The attributes that say which times those count, if they do.
    clock: Vec<(String, String)>,
}

impl Ruler {
    /// It leaves out labels that would take more than `most_bytes`.
    pub fn new(axis: usize, dim: &str, coord: Option<Coord>, most_bytes: u64) -> Self {
        let attrs = coord.iter().flat_map(|coord| &coord.attrs);
        let clock =
            attrs.filter_map(|(name, text)| Some((name.clone(), text.as_str()?.into()))).collect();
        let mut labels = coord.map(|coord| coord.values);
        if let Some(CoordValues::Numbers(dtype, bytes)) = &mut labels
            && (bytes.as_chunks().0.iter().zip(0..))
                .all(|(label, index)| evenly_spaced(*dtype, bytes, index) == Some(*label))
            && dtype.size() == 8
        {
            bytes.truncate(16);
        }
        let mut ruler = Self { axis, dim: dim.into(), labels, clock };
        if ruler.bytes() > most_bytes {
            (ruler.labels, ruler.clock) = (None, Vec::new());
        }
        ruler
    }

    /// About its size in a formula.
    pub fn bytes(&self) -> u64 {
        postcard::experimental::serialized_size(self).map_or(u64::MAX, |bytes| bytes as u64)
    }

    /// A coordinate with only the label at this index.
    pub fn label(&self, index: u64) -> Option<Coord> {
        let values = match self.labels.as_ref()? {
            CoordValues::Text(names) => CoordValues::Text(vec![names.get(index as usize)?.clone()]),
            CoordValues::Numbers(dtype, bytes) => {
                let listed = bytes.chunks(dtype.size()).nth(index as usize).map(<[u8]>::to_vec);
                let cell =
                    listed.or_else(|| evenly_spaced(*dtype, bytes, index).map(Into::into))?;
                CoordValues::Numbers(*dtype, cell.into())
            }
        };
        let attrs =
            self.clock.iter().map(|(name, text)| (name.clone(), text.clone().into())).collect();
        Some(Coord { name: self.dim.clone(), dims: vec![self.dim.clone()], values, attrs })
    }
}

/// The label at an index, if all were as far apart as the first two.
fn evenly_spaced(dtype: DType, labels: &[u8], index: u64) -> Option<[u8; 8]> {
    let &[first, second] = labels.as_chunks::<8>().0.first_chunk()?;
    match dtype {
        DType::Int64 => {
            let [first, second] = [first, second].map(i64::from_le_bytes);
            let step = second.wrapping_sub(first);
            Some(first.wrapping_add(step.wrapping_mul(index as i64)).to_le_bytes())
        }
        DType::Float64 => {
            let [first, second] = [first, second].map(f64::from_le_bytes);
            Some((first + (second - first) * index as f64).to_le_bytes())
        }
        _ => None,
    }
}
