//! Beginning a new generation of the catalog from one voter's log.

use std::collections::{BTreeMap, BTreeSet};

use halocline_core::{NodeId, Peer, Result};
use openraft::{BasicNode, LogIdOptionExt, StoredMembership, vote::leader_id_adv::LeaderId};

use super::{Metadata, Voter};
use crate::{
    Salvage,
    raft::{Membership, Position, first_term_of},
    wire::recovery::Rebuild,
};

impl Voter {
    /// The catalog as of the end of this node's log. The last entries may never have been
    /// committed, but this node cannot tell which, so it keeps them all, as any new leader would.
    async fn newest_metadata(&self) -> Metadata {
        let mut metadata = self.metadata().clone();
        let entries = self.log.entries_from(metadata.applied.next_index());
        let apply = move || {
            entries.into_iter().for_each(|entry| drop(metadata.apply(entry)));
            metadata
        };
        self.link.platform.workers.io(apply).await
    }

    /// What a recovery from this node's log would keep, if only these nodes survive.
    pub async fn salvage(&self, survivors: &BTreeSet<NodeId>) -> Salvage {
        self.newest_metadata().await.state.salvage(survivors, self.log.last_date_ms())
    }

    /// The cluster's members, if this node's log ends with that seal.
    pub async fn sealed_members(&self, seal: u64) -> Option<Vec<Peer>> {
        let state = self.newest_metadata().await.state;
        let members = state.active_nodes().map(|(id, _)| state.peer(id));
        (state.seal() == Some(seal)).then(|| members.collect())
    }

    /// Saves the first snapshot of a generation, in which this node is the only voter. That one
    /// write is the whole change: the voter takes the snapshot up when it is next opened.
    pub(super) async fn rebuild(&self, call: &Rebuild) -> Result<()> {
        let Metadata { mut state, applied, .. } = self.newest_metadata().await;
        let (link, &Rebuild { generation, ref survivors, branch, .. }) = (&self.link, call);
        let (first, wall_ms) = (link.config.admin_token_hash, link.platform.host.now_ms());
        if branch.is_restore {
            state.restore_backup(generation, survivors, first, wall_ms, branch.id);
        } else {
            state.recover(generation, survivors, first, wall_ms);
        }
        let nobody = LeaderId { term: first_term_of(generation), node_id: 0 };
        let applied = Some(Position::new(nobody, applied.next_index()));
        let me = BTreeMap::from([(link.me.id.0, BasicNode::new(&link.me.addr))]);
        let membership = StoredMembership::new(applied, Membership::from(me));
        self.machine.save_metadata(Metadata { state, applied, membership }).await?;
        Ok(())
    }
}
