//! Reading cells for a client.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use halocline_catalog::{Located, Version};
use halocline_core::{BrickId, Region, Result, copy_cells, ensure, error, limits};
use halocline_store::{Account, Buffer};
use parking_lot::Mutex;

use crate::{
    Engine,
    node::{errand, user_number},
    transfer::{PATIENCE, batches},
    wire::{GetTiles, Named},
};

/// Requests that one read keeps in flight.
const WINDOW: usize = 8;

struct Reading<'a> {
    engine: &'a Engine,
    version: &'a Version,
    located: Located,
    account: Account,
    region: Region,
    cells: Arc<Mutex<Vec<u8>>>,
}

impl Engine {
    /// The cells of a region of a version, in C order. Cells that no keeper can give are an error.
    pub async fn read(&self, user: &str, version: &Version, region: &Region) -> Result<Vec<u8>> {
        let bytes = region.cells().saturating_mul(version.schema.dtype.size() as u64);
        ensure!(
            bytes > 0 && version.schema.region.contains(region),
            Invalid,
            "the box is empty or outside the array"
        );
        ensure!(
            bytes <= limits::READ_BYTES,
            Invalid,
            "one read is limited to {} MiB",
            limits::READ_BYTES >> 20
        );
        let layout = &version.layout;
        let shards: Vec<u32> = layout.shards(region).into_iter().collect();
        let mut reading = Reading {
            engine: self,
            version,
            located: self.catalog.locate_lately(version.cells, &shards).await?,
            account: errand(user_number(user)),
            region: region.clone(),
            cells: Arc::new(Mutex::new(vec![0; bytes as usize])),
        };
        if let Err(cause) = reading.run().await {
            // The version may have been purged meanwhile, or its shards moved.
            let located = self.catalog.locate(version.cells, Some(shards)).await?;
            let Version { name, number, .. } = version;
            let lost =
                |cause| error!(Unavailable, "no keeper can give part of {name}@{number}: {cause}");
            if located == std::mem::replace(&mut reading.located, located.clone()) {
                return Err(lost(cause));
            }
            reading.cells = Arc::new(Mutex::new(vec![0; bytes as usize]));
            reading.run().await.map_err(lost)?;
        }
        Ok(std::mem::take(&mut reading.cells.lock()))
    }
}

impl Reading<'_> {
    async fn run(&self) -> Result<()> {
        let layout = &self.version.layout;
        let mut requests = Vec::new();
        for brick in layout.bricks(&self.region) {
            let part = layout.clip(brick, &self.region).expect("the brick touches the region");
            let stored =
                layout.clip(brick, &self.version.schema.region).expect("the region is the array's");
            requests.extend(
                batches(&layout.tiling(&stored), &part).map(|tiles| (brick, part.clone(), tiles)),
            );
        }
        stream::iter(requests)
            .map(|(brick, part, tiles)| self.fetch(brick, part, tiles))
            .buffer_unordered(WINDOW)
            .try_collect()
            .await
    }

    async fn fetch(&self, brick: BrickId, part: Region, tiles: std::ops::Range<u64>) -> Result<()> {
        let Self { engine, version, located, account, .. } = self;
        let index = version.layout.shard_of(brick);
        let page = *located
            .pages
            .get(&index)
            .ok_or_else(|| error!(Corrupt, "the manifest lacks shard {index}"))?;
        // Read here if possible. Otherwise spread the readers of a popular brick over its keepers.
        let mut keepers = located.placement.keepers(index);
        let members = keepers.len().min(engine.catalog.copies() as usize);
        keepers[..members].rotate_left(engine.platform.host.random() as usize % members.max(1));
        keepers[..members].sort_by_key(|keeper| keeper != engine.me());

        let (shard, tiling) = (version.cells.shard(index), version.layout.tiling(&part));
        let brick = Named::InPage { page, brick };
        let call =
            GetTiles { user: account.share.user, shard, brick, cells: part, tiles: tiles.clone() };
        let parcels = engine.peers.any(keepers, &call, PATIENCE, account).await?;
        ensure!(
            parcels.len() as u64 == tiles.end - tiles.start,
            Corrupt,
            "a keeper sent too few tiles"
        );
        let (dtype, region, cells) =
            (version.schema.dtype, self.region.clone(), self.cells.clone());
        let unpacking = engine.workers().compute(account.share, move || {
            let mut buffer = Buffer::default();
            tiles.zip(parcels).try_for_each(|(number, parcel)| {
                let tile = tiling.tile(&tiling.positions().point(number));
                parcel.unpack(dtype, &tile, &mut buffer)?;
                copy_cells((&tile, &buffer), (&region, &mut cells.lock()), dtype.size());
                Ok(())
            })
        });
        unpacking.await
    }
}
