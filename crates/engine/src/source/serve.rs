//! Handing this node's stored bricks to other nodes.

use bytes::Bytes;
use halocline_core::{Result, ensure};
use halocline_kernels::tile;
use halocline_platform::{Account, Before, Priority, Share};
use halocline_store::{Buffer, Contents, Manifest};

use super::run::do_errand;
use crate::{
    local::{LocalNode, REPAIR_USER, errand},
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
    let (node, account, compress) = (local.clone(), account_for(&call), local.settings.compress);
    let share = account.share;
    // Only one who takes all of a brick knows its entry.
    if matches!(call.brick, Named::Entry(_)) {
        local.workers().give_way(share.priority, Before::Copying).await;
    }
    if let Some(tiles) = read_in_queue(local, &call, &account).await {
        return Ok(tiles);
    }
    local.workers().compute(share, move || read_tiles(&node, call, compress, &account)).await
}

/// Rebuilds the tiles of a call that has an errand. That waits for other nodes' replies.
pub async fn rebuilt(local: &LocalNode, call: GetTiles) -> Result<Vec<StoredTile>> {
    let (account, GetTiles { shard, brick, tiles, errand, .. }) = (account_for(&call), call);
    do_errand(local.clone(), (shard, brick, tiles), errand.expect("it has an errand"), account)
        .await
}

fn account_for(call: &GetTiles) -> Account {
    let priority = if call.is_urgent { Priority::Medium } else { Priority::Large };
    Account::new(Share::outside_jobs(call.user).with(priority))
}

/// Reads whole tiles for urgent work or a repair in the disk's own queue, where the urgent go first. None
/// if it is another kind of run, or the read fails. [`read_tiles`] then finds what is wrong.
async fn read_in_queue(
    local: &LocalNode,
    call: &GetTiles,
    account: &Account,
) -> Option<Vec<StoredTile>> {
    if call.must_check || !(call.is_urgent || call.user == REPAIR_USER) {
        return None;
    }
    let (shard, brick, reader) = (call.shard, call.brick, account.clone());
    let store = local.store.clone();
    // Its index is read from the disk too.
    let opening = local.store.at_disk(shard, account.share, 0, move || {
        let entry = brick.entry(|hash| store.manifest(shard, hash))?;
        store.brick(shard, entry, &reader).map(|it| it.extents())
    });
    let extents = opening.await.ok().filter(|it| it.contents().tiling.region == call.cells)?;
    let stored =
        local.store.read_stretch(extents.stretch(&call.tiles, account).ok()?).await.ok()?;
    let Contents { tiling, tiles: hashes, .. } = extents.contents();
    let tile = |(&number, encoded): (&u64, Bytes)| StoredTile {
        region: tiling.tile(&tiling.positions().point(number)),
        cells: EncodedCells { hash: hashes[number as usize], encoded },
    };
    Some(call.tiles.iter().zip(stored).map(tile).collect())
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
