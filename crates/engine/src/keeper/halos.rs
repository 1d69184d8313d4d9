//! A stencil's exchange: the cells that a brick needs from its neighbours.
//!
//! Halos are cut from the source's bricks, never from a running task, so any keeper can give them.
//! One keeper reads a brick's whole rim in a single pass, and serves all its neighbours from that.
//!
//! Keys are made from the [`Marks`] of halos, not their cells. So a rerun asks first for marks alone,
//! which cost no reading, and then for cells only in the span of time that has changed.

use std::{ops::Range, sync::Arc};

use futures::{FutureExt, future::try_join_all};
use halocline_core::{BrickId, Digest, Op, Region, Result, Smooth, copy_cells, error};
use halocline_store::{Brick, Buffer, Contents, Counts};
use tokio::time::Instant;

use super::{
    carries::PATIENCE,
    run::Run,
    runs::{Answer, Question},
    shard::{Recipe, Start},
    slabs::{Marks, Method, Starting},
    stencil::StencilPass,
};
use crate::{
    Engine,
    wire::{GetHalo, Parcel},
};

const ALL_TIME: Range<u64> = 0..u64::MAX;
const NO_TIME: Range<u64> = 0..0;

/// A brick's edges.
pub struct Rim {
    contents: Contents,
    /// The bands along them, with their cells.
    bands: Vec<(Region, Buffer)>,
}

impl Rim {
    pub fn bytes(&self) -> usize {
        let cells: usize = self.bands.iter().map(|(_, cells)| cells.len()).sum();
        cells + size_of_val(&self.contents.tiles[..])
    }
}

/// What a window has of one other brick.
struct Halo {
    cells: Region,
    marks: Marks,
    parcel: Option<Parcel>,
}

impl Engine {
    pub(crate) async fn serve_halo(
        &self,
        GetHalo { run, brick, cells, span }: GetHalo,
    ) -> Result<(Marks, Option<Parcel>, Counts)> {
        let run = self.runs.find(run).await?;
        let (question, time) = (Question::Rim(brick, span.start, span.end), run.layout.time_axis);
        let making =
            run.clone().read_rim(brick, span.clone()).map(|rim| rim.map(Arc::new).map(Answer::Rim));
        let Answer::Rim(rim) = run.answer(question, making.boxed()).await? else {
            unreachable!("a rim's key holds a rim")
        };
        let (dtype, compress) = (run.stage.input, self.settings.compress);
        let cutting = self.workers().compute(run.exchange.share, move || {
            let marks = Marks::of(&rim.contents, &cells, time);
            let Some(cells) = cells.intersect(&cells.with(time, span)) else {
                return Some((marks, None));
            };
            let (band, band_cells) = rim.bands.iter().find(|(band, _)| band.contains(&cells))?;
            let mut part = Buffer::new(cells.cells() as usize * dtype.size());
            copy_cells((band, band_cells), (&cells, &mut part), dtype.size());
            Some((marks, Some(Parcel::pack(dtype, &cells, &part, compress))))
        });
        let (marks, parcel) = cutting
            .await
            .ok_or_else(|| error!(Invalid, "the halo asked for is not on brick {brick}'s rim"))?;
        self.platform.host.reached("halo.before_send");
        Ok((marks, parcel, run.exchange.take()))
    }
}

/// The method of a stencil's brick.
struct Smoothing {
    run: Arc<Run>,
    smooth: Smooth,
    brick: BrickId,
    cells: Region,
    /// The brick's own cells that the stage reads.
    own: Region,
    halos: Vec<Halo>,
}

impl Method for Smoothing {
    fn slab_keys(&mut self, source: &Contents) -> Vec<Digest> {
        let Self { run, smooth, cells, own, halos, .. } = &*self;
        let (time, tiling) = (run.layout.time_axis, run.layout.tiling(cells));
        let (base, own) =
            (run.key("smoothed slab", &Region(Vec::new()), &()), Marks::of(source, own, time));
        let key = |slab| {
            let slab = cells.with(time, tiling.span(time, slab));
            let parts = smooth.window(&run.stage.domain, &slab).parts;
            let mut spans: Vec<_> = parts.iter().map(|(part, _)| &part.0[time]).collect();
            spans.dedup();
            let all = || halos.iter().map(|halo| &halo.marks).chain([&own]);
            let marks =
                spans.into_iter().flat_map(|span| all().flat_map(|marks| marks.within(span)));
            Digest::of_value(&(base, &slab, &parts, marks.collect::<Vec<_>>()))
        };
        tiling.positions().0[time].clone().map(key).collect()
    }

    fn start(self: Box<Self>, source: Brick, cells: Region) -> Starting {
        let Self { run, smooth, brick, own, mut halos, .. } = *self;
        Box::pin(async move {
            let time = run.layout.time_axis;
            let parts = smooth.window(&run.stage.domain, &cells).parts;
            let spans = parts.into_iter().map(|(part, _)| part.0[time].clone());
            let span = spans
                .reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
                .expect("a window has parts");
            if halos.iter().any(|halo| halo.parcel.is_none()) {
                halos = run.halos(smooth, brick, &cells, &span).await?;
            }
            let halos = halos.into_iter().filter_map(|halo| Some((halo.cells, halo.parcel?)));
            let own = own.intersect(&own.with(time, span)).expect("a window holds its cells");
            let tiling = run.layout.tiling(&cells);
            Ok(Box::new(StencilPass::new(smooth, &run.stage, source, own, tiling, halos.collect()))
                as _)
        })
    }
}

impl Run {
    pub async fn stencil_recipe(
        self: &Arc<Self>,
        smooth: Smooth,
        brick: BrickId,
        cells: &Region,
        line: u64,
    ) -> Result<Recipe> {
        let source = self.source(brick).await?;
        let span = if self.forerunner(line).is_some() { NO_TIME } else { ALL_TIME };
        let halos = self.halos(smooth, brick, cells, &span).await?;
        let marks: Vec<_> = halos.iter().map(|halo| (&halo.cells, &halo.marks)).collect();
        let parts = smooth.window(&self.stage.domain, cells).parts;
        let key = self.key("stencil", cells, &(source.entry.hash, parts, marks));
        let (run, cells, own) = (self.clone(), cells.clone(), self.cells_read(brick)?);
        let method = Smoothing { run, smooth, brick, cells, own, halos };
        Ok(Recipe { key, proofs: (0, 0), start: Start::From(source, Box::new(method)) })
    }

    /// What the window around some of a brick's cells has of other bricks. Their values come too,
    /// unless `span` is empty. Any other must cover the window.
    async fn halos(
        &self,
        smooth: Smooth,
        brick: BrickId,
        cells: &Region,
        span: &Range<u64>,
    ) -> Result<Vec<Halo>> {
        let window = smooth.window(&self.stage.domain, cells);
        let mut wanted = Vec::new();
        for (part, offset) in &window.parts {
            for neighbour in self.layout.bricks(part).filter(|&neighbour| neighbour != brick) {
                let piece = (
                    neighbour,
                    self.layout.clip(neighbour, part).expect("the brick touches the part"),
                );
                if smooth.reaches(&piece.1.plus(offset), &window.inner) && !wanted.contains(&piece)
                {
                    wanted.push(piece);
                }
            }
        }
        let fetch = |(brick, cells): (BrickId, Region)| async move {
            let call = GetHalo { run: self.id, brick, cells, span: span.clone() };
            let (marks, parcel, counts) =
                self.engine.peers.any(self.keepers(brick), &call, PATIENCE, &self.account).await?;
            self.account.merge(&counts);
            self.account.add("most_rounds", 1);
            self.engine.platform.host.reached("halo.received");
            Ok::<_, halocline_core::Error>(Halo { cells: call.cells, marks, parcel })
        };
        try_join_all(wanted.into_iter().map(fetch)).await
    }

    async fn read_rim(self: Arc<Self>, brick: BrickId, span: Range<u64>) -> Result<Rim> {
        let Op::Smooth(smooth) = self.stage.op else {
            return Err(error!(Invalid, "this stage is not a stencil"));
        };
        let (source, cells) = (self.source(brick).await?, self.cells_read(brick)?);
        let _turn = self.summary_turns.acquire().await;
        let (start, size) = (Instant::now(), self.stage.input.size());
        let (tiling, wanted) =
            (self.layout.tiling(&cells), cells.with(self.layout.time_axis, span));
        let bands = smooth.rim(&self.reads, &cells).into_iter();
        let bands: Vec<_> = bands.filter_map(|band| band.intersect(&wanted)).collect();
        let on_rim = |position: &Vec<u64>| {
            bands.iter().any(|band| band.intersect(&tiling.tile(position)).is_some())
        };
        let positions: Vec<_> = cells
            .intersect(&wanted)
            .into_iter()
            .flat_map(|it| tiling.touching(&it).points())
            .filter(on_rim)
            .collect();
        let mut source = self.open(source, &self.exchange).await?;
        source.read_ahead(positions.iter().cloned());
        let rim: Vec<_> = bands
            .into_iter()
            .map(|band| (Buffer::new(band.cells() as usize * size), band))
            .map(|(cells, band)| (band, cells))
            .collect();
        let state = (source, positions.into_iter(), Buffer::default(), rim);
        let reading =
            self.engine.in_steps(&self.exchange, state, |(source, positions, cells, rim)| {
                let Some(position) = positions.next() else { return Ok(false) };
                let size = source.contents().dtype.size();
                let (tile, _) = source.read_tile(&position, cells)?;
                rim.iter_mut()
                    .for_each(|(band, into)| copy_cells((&tile, cells), (band, into), size));
                Ok(true)
            });
        let (source, _, _, bands) = reading.await?;
        self.exchange.add("summarise_us", start.elapsed().as_micros() as u64);
        Ok(Rim { contents: source.contents().clone(), bands })
    }
}
