//! How a draining node leaves the uploads that stay open, which would hold it up for a day.
//!
//! It first has other nodes listed as replicas, so that they get every part from then on. It then
//! hands them the parts that it has, and only then takes itself off the list.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, TryStreamExt, stream, stream::FuturesUnordered};
use halocline_catalog::{Member, Racks};
use halocline_core::{
    Digest, JobId, NodeId, Op, Peer, Placement, Result, ShardId, StageId, ensure, error,
};
use tokio::time::{Instant, sleep};

use super::upload::all_but_laggards;
use crate::{ingest::Ingest, local::REPAIR_USER, wire::Take};

/// How often a draining node asks which jobs hold it up.
const POLL: Duration = Duration::from_secs(5);
/// Most uploads end within this time, and their parts need not be copied.
const PATIENCE: Duration = Duration::from_secs(15);
/// Time for the parts that are on their way to the old replicas alone.
const IN_FLIGHT: Duration = Duration::from_secs(2);
const UPLOADS_AT_ONCE: usize = 8;
const PARTS_AT_ONCE: usize = 4;

impl Ingest {
    pub(super) async fn leave_uploads_when_draining(self) {
        let (catalog, me, mut since) = (&self.local.catalog, self.local.me(), BTreeMap::new());
        loop {
            sleep(POLL).await;
            if !catalog.members().iter().any(|it| it.peer == *me && it.draining) {
                continue;
            }
            let Ok(status) = catalog.status().await else { continue };
            let own = status.nodes.into_iter().filter(|node| node.peer == *me);
            let first_seen = |job| (job, since.get(&job).copied().unwrap_or_else(Instant::now));
            since = own.flat_map(|node| node.waits_for_jobs).map(first_seen).collect();
            let old = since.iter().filter(|(_, since)| since.elapsed() >= PATIENCE);
            let (old, ingest) = (Vec::from_iter(old.map(|(&job, _)| job)), &self);
            let leave = |job: JobId| async move {
                if let Err(error) = ingest.leave_upload(job).await {
                    tracing::warn!(%job, "cannot hand on an upload's parts yet: {error}");
                }
            };
            stream::iter(old).for_each_concurrent(UPLOADS_AT_ONCE, leave).await;
        }
    }

    async fn leave_upload(&self, job: JobId) -> Result<()> {
        let Some(placement) = self.open_placement(job).await? else { return Ok(()) };
        let stage = StageId { job, index: 0 };
        let (catalog, mut recruits) = (&self.local.catalog, Vec::new());
        for (shard, heirs) in self.heirs(stage, &placement) {
            let picked =
                pick_recruits(shard, &heirs, &catalog.members(), catalog.copies() as usize);
            recruits.extend(picked.into_iter().map(|node| (shard, node)));
        }
        if !recruits.is_empty() {
            catalog.recruit(recruits).await?;
            sleep(IN_FLIGHT).await;
        }
        let Some(placement) = self.open_placement(job).await? else { return Ok(()) };
        for (shard, heirs) in self.heirs(stage, &placement) {
            ensure!(!heirs.is_empty(), Unavailable, "no other node takes data");
            let parts = self.local.store.blocking(move |store| store.bricks_in(shard)).await?;
            let hand_on = |entry| {
                let from = self.local.me().clone();
                self.hand_on(Take { user: REPAIR_USER, shard, entry, from, rim: None }, &heirs)
            };
            let handing = stream::iter(parts).map(hand_on).buffer_unordered(PARTS_AT_ONCE);
            handing.try_collect::<()>().await?;
        }
        catalog.leave_upload(job).await
    }

    /// None unless the job is an upload that its client has yet to finish.
    async fn open_placement(&self, job: JobId) -> Result<Option<Placement>> {
        let job = self.local.catalog.job(job).await?;
        let is_upload = job.submission.program.stages[0].op == Op::Upload;
        let is_open = is_upload && job.ended_ms.is_none() && job.coordinator.is_none();
        Ok(job.submission.input.placement().filter(|_| is_open).cloned())
    }

    /// This node's shards, each with those of its other replicas that take data.
    fn heirs(&self, stage: StageId, placement: &Placement) -> Vec<(ShardId, Vec<Peer>)> {
        let (members, me) = (self.local.catalog.members(), self.local.me().id);
        let heirs = |index| {
            let ids = Vec::from_iter(placement.replicas(index).iter().map(|it| it.id));
            let takers = members.iter().filter(|it| it.takes_data()).map(|it| &it.peer);
            let heirs = takers.filter(|it| it.id != me && ids.contains(&it.id)).cloned();
            ids.contains(&me).then(|| (stage.shard(index), heirs.collect()))
        };
        placement.shards().filter_map(heirs).collect()
    }

    /// Has every heir take a part. Two are enough, so that one full disk does not stop the drain.
    async fn hand_on(&self, take: Take, heirs: &[Peer]) -> Result<()> {
        let calls = heirs.iter().map(|heir| self.local.peers.call(heir, &take, None));
        match all_but_laggards(FuturesUnordered::from_iter(calls)).await? {
            1 if heirs.len() > 1 => Err(error!(Unavailable, "only one node has taken a part")),
            _ => Ok(()),
        }
    }
}

/// The nodes that make up a shard's number of heirs, each from a rack that has the fewest of them.
/// All the shard's draining replicas pick the same.
fn pick_recruits(shard: ShardId, heirs: &[Peer], members: &[Member], copies: usize) -> Vec<NodeId> {
    let racks = Racks::for_members(members, copies);
    let mut chosen = Vec::from_iter(heirs.iter().map(|heir| heir.id));
    for _ in heirs.len()..copies {
        let takers = members.iter().filter(|it| it.takes_data()).map(|it| it.peer.id);
        let best = takers.filter(|node| !chosen.contains(node)).min_by_key(|&node| {
            let mates = chosen.iter().filter(|&&other| racks.are_together(node, other));
            (mates.count(), Digest::of_value(&(shard, node)))
        });
        chosen.extend(best);
    }
    chosen.split_off(heirs.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_recruit_comes_from_another_rack() {
        let member = |(id, rack): (u64, char)| Member {
            peer: Peer { id: NodeId(id), addr: format!("n{id}:1") },
            alive: true,
            draining: id == 4,
            reserved: false,
            sanction: None,
            rack: Some(rack.into()),
        };
        let members = Vec::from_iter((0..).zip("aaaabb".chars()).map(member));
        let heirs = [members[0].peer.clone(), members[1].peer.clone()];
        for index in 0..20 {
            let shard = StageId { job: JobId(1), index: 0 }.shard(index);
            assert_eq!(pick_recruits(shard, &heirs, &members, 3), [NodeId(5)]);
        }
    }
}
