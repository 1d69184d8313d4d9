//! About how much room a replica set takes on a disk.
//!
//! Its record counts a brick once for each version that shares it, so an array that is appended to
//! every night would seem to fit nowhere.

use std::{cell::RefCell, collections::BTreeMap};

use halocline_core::{NodeId, ShardId};

use crate::{
    ReplicaState,
    state::{State, sets::ReplicaSetRecord},
};

pub struct Sizes<'a> {
    state: &'a State,
    /// What each live node's disk holds.
    used: BTreeMap<NodeId, u64>,
    /// The sizes that have been worked out, by each set's first shard.
    known: RefCell<BTreeMap<ShardId, u64>>,
}

impl<'a> Sizes<'a> {
    pub fn new(state: &'a State, used: BTreeMap<NodeId, u64>) -> Self {
        Self { state, used, known: RefCell::default() }
    }

    /// This reads all the set's shards, once in a round.
    pub fn of(&self, set: &ReplicaSetRecord) -> u64 {
        let Some(first) = set.shards.iter().next() else { return 0 };
        *self.known.borrow_mut().entry(first).or_insert_with(|| {
            // Names share bricks too, which only the disks show.
            let storers = set.with(ReplicaState::Settled).filter_map(|node| self.used.get(&node));
            storers.copied().fold(self.unshared(set), u64::min)
        })
    }

    /// Its size, less what its versions share with later ones of their names.
    fn unshared(&self, set: &ReplicaSetRecord) -> u64 {
        let (mut charged, mut largest) = (0, BTreeMap::<u32, u64>::new());
        for id in set.shards.iter() {
            let stored = &self.state.versions[&id.stage];
            let shard = stored.shards.get(id.index).expect("a shard is a version's");
            let name = self.state.names.get(&stored.version.name);
            let entries = stored.numbers.iter().filter_map(|number| name?.readable.get(number));
            let charge: u64 = entries.map(|entry| entry.charge).sum();
            let whole = stored.version.charge().max(1);
            charged += u128::from(shard.bytes) * u128::from(charge.min(whole)) / u128::from(whole);
            let most = largest.entry(id.index).or_default();
            *most = shard.bytes.max(*most);
        }
        // The later versions may be in another set.
        largest.values().sum::<u64>().max(charged as u64)
    }
}
