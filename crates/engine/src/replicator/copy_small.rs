//! Copying a small job's shard in one round trip, where its manifest, contents and tiles would take three.

use futures::{StreamExt, future::try_join_all, stream};
use halocline_core::{Peer, Result, ShardId, ensure};
use halocline_platform::Account;
use halocline_store::Manifest;

use crate::{
    replicator::Replicator,
    timeouts,
    wire::{GetShard, Sealed},
};

/// The most that a shard may take on disk to travel in one reply.
const SHARD_BYTES: u64 = 2 << 20;

impl Replicator {
    /// The manifest of a shard that others have finished. A small one's bricks are copied with it, if
    /// some holder has them all. Any that are left must be [fetched](Replicator::fetch_brick).
    pub(crate) async fn fetch_shard(
        &self,
        shard: ShardId,
        sealed: &Sealed,
        from: &[Peer],
        account: &Account,
    ) -> Result<Manifest> {
        if account.priority().is_small()
            && sealed.stored_bytes <= SHARD_BYTES
            && let Ok(manifest) = self.copy_whole(shard, sealed, from, account).await
        {
            return Ok(manifest);
        }
        self.fetch_manifest(shard, sealed.manifest, from, account).await
    }

    async fn copy_whole(
        &self,
        shard: ShardId,
        sealed: &Sealed,
        from: &[Peer],
        account: &Account,
    ) -> Result<Manifest> {
        let call = GetShard { user: account.share.user, shard, manifest: sealed.manifest };
        let (manifest, bricks) =
            self.local.peers.any(from.to_vec(), &call, timeouts::SLOW_READ, account).await?;
        ensure!(
            manifest.hash() == sealed.manifest,
            Corrupt,
            "a manifest from another node failed its checksum"
        );
        let lacking = manifest
            .0
            .values()
            .zip(bricks)
            .filter(|(entry, _)| !self.local.store.has(shard, **entry));
        let copies = lacking.map(|(&entry, (contents, tiles))| async move {
            let is_whole = contents.hash() == entry.hash && tiles.len() == contents.tiles.len();
            ensure!(is_whole, Corrupt, "a brick from another node failed its checksum");
            let arriving = stream::iter([Ok((0..).zip(tiles).collect())]).boxed();
            self.write_copy(shard, entry, contents, None, arriving, account).await
        });
        try_join_all(copies).await?;
        Ok(manifest)
    }
}
