//! Reporting nodes that compute different values.

use std::{collections::BTreeSet, sync::Arc};

use halocline_core::{NodeId, Result};

use super::Catalog;
use crate::{Dispute, Job, state::change};

impl Catalog {
    /// Whether a node is a member that the leader had heard from, as of the last heartbeat.
    pub fn hears(&self, node: NodeId) -> bool {
        let members = self.members();
        members
            .binary_search_by_key(&node, |member| member.peer.id)
            .is_ok_and(|at| members[at].alive)
    }

    /// Records a dispute, and gives its job as it then stands. The job may have a raised fence, if
    /// it must start again, or have failed.
    pub async fn dispute(&self, dispute: Dispute) -> Result<Job> {
        let silent = self.view().members.silent();
        self.write(change::Dispute { dispute, silent }).await.map(Arc::unwrap_or_clone)
    }

    /// Records that these nodes lost a vote over a request that has no job yet.
    pub async fn name_suspects(&self, outvoted: BTreeSet<NodeId>) -> Result<()> {
        let silent = self.view().members.silent();
        self.write(change::NameSuspects { outvoted, silent }).await
    }
}
