//! Comparing an output with the sequential reference, one piece at a time.
//!
//! A scan's piece is a pencil through the whole of its axis, so it meets every carry. A smoothing's
//! is a set of whole planes or, if a plane is too large, a band of whole rows, so it crosses the
//! edges of bricks and the wrap.

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use halocline_core::{Region, Schema, Step};
use halocline_reference::Array;
use serde_json::json;

use crate::{
    client::{Client, blocking},
    model::{ArrayInfo, Ranges},
    node::cores,
};

const PIECE_CELLS: u64 = 1 << 19;
/// Pieces in a sample, which always has the first and the last.
const SAMPLE: usize = 12;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Coverage {
    /// Random pencils through the scan's axis, or random planes
    Sample,
    /// Every cell
    All,
}

/// The claim that `output` is `step` applied to the `window` of `source`.
pub struct Check<'a> {
    pub source: &'a ArrayInfo,
    pub window: &'a Region,
    pub step: &'a Step,
    pub output: &'a ArrayInfo,
}

/// How a step ties cells together.
struct Reach {
    /// The axis that a piece spans.
    whole: usize,
    /// The axis on which a piece needs a margin, and its width.
    margin: Option<(usize, u64)>,
}

impl Check<'_> {
    /// Fails unless the bits are the reference's. Returns the share of the cells that it compared.
    pub async fn run(&self, client: &Client, coverage: Coverage) -> Result<f64> {
        let (shape, wanted) = (&self.output.schema.shape, self.window.shape());
        ensure!(*shape == wanted, "{} has shape {shape:?}, not {wanted:?}", self.output.name);
        let reach = &Reach::of(self.step, &Schema::from(&self.source.schema))?;
        let whole = Region::of_shape(shape);
        let sides = reach.piece_shape(shape);
        let grid: Region =
            shape.iter().zip(&sides).map(|(len, &side)| 0..len.div_ceil(side)).collect();
        let piece = |place| -> Region {
            let axes = grid.point(place).into_iter().zip(&sides).zip(shape);
            axes.map(|((i, side), &len)| i * side..len.min((i + 1) * side)).collect()
        };
        let compared = stream::iter(coverage.places(grid.cells()))
            .map(|place| self.compare(client, reach, piece(place)))
            .buffer_unordered(cores().min(16));
        let cells = compared.try_fold(0, |sum, cells| async move { Ok(sum + cells) }).await?;
        Ok(cells as f64 / whole.cells() as f64)
    }

    async fn compare(&self, client: &Client, reach: &Reach, piece: Region) -> Result<u64> {
        let (axis, margin) = reach.margin.unwrap_or((reach.whole, 0));
        let kept = piece.0[axis].clone();
        let needed =
            kept.start.saturating_sub(margin)..self.window.len(axis).min(kept.end + margin);
        let input = piece.with(axis, needed.clone()).plus(&self.window.start());
        let (before, after) =
            tokio::try_join!(client.read(self.source, &input), client.read(self.output, &piece))?;
        let (schema, steps) = (self.source.schema.clone(), json!([self.step]));
        let difference = blocking(move || {
            let dtype = schema.dtype.to_string();
            Array::from_bytes(&schema.dims, &dtype, &input.shape(), &schema.chunks, before)?
                .at_origin(&input.plus(&schema.grid_origin).start())
                .apply(&steps)?
                .isel(&schema.dims[axis], kept.start - needed.start..kept.end - needed.start)
                .map(|expected| expected.difference(&after))
        });
        if let Some(difference) = difference.await? {
            let (name, ranges) = (&self.output.name, Ranges::from(&piece));
            bail!("{name} differs from the reference: in box {ranges}, {difference}");
        }
        Ok(piece.cells())
    }
}

impl Coverage {
    fn places(self, count: u64) -> Vec<u64> {
        if self == Self::All || count <= SAMPLE as u64 {
            return (0..count).collect();
        }
        let mut places = std::collections::BTreeSet::from([0, count - 1]);
        while places.len() < SAMPLE {
            places.insert(fastrand::u64(..count));
        }
        places.into_iter().collect()
    }
}

impl Reach {
    fn of(step: &Step, schema: &Schema) -> Result<Self> {
        match step {
            Step::Cumsum { dim, .. } | Step::Cummax { dim } | Step::Ffill { dim, .. } => {
                Ok(Self { whole: schema.axis(dim)?, margin: None })
            }
            Step::Smooth { dims, passes, .. } => {
                let margin = Some((schema.axis(&dims[0])?, u64::from(*passes)));
                Ok(Self { whole: schema.axis(&dims[1])?, margin })
            }
            _ => bail!("the benchmark does not run {step:?}"),
        }
    }

    /// Halves the longest free axis, and only then the one with a margin, until a piece is small.
    fn piece_shape(&self, shape: &[u64]) -> Vec<u64> {
        let mut sides = shape.to_vec();
        let is_free = |axis| self.margin.is_none_or(|(banded, _)| axis != banded);
        while Region::of_shape(&sides).cells() > PIECE_CELLS {
            let cuttable = (0..sides.len()).filter(|&axis| axis != self.whole && sides[axis] > 1);
            let Some(axis) = cuttable.max_by_key(|&axis| (is_free(axis), sides[axis])) else {
                break;
            };
            sides[axis] = sides[axis].div_ceil(2);
        }
        sides
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_span_the_scan_or_the_plane() {
        let (scan, smooth) =
            (Reach { whole: 0, margin: None }, Reach { whole: 3, margin: Some((2, 1)) });
        assert_eq!(scan.piece_shape(&[1024, 4, 256, 1024]), [1024, 4, 16, 8]);
        assert_eq!(scan.piece_shape(&[1 << 30, 1, 2, 2]), [1 << 30, 1, 1, 1]);
        assert_eq!(smooth.piece_shape(&[1024, 4, 256, 1024]), [2, 1, 256, 1024]);
        assert_eq!(smooth.piece_shape(&[9, 4, 4096, 8192]), [1, 1, 64, 8192]);
    }
}
