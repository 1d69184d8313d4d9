//! How a node with an empty disk joins a cluster, or founds one.
//!
//! An empty disk is not enough reason to found a cluster, because the node may belong to one and
//! have lost its disk. The first seed founds a cluster only when it has an operator's
//! [`Permit`](crate::Permit), has found `founders` empty nodes, counting itself, and no node that it
//! can reach knows of a cluster.
//!
//! A cluster can never form if its founder loses its disk before it has its voters. Its nodes hold
//! nothing, and leave it once the first seed has a new permit.

use std::{collections::BTreeSet, future::pending, sync::atomic::Ordering::Relaxed};

use halocline_core::{Error, Result, error};
use halocline_platform::SHARDS_FOLDER;
use tokio::time::sleep;

use crate::{config::Cluster, lineage::Standing, node::LocalNode, timeouts};

impl LocalNode {
    /// Returns once this node belongs to a cluster, or with the reason why it never will.
    pub async fn join(&self) -> Result<()> {
        let link = &self.link;
        if link.cluster.initialized() {
            link.spend_permit().await;
            return self.wait_while_held().await;
        }
        let (cluster, is_new) = tokio::select! {
            biased;
            &offered = link.offered.wait() => (offered, false),
            () = self.gather_founders() => {
                (Cluster { id: link.platform.host.random(), copies: link.config.copies }, true)
            }
        };
        cluster.check(&link.config)?;
        while let Err(trouble) = self.enter(cluster, is_new).await {
            link.report(trouble);
            sleep(timeouts::JOIN_PAUSE_MAX).await;
        }
        Ok(())
    }

    async fn enter(&self, cluster: Cluster, is_new: bool) -> Result<()> {
        if is_new {
            tracing::info!("founding a cluster");
            self.seat.found().await?;
        }
        self.link.join(cluster).await
    }

    /// Returns only once this node has left a cluster that never formed, with the reason to stop.
    pub(super) async fn yield_to_founder(&self) -> Error {
        let link = &self.link;
        let is_waiting = || link.config.permit.is_some() && self.directives.borrow().is_none();
        loop {
            sleep(timeouts::RESTART_GRACE).await;
            if !is_waiting() {
                break;
            }
            let is_orphan = link.cluster.initialized()
                && self.holds_nothing().await
                && link.barrier(2 * timeouts::RESTART_GRACE).await.is_err();
            let may_found = link.founder.initialized() && self.check_permit().await.is_ok();
            link.may_found.store(may_found, Relaxed);
            if is_orphan
                && self.hears_of_permit().await
                && self.holds_nothing().await
                && is_waiting()
            {
                return link.leave().await.err().unwrap_or(error!(
                    Unavailable,
                    "this node's cluster never formed, and another is being founded; start it again \
                     on the same folder"
                ));
            }
        }
        link.may_found.store(false, Relaxed);
        pending().await
    }

    async fn hears_of_permit(&self) -> bool {
        let link = &self.link;
        let seeds = link.greet_anyone(link.config.seeds.iter().cloned().collect()).await;
        link.may_found.load(Relaxed) || seeds.iter().any(|seed| seed.may_found)
    }

    /// Whether this node is known to have no shard, and no log of a catalog that has had its voters.
    async fn holds_nothing(&self) -> bool {
        let (link, disk) = (&self.link, self.link.platform.disk.clone());
        let has_no_shard = move || match disk.list(SHARDS_FOLDER) {
            Ok(shards) => shards.is_empty() && disk.states().iter().all(|it| it.fault.is_none()),
            Err(cause) => cause.kind() == std::io::ErrorKind::NotFound,
        };
        let has_no_catalog = match self.seat.voter() {
            None => !*link.seated.borrow(),
            Some(voter) => {
                let membership = voter.membership();
                let fewest = membership.get_joint_config().iter().map(BTreeSet::len).min();
                fewest.unwrap_or(0) < link.config.least_voters()
            }
        };
        has_no_catalog
            && link.standing() == Standing::default()
            && link.platform.workers.io(has_no_shard).await
    }

    async fn check_permit(&self) -> Result<()> {
        let Some(permit) = self.link.config.permit.clone() else { return Ok(()) };
        self.link.platform.workers.io(move || permit.check()).await
    }

    /// Greets others for as long as it takes. Returns only if this node is to found a cluster.
    async fn gather_founders(&self) {
        let link = &self.link;
        let needed = link.config.founders as usize;
        let mut pause = timeouts::JOIN_PAUSE_STEP;
        loop {
            let addresses = if link.founder.initialized() {
                link.addresses()
            } else {
                link.contacts().into_iter().chain(link.config.seeds.iter().cloned()).collect()
            };
            let greetings = link.greet_all(addresses).await;
            let empty: BTreeSet<_> =
                greetings.iter().map(|other| other.from.id).chain([link.me.id]).collect();
            // Nodes that were given their seeds in different orders may each think itself first.
            let outranked =
                greetings.iter().any(|other| other.founder && other.from.id < link.me.id);
            // A node that waits for a restore knows of a cluster, though it offers none.
            let has_cluster =
                link.offered.initialized() || greetings.iter().any(|other| other.cluster.is_some());
            let unopposed = link.founder.initialized() && !outranked && !has_cluster;
            let trouble = if unopposed && empty.len() >= needed {
                let Err(refusal) = self.check_permit().await else { return };
                refusal
            } else {
                error!(
                    Unavailable,
                    "this node is waiting to reach a cluster through --join, or for {needed} new \
                     nodes to found one"
                )
            };
            if pause == timeouts::JOIN_PAUSE_MAX {
                link.report(trouble);
            }
            sleep(pause).await;
            pause = (pause + timeouts::JOIN_PAUSE_STEP).min(timeouts::JOIN_PAUSE_MAX);
        }
    }
}
