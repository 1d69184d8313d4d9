//! A stencil's exchange: the cells that a brick needs from its neighbours.
//!
//! Halos are made from stored bricks, never taken from a running task, so any replica can give them.
//! One replica makes a brick's whole rim in a single pass, and serves all its neighbours from that.
//!
//! Keys are made from the [`Marks`] of halos, not their cells. So a rerun asks first for marks alone,
//! which cost no reading, and then for cells only in the span of time that has changed.

use std::{ops::Range, sync::Arc};

use futures::{
    FutureExt,
    future::{BoxFuture, try_join_all},
};
use halocline_core::{
    Action, BrickId, Counter, Counters, DType, Digest, Node, Region, Result, Stencil, copy_cells,
    error,
};
use halocline_kernels::tile;
use halocline_store::Buffer;

use super::{
    run::Run,
    runs::{Answer, Question},
    start::Goal,
};
use crate::{
    crosscheck::{Claim, Cost, Role},
    timeouts,
    wire::{GetHalo, Marks, Parcel, Subject},
    worker::Worker,
};

pub const ALL_TIME: Range<u64> = 0..u64::MAX;
pub const NO_TIME: Range<u64> = 0..0;
/// A halo comes in parts of about this size, so that each fits in a message.
const PARCEL_BYTES: u64 = 16 << 20;
/// A rim is made whole if a node has room to keep this many.
const KEPT_RIMS: u64 = 4;

/// A brick's edges.
pub struct Rim {
    marks: Marks,
    /// The bands along them, with their cells.
    bands: Vec<(Region, Buffer)>,
}

impl Rim {
    /// The hash of its cells.
    pub fn hash(&self) -> Digest {
        Digest::of_value(&Vec::from_iter(self.bands.iter().map(|(_, cells)| tile::hash(cells))))
    }

    pub fn bytes(&self) -> usize {
        let cells: usize = self.bands.iter().map(|(_, cells)| cells.len()).sum();
        cells + size_of_val(&self.marks.0[..])
    }
}

/// What a window has of one other brick.
pub struct Halo {
    pub cells: Region,
    pub marks: Marks,
    pub values: Option<Values>,
}

/// A halo's cells, as another node sent them or as this one made them.
pub enum Values {
    Packed(Parcel),
    Plain(Buffer),
}

impl Values {
    pub fn unpack(self, dtype: DType, region: &Region) -> Result<Buffer> {
        match self {
            Self::Plain(cells) => Ok(cells),
            Self::Packed(parcel) => {
                let mut cells = Buffer::default();
                parcel.unpack(dtype, region, &mut cells).map(|()| cells)
            }
        }
    }
}

impl Worker {
    pub(crate) async fn serve_halo(
        &self,
        GetHalo { run, node, brick, cells, span, taker }: GetHalo,
    ) -> Result<(Marks, Option<Parcel>, Counters)> {
        let run = self.runs.find(run).await?;
        run.crosscheck.admit()?;
        let (question, bands) = run.rim_for(node, brick, &cells, &span)?;
        let (maker, within) = (run.clone(), span.clone());
        let making = async move { maker.checked_bands(node, brick, bands, within).await };
        let making = making.map(|rim| rim.map(Arc::new).map(Answer::Rim));
        let Answer::Rim(rim) = run.answer(question, making.boxed()).await? else {
            unreachable!("a rim's key holds a rim")
        };
        let (dtype, time) = (run.formula.input_of(node).dtype, run.layout.time_axis);
        let compress = self.local.settings.compress && taker != self.local.me().id;
        let cutting = run.exchange.compute(self.local.workers(), move || {
            let marks = Marks(rim.marks.within(&cells.0[time]).to_vec());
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
            .ok_or_else(|| error!(Internal, "the halo asked for is not on brick {brick}'s rim"))?;
        self.local.platform.host.reached("halo.before_send");
        Ok((marks, parcel, run.exchange.take()))
    }
}

impl Run {
    fn stencil(&self, node: usize) -> Result<(&Node, &Stencil)> {
        match self.formula.nodes.get(node) {
            Some(this @ Node { action: Action::Stencil(stencil), .. }) => Ok((this, stencil)),
            _ => Err(error!(Internal, "node {node} is not a stencil")),
        }
    }

    /// What the window around some of a brick's cells has of other bricks. Their values come too,
    /// unless `span` is empty. Any other must cover the window.
    pub async fn halos(
        self: &Arc<Self>,
        node: usize,
        brick: BrickId,
        cells: &Region,
        span: &Range<u64>,
    ) -> Result<Vec<Halo>> {
        let (Node { domain, .. }, stencil) = self.stencil(node)?;
        let window = stencil.window(domain, cells);
        let (size, mut wanted) = (self.formula.input_of(node).dtype.size() as u64, Vec::new());
        for (part, offset) in &window.parts {
            for neighbour in self.layout.bricks(part).filter(|&neighbour| neighbour != brick) {
                let share = self.layout.clip(neighbour, part).expect("the brick touches the part");
                for piece in parcels(stencil, share, size) {
                    let is_needed = stencil.touches(&piece.plus(offset), &window.inner);
                    let piece = (neighbour, piece);
                    if is_needed && !wanted.contains(&piece) {
                        wanted.push(piece);
                    }
                }
            }
        }
        // A rim along time is whole tiles. Where they are at hand, reading them costs less than a message.
        let is_cheap = self.depths[node] == 0
            && stencil.reaches.iter().all(|reach| reach.axis == self.layout.time_axis);
        let shard = self.layout.shard_of(brick);
        let fetch = |(brick, cells): (BrickId, Region)| async move {
            if is_cheap
                && self.layout.shard_of(brick) == shard
                && let Ok(halo) = self.own_halo(node, brick, cells.clone(), span.clone()).await
            {
                return Ok(halo);
            }
            let (span, taker) = (span.clone(), self.local.me().id);
            let call = GetHalo { run: self.id, node, brick, cells, span, taker };
            let max_wait = self.max_wait(node, timeouts::SLOW_SUMMARY);
            let (marks, parcel, counts) =
                self.local.peers.any(self.replicas(brick), &call, max_wait, &self.account).await?;
            self.account.merge(&counts);
            self.account.add(Counter::MostRounds, 1);
            self.local.platform.host.reached("halo.received");
            let values = parcel.map(Values::Packed);
            Ok::<_, halocline_core::Error>(Halo { cells: call.cells, marks, values })
        };
        try_join_all(wanted.into_iter().map(fetch)).await
    }

    /// Some cells of a brick that this node keeps, made for one window alone.
    fn own_halo(
        self: &Arc<Self>,
        node: usize,
        brick: BrickId,
        cells: Region,
        span: Range<u64>,
    ) -> BoxFuture<'_, Result<Halo>> {
        Box::pin(async move {
            let Rim { marks, mut bands } =
                self.bands(node, brick, vec![cells.clone()], span, Role::Author).await?;
            let marks = Marks(marks.within(&cells.0[self.layout.time_axis]).to_vec());
            Ok(Halo { cells, marks, values: bands.pop().map(|(_, cells)| Values::Plain(cells)) })
        })
    }

    /// The bands to make for one halo, and their key. A rim that is too large to be kept until all its
    /// neighbours have asked is made a band at a time.
    fn rim_for(
        &self,
        node: usize,
        brick: BrickId,
        cells: &Region,
        span: &Range<u64>,
    ) -> Result<(Question, Vec<Region>)> {
        let (this, stencil) = self.stencil(node)?;
        let bands = stencil.rim(&this.reads(), &self.cells_read(node, brick)?);
        let size = self.formula.input_of(node).dtype.size() as u64;
        let bytes = bands.iter().map(Region::cells).sum::<u64>() * size;
        let is_large = *span == ALL_TIME && bytes * KEPT_RIMS > self.local.memory.memo_bytes;
        Ok(match bands.iter().find(|band| is_large && band.contains(cells)) {
            Some(band) => {
                (Question::Piece(Digest::of_value(&("band", node, band))), vec![band.clone()])
            }
            None => (Question::Rim { node, brick, span: (span.start, span.end) }, bands),
        })
    }

    /// As [`Run::bands`], for other bricks to use. Marks alone need no check, since a wrong one can
    /// only hide earlier work.
    async fn checked_bands(
        self: &Arc<Self>,
        node: usize,
        brick: BrickId,
        bands: Vec<Region>,
        span: Range<u64>,
    ) -> Result<Rim> {
        let making = self.bands(node, brick, bands.clone(), span.clone(), Role::Author);
        if span.is_empty() {
            return making.await;
        }
        let claim = Claim {
            subject: Subject::Rim { node, brick, bands, span },
            cost: Cost::Pass,
            rests_on_balance: self.depths[node] > 0,
            witnesses: self.replicas(brick),
            max_wait: self.max_wait(node, timeouts::SLOW_SUMMARY),
        };
        self.crosscheck.check(Role::Author, claim, making, Rim::hash).await
    }

    /// The marks of a stencil's input in a brick, and the cells of some bands within a span of time.
    pub async fn bands(
        self: &Arc<Self>,
        node: usize,
        brick: BrickId,
        bands: Vec<Region>,
        span: Range<u64>,
        role: Role,
    ) -> Result<Rim> {
        let (input, time) = (self.stencil(node)?.0.inputs[0], self.layout.time_axis);
        let within = |band: &Region| band.intersect(&band.with(time, span.clone()));
        let bands: Vec<_> = bands.iter().filter_map(within).collect();

        let _room = self.summary_room(node, self.summary_bytes(node, brick), role).await;
        let task = self.task(brick, &[input], span != ALL_TIME).await?;
        let mut opened = task.open(&self.exchange).await?;
        let marks = opened.marks.remove(&input).expect("the input is in its own task");
        if bands.is_empty() {
            return Ok(Rim { marks, bands: Vec::new() });
        }
        let pass = opened.start(Goal::Tiles(bands.clone(), None), &self.exchange).await?;
        let size = self.formula.nodes[input].dtype.size();
        let bands = move || {
            let blank = |band: &Region| (band.clone(), Buffer::new(band.cells() as usize * size));
            bands.iter().map(blank).collect::<Vec<_>>()
        };
        let whole = self.formula.nodes[input].wanted.clone();
        let making = self.summarise(role, pass, bands, whole, move |bands, _, tile| {
            for (band, into) in bands {
                copy_cells((&tile.region, &tile.cells), (band, into), size);
            }
        });
        let (_, mut bands) = making.await?;
        bands.iter_mut().for_each(|(_, cells)| self.local.platform.host.computed("halo", cells));
        Ok(Rim { marks, bands })
    }
}

/// Cuts a halo along an axis that the stencil reaches along, as its kernel allows.
fn parcels(stencil: &Stencil, cells: Region, size: u64) -> impl Iterator<Item = Region> {
    let axes = stencil.reaches.iter().map(|reach| reach.axis);
    let axis = axes.max_by_key(|&axis| cells.len(axis)).expect("a stencil has a reach");
    let step = (PARCEL_BYTES / (cells.cells() / cells.len(axis) * size)).max(1);
    let starts = cells.0[axis].clone().step_by(step as usize);
    starts.map(move |start| cells.with(axis, start..cells.0[axis].end.min(start + step)))
}
