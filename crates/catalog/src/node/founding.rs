//! How a node with an empty disk joins a cluster, or founds one.
//!
//! An empty disk is not enough reason to found a cluster, because the node may belong to one and
//! have lost its disk. The first seed founds a cluster only when it has an operator's
//! [`Permit`](crate::Permit), has found `founders` empty nodes, counting itself, and no node that it
//! can reach knows of a cluster.

use std::collections::BTreeSet;

use halocline_core::{Result, error};
use tokio::time::sleep;

use crate::{config::Cluster, node::LocalNode, timeouts};

impl LocalNode {
    /// Returns once this node belongs to a cluster, or with the reason why it never will.
    pub async fn join(&self) -> Result<()> {
        let link = &self.link;
        if link.cluster.initialized() {
            link.spend_permit().await;
            self.wait_while_held().await;
            return Ok(());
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
