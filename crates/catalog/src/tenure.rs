//! Which of the copies of a node's folder may vote.
//!
//! A copy that takes its original's place begins a new [`Tenure`], and the entry that registers it
//! says so. A voter whose log has that entry exchanges no message with an earlier tenure. Most voters
//! have it before the copy may vote, so no quorum can include the original from then on, although
//! that may run on and never hear of its successor.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{Error, NodeId, error};
use openraft::EntryPayload;
use parking_lot::Mutex;

use crate::{
    raft::{Entry, Position},
    state::{Change, Command, State},
};

/// The last commit that a copy had heard of when it asked for its place. The first folder has none.
pub(crate) type Tenure = Option<Position>;

/// The refusal of a folder whose tenure has ended.
pub(crate) fn superseded() -> Error {
    error!(Conflict, "a copy of this node's folder has taken its place")
}

/// The newest tenure of each node, by one voter's log and snapshot. Like a change of voters, an entry
/// counts from when it is logged until it is truncated.
#[derive(Clone, Default)]
pub(crate) struct Tenures(Arc<Mutex<Known>>);

#[derive(Default)]
struct Known {
    committed: BTreeMap<NodeId, Position>,
    /// The registrations of copies, by their index in the log.
    logged: BTreeMap<u64, (NodeId, Tenure)>,
}

impl Tenures {
    pub fn of(&self, node: NodeId) -> Tenure {
        let known = self.0.lock();
        let logged = known.logged.values().filter(|(id, _)| *id == node).map(|it| it.1);
        logged.fold(known.committed.get(&node).copied(), Tenure::max)
    }

    pub fn note_entry(&self, entry: &Entry) {
        if let EntryPayload::Normal(Command { change: Change::Register(it), .. }) = &entry.payload
            && it.is_copy
        {
            self.0.lock().logged.insert(entry.log_id.index, (it.peer.id, it.tenure));
        }
    }

    pub fn truncate(&self, index: u64) {
        self.0.lock().logged.split_off(&index);
    }

    pub fn note_snapshot(&self, state: &State) {
        let tenures = state.nodes().filter_map(|(id, node)| Some((id, node.tenure?))).collect();
        self.0.lock().committed = tenures;
    }
}
