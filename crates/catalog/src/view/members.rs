//! A node's copy of the list of members, kept up to date by differences.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use halocline_core::{NodeId, Peer};
use parking_lot::Mutex;

use crate::{Member, wire::Roster};

#[derive(Default)]
pub(crate) struct Members(Mutex<Known>);

#[derive(Default)]
struct Known {
    stamp: u64,
    silent: BTreeMap<NodeId, Duration>,
    list: Arc<Vec<Member>>,
}

/// The parts of a [`Member`] that an update gives only when they change.
struct Listed {
    peer: Peer,
    rack: Option<String>,
}

impl Members {
    pub fn list(&self) -> Arc<Vec<Member>> {
        self.0.lock().list.clone()
    }

    pub fn stamp(&self) -> u64 {
        self.0.lock().stamp
    }

    pub fn silent(&self) -> BTreeSet<NodeId> {
        self.0.lock().silent.keys().copied().collect()
    }

    /// See [`Roster::silent`].
    pub fn silences(&self) -> BTreeMap<NodeId, Duration> {
        self.0.lock().silent.clone()
    }

    /// Takes in the leader's answer, unless a newer one has overtaken it.
    pub fn update(&self, Roster { update, silent }: Roster) {
        let mut known = self.0.lock();
        if update.stamp < known.stamp {
            return;
        }
        if update.stamp == known.stamp && silent.keys().eq(known.silent.keys()) {
            known.silent = silent;
            return;
        }
        let mut nodes = BTreeMap::new();
        if !update.whole {
            for Member { peer, rack, .. } in known.list.iter().cloned() {
                nodes.insert(peer.id, Listed { peer, rack });
            }
        }
        for peer in update.registered {
            let rack = update.racks.get(&peer.id).cloned();
            nodes.insert(peer.id, Listed { peer, rack });
        }
        for id in &update.retired {
            nodes.remove(id);
        }
        let list = nodes.into_values().map(|Listed { peer, rack }| Member {
            alive: !silent.contains_key(&peer.id),
            draining: update.draining.contains(&peer.id),
            reserved: update.reserved.contains(&peer.id),
            sanction: update.suspects.get(&peer.id).copied(),
            rack,
            peer,
        });
        *known = Known { stamp: update.stamp, list: Arc::new(list.collect()), silent };
    }
}
