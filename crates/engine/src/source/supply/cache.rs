//! A node's one cache of stored tiles, for all its jobs.
//!
//! It keeps a stretch until all the sharers that were named have taken it. Nothing waits for room: when
//! the cache is full, the oldest stretch goes, unless its sharers keep in [step](super::Lockstep), which
//! bounds how many they have. A whole brick can also be *pinned*, in memory that its
//! owner has reserved.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, ready},
};
use halocline_core::{Digest, NodeId, Result, ShardId};
use halocline_store::{Contents, Entry};
use parking_lot::Mutex;

use super::BrickName;
use crate::{
    local::KeptRoom,
    wire::{GetStretch, Need, RunId, StretchName},
};

/// What an entry takes besides its tiles.
const ENTRY_BYTES: u64 = 1024;
/// The part of its room that may have been read ahead of this node's own passes.
const MOST_AHEAD: f64 = 0.4;

/// A stretch's tiles, which may still be on their way.
pub type Tiles = Shared<BoxFuture<'static, Result<Vec<Bytes>>>>;

/// Some of a brick's stored tiles, by number. They are unchecked, and any that could not be had are
/// empty. Once [pinned](Cache::pin), they stay in the cache for as long as this is held.
pub struct Pinned {
    pub entry: Entry,
    pub contents: Contents,
    pub tiles: BTreeMap<u64, Bytes>,
}

impl Pinned {
    pub fn memory_bytes(&self) -> usize {
        let tiles = self
            .tiles
            .iter()
            .map(|(number, tile)| size_of_val(number) + size_of_val(tile) + tile.len());
        size_of_val(&self.contents.tiles[..]) + tiles.sum::<usize>()
    }
}

pub struct Cache {
    state: Mutex<State>,
    room: KeptRoom,
}

/// A stretch's shard, and the hash of the rest of its name.
type Key = (ShardId, Digest);

#[derive(Default)]
struct State {
    kept: BTreeMap<Key, Kept>,
    /// Those that may be pushed out.
    by_age: BTreeMap<u64, Key>,
    inserted: u64,
    bytes: u64,
    /// By brick and job.
    pinned: BTreeMap<(BrickName, u64), Weak<Pinned>>,
}

struct Kept {
    tiles: Tiles,
    /// The sharers that have yet to take it, by their run and whether they keep in step.
    takers: BTreeMap<(RunId, bool), BTreeSet<NodeId>>,
    serial: u64,
    bytes: u64,
}

fn key(StretchName { shard, entry, tiles }: &StretchName) -> Key {
    (*shard, Digest::of_value(&(entry.hash, tiles)))
}

impl Cache {
    pub fn new(room: KeptRoom) -> Self {
        Self { state: Mutex::default(), room }
    }

    /// Gives a caller its stretch, if that is here or on its way.
    pub fn find(&self, call: &GetStretch) -> Option<Tiles> {
        let mut state = self.state.lock();
        let tiles = state.take(call);
        self.room.note(state.bytes);
        tiles
    }

    /// As [`Self::find`], but it will `start` to get a stretch that is not, of about so many bytes.
    pub fn get(
        &self,
        call: &GetStretch,
        bytes: u64,
        start: impl FnOnce() -> BoxFuture<'static, Result<Vec<Bytes>>>,
    ) -> Tiles {
        let mut state = self.state.lock();
        let tiles = state.take(call).unwrap_or_else(|| {
            let tiles = start().shared();
            state.insert(call, tiles.clone(), bytes + ENTRY_BYTES);
            tiles
        });
        drop(state);
        self.shrink();
        tiles
    }

    /// Whether a stretch is here, or on its way.
    pub fn has(&self, stretch: &StretchName) -> bool {
        self.state.lock().kept.contains_key(&key(stretch))
    }

    /// Pushes out what it has no room for, and says whether the rest still takes more than that.
    pub fn shrink(&self) -> bool {
        let (room, mut state) = (self.room.bytes(), self.state.lock());
        state.shrink_to(room);
        self.room.note(state.bytes);
        state.bytes > room
    }

    /// Whether so much is waiting for this node's own passes that more would be pushed out unused.
    pub fn is_far_ahead_of(&self, me: NodeId, run: RunId) -> bool {
        let (room, state) = (self.room.bytes(), self.state.lock());
        let is_mine =
            |kept: &&Kept| kept.takers.get(&(run, false)).is_some_and(|it| it.contains(&me));
        let bytes: u64 = state.kept.values().filter(is_mine).map(|kept| kept.bytes).sum();
        bytes as f64 >= MOST_AHEAD * room as f64
    }

    /// For each stretch of a shard that some sharers in step have yet to take, those sharers. The
    /// oldest is first.
    pub fn awaited(&self, run: RunId, shard: ShardId) -> Vec<BTreeSet<NodeId>> {
        let state = self.state.lock();
        let kept = state.kept.range((shard, Digest::default())..).take_while(|it| it.0.0 == shard);
        let takers =
            kept.filter_map(|(_, it)| Some((it.serial, it.takers.get(&(run, true))?.clone())));
        BTreeMap::from_iter(takers.filter(|it| !it.1.is_empty())).into_values().collect()
    }

    /// Keeps nothing more for those of a run's takers that `is_gone` picks, by shard and node.
    pub fn forget(&self, run: RunId, is_gone: impl Fn(ShardId, NodeId) -> bool) {
        let mut state = self.state.lock();
        let State { kept, by_age, .. } = &mut *state;
        let unwanted = kept.iter_mut().filter_map(|(&key, kept)| {
            let of_run = kept.takers.range_mut((run, false)..=(run, true));
            of_run.for_each(|(_, takers)| takers.retain(|&node| !is_gone(key.0, node)));
            by_age.extend((!kept.is_awaited()).then_some((kept.serial, key)));
            kept.is_unwanted().then_some(key)
        });
        Vec::from_iter(unwanted).iter().for_each(|key| state.remove(key));
        self.room.note(state.bytes);
    }

    pub fn pin(&self, brick: BrickName, job: u64, tiles: &Arc<Pinned>) {
        let pinned = &mut self.state.lock().pinned;
        pinned.retain(|_, it| it.strong_count() > 0);
        pinned.insert((brick, job), Arc::downgrade(tiles));
    }

    /// What a job has pinned of a brick.
    pub fn pinned(&self, brick: BrickName, job: u64) -> Option<Arc<Pinned>> {
        self.state.lock().pinned.get(&(brick, job))?.upgrade()
    }
}

impl Kept {
    /// Whether a sharer that keeps in step has yet to take it. Only their window bounds such stretches.
    fn is_awaited(&self) -> bool {
        self.takers.iter().any(|(&(_, is_in_step), takers)| is_in_step && !takers.is_empty())
    }

    fn is_unwanted(&self) -> bool {
        self.takers.values().all(BTreeSet::is_empty)
    }
}

impl State {
    fn take(
        &mut self,
        GetStretch { run, stretch, taker, sharers, need, .. }: &GetStretch,
    ) -> Option<Tiles> {
        let key = key(stretch);
        let has_failed = |kept: &&mut Kept| kept.tiles.peek().is_some_and(Result::is_err);
        let Some(kept) = self.kept.get_mut(&key).filter(|kept| !has_failed(kept)) else {
            return Some(ready(Ok(self.take_pinned(stretch)?)).boxed().shared());
        };
        let takers = kept
            .takers
            .entry((*run, *need == Need::InStep))
            .or_insert_with(|| sharers.iter().copied().collect());
        takers.retain(|it| it != taker || *need == Need::Notice);
        let tiles = kept.tiles.clone();
        self.by_age.extend((!kept.is_awaited()).then_some((kept.serial, key)));
        if kept.is_unwanted() {
            self.remove(&key);
        }
        Some(tiles)
    }

    fn take_pinned(&self, StretchName { shard, entry, tiles }: &StretchName) -> Option<Vec<Bytes>> {
        let pins = self.pinned.range(((*shard, *entry), 0)..=((*shard, *entry), u64::MAX));
        let all =
            |pinned: Arc<Pinned>| tiles.iter().map(|it| pinned.tiles.get(it).cloned()).collect();
        pins.filter_map(|(_, pinned)| pinned.upgrade()).find_map(all)
    }

    fn insert(&mut self, call: &GetStretch, tiles: Tiles, bytes: u64) {
        let (key, is_in_step) = (key(&call.stretch), call.need == Need::InStep);
        let mut takers = BTreeSet::from_iter(call.sharers.iter().copied());
        takers.retain(|&it| it != call.taker || call.need == Need::Notice);
        self.remove(&key);
        if takers.is_empty() {
            return;
        }
        (self.inserted, self.bytes) = (self.inserted + 1, self.bytes + bytes);
        let (takers, serial) = ([((call.run, is_in_step), takers)].into(), self.inserted);
        self.kept.insert(key, Kept { tiles, takers, serial, bytes });
        self.by_age.extend((!is_in_step).then_some((serial, key)));
    }

    fn shrink_to(&mut self, bytes: u64) {
        while self.bytes > bytes
            && let Some((_, oldest)) = self.by_age.pop_first()
        {
            self.remove(&oldest);
        }
    }

    fn remove(&mut self, key: &Key) {
        if let Some(kept) = self.kept.remove(key) {
            self.by_age.remove(&kept.serial);
            self.bytes -= kept.bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use halocline_core::{JobId, StageId};

    use super::*;
    use crate::local::Memory;

    fn call(job: u64, taker: u64, sharers: [u64; 2], need: Need) -> GetStretch {
        let stage = |job| StageId { job: JobId(job), index: 0 };
        let shard = ShardId { stage: stage(0), index: 0 };
        GetStretch {
            run: RunId { stage: stage(job), attempt: 0, variant: 0 },
            stretch: StretchName { shard, entry: Entry::default(), tiles: vec![0] },
            taker: NodeId(taker),
            sharers: sharers.map(NodeId).into(),
            need,
            is_awaited: false,
            errand: None,
        }
    }

    #[test]
    fn a_stretch_can_be_pushed_out_once_the_sharers_in_step_have_had_it() {
        for is_forgotten in [false, true] {
            let (mut state, first) = (State::default(), call(1, 1, [1, 2], Need::InStep));
            state.insert(&first, ready(Ok(Vec::new())).boxed().shared(), 1);
            assert!(state.take(&call(2, 3, [3, 4], Need::Plain)).is_some());
            state.shrink_to(0);
            assert_eq!(state.bytes, 1);

            let cache = Cache { state: state.into(), room: Memory::new(0).stretches };
            match is_forgotten {
                true => cache.forget(first.run, |_, _| true),
                false => assert!(cache.find(&call(1, 2, [1, 2], Need::InStep)).is_some()),
            }
            let mut state = cache.state.lock();
            state.shrink_to(0);
            assert_eq!(state.bytes, 0);
        }
    }
}
