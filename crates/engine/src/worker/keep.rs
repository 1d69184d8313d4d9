//! A keeper's work: computing every member of a stripe, and storing only their parity.
//!
//! Rows are opened in one order, and each member goes through them in its own time. Its holder and
//! the other keeper take its bricks in that order too, so the three can share one reading.
//!
//! An earlier row is linked if none of its members has changed, and [revised](revise) if little has.
//! Its index has all that a vote on its members needs. After a restart, the rows that were finished
//! are taken up from the run's logbook.

mod revise;

use std::collections::BTreeMap;

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{OptionFuture, try_join_all},
    stream,
};
use halocline_core::{BrickId, Digest, NodeId, Result, ShardId, error};
use halocline_store::{
    Key, Manifest, Size,
    parity::{Attestation, Folder, Imprint, Member, Parity},
};
use tokio::sync::Semaphore;

use super::{
    balance::PendingTerm,
    context::{Context, Made, Origin, StoredBrick},
    makers::{FormulaMaker, Maker},
    reuse::Reuse,
};
use crate::{
    Phase,
    local::{Row, WrittenRow},
    source::Source,
    wire::{Folded, Outline, ShardReuse, StripePlan},
};

/// The rows that may be open besides those that the slowest member is working on.
const ROWS_AHEAD: usize = 2;

/// A row's number, and its brick at each data place.
type RowPlan = (BrickId, Vec<Option<BrickId>>);

/// A row, and its bricks with their places.
type MadeRow = (WrittenRow, Vec<(usize, Made)>);

/// By data place, the key of a row's brick and what its carries add to the balance.
type Identities = Vec<Option<(Key, PendingTerm)>>;

struct Keeper<'a> {
    context: &'a Context,
    maker: &'a FormulaMaker,
    reuse: &'a Reuse,
    /// Held while a row's key is found, so that those which cannot be linked are still opened in order.
    identifying: Semaphore,
    parity: Parity,
    /// By data place.
    holders: &'a [NodeId],
    shard: ShardId,
    /// The hash of the stripe.
    stripe: Digest,
    /// By data place. See [`StripePlan::bricks_at_once`].
    slots: Vec<Semaphore>,
}

/// What has been found of one member so far.
#[derive(Clone, Default)]
struct Findings {
    manifest: Manifest,
    balance: u128,
    imprint: Imprint,
    reuse: ShardReuse,
}

/// Makes and seals this node's parity of a stripe, whose members have these bricks, in order. It
/// gives a vote on each member.
pub async fn keep(
    context: &Context,
    maker: &Maker,
    plan @ StripePlan { stripe, nodes, slots, .. }: &StripePlan,
    bricks: Vec<Vec<BrickId>>,
) -> Result<Vec<(Outline, Folded)>> {
    let Context { local, id, resources, .. } = context;
    let which = nodes[bricks.len()..].iter().position(|&node| node == local.me().id);
    let which = which.ok_or_else(|| error!(Unavailable, "this node does not keep that stripe"))?;
    let shard = id.stage.shard(stripe.parities()[which]);
    let keeper = Keeper {
        context,
        maker: maker.for_rows()?,
        reuse: maker.reuse(),
        identifying: Semaphore::new(*slots),
        parity: Parity::BOTH[which],
        holders: plan.holders(),
        shard,
        stripe: Digest::of_value(stripe),
        slots: bricks.iter().map(|_| Semaphore::new(plan.bricks_at_once())).collect(),
    };
    let (mut rows, mut members) = (Manifest::default(), vec![Findings::default(); bricks.len()]);
    let (mut stored_bytes, mut shared_bytes, mut attestation) = (0, 0, Attestation::default());
    let (mut taken_up, mut unmade) = (Vec::new(), Vec::new());
    for row in rows_in_order(|brick| stripe.row_of(brick), &bricks) {
        match keeper.take_up(row.0).await {
            Some(made) => taken_up.push(Ok(made)),
            None => unmade.push(row),
        }
    }
    let making = stream::iter(unmade).map(|row| keeper.make(row)).buffered(slots + ROWS_AHEAD);
    let mut made = stream::iter(taken_up).chain(making).boxed();
    while let Some((row, bricks)) = made.try_next().await? {
        rows.0.insert(row.entry.key.brick, row.entry);
        stored_bytes += row.size.stored;
        shared_bytes += row.size.shared;
        attestation.add(row.attestation);
        for (place, Made { entry, origin, balance, imprint, .. }) in bricks {
            let member = &mut members[place];
            member.manifest.0.insert(entry.key.brick, entry);
            member.balance = member.balance.wrapping_add(balance);
            member.imprint.add(imprint);
            origin.add_to(&mut member.reuse, entry.key.brick);
        }
    }
    keeper.reuse.logbook.check(shard).await?;
    local.store.seal(shard, &rows, resources.output_account()).await?;
    for (&index, member) in stripe.members.iter().zip(&mut members) {
        context.progress.note_reuse(index, std::mem::take(&mut member.reuse));
    }
    let (stripe, parity) = (keeper.stripe, rows.hash());
    let report = |Findings { manifest, balance, imprint, .. }| {
        let folded = Folded {
            stripe,
            shard: shard.index,
            parity,
            stored_bytes,
            shared_bytes,
            attestation,
            imprint,
        };
        (Outline { manifest: manifest.hash(), balance }, folded)
    };
    Ok(members.into_iter().map(report).collect())
}

/// Each row comes as early as any of its bricks does.
fn rows_in_order(row_of: impl Fn(BrickId) -> BrickId, members: &[Vec<BrickId>]) -> Vec<RowPlan> {
    let mut rows = BTreeMap::new();
    for (place, bricks) in members.iter().enumerate() {
        for (rank, &brick) in bricks.iter().enumerate() {
            let row =
                rows.entry(row_of(brick)).or_insert_with(|| (rank, vec![None; members.len()]));
            (row.0, row.1[place]) = (rank.min(row.0), Some(brick));
        }
    }
    let mut rows = Vec::from_iter(rows);
    rows.sort_by_key(|(_, (rank, _))| *rank);
    rows.into_iter().map(|(row, (_, bricks))| (row, bricks)).collect()
}

impl Keeper<'_> {
    async fn make(&self, row: RowPlan) -> Result<MadeRow> {
        let made = match self.reuse_earlier(&row).await? {
            Some(made) => made,
            None => self.write(row).await?,
        };
        self.reuse.logbook.note(self.shard, made.0.entry, &(self.stripe, &made));
        Ok(made)
    }

    /// A row that this node finished before it restarted.
    async fn take_up(&self, number: BrickId) -> Option<MadeRow> {
        let found = self.reuse.logbook.take_up::<(Digest, MadeRow)>(self.shard, number).await;
        let (_, made) = found.filter(|(stripe, _)| *stripe == self.stripe)?;
        made.1.iter().for_each(|(_, member)| self.count(member));
        Some(made)
    }

    fn count(&self, made: &Made) {
        let brick = made.entry.key.brick;
        let Context { plan, progress, standings, work, .. } = self.context;
        progress.note_finished(plan.layout().shard_of(brick), brick, Phase::Done);
        work.finish(brick, &made.origin);
        progress.note_folded();
        standings.note_made();
    }

    /// Links or revises an earlier row of the same lineage.
    async fn reuse_earlier(&self, row @ (number, bricks): &RowPlan) -> Result<Option<MadeRow>> {
        let turn = self.identifying.acquire().await;
        let Some(earlier) = self.latest_like(row) else { return Ok(None) };
        let identify = |brick: &Option<BrickId>| {
            OptionFuture::from(brick.map(|it| self.maker.identify(it))).map(Option::transpose)
        };
        let members = try_join_all(Vec::from_iter(bricks.iter().map(identify))).await?;
        let keys = members.iter().map(|it| it.as_ref().map_or(Key::default(), |(key, _)| *key));
        let key = self.parity.key(*number, &Vec::from_iter(keys));
        let Some(same) = self.reuse.find_row(key) else {
            return Box::pin(self.revise(row, members, earlier, turn)).await;
        };
        drop(turn);
        self.link(same, members).await
    }

    /// The latest row with the same bricks, or else with all but those that an append may have begun.
    fn latest_like(&self, (number, bricks): &RowPlan) -> Option<StoredBrick> {
        let plan = &self.context.plan;
        [true, false].into_iter().find_map(|has_last| {
            let key = |brick: &Option<BrickId>| {
                let brick = brick.filter(|&it| has_last || !self.is_last(it));
                brick.map_or(Key::default(), |it| plan.brick_key(it, Digest::default()))
            };
            let keys = Vec::from_iter(bricks.iter().map(key));
            self.reuse.latest_in(self.parity.key(*number, &keys).lineage_key)
        })
    }

    /// Whether the output ends in a brick, along time.
    fn is_last(&self, brick: BrickId) -> bool {
        let (plan, time) = (&self.context.plan, self.context.plan.layout().time_axis);
        plan.cells_of(brick).0[time].end == plan.stage().output.0[time].end
    }

    /// Links an earlier row whose members all have the keys that they would get now.
    async fn link(&self, earlier: StoredBrick, members: Identities) -> Result<Option<MadeRow>> {
        let Some(row) = self.reuse.link_row(earlier, self.shard).await else { return Ok(None) };
        let index = self.own(self.shard).row_head(row.entry).await?.index;
        let mut made = Vec::new();
        for (place, identity) in members.into_iter().enumerate() {
            let Some((key, term)) = identity else { continue };
            let member =
                index.members.get(place).and_then(Option::as_ref).filter(|it| it.key == key);
            let member =
                member.ok_or_else(|| error!(Unavailable, "a kept row has other bricks"))?;
            made.push((place, self.unchanged(member, term)));
        }
        self.renew_signatures(row.entry, &index).await;
        Ok(Some((row, made)))
    }

    /// Votes on a brick as an earlier row has it.
    fn unchanged(&self, member: &Member, term: PendingTerm) -> Made {
        let (balance, imprint) = (term.complete(&member.contents.total_hashes), member.imprint());
        let linked = Made::new(member.entry(), Size::linked(0), Origin::Linked);
        self.count(&linked);
        Made { balance, imprint, ..linked }
    }

    fn own(&self, shard: ShardId) -> Source {
        let Context { local, resources, .. } = self.context;
        Source::new(local, shard, &[], resources.output_account()).held(true)
    }

    fn folder(&self, bricks: &[Option<BrickId>]) -> Folder {
        let plan = &self.context.plan;
        let tiling = |brick| plan.layout().tiling(&plan.cells_of(brick));
        let tilings = Vec::from_iter(bricks.iter().map(|brick| brick.map(tiling)));
        Folder::new(self.parity, plan.stage().dtype, &tilings)
    }

    async fn write(&self, (number, bricks): RowPlan) -> Result<MadeRow> {
        let Context { local, resources, .. } = self.context;
        let (start, account) = ((self.folder(&bricks), None), resources.output_account());
        let fold = |row: Row, place: usize, brick| async move {
            let _slot = self.slots[place].acquire().await;
            let made = self.maker.fold(brick, &row, place).await?;
            self.count(&made);
            Result::<_>::Ok((place, made))
        };
        let feed = |row: Row| {
            let folding =
                (0..bricks.len()).filter_map(|at| Some(fold(row.clone(), at, bricks[at]?)));
            try_join_all(Vec::from_iter(folding))
        };
        let (row, signatures, made) =
            local.write_row((self.shard, number), start, account, feed).await?;
        self.store_signatures(row.entry, &signatures);
        Ok((row, made))
    }
}
