//! Comparing an output with the sequential reference, one [piece](super::pieces) at a time.

use std::{cell::Cell, sync::Arc};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use halocline_core::{Missing, Region, Schema, Step, copy_cells};
use halocline_reference::{Array, Running, Scan};
use parking_lot::Mutex;
use serde_json::json;

use super::pieces::{Grid, Reach, WHOLE_CELLS};
use crate::{
    client::{Client, blocking},
    model::{ArrayInfo, ArraySchema, Ranges},
    node::cores,
};

/// Pieces in a sample, which always has the first and the last.
const SAMPLE: usize = 12;
/// Pieces in memory at once, whatever the number of cores.
const MOST_AT_ONCE: usize = 16;
const CALL_BYTES: u64 = 32 << 20;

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
        let most = if self.running().is_some() { u64::MAX } else { WHOLE_CELLS };
        let array = if self.dropped_axis()?.is_some() { self.source } else { self.output };
        Ok(self.reach()?.aligned(array, most))
    }

    /// Adds to `compared` as it goes, so that a caller may stop it at any time.
    pub(super) async fn compare_all(
        &self,
        client: &Client,
        pieces: Vec<Region>,
        compared: &Cell<u64>,
    ) -> Result<()> {
        let comparisons = stream::iter(pieces).map(|piece| async move {
            match self.running() {
                Some(running) => self.compare_in_slabs(client, piece, running, compared).await,
                None => self.compare_whole(client, piece, compared).await,
            }
        });
        // Even one core has a second piece on its way while it compares the first.
        comparisons.buffer_unordered(cores().clamp(2, MOST_AT_ONCE)).try_collect().await
    }

    fn reach(&self) -> Result<Reach> {
        let (shape, wanted) = (&self.output.schema.shape, self.made_from(self.window)?.shape());
        ensure!(*shape == wanted, "{} has shape {shape:?}, not {wanted:?}", self.output.name);
        Reach::of(self.step, &Schema::from(&self.source.schema))
    }

    /// The axis that the output lacks, if the step is a mean.
    fn dropped_axis(&self) -> Result<Option<usize>> {
        let Step::Mean(totals) = self.step else { return Ok(None) };
        Ok(Some(Schema::from(&self.source.schema).axis(&totals.dims[0])?))
    }

    /// The output's cells that a piece stands for.
    fn made_from(&self, piece: &Region) -> Result<Region> {
        let dropped = self.dropped_axis()?;
        let kept = piece.0.iter().enumerate().filter(|(axis, _)| Some(*axis) != dropped);
        Ok(kept.map(|(_, range)| range.clone()).collect())
    }

    /// The reference in slabs, if it has this step.
    fn running(&self) -> Option<Running> {
        let (scan, dim) = match self.step {
            Step::Cumsum {
                dim,
                missing: Missing::Skip,
                dtype: None,
                reverse: false,
                reset: None,
                by: None,
            } => (Scan::Cumsum, dim),
            Step::Cummax { dim } => (Scan::Cummax, dim),
            Step::Ffill { dim, limit: None } => (Scan::Ffill, dim),
            _ => return None,
        };
        self.source.schema.dtype.is_float().then(|| Running::new(scan, dim))
    }

    async fn compare_in_slabs(
        &self,
        client: &Client,
        pencil: Region,
        mut running: Running,
        compared: &Cell<u64>,
    ) -> Result<()> {
        let slabs = self.reach()?.slabs(pencil, &self.output.tile_shape);
        let mut slabs = stream::iter(slabs.all()).map(|slab| self.read(client, slab)).buffered(2);
        while let Some((before, after)) = slabs.try_next().await? {
            let (schema, slab) = (self.source.schema.clone(), after.region.clone());
            let difference;
            (running, difference) = blocking(move || {
                let expected = array(&schema, &before.region, before.bytes);
                let expected = expected.and_then(|slab| running.next(&slab));
                (running, expected.map(|expected| expected.difference(&after.bytes)))
            })
            .await;
            self.tally(&slab, difference?, compared)?;
        }
        Ok(())
    }

    async fn compare_whole(
        &self,
        client: &Client,
        piece: Region,
        compared: &Cell<u64>,
    ) -> Result<()> {
        let (reach, start) = (self.reach()?, self.window.start());
        let cells = Arc::new(self.read(client, piece.clone()).await?);
        // The reference is quickest, and takes least memory, on a few cells at a time.
        for part in reach.small(&piece).all() {
            let (schema, steps) = (self.source.schema.clone(), json!([self.step]));
            let (input, axis) = (reach.needed(&part, self.window).plus(&start), reach.banded());
            let kept = part.plus(&start).minus(&input.start()).0[axis].clone();
            let (cells, found) = (cells.clone(), cells.1.part(&self.made_from(&part)?));
            let is_reduced = self.dropped_axis()?.is_some();
            let difference = blocking(move || {
                let expected = array(&schema, &input, cells.0.part(&input))?.apply(&steps)?;
                if is_reduced {
                    return Ok(expected.difference(&found));
                }
                expected.isel(&schema.dims[axis], kept).map(|expected| expected.difference(&found))
            });
            self.tally(&part, difference.await?, compared)?;
        }
        Ok(())
    }

    /// What a box of the output is made from, and the box itself.
    async fn read(&self, client: &Client, region: Region) -> Result<(Cells, Cells)> {
        let input = self.reach()?.needed(&region, self.window).plus(&self.window.start());
        tokio::try_join!(
            Cells::read(client, self.source, input),
            Cells::read(client, self.output, self.made_from(&region)?)
        )
    }

    fn tally(&self, part: &Region, difference: Option<String>, compared: &Cell<u64>) -> Result<()> {
        if let Some(difference) = difference {
            let (name, ranges) = (&self.output.name, Ranges::from(part));
            bail!("{name} differs from the reference: in box {ranges}, {difference}");
        }
        compared.set(compared.get() + part.cells());
        Ok(())
    }
}

/// A box of an array, in its place on the chunk grid.
fn array(
    schema: &ArraySchema,
    region: &Region,
    bytes: Vec<u8>,
) -> halocline_reference::Result<Array> {
    let (dtype, origin) = (schema.dtype.to_string(), region.plus(&schema.grid_origin).start());
    Ok(Array::from_bytes(&schema.dims, &dtype, &region.shape(), &schema.chunks, bytes)?
        .at_origin(&origin))
}

impl Cells {
    /// Reads in few calls. Each costs the catalog's leader two answers, and every machine may be asking.
    async fn read(client: &Client, array: &ArrayInfo, region: Region) -> Result<Self> {
        let size = array.schema.dtype.size();
        let bytes = Arc::new(Mutex::new(vec![0; region.cells() as usize * size]));
        let (whole, filling) = (region.clone(), bytes.clone());
        let sink = move |part: &Region, cells: &[u8]| {
            copy_cells((part, cells), (&whole, &mut filling.lock()), size);
            Ok(())
        };
        let parts = Grid::of_reads(&region, &array.tile_shape, CALL_BYTES / size as u64);
        client.download(array, parts.all().collect(), sink).await?;
        Ok(Self { region, bytes: std::mem::take(&mut bytes.lock()) })
    }

    fn part(&self, part: &Region) -> Vec<u8> {
        let size = self.bytes.len() / self.region.cells() as usize;
        let mut bytes = vec![0; part.cells() as usize * size];
        copy_cells((&self.region, &self.bytes), (part, &mut bytes), size);
        bytes
    }
}
