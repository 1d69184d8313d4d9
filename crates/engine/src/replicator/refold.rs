//! Making a parity shard again from its stripe's members, when no node has a copy of it.

use std::collections::BTreeMap;

use futures::future::{OptionFuture, try_join_all};
use halocline_core::{BrickId, Result, ShardId, ensure};
use halocline_platform::Account;
use halocline_store::{
    Entry, Manifest,
    parity::{Folder, Parity},
};

use super::{Restorer, copy::Copy};
use crate::{
    local::{LocalNode, Row},
    source::{OpenBrick, Places},
};

/// Gives a parity shard the rows that it lacks, and returns its manifest, which may be `known`.
/// A row that this node has for another version is linked, so that they go on sharing it.
pub async fn refold(
    local: &LocalNode,
    shard: ShardId,
    known: Option<Manifest>,
    restorer: &Restorer,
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
    let fold = async |number: BrickId| {
        let open = async |place: usize| {
            let member = shards[place].0.clone().striped(true);
            OptionFuture::from(rows[&number][place].map(|it| member.open(it))).await.transpose()
        };
        let bricks = try_join_all((0..shards.len()).map(open)).await?;
        write(local, (shard, number), parity, bricks, account).await
    };
    let mut alike = Vec::new();
    for (&number, entries) in &rows {
        let keys = Vec::from_iter(entries.iter().map(|it| it.unwrap_or_default().key));
        let key = parity.key(number, &keys);
        let entry = match local.store.find(key.cache_key).filter(|(entry, _)| entry.key == key) {
            Some((entry, folder)) if restorer.check(folder, entry).await.is_some() => {
                alike.push((entry, folder));
                entry
            }
            _ => fold(number).await?,
        };
        manifest.0.insert(number, entry);
    }
    // Bricks with the same keys may have other bytes, which only the manifest's hash can show.
    let are_same = manifest.hash() == hash;
    for (entry, folder) in alike {
        if are_same {
            restorer.link((entry, folder), entry, shard).await?;
        } else {
            manifest.0.insert(entry.key.brick, fold(entry.key.brick).await?);
        }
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
    Ok(local.write_row(row, (folder, None), account, feed).await?.0.entry)
}
