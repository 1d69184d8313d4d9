//! A node's copy of the list of members, kept up to date by differences.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halocline_core::NodeId;
use parking_lot::Mutex;

use crate::{Member, wire::Roster};

#[derive(Default)]
pub(crate) struct Members(Mutex<Known>);

#[derive(Default)]
struct Known {
    stamp: u64,
    silent: BTreeSet<NodeId>,
    list: Arc<Vec<Member>>,
}

impl Members {
    pub fn list(&self) -> Arc<Vec<Member>> {
        self.0.lock().list.clone()
    }

    pub fn stamp(&self) -> u64 {
        self.0.lock().stamp
    }

    pub fn silent(&self) -> BTreeSet<NodeId> {
        self.0.lock().silent.clone()
    }

    /// Takes in the leader's answer, unless a newer one has overtaken it.
    pub fn update(&self, Roster { update, silent }: Roster) {
        let (mut known, silent) = (self.0.lock(), BTreeSet::from_iter(silent));
        if update.stamp < known.stamp || update.stamp == known.stamp && silent == known.silent {
            return;
        }
        let kept = known.list.iter().filter(|_| !update.whole);
        let kept = kept.map(|member| (member.rack.clone(), member.peer.clone()));
        let new = update.registered.into_iter().map(|it| (update.racks.get(&it.id).cloned(), it));
        let mut peers: BTreeMap<NodeId, _> = kept.chain(new).map(|it| (it.1.id, it)).collect();
        for id in &update.retired {
            peers.remove(id);
        }
        let list = peers.into_values().map(|(rack, peer)| Member {
            alive: !silent.contains(&peer.id),
            draining: update.draining.contains(&peer.id),
            sanction: update.suspects.get(&peer.id).copied(),
            rack,
            peer,
        });
        *known = Known { stamp: update.stamp, list: Arc::new(list.collect()), silent };
    }
}
