//! Calls for when the catalog has lost the end of its log, and for moving it.

use std::collections::BTreeSet;

use halocline_core::{ErrorKind, NodeId, Result, ShardId};
use tokio::time::{Instant, sleep, timeout};

use super::Catalog;
use crate::{Attendance, Inquiry, Recovery, config::VOTERS, state::change, timeouts};

/// The shards of an inventory that go into one entry of the log.
const SHARDS_A_WRITE: usize = 4096;

impl Catalog {
    /// Says what [`recover`](Self::recover) would do, and changes nothing.
    pub async fn plan_recovery(&self) -> Result<Recovery> {
        self.0.node.recover(None).await
    }

    /// Rebuilds the catalog from the newest surviving log, and revokes every token and share.
    /// `Conflict` if it may still be alive, or unless `lost` has just the silent voters' addresses.
    pub async fn recover(&self, lost: &[String]) -> Result<Recovery> {
        let recovery = self.0.node.recover(Some(lost)).await?;
        self.wait_for_voters(recovery.survivors).await;
        Ok(recovery)
    }

    /// Waits a while for a new generation to be copied to as many voters as these nodes allow.
    async fn wait_for_voters(&self, nodes: usize) {
        let wanted = nodes.min(VOTERS);
        let seating = async {
            loop {
                let nodes = self.status().await.map(|status| status.nodes).unwrap_or_default();
                if nodes.iter().filter(|node| node.voter).count() >= wanted {
                    return;
                }
                sleep(timeouts::NEW_VOTERS_POLL).await;
            }
        };
        // The recovery has happened either way, and the leader goes on looking for voters.
        timeout(timeouts::NEW_VOTERS, seating).await.ok();
    }

    /// Ends a restore from a backup, by beginning a history that only the nodes which were put back
    /// belong to. It allows for what happened after the backup as a recovery does.
    pub async fn end_restore(&self) -> Result<()> {
        let nodes = self.0.node.restore().await?;
        self.wait_for_voters(nodes).await;
        Ok(())
    }

    /// Stops the cluster until it is resumed, so that its folders can be copied. Neither they nor
    /// their copies serve anything meanwhile. It is safe to repeat.
    pub async fn seal(&self) -> Result<Attendance> {
        self.0.node.seal().await
    }

    /// Begins a history from the sealed folders that this node can reach, with everything that the
    /// catalog held. Unless it `allows_absent` nodes, fewer may be absent than a shard has copies.
    /// `Conflict` if the cluster is found to have been resumed elsewhere. It is safe to repeat.
    pub async fn resume(&self, allows_absent: bool) -> Result<Attendance> {
        let node = &self.0.node;
        node.resume(allows_absent).await?;
        // The voters wait a while for any that is absent.
        let started = Instant::now();
        let members = loop {
            match self.fresh_members().await {
                Err(cause)
                    if cause.kind == ErrorKind::Unavailable
                        && started.elapsed() < timeouts::NEW_VOTERS => {}
                members => break members?,
            }
        };
        let others = node.link.greet_all(node.link.addresses()).await;
        let present = BTreeSet::from_iter(others.iter().map(|it| it.from.id).chain([self.me().id]));
        Ok(Attendance::of(members.iter().map(|it| &it.peer), |id| present.contains(&id)))
    }

    /// The number by which a call names a node. It differs between histories, which may run side
    /// by side with the same keys, and the same ids of nodes and of jobs.
    pub fn call_sign(&self, node: NodeId) -> u64 {
        self.0.node.link.call_sign(node)
    }

    /// Makes this voter's state differ from the others'.
    #[cfg(test)]
    pub(crate) fn skip_a_job_id(&self) {
        self.0.node.seat.voter().expect("it is a voter").metadata().state.skip_a_job_id();
    }

    #[cfg(test)]
    pub(crate) async fn passes_audit(&self) -> bool {
        self.0.node.seat.voter().expect("it is a voter").audit().await.is_ok()
    }

    /// Rises with each recovery, restore or move of the catalog, from 0.
    pub fn generation(&self) -> u64 {
        self.0.node.link.generation()
    }

    /// Tells the catalog of every shard on this node's disk, as its
    /// [`Directives::owes_inventory`](crate::Directives::owes_inventory) asks.
    pub async fn give_inventory(&self, mut shards: BTreeSet<ShardId>) -> Result<()> {
        let (node, incarnation) = (self.me().id, self.incarnation().await?);
        let sets = self.holdings(Inquiry::default()).await?.sets;
        for (known, _) in sets.iter().flat_map(|set| &set.shards) {
            shards.remove(known);
        }
        let mut unknown = Vec::from_iter(shards);
        loop {
            let shards = unknown.split_off(unknown.len().saturating_sub(SHARDS_A_WRITE));
            let is_last = unknown.is_empty();
            self.write(change::Inventory { node, incarnation, shards, is_last }).await?;
            if is_last {
                return Ok(());
            }
        }
    }
}
