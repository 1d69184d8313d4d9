//! A keeper's work: computing every member of a stripe, and storing only their parity.
//!
//! Rows are opened in one order, and each member goes through them at its own pace. Its holder and
//! the other keeper take its bricks in that order too, so the three can share one reading.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use halocline_core::{BrickId, Digest, Result, ShardId, error};
use halocline_store::{
    Manifest,
    parity::{Attestation, Folder, Imprint, Parity},
};
use tokio::sync::Semaphore;

use super::{
    context::{Context, Made},
    makers::Maker,
};
use crate::{
    Phase,
    local::{Row, WrittenRow},
    wire::{Folded, Outline, StripePlan},
};

/// The rows that may be open besides those that the slowest member is working on.
const ROWS_AHEAD: usize = 2;

/// A row's number, and its brick at each data place.
type RowPlan = (BrickId, Vec<Option<BrickId>>);

struct Keeper<'a> {
    context: &'a Context,
    maker: &'a Maker,
    parity: Parity,
    shard: ShardId,
    /// By data place. See [`StripePlan::bricks_at_once`].
    lanes: Vec<Semaphore>,
}

/// What has been found of one member so far.
#[derive(Clone, Default)]
struct Findings {
    manifest: Manifest,
    balance: u128,
    imprint: Imprint,
}

/// Makes and seals this node's parity of a stripe, whose members have these bricks, in order. It
/// gives a vote on each member.
pub async fn keep(
    context: &Context,
    maker: &Maker,
    plan @ StripePlan { stripe, nodes, lanes, .. }: &StripePlan,
    bricks: Vec<Vec<BrickId>>,
) -> Result<Vec<(Outline, Folded)>> {
    let Context { local, id, resources, .. } = context;
    let which = nodes[bricks.len()..].iter().position(|&node| node == local.me().id);
    let which = which.ok_or_else(|| error!(Unavailable, "this node does not keep that stripe"))?;
    let shard = id.stage.shard(stripe.parities()[which]);
    let keeper = Keeper {
        context,
        maker,
        parity: Parity::BOTH[which],
        shard,
        lanes: bricks.iter().map(|_| Semaphore::new(plan.bricks_at_once())).collect(),
    };
    let (mut rows, mut members) = (Manifest::default(), vec![Findings::default(); bricks.len()]);
    let (mut stored_bytes, mut attestation) = (0, Attestation::default());
    let making = stream::iter(rows_in_order(|brick| stripe.row_of(brick), &bricks));
    let mut made = making.map(|row| keeper.make(row)).buffered(lanes + ROWS_AHEAD).boxed();
    while let Some((row, bricks)) = made.try_next().await? {
        rows.0.insert(row.entry.key.brick, row.entry);
        stored_bytes += row.bytes;
        attestation.add(row.attestation);
        for (place, Made { entry, balance, imprint, .. }) in bricks {
            let member = &mut members[place];
            member.manifest.0.insert(entry.key.brick, entry);
            member.balance = member.balance.wrapping_add(balance);
            member.imprint.add(imprint);
        }
    }
    local.store.seal(shard, &rows, resources.output_account()).await?;
    let (stripe, parity) = (Digest::of_value(stripe), rows.hash());
    let report = |Findings { manifest, balance, imprint }| {
        let folded =
            Folded { stripe, shard: shard.index, parity, stored_bytes, attestation, imprint };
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
    /// Writes a row, and gives its bricks with their places.
    async fn make(&self, (number, bricks): RowPlan) -> Result<(WrittenRow, Vec<(usize, Made)>)> {
        let Context { local, plan, resources, progress, .. } = self.context;
        let tiling = |brick| plan.layout().tiling(&plan.cells_of(brick));
        let tilings = Vec::from_iter(bricks.iter().map(|brick| brick.map(tiling)));
        let folder = Folder::new(self.parity, plan.stage().dtype, &tilings);
        let fold = |row: Row, place: usize, brick| async move {
            let _lane = self.lanes[place].acquire().await;
            let made = self.maker.fold(brick, &row, place).await?;
            progress.note_finished(brick, Phase::Done);
            progress.note_folded();
            Result::<_>::Ok((place, made))
        };
        let feed = |row: Row| {
            let folding =
                (0..bricks.len()).filter_map(|at| Some(fold(row.clone(), at, bricks[at]?)));
            try_join_all(Vec::from_iter(folding))
        };
        local.write_row((self.shard, number), folder, resources.output_account(), feed).await
    }
}
