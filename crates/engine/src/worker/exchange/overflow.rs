//! Checked boundaries that wait on the disk, in a run whose boundaries the memo cannot keep.
//!
//! A boundary is wanted until the slowest replica of its last neighbour has come, and nodes drift
//! apart without limit. Reading a band back costs a small part of what reading its brick does.
//! Nothing is written until some boundary has had to be made twice, and any failure is only a miss.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use halocline_core::{Counter, DType, Region, Result};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, RwLock};

use super::{
    answers::BoundaryId,
    boundary::{Band, Boundary},
};
use crate::{
    Spill,
    wire::{EncodedCells, Fingerprints},
    worker::context::Context,
};

/// A node may store this many times as much of an output as the average node does.
const LARGEST_SHARE: u64 = 2;

pub struct Overflow {
    context: Arc<Context>,
    /// Each boundary that this node has made, with those of its bands that are in the file.
    made: Mutex<BTreeMap<BoundaryId, Vec<SpilledBand>>>,
    has_repeated: AtomicBool,
    file: OnceCell<RwLock<Spill>>,
}

#[derive(Clone)]
struct SpilledBand {
    region: Region,
    pieces: Range<usize>,
}

impl Overflow {
    pub fn new(context: Arc<Context>) -> Self {
        Self { context, made: Mutex::default(), has_repeated: false.into(), file: OnceCell::new() }
    }

    /// Notes a boundary that has passed its check, and writes it out if the memo has proved too small.
    pub async fn add(&self, id: BoundaryId, boundary: &Arc<Boundary>, dtype: DType) {
        if self.made.lock().insert(id, Vec::new()).is_some() {
            self.has_repeated.store(true, Relaxed);
        }
        if self.has_repeated.load(Relaxed)
            && let Ok(bands) = self.write(boundary, dtype).await
        {
            self.made.lock().insert(id, bands);
        }
    }

    async fn write(&self, boundary: &Arc<Boundary>, dtype: DType) -> Result<Vec<SpilledBand>> {
        let Context { local, resources, .. } = &*self.context;
        self.ensure_room(boundary.bytes() as u64).await?;
        let open = || async { Spill::on(local.platform.clone()).await.map(RwLock::new) };
        let file = self.file.get_or_try_init(open).await?;
        let mut spilled = Vec::new();
        for (number, band) in boundary.bands.iter().enumerate() {
            // It is packed, and then copied with its fingerprints.
            let _room = local.memory.replies.reserve(2 * band.cells.len() as u64).await;
            let (boundary, compress) = (boundary.clone(), local.settings.compress);
            let packing = self.context.compute_for_exchange(move || {
                let cells = boundary.bands[number].pack(dtype, compress);
                postcard::to_stdvec(&(&boundary.fingerprints, cells))
            });
            let bytes = packing.await?;
            let pieces = file.write().await.append(&bytes).await?;
            resources.exchange_account().add(Counter::BytesWritten, bytes.len() as u64);
            spilled.push(SpilledBand { region: band.region.clone(), pieces });
        }
        Ok(spilled)
    }

    /// Fails unless the disk has room for so many bytes, besides this node's part of the run's
    /// output, uncompressed.
    pub async fn ensure_room(&self, bytes: u64) -> Result<()> {
        let Context { local, plan, routes, .. } = &*self.context;
        let (stage, nodes) = (plan.stage(), routes.nodes().len().max(1) as u64);
        let share = stage.output.cells() / nodes * stage.dtype.size() as u64;
        let output_bytes = LARGEST_SHARE * share * u64::from(local.catalog.copies());
        Spill::ensure_room(&local.platform, bytes + output_bytes).await
    }

    /// A boundary with only the band in which a halo lies, if that is in the file.
    pub async fn read(&self, id: BoundaryId, halo: &Region, dtype: DType) -> Option<Boundary> {
        let Context { local, resources, .. } = &*self.context;
        let SpilledBand { region, pieces } =
            self.made.lock().get(&id)?.iter().find(|band| band.region.contains(halo))?.clone();
        let _room = local.memory.replies.reserve(region.cells() * dtype.size() as u64).await;
        let bytes = self.file.get()?.read().await.read(pieces).await.ok()?;
        resources.exchange_account().add(Counter::BytesRead, bytes.len() as u64);
        let unpack = move || {
            let (fingerprints, encoded): (Fingerprints, EncodedCells) =
                postcard::from_bytes(&bytes).ok()?;
            Some(Boundary {
                fingerprints,
                bands: vec![Band::unpack(&encoded, dtype, region).ok()?],
            })
        };
        self.context.compute_for_exchange(unpack).await
    }
}
