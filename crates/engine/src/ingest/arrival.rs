//! An upload's part, checked and held in memory while its replicas write it.
//!
//! They all copy it from here at once, so none waits for this node's disk, and nothing is read back.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use futures::{StreamExt, TryStreamExt, stream};
use halocline_core::{DType, Digest, Region, Result, ShardId, Tiling};
use halocline_platform::Account;
use halocline_store::{Buffer, Contents, Entry, Packer};
use parking_lot::Mutex;

use crate::{
    ingest::Ingest,
    local::Producer,
    wire::{EncodedCells, GetContents, GetTiles, Named, StoredTile},
};

/// Tiles in one turn on a core.
const STEP_TILES: usize = 8;

/// A brick whose tiles are known to match their hashes.
pub struct Arrival {
    pub contents: Contents,
    /// By tile number.
    encoded_tiles: Vec<EncodedCells>,
}

impl Arrival {
    /// What its tiles will take on a disk.
    pub fn encoded_bytes(&self) -> u64 {
        self.encoded_tiles.iter().map(|tile| tile.encoded.len() as u64).sum()
    }
}

/// The parts that this node is handing to their replicas.
#[derive(Default)]
pub struct Arrivals(Mutex<BTreeMap<(ShardId, Digest), Weak<Arrival>>>);

impl Arrivals {
    /// Offers a brick to other nodes until it is dropped.
    pub fn offer(&self, shard: ShardId, entry: Entry, arrival: &Arc<Arrival>) {
        let mut all = self.0.lock();
        all.retain(|_, arrival| arrival.strong_count() > 0);
        all.insert((shard, entry.hash), Arc::downgrade(arrival));
    }

    fn find(&self, shard: ShardId, entry: Entry) -> Option<Arc<Arrival>> {
        self.0.lock().get(&(shard, entry.hash))?.upgrade()
    }

    pub fn contents(&self, call: &GetContents) -> Option<Contents> {
        Some(self.find(call.shard, call.entry)?.contents.clone())
    }

    pub fn tiles(&self, call: &GetTiles) -> Option<Vec<StoredTile>> {
        let Named::Entry(entry) = call.brick else { return None };
        let arrival = self.find(call.shard, entry)?;
        let tiling = Some(&arrival.contents.tiling).filter(|it| it.region == call.cells)?;
        let tile = |&number: &u64| {
            let cells = arrival.encoded_tiles.get(number as usize)?.clone();
            Some(StoredTile { region: tiling.tile(&tiling.positions().point(number)), cells })
        };
        call.tiles.iter().map(tile).collect()
    }
}

impl Ingest {
    /// Has `make` encode or check each tile of a brick, by its number and cells, on all the cores.
    pub(crate) async fn arrive(
        &self,
        (dtype, tiling): (DType, Tiling),
        account: &Account,
        make: impl Fn(u64, &Region, &mut [Buffer; 2]) -> Result<EncodedCells> + Send + Sync + 'static,
    ) -> Result<Arrival> {
        let (count, shared) = (tiling.positions().cells(), Arc::new((tiling.clone(), make)));
        let step = |first: u64| {
            let shared = shared.clone();
            self.local.workers().compute(account.share, move || {
                let ((tiling, make), mut buffers) = (&*shared, Default::default());
                let tile = |number| tiling.tile(&tiling.positions().point(number));
                let numbers = (first..count).take(STEP_TILES);
                numbers.map(|number| make(number, &tile(number), &mut buffers)).collect()
            })
        };
        let steps = stream::iter((0..count).step_by(STEP_TILES)).map(step);
        let steps = steps.buffered(self.local.workers().cores() + 1);
        let encoded_tiles: Vec<EncodedCells> =
            TryStreamExt::try_concat(steps.map(|it: Result<_>| it)).await?;
        let (tiles, total_hashes, slabs) =
            (encoded_tiles.iter().map(|it| it.hash).collect(), vec![], vec![]);
        Ok(Arrival {
            contents: Contents { dtype, tiling, tiles, total_hashes, slabs },
            encoded_tiles,
        })
    }
}

/// Adds an arrival's tiles by number, as the replicas that copy it do, so that all files are alike.
pub struct Arrived {
    pub arrival: Arc<Arrival>,
    pub done: u64,
}

impl Producer for Arrived {
    fn advance(&mut self, packer: &mut Packer) -> Result<bool> {
        let Arrival { contents, encoded_tiles } = &*self.arrival;
        let position = contents.tiling.positions().point(self.done);
        let EncodedCells { hash, encoded } = &encoded_tiles[contents.number(&position)];
        packer.add_encoded(&position, encoded, *hash);
        self.done += 1;
        Ok(self.done < encoded_tiles.len() as u64)
    }

    fn memory_bytes(&self) -> u64 {
        0
    }
}
