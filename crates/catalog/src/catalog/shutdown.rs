//! Stopping nodes on purpose.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use halocline_core::{ErrorKind, NodeId, Peer, Result};
use tokio::time::{sleep, timeout};

use super::Catalog;
use crate::{Outlook, Status, state::change, timeouts, wire::read};

impl Catalog {
    /// What would be left if the nodes with these ids or addresses stopped now.
    pub async fn outlook(&self, nodes: Vec<String>) -> Result<Outlook> {
        self.read(read::Outlook { nodes }).await
    }

    /// Reserves the nodes with these ids or addresses for a stop, if that is `approved`. It asks
    /// again whenever the nodes have changed meanwhile. A period of zero releases them.
    pub async fn reserve<F: Future<Output = Result<()>>>(
        &self,
        names: &[String],
        period: Duration,
        approved: impl Fn() -> F,
    ) -> Result<()> {
        let period_ms = u64::try_from(period.as_millis()).unwrap_or(u64::MAX);
        loop {
            let (mut nodes, mut stamp) = (BTreeSet::new(), u64::MAX);
            for name in names {
                let found = self.read(read::FindNode { name: name.clone() }).await?;
                nodes.insert(found.id);
                stamp = stamp.min(found.stamp);
            }
            if nodes.is_empty() {
                return Ok(());
            }
            approved().await?;
            match self.write(change::Reserve { nodes, period_ms, stamp }).await {
                Err(error) if error.kind == ErrorKind::Conflict => {}
                outcome => return outcome,
            }
        }
    }

    /// Greets every node that is thought to be alive, and returns those that have died, restarted or
    /// lost their disks since their last heartbeats. The leader would take a second or more to notice them.
    pub async fn find_missing_nodes(&self) -> Result<BTreeSet<NodeId>> {
        self.call_roll(false).await
    }

    /// A node whose disks are slow to pass their test is missing too, unless it `may_be_busy`.
    async fn call_roll(&self, may_be_busy: bool) -> Result<BTreeSet<NodeId>> {
        let members = self.fresh_members().await?;
        let alive = members.iter().filter(|member| member.alive).map(|member| &member.peer);
        let mut missing: BTreeSet<_> = alive.clone().map(|peer| peer.id).collect();
        let link = &self.0.node.link;
        let greetings = link.greet_members(alive.cloned().collect()).await;
        // A busy disk needs more time than a node that has died should cost.
        let call = |node: Peer| async move {
            link.call_roll(&node).await.is_ok_and(|it| it.unwrap_or(may_be_busy)).then_some(node.id)
        };
        let present = greetings.into_iter().filter(|it| it.registered).map(|it| call(it.from));
        for node in join_all(present).await.into_iter().flatten() {
            missing.remove(&node);
        }
        Ok(missing)
    }

    /// The cluster's health, without the nodes that [are missing](Self::find_missing_nodes).
    pub async fn status_by_roll_call(&self) -> Result<Status> {
        self.read(read::Status { missing: self.find_missing_nodes().await? }).await
    }

    /// The nodes that a change to `node` must not count on: the silent ones, and any others that
    /// have only just died.
    pub(super) async fn absent_besides(&self, node: NodeId) -> Result<BTreeSet<NodeId>> {
        let mut missing = self.call_roll(true).await?;
        // A node that is only slow to answer must not be removed as a dead one.
        missing.remove(&node);
        Ok(&missing | &self.view().members.silent())
    }

    /// Prepares this node to stop. It transfers the leadership if it has it, tells the leader to
    /// count it as silent, and returns once other nodes coordinate its jobs. This only saves the
    /// cluster from waiting for timeouts, so it is safe to interrupt.
    pub async fn prepare_to_stop(&self) {
        let node = &self.0.node;
        node.shutdown.set(()).ok();
        if self.directives().borrow().is_none() {
            return;
        }
        if let Some(voter) = node.seat.voter() {
            voter.raft.runtime_config().elect(false);
        }
        if node.leadership.transfer_leadership().await {
            let succession = async {
                while self.leads() {
                    sleep(timeouts::SHUTDOWN_POLL).await;
                }
            };
            timeout(timeouts::SUCCESSION, succession).await.ok();
        }
        let last_heartbeat = || node.link.send_heartbeat(node.heartbeat(false), timeouts::REQUEST);
        while last_heartbeat()
            .await
            .is_ok_and(|it| it.directives.is_some_and(|it| !it.jobs.is_empty()))
        {
            sleep(timeouts::SHUTDOWN_POLL).await;
        }
    }

    /// Waits until this node has begun to [prepare to stop](Self::prepare_to_stop).
    pub async fn stopping(&self) {
        self.0.node.shutdown.wait().await;
    }
}
