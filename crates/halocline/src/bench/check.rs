//! Comparing an output with the sequential reference, one [piece](super::pieces) at a time.

use std::{cell::Cell, sync::Arc};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use halocline_core::{Region, Schema, Step, copy_cells};
use halocline_reference::Array;
use serde_json::json;

use super::pieces::Reach;
use crate::{
    client::{Client, blocking},
    model::{ArrayInfo, Ranges},
    node::cores,
};

/// Pieces in a sample, which always has the first and the last.
const SAMPLE: usize = 12;
/// Pieces in memory at once, whatever the number of cores.
const MOST_AT_ONCE: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Coverage {
    /// Nothing, as when `bench check` follows
    None,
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

/// Cells that have been read, in C order.
struct Cells {
    region: Region,
    bytes: Vec<u8>,
}

impl Check<'_> {
    /// Fails unless the bits are the reference's. Returns the share of the cells that it compared.
    pub async fn run(&self, client: &Client, coverage: Coverage) -> Result<f64> {
        let (whole, compared) = (Region::of_shape(&self.window.shape()), Cell::new(0));
        let pieces = match coverage {
            Coverage::None => Vec::new(),
            Coverage::Sample => self.reach()?.small(&whole).sample(SAMPLE),
            Coverage::All => self.pieces()?,
        };
        self.compare_all(client, pieces, &compared).await?;
        Ok(compared.get() as f64 / whole.cells() as f64)
    }

    /// The whole output, in pieces that are cheap to read. Neighbours in the list share bricks.
    pub(super) fn pieces(&self) -> Result<Vec<Region>> {
        Ok(self.reach()?.aligned(self.output))
    }

    /// Adds to `compared` as it goes, so that a caller may stop it at any time.
    pub(super) async fn compare_all(
        &self,
        client: &Client,
        pieces: Vec<Region>,
        compared: &Cell<u64>,
    ) -> Result<()> {
        let comparisons = stream::iter(pieces).map(|piece| self.compare(client, piece, compared));
        // Even one core has a second piece on its way while it compares the first.
        comparisons.buffer_unordered(cores().clamp(2, MOST_AT_ONCE)).try_collect().await
    }

    fn reach(&self) -> Result<Reach> {
        let (shape, wanted) = (&self.output.schema.shape, self.window.shape());
        ensure!(*shape == wanted, "{} has shape {shape:?}, not {wanted:?}", self.output.name);
        Reach::of(self.step, &Schema::from(&self.source.schema))
    }

    async fn compare(&self, client: &Client, piece: Region, compared: &Cell<u64>) -> Result<()> {
        let (reach, start) = (self.reach()?, self.window.start());
        let input = |part: &Region| reach.needed(part, self.window).plus(&start);
        let (before, after) = tokio::try_join!(
            Cells::read(client, self.source, input(&piece)),
            Cells::read(client, self.output, piece.clone())
        )?;
        // The reference is quickest, and takes least memory, on a few cells at a time.
        for part in reach.small(&piece).all() {
            let (before, after, cells) = (before.clone(), after.clone(), part.cells());
            let (schema, steps) = (self.source.schema.clone(), json!([self.step]));
            let (input, axis, ranges) = (input(&part), reach.banded(), Ranges::from(&part));
            let kept = part.plus(&start).minus(&input.start()).0[axis].clone();
            let difference = blocking(move || {
                let (dtype, bytes) = (schema.dtype.to_string(), before.part(&input));
                Array::from_bytes(&schema.dims, &dtype, &input.shape(), &schema.chunks, bytes)?
                    .at_origin(&input.plus(&schema.grid_origin).start())
                    .apply(&steps)?
                    .isel(&schema.dims[axis], kept)
                    .map(|expected| expected.difference(&after.part(&part)))
            });
            if let Some(difference) = difference.await? {
                let name = &self.output.name;
                bail!("{name} differs from the reference: in box {ranges}, {difference}");
            }
            compared.set(compared.get() + cells);
        }
        Ok(())
    }
}

impl Cells {
    async fn read(client: &Client, array: &ArrayInfo, region: Region) -> Result<Arc<Self>> {
        Ok(Arc::new(Self { bytes: client.read(array, &region).await?, region }))
    }

    fn part(&self, part: &Region) -> Vec<u8> {
        let size = self.bytes.len() / self.region.cells() as usize;
        let mut bytes = vec![0; part.cells() as usize * size];
        copy_cells((&self.region, &self.bytes), (part, &mut bytes), size);
        bytes
    }
}
