//! Making a brick from a backup. Each replica reads and checks the tiles for itself.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use halocline_core::{BrickId, Digest, Error, ErrorKind, Result, ShardId, error};
use halocline_store::{Contents, Entry, Key};
use tokio::sync::OnceCell;

use super::write::form_of;
use crate::{
    Phase,
    local::{Form, STEP_TILES},
    vault::{Pack, SavedBrick, SavedShard, SavedShards, Vault},
    worker::{
        context::{Context, Made, Origin},
        reuse::Reuse,
    },
};

/// The packs of one brick that are read at a time.
const PACKS_AT_ONCE: usize = 8;

/// The hash of each shard's record, and the record once it has been needed.
type Shards = BTreeMap<u32, (Digest, OnceCell<SavedShard>)>;

pub struct ReviveMaker {
    context: Arc<Context>,
    reuse: Arc<Reuse>,
    vault: Vault,
    list: Digest,
    shards: OnceCell<Shards>,
}

impl ReviveMaker {
    pub fn new(context: Arc<Context>, reuse: Arc<Reuse>, vault: Vault, list: Digest) -> Self {
        Self { context, reuse, vault, list, shards: OnceCell::new() }
    }

    pub async fn make(&self, shard: ShardId, brick: BrickId) -> Result<Made> {
        let Context { plan, progress, .. } = &*self.context;
        let record = self.record_of(shard.index, brick).await.map_err(|it| self.own(it))?;
        let key =
            plan.brick_key(brick, plan.cache_key(&plan.cells_of(brick), &("revived", record)));
        let _lock = self.reuse.lock(key.cache_key).await;
        if let Some(placed) = self.reuse.link(shard, key).await {
            return Ok(placed.into_made(Origin::Linked));
        }
        let _phase = progress.enter(brick, Phase::Copying);
        self.write(shard, key, self.vault.get(record).await.map_err(|it| self.own(it))?).await
    }

    /// The backup has just been checked, so a failure to read it is taken for this node's own. It
    /// fails only the task, which another node can then do.
    fn own(&self, cause: Error) -> Error {
        let me = &self.context.local.me().addr;
        match cause.kind {
            ErrorKind::Internal => cause,
            _ => error!(Unavailable, "node {me} cannot read the backup, and says: {cause}"),
        }
    }

    async fn record_of(&self, index: u32, brick: BrickId) -> Result<Digest> {
        let list = async || {
            let list: SavedShards = self.vault.get(self.list).await?;
            Result::<_>::Ok(list.into_iter().map(|(at, it)| (at, (it, OnceCell::new()))).collect())
        };
        let lacking = || error!(Internal, "the backup does not list brick {brick}");
        let (hash, shard) =
            self.shards.get_or_try_init(list).await?.get(&index).ok_or_else(lacking)?;
        shard
            .get_or_try_init(|| self.vault.get(*hash))
            .await?
            .get(&brick)
            .copied()
            .ok_or_else(lacking)
    }

    /// Writes the tiles that the brick does not share with that of the version before.
    async fn write(&self, shard: ShardId, key: Key, mut packs: SavedBrick) -> Result<Made> {
        let Context { local, plan, resources, restorer, .. } = &*self.context;
        let (form, account) = (form_of(&self.context, key.brick), resources.output_account());
        let (contents, positions) = (contents_of(&form, &packs)?, form.tiling.positions());
        let inheritance =
            restorer.inheritance(Entry { key, hash: contents.hash() }, &contents).await;
        let inherited = inheritance.iter().flat_map(|it| &it.tiles);
        let inherited = BTreeSet::from_iter(inherited.map(|position| positions.place(position)));
        packs.retain(|pack| pack.tiles.iter().any(|tile| !inherited.contains(&tile.number)));

        // Packs lie across time, and a brick's file along it, so all are read before any is written.
        let bytes = local.draft_bytes(&form) + packs.iter().map(Pack::plain_bytes).sum::<u64>();
        let memory = resources.reserve_inputs(bytes).await?;
        let read = |pack: Pack| async move {
            let tiles =
                self.vault.read_pack(&pack, account.share).await.map_err(|it| self.own(it))?;
            Result::<_>::Ok(Vec::from_iter(pack.tiles.iter().map(|it| it.number).zip(tiles)))
        };
        let reads = stream::iter(packs).map(read).buffer_unordered(PACKS_AT_ONCE);
        let mut tiles = BTreeMap::from_iter(reads.try_concat().await?);
        tiles.retain(|number, _| !inherited.contains(number));
        let take =
            |position: Vec<u64>| Some((tiles.remove(&positions.place(&position))?, position));
        let along_time = positions.points_along(plan.layout().time_axis);
        let mut rest = Vec::from_iter(along_time.filter_map(take)).into_iter();

        let mut draft = local.draft(shard, form, account).await?;
        if let Some(inheritance) = inheritance {
            draft.inherit(inheritance).await?;
        }
        while rest.len() > 0 {
            let step = draft.pack(move |packer| {
                let mut step = rest.by_ref().take(STEP_TILES);
                while packer.has_room()
                    && let Some((tile, position)) = step.next()
                {
                    packer.add_encoded(&position, &tile.encoded, tile.hash);
                }
                Ok(rest)
            });
            rest = step.await?;
        }
        let (entry, size) = draft.finish(key, Vec::new(), memory).await?;
        Ok(Made::new(entry, size, Origin::New))
    }
}

/// What a brick holds, if its packs have each of its tiles once.
fn contents_of(Form { dtype, tiling, .. }: &Form, packs: &[Pack]) -> Result<Contents> {
    let mut tiles = Vec::from_iter(packs.iter().flat_map(|pack| &pack.tiles));
    tiles.sort_by_key(|tile| tile.number);
    let wanted = (0..).zip(tiling.positions().points().map(|it| tiling.tile(&it).shape()));
    halocline_core::ensure!(
        tiles.iter().map(|tile| (tile.number, tile.shape.clone())).eq(wanted)
            && packs.iter().all(|pack| pack.dtype == *dtype),
        Internal,
        "a brick in the backup does not fit its version's layout"
    );
    let tiles = tiles.iter().map(|tile| tile.hash).collect();
    let (total_hashes, slabs) = Default::default();
    Ok(Contents { dtype: *dtype, tiling: tiling.clone(), tiles, total_hashes, slabs })
}
