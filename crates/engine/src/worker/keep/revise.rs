//! Revising an earlier row of parity, so that a keeper computes only the slabs that have changed.
//!
//! The tiles that those replace come from their holders' earlier shards, and the row's signatures from
//! among the job's totals. Both are checked against the earlier row. If either cannot be had, the row
//! is folded whole.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
};

use futures::future::{OptionFuture, try_join, try_join_all};
use halocline_core::{BrickId, Digest, Region, Result, StageId};
use halocline_store::{
    Brick, Buffer, Entry, Inheritance, Key,
    parity::{Folder, Member, Revision, RowIndex, Signatures},
};

use super::{Identities, Keeper, MadeRow, RowPlan};
use crate::{
    local::{PRODUCER_BYTES, PollReady, Row},
    source::{Source, TileRun, run_length},
    wire::{Named, Partial},
    worker::{
        context::{Made, StoredBrick},
        makers::Split,
    },
};

/// How a data place differs from the same one in the earlier row.
#[derive(Default)]
struct Change {
    /// The cells to compute, if any.
    stale: Option<Region>,
    /// The numbers of its other tiles, and the count of all.
    kept: BTreeSet<usize>,
    tiles: usize,
}

fn signatures_key(row: Entry) -> Digest {
    Digest::of_value(&("signatures", row.hash))
}

impl Keeper<'_> {
    pub(super) fn store_signatures(&self, row: Entry, signatures: &Signatures) {
        self.maker.totals().store(signatures_key(row), &Partial::of(signatures.to_bytes()), None);
    }

    async fn read_signatures(&self, row: Entry) -> Option<Signatures> {
        Signatures::from_bytes(&self.maker.totals().read(signatures_key(row)).await?.lanes)
    }

    /// Lets a linked row's signatures outlive the job that made it, if an append would change it.
    pub(super) async fn renew_signatures(&self, row: Entry, index: &RowIndex) {
        if index.members.iter().flatten().any(|it| self.is_last(it.key.brick))
            && let Some(signatures) = self.read_signatures(row).await
        {
            self.store_signatures(row, &signatures);
        }
    }

    /// None if the row is to be folded whole. The `turn` is given up once it has been planned.
    pub(super) async fn revise(
        &self,
        (number, bricks): &RowPlan,
        members: Identities,
        earlier: StoredBrick,
        turn: impl Send,
    ) -> Result<Option<MadeRow>> {
        let Some((folder, revision, changes)) = self.plan(bricks, &members, earlier).await? else {
            return Ok(None);
        };
        drop(turn);
        let (Ok(shared), Ok(resumed)) = (self.open(earlier).await, self.open(earlier).await) else {
            return Ok(None);
        };
        let (revision, has_begun) = (&Arc::new(revision), &AtomicBool::new(false));
        let feed = |row: Row| async move {
            let take_out = |place| self.take_out(&row, revision, earlier.shard.stage, place);
            let taking_out = try_join_all(Vec::from_iter((0..bricks.len()).map(take_out)));
            try_join(self.resume(&row, revision, resumed), taking_out).await?;
            has_begun.store(true, Relaxed);
            self.fold_changes(&row, revision.index(), members, changes).await
        };
        let start = (folder, Some(Inheritance { brick: shared, tiles: revision.shared_slots() }));
        let (local, account) = (&self.context.local, self.context.resources.output_account());
        match local.write_row((self.shard, *number), start, account, feed).await {
            Ok((row, signatures, made)) => {
                self.store_signatures(row.entry, &signatures);
                Ok(Some((row, made)))
            }
            Err(cause) if has_begun.load(Relaxed) => Err(cause),
            Err(_) => Ok(None),
        }
    }

    /// None unless the earlier row is sound, and has most of the tiles.
    async fn plan(
        &self,
        bricks: &[Option<BrickId>],
        members: &Identities,
        earlier: StoredBrick,
    ) -> Result<Option<(Folder, Revision, Vec<Change>)>> {
        let Some(signatures) = self.read_signatures(earlier.entry).await else { return Ok(None) };
        let Ok(head) = self.own(earlier.shard).row_head(earlier.entry).await else {
            return Ok(None);
        };
        let change = async |place: usize| {
            let before = head.index.members.get(place).and_then(Option::as_ref);
            let change = members[place].as_ref().map(|(key, _)| self.change(*key, before));
            OptionFuture::from(change).await.unwrap_or(Ok(Change::default()))
        };
        let changes = try_join_all(Vec::from_iter((0..members.len()).map(change))).await?;
        let kept = Vec::from_iter(changes.iter().map(|it| it.kept.clone()));
        // A replaced tile crosses the link as well as its source does.
        let tiles: usize = changes.iter().map(|it| it.tiles).sum();
        if 2 * kept.iter().map(BTreeSet::len).sum::<usize>() < tiles {
            return Ok(None);
        }
        match self.folder(bricks).revising((&head.contents, head.index), signatures, &kept) {
            Some((folder, revision)) if self.reuse.approves(earlier).await => {
                Ok(Some((folder, revision, changes)))
            }
            _ => Ok(None),
        }
    }

    /// How the brick with this key differs from the one that was at its place `before`.
    async fn change(&self, key: Key, before: Option<&Member>) -> Result<Change> {
        let (layout, cells) = (self.context.plan.layout(), self.context.plan.cells_of(key.brick));
        let (tiling, time) = (layout.tiling(&cells), layout.time_axis);
        let (positions, tiles) = (tiling.positions(), tiling.positions().cells() as usize);
        let whole = Change { stale: Some(cells), kept: BTreeSet::new(), tiles };
        let Some(Member { key: earlier_key, contents, .. }) = before else { return Ok(whole) };
        if *earlier_key == key {
            return Ok(Change { stale: None, kept: (0..tiles).collect(), tiles });
        }
        let slab_keys = self.maker.slab_keys(key.brick).await?;
        let Some(split) = Split::of(&tiling, time, &slab_keys, &contents.slabs) else {
            return Ok(whole);
        };
        // A tile stays in its sum only if it keeps its number, which a further slab can change.
        let earlier = contents.tiling.positions();
        let number = |position: &Vec<u64>| {
            let number = positions.place(position);
            let is_same = number < earlier.cells()
                && contents.tiling.tile(&earlier.point(number)) == tiling.tile(position);
            is_same.then_some(number as usize)
        };
        let kept = split.kept_tiles.iter().map(number).collect::<Option<_>>();
        Ok(kept.map_or(whole, |kept| Change { stale: Some(split.stale), kept, tiles }))
    }

    async fn open(&self, StoredBrick { shard, entry }: StoredBrick) -> Result<Brick> {
        let account = self.context.resources.output_account().clone();
        self.context.local.store.blocking(move |store| store.brick(shard, entry, &account)).await
    }

    /// Starts each sum that changes from the earlier row's.
    async fn resume(&self, row: &Row, revision: &Revision, mut earlier: Brick) -> Result<()> {
        let (local, account) = (&self.context.local, self.context.resources.output_account());
        let slots = revision.changed_slots();
        earlier.read_ahead(slots.iter().cloned());
        let state = (row.clone(), earlier, slots.into_iter(), Buffer::default());
        let at_hand: PollReady<_> = |_, _| Poll::Ready(Ok(()));
        let resuming = local.in_steps(
            account,
            PRODUCER_BYTES,
            state,
            at_hand,
            |(row, earlier, slots, cells)| {
                let Some(position) = slots.next() else { return Ok(false) };
                let (_, encoded) = earlier.read_tile(&position, cells)?;
                row.change(|folder| folder.resume(&position, encoded)).map(|()| true)
            },
        );
        resuming.await.map(drop)
    }

    /// Takes out the replaced tiles at a data place, which its holder has from an `earlier` stage.
    async fn take_out(
        &self,
        row: &Row,
        revision: &Arc<Revision>,
        earlier: StageId,
        place: usize,
    ) -> Result<()> {
        let tiles = Vec::from_iter(revision.replaced(place).iter().map(|&it| it as u64));
        let Some(member) = revision.index().members[place].as_ref().filter(|_| !tiles.is_empty())
        else {
            return Ok(());
        };
        let (local, account) = (&self.context.local, self.context.resources.output_account());
        let mut holder = self.context.routes.nodes();
        holder.retain(|it| it.id == self.holders[place]);
        let shard = earlier.shard(self.context.plan.layout().shard_of(member.key.brick));
        let source = Source::new(local, shard, &holder, account);
        let (dtype, part) = (member.contents.dtype, member.contents.tiling.clone());
        let all = TileRun { brick: Named::Entry(member.entry()), dtype, part, tiles };
        let _memory = local.memory.buffers(PRODUCER_BYTES, account).await?;
        for run in all.split(run_length(&all.part)) {
            let (row, revision, numbers) = (row.clone(), revision.clone(), run.tiles.clone());
            let taking = source.read_stored(&run, false, move |sent| {
                numbers.iter().zip(sent).try_for_each(|(&number, tile)| {
                    let at = (place, number as usize);
                    row.change(|folder| folder.take_out(&revision, at, &tile.cells.encoded))
                })
            });
            taking.await??;
        }
        Ok(())
    }

    async fn fold_changes(
        &self,
        row: &Row,
        earlier: &RowIndex,
        members: Identities,
        changes: Vec<Change>,
    ) -> Result<Vec<(usize, Made)>> {
        let mut folding = Vec::new();
        for (place, (identity, change)) in members.into_iter().zip(changes).enumerate() {
            let Some((key, term)) = identity else { continue };
            folding.push(async move {
                let Some(stale) = change.stale else {
                    let member = earlier.members[place].as_ref().expect("it has not changed");
                    row.keep(place, member);
                    return Ok((place, self.unchanged(member, term)));
                };
                let made = self.maker.refold(key.brick, stale, row, place).await?;
                self.count(&made);
                Ok((place, made))
            });
        }
        try_join_all(folding).await
    }
}
