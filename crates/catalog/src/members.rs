//! A node's copy of the list of members, kept up to date by differences.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halocline_core::{NodeId, Peer};
use parking_lot::Mutex;

use crate::{Member, link::wire::Roster};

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
        let kept = known.list.iter().filter(|_| !update.whole).map(|member| member.peer.clone());
        let mut peers: BTreeMap<NodeId, Peer> =
            kept.chain(update.registered).map(|peer| (peer.id, peer)).collect();
        for id in &update.retired {
            peers.remove(id);
        }
        let list = peers.into_values().map(|peer| Member {
            alive: !silent.contains(&peer.id),
            draining: update.draining.contains(&peer.id),
            peer,
        });
        *known = Known { stamp: update.stamp, list: Arc::new(list.collect()), silent };
    }
}
