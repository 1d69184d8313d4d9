//! Handing this node's stored bricks to other nodes.

use bytes::Bytes;
use halocline_core::{Result, ensure};
use halocline_kernels::tile;
use halocline_platform::{Account, Before, Priority, Share};
use halocline_store::{Buffer, Contents, Manifest};

use crate::{
    local::{LocalNode, errand},
    wire::{
        EncodedCells, GetContents, GetManifest, GetShard, GetTiles, Named, StoredTile, WholeShard,
    },
};

pub async fn manifest(local: &LocalNode, call: GetManifest) -> Result<Manifest> {
    local.store.blocking(move |store| store.manifest(call.shard, call.hash)).await
}

pub async fn contents(local: &LocalNode, call: GetContents) -> Result<Contents> {
    let opening =
        local.store.blocking(move |store| store.brick(call.shard, call.entry, &errand(0)));
    Ok(opening.await?.contents().clone())
}

pub async fn tiles(local: &LocalNode, call: GetTiles) -> Result<Vec<StoredTile>> {
    // Only one who takes all of a brick knows its entry.
    if matches!(call.brick, Named::Entry(_)) {
        local.workers().give_way(Priority::Large, Before::Copying).await;
    }
    let (node, account, compress) = (local.clone(), errand(call.user), local.settings.compress);
    let share = account.share;
    local.workers().compute(share, move || read_tiles(&node, call, compress, &account)).await
}

pub async fn shard(local: &LocalNode, call: GetShard) -> Result<WholeShard> {
    let GetShard { user, shard, manifest } = call;
    let account = Account::new(Share::outside_jobs(user).with(Priority::Small));
    let (store, reader) = (local.store.clone(), account.clone());
    let reading = account.compute(local.workers(), move || {
        let manifest = store.manifest(shard, manifest)?;
        let read = |&entry| {
            let mut brick = store.brick(shard, entry, &reader)?;
            let contents = brick.contents().clone();
            let positions = contents.tiling.positions().points();
            let tiles = positions.map(|it| brick.read_stored(&it).map(Bytes::from));
            Ok((contents, tiles.collect::<Result<_>>()?))
        };
        let bricks = manifest.0.values().map(read).collect::<Result<_>>()?;
        Ok((manifest, bricks))
    });
    reading.await
}

/// Reads a run from the disk. It blocks. A tile is left as it is stored, unless the cells that are
/// wanted of it take less room than that.
pub(super) fn read_tiles(
    local: &LocalNode,
    GetTiles { shard, brick, cells, tiles, must_check, .. }: GetTiles,
    compress: bool,
    account: &Account,
) -> Result<Vec<StoredTile>> {
    let store = &local.store;
    let mut brick =
        store.brick(shard, brick.entry(|hash| store.manifest(shard, hash))?, account)?;
    let (dtype, tiling) = (brick.contents().dtype, brick.contents().tiling.clone());
    ensure!(tiling.region.contains(&cells), Internal, "the cells asked for are not in this brick");
    let (touched, mut buffer) = (tiling.touching(&cells), Buffer::default());
    let positions = tiles.iter().map(|&number| touched.point(number));
    brick.read_ahead(positions.clone());
    let read = |position: Vec<u64>| {
        let region = tiling.tile(&position);
        let part = region.intersect(&cells).expect("the tile touches the cells");
        if brick.stored_len(&position) > tile::bound(part.cells() as usize * dtype.size()) {
            brick.read_part(&position, &part, &mut buffer)?;
            local.platform.host.computed("cut tile", &mut buffer);
            let cells = EncodedCells::pack(dtype, &part, &buffer, compress);
            return Ok(StoredTile { region: part, cells });
        }
        let encoded = match must_check {
            true => brick.read_tile(&position, &mut buffer)?.1.to_vec(),
            false => brick.read_stored(&position)?,
        };
        let hash = brick.contents().tile_hash(&position);
        Ok(StoredTile { region, cells: EncodedCells { hash, encoded: encoded.into() } })
    };
    positions.map(read).collect()
}
