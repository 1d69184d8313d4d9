//! A stencil's exchange: the cells that a brick needs from its neighbours.
//!
//! Halos are cut from the source's bricks, never from a running task, so any keeper can give them.
//! One keeper reads a brick's whole rim in a single pass, and serves all its neighbours from that.

use std::sync::Arc;

use futures::{FutureExt, future::try_join_all};
use halocline_core::{BrickId, Digest, Op, Region, Result, Smooth, copy_cells, error};
use halocline_store::{Brick, Buffer, Counts};
use tokio::time::Instant;

use super::{
    carries::PATIENCE,
    run::Run,
    runs::{Answer, Question},
    shard::Recipe,
    stencil::StencilPass,
};
use crate::{
    Engine,
    wire::{GetHalo, Parcel},
};

/// The bands along a brick's edges, with their cells.
pub type Rim = Vec<(Region, Buffer)>;

impl Engine {
    pub(crate) async fn serve_halo(
        &self,
        GetHalo { run, brick, cells }: GetHalo,
    ) -> Result<(Parcel, Counts)> {
        let run = self.runs.find(run).await?;
        let making = run.clone().read_rim(brick).map(|rim| rim.map(Arc::new).map(Answer::Rim));
        let Answer::Rim(rim) = run.answer(Question::Rim(brick), making.boxed()).await? else {
            unreachable!("a rim's key holds a rim")
        };
        let (dtype, compress) = (run.stage.input, self.settings.compress);
        let cutting = self.workers().compute(run.exchange.share, move || {
            let (band, band_cells) = rim.iter().find(|(band, _)| band.contains(&cells))?;
            let mut part = Buffer::new(cells.cells() as usize * dtype.size());
            copy_cells((band, band_cells), (&cells, &mut part), dtype.size());
            Some(Parcel::pack(dtype, &cells, &part, compress))
        });
        let parcel = cutting
            .await
            .ok_or_else(|| error!(Invalid, "the halo asked for is not on brick {brick}'s rim"))?;
        self.platform.host.reached("halo.before_send");
        Ok((parcel, run.exchange.take()))
    }
}

impl Run {
    pub async fn stencil_recipe(
        self: &Arc<Self>,
        smooth: Smooth,
        brick: BrickId,
        cells: &Region,
        source: Option<Digest>,
    ) -> Result<Recipe> {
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
            let call = GetHalo { run: self.id, brick, cells };
            let (parcel, counts) =
                self.engine.peers.any(self.keepers(brick), &call, PATIENCE, &self.account).await?;
            self.account.merge(&counts);
            self.account.add("most_rounds", 1);
            self.engine.platform.host.reached("halo.received");
            Ok::<_, halocline_core::Error>((call.cells, parcel))
        };
        let halos = try_join_all(wanted.into_iter().map(fetch)).await?;
        let hashes: Vec<_> = halos.iter().map(|(cells, parcel)| (cells, parcel.hash)).collect();
        let key = self.key("stencil", cells, &(source, &window.parts, hashes));
        let (stage, tiling, own) =
            (self.stage.clone(), self.layout.tiling(cells), self.cells_read(brick)?);
        let start = move |source: Option<Brick>| -> Box<dyn super::brick::Producer> {
            let source = source.expect("a stencil has a source");
            Box::new(StencilPass::new(smooth, &stage, source, own, tiling, halos))
        };
        Ok(Recipe { key, proofs: (0, 0), start: Box::new(start) })
    }

    async fn read_rim(self: Arc<Self>, brick: BrickId) -> Result<Rim> {
        let Op::Smooth(smooth) = self.stage.op else {
            return Err(error!(Invalid, "this stage is not a stencil"));
        };
        let (source, cells) = (self.source(brick).await?, self.cells_read(brick)?);
        let _turn = self.summary_turns.acquire().await;
        let (start, size) = (Instant::now(), self.stage.input.size());
        let (bands, tiling) = (smooth.rim(&self.reads, &cells), self.layout.tiling(&cells));
        let on_rim = |position: &Vec<u64>| {
            bands.iter().any(|band| band.intersect(&tiling.tile(position)).is_some())
        };
        let positions: Vec<_> = tiling.positions().points().filter(on_rim).collect();
        let mut source = self.open(source, &self.exchange).await?;
        source.read_ahead(positions.iter().cloned());
        let rim: Rim = bands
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
        let (.., rim) = reading.await?;
        self.exchange.add("summarise_us", start.elapsed().as_micros() as u64);
        Ok(rim)
    }
}
