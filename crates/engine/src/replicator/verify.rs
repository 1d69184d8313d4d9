//! Having every copy of a version checked, and counting what is found.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream};
use halocline_catalog::Version;
use halocline_core::{BrickId, Peer, Result, Stripe, ensure};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::RETRY_AFTER;
use crate::{replicator::Replicator, wire::Check};

/// How long a live replica that gives no answer is asked again, if a brick would seem lost without it.
const ASK_AGAIN_FOR: Duration = Duration::from_secs(5);

/// What reading every copy of a version found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verification {
    /// The version's bricks.
    pub bricks: u64,
    /// Copies of bricks that are sound.
    pub copies_good: u64,
    /// Copies that are missing or wrong. Their replicas are repairing them.
    pub copies_damaged: u64,
    /// Copies whose replicas did not answer.
    pub copies_unreachable: u64,
    /// Bricks with no sound copy.
    pub bricks_lost: u64,
}

impl Verification {
    /// Counts a stripe, given each shard's bricks and what its nodes found sound. Each place of a row
    /// that is not sound on all its members costs all the row's bricks one of their copies.
    fn add_stripe(
        &mut self,
        stripe: &Stripe,
        tripled: &[u32],
        bricks: &BTreeMap<u32, Vec<BrickId>>,
        answers: &BTreeMap<u32, Vec<Result<Vec<BrickId>>>>,
    ) {
        let (mut rows, copies) = (BTreeMap::<_, Row>::new(), Stripe::PARITIES as u64 + 1);
        for index in stripe.shards() {
            let due = if tripled.contains(&index) { copies as usize } else { 1 };
            let heard = || answers[&index].iter().take(due).flatten();
            for &brick in &bricks[&index] {
                let is_member = !Stripe::is_parity(index);
                let row =
                    rows.entry(if is_member { stripe.row_of(brick) } else { brick }).or_default();
                let has_it = |sound: &Vec<BrickId>| sound.binary_search(&brick).is_ok();
                let is_damaged = !heard().all(has_it);
                row.damaged += u64::from(is_damaged);
                row.unreachable += u64::from(!is_damaged && heard().count() < due);
                let is_absent = !answers[&index].iter().flatten().any(has_it);
                row.members += u64::from(is_member);
                row.absent += u64::from(is_absent);
                row.absent_members += u64::from(is_absent && is_member);
            }
        }
        for row in rows.into_values() {
            let damaged = row.damaged.min(copies);
            let unreachable = row.unreachable.min(copies - damaged);
            self.bricks += row.members;
            self.copies_good += row.members * (copies - damaged - unreachable);
            self.copies_damaged += row.members * damaged;
            self.copies_unreachable += row.members * unreachable;
            self.bricks_lost += if row.absent < copies { 0 } else { row.absent_members };
        }
    }
}

/// Counts of the places of one row of a stripe.
#[derive(Default)]
struct Row {
    members: u64,
    damaged: u64,
    unreachable: u64,
    /// Those that not even a former member has.
    absent: u64,
    absent_members: u64,
}

/// How many of a shard's bricks some replica has found sound.
fn found_sound(answers: &[Result<Vec<BrickId>>]) -> usize {
    answers.iter().flatten().flatten().collect::<BTreeSet<_>>().len()
}

impl Replicator {
    /// Has every replica read its copies of a version.
    pub async fn verify(&self, version: &Version) -> Result<Verification> {
        let located = self.local.catalog.locate(version.cells, None).await?;
        let (copies, window) =
            (self.local.catalog.copies() as usize, located.placement.nodes().len());
        let check = |(index, bricks): (u32, Vec<BrickId>)| {
            let call = Check {
                shard: version.cells.shard(index),
                manifest: located.manifests.get(&index).copied().unwrap_or_default(),
                is_member: located.stripe_of(index).is_some() && !Stripe::is_parity(index),
            };
            let replicas = located.placement.replicas(index);
            async move { (index, self.check_copies(call, replicas, bricks.len()).await) }
        };
        let mut all = version.layout.deal(&version.schema.region);
        for stripe in &located.stripes {
            let bricks = stripe.members.iter().flat_map(|index| &all[index]);
            let rows = BTreeSet::from_iter(bricks.map(|&brick| stripe.row_of(brick)));
            all.extend(stripe.parities().map(|index| (index, rows.iter().copied().collect())));
        }
        let mut places = BTreeMap::new();
        let mut shards = stream::iter(all.clone()).map(check).buffer_unordered(window.max(1));
        let mut found = Verification::default();
        while let Some((index, answers)) = shards.next().await {
            let (bricks, answers) = (all[&index].len() as u64, answers?);
            if located.stripe_of(index).is_some() {
                places.insert(index, answers);
                continue;
            }
            // A former replica's copy keeps a brick from being lost, but is not one of its copies.
            let sound: Vec<u64> =
                answers.iter().take(copies).flatten().map(|sound| sound.len() as u64).collect();
            found.bricks += bricks;
            found.copies_good += sound.iter().sum::<u64>();
            found.copies_damaged += sound.iter().map(|sound| bricks - sound).sum::<u64>();
            found.copies_unreachable += bricks * (copies - sound.len()) as u64;
            found.bricks_lost += bricks - found_sound(&answers) as u64;
        }
        located
            .stripes
            .iter()
            .for_each(|stripe| found.add_stripe(stripe, &located.tripled, &all, &places));
        if found.copies_damaged > 0 {
            // This fails if the version has been purged meanwhile, and so rightly deleted.
            self.local.catalog.locate(version.cells, Some(Vec::new())).await?;
        }
        Ok(found)
    }

    /// What each of a shard's replicas finds sound, of so many bricks. It fails rather than call a
    /// brick lost that a live replica has not been able to look at.
    async fn check_copies(
        &self,
        call: Check,
        mut replicas: Vec<Peer>,
        bricks: usize,
    ) -> Result<Vec<Result<Vec<BrickId>>>> {
        let mut first_failure = None;
        let (shard, copies) = (call.shard, self.local.catalog.copies() as usize);
        loop {
            let ask = |replica| {
                self.local
                    .peers
                    .while_alive(replica, self.local.peers.send(replica, call.clone(), None))
            };
            let answers = join_all(replicas.iter().map(ask)).await;
            let live = replicas.iter().zip(&answers).filter(|it| self.local.catalog.hears(it.0.id));
            let mut failures = live.filter_map(|(peer, it)| Some((peer, it.as_ref().err()?)));
            if let Some((peer, error)) = failures.next().filter(|_| found_sound(&answers) < bricks)
            {
                let is_early =
                    first_failure.get_or_insert_with(Instant::now).elapsed() < ASK_AGAIN_FOR;
                ensure!(
                    is_early,
                    Unavailable,
                    "node {} cannot check its copies: {error}",
                    peer.addr
                );
                sleep(RETRY_AFTER).await;
                continue;
            }
            let members = replicas.iter().zip(&answers).take(copies);
            let short =
                members.filter(|(_, sound)| sound.as_ref().is_ok_and(|it| it.len() < bricks));
            let short: Vec<_> = short.map(|(replica, _)| replica.clone()).collect();
            if short.is_empty() {
                return Ok(answers);
            }
            // The shard may have moved meanwhile, and its old replica rightly have deleted it.
            let Ok(located) = self.local.catalog.locate(shard.stage, Some(vec![shard.index])).await
            else {
                return Ok(answers);
            };
            replicas = located.placement.replicas(shard.index);
            if short.iter().all(|replica| replicas.contains(replica)) {
                return Ok(answers);
            }
        }
    }
}
