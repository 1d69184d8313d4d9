//! Beginning a new generation of the catalog from one voter's log.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind::{QuotaExceeded, StorageFull},
};

use halocline_core::{NodeId, Peer, Result};
use openraft::{BasicNode, EntryPayload, LogIdOptionExt};

use super::{Metadata, Voter};
use crate::{
    Salvage,
    raft::{Entry, Membership, Position, Vote, first_term_of, generation_of},
    state::{Command, RULES, change},
    wire::recovery::Rebuild,
};

/// The vote with which a generation begins. It is for no node.
fn first_vote(generation: u64) -> Vote {
    Vote::new(first_term_of(generation), 0)
}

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

    /// Saves the first entries of a generation, in which this node is the only voter. The voter
    /// takes them up when it is next opened.
    ///
    /// They go into a snapshot, so that each new voter gets the whole catalog in one write. If the
    /// disk has no room for that, they go into the log's reserve.
    pub(super) async fn rebuild(&self, call: &Rebuild) -> Result<()> {
        let (link, mut metadata) = (&self.link, self.newest_metadata().await);
        let change = change::Recover {
            generation: call.generation,
            survivors: call.survivors.clone(),
            first: link.config.admin_token_hash,
            restore: call.branch.is_restore.then_some(call.branch.id),
        };
        let (wall_ms, clock_ms) = (link.platform.host.now_ms(), metadata.state.clock_ms());
        let me = BTreeMap::from([(link.me.id.0, BasicNode::new(&link.me.addr))]);
        let payloads = [
            EntryPayload::Normal(Command {
                wall_ms,
                clock_ms,
                rules: RULES,
                change: change.into(),
            }),
            EntryPayload::Membership(Membership::from(me)),
        ];
        let vote = first_vote(call.generation);
        let entry =
            |(index, payload)| Entry { log_id: Position::new(vote.leader_id, index), payload };
        let entries = Vec::from_iter((metadata.applied.next_index()..).zip(payloads).map(entry));
        entries.iter().try_for_each(|entry| metadata.apply(entry.clone()).map(drop))?;
        match self.machine.save_metadata(metadata).await {
            Err(cause) if matches!(cause.kind(), StorageFull | QuotaExceeded) => {
                Ok(self.log.enter_generation(vote, entries).await?)
            }
            saved => Ok(saved.map(drop)?),
        }
    }

    /// Whether this fenced log holds nothing that the recovery lacked, so that the new leader can
    /// bring it up to date like any follower's.
    pub(super) fn is_covered_by(&self, base: Option<Position>) -> bool {
        let generation = |position: Position| generation_of(position.leader_id.term);
        self.log.last() <= base && self.log.last().map(generation) == base.map(generation)
    }

    /// Makes such a log part of the new generation, once the voter is opened again.
    pub(super) async fn follow_successor(&self) -> Result<()> {
        Ok(self.log.enter_generation(first_vote(self.opened_in), Vec::new()).await?)
    }
}
