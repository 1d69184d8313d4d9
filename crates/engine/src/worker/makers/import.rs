//! Making a brick of an import, from tiles that other nodes have read out of files.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::try_join_all;
use halocline_core::{BrickId, Digest, NodeId, Region, Result, ShardId, ensure};
use halocline_store::{Buffer, Key};
use tokio::sync::OnceCell;

use super::write::form_of;
use crate::{
    Outside, Phase,
    crosscheck::CrossCheck,
    local::STEP_TILES,
    outside::{Laggards, Supply},
    timeouts,
    wire::{EncodedCells, GetImported},
    worker::{
        context::{Context, Made, Origin},
        reuse::Reuse,
    },
};

/// The tiles asked for at once. Those along time are in different lots, which are read in parallel.
const TILES_AT_ONCE: usize = 32;
/// The most tiles in one request, which are at most 8 MiB.
const REQUEST_TILES: usize = 16;
/// The nodes that may check what this one reads.
const WITNESSES: usize = 4;

pub struct ImportMaker {
    context: Arc<Context>,
    reuse: Arc<Reuse>,
    crosscheck: Arc<CrossCheck>,
    outside: Arc<dyn Outside>,
    /// The hashes under which the catalog keeps the list of files.
    files: Vec<Digest>,
    /// This node's reader of those files, which is opened when first needed.
    supply: OnceCell<Supply>,
    late_readers: Laggards,
}

impl ImportMaker {
    pub fn new(
        context: Arc<Context>,
        reuse: Arc<Reuse>,
        crosscheck: CrossCheck,
        outside: Arc<dyn Outside>,
        files: Vec<Digest>,
    ) -> Self {
        let crosscheck = Arc::new(crosscheck);
        Self {
            context,
            reuse,
            crosscheck,
            outside,
            files,
            supply: OnceCell::new(),
            late_readers: Laggards::default(),
        }
    }

    async fn supply(&self) -> Result<&Supply> {
        let Context { local, plan, routes, resources, .. } = &*self.context;
        let open = || {
            Supply::new(
                local.clone(),
                &*self.outside,
                &self.files,
                (plan.stage(), plan.layout()),
                resources.output_account().clone(),
                self.crosscheck.clone(),
                routes.nodes_besides(&[], WITNESSES),
            )
        };
        self.supply.get_or_try_init(open).await
    }

    /// Reads tiles out of the files for one of their replicas.
    pub async fn serve_tiles(
        &self,
        tiles: Vec<Region>,
        taker: NodeId,
    ) -> Result<Vec<EncodedCells>> {
        self.supply().await?.tiles(tiles, taker).await
    }

    /// Reads a box of the files again, and gives its hash.
    pub async fn witness(&self, cells: Region) -> Result<Digest> {
        self.supply().await?.hash_of(cells).await
    }

    pub async fn make(&self, shard: ShardId, brick: BrickId) -> Result<Made> {
        let Context { plan, progress, .. } = &*self.context;
        let (supply, cells) = (self.supply().await?, plan.cells_of(brick));
        // The list of files is not part of the key, so a brick is reused when only other files have changed.
        let inputs =
            Digest::by_names(&("imported", plan.stage().dtype, supply.fingerprint(&cells)));
        let key = Key { cache_key: plan.cache_key(&cells, &inputs), brick, ..Key::default() };
        let _lock = self.reuse.lock(key.cache_key).await;
        if let Some(placed) = self.reuse.link(shard, key).await {
            return Ok(placed.into_made(Origin::Linked));
        }
        let _phase = progress.enter(brick, Phase::Copying);
        self.collect(supply, shard, key).await
    }

    /// Pulls a brick's tiles in the order in which a scan along time reads them, and checks each.
    async fn collect(&self, supply: &Supply, shard: ShardId, key: Key) -> Result<Made> {
        let Context { local, plan, resources, .. } = &*self.context;
        let (dtype, account) = (plan.stage().dtype, resources.output_account());
        let form = form_of(&self.context, key.brick);
        let tiling = form.tiling.clone();
        let tile_bytes = tiling.largest_tile() * dtype.size() as u64;
        // It waits on the network, so it takes its memory from the budget whose owners may do that.
        let memory = resources
            .reserve_inputs(local.draft_bytes(&form) + TILES_AT_ONCE as u64 * tile_bytes)
            .await?;
        let mut draft = local.draft(shard, form, account).await?;
        let mut cells = Buffer::default();
        let positions: Vec<_> = tiling.positions().points_along(plan.layout().time_axis).collect();
        for positions in positions.chunks(TILES_AT_ONCE) {
            let regions: Vec<_> = positions.iter().map(|position| tiling.tile(position)).collect();
            let tiles = self.fetch(supply, &regions).await?;
            let arrived: Vec<_> = positions.iter().cloned().zip(regions).zip(tiles).collect();
            let mut arrived = arrived.into_iter();
            while arrived.len() > 0 {
                let step = draft.pack(move |packer| {
                    let mut step = arrived.by_ref().take(STEP_TILES);
                    while packer.has_room()
                        && let Some(((position, region), tile)) = step.next()
                    {
                        tile.unpack(dtype, &region, &mut cells)?;
                        packer.add_decoded(&position, &tile.encoded, tile.hash, &cells);
                    }
                    Ok((arrived, cells))
                });
                (arrived, cells) = step.await?;
            }
        }
        let (entry, size) = draft.finish(key, Vec::new(), memory).await?;
        Ok(Made::new(entry, size, Origin::New))
    }

    /// Some tiles, in order. Each reader is asked for several at once, since passing a message
    /// costs more than a compressed tile does.
    async fn fetch(&self, supply: &Supply, tiles: &[Region]) -> Result<Vec<EncodedCells>> {
        let Context { local, id, routes, resources, .. } = &*self.context;
        let (nodes, mut by_reader) = (&routes.nodes(), BTreeMap::<_, Vec<usize>>::new());
        for (position, tile) in tiles.iter().enumerate() {
            by_reader.entry(supply.readers(tile, nodes)[0].id).or_default().push(position);
        }
        let fetch = |positions: Vec<usize>| async move {
            let readers = supply.readers(&tiles[positions[0]], nodes);
            let tiles = positions.iter().map(|&position| tiles[position].clone()).collect();
            let call = GetImported { run: *id, tiles, taker: local.me().id };
            let account = resources.output_account();
            let ask = |readers| local.peers.any(readers, &call, timeouts::SLOW_IMPORT, account);
            let sent = self.late_readers.last(readers, timeouts::SLOW_IMPORT, ask).await?;
            ensure!(sent.len() == positions.len(), Corrupt, "a reader sent too few tiles");
            Result::<_>::Ok(positions.into_iter().zip(sent))
        };
        let requests =
            by_reader.values().flat_map(|all| all.chunks(REQUEST_TILES).map(<[_]>::to_vec));
        let answers = try_join_all(requests.collect::<Vec<_>>().into_iter().map(fetch)).await?;
        Ok(answers.into_iter().flatten().collect::<BTreeMap<_, _>>().into_values().collect())
    }
}
