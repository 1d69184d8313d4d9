//! Handing this node's stored bricks to other nodes, for their reads, copies and tables.

use bytes::Bytes;
use halocline_core::{Result, ensure};
use halocline_platform::{Account, Before, Priority, Share};
use halocline_store::{Buffer, Contents, Manifest};

use super::Reader;
use crate::{
    local::errand,
    wire::{EncodedCells, GetContents, GetManifest, GetShard, GetTiles, Named, WholeShard},
};

impl Reader {
    pub(crate) async fn serve_manifest(
        &self,
        GetManifest { shard, hash }: GetManifest,
    ) -> Result<Manifest> {
        self.local.store.blocking(move |store| store.manifest(shard, hash)).await
    }

    pub(crate) async fn serve_contents(
        &self,
        GetContents { shard, entry }: GetContents,
    ) -> Result<Contents> {
        self.local
            .store
            .blocking(move |store| Ok(store.brick(shard, entry, &errand(0))?.contents().clone()))
            .await
    }

    pub(crate) async fn serve_tiles(&self, call: GetTiles) -> Result<Vec<EncodedCells>> {
        let GetTiles { user, shard, brick, cells, tiles } = call;
        // Only a copy knows a brick's entry.
        if matches!(brick, Named::Entry(_)) {
            self.local.workers().give_way(Priority::Large, Before::Copying).await;
        }
        let (store, account, compress) =
            (self.local.store.clone(), errand(user), self.local.settings.compress);
        let packing = self.local.workers().compute(account.share, move || {
            let entry = match brick {
                Named::Entry(entry) => entry,
                Named::InManifest { manifest, brick } => {
                    store.manifest(shard, manifest)?.entry(brick)?
                }
            };
            let mut brick = store.brick(shard, entry, &account)?;
            let Contents { dtype, tiling, .. } = brick.contents().clone();
            ensure!(
                tiling.region.contains(&cells),
                Internal,
                "the cells asked for are not in this brick"
            );
            let positions: Vec<_> = tiles.map(|tile| tiling.touching(&cells).point(tile)).collect();
            brick.read_ahead(positions.iter().cloned());
            let mut buffer = Buffer::default();
            let pack = |position: &Vec<u64>| {
                let whole = tiling.tile(position);
                let part = whole.intersect(&cells).expect("the tile touches the cells");
                if part != whole {
                    brick.read_part(position, &part, &mut buffer)?;
                    return Ok(EncodedCells::pack(dtype, &part, &buffer, compress));
                }
                let hash = brick.contents().tiles[brick.contents().number(position)];
                Ok(EncodedCells {
                    hash,
                    encoded: Bytes::copy_from_slice(brick.read_tile(position, &mut buffer)?.1),
                })
            };
            positions.iter().map(pack).collect()
        });
        packing.await
    }

    pub(crate) async fn serve_shard(&self, call: GetShard) -> Result<WholeShard> {
        let GetShard { user, shard, manifest } = call;
        let account = Account::new(Share::outside_jobs(user).with(Priority::Small));
        let (store, reader) = (self.local.store.clone(), account.clone());
        let packing = account.compute(self.local.workers(), move || {
            let (manifest, mut cells) = (store.manifest(shard, manifest)?, Buffer::default());
            let pack = |&entry| {
                let mut brick = store.brick(shard, entry, &reader)?;
                let contents = brick.contents().clone();
                let tiles = contents.tiling.positions().points().map(|position| {
                    let encoded = Bytes::copy_from_slice(brick.read_tile(&position, &mut cells)?.1);
                    Ok(EncodedCells { hash: contents.tile_hash(&position), encoded })
                });
                let tiles = tiles.collect::<Result<_>>()?;
                Ok((contents, tiles))
            };
            let bricks = manifest.0.values().map(pack).collect::<Result<_>>()?;
            Ok((manifest, bricks))
        });
        packing.await
    }
}
