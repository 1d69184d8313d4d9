//! What this node finds a brick's rim to be: from its rim files, and from tiles for all that they lack.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use futures::FutureExt;
use halocline_core::{BrickId, Digest, Region, Result, Tiling, error};
use halocline_pass::TileSource;
use halocline_store::{Buffer, RimCutter, SliceName, Slices, StoredRim};

use super::ArrayRims;
use crate::{
    local::PRODUCER_BYTES,
    source::OpenBrick,
    wire::{EncodedCells, Fingerprints, HaloTimes, StoredTile, Subject},
    worker::{
        context::StoredBrick,
        exchange::{Exchange, HaloFetch, summaries::summarise},
        inputs::{Opened, Supplied},
    },
};

/// About what memory holds for a slice besides its cells.
const SLICE_BYTES: usize = 160;

/// The slices of a brick's rim that an operator reads at some times.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct RimId {
    pub read: usize,
    pub brick: BrickId,
    pub times: HaloTimes,
}

impl RimId {
    pub fn subject(self) -> Subject {
        Subject::Rim { read: self.read, brick: self.brick, times: self.times }
    }
}

/// How much is needed of each slice.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Want {
    Hashes,
    Cells,
    /// The stored cells have proved wrong, so all are cut again.
    FreshCells,
}

/// A rim as this node found it, before any check.
pub struct FoundRim {
    /// On the hashes of all its slices.
    pub vote: Digest,
    /// Those of all that the operator reads of the brick.
    pub fingerprints: Fingerprints,
    pub tiling: Tiling,
    /// About the memory that it takes.
    pub bytes: usize,
    stored: Arc<StoredRim>,
    /// The slices that had to be cut. They come before any that are stored.
    fresh: Slices,
}

/// An open brick, the slices that are wanted of it, and those that are stored.
pub struct Survey {
    brick: OpenBrick,
    fingerprints: Fingerprints,
    names: Vec<SliceName>,
    stored: Arc<StoredRim>,
}

impl Survey {
    pub fn has_all_cells(&self) -> bool {
        self.names.iter().all(|name| self.stored.stored_len(name).is_some())
    }
}

impl ArrayRims {
    /// The cells of a brick that the operator reads at some times, if there are any.
    pub(super) fn cells(&self, RimId { read, brick, times }: RimId) -> Result<Option<Region>> {
        let plan = &self.exchange.plan;
        Ok(times.clip(&plan.cells_made(read, brick)?, plan.time_axis()))
    }

    /// Reads a brick's index and its rim's, but no cells.
    pub(super) async fn survey(&self, id: RimId) -> Result<Survey> {
        let (exchange, rim, read) = (self.exchange.clone(), self.rim.clone(), self.read);
        let inputs = exchange.inputs(id.brick, &[read], HaloFetch::Later).boxed().await?;
        let (&Supplied::Stored(StoredBrick { shard, entry }), Some(cells)) =
            (&inputs.part(read).supplied, self.cells(id)?)
        else {
            return Err(error!(Internal, "operator {read} reads no such rim"));
        };
        let mut opened = Opened::for_summary(inputs, &exchange.context).await?;
        let surveying = self.exchange.context.local.store.blocking(move |store| {
            let brick = opened.bricks.remove(&read).expect("it is open");
            let is_trusted = |job| !exchange.crosscheck.is_suspect() && !exchange.reuse.doubts(job);
            // A brick that is pinned has no file open.
            let reopened = (brick.own().is_none() && store.has(shard, entry))
                .then(|| store.brick(shard, entry, exchange.context.resources.exchange_account()));
            let reopened = reopened.and_then(Result::ok);
            let own = brick.own().or(reopened.as_ref());
            let stored = own.map(|own| store.rim(shard, own, is_trusted));
            let (tiling, mut names) = (&brick.contents().tiling, Vec::new());
            for side in rim.sides_at(&tiling.region, &cells) {
                names.extend(tiling.touching(&side.of(&cells)).points().map(|tile| (side, tile)));
            }
            let fingerprints = opened.fingerprints.of(read).clone();
            Ok(Survey { brick, fingerprints, names, stored: stored.unwrap_or_default().into() })
        });
        surveying.await
    }

    /// Finds a rim, unless that has been done. It spares the `survey` if the caller has one.
    pub(super) async fn found(
        &self,
        id: RimId,
        want: Want,
        survey: Option<Survey>,
    ) -> Result<Arc<FoundRim>> {
        let rims = self.clone();
        let finding = async move {
            match survey {
                Some(survey) => rims.find(id.brick, want, survey).await,
                None => rims.find(id.brick, want, rims.survey(id).await?).await,
            }
        };
        self.exchange.answers.found_rim(id, want, finding.boxed()).await
    }

    async fn find(&self, number: BrickId, want: Want, survey: Survey) -> Result<FoundRim> {
        let Survey { brick, fingerprints, names, stored } = survey;
        let tiling = brick.contents().tiling.clone();
        let lacking = stored.beside(&names, |name| match want {
            Want::Hashes => stored.hash(name).is_none(),
            Want::Cells => stored.stored_len(name).is_none(),
            Want::FreshCells => true,
        });
        let fresh = match lacking.is_empty() {
            true => Slices::new(),
            false => self.cut((number, brick), lacking, want).await?,
        };
        self.store(number, &stored, &fresh).await;

        let hash = |name| fresh.get(name).map(|slice| slice.hash).or_else(|| stored.hash(name));
        let vote = Digest::of_value(&Vec::from_iter(names.iter().map(hash)));
        let slices = tiling.positions().cells() as usize * self.rim.0.len();
        let bytes = slices * SLICE_BYTES + encoded_bytes(&fresh);
        Ok(FoundRim { vote, fingerprints, tiling, bytes, stored, fresh })
    }

    /// Reads the tiles that some slices are in, and cuts all their slices.
    async fn cut(
        &self,
        (number, mut brick): (BrickId, OpenBrick),
        names: Vec<SliceName>,
        want: Want,
    ) -> Result<Slices> {
        let Exchange { context, plan, .. } = &*self.exchange;
        let mut tiles = Vec::from_iter(names.into_iter().map(|(_, tile)| tile));
        // Most bricks are stored in lines along time.
        tiles.sort_by_cached_key(|tile| {
            let (before, from_time) = tile.split_at(plan.time_axis());
            [before, &from_time[1..], &from_time[..1]].concat()
        });
        tiles.dedup();
        brick.read_ahead(&mut tiles.iter().cloned());

        let keeps_cells = want != Want::Hashes || self.part(number).has_cells();
        let contents = brick.contents();
        let form = (contents.dtype, contents.tiling.clone());
        let cutter = RimCutter::new(&context.local.store, self.rim.clone(), form, keeps_cells);
        let cutting = summarise(
            context,
            number,
            PRODUCER_BYTES + brick.memory_bytes() + cutter.memory_bytes(),
            move || (brick, VecDeque::from(tiles), cutter, Buffer::default()),
            |(brick, ..), context| brick.poll_ready(context),
            |(brick, tiles, cutter, cells)| {
                if brick.read_tile(&tiles[0], cells)?.is_ready() {
                    cutter.cut(&tiles[0], cells, &brick.packings());
                    tiles.pop_front();
                }
                Ok(!tiles.is_empty())
            },
        );
        Ok(cutting.await?.2.finish())
    }

    /// Leaves the disk with what this node should have: the cells, or else only
    /// their hashes. A small job does not wait for that.
    async fn store(&self, brick: BrickId, stored: &Arc<StoredRim>, fresh: &Slices) {
        let Exchange { context, overflow, .. } = &*self.exchange;
        let (part, mut fresh) = (self.part(brick), fresh.clone());
        if !part.has_cells() {
            fresh.values_mut().for_each(|slice| slice.encoded = Bytes::new());
        }
        let must_trim = !part.has_cells() && stored.has_cells();
        let bytes = encoded_bytes(&fresh) as u64;
        let is_due = self.is_worth_cutting() && (must_trim || !fresh.is_empty());
        let Some(shard) = stored.shard() else { return };
        if !is_due || overflow.ensure_room(bytes).await.is_err() {
            return;
        }
        let (local, stored) = (context.local.clone(), stored.clone());
        let terms = local.rim_terms(context.id.stage.job, part);
        let account = context.resources.exchange_account().clone();
        let writing = context.local.store.at_disk(shard, account.share, bytes, move || {
            if must_trim {
                stored.trim(&local.store);
            }
            stored.replace(&local.store, &fresh, terms, &account);
        });
        writing.await;
    }

    /// The stored forms of those of some slices that have not just been cut. None if the disk cannot
    /// give them.
    pub(super) async fn read(&self, found: &FoundRim, names: &[SliceName]) -> Option<Vec<Bytes>> {
        let (context, FoundRim { stored, fresh, .. }) = (&self.exchange.context, found);
        let on_disk = Vec::from_iter(names.iter().filter(|it| !fresh.contains_key(it)).cloned());
        let bytes = on_disk.iter().map(|name| stored.stored_len(name)).sum::<Option<u64>>()?;
        if bytes == 0 {
            return Some(Vec::new());
        }
        let _room = context.local.memory.replies.reserve(bytes).await;
        let (store, rim) = (&context.local.store, stored.clone());
        let account = context.resources.exchange_account().clone();
        let opening = store.blocking(move |store| rim.stretch(store, &on_disk, account));
        store.read_stretch(opening.await.ok()?).await.ok()
    }
}

impl FoundRim {
    /// Some slices with their hashes, unchecked, given what has been [read](ArrayRims::read) of them.
    pub(super) fn slices(&self, names: &[SliceName], read: Vec<Bytes>) -> Option<Vec<StoredTile>> {
        let mut read = read.into_iter();
        let slice = |name: &SliceName| {
            let (hash, encoded) = match self.fresh.get(name) {
                Some(slice) => (slice.hash, slice.encoded.clone()),
                None => (self.stored.hash(name)?, read.next()?),
            };
            let region = name.0.of(&self.tiling.tile(&name.1));
            Some(StoredTile { region, cells: EncodedCells { hash, encoded } })
        };
        names.iter().map(slice).collect()
    }
}

fn encoded_bytes(slices: &Slices) -> usize {
    slices.values().map(|slice| slice.encoded.len()).sum()
}
