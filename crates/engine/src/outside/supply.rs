//! One node's part in reading an import's files: the lots that it is asked for.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use halocline_core::{
    Counter, DType, Digest, Error, ErrorKind, Layout, NodeId, Packing, Peer, Region, Result, Stage,
    copy_cells,
};
use halocline_kernels::tile;
use halocline_platform::Account;
use halocline_store::Buffer;
use parking_lot::Mutex;
use tokio::{sync::OnceCell, time::Instant};

use super::{
    Intake, Laggards, Outside, Reading,
    lots::{Load, Lots},
    spool::Spool,
};
use crate::{
    crosscheck::{Claim, CrossCheck, Role},
    local::{Budget, LocalNode, pack_tile},
    timeouts,
    wire::{EncodedCells, Subject},
};

/// The most cells in memory for one lot: a tile's length of quarter-degree maps.
const LOAD_BYTES: u64 = 64 << 20;
/// Tiles in one turn on a core.
const STEP_TILES: usize = 8;
/// The most that one import keeps spooled on a node, if that is under a quarter of its free space.
const SPOOL_BYTES: u64 = 64 << 30;
/// The nodes that may be asked for one lot.
const READERS: usize = 4;

type Slot = Arc<OnceCell<Arc<Spool>>>;

/// A box of cells, as it was read out of the files.
struct Grain {
    region: Region,
    cells: Vec<u8>,
    /// The hash that they had then.
    hash: Digest,
}

/// An import, as one node sees it.
pub struct Supply {
    local: LocalNode,
    intake: Box<dyn Intake>,
    lots: Lots,
    origin: Vec<u64>,
    dtype: DType,
    account: Account,
    crosscheck: Arc<CrossCheck>,
    /// The nodes that may read a box of the files again, to check this one.
    witnesses: Vec<Peer>,
    late_witnesses: Laggards,
    /// Lots queue here, and not ahead of other jobs for the node's buffers.
    memory: Budget,
    spool_bytes: u64,
    /// The lots that are being read or are spooled, and when each was last asked for.
    held: Mutex<BTreeMap<u64, (Instant, Slot)>>,
    /// Why a file could not be read. The library has retried already, so this node tries no more.
    failure: OnceLock<Error>,
}

impl Supply {
    pub async fn new(
        local: LocalNode,
        outside: &dyn Outside,
        plan: &[Digest],
        (stage, layout): (&Stage, &Layout),
        account: Account,
        crosscheck: Arc<CrossCheck>,
        witnesses: Vec<Peer>,
    ) -> Result<Self> {
        let intake = outside.intake(local.catalog.pieces(plan).await?).await?;
        let disk = local.platform.disk.clone();
        let space = local.workers().io(move || disk.space_at(super::SPOOL_FOLDER)).await?;
        Ok(Self {
            lots: Lots::new(layout.clone(), stage.output.clone(), intake.grain().to_vec()),
            origin: stage.output.start(),
            dtype: stage.dtype,
            memory: Budget::new(local.memory.large_bytes()),
            spool_bytes: SPOOL_BYTES.min(space.free / 4),
            held: Mutex::default(),
            failure: OnceLock::new(),
            local,
            intake,
            account,
            crosscheck,
            witnesses,
            late_witnesses: Laggards::default(),
        })
    }

    pub fn fingerprint(&self, cells: &Region) -> Digest {
        self.intake.fingerprint(&cells.minus(&self.origin))
    }

    /// The node that reads a tile's lot, and then those that stand in for it, a few lots each.
    pub fn readers(&self, tile: &Region, nodes: &[Peer]) -> Vec<Peer> {
        let (lot, count) = (self.lots.lot_of(tile) as usize, nodes.len());
        let others = (1..count).map(|next| 1 + (lot / count + next) % (count - 1));
        let steps = [0].into_iter().chain(others).take(READERS);
        steps.map(|step| nodes[(lot + step) % count].clone()).collect()
    }

    /// Tiles for one of their replicas. The first request for a lot reads it.
    pub async fn tiles(&self, tiles: Vec<Region>, taker: NodeId) -> Result<Vec<EncodedCells>> {
        let spools =
            try_join_all(tiles.iter().map(|tile| self.spool(self.lots.lot_of(tile)))).await?;
        let bytes = tiles.iter().map(|tile| self.bytes(tile)).sum();
        let _memory = self.local.memory.replies.reserve(bytes).await;
        let wanted: Arc<[_]> = spools.into_iter().zip(tiles).collect();
        let reading = wanted.clone();
        let read = move || reading.iter().map(|(spool, tile)| spool.read(tile)).collect();
        let encoded_tiles: Vec<_> = self.local.workers().io(read).await;
        for ((spool, tile), encoded_tile) in wanted.iter().zip(&encoded_tiles) {
            if encoded_tile.is_err()
                || spool.deliver(tile, taker, self.local.catalog.copies() as usize)
            {
                self.held.lock().remove(&self.lots.lot_of(tile));
            }
        }
        encoded_tiles.into_iter().collect()
    }

    async fn spool(&self, lot: u64) -> Result<Arc<Spool>> {
        let slot = {
            let mut held = self.held.lock();
            let (asked, slot) = held.entry(lot).or_insert_with(|| (Instant::now(), Arc::default()));
            *asked = Instant::now();
            slot.clone()
        };
        slot.get_or_try_init(|| self.read_lot(lot)).await.cloned()
    }

    fn bytes(&self, cells: &Region) -> u64 {
        cells.cells() * self.dtype.size() as u64
    }

    async fn read_lot(&self, lot: u64) -> Result<Arc<Spool>> {
        let (spool, masked) =
            (Spool::new(self.local.platform.clone()), Arc::<AtomicU64>::default());
        let reading = self.intake.reading(masked.clone());
        let cells = LOAD_BYTES.min(self.memory.bytes()) / self.dtype.size() as u64;
        let loads = self.lots.loads(lot, cells);
        let bytes = loads.iter().map(|load| self.bytes(&load.region())).max().unwrap_or(0);
        let _memory = (
            self.memory.reserve(bytes).await,
            self.local.memory.buffers(bytes, &self.account).await?,
        );
        for load in loads {
            self.spool_load(&load, &reading, &spool).await?;
        }
        self.local.platform.host.reached("import.lot_read");
        self.account.add(Counter::LotsRead, 1);
        self.account.add(Counter::CellsMasked, masked.load(Ordering::Relaxed));
        self.make_room(spool.bytes());
        Ok(spool)
    }

    /// The cells of a box of the files.
    async fn read(&self, region: Region, reading: &Reading) -> Result<Grain> {
        let mut cells = reading(region.minus(&self.origin)).await?;
        self.local.platform.host.computed("import", &mut cells);
        let hash = move || Grain { hash: tile::hash(&cells), region, cells };
        Ok(self.local.workers().compute(self.account.share, hash).await)
    }

    /// Reads a grain for the replicas. Unpacking it is arithmetic that only this node does.
    async fn read_checked(&self, region: Region, reading: &Reading) -> Result<Grain> {
        let own = async {
            self.read(region.clone(), reading).await.map_err(|mut cause| {
                // A damaged file is the user's to replace. `Corrupt` would blame the cluster's disks.
                if cause.kind == ErrorKind::Corrupt {
                    cause.kind = ErrorKind::Invalid;
                }
                self.failure.get_or_init(|| cause.into_final()).clone()
            })
        };
        let (subject, max_wait) =
            (Subject::Imported(region.clone()), timeouts::SLOW_IMPORT_WITNESS);
        let check = |witnesses| {
            let claim = Claim { subject, rests_on_balance: false, witnesses, max_wait };
            self.crosscheck.check(Role::Author, claim, own, |it| it.hash)
        };
        let mut grain = self.late_witnesses.last(self.witnesses.clone(), max_wait, check).await?;
        self.local.platform.host.computed("held import", &mut grain.cells);
        Ok(grain)
    }

    /// The hash of a box of the files, for a node that has read it too.
    pub async fn hash_of(&self, cells: Region) -> Result<Digest> {
        let _memory = self.local.memory.import_checks.reserve(self.bytes(&cells)).await;
        Ok(self.read(cells, &self.intake.reading(Arc::default())).await?.hash)
    }

    async fn spool_load(&self, load: &Load, reading: &Reading, spool: &Arc<Spool>) -> Result<()> {
        self.failure.get().cloned().map_or(Ok(()), Err)?;
        let read = |grain: Region| self.read_checked(grain, reading);
        let grains = try_join_all(self.lots.grains(&load.region()).into_iter().map(read)).await?;
        let grains = Arc::new(grains);
        self.account.add(Counter::BytesDecoded, self.bytes(&load.region()));

        let (dtype, compress) = (self.dtype, self.local.settings.compress);
        let step = |tiles: Vec<Region>| {
            let (grains, spool, workers) = (grains.clone(), spool.clone(), self.local.workers());
            let hinted = |tile: Region| (self.intake.packings(&tile.minus(&self.origin)), tile);
            let tiles = tiles.into_iter().map(hinted).collect();
            let packing =
                workers.compute(self.account.share, move || pack(tiles, &grains, dtype, compress));
            async move {
                let (encoded_tiles, is_intact) = packing.await;
                self.crosscheck.ensure_intact(is_intact, "a tile of a file").await?;
                workers.io(move || spool.add(encoded_tiles)).await
            }
        };
        let steps = stream::iter(load.tiles().collect::<Vec<_>>()).chunks(STEP_TILES).map(step);
        steps.buffer_unordered(self.local.workers().cores() + 1).try_collect::<()>().await?;

        // Nobody gets a tile before this shows that all were cut from the cells which were checked.
        let rehash = move || grains.iter().all(|grain| tile::hash(&grain.cells) == grain.hash);
        let is_intact = self.local.workers().compute(self.account.share, rehash).await;
        self.crosscheck.ensure_intact(is_intact, "the cells of a file").await
    }

    /// Drops the lots that were asked for longest ago. A replica that is down, or that has a brick
    /// already, never comes for its tiles.
    fn make_room(&self, bytes: u64) {
        let mut held = self.held.lock();
        let spooled = held
            .iter()
            .filter_map(|(&lot, (asked, slot))| Some((*asked, lot, slot.get()?.bytes())));
        let mut spooled: Vec<_> = spooled.collect();
        spooled.sort();
        let mut total = bytes;
        for (_, lot, bytes) in spooled.into_iter().rev() {
            total += bytes;
            if total > self.spool_bytes {
                held.remove(&lot);
            }
        }
    }
}

/// Cuts tiles out of the boxes that were read, and gives them their stored form. It also says
/// whether a second cut of each has the hash that was stored with it.
fn pack(
    tiles: Vec<(Vec<Packing>, Region)>,
    grains: &[Grain],
    dtype: DType,
    compress: bool,
) -> (Vec<(Region, EncodedCells)>, bool) {
    let [mut buffer, mut scratch]: [Buffer; 2] = Default::default();
    let cut = |tile: &Region, buffer: &mut Buffer| {
        let cells = buffer.reset(tile.cells() as usize * dtype.size());
        for grain in grains {
            copy_cells((&grain.region, &grain.cells), (tile, cells), dtype.size());
        }
    };
    let mut is_intact = true;
    let pack = |(packings, tile): (Vec<Packing>, Region)| {
        cut(&tile, &mut buffer);
        let encoded_tile = pack_tile(dtype, (&tile, &buffer), (compress, &packings), &mut scratch);
        cut(&tile, &mut scratch);
        is_intact &= tile::hash(&scratch) == encoded_tile.hash;
        (tile, encoded_tile)
    };
    (tiles.into_iter().map(pack).collect(), is_intact)
}
