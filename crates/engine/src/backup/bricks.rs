//! What any node does with one brick, when the node that runs a backup or a restore asks.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use halocline_catalog::Located;
use halocline_core::{Choice, Digest, Error, Result, ShardId, error};
use halocline_platform::Account;
use halocline_store::Contents;

use super::Backups;
use crate::{
    local::errand,
    source::{Source, TileRun},
    vault::{Pack, Record, SavedBrick, Vault, is_damaged},
    wire::{CheckSaved, Checked, Named, SaveBrick, Saved, StoredTile},
};

/// The packs of one brick that are on their way at a time.
const PACKS_AT_ONCE: usize = 4;

impl Backups {
    /// Reads from a shard where it was lately, or else where it is now. It has the same cells anywhere.
    pub(super) async fn with_source<T, F: Future<Output = Result<T>>>(
        &self,
        shard: ShardId,
        account: &Account,
        read: impl Fn(Source, Digest) -> F,
    ) -> Result<T> {
        let (local, ShardId { stage, index }) = (&self.local, shard);
        let read = |located: &Located| {
            let lacking = || error!(Internal, "the version lacks shard {index}");
            let manifest = *located.manifests.get(&index).ok_or_else(lacking)?;
            let replicas = local.replicas(&located.placement, index);
            let nodes = replicas.choose(Choice::turn(local.platform.host.random()));
            let source = Source::new(local, shard, &nodes, account)
                .striped(located.stripe_of(index).is_some())
                .held(replicas.members().contains(local.me()));
            Result::<_>::Ok(Box::pin(read(source, manifest)))
        };
        let recent = local.catalog.locate_recent(stage, &[index]).await?;
        if let Ok(found) = read(&recent)?.await {
            return Ok(found);
        }
        let located = local.catalog.locate(stage, Some(vec![index])).await?;
        let lost = |cause: Error| error!(Unavailable, "no replica can give part of it: {cause}");
        read(&located)?.await.map_err(lost)
    }

    /// Writes those of a brick's packs that the vault lacks, and then the brick's record. If the call
    /// `mends`, it reads the others too, and replaces those that are damaged.
    pub(crate) async fn save_brick(&self, call: SaveBrick) -> Result<Saved> {
        let (vault, account, entry) =
            (self.vault(call.vault.clone()), errand(call.user), call.entry);
        vault.check_begun().await?;
        let open =
            |source: Source, _| async move { Ok(source.open(entry).await?.contents().clone()) };
        let contents = self.with_source(call.shard, &account, open).await?;
        let packs = Pack::all_of(&contents, call.time_axis).into_iter();
        let saves = packs.map(|it| self.save_pack(&vault, &call, &contents, it, &account));
        let saves = stream::iter(Vec::from_iter(saves)).buffered(PACKS_AT_ONCE);
        let (packs, sizes): (SavedBrick, Vec<u64>) = saves.try_collect().await?;
        self.local.platform.host.reached("backup.packs_written");
        let record = Record::of(&packs)?;
        let saved = Saved { record: record.hash, copied_bytes: sizes.into_iter().sum() };
        let written = if call.mends { vault.mend(record).await } else { vault.put(record).await };
        written.map(|()| saved)
    }

    /// Gives the entry that names its file, and the number of bytes that it had to write.
    async fn save_pack(
        &self,
        vault: &Vault,
        call: &SaveBrick,
        contents: &Contents,
        pack: Pack,
        account: &Account,
    ) -> Result<(Pack, u64)> {
        let found = vault.find_pack(&pack).await?;
        let (is_there, pack) = (found.is_some(), found.unwrap_or(pack));
        if is_there && !call.mends {
            return Ok((pack, 0));
        }
        let _memory = self.reserve(2 * pack.plain_bytes()).await;
        if is_there && !is_damaged(Box::pin(vault.read_pack(&pack, account.share)).await) {
            return Ok((pack, 0));
        }
        let (part, positions) = (contents.tiling.clone(), contents.tiling.positions());
        let wanted = pack.tiles.iter().map(|it| (part.tile(&positions.point(it.number)), it.hash));
        let wanted = Vec::from_iter(wanted);
        let is_wanted = move |tile: &StoredTile, _: &[u8]| {
            wanted.iter().any(|(region, hash)| *hash == tile.cells.hash && *region == tile.region)
        };
        let tiles = pack.tiles.iter().map(|tile| tile.number).collect();
        let run = &TileRun { brick: Named::Entry(call.entry), dtype: pack.dtype, part, tiles };
        let read = |source: Source, _| {
            let is_wanted = is_wanted.clone();
            async move { source.read_checked(run, is_wanted).await }
        };
        let tiles = self.with_source(call.shard, account, read).await?;
        let encode = move || Pack::encode(tiles.iter().map(|tile| &tile.cells.encoded[..]));
        let file = self.local.workers().compute(account.share, encode).await;
        let bytes = file.len() as u64;
        match is_there {
            true => vault.replace_pack(&pack, file).await?,
            false => vault.add_pack(&pack, file).await?,
        }
        Ok((pack, bytes))
    }

    /// Reads and checks every tile of a brick in a vault.
    pub(crate) async fn check_saved(&self, call: CheckSaved) -> Result<Checked> {
        let vault = self.vault(call.vault.clone());
        vault.while_shared(Box::pin(self.read_saved(&vault, call))).await
    }

    async fn read_saved(&self, vault: &Vault, call: CheckSaved) -> Result<Checked> {
        let (packs, mut shared) = (vault.get::<SavedBrick>(call.record).await?, BTreeSet::new());
        if let Some(before) = call.before {
            let tiles = vault.get::<SavedBrick>(before).await?.into_iter().flat_map(|it| it.tiles);
            shared.extend(tiles.map(|tile| tile.hash));
        }
        let plain_bytes = packs.iter().map(Pack::plain_bytes).sum();
        let (shared, share) = (&shared, errand(call.user).share);
        let check = |pack: Pack| async move {
            let _memory = self.reserve(pack.plain_bytes()).await;
            let tiles = vault.read_pack(&pack, share).await?;
            let added = tiles.iter().filter(|tile| !shared.contains(&tile.hash));
            Result::<u64>::Ok(added.map(|tile| tile.encoded.len() as u64).sum())
        };
        let checks = stream::iter(packs).map(check).buffer_unordered(PACKS_AT_ONCE);
        let added_bytes = checks.try_collect::<Vec<_>>().await?.into_iter().sum();
        Ok(Checked { plain_bytes, added_bytes })
    }

    async fn reserve(&self, bytes: u64) -> crate::Reservation {
        let bytes = bytes.min(self.memory.bytes());
        self.memory.reserve(bytes).await.and(self.local.memory.clients.reserve(bytes).await)
    }
}
