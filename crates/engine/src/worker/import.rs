//! Making a brick of an import, from tiles that other nodes have read out of files.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::try_join_all;
use halocline_core::{BrickId, Digest, Op, Region, Result, ShardId, Tiling, ensure, error};
use halocline_store::{Buffer, Draft, Entry, Key, Size};

use super::{run::Run, shard::Made};
use crate::{
    Phase,
    local::STEP_TILES,
    outside::Supply,
    timeouts,
    wire::{GetImported, Parcel},
    worker::Worker,
};

/// The tiles asked for at once. Those along time are in different lots, which are read in parallel.
const WINDOW: usize = 32;
/// The most tiles in one request, which are at most 8 MiB.
const REQUEST_TILES: usize = 16;
/// The nodes that may check what this one reads.
const WITNESSES: usize = 4;

impl Run {
    pub(super) async fn supply(&self) -> Result<&Supply> {
        let Op::Import { plan } = &self.stage.op else {
            return Err(error!(Internal, "job {} is not an import", self.id.stage.job));
        };
        let (local, account) = (self.local.clone(), self.account.clone());
        let (checks, nodes) = (self.crosscheck.clone(), || self.nodes_besides(&[], WITNESSES));
        let open = || {
            Supply::new(
                local,
                &*self.worker.outside,
                plan,
                (&self.stage, &self.layout),
                account,
                checks,
                nodes(),
            )
        };
        self.supply.get_or_try_init(open).await
    }

    pub(super) async fn import_brick(&self, shard: ShardId, brick: BrickId) -> Result<Made> {
        let cells = self.layout.clip(brick, &self.stage.output).expect("the brick is the output's");
        let (supply, tiling) = (self.supply().await?, self.layout.tiling(&cells));
        // The plan is not part of the key, so a brick is reused when only other files have changed.
        let recipe = Digest::of_value(&(
            halocline_kernels::VERSION,
            &tiling,
            self.stage.dtype,
            supply.fingerprint(&cells),
        ));
        let recipe = self.in_epoch(recipe);
        let _claim = self.claim(recipe).await;
        let key = Key { cache_key: recipe, brick, ..Key::default() };
        let (entry, size, redone) = match self.reuse_brick(shard, key).await {
            Some((entry, size, _)) => (entry, size, Some(Vec::new())),
            None => {
                let _phase = self.enter(brick, Phase::Copying);
                let (entry, size) = self.collect(supply, shard, key, tiling).await?;
                (entry, size, None)
            }
        };
        Ok(Made { entry, size, balance: 0, redone })
    }

    /// Pulls a brick's tiles in the order in which a scan along time reads them, and checks each.
    async fn collect(
        &self,
        supply: &Supply,
        shard: ShardId,
        key: Key,
        tiling: Tiling,
    ) -> Result<(Entry, Size)> {
        let (dtype, positions) = (self.stage.dtype, tiling.positions());
        let bytes =
            Draft::memory_bytes() + WINDOW as u64 * tiling.largest_tile() * dtype.size() as u64;
        // It waits on the network, so it takes its memory from the part that is allowed to.
        let memory =
            (self.inputs.reserve(bytes).await, self.local.memory.inputs.reserve(bytes).await);
        let mut draft =
            Draft::new(&self.local.store, shard, dtype, tiling.clone(), &self.account).await?;
        let mut cells = Buffer::default();
        let positions: Vec<_> = positions.points_along(self.layout.time_axis).collect();
        for window in positions.chunks(WINDOW) {
            let tiles: Vec<_> = window.iter().map(|position| tiling.tile(position)).collect();
            let parcels = self.fetch_imported(supply, &tiles).await?;
            let arrived: Vec<_> = window.iter().cloned().zip(tiles).zip(parcels).collect();
            let mut arrived = arrived.into_iter();
            while arrived.len() > 0 {
                let step = draft.pack(move |packer| {
                    let mut step = arrived.by_ref().take(STEP_TILES);
                    while packer.has_room()
                        && let Some(((position, tile), parcel)) = step.next()
                    {
                        parcel.unpack(dtype, &tile, &mut cells)?;
                        packer.add_encoded(&position, &parcel.encoded, parcel.hash);
                    }
                    Ok((arrived, cells))
                });
                (arrived, cells) = step.await?;
            }
        }
        draft.finish(key, Vec::new(), memory).await
    }

    /// Some tiles, in order. Each reader is asked for several at once, since passing a message
    /// costs more than a compressed tile does.
    async fn fetch_imported(&self, supply: &Supply, tiles: &[Region]) -> Result<Vec<Parcel>> {
        let (nodes, mut places) = (&self.nodes(), BTreeMap::<_, Vec<usize>>::new());
        for (place, tile) in tiles.iter().enumerate() {
            places.entry(supply.readers(tile, nodes)[0].id).or_default().push(place);
        }
        let fetch = |places: Vec<usize>| async move {
            let readers = supply.readers(&tiles[places[0]], nodes);
            let tiles = places.iter().map(|&place| tiles[place].clone()).collect();
            let call = GetImported { run: self.id, tiles, taker: self.local.me().id };
            let parcels =
                self.local.peers.any(readers, &call, timeouts::SLOW_IMPORT, &self.account).await?;
            ensure!(parcels.len() == places.len(), Corrupt, "a reader sent too few tiles");
            Result::<_>::Ok(places.into_iter().zip(parcels))
        };
        let requests = places.values().flat_map(|all| all.chunks(REQUEST_TILES).map(<[_]>::to_vec));
        let answers = try_join_all(requests.collect::<Vec<_>>().into_iter().map(fetch)).await?;
        Ok(answers.into_iter().flatten().collect::<BTreeMap<_, _>>().into_values().collect())
    }
}

impl Worker {
    pub(crate) async fn serve_imported(&self, call: GetImported) -> Result<Vec<Parcel>> {
        let GetImported { run, tiles, taker } = call;
        let run: Arc<Run> = self.runs.find(run).await?;
        let serving = async { run.supply().await?.tiles(tiles, taker).await };
        let served = run.stop.run_until_cancelled(serving).await;
        served.ok_or_else(|| error!(Unavailable, "job {} has ended here", run.id.stage.job))?
    }
}
