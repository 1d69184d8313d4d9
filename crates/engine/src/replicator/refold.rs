//! Making a parity shard again from its stripe's members, when no node has a copy of it.

use std::collections::BTreeMap;

use futures::future::{OptionFuture, try_join_all};
use halocline_core::{BrickId, Result, ShardId, ensure};
use halocline_platform::Account;
use halocline_store::{
    Entry, Manifest,
    parity::{Folder, Parity},
};

use super::copy::Copy;
use crate::{
    local::{LocalNode, Row},
    source::{OpenBrick, Places},
};

/// Writes the rows that this node lacks of a parity shard, and gives the shard's manifest. Unless
/// that is `known`, it cannot tell which those are, and writes them all.
pub async fn refold(
    local: &LocalNode,
    shard: ShardId,
    known: Option<Manifest>,
    account: &Account,
) -> Result<Manifest> {
    let Places { stripe, mut shards, own } = Places::of(local, shard, account).await?;
    let (hash, parity) = (shards[own].1, Parity::BOTH[own - stripe.members.len()]);
    shards.truncate(stripe.members.len());
    let mut rows = BTreeMap::<BrickId, Vec<Option<Entry>>>::new();
    for (place, (member, hash)) in shards.iter().enumerate() {
        for (brick, entry) in member.clone().striped(true).manifest(*hash).await?.0 {
            let row = rows.entry(stripe.row_of(brick)).or_insert_with(|| vec![None; shards.len()]);
            row[place] = Some(entry);
        }
    }
    let mut manifest = known.unwrap_or_default();
    rows.retain(|row, _| !manifest.0.get(row).is_some_and(|&entry| local.store.has(shard, entry)));
    for (number, entries) in rows {
        let open = async |place: usize| {
            let member = shards[place].0.clone().striped(true);
            OptionFuture::from(entries[place].map(|entry| member.open(entry))).await.transpose()
        };
        let bricks = try_join_all((0..shards.len()).map(open)).await?;
        manifest.0.insert(number, write(local, (shard, number), parity, bricks, account).await?);
    }
    ensure!(manifest.hash() == hash, Corrupt, "a parity that was made again failed its checksum");
    Ok(manifest)
}

async fn write(
    local: &LocalNode,
    row: (ShardId, BrickId),
    parity: Parity,
    bricks: Vec<Option<OpenBrick>>,
    account: &Account,
) -> Result<Entry> {
    let dtype = bricks.iter().flatten().next().expect("a row has a brick").contents().dtype;
    let tilings = bricks.iter().map(|brick| Some(brick.as_ref()?.contents().tiling.clone()));
    let folder = Folder::new(parity, dtype, &Vec::from_iter(tilings));
    let feed = |row: Row| async move {
        let mut folding = Vec::new();
        for (place, brick) in bricks.into_iter().enumerate() {
            let Some(brick) = brick else { continue };
            let (key, tiling) = (brick.entry().key, brick.contents().tiling.clone());
            folding.push(row.fold((place, key), (dtype, tiling), Box::new(Copy::new(brick, None))));
        }
        try_join_all(folding).await
    };
    Ok(local.write_row(row, folder, account, feed).await?.0.entry)
}
