//! The places of a stripe as sources, and the indexes of its rows.

use std::sync::Arc;

use futures::future::select_ok;
use halocline_core::{BrickId, Digest, Peer, Result, ShardId, Stripe, error};
use halocline_platform::Account;
use halocline_store::{Buffer, Entry, Manifest, parity::RowIndex};

use super::{Source, TileRun};
use crate::{
    local::{LocalNode, RowHead},
    wire::Named,
};

/// Where each place of a stripe is now.
pub struct Places {
    pub stripe: Stripe,
    /// By place, the copies of its shard and the hash of its manifest.
    pub shards: Vec<(Source, Digest)>,
    /// The place of the shard that was asked about.
    pub own: usize,
}

/// How old the catalog's word on the places may be.
#[derive(Clone, Copy)]
pub(super) enum Age {
    Recent,
    Fresh,
}

impl Places {
    /// Asks the catalog about the stripe that a shard is in.
    pub async fn of(local: &LocalNode, shard: ShardId, account: &Account) -> Result<Self> {
        Self::locate(local, shard, Age::Fresh, account).await
    }

    pub(super) async fn locate(
        local: &LocalNode,
        shard: ShardId,
        age: Age,
        account: &Account,
    ) -> Result<Self> {
        let located = local.catalog.locate_recent(shard.stage, &[shard.index]).await?;
        let stripe = located.stripe_of(shard.index).cloned();
        let stripe = stripe.ok_or_else(|| error!(Unavailable, "no other node has it"))?;
        let shards = Vec::from_iter(stripe.shards());
        let located = match age {
            Age::Recent => local.catalog.locate_recent(shard.stage, &shards).await?,
            Age::Fresh => local.catalog.locate(shard.stage, Some(shards)).await?.into(),
        };
        let place = |index| {
            let nodes = located.placement.replicas(index);
            let source = Source::new(local, shard.stage.shard(index), &nodes, account);
            (source.held(nodes.contains(local.me())), located.manifests[&index])
        };
        let own = stripe.place_of(shard.index).expect("it is the shard's stripe");
        Ok(Self { shards: stripe.shards().map(place).collect(), stripe, own })
    }

    pub(super) fn nodes(&self) -> impl Iterator<Item = (&[Peer], bool)> {
        self.shards.iter().map(|(source, _)| (&source.peers[..], source.is_held))
    }

    /// The head of one of its rows, which the node fetches once for all its readers.
    pub(super) async fn head(&self, row: BrickId) -> Result<Arc<RowHead>> {
        let (source, manifest) = self.shards.last().expect("a stripe has places");
        let read = |parity, rows| async move { read_index(parity, &rows, row).await };
        source.local.row_heads.get((*manifest, row), self.either_parity(read)).await
    }

    /// What the first parity to answer gives.
    pub(super) async fn either_parity<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        ask: impl Fn(&'a Source, Manifest) -> F,
    ) -> Result<T> {
        let ask = &ask;
        let asking = self.shards[self.stripe.members.len()..].iter().map(|(parity, hash)| {
            Box::pin(async move { ask(parity, parity.manifest(*hash).await?).await })
        });
        Ok(select_ok(Vec::from_iter(asking)).await?.0)
    }
}

impl Source {
    /// The head of one of a parity shard's rows.
    pub async fn row_head(&self, row: Entry) -> Result<RowHead> {
        read_index(self, &Manifest([(row.key.brick, row)].into()), row.key.brick).await
    }
}

/// Reads a row's index from its first slots.
pub(super) async fn read_index(parity: &Source, rows: &Manifest, row: BrickId) -> Result<RowHead> {
    let entry = rows.entry(row)?;
    let contents = parity.open(entry).await?.contents().clone();
    let (mut bytes, mut cells) = (Vec::new(), Buffer::default());
    for run in TileRun::all(Named::Entry(entry), contents.dtype, contents.tiling.clone()).split(1) {
        let slot = parity.read_stored(&run, true, |mut slots| slots.remove(0)).await?;
        contents.decode(&[run.tiles[0], 0], &slot.cells.encoded, &mut cells)?;
        bytes.extend_from_slice(&cells);
        if let Some(index) = RowIndex::read(&bytes)? {
            return Ok(RowHead { contents, index });
        }
    }
    Err(error!(Corrupt, "a row of parity has no index"))
}
