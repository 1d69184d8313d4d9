//! Reading all that a restore needs of one name, and finding the room that each version takes.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use halocline_core::{Digest, Result};

use super::{RECORDS_AT_ONCE, Tally, place::Place};
use crate::{
    vault::{RECORD_BYTES, SavedShard, SavedShards, SavedVersion},
    wire::{CheckSaved, Checked},
};

/// The check of one name's versions, oldest first.
pub struct Checking<'a> {
    place: &'a Place,
    user: u64,
    tally: &'a Tally,
    /// The records that have been checked, with all that they refer to.
    seen: BTreeSet<Digest>,
    /// The version before the next, and all its bricks.
    before: Option<(&'a SavedVersion, SavedShard)>,
}

impl<'a> Checking<'a> {
    pub fn new(place: &'a Place, user: u64, tally: &'a Tally) -> Self {
        Self { place, user, tally, seen: BTreeSet::new(), before: None }
    }

    /// Notes that the next version can share the tiles of this one, which is back already.
    pub async fn follow(&mut self, version: &'a SavedVersion) -> Result<()> {
        self.before = Some((version, self.bricks_of(version).await?));
        Ok(())
    }

    /// Has every file of a version read. Gives the stored size of the tiles that it adds.
    pub async fn check(&mut self, version: &'a SavedVersion) -> Result<u64> {
        let &mut Self { place, user, tally, .. } = self;
        for &piece in &version.labels.pieces {
            if self.seen.insert(piece) {
                place.get_bytes(piece, RECORD_BYTES).await?;
            }
        }
        let bricks = self.bricks_of(version).await?;
        let earlier = self.before.take().filter(|(it, _)| it.layout == version.layout);
        let calls = Vec::from_iter(bricks.iter().filter_map(|(brick, &record)| {
            let before = earlier.as_ref().and_then(|(_, bricks)| bricks.get(brick).copied());
            (self.seen.insert(record) || before != Some(record)).then(|| CheckSaved {
                user,
                vault: place.vault.at.clone(),
                record,
                before,
            })
        }));
        let answers = stream::iter(calls).map(|call| place.crew.assign(call, &[]));
        let mut answers = answers.buffer_unordered(place.crew.width());
        let (mut left, mut added) = (version.schema.bytes(), 0);
        while let Some((_, Checked { plain_bytes, added_bytes })) = answers.try_next().await? {
            tally.lock().bytes_checked += plain_bytes.min(left);
            (left, added) = (left.saturating_sub(plain_bytes), added + added_bytes);
        }
        tally.lock().bytes_checked += left;
        self.before = Some((version, bricks));
        Ok(added)
    }

    async fn bricks_of(&self, version: &SavedVersion) -> Result<SavedShard> {
        let shards: SavedShards = self.place.get(version.shards).await?;
        let shards = stream::iter(shards.into_values()).map(|it| self.place.get::<SavedShard>(it));
        shards.buffer_unordered(RECORDS_AT_ONCE).try_concat().await
    }
}
